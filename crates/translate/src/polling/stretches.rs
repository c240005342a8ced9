//! Has replicas pass over the commits at which the catalog is not known.
//!
//! Two readings that are alike do not prove that the catalog stood still between them: a table that hides another may
//! have come and gone. So a reading after any sign of a change, or after we have been away, brings a [`Stretch`].
//!
//! Invariant: replicas show a commit only if it lies in no stretch, or if the commits up to it are those that a reading saw
//! and none besides that has changed the catalog. The second keeps them moving while the catalog never rests. It is known
//! only once the stream has passed all that the reading can have seen, since the source shows concurrent commits in another
//! order than its WAL's.
//!
//! ```text
//!  the WAL     a   b   C   d   e   F   G        the reading saw the small letters
//!                        ↑       ↑
//!                      Hold    Hold, and proved unless C has changed the catalog
//! ```
//!
//! `C` was committing during the reading, since `d` had overtaken it, so it rests on nothing that the reading missed. The
//! physical WAL says whether it changed the catalog. With `pgoutput`, its record may be too short to have. Failing that,
//! where every sign is [faint](Sign::Faint), it is enough that a reading saw all the commits so far.

use freshet_types::showing::Showing;
use freshet_types::{CommitRecord, Lsn};

use super::readings::{Moment, Readings, Seen, Sign, Stretch};
use crate::pgoutput::SourceXid;
use crate::sequencer::Sequencer;

/// A commit that changes a catalog lists what other sessions must forget. With one such message its record has 66 bytes: 26
/// of headers, 8 of the time, 4 of flags, 8 of the database, 4 of a count and 16 of the message.
const PLAIN_COMMIT_BYTES_MAX: u64 = 64;
/// After so many stretches in a row have proved no place, replicas count as stuck.
const UNPROVED_MAX: usize = 8;

#[derive(Default)]
pub struct Stretches {
    /// Those that the stream is in.
    begun: Vec<Begun>,
    /// How far in the source's WAL replicas show, unless that is as far as the stream has passed.
    shown: Option<Lsn>,
    /// How many have ended since `shown` last moved.
    unproved: usize,
}

struct Begun {
    stretch: Stretch,
    cut: Cut,
    /// Its last reading has missed a commit that may have changed the catalog, so no later place can be proved by it.
    has_missed_change: bool,
    /// It lasts only while this stream may be [an orphan](super::orphans).
    for_stream: Option<SourceXid>,
}

/// Where the commits that a stretch's last reading saw end.
#[derive(Clone, Copy, PartialEq)]
enum Cut {
    /// It saw the last so far.
    Ahead,
    /// At the last `Hold`, when the stream had passed this.
    Held(Lsn),
    /// There, or near enough.
    Near(Lsn),
    /// At no place that replicas have kept.
    Ragged,
}

impl Stretches {
    pub fn shown(&self) -> Option<Lsn> {
        self.shown
    }

    /// Call this before the tables are brought to a place that only some readings cover.
    pub fn enter(&mut self, log: &mut Sequencer, readings: &mut Readings, is_covered_by: impl Fn(&Moment) -> bool) {
        readings.are_replicas_stuck = self.unproved >= UNPROVED_MAX;
        while let Some(stretch) = readings.stretches.pop_front_if(|stretch| !is_covered_by(&stretch.since)) {
            self.begin(log, stretch);
        }
    }

    /// The physical WAL says that this commit changes the catalog, and a whole reading has followed it.
    pub fn enter_at(&mut self, log: &mut Sequencer, readings: &mut Readings, xid: SourceXid, commit_start: Lsn) {
        self.enter(log, readings, |moment| moment.follows(xid, commit_start));
        if self.begun.iter().all(|begun| begun.stretch.ends_after(xid, commit_start) != Some(true)) {
            readings.up_to_latest_whole.iter().for_each(|stretch| self.begin(log, stretch.clone()));
        }
    }

    fn begin(&mut self, log: &mut Sequencer, stretch: Stretch) {
        if self.shown.is_none() {
            // The last session may have ended within a stretch.
            self.shown = Some(if stretch.since.number == 0 { Lsn::ZERO } else { log.source_position().passed });
            log.mark_showing(Showing::Hold);
        }
        self.begun.push(Begun { stretch, cut: Cut::Ahead, has_missed_change: false, for_stream: None });
    }

    /// Has replicas show no commit from here on, until the sender has come to `until` or has ended this stream.
    pub fn hold_until(&mut self, log: &mut Sequencer, since: &Moment, until: Lsn, stream: SourceXid) {
        self.begin(
            log,
            Stretch { since: since.clone(), until, seen: Seen::OnPrimary(since.snapshot.clone()), sign: Sign::Clear },
        );
        // No reading stands behind it, so it proves no place.
        let begun = self.begun.last_mut().expect("it has just begun");
        (begun.cut, begun.has_missed_change, begun.for_stream) = (Cut::Ragged, true, Some(stream));
    }

    /// The sender has ended this stream. Replicas go on when the next place is [left](Stretches::leave).
    pub fn release(&mut self, stream: SourceXid) {
        self.begun.retain(|begun| begun.for_stream != Some(stream));
    }

    /// The tables stand at `lsn`, and every commit before that has been appended.
    pub fn leave(&mut self, log: &mut Sequencer, lsn: Lsn) {
        if self.shown.is_none() {
            return;
        }
        let ended: Vec<_> = self.begun.extract_if(.., |begun| begun.stretch.until <= lsn).map(|it| it.cut).collect();
        if self.begun.is_empty() {
            (self.shown, self.unproved) = (None, 0);
            return log.mark_showing(Showing::Resume);
        }
        for mut cut in ended {
            if cut == Cut::Ahead {
                cut = self.hold(log);
            }
            self.unproved += 1;
            if let Cut::Held(passed) | Cut::Near(passed) = cut {
                (self.shown, self.unproved) = (Some(passed), 0);
                log.mark_showing(Showing::Prove);
            }
        }
    }

    /// This commit is the next to be appended. It may be told more than once.
    pub fn approach(&mut self, log: &mut Sequencer, xid: SourceXid, commit_start: Lsn) {
        for at in 0..self.begun.len() {
            let Begun { ref stretch, cut, has_missed_change, .. } = self.begun[at];
            let is_seen = stretch.ends_after(xid, commit_start);
            self.begun[at].cut = match (cut, is_seen) {
                (_, Some(true)) if !has_missed_change => Cut::Ahead,
                (Cut::Ahead, Some(true)) | (Cut::Held(_), Some(false) | None) | (Cut::Near(_), _) => cut,
                (Cut::Ahead, _) if is_seen.is_some() || self.are_faint() => self.hold(log),
                _ => Cut::Ragged,
            };
        }
    }

    /// The commit that was last approached has this record.
    pub fn note_commit(&mut self, xid: SourceXid, record: CommitRecord) {
        if record.end.0.saturating_sub(record.start.0) > PLAIN_COMMIT_BYTES_MAX {
            for begun in &mut self.begun {
                begun.has_missed_change |= begun.stretch.ends_after(xid, record.start) != Some(true);
            }
        }
    }

    /// Replicas keep only one such place.
    fn hold(&self, log: &mut Sequencer) -> Cut {
        if self.begun.iter().any(|begun| matches!(begun.cut, Cut::Held(_) | Cut::Near(_))) {
            return Cut::Ragged;
        }
        log.mark_showing(Showing::Hold);
        let passed = log.source_position().passed;
        if self.are_faint() { Cut::Near(passed) } else { Cut::Held(passed) }
    }

    fn are_faint(&self) -> bool {
        self.begun.iter().all(|begun| begun.stretch.sign == Sign::Faint)
    }
}
