//! The log, on stderr. A healthy node writes a few lines as it starts, and then only statements that fail or are slow.

use std::io::{self, IsTerminal};

use anyhow::{Context, ensure};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

const LEVELS: &str = "--log takes error, warn, info or debug, or a list such as warn,freshet_replica=debug";

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// What to log to stderr: a level, or a list such as "warn,freshet_replica=debug"
    #[arg(long, global = true, value_name = "FILTER", default_value = "warn,freshet=info", display_order = 901)]
    log: String,

    /// Lines for people, or one JSON object to a line
    #[arg(long, global = true, value_name = "FORMAT", value_enum, default_value_t, display_order = 902)]
    log_format: Format,
}

#[derive(Clone, Copy, Default, clap::ValueEnum)]
enum Format {
    #[default]
    Text,
    Json,
}

impl Args {
    pub fn start(&self) -> anyhow::Result<()> {
        // The library would take a word such as `warning` for the one module to log, and so log nothing.
        let is_directive = |word: &str| word.contains('=') || (!word.is_empty() && word.parse::<LevelFilter>().is_ok());
        let directives: Vec<_> = self.log.split(',').map(str::trim).collect();
        ensure!(directives.iter().copied().all(is_directive), LEVELS);
        let filter = EnvFilter::try_new(directives.join(",")).context(LEVELS)?;
        // Else a line that cannot be written, as on a full disk, is reported with `eprintln!`, which panics.
        let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr).log_internal_errors(false);
        match self.log_format {
            Format::Text => log.with_ansi(io::stderr().is_terminal()).init(),
            Format::Json => log.json().flatten_event(true).init(),
        }
        Ok(())
    }
}
