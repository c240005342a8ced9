//! What scripts cannot show: the choice of keys, plans that outlive a table, and waits for locks.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::node::Node;
use crate::wire::Wire;

async fn reply(wire: &mut Wire, sql: &str) -> String {
    let heard = wire.query(sql).listen(|word, _| word == "idle").await;
    assert!(!heard.contains("ERROR"), "{sql}: {heard}");
    heard
}

/// `IS TRUE` hides a condition from the planner, so the second query reads every row.
#[tokio::test]
async fn a_search_by_key_finds_what_a_full_scan_finds() {
    let columns: [(&str, &str, &[&str]); 6] = [
        ("smallint", "g - 3", &["-3", "0", "2", "1.5", "-0.5", "2.0", "40000", "-1e30", "1.5::float8", "NULL"]),
        ("bigint", "9223372036854775807 - g", &["9223372036854775807", "9223372036854775805.5", "1e19", "0"]),
        (
            "numeric(2,1)",
            "g / 2.0",
            &["1", "0.5", "0.55", "0.45", "1.500", "9.99", "-100", "'NaN'", "'-inf'::numeric", "NULL"],
        ),
        ("real", "(g - 2) / 10.0", &["0", "'-0'", "0.1", "0.1::real", "'NaN'", "'-Infinity'"]),
        (
            "char(3)",
            "repeat('a', g / 2) || chr(g % 2 * 97 + 1)",
            &["''", "'b'", "'b '", "'b '::text", "'a '::text", "'aab!'"],
        ),
        ("date", "DATE '1969-12-29' + g", &["'1970-01-01'", "TIMESTAMP '1969-12-31 12:00'", "TIMESTAMP '1970-01-02'"]),
    ];
    let node = Node::start().await;
    let (mut wire, mut random) = (node.wire().await, StdRng::seed_from_u64(7));
    for (first, second) in columns.iter().zip(columns.iter().cycle().skip(1)) {
        let create = format!("CREATE TABLE keyed (a {}, b {}, PRIMARY KEY (a, b))", first.0, second.0);
        let [a, b] = [first, second].map(|column| format!("(SELECT {} AS v FROM generate_series(0, 5) g)", column.1));
        reply(&mut wire, &format!("{create}; INSERT INTO keyed SELECT * FROM {a} a, {b} b")).await;
        for _ in 0..500 {
            let conditions = (0..random.random_range(1..=3)).map(|_| {
                let (name, values) = *[("a", first.2), ("b", second.2)].choose(&mut random).unwrap();
                let [x, y] = [(); 2].map(|()| values.choose(&mut random).unwrap());
                let operator = ["=", "=", "<", "<=", ">", ">=", "<>"].choose(&mut random).unwrap();
                match random.random_range(0..7) {
                    0 => format!("{name} IN ({x}, {y})"),
                    1 => format!("({name} = {x} OR {name} = {y})"),
                    2 => format!("{name} BETWEEN {x} AND {y}"),
                    3 => format!("{x} {operator} {name}"),
                    _ => format!("{name} {operator} {x}"),
                }
            });
            let condition = conditions.collect::<Vec<_>>().join(" AND ");
            let scanned =
                reply(&mut wire, &format!("SELECT * FROM keyed WHERE ({condition}) IS TRUE FOR UPDATE")).await;
            for lock in ["", "FOR UPDATE"] {
                let found =
                    reply(&mut wire, &format!("SELECT * FROM keyed WHERE {condition} ORDER BY a, b {lock}")).await;
                assert_eq!(found, scanned, "{create}: {condition}");
            }
        }
        reply(&mut wire, "DROP TABLE keyed").await;
    }
}

/// A scan would come to the row with key 2, and divide by zero.
#[tokio::test]
async fn a_write_by_key_looks_at_no_other_row() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    let many = (3..5000).map(|key| key.to_string()).collect::<Vec<_>>().join(", ");
    for keys in ["k = 3", "k > 2", "k BETWEEN 2.6 AND 9", "(k = 3 OR k = 7)", &format!("k IN ({many})")] {
        wire.says(&format!("UPDATE t SET v = 'x' WHERE 1 / (k - 2) = 1 AND {keys}"), "UPDATE 1; idle").await;
    }
    wire.says("UPDATE t SET v = 'x' WHERE 1 / (k - 2) = 1 AND k + 0 = 3", "ERROR 22012; idle").await;
}

#[tokio::test]
async fn a_prepared_statement_follows_its_table() {
    let node = Node::start().await;
    let client = node.client().await;
    let insert = client.prepare("INSERT INTO t VALUES ($1, $2)").await.unwrap();
    let count = client
        .prepare("UPDATE t SET v = (SELECT count(*) FROM t WHERE k >= $2) WHERE k = $1 RETURNING v")
        .await
        .unwrap();
    let all = client.prepare("SELECT * FROM t WHERE k = $1").await.unwrap();

    client.batch_execute("TRUNCATE t").await.unwrap();
    client.execute(&insert, &[&1, &"new"]).await.unwrap();
    assert_eq!(client.query_one(&all, &[&1]).await.unwrap().get::<_, &str>(1), "new");

    client.batch_execute("ALTER TABLE t ADD COLUMN n int NOT NULL DEFAULT 9").await.unwrap();
    client.execute(&insert, &[&2, &"newer"]).await.unwrap();
    assert_eq!(client.query_one("SELECT n FROM t WHERE k = 2", &[]).await.unwrap().get::<_, i32>(0), 9);
    assert_eq!(client.query_one(&count, &[&1, &0]).await.unwrap().get::<_, &str>(0), "2");
    assert_eq!(client.query(&all, &[&1]).await.unwrap_err().code().unwrap().code(), "0A000");

    client.batch_execute("DROP TABLE t").await.unwrap();
    assert_eq!(client.execute(&insert, &[&3, &""]).await.unwrap_err().code().unwrap().code(), "42P01");
}

#[tokio::test]
async fn sessions_share_a_plan_only_while_they_mean_the_same_table() {
    let node = Node::start().await;
    let (mut wire, mut other) = (node.wire().await, node.wire().await);
    reply(&mut other, "CREATE SCHEMA s; SET search_path = s; CREATE TABLE t (k int PRIMARY KEY, v date)").await;
    for key in 10..12 {
        let insert = format!("INSERT INTO t VALUES ({key}, '2020-1-{key}') RETURNING v");
        wire.says(&insert, &format!("(2020-1-{key}); INSERT 0 1; idle")).await;
        other.says(&insert, &format!("(2020-01-{key}); INSERT 0 1; idle")).await;
    }
    other.says("INSERT INTO t VALUES (12, 'soon') RETURNING v", "ERROR 22007; idle").await;

    let (first, second, update) = (node.client().await, node.client().await, "UPDATE t SET v = $1 WHERE k = 10");
    assert_eq!(first.prepare(update).await.unwrap().params()[0].name(), "text");
    first.batch_execute("DROP TABLE t; CREATE TABLE t (k int PRIMARY KEY, v bool)").await.unwrap();
    assert_eq!(second.prepare(update).await.unwrap().params()[0].name(), "bool");
}

#[tokio::test]
async fn a_parameter_takes_the_type_that_is_asked_of_it() {
    let node = Node::start().await;
    let client = node.client().await;
    for (sql, expected) in [
        ("UPDATE t SET v = $2 || 'x' WHERE k BETWEEN $1 AND $1 + 1", "int4 text"),
        ("INSERT INTO t SELECT $1, v FROM t WHERE k IN ($2, $3) LIMIT $4", "int4 int4 int4 int8"),
        ("SELECT $1, $2::date + 1, coalesce($3, 1.5), repeat($4, $5)", "text date numeric text int4"),
        ("DELETE FROM t WHERE k IN (SELECT k FROM t WHERE v = $2) AND $1", "bool text"),
    ] {
        let statement = client.prepare(sql).await.unwrap();
        assert_eq!(statement.params().iter().map(|ty| ty.name()).collect::<Vec<_>>().join(" "), expected, "{sql}");
    }
    assert_eq!(client.prepare("SELECT $2").await.unwrap_err().code().unwrap().code(), "42P18");
}

#[tokio::test]
async fn racing_upserts_and_deletes_lose_nothing() {
    let node = Node::start().await;
    let (first, second, taker) = (node.client().await, node.client().await, node.client().await);
    taker.batch_execute("CREATE TABLE tally (k int PRIMARY KEY, n int)").await.unwrap();
    let add = async |client: &tokio_postgres::Client| {
        for _ in 0..100 {
            let upsert = "INSERT INTO tally VALUES (1, 1) ON CONFLICT (k) DO UPDATE SET n = tally.n + 1";
            assert_eq!(client.execute(upsert, &[]).await.unwrap(), 1);
        }
    };
    let take = async |times| {
        let mut taken = 0;
        for _ in 0..times {
            let rows = taker.query("DELETE FROM tally RETURNING n", &[]).await.unwrap();
            taken += rows.iter().map(|row| row.get::<_, i32>(0)).sum::<i32>();
        }
        taken
    };
    let ((), (), taken) = tokio::join!(add(&first), add(&second), take(100));
    assert_eq!(taken + take(1).await, 200);
}

#[tokio::test]
async fn adding_a_key_under_an_old_snapshot_keeps_later_rows() {
    let node = Node::start().await;
    let (mut wire, mut other) = (node.wire().await, node.wire().await);
    wire.says("CREATE TABLE heap (k int)", "CREATE TABLE; idle").await;
    wire.says("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1", "BEGIN; (1); SELECT 1; open").await;
    other.says("INSERT INTO heap VALUES (5)", "INSERT 0 1; idle").await;
    wire.says("SELECT * FROM heap", "SELECT 0; open").await;
    wire.says("ALTER TABLE heap ADD PRIMARY KEY (k); COMMIT", "ALTER TABLE; COMMIT; idle").await;
    other.says("SELECT * FROM heap WHERE k = 5", "(5); SELECT 1; idle").await;
}

#[tokio::test]
async fn an_expression_that_would_exhaust_the_stack_or_memory_is_an_error() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    wire.says(&format!("SELECT 0{}", " + 1".repeat(400)), "(400); SELECT 1; idle").await;
    wire.says(&format!("SELECT 0{}", " + 1".repeat(900)), "ERROR 54001; idle").await;
    wire.says(&format!("SELECT length(''{})", " || 'a'".repeat(900)), "(900); SELECT 1; idle").await;
    let doubling = (0..21).fold("true".to_owned(), |inner, _| format!("({inner} BETWEEN false AND true)"));
    wire.says(&format!("SELECT {doubling}"), "ERROR 54001; idle").await;
    wire.says("SELECT repeat('x', 60000000) || repeat('y', 60000000)", "ERROR 54000; idle").await;
}
