//! Finding the records in the WAL, and only those that are ours.

use std::fs::OpenOptions;
use std::os::unix::fs::FileExt;

use freshet_types::Lsn;

use super::super::{ORDERS, Trio, many_orders};
use crate::harness::{connect, sql};

#[tokio::test]
async fn records_are_found_across_pages_and_segments_whatever_else_is_logged() {
    let trio = Trio::reading_wal_with(ORDERS, &["wal_compression=on", "wal_log_hints=on"]).await;
    // Each length puts the next header at another place in its page. One record is too large to be kept.
    trio.run(
        "DO $$ BEGIN FOR n IN 1..1100 LOOP
             PERFORM pg_logical_emit_message(false, 'test', repeat('x', 7000 + n));
             INSERT INTO orders VALUES (-n, repeat('y', n));
         END LOOP; END $$;
         SELECT pg_logical_emit_message(true, 'test', repeat('x', 20000000))",
    )
    .await;
    // After a checkpoint or a vacuum, records carry images of pages, and name pages of the visibility map.
    let origin = "SELECT pg_replication_origin_create('o'); SELECT pg_replication_origin_session_setup('o');";
    for change in
        [&many_orders(1), "UPDATE orders SET note = 'new' WHERE id % 50 = 0", "DELETE FROM orders WHERE id % 7 = 0"]
    {
        trio.run_each(&["VACUUM orders", "CHECKPOINT", "SELECT pg_switch_wal()", change]).await;
    }
    trio.run(&format!("{origin} UPDATE orders SET id = 0 WHERE id = 1")).await;
    trio.assert_streamed("orders").await;
}

#[tokio::test]
async fn half_a_record_that_a_crash_has_abandoned_is_passed_over() {
    let mut trio = Trio::reading_wal(ORDERS).await;
    trio.run("SELECT pg_switch_wal()").await;
    let _job = trio.begin("INSERT INTO orders VALUES (1)").await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.kill();
    let write = "SELECT pg_logical_emit_message(true, 'test', repeat('x', 100000))";
    let end: Lsn = trio.run(write).await[0].parse().unwrap();
    let segment = trio.run(&format!("SELECT pg_walfile_name('{end}')")).await.remove(0);
    trio.postgres.crash();
    let file = OpenOptions::new().write(true).open(trio.postgres.data.join("pg_wal").join(segment)).unwrap();
    file.write_all_at(&[0; 100_000], (end.0 - 50_000) % (16 << 20) / 8192 * 8192).unwrap();

    trio.postgres.restart().await;
    trio.run("INSERT INTO orders VALUES (2)").await;
    trio.decoder.restart().await;
    trio.assert_streamed("orders").await;
}

/// A database that is made from another has the same file numbers.
#[tokio::test]
async fn nothing_of_another_database_is_taken_for_ours_or_kept() {
    let mut trio = Trio::reading_wal(ORDERS).await;
    trio.decoder.kill();
    let template = connect(&format!("postgres://freshet@{}/template1", trio.postgres.address)).await.unwrap();
    sql(&template, "CREATE DATABASE other TEMPLATE postgres").await;
    trio.decoder.restart().await;

    let other = connect(&format!("postgres://freshet@{}/other", trio.postgres.address)).await.unwrap();
    let file = "SELECT pg_relation_filenode('orders')";
    assert_eq!(sql(&other, file).await, trio.run(file).await);
    sql(&other, "INSERT INTO orders VALUES (1, 'their secret'); CREATE ROLE someone PASSWORD 'a password'").await;
    trio.run("INSERT INTO orders VALUES (2, 'ours')").await;
    trio.assert_streamed("orders").await;

    // A file that is renamed under grep makes it fail.
    [&mut trio.decoder, &mut trio.replica].into_iter().for_each(|node| node.kill());
    let mut grep = std::process::Command::new("grep");
    grep.args(["-rlaE", "their secret|SCRAM-SHA"])
        .args([trio.decoder.data.parent(), trio.replica.data.parent()].map(Option::unwrap));
    assert_eq!(grep.output().unwrap().status.code(), Some(1), "no file or log should have either");
}
