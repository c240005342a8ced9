//! `freshet decoder`

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use freshet_decoder::{Decoder, DecoderOptions};
use freshet_net::status::Role;

use crate::node::{Node, NodeArgs, at_least, code_pages, peer_address, process};
use crate::postgres::{self, PostgresArgs};

/// Behind PostgreSQL, less has no room for the 20 MB of freed blocks that the allocator may keep.
const ROOMY_MEMORY: ByteSize = ByteSize::mb(128);

const EXAMPLES: &str = "\
Examples:
  freshet decoder --data d1 --source 127.0.0.1:7500 --peer-listen 127.0.0.1:7511 --http 127.0.0.1:7611
  freshet decoder --config decoder.toml --source v1:7500,v2:7500,v3:7500 --retain 50GB
  PGPASSWORD=... freshet decoder --data d1 --source postgres://app@db.example/orders --tables orders,billing.invoices \\
      --peer-listen 127.0.0.1:7511 --http 127.0.0.1:7611";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,

    /// The --peer-listen addresses of the voters, or a PostgreSQL server's URL. Of the voters it reads the leader,
    /// or else whichever is furthest
    #[arg(long, value_name = "ADDR,ADDR|URL", value_parser = source_address)]
    source: String,

    /// Behind PostgreSQL, the --peer-listen addresses of two decoders with the same settings, this one among them. One
    /// reads the slot, and the other stands by and takes over by itself
    #[arg(long, value_name = "ADDR,ADDR", value_delimiter = ',', value_parser = peer_address)]
    decoders: Vec<String>,

    /// The most that the whole process keeps resident, however many transactions are open
    #[arg(long, value_name = "SIZE", default_value = "256MB", value_parser = at_least::<64>)]
    memory: ByteSize,

    /// Stream an open transaction's changes once this much is buffered
    #[arg(long, value_name = "SIZE", help_heading = "Tuning")]
    chunk_size: Option<ByteSize>,

    /// Stream them anyway once they have waited this long, such as 50ms
    #[arg(long, value_name = "TIME", help_heading = "Tuning")]
    chunk_age: Option<humantime::Duration>,

    #[command(flatten)]
    postgres: PostgresArgs,
}

impl Args {
    pub fn is_cramped(&self) -> bool {
        postgres::is_url(&self.source) && self.memory < ROOMY_MEMORY
    }
}

/// A URL is parsed later, since a complaint from here would repeat its password.
fn source_address(text: &str) -> Result<String, &'static str> {
    if postgres::is_url(text) {
        return Ok(text.to_owned());
    }
    Ok(text.split(',').map(peer_address).collect::<Result<Vec<_>, _>>()?.join(","))
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    process::free_huge_blocks_at_once();
    if args.is_cramped() {
        // Where this cannot be done, the node warns of it as it opens.
        let _ = code_pages::keep_releasing();
    }
    let mut source = postgres::is_url(&args.source).then(|| args.postgres.source(&args.source)).transpose()?;
    ensure!(source.is_some() || args.decoders.is_empty(), "--decoders is for a PostgreSQL source; leave it out");
    if source.is_none() {
        args.postgres.check_are_absent()?;
    }
    ensure!(args.decoders.len() <= 2, "a slot has at most two decoders; name two in --decoders");
    let others = args.decoders.into_iter().filter(|address| *address != args.node.peer_listen).collect();
    let sources = match &source {
        Some(source) => vec![format!("postgres://{}", source.server)],
        None => args.source.split(',').map(String::from).collect(),
    };
    let defaults = DecoderOptions::new(args.node.data.clone(), sources);
    let options = DecoderOptions {
        memory_bytes: args.memory.as_u64(),
        retain_bytes: args.node.retain_bytes(),
        chunk_bytes: args.chunk_size.map_or(defaults.chunk_bytes, |size| size.as_u64()),
        chunk_age: args.chunk_age.map_or(defaults.chunk_age, Into::into),
        log: args.node.log_options(),
        ..defaults
    };

    let node = Node::open(Role::Decoder, &args.node, args.memory, Decoder::status)?;
    if let Some(source) = source.as_mut().filter(|source| source.follows_passwords) {
        let credentials = node.credentials.as_ref();
        let credentials =
            credentials.context("--source-passwords needs --credentials, or replicas would ask for no password")?;
        source.verifier_key = Some(credentials.verifier_key()?.into());
    }
    let peers = node.listen_for_peers(&args.node.peer_listen)?;
    let options = DecoderOptions { gossip: Some(node.monitor.clone()), ..options };
    let decoder = match source {
        Some(source) => freshet_postgres::start_decoder(&node.env, options, source, others, peers),
        None => Decoder::start(&node.env, options, peers)?,
    };
    node.run_until_signal(decoder).await.stop().await;
    Ok(())
}
