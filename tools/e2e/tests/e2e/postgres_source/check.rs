//! `source check` tries what a decoder will do, and its advice is enough.

use std::process::Command;

use super::promises::{PGOUTPUT, WAL};
use super::{ORDERS, Trio, decoder_as, source_with};
use crate::harness::proxy::{Habit, Proxy};
use crate::harness::{Node, Postgres, assert_mentions, error_of, freshet, output_of, sql, wait_for};

fn check(user: &str, address: &str, flags: &[&str]) -> Command {
    let mut command = freshet();
    command.args(["source", "check", "--source", &format!("postgres://{user}@{address}/postgres")]).args(flags);
    command
}

/// The source closes all its `pg_` functions and catalogs, so the test fails if the decoder needs one that the check forgets.
#[tokio::test]
async fn the_grants_that_the_check_prints_are_all_that_a_decoder_needs() {
    let close_all = "DO $$ DECLARE object text; BEGIN
        FOR object IN
            SELECT 'FUNCTION ' || oid::regprocedure FROM pg_proc
            WHERE proname ~ '^(pg_|has_|current_setting$)' AND prokind = 'f'
                AND NOT EXISTS (SELECT FROM pg_operator WHERE oprcode = pg_proc.oid)
            UNION ALL SELECT 'TABLE ' || relname FROM pg_class WHERE relnamespace = 11 AND relkind IN ('r', 'v')
        LOOP EXECUTE format('REVOKE ALL ON %s FROM PUBLIC', object); END LOOP;
    END $$";
    let schema = format!(
        "CREATE ROLE app LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO app; GRANT CREATE ON SCHEMA public TO app;
         SET ROLE app; {ORDERS} INSERT INTO orders VALUES (1); CREATE VIEW ids AS SELECT id FROM orders;
         RESET ROLE; {close_all}"
    );
    for read in [PGOUTPUT, WAL] {
        let postgres = source_with(&schema).await;
        let source = postgres.connect().await;
        let mut granted = Vec::new();
        loop {
            let output = check("app", &postgres.address, &read).output().unwrap();
            let complaint = String::from_utf8(output.stderr).unwrap();
            if output.status.success() {
                break;
            }
            let grants: Vec<_> = complaint.lines().filter_map(|line| Some(line.split_once(": run ")?.1)).collect();
            let grants = grants.join("; ");
            assert!(!grants.is_empty() && !granted.contains(&grants), "{complaint}");
            sql(&source, &grants).await;
            granted.push(grants);
        }
        assert_mentions(
            &granted.concat(),
            &["pg_logical_emit_message(", "pg_control_system(", "pg_try_advisory_lock("],
        );

        let mut decoder = decoder_as("app", &postgres.address, &read);
        decoder.restart().await;
        let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
        trio.run("SET ROLE app; CREATE TABLE later (id int PRIMARY KEY); INSERT INTO later VALUES (1)").await;
        trio.assert_returns("later").await;
        let replica = trio.replica.connect().await;
        wait_for("the view", async || replica.simple_query("TABLE ids").await.ok()).await;
        trio.reconnect().await;
        trio.assert_returns("orders").await;
    }
}

#[tokio::test]
async fn a_pooler_that_knows_no_replication_fails_the_check() {
    let postgres = source_with(ORDERS).await;
    let proxy = Proxy::to(&postgres.address, Habit::DropsReplication).await;
    // The proxy runs on this thread.
    let mut check = check("freshet", &proxy.address, &[]);
    let complaint = tokio::task::spawn_blocking(move || error_of(&mut check)).await.unwrap();
    assert_mentions(&complaint, &["pooler", "the server's own address"]);
}

#[tokio::test]
async fn the_check_finds_what_an_event_trigger_would_refuse_and_leaves_nothing_behind() {
    let postgres = source_with(&format!("{ORDERS} CREATE ROLE app; ALTER TABLE orders OWNER TO app")).await;
    let source = postgres.connect().await;
    assert_mentions(&output_of(&mut check("freshet", &postgres.address, &PGOUTPUT)), &["Nothing needs to change"]);
    assert!(sql(&source, "SELECT FROM pg_publication").await.is_empty());

    let trigger = "CREATE FUNCTION refuse() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'frozen'; END $$;
                   CREATE EVENT TRIGGER refuse ON ddl_command_start EXECUTE FUNCTION refuse()";
    sql(&source, trigger).await;
    assert_mentions(&error_of(&mut check("freshet", &postgres.address, &PGOUTPUT)), &["event trigger", "frozen"]);
    let advice = output_of(&mut check("freshet", &postgres.address, &WAL));
    assert_mentions(&advice, &["would set aside", "rights of its owner app"]);
}

#[tokio::test]
async fn the_check_names_the_settings_for_keeping_wal_until_they_are_set() {
    let names = ["SET max_slot_wal_keep_size", "SET wal_keep_size", "idle_replication_slot_timeout is 1h"];
    let unset = Postgres::start_at_least(18, &["wal_level=logical", "idle_replication_slot_timeout=1h"]).await;
    assert_mentions(&output_of(&mut check("freshet", &unset.address, &[])), &names);
    let set =
        Postgres::start_at_least(18, &["wal_level=logical", "max_slot_wal_keep_size=1GB", "wal_keep_size=64MB"]).await;
    let advice = output_of(&mut check("freshet", &set.address, &[]));
    assert!(!advice.contains("keep_size") && !advice.contains("slot_timeout"), "{advice}");
}

#[tokio::test]
async fn the_check_and_the_status_warn_of_a_cap_on_the_slot_that_a_job_would_pass() {
    let postgres =
        Postgres::start_with(&["wal_level=logical", "max_slot_wal_keep_size=1MB", "checkpoint_timeout=1h"]).await;
    let source = postgres.connect().await;
    sql(&source, ORDERS).await;
    let advice = || output_of(&mut check("freshet", &postgres.address, &PGOUTPUT));
    assert!(!advice().contains("could cost the slot"));
    sql(&source, &format!("{} ANALYZE orders", super::many_orders(0))).await;
    assert_mentions(&advice(), &["max_slot_wal_keep_size is 1MB", "could cost the slot"]);

    let mut decoder = decoder_as("freshet", &postgres.address, &PGOUTPUT);
    decoder.restart().await;
    sql(&source, "BEGIN; UPDATE orders SET note = note || '!'").await;
    let process = sql(&source, "SELECT pg_backend_pid()").await.remove(0);
    let warning = format!("that of process {process}, or raise max_slot_wal_keep_size");
    decoder.wait_until("warns", |status| status.cause.iter().any(|it| it.contains(&warning))).await;
}
