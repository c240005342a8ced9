//! `freshet decoder`

use bytesize::ByteSize;
use freshet_decoder::{Decoder, DecoderOptions};
use freshet_types::status::Role;

use crate::node::{Node, NodeArgs, at_least, peer_address};

const EXAMPLES: &str = "\
Examples:
  freshet decoder --data d1 --source 127.0.0.1:7500 --peer-listen 127.0.0.1:7511 --http 127.0.0.1:7611
  freshet decoder --config decoder.toml --retain 50GB";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,

    /// The primary's --peer-listen address. After a promotion, the decoder follows the new one by itself
    #[arg(long, value_name = "ADDR", value_parser = peer_address)]
    source: String,

    /// The most that the whole process keeps resident, however many transactions are open
    #[arg(long, value_name = "SIZE", default_value = "256MB", value_parser = at_least::<64>)]
    memory: ByteSize,

    /// Stream an open transaction's changes once this much is buffered
    #[arg(long, value_name = "SIZE", help_heading = "Tuning")]
    chunk_size: Option<ByteSize>,

    /// Stream them anyway once they have waited this long, such as 50ms
    #[arg(long, value_name = "TIME", help_heading = "Tuning")]
    chunk_age: Option<humantime::Duration>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let defaults = DecoderOptions::new(args.node.data.clone(), args.source);
    let options = DecoderOptions {
        memory_bytes: args.memory.as_u64(),
        retain_bytes: args.node.retain.as_u64(),
        chunk_bytes: args.chunk_size.map_or(defaults.chunk_bytes, |size| size.as_u64()),
        chunk_age: args.chunk_age.map_or(defaults.chunk_age, Into::into),
        log: args.node.log_options(),
        ..defaults
    };

    let node = Node::open(Role::Decoder, &args.node, args.memory, Decoder::status)?;
    let peers = node.listen_for_peers(&args.node.peer_listen)?;
    let decoder = Decoder::start(&node.env, DecoderOptions { gossip: Some(node.monitor.clone()), ..options }, peers)?;
    Ok(node.run_until_signal(decoder).await.stop().await?)
}
