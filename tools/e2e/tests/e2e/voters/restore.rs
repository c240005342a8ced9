//! `freshet restore`, and the runbook of docs/primary.md for losing the home region.

use std::path::Path;
use std::process::Command;

use freshet_net::status::{NodeStatus, Role};
use tokio_postgres::error::SqlState;

use super::orders::{Orders, Taken, execute, shown_by};
use super::{Cluster, OPEN_JOB, run};
use crate::harness::{Node, assert_mentions, connect, error_of, freshet, sql, wait_for, write_url};

const BILLING: &str = "DROP TABLE IF EXISTS invoices; CREATE TABLE invoices (id int PRIMARY KEY, note text);
    INSERT INTO invoices SELECT g, 'billed' FROM generate_series(1, 30000) g;
    DELETE FROM invoices WHERE id > 20000; UPDATE invoices SET note = repeat('w', 300000) WHERE id = 7;
    DROP TABLE IF EXISTS keyless; CREATE TABLE keyless (id int); INSERT INTO keyless VALUES (1), (1)";
const BILLED: &str = "SELECT count(*), sum(length(note)) FROM invoices; SELECT count(*) FROM keyless";

pub(super) fn restore(from: &Path, data: &Path) -> Command {
    let mut command = freshet();
    command.arg("restore").arg("--from").arg(from).arg("--data").arg(data);
    command
}

fn has_three_voters(status: &NodeStatus) -> bool {
    status.group.iter().flat_map(|group| &group.voters).filter(|voter| !voter.is_learner).count() == 3
}

/// A replica shows a large transaction before it has synced the spool, and one that is killed in between must fetch that
/// again. The next checkpoint may have begun already, so it is the one after that which covers all that it holds now.
async fn until_its_spools_are_synced(replica: &Node) {
    let checkpoint = || std::fs::read(replica.data.join("stream/checkpoint")).unwrap();
    for _ in 0..2 {
        let before = checkpoint();
        wait_for("a checkpoint", async || (checkpoint() != before).then_some(())).await;
    }
}

async fn until_it_has_stopped_at_the_fork(replica: &Node) {
    let has_stopped = |cause: &String| cause.contains("history");
    replica.wait_until("says why it has stopped", |status| !status.ready && status.cause.iter().any(has_stopped)).await;
    assert_eq!(connect(&replica.url()).await.unwrap_err().code(), Some(&SqlState::CANNOT_CONNECT_NOW));
}

#[tokio::test]
async fn a_voters_directory_gives_every_commit_in_its_wal_and_the_old_group_cannot_take_it_back() {
    let mut cluster = Cluster::start(3).await;
    let url = cluster.group.write_url();
    execute(&url, BILLING).await;
    let _job = execute(&url, OPEN_JOB).await;
    // With the third voter gone, the survivor has each acknowledged commit, though it may not know that they are.
    let [leader, survivor, third] = cluster.group.roles().await;
    cluster.group.voters[third].kill();
    let taken = Orders::start(&url).await.finish().await;
    cluster.group.voters[leader].kill();

    let voter = &mut cluster.group.voters[survivor];
    let restored = voter.data.with_extension("restored");
    assert_mentions(&error_of(&mut restore(&voter.data, &restored)), &["is in use", "stop that node"]);
    voter.kill();
    assert_mentions(&run(restore(&voter.data, &restored)).await, &["a voter's", "orders", "invoices", "20000"]);
    assert_mentions(&error_of(&mut restore(&voter.data, &restored)), &["is not empty"]);

    // It keeps its address, at which the old voters will call.
    voter.flags.truncate(voter.flags.len() - 2);
    voter.data = restored;
    voter.restart().await;
    assert_eq!(sql(&voter.connect().await, BILLED).await, ["20000|419994", "2"]);
    let (alone, orders) = (voter.url(), Orders::start(&voter.url()).await);
    taken.are_all_on(voter).await;
    Taken::one(&alone).await.are_all_on(&cluster.replica).await;
    assert_eq!(cluster.replica.status().await.totals.refills, 0, "it was not ahead, so it just goes on");

    for old in [leader, third] {
        cluster.group.voters[old].flags.push("--trust-disk".into());
        cluster.group.voters[old].start();
    }
    cluster.group.leader_among([leader, third]).await;
    orders.go_on().await;
    cluster.holds_all(orders, [survivor]).await;
}

#[tokio::test]
async fn the_home_region_is_lost_and_a_far_replica_becomes_the_primary() {
    let Cluster { group, decoder, replica: mut chosen } = Cluster::start(3).await;
    let url = group.write_url();
    let mut behind = Node::replica(&[&decoder], &[]).await;
    let mut ahead = Node::replica(&[&decoder], &[]).await;
    assert!(behind.terminate().await.success());
    // On a busy machine the job may arrive in pieces that are each too small for a segment.
    wait_for("a segment", async || {
        execute(&url, BILLING).await;
        Taken::one(&url).await.are_all_on(&chosen).await;
        (chosen.status().await.disk.segments > 0).then_some(())
    })
    .await;
    until_its_spools_are_synced(&chosen).await;
    let _job = execute(&url, OPEN_JOB).await;
    let kept = Orders::start(&url).await.finish().await;
    kept.are_all_on(&chosen).await;
    assert!(chosen.status().await.disk.segments > 0);
    // Its store's files are seconds behind what it has shown; only its stream has the rest.
    chosen.kill();
    let unseen = Taken::one(&url).await;
    unseen.are_all_on(&ahead).await;
    drop((group, decoder));

    let mut primary = Node::new(Role::Primary, &[]);
    assert_mentions(&run(restore(&chosen.data, &primary.data)).await, &["a replica's", "invoices", "20000"]);
    primary.restart().await;
    kept.are_all_on(&primary).await;
    let client = primary.connect().await;
    assert_eq!(sql(&client, BILLED).await, ["20000|419994", "2"]);
    sql(&client, "UPDATE invoices SET note = 'paid' WHERE id <= 7; INSERT INTO keyless VALUES (1)").await;
    assert_eq!(sql(&client, BILLED).await, ["20000|119986", "3"]);

    let decoder = Node::decoder(&primary, &[]).await;
    let later = Orders::start(&primary.url()).await.finish().await;
    for replica in [&mut chosen, &mut behind, &mut ahead] {
        replica.kill();
        replica.flags = vec!["--upstream".into(), decoder.peer_address.clone()];
        replica.start();
    }
    for replica in [&chosen, &behind] {
        later.are_all_on(replica).await;
        kept.are_all_on(replica).await;
    }
    let mut verify = freshet();
    verify.args(["verify", &primary.http_address, &chosen.http_address, &behind.http_address]);
    run(verify).await;

    // It has a commit that the new history lacks. It neither shows that beside the new ones, nor throws it away.
    until_it_has_stopped_at_the_fork(&ahead).await;
    ahead.kill();
    let mut rescued = Node::new(Role::Primary, &[]);
    run(restore(&ahead.data, &rescued.data)).await;
    rescued.restart().await;
    unseen.are_all_on(&rescued).await;

    ahead.wipe();
    ahead.start();
    later.are_all_on(&ahead).await;
    assert!(!wait_for("its rows", async || shown_by(&ahead).await).await.contains(&unseen.last));

    // With two more voters, the restored one may be lost in its turn.
    let mut newcomers = [(); 2].map(|()| Node::new(Role::Primary, &["--voters", &primary.peer_address]));
    newcomers.iter_mut().for_each(Node::start);
    let everyone = [&primary, &newcomers[0], &newcomers[1]].map(|voter| voter.peer_address.clone());
    primary.flags.extend(["--voters".into(), everyone.join(",")]);
    primary.restart().await;
    for newcomer in &newcomers {
        let mut add = freshet();
        add.args(["voters", "add", &newcomer.peer_address, "--voters", &primary.peer_address]);
        run(add).await;
    }
    for newcomer in &newcomers {
        newcomer.wait_until("is one of three", |status| status.ready && has_three_voters(status)).await;
    }
    primary.wipe();
    let last = Taken::one(&write_url(&newcomers)).await;
    for newcomer in &newcomers {
        last.are_all_on(newcomer).await;
        kept.are_all_on(newcomer).await;
    }
}

#[tokio::test]
async fn a_replica_killed_just_after_a_large_commit_gives_all_of_it() {
    const COUNTS: &str = "SELECT count(*) FROM invoices; SELECT count(*) FROM later";
    let Cluster { group, decoder: _decoder, mut replica } = Cluster::start(1).await;
    let url = group.write_url();
    execute(&url, "CREATE TABLE invoices (id int PRIMARY KEY, note text); CREATE TABLE later (id int)").await;
    execute(&url, "INSERT INTO invoices SELECT g, 'billed' FROM generate_series(1, 30000) g").await;
    execute(&url, "INSERT INTO later VALUES (1)").await;
    Taken::one(&url).await.are_all_on(&replica).await;
    replica.kill();

    let mut primary = Node::new(Role::Primary, &[]);
    let said = run(restore(&replica.data, &primary.data)).await;
    primary.restart().await;
    assert_eq!(sql(&primary.connect().await, COUNTS).await, ["30000", "1"], "{said}");
}

/// As psql's `\d` asks, in text, and as a driver does, in four bytes.
#[tokio::test]
async fn a_table_that_is_made_after_a_restore_is_found_by_its_oid() {
    let mut old = Node::primary(&[]).await;
    old.kill();
    let mut primary = Node::new(Role::Primary, &[]);
    run(restore(&old.data, &primary.data)).await;
    primary.restart().await;
    let client = primary.connect().await;
    sql(&client, "CREATE TABLE later (note text)").await;

    let (oid, columns) = ("SELECT oid FROM pg_class WHERE relname = 'later'", "SELECT attname FROM pg_attribute");
    let in_text = sql(&client, oid).await.remove(0);
    assert_eq!(sql(&client, &format!("{columns} WHERE attrelid = '{in_text}'")).await, ["note"]);
    let in_binary: u32 = client.query_one(oid, &[]).await.unwrap().get(0);
    assert_eq!(client.query(&format!("{columns} WHERE attrelid = $1"), &[&in_binary]).await.unwrap().len(), 1);
}

#[tokio::test]
async fn what_cannot_be_restored_is_refused_with_the_reason() {
    let (primary, target) = (Node::primary(&[]).await, Node::new(Role::Primary, &["--init"]));
    let mut decoder = Node::decoder(&primary, &[]).await;
    decoder.kill();
    assert_mentions(&error_of(&mut restore(&decoder.data, &target.data)), &["a decoder's", "no tables"]);
    assert_mentions(&error_of(&mut restore(&target.data, &target.data)), &["is no node's data directory"]);

    let mut empty = Node::new(Role::Replica, &["--upstream", "127.0.0.1:1"]);
    empty.start();
    empty.status().await;
    empty.kill();
    assert_mentions(&error_of(&mut restore(&empty.data, &target.data)), &["no whole store"]);
    assert_mentions(&error_of(&mut target.command()), &["`freshet restore` did not finish"]);
}

#[tokio::test]
async fn a_following_voter_refuses_a_position_that_the_restore_has_lost() {
    let Cluster { group, decoder: _decoder, mut replica } = Cluster::start(1).await;
    replica.terminate().await;
    let client = group.voters[0].connect().await;
    sql(&client, "CREATE TABLE lost (id int)").await;
    let position = sql(&client, "SELECT pg_current_wal_insert_lsn()").await.remove(0);
    drop(group);

    let mut primary = Node::new(Role::Primary, &[]);
    run(restore(&replica.data, &primary.data)).await;
    primary.restart().await;
    let mut follower = Node::new(Role::Primary, &["--voters", &primary.peer_address]);
    follower.start();
    primary.flags.extend(["--voters".into(), format!("{},{}", primary.peer_address, follower.peer_address)]);
    primary.restart().await;
    let mut add = freshet();
    add.args(["voters", "add", &follower.peer_address, "--voters", &primary.peer_address]);
    run(add).await;
    follower.wait_until("is ready", |status| status.ready).await;
    let refusal = follower.connect().await.simple_query(&format!("WAIT FOR LSN '{position}'")).await.unwrap_err();
    assert_eq!(refusal.code(), Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE));
}
