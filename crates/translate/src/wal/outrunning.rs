//! Lets the slot outrun an open transaction, for which it would otherwise be lost.
//!
//! The source gives up a slot that holds more than `max_slot_wal_keep_size`, and the decoder one that
//! holds more than `--max-source-wal`. The lesser is the *cap*. WAL that has been read is needed again
//! only by a later session, so a transaction for which the slot holds
//!
//! | this much | is treated so |
//! |---|---|
//! | a quarter of the cap | it gets [bookmarks](super::bookmark), however little it has written |
//! | half of it | the slot moves to its latest bookmark that every node has synced |
//! | over two thirds | the slot moves to a bookmark that not all have, or on without any |
//!
//! A session that has no bookmark of such a transaction knows it only *in part*. At its commit, the
//! tables that it has written are copied, and no others. Nothing is copied for one that aborts.
//!
//! Invariant: the slot passes a place in a transaction's WAL only once the [lineage](crate::lineage::Lineage::outrun_jobs)
//! lists its start, and all the files that it has written up to there.
//!
//! Invariant: the cursor that takes a listed transaction also takes all the subtransactions that it
//! had by then. Their first records, which alone say whose they are, may be gone.

use std::collections::{BTreeMap, BTreeSet};

use freshet_types::Lsn;
use rustc_hash::FxHashSet;
use tracing::{info, warn};

use super::open::{Open, OpenTransactions};
use super::subxids::Subxids;
use crate::lineage::{Lineage, OutrunWrites};
use crate::pgoutput::SourceXid;
use crate::schema::FileId;
use crate::snapshot::later;
use crate::{Interruption, Result, Sequencer, Translator};

/// Further ones hold the slot. Each is in every version of the catalog.
const OUTRUN_MAX: usize = 4096;
/// Of all transactions together. One that would need more is taken to have written any.
const FILES_LISTED_MAX: usize = 64 << 10;
/// A transaction whose end no session has seen, as after a crash, is forgotten this many ids later.
const AGE_MAX: i32 = 1 << 30;

/// The most WAL that the slot may hold.
#[derive(Clone, Copy)]
pub(super) struct Cap(pub u64);

impl Cap {
    pub const NONE: Cap = Cap(u64::MAX);

    /// The most WAL between two rounds of bookmarks.
    pub fn round_bytes(self) -> u64 {
        self.0 / 8
    }

    /// Of bookmarks that are nearer to each other than this, the slot need not stop at each.
    pub fn mark_spacing_bytes(self) -> u64 {
        self.0 / 64
    }

    /// A transaction that began so much WAL ago needs bookmarks.
    pub fn pressing_bytes(self) -> u64 {
        self.0 / 4
    }

    /// Whether a transaction needs bookmarks that began at `start`, when the WAL has been read up to `end`.
    pub fn presses(self, start: Lsn, end: Lsn) -> bool {
        end.0.saturating_sub(start.0) > self.pressing_bytes()
    }

    /// Whether a slot that holds the WAL between these places must move, whatever that costs the jobs.
    pub fn is_near(self, from: Lsn, end: Lsn) -> bool {
        end.0.saturating_sub(from.0) > self.waiting_bytes_max()
    }

    fn outrun_bytes(self) -> u64 {
        self.0 / 2
    }

    /// The slot follows a moment later, and a decoder whose slot holds three quarters is not healthy.
    fn waiting_bytes_max(self) -> u64 {
        self.0 / 16 * 11
    }
}

/// Open transactions, each with its id.
pub(super) trait OpenJobs<'a>: Iterator<Item = (SourceXid, &'a mut Open)> {}

impl<'a, T: Iterator<Item = (SourceXid, &'a mut Open)>> OpenJobs<'a> for T {}

/// One session's part in this.
pub(super) struct Outrunning {
    pub cap: Cap,
    /// Every node has synced the open transactions' spools up to this position of the stream.
    pub synced: Lsn,
    /// The listed transactions that it has found open, or whose ends it has read. One that is not open has ended.
    pub met: FxHashSet<SourceXid>,
}

impl Outrunning {
    pub fn new() -> Outrunning {
        Outrunning { cap: Cap::NONE, synced: Lsn::ZERO, met: FxHashSet::default() }
    }

    /// Lists the transactions that are due, and returns from where the WAL is needed for all that are `open`.
    /// Those must be all that are, at `end`.
    pub fn advance<'a>(&mut self, open: impl OpenJobs<'a>, end: Lsn, log: &mut Sequencer) -> Lsn {
        self.advance_within(self.cap, open, end, log)
    }

    /// The same for a cursor that is far behind, while the slot is [near its cap](Cap::is_near). Most of that is
    /// taken by the WAL which it has yet to read.
    pub fn hurry<'a>(&mut self, open: impl OpenJobs<'a>, end: Lsn, log: &mut Sequencer) -> Lsn {
        self.advance_within(Cap(self.cap.pressing_bytes()), open, end, log)
    }

    fn advance_within<'a>(&mut self, cap: Cap, open: impl OpenJobs<'a>, end: Lsn, log: &mut Sequencer) -> Lsn {
        let (kept_from, mut needed_from) = (log.source_position().needed_from(), end);
        for (xid, job) in open {
            job.marks.forget_before(kept_from);
            let is_listed = start_of_outrun(xid, log).is_some();
            let listed_through = job.start.max(job.listed_through);
            let has_start = !is_listed || job.start >= kept_from;
            let own = match self.resumable_from(cap, job, has_start, end) {
                Some(from) if from <= listed_through => from,
                // It is listed anew only now and then, since that changes the catalog.
                None if listed_through >= kept_from && end.0.saturating_sub(listed_through.0) <= cap.round_bytes() => {
                    listed_through
                }
                from if list(xid, job, log) => {
                    if from.is_none() && !std::mem::replace(&mut job.has_lost_slot, true) {
                        warn!(
                            "the slot moves on without the open transaction {xid}, which has no bookmark; \
                             if the decoder reconnects before that commits, the tables that it has written will be copied"
                        );
                    } else if !is_listed {
                        info!(
                            "the slot moves past the start of the open transaction {xid}, so as to stay within its cap"
                        );
                    }
                    job.listed_through = end.max(job.resumed_at);
                    from.unwrap_or(end)
                }
                _ => job.start,
            };
            self.met.extend(start_of_outrun(xid, log).map(|_| xid));
            needed_from = needed_from.min(own);
        }
        needed_from
    }

    /// From where the slot should keep the WAL, so that a later session can go on with the job. `None` if it cannot.
    fn resumable_from(&self, cap: Cap, job: &Open, has_start: bool, end: Lsn) -> Option<Lsn> {
        let is_within = |from: &Lsn, bytes| end.0.saturating_sub(from.0) <= bytes;
        let places = || has_start.then_some(job.start).into_iter().chain(job.marks.iter().map(|it| it.read_through));
        if has_start && is_within(&job.start, cap.outrun_bytes()) {
            return Some(job.start);
        }
        let synced = job.marks.iter().rfind(|mark| mark.end <= self.synced).map(|mark| mark.read_through);
        let awaited = synced.or_else(|| places().next()).filter(|it| is_within(it, cap.waiting_bytes_max()));
        awaited.or_else(|| places().find(|it| is_within(it, cap.outrun_bytes())))
    }

    /// Takes off the list those that have ended. No restore may be able to bring one back.
    pub fn forget_ended(&mut self, open: &OpenTransactions, Translator { log, readings, .. }: &mut Translator) {
        let has_ended = |xid: &SourceXid| match self.met.contains(xid) {
            true => open.get(*xid).is_none(),
            false => (readings.latest.snapshot.next as SourceXid).wrapping_sub(*xid) as i32 > AGE_MAX,
        };
        let is_known = readings.latest.snapshot.next > 0;
        for xid in Vec::from_iter(listed(log).into_iter().flat_map(|it| it.keys().copied()).filter(has_ended)) {
            if self.met.remove(&xid) || is_known {
                let lineage = log.lineage_mut().expect("it has the list");
                lineage.outrun_jobs.remove(&xid);
                lineage.outrun_writes.remove(&xid);
            }
        }
    }
}

/// Has the lineage say all that the job has written so far. Returns false if it has no room for the job.
fn list(xid: SourceXid, job: &Open, log: &mut Sequencer) -> bool {
    if listed(log).is_none_or(|jobs| jobs.len() >= OUTRUN_MAX && !jobs.contains_key(&xid)) {
        return false;
    }
    let written = job.written_files();
    let Lineage { outrun_jobs, outrun_writes, .. } = log.lineage_mut().expect("it has the list");
    let earlier = outrun_writes.remove(&xid);
    let latest_xid = later(earlier.as_ref().map(|it| it.latest_xid), job.latest_subxid.unwrap_or(xid));
    // Format 10 listed a transaction without its files.
    let mut files =
        if outrun_jobs.contains_key(&xid) { earlier.and_then(|it| it.files) } else { Some(BTreeSet::new()) };
    // Files that cannot be read back may be any.
    files.take_if(|_| written.is_err());
    if let Some(listed) = &mut files {
        let count = listed.len();
        listed.extend(written.into_iter().flatten());
        let others = || outrun_writes.values().flat_map(|it| &it.files).map(BTreeSet::len).sum::<usize>();
        files.take_if(|files| files.len() > count && files.len() + others() > FILES_LISTED_MAX);
    }
    // A source that has lost some WAL gives its ids out again, so the entry may be another transaction's.
    outrun_jobs.entry(xid).and_modify(|start| *start = job.start.min(*start)).or_insert(job.start);
    outrun_writes.insert(xid, OutrunWrites { latest_xid, files });
    true
}

fn listed(log: &Sequencer) -> Option<&BTreeMap<SourceXid, Lsn>> {
    log.catalog().lineage.as_ref().map(|lineage| &lineage.outrun_jobs)
}

fn writes_of(xid: SourceXid, log: &Sequencer) -> Option<&OutrunWrites> {
    log.catalog().lineage.as_ref()?.outrun_writes.get(&xid)
}

/// Each transaction that the slot may have outrun, with its start.
pub(super) fn outrun_jobs(log: &Sequencer) -> impl Iterator<Item = (SourceXid, Lsn)> {
    listed(log).into_iter().flatten().map(|(&xid, &start)| (xid, start))
}

/// Where the transaction began, if the slot may have passed that.
#[inline]
pub(super) fn start_of_outrun(xid: SourceXid, log: &Sequencer) -> Option<Lsn> {
    listed(log)?.get(&xid).copied()
}

/// The latest id among the listed transactions and their subtransactions.
pub(super) fn latest_xid(log: &Sequencer) -> Option<SourceXid> {
    let writes = log.catalog().lineage.as_ref()?.outrun_writes.values();
    writes.fold(None, |latest, writes| Some(later(latest, writes.latest_xid)))
}

/// The files that a committing transaction has written in WAL which this session has not read. `None` if it has read all.
/// An earlier session may have taken one of its `subxids` for a transaction, and have listed that too.
#[inline]
pub(super) fn unread_writes(
    xid: SourceXid,
    subxids: &Subxids,
    open: &OpenTransactions,
    log: &Sequencer,
) -> Result<Option<Vec<FileId>>> {
    if listed(log).is_none_or(BTreeMap::is_empty) {
        return Ok(None);
    }
    let mut unread: Option<Vec<FileId>> = None;
    let mut add = |ids: &[SourceXid]| -> Result<()> {
        let is_known_in_part = |&id: &SourceXid| {
            start_of_outrun(id, log).is_some_and(|start| open.get(id).is_none_or(|it| it.start > start))
        };
        for id in ids.iter().copied().filter(is_known_in_part) {
            let files = writes_of(id, log).and_then(|writes| writes.files.as_ref()).ok_or_else(|| {
                Interruption::Recopy(format!(
                    "transaction {xid} has committed, whose start the slot could not keep, and whose tables are not known"
                ))
            })?;
            unread.get_or_insert_default().extend(files);
        }
        Ok(())
    };
    add(&[xid])?;
    subxids.each_piece(add)?;
    Ok(unread)
}
