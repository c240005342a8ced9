//! The decoder's other connections may drop, or stand idle behind a proxy. Its sender stays.

use std::time::Duration;

use super::promises::{PGOUTPUT, WAL, wait_for_log, wait_for_row};
use super::{ORDERS, Trio, decoder_at, many_orders, source_with};
use crate::harness::proxy::{Habit, Proxy};
use crate::harness::{Node, Postgres, Tap, sql, wait_for};

const SIDES: &str = "FROM pg_stat_activity WHERE application_name = 'freshet' AND backend_type = 'client backend'";
const SENDER: &str = "SELECT active_pid FROM pg_replication_slots WHERE active AND NOT temporary";
const WIDE_ORDERS: &str = "INSERT INTO orders SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 40000) g";
const SILENCE_MAX: Duration = Duration::from_secs(5);
const OUTLAST_THE_PROXY: &str = "SELECT pg_sleep(7)";

async fn trio_of(postgres: Postgres, decoder: Node) -> Trio {
    decoder.wait_until("is ready", |status| status.ready).await;
    Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres }
}

/// Has each side connection do its work: a new table, a migration, and a job with a savepoint.
async fn assert_all_works(trio: &Trio, round: u32) {
    trio.run(&format!("CREATE TABLE t{round} (id int PRIMARY KEY); INSERT INTO t{round} VALUES (1)")).await;
    trio.run(&format!("ALTER TABLE orders ADD c{round} int DEFAULT {round}")).await;
    let job = many_orders(100_000 * (round + 1));
    trio.run(&format!("BEGIN; SAVEPOINT a; {job} ROLLBACK TO a; {job} DELETE FROM orders WHERE id % 100 > 0; COMMIT"))
        .await;
    trio.assert_returns(&format!("t{round}")).await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn a_side_connection_that_is_ended_is_opened_again_beside_the_same_sender() {
    for read in [PGOUTPUT, WAL] {
        let trio = Trio::start_with(ORDERS, &read).await;
        assert_all_works(&trio, 0).await;
        let sender = trio.run(SENDER).await;
        for round in 1..4 {
            // The prober, the poller, the outlet, the settings and the mirror.
            trio.wait_on_source(&format!("count(*) >= 5 {SIDES}")).await;
            trio.run(&format!("SELECT pg_terminate_backend(pid, 60000) {SIDES}")).await;
            assert_all_works(&trio, round).await;
        }
        trio.run("ALTER DATABASE postgres SET TimeZone = 'Asia/Tokyo'").await;
        wait_for("the new default", async || (trio.read("SHOW TimeZone").await == ["Asia/Tokyo"]).then_some(())).await;
        assert_eq!(trio.run(SENDER).await, sender);
    }
}

/// The poller has taken the change in, and leaves a landmark before it tells the stream.
#[tokio::test]
async fn a_migration_is_not_lost_with_the_connection_that_has_just_read_it() {
    let trio = Trio::start_with(&format!("{ORDERS} INSERT INTO orders VALUES (1, 'a')"), &PGOUTPUT).await;
    // From now on a landmark waits for the test, which no other work of the poller's does.
    trio.run(
        "ALTER FUNCTION pg_catalog.pg_current_xact_id RENAME TO ungated;
         CREATE FUNCTION pg_catalog.pg_current_xact_id() RETURNS xid8 LANGUAGE sql
             AS 'SELECT pg_advisory_xact_lock_shared(7); SELECT ungated()'",
    )
    .await;
    trio.assert_same("orders").await;
    let (sender, gate) = (trio.run(SENDER).await, trio.begin("SELECT pg_advisory_xact_lock(7)").await);
    trio.run("ALTER TABLE orders ADD size int DEFAULT 3").await;
    let end_poller = format!("SELECT pg_terminate_backend(pid, 60000) {SIDES} AND wait_event = 'advisory'");
    wait_for_row(&trio.postgres.connect().await, &end_poller).await;
    sql(&gate, "COMMIT").await;
    trio.assert_returns("orders").await;
    assert_eq!(trio.read("TABLE orders").await, ["1|a|3"]);
    assert_eq!(trio.run(SENDER).await, sender);
}

#[tokio::test]
async fn no_connection_falls_silent_behind_a_proxy_during_the_first_copy_or_after_it() {
    for read in [PGOUTPUT, WAL] {
        let postgres = source_with(&format!("{ORDERS} {WIDE_ORDERS}; CREATE TABLE first (id int PRIMARY KEY)")).await;
        let proxy = Proxy::to(&postgres.address, Habit::ClosesAfterSilence(SILENCE_MAX)).await;
        let tap = Tap::to(&proxy.address).await;
        let mut decoder = decoder_at(&tap.address, &read);
        decoder.start();
        tap.allow(5_000_000);
        let source = postgres.connect().await;
        wait_for_log(&decoder, "copying from the source").await;
        sql(&source, OUTLAST_THE_PROXY).await;
        tap.allow(1 << 30);
        let trio = trio_of(postgres, decoder).await;
        assert_eq!(trio.decoder.log().matches("copying from the source").count(), 1);

        let (sender, closed) = (trio.run(SENDER).await, proxy.closed());
        sql(&source, OUTLAST_THE_PROXY).await;
        assert_all_works(&trio, 0).await;
        assert_eq!((trio.run(SENDER).await, proxy.closed()), (sender, closed));
    }
}

#[tokio::test]
async fn the_slot_is_kept_in_use_during_the_first_copy() {
    for read in [PGOUTPUT, WAL] {
        let postgres = Postgres::start_at_least(18, &["wal_level=logical", "idle_replication_slot_timeout=6s"]).await;
        let source = postgres.connect().await;
        sql(&source, &format!("{ORDERS} {WIDE_ORDERS}")).await;
        let tap = Tap::to(&postgres.address).await;
        let mut decoder = decoder_at(&tap.address, &read);
        decoder.start();
        tap.allow(5_000_000);
        wait_for_log(&decoder, "copying from the source").await;
        sql(&source, "SELECT pg_sleep(8), pg_switch_wal()").await;
        sql(&source, "CHECKPOINT").await;
        assert_eq!(sql(&source, "SELECT count(invalidation_reason) FROM pg_replication_slots").await, ["0"]);
        tap.allow(1 << 30);
        trio_of(postgres, decoder).await.assert_same("orders").await;
    }
}
