//! `freshet source check` and `freshet source remove`

use anyhow::Context;

use crate::postgres::PostgresArgs;

const EXAMPLES: &str = "\
Examples:
  freshet source check --source postgres://app@db.example/orders
  freshet source remove --source postgres://app@db.example/orders";

const CHECK_EXAMPLES: &str = "\
Examples:
  freshet source check --source postgres://app@db.example/orders
  PGPASSWORD=... freshet source check --source postgres://app@db.example/orders --tables orders,billing.invoices";

const REMOVE_EXAMPLES: &str = "\
A slot that nobody reads makes the server keep its WAL for ever, so run this when a decoder is gone for good.

Examples:
  freshet source remove --source postgres://app@db.example/orders";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub enum Command {
    /// Says what must change on the server before Freshet can follow it, and changes nothing
    #[command(after_help = CHECK_EXAMPLES)]
    Check(Args),
    /// Drops the slot, and the publication if Freshet made it
    #[command(after_help = REMOVE_EXAMPLES)]
    Remove(Args),
}

#[derive(clap::Args)]
pub struct Args {
    /// The server and its database. A password is best given as PGPASSWORD
    #[arg(long, value_name = "URL")]
    source: String,

    #[command(flatten)]
    postgres: PostgresArgs,
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Check(Args { source, postgres }) => {
            let tables = postgres.check(&source).await?;
            println!("Nothing needs to change. Tables that Freshet would replicate: {}", tables.len());
            tables.iter().for_each(|table| println!("  {table}"));
            let risks = freshet_postgres::failover_risks(&postgres.chosen_source(&source).await?).await?;
            if !risks.is_empty() {
                println!("A failover of the source may cost a fresh copy:\n  - {}", risks.join("\n  - "));
            }
        }
        Command::Remove(Args { source, postgres }) => {
            let source = postgres.chosen_source(&source).await?;
            let dropped = freshet_postgres::remove(&source).await;
            match dropped.with_context(|| format!("cannot clean up {}", source.server))?.as_slice() {
                [] => println!("Freshet has nothing named {} there.", source.slot),
                dropped => println!("Dropped {}.", dropped.join(" and ")),
            }
        }
    }
    Ok(())
}
