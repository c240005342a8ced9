//! The one binary. Each verb has a file in [`commands`]; [`node`] is what the three roles share, and
//! [`cluster`] runs a set of them on one machine.

// These replace the standard `println!` and its kin, which panic once their reader has left, as
// `head` does. A command then goes on to its end, and prints nothing more.
#[macro_use]
extern crate anstream;

mod allocator;
mod backup;
mod cluster;
mod commands;
mod credentials;
mod logging;
mod machine;
mod node;
mod pooler;
mod postgres;
mod psql_script;
mod queries;
mod settings;
mod signals;
mod verify;

use std::io;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;

use crate::commands::Command;

const EXAMPLES: &str = "\
Every flag can also be a variable (--peer-listen is FRESHET_PEER_LISTEN) or a line in the --config file
(peer-listen = \"127.0.0.1:7500\"). A flag overrides a variable, which overrides the file.

Examples:
  freshet demo
  freshet cluster up --dir /tmp/freshet --detach
  psql postgres://freshet@127.0.0.1:7400/freshet
  freshet status
  freshet cluster down --dir /tmp/freshet";

/// Keeps SQL replicas fresh and exact while the primary runs huge transactions
#[derive(Parser)]
#[command(name = "freshet", version, after_help = EXAMPLES)]
struct Cli {
    #[command(subcommand)]
    command: Command,

    /// A TOML file of settings, named as the flags are
    #[arg(long, global = true, value_name = "FILE", display_order = 900)]
    config: Option<PathBuf>,

    #[command(flatten)]
    logging: logging::Args,
}

fn main() -> ExitCode {
    run().unwrap_or_else(|error| {
        let reader_left = error.downcast_ref::<io::Error>().is_some_and(|e| e.kind() == io::ErrorKind::BrokenPipe);
        if !reader_left {
            eprintln!("error: {error:#}");
        }
        ExitCode::FAILURE
    })
}

fn run() -> anyhow::Result<ExitCode> {
    let (cli, piped_config) = settings::parse::<Cli>(std::env::args_os().collect())?;
    cli.logging.start()?;
    node::process::configure_allocator(cli.command.allocator_settings(), piped_config.as_deref());
    cli.command.run()
}
