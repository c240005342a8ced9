//! Two servers change their roles, and the old primary stays about: as a standby, or as if nothing had happened.

use std::mem::swap;

use freshet_net::status::Role;

use super::{ORDERS, Trio, decoder_at, many_orders};
use crate::harness::link::{Link, State};
use crate::harness::{Node, Postgres, assert_mentions, freshet, output_of, sql, wait_for};

const OUR_SLOTS: &str = "SELECT slot_name FROM pg_replication_slots AS slot
                         WHERE slot_name ~ '^freshet' AND to_json(slot) ->> 'synced' IS DISTINCT FROM 'true'";

/// A primary, and its standby.
async fn servers(version: u32) -> (Postgres, Postgres) {
    let mut primary = Postgres::start_at_least(version, &["wal_level=logical"]).await;
    sql(&primary.connect().await, &format!("{ORDERS} INSERT INTO orders VALUES (1), (2)")).await;
    let standby = primary.standby().await;
    (primary, standby)
}

async fn follow(postgres: Postgres, hosts: &str, flags: &[&str]) -> Trio {
    let mut decoder = decoder_at(hosts, flags);
    decoder.restart().await;
    Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres }
}

fn both(one: &Postgres, other: &Postgres) -> String {
    format!("{},{}", one.address, other.address)
}

fn source_command(verb: &str, hosts: &str) -> String {
    output_of(freshet().args(["source", verb, "--source", &format!("postgres://freshet@{hosts}/postgres")]))
}

impl Trio {
    /// Afterwards `other` is the old primary.
    async fn turn_to(&mut self, other: &mut Postgres) {
        other.promote().await;
        swap(&mut self.postgres, other);
    }

    /// Nothing is lost, and the old primary follows the new.
    async fn switch_over(&mut self, other: &mut Postgres) {
        other.wait_until_streamed_from(&self.postgres).await;
        self.postgres.stop().await;
        self.turn_to(other).await;
        other.follow(&self.postgres).await;
    }

    /// A position says nothing while the replica is on another history.
    async fn wait_for_the_sources_orders(&self) {
        let query = "SELECT * FROM orders ORDER BY id";
        let (replica, wanted) = (self.replica.connect().await, self.run(query).await);
        wait_for("the source's rows", async || {
            let held = replica.query(query, &[]).await.ok()?;
            let row = |row: &tokio_postgres::Row| {
                format!("{}|{}", row.get::<_, i32>(0), row.get::<_, Option<&str>>(1).unwrap_or(""))
            };
            held.iter().map(row).eq(wanted.iter().cloned()).then_some(())
        })
        .await;
    }
}

/// The WAL of the time between cannot be decoded. Its update would crash the sender, and the rest be skipped.
#[tokio::test]
async fn commits_that_another_server_took_at_a_lower_wal_level_arrive_after_the_switch_back() {
    for meanwhile in
        ["DELETE FROM orders WHERE id = 1; INSERT INTO orders VALUES (3)", "UPDATE orders SET note = 'paid'"]
    {
        let (primary, mut other) = servers(14).await;
        other.restart_with("wal_level=replica").await;
        let address = primary.address.clone();
        let mut trio = follow(primary, &address, &["--read", "pgoutput"]).await;

        trio.switch_over(&mut other).await;
        trio.run(meanwhile).await;
        trio.decoder.pause();
        trio.switch_over(&mut other).await;
        let bystander = trio.postgres.connect().await;
        trio.decoder.resume();
        trio.run("INSERT INTO orders VALUES (4)").await;
        trio.assert_returns("orders").await;
        sql(&bystander, "SELECT").await;
    }
}

#[tokio::test]
async fn the_check_names_a_standby_that_logs_too_little() {
    let (primary, mut standby) = servers(14).await;
    standby.restart_with("wal_level=replica").await;
    let checked = source_command("check", &both(&primary, &standby));
    assert_mentions(&checked, &[&format!("{}: its wal_level", standby.address)]);
}

#[tokio::test]
async fn a_distant_new_primary_is_chosen_while_the_old_one_answers_and_also_after_a_restart() {
    let (primary, mut other) = servers(14).await;
    let far = Link::to(&other.address).await;
    let hosts = format!("{},{}", primary.address, far.address);
    let mut trio = follow(primary, &hosts, &[]).await;
    far.set(State::Distant);
    trio.turn_to(&mut other).await;
    trio.run("INSERT INTO orders VALUES (3, 'on the new primary')").await;
    trio.wait_for_the_sources_orders().await;

    trio.decoder.kill();
    trio.run("INSERT INTO orders VALUES (4, 'later')").await;
    trio.decoder.start();
    trio.wait_for_the_sources_orders().await;
}

#[tokio::test]
async fn an_address_that_moves_is_followed_although_open_connections_stay() {
    let (primary, mut other) = servers(14).await;
    let moving = Link::to(&primary.address).await;
    let mut trio = follow(primary, &moving.address, &[]).await;
    trio.turn_to(&mut other).await;
    moving.move_to(&trio.postgres.address);
    trio.run("INSERT INTO orders VALUES (3, 'on the new primary')").await;
    trio.wait_for_the_sources_orders().await;
}

#[tokio::test]
async fn a_new_primary_that_is_slow_to_connect_to_is_chosen_too() {
    let (primary, mut other) = servers(14).await;
    let slow = Link::to(&other.address).await;
    slow.set(State::SlowToConnect);
    let hosts = format!("{},{}", primary.address, slow.address);
    let mut trio = follow(primary, &hosts, &[]).await;
    trio.turn_to(&mut other).await;
    trio.run("INSERT INTO orders VALUES (3, 'on the new primary')").await;
    let is_new = |host: &String| host.contains(&slow.address);
    trio.decoder.wait_until("turns to the new primary", |it| it.upstream.iter().any(is_new)).await;
    slow.set(State::Open);
    trio.wait_for_the_sources_orders().await;
}

#[tokio::test]
async fn an_address_that_moves_and_is_slow_to_connect_to_is_followed_too() {
    let (primary, mut other) = servers(14).await;
    let moving = Link::to(&primary.address).await;
    let mut trio = follow(primary, &moving.address, &[]).await;
    trio.turn_to(&mut other).await;
    moving.set(State::SlowToConnect);
    moving.move_to(&trio.postgres.address);
    trio.run("INSERT INTO orders VALUES (3, 'on the new primary')").await;
    wait_for("it to notice", async || trio.decoder.log().contains("leads to another server").then_some(())).await;
    moving.set(State::Open);
    trio.wait_for_the_sources_orders().await;
}

/// It is unfit to be followed, so the stream never leaves the old timeline.
#[tokio::test]
async fn a_standby_that_was_promoted_by_mistake_costs_a_restart_and_no_copy() {
    let (primary, mut other) = servers(14).await;
    other.restart_with("synchronous_standby_names=freshet").await;
    let hosts = both(&primary, &other);
    let mut trio = follow(primary, &hosts, &[]).await;
    other.promote().await;
    let says = |words| move |cause: &String| cause.contains(words);
    trio.decoder.wait_until("refuses it", |it| it.cause.iter().any(says("synchronous_standby_names"))).await;
    other.crash();
    let status = trio.decoder.wait_until("refuses the old one", |it| it.cause.iter().any(says("has replaced"))).await;
    assert_mentions(&status.cause.unwrap(), &["restart the decoder"]);
    trio.run("INSERT INTO orders VALUES (3)").await;
    trio.decoder.restart().await;
    trio.assert_same("orders").await;
    assert_eq!(trio.copies().await, 0);
}

/// The slot is made between the lost commit and the place that the decoder has come to.
#[tokio::test]
async fn a_slot_that_is_past_the_switch_does_not_hide_lost_commits() {
    let (primary, mut other) = servers(17).await;
    let hosts = both(&primary, &other);
    let mut trio = follow(primary, &hosts, &["--read", "pgoutput"]).await;
    let write_wal = |bytes: u32| format!("SELECT pg_logical_emit_message(true, 'test', repeat('x', {bytes}))");
    other.wait_until_streamed_from(&trio.postgres).await;
    other.crash();
    trio.run("INSERT INTO orders VALUES (3, 'lost')").await;
    trio.run(&write_wal(3_000_000)).await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.kill();
    trio.postgres.crash();

    other.restart_with("sync_replication_slots=off").await;
    trio.turn_to(&mut other).await;
    trio.run("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = 'freshet'").await;
    trio.run("INSERT INTO orders VALUES (4, 'just after the promotion')").await;
    trio.run(&write_wal(500_000)).await;
    trio.run("SELECT pg_create_logical_replication_slot('freshet', 'pgoutput')").await;
    trio.run(&write_wal(6_000_000)).await;
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;
    assert_mentions(&trio.decoder.log(), &["has lost commits that it had sent"]);
}

#[tokio::test]
async fn a_standby_that_was_promoted_under_its_reader_costs_no_copy_after_a_restart_of_both() {
    let (primary, mut other) = servers(16).await;
    sql(&primary.connect().await, "CREATE PUBLICATION reports FOR ALL TABLES").await;
    other.wait_until_streamed_from(&primary).await;
    let url = format!("postgres://freshet@{}/postgres?target_session_attrs=standby", both(&primary, &other));
    let mut decoder = Node::new(Role::Decoder, &["--source", &url, "--publication", "reports"]);
    decoder.restart().await;
    let mut trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres: primary };
    trio.postgres.crash();
    trio.turn_to(&mut other).await;
    trio.run(&many_orders(100)).await;
    trio.assert_same("orders").await;
    trio.decoder.kill();
    trio.postgres.restart().await;
    trio.decoder.restart().await;
    trio.assert_same("orders").await;
    assert_eq!(trio.copies().await, 0);
}

#[tokio::test]
async fn no_slot_stays_on_an_old_primary_whether_it_follows_or_goes_on() {
    for (version, follows) in [(14, true), (17, true), (14, false)] {
        let (primary, mut other) = servers(version).await;
        let hosts = both(&primary, &other);
        let mut trio = follow(primary, &hosts, &[]).await;
        match follows {
            true => trio.switch_over(&mut other).await,
            false => trio.turn_to(&mut other).await,
        }
        trio.run("INSERT INTO orders VALUES (3)").await;
        trio.wait_for_the_sources_orders().await;
        // For the physical WAL, a standby is meant to have one.
        let (old, left) =
            (other.connect().await, format!("{OUR_SLOTS} AND NOT (slot_type = 'physical' AND {follows})"));
        wait_for("the slot to go", async || sql(&old, &left).await.is_empty().then_some(())).await;
    }
}

#[tokio::test]
async fn nor_on_one_that_the_address_has_moved_away_from() {
    let (primary, mut other) = servers(14).await;
    let moving = Link::to(&primary.address).await;
    let mut trio = follow(primary, &moving.address, &["--read", "pgoutput"]).await;
    trio.turn_to(&mut other).await;
    moving.move_to(&trio.postgres.address);
    trio.run("INSERT INTO orders VALUES (3)").await;
    trio.wait_for_the_sources_orders().await;
    let old = other.connect().await;
    wait_for("the slot to go", async || sql(&old, OUR_SLOTS).await.is_empty().then_some(())).await;
}

#[tokio::test]
async fn nor_if_the_decoder_was_down_for_that_switchover_or_was_given_another_url() {
    for (read, has_moved) in [("pgoutput", true), ("wal", true), ("pgoutput", false)] {
        let (primary, mut other) = servers(14).await;
        let moving = Link::to(&primary.address).await;
        let mut trio = follow(primary, &moving.address, &["--read", read]).await;
        trio.decoder.kill();
        trio.switch_over(&mut other).await;
        match has_moved {
            true => moving.move_to(&trio.postgres.address),
            false => trio.decoder.flags[1] = trio.postgres.url(),
        }
        trio.decoder.restart().await;
        let old = other.connect().await;
        wait_for("the slot to go", async || sql(&old, OUR_SLOTS).await.is_empty().then_some(())).await;
    }
}

#[tokio::test]
async fn with_the_decoder_down_the_check_names_that_slot_and_remove_drops_it() {
    let (primary, mut other) = servers(14).await;
    let hosts = both(&primary, &other);
    let mut trio = follow(primary, &hosts, &["--read", "pgoutput"]).await;
    trio.decoder.kill();
    trio.switch_over(&mut other).await;
    assert_mentions(&source_command("check", &hosts), &[&format!("{}: it still has the slot freshet", other.address)]);
    assert_mentions(&source_command("remove", &hosts), &[&other.address]);
    assert!(sql(&other.connect().await, OUR_SLOTS).await.is_empty());
}

/// Another cluster follows the standby, with the same name for its slot.
#[tokio::test]
async fn a_slot_that_was_made_on_a_standby_is_not_taken_for_a_leftover() {
    let (primary, mut other) = servers(16).await;
    let hosts = both(&primary, &other);
    let mut trio = follow(primary, &hosts, &["--read", "pgoutput"]).await;
    trio.decoder.kill();
    trio.switch_over(&mut other).await;
    source_command("remove", &hosts);
    let standby = other.connect().await;
    let running = wait_for("the slot", async || {
        trio.run("SELECT pg_log_standby_snapshot(), pg_logical_emit_message(true, 'test', '')").await;
        None::<()>
    });
    tokio::select! {
        _ = sql(&standby, "SELECT pg_create_logical_replication_slot('freshet', 'pgoutput')") => {}
        () = running => {}
    }
    assert!(!source_command("check", &hosts).contains("still has"));
    source_command("remove", &hosts);
    assert_eq!(sql(&standby, OUR_SLOTS).await, ["freshet"]);
}
