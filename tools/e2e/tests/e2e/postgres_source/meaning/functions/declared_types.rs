//! A type keeps its collation, its domain and its limit through parameters, variables and results.

use super::Login;
use crate::harness::{Shows, expect_failure, wait_for};
use crate::postgres_source::Trio;

async fn assert_alike(schema: &str, everyday: &[&str], rare: &[&str]) {
    let trio = Trio::start(&format!("CREATE TABLE items (id int PRIMARY KEY, name text); {schema}")).await;
    Login { trio: &trio, user: "freshet" }.assert_alike(everyday, rare).await;
}

#[tokio::test]
async fn a_collation_passes_through_every_carrier() {
    let schema = r#"
        CREATE TABLE people (id int PRIMARY KEY, surname text COLLATE "und-x-icu");
        INSERT INTO people VALUES (1, 'de Vries'), (2, 'Young'), (3, 'Evans');
        CREATE DOMAIN surname AS text COLLATE "und-x-icu"; CREATE TYPE card AS (surname text COLLATE "und-x-icu", n int);
        CREATE FUNCTION everybody() RETURNS SETOF people LANGUAGE sql STABLE AS 'SELECT * FROM people';
        CREATE FUNCTION a_card() RETURNS card LANGUAGE sql AS $$SELECT 'de Vries', 1$$;
        CREATE FUNCTION surnames() RETURNS TABLE (it surname, n int) LANGUAGE sql AS 'SELECT surname, id FROM people';
        CREATE FUNCTION somebody() RETURNS surname LANGUAGE sql AS $$SELECT 'de Vries'$$;
        CREATE FUNCTION of_domain(it surname) RETURNS bool LANGUAGE sql AS $$SELECT it < 'N'$$;
        CREATE FUNCTION of_bound(it surname) RETURNS bool RETURN it < 'N';
        CREATE FUNCTION of_row(it people) RETURNS bool LANGUAGE sql AS $$SELECT it.surname < 'N'$$;
        CREATE FUNCTION of_variables() RETURNS bool[] LANGUAGE plpgsql AS $$
            DECLARE one people.surname%TYPE := 'de Vries'; whole people%ROWTYPE; it record; sorted record;
                plain text := one; dynamic bool;
            BEGIN
                whole.surname := one;
                SELECT * INTO it FROM people WHERE id = 1;
                SELECT surname INTO sorted FROM people GROUP BY ROLLUP (surname) ORDER BY surname;
                EXECUTE 'SELECT $1 < ''N''' INTO dynamic USING one;
                RETURN ARRAY[one < 'N', whole.surname < 'N', it.surname < 'N', sorted.surname < 'N', plain < 'N', dynamic];
            END $$"#;
    let queries = [
        "SELECT surname FROM everybody() ORDER BY surname",
        "SELECT min(surname) FROM everybody()",
        "SELECT it FROM surnames() ORDER BY it",
        "SELECT (a_card()).surname < 'N', surname < 'N' FROM a_card()",
        "SELECT somebody() < 'N', it < 'N' FROM somebody() it",
        "SELECT of_domain('de Vries'), of_bound('de Vries')",
        "SELECT of_bound(it) FROM surnames() ORDER BY n",
        "SELECT of_row(people) FROM people ORDER BY id",
        "SELECT of_variables()",
    ];
    assert_alike(schema, &queries, &[]).await;
}

#[tokio::test]
async fn a_variable_has_its_columns_precision() {
    let trio = Trio::start(
        "CREATE TABLE sales (id int PRIMARY KEY, at timestamp(0), exactly timestamp, prices numeric(6, 1)[], term interval day);
         CREATE TYPE visit AS (at timestamp(1), n int); CREATE VIEW recent AS SELECT at FROM sales;
         CREATE FUNCTION rounded(it timestamp) RETURNS text LANGUAGE plpgsql AS $$
             DECLARE one sales.at%TYPE := it; viewed recent.at%TYPE := it; sale sales%ROWTYPE;
             BEGIN sale.at := it; sale.exactly := it; sale.prices := ARRAY[1.26]; RETURN concat(one, viewed, sale); END $$;
         CREATE FUNCTION visited(it timestamp) RETURNS visit LANGUAGE sql AS 'SELECT it, 1';
         CREATE FUNCTION termed(it interval) RETURNS text LANGUAGE plpgsql AS $$
             DECLARE term sales.term%TYPE := it; BEGIN RETURN term; END $$",
    )
    .await;
    let login = Login { trio: &trio, user: "freshet" };
    let queries = [
        "SELECT rounded('2024-01-01 10:00:00.777')",
        "SELECT visited('2024-01-01 10:00:00.777')",
        "SELECT termed('2 days')",
    ];
    login.assert_alike(&queries, &["SELECT termed('1 day 3 hours')"]).await;
    trio.run("ALTER TABLE sales ALTER exactly TYPE timestamp(2)").await;
    login.assert_alike(&queries, &[]).await;
}

#[tokio::test]
async fn a_domain_passes_through_every_carrier() {
    let schema = "
        CREATE DOMAIN cents AS int CHECK (VALUE >= 0); CREATE DOMAIN given AS int NOT NULL;
        CREATE DOMAIN quantity AS int CHECK (VALUE > 0); CREATE TABLE lines (amount quantity PRIMARY KEY);
        CREATE TABLE bills (id int PRIMARY KEY, total cents); INSERT INTO bills VALUES (1, 1250);
        CREATE FUNCTION shown(cents) RETURNS text RETURN 'cents'; CREATE FUNCTION shown(int) RETURNS text RETURN 'int';
        CREATE FUNCTION open_bills() RETURNS SETOF bills LANGUAGE sql STABLE AS 'SELECT * FROM bills';
        CREATE FUNCTION labels(sum cents) RETURNS text LANGUAGE plpgsql AS $$
            DECLARE it record; bill bills;
            BEGIN
                SELECT * INTO it FROM bills; SELECT * INTO bill FROM bills;
                RETURN concat(shown(sum), shown(it.total), shown(bill.total), shown(sum + 1));
            END $$;
        CREATE FUNCTION changed(stock cents, change int) RETURNS int LANGUAGE plpgsql AS $$
            BEGIN stock := stock + change; RETURN stock; EXCEPTION WHEN check_violation THEN RETURN 0; END $$;
        CREATE FUNCTION is_valid(n int) RETURNS bool LANGUAGE plpgsql AS $$
            DECLARE it lines.amount%TYPE; BEGIN it := n; RETURN true; EXCEPTION WHEN check_violation THEN RETURN false; END $$;
        CREATE FUNCTION negated(it anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN -it; END';
        CREATE FUNCTION nothing() RETURNS given LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'";
    let everyday = [
        "SELECT labels(total) FROM bills",
        "SELECT shown(total) FROM open_bills()",
        "SELECT changed(1, -5), changed(1, 5)",
        "SELECT nothing()",
        "SELECT is_valid(-5), is_valid(5), is_valid(7)",
        "SELECT negated(total) FROM bills",
    ];
    let trio = Trio::start(schema).await;
    let login = Login { trio: &trio, user: "freshet" };
    login.assert_alike(&everyday, &[]).await;
    trio.run("ALTER DOMAIN quantity ADD CHECK (VALUE <> 7)").await;
    let is_followed =
        async || login.answers("SELECT is_valid(7)").await.1.iter().all(|it| *it == Ok(vec!["f".to_owned()]));
    wait_for("the mirror to bring the constraint", async || is_followed().await.then_some(())).await;
}

#[tokio::test]
async fn a_name_and_a_char_are_cut() {
    let schema = r#"
        CREATE FUNCTION index_name(text) RETURNS name LANGUAGE sql IMMUTABLE AS $$SELECT $1 || '_idx'$$;
        CREATE FUNCTION kind_of(kind "char") RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT kind::text';
        CREATE FUNCTION doubled(it name) RETURNS text LANGUAGE plpgsql AS $$
            DECLARE several name[] := ARRAY[it || it]; BEGIN it := it || it; RETURN it || several[1]; END $$"#;
    let queries = ["SELECT index_name(repeat('t', 70))", "SELECT kind_of('70')", "SELECT doubled(repeat('t', 40))"];
    assert_alike(schema, &queries, &[]).await;
}

#[tokio::test]
async fn no_cast_of_the_sources_own_is_ignored() {
    let schema = "
        CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE notes (id int PRIMARY KEY, mood mood); INSERT INTO notes VALUES (1, 'sad');
        CREATE FUNCTION score(mood) RETURNS json RETURN to_json(-1); CREATE CAST (mood AS json) WITH FUNCTION score;
        CREATE TYPE extent AS (x int, y int); CREATE FUNCTION spelled(extent) RETURNS text RETURN 'spelled';
        CREATE CAST (extent AS text) WITH FUNCTION spelled AS ASSIGNMENT;
        CREATE FUNCTION room() RETURNS extent LANGUAGE sql AS 'SELECT 3, 4';
        CREATE FUNCTION described(it extent) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN it; END'";
    let rare = [
        "SELECT to_json(mood) FROM notes",
        "SELECT jsonb_agg(notes) FROM notes",
        "SELECT json_build_object('mood', ARRAY[mood]) FROM notes WHERE id = 1",
        "SELECT described(room())",
    ];
    assert_alike(schema, &[], &rare).await;
}

#[tokio::test]
async fn a_row_has_the_sources_fields() {
    let schema = "
        CREATE TYPE label AS (word text); CREATE TYPE opening AS (shop int, at timestamptz); INSERT INTO items VALUES (7, 'a');
        CREATE FUNCTION triple(n int) RETURNS text LANGUAGE plpgsql AS $$
            DECLARE it record; BEGIN it := ROW(n, n + 1, n + 2); RETURN to_jsonb(it)::text || it.f1; END $$;
        CREATE FUNCTION tag(OUT it label) LANGUAGE plpgsql AS $$BEGIN it := ROW('new'::text); END$$;
        CREATE FUNCTION blank(OUT it items) LANGUAGE plpgsql AS 'BEGIN it.id := 1; END';
        CREATE FUNCTION opens() RETURNS opening LANGUAGE sql SET timezone = 'Asia/Tokyo'
            AS $$SELECT 1, '2024-01-01 09:00'::timestamptz$$;
        CREATE VIEW feed AS SELECT to_jsonb(x) FROM (SELECT 1 AS id, * FROM items) x;
        CREATE VIEW plain_feed AS SELECT to_jsonb(x) FROM (SELECT 1 AS id_1, * FROM items) x";
    let everyday = [
        "SELECT triple(1)",
        "SELECT * FROM tag()",
        "SELECT * FROM blank()",
        "SELECT opens()",
        "SELECT json_agg(tag()) FROM items, (VALUES (1), (2)) n",
        "TABLE plain_feed",
    ];
    assert_alike(schema, &everyday, &["TABLE feed"]).await;
}

#[tokio::test]
async fn naming_a_tables_type_needs_no_grant() {
    let trio = Trio::start(
        "CREATE ROLE alice LOGIN; CREATE TABLE staff (id int PRIMARY KEY, pay numeric(8, 2));
         CREATE FUNCTION monthly(yearly numeric) RETURNS numeric LANGUAGE plpgsql AS $$
             DECLARE pay staff.pay%TYPE := yearly / 12; one staff%ROWTYPE; other public.staff; BEGIN RETURN pay; END $$",
    )
    .await;
    Login { trio: &trio, user: "alice" }.assert_alike(&["SELECT monthly(1000)"], &[]).await;
}

#[tokio::test]
async fn a_variable_takes_the_type_of_a_column_whose_domain_only_the_source_can_check() {
    let trio = Trio::start(
        "CREATE DOMAIN markup AS text CHECK (VALUE IS NULL OR xml_is_well_formed(VALUE));
         CREATE TABLE pages (id int PRIMARY KEY, body markup);
         CREATE FUNCTION one() RETURNS int LANGUAGE plpgsql AS 'DECLARE unused pages.body%TYPE; BEGIN RETURN 1; END'",
    )
    .await;
    let login = Login { trio: &trio, user: "freshet" };
    let shows = Shows::Saying("xml_is_well_formed(text) is not supported");
    expect_failure("percent-type-of-a-domain-is-newly-refused", shows, login.assert_alike(&["SELECT one()"], &[]))
        .await;
}
