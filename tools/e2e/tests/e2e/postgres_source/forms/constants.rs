//! Values compare as their types do on the source, through an index, a kept plan or a WITH query too.

use super::super::Trio;
use super::super::right_or_refused::{Answers, assert_right, assert_right_or_refused};
use super::assert_all_right;
use crate::harness::{Shows, expect_failure, wait_for};

async fn assert_right_through_indexes(schema: &str, queries: &[&str]) {
    let trio = Trio::start(schema).await;
    let building = "SELECT FROM freshet_indexes WHERE state = 'building'";
    wait_for("the indexes", async || trio.read(building).await.is_empty().then_some(())).await;
    assert_right(&Answers::to_each(&trio, queries).await);
}

#[tokio::test]
async fn an_index_that_is_unique_by_another_equality_may_give_several_rows() {
    let schema = "CREATE EXTENSION citext;
        CREATE TABLE tags (id int PRIMARY KEY, name citext, uses int);
        INSERT INTO tags SELECT g, CASE g % 2 WHEN 0 THEN 'tag' ELSE 'TAG' END || g / 2, g FROM generate_series(1, 20000) g;
        CREATE UNIQUE INDEX ON tags (name text_pattern_ops)";
    let queries = [
        "SELECT uses FROM tags WHERE name = 'tag5' ORDER BY uses DESC LIMIT 1",
        "SELECT uses FROM tags WHERE name = 'tag5' ORDER BY uses LIMIT 1",
        "SELECT max(uses) FROM tags WHERE name = 'tag5'",
    ];
    assert_right_through_indexes(schema, &queries).await;
}

#[tokio::test]
async fn an_index_on_an_expression_with_zero_does_not_serve_minus_zero() {
    let schema = "CREATE TABLE points (id int PRIMARY KEY, x float8);
        INSERT INTO points SELECT g, g - 10.5 FROM generate_series(1, 20000) g;
        CREATE INDEX ON points (atan2('0'::float8, x))";
    let queries = [
        "SELECT count(*) FROM points WHERE atan2('-0'::float8, x) < 0",
        "SELECT count(*) FROM points WHERE atan2('-0', x) < 0",
    ];
    assert_right_through_indexes(schema, &queries).await;
}

#[tokio::test]
async fn a_prepared_range_does_not_move_with_the_time_zone() {
    let trio = Trio::start(
        "CREATE TABLE bookings (id int PRIMARY KEY, during tstzrange);
         INSERT INTO bookings VALUES (1, '[2024-06-30 18:00Z, 2024-06-30 19:00Z)'), (2, '[2024-07-01 18:00Z, 2024-07-01 19:00Z)')",
    )
    .await;
    let prepare = "PREPARE booked AS SELECT id FROM bookings WHERE during && '[2024-07-01, 2024-07-02)'";
    let steps = [prepare, "EXECUTE booked", "SET TIME ZONE 'Asia/Tokyo'", "EXECUTE booked"];
    assert_right_or_refused(&[Answers::to(&trio, &steps).await]);
}

#[tokio::test]
async fn a_pattern_ignores_case_alike_in_every_locale_of_icu() {
    let schema = r#"
        CREATE TABLE places (id int PRIMARY KEY, turkish text COLLATE "tr-x-icu", greek text COLLATE "el-x-icu");
        INSERT INTO places VALUES (1, 'Isparta', 'Άρτα'), (2, 'İzmir', 'Αρτάκη')"#;
    let queries = ["SELECT id FROM places WHERE turkish ~* '^i'", "SELECT id FROM places WHERE greek ~* '^άρτ'"];
    assert_all_right(schema, &queries).await;
}

#[tokio::test]
async fn any_operator_may_stand_before_any() {
    let trio = Trio::start(
        "CREATE TABLE visits (id int PRIMARY KEY, address inet, doc jsonb);
         INSERT INTO visits VALUES (1, '10.1.2.3', '[1]'), (2, '192.0.2.8', '[2]')",
    )
    .await;
    let queries = [
        "SELECT id FROM visits WHERE address <<= ANY (ARRAY['10.0.0.0/8'::inet])",
        "SELECT id FROM visits WHERE doc @> ALL (ARRAY['[1]'::jsonb])",
    ];
    assert_right_or_refused(&Answers::to_each(&trio, &queries).await);
}

#[tokio::test]
async fn positions_compare_as_numbers_wherever_they_come_from() {
    let positions = "(VALUES ('0/2008F38'::pg_lsn), ('0/10000138'::pg_lsn)) positions (lsn)";
    let queries = [
        "WITH here AS (SELECT '0/2008F38'::pg_lsn AS lsn) SELECT lsn > '0/10000138' FROM here",
        "WITH here AS (SELECT coalesce(pg_last_wal_replay_lsn(), '0/1000000') AS lsn) SELECT lsn > '0/FF' FROM here",
        &format!("SELECT max(lsn), max(lsn) - min(lsn) FROM {positions}"),
        &format!("SELECT lsn FROM {positions} ORDER BY lsn"),
        "SELECT greatest('0/2008F38'::pg_lsn, '0/10000138'), (SELECT '0/a'::pg_lsn) IN ('0/0A', '0/1'), 'at ' || '0/a'::pg_lsn",
        "SELECT lsn - '0/0', pg_wal_lsn_diff(lsn, '0/1'), is_past(lsn), lsn = '0/02008f38' FROM marks ORDER BY lsn DESC",
    ];
    let schema = "CREATE TABLE marks (id int PRIMARY KEY, lsn pg_lsn); INSERT INTO marks VALUES (1, '0/2008F38'), (2, '0/10000138');
        CREATE FUNCTION is_past(lsn pg_lsn) RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN lsn > '0/3000000'; END$$";
    assert_all_right(schema, &queries).await;
}

#[tokio::test]
async fn the_catalog_finds_a_table_by_a_name_that_was_cut() {
    let name = "billing_subscription_invoice_line_items_applied_promotional_discounts";
    let queries = [
        &*format!("SELECT count(*) FROM information_schema.tables WHERE table_name = '{name}'"),
        &format!("SELECT count(*) FROM pg_class WHERE relname = '{name}'"),
        &format!("SELECT count(*) FROM pg_tables WHERE tablename IN ('{name}', 'other')"),
        &format!("SELECT count(*) FROM pg_class WHERE relname = ANY ('{{{name}}}')"),
        &format!("SELECT count(to_regclass('{name}'))"),
    ];
    assert_all_right(&format!("CREATE TABLE {name} (id int PRIMARY KEY)"), &queries).await;
}

#[tokio::test]
async fn a_parameter_beside_a_name_is_cut() {
    let name = "a".repeat(70);
    let trio = Trio::start(&format!("CREATE TABLE {name} (id int PRIMARY KEY)")).await;
    let replica = trio.catch_up(&trio.replica).await;
    let statement = replica.prepare("SELECT FROM pg_class WHERE relname = $1").await.unwrap();
    assert_eq!(replica.query(&statement, &[&name]).await.unwrap().len(), 1);
    assert_eq!(statement.params()[0].name(), "name");
}

#[tokio::test]
async fn a_date_past_all_timestamps_can_be_compared_with_one() {
    let schema = "CREATE TABLE days (day date PRIMARY KEY, at timestamp);
        INSERT INTO days VALUES ('500000-01-01', 'infinity'), ('600000-01-01', '200000-01-01'), ('2020-01-01', '2020-01-01')";
    let queries = [
        "SELECT date '500000-01-01' > timestamp '2020-01-01'",
        "SELECT day < at, day = at, day > now() FROM days ORDER BY day",
        "SELECT day FROM days WHERE day > timestamp '2021-01-01' AND at < date '500000-01-01'",
    ];
    assert_all_right(schema, &queries).await;
}

#[tokio::test]
async fn a_time_is_taken_for_an_interval() {
    let schema =
        "CREATE TABLE shifts (id int PRIMARY KEY, at time); INSERT INTO shifts VALUES (1, '9:00:01.5'), (2, '17:00')";
    let queries = [
        "SELECT sum(at), avg(at) FROM shifts",
        "SELECT date_trunc('second', at), at * 3, interval '17 hours' = at FROM shifts ORDER BY id",
    ];
    assert_all_right(schema, &queries).await;
}

#[tokio::test]
async fn a_functions_char_passes_no_collation_on() {
    let schema = r#"CREATE COLLATION english (locale = 'en_US.UTF-8'); CREATE TABLE t (id int PRIMARY KEY, word text COLLATE english);
        INSERT INTO t VALUES (1, 'B'); CREATE FUNCTION grade() RETURNS "char" LANGUAGE plpgsql AS $$BEGIN RETURN 'a'; END$$"#;
    assert_all_right(schema, &["SELECT grade()::text < word FROM t"]).await;
}

#[tokio::test]
async fn positions_can_be_gathered_in_an_array() {
    let answers = Answers::to_each(&Trio::start("").await, &["SELECT array_agg('0/1'::pg_lsn)"]).await;
    let shows = Shows::Saying("this use of type pg_lsn");
    expect_failure("array-of-positions-is-refused", shows, async { assert_right(&answers) }).await;
}
