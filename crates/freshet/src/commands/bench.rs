//! `freshet bench`

use std::process::ExitCode;

use freshet_bench::BenchArgs;
use freshet_bench::application::{ApplicationArgs, run_application};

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
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Some(Load::Application(args)) = args.load else { return freshet_bench::run(args.bench) };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let summary = runtime.block_on(run_application(&args, &|doing| eprintln!("{doing}")))?;
    summary.iter().for_each(|summary| println!("{summary}"));
    Ok(if summary.is_none_or(|summary| summary.passed()) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
