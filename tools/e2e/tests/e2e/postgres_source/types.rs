//! A column means on a replica what it means on the source, or else the query is refused.

use futures::TryStreamExt;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::Trio;
use crate::harness::{freshet, output_of, sql};

impl Trio {
    /// The queries are separated by semicolons.
    async fn assert_answers_alike(&self, queries: &str) {
        let (source, replica) = (self.postgres.connect().await, self.catch_up(&self.replica).await);
        for query in queries.split(';') {
            assert_eq!(sql(&replica, query).await, sql(&source, query).await, "{query}");
        }
    }

    async fn assert_refuses(&self, queries: &str) {
        let replica = self.catch_up(&self.replica).await;
        for query in queries.split(';') {
            let error = replica.simple_query(query).await.expect_err(query);
            assert_eq!(error.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED), "{query}: {error:?}");
        }
    }
}

async fn in_binary(client: &Client, query: &str) -> Result<Vec<u8>, tokio_postgres::Error> {
    let chunks = client.copy_out(&format!("COPY ({query}) TO STDOUT (FORMAT binary)")).await?;
    Ok(chunks.try_collect::<Vec<_>>().await?.concat())
}

#[tokio::test]
async fn values_compare_and_print_as_they_do_on_the_source() {
    let schema = "
        CREATE EXTENSION citext;
        CREATE DOMAIN amount AS numeric(10,2);
        CREATE DOMAIN price AS amount;
        CREATE TYPE stage AS ENUM ('new', 'paid', 'shipped', 'closed');
        CREATE TABLE sales (
            id numeric PRIMARY KEY, price price, stage stage, stages stage[], email citext, took interval, at time,
            host inet, net cidr, body jsonb, tags varchar(9)[], huge numeric(80,45), round numeric
        );
        DO $$ BEGIN
            IF current_setting('server_version_num')::int >= 150000 THEN
                EXECUTE 'ALTER TABLE sales ALTER round TYPE numeric(3,-2)';
            END IF;
        END $$;
        CREATE TABLE people (email citext, stage stage, PRIMARY KEY (email, stage));
        CREATE TABLE stages (stage stage PRIMARY KEY);";
    let rows = r#"
        INSERT INTO sales VALUES
            (9, 9.5, 'closed', '{closed}', 'Ann@X.com', '13 days', '24:00', '10.0.0.9', '10.0.0.0/8', '{"a": 1.0}', '{b}', 1e30, 1234),
            (10, 100, 'new', '{paid,new}', 'ann@x.COM', '9 days', '09:00', '10.0.0.10', '::/0', '{"a": 1}', '{"a b",NULL}', -1e-45, -50),
            (1e50, 25, 'paid', '[0:0]={paid}', 'Bob@x.com', '312:00', NULL, '::1/64', NULL, '[]', '{}', 0, 'NaN');
        INSERT INTO people SELECT email, stage FROM sales;
        INSERT INTO stages SELECT stage FROM sales;"#;
    let trio = Trio::start(&format!("{schema} {rows}")).await;
    // Once from the copy, and once from the stream.
    for step in ["", &format!("DELETE FROM sales; DELETE FROM people; DELETE FROM stages; {rows}")] {
        trio.run(step).await;
        trio.assert_answers_alike(
            "SELECT * FROM sales ORDER BY id;
             SELECT max(id), max(price), min(price), max(stage), max(stages), max(email), max(host), sum(huge) FROM sales;
             SELECT count(*) FROM sales WHERE price = '100' AND stage < 'shipped'::stage AND stages @> '{new}'::stage[];
             SELECT id FROM sales WHERE email = 'ANN@x.com' AND email LIKE 'a%X.cOm' AND body = '{\"a\": 1}' ORDER BY id;
             SELECT id FROM sales WHERE email = 'ann@x.COM'::text OR email || '' = 'bob@x.com';
             SELECT count(DISTINCT email), count(DISTINCT took), count(DISTINCT body) FROM sales;
             SELECT count(*) FROM sales JOIN people USING (email);
             SELECT stage FROM people WHERE email = 'ANN@X.COM' ORDER BY stage;
             SELECT stage FROM people ORDER BY email, stage;
             SELECT stage FROM stages WHERE stage IN ('paid', 'closed') ORDER BY stage DESC;
             SELECT data_type, udt_schema, udt_name FROM information_schema.columns WHERE table_name = 'people' ORDER BY 3;
             SELECT enumlabel, format_type(typarray, NULL) FROM pg_enum JOIN pg_type t ON t.oid = enumtypid ORDER BY enumsortorder;
             SELECT max(stage) FROM stages WHERE stage > 'new';
             SELECT stage::text, greatest(stage, 'paid'), nullif(stage, 'new') FROM stages WHERE stage = 'new'",
        )
        .await;
    }
    let (source, replica) = (trio.postgres.connect().await, trio.catch_up(&trio.replica).await);
    let all = "SELECT * FROM sales ORDER BY id";
    assert_eq!(in_binary(&replica, all).await.unwrap(), in_binary(&source, all).await.unwrap());
    trio.assert_refuses("SELECT strpos(email, 'a') FROM people; SELECT 1::price").await;
    sql(&replica, "SET search_path = pg_catalog").await;
    for condition in ["email = 'a'", "email LIKE 'a'"] {
        let error = replica.simple_query(&format!("SELECT 1 FROM public.people WHERE {condition}")).await.unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED), "the source would compare it as text");
    }
    assert_eq!(trio.copies_of("sales"), 0);
}

#[tokio::test]
async fn an_enum_keeps_its_order_and_its_rows_as_labels_are_added_and_renamed() {
    let trio = Trio::start(
        "CREATE TYPE mood AS ENUM ('low', 'high');
         CREATE TABLE moods (mood mood PRIMARY KEY, history mood[]);
         INSERT INTO moods VALUES ('low', '{high,low}'), ('high', '{low}')",
    )
    .await;
    let all = "SELECT * FROM moods ORDER BY mood; SELECT min(mood), max(history) FROM moods WHERE mood > 'middle'";
    trio.run("ALTER TYPE mood ADD VALUE 'middle' BEFORE 'high'").await;
    trio.run("INSERT INTO moods VALUES ('middle', '{middle}')").await;
    trio.assert_answers_alike(all).await;

    // The first update is sent under the old name, and the delete under the new.
    trio.run(
        "UPDATE moods SET history = '{low,low}'; ALTER TYPE mood RENAME VALUE 'low' TO 'minor';
         DELETE FROM moods WHERE mood = 'minor'",
    )
    .await;
    trio.assert_answers_alike(all).await;
    assert_eq!(trio.copies_of("moods"), 0);

    // Once a name has passed to another label, the stream cannot say which was meant.
    trio.run(
        "UPDATE moods SET history = '{high}'; ALTER TYPE mood RENAME VALUE 'high' TO 'old';
         ALTER TYPE mood RENAME VALUE 'minor' TO 'high'",
    )
    .await;
    trio.assert_returns("moods").await;
    assert_eq!(trio.copies_of("moods"), 1);
}

#[tokio::test]
async fn an_opaque_column_can_be_shown_and_what_we_do_not_know_of_it_is_refused() {
    let trio = Trio::start(
        "CREATE TYPE pair AS (a int, b text);
         CREATE TYPE event AS (at timestamptz, note text);
         CREATE TABLE odd (cash money PRIMARY KEY, pair pair, stay tstzrange, event event, pay money[], page xml, source regclass);
         INSERT INTO odd VALUES
             (9, (1, 'a,\"'), '[2024-01-01 12:00+00, 2024-07-01 12:00+00)', (now(), 'x'), '{1}', '<a/>', 'odd'),
             (100, (NULL, NULL), 'empty', NULL, NULL, NULL, NULL), (25, (NULL, ''), NULL, NULL, NULL, NULL, NULL)",
    )
    .await;
    trio.run("UPDATE odd SET cash = 26 WHERE cash = 25::money").await;
    trio.assert_answers_alike(
        "SELECT cash, pair, stay, event, pay, page FROM odd ORDER BY cash::text;
         SELECT pair IS NULL, pair IS NOT NULL, source IS NULL, concat(page) FROM odd ORDER BY cash::text;
         SELECT count(pair) FROM odd WHERE cash::text LIKE '%00.00';
         SELECT count(*), max(upper(odd.stay)) FROM odd JOIN odd AS other USING (cash);
         SET TIME ZONE 'America/New_York';
         SELECT stay, stay::text FROM odd WHERE pay IS NOT NULL",
    )
    .await;
    trio.assert_refuses(
        "SELECT max(cash) FROM odd; SELECT sum(cash) FROM odd; SELECT cash FROM odd ORDER BY cash;
         SELECT DISTINCT pair FROM odd; SELECT 1 FROM odd WHERE cash = '$9.00'; SELECT 1 FROM odd WHERE cash > cash;
         SELECT cash + cash FROM odd; SELECT -cash FROM odd; SELECT cash::numeric FROM odd;
         SELECT pay || 'x' FROM odd; SELECT coalesce(cash, '0') FROM odd;
         SELECT page::text FROM odd; SELECT source FROM odd",
    )
    .await;

    let replica = trio.catch_up(&trio.replica).await;
    // This driver asks for the binary format, so it is told of text. Others are told the source's type.
    assert_eq!(replica.prepare("SELECT cash FROM odd").await.unwrap().columns()[0].type_().name(), "text");
    let in_other_zone = replica.simple_query("SET TIME ZONE 'Asia/Tokyo'; SELECT event FROM odd").await;
    for error in [in_other_zone.unwrap_err(), in_binary(&replica, "SELECT cash FROM odd").await.unwrap_err()] {
        assert_eq!(error.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED));
    }

    let check = output_of(freshet().args(["source", "check", "--source", &trio.postgres.url(), "--slot", "trial"]));
    assert!(check.contains("odd.cash (money)") && check.contains("odd.pair (pair)"), "{check}");
}

#[tokio::test]
async fn a_generated_column_is_never_shown_with_more_digits_than_its_type_keeps() {
    let trio = Trio::start(
        "CREATE DOMAIN tenths AS numeric(4,1);
         CREATE TABLE clocks (
             at timestamp PRIMARY KEY, n numeric, fine time GENERATED ALWAYS AS (at::time) STORED,
             rough time(0) GENERATED ALWAYS AS (at::time) STORED, short tenths GENERATED ALWAYS AS (n) STORED
         );
         INSERT INTO clocks VALUES ('2024-01-01 01:00:00.7', 1.26)",
    )
    .await;
    trio.assert_answers_alike("SELECT fine, short FROM clocks").await;
    // From PostgreSQL 18 on, the source sends the value.
    match trio.catch_up(&trio.replica).await.query_one("SELECT rough::text FROM clocks", &[]).await {
        Ok(row) => assert_eq!(row.get::<_, &str>(0), "01:00:01"),
        Err(error) => assert_eq!(error.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED)),
    }
}

#[tokio::test]
async fn a_composite_type_that_had_no_fields_shows_its_first_ones() {
    let trio = Trio::start("CREATE TYPE nothing AS (); CREATE TABLE things (id int PRIMARY KEY, none nothing)").await;
    trio.run("INSERT INTO things VALUES (1, '()')").await;
    trio.assert_same("things").await;
    trio.run("ALTER TYPE nothing ADD ATTRIBUTE a int, ADD ATTRIBUTE b int").await;
    trio.assert_returns("things").await;
}
