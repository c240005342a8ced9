//! Migrations that look harmless from the catalog before and after. The decoder is paused, so it sees nothing else.

use rustix::process::{Pid, Signal, kill_process};
use tokio_postgres::error::SqlState;

use super::promises::PGOUTPUT;
use super::{ORDERS, Trio, many_orders};
use crate::harness::{assert_mentions, freshet, only_pgoutput, output_of, sql};

const SHIPS: &str = "CREATE TYPE rig AS ENUM ('sloop', 'ketch', 'junk');
    CREATE TABLE ships (id int PRIMARY KEY, rig rig); INSERT INTO ships VALUES (1, 'sloop'), (2, 'ketch');";

/// Each is a transaction of its own. Returns how many copies of the table they have cost.
async fn unseen(trio: &Trio, table: &str, transactions: &[&str]) -> usize {
    trio.assert_returns(table).await;
    let copied = trio.copies_of(table);
    trio.decoder.pause();
    for transaction in transactions {
        trio.run(transaction).await;
    }
    trio.decoder.resume();
    trio.assert_returns(table).await;
    trio.copies_of(table) - copied
}

fn rename(from: &str, to: &str) -> String {
    format!("ALTER TYPE rig RENAME VALUE '{from}' TO '{to}';")
}

fn swap_labels() -> String {
    rename("sloop", "spare") + &rename("ketch", "sloop") + &rename("spare", "ketch")
}

/// In `pg_stat_activity`, the decoder's session that reads the catalog.
pub(super) const POLLER: &str = "query ~ '^(BEGIN; .*EXECUTE fingerprint; COMMIT; |EXECUTE glance)'";

/// Waits until the decoder has read the catalog as it now is.
async fn wait_for_reading(trio: &Trio) {
    for _ in 0..2 {
        let now = &trio.run("SELECT clock_timestamp()").await[0];
        trio.wait_on_source(&format!("query_start > '{now}' FROM pg_stat_activity WHERE {POLLER}")).await;
    }
}

/// One of the source's processes, which stands still until this is dropped.
pub(super) struct Stopped(Pid);

impl Stopped {
    pub async fn new(trio: &Trio, condition: &str) -> Stopped {
        let pid = trio.run(&format!("SELECT pid FROM pg_stat_activity WHERE {condition}")).await;
        let pid = Pid::from_raw(pid[0].parse().unwrap()).unwrap();
        // With the decoder paused it goes to sleep, and so holds no lock.
        trio.decoder.pause();
        let asleep = "wait_event IN ('ClientRead', 'WalSenderWaitForWAL', 'WalSenderWaitForWal', 'WalSenderMain')";
        trio.wait_on_source(&format!("{asleep} FROM pg_stat_activity WHERE pid = {}", pid.as_raw_nonzero())).await;
        kill_process(pid, Signal::STOP).unwrap();
        trio.decoder.resume();
        Stopped(pid)
    }
}

impl Drop for Stopped {
    fn drop(&mut self) {
        let _ = kill_process(self.0, Signal::CONT);
    }
}

#[tokio::test]
async fn a_key_of_all_columns_may_have_been_doubled_while_it_was_dropped() {
    let trio =
        Trio::start("CREATE TABLE links (a int, b int, PRIMARY KEY (a, b)); INSERT INTO links VALUES (1, 1), (2, 2)")
            .await;
    let renumber = "ALTER TABLE links DROP CONSTRAINT links_pkey, REPLICA IDENTITY FULL;
        UPDATE links SET a = a + 1, b = b + 1;
        ALTER TABLE links ADD PRIMARY KEY (a, b), REPLICA IDENTITY DEFAULT";
    unseen(&trio, "links", &[renumber]).await;
}

#[tokio::test]
async fn a_row_keeps_its_label_through_a_chain_of_renames() {
    let _front_end = only_pgoutput();
    let trio = Trio::start(SHIPS).await;
    let launch = |id: u32, rig: &str| format!("INSERT INTO ships VALUES ({id}, '{rig}')");
    let add = |rig: &str| format!("ALTER TYPE rig ADD VALUE '{rig}';");
    let passed_on_and_away = [
        rename("sloop", "spare") + &rename("ketch", "sloop"),
        launch(3, "sloop"),
        rename("sloop", "a") + &rename("spare", "b"),
    ];
    let among_new_labels = [add("brig"), launch(4, "brig"), rename("brig", "c") + &add("brig")];
    let held_for_a_while = [rename("junk", "yawl"), launch(5, "yawl"), rename("yawl", "d") + &add("yawl")];
    let borrowed = [rename("a", "e") + &add("a"), launch(6, "a"), rename("a", "f")];
    for history in [passed_on_and_away, among_new_labels, held_for_a_while, borrowed] {
        unseen(&trio, "ships", &history.each_ref().map(String::as_str)).await;
    }

    // The row comes only after the decoder has passed the renames.
    trio.decoder.pause();
    trio.run(&add("cutter")).await;
    let writer = trio.begin(&launch(7, "cutter")).await;
    trio.run(&(rename("cutter", "g") + &add("cutter"))).await;
    trio.decoder.resume();
    trio.assert_returns("ships").await;
    sql(&writer, "COMMIT").await;
    trio.assert_returns("ships").await;
}

#[tokio::test]
async fn new_labels_and_new_enums_cost_no_copy_where_no_name_can_have_passed() {
    let trio = Trio::start(SHIPS).await;
    let add = "ALTER TYPE rig ADD VALUE 'brig'; ALTER TYPE rig ADD VALUE 'yawl'";
    assert_eq!(unseen(&trio, "ships", &[add, "UPDATE ships SET rig = 'junk'"]).await, 0);
    assert_eq!(unseen(&trio, "ships", &["UPDATE ships SET rig = 'brig'"]).await, 0);
    let column = "CREATE TYPE state AS ENUM ('afloat', 'sunk'); ALTER TABLE ships ADD state state DEFAULT 'afloat'";
    assert_eq!(unseen(&trio, "ships", &[column, "UPDATE ships SET state = 'sunk' WHERE id = 1"]).await, 0);
}

#[tokio::test]
async fn a_new_column_may_have_been_filled_before_its_type_was_altered() {
    let trio = Trio::start(&format!("{SHIPS} {ORDERS} INSERT INTO orders VALUES (1)")).await;
    let size =
        "CREATE TYPE size AS (long int, wide int); ALTER TABLE orders ADD size size; UPDATE orders SET size = '(1,2)'";
    unseen(&trio, "orders", &[size, "ALTER TYPE size DROP ATTRIBUTE long"]).await;
    unseen(&trio, "orders", &["ALTER TABLE orders ADD rig rig; UPDATE orders SET rig = 'sloop'", &swap_labels()]).await;
}

/// When there is no room left between two labels, one statement writes them all, as `CREATE TYPE` does.
#[tokio::test]
async fn labels_that_have_been_renumbered_may_have_been_renamed_before() {
    let trio = Trio::start(&format!("{SHIPS} {ORDERS} INSERT INTO orders VALUES (1)")).await;
    let crowd: String = (0..30).map(|n| format!("ALTER TYPE rig ADD VALUE 'rig {n}' AFTER 'ketch';")).collect();
    let fill = "ALTER TABLE orders ADD rig rig; UPDATE orders SET rig = 'sloop'";
    unseen(&trio, "orders", &[fill, &swap_labels(), &crowd]).await;
}

/// Its copy does not wait for that writer.
#[tokio::test]
async fn a_new_partition_may_have_an_open_writer_from_before_a_swap_of_labels() {
    let _front_end = only_pgoutput();
    let trio =
        Trio::start(&format!("{SHIPS} CREATE TABLE fleet (LIKE ships INCLUDING ALL) PARTITION BY RANGE (id)")).await;
    trio.assert_returns("fleet").await;
    trio.decoder.pause();
    trio.run("CREATE TABLE fleet_0 PARTITION OF fleet DEFAULT").await;
    let writer = trio.begin("INSERT INTO fleet VALUES (1, 'sloop')").await;
    trio.run(&swap_labels()).await;
    trio.decoder.resume();
    trio.assert_returns("fleet").await;
    sql(&writer, "COMMIT").await;
    trio.assert_returns("fleet").await;
}

#[tokio::test]
async fn an_array_keeps_its_labels_when_the_stream_lags_behind_the_readings() {
    let _front_end = only_pgoutput();
    let trio = Trio::start(&format!("{SHIPS} CREATE TABLE yards (id int PRIMARY KEY, rigs rig[])")).await;
    trio.assert_returns("yards").await;
    let sender = Stopped::new(&trio, "pid IN (SELECT active_pid FROM pg_replication_slots)").await;
    let insert = "INSERT INTO yards VALUES (1, '{yawl}');";
    trio.run(&(rename("sloop", "yawl") + insert + &rename("yawl", "brig"))).await;
    wait_for_reading(&trio).await;
    trio.run(&rename("ketch", "yawl")).await;
    wait_for_reading(&trio).await;
    drop(sender);
    trio.assert_returns("yards").await;
}

/// The source prints a label under its present name, whatever the query's snapshot.
#[tokio::test]
async fn a_copy_may_have_read_its_rows_while_two_labels_had_each_others_names() {
    let _front_end = only_pgoutput();
    let trio = Trio::start(SHIPS).await;
    trio.assert_returns("ships").await;
    let obstacle = trio.begin("ALTER INDEX ships_pkey SET TABLESPACE pg_default").await;
    output_of(freshet().args(["source", "recopy", "ships", &trio.decoder.http_address]));
    let is_copying = "EXISTS (SELECT FROM pg_stat_activity WHERE query LIKE '%SAVEPOINT unlocked')";
    trio.wait_on_source(is_copying).await;
    wait_for_reading(&trio).await;
    wait_for_reading(&trio).await;

    let poller = Stopped::new(&trio, POLLER).await;
    trio.run(&swap_labels()).await;
    sql(&obstacle, "ROLLBACK").await;
    trio.wait_on_source(&format!("NOT {is_copying}")).await;
    trio.run(&(rename("sloop", "a") + &rename("ketch", "b"))).await;
    drop(poller);
    trio.assert_returns("ships").await;
}

#[tokio::test]
async fn long_defaults_do_not_swell_a_tables_definition() {
    let trio = Trio::start(&format!("{ORDERS} INSERT INTO orders VALUES (1)")).await;
    let add = "DO $$ BEGIN FOR n IN 1..30 LOOP
        EXECUTE format('ALTER TABLE orders ADD c%s text DEFAULT %L', n, repeat('x', 600000));
    END LOOP; END $$";
    trio.run(add).await;
    assert_mentions(&trio.wait_until_set_aside("orders").await, &["one row takes"]);
    trio.run("DELETE FROM orders").await;
    trio.assert_returns("orders").await;
}

/// Meanwhile the name `live.rates` stood for the other table, and the commits of that time must not show beside this one.
#[tokio::test]
async fn schemas_that_swap_their_names_and_swap_back_show_no_state_that_the_source_did_not_have() {
    let trio = Trio::start(&format!(
        "{ORDERS} CREATE SCHEMA live; CREATE TABLE live.rates (id int PRIMARY KEY); INSERT INTO live.rates VALUES (1);
         CREATE SCHEMA next; CREATE TABLE next.rates (id int PRIMARY KEY)"
    ))
    .await;
    let swap =
        "ALTER SCHEMA live RENAME TO spare; ALTER SCHEMA next RENAME TO live; ALTER SCHEMA spare RENAME TO next;";
    let (replica, source) = (trio.catch_up(&trio.replica).await, trio.postgres.connect().await);
    trio.decoder.pause();
    sql(&source, &format!("{swap} INSERT INTO orders VALUES (0)")).await;
    for batch in 0..10 {
        sql(&source, &many_orders(1 + batch * 20000)).await;
    }
    sql(&source, &format!("{swap} DELETE FROM orders WHERE id = 0; INSERT INTO orders VALUES (-1)")).await;
    trio.decoder.resume();
    loop {
        match replica
            .query_one("SELECT (SELECT min(id) FROM orders WHERE id <= 0), count(*) FROM live.rates", &[])
            .await
        {
            Ok(row) => match (row.get::<_, Option<i32>>(0), row.get::<_, i64>(1)) {
                (None, 1) | (Some(0), 0) => {}
                shown => break assert_eq!(shown, (Some(-1), 1)),
            },
            Err(error) => assert_eq!(error.code(), Some(&SqlState::OBJECT_IN_USE), "{error:?}"),
        }
    }
}

/// Before 18, the sender fails at that update whenever it comes to it.
#[tokio::test]
async fn a_publication_that_had_another_name_for_a_while_does_not_stop_the_stream_for_good() {
    let trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    let name = trio.publication().await;
    let away = format!(r#"ALTER PUBLICATION "{name}" RENAME TO other"#);
    let back = format!(r#"ALTER PUBLICATION other RENAME TO "{name}""#);
    unseen(&trio, "orders", &[&away, "INSERT INTO orders VALUES (1)", &back]).await;
}

/// After a rename of the table that it names, the row would come under another key.
#[tokio::test]
async fn a_table_whose_rows_are_known_by_a_regclass_is_set_aside() {
    let trio = Trio::start(&format!(
        "{ORDERS} CREATE TABLE quotas (id int NOT NULL, subject regclass PRIMARY KEY); INSERT INTO quotas VALUES (1, 'orders');
         CREATE TABLE audit (subjects regclass[]); ALTER TABLE audit REPLICA IDENTITY FULL"
    ))
    .await;
    for table in ["quotas", "audit"] {
        assert_mentions(&trio.wait_until_set_aside(table).await, &["regclass", "primary key"]);
    }
    trio.run("ALTER TABLE quotas DROP CONSTRAINT quotas_pkey, ADD PRIMARY KEY (id)").await;
    trio.assert_returns("(SELECT id FROM quotas) AS quotas").await;
}

/// Its commit is in the WAL, and the replica is past that, long before any reading can see it.
#[tokio::test]
async fn a_client_reads_its_own_migration_although_that_was_slow_to_show() {
    let _front_end = only_pgoutput();
    let trio = Trio::start(ORDERS).await;
    let replica = trio.catch_up(&trio.replica).await;
    trio.run("ALTER SYSTEM SET synchronous_standby_names = 'absent'").await;
    trio.run("SELECT pg_reload_conf()").await;
    // Commits wait only once the checkpointer has taken the setting in.
    trio.wait_on_source("current_setting('synchronous_standby_names') = 'absent'").await;
    trio.run("CHECKPOINT").await;

    let (_, poller) = tokio::join!(trio.run("ALTER TABLE orders RENAME TO sales"), async {
        trio.wait_on_source("EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')").await;
        wait_for_reading(&trio).await;
        let end = &trio.run("SELECT pg_current_wal_lsn()").await[0];
        sql(&replica, &format!("WAIT FOR LSN '{end}'")).await;
        let poller = Stopped::new(&trio, POLLER).await;
        trio.run("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'").await;
        poller
    });
    let end = &trio.run("SELECT pg_current_wal_lsn()").await[0];
    assert_eq!(sql(&replica, &format!("SELECT wait_for_lsn('{end}', '500ms')")).await, ["timeout"]);
    let early = trio.replica.connect().await;
    sql(&early, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM orders").await;
    drop(poller);
    sql(&replica, &format!("WAIT FOR LSN '{end}'")).await;
    assert_eq!(sql(&replica, "SELECT count(*) FROM sales").await, ["0"]);

    // This snapshot may be at the very position, but it lacks the migration.
    let error = early.simple_query(&format!("SELECT wait_for_lsn('{end}', '0')")).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE));
}

#[tokio::test]
async fn waiting_cannot_move_a_snapshot_that_is_held() {
    let trio = Trio::start(ORDERS).await;
    let replica = trio.catch_up(&trio.replica).await;
    sql(&replica, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM orders").await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    let end = &trio.run("SELECT pg_current_wal_lsn()").await[0];
    let error = replica.simple_query(&format!("SELECT wait_for_lsn('{end}', '0')")).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE));
}

#[tokio::test]
async fn a_table_that_came_and_went_unseen_is_not_said_to_have_been_missing() {
    let _front_end = only_pgoutput();
    let trio = Trio::start(&format!("{ORDERS} CREATE TABLE clock (tick int PRIMARY KEY)")).await;
    trio.assert_returns("clock").await;
    trio.decoder.pause();
    trio.run("CREATE TABLE brief (id int PRIMARY KEY); INSERT INTO clock VALUES (1)").await;
    // Long enough for the decoder to have been away, and for a replica to be caught in between.
    for _ in 0..20 {
        trio.run(
            "INSERT INTO orders SELECT g FROM generate_series(1, 5000) g; DELETE FROM orders; SELECT pg_sleep(0.1)",
        )
        .await;
    }
    trio.run("DROP TABLE brief; INSERT INTO clock VALUES (2)").await;
    trio.decoder.resume();

    let client = trio.replica.connect().await;
    loop {
        let ticks = sql(&client, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM clock").await;
        let error = client.simple_query("SELECT * FROM brief").await.unwrap_err();
        sql(&client, "ROLLBACK").await;
        if error.code() == Some(&SqlState::UNDEFINED_TABLE) {
            assert_ne!(ticks, ["1"], "the source had the table then");
            if ticks == ["2"] {
                break;
            }
        }
    }
}
