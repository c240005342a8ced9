//! Voters that die, pause, are cut off, and come back with disks that cannot be trusted.

use std::fs;
use std::process::Command;
use std::time::Duration;

use freshet_net::status::{NodeStatus, Role, VoterState};
use tokio_postgres::error::SqlState;

use super::orders::{Orders, Taken, execute, order, shown_by};
use super::{Cluster, OPEN_JOB, run};
use crate::harness::{Node, assert_mentions, connect, freshet, output_of, wait_for, write_url};

/// Several election timeouts. What must never happen is given this long to.
const AMPLE: Duration = Duration::from_secs(4);

fn says(phrase: &str) -> impl Fn(&NodeStatus) -> bool {
    move |status| status.cause.as_ref().is_some_and(|cause| cause.contains(phrase))
}

async fn assert_no_leader(voters: &[&Node]) {
    let watch = async {
        loop {
            for voter in voters {
                assert!(!voter.is_leader().await, "{:?} has been elected", voter.flags);
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let _ = tokio::time::timeout(AMPLE, watch).await;
}

#[tokio::test]
async fn the_leaders_machine_is_destroyed_in_mid_job_and_nobody_needs_to_act() {
    let mut cluster = Cluster::start(3).await;
    let url = cluster.group.write_url();
    let (orders, job) = (Orders::start(&url).await, execute(&url, OPEN_JOB).await);
    let leader = cluster.group.leader().await;
    cluster.group.voters[leader].wipe();
    orders.go_on().await;
    assert!(job.simple_query("COMMIT").await.is_err());

    cluster.group.voters[leader].restart().await;
    cluster.holds_all(orders, 0..3).await;
    let (decoder, replica) = (cluster.decoder.status().await, cluster.replica.status().await);
    assert_eq!((decoder.totals.refills, replica.totals.refills, replica.totals.base_backups), (0, 0, 1));
    assert!(replica.open_transactions.is_empty());
}

#[tokio::test]
async fn all_voters_are_killed_at_once() {
    let mut cluster = Cluster::start(3).await;
    let orders = Orders::start(&cluster.group.write_url()).await;
    cluster.group.voters.iter_mut().for_each(Node::kill);
    cluster.group.voters.iter_mut().for_each(Node::start);
    orders.go_on().await;
    cluster.holds_all(orders, 0..3).await;
}

/// Only the leader and one follower have a commit. The leader goes down, and that follower loses the commit with its
/// disk. The two that are left are a majority, and neither has it.
async fn one_bad_disk_loses_nothing(spoil: fn(&mut Node)) {
    let Cluster { group, replica, decoder: _decoder } = &mut Cluster::start(3).await;
    for voter in &mut group.voters {
        voter.kill();
        output_of(Command::new("cp").arg("-a").arg(&voter.data).arg(voter.data.with_extension("old")));
        voter.restart().await;
    }
    group.until_ready().await;
    let [first, second, laggard] = group.roles().await;
    group.isolate(laggard);
    let taken = Orders::start(&write_url([&group.voters[first], &group.voters[second]])).await.finish().await;
    taken.are_all_on(replica).await;

    group.voters[first].kill();
    group.voters[second].kill();
    spoil(&mut group.voters[second]);
    group.voters[second].start();
    group.heal();
    group.voters[second].wait_until("says whom it waits for", says(group.address(first))).await;
    assert_no_leader(&[&group.voters[second], &group.voters[laggard]]).await;
    assert!(shown_by(replica).await.unwrap().is_superset(&taken.ids), "replicas go on answering");

    group.voters[first].start();
    let later = Taken::one(&group.write_url()).await;
    for node in group.voters.iter().chain([&*replica]) {
        later.are_all_on(node).await;
        taken.are_all_on(node).await;
    }
}

#[tokio::test]
async fn a_voter_with_an_empty_disk_helps_no_laggard_to_win() {
    one_bad_disk_loses_nothing(Node::wipe).await;
}

#[tokio::test]
async fn a_voter_with_an_old_disk_helps_no_laggard_to_win() {
    one_bad_disk_loses_nothing(|voter| {
        voter.wipe();
        fs::rename(voter.data.with_extension("old"), &voter.data).unwrap();
    })
    .await;
}

#[tokio::test]
async fn a_voter_with_a_damaged_wal_helps_no_laggard_to_win() {
    one_bad_disk_loses_nothing(Node::damage_wal).await;
}

#[tokio::test]
async fn with_one_voter_down_a_restarted_one_waits_until_its_disk_is_vouched_for() {
    let mut cluster = Cluster::start(3).await;
    let orders = Orders::start(&cluster.group.write_url()).await;
    let [steady, restarted, down] = cluster.group.roles().await;
    let (http, missing) = (cluster.group.voters[steady].http_address.clone(), cluster.group.address(down).to_owned());
    let status = async || {
        let mut command = freshet();
        command.args(["status", &http]);
        run(command).await
    };
    wait_for("a spare voter", async || status().await.find("a commit needs 2: writes go on if one is lost")).await;
    cluster.group.voters[down].kill();
    wait_for("a warning", async || status().await.find("2 of 3 voters are in contact")).await;

    let voter = &mut cluster.group.voters[restarted];
    voter.kill();
    voter.start();
    let waiting = voter.wait_until("says whom it waits for", says(&missing)).await;
    assert_mentions(&waiting.cause.unwrap(), &["--trust-disk"]);
    assert_eq!((waiting.ready, waiting.group.unwrap().state), (false, VoterState::Joining));
    wait_for("status to miss the leader", async || status().await.find("There is no leader")).await;

    voter.flags.push("--trust-disk".into());
    voter.restart().await;
    orders.go_on().await;
    cluster.holds_all(orders, [steady, restarted]).await;
}

#[tokio::test]
async fn a_voter_whose_list_leaves_the_others_out_does_not_go_on_alone() {
    let mut cluster = Cluster::start(3).await;
    let orders = Orders::start(&cluster.group.write_url()).await;
    let [mistyped, others @ ..] = cluster.group.roles().await;
    cluster.group.voters.iter_mut().for_each(Node::kill);
    let own_address = cluster.group.address(mistyped).to_owned();
    let voter = &mut cluster.group.voters[mistyped];
    *voter.flags.last_mut().unwrap() = own_address;
    voter.start();
    voter.status().await;
    assert_no_leader(&[voter]).await;

    others.into_iter().for_each(|other| cluster.group.voters[other].start());
    orders.go_on().await;
    cluster.holds_all(orders, 0..3).await;
}

#[tokio::test]
async fn a_leader_that_is_cut_off_from_nodes_lets_its_clients_go() {
    let cluster = Cluster::start(3).await;
    let (group, url) = (&cluster.group, cluster.group.write_url());
    let orders = Orders::start(&url).await;
    let idle = execute(&url, "BEGIN; INSERT INTO orders VALUES (-1)").await;
    let [old, others @ ..] = group.roles().await;
    group.isolate(old);

    wait_for("it to close a writer's session", async || idle.is_closed().then_some(())).await;
    let voter = &group.voters[old];
    wait_for("/health to fail", async || voter.get("/health").await.filter(|(code, _)| *code == 503)).await;
    assert_eq!(voter.get("/leader").await.unwrap().0, 503);
    assert_eq!(connect(&voter.url()).await.unwrap_err().code(), Some(&SqlState::CANNOT_CONNECT_NOW));
    orders.go_on().await;
    group.leader_among(others).await;

    group.heal();
    cluster.holds_all(orders, 0..3).await;
}

#[tokio::test]
async fn a_leader_that_wakes_from_a_pause_neither_acknowledges_nor_shows_the_past() {
    let cluster = Cluster::start(3).await;
    let (group, url) = (&cluster.group, cluster.group.write_url());
    let (reader, writer) = (execute(&url, "SELECT 1").await, execute(&url, "SELECT 1").await);
    let old = group.leader().await;
    group.voters[old].pause();
    let missed = Taken::one(&url).await;

    // Both statements are waiting in its sockets when it wakes.
    let find = format!("SELECT id FROM orders WHERE id = {}", missed.last);
    let wake = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        group.voters[old].resume();
    };
    let (read, written, ()) = tokio::join!(reader.simple_query(&find), order(&writer), wake);
    assert!(read.is_err() && written.is_none(), "{read:?}, {written:?}");
    missed.are_all_on(&group.voters[old]).await;
}

#[tokio::test]
async fn a_follower_is_a_read_only_standby() {
    let cluster = Cluster::start(3).await;
    let refusal = wait_for("a follower to answer", async || {
        let [_, follower, _] = cluster.group.roles().await;
        let url = cluster.group.voters[follower].url() + "?target_session_attrs=read-only";
        let error = connect(&url).await.ok()?.simple_query("INSERT INTO orders VALUES (1)").await.unwrap_err();
        error.code().cloned().filter(|state| !state.code().starts_with("57P"))
    });
    assert_eq!(refusal.await, SqlState::READ_ONLY_SQL_TRANSACTION);
    assert_eq!(cluster.group.voters[0].status().await.role, Role::Primary);
}

#[tokio::test]
async fn five_voters_lose_the_leader_and_one_more() {
    let mut cluster = Cluster::start(5).await;
    let orders = Orders::start(&cluster.group.write_url()).await;
    let leader = cluster.group.leader().await;
    [leader, (leader + 1) % 5].into_iter().for_each(|voter| cluster.group.voters[voter].kill());
    orders.go_on().await;
    cluster.holds_all(orders, (2..5).map(|step| (leader + step) % 5)).await;
}
