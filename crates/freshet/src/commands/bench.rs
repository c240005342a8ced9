//! `freshet bench`

use std::process::ExitCode;

use freshet_bench::BenchArgs;
use freshet_bench::application::{ApplicationArgs, run_application};
use freshet_bench::open_jobs::{OpenJobsArgs, run_open_jobs};
use freshet_bench::queries::{QueriesArgs, run_queries};

const EXAMPLES: &str = "\
Examples:
  freshet bench --primary postgres://freshet@127.0.0.1:7400/freshet --replica postgres://freshet@127.0.0.1:7401/freshet
  freshet bench --config night.toml --rate 40000 --job-rows 3000000 --json night.json --chart night.svg
  freshet bench application --help";

const APPLICATION_EXAMPLES: &str = "\
The tables have UUID keys, secondary indexes, jsonb and partitions, and 5,000 of them belong to tenants. The source takes
small transactions, bulk jobs, migrations and temporary tables, while each replica serves short queries and reports.
Every answer is checked, and a wrong one is exit status 1.

Examples:
  freshet bench application --primary postgres://app@127.0.0.1/test --load-only
  freshet bench application --primary postgres://app@127.0.0.1/test --skip-load --replica 127.0.0.1:7401";

const QUERIES_EXAMPLES: &str = "\
A sample of the answers is compared with the source's, and a wrong one is an error.

Examples:
  freshet bench queries --primary postgres://app@127.0.0.1/test --replica postgres://app@standby/test,127.0.0.1:7401";

const OPEN_JOBS_EXAMPLES: &str = "\
It prints the lag of small commits before the first fault and after each. A refused read or a wrong row is exit status 1.

Examples:
  freshet bench open-jobs --primary postgres://app@127.0.0.1/test --replica 127.0.0.1:7401 \\
    --fault 'systemctl restart freshet@decoder'";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES, args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    load: Option<Load>,

    #[command(flatten)]
    bench: BenchArgs,
}

#[derive(clap::Subcommand)]
enum Load {
    /// Loads PostgreSQL as a real application would, and measures its replicas or standbys
    #[command(after_help = APPLICATION_EXAMPLES)]
    Application(ApplicationArgs),
    /// Compares replicas or standbys on the short queries that Django, Rails and GitLab send
    #[command(after_help = QUERIES_EXAMPLES)]
    Queries(QueriesArgs),
    /// Keeps hundreds of jobs with savepoints open on PostgreSQL, beside a purge and a queue
    #[command(after_help = OPEN_JOBS_EXAMPLES)]
    OpenJobs(OpenJobsArgs),
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Some(load) = args.load else { return freshet_bench::run(args.bench) };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let args = match load {
        Load::Application(args) => args,
        Load::OpenJobs(args) => {
            let summary = runtime.block_on(run_open_jobs(&args, &|doing| eprintln!("{doing}")))?;
            println!("{summary}");
            return Ok(if summary.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE });
        }
        Load::Queries(args) => {
            return runtime.block_on(run_queries(&args, &|line| println!("{line}"))).map(|()| ExitCode::SUCCESS);
        }
    };
    let summary = runtime.block_on(run_application(&args, &|doing| eprintln!("{doing}")))?;
    summary.iter().for_each(|summary| println!("{summary}"));
    Ok(if summary.is_none_or(|summary| summary.passed()) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
