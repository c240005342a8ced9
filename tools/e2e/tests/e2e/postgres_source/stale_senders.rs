//! PostgreSQL's logical sender works from caches of the catalog, and leaves out rows or values in silence when those are stale.
//!
//! A stopped decoder stands for a sender that lags: it then meets a savepoint's rows only after they have been rolled back.

use tokio_postgres::Client;

use super::promises::{PGOUTPUT, follow, wait_for_log};
use super::{ORDERS, Trio, decoder_at, many_orders, source_with};
use crate::harness::{Node, Postgres, rows_or_refusal, sql, wait_for};

pub(super) const METERS: &str =
    "CREATE TABLE meters (id int PRIMARY KEY); INSERT INTO meters SELECT generate_series(1, 100);";
const EVENTS: &str = "CREATE TABLE events (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
    CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (0) TO (1000);
    INSERT INTO events SELECT g, 'old' FROM generate_series(1, 100) g;";
const LOAD_EVENTS: &str = "INSERT INTO events SELECT g, 'loaded' FROM generate_series(101, 900) g;";
const ADDRESSES: &str = "CREATE TYPE address AS (street text, city text);
    CREATE TABLE parcels (id int PRIMARY KEY, ship_to address); INSERT INTO parcels VALUES (1, ('Elm', 'Oslo'));";
const GIVEN: [&str; 4] = ["--read", "pgoutput", "--publication", "given"];
pub(super) const REPLACED: &str = "and is replaced";

async fn follow_all(postgres: Postgres, flags: &[&str]) -> Trio {
    let trio = follow(postgres, flags).await;
    wait_for_log(&trio.decoder, "the copy is whole").await;
    trio.catch_up(&trio.replica).await;
    trio
}

pub(super) async fn start(schema: &str, flags: &[&str]) -> Trio {
    follow_all(source_with(schema).await, flags).await
}

async fn start_release(version: u32, schema: &str, flags: &[&str]) -> Trio {
    let postgres = Postgres::start_release(version, &["wal_level=logical"]).await;
    sql(&postgres.connect().await, schema).await;
    follow_all(postgres, flags).await
}

pub(super) async fn stop_decoder(trio: &mut Trio) {
    trio.catch_up(&trio.replica).await;
    trio.decoder.terminate().await;
    trio.wait_on_source("NOT active FROM pg_replication_slots").await;
}

/// A job whose savepoint has written a row.
pub(super) async fn begin_batch(trio: &Trio) -> Client {
    trio.begin("SAVEPOINT batch; INSERT INTO orders VALUES (0)").await
}

/// The batch goes on and fails unseen by the sender, and the job commits after these statements.
async fn fail_batch(trio: &mut Trio, job: &Client, afterwards: &str) {
    stop_decoder(trio).await;
    sql(job, &format!("{} ROLLBACK TO batch; {afterwards}; COMMIT", many_orders(1))).await;
    trio.decoder.restart().await;
}

/// The first answer that the replica gives must be right, and so must the next after a further write.
async fn assert_right(trio: &Trio, table: &str, write: &str) {
    trio.assert_returns(table).await;
    trio.run(write).await;
    trio.assert_returns(table).await;
}

#[tokio::test]
async fn a_job_that_rolls_back_a_savepoint_keeps_its_rows_of_a_newly_published_table() {
    for version in [15, 18] {
        let postgres = Postgres::start_at_least(version, &["wal_level=logical"]).await;
        sql(&postgres.connect().await, &format!("{ORDERS} CREATE TABLE rejects (id int)")).await;
        let mut trio = follow_all(postgres, &PGOUTPUT).await;
        let job = begin_batch(&trio).await;
        trio.run("ALTER TABLE rejects ADD PRIMARY KEY (id)").await;
        trio.assert_returns("rejects").await;
        fail_batch(&mut trio, &job, "INSERT INTO rejects SELECT generate_series(1, 100)").await;
        trio.assert_returns("rejects").await;
    }
}

#[tokio::test]
async fn a_job_that_rolls_back_a_savepoint_keeps_its_values_of_a_new_column() {
    let mut trio = start(&format!("{ORDERS} {METERS}"), &PGOUTPUT).await;
    // The second job leaves the catalog as if it had added the column itself.
    let own = "RELEASE batch; ALTER TABLE meters ALTER retries SET NOT NULL, ADD CHECK (retries > 0);";
    for (column, own) in [("failures", ""), ("retries", own)] {
        stop_decoder(&mut trio).await;
        let job = begin_batch(&trio).await;
        trio.run(&format!("ALTER TABLE meters ADD {column} int")).await;
        let fill = format!("UPDATE meters SET {column} = 1");
        sql(&job, &format!("{} ROLLBACK TO batch; {fill}; {own} COMMIT", many_orders(1))).await;
        trio.decoder.restart().await;
        trio.assert_returns("meters").await;
    }
}

#[tokio::test]
async fn a_job_that_rolls_back_a_savepoint_keeps_its_values_of_a_new_field() {
    let mut trio = start(&format!("{ORDERS} {ADDRESSES}"), &PGOUTPUT).await;
    let job = begin_batch(&trio).await;
    trio.run("ALTER TYPE address ADD ATTRIBUTE country text").await;
    trio.assert_returns("parcels").await;
    fail_batch(&mut trio, &job, "INSERT INTO parcels VALUES (2, ('Ash', 'Rome', 'Italy'))").await;
    trio.assert_returns("parcels").await;
}

#[tokio::test]
async fn a_rollback_costs_no_copy_of_a_table_that_only_its_own_job_has_migrated_or_written() {
    let others = "CREATE TABLE loaded (id int PRIMARY KEY); CREATE TABLE unwritten (id int PRIMARY KEY);
                  CREATE TABLE locked (id int PRIMARY KEY)";
    let mut trio = start(&format!("{ORDERS} {METERS} {others}"), &PGOUTPUT).await;
    stop_decoder(&mut trio).await;
    trio.run("ALTER TABLE locked ADD n int").await;
    let job = trio.begin("INSERT INTO locked VALUES (1, 1); SAVEPOINT batch; INSERT INTO orders VALUES (0)").await;
    trio.run("ALTER TABLE unwritten ADD n int").await;
    let own = "ALTER TABLE meters ADD n int; UPDATE meters SET n = id; TRUNCATE loaded; INSERT INTO loaded VALUES (1)";
    sql(&job, &format!("{} ROLLBACK TO batch; RELEASE batch; {own}; COMMIT", many_orders(1))).await;
    trio.decoder.restart().await;
    for table in ["orders", "meters", "loaded", "unwritten", "locked"] {
        trio.assert_returns(table).await;
        assert_eq!(trio.copies_of(table), 0, "copies of {table}");
    }
}

/// Leaves the slot's `restart_lsn` between the statement of a migration and its commit. Returns a job that has
/// written meanwhile, and is still open.
async fn straddle(trio: &Trio, migration: &str, write: &str) -> Client {
    // A session that had yet to look the type up would wait for its migration.
    let job = trio.postgres.connect().await;
    sql(&job, &format!("BEGIN; {write}; ROLLBACK")).await;
    let migration = trio.begin(migration).await;
    let altered = &trio.run("SELECT pg_current_wal_insert_lsn()").await[0];
    trio.run("CHECKPOINT").await;
    sql(&job, &format!("BEGIN; {write}")).await;
    sql(&migration, "COMMIT").await;
    let has_moved = format!("SELECT restart_lsn >= '{altered}' FROM pg_replication_slots");
    wait_for("the slot to move on", async || {
        trio.run("UPDATE meters SET id = id WHERE id = 1").await;
        trio.run("CHECKPOINT").await;
        trio.catch_up(&trio.replica).await;
        (trio.run(&has_moved).await == ["t"]).then_some(())
    })
    .await;
    job
}

#[tokio::test]
async fn a_sender_that_begins_within_a_migration_of_a_type_is_replaced() {
    let mut trio = start(&format!("{METERS} {ADDRESSES}"), &PGOUTPUT).await;
    let migration = "ALTER TYPE address ADD ATTRIBUTE country text";
    let job = straddle(&trio, migration, "INSERT INTO parcels VALUES (2, '(Oak,Bern)')").await;
    stop_decoder(&mut trio).await;
    trio.decoder.restart().await;
    // This table has had no migration of its own.
    trio.run("CREATE TABLE returns (id int PRIMARY KEY, ship_to address)").await;
    trio.assert_same("meters").await;
    sql(&job, "COMMIT").await;
    for table in ["parcels", "returns"] {
        assert_right(&trio, table, &format!("INSERT INTO {table} VALUES (3, ('Ash', 'Rome', 'Italy'))")).await;
    }
    assert_eq!(trio.decoder.log().matches(REPLACED).count(), 1);
}

#[tokio::test]
async fn a_sender_that_begins_within_a_change_of_the_publication_is_replaced() {
    let trio = start(&format!("{METERS} {ORDERS} CREATE PUBLICATION given FOR TABLE meters"), &GIVEN).await;
    let job = straddle(&trio, "ALTER PUBLICATION given ADD TABLE orders", "INSERT INTO orders VALUES (1)").await;
    trio.reconnect().await;
    sql(&job, "COMMIT").await;
    assert_right(&trio, "orders", "INSERT INTO orders VALUES (2)").await;
}

#[tokio::test]
async fn a_sender_is_replaced_before_a_table_takes_up_a_type_that_it_has_cached_for_an_excluded_one() {
    let schema = format!("{METERS} {ADDRESSES} CREATE PUBLICATION given FOR ALL TABLES");
    let mut trio = start(&schema, &[&GIVEN[..], &["--exclude", "parcels"]].concat()).await;
    let migration = "ALTER TYPE address ADD ATTRIBUTE country text";
    let job = straddle(&trio, migration, "INSERT INTO parcels VALUES (2, '(Oak,Bern)')").await;
    stop_decoder(&mut trio).await;
    trio.decoder.restart().await;
    sql(&job, "COMMIT").await;
    trio.run("CREATE TABLE returns (id int PRIMARY KEY, ship_to address)").await;
    assert_right(&trio, "returns", "INSERT INTO returns VALUES (3, ('Ash', 'Rome', 'Italy'))").await;
}

/// The making of a slot waits for some transactions, and not for those that begin during its last wait. So each job here
/// begins while the one before it is waited for, and then a table is published. The last is open once the slot is ready.
#[tokio::test]
async fn a_job_keeps_its_rows_of_a_table_that_is_published_while_the_slot_is_made() {
    const TABLES: u32 = 20;
    let tables = String::from_iter((1..=TABLES).map(|n| format!("CREATE TABLE t{n} (id int PRIMARY KEY);")));
    let postgres = source_with(&format!("{ORDERS} {METERS} {tables} CREATE PUBLICATION given FOR TABLE meters")).await;
    let source = postgres.connect().await;
    let begin_job = async |number: u32| {
        let job = postgres.connect().await;
        sql(&job, &format!("BEGIN; SAVEPOINT batch; INSERT INTO orders VALUES (-{number})")).await;
        job
    };
    let (mut job, mut last, mut decoder) = (begin_job(0).await, 0, decoder_at(&postgres.address, &GIVEN));
    decoder.start();
    loop {
        let process = sql(&job, "SELECT pg_backend_pid()").await.remove(0);
        let is_awaited = format!("SELECT FROM pg_stat_activity WHERE {process} = ANY (pg_blocking_pids(pid))");
        let is_made = wait_for("the slot to be made, or to wait", async || {
            let is_made = decoder.log().contains("copying from the source");
            (is_made || !sql(&source, &is_awaited).await.is_empty()).then_some(is_made)
        });
        if is_made.await {
            break;
        }
        last += 1;
        let next = begin_job(last).await;
        sql(&source, &format!("ALTER PUBLICATION given ADD TABLE t{last}")).await;
        sql(&std::mem::replace(&mut job, next), "COMMIT").await;
    }
    let mut trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    let table = format!("t{last}");
    trio.assert_returns(&table).await;
    fail_batch(&mut trio, &job, &format!("INSERT INTO {table} SELECT generate_series(1, 100)")).await;
    trio.assert_returns(&table).await;
}

#[tokio::test]
async fn a_reconnection_beside_a_job_and_a_whole_migration_costs_no_second_sender() {
    let trio = start(&format!("{METERS} {ORDERS} {ADDRESSES}"), &PGOUTPUT).await;
    let job = trio.begin("INSERT INTO orders VALUES (1)").await;
    trio.run("ALTER TYPE address ADD ATTRIBUTE country text; CREATE TABLE later (id int PRIMARY KEY)").await;
    trio.assert_returns("later").await;
    trio.assert_returns("parcels").await;
    trio.reconnect().await;
    assert_right(&trio, "parcels", "INSERT INTO parcels VALUES (3, ('Ash', 'Rome', 'Italy'))").await;
    assert_right(&trio, "later", "INSERT INTO later VALUES (1)").await;
    sql(&job, "COMMIT").await;
    assert!(!trio.decoder.log().contains("may have missed"));
}

#[tokio::test]
async fn a_partitioned_table_that_moves_into_a_published_schema_is_followed() {
    let schema = format!("{METERS} CREATE PUBLICATION given FOR TABLES IN SCHEMA public; CREATE SCHEMA staging");
    let trio = start(&schema, &GIVEN).await;
    trio.run(&format!("SET search_path = staging; {EVENTS}")).await;
    trio.catch_up(&trio.replica).await;
    trio.run("ALTER TABLE staging.events SET SCHEMA public").await;
    assert_right(&trio, "events", "UPDATE events SET note = 'new'").await;

    trio.run("CREATE TABLE staging.events_2 PARTITION OF events FOR VALUES FROM (1000) TO (2000)").await;
    assert_right(&trio, "events", "INSERT INTO events VALUES (1000)").await;
    assert_eq!(trio.decoder.log().matches(REPLACED).count(), 1, "a new partition needs no new sender");
}

const ATTACH: &str = "CREATE TABLE events_2 (LIKE events INCLUDING ALL); INSERT INTO events_2 VALUES (1000);
    ALTER TABLE events ATTACH PARTITION events_2 FOR VALUES FROM (1000) TO (2000)";

#[tokio::test]
async fn on_14_a_partition_that_is_loaded_and_attached_loses_no_row_before_it_is_listed() {
    let mut trio = start_release(14, EVENTS, &PGOUTPUT).await;
    stop_decoder(&mut trio).await;
    trio.run(ATTACH).await;
    let analyzer = trio.begin("ANALYZE events_2").await;
    trio.decoder.restart().await;
    let reader = trio.catch_up(&trio.replica).await;
    // This gives a copy that would begin too early the time to end.
    rows_or_refusal(&reader, "SELECT count(*) FROM events").await.ok();
    trio.run("INSERT INTO events VALUES (1001)").await;
    sql(&analyzer, "COMMIT").await;
    assert_right(&trio, "events", "INSERT INTO events VALUES (1002)").await;
    assert!(!trio.decoder.log().contains(REPLACED));
}

#[tokio::test]
async fn on_14_a_partition_that_is_loaded_and_attached_to_a_listed_parent_is_followed() {
    let trio = start_release(14, &format!("{EVENTS} CREATE PUBLICATION given FOR TABLE events"), &GIVEN).await;
    trio.run(ATTACH).await;
    assert_right(&trio, "events", "INSERT INTO events VALUES (1001)").await;
}

#[tokio::test]
async fn a_table_whose_row_type_is_held_keeps_the_values_of_a_column_that_a_job_adds() {
    let history = "CREATE TABLE history (id int PRIMARY KEY, was orders); INSERT INTO history VALUES (1, (1, ''))";
    let trio = start(&format!("{ORDERS} {} {history}", many_orders(1)), &PGOUTPUT).await;
    let job = trio.begin("ALTER TABLE orders ADD n int; UPDATE orders SET n = id WHERE id <= 10000").await;
    trio.run("UPDATE history SET id = id").await;
    sql(&job, "UPDATE orders SET n = id WHERE id > 10000; COMMIT").await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn a_partition_that_is_unlogged_for_a_load_is_copied() {
    let trio = start(EVENTS, &PGOUTPUT).await;
    let alter = format!("ALTER PUBLICATION \"{}\"", trio.publication().await);
    trio.run(&format!(
        "{alter} DROP TABLE events_1; ALTER TABLE events_1 SET UNLOGGED; {LOAD_EVENTS}
         ALTER TABLE events_1 SET LOGGED; {alter} ADD TABLE events_1"
    ))
    .await;
    trio.assert_returns("events").await;
}

/// Runs `load` once while the decoder follows, and once while it is down. It must cost `meters` nothing.
async fn assert_overridden_load_arrives(mut trio: Trio, load: &str) {
    trio.run(load).await;
    trio.assert_returns("events").await;
    trio.run("DELETE FROM events WHERE id > 100").await;
    trio.assert_returns("events").await;
    stop_decoder(&mut trio).await;
    trio.run(load).await;
    trio.decoder.restart().await;
    trio.assert_returns("events").await;
    trio.assert_returns("meters").await;
    assert!(!trio.decoder.log().contains("meters has been copied"));
}

#[tokio::test]
async fn on_19_a_table_that_is_excepted_for_a_load_is_copied() {
    let trio = start_release(19, &format!("{EVENTS} {METERS} CREATE PUBLICATION given FOR ALL TABLES"), &GIVEN).await;
    let alter = "ALTER PUBLICATION given SET ALL TABLES";
    assert_overridden_load_arrives(trio, &format!("{alter} EXCEPT (TABLE events); {LOAD_EVENTS} {alter}")).await;
}

#[tokio::test]
async fn a_partition_that_is_filtered_for_a_load_is_copied() {
    let trio = start(&format!("{EVENTS} {METERS} CREATE PUBLICATION given FOR TABLE events, meters"), &GIVEN).await;
    let alter = "ALTER PUBLICATION given";
    let load = format!("{alter} ADD TABLE events_1 WHERE (id < 200); {LOAD_EVENTS} {alter} DROP TABLE events_1");
    assert_overridden_load_arrives(trio, &load).await;
}

#[tokio::test]
async fn on_17_6_rows_are_gone_that_merge_deletes_while_their_table_has_no_identity() {
    let trio = start_release(17, METERS, &PGOUTPUT).await;
    let lapses = [
        ("DROP CONSTRAINT meters_pkey", "ADD PRIMARY KEY (id)"),
        ("REPLICA IDENTITY NOTHING", "REPLICA IDENTITY DEFAULT"),
    ];
    for (id, (lose, regain)) in (1..).zip(lapses) {
        let merge = format!("MERGE INTO meters USING (SELECT) AS one ON id = {id} WHEN MATCHED THEN DELETE");
        trio.run(&format!("ALTER TABLE meters {lose}; {merge}; ALTER TABLE meters {regain}")).await;
        trio.assert_returns("meters").await;
    }
}

/// Deletes rows of `notes`, and meanwhile drops the index `former` concurrently.
pub(super) async fn purge_while_identity_is_dropped(trio: &Trio) {
    let gate = trio.begin("SELECT pg_advisory_xact_lock(1)").await;
    // Reading a long value takes a lock anew, and so the purge hears of the index.
    let purge = "DELETE FROM notes WHERE CASE WHEN id <> 5 OR pg_advisory_xact_lock(1) IS NOT NULL THEN id < 15 AND body LIKE '%x' END";
    let drop_index = async {
        trio.wait_on_source("count(*) > 0 FROM pg_locks WHERE NOT granted").await;
        trio.run("DROP INDEX CONCURRENTLY former").await;
    };
    let open_gate = async {
        trio.wait_on_source("NOT indisvalid FROM pg_index WHERE indexrelid = 'former'::regclass").await;
        trio.wait_on_source("count(*) > 1 FROM pg_locks WHERE NOT granted").await;
        sql(&gate, "COMMIT").await;
    };
    tokio::join!(trio.run(purge), drop_index, open_gate);
}

#[tokio::test]
async fn rows_are_gone_that_a_purge_deletes_while_the_index_of_their_identity_is_dropped() {
    let schema = "CREATE TABLE notes (id int NOT NULL, body text); CREATE UNIQUE INDEX former ON notes (id);
        CREATE UNIQUE INDEX later ON notes (id); ALTER TABLE notes REPLICA IDENTITY USING INDEX former;
        ALTER TABLE notes ALTER body SET STORAGE EXTERNAL;
        INSERT INTO notes SELECT g, repeat('x', 3000) FROM generate_series(1, 20) g";
    let mut trio = start(schema, &PGOUTPUT).await;
    stop_decoder(&mut trio).await;
    purge_while_identity_is_dropped(&trio).await;
    trio.run("ALTER TABLE notes REPLICA IDENTITY USING INDEX later").await;
    trio.decoder.restart().await;
    trio.assert_returns("notes").await;
}

const EXCEPTED: &str = "CREATE TABLE intake (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
    CREATE PUBLICATION given FOR ALL TABLES EXCEPT (TABLE intake)";

#[tokio::test]
async fn on_19_a_table_that_is_attached_to_an_excepted_one_for_a_load_is_copied() {
    let trio = start_release(19, &format!("{EVENTS} {METERS} {EXCEPTED}"), &GIVEN).await;
    let load = format!(
        "ALTER TABLE intake ATTACH PARTITION events DEFAULT; {LOAD_EVENTS} ALTER TABLE intake DETACH PARTITION events"
    );
    assert_overridden_load_arrives(trio, &load).await;
}

#[tokio::test]
async fn on_19_a_partition_that_leaves_an_excepted_table_concurrently_loses_no_row() {
    let leaving = "CREATE TABLE leaving PARTITION OF intake FOR VALUES FROM (0) TO (1000)";
    let trio = start_release(19, &format!("{METERS} {EXCEPTED}; {leaving}"), &GIVEN).await;
    trio.run("INSERT INTO intake VALUES (1)").await;
    let report = trio.begin("SELECT FROM intake").await;
    let write_meanwhile = async {
        trio.wait_on_source("inhdetachpending FROM pg_inherits WHERE inhrelid = 'leaving'::regclass").await;
        // This gives a copy that would begin too early the time to end.
        rows_or_refusal(&trio.catch_up(&trio.replica).await, "SELECT count(*) FROM leaving").await.ok();
        trio.run("INSERT INTO leaving VALUES (2)").await;
        sql(&report, "COMMIT").await;
    };
    tokio::join!(trio.run("ALTER TABLE intake DETACH PARTITION leaving CONCURRENTLY"), write_meanwhile);
    assert_right(&trio, "leaving", "INSERT INTO leaving VALUES (3)").await;
}

/// The second switch has nothing to do, and yet counts as the record that names the savepoint's parent.
#[tokio::test]
async fn a_savepoint_that_is_streamed_as_a_transaction_shows_with_its_commit() {
    let mut trio = start(&format!("{ORDERS} {METERS}"), &PGOUTPUT).await;
    let reader = trio.catch_up(&trio.replica).await;
    for (round, is_stopped) in [(1, false), (2, true)] {
        if is_stopped {
            stop_decoder(&mut trio).await;
        }
        let job = trio
            .begin(&format!("SAVEPOINT load; SAVEPOINT step; INSERT INTO meters VALUES (-{round}); RELEASE step"))
            .await;
        let other = trio.postgres.connect().await;
        // Nothing may be logged between the two switches.
        (!is_stopped).then(|| trio.decoder.pause());
        sql(&other, "SELECT pg_switch_wal()").await;
        sql(&job, "SELECT pg_switch_wal()").await;
        (!is_stopped).then(|| trio.decoder.resume());
        sql(&job, &format!("{} COMMIT", many_orders(round * 20_000))).await;
        if is_stopped {
            trio.decoder.restart().await;
        }
        let both = "SELECT (SELECT count(*) FROM meters WHERE id < 0) * 20000, (SELECT count(*) FROM orders)";
        wait_for("the job to show", async || {
            let row = rows_or_refusal(&reader, both).await.ok()?.pop()?;
            let (wanted, held) = row.split_once('|').unwrap();
            assert_eq!(held, wanted, "a part of the job shows");
            (held == (round * 20_000).to_string()).then_some(())
        })
        .await;
    }
}

/// An older transaction stays open, so no snapshot of the standby shows that the savepoint has ended.
#[tokio::test]
async fn behind_a_standby_such_a_savepoint_shows_with_its_commit() {
    let mut primary = Postgres::start_at_least(17, &["wal_level=logical"]).await;
    sql(&primary.connect().await, &format!("{ORDERS} {METERS} CREATE PUBLICATION given FOR TABLE orders, meters"))
        .await;
    let standby = primary.standby().await;
    let source = primary.connect().await;
    let mut decoder = decoder_at(&standby.address, &GIVEN);
    decoder.start();
    wait_for("the copy", async || {
        sql(&source, "SELECT pg_log_standby_snapshot()").await;
        decoder.log().contains("the copy is whole").then_some(())
    })
    .await;
    let replica = Node::replica(&[&decoder], &[]).await;
    let (older, job) = (primary.connect().await, primary.connect().await);
    sql(&older, "BEGIN; SELECT pg_current_xact_id()").await;
    sql(&job, "BEGIN; SAVEPOINT load; SAVEPOINT step; INSERT INTO meters VALUES (0); RELEASE step").await;
    // Nothing may be logged between the two switches.
    decoder.pause();
    sql(&source, "SELECT pg_switch_wal()").await;
    sql(&job, &format!("SELECT pg_switch_wal(); {} COMMIT", many_orders(1))).await;
    decoder.resume();
    let reader = replica.connect().await;
    sql(&reader, "SET statement_timeout = '1s'").await;
    let both = "SELECT (SELECT count(*) FROM meters WHERE id = 0) * 20000, (SELECT count(*) FROM orders)";
    wait_for("the job to show", async || {
        // A copy from a standby waits for all open transactions.
        if decoder.log().contains("came with no commit") {
            sql(&older, "COMMIT; SELECT pg_log_standby_snapshot()").await;
        }
        let row = rows_or_refusal(&reader, both).await.ok()?.pop()?;
        let (wanted, held) = row.split_once('|').unwrap();
        assert_eq!(held, wanted, "a part of the job shows");
        (held == "20000").then_some(())
    })
    .await;
}

#[tokio::test]
async fn such_a_savepoint_is_not_forgotten_when_the_sender_ends_just_past_its_commit() {
    let mut trio = start(&format!("{ORDERS} {METERS} {ADDRESSES}"), &PGOUTPUT).await;
    stop_decoder(&mut trio).await;
    let job = trio.begin("SAVEPOINT load; SAVEPOINT step; INSERT INTO meters VALUES (0); RELEASE step").await;
    trio.run("SELECT pg_switch_wal()").await;
    sql(&job, &format!("SELECT pg_switch_wal(); {} COMMIT", many_orders(1))).await;
    let passed = trio.run("SELECT pg_current_wal_lsn()").await.remove(0);
    trio.run("INSERT INTO meters VALUES (-1)").await;
    // The sender cannot print this row while its type is locked.
    trio.run("INSERT INTO parcels VALUES (2, ('Oak', 'Bern'))").await;
    let obstacle = trio.begin("ALTER TYPE address ADD ATTRIBUTE country text").await;
    trio.decoder.start();
    // Each sender is ended there, until one has started past the job.
    trio.wait_on_source(&format!(
        "CASE WHEN substring(query FROM 'LOGICAL ([0-9A-F/]+)')::pg_lsn >= '{passed}' THEN true
              ELSE pg_terminate_backend(pid) IS NULL END
         FROM pg_stat_activity WHERE backend_type = 'walsender' AND wait_event = 'relation'"
    ))
    .await;
    sql(&obstacle, "ROLLBACK").await;
    trio.assert_returns("orders").await;
}

/// Some job is always open, each rolls back a savepoint, and tables and columns come and go throughout.
#[tokio::test]
async fn endless_migrations_beside_overlapping_jobs_starve_no_table_and_replace_few_senders() {
    let trio = start(
        &format!(
            "{ORDERS} {METERS} {ADDRESSES} CREATE TYPE mood AS ENUM ('m');
        CREATE TABLE moods (id int PRIMARY KEY, mood mood)"
        ),
        &PGOUTPUT,
    )
    .await;
    let work = async {
        let mut job = trio.begin("").await;
        for round in 1.. {
            let batch = format!("INSERT INTO orders SELECT -{round} * 1000 - g, 'x' FROM generate_series(1, 999) g");
            let next = trio.begin(&format!("SAVEPOINT batch; {batch}")).await;
            let (today, expired) = (round + 3, round);
            trio.run(&format!(
                "CREATE TABLE day_{today} (id int PRIMARY KEY); DROP TABLE IF EXISTS day_{expired};
                 ALTER TYPE mood ADD VALUE 'm{round}'; ALTER TABLE meters DROP IF EXISTS n, ADD n int"
            ))
            .await;
            trio.run("CHECKPOINT").await;
            sql(&job, &format!("INSERT INTO moods VALUES ({round}, 'm'); COMMIT")).await;
            sql(&next, "ROLLBACK TO batch").await;
            job = next;
            trio.catch_up(&trio.replica).await;
        }
    };
    let watch = async {
        for number in 0..3 {
            trio.run("SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots").await;
            trio.run(&format!("CREATE TABLE new_{number} (id int PRIMARY KEY); INSERT INTO new_{number} VALUES (1)"))
                .await;
            let reader = trio.catch_up(&trio.replica).await;
            for table in [&format!("new_{number}"), "meters", "moods", "parcels", "orders"] {
                let query = format!("SELECT count(*) FROM {table}");
                wait_for(&query, async || rows_or_refusal(&reader, &query).await.ok()).await;
            }
        }
    };
    tokio::select! {
        () = work => unreachable!(),
        () = watch => {}
    }
    assert!(trio.decoder.log().matches(REPLACED).count() <= 3, "each reconnection may cost one more");
    assert_eq!(trio.decoder.log().matches("moods has been copied").count(), 0);
}

/// Each job writes the table, rolls back a savepoint, and overlaps both the next job and a migration. That goes on until
/// the table has answered twice, so the source is never quiet. Afterwards jobs must be streamed again.
async fn assert_answers_beside_jobs(
    schema: &str,
    table: &str,
    write: impl Fn(u32) -> String,
    migrate: impl Fn(u32) -> String,
) {
    let trio = start(&format!("{ORDERS} {schema}"), &PGOUTPUT).await;
    let (mut earlier, mut round, mut answers) = (None::<Client>, 0, 0);
    let query = format!("SELECT count(*) FROM {table}");
    wait_for("the table to answer", async || {
        round += 1;
        let job = trio.begin(&format!("{}; SAVEPOINT batch; {}", write(round), many_orders(1))).await;
        trio.catch_up(&trio.replica).await;
        trio.run(&migrate(round)).await;
        sql(&job, "ROLLBACK TO batch").await;
        if let Some(earlier) = earlier.replace(job) {
            sql(&earlier, "COMMIT").await;
        }
        let reader = trio.catch_up(&trio.replica).await;
        sql(&reader, "SET statement_timeout = '1s'").await;
        if let Some(count) = rows_or_refusal(&reader, &query).await.ok().filter(|_| round > 2) {
            assert_eq!(count, trio.run(&query).await);
            answers += 1;
        }
        (answers == 2).then_some(())
    })
    .await;
    sql(&earlier.unwrap(), "COMMIT").await;
    wait_for_log(&trio.decoder, "may stream again").await;
    trio.assert_returns(table).await;
    let _job = trio.begin(&many_orders(1)).await;
    trio.wait_for_staging().await;
}

#[tokio::test]
async fn a_table_answers_beside_overlapping_jobs_that_write_it_and_its_repeated_migrations() {
    let moods = "CREATE TYPE mood AS ENUM ('m0', 'calm'); CREATE TABLE moods (id int PRIMARY KEY, mood mood)";
    let write = |round| format!("INSERT INTO moods VALUES ({round}, 'calm')");
    let rename = |round| format!("ALTER TYPE mood RENAME VALUE 'm{}' TO 'm{round}'", round - 1);
    assert_answers_beside_jobs(moods, "moods", write, rename).await;
}

#[tokio::test]
async fn a_table_answers_beside_overlapping_jobs_that_write_each_of_its_new_partitions() {
    let days = "CREATE TABLE days (day int PRIMARY KEY) PARTITION BY LIST (day);
        CREATE TABLE day_1 PARTITION OF days FOR VALUES IN (1)";
    let write = |round| format!("INSERT INTO days VALUES ({round})");
    let attach = |round: u32| {
        let day = round + 1;
        format!(
            "CREATE TABLE day_{day} (day int PRIMARY KEY); ALTER TABLE days ATTACH PARTITION day_{day} FOR VALUES IN ({day})"
        )
    };
    assert_answers_beside_jobs(days, "days", write, attach).await;
}

#[tokio::test]
async fn one_migration_beside_many_jobs_that_roll_back_savepoints_stops_no_streaming() {
    let moods = "CREATE TYPE mood AS ENUM ('m0', 'calm'); CREATE TABLE moods (id int PRIMARY KEY, mood mood)";
    let (trio, mut jobs) = (start(&format!("{ORDERS} {moods}"), &PGOUTPUT).await, Vec::new());
    for id in 1..=3 {
        let batch = format!("INSERT INTO moods VALUES ({id}, 'calm'); SAVEPOINT batch; {}", many_orders(id * 20_000));
        jobs.push(trio.begin(&batch).await);
    }
    trio.catch_up(&trio.replica).await;
    trio.run("ALTER TYPE mood RENAME VALUE 'm0' TO 'm1'").await;
    for job in jobs {
        trio.catch_up(&trio.replica).await;
        sql(&job, "ROLLBACK TO batch; COMMIT").await;
    }
    trio.assert_returns("moods").await;
    assert!(!trio.decoder.log().contains("no open transaction"));
}

/// The stream stands still for each reading that it waits for. A stopped decoder has all these rows in hand at once.
#[tokio::test]
async fn a_job_that_makes_and_loads_partitions_costs_no_reading_of_the_catalog_for_each() {
    const PARTITIONS: usize = 1000;
    let postgres =
        Postgres::start_with(&["wal_level=logical", "max_locks_per_transaction=256", "log_statement=all"]).await;
    let days = "CREATE TABLE days (day int, id int, PRIMARY KEY (day, id)) PARTITION BY LIST (day)";
    sql(&postgres.connect().await, &format!("{METERS} {days}")).await;
    let mut trio = follow_all(postgres, &PGOUTPUT).await;
    stop_decoder(&mut trio).await;
    let create = |day| format!("CREATE TABLE day_{day} PARTITION OF days FOR VALUES IN ({day});");
    let load = format!("INSERT INTO days SELECT g / 30, g FROM generate_series(0, {PARTITIONS} * 30 - 1) g");
    let _job = trio.begin(&format!("{} {load}", String::from_iter((0..PARTITIONS).map(create)))).await;
    trio.run("INSERT INTO meters VALUES (0)").await;
    let readings = |trio: &Trio| trio.postgres.log().matches("EXECUTE fingerprint").count();
    let before = readings(&trio);
    trio.decoder.restart().await;
    trio.assert_same("meters").await;
    let taken = readings(&trio) - before;
    assert!(taken < PARTITIONS, "{taken} readings");
}
