//! Transaction blocks and settings. PostgreSQL gives the same replies, but for what we refuse with 0A000.

use crate::node::Node;

#[tokio::test]
async fn the_statements_of_one_query_commit_together_unless_they_say_otherwise() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    wire.says("INSERT INTO t VALUES (4); INSERT INTO t VALUES (1)", "INSERT 0 1; ERROR 23505; idle").await;
    wire.says("INSERT INTO t VALUES (5); COMMIT; SELECT 1/0", "INSERT 0 1; WARNING 25P01; COMMIT; ERROR 22012; idle")
        .await;
    wire.says("INSERT INTO t VALUES (6); COMMIT; SELEC", "ERROR 42601; idle").await;
    wire.says("INSERT INTO t VALUES (7); BEGIN; BEGIN", "INSERT 0 1; BEGIN; WARNING 25001; BEGIN; open").await;
    wire.says("ABORT; SELECT 1; SAVEPOINT a", "ROLLBACK; (1); SELECT 1; ERROR 25P01; idle").await;
    wire.says(" ; -- nothing", "empty; idle").await;
    wire.says("SELECT k FROM t WHERE k > 3", "(5); SELECT 1; idle").await;
}

#[tokio::test]
async fn a_failed_block_takes_nothing_but_its_end_and_holds_no_locks() {
    let node = Node::start().await;
    let (mut wire, mut other) = (node.wire().await, node.wire().await);
    wire.says("BEGIN; DELETE FROM t WHERE k = 1; SELECT 1/0", "BEGIN; DELETE 1; ERROR 22012; failed").await;
    other.says("UPDATE t SET v = 'other' WHERE k = 1", "UPDATE 1; idle").await;
    for sql in ["SELECT 1", "SAVEPOINT a", "BEGIN", "SHOW timezone"] {
        wire.says(sql, "ERROR 25P02; failed").await;
    }
    wire.says("ROLLBACK TO a", "ERROR 3B001; failed").await;
    wire.says("COMMIT", "ROLLBACK; idle").await;
}

#[tokio::test]
async fn an_error_undoes_only_the_innermost_savepoint() {
    let node = Node::start().await;
    let (mut wire, mut other) = (node.wire().await, node.wire().await);
    wire.says("BEGIN; DELETE FROM t WHERE k = 1; SAVEPOINT a", "BEGIN; DELETE 1; SAVEPOINT; open").await;
    wire.says("DELETE FROM t WHERE k = 2; SELECT 1/0", "DELETE 1; ERROR 22012; failed").await;
    other.says("UPDATE t SET v = 'other' WHERE k = 2", "UPDATE 1; idle").await;
    wire.says("RELEASE a", "ERROR 25P02; failed").await;
    wire.says(
        "ROLLBACK TO a; COMMIT; SELECT * FROM t ORDER BY k",
        "ROLLBACK; COMMIT; (2,other); (3,c); SELECT 2; idle",
    )
    .await;
}

#[tokio::test]
async fn a_savepoint_hides_an_older_one_of_its_name() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    wire.says("BEGIN; SAVEPOINT a; DELETE FROM t WHERE k = 1", "BEGIN; SAVEPOINT; DELETE 1; open").await;
    wire.says("SAVEPOINT A; DELETE FROM t; SAVEPOINT b", "SAVEPOINT; DELETE 2; SAVEPOINT; open").await;
    wire.says("ROLLBACK TO a; ROLLBACK TO a; SELECT k FROM t", "ROLLBACK; ROLLBACK; (2); (3); SELECT 2; open").await;
    wire.says("RELEASE b", "ERROR 3B001; failed").await;
    wire.says("ROLLBACK TO a; RELEASE a; ROLLBACK TO a", "ROLLBACK; RELEASE; ROLLBACK; open").await;
    wire.says("END; SELECT k FROM t", "COMMIT; (1); (2); (3); SELECT 3; idle").await;
}

#[tokio::test]
async fn savepoints_nest_five_thousand_deep() {
    let node = Node::start().await;
    let client = node.client().await;
    let nest: String = (10..5010).map(|k| format!("SAVEPOINT s{k}; INSERT INTO t VALUES ({k});")).collect();
    client.batch_execute(&format!("BEGIN; {nest} ROLLBACK TO s12; COMMIT")).await.unwrap();
    node.wire().await.says("SELECT k FROM t WHERE k > 3", "(10); (11); SELECT 2; idle").await;
}

#[tokio::test]
async fn modes_are_fixed_by_the_first_query() {
    let node = Node::start().await;
    let (mut wire, mut other) = (node.wire().await, node.wire().await);
    wire.says("BEGIN; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "BEGIN; SET; open").await;
    wire.says("SELECT v FROM t WHERE k = 1", "(a); SELECT 1; open").await;
    other.says("UPDATE t SET v = 'new' WHERE k = 1", "UPDATE 1; idle").await;
    wire.says("SELECT v FROM t WHERE k = 1", "(a); SELECT 1; open").await;
    wire.says("SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "ERROR 25001; failed").await;
    wire.says("ROLLBACK; START TRANSACTION READ ONLY", "ROLLBACK; START TRANSACTION; open").await;
    wire.says("COMMIT AND CHAIN; DELETE FROM t", "COMMIT; ERROR 25006; failed").await;
    wire.says("ROLLBACK; SHOW transaction_isolation", "ROLLBACK; (read committed); SHOW; idle").await;
    wire.says("SET TRANSACTION READ ONLY", "WARNING 25P01; SET; idle").await;
    wire.says("SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY", "SET; idle").await;
    wire.says("DELETE FROM t", "ERROR 25006; idle").await;
    assert_eq!(wire.parameters["default_transaction_read_only"], "on");
    wire.says("BEGIN ISOLATION LEVEL SERIALIZABLE", "ERROR 0A000; idle").await;
}

#[tokio::test]
async fn settings_follow_their_transaction() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    wire.says("SET application_name = kept; SET statement_timeout TO 120000", "SET; SET; idle").await;
    wire.says("BEGIN; SET LOCAL application_name = 'local'; SAVEPOINT a", "BEGIN; SET; SAVEPOINT; open").await;
    wire.says("SET application_name = undone; ROLLBACK TO a", "SET; ROLLBACK; open").await;
    assert_eq!(wire.parameters["application_name"], "local");
    wire.says("COMMIT; SHOW statement_timeout", "COMMIT; (2min); SHOW; idle").await;
    assert_eq!(wire.parameters["application_name"], "kept");
    wire.says("DISCARD ALL", "DISCARD ALL; idle").await;
    wire.says("SHOW statement_timeout; SET TIME ZONE 'UTC'", "(0); SHOW; SET; idle").await;
    wire.says("SET colour = red", "ERROR 42704; idle").await;
    wire.says("SET server_version = 1", "ERROR 55P02; idle").await;
    wire.says("BEGIN; ANALYZE t; VACUUM t", "BEGIN; ANALYZE; ERROR 25001; failed").await;
    wire.says("ROLLBACK; SET client_encoding = LATIN1", "ROLLBACK; ERROR 0A000; idle").await;
    wire.says("BEGIN; SET TIME ZONE 'europe/oslo'", "BEGIN; SET; open").await;
    assert_eq!(wire.parameters["TimeZone"], "Europe/Oslo");
    wire.says("ROLLBACK; SET TIME ZONE 'Europe/Atlantis'", "ROLLBACK; ERROR 22023; idle").await;
}
