//! Right or refused: a replica gives its source's answer to a query, or an error. `make differential` asks many more.

use std::ops::Range;
use std::time::Duration;

use freshet_differential::{
    EVERY_TYPE_SCHEMA, Grid, Options, QUERIES_PER_SEED, Schedule, Tally, run, schema, walk_every_type,
};
use freshet_net::status::Role;

use crate::harness::{Node, Postgres, connect, sql};

/// Refusing is right, but a replica that refused everything would be no use, and would pass.
const REFUSED_PERCENT_MAX: f64 = 25.0;

/// A database with a decoder and a replica.
struct Followed {
    options: Options,
    _nodes: [Node; 2],
    _postgres: Postgres,
}

async fn follow(locale: &str, zone: &str, schema: &str) -> Followed {
    follow_with(locale, zone, schema, &[]).await
}

async fn follow_with(locale: &str, zone: &str, schema: &str, replica_flags: &[&str]) -> Followed {
    // The schemas have numerics of negative scale, which came with PostgreSQL 15.
    let postgres = Postgres::start_at_least(15, &["wal_level=logical", "max_locks_per_transaction=1000"]).await;
    let admin = postgres.connect().await;
    sql(&admin, &format!("CREATE DATABASE reports TEMPLATE template0 LOCALE '{locale}'")).await;
    sql(&admin, &format!("ALTER DATABASE reports SET TimeZone = '{zone}'")).await;
    let url = format!("postgres://freshet@{}/reports", postgres.address);
    sql(&connect(&url).await.unwrap(), schema).await;

    let mut decoder = Node::new(Role::Decoder, &["--source", &url]);
    decoder.restart().await;
    let replica = Node::replica(&[&decoder], replica_flags).await;
    let options = Options {
        source: url.parse().unwrap(),
        replica: replica.url().parse().unwrap(),
        schedule: Schedule::Plain,
        seeds: seeds(),
        time_max: Duration::MAX,
        sessions: std::env::var("QUERY_SESSIONS").map_or(4, |sessions| sessions.parse().unwrap()),
        stops_when_wrong: false,
        draws_rights: false,
    };
    Followed { options, _nodes: [replica, decoder], _postgres: postgres }
}

fn seeds() -> Range<u64> {
    let range = std::env::var("QUERY_SEEDS").unwrap_or("0..2".into());
    let (first, end) = range.split_once("..").expect("QUERY_SEEDS is a range, such as 7..8");
    first.parse().unwrap()..end.parse().unwrap()
}

async fn ask_random_queries(options: &Options) -> Tally {
    let tally = run(options).await.unwrap();
    println!("{}seeds {:?}: {tally}", tally.reasons(), options.seeds);
    assert!(tally.passes());
    assert!(tally.refused_percent() < REFUSED_PERCENT_MAX);
    assert!(tally.invalid < tally.valid() / 5 && tally.same_with_rows > tally.same / 2, "the queries ask too little");
    tally
}

#[tokio::test]
async fn random_queries_in_the_c_locale_and_utc() {
    ask_random_queries(&follow("C", "UTC", &schema(Schedule::Plain)).await.options).await;
}

#[tokio::test]
async fn random_queries_in_english_and_new_york() {
    const OTHER_SEEDS: u64 = 1 << 32;
    let mut followed = follow("en_US.UTF-8", "America/New_York", &schema(Schedule::Plain)).await;
    followed.options.seeds = seeds().start + OTHER_SEEDS..seeds().end + OTHER_SEEDS;
    ask_random_queries(&followed.options).await;
}

#[tokio::test]
async fn random_queries_of_forms_that_were_wrong_between_migrations_and_over_long_runs() {
    let mut followed = follow("en_US.UTF-8", "Europe/Berlin", &schema(Schedule::Rough)).await;
    followed.options.schedule = Schedule::Rough;
    ask_random_queries(&followed.options).await;
}

/// It takes one seed, unless `QUERY_SEEDS` asks for more.
#[tokio::test]
async fn random_queries_that_call_functions_which_are_replaced_between_them() {
    let mut followed = follow("en_US.UTF-8", "Europe/Berlin", &schema(Schedule::Functions)).await;
    followed.options.schedule = Schedule::Functions;
    followed.options.seeds = if std::env::var("QUERY_SEEDS").is_ok() { seeds() } else { 0..1 };
    ask_random_queries(&followed.options).await;
}

#[tokio::test]
async fn random_queries_by_key_on_both_executors_and_from_plans_kept_across_migrations() {
    for (locale, zone) in [("C", "UTC"), ("en_US.UTF-8", "Europe/Berlin")] {
        let mut followed = follow(locale, zone, &schema(Schedule::Keyed)).await;
        followed.options.schedule = Schedule::Keyed;
        let tally = ask_random_queries(&followed.options).await;
        let drawn = (seeds().count() * QUERIES_PER_SEED) as u64;
        assert!(tally.by_row > drawn / 3, "too few queries were run by row");
        assert!(tally.same_from_kept_plans > drawn / 20, "too few plans were kept");
    }
}

#[tokio::test]
async fn random_queries_of_views_subqueries_and_unions_on_both_executors() {
    for (locale, zone) in [("C", "UTC"), ("en_US.UTF-8", "Europe/Berlin")] {
        let mut followed = follow(locale, zone, &schema(Schedule::Nested)).await;
        followed.options.schedule = Schedule::Nested;
        let tally = ask_random_queries(&followed.options).await;
        assert!(tally.by_row > (seeds().count() * QUERIES_PER_SEED / 4) as u64, "too few queries were run by row");
    }
}

#[tokio::test]
async fn random_queries_with_and_without_random_indexes() {
    const OTHER_SEEDS: u64 = 1 << 32;
    for (locale, zone, offset) in [("C", "UTC", 0), ("en_US.UTF-8", "Europe/Berlin", OTHER_SEEDS)] {
        let mut followed = follow(locale, zone, &schema(Schedule::Indexed)).await;
        followed.options.schedule = Schedule::Indexed;
        followed.options.seeds = seeds().start + offset..seeds().end + offset;
        let tally = ask_random_queries(&followed.options).await;
        let drawn = (seeds().count() * QUERIES_PER_SEED) as u64;
        assert!(tally.by_index > drawn / 4, "too few queries were run by an index");
        assert!(tally.same_from_kept_plans > drawn / 20, "too few plans were kept");
    }
}

/// With `QUERY_SEEDS`, the other schedules are played too.
#[tokio::test]
async fn random_queries_under_roles_grants_and_policies_that_change() {
    let schedules = [Schedule::Plain, Schedule::Nested, Schedule::Indexed];
    for schedule in schedules.into_iter().take(if std::env::var("QUERY_SEEDS").is_ok() { usize::MAX } else { 1 }) {
        let mut followed = follow("C", "UTC", &schema(schedule)).await;
        (followed.options.schedule, followed.options.draws_rights) = (schedule, true);
        if std::env::var("QUERY_SEEDS").is_err() {
            followed.options.seeds = 0..1;
        }
        assert!(ask_random_queries(&followed.options).await.denied > 0, "nothing was denied");
    }
}

#[tokio::test]
async fn every_type_orders_compares_and_groups_as_on_the_source_or_is_refused() {
    let followed = follow("en_US.UTF-8", "America/New_York", EVERY_TYPE_SCHEMA).await;
    let walk = walk_every_type(&followed.options.source, &followed.options.replica).await.unwrap();
    println!("{walk}\n{}", walk.tally);
    assert!(walk.tally.passes());
    assert!(walk.is_ordered.len() > 500, "the walk missed types");
    for ty in ["money", "point", "tsvector", "int4range", "hstore", "ltree", "pair", "bit varying", "xml"] {
        assert!(!walk.never_shown.iter().any(|hidden| hidden == ty), "{ty} cannot be selected");
    }
    for ty in ["text", "numeric as a key", "mood", "interval", "time without time zone", "integer[]", "citext", "inet"]
    {
        assert!(walk.is_ordered[ty], "{ty} is refused");
    }
}

/// It takes one seed, unless `QUERY_SEEDS` asks for more.
#[tokio::test]
async fn random_queries_in_other_words_and_within_other_queries() {
    let mut followed = follow("en_US.UTF-8", "Europe/Berlin", &schema(Schedule::Wrapped)).await;
    followed.options.schedule = Schedule::Wrapped;
    followed.options.seeds = if std::env::var("QUERY_SEEDS").is_ok() { seeds() } else { 0..1 };
    ask_random_queries(&followed.options).await;
}

async fn ask_all_of(grid: Grid, replica_flags: &[&str]) -> Tally {
    let followed = follow_with("en_US.UTF-8", "Europe/Berlin", &grid.schema(), replica_flags).await;
    let tally = grid.run(&followed.options.source, &followed.options.replica).await.unwrap();
    println!("{}{tally}", tally.reasons());
    assert!(tally.passes());
    tally
}

#[tokio::test]
async fn every_type_keeps_its_meaning_through_every_carrier() {
    assert!(ask_all_of(Grid::Carriers, &[]).await.refused_percent() < REFUSED_PERCENT_MAX);
}

#[tokio::test]
async fn a_call_has_its_effect_in_every_position() {
    let tally = ask_all_of(Grid::Effects, &[]).await;
    assert!(tally.raised > tally.invalid / 2, "too few guards were called");
}

#[tokio::test]
async fn what_spills_keeps_its_order() {
    assert!(ask_all_of(Grid::Spills, &["--query-memory", "32MB"]).await.refused_percent() < REFUSED_PERCENT_MAX);
}
