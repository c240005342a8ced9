//! `freshet cluster up` and `freshet cluster down`

use std::path::PathBuf;

use freshet_monitor::text::table;

use crate::cluster::{self, Cluster, Layout, Manifest};
use crate::postgres::PostgresArgs;
use crate::signals::StopSignals;

const EXAMPLES: &str = "\
Examples:
  freshet cluster up --dir /tmp/freshet --detach
  freshet cluster down --dir /tmp/freshet";

const UP_EXAMPLES: &str = "\
Each node keeps its data in DIR/NAME and its log in DIR/NAME.log. DIR/cluster.json lists the nodes, with the
command that starts each. On a directory that has been used, `up` keeps the data and starts what is not running.
Give it the same flags each time: it refuses to drop an exclusion without --lift, or --credentials without --insecure.
With other --tables or --exclude it restarts only the decoders, and replicas go on answering.

Examples:
  freshet cluster up --dir /tmp/freshet
  freshet cluster up --dir /tmp/freshet --voters 3 --replicas 12 --regions 3 --retain 10GB --detach
  freshet cluster up --dir /tmp/freshet --source postgres://app@db.example/orders";

const DOWN_EXAMPLES: &str = "\
Examples:
  freshet cluster down --dir /tmp/freshet";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub enum Command {
    /// Starts voters, decoders and replicas, each a process of its own
    #[command(after_help = UP_EXAMPLES)]
    Up(Box<UpArgs>),
    /// Stops them, and keeps their data
    #[command(after_help = DOWN_EXAMPLES)]
    Down {
        /// The directory that was given to `cluster up`
        #[arg(long, value_name = "DIR")]
        dir: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct UpArgs {
    /// The directory for every node's data and log
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,

    /// Return once every node answers, instead of staying until Ctrl-C
    #[arg(long)]
    detach: bool,

    #[command(flatten)]
    layout: Layout,

    #[command(flatten)]
    postgres: PostgresArgs,
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Up(args) => up(*args).await,
        Command::Down { dir } => {
            println!("Stopped {} nodes.", cluster::stop(&Manifest::read(&dir)?.nodes));
            Ok(())
        }
    }
}

async fn up(args: UpArgs) -> anyhow::Result<()> {
    if let Some(url) = &args.layout.source {
        // Only the first time: a cluster that has its tables does without a later one that has no key.
        if Manifest::read(&args.dir).is_err() {
            args.postgres.check(url).await?;
            freshet_postgres::check_is_free(&args.postgres.chosen_source(url).await?).await?;
        }
        if let Some(kept) = cluster::kept_source(&args.dir) {
            args.postgres.check_keep(url, &kept, args.layout.decoders() == 1)?;
        }
    } else {
        args.postgres.check_are_absent()?;
    }

    let mut signals = StopSignals::catch()?.and_hangup()?;
    let source = args.layout.source.as_ref().map(|url| args.postgres.config(url));
    let mut cluster = Cluster::start(&args.dir, &args.layout, source.as_deref())?;
    let start = async {
        // A cluster that fails for its ports must not become the default of `status` and `verify`.
        cluster.listening().await?;
        cluster::remember(&args.dir);
        cluster.ready().await
    };
    tokio::select! {
        ready = start => ready?,
        () = signals.received() => anyhow::bail!("interrupted before every node answered"),
    }

    let rows =
        cluster.manifest.nodes.iter().map(|node| {
            vec![node.name.clone(), node.sql.clone().unwrap_or("-".into()), format!("http://{}/", node.http)]
        });
    println!("{}", table(&["NODE", "SQL", "HTTP"], rows));
    if let Some(url) = cluster.manifest.write_url.as_ref().filter(|_| args.layout.voters > 1) {
        println!("This finds the leader: psql '{url}'");
    }
    if args.detach {
        println!("Stop it with: freshet cluster down --dir {}", args.dir.display());
        cluster.detach();
    } else {
        println!("Stop it with Ctrl-C.");
        tokio::select! {
            () = cluster.watch() => {}
            () = signals.received() => {}
        }
        cluster::stop(&cluster.manifest.nodes);
    }
    Ok(())
}
