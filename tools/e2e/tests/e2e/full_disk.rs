//! What clients and operators see of a full disk. A reserve that no disk can meet stands in for one,
//! since a really small file system takes root: `scripts/full-disk.sh` uses those, and the simulator
//! fills disks at every kind of write.

use std::fs::File;

use freshet_net::status::Role;

use crate::harness::{
    Budgets, Chain, Group, Machine, Node, Setting, Shows, assert_mentions, connect, expect_failure, output_of, sql,
    wait_for, within,
};

const RESERVE: [&str; 2] = ["--reserve", "1000PB"];

async fn restart_without_room(node: &mut Node) {
    node.kill();
    node.flags.extend(RESERVE.map(String::from));
    node.start();
    node.wait_until("names the cause", |status| status.cause.iter().any(|cause| cause.contains("is full"))).await;
}

async fn restart_with_room(node: &mut Node) {
    node.flags.truncate(node.flags.len() - RESERVE.len());
    node.restart().await;
}

#[tokio::test]
async fn a_full_primary_refuses_writes_but_answers_reads_and_lets_a_table_be_dropped() {
    let mut primary = Node::primary(&[]).await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE old (id int); INSERT INTO t VALUES (1)";
    sql(&primary.connect().await, setup).await;
    restart_without_room(&mut primary).await;
    primary.wait_until("is ready", |status| status.ready).await;

    let client = primary.connect().await;
    for write in ["INSERT INTO t VALUES (2)", "UPDATE t SET id = 3", "DELETE FROM t", "CREATE TABLE new (id int)"] {
        let refusal = client.simple_query(write).await.unwrap_err();
        let refusal = refusal.as_db_error().unwrap();
        assert_eq!(refusal.code().code(), "53100", "{write}");
        assert_mentions(refusal.message(), &[primary.data.to_str().unwrap(), "is full"]);
        assert_mentions(refusal.hint().unwrap(), &["Free some space"]);
    }
    assert_eq!(sql(&client, "SELECT * FROM t").await, ["1"]);
    sql(&client, "TRUNCATE old; DROP TABLE old").await;
}

#[tokio::test]
async fn a_leader_whose_disk_is_full_hands_over() {
    let mut group = Group::start(1, &[]).await;
    sql(&group.voters[0].connect().await, "CREATE TABLE t (id int PRIMARY KEY)").await;
    restart_without_room(&mut group.voters[0]).await;
    assert_eq!(group.leader().await, 0, "there is nobody else yet");
    for _ in 0..2 {
        let added = group.push(&[]).await;
        let everyone = group.addresses();
        group.voters[added].flags.extend(["--voters".into(), everyone]);
        group.voters[added].start();
        group.voters[added].status().await;
    }
    let everyone = group.addresses();
    let list = group.voters[0].flags.iter().position(|flag| flag == "--voters").unwrap() + 1;
    group.voters[0].flags[list] = everyone;
    group.voters[0].restart().await;
    for added in [1, 2] {
        let mut add = group.change("add", added);
        tokio::task::spawn_blocking(move || output_of(&mut add)).await.unwrap();
    }
    wait_for("a write", async || {
        let client = connect(&group.write_url()).await.ok()?;
        client.simple_query("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING").await.ok()
    })
    .await;
}

#[tokio::test]
async fn a_full_follower_waits_and_holds_up_nobody_else() {
    let mut chain = Chain::start(Budgets::TINY).await;
    let client = chain.primary.connect().await;
    sql(&client, "CREATE TABLE t (id int PRIMARY KEY)").await;
    restart_without_room(&mut chain.replicas[0]).await;
    restart_without_room(&mut chain.decoder).await;
    sql(&client, "INSERT INTO t SELECT g FROM generate_series(1, 10000) g").await;

    restart_with_room(&mut chain.decoder).await;
    chain.replicas[1].catch_up_with(&chain.primary).await;
    assert!(!chain.replicas[0].status().await.ready);
    restart_with_room(&mut chain.replicas[0]).await;
    assert_eq!(chain.agree_on("SELECT count(*) FROM t").await, ["10000"]);
}

#[tokio::test]
async fn a_node_whose_log_cannot_be_written_goes_on() {
    let mut primary = Node::new(Role::Primary, &["--init"]);
    primary.start_logging_to(File::options().write(true).open("/dev/full").unwrap());
    primary.wait_until("is ready", |status| status.ready).await;
    sql(&primary.connect().await, "CREATE TABLE t (id int)").await;
    assert!(primary.terminate().await.success());
}

#[tokio::test]
async fn an_open_job_that_outgrows_a_replicas_disk_holds_up_no_commit() {
    let primary = Node::primary(&[]).await;
    let (job, client) = (primary.connect().await, primary.connect().await);
    sql(&client, "CREATE TABLE t (id int PRIMARY KEY, pad bytea)").await;
    let decoder = Node::decoder(&primary, &[]).await;
    let mut replica = Node::new(Role::Replica, &["--upstream", &decoder.peer_address, "--reserve", "10MB"]);
    let _machine = Machine::under(&mut replica, &[(Setting::DiskBytes, 60_000_000)]);
    replica.restart().await;
    sql(&job, "BEGIN").await;
    let mut pad = vec![0_u8; 100_000];
    for id in 1..=1000 {
        rand::fill(&mut pad[..]);
        job.execute("INSERT INTO t VALUES ($1, $2)", &[&id, &pad]).await.unwrap();
    }
    replica.wait_until("is full", |status| status.cause.iter().any(|cause| cause.contains("is full"))).await;

    sql(&client, "INSERT INTO t VALUES (0)").await;
    let shown = within(5, "a small commit", replica.catch_up_with(&primary));
    expect_failure("open-job-that-outgrows-a-disk-stops-its-node", Shows::Saying("a small commit"), shown).await;
}

#[tokio::test]
async fn a_full_replica_frees_the_segments_of_a_job_that_is_rolled_back() {
    const DISK_BYTES: u64 = 2_000_000_000;
    let primary = Node::primary(&[]).await;
    let (job, client) = (primary.connect().await, primary.connect().await);
    sql(&client, "CREATE TABLE t (id int PRIMARY KEY, pad bytea)").await;
    let decoder = Node::decoder(&primary, &[]).await;
    let flags = ["--upstream", &decoder.peer_address, "--reserve", "500MB", "--seal-size", "100kB"];
    let mut replica = Node::new(Role::Replica, &flags);
    let machine = Machine::under(&mut replica, &[(Setting::DiskBytes, DISK_BYTES)]);
    replica.restart().await;
    sql(&job, "BEGIN").await;
    let mut pad = vec![0_u8; 5000];
    for id in 1..=1000 {
        rand::fill(&mut pad[..]);
        job.execute("INSERT INTO t VALUES ($1, $2)", &[&id, &pad]).await.unwrap();
    }
    // Only a transaction whose beginning is in the replica's own log is looked out for.
    sql(&client, "INSERT INTO t VALUES (0)").await;
    replica.catch_up_with(&primary).await;
    replica.wait_until("has staged the job", |status| status.disk.segments > 0).await;

    machine.set(Setting::DiskBytes, 400_000_000);
    replica.wait_until("is full", |status| status.disk.is_full).await;
    sql(&job, "ROLLBACK").await;
    sql(&client, "INSERT INTO t VALUES (-1)").await;
    replica.wait_until("has freed them", |status| status.disk.is_full && status.disk.segment_bytes == 0).await;

    replica.kill();
    machine.set(Setting::DiskBytes, DISK_BYTES);
    replica.restart().await;
    replica.catch_up_with(&primary).await;
    assert_eq!(sql(&replica.connect().await, "SELECT id FROM t ORDER BY id").await, ["-1", "0"]);
}
