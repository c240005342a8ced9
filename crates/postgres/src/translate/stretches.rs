//! Has replicas pass over the commits at which the catalog is not known.
//!
//! Two readings that are alike do not prove that the catalog stood still between them: a table that hides another may
//! have come and gone. So a reading after any sign of a change, or after we have been away, brings a [`Stretch`].
//!
//! Invariant: replicas show a commit only if it lies in no stretch, or if the commits up to it are exactly those that a
//! reading saw. The second keeps them moving while the catalog never rests, as when every session makes temporary tables.
//! It is known only once the stream has passed all that the reading can have seen, since the source shows concurrent
//! commits in another order than its WAL's.
//!
//! Beside asynchronous commits it nearly always does, and no reading is exact. So with the physical WAL only the commits
//! that change the catalog count. And where every sign is [faint](Sign::Faint), it is enough that a reading saw all the
//! commits so far.

use freshet_types::Lsn;
use freshet_types::showing::Showing;

use super::pgoutput::SourceXid;
use super::readings::{Moment, Readings, Sign, Stretch};
use super::sequencer::Sequencer;

#[derive(Default)]
pub(super) struct Stretches {
    /// Those that the stream is in.
    begun: Vec<(Stretch, Cut)>,
    /// How far in the source's WAL replicas show, unless that is as far as the stream has passed.
    shown: Option<Lsn>,
}

/// Where the commits that a stretch's last reading saw end.
#[derive(Clone, Copy, PartialEq)]
enum Cut {
    /// It saw all so far.
    Ahead,
    /// At the last `Hold`, when the stream had passed this.
    Held(Lsn),
    /// There, or near enough.
    Near(Lsn),
    Ragged,
}

impl Stretches {
    pub fn shown(&self) -> Option<Lsn> {
        self.shown
    }

    /// Call this before the tables are brought to a place that only some readings cover.
    pub fn enter(&mut self, log: &mut Sequencer, readings: &mut Readings, is_covered_by: impl Fn(&Moment) -> bool) {
        while let Some(stretch) = readings.stretches.pop_front_if(|stretch| !is_covered_by(&stretch.since)) {
            self.begin(log, stretch);
        }
    }

    /// The physical WAL says that this commit changes the catalog, and a whole reading has followed it.
    pub fn enter_at(&mut self, log: &mut Sequencer, readings: &mut Readings, xid: SourceXid, commit_start: Lsn) {
        self.enter(log, readings, |moment| moment.follows(xid, commit_start));
        if self.begun.iter().all(|(stretch, _)| stretch.ends_after(xid, commit_start) != Some(true)) {
            readings.up_to_latest_whole.iter().for_each(|stretch| self.begin(log, stretch.clone()));
        }
    }

    fn begin(&mut self, log: &mut Sequencer, stretch: Stretch) {
        if self.shown.is_none() {
            // The last session may have ended within a stretch.
            self.shown = Some(if stretch.since.number == 0 { Lsn::ZERO } else { log.source_position().passed });
            log.mark_showing(Showing::Hold);
        }
        self.begun.push((stretch, Cut::Ahead));
    }

    /// The tables stand at `lsn`, and every commit before that has been appended.
    pub fn leave(&mut self, log: &mut Sequencer, lsn: Lsn) {
        if self.shown.is_none() {
            return;
        }
        let ended: Vec<_> = self.begun.extract_if(.., |(stretch, _)| stretch.until <= lsn).map(|it| it.1).collect();
        if self.begun.is_empty() {
            self.shown = None;
            return log.mark_showing(Showing::Resume);
        }
        for mut cut in ended {
            if cut == Cut::Ahead {
                cut = self.hold(log);
            }
            if let Cut::Held(passed) | Cut::Near(passed) = cut {
                self.shown = Some(passed);
                log.mark_showing(Showing::Prove);
            }
        }
    }

    /// This commit is the next to be appended, and may have changed the catalog. It may be told more than once.
    pub fn approach(&mut self, log: &mut Sequencer, xid: SourceXid, commit_start: Lsn) {
        for at in 0..self.begun.len() {
            let (stretch, cut) = &self.begun[at];
            self.begun[at].1 = match (*cut, stretch.ends_after(xid, commit_start)) {
                (cut @ Cut::Ahead, Some(true)) | (cut @ Cut::Held(_), Some(false)) | (cut @ Cut::Near(_), _) => cut,
                (Cut::Ahead, is_seen) if is_seen.is_some() || self.are_faint() => self.hold(log),
                _ => Cut::Ragged,
            };
        }
    }

    /// Replicas keep only one such place.
    fn hold(&self, log: &mut Sequencer) -> Cut {
        if self.begun.iter().any(|(_, cut)| matches!(cut, Cut::Held(_) | Cut::Near(_))) {
            return Cut::Ragged;
        }
        log.mark_showing(Showing::Hold);
        let passed = log.source_position().passed;
        if self.are_faint() { Cut::Near(passed) } else { Cut::Held(passed) }
    }

    fn are_faint(&self) -> bool {
        self.begun.iter().all(|(stretch, _)| stretch.sign == Sign::Faint)
    }
}
