//! A node that dies in the middle of a stream goes on from its own files, and one with no files, or
//! with files that are too old, fills itself.

use std::path::PathBuf;
use std::process::Command;

use freshet_net::status::Role;
use tokio_postgres::Client;

use crate::harness::{Budgets, Chain, Node, assert_mentions, connect, output_of, sql, wait_for};

const TOTALS: &str = "SELECT count(*), sum(id), sum(length(v)), min(v), max(v) FROM t";
/// Of changes, for each thousand rows from [`insert`].
const THOUSAND_ROWS_BYTES: u64 = 150_000;

async fn insert(client: &Client, thousands: std::ops::Range<u64>) {
    let (first, last) = (thousands.start * 1000, thousands.end * 1000 - 1);
    let text = "md5(g::text) || md5((g + 0.1)::text) || md5((g + 0.2)::text) || md5((g + 0.3)::text)";
    sql(client, &format!("INSERT INTO t SELECT g, {text} FROM generate_series({first}, {last}) g")).await;
}

/// A transaction with 30 MB in every spool, and a savepoint 20 MB in.
async fn halfway(budgets: Budgets) -> (Chain, Client) {
    let chain = Chain::start(budgets).await;
    let job = chain.primary.connect().await;
    sql(&job, "CREATE TABLE t (id int PRIMARY KEY, v text)").await;
    sql(&job, "BEGIN").await;
    insert(&job, 0..140).await;
    sql(&job, "SAVEPOINT s").await;
    insert(&job, 140..200).await;
    chain.streamed().await;
    (chain, job)
}

async fn finish(chain: &Chain, job: &Client) {
    sql(job, "ROLLBACK TO s").await;
    insert(job, 140..150).await;
    sql(job, "COMMIT").await;
    assert!(chain.agree_on(TOTALS).await[0].starts_with("150000|11249925000|"));
}

#[tokio::test]
async fn a_killed_replica_fetches_only_what_it_had_not_synced() {
    let (mut chain, job) = halfway(Budgets::default()).await;
    for replica in &mut chain.replicas {
        replica.synced().await;
        replica.restart().await;
    }
    finish(&chain, &job).await;
    for replica in &chain.replicas {
        let totals = replica.status().await.totals;
        assert!(totals.received_bytes < 10 * THOUSAND_ROWS_BYTES && totals.base_backups == 0, "{totals:?}");
    }
}

#[tokio::test]
async fn a_killed_decoder_reads_again_only_what_it_had_not_synced() {
    let (mut chain, job) = halfway(Budgets::default()).await;
    chain.decoder.synced().await;
    chain.decoder.restart().await;
    finish(&chain, &job).await;
    let totals = chain.decoder.status().await.totals;
    assert!((1..10 * THOUSAND_ROWS_BYTES).contains(&totals.received_bytes), "{totals:?}");
    for replica in &chain.replicas {
        assert_eq!(replica.status().await.totals.base_backups, 1);
    }
}

#[tokio::test]
async fn followers_killed_again_and_again_as_rows_flow_lose_and_double_nothing() {
    let (mut chain, job) = halfway(Budgets::default()).await;
    for round in 0..6 {
        let chunks = chain.decoder.status().await.totals.chunks;
        let kill = async {
            chain.decoder.wait_until("seals a chunk", |status| status.totals.chunks > chunks).await;
            match round % 2 {
                0 => chain.decoder.restart().await,
                _ => drop(futures::future::join_all(chain.replicas.iter_mut().map(Node::restart)).await),
            }
        };
        tokio::join!(insert(&job, 200 + round * 100..300 + round * 100), kill);
    }
    sql(&job, "COMMIT").await;
    assert!(chain.agree_on(TOTALS).await[0].starts_with("800000|"));
}

/// Stops the node, and copies its directory aside.
fn back_up(node: &mut Node) -> PathBuf {
    node.kill();
    let backup = node.data.with_extension("backup");
    output_of(Command::new("cp").arg("-a").arg(&node.data).arg(&backup));
    backup
}

/// Stops the node, and gives it the backup, or else an empty disk.
fn swap_disk(node: &mut Node, backup: Option<PathBuf>) {
    node.wipe();
    backup.iter().for_each(|backup| std::fs::rename(backup, &node.data).unwrap());
}

#[tokio::test]
async fn a_decoder_with_an_old_or_empty_disk_refills_itself_in_the_middle_of_a_transaction() {
    let (mut chain, job) = halfway(Budgets::default()).await;
    let backup = back_up(&mut chain.decoder);
    chain.decoder.restart().await;
    for (disk, thousands) in [(Some(backup), 200..240), (None, 240..280)] {
        insert(&job, thousands).await;
        chain.streamed().await;
        swap_disk(&mut chain.decoder, disk);
        chain.decoder.restart().await;
        chain.streamed().await;
    }
    finish(&chain, &job).await;
    for replica in &chain.replicas {
        assert_eq!(replica.status().await.totals.base_backups, 1);
    }
}

#[tokio::test]
async fn a_lone_voter_takes_no_write_on_a_disk_that_only_a_replica_is_ahead_of() {
    let mut primary = Node::primary(&[]).await;
    sql(&primary.connect().await, "CREATE TABLE t (id int)").await;
    primary.flags.retain(|flag| flag != "--init");
    let backup = back_up(&mut primary);
    primary.restart().await;
    let mut decoder = Node::decoder(&primary, &[]).await;
    let replica = Node::replica(&[&decoder], &[]).await;
    sql(&primary.connect().await, "INSERT INTO t VALUES (1)").await;
    replica.catch_up_with(&primary).await;

    swap_disk(&mut decoder, None);
    swap_disk(&mut primary, Some(backup));
    decoder.start();
    // A voter waits only so long for a decoder that is not running.
    decoder.wait_until("is up", |_| true).await;
    primary.start();
    let is_acknowledged = wait_for("a write or a stop", async || {
        let write = async { connect(&primary.url()).await?.simple_query("INSERT INTO t VALUES (2)").await };
        let is_acknowledged = write.await.is_ok();
        (is_acknowledged || primary.log().contains("freshet restore")).then_some(is_acknowledged)
    })
    .await;
    assert!(!is_acknowledged, "it has taken a write, though it lacks one that it had acknowledged");
}

#[tokio::test]
async fn an_emptied_decoder_joins_a_transaction_whose_start_the_primary_no_longer_has() {
    const CAPPED: &[&str] = &["--retain", "8MB", "--segment-size", "200kB"];
    let (mut chain, job) = halfway(Budgets { primary: CAPPED, ..Budgets::default() }).await;
    chain.primary.wait_until("has trimmed its log", |status| status.disk.log_bytes <= 8_000_000).await;
    swap_disk(&mut chain.decoder, None);
    chain.decoder.restart().await;
    chain.decoder.catch_up_with(&chain.primary).await;
    finish(&chain, &job).await;
}

#[tokio::test]
async fn a_replica_with_an_old_or_empty_disk_refuses_queries_until_it_has_caught_up() {
    let (mut chain, job) = halfway(Budgets::default()).await;
    let backup = back_up(&mut chain.replicas[0]);
    chain.replicas[0].restart().await;
    finish(&chain, &job).await;

    for disk in [Some(backup), None] {
        let replica = &mut chain.replicas[0];
        swap_disk(replica, disk);
        chain.decoder.pause();
        replica.start();
        let code = |refusal: tokio_postgres::Error| refusal.code().map(|code| code.code().to_owned());
        assert_eq!(wait_for("a refusal", async || code(connect(&replica.url()).await.unwrap_err())).await, "57P03");

        chain.decoder.resume();
        let first = wait_for("an answer", async || {
            connect(&replica.url()).await.map_err(|refusal| assert_eq!(code(refusal).unwrap(), "57P03")).ok()
        });
        assert_eq!(sql(&first.await, "SELECT count(*) FROM t").await, ["150000"]);
    }
}

#[tokio::test]
async fn a_primary_killed_mid_transaction_leaves_no_spool_anywhere() {
    let (mut chain, _job) = halfway(Budgets::default()).await;
    assert!(chain.followers().all(|follower| !follower.spool_files().is_empty()));
    chain.primary.restart().await;
    wait_for("the spools to go", async || chain.followers().all(|it| it.spool_files().is_empty()).then_some(())).await;
    assert_eq!(chain.agree_on("SELECT count(*) FROM t").await, ["0"]);
}

#[tokio::test]
async fn a_replica_joins_while_a_transaction_is_open_and_follows_a_rollback_to_before_it_joined() {
    let (mut chain, job) = halfway(Budgets::default()).await;
    let from_primary = Node::replica(&[&chain.decoder], &[]).await;
    let from_replica = Node::replica(&[&from_primary], &[]).await;
    assert_eq!(sql(&from_replica.connect().await, "SELECT count(*) FROM t").await, ["0"]);
    chain.replicas.extend([from_primary, from_replica]);
    finish(&chain, &job).await;
}

#[tokio::test]
async fn a_dead_replica_fills_no_disk_and_refills_itself_when_it_returns() {
    const CAPPED: &[&str] = &["--retain", "2MB", "--segment-size", "200kB"];
    let mut chain = Chain::start(Budgets { primary: CAPPED, decoder: CAPPED, replica: CAPPED }).await;
    let client = chain.primary.connect().await;
    sql(&client, "CREATE TABLE t (id int PRIMARY KEY, v text)").await;
    chain.replicas[0].kill();
    for first in (0..200).step_by(4) {
        insert(&client, first..first + 1).await;
        insert(&client, first + 1..first + 4).await;
        chain.decoder.catch_up_with(&chain.primary).await;
    }
    for node in [&chain.primary, &chain.decoder] {
        node.wait_until("is within its cap", |status| status.disk.log_bytes + status.disk.spool_bytes <= 2_500_000)
            .await;
    }

    chain.replicas[0].restart().await;
    assert_eq!(chain.replicas[0].status().await.totals.base_backups, 1);
    assert_mentions(&chain.replicas[0].log(), &["taking a new base backup"]);
    assert!(chain.agree_on(TOTALS).await[0].starts_with("200000|"));
}

#[tokio::test]
async fn a_replica_that_cannot_hear_from_the_primary_does_not_answer_from_its_old_state() {
    let mut chain = Chain::start(Budgets::default()).await;
    chain.primary.pause();
    let replica = &mut chain.replicas[0];
    replica.kill();
    replica.start();
    replica.wait_until("has opened its store", |status| status.position.0 > 0).await;
    let refusal = wait_for("a refusal", async || connect(&replica.url()).await.unwrap_err().code().cloned()).await;
    assert_eq!(refusal.code(), "57P03");

    chain.primary.resume();
    replica.wait_until("is ready", |status| status.ready).await;
}

#[tokio::test]
async fn a_peer_of_another_database_or_role_is_refused_in_plain_words() {
    let (mut ours, theirs) = (Chain::start(Budgets::default()).await, Chain::start(Budgets::default()).await);
    let misled = [
        (&mut ours.decoder, &theirs.primary, "empty this node's directory"),
        (&mut ours.replicas[0], &theirs.decoder, "empty this node's directory"),
        (&mut Node::new(Role::Decoder, &["--source", ""]), &theirs.decoder, "--source must name the primary"),
        (&mut Node::new(Role::Replica, &["--upstream", ""]), &theirs.primary, "--upstream must name a decoder"),
    ];
    for (node, peer, advice) in misled {
        node.kill();
        node.flags[1] = peer.peer_address.clone();
        node.start();
        let status = node.wait_until(advice, |status| status.cause.iter().any(|cause| cause.contains(advice))).await;
        assert!(!status.ready);
        assert_mentions(&node.log(), &[advice]);
    }
}

#[tokio::test]
async fn a_peer_of_another_version_or_a_damaged_message_is_refused_in_plain_words() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let primary = Node::primary(&[]).await;
    for (byte, complaint) in [(2, "protocol version"), (16, "checksum")] {
        let middle = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut decoder = Node::new(Role::Decoder, &["--source", &middle.local_addr().unwrap().to_string()]);
        decoder.start();
        let tamper = async {
            loop {
                let (mut near, _) = middle.accept().await.unwrap();
                let mut far = tokio::net::TcpStream::connect(&primary.peer_address).await.unwrap();
                // The shortest hello is 19 bytes, and a welcome comes only once the whole of it has passed.
                let (mut hello, mut welcome) = ([0; 256], [0; 20]);
                if let Ok(length @ 19..) = near.read(&mut hello).await {
                    far.write_all(&hello[..length]).await.unwrap();
                    far.read_exact(&mut welcome).await.unwrap();
                    welcome[byte] ^= 4;
                    let _ = near.write_all(&welcome).await;
                    let _ = tokio::io::copy_bidirectional(&mut near, &mut far).await;
                }
            }
        };
        tokio::select! {
            () = tamper => {}
            _ = decoder.wait_until(complaint, |status| status.cause.iter().any(|cause| cause.contains(complaint))) => {}
        }
    }
}
