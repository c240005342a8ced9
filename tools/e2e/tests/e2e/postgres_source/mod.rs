//! A real PostgreSQL as the source. Whatever happens, a replica's rows must be the source's.

mod access_paths;
mod answers;
mod application;
mod auto;
mod beside_copies;
mod between_readings;
mod budgets;
mod busy_copies;
mod check;
mod compared_tables;
mod copies;
mod differential;
mod drivers;
mod dumps;
mod edges;
mod everyday;
mod exported_snapshots;
mod extensions;
mod failover;
mod former_roles;
mod forms;
mod generated;
mod growing_catalogs;
mod harm;
mod held_syncs;
mod hidden_defaults;
mod hosts;
mod index_ids;
mod job_delays;
mod joining;
mod kept_copies;
mod kept_off_elsewhere;
mod kept_plans;
mod keys;
mod large_catalogs;
mod lasting_exclusions;
mod late_rows;
mod late_withdrawals;
mod later_changes;
mod like_a_standby;
mod load;
mod locales;
mod locked_tables;
mod lookalikes;
mod lost_histories;
mod lost_in_failovers;
mod lost_in_restores;
mod materialized;
mod meaning;
mod migrations;
mod mirror_trouble;
mod missing_chunks;
mod monitors;
mod moved_keys;
mod new_slot;
mod odd_catalogs;
mod old_disks;
mod old_files;
mod old_transactions;
mod owners_work;
mod ownership;
mod partitions;
mod passing_states;
mod passwords;
mod positions;
mod promises;
mod protections;
mod published_tables;
mod query_checks;
mod random;
mod ranged_copies;
mod rare_queries;
mod recovery;
mod refusals;
mod repeated_keys;
mod reports;
mod restores;
mod right_or_refused;
mod rivals;
mod roles;
mod rollbacks;
mod row_security;
mod rows;
mod schemas;
mod sender_crashes;
mod senders_login;
mod sequences;
mod session_defaults;
mod set_aside;
mod setup;
mod short_lived;
mod side_connections;
mod signs_of_life;
mod silence;
mod single_user;
mod slot;
mod slots_out_of_reach;
mod source_definitions;
mod source_settings;
mod source_upkeep;
mod stale_senders;
mod standby_source;
mod standbys;
mod starved_tables;
mod statements;
mod steady_lag;
mod switchover;
mod table_copies;
mod takeover;
mod tools;
mod types;
mod unjudged;
mod unseen;
mod untold_changes;
mod upheaval;
mod users_code;
mod verdicts;
mod verify;
mod views;
mod waits;
mod wal;
mod ways_to_connect;
mod what_the_source_pays;

use freshet_net::status::Role;
use freshet_types::Lsn;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::harness::{Node, Postgres, connect, reads_wal, sql, wait_for};

const ORDERS: &str = "CREATE TABLE orders (id int PRIMARY KEY, note text);";

/// Enough for the source to stream, and for the decoder to take for a large transaction.
fn many_orders(first: u32) -> String {
    format!("INSERT INTO orders SELECT g, md5(g::text) FROM generate_series({first}, {first} + 19999) g;")
}

/// A source, its decoder and one replica.
struct Trio {
    replica: Node,
    decoder: Node,
    postgres: Postgres,
}

async fn source_with(schema: &str) -> Postgres {
    let postgres = Postgres::start_with(&["wal_level=logical"]).await;
    sql(&postgres.connect().await, schema).await;
    postgres
}

/// Not yet started. The source streams as early as it can, and a table of a few pages is copied in ranges.
fn decoder_at(address: &str, flags: &[&str]) -> Node {
    decoder_as("freshet", address, flags)
}

fn decoder_as(user: &str, address: &str, flags: &[&str]) -> Node {
    let url = format!("postgres://{user}@{address}/postgres?options=-clogical_decoding_work_mem%3D64kB");
    let ranges: &[&str] = if flags.contains(&"--copy-range") { &[] } else { &["--copy-range", "20kB"] };
    Node::new(Role::Decoder, &[&["--source", &url], ranges, flags].concat())
}

impl Trio {
    async fn start(schema: &str) -> Trio {
        Trio::start_with(schema, &[]).await
    }

    async fn start_with(schema: &str, decoder_flags: &[&str]) -> Trio {
        Trio::start_as("freshet", schema, decoder_flags).await
    }

    async fn start_as(user: &str, schema: &str, decoder_flags: &[&str]) -> Trio {
        let postgres = source_with(schema).await;
        let mut decoder = decoder_as(user, &postgres.address, decoder_flags);
        decoder.restart().await;
        Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres }
    }

    /// On the source, in a session of their own.
    async fn run(&self, statements: &str) -> Vec<String> {
        sql(&self.postgres.connect().await, statements).await
    }

    /// A session whose transaction has run these, and is still open.
    async fn begin(&self, statements: &str) -> Client {
        let session = self.postgres.connect().await;
        sql(&session, &format!("BEGIN; {statements}")).await;
        session
    }

    async fn wait_on_source(&self, condition: &str) {
        let (source, query) = (self.postgres.connect().await, format!("SELECT {condition}"));
        wait_for(condition, async || (sql(&source, &query).await == ["t"]).then_some(())).await;
    }

    /// Waits as a client would that wants to read its own writes. The message flushes the WAL, so the
    /// decoder has also seen all that the source would stream of open transactions.
    async fn catch_up(&self, replica: &Node) -> Client {
        self.run("SELECT pg_logical_emit_message(true, 'test', '')").await;
        let target: Lsn = self.run("SELECT pg_current_wal_lsn()").await[0].parse().unwrap();
        wait_for(&format!("the replica to replay {target}"), async || {
            let client = connect(&replica.url()).await.ok()?;
            let row = client.query_one("SELECT pg_last_wal_replay_lsn()::text", &[]).await.ok()?;
            (row.get::<_, &str>(0).parse::<Lsn>().unwrap() >= target).then_some(client)
        })
        .await
    }

    /// The name of the source's only publication.
    async fn publication(&self) -> String {
        let [name] = self.run("SELECT pubname FROM pg_publication").await.try_into().unwrap();
        name
    }

    async fn read(&self, query: &str) -> Vec<String> {
        sql(&self.catch_up(&self.replica).await, query).await
    }

    async fn assert_same(&self, table: &str) {
        self.assert_same_on(&self.replica, table).await;
    }

    async fn assert_same_on(&self, replica: &Node, table: &str) {
        let query = format!("SELECT * FROM {table} ORDER BY 1");
        let (held, wanted) = (sql(&self.catch_up(replica).await, &query).await, self.run(&query).await);
        let shortened = |row: &String| row.chars().take(300).collect::<String>();
        let first = held.iter().zip(&wanted).find(|(held, wanted)| held != wanted);
        assert_eq!(first.map(|(held, wanted)| (shortened(held), shortened(wanted))), None, "a row of {table} differs");
        assert_eq!(held.len(), wanted.len(), "the number of rows in {table}");
    }

    /// Waits until the replica has staged rows of an open transaction.
    async fn wait_for_staging(&self) {
        self.catch_up(&self.replica).await;
        self.replica.wait_until("stages", |status| status.open_transactions.iter().any(|it| it.staged_bytes > 0)).await;
    }

    /// Ends the sender, and waits until its successor has caught up.
    async fn reconnect(&self) {
        self.catch_up(&self.replica).await;
        // The slot must be confirmed past the open transactions' rows, or they would not be spilled.
        let written = &self.run("SELECT pg_current_wal_lsn()").await[0];
        let slot = "FROM pg_replication_slots WHERE starts_with(slot_name, 'freshet')";
        self.wait_on_source(&format!("slot_type = 'physical' OR confirmed_flush_lsn >= '{written}' {slot}")).await;
        self.run(&format!("SELECT pg_terminate_backend(active_pid, 60000) {slot}")).await;
        self.catch_up(&self.replica).await;
    }

    /// Since the decoder last started.
    async fn copies(&self) -> u64 {
        self.decoder.status().await.totals.base_backups
    }

    /// Of one table by itself, by the decoder's log.
    fn copies_of(&self, table: &str) -> usize {
        self.decoder.log().matches(&format!("table {table} has been copied")).count()
    }

    /// Waits until the replica refuses to read the table for good, and returns why and what to do.
    async fn wait_until_set_aside(&self, table: &str) -> String {
        let (replica, query) = (self.catch_up(&self.replica).await, format!("SELECT count(*) FROM {table}"));
        wait_for(&format!("{table} to be set aside"), async || {
            let error = replica.simple_query(&query).await.err()?;
            let error = error.as_db_error().filter(|it| *it.code() == SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE)?;
            Some(format!("{}. {}", error.message(), error.hint()?))
        })
        .await
    }

    /// Waits until the replica answers for the table, and then compares.
    async fn assert_returns(&self, table: &str) {
        let (replica, query) = (self.catch_up(&self.replica).await, format!("SELECT count(*) FROM {table}"));
        wait_for(&format!("{table} to stream"), async || replica.simple_query(&query).await.ok()).await;
        self.assert_same(table).await;
    }
}
