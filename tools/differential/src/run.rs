//! Plays seeds. Each fills the tables anew, and then has a few rounds of writes and queries.
//!
//! The source is still while a round's queries run, and the replica has caught up with it. So they hold the same rows.

use std::cell::RefCell;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use freshet_net::sql_client::Server;
use futures::future::try_join_all;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::generate;
use crate::pair::Pair;
use crate::tally::Tally;
use crate::writes::Values;

/// The time zone of each round. One has a change of half an hour in summer.
const ZONES: [&str; 4] = ["DEFAULT", "'Europe/London'", "DEFAULT", "'Australia/Lord_Howe'"];
const QUERIES_PER_ROUND: usize = 500;
pub const QUERIES_PER_SEED: usize = ZONES.len() * QUERIES_PER_ROUND;

pub struct Options {
    /// A database that [`schema`](crate::schema) has prepared.
    pub source: Server,
    pub replica: Server,
    pub seeds: Range<u64>,
    /// No seed begins after this long.
    pub time_max: Duration,
    /// How many queries run at once.
    pub sessions: usize,
    /// Ends after the first round with a wrong answer, and so leaves its rows in the tables.
    pub stops_when_wrong: bool,
}

pub async fn run(options: &Options) -> Result<Tally> {
    let pairs = try_join_all((0..options.sessions).map(|_| Pair::open(&options.source, &options.replica))).await?;
    // Its time zone stays the same, so a seed's rows do not depend on the seed before.
    let (writer, tally) = (Pair::open(&options.source, &options.replica).await?, RefCell::new(Tally::default()));
    let version =
        writer.source.query_one("SELECT current_setting('server_version_num')::int / 10000", &[]).await?.get(0);
    let began = Instant::now();
    for seed in options.seeds.clone().take_while(|_| began.elapsed() < options.time_max) {
        let dice = &mut StdRng::seed_from_u64(seed);
        let values = Values::draw(&writer.source, dice).await?;
        writer.write(&values.refill(dice)).await?;
        for (round, zone) in ZONES.into_iter().enumerate() {
            writer.write(&values.changes(dice)).await?;
            let queries: Vec<_> = (0..QUERIES_PER_ROUND).map(|_| generate::query(&values, version, dice)).collect();
            let (queries, place) =
                (RefCell::new(queries.iter()), format!("seed {seed}, round {round}, time zone {zone}"));
            let ask_all = async |pair: &Pair| {
                pair.begin_round(zone).await?;
                while let Some(query) = { queries.borrow_mut().next() } {
                    let outcome = pair.ask(query).await.with_context(|| format!("{place}: {}", query.sql))?;
                    tally.borrow_mut().count(outcome, &query.sql, &place);
                }
                anyhow::Ok(())
            };
            try_join_all(pairs.iter().map(ask_all)).await?;
            if options.stops_when_wrong && !tally.borrow().passes() {
                return Ok(tally.into_inner());
            }
        }
    }
    Ok(tally.into_inner())
}
