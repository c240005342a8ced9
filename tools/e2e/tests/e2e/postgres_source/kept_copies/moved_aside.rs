//! A replica that cannot open its store, or its stream, deletes nothing that may be the last copy of a commit.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use freshet_net::status::Role;

use super::super::lost_in_restores::LOST;
use super::super::{ORDERS, Trio};
use super::{kept_by, lose, salvage};
use crate::harness::{Node, Shows, assert_mentions, expect_failure, output_of, rows_or_refusal, wait_for};

fn store_in(data: &Path) -> PathBuf {
    fs::read_dir(data.join("store")).unwrap().next().unwrap().unwrap().path()
}

/// Leaves the replica killed, with the only copy of a commit. That is in its stream, and hardly ever in its store's files.
async fn lose_beside_a_killed_replica(trio: &mut Trio) {
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    trio.restore(&backup).await;
    trio.replica.kill();
    // So that nobody can send the commit again.
    trio.decoder.wipe();
    trio.decoder.restart().await;
}

async fn the_kept_copy(trio: &mut Trio) -> PathBuf {
    trio.replica.restart().await;
    trio.assert_returns("orders").await;
    wait_for("a kept copy", async || kept_by(&trio.replica).await.pop()).await
}

async fn lost_commits_outlast(mishap: impl FnOnce(&Path)) {
    let mut trio = Trio::start(ORDERS).await;
    lose_beside_a_killed_replica(&mut trio).await;
    mishap(&trio.replica.data);
    assert_eq!(salvage(the_kept_copy(&mut trio).await, "SELECT note FROM orders").await, ["lost"]);
}

#[tokio::test]
async fn lost_commits_outlast_the_loss_of_the_file_that_names_the_store() {
    lost_commits_outlast(|data| fs::remove_file(data.join("copy")).unwrap()).await;
}

#[tokio::test]
async fn lost_commits_outlast_damage_to_the_file_that_names_the_store() {
    lost_commits_outlast(|data| fs::write(data.join("copy"), "").unwrap()).await;
}

#[tokio::test]
async fn lost_commits_outlast_a_file_that_names_an_earlier_store() {
    lost_commits_outlast(|data| fs::rename(store_in(data), data.join("store/0123456789abcdef")).unwrap()).await;
}

#[tokio::test]
async fn lost_commits_outlast_the_loss_of_the_streams_checkpoint() {
    lost_commits_outlast(|data| fs::remove_file(data.join("stream/checkpoint")).unwrap()).await;
}

#[tokio::test]
async fn lost_commits_outlast_damage_to_the_streams_checkpoint() {
    lost_commits_outlast(|data| fs::write(data.join("stream/checkpoint"), "").unwrap()).await;
}

#[tokio::test]
async fn a_damaged_store_with_lost_commits_is_kept_for_a_person_to_mend() {
    let mut trio = Trio::start(ORDERS).await;
    lose_beside_a_killed_replica(&mut trio).await;
    let current = store_in(&trio.replica.data).join("CURRENT");
    let sound = fs::read(&current).unwrap();
    fs::write(current, "damaged").unwrap();
    let copy = the_kept_copy(&mut trio).await;
    fs::write(store_in(&copy).join("CURRENT"), sound).unwrap();
    assert_eq!(salvage(copy, "SELECT note FROM orders").await, ["lost"]);
}

#[tokio::test]
async fn a_damaged_store_goes_once_the_source_is_known_to_have_its_commits() {
    let mut trio = Trio::start(&format!("{ORDERS} {LOST}")).await;
    trio.replica.kill();
    fs::remove_file(store_in(&trio.replica.data).join("CURRENT")).unwrap();
    trio.replica.restart().await;
    let is_gone = async || fs::read_dir(trio.replica.data.join("outdated")).unwrap().next().is_none().then_some(());
    wait_for("the damaged store to go", is_gone).await;
    assert!(kept_by(&trio.replica).await.is_empty());
    trio.assert_same("orders").await;
}

/// Its values would outlast every later exclusion, with nobody told.
#[tokio::test]
async fn beside_a_table_that_is_set_aside_a_store_goes_if_it_lacks_that_and_is_kept_if_it_does_not_open() {
    let schema = format!("{ORDERS} CREATE TABLE secrets (id int); CREATE TABLE log (id int PRIMARY KEY, was secrets)");
    let mut trio = Trio::start_with(&schema, &["--exclude", "secrets"]).await;
    trio.wait_until_set_aside("log").await;
    for (lost, kept) in [("copy", 0), ("CURRENT", 1)] {
        trio.replica.terminate().await;
        let data = trio.replica.data.clone();
        fs::remove_file(if lost == "copy" { data.join(lost) } else { store_in(&data).join(lost) }).unwrap();
        trio.replica.restart().await;
        let is_judged = async || fs::read_dir(data.join("outdated")).unwrap().next().is_none().then_some(());
        wait_for("the store to be judged", is_judged).await;
        assert_eq!(fs::read_dir(data.join("kept")).map_or(0, Iterator::count), kept, "without {lost}");
    }
}

/// The replica shows `events`, crashes with the store's files as they were before that table came, and loses the file
/// that names those. The table is set aside `before` that crash, or after. Returns the copy that the replica keeps.
async fn crash_beside_a_new_table(before: bool) -> (Trio, PathBuf) {
    let mut trio = Trio::start(ORDERS).await;
    let donor = Node::replica(&[&trio.decoder], &[]).await;
    let (stores, flushed) = (trio.replica.data.join("store"), trio.replica.data.with_extension("flushed"));
    trio.replica.terminate().await;
    output_of(Command::new("cp").arg("-a").args([&stores, &flushed]));
    trio.replica.restart().await;
    trio.run("CREATE TABLE events (id int PRIMARY KEY, note text); INSERT INTO events VALUES (1)").await;
    trio.assert_returns("events").await;
    if !before {
        trio.replica.kill();
    }
    trio.run("INSERT INTO events VALUES (0, repeat('x', 17000000))").await;
    donor.wait_until("has set it aside", |status| status.tables.set_aside == 1).await;
    if before {
        trio.wait_until_set_aside("events").await;
        trio.replica.kill();
        // As if the crash had come within the second before that table's last snapshot is stored.
        let _ = fs::remove_dir_all(trio.replica.data.join("outdated"));
    }
    fs::remove_dir_all(&stores).unwrap();
    fs::rename(flushed, stores).unwrap();
    fs::remove_file(trio.replica.data.join("copy")).unwrap();
    trio.replica.flags = vec!["--upstream".into(), donor.peer_address.clone()];
    trio.replica.restart().await;
    let outdated = trio.replica.data.join("outdated");
    wait_for("the store to be judged", async || fs::read_dir(&outdated).unwrap().next().is_none().then_some(())).await;
    let copy = fs::read_dir(trio.replica.data.join("kept")).expect("the store is kept").next().unwrap().unwrap().path();
    (trio, copy)
}

#[tokio::test]
async fn it_is_kept_if_only_its_stream_has_that_table() {
    let (_trio, copy) = crash_beside_a_new_table(false).await;
    assert_eq!(salvage(copy, "SELECT id FROM events").await, ["1"]);
}

#[tokio::test]
async fn that_table_can_be_salvaged_though_the_stream_goes_on_to_set_it_aside() {
    let (_trio, copy) = crash_beside_a_new_table(true).await;
    let mut reader = Node::new(Role::Replica, &["--salvage"]);
    reader.data = copy;
    reader.restart().await;
    let answer = rows_or_refusal(&reader.connect().await, "SELECT id FROM events").await;
    expect_failure("salvage-passes-a-tables-last-rows", Shows::Saying("its last rows"), async {
        assert_eq!(answer, Ok(vec!["1".into()]), "its last rows");
    })
    .await;
}

#[tokio::test]
async fn a_base_backup_that_was_never_finished_is_not_moved_aside() {
    let mut trio = Trio::start(ORDERS).await;
    trio.replica.kill();
    // This undoes the last step of a base backup.
    fs::rename(trio.replica.data.join("copy"), trio.replica.data.join("spare")).unwrap();
    trio.replica.restart().await;
    assert!(["outdated", "kept"].iter().all(|shelf| !trio.replica.data.join(shelf).exists()));
    assert_eq!(fs::read_dir(trio.replica.data.join("store")).unwrap().count(), 1);
}

/// A link to itself cannot be opened even by root, and RocksDB takes it for missing, as it does a file of another user.
#[tokio::test]
async fn a_file_that_the_system_refuses_to_open_stops_the_replica_and_is_no_damage() {
    let mut trio = Trio::start(&format!("{ORDERS} {LOST}")).await;
    trio.replica.terminate().await;
    let (store, saved) = (store_in(&trio.replica.data), trio.replica.data.with_extension("saved"));
    let in_store = fs::read_dir(&store).unwrap().map(|entry| entry.unwrap().path());
    let is_needed = |path: &PathBuf| ["CURRENT", "MANIFEST"].iter().any(|it| path.to_str().unwrap().contains(it));
    let files = Vec::from_iter(in_store.filter(is_needed));
    for file in files.into_iter().chain([trio.replica.data.join("copy")]) {
        fs::rename(&file, &saved).unwrap();
        symlink(&file, &file).unwrap();
        trio.replica.start();
        assert!(!trio.replica.exit().await.success());
        assert_mentions(&trio.replica.log(), &[file.file_name().unwrap().to_str().unwrap(), "symbolic links"]);
        fs::rename(&saved, &file).unwrap();
    }
    trio.replica.restart().await;
    assert_eq!(trio.replica.status().await.totals.base_backups, 0);
    trio.assert_same("orders").await;
}

/// Only root can use another user's directory, so for any other there is nothing to test.
#[tokio::test]
async fn root_does_not_leave_its_files_in_another_users_directory() {
    let mut trio = Trio::start(&format!("{ORDERS} {LOST}")).await;
    trio.replica.terminate().await;
    if rustix::process::geteuid().is_root() {
        let data = trio.replica.data.clone();
        output_of(Command::new("chown").args(["-R", "740:740"]).arg(data.parent().unwrap()));
        assert_eq!(salvage(data.clone(), "SELECT note FROM orders").await, ["lost"]);
        trio.replica.start();
        assert!(!trio.replica.exit().await.success());
        assert_mentions(&trio.replica.log(), &["another user", "740"]);
        assert_eq!(output_of(Command::new("find").arg(&data).args(["-user", "0"])), "");
    }
}

#[tokio::test]
async fn a_kept_copy_outlasts_the_loss_of_any_one_small_file() {
    let mut trio = Trio::start(ORDERS).await;
    lose(&mut trio, LOST).await;
    let [copy] = kept_by(&trio.replica).await.try_into().unwrap();
    for name in ["kept-copy", "contents", "copy"] {
        trio.replica.kill();
        let contents = fs::read(copy.join(name)).unwrap();
        fs::remove_file(copy.join(name)).unwrap();
        trio.replica.restart().await;
        assert_eq!(kept_by(&trio.replica).await.first(), Some(&copy), "without {name}");
        fs::write(copy.join(name), contents).unwrap();
    }
    assert_eq!(salvage(copy, "SELECT note FROM orders").await, ["lost"]);
}
