//! Nobody else can keep a decoder from its own slot.

use super::promises::{allow_for, log_in, wait_for_answer, wait_for_log};
use super::{ORDERS, Trio, decoder_at};
use crate::harness::{freshet, output_of, sql};

async fn start_and_commit(trio: &mut Trio) {
    trio.decoder.start();
    trio.run("INSERT INTO orders VALUES (1)").await;
}

#[tokio::test]
async fn a_new_cluster_does_not_take_the_slot_while_its_decoder_restarts() {
    let mut trio = Trio::start(ORDERS).await;
    let mut newcomer = decoder_at(&trio.postgres.address, &[]);
    newcomer.start();
    wait_for_log(&newcomer, "--slot").await;
    trio.decoder.terminate().await;
    allow_for(5, wait_for_log(&newcomer, "the copy is whole")).await;
    start_and_commit(&mut trio).await;
    wait_for_answer(&trio.replica, "SELECT id FROM orders", "1").await;
    assert!(!newcomer.log().contains("the copy is whole"));

    trio.decoder.kill();
    trio.wait_on_source("NOT EXISTS (SELECT FROM pg_stat_replication)").await;
    output_of(freshet().args(["source", "remove", "--source", &trio.postgres.url()]));
    wait_for_log(&newcomer, "the copy is whole").await;
}

#[tokio::test]
async fn a_decoder_on_a_new_disk_takes_the_place_of_the_last_one_if_a_replica_says_so() {
    let mut trio = Trio::start(ORDERS).await;
    let mut successor = decoder_at(&trio.postgres.address, &[]);
    successor.start();
    wait_for_log(&successor, "--slot").await;
    trio.decoder.kill();
    trio.replica.kill();
    let former = &trio.decoder.peer_address;
    trio.replica
        .flags
        .iter_mut()
        .filter(|flag| *flag == former)
        .for_each(|flag| *flag = successor.peer_address.clone());
    trio.replica.start();
    trio.run("INSERT INTO orders VALUES (1)").await;
    wait_for_answer(&trio.replica, "SELECT id FROM orders", "1").await;
}

#[tokio::test]
async fn a_user_with_no_rights_cannot_lock_the_decoder_out() {
    let mut trio = Trio::start(&format!("{ORDERS} CREATE ROLE guest LOGIN")).await;
    let guest = log_in(&trio.postgres, "guest", "postgres").await;
    let keys = "SELECT classid::int8 << 32 | objid::int8 FROM pg_locks WHERE locktype = 'advisory'";
    if let Some(key) = sql(&guest, keys).await.pop() {
        tokio::spawn(async move {
            let _ = guest.simple_query(&format!("SELECT pg_advisory_lock({key})")).await;
            std::future::pending::<()>().await;
        });
        let locks = "pg_locks JOIN pg_stat_activity USING (pid) WHERE locktype = 'advisory' AND usename = 'guest'";
        trio.wait_on_source(&format!("EXISTS (SELECT FROM {locks})")).await;
    }
    trio.decoder.kill();
    start_and_commit(&mut trio).await;
    wait_for_answer(&trio.replica, "SELECT id FROM orders", "1").await;
}
