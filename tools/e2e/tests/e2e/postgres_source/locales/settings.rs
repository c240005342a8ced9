//! The source's time zone, and its other defaults.

use super::super::{decoder_at, source_with};
use super::{Shop, answer};
use crate::harness::{Postgres, assert_mentions, connect, freshet, output_of, sql, wait_for};

/// Instants around changes of the clocks, before zones were made, and after the rules that are written out.
const EVENTS: &str = "
    ALTER DATABASE shop SET timezone = 'America/New_York';
    CREATE TABLE events (at timestamptz PRIMARY KEY, local timestamp, day date);
    INSERT INTO events
    SELECT at, at AT TIME ZONE 'UTC', at FROM
        unnest('{1883-11-18, 1945-08-14, 2011-12-30, 2024-02-01, 2024-03-10, 2024-03-31, 2024-04-07, 2024-10-06, 2024-10-27,
                 2024-11-03, 2099-12-31, 2150-03-08, 12024-07-01, 0044-03-15 BC}'::timestamp[]) AS day,
        generate_series(day - interval '14 hours', day + interval '20 hours', '30 minutes') AS local,
        timezone('UTC', local) AS at;
    CREATE TABLE days (day date PRIMARY KEY);
    INSERT INTO days SELECT DISTINCT day FROM events;";

const QUERIES: &str = "
    SHOW TimeZone
    SELECT * FROM events ORDER BY at
    SELECT at::text, at::date, at::timestamp, local::timestamptz, day::timestamptz, local::text::timestamptz FROM events ORDER BY events.at
    SELECT count(*) FROM events WHERE at >= '2024-02-01'
    SELECT at FROM events WHERE at = '2024-11-03 01:30'
    SELECT at FROM events WHERE at BETWEEN date '2024-03-10' AND timestamp '2024-03-10 02:30' ORDER BY at
    SELECT day FROM days WHERE day > timestamptz '2024-03-10 02:00+00' AND day <= timestamptz '2024-11-03 02:00+00' ORDER BY day
    SELECT count(*) FILTER (WHERE at < local), count(*) FILTER (WHERE at = day) FROM events
    SELECT date_trunc('month', at), count(*) FROM events GROUP BY 1 ORDER BY 1
    SELECT date_trunc('minute', at), date_trunc('hour', at), date_trunc('day', at), date_trunc('week', at), date_trunc('day', at, 'Asia/Kolkata') FROM events ORDER BY at
    SELECT extract(hour FROM at), extract(dow FROM at), extract(epoch FROM at), date_part('day', at), extract(timezone FROM at), extract(timezone_hour FROM at), extract(timezone_minute FROM at) FROM events ORDER BY at
    SELECT at AT TIME ZONE 'Europe/London', local AT TIME ZONE 'america/new_york', at AT TIME ZONE 'UTC+3', local AT TIME ZONE 'PDT', day AT TIME ZONE 'UTC' FROM events ORDER BY at
    SELECT at + interval '1 day', at + interval '24 hours', at - interval '1 month 1 day 1 hour', day + interval '1 day' FROM events ORDER BY at
    SELECT current_date = now()::date, localtimestamp = now()::timestamp
    SELECT timestamptz '2024-07-01 12:00 Europe/Berlin', timestamptz '2024-07-01 12:00 EST', timestamptz 'epoch', timestamptz 'infinity'";

async fn shop() -> Shop {
    Shop::start(Postgres::start_with(&["wal_level=logical"]).await, "", EVENTS, &[]).await
}

#[tokio::test]
async fn times_are_the_sources_in_its_own_zone_and_in_any_that_a_session_sets() {
    let shop = shop().await;
    let sessions = shop.sessions().await;
    sessions.assert_same(QUERIES).await;
    for zone in ["'Europe/London'", "'australia/lord_howe'", "'Pacific/Apia'", "UTC", "-3.5", "'GMT-01:00'", "DEFAULT"]
    {
        sessions.assert_same(&format!("SET TIME ZONE {zone}\n{QUERIES}")).await;
    }

    let in_tokyo = connect(&format!("{}?options=-cTimeZone%3DAsia/Tokyo", shop.replica.url())).await.unwrap();
    let query = "SELECT at FROM events WHERE at >= '2024-02-01' ORDER BY at LIMIT 1";
    assert_eq!(sql(&in_tokyo, query).await, ["2024-02-01 00:00:00+09"]);
    assert_eq!(sql(&sessions.replica, query).await, ["2024-02-01 00:00:00-05"]);
}

#[tokio::test]
async fn a_name_never_passes_over_a_relation_that_only_the_source_has() {
    let schema = "CREATE SCHEMA tenant; CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1), (2);
        CREATE TABLE secrets (id int PRIMARY KEY); CREATE TABLE tenant.secrets (id int PRIMARY KEY);
        ALTER DATABASE shop SET search_path = tenant, public";
    let postgres = Postgres::start_with(&["wal_level=logical"]).await;
    let shop = Shop::start(postgres, "", schema, &["--exclude", "tenant.secrets"]).await;
    let sessions = shop.sessions().await;
    let refusal = async |query| answer(&sessions.replica, query).await.err();
    assert_mentions(&refusal("SELECT count(*) FROM secrets").await.unwrap(), &["42P01", "tenant.secrets"]);

    let by_key = "SELECT * FROM orders WHERE id = 1";
    sessions.assert_same(by_key).await;
    sql(&sessions.source, "CREATE UNLOGGED TABLE tenant.orders AS SELECT * FROM public.orders WHERE id = 2").await;
    assert_mentions(&wait_for("a refusal", async || refusal(by_key).await).await, &["tenant.orders"]);
    sessions.assert_same("SELECT count(*) FROM public.orders").await;
    sql(&sessions.source, "DROP TABLE tenant.orders").await;
    wait_for("an answer", async || answer(&sessions.replica, by_key).await.ok()).await;
}

/// That server brings rules of its own, which are seldom this machine's.
#[tokio::test]
async fn every_zone_has_the_sources_rules() {
    let schema = "CREATE TABLE zones (name text PRIMARY KEY); CREATE TABLE times (at timestamptz PRIMARY KEY);
        INSERT INTO zones SELECT name FROM pg_timezone_names WHERE name ~ '/' AND name !~ '^posix/';
        INSERT INTO times SELECT generate_series(timestamptz '1880-01-01', '2130-01-01', '97 days 7 hours')";
    let shop = Shop::start(Postgres::start_at_least(17, &["wal_level=logical"]).await, "", schema, &[]).await;
    let offsets = "sum(date_part('epoch', at AT TIME ZONE name)::int8 - date_part('epoch', at)::int8)";
    let query = format!("SELECT name, {offsets} FROM zones, times GROUP BY name ORDER BY name");
    shop.sessions().await.assert_same(&query).await;
}

/// To trace a zone's history costs the source ten times as much as to confirm a guess.
#[tokio::test]
async fn most_zones_are_confirmed_by_a_digest() {
    let postgres = source_with("").await;
    let mut decoder = decoder_at(&postgres.address, &["--read", "wal"]);
    decoder.variables.push(("FRESHET_LOG", "info,freshet_postgres::catalog::zones=debug".into()));
    decoder.restart().await;
    let counts = async || {
        let log = decoder.log();
        let (before, after) = log.split_once(" time zones, of which ")?;
        Some((before.rsplit(' ').next()?.parse::<usize>().ok()?, after.split_once(' ')?.0.parse::<usize>().ok()?))
    };
    let (all, traced) = wait_for("the zones to be read", counts).await;
    assert!(traced < all / 2, "{traced} of {all} zones were traced");
}

#[tokio::test]
async fn a_default_that_changes_on_the_source_reaches_new_sessions() {
    let shop = shop().await;
    let old = shop.sessions().await;
    let change = "ALTER DATABASE shop SET timezone = 'Europe/Berlin'; ALTER DATABASE shop SET datestyle = 'ISO, DMY';
                  CREATE SCHEMA billing; CREATE TABLE billing.days (n int PRIMARY KEY);
                  ALTER DATABASE shop SET search_path = billing, public";
    sql(&old.source, change).await;
    let is_changed = async || {
        let session = shop.replica.connect().await;
        let has_table = session.simple_query("SELECT * FROM billing.days").await.is_ok();
        (has_table && sql(&session, "SHOW TimeZone").await == ["Europe/Berlin"]).then_some(())
    };
    wait_for("the new defaults", is_changed).await;
    let queries = "SHOW DateStyle \n SELECT min(at), (SELECT count(*) FROM days) FROM events";
    shop.sessions().await.assert_same(queries).await;
    old.assert_same(queries).await;

    sql(&old.source, "ALTER DATABASE shop SET transform_null_equals = on").await;
    let query = "SELECT count(*) FROM events WHERE day = NULL";
    wait_for("a refusal", async || shop.replica.connect().await.simple_query(query).await.err()).await;
    let sessions = shop.sessions().await;
    assert_mentions(&sessions.assert_refused(query).await, &["transform_null_equals", "SET"]);
    assert_mentions(
        &output_of(freshet().args(["source", "check", "--running", "--source", &shop.url()])),
        &["transform_null_equals"],
    );
    sessions.assert_same(&format!("SET transform_null_equals = off \n {query}")).await;
}
