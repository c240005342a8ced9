//! Ordered answers from operators that spill. With the least memory a report is also one partition wide, so that
//! it may count on a scan's order.

pub const SCHEMA: &str = "
    CREATE TABLE customers (id int PRIMARY KEY, address text);
    INSERT INTO customers SELECT i, repeat(md5(i::text), 6) FROM generate_series(1, 60000) i;
    CREATE TABLE orders (id int PRIMARY KEY, customer int, total int);
    INSERT INTO orders SELECT i, 1 + i::bigint * 7919 % 70000, -i FROM generate_series(1, 240000) i;";

/// Each has the columns `id`, which is unique, `total` and `address`.
const SOURCES: [&str; 5] = [
    "SELECT o.id, total, address FROM orders o JOIN customers c ON c.id = customer",
    "SELECT o.id, total, address FROM orders o LEFT JOIN customers c ON c.id = customer",
    "SELECT min(id) AS id, count(*) AS total, address FROM customers GROUP BY address",
    "SELECT id, rank() OVER (ORDER BY address) AS total, address FROM customers",
    "SELECT DISTINCT ON (address) id, -id AS total, address FROM customers ORDER BY address",
];

/// A key that is not selected is one that no later step can check.
const READERS: [&str; 3] = [
    "SELECT total, right(address, 4) FROM ({query}) q ORDER BY id",
    "SELECT total, right(address, 4) FROM ({query}) q ORDER BY id DESC LIMIT 100 OFFSET 30000",
    "SELECT md5(string_agg(total || right(address, 4), '' ORDER BY id)) FROM ({query}) q",
];

pub fn queries() -> Vec<String> {
    SOURCES.iter().flat_map(|source| READERS.map(|reader| reader.replace("{query}", source))).collect()
}
