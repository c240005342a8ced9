//! Catalogs that are wide, or that grow fast: what following them costs the source and the decoder.

use super::promises::{WAL, assert_fits, wait_for_answer, wait_for_log};
use super::{ORDERS, Trio};
use crate::harness::{Shows, assert_mentions, expect_failure};

/// A table of 1,200 columns with defaults, in 32 partitions.
fn features() -> String {
    let columns = String::from_iter((0..1200).map(|n| format!(", feature_{n} real DEFAULT 0")));
    let partition =
        |n| format!("CREATE TABLE features_{n} PARTITION OF features FOR VALUES WITH (MODULUS 32, REMAINDER {n});");
    let partitions = String::from_iter((0..32).map(partition));
    format!("CREATE TABLE features (id int PRIMARY KEY {columns}) PARTITION BY HASH (id); {partitions}")
}

const RECENT: &str = "INSERT INTO orders VALUES (1); CREATE VIEW recent AS SELECT id FROM orders;";

#[tokio::test]
async fn the_defaults_of_wide_tables_are_mirrored_and_hold_up_no_migration() {
    let trio = Trio::start(&format!("{ORDERS} {RECENT} {} ANALYZE", features())).await;
    let migrate = async {
        loop {
            trio.run("BEGIN; SET lock_timeout = '10s'; LOCK orders; ROLLBACK; SELECT pg_sleep(0.1)").await;
        }
    };
    tokio::select! {
        () = wait_for_answer(&trio.replica, "SELECT id FROM recent", "1") => {}
        () = migrate => {}
    }
    let printed =
        "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'features_7'::regclass AND adnum = 9";
    wait_for_answer(&trio.replica, printed, "0").await;
}

/// So many tenants, each with a function `f` whose body has a comment of so many bytes.
fn functions(tenants: u32, bytes: u32) -> String {
    format!(
        "DO $$ BEGIN FOR n IN 1..{tenants} LOOP
             EXECUTE format('CREATE SCHEMA tenant_%s; CREATE FUNCTION tenant_%1$s.f(a int) RETURNS int LANGUAGE sql AS %L',
                            n, 'SELECT a /*' || repeat('x', {bytes}) || '*/');
         END LOOP; END $$;"
    )
}

#[tokio::test]
async fn the_texts_of_many_functions_fit_in_the_decoders_budget() {
    let trio = Trio::start_with(&format!("{ORDERS} {}", functions(1000, 100_000)), &["--memory", "128MB"]).await;
    assert_fits(&trio.decoder, wait_for_answer(&trio.replica, "SELECT tenant_1000.f(7)", "7")).await;
}

#[tokio::test]
async fn reading_the_functions_of_many_tenants_does_not_visit_each_ones_namesakes() {
    const TENANTS: u32 = 2000;
    let mut trio = Trio::start(&format!("{ORDERS} {} ANALYZE", functions(TENANTS, 0))).await;
    wait_for_answer(&trio.replica, "SELECT tenant_1.f(7)", "7").await;
    // A session reports all its work as it ends.
    trio.decoder.kill();
    trio.wait_on_source("count(*) = 0 FROM pg_stat_activity WHERE application_name = 'freshet'").await;
    let visits = "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_sys_tables WHERE relname = 'pg_proc'";
    let visits: u32 = trio.run(visits).await[0].parse().unwrap();
    assert!(visits < TENANTS * TENANTS, "the source has read {visits} rows of pg_proc");
}

/// Commits the statement so many times, with the count for `%1$s`, while the decoder is behind. It must not then send
/// replicas all that it has so far at each of those commits.
async fn assert_is_taken_in_bulk(schema: &str, times: u32, statement: &str) {
    assert_mentions(&log_after_a_backlog(schema, times, statement).await, &[READ_ANEW]);
}

const READ_ANEW: &str = "so its catalog is read anew";

async fn log_after_a_backlog(schema: &str, times: u32, statement: &str) -> String {
    let trio = Trio::start_with(&format!("{ORDERS} {schema}"), &WAL).await;
    wait_for_log(&trio.decoder, "from the WAL from now on").await;
    trio.decoder.pause();
    trio.run(&format!(
        "DO $$ BEGIN FOR n IN 1..{times} LOOP EXECUTE format('{statement}', n); COMMIT; END LOOP; END $$"
    ))
    .await;
    trio.run("INSERT INTO orders VALUES (1); SELECT pg_sleep(2)").await;
    trio.decoder.resume();
    wait_for_answer(&trio.replica, "SELECT id FROM orders", "1").await;
    trio.decoder.log()
}

#[tokio::test]
async fn thousands_of_new_roles_are_taken_in_bulk() {
    assert_is_taken_in_bulk("", 6000, "CREATE ROLE user_%1$s LOGIN").await;
}

#[tokio::test]
async fn thousands_of_new_partitions_are_taken_in_bulk() {
    let partition = "CREATE TABLE events_%1$s PARTITION OF events FOR VALUES IN (%1$s)";
    assert_is_taken_in_bulk("CREATE TABLE events (id int) PARTITION BY LIST (id)", 3000, partition).await;
}

#[tokio::test]
async fn a_new_table_for_each_of_thousands_of_tenants_is_taken_in_bulk() {
    assert_is_taken_in_bulk("", 3000, "CREATE SCHEMA tenant_%1$s CREATE TABLE notes (id int)").await;
}

/// Each commit has the parent judged again with all its children, but sends too little to count as a flood.
#[tokio::test]
async fn a_thousand_new_children_are_taken_in_bulk() {
    let child = "CREATE TABLE events_%1$s (PRIMARY KEY (id)) INHERITS (events)";
    let log = log_after_a_backlog("CREATE TABLE events (id int PRIMARY KEY)", 1000, child).await;
    let promise = async { assert!(log.contains(READ_ANEW), "they were followed one by one") };
    expect_failure("bulk-ddl-stalls-replicas", Shows::SometimesSaying("followed one by one"), promise).await;
}

#[tokio::test]
async fn a_large_enum_of_many_tables_fits_in_the_decoders_budget() {
    let each =
        |times, ddl| format!("DO $$ BEGIN FOR n IN 1..{times} LOOP EXECUTE format('{ddl}', n); END LOOP; END $$");
    let tables = each(700, "CREATE TABLE t%s (kind kind)");
    let schema = format!("{ORDERS} CREATE TYPE kind AS ENUM (); {tables}");
    let trio = Trio::start_with(&schema, &[WAL, ["--memory", "128MB"]].concat()).await;
    trio.assert_returns("t700").await;
    trio.run(&each(3000, "ALTER TYPE kind ADD VALUE ''a label that is long enough to weigh, number %s''")).await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    wait_for_answer(&trio.replica, "SELECT id FROM orders", "1").await;
    let fits = assert_fits(&trio.decoder, async {});
    expect_failure("enum-of-many-tables-overruns-the-decoder", Shows::Saying("peak_bytes"), fits).await;
}
