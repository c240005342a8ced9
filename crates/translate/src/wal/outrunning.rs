//! Lets the slot outrun an open transaction, for which it would otherwise be lost.
//!
//! The source gives up a slot that holds more than `max_slot_wal_keep_size`, and the decoder one that
//! holds more than `--max-source-wal`. The lesser is the *cap*. A transaction that began
//!
//! | this long ago | is treated so |
//! |---|---|
//! | a quarter of the cap | it gets [bookmarks](super::bookmark), however little it has written |
//! | half of it | the slot is kept only from its last bookmark but one, which has had time to reach every disk |
//!
//! Invariant: the slot passes a transaction's start only once the [lineage](crate::lineage::Lineage::outrun_jobs)
//! lists that start. A session that has lost the bookmarks thus knows at the commit that it lacks
//! rows, and has all tables copied, as it would have for a lost slot. Nothing is copied for one that aborts.

use std::collections::BTreeMap;

use freshet_types::Lsn;
use rustc_hash::FxHashSet;
use tracing::info;

use super::open::{Open, OpenTransactions};
use crate::pgoutput::SourceXid;
use crate::{Interruption, Result, Sequencer, Translator};

/// Further ones hold the slot. Each is in every version of the catalog.
const OUTRUN_MAX: usize = 4096;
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

    /// A transaction that began so much WAL ago needs bookmarks.
    pub fn pressing_bytes(self) -> u64 {
        self.0 / 4
    }

    fn outrun_bytes(self) -> u64 {
        self.0 / 2
    }
}

/// One session's part in this.
pub(super) struct Outrunning {
    pub cap: Cap,
    /// The listed transactions that it has found open. One that no longer is has ended.
    met: FxHashSet<SourceXid>,
}

impl Outrunning {
    pub fn new() -> Outrunning {
        Outrunning { cap: Cap::NONE, met: FxHashSet::default() }
    }

    /// Lists the transactions that are due, and returns from where the WAL is needed for all that are `open`.
    /// Those must be all that are, at `end`.
    pub fn advance(&mut self, open: &OpenTransactions, end: Lsn, translator: &mut Translator) -> Lsn {
        let (confirmable, mut needed_from) = (translator.log.source_position().needed_from(), end);
        for (xid, job) in open.iter() {
            let is_due = job.start < job.earlier_bookmark && end.0 - job.start.0 > self.cap.outrun_bytes();
            if is_due
                && !translator.may_predate_slot(xid)
                && listed(&translator.log).is_some_and(|it| it.len() < OUTRUN_MAX && !it.contains_key(&xid))
                && let Some(lineage) = translator.log.lineage_mut()
            {
                info!("the slot moves past the start of the open transaction {xid}, so as to stay within its cap");
                lineage.outrun_jobs.insert(xid, job.start);
            }
            let is_outrun = start_of_outrun(xid, &translator.log).is_some();
            self.met.extend(is_outrun.then_some(xid));
            let own = if is_outrun { job.start.max(job.earlier_bookmark).max(confirmable) } else { job.start };
            needed_from = needed_from.min(own);
        }
        needed_from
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
                log.lineage_mut().expect("it has the list").outrun_jobs.remove(&xid);
            }
        }
    }
}

fn listed(log: &Sequencer) -> Option<&BTreeMap<SourceXid, Lsn>> {
    log.catalog().lineage.as_ref().map(|lineage| &lineage.outrun_jobs)
}

/// Where the transaction began, if the slot may have passed that.
#[inline]
pub(super) fn start_of_outrun(xid: SourceXid, log: &Sequencer) -> Option<Lsn> {
    listed(log)?.get(&xid).copied()
}

/// Fails if a transaction that is committing has been outrun, and is known only from some later place.
#[inline]
pub(super) fn check_is_whole(xid: SourceXid, open: &OpenTransactions, log: &Sequencer) -> Result<()> {
    match start_of_outrun(xid, log) {
        Some(start) if open.get(xid).is_none_or(|job: &Open| job.start > start) => Err(Interruption::Recopy(format!(
            "transaction {xid} has committed, whose start the slot could not keep, and whose bookmark is lost"
        ))),
        _ => Ok(()),
    }
}
