//! What being followed costs the source, and others who follow it.

use std::process::Command;

use super::promises::{PGOUTPUT, allow_for, follow, log_in, wait_for_answer, wait_for_log, wait_for_row};
use super::{ORDERS, Trio, decoder_at};
use crate::harness::{Postgres, Shows, expect_failure, output_of, sql, wait_for, within};

#[tokio::test]
async fn a_restored_publication_gives_no_slot_to_a_decoder_that_makes_its_own() {
    let production = Trio::start_with(ORDERS, &PGOUTPUT).await;
    let dump = output_of(Command::new("pg_dump").args([&production.postgres.url(), "-s"]));
    let statement = |start: &str| dump.lines().rfind(|line| line.starts_with(start)).unwrap();
    let restored = format!("{ORDERS} {} {}", statement("CREATE PUBLICATION"), statement("COMMENT ON PUBLICATION"));
    let given = ["--read", "pgoutput", "--publication", "reports"];
    let mut staging = Trio::start_with(&format!("{restored} CREATE PUBLICATION reports FOR ALL TABLES"), &given).await;
    staging.catch_up(&staging.replica).await;
    staging.decoder.kill();

    let mut other = decoder_at(&staging.postgres.address, &PGOUTPUT);
    other.start();
    tokio::select! {
        () = wait_for_log(&other, "may be another subscriber's") => {}
        () = wait_for_log(&other, "copying from the source") => panic!("it has taken the slot"),
    }
}

#[tokio::test]
async fn a_lock_on_the_list_of_large_objects_costs_the_sources_log_one_error() {
    let trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    trio.assert_returns("orders").await;
    let locker = trio.begin("LOCK pg_largeobject_metadata").await;
    let errors = || trio.postgres.log().matches("to_json(EXISTS (SELECT FROM pg_largeobject_metadata)").count();
    let at_first = wait_for("a look", async || Some(errors()).filter(|&errors| errors > 0)).await;
    let has_more = allow_for(4, wait_for("more", async || (errors() > at_first + 1).then_some(()))).await;
    assert!(!has_more, "the errors go on");
    sql(&locker, "COMMIT").await;
    wait_for_answer(&trio.replica, "SELECT count(*) FROM pg_largeobject_metadata", "0").await;
}

#[tokio::test]
async fn the_slot_keeps_no_more_than_its_cap_while_the_decoder_is_down() {
    let mut trio = Trio::start_with(ORDERS, &["--max-source-wal", "20MB"]).await;
    trio.decoder.kill();
    trio.run("SELECT pg_logical_emit_message(true, 'job', repeat('x', 30000000))").await;
    trio.run("CHECKPOINT").await;
    let over =
        trio.run("SELECT count(*) FROM pg_replication_slots WHERE pg_current_wal_lsn() - restart_lsn > 25e6").await;
    let promise = async { assert_eq!(over, ["0"], "slots over their cap") };
    expect_failure("slot-has-no-cap-while-no-decoder-runs", Shows::Saying("over their cap"), promise).await;
}

#[tokio::test]
async fn the_optional_triggers_leave_a_table_published_that_a_comment_only_mentions() {
    let mut trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    trio.assert_returns("orders").await;
    trio.decoder.kill();
    trio.run(include_str!("../../../../../etc/withdraw-at-once.sql")).await;
    trio.run("ALTER TABLE orders SET (fillfactor = 90) -- ALTER TABLE orders SET UNLOGGED").await;
    let published = trio.run("SELECT tablename FROM pg_publication_tables").await;
    let promise = async { assert_eq!(published, ["orders"], "the published tables") };
    expect_failure("optional-triggers-go-by-a-statements-text", Shows::Saying("the published tables"), promise).await;
}

#[tokio::test]
async fn a_commit_with_an_origin_costs_the_source_no_score_of_transaction_ids() {
    let trio = Trio::start_with(&format!("{ORDERS} SELECT pg_replication_origin_create('afar')"), &PGOUTPUT).await;
    trio.assert_returns("orders").await;
    let insert =
        "SELECT pg_replication_origin_session_setup('afar'); SELECT pg_replication_origin_xact_setup('0/1', now());
                  INSERT INTO orders VALUES (1); SELECT pg_current_xact_id()";
    let before: u64 = trio.run(insert).await.pop().unwrap().parse().unwrap();
    wait_for_answer(&trio.replica, "SELECT count(*) FROM orders", "1").await;
    let after: u64 = trio.run("SELECT pg_current_xact_id()").await[0].parse().unwrap();
    let promise = async { assert!(after - before < 20, "{} ids are used up", after - before) };
    expect_failure("commits-with-an-origin-use-up-transaction-ids", Shows::Saying("used up"), promise).await;
}

#[tokio::test]
async fn replicas_go_on_while_any_standby_may_be_synchronous() {
    let trio = Trio::start(&format!("{ORDERS} ALTER DATABASE postgres SET synchronous_commit = local")).await;
    trio.assert_returns("orders").await;
    trio.run("ALTER SYSTEM SET synchronous_standby_names = '*'").await;
    trio.run("SELECT pg_reload_conf()").await;
    wait_for_log(&trio.decoder, "synchronous_standby_names").await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    let promise = within(2, "the row", wait_for_answer(&trio.replica, "SELECT count(*) FROM orders", "1"));
    expect_failure("replicas-stand-still-under-a-star-for-standbys", Shows::Saying("the row"), promise).await;
}

/// A shutdown waits for each sender.
#[tokio::test]
async fn the_sender_of_a_paused_decoder_ends_at_the_servers_own_timeout() {
    let postgres = Postgres::start_with(&["wal_level=logical", "wal_sender_timeout=5s"]).await;
    let trio = follow(postgres, &[]).await;
    trio.decoder.pause();
    let is_gone = "NOT EXISTS (SELECT FROM pg_stat_replication WHERE state <> 'startup')";
    assert!(allow_for(45, trio.wait_on_source(is_gone)).await, "it waits for a minute");
}

/// The search for a standby gives up on a login soonest.
#[tokio::test]
async fn logins_that_wait_for_a_locked_catalog_do_not_pile_up() {
    let postgres = Postgres::start_with(&["wal_level=logical"]).await;
    postgres.create_database("shop").await;
    let (watcher, locker) = (postgres.connect().await, log_in(&postgres, "freshet", "shop").await);
    sql(&locker, "BEGIN; LOCK pg_class").await;
    let mut decoder = decoder_at(&postgres.address, &[]);
    decoder.flags[1] = format!("postgres://freshet@{0},{0}/shop?target_session_attrs=standby", postgres.address);
    decoder.start();
    let too_many = "SELECT 1 FROM pg_locks WHERE NOT granted HAVING count(*) > 9";
    let have_piled_up = allow_for(110, wait_for_row(&watcher, too_many)).await;
    assert!(!have_piled_up, "logins pile up");

    sql(&locker, "COMMIT").await;
    wait_for_log(&decoder, "no host is a standby").await;
}
