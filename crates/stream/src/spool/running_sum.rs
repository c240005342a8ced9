//! Keeps a spool's own checksum of the changes that survive, chunk by chunk.
//!
//! Every cut and every commit carries the primary's figure. Because ours is added up from what we
//! really hold, a lost chunk or a lost cut shows as a mismatch instead of as wrong rows.
//!
//! The reorder buffer drops whatever a cut voids within a chunk. So a chunk's runs all survive its
//! own cuts, and only its first record can cut into earlier chunks.

use freshet_types::{Checksum, Located, Lsn, Malformed, Record, Run, Xid};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct RunningSum {
    pub checksum: Checksum,
    /// Uncompressed.
    pub bytes: u64,
}

impl RunningSum {
    fn add(&mut self, run: &Run) {
        self.checksum += run.checksum;
        self.bytes += u64::from(run.length);
    }

    /// Adds a chunk's runs, checking each of its cuts on the way.
    pub fn through(mut self, xid: Xid, records: &[Located]) -> Result<RunningSum, Malformed> {
        for Located { record, .. } in records {
            match record {
                _ if record.spool() != Some(xid) => return Err(Malformed("a chunk holds another's record")),
                Record::Changes { run, .. } => self.add(run),
                Record::Bookmark { .. } => {}
                Record::Cut { checksum, .. } if *checksum == self.checksum => {}
                _ => return Err(Malformed("what a rollback leaves in a spool does not match the primary's checksum")),
            }
        }
        Ok(self)
    }

    /// Adds a chunk's changes that lie before `position`.
    pub fn before(mut self, position: Lsn, records: &[Located]) -> Result<RunningSum, Malformed> {
        for located in records.iter().take_while(|located| located.start < position) {
            match &located.record {
                Record::Changes { run, .. } if located.end() <= position => self.add(run),
                Record::Changes { run, .. } => self.add(&run.prefix(position - located.start)?),
                _ => {}
            }
        }
        Ok(self)
    }
}
