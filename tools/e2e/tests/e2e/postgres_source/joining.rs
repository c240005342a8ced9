//! Where a replica gets its store: beside others that come and go, during the first copy, and once its disk is full.

use freshet_net::status::Role;

use super::copies::FORGETFUL;
use super::takeover::wait_until_it_forgets;
use super::{ORDERS, Trio, decoder_at, many_orders, source_with};
use crate::harness::{Machine, Node, Setting, assert_mentions, sql, wait_for};

#[tokio::test]
async fn a_replica_stays_a_donor_however_many_others_have_come_and_gone() {
    let trio = Trio::start_with(&format!("{ORDERS} INSERT INTO orders VALUES (1)"), &FORGETFUL).await;
    // Each keeps its address, so that no two have the same.
    let mut passers = Vec::new();
    for _ in 0..33 {
        let mut passer = Node::replica(&[&trio.decoder], &[]).await;
        passer.wipe();
        passers.push(passer);
    }
    wait_until_it_forgets(&trio).await;
    trio.assert_same_on(&Node::replica(&[&trio.decoder], &[]).await, "orders").await;
    assert_eq!(trio.copies().await, 1);
}

#[tokio::test]
async fn replicas_that_start_during_the_first_copy_take_it_from_the_stream() {
    let schema = "CREATE TABLE small (id int PRIMARY KEY); INSERT INTO small VALUES (1);";
    let postgres = source_with(&format!("{schema} {ORDERS} {}", many_orders(0))).await;
    let writer = postgres.connect().await;
    sql(&writer, "BEGIN; LOCK orders IN ROW EXCLUSIVE MODE").await;
    let mut decoder = decoder_at(&postgres.address, &[]);
    decoder.start();
    let [mut replica, mut second] = [(); 2].map(|()| Node::new(Role::Replica, &["--upstream", &decoder.peer_address]));
    replica.start();
    let trio = Trio { replica, decoder, postgres };
    trio.assert_returns("small").await;

    second.start();
    second.wait_until("has a store", |status| status.totals.base_backups == 1).await;
    sql(&writer, "COMMIT").await;
    second.wait_until("is ready", |status| status.ready).await;
    trio.assert_same_on(&second, "orders").await;
    let log = second.log();
    assert_mentions(log.lines().find(|line| line.contains("copying a base backup")).unwrap(), &["bytes=0"]);
}

#[tokio::test]
async fn a_replica_that_a_job_has_filled_fails_its_health_check_and_goes_on_answering() {
    let trio = Trio::start(&format!("{ORDERS} CREATE TABLE passing (id int PRIMARY KEY, note text)")).await;
    let mut small = Node::new(Role::Replica, &["--upstream", &trio.decoder.peer_address, "--reserve", "2MB"]);
    let _machine = Machine::under(&mut small, &[(Setting::DiskBytes, 20_000_000)]);
    small.restart().await;
    trio.catch_up(&small).await;

    let noise = ["md5(random()::text)"; 32].join(" || ");
    trio.run(&format!("INSERT INTO passing SELECT g, {noise} FROM generate_series(1, 40000) g")).await;
    let failure = wait_for("the health check to fail", async || small.get("/health").await.filter(|it| it.0 == 503));
    assert_mentions(&failure.await.1, &["is full"]);
    assert_eq!(sql(&small.connect().await, "SELECT count(*) FROM orders").await, ["0"]);
}
