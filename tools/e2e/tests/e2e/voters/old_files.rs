//! One file of a voter, or of the survivor of a disaster, is old or missing, and the rest is as it was at a crash.

use std::fs;
use std::path::Path;

use freshet_net::status::Role;

use super::old_members::change;
use super::orders::{Taken, execute};
use super::restore::restore;
use super::{Cluster, TABLE, run};
use crate::harness::{Group, Node, assert_mentions, sql};

/// Voter 0 has led alone, and has been given two others in the same term. It is left killed, with its control file from before them.
async fn grown_beside_an_old_control_file() -> Group {
    let mut group = Group::start(1, &["--election-timeout", "4s"]).await;
    execute(&group.write_url(), TABLE).await;
    group.voters[0].kill();
    group.voters[0].flags.clear();
    let newcomers = [group.push(&[]).await, group.push(&[]).await];
    let flags = ["--voters", &group.addresses(), "--election-timeout", "4s"].map(String::from);
    for voter in &mut group.voters {
        voter.flags.extend(flags.clone());
        voter.start();
    }
    Taken::one(&group.write_url()).await;
    let control_file = group.voters[0].data.join("voter");
    let old = fs::read(&control_file).unwrap();
    for newcomer in newcomers {
        change(&group, "add", newcomer).await;
    }
    execute(&group.write_url(), "INSERT INTO orders VALUES (1000000) ON CONFLICT DO NOTHING").await;
    group.voters[0].kill();
    fs::write(control_file, old).unwrap();
    group
}

#[tokio::test]
async fn a_voter_whose_control_file_lacks_a_change_of_members_copies_another() {
    let mut group = grown_beside_an_old_control_file().await;
    group.voters[0].restart().await;
    let status = group.voters[0].status().await;
    assert_eq!((status.group.unwrap().voters.len(), status.totals.base_backups), (3, 1));
    Taken::one(&group.write_url()).await.are_all_on(&group.voters[0]).await;
}

/// Its members make way for a new one in any case.
#[tokio::test]
async fn such_a_voter_can_still_be_restored() {
    let mut group = grown_beside_an_old_control_file().await;
    let mut primary = Node::new(Role::Primary, &[]);
    let survivor = group.voters.remove(0);
    drop(group);
    let said = run(restore(&survivor.data, &primary.data)).await;
    assert_mentions(&said, &["a voter's", "orders"]);
    for _ in 0..2 {
        primary.restart().await;
        Taken::one(&primary.url()).await;
    }
}

/// Returns what the restore has said, and how many of 200 commits the new primary has.
async fn restore_a_replica_after(mishap: impl FnOnce(&Path)) -> (String, usize) {
    let Cluster { group, decoder: _decoder, mut replica } = Cluster::start(1).await;
    replica.catch_up_with(&group.voters[0]).await;
    replica.terminate().await;
    replica.restart().await;
    let client = group.voters[0].connect().await;
    sql(&client, "BEGIN; INSERT INTO orders SELECT -g FROM generate_series(1, 30000) g; COMMIT").await;
    for id in 0..200 {
        sql(&client, &format!("INSERT INTO orders VALUES ({id})")).await;
    }
    replica.catch_up_with(&group.voters[0]).await;
    replica.kill();
    mishap(&replica.data.join("stream"));

    let mut primary = Node::new(Role::Primary, &[]);
    let said = run(restore(&replica.data, &primary.data)).await;
    primary.restart().await;
    (said, sql(&primary.connect().await, "SELECT id FROM orders WHERE id >= 0").await.len())
}

#[tokio::test]
async fn a_restore_reads_a_replicas_commit_log_without_its_checkpoint() {
    let missing = restore_a_replica_after(|stream| fs::remove_file(stream.join("checkpoint")).unwrap());
    let damaged = restore_a_replica_after(|stream| fs::write(stream.join("checkpoint"), "").unwrap());
    for (said, orders) in <[_; 2]>::from(tokio::join!(missing, damaged)) {
        assert_eq!(orders, 200, "{said}");
        assert_mentions(&said, &["goes further", "checkpoint"]);
    }
}

#[tokio::test]
async fn a_restore_says_that_a_replica_has_lost_its_commit_log() {
    let of_all = restore_a_replica_after(|stream| fs::remove_dir_all(stream).unwrap());
    let of_log = restore_a_replica_after(|stream| fs::remove_dir_all(stream.join("commits")).unwrap());
    for (said, _) in <[_; 2]>::from(tokio::join!(of_all, of_log)) {
        assert_mentions(&said, &["goes further", "missing"]);
    }
}
