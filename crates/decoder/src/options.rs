//! A decoder's settings, whatever its source.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use freshet_log::LogOptions;
use freshet_net::peer::Service;

#[derive(Clone)]
pub struct DecoderOptions {
    pub data: PathBuf,
    /// The first primary's peer address. After a promotion, the fence names another.
    pub source: String,
    pub memory_bytes: u64,
    pub retain_bytes: u64,
    /// It holds even while every replica is gone, so that commits are left with one copy.
    pub is_cap_strict: bool,
    /// A transaction's buffered changes are sealed once they reach this size, uncompressed,
    pub chunk_bytes: u64,
    /// or this age.
    pub chunk_age: Duration,
    pub log: LogOptions,
    /// Answers [`Request::StatusReports`](freshet_net::peer::Request::StatusReports).
    pub gossip: Option<Arc<dyn Service>>,
}

impl DecoderOptions {
    pub fn new(data: PathBuf, source: String) -> DecoderOptions {
        DecoderOptions {
            data,
            source,
            memory_bytes: 256_000_000,
            retain_bytes: 1_000_000_000,
            is_cap_strict: false,
            chunk_bytes: 1 << 20,
            chunk_age: Duration::from_millis(200),
            log: LogOptions::default(),
            gossip: None,
        }
    }
}
