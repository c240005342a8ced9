//! `freshet source check`, `freshet source recopy` and `freshet source remove`

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use freshet_monitor::overview::Observation;
use freshet_net::peer::{Broken, Message, Request};
use freshet_net::status::{Duty, Role};
use freshet_postgres::{Choice, FrontEnd, Source};
use freshet_types::{RefusedColumn, TableState};

use super::status::Nodes;
use crate::credentials::{self, CredentialArgs};
use crate::postgres::{Checked, PostgresArgs};
use crate::queries::{self, Origin};

const EXAMPLES: &str = "\
Examples:
  freshet source check --source postgres://app@db.example/orders
  freshet source recopy billing.invoices
  freshet source remove --source postgres://app@db.example/orders";

const CHECK_EXAMPLES: &str = "\
Examples:
  freshet source check --source postgres://app@db.example/orders
  PGPASSWORD=... freshet source check --source postgres://app@db.example/orders --tables orders,billing.invoices
  freshet source check --source postgres://app@db.example/orders --queries --replica postgres://app@127.0.0.1:7401/orders";

const RECOPY_EXAMPLES: &str = "\
Replicas give up the table's rows at once, and queries of it wait or are refused until it has been copied. Other tables
stay fresh. With neither --dir nor an address, it is for the cluster that `freshet cluster up` started last.

Examples:
  freshet source recopy orders
  freshet source recopy billing.invoices 10.0.0.2:7611";

/// Longer than a decoder takes to say that it cannot.
const RECOPY_PATIENCE: Duration = Duration::from_secs(30);

const REMOVE_EXAMPLES: &str = "\
A slot that nobody reads makes the server keep its WAL for ever, so run this when a decoder is gone for good.

Examples:
  freshet source remove --source postgres://app@db.example/orders";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub enum Command {
    /// Says what must change on the server before Freshet can follow it, and changes nothing
    #[command(after_help = CHECK_EXAMPLES)]
    Check(CheckArgs),
    /// Has the decoder copy one table again, with its partitions
    #[command(after_help = RECOPY_EXAMPLES)]
    Recopy(RecopyArgs),
    /// Drops the slot, and the publication if Freshet made it
    #[command(after_help = REMOVE_EXAMPLES)]
    Remove(Args),
}

#[derive(clap::Args)]
pub struct Args {
    /// The server and its database, as a URL or keywords, as for psql. A password is best kept in ~/.pgpass
    #[arg(long, value_name = "URL")]
    source: String,

    #[command(flatten)]
    postgres: PostgresArgs,
}

#[derive(clap::Args)]
pub struct CheckArgs {
    /// Check for the cluster that is using the slot now, and not for a new one
    #[arg(long)]
    running: bool,

    #[command(flatten)]
    queries: QueryArgs,

    #[command(flatten)]
    args: Args,
}

#[derive(clap::Args)]
struct QueryArgs {
    /// Instead, list the queries that --replica would refuse, from the server's pg_stat_statements or a file of SQL
    #[arg(long, value_name = "FILE", requires = "replica")]
    queries: Option<Option<PathBuf>>,

    /// A replica of this server, on which the queries are prepared and not run
    #[arg(long, value_name = "URL", requires = "queries")]
    replica: Option<String>,

    /// Whose statements to take from pg_stat_statements [default: all but those of the user of --source]
    #[arg(long, value_name = "ROLE,..", value_delimiter = ',', requires = "queries")]
    queries_of: Vec<String>,
}

#[derive(clap::Args)]
pub struct RecopyArgs {
    /// Named as in SQL
    table: String,

    #[command(flatten)]
    nodes: Nodes,

    #[command(flatten)]
    credentials: CredentialArgs,
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Check(CheckArgs { queries: QueryArgs { queries: Some(file), replica, queries_of }, args, .. }) => {
            let replica = replica.unwrap_or_default().parse().context("cannot use --replica, which takes a URL")?;
            let origin = file.as_deref().map_or(Origin::Recorded(&queries_of), Origin::File);
            let report = queries::check(&args.postgres.source(&args.source)?.server, &replica, origin).await?;
            print!("{report}");
            report.outcome()?;
        }
        Command::Check(CheckArgs { running, args: Args { source, postgres }, .. }) => {
            let Checked { source, choice, tables } = postgres.check(&source).await?;
            let (ready, set_aside): (Vec<_>, Vec<_>) = tables.iter().partition(|(_, obstacle)| obstacle.is_none());
            let free = if running { Ok(()) } else { freshet_postgres::check_is_free(&source).await };
            let verdict = match (&free, set_aside.is_empty()) {
                (Err(_), _) => "The slot is taken",
                (Ok(()), true) => "Nothing needs to change",
                (Ok(()), false) => "Freshet can start",
            };
            println!("{verdict}. Tables that Freshet would replicate: {}", ready.len());
            ready.iter().for_each(|(table, _)| println!("  {table}"));
            if !set_aside.is_empty() {
                println!("Tables that it would set aside, until they are mended or named in --exclude:");
            }
            for (table, obstacle) in set_aside.iter().filter_map(|(table, it)| Some((table, it.as_ref()?))) {
                println!("  {table}, because {}: {}", obstacle.reason, obstacle.remedy);
            }
            let obstacles = set_aside.iter().filter_map(|(_, obstacle)| obstacle.as_ref());
            let statements: Vec<_> = obstacles.filter_map(freshet_postgres::identity_statement).collect();
            if !statements.is_empty() {
                println!(
                    "These give tables a replica identity. With --set-replica-identity the decoder runs them, on tables that its user owns:"
                );
                statements.iter().for_each(|statement| println!("  {statement};"));
            }
            println!("{}", front_end_advice(&source, &choice).await);
            if freshet_postgres::may_fail_migrations(&source).await? {
                println!(
                    "PostgreSQL refuses SET UNLOGGED on a published table, and updates of one from when it loses its key \
                     until the decoder has withdrawn it. To avoid both, have a superuser run etc/withdraw-at-once.sql, \
                     or use --read wal, which needs no publication."
                );
            }
            let advice = freshet_postgres::wal_advice(&source).await?;
            if !advice.is_empty() {
                println!("Consider these settings, which take effect at a reload:\n  - {}", advice.join("\n  - "));
            }
            let problems = freshet_postgres::locale_problems(&source).await?;
            if !problems.is_empty() {
                println!(
                    "A replica on this machine would not answer every query as the source does:\n  - {}",
                    problems.join("\n  - ")
                );
            }
            let refused = freshet_postgres::refused_columns(&source).await?;
            if !refused.is_empty() {
                println!("Columns that a query could not read, unless you {}:", RefusedColumn::REMEDY);
                refused.iter().for_each(|column| println!("  {column}"));
            }
            let opaque = freshet_postgres::opaque_columns(&source).await?;
            if !opaque.is_empty() {
                println!("Opaque columns, which replicas hold as text, so that only some operations work on them:");
                opaque.iter().for_each(|column| println!("  {column}"));
            }
            let roles = freshet_postgres::roles_to_trust(&source).await?;
            if !roles.is_empty() {
                println!(
                    "Through an index, these roles could have code run as Freshet's user when a table is copied. Unless \
                     you trust them, let that user only replicate and read, and give --publication:"
                );
                roles.iter().for_each(|role| println!("  {role}"));
            }
            let risks = freshet_postgres::failover_risks(&source).await?;
            if !risks.is_empty() {
                println!("A failover of the source may cost a fresh copy:\n  - {}", risks.join("\n  - "));
            }
            free.map_err(|why| anyhow!("{why}; to check for the cluster that has it, pass --running"))?;
        }
        Command::Recopy(args) => recopy(args).await?,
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

/// Which front end a decoder would use, and whether the faster one would do as well.
async fn front_end_advice(source: &Source, choice: &Choice) -> String {
    if source.read != Some(FrontEnd::Pgoutput) {
        return format!("It would read {choice}.");
    }
    match freshet_postgres::wal_obstacle(source).await {
        Ok(None) => format!("It would read {choice}. --read wal is faster, and would do."),
        Ok(Some(reason)) => format!("It would read {choice}. So would --read auto, because {reason}."),
        Err(_) => format!("It would read {choice}."),
    }
}

async fn recopy(RecopyArgs { table, nodes, credentials }: RecopyArgs) -> anyhow::Result<()> {
    let env = credentials::env(credentials.dir.or_else(|| nodes.credentials()).as_deref())?;
    let is_active_decoder = |node: &&Observation| {
        node.status.as_ref().is_some_and(|status| status.role == Role::Decoder && status.duty != Some(Duty::Standby))
    };
    let overview = nodes.discover()?;
    let decoder = overview.nodes.iter().find(is_active_decoder);
    let decoder = decoder.context("no active decoder answers; see `freshet status`, or give its --http address")?;
    let ask = async {
        let (mut link, _) = decoder.dial(&env, None, Request::Recopy(table)).await?;
        link.receiver.receive(RECOPY_PATIENCE).await
    };
    let tables = match ask.await.with_context(|| format!("the decoder {} cannot do it", decoder.name))? {
        Message::Tables(tables) => tables,
        other => bail!(Broken::unexpected(&other)),
    };
    for table in tables {
        match table.state {
            TableState::SetAside { reason, remedy } => {
                println!("{} is set aside, because {reason}; {remedy}.", table.name)
            }
            _ => println!("{} will be copied. `freshet status` lists it until that is done.", table.name),
        }
    }
    Ok(())
}
