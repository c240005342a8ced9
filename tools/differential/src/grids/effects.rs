//! A call with an effect, in every position. Where the source makes the call, a replica must make it too, or refuse.

pub const SCHEMA: &str = "
    CREATE TABLE t (id int PRIMARY KEY, x text); INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c');
    CREATE FUNCTION guard(int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RAISE 'denied'; END$$;
    CREATE FUNCTION stable_guard(int) RETURNS int LANGUAGE plpgsql STABLE AS $$BEGIN RAISE 'denied'; END$$;";

const GUARDS: [&str; 2] = ["guard(t.id)", "stable_guard(t.id)"];
const SETTER: &str = "length(set_config('app.mark', 'set', false))";

/// Each has a column `id`.
const POSITIONS: [&str; 19] = [
    "SELECT id, {call} FROM t",
    "SELECT id, {call} FROM t WHERE id = 2",
    "SELECT id, {call} FROM t ORDER BY x",
    "SELECT id, (SELECT {call}) FROM t",
    "SELECT id, CASE WHEN id > 0 THEN {call} END FROM t",
    "SELECT DISTINCT id, {call} FROM t",
    "SELECT DISTINCT ON (id) id, {call} FROM t",
    "SELECT id FROM t WHERE {call} > 0",
    "SELECT id FROM t ORDER BY id, {call}",
    "SELECT id FROM t GROUP BY id, {call}",
    "SELECT id FROM t GROUP BY id HAVING max({call}) > 0",
    "SELECT id, sum({call}) FROM t GROUP BY id",
    "SELECT id, count(*) FILTER (WHERE {call} > 0) FROM t GROUP BY id",
    "SELECT id, sum({call}) OVER () FROM t",
    "SELECT id, rank() OVER (PARTITION BY id ORDER BY {call}) FROM t",
    "SELECT t.id FROM t JOIN t other ON other.id = t.id AND {call} > 0",
    "SELECT id FROM t, LATERAL (SELECT {call}) called",
    "SELECT id FROM t, LATERAL (VALUES ({call})) called",
    "SELECT id, {call} FROM t UNION ALL SELECT 4, 0",
];

/// None of these leaves a choice of rows.
const TAILS: [&str; 4] = ["", " OFFSET 0", " OFFSET 9", " LIMIT 9"];

const READERS: [&str; 14] = [
    "{query}",
    "SELECT * FROM ({query}) q",
    "SELECT * FROM ({query}) q OFFSET 9",
    "SELECT id FROM ({query}) q WHERE id = 2",
    "SELECT id FROM ({query}) q ORDER BY id LIMIT 1",
    "SELECT count(*) FROM ({query}) q",
    "SELECT (SELECT max(id) FROM ({query}) q)",
    "SELECT EXISTS ({query})",
    "SELECT id FROM t o WHERE NOT EXISTS ({query})",
    "SELECT id FROM t o WHERE id IN (SELECT id FROM ({query}) q)",
    "SELECT o.id, q.id FROM t o LEFT JOIN ({query}) q ON q.id = o.id",
    "SELECT 0 UNION SELECT id FROM ({query}) q",
    "WITH q AS ({query}) SELECT id FROM q",
    "WITH q AS MATERIALIZED ({query}) SELECT count(*) FROM q",
];

pub fn queries() -> Vec<String> {
    let mut all = Vec::new();
    for (position, tail) in POSITIONS.iter().flat_map(|position| TAILS.map(|tail| (position, tail))) {
        for query in READERS.map(|reader| reader.replace("{query}", &format!("{position}{tail}"))) {
            all.extend(GUARDS.map(|guard| query.replace("{call}", guard)));
            all.push(format!("SET app.mark = 'unset'; {}; SHOW app.mark", query.replace("{call}", SETTER)));
        }
    }
    all
}
