//! The transactions that are being streamed, which are what can fill a disk: with spools if they are large, and with what
//! they have [spilled](super::spill) even if they are not.
//!
//! A sender begins each again from its start, even one that has long been rolled back. So the source is asked about those
//! that are older than the session, and the rows of one that has aborted are passed over.

use super::Translator;
use super::pgoutput::SourceXid;
use super::transaction::{Fate, Transaction};

impl Translator {
    /// Those that may have spools.
    pub fn jobs(&self) -> impl Iterator<Item = SourceXid> {
        self.streamed().filter(|it| it.is_large()).map(|it| it.id)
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

    pub(super) fn is_passed_over(&self, xid: SourceXid) -> bool {
        self.streams.get(&xid).is_some_and(|it| it.fate == Fate::Aborted)
    }

    /// The source says that this one of the [old jobs](Translator::take_old_jobs) has aborted.
    pub fn pass_over(&mut self, xid: SourceXid) {
        let job = self.job_mut(xid);
        let so_far = std::mem::replace(job, Transaction::new(xid, None));
        job.fate = Fate::Aborted;
        so_far.abort(&mut self.log);
        self.races.end(xid);
    }

    fn job_mut(&mut self, xid: SourceXid) -> &mut Transaction {
        let current = self.current.as_mut().map(|(transaction, _)| transaction).filter(|it| it.id == xid);
        current.or(self.streams.get_mut(&xid)).expect("it is open")
    }
}
