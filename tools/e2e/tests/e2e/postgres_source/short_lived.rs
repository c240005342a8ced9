//! Objects that are made and dropped between two readings of the catalog. No commit of their time shows without them,
//! and other queries go on being answered.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::sleep;
use tokio_postgres::error::SqlState;

use super::right_or_refused::try_sql;
use super::{ORDERS, Trio, decoder_at, many_orders};
use crate::harness::{Node, Postgres, Shows, connect, expect_failure, sql, wait_for, within};

const SCHEMA: &str = "CREATE SCHEMA early; ALTER DATABASE postgres SET search_path = early, public;
    CREATE TABLE public.rates (id int PRIMARY KEY); INSERT INTO rates VALUES (1);
    CREATE TABLE public.phase (id int PRIMARY KEY, n int); INSERT INTO phase VALUES (1, 0);
    CREATE TABLE public.filler (id int PRIMARY KEY, pad text);
    CREATE FUNCTION word(int) RETURNS text RETURN '2';";

/// What makes an object, what drops it, and an expression that gives 2 on the source while it lives, and otherwise 1.
type Life<'a> = [&'a str; 3];

const VIEW: Life = ["CREATE VIEW early.rates AS SELECT 2 AS id", "DROP VIEW early.rates", "(SELECT id FROM rates)"];
const OVERLOAD: Life =
    ["CREATE FUNCTION early.round(int, int) RETURNS int RETURN 2", "DROP FUNCTION early.round", "round(id, 0)"];
const CAST: Life = ["CREATE CAST (int AS text) WITH FUNCTION word(int)", "DROP CAST (int AS text)", "id::text"];

/// The object lives for a few milliseconds at a time. A large transaction within its life has a replica stop there.
async fn answers_beside(flags: &[&str], life: Life<'_>) -> BTreeSet<String> {
    answers_of(&Trio::start_with(SCHEMA, flags).await, life).await
}

async fn answers_of(trio: &Trio, [make, drop, expression]: Life<'_>) -> BTreeSet<String> {
    let (source, reader) = (trio.postgres.connect().await, trio.catch_up(&trio.replica).await);
    let life = format!(
        "BEGIN; {make}; UPDATE phase SET n = 1; COMMIT;
         BEGIN; {drop}; UPDATE phase SET n = 0; INSERT INTO filler SELECT g, repeat('x', 1900) FROM generate_series(1, 150) g;
         DELETE FROM filler; COMMIT"
    );
    let (query, mut seen) = (format!("SELECT n, {expression} FROM phase"), BTreeSet::new());
    let live = async {
        for _ in 0..60 {
            sql(&source, &life).await;
            sleep(Duration::from_millis(50)).await;
        }
    };
    let read = async {
        loop {
            seen.extend(try_sql(&reader, &query).await.unwrap_or_default());
        }
    };
    tokio::select! {
        () = live => {}
        () = read => {}
    }
    seen
}

#[track_caller]
fn assert_real(seen: &BTreeSet<String>) {
    assert!(seen.iter().all(|row| row == "0|1" || row == "1|2"), "{seen:?}");
}

#[tokio::test]
async fn a_view_that_lives_for_a_moment_hides_its_namesake_meanwhile() {
    assert_real(&answers_beside(&[], VIEW).await);
}

#[tokio::test]
async fn an_overload_that_lives_for_a_moment_is_not_passed_by() {
    assert_real(&answers_beside(&[], OVERLOAD).await);
}

#[tokio::test]
async fn a_cast_that_lives_for_a_moment_is_not_passed_by() {
    assert_real(&answers_beside(&[], CAST).await);
}

#[tokio::test]
async fn a_role_that_loses_bypassrls_for_a_moment_is_bound_meanwhile() {
    let schema = format!(
        "{SCHEMA} CREATE ROLE ann BYPASSRLS IN ROLE pg_read_all_data; ALTER TABLE rates ENABLE ROW LEVEL SECURITY;
         CREATE VIEW anns AS TABLE rates; ALTER VIEW anns OWNER TO ann"
    );
    let life = ["ALTER ROLE ann NOBYPASSRLS", "ALTER ROLE ann BYPASSRLS", "(SELECT 2 - count(*) FROM anns)"];
    let seen = answers_of(&Trio::start_with(&schema, &["--read", "pgoutput"]).await, life).await;
    assert_real(&seen);
    assert!(!seen.is_empty(), "nothing was answered");
}

#[tokio::test]
async fn a_cast_whose_transaction_was_open_during_a_reading_is_not_passed_by() {
    let make = format!("{}; SELECT pg_sleep(0.04)", CAST[0]);
    assert_real(&answers_beside(&[], [&make, CAST[1], CAST[2]]).await);
}

#[tokio::test]
async fn a_cast_whose_transaction_was_open_during_a_reading_of_a_standby_is_not_passed_by() {
    let mut postgres = Postgres::start_at_least(16, &["wal_level=logical"]).await;
    sql(&postgres.connect().await, &format!("{SCHEMA} CREATE PUBLICATION reports FOR ALL TABLES")).await;
    let (standby, other) = (postgres.standby().await, postgres.connect().await);
    let later_transactions = async {
        loop {
            sql(&other, "UPDATE rates SET id = id; SELECT pg_log_standby_snapshot()").await;
            sleep(Duration::from_millis(20)).await;
        }
    };
    let follow = async {
        let mut decoder = decoder_at(&standby.address, &["--read", "pgoutput", "--publication", "reports"]);
        decoder.restart().await;
        let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
        let make = format!("{}; SELECT pg_sleep(0.1)", CAST[0]);
        assert_real(&answers_of(&trio, [&make, CAST[1], CAST[2]]).await);
        // The URL names no primary, so a wait must ask nobody.
        assert_waits_pass(&trio, "SET confirm_waits = off").await;
    };
    tokio::select! {
        () = later_transactions => {}
        () = follow => {}
    }
}

/// The dictionaries make each count long, and the commits make the readings many.
async fn answers_beside_long_counts(life: Life<'_>) -> BTreeSet<String> {
    let dictionaries = "DO $$ BEGIN FOR n IN 1..20000 LOOP
        EXECUTE format('CREATE TEXT SEARCH DICTIONARY public.d%s (TEMPLATE = simple)', n); END LOOP; END $$";
    let trio = Trio::start_with(&format!("{SCHEMA} {dictionaries}"), &["--read", "pgoutput"]).await;
    let other = trio.postgres.connect().await;
    let commits = async {
        loop {
            sql(&other, "UPDATE public.rates SET id = id").await;
            sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::select! {
        seen = answers_of(&trio, life) => seen,
        never = commits => never,
    }
}

#[tokio::test]
async fn a_cast_that_is_made_in_the_middle_of_a_count_is_not_passed_by() {
    assert_real(&answers_beside_long_counts(CAST).await);
}

/// A savepoint leaves a dead entry, which another session's scan clears just before the type makes one. The pause only
/// keeps all that between two readings.
#[tokio::test]
async fn a_type_that_takes_the_place_of_a_dead_index_entry_is_not_passed_by() {
    let schema = format!(
        "{SCHEMA} CREATE SCHEMA other; CREATE TYPE public.mood AS ENUM ('a', 'b'); ALTER TABLE phase ADD mood public.mood"
    );
    let trio = Trio::start_with(&schema, &["--read", "pgoutput"]).await;
    let scan = "SET enable_seqscan = off; SET enable_bitmapscan = off;
        SELECT count(*) FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = 'other'::regnamespace";
    let life = "BEGIN; CREATE TYPE early.mood AS ENUM ('b', 'a'); UPDATE phase SET n = 1; COMMIT;
        BEGIN; DROP TYPE early.mood; UPDATE phase SET n = 0;
        INSERT INTO filler SELECT g, repeat('x', 1900) FROM generate_series(1, 150) g; DELETE FROM filler; COMMIT";
    let query = "SELECT n, CASE WHEN 'a'::mood < 'b'::mood THEN 1 ELSE 2 END FROM phase";
    let (source, reader) = (trio.postgres.connect().await, trio.catch_up(&trio.replica).await);
    let mut seen = BTreeSet::from_iter(sql(&reader, query).await);
    let live = async {
        for _ in 0..40 {
            let other = trio.begin("SAVEPOINT made; CREATE TYPE other.mood AS ENUM ('a')").await;
            sql(&source, "UPDATE phase SET n = 0").await;
            sleep(Duration::from_millis(300)).await;
            trio.decoder.pause();
            sleep(Duration::from_millis(50)).await;
            sql(&other, "ROLLBACK TO made").await;
            sql(&source, scan).await;
            sql(&source, life).await;
            trio.decoder.resume();
            trio.catch_up(&trio.replica).await;
            sql(&other, "COMMIT").await;
        }
    };
    let read = async {
        while !seen.contains("1|1") {
            seen.extend(try_sql(&reader, query).await.unwrap_or_default());
        }
    };
    tokio::select! {
        () = live => {}
        () = read => {}
    }
    assert_real(&seen);
}

#[tokio::test]
async fn a_cast_that_lives_for_a_moment_is_found_in_the_wal() {
    assert_real(&answers_beside(&["--read", "wal"], CAST).await);
}

#[tokio::test]
async fn a_table_is_not_called_missing_just_after_its_namesake_was_dropped() {
    let trio =
        Trio::start_with(&format!("{SCHEMA} CREATE TABLE public.noise (id serial PRIMARY KEY)"), &["--read", "wal"])
            .await;
    let (source, reader) = (trio.postgres.connect().await, trio.catch_up(&trio.replica).await);
    let migrate = async {
        for round in 0..12 {
            sql(&source, "CREATE TABLE early.rates (id int PRIMARY KEY); INSERT INTO early.rates VALUES (2); UPDATE phase SET n = 1").await;
            sleep(Duration::from_millis(700)).await;
            sql(&source, "DROP TABLE early.rates; UPDATE phase SET n = 0").await;
            for (step, pause) in [0, 10, 30, 50, 100, 100].into_iter().enumerate() {
                sleep(Duration::from_millis(pause)).await;
                sql(&source, &format!("CREATE TABLE made_{round}_{step} (id int PRIMARY KEY); UPDATE phase SET n = 0"))
                    .await;
            }
        }
    };
    let write = async |durability| {
        let writer = trio.postgres.connect().await;
        sql(&writer, &format!("SET synchronous_commit = {durability}")).await;
        loop {
            sql(&writer, "INSERT INTO noise DEFAULT VALUES").await;
            sleep(Duration::from_millis(5)).await;
        }
    };
    let mut seen = BTreeSet::new();
    let read = async {
        loop {
            match try_sql(&reader, "SELECT n, (SELECT id FROM rates) FROM phase").await {
                Ok(rows) => seen.extend(rows),
                Err(error) => assert_eq!(error.code(), Some(&SqlState::OBJECT_IN_USE), "{error:?}"),
            }
        }
    };
    tokio::select! {
        () = migrate => {}
        () = write("on") => {}
        () = write("off") => {}
        () = read => {}
    }
    assert_real(&seen);
}

#[tokio::test]
async fn queries_are_answered_while_a_replica_passes_the_time_that_the_decoder_was_away() {
    let mut trio = Trio::start(&format!("{ORDERS} {SCHEMA}")).await;
    let reader = trio.catch_up(&trio.replica).await;
    trio.decoder.kill_and_lose_catalog();
    let [make, drop, expression] = VIEW;
    trio.run(&format!("{make}; UPDATE phase SET n = 1")).await;
    for batch in 0..5 {
        trio.run(&many_orders(batch * 20000)).await;
    }
    trio.run(&format!("{drop}; UPDATE phase SET n = 2")).await;
    trio.decoder.start();
    let query = format!("SELECT n, {expression}, (SELECT count(*) FROM orders) FROM phase");
    wait_for("the last commit", async || {
        let shown = sql(&reader, &query).await.remove(0);
        (shown != "0|1|0").then(|| assert_eq!(shown, "2|1|100000"))
    })
    .await;
}

#[tokio::test]
async fn a_replica_moves_on_while_the_catalog_never_rests() {
    let trio = Trio::start(SCHEMA).await;
    let (source, reader) = (trio.postgres.connect().await, trio.catch_up(&trio.replica).await);
    let churn = async {
        loop {
            sql(&source, "CREATE TEMP TABLE scratch (id int) ON COMMIT DROP; UPDATE phase SET n = n + 1").await;
        }
    };
    let follow = async {
        sql(&reader, "SET max_staleness = '1s'").await;
        let mut seen = BTreeSet::new();
        wait_for("many commits to show", async || {
            seen.extend(try_sql(&reader, "SELECT n FROM phase").await.unwrap_or_default());
            (seen.len() > 50).then_some(())
        })
        .await;
        trio.catch_up(&trio.replica).await;
    };
    tokio::select! {
        () = churn => {}
        () = follow => {}
    }
}

/// Three sessions wait for a standby, and are let go in turn. So at every moment the source shows a commit of the fourth
/// that is later in its WAL than one that it does not show yet. In `churn`, `$SESSION` is the session's number.
async fn beside_commits_out_of_order(read: &str, churn: [&str; 2], check: impl AsyncFnOnce(&Trio)) {
    let postgres =
        Postgres::start_with(&["wal_level=logical", "synchronous_standby_names=away", "synchronous_commit=local"])
            .await;
    sql(&postgres.connect().await, &format!("{SCHEMA} CREATE TABLE public.ticks (id serial PRIMARY KEY)")).await;
    let staging: String = (0..4).map(|n| format!("CREATE TABLE public.staging_{n} (id int PRIMARY KEY);")).collect();
    sql(&postgres.connect().await, &staging).await;
    let mut decoder = decoder_at(&postgres.address, &["--read", read]);
    decoder.restart().await;
    let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    trio.catch_up(&trio.replica).await;
    let repeat = async |number: u8, is_synchronous: bool, work: &str| {
        let work = work.replace("$SESSION", &number.to_string());
        let session = trio.postgres.connect().await;
        sql(&session, &format!("SET synchronous_commit = {is_synchronous}")).await;
        loop {
            if let Err(error) = session.simple_query(&format!("{work}; INSERT INTO ticks DEFAULT VALUES")).await {
                assert_eq!(error.code(), Some(&SqlState::QUERY_CANCELED), "{error:?}");
            }
            sleep(Duration::from_millis(1)).await;
        }
    };
    let release = async {
        let session = trio.postgres.connect().await;
        let first = "SELECT pg_cancel_backend((array_agg(pid ORDER BY backend_xid::text::int8))[1])
            FROM pg_stat_activity WHERE wait_event = 'SyncRep' HAVING count(*) = 3";
        loop {
            sql(&session, first).await;
            sleep(Duration::from_millis(20)).await;
        }
    };
    let follow = async {
        trio.wait_on_source("count(*) > 100 FROM ticks").await;
        check(&trio).await;
    };
    let load = async {
        tokio::join!(
            repeat(0, true, churn[0]),
            repeat(1, true, churn[0]),
            repeat(2, true, churn[0]),
            repeat(3, false, churn[1]),
            release
        );
    };
    tokio::select! {
        () = load => {}
        () = follow => {}
    }
}

async fn assert_moves_on(trio: &Trio) {
    assert_waits_pass(trio, "").await;
}

async fn assert_waits_pass(trio: &Trio, setting: &str) {
    let (source, reader) = (trio.postgres.connect().await, connect(&trio.replica.url()).await.unwrap());
    sql(&reader, setting).await;
    for _ in 0..5 {
        let written = sql(&source, "SELECT pg_current_wal_insert_lsn()").await.remove(0);
        sql(&reader, &format!("WAIT FOR LSN '{written}' WITH (TIMEOUT '60s')")).await;
    }
}

const MIGRATION: &str = "ALTER TABLE rates ALTER id SET DEFAULT 1";
const SCRATCH: &str = "CREATE TEMP TABLE scratch (id int PRIMARY KEY, note text) ON COMMIT DROP";

#[tokio::test]
async fn temporary_tables_stop_no_replica_beside_commits_out_of_order() {
    beside_commits_out_of_order("pgoutput", [SCRATCH, SCRATCH], assert_moves_on).await;
}

#[tokio::test]
async fn nor_do_they_in_a_large_catalog() {
    let check = async |trio: &Trio| {
        trio.run(&super::large_catalogs::padding("public.number")).await;
        assert_moves_on(trio).await;
    };
    beside_commits_out_of_order("pgoutput", [SCRATCH, SCRATCH], check).await;
}

#[tokio::test]
async fn temporary_tables_in_the_wal_stop_no_replica_beside_commits_out_of_order() {
    beside_commits_out_of_order("wal", [SCRATCH, SCRATCH], assert_moves_on).await;
}

#[tokio::test]
async fn endless_migrations_in_the_wal_stop_no_replica_beside_commits_out_of_order() {
    beside_commits_out_of_order("wal", ["", MIGRATION], assert_moves_on).await;
}

#[tokio::test]
async fn endless_migrations_stop_no_replica_beside_commits_out_of_order() {
    beside_commits_out_of_order("pgoutput", ["", MIGRATION], assert_moves_on).await;
}

#[tokio::test]
async fn views_that_come_and_go_stop_no_replica_beside_commits_out_of_order() {
    let life = format!("BEGIN; {}; COMMIT; {}", VIEW[0], VIEW[1]);
    beside_commits_out_of_order("pgoutput", ["", &life], assert_moves_on).await;
}

#[tokio::test]
async fn a_source_that_counts_nothing_stops_no_replica_beside_commits_out_of_order() {
    beside_commits_out_of_order("pgoutput", ["", ""], async |trio: &Trio| {
        trio.run("ALTER SYSTEM SET track_counts = off").await;
        trio.run("SELECT pg_reload_conf()").await;
        trio.wait_on_source("NOT current_setting('track_counts')::bool").await;
        assert_moves_on(trio).await;
    })
    .await;
}

#[tokio::test]
async fn truncations_that_are_overtaken_stop_no_replica_beside_commits_out_of_order() {
    beside_commits_out_of_order("pgoutput", ["TRUNCATE staging_$SESSION", ""], assert_moves_on).await;
}

#[tokio::test]
async fn such_migrations_let_replicas_move_on_or_make_the_decoder_say_why_not() {
    let migration = "DROP VIEW IF EXISTS early.view_$SESSION; CREATE VIEW early.view_$SESSION AS SELECT 1";
    beside_commits_out_of_order("pgoutput", [migration, ""], async |trio: &Trio| {
        let says_why = trio.decoder.wait_until("says why", |status| {
            !status.ready && status.cause.iter().any(|it| it.contains("pause the migrations"))
        });
        tokio::select! {
            _ = says_why => println!("the decoder has said why"),
            _ = trio.catch_up(&trio.replica) => {}
        }
    })
    .await;
}

#[tokio::test]
async fn migrations_that_write_rows_and_are_overtaken_stop_no_replica_beside_commits_out_of_order() {
    let migration = "DROP VIEW IF EXISTS early.view_$SESSION; CREATE VIEW early.view_$SESSION AS SELECT 1";
    beside_commits_out_of_order("pgoutput", [migration, ""], async |trio: &Trio| {
        let moves_on = within(10, "the replica to move on", assert_moves_on(trio));
        expect_failure(
            "overtaken-migrations-hold-replicas-back",
            Shows::SometimesSaying("waiting for the replica to move on"),
            moves_on,
        )
        .await;
    })
    .await;
}

/// The commits that mark the view's life write rows, and overtake others.
#[tokio::test]
async fn a_view_that_lives_for_a_moment_is_not_passed_by_beside_commits_out_of_order() {
    let [make, drop, expression] = VIEW;
    let life = format!("BEGIN; {make}; UPDATE phase SET n = 1; COMMIT; BEGIN; UPDATE phase SET n = 0; COMMIT; {drop}");
    beside_commits_out_of_order("pgoutput", ["", &life], async |trio: &Trio| {
        let (reader, mut seen) = (connect(&trio.replica.url()).await.unwrap(), BTreeSet::new());
        let query = format!("SELECT n, {expression} FROM phase");
        let read = async {
            loop {
                seen.extend(try_sql(&reader, &query).await.unwrap_or_default());
            }
        };
        let follow = async {
            for _ in 0..10 {
                assert_moves_on(trio).await;
            }
        };
        tokio::select! {
            () = read => {}
            () = follow => {}
        }
        assert!(!seen.contains("1|1"), "{seen:?}");
    })
    .await;
}

/// The drop writes no row, so it is not in the stream. A reading that has seen it says nothing of an earlier place.
#[tokio::test]
async fn nor_is_it_while_every_reading_misses_a_commit_that_may_be_a_migration() {
    let [make, drop, expression] = VIEW;
    let birth = format!(
        "BEGIN; SET LOCAL synchronous_commit = off; DO $$ BEGIN IF $SESSION = 0 AND to_regclass('early.rates') IS NULL THEN
             {make}; UPDATE phase SET n = 1;
         END IF; END $$; COMMIT; {SCRATCH}"
    );
    let death = format!(
        "DO $$ BEGIN IF to_regclass('early.rates') IS NOT NULL THEN
             PERFORM pg_sleep(0.003); UPDATE phase SET n = 0; COMMIT; {drop};
         END IF; END $$"
    );
    beside_commits_out_of_order("pgoutput", [&birth, ""], async |trio: &Trio| {
        let other = trio.postgres.connect().await;
        let kill = async {
            loop {
                sql(&other, &death).await;
                sleep(Duration::from_millis(1)).await;
            }
        };
        let (reader, mut seen) = (connect(&trio.replica.url()).await.unwrap(), BTreeSet::new());
        let query = format!("SELECT n, {expression} FROM phase");
        let read = async {
            loop {
                seen.extend(try_sql(&reader, &query).await.unwrap_or_default());
            }
        };
        tokio::select! {
            () = read => {}
            () = kill => {}
            () = sleep(Duration::from_secs(8)) => {}
        }
        assert!(!seen.contains("1|1"), "{seen:?}");
    })
    .await;
}
