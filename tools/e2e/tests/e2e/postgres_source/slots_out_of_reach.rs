//! A slot that the decoder can no longer read must still keep to `--max-source-wal`, if it is provably ours.

use std::process::Command;

use freshet_net::status::{Duty, Role};
use tokio_postgres::Client;

use super::promises::{PGOUTPUT, allow_for, drop_slots, follow, follow_database, wait_for_log, wait_for_row};
use super::{ORDERS, Trio, decoder_at, source_with};
use crate::harness::link::Link;
use crate::harness::{Node, only_pgoutput, output_of, promptly, sql, wait_for};

const CAPPED: [&str; 4] = ["--read", "pgoutput", "--max-source-wal", "20MB"];
const HAS_NO_SLOT: &str = "SELECT WHERE NOT EXISTS (SELECT FROM pg_replication_slots)";

async fn pass_the_cap(source: &Client) {
    for _ in 0..3 {
        sql(source, "SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal()").await;
    }
}

#[tokio::test]
async fn the_logical_slot_of_a_renamed_database_keeps_to_the_cap() {
    for swap in ["", "ALTER DATABASE shop_new RENAME TO shop"] {
        let postgres = source_with("").await;
        postgres.create_database("shop").await;
        postgres.create_database("shop_new").await;
        let trio = follow_database(postgres, "shop", &CAPPED).await;
        let source = trio.postgres.connect().await;
        sql(&source, "ALTER DATABASE shop ALLOW_CONNECTIONS false").await;
        wait_for("the database to be renamed", async || {
            sql(&source, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'shop'").await;
            source.simple_query(&format!("ALTER DATABASE shop RENAME TO shop_old; {swap}")).await.ok()
        })
        .await;
        pass_the_cap(&source).await;
        wait_for_row(&source, &format!("{} WHERE database = 'shop_old')", HAS_NO_SLOT.trim_end_matches(')'))).await;
    }
}

/// From 17, `pg_upgrade` restores the schema into a new cluster, and makes each logical slot there again.
#[tokio::test]
async fn so_does_one_that_an_upgrade_has_carried_to_another_server_but_not_another_clusters() {
    let (old, upgraded) = (source_with(ORDERS).await, source_with("").await);
    let address = Link::to(&old.address).await;
    let mut decoder = decoder_at(&address.address, &CAPPED);
    decoder.restart().await;
    let dump = tempfile::NamedTempFile::new().unwrap();
    output_of(Command::new("pg_dump").args([&old.url(), "--format=custom", "--file"]).arg(dump.path()));
    output_of(Command::new("pg_restore").args(["--dbname", &upgraded.url(), "-e"]).arg(dump.path()));
    let source = upgraded.connect().await;
    sql(&source, "SELECT pg_create_logical_replication_slot('freshet', 'pgoutput')").await;
    address.move_to(&upgraded.address);
    pass_the_cap(&source).await;
    wait_for_row(&source, HAS_NO_SLOT).await;

    let mut strangers = follow(source_with(ORDERS).await, &PGOUTPUT).await;
    strangers.decoder.kill();
    let source = strangers.postgres.connect().await;
    pass_the_cap(&source).await;
    address.move_to(&strangers.postgres.address);
    assert!(!allow_for(4, wait_for_row(&source, HAS_NO_SLOT)).await);
}

const GIVEN: [&str; 6] = ["--read", "pgoutput", "--max-source-wal", "20MB", "--publication", "reports"];

/// Before 17, an upgrade leaves the slot behind.
async fn carry_the_slot(source: &Client) {
    let create = "SELECT pg_create_logical_replication_slot('freshet', 'pgoutput')";
    sql(source, &format!("{create} WHERE EXISTS ({HAS_NO_SLOT})")).await;
}

#[tokio::test]
async fn so_does_a_carried_slot_beside_a_given_publication_unless_it_is_a_strangers_or_has_been_read() {
    let _front_end = only_pgoutput();
    let schema = format!("{ORDERS} CREATE PUBLICATION reports FOR ALL TABLES");
    let (mut old, stranger) = (source_with(&schema).await, source_with(&schema).await);
    let address = Link::to(&old.address).await;
    let mut decoder = decoder_at(&address.address, &GIVEN);
    decoder.restart().await;
    wait_for_log(&decoder, "the copy is whole").await;
    let upgraded = old.upgraded().await;

    let source = stranger.connect().await;
    carry_the_slot(&source).await;
    pass_the_cap(&source).await;
    address.move_to(&stranger.address);
    wait_for_log(&decoder, "it is not the database").await;
    assert!(!allow_for(4, wait_for_row(&source, HAS_NO_SLOT)).await);

    let source = upgraded.connect().await;
    carry_the_slot(&source).await;
    pass_the_cap(&source).await;
    let peek = "pg_logical_slot_peek_binary_changes('freshet', NULL, NULL, 'proto_version', '1', 'publication_names', 'reports')";
    sql(&source, &format!("INSERT INTO orders VALUES (1); COMMIT; SELECT FROM {peek}")).await;
    wait_for_row(&source, "SELECT FROM pg_stat_replication_slots WHERE total_txns > 0").await;
    address.move_to(&upgraded.address);
    assert!(!allow_for(4, wait_for_row(&source, HAS_NO_SLOT)).await);

    sql(&source, "SELECT pg_stat_reset_replication_slot('freshet')").await;
    wait_for_row(&source, HAS_NO_SLOT).await;
}

/// The crash resets the statistics that show that the slot has been read.
#[tokio::test]
async fn a_later_clusters_slot_on_the_upgraded_server_outlasts_a_crash() {
    let mut old = source_with(&format!("{ORDERS} CREATE PUBLICATION reports FOR ALL TABLES")).await;
    let address = Link::to(&old.address).await;
    let mut forgotten = decoder_at(&address.address, &GIVEN);
    forgotten.restart().await;
    wait_for_log(&forgotten, "the copy is whole").await;
    let upgraded = old.upgraded().await;
    drop_slots(&upgraded).await;

    let mut later = follow(upgraded, &["--read", "pgoutput", "--publication", "reports"]).await;
    later.run("INSERT INTO orders VALUES (1)").await;
    later.assert_returns("orders").await;
    later.wait_on_source("EXISTS (SELECT FROM pg_stat_replication_slots WHERE total_txns > 0)").await;
    later.decoder.kill();
    later.postgres.crash();
    later.postgres.restart().await;
    let source = later.postgres.connect().await;
    pass_the_cap(&source).await;
    assert!(sql(&source, HAS_NO_SLOT).await.is_empty());

    address.move_to(&later.postgres.address);
    wait_for_log(&forgotten, "it is not the database").await;
    assert!(!allow_for(4, wait_for_row(&source, HAS_NO_SLOT)).await);
}

#[tokio::test]
async fn a_standby_decoder_takes_the_slot_from_one_that_is_paused_before_it_streams() {
    let _front_end = only_pgoutput();
    let postgres = source_with(ORDERS).await;
    let job = postgres.connect().await;
    sql(&job, "BEGIN; INSERT INTO orders VALUES (1)").await;
    let [mut first, mut second] = [(); 2].map(|()| Node::new(Role::Decoder, &["--source", &postgres.url()]));
    let both = ["--decoders".to_owned(), format!("{},{}", first.peer_address, second.peer_address)];
    first.flags.extend(both.clone());
    second.flags.extend(both);
    first.start();
    first.wait_until("makes its slot", |it| it.cause.iter().any(|cause| cause.contains("a copy must wait"))).await;
    second.start();
    first.pause();
    sql(&job, "COMMIT").await;
    promptly(15, "a takeover", wait_for_log(&second, "the copy is whole")).await;

    let replica = Node::replica(&[&first, &second], &[]).await;
    first.resume();
    first.wait_until("stands by", |it| it.duty == Some(Duty::Standby)).await;
    let trio = Trio { replica, decoder: second, postgres };
    trio.run("INSERT INTO orders VALUES (2)").await;
    trio.assert_returns("orders").await;
}

/// The server finishes the slot by itself. It has let go of nothing, so there is no end of a stream to look for.
#[tokio::test]
async fn so_it_does_if_the_slot_is_made_during_the_pause() {
    let postgres = source_with(ORDERS).await;
    let job = postgres.connect().await;
    sql(&job, "BEGIN; INSERT INTO orders VALUES (1)").await;
    let [mut first, mut second] = [(); 2].map(|()| Node::new(Role::Decoder, &["--source", &postgres.url()]));
    let both = ["--decoders".to_owned(), format!("{},{}", first.peer_address, second.peer_address)];
    first.flags.extend(both.clone());
    second.flags.extend(both);
    first.start();
    wait_for_row(&postgres.connect().await, "SELECT FROM pg_replication_slots").await;
    first.pause();
    sql(&job, "COMMIT").await;
    second.start();
    wait_for_log(&second, "the copy is whole").await;
    assert!(!second.log().contains("looking for the rest"), "it has made way for its partner");
}
