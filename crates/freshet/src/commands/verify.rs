//! `freshet verify`

use std::io::{self, Write};

use anyhow::ensure;

use super::status::Nodes;
use crate::credentials::{self, CredentialArgs};
use crate::verify::verify;

const EXAMPLES: &str = "\
With neither --dir nor addresses, it checks the cluster that `freshet cluster up` started last.
It reads every row on every node, at low priority, and needs to reach their --peer-listen ports too.
It fails if any replica differs, or cannot be compared. Behind PostgreSQL, the decoder reads the primary's rows,
and a table that is set aside or being copied cannot be compared.

Examples:
  freshet verify
  freshet verify --dir /tmp/freshet --json
  freshet verify 10.0.0.1:7600 10.0.0.3:7601 10.0.0.4:7601";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    nodes: Nodes,

    /// How long a replica that is behind may take to reach the commit
    #[arg(long, value_name = "TIME", default_value = "60s")]
    wait: humantime::Duration,

    /// Succeed even if some tables are set aside, being copied or unreadable. They are still named
    #[arg(long)]
    allow_skipped: bool,

    /// Print the findings as JSON
    #[arg(long)]
    json: bool,

    #[command(flatten)]
    credentials: CredentialArgs,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let env = credentials::env(args.credentials.dir.or_else(|| args.nodes.credentials()).as_deref())?;
    let report = verify(&env, &args.nodes.holders_of_rows()?, args.wait.into()).await?;
    let text = if args.json { serde_json::to_string_pretty(&report)? } else { report.to_string() };
    writeln!(io::stdout(), "{}", text.trim_end())?;
    ensure!(report.all_agree(), "not every replica was found to agree with the primary");
    ensure!(
        args.allow_skipped || report.skipped.is_empty(),
        "not every table was compared; try again once they are streaming, or give --allow-skipped"
    );
    Ok(())
}
