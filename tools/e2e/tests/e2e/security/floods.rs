//! Connections that never finish, and clients that never read, never end a statement or never commit.
//! Each is cut off, and replication does not notice.

use std::path::Path;

use bytes::BytesMut;
use freshet_env::Env;
use freshet_net::credentials::Credentials;
use freshet_net::peer;
use freshet_net::peer::{Link, Message, PING_INTERVAL, Request};
use futures::future::join_all;
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::{Secured, refusal};
use crate::harness::{DEADLINE, assert_mentions, sql, wait_for};

/// The beginning of a TLS record that promises 16 kB.
const HALF_A_HANDSHAKE: &[u8] = b"\x16\x03\x01\x40\x00\x01";
const TLS_REQUEST: &[u8] = b"\0\0\0\x08\x04\xd2\x16\x2f";

/// Every other connection says `words`, and the rest say nothing.
async fn flood(address: &str, count: usize, words: &[u8]) -> Vec<TcpStream> {
    let mut sockets = Vec::new();
    for index in 0..count {
        let mut socket = TcpStream::connect(address).await.unwrap();
        let _ = socket.write_all(if index % 2 == 0 { words } else { b"" }).await;
        sockets.push(socket);
    }
    sockets
}

async fn all_cut_off(sockets: Vec<TcpStream>) {
    let ends = sockets.into_iter().map(async |mut socket| drop(socket.read_to_end(&mut Vec::new()).await));
    timeout(DEADLINE, join_all(ends)).await.expect("a connection was left open");
}

#[tokio::test]
async fn a_flood_of_half_open_connections_keeps_no_one_out() {
    // The test needs many sockets too, and this raises its limit.
    drop(Env::system());
    // With an hour to log in, only making way can let a client in.
    let mut cluster = Secured::start(&["--max-connections", "10", "--login-timeout", "1h"]).await;
    let held = cluster.secrets.connect(&cluster.primary).await;
    sql(&held, "BEGIN; INSERT INTO orders VALUES (0)").await;

    let (mut at_sql, mut elsewhere) = (Vec::new(), Vec::new());
    for node in [&cluster.primary, &cluster.replica] {
        at_sql.extend(flood(&node.sql_address, 200, &[TLS_REQUEST, HALF_A_HANDSHAKE].concat()).await);
    }
    elsewhere.extend(flood(&cluster.replica.http_address, 400, b"GET /status HTTP/1.1\r\nHost").await);
    for node in [&cluster.primary, &cluster.decoder] {
        elsewhere.extend(flood(&node.peer_address, 700, HALF_A_HANDSHAKE).await);
    }
    // The peer ports are full, and each handshake has seconds yet: this call gets in only if one makes way.
    let env = secured_env(&cluster);
    peer::dial(
        &env,
        &cluster.decoder.peer_address,
        None,
        Request::Position { tip: Default::default(), hops: 2, reach: peer::Reach::Source },
    )
    .await
    .unwrap();
    cluster.replicates(1).await;
    sql(&held, "COMMIT").await;
    all_cut_off(elsewhere).await;

    cluster.replica.flags.retain(|flag| !["--login-timeout", "1h"].contains(&flag.as_str()));
    cluster.replica.flags.push("--login-timeout=1s".into());
    cluster.replica.restart().await;
    all_cut_off(flood(&cluster.replica.sql_address, 2, TLS_REQUEST).await).await;
}

#[tokio::test]
async fn a_flood_of_long_handshakes_stays_within_a_replicas_memory() {
    drop(Env::system());
    let mut cluster = Secured::start(&[]).await;
    cluster.replica.flags.extend(["--memory=128MB", "--query-memory=128MB"].map(String::from));
    cluster.replica.restart().await;
    // Four records of a greeting that promises 64 kB.
    let record = |start: &[u8]| [b"\x16\x03\x01\x3e\x80", start, &vec![0; 16_000 - start.len()]].concat();
    let greeting = [record(b"\x01\x00\xff\xf0"), record(b""), record(b""), record(b"")].concat();
    let mut sockets = Vec::new();
    for _ in 0..4000 {
        let mut socket = TcpStream::connect(&cluster.replica.sql_address).await.unwrap();
        socket.write_all(TLS_REQUEST).await.unwrap();
        socket.read_u8().await.unwrap();
        socket.write_all(&greeting).await.unwrap();
        sockets.push(socket);
    }
    cluster.replicates(1).await;
    assert!(cluster.replica.status().await.memory.peak_bytes < 256_000_000);
}

fn secured_env(cluster: &Secured) -> Env {
    Credentials::read(Path::new(cluster.secrets.dir())).unwrap().secure(Env::system()).unwrap()
}

#[tokio::test]
async fn a_sql_client_that_never_reads_is_cut_off_and_its_locks_are_freed() {
    let cluster = Secured::start(&["--send-timeout", "1s"]).await;
    cluster.replicates(1).await;
    let (secrets, mut query) = (&cluster.secrets, BytesMut::new());
    let mut deaf = secrets.server(&cluster.primary, "freshet", &secrets.password).connect_socket().await.unwrap();
    frontend::query("BEGIN; DELETE FROM orders WHERE id = 1", &mut query).unwrap();
    frontend::query("SELECT g, repeat('x', 1000) FROM generate_series(1, 1000000000) g", &mut query).unwrap();
    deaf.write_all(&query).await.unwrap();
    let mut begun_and_deleted = [0; 25];
    deaf.read_exact(&mut begun_and_deleted).await.unwrap();
    assert_mentions(&String::from_utf8_lossy(&begun_and_deleted), &["DELETE 1"]);

    cluster.replicates(2).await;
    let other = secrets.connect(&cluster.primary).await;
    assert_eq!(sql(&other, "SELECT id FROM orders WHERE id = 1 FOR UPDATE").await, ["1"]);
}

#[tokio::test]
async fn a_follower_that_never_reads_is_cut_off() {
    let cluster = Secured::start(&[]).await;
    let after = cluster.decoder.wait_until("has its follower", |status| status.followers == 1).await.position;
    // Not `dial`: after a slow handshake that opens a bundle of connections, which would hold all that is sent.
    let mut deaf = Link::new(secured_env(&cluster).network.connect(&cluster.decoder.peer_address).await.unwrap());
    let request = Request::Commits { after, tip: Default::default(), follower: "127.0.0.1:1".into() };
    deaf.sender.send(&Message::Hello { database: None, request }).await.unwrap();
    let pinging = tokio::spawn(async move {
        while deaf.sender.send(&Message::Ping).await.is_ok() {
            sleep(PING_INTERVAL).await;
        }
    });
    cluster.decoder.wait_until("has another follower", |status| status.followers == 2).await;

    // Far more than the sockets hold, in small transactions that do not compress.
    let client = cluster.secrets.connect(&cluster.primary).await;
    let note = ["md5(random()::text)"; 30].join(" || ");
    for first in (100..40_000).step_by(100) {
        sql(&client, &format!("INSERT INTO orders SELECT g, {note} FROM generate_series({first}, {first} + 99) g"))
            .await;
    }
    cluster.replicates(1).await;
    cluster.decoder.wait_until("has dropped it", |status| status.followers == 1).await;
    pinging.abort();
    cluster.replicates(2).await;
}

#[tokio::test]
async fn a_nodes_timeouts_end_a_long_statement_and_an_idle_transaction_unless_the_session_sets_its_own() {
    let mut cluster = Secured::start(&[]).await;
    cluster.replicates(1).await;
    cluster.primary.flags.extend(["--statement-timeout=1s", "--idle-in-transaction-timeout=1s"].map(String::from));
    cluster.primary.restart().await;
    let connect = async || cluster.secrets.connect(&cluster.primary).await;
    let (job, idler, between_transactions) = (connect().await, connect().await, connect().await);
    sql(&job, "SET statement_timeout = 0; SET idle_in_transaction_session_timeout = 0").await;
    sql(&job, "BEGIN; DELETE FROM orders").await;

    let blocked = connect().await.simple_query("DELETE FROM orders").await;
    assert_eq!(refusal(blocked), "57014 canceling statement due to statement timeout");
    sql(&idler, "SET statement_timeout = 0; BEGIN; INSERT INTO orders VALUES (2)").await;
    assert_eq!(sql(&job, "INSERT INTO orders VALUES (2) RETURNING id; COMMIT").await, ["2"]);
    wait_for("the idle session to end", async || idler.is_closed().then_some(())).await;
    assert_eq!(sql(&between_transactions, "SHOW idle_in_transaction_session_timeout").await, ["1s"]);
}
