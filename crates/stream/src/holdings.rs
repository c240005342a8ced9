//! What a stream holds and lacks, as its spool table tells: for the lane that fills it, and for whoever must know
//! whom it can serve.

use freshet_net::peer::Holdings;
use freshet_types::{Lsn, Progress, RecoveryPoint};

use crate::Stream;
use crate::spool_table::{Committed, SPOOL_MEMORY_BYTES, memory_cap};

impl Stream {
    /// Where the bulk lane into this node must resume.
    pub fn holdings(&self) -> Holdings {
        let table = self.spool_table();
        let whole = table.whole();
        let held = table.unfinished(whole).map(|spool| (spool.xid(), spool.progress().through)).collect();
        Holdings { whole, known: table.received, held }
    }

    /// Whether a follower that stands there, with no transaction open, can be served.
    pub fn holds_all_after(&self, position: Lsn) -> bool {
        let is_whole = self
            .spool_table()
            .unfinished(Lsn::ZERO)
            .all(|spool| spool.late_origin().is_none() || spool.xid().0 < position);
        is_whole && self.oldest_served() <= position
    }

    /// Where another node's stream may start, so as to fetch about the last `bytes` of this one, and
    /// the last `open_bytes` of each open transaction.
    pub fn point_within(&self, bytes: u64, open_bytes: u64) -> RecoveryPoint {
        let (log_start, table) = (self.0.log.start_within(bytes / 2), self.spool_table());
        let applied = log_start.max(table.floor);
        let (mut unfinished, mut left) = (Vec::new(), bytes / 2);
        for Committed { spool, last, .. } in table.committed_after(applied).rev() {
            unfinished.push((spool.xid(), if left > 0 { spool.origin_leaving(left) } else { *last }));
            left = left.saturating_sub(spool.stored_bytes());
        }
        unfinished.extend(table.open.values().map(|spool| (spool.xid(), spool.origin_leaving(open_bytes))));
        // A follower asks for any later transaction from its start, unless it is told otherwise here.
        unfinished.retain(|&(xid, origin)| xid.0 < applied || origin != Progress::none(xid));
        unfinished.sort_by_key(|&(xid, _)| xid);
        RecoveryPoint { applied, unfinished, history: self.history_through(applied) }
    }

    /// A follower that stands before here needs a base backup.
    pub fn oldest_served(&self) -> Lsn {
        self.0.log.start().max(self.spool_table().floor)
    }

    pub(crate) fn lacks_committed_chunks(&self) -> bool {
        self.spool_table().committed.iter().any(|committed| !committed.is_whole())
    }

    /// Bytes in whole spools that wait behind the first to commit after `applied`. Zero while that one
    /// is still arriving, so that holding back the bulk lane on this figure cannot starve it.
    pub fn spooled_backlog(&self, applied: Lsn) -> u64 {
        let table = self.spool_table();
        let whole = table.committed_after(applied).take_while(|committed| committed.is_whole());
        whole.skip(1).map(|committed| committed.spool.stored_bytes()).sum()
    }

    /// What a reader that is behind may ordinarily have of the memory, by either of the next two figures.
    pub fn backlog_memory_max(&self) -> u64 {
        2 * memory_cap(self.0.options.memory_bytes)
    }

    /// What the commit lane has listed behind `applied`. A commit takes a few bytes there, and a kilobyte here.
    pub fn commits_memory(&self, applied: Lsn) -> u64 {
        self.spool_table().committed_after(applied).len() as u64 * SPOOL_MEMORY_BYTES
    }

    /// The same for the bulk lane, which lengthens indexes, and lists as open the spools whose commits have yet to come. Zero
    /// while nothing whole waits to be applied, or the applier would starve.
    pub fn chunks_memory(&self, applied: Lsn) -> u64 {
        let table = self.spool_table();
        let whole = table.committed_after(applied).take_while(|committed| committed.is_whole());
        match whole.skip(1).map(Committed::memory_bytes).sum() {
            0 => 0,
            whole_bytes => whole_bytes + table.open.len() as u64 * SPOOL_MEMORY_BYTES,
        }
    }
}
