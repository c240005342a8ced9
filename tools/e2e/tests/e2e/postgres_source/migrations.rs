//! Ordinary migrations, while the table is being written. Each says how many copies of it that may cost.

use std::cell::Cell;

use tokio_postgres::error::SqlState;

use super::{ORDERS, Trio, many_orders, reads_wal};
use crate::harness::sql;

const SHIPS: &str = "CREATE TYPE rig AS ENUM ('sloop', 'ketch');
    CREATE TABLE ships (id int PRIMARY KEY, calls int, name varchar(12), tons numeric(8, 1), rig rig);
    INSERT INTO ships SELECT g, 0, 'ship ' || g, g, 'ketch' FROM generate_series(1, 300) g;";

/// Runs each migration in turn, beside a client that keeps updating `ships`.
async fn migrate(migrations: &[(&str, usize)]) {
    let trio = Trio::start(&format!("{SHIPS} {ORDERS} INSERT INTO orders VALUES (1)")).await;
    let writer = trio.postgres.connect().await;
    for &(migration, copies) in migrations {
        let (copied, is_done) = (trio.copies_of("ships"), Cell::new(false));
        let write = async {
            for id in (1..=20).cycle().take_while(|_| !is_done.get()) {
                sql(&writer, &format!("UPDATE ships SET calls = calls + 1 WHERE id = {id}")).await;
            }
        };
        tokio::join!(write, async {
            trio.run(migration).await;
            trio.catch_up(&trio.replica).await;
            is_done.set(true);
        });
        trio.assert_returns("ships").await;
        // The WAL proves other things than pgoutput does: see `wal::catalog`.
        if !reads_wal() {
            assert_eq!(trio.copies_of("ships") - copied, copies, "{migration}");
        }
    }
    assert_eq!((trio.copies().await, trio.copies_of("orders")), (1, 0));
}

#[tokio::test]
async fn what_the_catalog_proves_costs_no_copy() {
    let migrations = [
        "ALTER TABLE ships ADD flag text NOT NULL DEFAULT 'none'",
        "ALTER TABLE ships ALTER flag DROP NOT NULL, ALTER flag SET DEFAULT 'other'",
        "UPDATE ships SET flag = NULL WHERE id = 100",
        "VACUUM FULL ships",
        "ALTER TABLE ships ADD built date; UPDATE ships SET built = date '1900-01-01' + id",
        "ALTER TABLE ships RENAME name TO called",
        "ALTER TABLE ships RENAME called TO spare; ALTER TABLE ships RENAME flag TO called",
        "ALTER TABLE ships ALTER spare TYPE varchar(99), ALTER tons TYPE numeric(12, 1)",
        "ALTER TABLE ships ALTER spare TYPE text",
        "ALTER TABLE ships DROP tons",
        "ALTER TABLE ships ADD CHECK (calls >= 0), ADD FOREIGN KEY (id) REFERENCES ships",
        "CREATE UNIQUE INDEX CONCURRENTLY new_key ON ships (id)",
        "ALTER TABLE ships DROP CONSTRAINT ships_pkey CASCADE, ADD PRIMARY KEY USING INDEX new_key",
        "ALTER TABLE ships REPLICA IDENTITY FULL",
        "ALTER TYPE rig ADD VALUE 'brig' BEFORE 'sloop'",
        "UPDATE ships SET rig = 'brig' WHERE id = 200",
        "TRUNCATE ships; INSERT INTO ships (id, calls) SELECT g, 0 FROM generate_series(1, 30000) g",
    ];
    migrate(&migrations.map(|migration| (migration, 0))).await;
}

#[tokio::test]
async fn what_it_cannot_prove_costs_a_copy_of_that_table() {
    let migrations = [
        "ALTER TABLE ships ADD luck float8 DEFAULT random()",
        "ALTER TABLE ships ALTER tons TYPE numeric(8, 1) USING tons * 2",
        "ALTER TABLE ships ALTER id TYPE bigint",
        "ALTER TABLE ships DROP CONSTRAINT ships_pkey, ADD PRIMARY KEY (name, id)",
    ];
    migrate(&migrations.map(|migration| (migration, 1))).await;
}

#[tokio::test]
async fn a_job_that_adds_a_column_fills_it_and_drops_the_old_one_is_staged_while_it_is_open() {
    let trio = Trio::start(&format!("{ORDERS} {}", many_orders(0))).await;
    let job = trio.begin("ALTER TABLE orders ADD size int DEFAULT 0; UPDATE orders SET size = length(note) + id").await;
    trio.wait_for_staging().await;
    assert_eq!(trio.read("SELECT * FROM orders WHERE id = 1").await, ["1|c4ca4238a0b923820dcc509a6f75849b"]);
    sql(&job, "ALTER TABLE orders DROP note; ALTER TABLE orders RENAME size TO note; COMMIT").await;
    trio.assert_same("orders").await;
    assert_eq!((trio.copies().await, trio.copies_of("orders")), (1, 0));
}

/// The decoder sees only the last schema, and rows that were written under several others.
#[tokio::test]
async fn migrations_that_pass_while_the_decoder_is_down_leave_the_right_rows() {
    let mut trio =
        Trio::start("CREATE TABLE pairs (id int PRIMARY KEY, a int, b int); INSERT INTO pairs VALUES (0, 1, 2)").await;
    let histories: [&[&str]; 5] = [
        &["ADD c int DEFAULT 3", "RENAME a TO z", "RENAME b TO a", "RENAME z TO b"],
        &["DROP c", "ADD c int DEFAULT 4", "RENAME c TO d"],
        &["RENAME d TO e", "DROP e", "ADD e int"],
        &["ADD f int DEFAULT 5", "DROP f", "ADD f int DEFAULT 6"],
        &["DROP a", "DROP e"],
    ];
    let mut id = 0;
    for history in histories {
        trio.decoder.kill();
        for change in history {
            id += 1;
            trio.run(&format!("ALTER TABLE pairs {change}")).await;
            trio.run(&format!("INSERT INTO pairs VALUES ({id}, {id} + 100)")).await;
        }
        trio.decoder.restart().await;
        trio.assert_returns("pairs").await;
    }
}

#[tokio::test]
async fn tables_that_are_built_and_swapped_in_never_show_a_state_that_the_source_did_not_have() {
    let build = |day: u32| {
        format!(
            "CREATE TABLE next (id int PRIMARY KEY, day int); INSERT INTO next SELECT g, {day} FROM generate_series(1, 2000) g;"
        )
    };
    let calendar = "CREATE TABLE calendar (id int PRIMARY KEY, day int); INSERT INTO calendar VALUES (1, 0);";
    let trio = Trio::start(&format!("{calendar} {} ALTER TABLE next RENAME TO rates", build(0))).await;
    let (replica, is_done) = (trio.replica.connect().await, Cell::new(false));
    let read = async {
        while !is_done.get() {
            let query = "SELECT count(*) FROM rates WHERE day = (SELECT day FROM calendar)";
            match replica.query_one(query, &[]).await {
                Ok(row) => assert_eq!(row.get::<_, i64>(0), 2000),
                Err(error) => assert_eq!(error.code(), Some(&SqlState::OBJECT_IN_USE), "{error:?}"),
            }
        }
    };
    tokio::join!(read, async {
        for day in 1..=6 {
            let swap = format!("DROP TABLE rates; ALTER TABLE next RENAME TO rates; UPDATE calendar SET day = {day}");
            // Every other day it is built beforehand.
            if day % 2 == 0 {
                trio.run(&build(day)).await;
                trio.assert_returns("next").await;
            }
            trio.run(&if day % 2 == 0 { swap } else { format!("{} {swap}", build(day)) }).await;
            trio.assert_returns("rates").await;
        }
        is_done.set(true);
    });
    // The physical WAL has all the rows of a new table.
    assert_eq!(trio.copies_of("rates"), if super::reads_wal() { 0 } else { 3 });
}

#[tokio::test]
async fn rows_that_were_loaded_while_a_table_was_unlogged_are_copied() {
    let schema = format!("{ORDERS} CREATE PUBLICATION everything FOR ALL TABLES");
    let trio = Trio::start_with(&schema, &["--publication", "everything"]).await;
    for start in ["", "TRUNCATE orders;"] {
        let load = "INSERT INTO orders SELECT count(*) + 1 FROM orders";
        trio.run(&format!("{start} ALTER TABLE orders SET UNLOGGED; {load}; ALTER TABLE orders SET LOGGED")).await;
        trio.assert_returns("orders").await;
    }
}

#[tokio::test]
async fn a_renamed_label_changes_the_rows_and_keys_that_have_it() {
    let trio = Trio::start(&format!(
        "{SHIPS} CREATE TABLE fleets (rig rig PRIMARY KEY, escorts rig[]);
         INSERT INTO fleets VALUES ('sloop', '{{ketch}}'), ('ketch', '{{sloop}}')"
    ))
    .await;
    trio.run("ALTER TYPE rig RENAME VALUE 'ketch' TO 'yawl'").await;
    trio.assert_returns("ships").await;
    trio.run("DELETE FROM fleets WHERE rig = 'yawl'").await;
    trio.assert_returns("fleets").await;

    let rename = |from: &str, to: &str| format!("ALTER TYPE rig RENAME VALUE '{from}' TO '{to}';");
    let [away, across, back] = [rename("yawl", "spare"), rename("sloop", "yawl"), rename("spare", "sloop")];
    trio.run(&format!("{away} {across} UPDATE ships SET rig = 'yawl' WHERE id = 1; {back}")).await;
    trio.assert_returns("ships").await;
    trio.assert_returns("fleets").await;
}

/// The source sends a row with the name that its label had when the row was written.
#[tokio::test]
async fn a_row_keeps_its_label_though_the_name_passes_to_another_before_it_commits() {
    let trio = Trio::start(SHIPS).await;
    let writer = trio.begin("UPDATE ships SET rig = 'sloop' WHERE id = 1").await;
    for change in ["RENAME VALUE 'sloop' TO 'cutter'", "ADD VALUE 'sloop'"] {
        trio.run(&format!("ALTER TYPE rig {change}")).await;
        trio.catch_up(&trio.replica).await;
    }
    sql(&writer, "COMMIT").await;
    trio.assert_returns("ships").await;
}

#[tokio::test]
async fn a_job_may_use_a_label_that_was_added_while_it_ran() {
    let trio = Trio::start(SHIPS).await;
    let launch = |first: u32, rig| {
        format!("INSERT INTO ships (id, rig) SELECT g, '{rig}' FROM generate_series({first}, {first} + 20000) g")
    };
    let job = trio.begin(&launch(1000, "ketch")).await;
    trio.wait_for_staging().await;
    trio.decoder.pause();
    trio.run("ALTER TYPE rig ADD VALUE 'brig'").await;
    sql(&job, &launch(100_000, "brig")).await;
    trio.decoder.resume();
    sql(&job, "COMMIT").await;
    trio.assert_returns("ships").await;
    assert_eq!(trio.copies_of("ships"), 0);
}
