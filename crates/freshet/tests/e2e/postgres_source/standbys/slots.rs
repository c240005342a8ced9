//! With the physical WAL the decoder has a slot on each host. It leaves none that it no longer moves on.

use super::{ON_A_STANDBY, flags_for, follow, servers};
use crate::harness::{Postgres, assert_mentions, error_of, freshet, sql, wait_for};

fn wal_flags(hosts: &[&Postgres], parameters: &str) -> Vec<String> {
    [&flags_for(hosts, parameters)[..2], &["--read".into(), "wal".into()]].concat()
}

async fn wait_for_slots(server: &Postgres, count: usize) {
    let (session, ours) = (server.connect().await, "SELECT FROM pg_replication_slots WHERE slot_name LIKE 'freshet%'");
    wait_for(&format!("{count} slots of ours"), async || (sql(&session, ours).await.len() == count).then_some(()))
        .await;
}

#[tokio::test]
async fn a_decoder_that_moves_to_a_standby_drops_its_slot_on_the_primary() {
    let (primary, standby) = servers(&[]).await;
    let mut trio = follow(wal_flags(&[&primary, &standby], ""), primary).await;
    wait_for_slots(&standby, 1).await;
    trio.decoder.flags = wal_flags(&[&trio.postgres, &standby], ON_A_STANDBY);
    trio.decoder.restart().await;
    wait_for_slots(&trio.postgres, 0).await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn a_standby_that_is_taken_out_of_the_url_loses_our_slot() {
    let (primary, standby) = servers(&[]).await;
    let mut trio = follow(wal_flags(&[&primary, &standby], ""), primary).await;
    wait_for_slots(&standby, 1).await;
    trio.decoder.flags = wal_flags(&[&trio.postgres], "");
    trio.decoder.restart().await;
    wait_for_slots(&standby, 0).await;
}

#[tokio::test]
async fn source_remove_names_a_host_that_it_cannot_reach() {
    let (primary, mut standby) = servers(&[]).await;
    let mut trio = follow(wal_flags(&[&primary, &standby], ""), primary).await;
    trio.decoder.kill();
    standby.crash();
    trio.wait_on_source("count(*) = 0 FROM pg_stat_replication").await;
    let complaint = error_of(freshet().args(["source", "remove"]).args(&trio.decoder.flags));
    wait_for_slots(&trio.postgres, 1).await;
    assert_mentions(&complaint, &[&standby.address, "may still have a slot"]);
}
