//! The reorder buffer untangles the large transactions that are interleaved in the log, and gathers
//! each one's records into chunks that are worth a write. It does no I/O.
//!
//! A transaction's records leave, all together and in order, when they are
//! - **large** enough for a chunk;
//! - **old**, so that a slow transaction has little left to stream when it commits;
//! - the **largest** while the buffer is over its budget, which is one for all transactions. Eviction
//!   goes on to a low-water mark, so the next record does not set it off again;
//! - or end in a cut into **earlier chunks**, so that followers stop fetching those at once,
//!   or in a **bookmark**, which the next session looks for in the spool.
//!
//! A subtransaction is a suffix of its transaction's records. Rolling one back drops what is still
//! here of it, but the cut itself is always kept: a follower may hold that range from another decoder.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use freshet_types::frame::FRAME_BYTES_MAX;
use freshet_types::run::RUN_BYTES_MAX;
use freshet_types::{Located, Lsn, Malformed, Record, Xid};
use tokio::time::Instant;

/// Whatever the limits, a chunk must fit in a frame, even if its last run is the longest and does not compress.
const PACKED_BYTES_MAX: u64 = (FRAME_BYTES_MAX - RUN_BYTES_MAX) as u64 / 2;

#[derive(Clone, Copy)]
pub(crate) struct Limits {
    pub budget_bytes: u64,
    pub chunk_bytes: u64,
    pub chunk_age: Duration,
}

/// One transaction's records, on their way to its spool.
pub(crate) struct Evicted {
    pub xid: Xid,
    /// Where the log must be read again from, if these are lost.
    pub first: Lsn,
    pub records: Vec<Located>,
    pub memory_bytes: u64,
}

struct Buffered {
    contents: Evicted,
    change_bytes: u64,
    since: Instant,
}

pub(crate) struct ReorderBuffer {
    limits: Limits,
    transactions: BTreeMap<Xid, Buffered>,
    /// By first position, and so by age.
    arrivals: BTreeSet<(Lsn, Xid)>,
    memory_bytes: u64,
    due: Vec<Evicted>,
}

impl ReorderBuffer {
    pub fn new(limits: Limits) -> ReorderBuffer {
        ReorderBuffer { limits, transactions: BTreeMap::new(), arrivals: BTreeSet::new(), memory_bytes: 0, due: vec![] }
    }

    /// Takes a record that belongs in a spool. Call [`ReorderBuffer::poll_evicted`] afterwards.
    pub fn push(&mut self, xid: Xid, mut located: Located, now: Instant) -> Result<(), Malformed> {
        let first = located.start;
        let buffered = self.transactions.entry(xid).or_insert_with(|| {
            self.arrivals.insert((first, xid));
            Buffered { contents: Evicted { xid, first, records: vec![], memory_bytes: 0 }, change_bytes: 0, since: now }
        });
        self.memory_bytes -= buffered.contents.memory_bytes;
        let mut is_urgent = false;
        match &mut located.record {
            // There is no room for a copy. It leaves at once, and is written before the next frame is read.
            Record::Changes { run, .. } if run.packed.len() as u64 / 2 > self.limits.budget_bytes => {}
            // A run shares its frame's memory, and would keep all of it alive, uncounted.
            Record::Changes { run, .. } => run.packed = Bytes::copy_from_slice(&run.packed),
            Record::Cut { from, .. } => {
                is_urgent = *from < buffered.contents.first;
                buffered.cut(*from)?;
            }
            Record::Bookmark { .. } => is_urgent = true,
            _ => unreachable!("only a spool's records are buffered"),
        }
        buffered.push(located);
        self.memory_bytes += buffered.contents.memory_bytes;

        let is_large =
            buffered.change_bytes >= self.limits.chunk_bytes || buffered.contents.memory_bytes >= PACKED_BYTES_MAX;
        if is_urgent || is_large {
            self.evict(xid);
        }
        if self.memory_bytes > self.limits.budget_bytes {
            self.evict_largest();
        }
        assert!(self.memory_bytes <= self.limits.budget_bytes, "the buffer must stay within its budget");
        Ok(())
    }

    /// Removes what is buffered of a transaction that has ended.
    pub fn take(&mut self, xid: Xid) -> Option<Evicted> {
        let evicted = self.transactions.remove(&xid)?.contents;
        self.arrivals.remove(&(evicted.first, xid));
        self.memory_bytes -= evicted.memory_bytes;
        Some(evicted)
    }

    /// What must now be sealed, in this order.
    pub fn poll_evicted(&mut self, now: Instant) -> Vec<Evicted> {
        while let Some(&(_, xid)) = self.arrivals.first()
            && now - self.transactions[&xid].since >= self.limits.chunk_age
        {
            self.evict(xid);
        }
        std::mem::take(&mut self.due)
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    /// The position of the oldest record that is only here.
    pub fn oldest(&self) -> Option<Lsn> {
        self.arrivals.first().map(|&(first, _)| first)
    }

    fn evict(&mut self, xid: Xid) {
        let evicted = self.take(xid);
        self.due.extend(evicted);
    }

    fn evict_largest(&mut self) {
        let low_water = self.limits.budget_bytes / 4 * 3;
        let mut by_size: Vec<_> = self.transactions.iter().map(|(&xid, it)| (it.contents.memory_bytes, xid)).collect();
        by_size.sort_unstable();
        while self.memory_bytes > low_water
            && let Some((_, xid)) = by_size.pop()
        {
            self.evict(xid);
        }
    }
}

impl Buffered {
    fn push(&mut self, located: Located) {
        let (memory_bytes, change_bytes) = weigh(&located);
        self.contents.memory_bytes += memory_bytes;
        self.change_bytes += change_bytes;
        self.contents.records.push(located);
    }

    fn cut(&mut self, from: Lsn) -> Result<(), Malformed> {
        while let Some(last) = self.contents.records.pop_if(|last| last.end() > from) {
            let (memory_bytes, change_bytes) = weigh(&last);
            self.contents.memory_bytes -= memory_bytes;
            self.change_bytes -= change_bytes;
            if let Located { start, record: Record::Changes { xid, run } } = last
                && start < from
            {
                self.push(Located { start, record: Record::Changes { xid, run: run.prefix(from - start)? } });
            }
        }
        Ok(())
    }
}

/// A record's cost in memory, with room for its vector's spare capacity; and its changes' size.
fn weigh(located: &Located) -> (u64, u64) {
    let overhead = 2 * size_of::<Located>() as u64;
    match &located.record {
        Record::Changes { run, .. } => (overhead + run.packed.len() as u64, run.length.into()),
        _ => (overhead, 0),
    }
}

#[cfg(test)]
mod tests {
    use freshet_types::{Change, Checksum, Op, Run, TableId};

    use super::*;

    /// Each change occupies this many LSNs.
    const CHANGE: u64 = 100;
    const AGE: Duration = Duration::from_millis(200);
    const A: Xid = Xid(Lsn(1));
    const B: Xid = Xid(Lsn(2));
    const C: Xid = Xid(Lsn(3));

    struct Story {
        buffer: ReorderBuffer,
        end: Lsn,
        now: Instant,
    }

    impl Story {
        fn new(budget_bytes: u64, chunk_bytes: u64) -> Story {
            let buffer = ReorderBuffer::new(Limits { budget_bytes, chunk_bytes, chunk_age: AGE });
            Story { buffer, end: Lsn(1000), now: Instant::now() }
        }

        fn log(&mut self, xid: Xid, record: Record) -> Lsn {
            let located = Located { start: self.end, record };
            let start = std::mem::replace(&mut self.end, located.end());
            self.buffer.push(xid, located, self.now).unwrap();
            start
        }

        fn write(&mut self, xid: Xid, changes: usize) -> Lsn {
            let mut bytes = Vec::new();
            for _ in 0..changes {
                Change { op: Op::Insert, table: TableId(9), key: b"k", row: &[7; 95] }.encode(&mut bytes);
            }
            self.log(xid, Record::Changes { xid, run: Run::pack(&bytes).unwrap() })
        }

        fn cut(&mut self, xid: Xid, from: Lsn) {
            self.log(xid, Record::Cut { xid, from, checksum: Checksum::default() });
        }

        /// Each evicted chunk, as the number of changes in each run; a cut shows as 0.
        fn evicted(&mut self) -> Vec<(Xid, Vec<u64>)> {
            let shape =
                |evicted: Evicted| (evicted.xid, evicted.records.iter().map(|it| weigh(it).1 / CHANGE).collect());
            self.buffer.poll_evicted(self.now).into_iter().map(shape).collect()
        }
    }

    #[test]
    fn interleaved_transactions_leave_apart_when_large_or_old() {
        let mut story = Story::new(u64::MAX, 10 * CHANGE);
        story.write(A, 6);
        let slow = story.write(B, 1);
        assert_eq!(story.evicted(), []);
        story.write(A, 4);
        assert_eq!(story.evicted(), [(A, vec![6, 4])]);
        assert_eq!(story.buffer.oldest(), Some(slow));
        story.now += AGE;
        assert_eq!(story.evicted(), [(B, vec![1])]);
        assert_eq!((story.buffer.oldest(), story.buffer.memory_bytes), (None, 0));
    }

    #[test]
    fn over_budget_the_largest_go_until_there_is_slack() {
        let mut probe = Story::new(u64::MAX, u64::MAX);
        probe.write(A, 1);
        let mut story = Story::new(probe.buffer.memory_bytes * 8, u64::MAX);
        for xid in [A, B, C, B, C, C, B, C] {
            story.write(xid, 1);
        }
        assert_eq!(story.evicted(), []);
        story.write(A, 1);
        assert_eq!(story.evicted(), [(C, vec![1; 4])]);
    }

    #[test]
    fn no_limit_lets_a_chunk_outgrow_a_frame() {
        let mut story = Story::new(u64::MAX, u64::MAX);
        for bytes in [1 << 20; 40].into_iter().chain([RUN_BYTES_MAX; 2]) {
            let run = Run { length: bytes as u32, checksum: Checksum::default(), packed: vec![0; bytes].into() };
            story.log(A, Record::Changes { xid: A, run });
        }
        story.now += AGE;
        assert!(story.buffer.poll_evicted(story.now).iter().all(|chunk| chunk.memory_bytes < FRAME_BYTES_MAX as u64));
    }

    #[test]
    fn a_rollback_drops_its_rows_here_but_its_cut_still_travels() {
        let mut story = Story::new(u64::MAX, u64::MAX);
        let outer = story.write(A, 5) + 2 * CHANGE;
        let inner = story.write(A, 3);
        story.cut(A, inner);
        story.write(A, 4);
        story.cut(A, outer);
        story.write(A, 1);
        story.now += AGE;
        assert_eq!(story.evicted(), [(A, vec![2, 0, 1])]);
    }

    #[test]
    fn a_rollback_into_a_sealed_chunk_leaves_at_once() {
        let mut story = Story::new(u64::MAX, 10 * CHANGE);
        let savepoint = story.write(A, 10) + CHANGE;
        story.write(A, 2);
        story.cut(A, savepoint);
        assert_eq!(story.evicted(), [(A, vec![10]), (A, vec![0])]);
    }
}
