//! The comparison as a program, for a source and a replica that are running already.

use std::process::ExitCode;

use clap::{Args, Parser};
use freshet_differential::{EVERY_TYPE_SCHEMA, Grid, Options, Schedule, run, schema, walk_every_type};
use freshet_net::sql_client::Server;

/// Compares a replica's answers with its source's. Exits with 0 if none was wrong, 1 if one was, and 2 if it could not run.
#[derive(Parser)]
enum Command {
    /// Prints the statements that prepare an empty database on the source.
    Schema {
        /// For `every-type`, and not for `run`
        #[arg(long)]
        every_type: bool,
        /// For `grid`, and not for `run`
        #[arg(long, conflicts_with = "every_type")]
        grid: Option<Grid>,
        #[arg(long, default_value = "plain")]
        schedule: Schedule,
    },
    /// Writes to that database, and asks both sides 2,000 random queries for each seed.
    Run {
        #[command(flatten)]
        sides: Sides,
        #[arg(long, default_value = "plain")]
        schedule: Schedule,
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 1)]
        seeds: u64,
        /// Begin no seed after this long
        #[arg(long, default_value = "1year")]
        time_max: humantime::Duration,
        /// How many queries run at once
        #[arg(long, default_value_t = 4)]
        sessions: usize,
        /// Stop at a wrong answer, and leave the tables as they are
        #[arg(long)]
        stop: bool,
        /// Ask as random roles, under grants and policies that change. It makes and drops roles, and needs a superuser
        #[arg(long)]
        rights: bool,
    },
    /// Orders, compares and groups a column of each type that the source has.
    EveryType(Sides),
    /// Asks every combination of a few lists.
    Grid {
        grid: Grid,
        #[command(flatten)]
        sides: Sides,
    },
}

#[derive(Args)]
struct Sides {
    #[arg(long, value_name = "URL")]
    source: Server,
    #[arg(long, value_name = "URL")]
    replica: Server,
    /// Show the commonest reasons for refusing
    #[arg(long)]
    reasons: bool,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> ExitCode {
    let (tally, shows_reasons) = match Command::parse() {
        Command::Schema { grid: Some(grid), .. } => {
            print!("{}", grid.schema());
            return ExitCode::SUCCESS;
        }
        Command::Schema { every_type, schedule, .. } => {
            print!("{}", if every_type { EVERY_TYPE_SCHEMA.to_owned() } else { schema(schedule) });
            return ExitCode::SUCCESS;
        }
        Command::Run {
            sides: Sides { source, replica, reasons },
            schedule,
            first_seed,
            seeds,
            time_max,
            sessions,
            stop,
            rights,
        } => {
            let seeds = first_seed..first_seed + seeds;
            (
                run(&Options {
                    source,
                    replica,
                    schedule,
                    seeds,
                    time_max: time_max.into(),
                    sessions,
                    stops_when_wrong: stop,
                    draws_rights: rights,
                })
                .await,
                reasons,
            )
        }
        Command::Grid { grid, sides } => (grid.run(&sides.source, &sides.replica).await, sides.reasons),
        Command::EveryType(sides) => {
            let walk = walk_every_type(&sides.source, &sides.replica).await;
            (walk.inspect(|walk| println!("{walk}")).map(|walk| walk.tally), sides.reasons)
        }
    };
    match tally {
        Ok(tally) => {
            println!("{}{tally}", if shows_reasons { tally.reasons() } else { String::new() });
            ExitCode::from(u8::from(!tally.passes()))
        }
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
