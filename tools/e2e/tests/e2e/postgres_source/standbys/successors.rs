//! Another server has taken the primary's place, and that runs on with a longer WAL. A wait for a
//! write to the new one must not pass on the old one's word.

use tokio_postgres::Client;

use super::super::right_or_refused::try_sql;
use super::super::{ORDERS, Trio, decoder_as, decoder_at, source_with};
use super::{ON_A_STANDBY, another, flags_for, follow, servers};
use crate::harness::link::{Link, State};
use crate::harness::{Node, Postgres, Shows, expect_failure, sql, wait_for};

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

#[tokio::test]
async fn nor_if_the_url_has_another_host_beside_the_address() {
    let (primary, standby) = estranged_servers().await;
    let (address, stopped) = (Link::to(&primary.address).await, Link::to(&primary.address).await);
    stopped.set(State::Reset);
    let (_trio, reader) = follow_at(&format!("{},{}", address.address, stopped.address), primary).await;
    standby.promote().await;
    let written = write_to(&standby).await;
    address.move_to(&standby.address);
    assert_is_not_misled(&reader, &written).await;
}

#[tokio::test]
async fn nor_if_the_new_server_refuses_the_decoders_login() {
    for is_named in [false, true] {
        let (primary, standby) = estranged_servers().await;
        let address = Link::to(&primary.address).await;
        let hosts = if is_named { format!("{},{}", primary.address, standby.address) } else { address.address.clone() };
        let (trio, reader) = follow_at(&hosts, primary).await;
        let on_standby = standby.connect().await;
        std::fs::write(standby.data.join("pg_hba.conf"), "host all app all reject\nhost all all all trust\n").unwrap();
        sql(&on_standby, "SELECT pg_reload_conf()").await;
        wait_for("the logins to end", async || {
            let ended =
                sql(&on_standby, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'app'");
            (ended.await.is_empty() && (!is_named || trio.decoder.log().contains("pg_hba.conf"))).then_some(())
        })
        .await;
        standby.promote().await;
        let written = write_to(&standby).await;
        address.move_to(&standby.address);
        assert_is_not_misled(&reader, &written).await;
        trio.decoder.wait_until("says why", |it| it.cause.iter().any(|cause| cause.contains("pg_hba.conf"))).await;
    }
}

#[tokio::test]
async fn nor_if_the_promoted_host_is_cut_off_though_a_replica_can_still_start() {
    let (primary, standby) = estranged_servers().await;
    let to_standby = Link::to(&standby.address).await;
    let (mut trio, reader) = follow_at(&format!("{},{}", primary.address, to_standby.address), primary).await;
    to_standby.set(State::Cut);
    standby.promote().await;
    assert_is_not_misled(&reader, &write_to(&standby).await).await;
    assert_no_bound_misleads(&reader, &standby).await;
    trio.replica.restart().await;
}

#[tokio::test]
async fn a_replica_that_starts_lacks_no_write_of_a_promoted_host_that_is_cut_off() {
    let (primary, standby) = estranged_servers().await;
    let to_standby = Link::to(&standby.address).await;
    let (mut trio, _) = follow_at(&format!("{},{}", primary.address, to_standby.address), primary).await;
    to_standby.set(State::Cut);
    standby.promote().await;
    write_to(&standby).await;
    trio.replica.restart().await;
    let reader = trio.replica.connect().await;
    expect_failure("replica-starts-beside-a-silent-successor", Shows::Saying("lacks that write"), async {
        assert_eq!(sql(&reader, "SELECT id FROM orders WHERE id = 1").await, ["1"], "the replica lacks that write");
    })
    .await;
}

#[tokio::test]
async fn nor_if_logins_to_the_new_server_are_slow() {
    let (primary, standby) = estranged_servers().await;
    let address = Link::to(&primary.address).await;
    let (_trio, reader) = follow_at(&address.address, primary).await;
    standby.promote().await;
    let written = write_to(&standby).await;
    address.set(State::SlowToConnect);
    address.move_to(&standby.address);
    assert_is_not_misled(&reader, &written).await;
}

/// The decoder has no way to hear of that server.
#[tokio::test]
async fn nor_if_the_url_does_not_lead_to_the_new_server() {
    let (primary, standby) = estranged_servers().await;
    let (_trio, reader) = follow_at(&primary.address.clone(), primary).await;
    standby.promote().await;
    let written = write_to(&standby).await;
    let promise = async {
        sql(&reader, &format!("WAIT FOR LSN '{written}'")).await;
        assert_eq!(sql(&reader, "SELECT id FROM orders WHERE id = 1").await, ["1"], "the replica lacks that write");
    };
    expect_failure("bare-lsn-of-another-running-history-passes", Shows::Saying("lacks that write"), promise).await;
}

/// For a write that the `new` primary has taken.
async fn assert_no_bound_misleads(reader: &Client, new: &Postgres) {
    sql(&new.connect().await, "SELECT pg_sleep(0.1)").await;
    let found = try_sql(reader, "SET max_staleness = '100ms'; SELECT id FROM orders WHERE id = 1").await;
    assert!(!found.is_ok_and(|rows| rows.is_empty()), "the replica lacks that write");
}

#[tokio::test]
async fn max_staleness_does_not_pass_on_the_old_primary_after_its_address_has_moved() {
    let (primary, standby) = estranged_servers().await;
    let address = Link::to(&primary.address).await;
    let (_trio, reader) = follow_at(&address.address, primary).await;
    standby.promote().await;
    write_to(&standby).await;
    // No login that the decoder makes by itself gets there before the query does.
    address.set(State::Distant);
    address.move_to(&standby.address);
    assert_no_bound_misleads(&reader, &standby).await;
}

/// The followed standby stays with the old primary. The new one is promoted, or is a copy on the same timeline.
#[tokio::test]
async fn behind_a_standby_neither_passes_once_the_primarys_address_has_moved() {
    for is_promoted in [true, false] {
        let (primary, mut followed) = servers(&[]).await;
        let mut new = another(&mut followed, &primary).await;
        let address = Link::to(&primary.address).await;
        let mut flags = flags_for(&[&primary, &followed], ON_A_STANDBY);
        flags[1] = flags[1].replace(&primary.address, &address.address);
        let trio = follow(flags, primary).await;
        let reader = trio.catch_up(&trio.replica).await;
        sql(&reader, "WAIT FOR LSN '0/1'").await;

        new.wait_until_streamed_from(&trio.postgres).await;
        if is_promoted {
            new.promote().await;
        } else {
            new.stop().await;
            std::fs::remove_file(new.data.join("standby.signal")).unwrap();
            new.restart().await;
        }
        // The new primary is ahead when the decoder first meets it, and the old one then overtakes it.
        sql(&new.connect().await, "SELECT pg_logical_emit_message(true, 'test', repeat('x', 1000000))").await;
        let written = write_to(&new).await;
        address.move_to(&new.address);
        let overtaking = async {
            let old = trio.postgres.connect().await;
            sql(&old, "SELECT pg_sleep(2.5); SELECT pg_logical_emit_message(true, 'test', repeat('x', 3000000))").await;
        };
        tokio::join!(overtaking, assert_is_not_misled(&reader, &written));
        assert_no_bound_misleads(&reader, &new).await;
    }
}

#[tokio::test]
async fn waits_time_out_while_the_source_takes_no_logins_and_pass_while_it_is_slow_over_them() {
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
    let wait = format!("WAIT FOR LSN '{}'", write_to(&trio.postgres).await);
    assert_eq!(sql(&reader, &format!("{wait} WITH (TIMEOUT '1s', NO_THROW)")).await, ["timeout"]);
    sql(&reader, &format!("BEGIN; SET LOCAL confirm_waits = off; {wait}; COMMIT")).await;
    assert_eq!(sql(&reader, "SELECT id FROM orders").await, ["1"]);
    address.move_to(&trio.postgres.address);
    address.set(State::SlowToConnect);
    assert_eq!(sql(&reader, &wait).await, ["success"]);
}
