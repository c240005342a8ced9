//! Thin links, long waits, and faults at awkward moments.

use std::fs::{self, File};
use std::process::Command;
use std::time::Duration;

use freshet_net::status::Role;
use futures::future::join_all;
use serde_json::Value;
use tokio::time::{sleep, timeout};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::orders::execute;
use super::{TABLE, run};
use crate::cluster::Site;
use crate::harness::link::State;
use crate::harness::{Group, Node, freshet, sql, wait_for};

/// Fails in a large statement and rolls back to its savepoint, again and again, until that fails too.
async fn fail_and_retry(job: &Client, first: usize) -> tokio_postgres::Error {
    let failing = format!(
        "INSERT INTO t SELECT {first} + g, 1 / (3000 - g), repeat(md5(g::text), 8) FROM generate_series(1, 3000) g"
    );
    loop {
        if let (_, Err(error)) = futures::join!(job.batch_execute(&failing), job.batch_execute("ROLLBACK TO s")) {
            return error;
        }
    }
}

#[tokio::test]
async fn a_deposed_leader_does_not_tell_a_session_that_its_savepoint_never_was() {
    let group = Group::start(3, &[]).await;
    let url = group.write_url();
    execute(&url, "CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY, v int, pad text)").await;
    let mut errors = Vec::new();
    let has_vanished = |error: &tokio_postgres::Error| error.code() == Some(&SqlState::S_E_INVALID_SPECIFICATION);
    for _ in 0..3 {
        let jobs = join_all((0..20).map(|_| execute(&url, "BEGIN; SAVEPOINT s"))).await;
        group.isolate(group.leader().await);
        let failures = join_all(jobs.iter().enumerate().map(|(index, job)| fail_and_retry(job, index * 10_000)));
        // If the lead has moved meanwhile, the jobs are not on the voter that is cut off.
        errors.extend(timeout(Duration::from_secs(10), failures).await.unwrap_or_default());
        group.heal();
        if errors.iter().any(has_vanished) {
            break;
        }
    }
    assert!(!errors.iter().any(has_vanished), "{:?}", errors.into_iter().find(has_vanished));
}

#[tokio::test]
async fn a_founder_that_is_damaged_before_anyone_has_copied_it_does_not_stop_the_group() {
    let mut group = Group::default();
    for _ in 0..3 {
        group.push(&["--init"]).await;
    }
    let mut order = [0, 1, 2];
    order.sort_by_key(|&voter| group.address(voter).to_owned());
    let (founder, addresses) = (order[0], order.map(|voter| group.address(voter)).join(","));
    for voter in order {
        group.voters[voter].flags.extend(["--voters".into(), addresses.clone()]);
        group.voters[voter].start();
        group.link(founder).set(State::CutFromAllBut(group.voters[founder].pid()));
    }
    let control = group.voters[founder].data.join("voter");
    wait_for("the founder's database", async || control.exists().then_some(())).await;
    group.voters[founder].kill();
    let mut bytes = fs::read(&control).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(control, bytes).unwrap();
    group.heal();
    group.voters[founder].start();
    group.leader().await;
}

#[tokio::test]
async fn a_wide_row_on_thin_links_causes_no_election() {
    let group = Group::start(3, &["--election-timeout", "2s"]).await;
    let url = group.write_url();
    let writer = execute(&url, &format!("{TABLE}; CREATE TABLE IF NOT EXISTS files (body bytea)")).await;
    let job = execute(&url, "BEGIN; INSERT INTO orders VALUES (1)").await;
    (0..3).for_each(|voter| group.link(voter).set(State::Thin(2_500_000)));
    let mut body = vec![0_u8; 15 << 20];
    rand::fill(&mut body[..]);
    writer.execute("INSERT INTO files VALUES ($1)", &[&body]).await.unwrap();
    sql(&job, "COMMIT").await;
}

/// More than may wait for one link, so some of it is dropped and sent again.
#[tokio::test]
async fn nor_does_a_burst_of_commits() {
    let group = Group::start(3, &["--election-timeout", "2s"]).await;
    let url = group.write_url();
    execute(&url, &format!("{TABLE}; CREATE TABLE IF NOT EXISTS files (body bytea)")).await;
    let job = execute(&url, "BEGIN; INSERT INTO orders VALUES (1)").await;
    let writers = join_all((0..100).map(|_| execute(&url, "SELECT 1"))).await;
    (0..3).for_each(|voter| group.link(voter).set(State::Thin(2_500_000)));
    let write = async |writer: &Client| {
        let mut body = vec![0_u8; 200 << 10];
        rand::fill(&mut body[..]);
        writer.execute("INSERT INTO files VALUES ($1)", &[&body]).await.unwrap();
    };
    join_all(writers.iter().map(write)).await;
    sql(&job, "COMMIT").await;
}

/// It takes psql: other drivers read the URL's timeouts in other units.
#[tokio::test]
async fn a_copy_through_the_printed_url_can_wait_for_a_lock() {
    let site = Site::new();
    run(site.up("--voters 3 --replicas 0 --decoders 1 --detach")).await;
    let manifest: Value = serde_json::from_slice(&fs::read(site.manifest_path()).unwrap()).unwrap();
    let url = manifest["write_url"].as_str().unwrap();
    execute(url, "CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY, note text)").await;
    let (rows, note) = (site.manifest_path().with_file_name("rows"), "x".repeat(2000));
    fs::write(&rows, String::from_iter((0..20_000).map(|id| format!("{id}\t{note}\n")))).unwrap();
    let mut copy = Command::new(std::env::var("PSQL").unwrap_or("psql".into()));
    copy.args(["-X", url, "-c", "COPY t FROM STDIN"]).stdin(File::open(rows).unwrap());

    let holder = execute(url, "BEGIN; INSERT INTO t VALUES (0, 'held')").await;
    let copying = tokio::task::spawn_blocking(move || copy.output().unwrap());
    sleep(Duration::from_secs(5)).await;
    drop(holder);
    let copied = copying.await.unwrap();
    assert!(copied.status.success(), "{}", String::from_utf8_lossy(&copied.stderr));
}

#[tokio::test]
async fn a_voter_that_has_just_taken_a_base_backup_can_be_restored_from() {
    let mut group = Group::start(3, &[]).await;
    let url = group.write_url();
    execute(&url, TABLE).await;
    let [leader, survivor, third] = group.roles().await;
    group.voters[survivor].wipe();
    execute(&url, "INSERT INTO orders SELECT g FROM generate_series(1, 20000) g ON CONFLICT DO NOTHING").await;
    for (voter, other) in [(leader, third), (third, leader)] {
        group.voters[voter].catch_up_with(&group.voters[other]).await;
    }
    // It fetches the base backup itself, and the WAL is sent to it.
    group.link(survivor).set(State::Thin(20_000));
    group.voters[survivor].start();
    let control = group.voters[survivor].data.join("voter");
    wait_for("a base backup", async || control.exists().then_some(())).await;
    group.voters.iter_mut().for_each(Node::kill);

    let (mut restored, mut restore) = (Node::new(Role::Primary, &[]), freshet());
    restore.arg("restore").arg("--from").arg(&group.voters[survivor].data).arg("--data").arg(&restored.data);
    run(restore).await;
    restored.restart().await;
    assert_eq!(sql(&restored.connect().await, "SELECT count(*) FROM orders").await, ["20000"]);
}
