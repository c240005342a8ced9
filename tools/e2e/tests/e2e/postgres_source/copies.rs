//! How replicas get their first rows, and what becomes of them when a disk is lost.

use std::process::Command;

use freshet_net::status::Role;
use tokio_postgres::error::SqlState;

use super::{ORDERS, Trio, decoder_at, many_orders, source_with};
use crate::harness::link::{Link, State};
use crate::harness::{Node, Tap, assert_mentions, connect, error_of, only_pgoutput, output_of, sql, wait_for};

/// So little that the stream soon no longer goes back to the copy.
pub(super) const FORGETFUL: [&str; 4] = ["--retain", "100kB", "--segment-size", "20kB"];

/// With the physical WAL, a copy can need further answers through the tap before it has staged a row.
#[tokio::test]
async fn an_interrupted_copy_starts_over_and_writes_made_meanwhile_lie_above_it() {
    let _front_end = only_pgoutput();
    let wide = "INSERT INTO orders SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 40000) g";
    let postgres = source_with(&format!("{ORDERS} {wide}")).await;
    let tap = Tap::to(&postgres.address).await;
    let mut decoder = decoder_at(&tap.address, &[]);
    let mut replica = Node::new(Role::Replica, &["--upstream", &decoder.peer_address]);
    decoder.start();
    replica.start();
    let mut trio = Trio { replica, decoder, postgres };

    for attempt in 1..=2 {
        tap.allow(5_000_000);
        trio.decoder.wait_until("copies", |status| status.base_backup.is_some_and(|copy| copy.total_bytes > 0)).await;
        trio.run(&format!("UPDATE orders SET note = '{attempt}' WHERE id % 100 = {attempt}")).await;
        trio.run(&format!("DELETE FROM orders WHERE id % 100 = 50 + {attempt}")).await;
        if attempt == 1 {
            trio.replica.wait_until("stages", |it| it.open_transactions.iter().any(|it| it.staged_bytes > 0)).await;
            let read = async { connect(&trio.replica.url()).await?.simple_query("SELECT * FROM orders").await };
            assert_eq!(read.await.unwrap_err().code(), Some(&SqlState::CANNOT_CONNECT_NOW));
            trio.decoder.kill();
            trio.decoder.start();
            // The tap notices that a connection has gone only when it may carry more.
            tap.allow(1_000_000);
        }
    }
    tap.allow(1 << 30);
    trio.assert_same("orders").await;
    assert_eq!(trio.copies().await, 1);
}

#[tokio::test]
async fn a_copy_may_be_far_larger_than_the_decoders_memory() {
    // The source compresses these within their rows, so it has little to write.
    let wide = "INSERT INTO orders SELECT g, repeat(md5(g::text), 1000) FROM generate_series(1, 12000) g";
    let postgres = source_with(&format!("{ORDERS} {wide}")).await;
    let mut decoder = decoder_at(&postgres.address, &["--memory", "128MB"]);
    decoder.start();
    let memory = decoder.wait_until("has copied", |status| status.totals.base_backups == 1).await.memory;
    assert!(memory.peak_bytes <= memory.budget_bytes, "{memory:?}");
}

#[tokio::test]
async fn a_new_replica_takes_a_base_backup_from_another_and_only_if_there_is_none_from_the_source() {
    let mut trio = Trio::start_with(&format!("{ORDERS} {}", many_orders(0)), &FORGETFUL).await;
    trio.run("UPDATE orders SET note = md5(note)").await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.wait_until("has let the copy go", |status| status.disk.spool_bytes < 500_000).await;

    let mut second = Node::replica(&[&trio.decoder], &[]).await;
    trio.assert_same_on(&second, "orders").await;
    assert_eq!(trio.copies().await, 1);

    second.wipe();
    trio.replica.wipe();
    trio.replica.restart().await;
    trio.assert_same("orders").await;
    assert_eq!(trio.copies().await, 2);
}

#[tokio::test]
async fn a_decoder_with_an_old_or_empty_disk_never_gives_out_a_position_twice() {
    let _front_end = only_pgoutput();
    let mut trio = Trio::start(ORDERS).await;
    let saved = trio.decoder.data.with_extension("saved");
    trio.decoder.kill();
    output_of(Command::new("cp").arg("-a").args([&trio.decoder.data, &saved]));
    trio.decoder.restart().await;

    for (first, is_restored) in [(0, true), (100_000, false)] {
        trio.run(&many_orders(first)).await;
        trio.reconnect().await;
        let before = trio.replica.status().await.position;
        trio.decoder.wipe();
        trio.run("DELETE FROM orders WHERE id % 2 = 0").await;
        if is_restored {
            std::fs::rename(&saved, &trio.decoder.data).unwrap();
        }
        // Or the decoder would fetch from it what the old disk lacks.
        trio.replica.pause();
        trio.decoder.restart().await;
        trio.replica.resume();
        trio.assert_same("orders").await;
        assert!(trio.decoder.status().await.position > before);
        assert_eq!(trio.copies().await, 1);
    }
}

#[tokio::test]
async fn a_damaged_directory_is_replaced_but_one_of_another_primary_is_left_alone() {
    let mut trio = Trio::start(&format!("{ORDERS} INSERT INTO orders VALUES (1)")).await;
    trio.decoder.kill();
    std::fs::write(trio.decoder.data.join("stream/catalog"), "damage").unwrap();
    trio.run("INSERT INTO orders VALUES (2)").await;
    trio.decoder.restart().await;
    trio.assert_same("orders").await;

    // Such a directory may hold the only second copy of a commit.
    let primary = Node::primary(&[]).await;
    let mut decoder = Node::decoder(&primary, &[]).await;
    sql(&primary.connect().await, ORDERS).await;
    decoder.catch_up_with(&primary).await;
    decoder.kill();
    decoder.flags = trio.decoder.flags.clone();
    assert_mentions(&error_of(&mut decoder.command()), &["has followed a Freshet primary"]);
    assert!(decoder.data.join("stream/checkpoint").exists());
}

#[tokio::test]
async fn a_client_waits_on_a_replica_for_a_position_that_postgresql_gave_it() {
    let trio = Trio::start(ORDERS).await;
    let replica = trio.replica.connect().await;
    trio.decoder.pause();
    let written = &trio.run("INSERT INTO orders VALUES (1); COMMIT; SELECT pg_current_wal_lsn()").await[0];
    let wait = |timeout| format!("WAIT FOR LSN '{written}' WITH (TIMEOUT '{timeout}', NO_THROW)");
    assert_eq!(sql(&replica, &wait("50ms")).await, ["timeout"]);
    trio.decoder.resume();
    assert_eq!(sql(&replica, &wait("100s")).await, ["success"]);
    assert_eq!(sql(&replica, "SELECT id FROM orders").await, ["1"]);
}

#[tokio::test]
async fn a_restarted_replica_answers_only_once_the_source_has_said_how_far_it_is() {
    let mut trio = Trio::start(ORDERS).await;
    trio.postgres.crash();
    trio.replica.kill();
    trio.replica.start();
    trio.decoder.wait_until("is followed", |status| status.followers == 1 && !status.ready).await;
    assert!(!trio.replica.status().await.ready);

    trio.decoder.pause();
    trio.postgres.restart().await;
    trio.run(&many_orders(0)).await;
    trio.replica.kill();
    trio.replica.start();
    trio.decoder.resume();
    trio.replica.wait_until("is ready", |status| status.ready).await;
    assert_eq!(sql(&trio.replica.connect().await, "SELECT count(*) FROM orders").await, ["20000"]);
}

/// The source may have lost commits between two sessions of its decoder.
#[tokio::test]
async fn a_store_that_is_being_replaced_answers_only_while_the_source_has_its_commits() {
    let wide = "INSERT INTO orders SELECT g, md5(g::text) FROM generate_series(1, 100000) g";
    let mut trio = Trio::start(&format!("{ORDERS} {wide}")).await;
    let backup = trio.back_up().await;
    trio.run("INSERT INTO orders VALUES (200000, 'lost')").await;
    let donor = Node::replica(&[&trio.decoder], &[]).await;
    let link = Link::to(&trio.replica.peer_address).await;
    let mut leaf = Node::new(Role::Replica, &["--upstream", &link.address]);
    leaf.restart().await;
    leaf.wait_until("is ready", |status| status.ready).await;
    let reader = trio.catch_up(&leaf).await;

    // Filled from a store, its upstream has no log from before that.
    trio.replica.wipe();
    trio.run("INSERT INTO orders VALUES (0)").await;
    trio.catch_up(&donor).await;
    trio.replica.flags = vec!["--upstream".into(), donor.peer_address.clone()];
    link.set(State::Cut);
    trio.replica.restart().await;
    link.set(State::Thin(100_000));
    leaf.wait_until("copies a store", |status| status.base_backup.is_some()).await;
    let count = "SELECT count(*) FROM orders WHERE id <= 1";
    assert_eq!(sql(&reader, count).await, ["1"]);

    trio.restore(&backup).await;
    trio.run("INSERT INTO orders VALUES (0)").await;
    trio.decoder.restart().await;
    let refusal = wait_for("a refusal", async || reader.simple_query(count).await.err()).await;
    assert_eq!(refusal.code(), Some(&SqlState::CANNOT_CONNECT_NOW));
    link.set(State::Open);
    leaf.wait_until("is ready", |status| status.ready).await;
    assert_eq!(sql(&reader, &format!("{count} OR note = 'lost'")).await, ["2"]);
}
