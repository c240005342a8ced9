//! What is kept off the replicas stays off when the source copies it into another table.

use super::promises::{PGOUTPUT, WAL, drop_slots, wait_for_log};
use super::protections::assert_has_no_secret;
use super::{Trio, reads_wal};
use crate::harness::{assert_mentions, rows_or_refusal, sql, wait_for};

const USERS: &str = "
    CREATE TABLE users (id int PRIMARY KEY, password text); INSERT INTO users VALUES (1, 'hunter-1');";
const GUARD_USERS: &str = "ALTER TABLE users ENABLE ROW LEVEL SECURITY";
const LOAD_USERS: &str = "INSERT INTO users SELECT id, 'hunter-' || md5(id::text) FROM generate_series(2, 50000) id";

/// Waits until the table can be read, and returns all that the replica shows of it.
async fn shown(trio: &Trio, table: &str) -> Vec<String> {
    let (replica, query) = (trio.catch_up(&trio.replica).await, format!("SELECT * FROM {table} ORDER BY 1"));
    wait_for("the table to stream", async || replica.simple_query(&query).await.ok()).await;
    sql(&replica, &query).await
}

#[tokio::test]
async fn a_table_that_holds_rows_which_are_kept_off_is_set_aside() {
    let schema = format!(
        "{USERS} CREATE TABLE audit AS SELECT 1 AS id, 'hunter-2' AS note;
         CREATE TYPE wage AS (id int, note text); CREATE TABLE pay OF wage; ALTER TABLE pay ENABLE ROW LEVEL SECURITY;
         CREATE TABLE files (id int, note text); CREATE TABLE letters () INHERITS (files);
         CREATE TABLE towns (id int PRIMARY KEY, note text);
         CREATE DOMAIN audits AS audit[]; CREATE TYPE nest AS (all_of audits);"
    );
    let holders = [
        ("users", "ROW(1, 'hunter-3')", "public.users, which has an excluded column"),
        ("nest[]", "ARRAY[ROW(ARRAY[ROW(1, 'hunter-4')::audit])::nest]", "public.audit, which is excluded"),
        ("pay", "ROW(1, 'hunter-5')", "public.pay, which has row security"),
        ("wage", "ROW(1, 'hunter-6')", "public.pay, which has row security"),
        ("files", "ROW(1, 'hunter-7')", "public.letters, which is excluded"),
    ];
    let logs = |name: &str| -> String {
        let log = |(number, (ty, value, _))| {
            format!(
                "CREATE TABLE {name}{number} (id int PRIMARY KEY, was {ty}); INSERT INTO {name}{number} VALUES (1, {value});"
            )
        };
        holders.into_iter().enumerate().map(log).collect()
    };
    for read in [PGOUTPUT, WAL] {
        let flags = [read[0], read[1], "--exclude=audit,letters", "--exclude-columns=users.password"];
        let mut trio = Trio::start_with(&format!("{schema} {}", logs("old")), &flags).await;
        trio.run(&logs("new")).await;
        for (number, (_, _, why)) in holders.into_iter().enumerate() {
            for table in [format!("old{number}"), format!("new{number}")] {
                let remedy = format!("public.{table}.was in --exclude-columns");
                assert_mentions(&trio.wait_until_set_aside(&table).await, &["its column was", why, &remedy]);
            }
        }
        trio.decoder.flags.push("--exclude-columns=old0.was".into());
        trio.decoder.restart().await;
        assert_eq!(shown(&trio, "old0").await, ["1"]);
        assert_has_no_secret(&trio.decoder);

        if read == PGOUTPUT {
            trio.run("CREATE TABLE visits (id int PRIMARY KEY, town towns); INSERT INTO visits VALUES (1, '(1,a)')")
                .await;
            trio.assert_returns("visits").await;
            trio.run("ALTER TABLE towns ENABLE ROW LEVEL SECURITY").await;
            assert_mentions(&trio.wait_until_set_aside("visits").await, &["--lift exclude-columns=public.visits.town"]);
            trio.decoder.flags.push("--lift=exclude-columns=public.visits.town".into());
            trio.decoder.restart().await;
            trio.assert_returns("visits").await;
        }
    }
}

#[tokio::test]
async fn such_a_column_reaches_no_file_while_only_an_open_job_knows_of_it() {
    let schema = format!(
        "{USERS} DELETE FROM users; {GUARD_USERS};
         CREATE TABLE log (id int PRIMARY KEY); INSERT INTO log SELECT generate_series(1, 20000)"
    );
    let trio = Trio::start(&schema).await;
    let migration = "CREATE DOMAIN old AS users; ALTER TABLE log ADD was old; UPDATE log SET was = ROW(id, 'hunter-2')";
    let job = trio.begin(migration).await;
    trio.catch_up(&trio.replica).await;
    assert_has_no_secret(&trio.decoder);
    sql(&job, "COMMIT").await;
    assert_mentions(&trio.wait_until_set_aside("log").await, &["can hold rows of public.users"]);
    assert_has_no_secret(&trio.decoder);
}

#[tokio::test]
async fn no_row_of_a_job_that_enables_row_security_is_shown_to_those_whom_it_binds() {
    let schema =
        "CREATE TABLE users (id int PRIMARY KEY, password text); CREATE ROLE ann LOGIN IN ROLE pg_read_all_data";
    let count = "SELECT count(*) FROM users";
    for (read, first, second) in [(PGOUTPUT, GUARD_USERS, LOAD_USERS), (WAL, LOAD_USERS, GUARD_USERS)] {
        let trio = Trio::start_with(schema, &read).await;
        trio.assert_returns("users").await;
        if read == WAL {
            wait_for_log(&trio.decoder, "the catalog is taken from the WAL").await;
        }
        let (ann, stranger) = (trio.replica_as("ann").await, trio.replica_as("stranger").await);
        let job = trio.begin(&format!("{first}; {second}")).await;
        trio.wait_for_staging().await;
        assert_eq!([sql(&ann, count).await, sql(&stranger, count).await], [["0"], ["0"]]);
        sql(&job, "COMMIT").await;
        assert_eq!([trio.read(count).await, sql(&ann, count).await], [["49999"], ["0"]]);
        assert_mentions(&rows_or_refusal(&stranger, count).await.unwrap_err(), &["permission denied"]);
    }
}

/// A source with a protected table, and a large one with a column of the composite type `entry`.
async fn beside_a_log_of_entries(read: [&str; 2]) -> Trio {
    let schema = format!(
        "{USERS} DELETE FROM users; {GUARD_USERS};
         CREATE TYPE detail AS (note text); CREATE TYPE entry AS (number int, details detail[]);
         CREATE TABLE log (id int PRIMARY KEY, was entry); INSERT INTO log SELECT generate_series(1, 20000)"
    );
    let trio = Trio::start_with(&schema, &read).await;
    trio.assert_returns("log").await;
    trio
}

#[tokio::test]
async fn nor_does_a_field_that_an_open_job_has_added_to_a_composite_type() {
    let user = "ROW(id, 'hunter-2')";
    let added = format!("ALTER TYPE entry ADD ATTRIBUTE who users; UPDATE log SET was = ROW(id, NULL, {user})");
    let exchanged_within = format!(
        "ALTER TYPE detail DROP ATTRIBUTE note, ADD ATTRIBUTE who users;
         UPDATE log SET was = ROW(id, ARRAY[ROW({user})::detail])"
    );
    for (read, migration) in [(PGOUTPUT, &added), (PGOUTPUT, &exchanged_within), (WAL, &exchanged_within)] {
        let trio = beside_a_log_of_entries(read).await;
        trio.run(migration).await;
        assert_mentions(&trio.wait_until_set_aside("log").await, &["can hold rows of public.users"]);
        assert_has_no_secret(&trio.decoder);
    }
}

#[tokio::test]
async fn a_job_that_only_writes_composite_values_costs_no_copy() {
    let trio = beside_a_log_of_entries(PGOUTPUT).await;
    trio.run("UPDATE log SET was = ROW(id, NULL)").await;
    trio.run("BEGIN; ALTER TYPE entry ADD ATTRIBUTE who users; ROLLBACK").await;
    trio.run("UPDATE log SET was = ROW(-id, ARRAY[ROW('(a)')::detail])").await;
    trio.assert_returns("log").await;
    assert_eq!(trio.copies_of("log"), 0);
}

#[tokio::test]
async fn so_is_one_that_holds_rows_of_a_table_which_the_publication_leaves_out() {
    let log = "CREATE TABLE log (id int PRIMARY KEY, was users); INSERT INTO log SELECT id, users FROM users";
    let schema = format!("{USERS} {log}; CREATE PUBLICATION reports FOR TABLE log");
    let trio = Trio::start_with(&schema, &["--publication=reports"]).await;
    assert_mentions(&trio.wait_until_set_aside("log").await, &["public.users, which is not in the publication"]);
    assert_has_no_secret(&trio.decoder);
    trio.run("ALTER PUBLICATION reports ADD TABLE users").await;
    if !reads_wal() {
        trio.assert_returns("log").await;
    }
}

#[tokio::test]
async fn an_excluded_columns_name_is_not_taken_for_another_columns() {
    let schema = "CREATE TABLE o (id int PRIMARY KEY, email text); INSERT INTO o VALUES (1, 'a'), (2, 'b');
        CREATE TABLE i (id int PRIMARY KEY, email text); INSERT INTO i VALUES (1, 'b'), (2, 'a')";
    let trio = Trio::start_with(schema, &["--exclude-columns=i.email"]).await;
    let replica = trio.catch_up(&trio.replica).await;
    for query in [
        "SELECT id FROM o WHERE id IN (SELECT id FROM i WHERE email = 'a')",
        "SELECT id FROM o WHERE id = 1 AND EXISTS (SELECT FROM i WHERE i.id = o.id AND email = 'a')",
        "SELECT (SELECT email FROM (SELECT * FROM i) AS whole WHERE id = 1) FROM o WHERE id = 1",
        "SELECT count(*) FROM o NATURAL JOIN i",
        "SELECT count(*) FROM i NATURAL JOIN i AS again",
        "SELECT 1 AS email, count(*) FROM i GROUP BY email",
        "SELECT 1 AS email, count(*) FROM i WHERE id < 3 GROUP BY email",
    ] {
        let answer = rows_or_refusal(&replica, query).await;
        assert!(answer.as_ref().is_err_and(|refusal| refusal.starts_with("42703")), "{query}: {answer:?}");
    }
    for query in [
        "SELECT id FROM o WHERE id IN (SELECT id FROM i WHERE o.email = 'a')",
        "SELECT email FROM o WHERE id IN (SELECT id FROM i) ORDER BY email",
        "SELECT o.email FROM o JOIN i USING (id) ORDER BY 1",
    ] {
        assert_eq!(sql(&replica, query).await, trio.run(query).await, "{query}");
    }
}

/// These are the tables that pg_repack makes.
#[tokio::test]
async fn the_work_tables_of_pg_repack_are_not_followed() {
    for read in [PGOUTPUT, WAL] {
        let trio = Trio::start_with(USERS, &[read[0], read[1], "--exclude=users"]).await;
        let oid = trio.run("SELECT 'users'::regclass::oid").await.concat();
        trio.run(&format!(
            "CREATE SCHEMA repack; CREATE TABLE repack.log_{oid} (id bigserial PRIMARY KEY, row users);
             CREATE TABLE repack.table_{oid} (LIKE users INCLUDING ALL); INSERT INTO repack.table_{oid} TABLE users;
             CREATE TABLE repack.log_2024 (id int PRIMARY KEY); INSERT INTO repack.log_2024 VALUES (1)"
        ))
        .await;
        trio.assert_returns("repack.log_2024").await;
        assert_eq!(trio.read("SELECT count(*) FROM freshet_tables").await, ["1"]);
        assert_has_no_secret(&trio.decoder);
    }
}

#[tokio::test]
async fn a_new_column_with_an_excluded_name_is_kept_off_until_it_is_lifted_and_an_old_one_is_not() {
    let schema = format!(
        "{USERS} CREATE TABLE doors (id int PRIMARY KEY, password text) PARTITION BY LIST (id);
         CREATE TABLE doors_1 PARTITION OF doors FOR VALUES IN (1); INSERT INTO doors VALUES (1, 'sesame');
         CREATE TABLE profiles (id int PRIMARY KEY)"
    );
    let like_users = |name| format!("CREATE TABLE {name} (LIKE users INCLUDING ALL); INSERT INTO {name} TABLE users");
    for read in [PGOUTPUT, WAL] {
        let mut trio = Trio::start_with(&schema, &[read[0], read[1], "--exclude-columns=users.password"]).await;
        trio.run(&like_users("users_new")).await;
        trio.run("ALTER TABLE profiles ADD password text; INSERT INTO profiles TABLE users").await;
        trio.run("CREATE TABLE doors_2 PARTITION OF doors FOR VALUES IN (2); INSERT INTO doors VALUES (2, 'friend')")
            .await;
        trio.run("CREATE TABLE banned (password text PRIMARY KEY); INSERT INTO banned VALUES ('hunter-2')").await;
        assert_mentions(&trio.wait_until_set_aside("banned").await, &["--lift exclude-columns=public.banned.password"]);
        wait_for_log(&trio.decoder, "--lift exclude-columns=users_new.password").await;

        // The rule outlasts a copy of all tables, even by a decoder that has lost its disk.
        let mut hidden = vec!["users_new", "profiles"];
        for (table, loses_disk) in [("after_the_slot", false), ("after_the_disk", true)] {
            trio.catch_up(&trio.replica).await;
            trio.decoder.kill();
            if loses_disk {
                trio.decoder.wipe();
            } else {
                drop_slots(&trio.postgres).await;
            }
            trio.run(&like_users(table)).await;
            trio.decoder.restart().await;
            hidden.push(table);
            for table in &hidden {
                assert_eq!(shown(&trio, table).await, ["1"], "{table}");
            }
            assert_eq!(shown(&trio, "doors").await, ["1|sesame", "2|friend"]);
            assert_has_no_secret(&trio.decoder);
        }

        trio.decoder.flags.push("--lift=exclude-columns=profiles.password".into());
        trio.decoder.restart().await;
        assert_eq!(shown(&trio, "profiles").await, ["1|hunter-1"]);
        trio.decoder.flags.pop();
        trio.decoder.restart().await;
        assert_eq!(shown(&trio, "profiles").await, ["1|hunter-1"]);
        assert_eq!(shown(&trio, "users_new").await, ["1"]);
    }
}

#[tokio::test]
async fn a_name_that_the_source_has_cut_short_is_excluded_as_it_was_typed() {
    let (table, column) = ("t".repeat(70), "c".repeat(70));
    let schema = format!(
        "CREATE TABLE {table} (id int PRIMARY KEY); CREATE TABLE people (id int PRIMARY KEY, {column} text);
         INSERT INTO {table} VALUES (1); INSERT INTO people VALUES (1, 'swordfish')"
    );
    let trio =
        Trio::start_with(&schema, &["--exclude", &table, "--exclude-columns", &format!("people.{column}")]).await;
    let replica = trio.catch_up(&trio.replica).await;
    assert_eq!(sql(&replica, "SELECT id FROM people").await, ["1"]);
    for query in [format!("TABLE {}", &table[..63]), format!("SELECT {} FROM people", &column[..63])] {
        assert!(replica.simple_query(&query).await.is_err(), "{query} is answered");
    }
}
