//! Migrations that the manual says cost no copy, in the circumstances that make that hard.

use rustix::process::{Pid, Signal, kill_process};

use super::super::{ORDERS, Trio, decoder_at, many_orders, source_with};
use crate::harness::{Node, sql, wait_for};

const TASKS: &str = "CREATE TYPE state AS ENUM ('open', 'done'); CREATE TABLE tasks (id int PRIMARY KEY, state state);
                     INSERT INTO tasks VALUES (1, 'done');";

impl Trio {
    /// A trio that follows the catalog, and whose first copy of the table has ended.
    async fn settled(schema: &str, table: &str) -> Trio {
        let trio = Trio::following(schema).await;
        trio.assert_returns(table).await;
        trio
    }

    async fn assert_spared(&self, table: &str) {
        self.assert_returns(table).await;
        assert_eq!(self.copies_of(table), 0, "needless copies");
    }
}

#[tokio::test]
async fn a_table_moves_beside_a_load_of_another() {
    let trio = Trio::following(&format!("{ORDERS} {}", many_orders(0))).await;
    trio.create_tablespace().await;
    let load = "CREATE TABLE tiers (name text PRIMARY KEY); INSERT INTO tiers VALUES ('cold');";
    trio.run(&format!("{load} ALTER TABLE orders SET TABLESPACE cold; ALTER TABLE tiers SET TABLESPACE cold")).await;
    trio.assert_streamed("orders").await;
    trio.assert_streamed("tiers").await;
}

#[tokio::test]
async fn a_label_gets_its_first_name_again() {
    let trio = Trio::settled(TASKS, "tasks").await;
    for names in ["'done' TO 'closed'", "'closed' TO 'done'"] {
        trio.run(&format!("ALTER TYPE state RENAME VALUE {names}")).await;
        trio.assert_spared("tasks").await;
    }
}

#[tokio::test]
async fn so_many_labels_are_added_in_one_place_that_all_are_renumbered() {
    let trio = Trio::settled(TASKS, "tasks").await;
    for step in 0..30 {
        trio.run(&format!("ALTER TYPE state ADD VALUE 'step {step}' BEFORE 'done'")).await;
    }
    trio.run("INSERT INTO tasks VALUES (2, 'step 29'), (3, 'step 3')").await;
    trio.assert_spared("tasks").await;
    assert_eq!(trio.read("SELECT id FROM tasks ORDER BY state").await, ["3", "2", "1"]);
}

#[tokio::test]
async fn a_label_is_renamed_within_the_default_that_old_rows_have() {
    let users =
        "CREATE TABLE users (id int); ALTER TABLE users REPLICA IDENTITY FULL; INSERT INTO users VALUES (1), (2);
                 ALTER TABLE users ADD states state[] DEFAULT '{done}'";
    let trio = Trio::settled(&format!("{TASKS} {users}"), "users").await;
    trio.run_each(&["ALTER TYPE state RENAME VALUE 'done' TO 'closed'", "UPDATE users SET id = 3 WHERE id = 1"]).await;
    trio.assert_spared("users").await;
}

#[tokio::test]
async fn a_label_is_renamed_within_a_default_that_is_a_row() {
    let users = "CREATE TYPE step AS (state state); CREATE TABLE users (id int); INSERT INTO users VALUES (1), (2);
                 ALTER TABLE users REPLICA IDENTITY FULL, ADD step step DEFAULT '(done)'";
    let trio = Trio::settled(&format!("{TASKS} {users}"), "users").await;
    trio.run_each(&["ALTER TYPE state RENAME VALUE 'done' TO 'closed'", "UPDATE users SET id = 3 WHERE id = 1"]).await;
    trio.wait_for_hand_overs(2).await;
    trio.assert_returns("users").await;
}

#[tokio::test]
async fn several_labels_are_renamed_in_a_row_beside_such_a_default() {
    let users = "CREATE TABLE users (id int); INSERT INTO users VALUES (1), (2);
                 ALTER TABLE users REPLICA IDENTITY FULL, ADD states state[] DEFAULT '[0:2]={done,NULL,open}'";
    let trio = Trio::settled(&format!("{TASKS} {users}"), "users").await;
    trio.assert_returns("tasks").await;
    for names in [r#"'done' TO 'a "{b,\'"#, "'open' TO 'null'", r#"'a "{b,\' TO 'all done'"#] {
        trio.run(&format!("ALTER TYPE state RENAME VALUE {names}")).await;
    }
    trio.run("UPDATE users SET id = 3 WHERE id = 1").await;
    trio.assert_spared("users").await;
    trio.assert_spared("tasks").await;
    assert!(!trio.decoder.log().contains("prints otherwise"), "polling could take the renames for a swap");
}

#[tokio::test]
async fn one_of_two_unique_indexes_is_rebuilt() {
    let schema = "CREATE TABLE users (id int NOT NULL CONSTRAINT by_id UNIQUE, email text NOT NULL UNIQUE);
                  ALTER TABLE users REPLICA IDENTITY FULL; INSERT INTO users VALUES (1, 'a')";
    let trio = Trio::settled(schema, "users").await;
    trio.run("REINDEX INDEX CONCURRENTLY by_id").await;
    trio.assert_spared("users").await;
}

#[tokio::test]
async fn a_table_is_rewritten_beside_a_transaction_that_idles_in_another_database() {
    let mut trio = Trio::settled(TASKS, "tasks").await;
    trio.postgres.create_database("other").await;
    let idle = super::super::promises::log_in(&trio.postgres, "freshet", "other").await;
    sql(&idle, "BEGIN; SELECT pg_current_xact_id()").await;
    trio.decoder.kill_and_lose_catalog();
    trio.decoder.restart().await;
    trio.wait_for_hand_overs(2).await;
    trio.run("ALTER TABLE tasks ALTER id TYPE bigint").await;
    trio.assert_spared("tasks").await;
}

/// Some minor versions let a checkpoint remove the WAL at the place where it has saved a slot. Here the test does.
#[tokio::test]
async fn a_crash_puts_the_slot_back_into_wal_that_is_gone_and_not_needed() {
    let mut trio = Trio::settled(ORDERS, "orders").await;
    let job = trio.begin("INSERT INTO orders VALUES (1)").await;
    trio.pass_rounds(1).await;
    trio.run("CHECKPOINT").await;
    let segment = trio.run("SELECT pg_walfile_name(restart_lsn) FROM pg_replication_slots").await.remove(0);
    let end = sql(&job, "COMMIT; SELECT pg_current_wal_lsn()").await.remove(0);
    trio.wait_on_source(&format!("restart_lsn >= '{end}' FROM pg_replication_slots")).await;
    trio.postgres.crash();
    std::fs::remove_file(trio.postgres.data.join("pg_wal").join(segment)).unwrap();
    trio.postgres.restart().await;
    trio.assert_streamed("orders").await;
    assert!(
        !trio.postgres.log().contains("has already been removed"),
        "the decoder has asked for WAL that it does not need"
    );
}

#[tokio::test]
async fn a_copy_meets_a_new_label_before_the_stream_does() {
    let mut postgres = source_with(TASKS).await;
    postgres.restart_with("log_statement=all").await;
    let (writer, source) = (postgres.connect().await, postgres.connect().await);
    sql(&writer, "BEGIN; INSERT INTO tasks VALUES (2, 'open')").await;
    let mut decoder = decoder_at(&postgres.address, &["--read", "wal", "--copy-range", "8MB"]);
    decoder.start();
    decoder.wait_until("waits", |it| it.cause.as_ref().is_some_and(|cause| cause.contains("tasks waits"))).await;
    let sender = sql(&source, "SELECT active_pid FROM pg_replication_slots").await[0].parse().unwrap();
    let sender = Pid::from_raw(sender).unwrap();
    kill_process(sender, Signal::STOP).unwrap();
    // If the stream were past the last reading without the label, the copy would rightly wait for the stream.
    let readings = || postgres.log().matches("EXECUTE fingerprint").count();
    let readings_at_stop = readings();
    wait_for("a reading beyond all that was sent", async || (readings() >= readings_at_stop + 2).then_some(())).await;
    sql(&source, "ALTER TYPE state ADD VALUE 'late'").await;
    sql(&source, "INSERT INTO tasks VALUES (3, 'late')").await;
    sql(&writer, "COMMIT").await;
    wait_for("the copy", async || postgres.log().find(r#"FROM ONLY "public"."tasks""#)).await;
    kill_process(sender, Signal::CONT).unwrap();
    let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    trio.assert_returns("tasks").await;
    assert!(!trio.decoder.log().contains("tasks is set aside"), "a sound table was set aside");
}
