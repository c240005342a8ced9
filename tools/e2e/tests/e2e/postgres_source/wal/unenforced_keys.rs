//! The source holds several rows under one primary key, although its catalog says that it cannot.

use super::super::{ORDERS, Trio, source_with};
use crate::harness::{Shows, expect_failure, sql, wait_for};
use crate::verify::verify_nodes;

const SWITCH_OFF: &str = "UPDATE pg_index SET indisready = false WHERE indrelid = 'orders'::regclass";
const SWITCH_ON: &str = "UPDATE pg_index SET indisready = true WHERE indrelid = 'orders'::regclass";
const LOAD: &str = "INSERT INTO orders VALUES (1, 'new')";
const MEND: &str = "DELETE FROM orders WHERE note = 'old'";

async fn trio_with_an_order() -> Trio {
    let trio = Trio::following(&format!("{ORDERS} INSERT INTO orders VALUES (1, 'old')")).await;
    trio.assert_returns("orders").await;
    trio
}

/// A trio with an order, and with `more` in its schema.
async fn with_pgoutput(more: &str) -> Trio {
    let schema = format!("{ORDERS} INSERT INTO orders VALUES (1, 'old'); {more}");
    let trio = Trio::start_with(&schema, &["--read", "pgoutput"]).await;
    trio.assert_returns("orders").await;
    trio
}

/// Waits for the table's copy, and compares its size. Unlike an ordered query, this uses no index.
async fn assert_has_all_rows(trio: &Trio, table: &str) {
    let (replica, query) = (trio.catch_up(&trio.replica).await, format!("TABLE {table}"));
    wait_for("the copy", async || replica.simple_query(&query).await.ok()).await;
    assert_eq!(trio.read(&query).await.len(), trio.run(&query).await.len(), "the number of rows");
}

#[tokio::test]
async fn an_index_is_switched_off_and_on_between_two_readings() {
    let mut trio = trio_with_an_order().await;
    trio.run_unseen(&[SWITCH_OFF, LOAD, MEND, SWITCH_ON, "REINDEX TABLE orders"]).await;
    trio.assert_returns("orders").await;
    let reload = format!("TRUNCATE orders; INSERT INTO orders VALUES (1, 'old'); {SWITCH_OFF}; {LOAD}; {SWITCH_ON}");
    let reload = format!("{reload}; {MEND}; REINDEX TABLE orders");
    trio.wait_for_hand_overs(2).await;
    trio.run(&reload).await;
    trio.assert_returns("orders").await;
    trio.run_unseen(&[&reload]).await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn an_index_that_was_off_unseen_is_no_key_until_it_is_rebuilt() {
    let mut trio = trio_with_an_order().await;
    // The index lacks the first of these rows, and so lets its key in again. No query here may use it.
    let (insert, query) = ("INSERT INTO orders VALUES (2, 'new')", "SELECT * FROM orders ORDER BY note");
    for statements in [&[SWITCH_OFF, insert, SWITCH_ON][..], &[insert]] {
        trio.run_unseen(statements).await;
        let replica = trio.catch_up(&trio.replica).await;
        wait_for("the copy", async || replica.simple_query(query).await.ok()).await;
        assert_eq!(trio.read(query).await, trio.run(query).await);
    }
}

#[tokio::test]
async fn with_pgoutput_a_table_is_set_aside_until_its_index_is_rebuilt() {
    let schema = format!("{ORDERS} INSERT INTO orders VALUES (1, 'old')");
    let mut trio = Trio::start_with(&schema, &["--read", "pgoutput"]).await;
    trio.assert_returns("orders").await;
    trio.run_unseen(&[SWITCH_OFF, LOAD, SWITCH_ON]).await;
    assert!(trio.wait_until_set_aside("orders").await.contains("REINDEX INDEX public.orders_pkey"));
    trio.run_each(&[MEND, "REINDEX INDEX public.orders_pkey"]).await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn ordinary_upkeep_of_a_key_costs_no_copy() {
    // The update leaves a chain that has the new index marked with `indcheckxmin`, which REINDEX clears.
    let mut trio = Trio::start(
        "CREATE TABLE orders (id int, note text); INSERT INTO orders VALUES (0); UPDATE orders SET id = 1;
         ALTER TABLE orders ADD PRIMARY KEY (id)",
    )
    .await;
    trio.assert_returns("orders").await;
    assert_eq!(trio.run("SELECT indcheckxmin FROM pg_index WHERE indrelid = 'orders'::regclass").await, ["t"]);
    for upkeep in [
        "REINDEX TABLE orders",
        "ALTER TABLE orders CLUSTER ON orders_pkey",
        "REINDEX TABLE CONCURRENTLY orders",
        "ALTER TABLE orders REPLICA IDENTITY USING INDEX orders_pkey",
        "VACUUM (FULL, FREEZE) pg_index",
    ] {
        trio.run_unseen(&[upkeep]).await;
        trio.assert_returns("orders").await;
        assert_eq!(trio.copies_of("orders"), 0, "{upkeep}");
    }
}

#[tokio::test]
async fn an_index_is_switched_off_and_then_replaced_between_two_readings() {
    let mut trio = trio_with_an_order().await;
    trio.run_unseen(&[SWITCH_OFF, LOAD, MEND, SWITCH_ON, "REINDEX TABLE CONCURRENTLY orders"]).await;
    trio.assert_returns("orders").await;
    let load = format!("UPDATE orders SET note = 'old'; {SWITCH_OFF}; {LOAD}; {MEND}; {SWITCH_ON}");
    trio.run_unseen(&[&format!("{load}; GRANT SELECT ON orders TO PUBLIC"), "REINDEX TABLE CONCURRENTLY orders"]).await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn with_pgoutput_an_index_is_switched_off_and_then_replaced_between_two_readings() {
    let mut trio = with_pgoutput("").await;
    trio.run_unseen(&[SWITCH_OFF, LOAD, MEND, SWITCH_ON, "REINDEX TABLE CONCURRENTLY orders"]).await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn repeated_keys_are_deleted_only_once_the_index_is_on_again() {
    let trio = trio_with_an_order().await;
    trio.run_each(&[SWITCH_OFF, LOAD, SWITCH_ON]).await;
    let replica = trio.catch_up(&trio.replica).await;
    wait_for("the copy", async || replica.simple_query("TABLE orders").await.ok()).await;
    assert_eq!(trio.read("SELECT note FROM orders WHERE id = 1 ORDER BY note").await, ["new", "old"]);
    trio.run_each(&[MEND, "REINDEX TABLE orders"]).await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn the_type_of_a_key_loses_the_field_that_told_its_rows_apart() {
    let trio = Trio::following(
        "CREATE TYPE place AS (aisle int, shelf int); CREATE TABLE stock (n int, at place PRIMARY KEY);
         INSERT INTO stock VALUES (1, '(1,1)'), (1, '(1,2)')",
    )
    .await;
    trio.assert_returns("stock").await;
    trio.run("ALTER TYPE place DROP ATTRIBUTE shelf").await;
    trio.assert_returns("stock").await;
}

#[tokio::test]
async fn one_transaction_truncates_and_loads_with_its_index_switched_off() {
    let trio = trio_with_an_order().await;
    trio.run(&format!("TRUNCATE orders; INSERT INTO orders VALUES (1, 'old'); {SWITCH_OFF}; {LOAD}; {SWITCH_ON}"))
        .await;
    let replica = trio.catch_up(&trio.replica).await;
    wait_for("the copy", async || replica.simple_query("TABLE orders").await.ok()).await;
    trio.run_each(&[MEND, "REINDEX TABLE orders"]).await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn other_commands_of_its_transaction_do_not_hide_a_switch() {
    let trio = trio_with_an_order().await;
    let switched = format!("{SWITCH_OFF}; {LOAD}; {SWITCH_ON}");
    let refill = "INSERT INTO orders VALUES (1, 'old')";
    for job in [
        format!("{switched}; ALTER TABLE orders SET (fillfactor = 90)"),
        format!("{switched}; CLUSTER orders USING orders_pkey"),
        format!("{SWITCH_OFF}; TRUNCATE orders; {refill}; {LOAD}; {SWITCH_ON}"),
        format!("BEGIN; {switched}; SAVEPOINT a; {MEND}; REINDEX TABLE orders; ROLLBACK TO a; END"),
        format!("DROP TABLE orders; {ORDERS} {refill}; {switched}"),
    ] {
        trio.run(&job).await;
        assert_has_all_rows(&trio, "orders").await;
        trio.run_each(&[MEND, "UPDATE orders SET note = 'old'", "REINDEX TABLE orders"]).await;
        trio.assert_returns("orders").await;
    }
}

#[tokio::test]
async fn a_reload_with_its_index_switched_off_lies_between_two_readings() {
    let mut trio = trio_with_an_order().await;
    let reload = format!("TRUNCATE orders; INSERT INTO orders VALUES (1, 'old'); {SWITCH_OFF}; {LOAD}; {SWITCH_ON}");
    trio.run_unseen(&[&reload]).await;
    assert_has_all_rows(&trio, "orders").await;
    trio.run_each(&[MEND, "REINDEX TABLE orders"]).await;
    trio.assert_returns("orders").await;
    trio.run_unseen(&[&reload, MEND, "REINDEX TABLE orders"]).await;
    trio.assert_returns("orders").await;

    let trio = with_pgoutput("").await;
    trio.run(&reload).await;
    assert!(trio.wait_until_set_aside("orders").await.contains("REINDEX INDEX public.orders_pkey"));
    trio.run_each(&[MEND, "REINDEX INDEX public.orders_pkey"]).await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn a_new_file_that_no_check_has_built_leaves_an_index_unsound() {
    let trio = trio_with_an_order().await;
    trio.create_tablespace().await;
    trio.run_each(&[SWITCH_OFF, LOAD, SWITCH_ON]).await;
    for upkeep in ["ALTER INDEX orders_pkey SET TABLESPACE cold", "VACUUM FULL orders"] {
        trio.run(upkeep).await;
        assert_has_all_rows(&trio, "orders").await;
    }
    trio.run_each(&[MEND, "REINDEX TABLE orders"]).await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn nor_does_a_rewrite_between_the_same_two_readings_hide_a_switch() {
    let statements = [SWITCH_OFF, LOAD, SWITCH_ON, "VACUUM FULL orders"];
    let mut trio = trio_with_an_order().await;
    trio.run_unseen(&statements).await;
    assert_has_all_rows(&trio, "orders").await;

    let mut trio = with_pgoutput("").await;
    trio.run_unseen(&statements).await;
    assert!(trio.wait_until_set_aside("orders").await.contains("REINDEX INDEX public.orders_pkey"));
    trio.run_each(&[MEND, "REINDEX INDEX public.orders_pkey"]).await;
    trio.assert_returns("orders").await;
    let cluster = ["CLUSTER orders USING orders_pkey", "ALTER TABLE orders SET WITHOUT CLUSTER", "VACUUM FULL orders"];
    trio.run_unseen(&cluster).await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn with_pgoutput_an_index_that_lacks_a_row_is_no_key_although_none_is_repeated() {
    // The planner finds the row through the second index, which was never off.
    let mut trio = with_pgoutput("CREATE INDEX twin ON orders (id)").await;
    let switch = |state| format!("UPDATE pg_index SET indisready = {state} WHERE indexrelid = 'orders_pkey'::regclass");
    trio.run_unseen(&[&switch(false), "INSERT INTO orders VALUES (2, 'new')", &switch(true)]).await;
    assert!(trio.wait_until_set_aside("orders").await.contains("REINDEX INDEX public.orders_pkey"));
    trio.run_each(&["DROP INDEX twin", "INSERT INTO orders VALUES (3, 'new')"]).await;
    trio.wait_until_set_aside("orders").await;
    trio.run("REINDEX INDEX public.orders_pkey").await;
    trio.assert_returns("orders").await;
}

const USERS: &str = "CREATE TABLE users (id int PRIMARY KEY, code int NOT NULL UNIQUE);";

/// One transaction that repeats a code.
fn repeat_a_code() -> String {
    let switch =
        |state| format!("UPDATE pg_index SET indisready = {state} WHERE indexrelid = 'users_code_key'::regclass");
    format!("{}; INSERT INTO users VALUES (1, 1), (2, 1); {}", switch(false), switch(true))
}

#[tokio::test]
async fn another_index_becomes_the_key_after_it_was_switched_off() {
    let trio = Trio::following(&format!("{USERS} ALTER TABLE users REPLICA IDENTITY FULL")).await;
    trio.assert_returns("users").await;
    trio.run_each(&[&repeat_a_code(), "ALTER TABLE users DROP CONSTRAINT users_pkey"]).await;
    assert_has_all_rows(&trio, "users").await;
}

#[tokio::test]
async fn another_index_becomes_the_identity_after_it_was_switched_off_unseen() {
    for read in ["wal", "pgoutput"] {
        let mut trio = Trio::start_with(USERS, &["--read", read]).await;
        trio.assert_returns("users").await;
        trio.run_unseen(&[&repeat_a_code()]).await;
        trio.assert_returns("users").await;
        trio.run("ALTER TABLE users REPLICA IDENTITY USING INDEX users_code_key").await;
        if read == "wal" {
            assert_has_all_rows(&trio, "users").await;
        } else {
            assert!(trio.wait_until_set_aside("users").await.contains("REINDEX INDEX public.users_code_key"));
        }
    }
}

async fn assert_is_not_set_aside(trio: &Trio, table: &str) {
    let (replica, query) = (trio.catch_up(&trio.replica).await, format!("TABLE {table}"));
    wait_for("an answer", async || {
        assert!(!trio.decoder.log().contains(&format!("{table} is set aside")), "a sound table was set aside");
        replica.simple_query(&query).await.ok()
    })
    .await;
}

#[tokio::test]
async fn a_table_is_marked_for_clustering_and_unmarked_between_two_readings() {
    let mut trio = Trio::start_with(ORDERS, &["--read", "pgoutput"]).await;
    trio.assert_returns("orders").await;
    trio.run_unseen(&["ALTER TABLE orders CLUSTER ON orders_pkey", "ALTER TABLE orders SET WITHOUT CLUSTER"]).await;
    assert_is_not_set_aside(&trio, "orders").await;
}

#[tokio::test]
async fn a_sound_key_outlasts_ddl_that_looks_like_a_switch() {
    let mut trio = with_pgoutput(
        r#"CREATE TABLE probe ("the name" varchar(20), n int8, twice int8 GENERATED ALWAYS AS (n * 2) STORED, body text,
                               PRIMARY KEY ("the name", n));
           INSERT INTO probe SELECT 'name ' || n, n FROM generate_series(1, 5000) AS n;
           CREATE INDEX ON probe (n); CREATE ROLE owner; ALTER TABLE probe OWNER TO owner"#,
    )
    .await;
    trio.assert_returns("probe").await;
    let identity = |how| format!("ALTER TABLE probe REPLICA IDENTITY {how}");
    for statements in [
        &["CLUSTER probe USING probe_pkey; ALTER TABLE probe SET WITHOUT CLUSTER"][..],
        &[&identity("USING INDEX probe_pkey"), &identity("DEFAULT"), "ALTER TABLE probe ADD more int"],
    ] {
        trio.run_unseen(statements).await;
        assert_is_not_set_aside(&trio, "probe").await;
        trio.run("UPDATE probe SET body = concat(body, n) WHERE n % 7 = 0; DELETE FROM probe WHERE n % 9 = 0").await;
        trio.assert_same("probe").await;
    }
    let copies = trio.copies_of("probe");
    trio.run("REINDEX TABLE probe").await;
    trio.assert_returns("probe").await;
    assert_eq!(trio.copies_of("probe"), copies);
}

/// Plain DDL that leaves the trace of a switch on the table's primary key.
fn mark_and_unmark(table: &str) -> String {
    format!("ALTER TABLE {table} CLUSTER ON {table}_pkey; ALTER TABLE {table} SET WITHOUT CLUSTER")
}

#[tokio::test]
async fn keys_of_enums_and_domains_outlast_ddl_that_looks_like_a_switch() {
    let trio = with_pgoutput(
        "CREATE TYPE mood AS ENUM ('calm', 'glad'); CREATE DOMAIN code AS varchar(9) CHECK (VALUE <> '');
         CREATE TABLE moods (id int, mood mood, PRIMARY KEY (id, mood)); CREATE TABLE codes (code code PRIMARY KEY);
         INSERT INTO moods VALUES (1, 'calm'), (1, 'glad'); INSERT INTO codes VALUES ('a'), ('b')",
    )
    .await;
    for table in ["moods", "codes"] {
        trio.assert_returns(table).await;
        trio.run(&format!("{}; ALTER TABLE {table} ADD more int", mark_and_unmark(table))).await;
        assert_is_not_set_aside(&trio, table).await;
        trio.assert_same(table).await;
    }
    let load = format!("{SWITCH_OFF}; INSERT INTO orders VALUES (1, 'calm'); {SWITCH_ON}").replace("orders", "moods");
    trio.run(&load).await;
    assert!(trio.wait_until_set_aside("moods").await.contains("REINDEX INDEX public.moods_pkey"));
}

#[tokio::test]
async fn a_doubted_key_is_switched_off_and_then_replaced_or_marked() {
    let mut trio = with_pgoutput("").await;
    trio.run(&mark_and_unmark("orders")).await;
    trio.assert_returns("orders").await;
    trio.run_unseen(&[SWITCH_OFF, LOAD, MEND, SWITCH_ON, "REINDEX TABLE CONCURRENTLY orders"]).await;
    trio.assert_returns("orders").await;
    trio.run(&mark_and_unmark("orders")).await;
    trio.assert_returns("orders").await;
    trio.run_unseen(&[SWITCH_OFF, LOAD, SWITCH_ON, "ALTER TABLE orders CLUSTER ON orders_pkey"]).await;
    assert!(trio.wait_until_set_aside("orders").await.contains("REINDEX INDEX public.orders_pkey"));
}

#[tokio::test]
async fn verify_compares_a_table_whose_doubted_key_has_got_a_twin() {
    let trio = with_pgoutput("").await;
    trio.run(&mark_and_unmark("orders")).await;
    trio.assert_returns("orders").await;
    trio.run("CREATE INDEX twin ON orders (id)").await;
    trio.assert_returns("orders").await;
    let (passed, report) = verify_nodes([&trio.decoder, &trio.replica], &[]).await;
    assert!(passed, "{report}");
}

#[tokio::test]
async fn upkeep_before_an_index_is_replaced_costs_no_copy() {
    let mut trio = trio_with_an_order().await;
    let fill = "INSERT INTO orders SELECT generate_series(2, 2000)";
    for upkeep in [&[fill, "VACUUM ANALYZE orders"][..], &["ALTER INDEX orders_pkey SET (fillfactor = 80)"]] {
        trio.run_unseen(&[upkeep, &["REINDEX TABLE CONCURRENTLY orders"]].concat()).await;
        trio.assert_returns("orders").await;
        assert_eq!(trio.copies_of("orders"), 0, "{upkeep:?}");
    }
}

/// What switches the indexes of `orders` off, and what switches them on, by these columns of `pg_index`.
fn switches(flags: &[&str]) -> [String; 2] {
    [false, true].map(|state| {
        let flags = Vec::from_iter(flags.iter().map(|flag| format!("{flag} = {state}"))).join(", ");
        format!("UPDATE pg_index SET {flags} WHERE indrelid = 'orders'::regclass")
    })
}

#[tokio::test]
async fn other_flags_switch_an_index_off_as_well() {
    let trio = trio_with_an_order().await;
    for [off, on] in [switches(&["indisready", "indisvalid"]), switches(&["indisunique"])] {
        let reload = format!("TRUNCATE orders; INSERT INTO orders VALUES (1, 'old'); {off}; {LOAD}; {on}");
        for job in [&[reload.as_str()][..], &[&off, LOAD, &on]] {
            trio.run_each(job).await;
            assert_has_all_rows(&trio, "orders").await;
            trio.run_each(&[MEND, "UPDATE orders SET note = 'old'", "REINDEX TABLE orders"]).await;
            trio.assert_returns("orders").await;
        }
    }
}

/// Those are the steps of `DROP INDEX CONCURRENTLY`, but in one transaction. The later DDL hides that the row was edited.
#[tokio::test]
async fn an_index_is_made_invalid_first_and_unready_afterwards() {
    let trio = trio_with_an_order().await;
    let ([invalid, valid], [unready, ready]) = (switches(&["indisvalid"]), switches(&["indisready"]));
    let load = format!("{invalid}; {unready}; {LOAD}; {ready}; {valid}");
    trio.run(&format!(
        "TRUNCATE orders; INSERT INTO orders VALUES (1, 'old'); {load}; ALTER TABLE orders CLUSTER ON orders_pkey"
    ))
    .await;
    let replica = trio.catch_up(&trio.replica).await;
    let first_answer = wait_for("an answer", async || replica.query("TABLE orders", &[]).await.ok()).await;
    assert_eq!(first_answer.len(), 2);
    assert!(!trio.decoder.log().contains("do not add up"), "only a count has found the repeated key");
}

#[tokio::test]
async fn with_pgoutput_other_flags_switch_an_index_off_as_well() {
    for [off, on] in [switches(&["indisready", "indisvalid"]), switches(&["indisunique"])] {
        let trio = with_pgoutput("").await;
        trio.run_each(&[&off, LOAD]).await;
        trio.wait_until_set_aside("orders").await;
        trio.run(&on).await;
        trio.catch_up(&trio.replica).await;
        assert!(trio.wait_until_set_aside("orders").await.contains("REINDEX INDEX public.orders_pkey"));
        trio.run_each(&[MEND, "REINDEX TABLE orders"]).await;
        trio.assert_returns("orders").await;
    }
}

#[tokio::test]
async fn a_change_to_the_index_itself_follows_a_switch_between_two_readings() {
    let mut trio = trio_with_an_order().await;
    trio.run_unseen(&[SWITCH_OFF, LOAD, SWITCH_ON, "ALTER INDEX orders_pkey RENAME TO orders_key"]).await;
    assert_has_all_rows(&trio, "orders").await;
}

#[tokio::test]
async fn an_index_that_is_the_identity_is_switched_off_between_two_readings() {
    let mut trio =
        Trio::following(&format!("{USERS} ALTER TABLE users REPLICA IDENTITY USING INDEX users_code_key")).await;
    trio.assert_returns("users").await;
    trio.run_unseen(&[&repeat_a_code(), "GRANT SELECT ON users TO PUBLIC"]).await;
    assert_has_all_rows(&trio, "users").await;
}

#[tokio::test]
async fn a_sound_key_with_a_twin_outlasts_ddl_that_looks_like_a_switch() {
    let trio = with_pgoutput("CREATE INDEX twin ON orders (id)").await;
    trio.run(&format!("{}; ALTER TABLE orders ADD more int", mark_and_unmark("orders"))).await;
    let shows = Shows::Saying("a sound table");
    expect_failure(
        "plain-ddl-sets-aside-a-table-whose-key-cannot-be-probed",
        shows,
        assert_is_not_set_aside(&trio, "orders"),
    )
    .await;
}

#[tokio::test]
async fn a_table_is_rewritten_after_ddl_that_looked_like_a_switch() {
    let mut trio = trio_with_an_order().await;
    trio.run_unseen(&["CLUSTER orders USING orders_pkey", "ALTER TABLE orders SET WITHOUT CLUSTER"]).await;
    trio.assert_returns("orders").await;
    let copies = trio.copies_of("orders");
    for _ in 0..2 {
        trio.run("VACUUM FULL orders").await;
        trio.assert_returns("orders").await;
    }
    expect_failure("false-lapse-costs-a-copy-at-every-vacuum-full", Shows::Saying("needless copies"), async {
        assert!(trio.copies_of("orders") <= copies + 1, "needless copies");
    })
    .await;
}

#[tokio::test]
async fn the_type_of_a_key_has_lost_a_field_before_its_table_was_made() {
    let trio = Trio::start_with(ORDERS, &["--read", "pgoutput"]).await;
    trio.run("CREATE TYPE place AS (aisle int, shelf int); ALTER TYPE place DROP ATTRIBUTE shelf").await;
    trio.run("CREATE TABLE stock (at place PRIMARY KEY)").await;
    let shows = Shows::Saying("a sound table");
    expect_failure(
        "type-that-lost-a-field-before-its-table-was-made-is-no-key",
        shows,
        assert_is_not_set_aside(&trio, "stock"),
    )
    .await;
}

#[tokio::test]
async fn an_index_is_rebuilt_under_old_snapshot_threshold() {
    let mut postgres = source_with(ORDERS).await;
    // PostgreSQL 17 has removed the setting, and the bug with it.
    if sql(&postgres.connect().await, "SELECT FROM pg_settings WHERE name = 'old_snapshot_threshold'").await.is_empty()
    {
        return;
    }
    postgres.restart_with("old_snapshot_threshold=1d").await;
    let trio = Trio::reading_wal_of(postgres).await;
    trio.assert_returns("orders").await;
    for _ in 0..2 {
        trio.run("REINDEX TABLE orders").await;
        trio.assert_returns("orders").await;
    }
    expect_failure(
        "every-reindex-costs-a-copy-under-old-snapshot-threshold",
        Shows::Saying("needless copies"),
        async {
            assert_eq!(trio.copies_of("orders"), 0, "needless copies");
        },
    )
    .await;
}

#[tokio::test]
async fn an_index_is_rebuilt_while_it_is_not_unique() {
    let (mut trio, [off, on]) = (trio_with_an_order().await, switches(&["indisunique"]));
    trio.run_unseen(&[&off, LOAD]).await;
    assert_has_all_rows(&trio, "orders").await;
    trio.run_unseen(&["REINDEX TABLE orders", &on]).await;
    assert_has_all_rows(&trio, "orders").await;
}
