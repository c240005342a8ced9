//! The recorder and the checker as a program, for clusters that something else breaks.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::{Args, Parser, value_parser};
use freshet_audit::{History, Options, Recorder, check};
use humantime::Duration;

/// Holds a cluster to Freshet's promises. Exits with 0 if they held, 1 if not, and 2 if it could not run.
#[derive(Parser)]
enum Command {
    /// Runs clients on every node, and checks their record. Break the nodes meanwhile, and mend them all
    /// in the end. Replaces the tables named audit_*.
    Record(Recording),
    /// Checks a record again.
    Check { history: PathBuf },
}

#[derive(Args)]
struct Recording {
    /// Such as postgres://freshet@127.0.0.1:7400/freshet. With several voters, the URL that finds the leader
    #[arg(long, value_name = "URL")]
    primary: String,
    /// Once for each replica, and for each voter that is to be read by itself
    #[arg(long, value_name = "URL")]
    replica: Vec<String>,
    #[arg(long, default_value = "60s")]
    duration: Duration,
    /// Where the record is written
    #[arg(long, default_value = "history.jsonl")]
    history: PathBuf,
    #[arg(long, default_value_t = rand::random())]
    seed: u64,
    #[arg(long, default_value_t = 8)]
    small_writers: usize,
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u16).range(1..))]
    job_writers: u16,
    /// Rows of about 120 bytes in a job's table. It writes each about three times
    #[arg(long, default_value_t = 20_000, value_parser = value_parser!(i64).range(8..))]
    job_rows: i64,
    /// Write with FOR UPDATE, subqueries and REPEATABLE READ too
    #[arg(long)]
    locking: bool,
    /// How long a call may go unanswered before its connection is given up
    #[arg(long, default_value = "10s")]
    timeout: Duration,
    /// How long the nodes may take to catch up, at the beginning and at the end
    #[arg(long, default_value = "120s")]
    patience: Duration,
}

#[tokio::main]
async fn main() -> ExitCode {
    let history = match Command::parse() {
        Command::Record(recording) => record(recording).await,
        Command::Check { history } => History::load(&history).with_context(|| format!("cannot read {history:?}")),
    };
    match history.map(|history| check(&history)) {
        Ok(verdict) => {
            println!("{verdict}");
            ExitCode::from(u8::from(!verdict.passes()))
        }
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

async fn record(recording: Recording) -> anyhow::Result<History> {
    let Recording { primary, replica, duration, history: path, seed, small_writers, job_rows, .. } = recording;
    let recorder = Recorder::start(Options {
        urls: [vec![primary], replica].concat(),
        seed,
        small_writers,
        job_writers: recording.job_writers.into(),
        job_rows,
        is_locking: recording.locking,
        timeout: recording.timeout.into(),
        patience: recording.patience.into(),
    })
    .await?;
    println!("recording for {duration}, with seed {seed}");
    tokio::time::sleep(duration.into()).await;
    println!("waiting for every node to catch up");
    let history = recorder.finish().await;
    history.save(&path).with_context(|| format!("cannot write {path:?}"))?;
    Ok(history)
}
