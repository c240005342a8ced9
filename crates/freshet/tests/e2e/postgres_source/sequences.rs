//! A sequence's value is never behind the rows of the snapshot that reads it.

use super::Trio;
use crate::harness::{assert_right_or_refused, rows_or_refusal, sql};

#[tokio::test]
async fn an_old_snapshot_refuses_a_sequence_that_setval_has_put_back_and_reads_one_that_descends() {
    let trio = Trio::start(
        "CREATE TABLE imports (id serial PRIMARY KEY); INSERT INTO imports SELECT FROM generate_series(1, 9);
         CREATE SEQUENCE countdown INCREMENT -1; SELECT nextval('countdown')",
    )
    .await;
    let (replica, value) = (trio.catch_up(&trio.replica).await, "SELECT last_value FROM imports_id_seq");
    assert_eq!(sql(&replica, value).await, ["9"]);
    assert_eq!(sql(&replica, &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {value}")).await, ["9"]);
    trio.run("TRUNCATE imports; SELECT setval('imports_id_seq', 1, false), nextval('countdown')").await;
    assert_eq!(trio.read(value).await, ["1"]);
    assert_eq!(sql(&replica, "SELECT last_value FROM countdown").await, ["-2"]);
    assert_right_or_refused(rows_or_refusal(&replica, value).await, &["9"], &["55006", "40001"]);
}
