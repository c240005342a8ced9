//! Servers that are set up otherwise than the usual way, and can be followed all the same.

use rustix::process::{Pid, Signal, kill_process};

use super::{ORDERS, Trio, decoder_at, source_with};
use crate::harness::{Node, Ports, Postgres, assert_mentions, error_of, freshet, output_of, sql};

#[tokio::test]
async fn a_host_that_is_down_is_passed_over() {
    let (postgres, unused) = (source_with(ORDERS).await, Ports::claim());
    let check = |second: &str| {
        let mut command = freshet();
        command.args(["source", "check", "--source"]);
        command.arg(format!("postgres://freshet@{},{second}/postgres", unused.address(0)));
        command
    };
    assert_mentions(&output_of(&mut check(&postgres.address)), &["orders"]);
    assert_mentions(&error_of(&mut check(&unused.address(1))), &["no host is the primary", &unused.address(1)]);
}

#[tokio::test]
async fn a_replica_that_starts_has_a_commit_that_the_source_has_not_flushed() {
    let mut trio = Trio::start(ORDERS).await;
    let wal_writer = trio.run("SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'").await;
    let wal_writer = Pid::from_raw(wal_writer[0].parse().unwrap()).unwrap();
    trio.replica.kill();
    // The WAL writer is stopped during a long sleep, in which it holds no lock.
    trio.run("ALTER SYSTEM SET wal_writer_delay = '10s'").await;
    trio.run("SELECT pg_reload_conf()").await;
    trio.wait_on_source("wait_event = 'WalWriterMain' FROM pg_stat_activity WHERE backend_type = 'walwriter'").await;
    kill_process(wal_writer, Signal::STOP).unwrap();
    trio.run("SET synchronous_commit = off; INSERT INTO orders VALUES (1)").await;
    trio.replica.restart().await;
    let shown = sql(&trio.replica.connect().await, "SELECT id FROM orders").await;
    kill_process(wal_writer, Signal::CONT).unwrap();
    assert_eq!(shown, ["1"]);
}

/// From PostgreSQL 19 a server can, with no restart.
#[tokio::test]
async fn wal_level_replica_passes_the_check_if_the_server_can_decode_at_it() {
    let postgres = Postgres::start_with(&["wal_level=replica"]).await;
    let source = postgres.connect().await;
    sql(&source, ORDERS).await;
    let passes = freshet().args(["source", "check", "--source", &postgres.url()]).output().unwrap().status.success();
    let slot = "SELECT pg_create_logical_replication_slot('trial', 'pgoutput')";
    assert_eq!(passes, source.simple_query(slot).await.is_ok());
    if passes {
        sql(&source, "SELECT pg_drop_replication_slot('trial')").await;
        let mut decoder = decoder_at(&postgres.address, &[]);
        decoder.restart().await;
        let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
        trio.run("INSERT INTO orders VALUES (1)").await;
        trio.assert_same("orders").await;
    }
}
