//! `freshet status`

use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use freshet_monitor::overview::Overview;
use freshet_net::status::Role;

use crate::cluster::{self, Manifest};

const EXAMPLES: &str = "\
With neither --dir nor addresses, it shows the cluster that `freshet cluster up` started last.
One address is enough, since each node hears of the others. It fails only if no node answers.

Examples:
  freshet status
  freshet status --dir /tmp/freshet --json
  freshet status --watch 10.0.0.1:7600 10.0.0.3:7601";

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    nodes: Nodes,

    /// Print everything that the nodes say, as JSON
    #[arg(long)]
    json: bool,

    /// Ask again each second, until Ctrl-C; with --json, print one line each time
    #[arg(long)]
    watch: bool,
}

#[derive(clap::Args)]
pub struct Nodes {
    /// The --http addresses of the nodes to ask
    #[arg(value_name = "ADDR", value_delimiter = ',', value_parser = http_address)]
    addresses: Vec<String>,

    /// Ask the nodes of the cluster in this directory
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
}

impl Nodes {
    /// Of a local cluster, whose roles are known without asking, decoders count only if they read PostgreSQL
    /// and answer.
    pub fn holders_of_rows(&self) -> anyhow::Result<Overview> {
        if !self.addresses.is_empty() {
            return Ok(Overview::fetch(self.addresses.iter().map(|address| (address.as_str(), address.as_str()))));
        }
        let mut manifest = self.manifest()?;
        if manifest.nodes.iter().any(|node| node.role == Role::Primary) {
            manifest.nodes.retain(|node| node.role != Role::Decoder);
        }
        let mut overview = manifest.overview();
        let is_decoder = |name| manifest.nodes.iter().any(|node| node.name == name && node.role == Role::Decoder);
        overview.nodes.retain(|node| node.status.is_some() || !is_decoder(node.name.clone()));
        Ok(overview)
    }

    /// These, and all that they have heard of. A local cluster's list is complete as it is.
    pub fn discover(&self) -> anyhow::Result<Overview> {
        if self.addresses.is_empty() {
            Ok(self.manifest()?.overview())
        } else {
            Ok(Overview::discover(&self.addresses))
        }
    }

    /// Those that a local cluster was started with.
    pub fn credentials(&self) -> Option<PathBuf> {
        self.manifest().ok().filter(|_| self.addresses.is_empty())?.credentials
    }

    fn manifest(&self) -> anyhow::Result<Manifest> {
        let unknown = "no cluster has been started here; run `freshet cluster up`, or give --dir or HTTP addresses";
        Manifest::read(&self.dir.clone().or_else(cluster::last_started).context(unknown)?)
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if args.watch {
        return watch(&args);
    }
    let overview = args.nodes.discover()?;
    let text = if args.json { serde_json::to_string_pretty(&overview)? } else { overview.to_string() };
    writeln!(io::stdout(), "{}", text.trim_end())?;
    ensure!(
        overview.nodes.iter().any(|node| node.status.is_some()),
        "no node answers; start them, or check the addresses"
    );
    Ok(())
}

/// Goes on while no node answers, since that is worth watching too.
fn watch(args: &Args) -> anyhow::Result<()> {
    let clear = if io::stdout().is_terminal() { CLEAR_SCREEN } else { "" };
    loop {
        let overview = args.nodes.discover()?;
        match args.json {
            true => writeln!(io::stdout(), "{}", serde_json::to_string(&overview)?)?,
            false => io::stdout().write_all(format!("{clear}{}\n\n", overview.to_string().trim_end()).as_bytes())?,
        }
        std::thread::sleep(WATCH_INTERVAL);
    }
}

/// An address is printed, so nothing that may hold a password must pass for one.
fn http_address(text: &str) -> Result<String, &'static str> {
    match text.contains(['@', '=']) {
        true => Err("give a node's --http address, as in 127.0.0.1:7600"),
        false => Ok(text.trim().to_owned()),
    }
}
