//! What a node holds or does between statements is within its budget too.

use crate::harness::{Node, Shows, expect_failure, rows_or_refusal, take_turn};

#[tokio::test]
async fn the_definitions_of_many_tables_fit_a_primary() {
    let _turn = take_turn().await;
    let primary = Node::primary(&["--memory", "256MB"]).await;
    let (watch, client) = (primary.watch_memory().await, primary.connect().await);
    let columns = String::from_iter((0..399).map(|number| format!(", attribute_{number} text NOT NULL DEFAULT ''")));
    let define = async {
        for table in 0..6000 {
            if let Err(refusal) = rows_or_refusal(&client, &format!("CREATE TABLE t{table} (id int{columns})")).await {
                assert!(refusal.starts_with("53200") || refusal.starts_with("54000"), "{refusal}");
                break;
            }
        }
    };
    expect_failure(
        "table-definitions-overrun-the-primarys-memory",
        Shows::Saying("the node has held"),
        watch.during(define),
    )
    .await;
}
