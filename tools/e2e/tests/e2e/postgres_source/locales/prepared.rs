//! What changes under a prepared statement, and corners where an answer was once silently another.

use tokio_postgres::Client;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::{FromSql, IsNull, ToSql, Type, to_sql_checked};

use super::Shop;
use crate::harness::{Postgres, sql, wait_for};

const SCHEMA: &str = r"
    ALTER DATABASE shop SET timezone = 'America/New_York';
    ALTER DATABASE shop SET bytea_output = escape;
    CREATE TYPE stage AS ENUM ('new', 'paid');
    CREATE TYPE parcel AS (content bytea);
    CREATE TABLE orders (at timestamptz PRIMARY KEY, stage stage, seal bytea, parcel parcel, clerk name, weight float8);
    INSERT INTO orders VALUES
        ('2024-01-01 00:00+00', 'new', '\x005c41277f80ff', ROW('a'), 'ann', 1e308),
        ('2024-01-01 05:00+00', 'paid', '', NULL, 'Bob', 1e308);";

async fn shop() -> Shop {
    Shop::start(Postgres::start_with(&["wal_level=logical"]).await, "LOCALE 'en_US.UTF-8'", SCHEMA, &[]).await
}

#[tokio::test]
async fn a_literal_time_never_changes_its_meaning_under_a_prepared_statement() {
    let shop = shop().await;
    let replica = shop.replica.connect().await;
    for output in ["stage::text", "max(stage::text)"] {
        let prepare = async |time| replica.prepare(&format!("SELECT {output} FROM orders WHERE at = '{time}'")).await;
        let stage = async |statement| replica.query_one(statement, &[]).await.map(|row| row.get::<_, String>(0));
        sql(&replica, "RESET timezone").await;
        let (local, exact) = (prepare("2024-01-01").await.unwrap(), prepare("2024-01-01 00:00-05").await.unwrap());
        sql(&replica, "SET TIME ZONE UTC").await;
        assert_eq!(stage(&local).await.unwrap_err().code(), Some(&SqlState::FEATURE_NOT_SUPPORTED));
        assert_eq!(stage(&exact).await.unwrap(), "paid");
        let again = prepare("2024-01-01").await.unwrap();
        assert_eq!(stage(&again).await.unwrap(), "new");
        sql(&replica, "RESET timezone").await;
        assert_eq!(stage(&local).await.unwrap(), "paid");
    }
}

#[derive(Debug)]
struct Label(String);

impl FromSql<'_> for Label {
    fn from_sql(_: &Type, sent: &[u8]) -> Result<Label, Box<dyn std::error::Error + Send + Sync>> {
        Ok(Label(String::from_utf8(sent.to_vec())?))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

impl ToSql for Label {
    fn to_sql(&self, _: &Type, out: &mut bytes::BytesMut) -> Result<IsNull, Box<dyn std::error::Error + Send + Sync>> {
        out.extend(self.0.bytes());
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    to_sql_checked!();
}

#[tokio::test]
async fn a_prepared_statement_follows_the_labels_of_an_enum() {
    let shop = shop().await;
    let sessions = shop.sessions().await;
    let replica: &Client = &sessions.replica;
    let by_key = replica.prepare("SELECT stage FROM orders WHERE at = '2024-01-01' AND stage = $1").await.unwrap();
    let report = replica.prepare("SELECT max(stage) FROM orders WHERE stage = $1").await.unwrap();
    let changes = [
        ("ALTER TYPE stage ADD VALUE 'sent' BEFORE 'paid'", "sent"),
        ("ALTER TYPE stage RENAME VALUE 'sent' TO 'shipped'", "shipped"),
    ];
    for (change, label) in changes {
        sql(&sessions.source, change).await;
        sql(&sessions.source, &format!("UPDATE orders SET stage = '{label}'")).await;
        let has_changed = async || (sql(replica, "SELECT min(stage) FROM orders").await == [label]).then_some(());
        wait_for("the new label", has_changed).await;
        for statement in [&by_key, &report] {
            let row = replica.query_one(statement, &[&Label(label.to_owned())]).await.unwrap();
            assert_eq!(row.get::<_, Label>(0).0, label);
        }
    }
}

#[tokio::test]
async fn a_prepared_literal_is_refused_once_its_name_has_passed_to_another_label() {
    let shop = shop().await;
    let sessions = shop.sessions().await;
    let replica: &Client = &sessions.replica;
    let queries = [
        "SELECT clerk FROM orders WHERE at = '2024-01-01' AND stage = 'paid'",
        "SELECT stage FROM orders WHERE at = '2024-01-01' AND stage = 'paid'",
        "SELECT count(*) FROM orders WHERE stage = ANY ('{paid}')",
        "SELECT max(stage) FROM orders WHERE stage >= 'paid'",
    ];
    let mut prepared = Vec::new();
    for query in queries {
        prepared.push(replica.prepare(query).await.unwrap());
    }
    let change = async |change, labels: [&str; 2]| {
        sql(&sessions.source, change).await;
        let read = async || super::answer(replica, "SELECT stage FROM orders ORDER BY at").await;
        wait_for("the new names", async || read().await.ok().filter(|shown| *shown == labels)).await;
    };
    change("ALTER TYPE stage RENAME VALUE 'new' TO 'open'", ["open", "paid"]).await;
    for statement in &prepared {
        assert_eq!(replica.query(statement, &[]).await.unwrap().len(), 1);
    }
    let pass_on = "ALTER TYPE stage RENAME VALUE 'paid' TO 'settled'; ALTER TYPE stage RENAME VALUE 'open' TO 'paid'";
    change(pass_on, ["paid", "settled"]).await;
    for (statement, query) in prepared.iter().zip(queries) {
        let refusal = replica.query(statement, &[]).await.expect_err(query);
        assert_eq!(refusal.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED));
        replica.query(query, &[]).await.expect(query);
    }
}

#[tokio::test]
async fn a_choice_among_regclasses_shows_a_name() {
    let shop = shop().await;
    let sessions = shop.sessions().await;
    sessions
        .assert_same(
            "SELECT coalesce(to_regclass('nothing'), NULL, 'orders'::regclass), coalesce('orders'::regclass)::text
             SELECT CASE WHEN weight > 0 THEN 'orders'::regclass END, greatest('orders'::regclass, NULL) FROM orders
             SELECT 'orders'::regclass::bigint::text ~ '^[0-9]+$'",
        )
        .await;
    sessions.assert_same("SELECT coalesce('orders'::regclass, 0)").await;
}

#[tokio::test]
async fn a_sum_of_reals_is_rounded_at_every_step() {
    let shop = shop().await;
    let reals = "(VALUES (1, 16777216::real), (2, 1), (3, NULL), (4, 1), (5, 1), (6, 1)) AS reals (id, x)";
    let queries = format!(
        "SELECT sum(x), sum(x) FILTER (WHERE id > 1), sum(x) FILTER (WHERE id = 3), sum(x * 'NaN'::real) FROM {reals}
         SELECT id > 0, sum(x) FROM {reals} GROUP BY 1
         SELECT sum(x) OVER (ORDER BY id), sum(x) OVER (ORDER BY id ROWS 3 PRECEDING) FROM {reals} ORDER BY id
         SELECT sum(x) FROM (VALUES (3e38::real), (3e38::real), (-3e38::real)) AS huge (x)"
    );
    shop.sessions().await.assert_same(&queries).await;
}

#[tokio::test]
async fn escaped_bytes_names_and_sums_that_overflow_are_as_on_the_source() {
    let shop = shop().await;
    let sessions = shop.sessions().await;
    let bytes = "SELECT seal, seal::text, length(concat(seal)), ARRAY[seal] FROM orders ORDER BY at";
    sessions.assert_same(&format!("SHOW bytea_output \n {bytes}")).await;
    sessions.assert_refused("SELECT parcel FROM orders").await;
    sessions.assert_same(&format!("SET bytea_output = hex \n {bytes} \n SELECT parcel FROM orders ORDER BY at")).await;
    sessions.assert_same("SELECT (-1)::oid").await;
    sessions
        .assert_same(
            "SELECT clerk::text FROM orders ORDER BY 1
             SELECT clerk::text < 'Z' FROM orders WHERE at = '2024-01-01 00:00+00'
             SELECT current_user < 'Z', current_schema < 'Z', repeat('é', 40)::name, current_schemas(true), current_schemas(false)
             SELECT -(2147483648) - 1
             SELECT sum(weight) FROM orders
             SELECT avg(weight) OVER () FROM orders
             SELECT var_pop(x) FROM (VALUES (1e200::float8), (-1e200)) AS spread (x)
             SELECT sum(weight * 'Infinity'), stddev(weight * 'NaN'), avg(weight) FILTER (WHERE false) FROM orders",
        )
        .await;
}

#[tokio::test]
async fn a_literal_beside_a_name_keeps_its_collation_when_the_query_becomes_a_report() {
    let schema = "CREATE TABLE logins (id int PRIMARY KEY, login text);
        INSERT INTO logins SELECT g, (ARRAY['ann', 'Bob'])[1 + g % 2] FROM generate_series(1, 20000) g";
    let shop =
        Shop::start(Postgres::start_with(&["wal_level=logical"]).await, "LOCALE 'en_US.UTF-8'", schema, &[]).await;
    let sessions = shop.sessions().await;
    sessions.assert_same("SELECT count(*) FROM logins WHERE id <= 100 AND login::name < 'a'").await;
    sessions.assert_same("SELECT count(*) FROM logins WHERE id <= 10000 AND login::name < 'a'").await;
}
