//! A replica that cannot open its store, or its stream, deletes nothing that may be the last copy of a commit.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use super::super::lost_in_restores::LOST;
use super::super::{ORDERS, Trio};
use super::{kept_by, lose, salvage};
use crate::harness::{assert_mentions, output_of, wait_for};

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
