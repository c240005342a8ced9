//! Plays seeds. Each fills the tables anew, and then has a few rounds of writes and queries.
//!
//! The source is still while a round's queries run, and the replica has caught up with it. So they hold the same rows.

use std::cell::RefCell;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use freshet_net::sql_client::Server;
use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::generate::{self, Query};
use crate::indexes::Index;
use crate::migrations::{migration, restoration};
use crate::pair::Pair;
use crate::patterns::pick;
use crate::rights::{self, Rights};
use crate::tables::{LONG_TABLES, Schedule, TABLES, Table};
use crate::tally::{Outcome, Tally};
use crate::writes::Values;

/// The time zone of each round. One has a change of half an hour in summer.
const ZONES: [&str; 4] = ["DEFAULT", "'Europe/London'", "DEFAULT", "'Australia/Lord_Howe'"];
const QUERIES_PER_ROUND: usize = 500;
const QUERIES_PER_MIGRATION: usize = 250;
const QUERIES_PER_CHANGE_OF_RIGHTS: usize = 125;
const MIGRATED_TABLES: usize = 8;
/// Besides the migrated ones.
const INDEXED_TABLES: usize = 24;
const INDEXES_PER_TABLE: usize = 4;
pub const QUERIES_PER_SEED: usize = ZONES.len() * QUERIES_PER_ROUND;

pub struct Options {
    /// A database that [`schema`](crate::schema) has prepared.
    pub source: Server,
    pub replica: Server,
    pub schedule: Schedule,
    pub seeds: Range<u64>,
    /// No seed begins after this long.
    pub time_max: Duration,
    /// How many queries run at once.
    pub sessions: usize,
    /// Ends after the first round with a wrong answer, and so leaves its rows in the tables.
    pub stops_when_wrong: bool,
    /// Asks as random roles, under random grants and policies. The user must be a superuser of the source.
    pub draws_rights: bool,
}

pub async fn run(options: &Options) -> Result<Tally> {
    let pairs = try_join_all((0..options.sessions).map(|_| Pair::open(&options.source, &options.replica))).await?;
    // Its time zone stays the same, so a seed's rows do not depend on the seed before.
    let (writer, tally) = (Pair::open(&options.source, &options.replica).await?, RefCell::new(Tally::default()));
    let version =
        writer.source.query_one("SELECT current_setting('server_version_num')::int / 10000", &[]).await?.get(0);
    let (began, is_short) = (
        Instant::now(),
        matches!(options.schedule, Schedule::Keyed | Schedule::Nested | Schedule::Indexed | Schedule::Functions),
    );
    for seed in options.seeds.clone().take_while(|_| began.elapsed() < options.time_max) {
        let dice = &mut StdRng::seed_from_u64(seed);
        let values = Values::draw(&writer.source, dice).await?;
        // Policies thin the tables out, and empty some.
        writer.write(&values.refill(options.draws_rights, dice)).await?;
        let long_table = (options.schedule != Schedule::Plain).then(|| pick(&LONG_TABLES, dice));
        let mut migrated: Vec<&Table> = Vec::new();
        if let Some(long) = long_table {
            writer.write(&values.refill_in_runs(long, dice)).await?;
            migrated.extend(TABLES.choose_multiple(dice, MIGRATED_TABLES).chain([long]));
        }
        let mut indexes = Vec::new();
        if options.schedule == Schedule::Indexed {
            let tables = TABLES.choose_multiple(dice, INDEXED_TABLES).chain(migrated.iter().copied()).chain(long_table);
            for table in Vec::from_iter(tables).repeat(INDEXES_PER_TABLE) {
                indexes.push(Index::draw(indexes.len(), table, &values, dice));
            }
        }
        let rights = Rights { migrated: &migrated, has_views: long_table.is_some() };
        if options.draws_rights {
            writer.write(&format!("{} {}", rights::FRESH_START, rights.first(dice))).await?;
        }
        let queries_at_once = match migrated.is_empty() {
            _ if options.draws_rights => QUERIES_PER_CHANGE_OF_RIGHTS,
            true => QUERIES_PER_ROUND,
            false => QUERIES_PER_MIGRATION,
        };
        let mut kept = Vec::new();
        for (round, zone) in ZONES.into_iter().enumerate() {
            writer.write(&values.changes(dice)).await?;
            let draw = |_| match options.schedule {
                Schedule::Indexed => generate::indexed_query(&values, version, &indexes, dice),
                Schedule::Functions => generate::query_with_calls(&values, version, dice),
                Schedule::Wrapped => generate::wrapped_query(&values, version, dice),
                Schedule::Keyed => generate::keyed_query(&values, version, dice),
                Schedule::Nested => generate::nested_query(&values, version, dice),
                _ => generate::query(&values, version, long_table, dice),
            };
            let queries: Vec<_> = (0..QUERIES_PER_ROUND).map(draw).collect();
            let place = format!("seed {seed}, round {round}, time zone {zone}");
            for queries in queries.chunks(queries_at_once) {
                if let Some(long) = long_table {
                    let tables: Vec<_> = migrated.choose_multiple(dice, MIGRATED_TABLES / 2).collect();
                    let statements: String = tables.iter().map(|table| migration(table, &values, dice)).collect();
                    writer.write(&(statements + &values.change(long, dice))).await?;
                }
                if options.schedule == Schedule::Functions {
                    writer.write(&generate::routines(&values, version, dice)).await?;
                }
                if !indexes.is_empty() {
                    let change =
                        |index: &Index| if dice.random_ratio(1, 10) { index.removal() } else { index.creation() };
                    writer.write(&indexes.iter().map(change).collect::<String>()).await?;
                    writer.await_indexes().await?;
                }
                if options.draws_rights {
                    writer.write(&rights.changes(dice)).await?;
                    let session = rights::session(dice);
                    try_join_all(pairs.iter().map(|pair| pair.set(&session))).await?;
                }
                if is_short {
                    pairs[0].begin_round(zone).await?;
                    ask_again(&pairs[0], &kept, &tally, &place).await?;
                    let may_migrate =
                        |query: &&Query| migrated.iter().any(|it| query.sql.contains(&format!(" {} ", it.name)));
                    kept = pairs[0].prepare(queries.iter().filter(may_migrate), &kept).await?;
                }
                let queries = RefCell::new(queries.iter());
                let ask_all = async |pair: &Pair| {
                    pair.begin_round(zone).await?;
                    while let Some(query) = { queries.borrow_mut().next() } {
                        let outcome =
                            pair.ask_and_describe(query).await.with_context(|| format!("{place}: {}", query.sql))?;
                        let is_alike = matches!(outcome, Outcome::Same { .. });
                        tally.borrow_mut().count(outcome, &query.sql, &place);
                        if is_alike {
                            ask_in_other_ways(pair, query, &tally, &place).await?;
                        }
                    }
                    anyhow::Ok(())
                };
                try_join_all(pairs.iter().map(ask_all)).await?;
                if options.stops_when_wrong && !tally.borrow().passes() {
                    return Ok(tally.into_inner());
                }
            }
        }
        pairs[0].prepare(std::iter::empty(), &kept).await?;
        if !migrated.is_empty() {
            let removals = indexes.iter().map(Index::removal);
            writer.write(&removals.chain(migrated.into_iter().map(restoration)).collect::<String>()).await?;
        }
    }
    Ok(tally.into_inner())
}

/// If the replica runs the query by row, asks it again as a report, and without indexes if it uses any.
async fn ask_in_other_ways(pair: &Pair, query: &Query, tally: &RefCell<Tally>, place: &str) -> Result<()> {
    let Some(plan) = pair.plan_by_row(query).await? else { return Ok(()) };
    let has_index = plan.contains("Index S");
    tally.borrow_mut().by_row += 1;
    tally.borrow_mut().by_index += u64::from(has_index);
    for setting in ["enable_nestloop"].into_iter().chain(has_index.then_some("enable_indexscan")) {
        let outcome = pair.ask_without(setting, query).await?;
        tally.borrow_mut().count(outcome, &query.sql, &format!("{place}, with {setting} off"));
    }
    Ok(())
}

/// Asks queries that were planned before the last migration: by their prepared statements, and by
/// their text, which may find a shared plan.
async fn ask_again(pair: &Pair, kept: &[(Query, String)], tally: &RefCell<Tally>, place: &str) -> Result<()> {
    for (query, execute) in kept {
        for outcome in [pair.ask_as(query, execute).await?, pair.ask(query).await?] {
            let tally = &mut *tally.borrow_mut();
            tally.same_from_kept_plans += u64::from(matches!(outcome, Outcome::Same { .. }));
            tally.count(outcome, &query.sql, &format!("{place}, from a kept plan"));
        }
    }
    Ok(())
}
