//! Rows are known by their file. So a job may fill a file that is not yet its table's, and needs no copy.

use super::super::{ORDERS, Trio, decoder_at, many_orders};
use crate::harness::{Node, Postgres, freshet, output_of, sql, wait_for};

/// A setting with which the catalog is always polled, and one with which it comes from the WAL.
const FEEDERS: [&str; 2] = ["full_page_writes=off", "full_page_writes=on"];

const DOCUMENTS: &str = "CREATE TABLE documents (id serial PRIMARY KEY, body text, tags int[]);
                         ALTER TABLE documents ALTER body SET STORAGE EXTERNAL; CREATE INDEX ON documents USING gin (tags);";
const LOAD_DOCUMENTS: &str =
    "INSERT INTO documents (body, tags) SELECT repeat(md5(g::text), 100), ARRAY[g] FROM generate_series(1, 500) g;";
const DAYS: &str = "CREATE TABLE days (id int PRIMARY KEY) PARTITION BY RANGE (id);
                    CREATE TABLE early PARTITION OF days FOR VALUES FROM (0) TO (20000);
                    CREATE TABLE late PARTITION OF days DEFAULT; INSERT INTO days VALUES (0), (-1);";

async fn trio_with(feeder: &str, schema: &str) -> Trio {
    let trio = Trio::reading_wal_with(schema, &[feeder, "max_prepared_transactions=2"]).await;
    trio.wait_for_hand_overs(usize::from(feeder == FEEDERS[1])).await;
    trio
}

#[tokio::test]
async fn a_load_after_a_truncation_needs_no_copy() {
    for feeder in FEEDERS {
        truncate_and_load(feeder).await;
    }
}

async fn truncate_and_load(feeder: &str) {
    let schema = format!("{ORDERS} {DOCUMENTS} {DAYS} {} {LOAD_DOCUMENTS}", many_orders(0));
    let trio = trio_with(feeder, &schema).await;
    let [first, second, third] = [100_000, 200_000, 300_000].map(many_orders);
    for statements in [
        &[&*format!("TRUNCATE orders; {first}")][..],
        &[&format!("UPDATE orders SET note = ''; TRUNCATE orders; {second} TRUNCATE orders; {third}")],
        &[&format!("BEGIN; SAVEPOINT a; TRUNCATE orders; {first} ROLLBACK TO a; {second} COMMIT")],
        &[&format!("BEGIN; SAVEPOINT a; TRUNCATE orders; {first} ROLLBACK TO a; TRUNCATE orders; {second} COMMIT")],
        &[&format!(
            "BEGIN; TRUNCATE orders; {first} SAVEPOINT a; TRUNCATE orders; {second} ROLLBACK TO a; {third} END"
        )],
        &[&format!("BEGIN; TRUNCATE orders; {second} ROLLBACK")],
        &[&format!("TRUNCATE documents, orders RESTART IDENTITY; {first} {LOAD_DOCUMENTS}")],
        &[&format!(
            "TRUNCATE orders; TRUNCATE documents; {LOAD_DOCUMENTS} {second} DELETE FROM orders WHERE id % 3 = 0"
        )],
        &["TRUNCATE days; COPY days FROM PROGRAM 'seq 40000'"],
        &["TRUNCATE orders; COPY orders (id) FROM PROGRAM 'seq 40000' (FREEZE)"],
        &[&format!(
            "TRUNCATE orders; ALTER TABLE orders DROP CONSTRAINT orders_pkey; {first} ALTER TABLE orders ADD PRIMARY KEY (id)"
        )],
        &[&format!("BEGIN; TRUNCATE orders; {third} PREPARE TRANSACTION 'p'"), "COMMIT PREPARED 'p'"],
        &[&format!("TRUNCATE orders; {second} ALTER TABLE orders ADD n int DEFAULT 7")],
    ] {
        trio.run_each(statements).await;
        trio.run("UPDATE orders SET note = 'later' WHERE id % 1000 = 0; UPDATE documents SET tags = '{}'").await;
        for table in ["orders", "documents", "early", "late"] {
            trio.assert_streamed(table).await;
        }
    }
}

#[tokio::test]
async fn a_load_is_staged_while_the_old_rows_answer_and_outlasts_restarts() {
    let mut trio = Trio::reading_wal(&format!("{ORDERS} INSERT INTO orders VALUES (1)")).await;
    let job = trio.begin(&format!("TRUNCATE orders; {}", many_orders(100_000))).await;
    trio.wait_for_staging().await;
    trio.decoder.restart().await;
    sql(&job, &many_orders(200_000)).await;
    trio.replica.restart().await;

    let (reader, count) = (trio.catch_up(&trio.replica).await, "SELECT count(*) FROM orders");
    sql(&reader, "BEGIN ISOLATION LEVEL REPEATABLE READ").await;
    assert_eq!(sql(&reader, count).await, ["1"]);
    sql(&job, "COMMIT").await;
    trio.assert_streamed("orders").await;
    assert_eq!(sql(&reader, count).await, ["1"]);
}

#[tokio::test]
async fn rows_are_right_when_their_table_was_altered_around_its_truncation() {
    for feeder in FEEDERS {
        alter_around_truncations(feeder).await;
    }
}

async fn alter_around_truncations(feeder: &str) {
    let trio = trio_with(feeder, "CREATE TABLE items (id int PRIMARY KEY, n int)").await;
    let load = "INSERT INTO items SELECT g, g + 1 FROM generate_series(1, 20000) g;";
    for job in [
        format!("ALTER TABLE items ALTER n TYPE real; TRUNCATE items; {load}"),
        format!("BEGIN; ALTER TABLE items ALTER n TYPE int; SAVEPOINT a; TRUNCATE items; {load} COMMIT"),
        format!("TRUNCATE items; {load} ALTER TABLE items ALTER n TYPE int USING -n"),
        format!("TRUNCATE items; ALTER TABLE items DROP n, ADD n int; {load}"),
        format!("TRUNCATE items; {load} CLUSTER items USING items_pkey; DELETE FROM items WHERE id % 2 = 0"),
        format!(
            "TRUNCATE items; {load} ALTER TABLE items REPLICA IDENTITY NOTHING; UPDATE items SET id = -id;
             ALTER TABLE items REPLICA IDENTITY DEFAULT; {load}"
        ),
        format!("TRUNCATE items; {load} ALTER TABLE items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (n)"),
    ] {
        trio.run_each(&[&job, "DELETE FROM items WHERE id % 1000 = 1"]).await;
        trio.assert_returns("items").await;
    }
}

#[tokio::test]
async fn rewrites_new_columns_and_new_tables_of_any_size_need_no_copy() {
    let trio = Trio::following(&format!("{ORDERS} {DOCUMENTS} {DAYS} {} {LOAD_DOCUMENTS}", many_orders(0))).await;
    let rewrite = "ALTER TABLE orders ALTER note TYPE text USING note || 'r';";
    let swap = "DROP TABLE orders; ALTER TABLE next RENAME TO orders";
    for job in [
        "ALTER TABLE orders ALTER id TYPE bigint",
        "ALTER TABLE documents ADD token uuid DEFAULT gen_random_uuid()",
        "ALTER TABLE orders ADD n int; UPDATE orders SET n = id; ALTER TABLE orders ADD m int DEFAULT 3",
        "ALTER TABLE orders ADD k text; UPDATE orders SET k = n; ALTER TABLE orders DROP n; ALTER TABLE orders RENAME k TO n",
        &format!("UPDATE orders SET m = 4; {rewrite} DELETE FROM orders WHERE id % 9 = 0; {rewrite}"),
        &format!("BEGIN; {rewrite} SAVEPOINT a; ALTER TABLE orders DROP n; {rewrite} ROLLBACK TO a; COMMIT"),
        "BEGIN; ALTER TABLE orders ADD p int; UPDATE orders SET p = 1 WHERE id < 9;
         SAVEPOINT a; ALTER TABLE orders DROP p; UPDATE orders SET m = 5; ROLLBACK TO a; COMMIT",
        &format!("CREATE TABLE next (LIKE orders INCLUDING ALL); INSERT INTO next TABLE orders; {swap}"),
        &format!("TRUNCATE orders; {} CLUSTER orders USING next_pkey; DELETE FROM orders WHERE id < 7", many_orders(0)),
        &format!("BEGIN; LOCK orders; SAVEPOINT a; TRUNCATE orders; {} COMMIT", many_orders(5)),
        "DROP TABLE early; CREATE TABLE early PARTITION OF days FOR VALUES FROM (0) TO (20000);
         INSERT INTO days SELECT generate_series(1, 30000)",
    ] {
        trio.run_each(&[job, "UPDATE orders SET note = 'later' WHERE id % 1000 = 0; UPDATE documents SET tags = '{}'"])
            .await;
        for table in ["orders", "documents", "early", "days"] {
            trio.assert_streamed(table).await;
        }
    }
    trio.run_each(&["CREATE TABLE summary AS TABLE orders", "DELETE FROM summary WHERE id % 2 = 0"]).await;
    trio.assert_streamed("summary").await;
}

#[tokio::test]
async fn rows_that_move_by_whole_pages_are_kept() {
    let trio = Trio::following(&format!("{ORDERS} {DOCUMENTS} {} {LOAD_DOCUMENTS}", many_orders(0))).await;
    trio.create_tablespace().await;
    let write = "UPDATE orders SET note = note || 'w' WHERE id % 2 = 0; UPDATE documents SET tags = tags || 1;";
    for statement in [
        "ALTER TABLE orders ADD n int DEFAULT 7; ALTER TABLE orders ALTER n DROP DEFAULT",
        "VACUUM FULL",
        "CLUSTER documents USING documents_pkey",
        &format!("{write} CLUSTER orders USING orders_pkey; {write} CLUSTER orders"),
        "ALTER TABLE documents SET TABLESPACE cold",
        &format!("{write} ALTER TABLE orders SET TABLESPACE cold; {write}"),
        "DELETE FROM documents",
        "VACUUM FULL documents",
    ] {
        trio.run_each(&[statement, write]).await;
        trio.assert_streamed("orders").await;
        trio.assert_streamed("documents").await;
    }
    for statement in [
        "ALTER TABLE orders ADD m int DEFAULT 8; CLUSTER orders",
        "BEGIN; TRUNCATE orders; SAVEPOINT a; INSERT INTO orders VALUES (1); ROLLBACK TO a;
         ALTER TABLE orders SET TABLESPACE pg_default; COMMIT",
    ] {
        trio.run_each(&[statement, write]).await;
        trio.assert_returns("orders").await;
    }
}

#[tokio::test]
async fn what_gets_its_excluded_name_only_after_it_is_filled_stays_out_of_the_stream() {
    for settings in FEEDERS {
        let postgres = Postgres::start_with(&["wal_level=logical", settings]).await;
        let schema = "CREATE TABLE people (id int PRIMARY KEY, name text, secret text); CREATE TABLE vault (id int);
                      INSERT INTO people SELECT g, 'name', 'hunter' FROM generate_series(1, 20000) g";
        sql(&postgres.connect().await, schema).await;
        let flags = ["--read", "wal", "--exclude", "vault", "--exclude-columns", "people.secret"];
        let mut decoder = decoder_at(&postgres.address, &flags);
        decoder.restart().await;
        let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
        trio.wait_for_hand_overs(usize::from(settings == FEEDERS[1])).await;

        trio.run("TRUNCATE people; INSERT INTO people SELECT g, 'loaded', 'hunter' FROM generate_series(1, 20000) g")
            .await;
        assert_eq!(
            (trio.read("SELECT min(name) FROM people").await, trio.copies_of("people")),
            (vec!["loaded".into()], 0)
        );
        trio.run_each(&[
            "CREATE TABLE next (id int PRIMARY KEY, word text); INSERT INTO next SELECT id, secret FROM people;
             DROP TABLE vault; ALTER TABLE next RENAME TO vault",
            "ALTER TABLE people ADD word text; UPDATE people SET word = secret;
             ALTER TABLE people DROP secret; ALTER TABLE people RENAME word TO secret",
        ])
        .await;
        trio.catch_up(&trio.replica).await;
        let stream = output_of(freshet().args(["inspect", "--rows"]).arg(&trio.decoder.data));
        assert!(stream.contains("loaded") && !stream.contains("hunter"));
    }
}

#[tokio::test]
async fn rows_that_get_their_row_security_only_after_their_load_are_guarded() {
    let guard = |table| format!("ALTER TABLE {table} ENABLE ROW LEVEL SECURITY;");
    let load = |table| format!("INSERT INTO {table} SELECT g, 'hunter' FROM generate_series(1, 20000) g;");
    let trio =
        Trio::following(&format!("{ORDERS} CREATE TABLE users (LIKE orders INCLUDING ALL); {}", guard("users"))).await;
    trio.run_each(&[
        &format!("ALTER TABLE users DISABLE ROW LEVEL SECURITY; TRUNCATE users; {} {}", load("users"), guard("users")),
        &format!("CREATE TABLE cards (LIKE orders INCLUDING ALL); {} {}", load("cards"), guard("cards")),
        "INSERT INTO orders VALUES (1, 'harmless')",
    ])
    .await;
    trio.assert_streamed("orders").await;
    for table in ["users", "cards"] {
        trio.assert_returns(table).await;
        let refusal = trio.replica_as("stranger").await.simple_query(&format!("TABLE {table}")).await.unwrap_err();
        assert_eq!(refusal.code().unwrap().code(), "42501");
    }
}

#[tokio::test]
async fn a_job_that_takes_a_tables_key_away_leaves_rows_that_the_vacuum_can_read() {
    let mut trio = Trio::following(&format!("{ORDERS} INSERT INTO orders VALUES (1), (2)")).await;
    trio.replica.variables.push(("FRESHET_LOG", "info,freshet_store::vacuum=debug".into()));
    trio.replica.restart().await;
    let without_key = "ALTER TABLE orders DROP id, REPLICA IDENTITY FULL;
                       INSERT INTO orders SELECT md5(g::text) FROM generate_series(1, 20000) g;";
    let job = trio.begin(&format!("{} {without_key}", many_orders(100))).await;
    trio.wait_for_staging().await;
    let sent_bytes = trio.decoder.status().await.open_transactions[0].received_bytes;
    trio.replica.wait_until("stages all", |status| status.open_transactions[0].staged_bytes >= sent_bytes).await;
    sql(&job, "ROLLBACK").await;

    // Only this job leaves a table with a megabyte of garbage.
    let garbage_of = |line: &str| line.split_once("garbage_bytes=")?.1.split(' ').next()?.parse::<u64>().ok();
    wait_for("the vacuum", async || {
        assert!(!trio.replica.has_ended(), "the replica has halted");
        trio.replica.log().lines().filter_map(garbage_of).find(|&bytes| bytes > 1 << 20)
    })
    .await;
    trio.assert_streamed("orders").await;

    let (first, second) = (many_orders(100), many_orders(100_000));
    trio.run(&format!("BEGIN; TRUNCATE orders; {first} SAVEPOINT a; {without_key} ROLLBACK TO a; {second} END")).await;
    trio.assert_streamed("orders").await;
    trio.run(&format!("TRUNCATE orders; {first} {without_key}")).await;
    trio.assert_returns("orders").await;
}

/// The index takes the mark of `CLUSTER` with it, and only a table with a key can be counted.
#[tokio::test]
async fn rows_that_a_cluster_loses_leave_a_table_with_no_key_whose_index_is_dropped() {
    let keyless = "CREATE TABLE keyless (id int, note text); ALTER TABLE keyless REPLICA IDENTITY FULL;
                   CREATE INDEX by_id ON keyless (id); INSERT INTO keyless VALUES (0)";
    let trio = Trio::following(keyless).await;
    trio.assert_returns("keyless").await;
    trio.run(
        "BEGIN; INSERT INTO keyless SELECT generate_series(1, 10);
         SAVEPOINT edit; UPDATE keyless SET note = 'undone'; ROLLBACK TO edit;
         CLUSTER keyless USING by_id; DROP INDEX by_id; COMMIT",
    )
    .await;
    trio.assert_returns("keyless").await;
}
