//! A replica keeps what may be the last copy of commits that the source has lost.

mod last_copies;
mod later_exclusions;
mod moved_aside;
mod set_aside_tables;

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use freshet_net::status::Role;

use super::lost_in_restores::LOST;
use super::roles::log_in;
use super::{ORDERS, Trio, decoder_at, many_orders, source_with};
use crate::harness::{Machine, Node, Setting, assert_mentions, error_of, freshet, output_of, sql, wait_for};
use crate::security::{Secrets, refusal};

async fn kept_by(replica: &Node) -> Vec<PathBuf> {
    replica.status().await.kept_copies.into_iter().map(PathBuf::from).collect()
}

async fn salvage(copy: PathBuf, query: &str) -> Vec<String> {
    let mut reader = Node::new(Role::Replica, &["--salvage"]);
    reader.data = copy;
    reader.restart().await;
    sql(&reader.connect().await, query).await
}

/// Restores the source to before `commit`, and waits until the replica has its rows again.
async fn lose(trio: &mut Trio, commit: &str) {
    let backup = trio.back_up().await;
    trio.run(commit).await;
    trio.restore(&backup).await;
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn lost_commits_can_be_read_after_the_fresh_copy_until_a_person_removes_them() {
    let mut trio = Trio::start(ORDERS).await;
    lose(&mut trio, &format!("{} {LOST}", many_orders(100))).await;
    trio.replica.restart().await;
    let [copy] = kept_by(&trio.replica).await.try_into().unwrap();
    let status = output_of(freshet().args(["status", &trio.replica.http_address]));
    assert_mentions(&status, &[copy.to_str().unwrap(), "--salvage"]);

    let counts = "SELECT count(*), count(*) FILTER (WHERE note = 'lost') FROM orders";
    assert_eq!(salvage(copy.clone(), counts).await, ["20001|1"]);
    let mut follower = Node::new(Role::Replica, &["--upstream", &trio.decoder.peer_address]);
    follower.data = copy.clone();
    assert_mentions(&error_of(&mut follower.command()), &["pass --salvage"]);
    assert_mentions(&error_of(&mut Node::new(Role::Replica, &["--salvage"]).command()), &["only a kept copy"]);

    fs::remove_dir_all(copy).unwrap();
    trio.replica.wait_until("has noticed", |status| status.kept_copies.is_empty()).await;
}

/// The replica is then told to take a base backup, and gets no frame that disowns its rows.
#[tokio::test]
async fn so_they_can_if_the_decoder_has_lost_its_disk_too() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    trio.restore(&backup).await;
    trio.decoder.wipe();
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;
    let [copy] = kept_by(&trio.replica).await.try_into().unwrap();
    assert_eq!(salvage(copy, "SELECT note FROM orders").await, ["lost"]);
}

#[tokio::test]
async fn a_second_loss_before_the_fresh_copy_has_ended_leaves_no_copy_that_cannot_be_read() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    let second = backup.with_extension("second");
    output_of(Command::new("cp").arg("-a").args([&backup, &second]));
    trio.run(LOST).await;
    trio.restore(&backup).await;
    let writer = trio.begin("LOCK orders IN ROW EXCLUSIVE MODE").await;
    trio.decoder.start();
    let copying = trio.decoder.wait_until("copies", |status| status.base_backup.is_some()).await;
    trio.replica.wait_until("has followed", |status| status.position > copying.position).await;
    trio.decoder.kill();
    drop(writer);
    trio.postgres.crash();
    fs::remove_dir_all(&trio.postgres.data).unwrap();
    fs::rename(second, &trio.postgres.data).unwrap();
    trio.postgres.restart().await;
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;
    let [copy] = kept_by(&trio.replica).await.try_into().unwrap();
    assert_eq!(salvage(copy, "SELECT note FROM orders").await, ["lost"]);
}

#[tokio::test]
async fn none_is_removed_for_room_or_for_their_number() {
    let mut trio = Trio::start(ORDERS).await;
    let machine = Machine::under(&mut trio.replica, &[(Setting::DiskBytes, 1 << 40)]);
    trio.replica.flags.extend(["--reserve".into(), "10MB".into()]);
    let earlier = Vec::from_iter((1..=63).map(|time| trio.replica.data.join(format!("kept/{time:010}-1"))));
    for copy in &earlier {
        fs::create_dir_all(copy.join("store/0")).unwrap();
        fs::write(copy.join("kept-copy"), "").unwrap();
    }
    trio.replica.restart().await;
    for id in 1..=2 {
        lose(&mut trio, &format!("INSERT INTO orders VALUES ({id}, 'lost')")).await;
    }
    let copies = kept_by(&trio.replica).await;
    assert_eq!((copies.len(), &copies[0]), (65, &earlier[0]));

    fs::write(earlier[2].join("store/0/large"), vec![1; 30_000_000]).unwrap();
    machine.set(Setting::DiskBytes, 1 << 20);
    trio.replica.wait_until("waits for room", |status| status.cause.iter().any(|cause| cause.contains("full"))).await;
    // The replica notices this at its next look at the copies.
    fs::remove_dir_all(&earlier[0]).unwrap();
    trio.replica.wait_until("has looked", |status| status.kept_copies.len() < 65).await;
    machine.set(Setting::DiskBytes, 1 << 40);
    trio.assert_returns("orders").await;
    assert_eq!(kept_by(&trio.replica).await, copies[1..]);
    assert_eq!(salvage(copies[63].clone(), "SELECT id FROM orders").await, ["1"]);
}

#[tokio::test]
async fn nothing_is_kept_of_a_source_that_has_only_restarted_and_lost_its_slot() {
    let mut trio = Trio::start(ORDERS).await;
    trio.run(LOST).await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.kill();
    trio.postgres.restart().await;
    super::promises::drop_slots(&trio.postgres).await;
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;
    assert_eq!((trio.copies().await, kept_by(&trio.replica).await), (1, Vec::new()));
}

/// A stopped replica's directory is a kept copy but for the mark.
fn as_kept_copy(replica: &Node, mut reader: Node) -> Node {
    fs::write(replica.data.join("kept-copy"), "").unwrap();
    reader.data = replica.data.clone();
    reader
}

#[tokio::test]
async fn without_credentials_the_operator_reads_all_under_any_name() {
    let mut trio = Trio::start(&format!("{ORDERS} {LOST}; CREATE ROLE weak LOGIN; CREATE ROLE locked")).await;
    trio.catch_up(&trio.replica).await;
    trio.replica.terminate().await;
    let mut reader = as_kept_copy(&trio.replica, Node::new(Role::Replica, &["--salvage"]));
    reader.restart().await;
    let wait = reader.connect().await.simple_query("WAIT FOR LSN '0/1' WITH (TIMEOUT '60s')").await;
    assert_mentions(&refusal(wait), &["57P03"]);
    for user in ["weak", "locked"] {
        let client = log_in(&reader.sql_address, user, "freshet").await.unwrap();
        assert_eq!(sql(&client, "SELECT note FROM orders").await, ["lost"]);
    }
}

#[tokio::test]
async fn with_credentials_a_role_keeps_its_grants_and_a_new_user_reads_all() {
    let (postgres, secrets) = (source_with(&format!("{ORDERS} {LOST}; CREATE ROLE weak LOGIN")).await, Secrets::new());
    let password = secrets.run("user set weak");
    let mut decoder = decoder_at(&postgres.address, &["--credentials", secrets.dir()]);
    let mut replica = secrets.node(Role::Replica, &["--upstream", &decoder.peer_address]);
    decoder.restart().await;
    replica.restart().await;
    let denial = async |node: &Node| {
        refusal(secrets.log_in(node, "weak", &password).await.unwrap().simple_query("TABLE orders").await)
    };
    wait_for("the grants", async || denial(&replica).await.starts_with("42501").then_some(())).await;
    replica.terminate().await;

    let mut reader = as_kept_copy(&replica, secrets.node(Role::Replica, &["--salvage"]));
    reader.restart().await;
    assert_mentions(&denial(&reader).await, &["42501"]);
    let rescuer = secrets.log_in(&reader, "rescuer", &secrets.run("user set rescuer --without-role")).await.unwrap();
    assert_eq!(sql(&rescuer, "SELECT note FROM orders").await, ["lost"]);
}
