//! Logins, cancels, and clients that misbehave or vanish. The node outlives them all.

use freshet_types::change::ROW_BYTES_MAX;
use tokio::io::AsyncReadExt;

use crate::node::{CONNECTIONS_MAX, Node, QUERY_MEMORY_BYTES};
use crate::wire::Wire;

/// Returns a client that holds row 1, and one that holds row 2 and waits for row 1. That the second
/// has heard its earlier replies shows that it is waiting.
async fn holder_and_waiter(node: &Node) -> (Wire, Wire) {
    let (mut holder, mut waiter) = (node.wire().await, node.wire().await);
    holder.says("BEGIN; UPDATE t SET v = 'held' WHERE k = 1", "BEGIN; UPDATE 1; open").await;
    waiter.says("DELETE FROM t WHERE k = 2; UPDATE t SET v = 'waited' WHERE k = 1", "DELETE 1").await;
    (holder, waiter)
}

#[tokio::test]
async fn a_login_declines_encryption_and_newer_protocols_and_takes_settings() {
    let node = Node::start().await;
    let mut wire = Wire::connect(&node.front.address).await;
    for request in [80877104u32, 80877103] {
        wire.packet(&[&request.to_be_bytes()]).send().await;
        assert_eq!(wire.socket.read_u8().await.unwrap(), b'N');
    }
    wire.packet(&[b"\0\x03\0\x02user\0anyone\0options\0-c application_name=a\\ b\0\0"])
        .hears("older version; idle")
        .await;
    assert_eq!((&*wire.parameters["application_name"], &*wire.parameters["in_hot_standby"]), ("a b", "off"));
    Wire::connect(&node.front.address).await.startup("client_encoding\0SJIS\0").hears("FATAL 0A000; closed").await;
}

#[tokio::test]
async fn a_full_node_refuses_logins_but_hears_cancels() {
    let node = Node::start().await;
    let front = node.front_for(std::sync::Arc::new(node.primary.clone()));
    let mut wires = futures::future::join_all((0..CONNECTIONS_MAX).map(|_| Wire::log_in(&front.address))).await;
    Wire::connect(&front.address).await.startup("").hears("FATAL 53300; closed").await;
    wires[0].says("COPY t FROM STDIN", "send data").await;
    wires[0].cancel().await;
    wires[0].hears("ERROR 57014; idle").await;
    wires[0].message(b'X', &[]).hears("closed").await;
    Wire::log_in(&front.address).await;
}

#[tokio::test]
async fn broken_framing_ends_the_connection_and_its_transaction() {
    let node = Node::start().await;
    for opening in [&b"GET / HTTP/1.1\r\n\r\n"[..], b"\0\0\0\x01\0\0\0\0", b"\0\0\0\x09\0\x09\0\0\0"] {
        Wire::connect(&node.front.address).await.bytes(opening).hears("FATAL 08P01; closed").await;
    }
    for frame in [&b"?\0\0\0\x04"[..], b"Q\0\0\0\x03", b"Q\xff\xff\xff\xff"] {
        let mut wire = node.wire().await;
        wire.query("BEGIN; DELETE FROM t").bytes(frame).hears("BEGIN; DELETE 3; open; FATAL 08P01; closed").await;
    }
}

#[tokio::test]
async fn a_bad_message_in_a_good_frame_is_only_an_error() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    wire.message(b'Q', &[b"INSERT INTO t VALUES (4, '\xff')\0"]).hears("ERROR 22021; idle").await;
    wire.message(b'Q', &[b"DELETE FROM t\0 WHERE k = 1\0"]).hears("ERROR 08P01; idle").await;
    wire.message(b'B', &[b"\0\0\0\0\0\x01\x7f\0\0\0"]).run("DELETE FROM t").sync().hears("ERROR 08P01; idle").await;
    wire.says("SELECT k FROM t", "(1); (2); (3); SELECT 3; idle").await;
}

#[tokio::test]
async fn the_largest_row_passes_and_a_larger_one_is_only_an_error() {
    let node = Node::start().await;
    let client = node.client().await;
    let insert = async |text: &str| client.execute("INSERT INTO t VALUES (4, $1)", &[&text]).await;
    for bytes in [ROW_BYTES_MAX + 1, 3 * ROW_BYTES_MAX] {
        assert_eq!(insert(&"x".repeat(bytes)).await.unwrap_err().code().unwrap().code(), "54000");
    }
    let text = "x".repeat(ROW_BYTES_MAX - 100);
    insert(&text).await.unwrap();
    assert!(client.query_one("SELECT v FROM t WHERE k = 4", &[]).await.unwrap().get::<_, &str>(0) == text);
}

#[tokio::test]
async fn the_deepest_statement_runs_and_a_deeper_one_is_only_an_error() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    wire.says(&format!("SELECT k{} FROM t WHERE k = 1", " + 1".repeat(499)), "(500); SELECT 1; idle").await;
    wire.says(&format!("SELECT k FROM t WHERE k = 1{}", " OR k = 0".repeat(998)), "(1); SELECT 1; idle").await;
    wire.says(&format!("SELECT k{} FROM t", " + 1".repeat(200_000)), "ERROR 54001; idle").await;
}

/// None of these is nested, but each list would become a chain too long for a thread's stack, or for memory.
#[tokio::test]
async fn a_list_that_would_end_the_node_is_only_an_error() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    let list = |count, item: fn(usize) -> String| (1..=count).map(item).collect::<Vec<_>>().join(", ");
    let windows = list(20_000, |n| format!("w{n} AS (w{})", n - 1));
    for (sql, state) in [
        (format!("SELECT count(*) OVER w20000 FROM t WINDOW w0 AS (), {windows}"), "54001"),
        (format!("SELECT count(*) FROM t WHERE 7 IN ({})", list(100_000, |_| "k".into())), "54001"),
        (format!("SELECT 1 FROM t {}", "JOIN t ".repeat(3000)), "54001"),
        (format!("SELECT 1 FROM t {}", "JOIN t ".repeat(500)), "54001"),
        (format!("SELECT {} FROM t", list(1000, |n| format!("sum(k + {n}) OVER ()"))), "54001"),
        (format!("SELECT {} FROM t", list(1000, |n| format!("sum(DISTINCT k + {n})"))), "54001"),
        (format!("SELECT count(*) FROM t GROUP BY ROLLUP ({})", list(50_000, |_| "k".into())), "54001"),
        (format!("SELECT DISTINCT {} FROM t", list(70_000, |_| "k".into())), "54011"),
        (format!("DELETE FROM t WHERE v IN ({})", list(100, |_| "repeat('a', 30000000)".into())), "54000"),
    ] {
        wire.says(&sql, &format!("ERROR {state}; idle")).await;
    }
}

#[tokio::test]
async fn named_portals_cannot_hold_more_than_the_budget() {
    let node = Node::start().await;
    let mut client = node.client().await;
    let transaction = client.transaction().await.unwrap();
    let statement = transaction.prepare("SELECT length($1)").await.unwrap();
    let (text, mut portals) = ("x".repeat(ROW_BYTES_MAX), Vec::new());
    let refusal = loop {
        match transaction.bind(&statement, &[&text]).await {
            Ok(portal) => portals.push(portal),
            Err(error) => break error,
        }
        assert!(portals.len() * text.len() <= QUERY_MEMORY_BYTES);
    };
    assert_eq!(refusal.code().unwrap().code(), "53200");
}

#[tokio::test]
async fn a_cancel_ends_a_wait_and_frees_the_locks() {
    let node = Node::start().await;
    let (mut holder, mut waiter) = holder_and_waiter(&node).await;
    waiter.cancel().await;
    waiter.hears("ERROR 57014; idle").await;
    holder.cancel().await;
    holder.says("DELETE FROM t WHERE k = 2; COMMIT", "DELETE 1; COMMIT; idle").await;
}

#[tokio::test]
async fn a_timeout_ends_a_wait_and_a_long_write() {
    let node = Node::start().await;
    let (_holder, _waiter) = holder_and_waiter(&node).await;
    let mut wire = node.wire().await;
    for sql in ["DELETE FROM t", "INSERT INTO t SELECT g FROM generate_series(4, 2000000000) g"] {
        wire.says(&format!("SET LOCAL statement_timeout = '50ms'; {sql}"), "SET; ERROR 57014; idle").await;
    }
    wire.says("SELECT k FROM t", "(1); (2); (3); SELECT 3; idle").await;
}

/// More sessions turn to `endless` than there are threads for short-running sessions to share.
async fn others_go_on_beside(endless: &str) {
    let run_short_statements = async |wire: &mut Wire| {
        for _ in 0..200 {
            wire.says("SELECT v FROM t WHERE k = 1", "(a); SELECT 1; idle").await;
        }
    };
    let node = Node::start().await;
    let (mut other, mut busy) = (node.wire().await, Vec::new());
    run_short_statements(&mut other).await;
    for _ in 0..5 {
        let mut wire = node.wire().await;
        run_short_statements(&mut wire).await;
        wire.query(endless).send().await;
        busy.push(wire);
    }
    run_short_statements(&mut other).await;
}

#[tokio::test]
async fn short_running_sessions_that_turn_to_long_work_hold_up_no_other() {
    const ENDLESS: &str = "SELECT repeat('a', 20000000) LIKE '%' || repeat('a', g) || 'b' \
        FROM generate_series(1000000, 1000100) g";
    others_go_on_beside(ENDLESS).await;
}

/// Nothing warns that these will be long.
#[tokio::test]
async fn short_running_sessions_that_each_compute_one_endless_row_hold_up_no_other() {
    others_go_on_beside("SELECT repeat('a', 20000000) LIKE '%' || repeat('a', 1000000) || 'b'").await;
}

#[tokio::test]
async fn a_client_that_vanishes_is_rolled_back_even_while_it_waits() {
    let node = Node::start().await;
    let (holder, waiter) = holder_and_waiter(&node).await;
    let mut wire = node.wire().await;
    drop(waiter);
    wire.says("DELETE FROM t WHERE k = 2 RETURNING v", "(b); DELETE 1; idle").await;
    drop(holder);
    wire.says("DELETE FROM t WHERE k = 1 RETURNING v", "(a); DELETE 1; idle").await;
}

#[tokio::test]
async fn stopping_the_server_ends_every_session() {
    let node = Node::start().await;
    let front = node.front_for(std::sync::Arc::new(node.primary.clone()));
    let (mut idle, mut busy) = (Wire::log_in(&front.address).await, Wire::log_in(&front.address).await);
    idle.says("BEGIN; DELETE FROM t", "BEGIN; DELETE 3; open").await;
    busy.says("SELECT g FROM generate_series(1, 1000000000000) g", "(1)").await;
    front.task.stop().await;
    idle.hears("closed").await;
    node.wire().await.says("DELETE FROM t", "DELETE 3; idle").await;
}
