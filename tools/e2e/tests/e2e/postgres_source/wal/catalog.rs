//! The WAL names files, and the catalog is read only now and then. What that leaves unproved has one table copied.

use super::super::{ORDERS, Trio, many_orders};
use crate::harness::sql;

const BYSTANDER: &str = "CREATE TABLE bystander (id int PRIMARY KEY);";

#[tokio::test]
async fn rows_in_a_file_that_no_reading_saw_are_not_lost() {
    let mut trio = Trio::reading_wal(&format!("{ORDERS} {BYSTANDER} CREATE TABLE lines (id int PRIMARY KEY)")).await;
    trio.create_tablespace().await;
    let both = format!("TRUNCATE lines, orders; INSERT INTO lines VALUES (1); {}", many_orders(100));
    let mut rewrites = vec![
        vec![both.as_str()],
        vec!["TRUNCATE orders", "VACUUM FULL pg_class", "TRUNCATE orders"],
        vec!["VACUUM FULL orders", "VACUUM FULL orders"],
        vec!["ALTER TABLE orders ALTER id TYPE bigint", "ALTER TABLE orders ALTER id TYPE int USING id + 1000"],
        vec!["ALTER TABLE orders SET UNLOGGED", "ALTER TABLE orders SET LOGGED"],
        vec!["ALTER TABLE orders SET TABLESPACE cold"],
    ];
    if trio.run("SELECT current_setting('server_version_num')::int >= 190000").await == ["t"] {
        rewrites.push(vec!["REPACK (CONCURRENTLY) orders"]);
    }
    let write = "WITH next AS (INSERT INTO bystander SELECT count(*) FROM bystander RETURNING id)
                 INSERT INTO orders SELECT -id, 'between' FROM next";
    for statements in rewrites {
        trio.run_unseen(&statements.into_iter().flat_map(|statement| [statement, write]).collect::<Vec<_>>()).await;
        trio.assert_returns("orders").await;
        trio.run(write).await;
        trio.assert_same("orders").await;
    }
    trio.assert_returns("lines").await;
    trio.assert_streamed("bystander").await;
}

#[tokio::test]
async fn a_new_table_needs_no_copy_unless_its_key_came_after_its_rows_were_changed() {
    let mut trio = Trio::reading_wal(ORDERS).await;
    trio.run(
        "CREATE TABLE made AS SELECT g AS id FROM generate_series(1, 50) g; ALTER TABLE made ADD PRIMARY KEY (id)",
    )
    .await;
    trio.run("UPDATE made SET id = -id").await;
    trio.assert_streamed("made").await;

    let doubled = |name| {
        let create = format!("CREATE TABLE {name} (id int); ALTER TABLE {name} REPLICA IDENTITY FULL;");
        let fill = format!("INSERT INTO {name} VALUES (1), (1); DELETE FROM {name} WHERE ctid = '(0,1)';");
        [create, fill, format!("ALTER TABLE {name} ADD PRIMARY KEY (id);")]
    };
    trio.run(&doubled("at_once").concat()).await;
    trio.run_unseen(&doubled("in_steps").each_ref().map(String::as_str)).await;
    trio.run("CREATE TABLE next (LIKE made INCLUDING ALL); INSERT INTO next VALUES (7); DROP TABLE made; ALTER TABLE next RENAME TO made").await;
    for table in ["at_once", "in_steps", "made"] {
        trio.assert_returns(table).await;
    }
}

#[tokio::test]
async fn most_changes_of_schema_and_all_that_are_rolled_back_need_no_copy() {
    let mut trio = Trio::reading_wal(&format!("CREATE TYPE mood AS ENUM ('low'); {ORDERS} {}", many_orders(0))).await;
    let undone = format!("TRUNCATE orders; ALTER TABLE orders ADD n int DEFAULT 1; {}", many_orders(50_000));
    trio.run(&format!("BEGIN; SAVEPOINT a; {undone} ROLLBACK TO a; UPDATE orders SET note = 'kept'; COMMIT")).await;
    trio.assert_streamed("orders").await;
    trio.run_unseen(&[
        "UPDATE orders SET note = 'before' WHERE id % 2 = 0",
        "ALTER TABLE orders ADD mood mood DEFAULT 'low', ADD body text; INSERT INTO orders VALUES (-1, '', 'low', 'b')",
        "UPDATE orders SET body = 'after' WHERE id % 3 = 0",
        "ALTER TYPE mood ADD VALUE 'high'",
        "UPDATE orders SET mood = 'high' WHERE id % 5 = 0",
    ])
    .await;
    trio.assert_streamed("orders").await;
    trio.run_each(&["VACUUM FULL pg_class", "ALTER TABLE orders DROP note", "DELETE FROM orders WHERE id % 7 = 0"])
        .await;
    trio.assert_streamed("orders").await;
}

#[tokio::test]
async fn a_job_that_adds_a_column_and_fills_it_has_its_table_copied() {
    let trio = Trio::reading_wal(&format!("{ORDERS} {BYSTANDER} {}", many_orders(0))).await;
    let job =
        trio.begin("ALTER TABLE orders ADD n int; UPDATE orders SET n = id; INSERT INTO bystander VALUES (1)").await;
    assert_eq!(trio.read("SELECT count(*) FROM orders").await, ["20000"]);
    sql(&job, "COMMIT").await;
    trio.assert_returns("orders").await;
    trio.assert_streamed("bystander").await;
}

/// No publication makes such an update fail, and its record looks like that of any other.
#[tokio::test]
async fn a_key_that_changes_while_it_is_not_logged_leaves_no_old_row() {
    let mut trio = Trio::reading_wal(
        "CREATE TABLE items (id int PRIMARY KEY, code int NOT NULL UNIQUE); INSERT INTO items VALUES (1, 1), (2, 2)",
    )
    .await;
    let identity = |how| format!("ALTER TABLE items REPLICA IDENTITY {how};");
    let [nothing, default, by_id, by_code] =
        ["NOTHING", "DEFAULT", "USING INDEX items_pkey", "USING INDEX items_code_key"].map(identity);
    let rekey = "UPDATE items SET id = id + 10;";
    for statements in [
        &[&nothing, rekey, &default][..],
        &[&format!("{nothing} {rekey} {default}")],
        &[&nothing, "DELETE FROM items WHERE code = 2", &default],
        &[&by_id],
        &[&by_code, rekey, &by_id],
    ] {
        trio.run_unseen(statements).await;
        trio.assert_returns("items").await;
    }
    trio.run_each(&["ALTER TABLE items DROP CONSTRAINT items_pkey, REPLICA IDENTITY DEFAULT", rekey]).await;
    trio.assert_returns("items").await;
}

#[tokio::test]
async fn what_was_written_at_a_lower_wal_level_is_copied() {
    let mut trio = Trio::reading_wal(&format!("{ORDERS} {BYSTANDER} INSERT INTO orders VALUES (1), (2)")).await;
    trio.postgres.restart_with("wal_level=replica").await;
    trio.run("UPDATE orders SET id = 3 WHERE id = 1; DELETE FROM orders WHERE id = 2").await;
    trio.decoder.wait_until("says why it waits", |status| status.cause.iter().any(|it| it.contains("wal_level"))).await;
    trio.postgres.restart_with("wal_level=logical").await;
    trio.run("INSERT INTO bystander VALUES (1)").await;
    trio.assert_returns("orders").await;
    trio.assert_streamed("bystander").await;
}

#[tokio::test]
async fn a_truncation_needs_no_copy_unless_its_own_rows_have_gone_by_or_are_emptied_again() {
    let trio = Trio::reading_wal(&format!("{ORDERS} {BYSTANDER} {}", many_orders(0))).await;
    for truncation in [
        "UPDATE orders SET note = ''; TRUNCATE bystander, orders; INSERT INTO orders VALUES (1, repeat('x', 9000))",
        "BEGIN; TRUNCATE orders; INSERT INTO orders VALUES (2); SAVEPOINT a; TRUNCATE orders; ROLLBACK TO a; COMMIT",
    ] {
        trio.run_each(&[truncation, "INSERT INTO orders VALUES (3)"]).await;
        trio.assert_streamed("orders").await;
    }
    for truncation in [
        "TRUNCATE orders; INSERT INTO orders VALUES (4); TRUNCATE orders; INSERT INTO orders VALUES (5)",
        "TRUNCATE orders; INSERT INTO orders VALUES (6); CLUSTER orders USING orders_pkey",
        &format!("TRUNCATE orders; {}", many_orders(0)),
    ] {
        trio.run(truncation).await;
        trio.assert_returns("orders").await;
    }
    trio.assert_streamed("bystander").await;
}
