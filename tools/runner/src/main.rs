//! Runs the tests of every test program from one queue, each in a process of its own.
//!
//! A test starts when it holds as many of the machine's [slots] as its recorded [weights] ask for.
//! Every checkout draws on the same slots, so several runs at once take longer and overload nothing.
//! A test is never retried, and passes only if its program says that this one test ran and passed.

mod jobs;
mod processes;
mod queue;
mod slots;
mod supervisor;
mod weights;

use std::ffi::OsString;
use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser};

use crate::jobs::Job;
use crate::queue::{Manner, Queue};
use crate::slots::Slots;
use crate::weights::Weights;

#[derive(Parser)]
enum Command {
    /// Runs tests.
    Run(Run),
    /// Prints the weights that follow from a run's record of times.
    Weights { times: PathBuf },
    #[command(hide = true)]
    Supervise {
        #[arg(last = true, required = true)]
        command: Vec<OsString>,
    },
}

#[derive(Args)]
struct Run {
    /// What `cargo test --no-run --message-format json` printed.
    #[arg(long)]
    programs: PathBuf,
    /// The directory of `weights.tsv` and `quiet.txt`.
    #[arg(long, default_value = "tools/runner")]
    weights: PathBuf,
    /// Where to record each test's time and memory.
    #[arg(long, default_value = "target/test-times.tsv")]
    times: PathBuf,
    /// Run a test behind PostgreSQL again on pgoutput, if it left the front end to the default.
    #[arg(long)]
    both_front_ends: bool,
    /// Name the tests for which this machine lacks a program, and do not fail for them.
    #[arg(long)]
    may_leave_out: bool,
    /// A shell command to run beside the tests, which must succeed too.
    #[arg(long)]
    beside: Vec<String>,
    /// Which tests, as a test program takes it: words, `--skip WORD` or `--exact`. With `--nocapture`,
    /// the output of those that pass is shown too.
    #[arg(last = true)]
    filters: Vec<String>,
}

fn main() -> Result<ExitCode> {
    match Command::parse() {
        Command::Run(options) => run(options),
        Command::Supervise { command } => supervisor::supervise(&command),
        Command::Weights { times } => {
            let record = fs::read_to_string(&times).with_context(|| format!("reading {}", times.display()))?;
            print!("{}", weights::from_record(&record)?);
            Ok(ExitCode::SUCCESS)
        }
    }
}

fn run(options: Run) -> Result<ExitCode> {
    let mut jobs = jobs::list(&options.programs, &options.filters, options.both_front_ends)?;
    ensure!(!jobs.is_empty(), "no test matches {:?}", options.filters);
    jobs.extend(options.beside.into_iter().map(Job::Chore));

    let shows_output = options.filters.iter().any(|filter| filter == "--nocapture");
    let manner = Manner { shows_output, may_leave_out: options.may_leave_out };
    let queue = Queue::new(Slots::of_this_machine()?, Weights::read(&options.weights)?, &options.times, manner)?;
    Ok(if queue.run(jobs)? { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
