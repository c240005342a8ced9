//! One file for each verb.

mod bench;
mod inspect;
mod status;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Loads any PostgreSQL-speaking primary, and measures its replicas' lag
    Bench(Box<bench::Args>),
    /// Shows each node's role, position, lag, memory, disk and open large transactions
    Status(status::Args),
    /// Prints a log or a spool for a person
    Inspect(inspect::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Command::Bench(args) => return bench::run(*args),
            Command::Status(args) => status::run(args)?,
            Command::Inspect(args) => inspect::run(args)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
