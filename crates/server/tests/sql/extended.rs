//! The extended protocol.

use std::time::{Duration, SystemTime};

use crate::node::Node;

#[tokio::test]
async fn an_error_skips_to_sync_and_undoes_all_since_the_last() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    wire.parse("add", "INSERT INTO t VALUES ($1, $2)").message(b'D', &[b"Sadd\0"]);
    wire.bind("", "add", &["4", "kept"]).execute("", 0).sync();
    for k in ["5", "1", "6"] {
        wire.bind("", "add", &[k, "undone"]).execute("", 0);
    }
    wire.sync().run("SELECT * FROM t WHERE k > 3").sync();
    wire.hears("takes [23, 25]; INSERT 0 1; idle; INSERT 0 1; ERROR 23505; idle; (4,kept); SELECT 1; idle").await;
}

#[tokio::test]
async fn each_misuse_has_its_own_error() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    wire.parse("s", "DELETE FROM t WHERE k = $1").parse("s", "SELECT 1").sync().hears("ERROR 42P05; idle").await;
    wire.parse("", "SELECT 1; SELECT 2").sync().hears("ERROR 42601; idle").await;
    wire.bind("", "s", &[]).sync().hears("ERROR 08P01; idle").await;
    wire.bind("", "s", &["one"]).sync().hears("ERROR 22P02; idle").await;
    wire.bind("p", "s", &["1"]).bind("p", "s", &["1"]).sync().hears("ERROR 42P03; idle").await;
    wire.bind("p", "s", &["1"]).sync().execute("p", 0).sync().hears("idle; ERROR 34000; idle").await;
    wire.bind("", "s", &["1"]).execute("", 0).execute("", 0).sync().hears("DELETE 1; ERROR 55000; idle").await;
    wire.message(b'C', &[b"Ss\0"]).bind("", "s", &["1"]).sync().hears("ERROR 26000; idle").await;
    wire.run("").sync().hears("empty; idle").await;
}

#[tokio::test]
async fn a_suspended_query_keeps_its_view_while_other_statements_run() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    wire.run("BEGIN").parse("", "SELECT k FROM t").bind("p", "", &[]).execute("p", 1).message(b'H', &[]);
    wire.hears("BEGIN; (1); suspended").await;
    wire.run("DELETE FROM t").execute("p", 2).sync().hears("DELETE 3; (2); (3); suspended; open").await;
    wire.execute("p", 2).execute("p", 2).sync().hears("SELECT 0; SELECT 0; open").await;
    wire.run("COMMIT").execute("p", 1).sync().hears("COMMIT; ERROR 34000; idle").await;
}

#[tokio::test]
async fn a_row_limit_stops_a_query_early_but_never_a_write() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    wire.parse("", "SELECT g FROM generate_series(1, 1000000000000) g").bind("", "", &[]).execute("", 2).sync();
    wire.hears("(1); (2); suspended; idle").await;
    wire.parse("", "DELETE FROM t RETURNING k").bind("", "", &[]).execute("", 1).sync();
    wire.query("SELECT k FROM t").hears("(1); suspended; idle; SELECT 0; idle").await;
}

#[tokio::test]
async fn a_row_limit_holds_for_commands_that_give_rows() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    wire.run("BEGIN").run("PREPARE endless (int) AS SELECT g FROM generate_series($1, 1000000000000) g");
    wire.run("DECLARE c CURSOR FOR SELECT g FROM generate_series(1, 9) g").sync();
    wire.hears("BEGIN; PREPARE; DECLARE CURSOR; open").await;
    // The cursor moves by the whole count at once.
    wire.parse("", "FETCH 5 FROM c").bind("p", "", &[]).execute("p", 2).run("FETCH 1 FROM c").execute("p", 2).sync();
    wire.hears("(1); (2); suspended; (6); FETCH 1; (3); (4); suspended; open").await;
    wire.execute("p", 0).execute("p", 2).sync().hears("(5); FETCH 1; FETCH 0; open").await;
    wire.parse("", "FETCH ALL FROM c").bind("", "", &[]).execute("", 2).execute("", 2).sync();
    wire.hears("(7); (8); suspended; (9); FETCH 1; open").await;
    wire.parse("", "EXECUTE endless (7)").bind("", "", &[]).execute("", 2).execute("", 1).sync();
    wire.hears("(7); (8); suspended; (9); suspended; open").await;
    wire.parse("", "SHOW ALL").bind("", "", &[]).execute("", 1).sync();
    assert!(wire.listen(|word, _| word == "open").await.ends_with("); suspended; open"));
    assert!(wire.execute("", 0).sync().listen(|word, _| word == "open").await.ends_with("); SHOW; open"));
}

#[tokio::test]
async fn a_rollback_ends_the_portals_of_its_savepoint() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    wire.run("BEGIN").parse("s", "SELECT k FROM t").bind("outer", "s", &[]).execute("outer", 1);
    wire.run("SAVEPOINT a").bind("inner", "s", &[]).run("ROLLBACK TO a").execute("outer", 1).execute("inner", 1).sync();
    wire.hears("BEGIN; (1); suspended; SAVEPOINT; ROLLBACK; (2); suspended; ERROR 34000; failed").await;
}

#[tokio::test]
async fn a_driver_gets_back_in_binary_what_it_sent() {
    let node = Node::start().await;
    let client = node.client().await;
    let create =
        "CREATE TABLE kinds (a bool, b smallint, c bigint, d real, e float8, f varchar(5), g bytea, h timestamptz)";
    client.batch_execute(create).await.unwrap();
    let time = SystemTime::UNIX_EPOCH + Duration::from_micros(1_800_000_000_123_456);
    let sent = (true, -2i16, i64::MIN, 0.1f32, None::<f64>, "é", &[0u8, 255][..], time);
    let insert = "INSERT INTO kinds VALUES ($1, $2, $3, $4, $5, $6, $7, $8)";
    client.execute(insert, &[&sent.0, &sent.1, &sent.2, &sent.3, &sent.4, &sent.5, &sent.6, &sent.7]).await.unwrap();
    let row = client.query_one("SELECT * FROM kinds", &[]).await.unwrap();
    assert_eq!((row.get(0), row.get(1), row.get(2), row.get(3), row.get(4), row.get(5), row.get(6), row.get(7)), sent);
    let as_text = r"(t,-2,-9223372036854775808,0.1,null,é,\x00ff,2027-01-15 08:00:00.123456+00); SELECT 1; idle";
    node.wire().await.says("SELECT * FROM kinds", as_text).await;
}

#[tokio::test]
async fn an_unnamed_query_with_literals_has_no_parameters_though_it_shares_a_plan() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    wire.parse("", "/* 7 */ SELECT v FROM t WHERE k = 1 AND v >= 'a'").message(b'D', &[b"S\0"]);
    wire.bind("first", "", &[]).run("/* 8 */ SELECT v FROM t WHERE k = 2 AND v >= 'b'").execute("first", 0).sync();
    wire.hears("takes []; (b); SELECT 1; (a); SELECT 1; idle").await;
    wire.bind("", "", &["2", "b"]).sync().hears("ERROR 08P01; idle").await;
}
