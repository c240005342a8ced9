//! The large transactions that are being streamed, which are what can fill a disk.
//!
//! A sender begins each again from its start, even one that has long been rolled back. So the source is asked about those
//! that are older than the session, and the rows of one that has aborted are passed over.

use super::Translator;
use super::pgoutput::SourceXid;
use super::transaction::{Fate, Transaction};

impl Translator {
    pub fn jobs(&self) -> impl Iterator<Item = SourceXid> {
        let current = self.current.iter().filter(|(_, is_streamed)| *is_streamed).map(|(transaction, _)| transaction);
        self.streams.values().chain(current).filter(|it| it.is_large()).map(|it| it.id)
    }

    /// Those that may have aborted before the session began. Each is given once.
    pub fn take_old_jobs(&mut self) -> Vec<SourceXid> {
        let mut jobs: Vec<_> =
            self.jobs().filter(|&xid| self.first_snapshot.iter().any(|it| it.has_ended(xid))).collect();
        jobs.retain(|&xid| std::mem::replace(&mut self.job_mut(xid).fate, Fate::Asked) == Fate::Unasked);
        jobs
    }

    /// The source says that this one of the [jobs](Translator::jobs) has aborted.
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
