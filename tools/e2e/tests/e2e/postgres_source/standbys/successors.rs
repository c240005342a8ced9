//! Another server has taken the primary's place, and that runs on with a longer WAL. A wait for a
//! write to the new one must not pass on the old one's word.

use tokio_postgres::Client;

use super::super::right_or_refused::try_sql;
use super::super::{ORDERS, Trio, decoder_as, decoder_at, source_with};
use super::{follow, servers};
use crate::harness::link::{Link, State};
use crate::harness::{Node, Postgres, Shows, expect_failure, sql};

/// The primary has a role `app`, which may follow it. Its standby has been cut off.
async fn estranged_servers() -> (Postgres, Postgres) {
    let (primary, mut standby) = servers(&[]).await;
    sql(&primary.connect().await, "CREATE ROLE app LOGIN SUPERUSER").await;
    standby.wait_until_streamed_from(&primary).await;
    standby.restart_with("sync_replication_slots=off").await;
    standby.restart_with("primary_conninfo=").await;
    sql(&primary.connect().await, "SELECT pg_logical_emit_message(true, 'test', repeat('x', 1000000))").await;
    (primary, standby)
}

/// Also returns a session on the replica, in which a wait has passed.
async fn follow_at(hosts: &str, primary: Postgres) -> (Trio, Client) {
    let trio = follow(decoder_as("app", hosts, &[]).flags.clone(), primary).await;
    let reader = trio.catch_up(&trio.replica).await;
    sql(&reader, "WAIT FOR LSN '0/1'").await;
    (trio, reader)
}

async fn write_to(server: &Postgres) -> String {
    sql(&server.connect().await, "INSERT INTO orders VALUES (1); COMMIT; SELECT pg_current_wal_insert_lsn()")
        .await
        .remove(0)
}

async fn assert_is_not_misled(reader: &Client, written: &str) {
    if try_sql(reader, &format!("WAIT FOR LSN '{written}' WITH (TIMEOUT '5s')")).await.is_ok() {
        let found = try_sql(reader, "SELECT id FROM orders WHERE id = 1").await;
        assert!(!found.is_ok_and(|rows| rows.is_empty()), "the replica lacks that write");
    }
}

#[tokio::test]
async fn a_wait_does_not_pass_on_the_old_primary_after_its_address_has_moved() {
    let (primary, standby) = estranged_servers().await;
    let address = Link::to(&primary.address).await;
    let (_trio, reader) = follow_at(&address.address, primary).await;
    standby.promote().await;
    let written = write_to(&standby).await;
    address.move_to(&standby.address);
    assert_is_not_misled(&reader, &written).await;
}

#[tokio::test]
async fn nor_if_the_promoted_host_has_only_just_become_reachable() {
    let (primary, standby) = estranged_servers().await;
    let to_standby = Link::to(&standby.address).await;
    to_standby.set(State::Reset);
    let (_trio, reader) = follow_at(&format!("{},{}", primary.address, to_standby.address), primary).await;
    standby.promote().await;
    let written = write_to(&standby).await;
    to_standby.set(State::Open);
    assert_is_not_misled(&reader, &written).await;
}

/// To the decoder that looks like the next test. A wait is just as blind to a copy that the URL does not name.
#[tokio::test]
async fn nor_if_the_new_server_refuses_the_decoders_login() {
    let (primary, standby) = estranged_servers().await;
    let address = Link::to(&primary.address).await;
    let (_trio, reader) = follow_at(&address.address, primary).await;
    standby.promote().await;
    sql(&standby.connect().await, "ALTER ROLE app NOLOGIN").await;
    let written = write_to(&standby).await;
    address.move_to(&standby.address);
    let promise = assert_is_not_misled(&reader, &written);
    expect_failure("bare-lsn-of-another-running-history-passes", Shows::SometimesSaying("lacks that write"), promise)
        .await;
}

#[tokio::test]
async fn waits_pass_while_the_source_refuses_new_logins_or_is_slow_over_them() {
    let postgres = source_with(ORDERS).await;
    let address = Link::to(&postgres.address).await;
    // The physical WAL's reader opens more connections after its start.
    let mut decoder = decoder_at(&address.address, &["--read", "pgoutput"]);
    decoder.restart().await;
    let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    let reader = trio.catch_up(&trio.replica).await;
    sql(&reader, "SELECT count(*) FROM pg_proc").await;

    let closed = Link::to(&trio.postgres.address).await;
    closed.set(State::Reset);
    address.move_to(&closed.address);
    sql(&reader, &format!("WAIT FOR LSN '{}'", write_to(&trio.postgres).await)).await;
    assert_eq!(sql(&reader, "SELECT id FROM orders").await, ["1"]);
    address.move_to(&trio.postgres.address);
    address.set(State::SlowToConnect);
    assert_eq!(sql(&reader, "WAIT FOR LSN '0/1'").await, ["success"]);
}
