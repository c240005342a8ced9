//! Bounds where in the WAL a migration began, from the transaction ids that each reading finds given out.
//!
//! A logical sender that begins to read after that place may lack word of the migration.

use std::collections::VecDeque;

use freshet_translate::SourceSnapshot;
use freshet_types::Lsn;

/// Beyond this many marks every other one is dropped, which only makes the bounds earlier.
const MARKS_MAX: usize = 4096;

/// The transactions as one reading has found them.
#[derive(Clone, Default)]
pub(super) struct Xids {
    /// Those whose changes it could not see. A standby lists none.
    pub running: Vec<u64>,
    pub oldest: u64,
    /// No transaction had this id yet.
    pub next: u64,
}

#[derive(Default)]
pub(super) struct Births {
    /// Each is an id, and a place before all the records of that transaction and of later ones.
    marks: VecDeque<(u64, Lsn)>,
    /// As of the last reading.
    oldest: u64,
}

impl Births {
    /// A place before every transaction that had not ended for the `last` reading, and has `now`. Zero if none is known.
    pub fn before_all_ended(&self, last: &SourceSnapshot, now: &Xids, is_standby: bool) -> Lsn {
        let ended = last.running.iter().copied().filter(|xid| !now.running.contains(xid));
        let first = if is_standby { self.oldest } else { ended.fold(last.next, u64::min) };
        self.marks.iter().rfind(|&&(xid, _)| xid <= first).map_or(Lsn::ZERO, |&(_, lsn)| lsn)
    }

    /// Takes a reading, just before which the WAL was `flushed` so far.
    pub fn note(&mut self, flushed: Lsn, now: &Xids) {
        self.marks.pop_back_if(|(xid, _)| *xid == now.next);
        self.marks.push_back((now.next, flushed));
        // The last reading's oldest stays covered, since word of its changes may be late.
        while self.marks.get(1).is_some_and(|&(xid, _)| xid <= self.oldest) {
            self.marks.pop_front();
        }
        if self.marks.len() > MARKS_MAX {
            self.marks = self.marks.iter().copied().step_by(2).collect();
        }
        self.oldest = now.oldest;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_that_stays_open_makes_no_migration_seem_older() {
        let mut births = Births::default();
        let xids = |running: &[u64], next| Xids { running: running.into(), oldest: 10, next };
        births.note(Lsn(100), &xids(&[], 10));
        births.note(Lsn(200), &xids(&[10], 12));
        births.note(Lsn(300), &xids(&[10, 12], 14));
        let last = SourceSnapshot { next: 14, running: vec![10, 12] };
        let bounds = [&[10, 12][..], &[10], &[]].map(|open| births.before_all_ended(&last, &xids(open, 15), false));
        assert_eq!(bounds, [Lsn(300), Lsn(200), Lsn(100)]);
        assert_eq!(births.before_all_ended(&last, &xids(&[], 15), true), Lsn(100));
    }
}
