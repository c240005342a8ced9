//! A table's rows are right whatever is done around their load, and whatever the source holds for their key.

use super::super::{ORDERS, Trio, decoder_at, many_orders, source_with};
use crate::harness::{Node, Postgres, freshet, output_of, sql, wait_for};

impl Trio {
    /// Gives the source the tablespace `cold`.
    pub(super) async fn create_tablespace(&self) {
        let place = self.postgres.data.with_file_name("tablespace");
        self.run(&format!("COPY (SELECT) TO PROGRAM 'cat >/dev/null; mkdir {}'", place.display())).await;
        self.run(&format!("CREATE TABLESPACE cold LOCATION '{}'", place.display())).await;
    }
}

#[tokio::test]
async fn a_resumed_reload_may_change_keys_under_another_replica_identity() {
    let trio = Trio::following(ORDERS).await;
    let job = trio.begin(&format!("TRUNCATE orders; {}", many_orders(1))).await;
    trio.pass_rounds(2).await;
    trio.decoder.pause();
    trio.run("SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots").await;
    let rekey = "ALTER TABLE orders REPLICA IDENTITY NOTHING; UPDATE orders SET id = -id WHERE id <= 100;
                 ALTER TABLE orders REPLICA IDENTITY DEFAULT; COMMIT";
    sql(&job, rekey).await;
    trio.decoder.resume();
    trio.assert_returns("orders").await;
    assert_eq!(trio.resumptions(), 1);
}

#[tokio::test]
async fn a_type_may_be_made_loaded_and_altered_in_one_transaction() {
    let trio = Trio::following(ORDERS).await;
    let load = "CREATE TYPE kind AS ENUM ('home'); CREATE TYPE address AS (fax text, kind kind, city text);
                CREATE TABLE customers (id int PRIMARY KEY, address address);
                INSERT INTO customers SELECT g, (g, 'home', md5(g::text))::address FROM generate_series(1, 9000) g;";
    for alteration in ["ALTER TYPE address DROP ATTRIBUTE fax", "ALTER TYPE kind RENAME VALUE 'home' TO 'house'"] {
        trio.run(&format!("{load} {alteration}")).await;
        trio.assert_returns("customers").await;
        trio.run("DROP TABLE customers; DROP TYPE address, kind").await;
    }
}

#[tokio::test]
async fn keys_that_print_alike_stay_apart() {
    let schema = "CREATE TABLE searches (owner text, query tsquery PRIMARY KEY);
                  CREATE TABLE lists (owner text, queries tsquery[] PRIMARY KEY); ALTER TABLE lists REPLICA IDENTITY FULL";
    let trio = Trio::following(schema).await;
    for statements in [
        "INSERT INTO searches VALUES ('ann', '(red & wool) & coat'), ('bob', 'red & (wool & coat)');
         INSERT INTO lists SELECT owner, ARRAY[query] FROM searches",
        "DELETE FROM searches WHERE owner = 'ann'; DELETE FROM lists WHERE owner = 'ann'",
    ] {
        trio.run(statements).await;
        trio.assert_streamed("searches").await;
        trio.assert_streamed("lists").await;
    }

    let mut trio = Trio::start_with(schema, &["--read", "pgoutput"]).await;
    assert!(trio.wait_until_set_aside("searches").await.contains("ALTER TABLE public.searches REPLICA IDENTITY FULL"));
    trio.decoder.flags.push("--set-replica-identity".into());
    trio.decoder.restart().await;
    trio.assert_returns("searches").await;
}

#[tokio::test]
async fn an_index_that_is_switched_off_for_a_load_is_no_key() {
    let trio = Trio::following(&format!("{ORDERS} INSERT INTO orders SELECT generate_series(1, 100), 'old'")).await;
    let switch = |state| format!("UPDATE pg_index SET indisready = {state} WHERE indrelid = 'orders'::regclass");
    let load = "INSERT INTO orders SELECT generate_series(91, 200), 'new'";
    let mend = "DELETE FROM orders WHERE id + 0 > 90 AND note = 'old'";
    trio.run_each(&[&switch(false), load, mend, &switch(true), "REINDEX TABLE orders"]).await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn a_move_continues_the_file_that_the_table_had_just_before() {
    let trio = Trio::following(&format!("{ORDERS} INSERT INTO orders SELECT generate_series(1, 100)")).await;
    trio.create_tablespace().await;
    trio.assert_returns("orders").await;
    trio.run(
        "BEGIN; ALTER TABLE orders SET UNLOGGED; TRUNCATE orders; ALTER TABLE orders SET LOGGED;
         SAVEPOINT load; INSERT INTO orders VALUES (1); ROLLBACK TO load; RELEASE load;
         ALTER TABLE orders SET TABLESPACE cold; COMMIT",
    )
    .await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn a_row_that_pg_surgery_removes_is_gone() {
    let postgres = Postgres::start_with_extension("pg_surgery", &["wal_level=logical", "wal_log_hints=on"]).await;
    sql(&postgres.connect().await, &format!("CREATE EXTENSION pg_surgery; {ORDERS} {}", many_orders(1))).await;
    let trio = Trio::reading_wal_of(postgres).await;
    // These log images too, of the table's maps.
    trio.run_each(&["VACUUM orders", "DELETE FROM orders WHERE id > 2", "VACUUM orders"]).await;
    trio.assert_streamed("orders").await;
    for place in ["(0,1)", "(0,2)"] {
        trio.run(&format!("SELECT heap_force_kill('orders', ARRAY['{place}'::tid])")).await;
        trio.assert_returns("orders").await;
    }
}

/// Under the later schema, the wider `id` swallows `pad`, and `note` has the bytes of `secret`.
#[tokio::test]
async fn a_load_is_not_read_with_the_schema_of_a_later_rewrite() {
    let schema = "CREATE TABLE people (id int PRIMARY KEY, pad text, note text, secret text, tail bigint)";
    let postgres = source_with(schema).await;
    let mut decoder = decoder_at(&postgres.address, &["--read", "wal", "--exclude-columns", "people.secret"]);
    decoder.restart().await;
    let mut trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    trio.run_unseen(&[
        "TRUNCATE people; INSERT INTO people SELECT g, 'abc', 'n', 'hunter', 0 FROM generate_series(1, 20000) g",
        "ALTER TABLE people ALTER id TYPE bigint, ALTER secret TYPE int USING 0",
    ])
    .await;
    trio.catch_up(&trio.replica).await;
    wait_for("the copy", async || (trio.copies_of("people") > 0).then_some(())).await;
    assert_eq!(trio.read("SELECT count(*), min(pad) FROM people").await, ["20000|abc"]);
    let stream = output_of(freshet().args(["inspect", "--rows"]).arg(&trio.decoder.data));
    assert!(stream.contains("abc") && !stream.contains("hunter"));
}

#[tokio::test]
async fn a_table_that_was_made_in_single_user_mode_is_followed() {
    let mut postgres = source_with("").await;
    postgres.run_alone(ORDERS).await;
    let trio = Trio::reading_wal_of(postgres).await;
    assert_eq!(trio.run("SELECT pg_relation_filenode('orders') < 16384").await, ["t"]);
    trio.assert_returns("orders").await;
    trio.run("INSERT INTO orders SELECT 1, string_agg(md5(g::text), '') FROM generate_series(1, 1000) g").await;
    trio.assert_streamed("orders").await;
}

#[tokio::test]
async fn a_function_has_the_fields_of_its_type_from_the_commit_that_alters_them() {
    let trio = Trio::following(
        "CREATE TABLE price (id int PRIMARY KEY, amount numeric); INSERT INTO price VALUES (1, 0.123456);
         CREATE TYPE quote AS (id int, amount numeric(20, 0));
         CREATE FUNCTION quotes() RETURNS SETOF quote LANGUAGE sql AS 'SELECT * FROM price'",
    )
    .await;
    for scale in 1..6 {
        trio.run(&format!("ALTER TYPE quote ALTER ATTRIBUTE amount TYPE numeric(20, {scale})")).await;
        let (replica, query) = (trio.catch_up(&trio.replica).await, format!("SELECT amount FROM quotes() AS q{scale}"));
        wait_for("an answer", async || replica.simple_query(&query).await.ok()).await;
        assert_eq!(sql(&replica, &query).await, trio.run(&query).await);
    }
}

#[tokio::test]
async fn a_row_is_no_longer_too_large_once_its_long_column_is_dropped() {
    let trio = Trio::following(
        "CREATE TABLE files (id int PRIMARY KEY, old text, new text);
         ALTER TABLE files ALTER old SET STORAGE EXTERNAL, ALTER new SET STORAGE EXTERNAL",
    )
    .await;
    trio.assert_returns("files").await;
    let grow = ["INSERT INTO files VALUES (1, repeat('a', 9000000))", "UPDATE files SET new = repeat('b', 9000000)"];
    trio.run_each(&grow).await;
    trio.run("ALTER TABLE files DROP old").await;
    assert_eq!(trio.read("SELECT length(new) FROM files").await, ["9000000"]);
}

#[tokio::test]
async fn nor_if_that_was_its_last_and_newest_value_and_older_snapshots_still_refuse_it() {
    let trio = Trio::following(
        "CREATE TABLE files (id int PRIMARY KEY, gone int, old text, n int, new text); ALTER TABLE files DROP gone;
         ALTER TABLE files ALTER old SET STORAGE EXTERNAL, ALTER new SET STORAGE EXTERNAL",
    )
    .await;
    trio.assert_returns("files").await;
    trio.run("INSERT INTO files VALUES (1, repeat('a', 9000000), 5), (3, 'short', 6)").await;
    trio.run("UPDATE files SET id = 2, new = repeat('b', 9000000) WHERE id = 1").await;
    let (earlier, query) = (trio.catch_up(&trio.replica).await, "SELECT id, md5(old), n FROM files ORDER BY id");
    sql(&earlier, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT n FROM files WHERE id = 3").await;
    trio.run("ALTER TABLE files DROP new").await;
    for query in [query, "SELECT md5(old), n FROM files WHERE id = 2", "SELECT sum(n) FROM files"] {
        assert_eq!(trio.read(query).await, trio.run(query).await);
    }
    let refusal = earlier.simple_query("SELECT length(new) FROM files").await.unwrap_err();
    assert_eq!(refusal.code().map(|code| code.code()), Some("53200"));
    assert_eq!(trio.copies_of("files"), 0);
}

async fn trio_with_surgery() -> Trio {
    let postgres = Postgres::start_with_extension("pg_surgery", &["wal_level=logical"]).await;
    sql(&postgres.connect().await, &format!("CREATE EXTENSION pg_surgery; {ORDERS} CREATE TABLE notes (id int)")).await;
    let trio = Trio::reading_wal_of(postgres).await;
    trio.wait_for_hand_overs(1).await;
    trio.assert_returns("orders").await;
    trio
}

const KILL_FIRST_ORDER: &str = "SELECT heap_force_kill('orders', ARRAY['(0,1)'::tid]);";

#[tokio::test]
async fn a_row_that_pg_surgery_removes_in_a_savepoint_of_its_load_is_gone() {
    let trio = trio_with_surgery().await;
    for surgery in
        [KILL_FIRST_ORDER.into(), format!("INSERT INTO orders VALUES (3); {KILL_FIRST_ORDER} ROLLBACK TO a;")]
    {
        trio.run(&format!("BEGIN; TRUNCATE orders; INSERT INTO orders VALUES (1), (2); SAVEPOINT a; {surgery} END"))
            .await;
        trio.assert_returns("orders").await;
    }
}

#[tokio::test]
async fn one_use_of_pg_surgery_costs_one_copy() {
    let trio = trio_with_surgery().await;
    let _open = trio.begin("INSERT INTO notes VALUES (1)").await;
    trio.run_each(&["INSERT INTO orders VALUES (1)", KILL_FIRST_ORDER]).await;
    trio.assert_returns("orders").await;
    trio.reconnect().await;
    trio.assert_returns("orders").await;
    assert_eq!(trio.copies_of("orders"), 1, "needless copies");
}

#[tokio::test]
async fn a_row_that_pg_surgery_removes_in_the_transaction_of_a_rewrite_is_gone() {
    let trio = trio_with_surgery().await;
    trio.run_each(&["INSERT INTO orders VALUES (1)", &format!("CLUSTER orders USING orders_pkey; {KILL_FIRST_ORDER}")])
        .await;
    trio.assert_returns("orders").await;
    trio.create_tablespace().await;
    for rewrite in ["ALTER TABLE orders SET TABLESPACE cold;", "CLUSTER orders; SAVEPOINT a;"] {
        trio.run("TRUNCATE orders; INSERT INTO orders VALUES (1), (2)").await;
        trio.assert_returns("orders").await;
        trio.run(&format!("BEGIN; {rewrite} {KILL_FIRST_ORDER} END")).await;
        trio.assert_returns("orders").await;
    }
}
