//! Notices when migrations commit faster than the decoder can follow them one by one.
//!
//! Some definitions are sent whole at each change: all roles, a parent with all its partitions, and the list of
//! namesakes. A script that adds thousands, each in a commit, so costs by the square of their number. A session that
//! has no checkpoint reads the catalog once, and takes them all as one change. So the session and its checkpoints are ended.

use std::time::Duration;

use tokio::time::Instant;

use crate::{Interruption, Result};

/// A stream that is less late than this is left to catch up.
const LAG_MIN: Duration = Duration::from_secs(2);
/// Definitions are held against the WAL that has caused them whenever they come to so many bytes.
const WEIGHED_BYTES: u64 = 2 << 20;
const BYTES_PER_WAL_BYTE_MAX: u64 = 2;
/// Fewer changes of the catalog are no flood, however large the rows that came between them.
const CHANGES_MIN: u64 = 64;

/// What has been translated since the stream was last current, or last weighed.
pub(super) struct FloodWatch {
    current_at: Instant,
    wal_bytes: u64,
    sent_bytes: u64,
    changes: u64,
}

impl FloodWatch {
    /// For a stream that has every commit from before this moment.
    pub fn since(current_at: Instant) -> FloodWatch {
        FloodWatch { current_at, wal_bytes: 0, sent_bytes: 0, changes: 0 }
    }

    /// The stream now has every commit from before this moment.
    pub fn note_current(&mut self, at: Instant) {
        self.current_at = at;
        if at.elapsed() < LAG_MIN {
            *self = FloodWatch::since(at);
        }
    }

    /// The translator has been given so much more WAL.
    pub fn note_wal(&mut self, bytes: usize) {
        self.wal_bytes += bytes as u64;
    }

    /// Notes a step of the translator that has changed the catalog so often, and sent so much. Fails amid a flood.
    pub fn check(&mut self, changes: u64, sent_bytes: u64) -> Result<()> {
        (self.changes, self.sent_bytes) = (self.changes + changes, self.sent_bytes + sent_bytes);
        if self.sent_bytes < WEIGHED_BYTES || self.changes < CHANGES_MIN {
            return Ok(());
        }
        let is_flood = self.sent_bytes > BYTES_PER_WAL_BYTE_MAX * self.wal_bytes && self.current_at.elapsed() > LAG_MIN;
        *self = FloodWatch::since(self.current_at);
        match is_flood {
            true => Err(Interruption::Reconnect(
                "its migrations come too fast to follow one by one, so its catalog is read anew".into(),
            )),
            false => Ok(()),
        }
    }
}
