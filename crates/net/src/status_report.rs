//! What nodes tell each other of themselves, so that any one of them can show the whole cluster.

use freshet_types::Timestamp;
use serde::{Deserialize, Serialize};

use crate::status::NodeStatus;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct StatusReport {
    pub name: String,
    pub http: String,
    /// The name of its upstream.
    pub follows: Option<String>,
    /// By its own clock.
    pub made: Timestamp,
    /// Open transactions, of which `status` lists only the first few.
    pub open_count: usize,
    pub commits_per_second: u64,
    /// The worst lag in each two seconds, oldest first.
    pub lag_ms: Vec<Option<u32>>,
    #[serde(flatten)]
    pub status: NodeStatus,
}

/// A status report as another node holds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReceivedReport {
    pub age_ms: u32,
    pub is_silent: bool,
    #[serde(flatten)]
    pub report: StatusReport,
}

impl From<StatusReport> for ReceivedReport {
    fn from(report: StatusReport) -> ReceivedReport {
        ReceivedReport { age_ms: 0, is_silent: false, report }
    }
}
