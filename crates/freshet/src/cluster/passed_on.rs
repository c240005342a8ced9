//! The flags of `cluster up` that it only hands to its nodes.

use std::path::PathBuf;

use bytesize::ByteSize;
use freshet_net::status::Role;
use freshet_replica::Apply;

use crate::machine;

#[derive(clap::Args, Default)]
#[command(next_help_heading = "Passed on to the nodes")]
pub struct PassedOn {
    /// Every node's --credentials
    #[arg(long, value_name = "DIR")]
    pub credentials: Option<PathBuf>,

    /// Every node's --insecure, which admits this machine's other users, and lets a cluster do without the credentials that it has had
    #[arg(long)]
    pub insecure: bool,

    /// Each replica's --apply
    #[arg(long, value_name = "MODE")]
    pub apply: Option<Apply>,

    /// Each replica's --seal-size
    #[arg(long, value_name = "SIZE")]
    pub seal_size: Option<ByteSize>,

    /// Each replica's --max-source-silence
    #[arg(long, value_name = "TIME")]
    pub max_source_silence: Option<humantime::Duration>,

    /// Every node's --retain
    #[arg(long, value_name = "SIZE")]
    pub retain: Option<ByteSize>,

    /// Each voter's --election-timeout
    #[arg(long, value_name = "TIME")]
    pub election_timeout: Option<humantime::Duration>,

    /// Each voter's --memory
    #[arg(long, value_name = "SIZE")]
    pub primary_memory: Option<ByteSize>,

    /// Each decoder's --memory
    #[arg(long, value_name = "SIZE")]
    pub decoder_memory: Option<ByteSize>,

    /// Each replica's --memory [default: an eighth of the machine's between them, and from 512MB to 16GB each]
    #[arg(long, value_name = "SIZE")]
    pub replica_memory: Option<ByteSize>,

    /// Each replica's --query-memory [default: a quarter of the machine's between them, and at least 256MB each]
    #[arg(long, value_name = "SIZE")]
    pub query_memory: Option<ByteSize>,

    /// Each voter's --large-transaction
    #[arg(long, value_name = "SIZE")]
    pub large_transaction: Option<ByteSize>,

    /// Each decoder's --chunk-size
    #[arg(long, value_name = "SIZE")]
    pub chunk_size: Option<ByteSize>,

    /// Each decoder's --chunk-age
    #[arg(long, value_name = "TIME")]
    pub chunk_age: Option<humantime::Duration>,

    /// Every node's --segment-size
    #[arg(long, value_name = "SIZE")]
    pub segment_size: Option<ByteSize>,
}

impl PassedOn {
    pub fn flags(&self, role: Role, replicas: usize) -> Vec<String> {
        let bytes = |size: Option<ByteSize>| size.map(|size| size.as_u64().to_string());
        let mut flags = vec![("--retain", bytes(self.retain)), ("--segment-size", bytes(self.segment_size))];
        flags.extend(match role {
            Role::Primary => vec![
                ("--memory", bytes(self.primary_memory)),
                ("--large-transaction", bytes(self.large_transaction)),
                ("--election-timeout", self.election_timeout.map(|timeout| timeout.to_string())),
            ],
            Role::Decoder => vec![
                ("--memory", bytes(self.decoder_memory)),
                ("--chunk-size", bytes(self.chunk_size)),
                ("--chunk-age", self.chunk_age.map(|age| age.to_string())),
            ],
            Role::Replica => vec![
                ("--memory", bytes(Some(self.replica_memory.unwrap_or_else(|| machine::replica_memory(replicas))))),
                ("--query-memory", bytes(Some(self.query_memory.unwrap_or_else(|| machine::query_memory(replicas))))),
                ("--seal-size", bytes(self.seal_size)),
                ("--max-source-silence", self.max_source_silence.map(|bound| bound.to_string())),
                ("--apply", self.apply.map(|apply| apply.to_string())),
            ],
        });
        let words = flags.into_iter().filter_map(|(flag, value)| Some([flag.to_owned(), value?])).flatten();
        words.chain(self.insecure.then(|| "--insecure".to_owned())).collect()
    }
}
