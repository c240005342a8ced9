//! What a node's sessions have done since it started. It is kept in memory, and no answer but its own views' depends on it.
//!
//! ```text
//! statements   calls, times and errors, by role and shape
//! log          a line for each statement that fails or is slow
//! sessions     how many there are, and their transactions
//! ```

mod log;
mod sessions;
mod statements;

use freshet_types::Timestamp;

pub use self::log::StatementLog;
pub use self::sessions::{SessionCounts, SessionTotals};
pub use self::statements::{Call, Counts, Digest, Recorded, Remark, Statements, kept_text};

/// One for each node.
#[derive(Default)]
pub struct Statistics {
    /// When the node's process started.
    pub started: Timestamp,
    pub statements: Statements,
    pub log: StatementLog,
    pub sessions: SessionCounts,
}
