//! A decoder's settings, whatever its source.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use freshet_log::LogOptions;
use freshet_net::peer::Service;

#[derive(Clone)]
pub struct DecoderOptions {
    pub data: PathBuf,
    /// The voters' peer addresses, in any order. Behind PostgreSQL, this only names the source to people.
    pub sources: Vec<String>,
    pub memory_bytes: u64,
    /// `None` follows the free disk.
    pub retain_bytes: Option<u64>,
    /// A transaction's buffered changes are sealed once they reach this size, uncompressed,
    pub chunk_bytes: u64,
    /// or this age.
    pub chunk_age: Duration,
    pub log: LogOptions,
    /// Answers [`Request::StatusReports`](freshet_net::peer::Request::StatusReports).
    pub gossip: Option<Arc<dyn Service>>,
}

impl DecoderOptions {
    pub fn new(data: PathBuf, sources: Vec<String>) -> DecoderOptions {
        DecoderOptions {
            data,
            sources,
            memory_bytes: 256_000_000,
            retain_bytes: None,
            chunk_bytes: 1 << 20,
            chunk_age: Duration::from_millis(200),
            log: LogOptions::default(),
            gossip: None,
        }
    }
}
