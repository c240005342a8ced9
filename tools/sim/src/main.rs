//! Runs many seeds, or replays one with a trace.

use std::fmt;
use std::num::NonZero;
use std::ops::Range;
use std::process::ExitCode;
use std::sync::OnceLock;

use clap::Parser;
use freshet_sim::{Plan, simulate, simulate_many};
use tracing::Level;
use tracing_subscriber::fmt::format::Writer;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Runs whole Freshet clusters in simulation, breaks them, and checks every promise.
#[derive(Parser)]
struct Arguments {
    /// The seeds to run.
    #[arg(long, value_name = "A..B", default_value = "0..1000", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Replay this seed alone, with its plan and a trace.
    #[arg(long, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// Draw plans whose operator does more to the voters and their disks.
    #[arg(long)]
    reckless: bool,
    /// How much the trace tells: info, or debug for every transaction and connection.
    #[arg(long, default_value = "info")]
    level: Level,
    /// One for each processor, unless given.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Stop after this many seeds have failed.
    #[arg(long, default_value_t = 10)]
    failures: usize,
}

impl Arguments {
    fn plans(&self) -> fn(u64) -> Plan {
        if self.reckless { Plan::reckless } else { Plan::draw }
    }
}

fn parse_seeds(text: &str) -> Result<Range<u64>, &'static str> {
    let range = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    range.ok_or("expected a range such as 0..1000")
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let passed = match arguments.seed {
        Some(seed) => replay(arguments.plans()(seed), arguments.level),
        None => run_many(arguments),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_many(arguments: Arguments) -> bool {
    let (plans, Arguments { seeds, threads, failures, reckless, .. }) = (arguments.plans(), arguments);
    let threads = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let began = std::time::Instant::now();
    let batch = simulate_many(seeds, threads, failures, plans);
    print!("{}", batch.coverage);
    for (seed, violation) in &batch.failures {
        println!("seed {seed}: {violation}");
    }
    println!("the slowest, {}, took {:.1?}", batch.slowest.1, batch.slowest.0);
    println!("{} seeds passed and {} failed, in {:.1?}", batch.passed, batch.failures.len(), began.elapsed());
    if let Some((seed, _)) = batch.failures.first() {
        println!("Try: freshet-sim --seed {seed}{}", if reckless { " --reckless" } else { "" });
    }
    batch.failures.is_empty()
}

fn replay(plan: Plan, level: Level) -> bool {
    let clock: fn(&mut Writer) -> fmt::Result = simulated_time;
    tracing_subscriber::fmt().with_max_level(level).with_timer(clock).with_target(false).with_ansi(false).init();
    let seed = plan.seed;
    println!("{plan}");
    let outcome = simulate(plan);
    match &outcome {
        Ok(outcome) => println!("{}seed {seed} passed, with digest {:016x}", outcome.coverage, outcome.digest),
        Err(violation) => println!("seed {seed}: {violation}"),
    }
    outcome.is_ok()
}

fn simulated_time(writer: &mut Writer) -> fmt::Result {
    static BEGAN: OnceLock<tokio::time::Instant> = OnceLock::new();
    write!(writer, "{:8.3}", BEGAN.get_or_init(tokio::time::Instant::now).elapsed().as_secs_f64())
}
