//! `freshet generate`

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::Context;
use clap::CommandFactory;
use clap_complete::Shell;

use crate::Cli;

const EXAMPLES: &str = "\
The Debian package and the archive have these already.

Examples:
  freshet generate completions zsh
  freshet generate man-pages ~/.local/share/man/man1";

const COMPLETIONS_EXAMPLES: &str = "\
Examples:
  freshet generate completions bash > ~/.local/share/bash-completion/completions/freshet";

const MAN_PAGES_EXAMPLES: &str = "\
Examples:
  freshet generate man-pages ~/.local/share/man/man1";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub enum Command {
    /// Prints a shell's completions
    #[command(after_help = COMPLETIONS_EXAMPLES)]
    Completions {
        /// The shell that is to read them
        shell: Shell,
    },
    /// Writes a manual page for each command
    #[command(after_help = MAN_PAGES_EXAMPLES)]
    ManPages {
        /// The directory for the pages. It is made if it is missing
        dir: PathBuf,
    },
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Completions { shell } => {
            // The library panics if it cannot write, as when the reader has left.
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "freshet", &mut script);
            Ok(io::stdout().write_all(&script)?)
        }
        Command::ManPages { dir } => std::fs::create_dir_all(&dir)
            .and_then(|()| clap_mangen::generate_to(Cli::command(), &dir))
            .with_context(|| format!("cannot write the pages in {}", dir.display())),
    }
}
