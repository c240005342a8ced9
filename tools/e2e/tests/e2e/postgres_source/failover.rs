//! The source has a physical standby, which takes its place, or is followed instead of it.

use std::mem::swap;

use freshet_net::status::{Duty, Role};

use super::load::{ACCOUNTS, Load};
use super::promises::{WAL, wait_for_row};
use super::{ORDERS, Trio, decoder_at, many_orders};
use crate::harness::link::{Link, State};
use crate::harness::{
    Node, Postgres, assert_mentions, connect, error_of, freshet, only_pgoutput, output_of, sql, wait_for,
};

/// A primary, and its standby.
pub(super) async fn servers(version: u32) -> (Postgres, Postgres) {
    let mut primary = Postgres::start_at_least(version, &["wal_level=logical"]).await;
    sql(&primary.connect().await, &format!("{ORDERS} {ACCOUNTS} CREATE PUBLICATION reports FOR ALL TABLES")).await;
    let standby = primary.standby().await;
    (primary, standby)
}

/// The standby comes first, so that the order says nothing.
pub(super) fn hosts(primary: &Postgres, standby: &Postgres) -> String {
    format!("{},{}", standby.address, primary.address)
}

pub(super) async fn follow(postgres: Postgres, mut decoder: Node) -> Trio {
    decoder.restart().await;
    Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres }
}

/// Returns once the standby has a copy of the slot that would outlast its promotion.
pub(super) async fn with_failover_slot() -> (Trio, Postgres) {
    let (primary, standby) = servers(17).await;
    let decoder = decoder_at(&hosts(&primary, &standby), &[]);
    let trio = follow(primary, decoder).await;
    let (on_standby, synced) = (
        standby.connect().await,
        "SELECT FROM pg_replication_slots WHERE synced AND NOT temporary OR slot_name ~ '_wal_'",
    );
    wait_for("the slot to be synced", async || {
        trio.run("SELECT pg_log_standby_snapshot(), pg_logical_emit_message(true, 'test', '')").await;
        sql(&on_standby, synced).await.pop()
    })
    .await;
    (trio, standby)
}

impl Trio {
    async fn hold_back_what_the_standby_lacks(&self) {
        self.run("ALTER SYSTEM SET synchronized_standby_slots = 'standby'").await;
        self.run("SELECT pg_reload_conf()").await;
        self.wait_on_source("current_setting('synchronized_standby_slots') = 'standby'").await;
        self.reconnect().await;
    }

    /// Afterwards `other` is the old primary.
    pub(super) async fn promote(&mut self, other: &mut Postgres) {
        other.promote().await;
        swap(&mut self.postgres, other);
    }
}

#[tokio::test]
async fn a_failover_under_load_and_in_mid_job_costs_no_copy() {
    let (mut trio, mut other) = with_failover_slot().await;
    let url = format!("postgres://freshet@{}/postgres", hosts(&trio.postgres, &other));
    let check = || output_of(freshet().args(["source", "check", "--running", "--source", &url]));
    assert_mentions(&check(), &["may cost a fresh copy", "synchronized_standby_slots"]);
    trio.hold_back_what_the_standby_lacks().await;
    assert!(!check().contains("may cost"));

    let _job = trio.begin(&many_orders(0)).await;
    trio.wait_for_staging().await;
    let mut load = Load::start(&hosts(&trio.postgres, &other), &trio.replica, 20_000);
    load.flows().await;
    trio.postgres.crash();
    trio.promote(&mut other).await;
    trio.run(&many_orders(50_000)).await;
    load.stop().await;

    trio.assert_same("orders").await;
    trio.assert_same("accounts").await;
    assert_eq!((trio.copies().await, trio.replica.status().await.totals.base_backups), (1, 1));
    // The next session finds the timeline that this one left.
    trio.decoder.restart().await;
    trio.assert_same("accounts").await;
    assert_eq!(trio.copies().await, 0);
}

#[tokio::test]
async fn commits_that_the_standby_never_got_leave_the_replicas_too() {
    let (mut trio, mut other) = with_failover_slot().await;
    other.crash();
    trio.run("INSERT INTO orders VALUES (1, 'lost')").await;
    assert_eq!(trio.read("SELECT note FROM orders").await, ["lost"]);
    trio.decoder.kill();
    trio.postgres.die_in_silence();

    other.restart().await;
    trio.promote(&mut other).await;
    trio.run("INSERT INTO orders VALUES (2, 'in its place')").await;
    trio.run(&many_orders(100)).await;
    // It keeps the copy from beginning.
    let job = trio.begin("INSERT INTO orders VALUES (3)").await;
    trio.decoder.start();
    trio.replica.wait_until("has kept its rows", |status| !status.kept_copies.is_empty()).await;
    let refusal = connect(&trio.replica.url()).await.unwrap_err();
    assert_eq!(refusal.code().unwrap().code(), "57P03");
    sql(&job, "COMMIT").await;
    trio.assert_same("orders").await;
    assert_mentions(&trio.decoder.log(), &["has lost commits that it had sent"]);
}

/// The new timeline begins where that record did, which is before the end of what the standby had flushed.
#[tokio::test]
async fn a_failover_to_a_standby_that_has_half_of_a_record_costs_no_copy() {
    let (mut primary, mut other) = servers(17).await;
    primary.restart_with("synchronized_standby_slots=standby").await;
    let link = Link::to(&primary.address).await;
    other.restart_with(&format!("primary_conninfo=postgres://freshet@{}/postgres", link.address)).await;
    let decoder = decoder_at(&hosts(&primary, &other), &WAL);
    let mut trio = follow(primary, decoder).await;
    wait_for_row(&other.connect().await, "SELECT FROM pg_replication_slots WHERE slot_name ~ '_wal_'").await;
    trio.run("INSERT INTO orders VALUES (1, 'kept')").await;
    trio.assert_same("orders").await;

    link.set(State::Thin(300_000));
    let start = trio.run("SELECT pg_current_wal_lsn()").await.remove(0);
    trio.run("SELECT pg_logical_emit_message(true, 'test', repeat('x', 20000000))").await;
    let slot = "FROM pg_replication_slots WHERE slot_name = 'standby'";
    trio.wait_on_source(&format!("restart_lsn - '{start}' > 1000000 {slot}")).await;
    trio.postgres.die_in_silence();
    link.set(State::Reset);
    trio.promote(&mut other).await;
    trio.run("INSERT INTO orders VALUES (2, 'on the new one')").await;
    trio.assert_same("orders").await;
    assert_eq!(trio.copies().await, 1);
}

#[tokio::test]
async fn an_old_primary_that_goes_on_is_left_and_never_returned_to() {
    let (mut trio, mut other) = with_failover_slot().await;
    trio.hold_back_what_the_standby_lacks().await;
    trio.promote(&mut other).await;
    sql(&other.connect().await, "INSERT INTO orders VALUES (1, 'on the old primary')").await;
    trio.run("INSERT INTO orders VALUES (2, 'on the new one')").await;
    trio.assert_same("orders").await;

    trio.postgres.crash();
    trio.decoder.wait_until("refuses", |it| it.cause.iter().any(|cause| cause.contains("is on timeline 1"))).await;
    trio.postgres.restart().await;
    trio.assert_same("orders").await;
    assert_eq!(trio.copies().await, 1);
}

#[tokio::test]
async fn a_standby_is_followed_while_its_primary_is_idle_or_busy_and_once_it_is_promoted() {
    let _front_end = only_pgoutput();
    let (primary, mut other) = servers(16).await;
    assert_mentions(&error_of(freshet().args(["source", "check", "--source", &other.url()])), &["--publication"]);
    let both = format!("{},{}", primary.address, other.address);
    let url = format!("postgres://freshet@{both}/postgres?target_session_attrs=standby");
    let mut trio = follow(primary, Node::new(Role::Decoder, &["--source", &url, "--publication", "reports"])).await;
    assert!(trio.run("SELECT FROM pg_replication_slots WHERE slot_type = 'logical'").await.is_empty());

    let job = trio.begin(&format!("SAVEPOINT a; {} ROLLBACK TO a; {}", many_orders(0), many_orders(50_000))).await;
    trio.wait_for_staging().await;
    let mut load = Load::start(&both, &trio.replica, 20_000);
    load.flows().await;
    other.restart().await;
    load.flows().await;
    sql(&job, "COMMIT").await;
    trio.assert_same("orders").await;
    trio.run("ALTER TABLE orders ADD luck float8 DEFAULT random()").await;
    trio.assert_returns("orders").await;

    trio.postgres.crash();
    trio.promote(&mut other).await;
    load.stop().await;
    trio.reconnect().await;
    trio.assert_same("accounts").await;
    assert_eq!(trio.copies().await, 1);
}

#[tokio::test]
async fn the_decoder_says_so_when_the_source_waits_for_a_standby_that_is_down() {
    let (trio, mut standby) = with_failover_slot().await;
    trio.hold_back_what_the_standby_lacks().await;
    standby.crash();
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.decoder.wait_until("says why", |it| it.cause.iter().any(|it| it.contains("synchronized_standby_slots"))).await;
    assert!(sql(&trio.replica.connect().await, "SELECT id FROM orders").await.is_empty());
    standby.restart().await;
    trio.assert_same("orders").await;
}

#[tokio::test]
async fn a_standby_can_be_followed_with_no_way_to_its_primary_while_that_writes() {
    let (primary, standby) = servers(16).await;
    let mut decoder = decoder_at(&standby.address, &["--publication", "reports"]);
    decoder.start();
    let source = primary.connect().await;
    wait_for("the decoder to be ready", async || {
        sql(&source, "UPDATE accounts SET transfers = transfers + 1; SELECT pg_log_standby_snapshot()").await;
        decoder.status().await.ready.then_some(())
    })
    .await;
    let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres: primary };
    trio.run(&many_orders(0)).await;
    trio.assert_same("orders").await;
    trio.assert_same("accounts").await;
}

#[tokio::test]
async fn both_decoders_find_the_new_primary_and_copy_it_only_if_it_has_no_slot() {
    for has_slot in [true, false] {
        let (mut trio, mut other) = with_failover_slot().await;
        trio.hold_back_what_the_standby_lacks().await;
        let mut second = decoder_at(&hosts(&trio.postgres, &other), &["--decoders", &trio.decoder.peer_address]);
        trio.decoder.flags.extend(["--decoders".into(), second.peer_address.clone()]);
        trio.decoder.restart().await;
        second.start();
        trio.decoder.wait_until("has a standby", |status| status.duty == Some(Duty::Active)).await;

        let mut load = Load::start(&hosts(&trio.postgres, &other), &trio.replica, 1);
        load.flows().await;
        trio.postgres.crash();
        [&trio.decoder, &second].iter().for_each(|decoder| decoder.pause());
        trio.promote(&mut other).await;
        if !has_slot {
            trio.run(
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name ~ '^freshet'",
            )
            .await;
        }
        [&trio.decoder, &second].iter().for_each(|decoder| decoder.resume());
        load.stop().await;
        trio.assert_same("accounts").await;
        assert_eq!(trio.copies().await + second.status().await.totals.base_backups, u64::from(!has_slot));
        assert_eq!(trio.replica.status().await.totals.base_backups, 1);
    }
}
