//! Generated columns whose stored values are not what their expressions give, and those that cannot be published.

use std::cell::Cell;

use super::right_or_refused::PGOUTPUT;
use super::{ORDERS, Trio, decoder_at};
use crate::harness::{Node, Postgres, Relay, assert_mentions, only_pgoutput, sql};

const SHARES: &str = "
    CREATE TABLE shares (id int PRIMARY KEY, note text, third int GENERATED ALWAYS AS (id / 3.0) STORED);
    INSERT INTO shares VALUES (9), (10);";
/// The source casts the 3 that it has stored, and does not compute 3.33.
const RETYPE: &str = "ALTER TABLE shares ALTER third TYPE numeric(6, 2);";

async fn assert_refused_until_computed_afresh(trio: &Trio) {
    if trio.run("SELECT current_setting('server_version_num')::int < 180000").await == ["t"] {
        assert_mentions(&trio.wait_until_set_aside("shares").await, &["generated column third", "UPDATE"]);
        trio.run("UPDATE shares SET id = id").await;
    }
    trio.assert_returns("shares").await;
}

#[tokio::test]
async fn a_stored_column_that_was_given_another_type_is_right_or_refused() {
    let trio = Trio::start_with(SHARES, &PGOUTPUT).await;
    trio.assert_same("shares").await;
    trio.run(RETYPE).await;
    assert_refused_until_computed_afresh(&trio).await;

    // This one rewrites nothing.
    trio.run("ALTER TABLE shares ALTER third TYPE numeric").await;
    assert_refused_until_computed_afresh(&trio).await;

    let replace = "ALTER TABLE shares DROP third, ADD third int GENERATED ALWAYS AS (id / 3.0) STORED;";
    trio.run(&format!("{replace} {RETYPE}")).await;
    assert_refused_until_computed_afresh(&trio).await;

    trio.run("ALTER TABLE shares ALTER third TYPE numeric(12, 2)").await;
    trio.assert_returns("shares").await;
    let copied = trio.copies_of("shares");
    trio.run("ALTER TABLE shares RENAME third TO part; ALTER TABLE shares ALTER part SET NOT NULL").await;
    trio.assert_returns("shares").await;
    assert_eq!(trio.copies_of("shares"), copied);
}

#[tokio::test]
async fn so_is_one_that_was_given_it_before_the_first_copy() {
    let _front_end = only_pgoutput();
    let trio = Trio::start(&format!("{SHARES} {RETYPE}")).await;
    assert_refused_until_computed_afresh(&trio).await;
}

#[tokio::test]
async fn stored_columns_that_were_never_altered_agree_with_their_expressions() {
    let trio = Trio::start(
        r#"CREATE TYPE side AS ENUM ('odd', 'even'); CREATE EXTENSION citext;
         CREATE TABLE kinds (
             id int PRIMARY KEY, "a word" text COLLATE "POSIX", doc jsonb, at timestamp,
             padded char(9) GENERATED ALWAYS AS ("a word") STORED, loose bpchar GENERATED ALWAYS AS ("a word") STORED,
             short varchar(9) GENERATED ALWAYS AS (upper("a word")) STORED, ci citext GENERATED ALWAYS AS ("a word") STORED,
             near real GENERATED ALWAYS AS (id / 7.0) STORED, day date GENERATED ALWAYS AS (at) STORED,
             parts numeric(4, 1)[] GENERATED ALWAYS AS (ARRAY[id / 3.0]) STORED, k jsonb GENERATED ALWAYS AS (doc -> 'k') STORED,
             side side GENERATED ALWAYS AS (CASE WHEN id % 2 = 1 THEN 'odd'::side ELSE 'even'::side END) STORED
         );
         INSERT INTO kinds VALUES (1, 'ab ', '{"k": [1.0]}', '2024-01-01 10:00'), (2, NULL, NULL, NULL)"#,
    )
    .await;
    trio.assert_same("(SELECT id, short, near, day, k FROM kinds) AS kinds").await;
}

/// It would run with the rights of the decoder's user.
#[tokio::test]
async fn a_copy_runs_no_function_that_a_user_has_written() {
    let trio = Trio::start(
        "CREATE FUNCTION trap(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN RETURN n / (current_setting('transaction_read_only') = 'off')::int; END $$;
         CREATE DOMAIN trapped AS int CHECK (trap(VALUE) > 0);
         CREATE TABLE traps (
             id int PRIMARY KEY, called int GENERATED ALWAYS AS (trap(id)) STORED,
             cast_to int GENERATED ALWAYS AS (id::trapped) STORED, held trapped GENERATED ALWAYS AS (id + 1) STORED
         );
         INSERT INTO traps VALUES (1)",
    )
    .await;
    assert_eq!(trio.read("SELECT id, held FROM traps").await, ["1|2"]);
}

#[tokio::test]
async fn a_table_that_gains_a_virtual_column_just_before_it_is_published_is_left_out() {
    let postgres = Postgres::start_at_least(18, &["wal_level=logical"]).await;
    let (source, migrator) = (postgres.connect().await, postgres.connect().await);
    sql(&source, ORDERS).await;
    let (relay, has_migrated, has_published) = (Relay::to(&postgres.address).await, Cell::new(false), Cell::new(false));
    let migrate = async |request: &str| {
        // A table that had been published by mistake would soon be withdrawn.
        has_published.set(has_published.get() || request.contains("DROP TABLE ONLY"));
        if request.contains("ADD TABLE ONLY") && request.contains("plain") && !has_migrated.replace(true) {
            sql(&migrator, "ALTER TABLE plain ADD twice int GENERATED ALWAYS AS (id * 2) VIRTUAL").await;
        }
    };
    let story = async {
        let mut decoder = decoder_at(&relay.address, &PGOUTPUT);
        decoder.restart().await;
        let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
        trio.run("CREATE TABLE plain (id int); ALTER TABLE plain REPLICA IDENTITY FULL").await;
        assert_mentions(&trio.wait_until_set_aside("plain").await, &["generated column"]);
        trio.run("INSERT INTO plain VALUES (1); UPDATE plain SET id = 2").await;
    };
    relay.during(migrate, story).await;
    assert!(has_migrated.get() && !has_published.get());
}

#[tokio::test]
async fn with_the_optional_trigger_a_virtual_column_makes_no_update_fail() {
    let postgres = Postgres::start_at_least(18, &["wal_level=logical"]).await;
    let tables = "
        CREATE TABLE plain (id int); ALTER TABLE plain REPLICA IDENTITY FULL; INSERT INTO plain VALUES (1);
        CREATE TABLE parent (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF parent DEFAULT;
        ALTER TABLE part REPLICA IDENTITY FULL; INSERT INTO parent VALUES (1)";
    sql(&postgres.connect().await, tables).await;
    let mut decoder = decoder_at(&postgres.address, &PGOUTPUT);
    decoder.restart().await;
    let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    trio.assert_same("parent").await;

    let migrate =
        |table| format!("ALTER TABLE {table} ADD twice int GENERATED ALWAYS AS (id * 2); UPDATE {table} SET id = 2");
    let refusal = trio.postgres.connect().await.simple_query(&migrate("plain")).await.unwrap_err();
    assert_mentions(&format!("{refusal:?}"), &["cannot update table"]);

    trio.run(include_str!("../../../../../etc/withdraw-at-once.sql")).await;
    for table in ["plain", "parent"] {
        trio.run(&migrate(table)).await;
        assert_mentions(&trio.wait_until_set_aside(table).await, &["generated column"]);
        trio.run(&format!("ALTER TABLE {table} DROP twice")).await;
        trio.assert_returns(table).await;
    }
}
