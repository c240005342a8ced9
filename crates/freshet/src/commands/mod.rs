//! One file for each verb.

mod backup;
mod bench;
mod certify;
mod cluster;
mod decoder;
mod demo;
mod generate;
mod inspect;
mod primary;
mod replica;
mod restore;
mod source;
mod status;
mod user;
mod verify;
mod voters;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Runs a voter of the primary, which takes the writes while it leads
    Primary(primary::Args),
    /// Runs a decoder, which turns the primary's log into a stream for replicas
    Decoder(decoder::Args),
    /// Runs a replica, which follows the stream and answers queries
    Replica(replica::Args),
    /// Lists, adds and removes voters, and hands the lead over
    Voters(voters::Args),
    /// Saves the built-in primary's tables, views and rows as SQL, at one snapshot
    Backup(backup::Args),
    /// Makes a new primary from a stopped voter or replica, once most voters are lost for good
    Restore(restore::Args),
    /// Starts or stops a whole cluster on this machine
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Checks a PostgreSQL server before it is followed, or cleans up after
    #[command(subcommand)]
    Source(source::Command),
    /// Runs a cluster through a short night of load, and checks the replicas
    Demo(demo::Args),
    /// Loads any PostgreSQL-speaking primary, and measures its replicas' lag
    Bench(Box<bench::Args>),
    /// Shows each node's role, position, lag, memory, disk and open large transactions
    Status(status::Args),
    /// Compares replicas with the primary at one commit, while writes go on
    Verify(verify::Args),
    /// Makes a cluster's certificates
    Certify(certify::Args),
    /// Says who may log in to a cluster that has certificates
    #[command(subcommand)]
    User(user::Command),
    /// Prints a log or a spool for a person
    Inspect(inspect::Args),
    /// Writes shell completions or manual pages
    #[command(subcommand)]
    Generate(generate::Command),
}

impl Command {
    /// The settings that keep the allocator within a small budget, at some cost in speed.
    pub fn allocator_settings(&self) -> &'static [&'static str] {
        match self {
            Command::Decoder(args) if args.is_cramped() => &["narenas:1", "dirty_decay_ms:0"],
            // With one arena, each thread reuses what the others have freed. Giving every block
            // back at once would make reports three times as slow (journal 309).
            Command::Replica(args) if args.is_cramped() => &["narenas:1", "dirty_decay_ms:100"],
            _ => &[],
        }
    }

    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Command::Primary(args) => run_node(primary::run(args))?,
            Command::Decoder(args) => run_node(decoder::run(args))?,
            Command::Replica(args) => run_node(replica::run(args))?,
            Command::Voters(args) => block_on(voters::run(args))?,
            Command::Backup(args) => block_on(backup::run(args))?,
            Command::Restore(args) => run_node(restore::run(args))?,
            Command::Cluster(command) => block_on(cluster::run(command))?,
            Command::Source(command) => block_on(source::run(command))?,
            Command::Demo(args) => block_on(demo::run(args))?,
            Command::Bench(args) => return bench::run(*args),
            Command::Status(args) => status::run(args)?,
            Command::Verify(args) => block_on(verify::run(args))?,
            Command::Certify(args) => certify::run(args)?,
            Command::User(command) => user::run(command)?,
            Command::Inspect(args) => inspect::run(args)?,
            Command::Generate(command) => generate::run(command)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn run_node(role: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    // As text, so that `main` does not take a broken pipe for a reader that has left, and say nothing.
    block_on(role).map_err(|error| anyhow::anyhow!("{error:#}"))?;
    crate::node::process::exit(0)
}

/// `work` has the main thread, where it may block. The one worker serves HTTP and signals meanwhile.
fn block_on(work: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).thread_name("http").enable_all().build()?;
    runtime.block_on(work)
}
