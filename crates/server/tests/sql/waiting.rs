//! What a client sends while its session waits, or sends slowly, arrives whole and in order.

use std::time::Duration;

use crate::node::Node;

#[tokio::test]
async fn a_session_that_waits_for_a_lock_goes_on_taking_what_its_client_sends() {
    let node = Node::start().await;
    let (mut holder, mut wire) = (node.wire().await, node.wire().await);
    holder.says("BEGIN; DELETE FROM t WHERE k = 1", "BEGIN; DELETE 1; open").await;
    wire.query("DELETE FROM t");
    let mut expected = "DELETE 2; idle".to_owned();
    // More than the sockets hold.
    for length in (0..24).map(|step| step * 40_000 + 1) {
        wire.query(&format!("SELECT length('{}')", "x".repeat(length)));
        expected += &format!("; ({length}); SELECT 1; idle");
    }
    tokio::time::timeout(Duration::from_secs(120), wire.send()).await.expect("the session reads on");
    holder.says("COMMIT", "COMMIT; idle").await;
    wire.hears(&expected).await;
}

#[tokio::test]
async fn a_long_message_may_pause_anywhere() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    let text: String = (0..100_000).map(|number| format!("{number} ")).collect();
    let query = format!("INSERT INTO t VALUES (4, '{text}')\0");
    let message = [b"Q", &(query.len() as u32 + 4).to_be_bytes()[..], query.as_bytes()].concat();
    for part in message.chunks(250_000) {
        tokio::time::sleep(Duration::from_millis(1200)).await;
        wire.bytes(part).send().await;
    }
    wire.query("SELECT v FROM t WHERE k = 4").hears(&format!("INSERT 0 1; idle; ({text}); SELECT 1; idle")).await;
}
