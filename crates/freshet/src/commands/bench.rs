//! `freshet bench`

use std::process::ExitCode;

use freshet_bench::BenchArgs;

const EXAMPLES: &str = "\
Examples:
  freshet bench --primary postgres://freshet@127.0.0.1:7400/freshet --replica postgres://freshet@127.0.0.1:7401/freshet
  freshet bench --config night.toml --rate 40000 --job-rows 3000000 --json night.json --chart night.svg";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    bench: BenchArgs,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    freshet_bench::run(args.bench)
}
