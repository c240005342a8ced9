//! PostgreSQL makes a slot in two waits, and its sender never learns what became of the catalog during the first.

use freshet_net::status::Role;
use tokio_postgres::Client;

use super::{ORDERS, Trio, decoder_at, source_with};
use crate::harness::{Node, Postgres, only_pgoutput, sql, wait_for};

const OTHERS: &str = "CREATE TABLE others (id serial PRIMARY KEY);";
const WRITE: &str = "INSERT INTO others DEFAULT VALUES";

fn not_started(postgres: Postgres) -> Trio {
    let decoder = decoder_at(&postgres.address, &["--read", "pgoutput"]);
    let replica = Node::new(Role::Replica, &["--upstream", &decoder.peer_address]);
    Trio { replica, decoder, postgres }
}

impl Trio {
    async fn wait_until_slot_waits_for(&self, job: &Client) {
        let process = &sql(job, "SELECT pg_backend_pid()").await[0];
        let waiting = format!("wait_event = 'transactionid' AND {process} = ANY (pg_blocking_pids(pid))");
        self.wait_on_source(&format!("EXISTS (SELECT FROM pg_stat_activity WHERE {waiting})")).await;
    }

    /// Starts the nodes. `change` comes in the first wait, and `write` begins in the second and commits after it.
    async fn make_slot_around(&mut self, change: impl AsyncFnOnce(&Trio), write: &str) {
        let first = self.begin(WRITE).await;
        self.decoder.start();
        self.replica.start();
        self.wait_until_slot_waits_for(&first).await;
        let second = self.begin(WRITE).await;
        change(self).await;
        sql(&first, "COMMIT").await;
        self.wait_until_slot_waits_for(&second).await;
        let third = self.begin(write).await;
        let made_after = self.run("SELECT pg_current_wal_insert_lsn()").await.remove(0);
        sql(&second, "COMMIT").await;
        let is_made = format!(
            "confirmed_flush_lsn > '{made_after}' OR confirmed_flush_lsn IS NULL AND restart_lsn > '{made_after}'"
        );
        self.wait_on_source(&format!("EXISTS (SELECT FROM pg_replication_slots WHERE {is_made})")).await;
        sql(&third, "COMMIT").await;
    }

    async fn assert_orders_flow_after_one_copy(&self) {
        self.assert_returns("orders").await;
        self.run("INSERT INTO orders VALUES (2, 'afterwards')").await;
        self.assert_returns("orders").await;
        self.assert_returns("others").await;
        assert_eq!(self.copies().await, 1);
        assert_eq!(self.run("SELECT slot_name FROM pg_replication_slots").await, ["freshet"]);
    }
}

const ORDER: &str = "INSERT INTO orders VALUES (1, 'while the slot was made')";

#[tokio::test]
async fn a_table_that_is_published_while_the_slot_is_made_gets_its_later_rows() {
    let _front_end = only_pgoutput();
    let mut trio = not_started(source_with(&format!("{ORDERS} {OTHERS}")).await);
    let vacuum = trio.begin("LOCK orders IN SHARE UPDATE EXCLUSIVE MODE").await;
    let publish = async |trio: &Trio| {
        sql(&vacuum, "COMMIT").await;
        trio.wait_on_source("EXISTS (SELECT FROM pg_publication_tables WHERE tablename = 'orders')").await;
    };
    trio.make_slot_around(publish, ORDER).await;
    trio.assert_orders_flow_after_one_copy().await;
}

#[tokio::test]
async fn a_column_that_is_replaced_while_the_slot_is_made_gets_its_values() {
    let _front_end = only_pgoutput();
    let mut trio = not_started(source_with(&format!("{ORDERS} {OTHERS}")).await);
    let replace = async |trio: &Trio| drop(trio.run("ALTER TABLE orders DROP note, ADD note text").await);
    trio.make_slot_around(replace, ORDER).await;
    trio.assert_orders_flow_after_one_copy().await;
}

#[tokio::test]
async fn a_table_that_is_made_while_the_slot_is_costs_no_second_copy() {
    let _front_end = only_pgoutput();
    let mut trio = not_started(source_with(OTHERS).await);
    trio.make_slot_around(async |trio: &Trio| drop(trio.run(ORDERS).await), ORDER).await;
    trio.assert_orders_flow_after_one_copy().await;
}

#[tokio::test]
async fn nor_does_it_on_a_server_with_room_for_only_one_slot() {
    let postgres = Postgres::start_with(&["wal_level=logical", "max_replication_slots=1"]).await;
    sql(&postgres.connect().await, OTHERS).await;
    let mut trio = not_started(postgres);
    trio.make_slot_around(async |trio: &Trio| drop(trio.run(ORDERS).await), ORDER).await;
    trio.assert_orders_flow_after_one_copy().await;
}

/// Some transaction is always open, and a migration commits before each one ends.
async fn copy_under_migrations(slots: u32) {
    let postgres = Postgres::start_with(&["wal_level=logical", &format!("max_replication_slots={slots}")]).await;
    sql(&postgres.connect().await, &format!("{ORDERS} {OTHERS}")).await;
    let mut trio = not_started(postgres);
    let (mut open, mut round) = (trio.begin(WRITE).await, 3);
    trio.decoder.start();
    trio.replica.start();
    wait_for("the copy", async || {
        round += 1;
        let next = trio.begin(&format!("{WRITE}; SELECT pg_sleep(0.02)")).await;
        trio.run(&format!("CREATE TABLE t{round} (id int PRIMARY KEY); DROP TABLE IF EXISTS t{}", round - 3)).await;
        sql(&next, &format!("INSERT INTO t{round} VALUES (1)")).await;
        sql(&std::mem::replace(&mut open, next), "COMMIT").await;
        // It logs who is running, which the server does by itself only every 15 s.
        if slots == 1 && round % 8 == 0 {
            trio.run("CHECKPOINT").await;
        }
        trio.decoder.log().contains("the copy is whole").then_some(())
    })
    .await;
    sql(&open, "COMMIT").await;
    trio.assert_returns(&format!("t{round}")).await;
    trio.assert_orders_flow_after_one_copy().await;
}

#[tokio::test]
async fn the_first_copy_finishes_once_under_migrations_that_never_pause() {
    let _front_end = only_pgoutput();
    copy_under_migrations(2).await;
}

#[tokio::test]
async fn so_it_does_with_room_for_only_one_slot() {
    copy_under_migrations(1).await;
}

/// Some transaction is always open that has rolled back more savepoints than the server has room for in a snapshot.
async fn copy_beside_savepoints(read: &str) {
    let skip_duplicates = "DO $$ BEGIN FOR n IN 1..600 LOOP
        BEGIN INSERT INTO orders VALUES (1); EXCEPTION WHEN unique_violation THEN END; END LOOP; END $$";
    let postgres = source_with(&format!("{ORDERS} {OTHERS} {ORDER}")).await;
    let decoder = decoder_at(&postgres.address, &["--read", read]);
    let mut trio =
        Trio { replica: Node::new(Role::Replica, &["--upstream", &decoder.peer_address]), decoder, postgres };
    let load = format!("{WRITE}; {skip_duplicates}");
    let mut open = trio.begin(&load).await;
    trio.decoder.start();
    trio.replica.start();
    wait_for("the copy", async || {
        let next = trio.begin(&load).await;
        trio.run(WRITE).await;
        sql(&std::mem::replace(&mut open, next), "COMMIT").await;
        trio.decoder.log().contains("the copy is whole").then_some(())
    })
    .await;
    sql(&open, "COMMIT").await;
    trio.run("INSERT INTO orders VALUES (2, 'afterwards')").await;
    trio.assert_returns("orders").await;
    trio.assert_returns("others").await;
    assert_eq!(trio.run("SELECT count(*) FROM pg_replication_slots").await, ["1"]);
}

#[tokio::test]
async fn the_first_copy_begins_beside_transactions_that_roll_back_many_savepoints() {
    copy_beside_savepoints("pgoutput").await;
}

#[tokio::test]
async fn the_first_copy_from_the_wal_begins_beside_transactions_that_roll_back_many_savepoints() {
    copy_beside_savepoints("wal").await;
}
