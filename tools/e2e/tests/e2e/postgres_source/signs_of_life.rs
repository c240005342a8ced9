//! A decoder that is at work keeps its slot, however long one step takes it or the source.

use std::time::Duration;

use freshet_net::status::Duty;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::timeout;

use super::{ORDERS, Trio, decoder_at, source_with};
use crate::harness::link::{Link, State};
use crate::harness::{Node, Postgres, sql, wait_for};

/// The trio's decoder is active, and the other stands by.
async fn two_decoders(schema: &str, flags: &[&str]) -> (Trio, Node) {
    let postgres = Postgres::start_with(&["wal_level=logical", "max_locks_per_transaction=1024"]).await;
    sql(&postgres.connect().await, schema).await;
    pair(decoder_at(&postgres.address, flags), flags, postgres).await
}

async fn pair(mut decoder: Node, flags: &[&str], postgres: Postgres) -> (Trio, Node) {
    let mut standby = decoder_at(&postgres.address, flags);
    let both = ["--decoders".into(), format!("{},{}", decoder.peer_address, standby.peer_address)];
    decoder.flags.extend(both.clone());
    standby.flags.extend(both);
    decoder.restart().await;
    let trio = Trio { replica: Node::replica(&[&decoder, &standby], &[]).await, decoder, postgres };
    trio.assert_returns("orders").await;
    standby.start();
    standby.wait_until("stands by", |status| status.duty == Some(Duty::Standby) && status.cause.is_none()).await;
    (trio, standby)
}

/// Whichever decoder took over would meet the same step. A logical sender itself takes minutes over such a migration.
#[tokio::test]
async fn two_decoders_get_past_a_migration_of_a_million_columns() {
    let columns: String = (0..1200).map(|number| format!(", sensor_{number} real")).collect();
    let readings = format!("CREATE TABLE readings (day int PRIMARY KEY {columns}) PARTITION BY LIST (day)");
    let (trio, _standby) = two_decoders(&format!("{ORDERS} {readings}"), &["--read", "wal"]).await;
    trio.run(
        "DO $$ BEGIN FOR day IN 1..900 LOOP
             EXECUTE format('CREATE TABLE readings_%s PARTITION OF readings FOR VALUES IN (%1$s)', day);
         END LOOP; END $$",
    )
    .await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.assert_same("orders").await;
}

/// The source would itself wait an hour for it.
#[tokio::test]
async fn the_standby_ends_the_claim_of_a_decoder_that_it_hears_and_the_source_does_not() {
    let postgres = source_with(ORDERS).await;
    let link = Link::to(&postgres.address).await;
    let mut decoder = decoder_at(&link.address, &[]);
    let url = decoder.flags.iter_mut().find(|flag| flag.starts_with("postgres://")).unwrap();
    url.push_str("%20-cwal_sender_timeout%3D1h");
    let (trio, standby) = pair(decoder, &[], postgres).await;

    link.set(State::Cut);
    trio.run("INSERT INTO orders VALUES (1)").await;
    standby.wait_until("takes over", |status| matches!(status.duty, Some(Duty::Alone | Duty::Active))).await;
    trio.assert_same("orders").await;
}

pub(super) struct Stopped(Pid);

impl Drop for Stopped {
    fn drop(&mut self) {
        let _ = kill_process(self.0, Signal::CONT);
    }
}

/// Stops the prober's process for longer than a hold lasts, as a slow sync does when that commits.
pub(super) async fn stall_the_prober(trio: &Trio) -> Stopped {
    const PROBER: &str = "SELECT pid FROM pg_stat_activity WHERE query = 'EXECUTE probe' AND wait_event = 'ClientRead'";
    let source = trio.postgres.connect().await;
    // One that is stopped in the midst of a statement may hold locks that everybody needs.
    let stop_while_idle = async || {
        let process = sql(&source, PROBER).await.pop()?;
        let stopped = Stopped(Pid::from_raw(process.parse().unwrap()).unwrap());
        kill_process(stopped.0, Signal::STOP).unwrap();
        let again = format!("SELECT pg_sleep(2); {PROBER}");
        let idle = timeout(Duration::from_secs(10), sql(&source, &again)).await.ok()?;
        idle.contains(&process).then_some(stopped)
    };
    wait_for("the prober to be stopped", stop_while_idle).await
}

/// With no standby decoder, only the hold releases frames.
#[tokio::test]
async fn the_hold_on_the_slot_does_not_wait_for_the_probers_connection() {
    let (trio, mut standby) = two_decoders(ORDERS, &[]).await;
    standby.kill();
    let stopped = stall_the_prober(&trio).await;
    trio.decoder.wait_until("holds the slot", |status| status.duty.is_some()).await;
    assert!(!trio.decoder.log().contains("opened again"), "it has waited for another connection");
    drop(stopped);
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.assert_same("orders").await;
}
