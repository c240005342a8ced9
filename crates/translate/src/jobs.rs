//! The transactions that are being streamed, which are what can fill a disk: with spools if they are large, and with what
//! they have [spilled](super::spill) even if they are not.
//!
//! A sender begins each again from its start, even one that has long been rolled back. So the source is asked about those
//! that are older than the session, and the rows of one that has aborted are passed over.
//!
//! The same goes for savepoints in the physical WAL, where a rollback comes only after all the rows that it voids.

use freshet_types::Lsn;

use super::Translator;
use super::pgoutput::SourceXid;
use super::transaction::{Fate, Transaction};
use crate::Result;

/// A savepoint may have any number of children. This many ids after one that has aborted are asked about before they are met.
const ASKED_AHEAD: SourceXid = 8 << 10;

impl Translator {
    /// Those that may have spools.
    pub fn jobs(&self) -> impl Iterator<Item = SourceXid> {
        self.each_job().map(|it| it.id)
    }

    /// Of each job, the subtransaction that wrote last, if that is not the job itself.
    pub fn last_writers(&self) -> impl Iterator<Item = SourceXid> {
        self.each_job().filter(|it| it.writer() != it.id).map(Transaction::writer)
    }

    fn each_job(&self) -> impl Iterator<Item = &Transaction> {
        self.streamed().filter(|it| it.is_large())
    }

    fn streamed(&self) -> impl Iterator<Item = &Transaction> {
        let current = self.current.iter().filter(|(_, is_streamed)| *is_streamed).map(|(transaction, _)| transaction);
        self.streams.values().chain(current)
    }

    /// Those that may have aborted before the session began. Each is given once.
    pub fn take_old_jobs(&mut self) -> Vec<SourceXid> {
        let Some(snapshot) = &self.first_snapshot else { return Vec::new() };
        let unasked = self.streamed().filter(|it| it.fate == Fate::Unasked);
        let unasked = Vec::from_iter(unasked.map(|it| (it.id, snapshot.has_ended(it.id))));
        unasked.iter().for_each(|&(xid, _)| self.job_mut(xid).fate = Fate::Asked);
        unasked.into_iter().filter_map(|(xid, has_ended)| has_ended.then_some(xid)).collect()
    }

    /// In the current transaction.
    pub(super) fn note_long_value(&mut self, subxid: SourceXid) {
        self.current.iter_mut().for_each(|(transaction, _)| transaction.long_value_by = Some(subxid));
    }

    pub(super) fn are_long_values_passed_over(&self, xid: SourceXid) -> bool {
        let is_void =
            |job: &Transaction| job.long_value_by.is_some_and(|by| job.passed_over.binary_search(&by).is_ok());
        self.streams.get(&xid).is_some_and(|it| it.fate == Fate::Aborted || is_void(it))
    }

    /// The source says that this one of the [old jobs](Translator::take_old_jobs) has aborted.
    pub fn pass_over(&mut self, xid: SourceXid) {
        let job = self.job_mut(xid);
        let so_far = std::mem::replace(job, Transaction::new(xid, None));
        job.fate = Fate::Aborted;
        so_far.abort(&mut self.log);
        self.races.end(xid);
    }

    /// The subtransactions that have logged last, and may have aborted before the session began. Each is given once. A
    /// sender's rows need none of this, since each new writer of those is asked about.
    pub fn take_old_writers(&mut self) -> Vec<SourceXid> {
        let is_old =
            |writer| self.log.catalog().choices.reads_wal && self.first_snapshot.iter().any(|it| it.has_ended(writer));
        let jobs = self.streamed().filter(|it| it.is_large() || it.long_value_by.is_some());
        let unasked = jobs.filter(|it| ![it.id, it.asked_writer].contains(&it.last_to_log()));
        let old: Vec<_> = unasked.map(|it| (it.id, it.last_to_log())).filter(|&(_, writer)| is_old(writer)).collect();
        old.iter().for_each(|&(xid, writer)| self.job_mut(xid).asked_writer = writer);
        old.into_iter().map(|(_, writer)| writer).collect()
    }

    /// Those that may have been rolled back along with one of the last writers, and that one.
    pub fn subtransactions_near(&self, writer: SourceXid) -> Vec<SourceXid> {
        let earlier = self.streamed().filter(|it| it.last_to_log() == writer).flat_map(Transaction::subtransactions);
        earlier.chain((0..ASKED_AHEAD).map(|ahead| writer.wrapping_add(ahead))).collect()
    }

    /// The source says that these have aborted, of [those near](Translator::subtransactions_near) `writer`.
    pub fn pass_over_savepoint(&mut self, writer: SourceXid, mut aborted: Vec<SourceXid>) -> Result<()> {
        let Translator { current, streams, log, races, readings, .. } = self;
        let mut open = current.iter_mut().map(|(transaction, _)| transaction).chain(streams.values_mut());
        let job = open.find(|it| it.last_to_log() == writer).expect("it has written last");
        aborted.sort_unstable();
        job.cut_ahead(&aborted, log, races)?;
        (job.passed_over, job.asked_after) = (aborted, readings.latest.flushed);
        Ok(())
    }

    /// The physical WAL has the first record of a subtransaction at `lsn`.
    ///
    /// `pg_xact_status` calls an id aborted if it finds nobody who runs it. Past 64 subtransactions, it
    /// finds a new one only once `AssignTransactionId` has put its parent in `pg_subtrans`. So its word
    /// counts only for one that had logged something before it was asked.
    pub(super) fn note_subtransaction(&mut self, top: SourceXid, subxid: SourceXid, lsn: Lsn) {
        if let Some(job) = self.streams.get_mut(&top).filter(|job| lsn >= job.asked_after)
            && let Ok(index) = job.passed_over.binary_search(&subxid)
        {
            job.passed_over.remove(index);
        }
    }

    fn job_mut(&mut self, xid: SourceXid) -> &mut Transaction {
        let current = self.current.as_mut().map(|(transaction, _)| transaction).filter(|it| it.id == xid);
        current.or(self.streams.get_mut(&xid)).expect("it is open")
    }
}
