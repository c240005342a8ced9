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
            let (ready, set_aside): (Vec<_>, Vec<_>) = tables.iter().partition(|(_, obstacle)| obstacle.is_none());
            let verdict = if set_aside.is_empty() { "Nothing needs to change" } else { "Freshet can start" };
            println!("{verdict}. Tables that Freshet would replicate: {}", ready.len());
            ready.iter().for_each(|(table, _)| println!("  {table}"));
            if !set_aside.is_empty() {
                println!("Tables that it would set aside, until they are mended or named in --exclude:");
            }
            for (table, obstacle) in set_aside.iter().filter_map(|(table, it)| Some((table, it.as_ref()?))) {
                println!("  {table}, because {}: {}", obstacle.reason, obstacle.remedy);
            }
            let source = postgres.chosen_source(&source).await?;
            let problems = freshet_postgres::locale_problems(&source).await?;
            if !problems.is_empty() {
                println!(
                    "A replica on this machine would not answer every query as the source does:\n  - {}",
                    problems.join("\n  - ")
                );
            }
            let opaque = freshet_postgres::opaque_columns(&source).await?;
            if !opaque.is_empty() {
                println!("Opaque columns, which a query can only select, test for NULL and cast to text:");
                opaque.iter().for_each(|column| println!("  {column}"));
            }
            let risks = freshet_postgres::failover_risks(&source).await?;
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
