//! Partitions are pruned by their bounds, in both executors.

use super::{Pair, SETTINGS};
use crate::harness::{Postgres, connect, sql};
use crate::postgres_source::right_or_refused::try_sql;

/// A partitioned table of `k`, `n` and `note`.
struct Layout {
    name: &'static str,
    /// `k`'s type, and its value for the integer `{}`.
    key: (&'static str, &'static str),
    by: &'static str,
    bounds: &'static [&'static str],
}

const INT: (&str, &str) = ("int", "{}");
const THIRDS: &[&str] = &[
    "FOR VALUES WITH (MODULUS 2, REMAINDER 0)",
    "FOR VALUES WITH (MODULUS 4, REMAINDER 1)",
    "FOR VALUES WITH (MODULUS 4, REMAINDER 3)",
];

const fn hashed(name: &'static str, ty: &'static str, value: &'static str) -> Layout {
    Layout { name, key: (ty, value), by: "HASH (k)", bounds: THIRDS }
}

const LAYOUTS: [Layout; 15] = [
    Layout {
        name: "ranges",
        key: INT,
        by: "RANGE (k)",
        bounds: &[
            "FOR VALUES FROM (12) TO (15)",
            "DEFAULT",
            "FOR VALUES FROM (0) TO (4)",
            "FOR VALUES FROM (4) TO (9)",
        ],
    },
    Layout {
        name: "days",
        key: ("date", "DATE '2000-01-01' + {}"),
        by: "RANGE (k)",
        bounds: &["FOR VALUES FROM ('2000-01-05') TO (MAXVALUE)", "FOR VALUES FROM (MINVALUE) TO ('2000-01-05')"],
    },
    Layout {
        name: "pairs",
        key: INT,
        by: "RANGE (k, n)",
        bounds: &[
            "FOR VALUES FROM (0, MINVALUE) TO (4, 2)",
            "FOR VALUES FROM (4, 2) TO (9, MAXVALUE)",
            "FOR VALUES FROM (12, 1) TO (MAXVALUE, MAXVALUE)",
            "DEFAULT",
        ],
    },
    Layout {
        name: "halves",
        key: ("numeric", "{} / 2.0"),
        by: "LIST (k)",
        bounds: &["FOR VALUES IN (0, 2.00, 7.5)", "FOR VALUES IN (NULL, 1.5, 4.5)", "DEFAULT"],
    },
    Layout {
        name: "words",
        key: ("varchar(9)", "'w' || {}"),
        by: "LIST (k)",
        bounds: &["FOR VALUES IN ('w4', 'w12')", "DEFAULT", "FOR VALUES IN ('w3', 'w-1')"],
    },
    Layout {
        name: "labels",
        key: ("label", "('l' || {})::public.label"),
        by: "LIST (k)",
        bounds: &["FOR VALUES IN ('l4', 'l12')", "DEFAULT", "FOR VALUES IN ('l3')"],
    },
    hashed("by_int", "smallint", "{}"),
    hashed("by_bigint", "bigint", "{} * 3000000000"),
    hashed("by_text", "text", "repeat('é', {} / 2 + 2) || {}"),
    hashed("by_char", "char(6)", "('c' || {})::char(6)"),
    hashed("by_uuid", "uuid", "md5({}::text)::uuid"),
    hashed("by_date", "date", "DATE '2000-01-01' + {}"),
    hashed("by_time", "timestamptz", "TIMESTAMPTZ '2000-01-01 00:00+00' + {} * INTERVAL '1000 hours'"),
    hashed("by_bytes", "bytea", "decode(md5({}::text), 'hex')"),
    Layout { name: "by_pair", key: INT, by: "HASH (k, n)", bounds: THIRDS },
];

impl Layout {
    fn value(&self, number: &str) -> String {
        format!("({})", self.key.1.replace("{}", &format!("({number})")))
    }

    /// The first partition has its columns in another order, and the second has partitions itself.
    fn definition(&self) -> String {
        let Layout { name, key: (ty, _), by, bounds } = self;
        let mut statements =
            format!("CREATE TABLE {name} (k {ty}, n int, note text, PRIMARY KEY (k, n)) PARTITION BY {by};");
        for (index, bound) in bounds.iter().enumerate() {
            let child = format!("{name}_{index}");
            statements += &match index {
                0 => format!(
                    "CREATE TABLE {child} (note text, gone int, n int NOT NULL, k {ty} NOT NULL);
                     ALTER TABLE {child} DROP gone; ALTER TABLE {name} ATTACH PARTITION {child} {bound};"
                ),
                1 => format!(
                    "CREATE TABLE {child} PARTITION OF {name} {bound} PARTITION BY LIST (n);
                     CREATE TABLE {child}_two PARTITION OF {child} FOR VALUES IN (2);
                     CREATE TABLE {child}_rest PARTITION OF {child} DEFAULT;"
                ),
                _ => format!("CREATE TABLE {child} PARTITION OF {name} {bound};"),
            };
        }
        let rows = "FROM generate_series(-3, 20) i, generate_series(1, 3) n";
        statements + &format!("INSERT INTO {name} SELECT {}, n, i || '/' || n {rows};", self.value("i"))
    }

    fn conditions(&self) -> Vec<String> {
        let value = |number: i32| self.value(&number.to_string());
        let mut conditions: Vec<_> =
            (-4..=21).map(|number| format!("k = {} AND n = {}", value(number), 1 + number % 2)).collect();
        for number in [0, 3, 4, 9, 12, 15] {
            let (at, later) = (value(number), value(number + 5));
            conditions.extend(["=", "<", "<=", ">", ">="].map(|operator| format!("k {operator} {at}")));
            conditions.push(format!("k BETWEEN {at} AND {later}"));
            conditions.push(format!("k IN ({later}, {at}) AND n IN (1, 2)"));
            conditions.push(format!("k = {at} AND n >= 2"));
        }
        conditions
    }
}

async fn partitioned() -> Pair {
    let pair = Pair::start().await;
    let labels = Vec::from_iter((-4..=30).rev().map(|number| format!("'l{number}'"))).join(", ");
    pair.change(&format!("CREATE TYPE label AS ENUM ({labels})")).await;
    pair.change(&String::from_iter(LAYOUTS.iter().map(Layout::definition))).await;
    pair
}

#[tokio::test]
async fn pruning_loses_no_row_by_row_or_in_a_report() {
    let pair = partitioned().await;
    let source = connect(&pair.source_url).await.unwrap();
    let (by_row, reports) = (pair.trio.replica.connect().await, pair.trio.replica.connect().await);
    sql(&reports, "SET enable_nestloop = off").await;
    for layout @ Layout { name, .. } in &LAYOUTS {
        let mut queries = vec![
            format!("SELECT * FROM {name} ORDER BY k DESC, n DESC LIMIT 40"),
            format!(
                "SELECT note FROM unnest(ARRAY[12, 4, 30, -1]) i JOIN {name} ON k = {} ORDER BY 1",
                layout.value("i")
            ),
        ];
        for condition in layout.conditions() {
            queries.push(format!("SELECT * FROM {name} WHERE {condition} ORDER BY note"));
            queries.push(format!("SELECT note FROM {name} WHERE {condition} ORDER BY k, n LIMIT 14"));
            if !["uuid", "bytea", "char(6)"].contains(&layout.key.0) {
                queries.push(format!("SELECT max(k) FROM {name} WHERE {condition}"));
            }
        }
        for query in queries {
            let expected = try_sql(&source, &query).await.unwrap();
            assert_eq!(try_sql(&by_row, &query).await.unwrap(), expected, "{query}");
            assert_eq!(try_sql(&reports, &query).await.unwrap(), expected, "as a report: {query}");
        }

        let one_row = format!("SELECT note FROM {name} WHERE k = {} AND n = 1", layout.value("4"));
        assert!(pair.ends_by_row(&one_row).await, "{one_row}");
        // The parent and one leaf, and perhaps a table between them.
        let plan = try_sql(&reports, &format!("EXPLAIN {one_row}")).await.unwrap().concat();
        assert!(plan.contains("tables=2,") || plan.contains("tables=3,"), "{one_row}: {plan}");
    }
}

/// There are more partitions than a short plan may open, so a query that ends by row has spared some.
#[tokio::test]
async fn a_key_a_join_or_an_order_spares_thousands_of_partitions() {
    let partition = |at: i32| format!("CREATE TABLE many_{at} PARTITION OF many FOR VALUES FROM ({at}0) TO ({at}9);");
    let parent = "CREATE TABLE many (k int PRIMARY KEY, next int) PARTITION BY RANGE (k)".to_owned();
    let hundreds = (0..21).map(|hundred| String::from_iter((100 * hundred..100 * (hundred + 1)).map(partition)));
    let pair = Pair::having(Postgres::start_with(&SETTINGS).await, "UTF8", [parent].into_iter().chain(hundreds)).await;
    pair.change("INSERT INTO many VALUES (5, 20995), (15, 5), (12345, 15), (20985, 0), (20995, 12345)").await;
    for query in [
        "SELECT * FROM many WHERE k = 12345",
        "SELECT c.* FROM many a JOIN many b ON b.k = a.next JOIN many c ON c.k = b.next WHERE a.k = 5",
        "SELECT * FROM many ORDER BY k DESC LIMIT 2",
        "SELECT min(k) FROM many WHERE k > 12000",
    ] {
        pair.compare(query).await;
        assert!(pair.ends_by_row(query).await, "{query}");
    }
    assert!(!pair.ends_by_row("SELECT * FROM many WHERE k > 0").await);

    let replica = pair.trio.replica.connect().await;
    let prepared = replica.prepare("SELECT next FROM many WHERE k = $1").await.unwrap();
    assert!(replica.query(&prepared, &[&30001]).await.unwrap().is_empty());
    pair.change(&format!("{} INSERT INTO many VALUES (30001, 7); DROP TABLE many_0", partition(3000))).await;
    assert_eq!(replica.query_one(&prepared, &[&30001]).await.unwrap().get::<_, i32>(0), 7);
    assert!(replica.query(&prepared, &[&5]).await.unwrap().is_empty());
}

#[tokio::test]
async fn nulls_and_heirs_are_found_once() {
    let pair = Pair::start().await;
    pair.change(
        "CREATE TABLE loose (id int NOT NULL, a int, b int) PARTITION BY RANGE (a, b);
         CREATE TABLE loose_all PARTITION OF loose (PRIMARY KEY (id)) FOR VALUES FROM (MINVALUE, MINVALUE) TO (MAXVALUE, MAXVALUE);
         CREATE TABLE loose_nulls PARTITION OF loose (PRIMARY KEY (id)) DEFAULT;
         INSERT INTO loose VALUES (1, 1, 1), (2, 1, NULL), (3, NULL, 1);
         CREATE TABLE top (id int PRIMARY KEY);
         CREATE TABLE west (PRIMARY KEY (id)) INHERITS (top); CREATE TABLE east (w int PRIMARY KEY) INHERITS (top);
         CREATE TABLE bottom (PRIMARY KEY (id)) INHERITS (west, east);
         INSERT INTO top VALUES (1); INSERT INTO west VALUES (1), (5); INSERT INTO east VALUES (4, 1), (2, 2);
         INSERT INTO bottom VALUES (3, 0)",
    )
    .await;
    for query in [
        "SELECT * FROM loose WHERE id > 0 AND a = 1 ORDER BY id",
        "SELECT * FROM loose WHERE id = 3",
        "SELECT * FROM top WHERE id > 0 ORDER BY id LIMIT 9",
        "SELECT * FROM top WHERE id IN (1, 3) ORDER BY id",
    ] {
        pair.compare(query).await;
        assert!(pair.ends_by_row(query).await, "{query}");
    }
}
