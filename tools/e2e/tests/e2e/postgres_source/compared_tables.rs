//! With `pgoutput`, a migrated table is compared with the source. That catches losses for which there is no rule.

use super::promises::{PGOUTPUT, wait_for_log};
use super::stale_senders::{METERS, REPLACED, begin_batch, start, stop_decoder};
use super::{ORDERS, Trio, many_orders};
use crate::harness::{sql, wait_for};

pub(super) const DIFFERS: &str = "differs from the source";

async fn wait_until_matched(trio: &Trio, table: &str) {
    wait_for_log(&trio.decoder, &format!("table {table} matches the source")).await;
}

/// The table must be found to differ, and then be copied behind a new sender.
async fn assert_mended(trio: &Trio, table: &str) {
    wait_for_log(&trio.decoder, &format!("table {table} {DIFFERS}")).await;
    trio.assert_returns(table).await;
    let log = trio.decoder.log();
    let (_, afterwards) = log.split_once(DIFFERS).unwrap();
    let (_, afterwards) = afterwards.split_once(REPLACED).expect("the sender must be replaced");
    assert!(afterwards.contains(&format!("table {table} has been copied")));
}

/// No rule sees the column that held the row type, and the table keeps its number of rows.
#[tokio::test]
async fn values_that_are_lost_beside_a_row_type_that_came_and_went_are_found() {
    let history = "CREATE TABLE history (id int PRIMARY KEY); INSERT INTO history VALUES (1)";
    let mut trio = start(&format!("{ORDERS} {} {history}", many_orders(1)), &PGOUTPUT).await;
    stop_decoder(&mut trio).await;
    trio.run("ALTER TABLE history ADD was orders; UPDATE history SET was = (1, '')").await;
    let job = trio.begin("ALTER TABLE orders ADD n int; UPDATE orders SET n = id WHERE id <= 10000").await;
    trio.run("UPDATE history SET id = id").await;
    sql(&job, "UPDATE orders SET n = id WHERE id > 10000; COMMIT").await;
    trio.run("ALTER TABLE history DROP was").await;
    trio.decoder.restart().await;
    assert_mended(&trio, "orders").await;
}

/// The files are swapped as pg_repack does it. The job's `GRANT` leaves the catalog as if it had swapped them itself.
#[tokio::test]
async fn updates_that_are_lost_beside_a_swap_of_files_are_found() {
    let prices =
        "CREATE TABLE prices (id int PRIMARY KEY, cents int); INSERT INTO prices SELECT generate_series(1, 100), 0";
    let mut trio = start(&format!("{ORDERS} {prices}"), &PGOUTPUT).await;
    stop_decoder(&mut trio).await;
    trio.run("CREATE TABLE packed (LIKE prices INCLUDING ALL); INSERT INTO packed TABLE prices").await;
    let job = begin_batch(&trio).await;
    trio.run(
        "UPDATE pg_class AS one SET relfilenode = other.relfilenode FROM pg_class AS other
         WHERE (one.relname, other.relname) IN (('prices', 'packed'), ('packed', 'prices'),
                                                ('prices_pkey', 'packed_pkey'), ('packed_pkey', 'prices_pkey'))",
    )
    .await;
    let rest = "ROLLBACK TO batch; RELEASE batch; UPDATE prices SET cents = id; GRANT SELECT ON prices TO PUBLIC";
    sql(&job, &format!("{} {rest}; COMMIT", many_orders(1))).await;
    trio.decoder.restart().await;
    assert_mended(&trio, "prices").await;
}

#[tokio::test]
async fn a_busy_table_matches_after_its_migrations_and_no_other_is_read() {
    let kinds = "CREATE TYPE mood AS ENUM ('sad', 'calm');
        CREATE TABLE notes (id int PRIMARY KEY, gone text, mood mood, body text); ALTER TABLE notes ALTER body SET STORAGE EXTERNAL;
        INSERT INTO notes SELECT g, 'x', 'sad', repeat('y', g * 30) FROM generate_series(1, 100) g;
        CREATE TABLE clicks (page int); ALTER TABLE clicks REPLICA IDENTITY FULL; INSERT INTO clicks VALUES (1), (1);";
    let trio = start(&format!("{ORDERS} {METERS} {kinds}"), &PGOUTPUT).await;
    trio.run(
        "ALTER TABLE notes DROP gone, ADD n int DEFAULT 7; ALTER TYPE mood RENAME VALUE 'sad' TO 'blue';
         ALTER TABLE clicks ADD at date; GRANT SELECT ON meters TO PUBLIC; TRUNCATE orders",
    )
    .await;
    let write = async |id: u32| {
        let writer = trio.postgres.connect().await;
        loop {
            sql(&writer, &format!("UPDATE notes SET n = n + 1 WHERE id = {id}; INSERT INTO clicks VALUES ({id})"))
                .await;
        }
    };
    tokio::select! {
        _ = async { tokio::join!(write(1), write(99)) } => unreachable!(),
        _ = async { tokio::join!(wait_until_matched(&trio, "notes"), wait_until_matched(&trio, "clicks")) } => {}
    }
    let log = trio.decoder.log();
    assert_eq!(log.matches("matches the source").count(), 2, "{log}");
    assert!(!log.contains(DIFFERS), "{log}");
}

#[tokio::test]
async fn a_comparison_waits_for_the_jobs_that_were_open_and_outlasts_a_restart_of_the_replica() {
    let mut trio = start(&format!("{ORDERS} {METERS}"), &PGOUTPUT).await;
    trio.run("ALTER TABLE orders ADD n int").await;
    trio.catch_up(&trio.replica).await;
    let job = trio.begin("INSERT INTO orders VALUES (1)").await;
    trio.run("ALTER TABLE meters ADD n int").await;
    wait_until_matched(&trio, "orders").await;
    stop_decoder(&mut trio).await;
    assert!(!trio.decoder.log().contains("meters matches"));
    trio.replica.terminate().await;
    sql(&job, "UPDATE meters SET n = id; COMMIT").await;
    trio.decoder.restart().await;
    trio.replica.restart().await;
    wait_until_matched(&trio, "meters").await;
}

/// The new columns take no room, and make the table's scan some tens of gigabytes long.
#[tokio::test]
async fn a_comparison_gives_way_to_an_index_build() {
    let trio =
        start(&format!("{ORDERS} {METERS} INSERT INTO orders SELECT generate_series(1, 200000)"), &PGOUTPUT).await;
    let columns = Vec::from_iter((1..=40).map(|n| format!("ADD long_{n} text DEFAULT repeat('x', 7000)")));
    trio.run(&format!("ALTER TABLE orders {}", columns.join(", "))).await;
    trio.wait_on_source(
        "count(*) > 0 FROM pg_stat_activity
         WHERE application_name = 'freshet' AND backend_xmin IS NOT NULL AND query ~ 'long_1' AND pid <> pg_backend_pid()",
    )
    .await;
    let builder = trio.postgres.connect().await;
    sql(&builder, "SET lock_timeout = '60s'").await;
    sql(&builder, "CREATE INDEX CONCURRENTLY ON meters (id)").await;
    assert!(!trio.decoder.log().contains("orders matches"), "the build has waited for the whole scan");
}

/// The catalog keeps no trace of the index, and the table's key is what it was.
#[tokio::test]
async fn rows_are_gone_that_a_purge_deletes_under_an_identity_that_came_and_went() {
    let schema =
        "CREATE TABLE notes (id int PRIMARY KEY, body text); ALTER TABLE notes ALTER body SET STORAGE EXTERNAL;
        INSERT INTO notes SELECT g, repeat('x', 3000) FROM generate_series(1, 20) g";
    let mut trio = start(schema, &PGOUTPUT).await;
    stop_decoder(&mut trio).await;
    trio.run("CREATE UNIQUE INDEX former ON notes (id); ALTER TABLE notes REPLICA IDENTITY USING INDEX former").await;
    super::stale_senders::purge_while_identity_is_dropped(&trio).await;
    trio.run("ALTER TABLE notes REPLICA IDENTITY DEFAULT").await;
    trio.decoder.restart().await;
    wait_for("the table to be copied", async || (trio.copies_of("notes") > 0).then_some(())).await;
    trio.assert_returns("notes").await;
}
