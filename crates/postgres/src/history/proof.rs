//! Decides whether a server has all that replicas show. It does no I/O: an [`Inquiry`] names the next
//! thing to find out, until the evidence so far settles the matter.
//!
//! Invariant: a history is trusted only on proof. A restore keeps the server's id and may keep its timeline, and the WAL
//! soon grows as long as it was. So the database must be the same one, the WAL must reach [all that replicas
//! show](Lineage::shown_through), the [landmark](Landmark) must not be missing, and one of these must hold:
//!
//! | Proof | Serves after |
//! |---|---|
//! | the server has not restarted | a reconnect, or the loss of the slot |
//! | a landmark follows the last commit | anything, if the commits had paused |
//! | its WAL, or its standby's, has the [last commit](crate::history::last_commit) | anything, until that WAL is recycled, unless `pgoutput` gave it an origin's time |
//! | its WAL has a later [commit of anybody's](freshet_translate::lineage::Waymark) | the same, if the source is a standby |
//! | the slot sends the last commit again | a restart, or a failover that keeps the slot, unless that commit may have an origin |
//!
//! So only a landmark or a later commit proves a commit that has an origin, and that is [held back](crate::session::origins)
//! until a landmark follows it.
//!
//! A later timeline proves nothing, since it may have begun after a restore. Nor does the place of a slot, since anybody
//! can move that, nor the time of the last commit replayed, since a copy may have run beside the old primary.

use freshet_translate::lineage::{Landmark, Lineage, Loss};
use freshet_types::{CommitRecord, Lsn, SourcePosition};

use super::last_commit::Sighting;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Continues,
    /// Only a session that reads the slot can complete the proof. The translator does that before it passes anything.
    ContinuesIfTheSlotAgrees,
    /// The server has lost commits, or we cannot tell.
    Broken(Loss),
}

/// What replicas show, and what has been found out about one server. Each piece of evidence costs
/// more than the one before, and is asked for only if those have not settled it.
pub(super) struct Inquiry<'a> {
    lineage: &'a Lineage,
    position: SourcePosition,
    findings: Findings,
    pub waymark: Option<Sighting>,
    pub last_commit: Option<Sighting>,
    pub on_standbys: Option<Sighting>,
    pub slot: Option<SlotReach>,
}

/// What any login can learn of a server.
#[derive(Clone)]
pub(super) struct Findings {
    pub database: u32,
    pub server_start: String,
    pub timeline: u32,
    /// How far its WAL can be the one that we followed. `None` if that is no ancestor of its timeline.
    pub shared_wal: Option<Lsn>,
    pub wal_end: Lsn,
    /// Whether it has each landmark. `None` if there is no telling.
    pub landmark: Option<bool>,
    pub spare_landmark: Option<bool>,
}

/// Whether a session would go on from the slot.
#[derive(Clone, Copy)]
pub(super) enum SlotReach {
    Unread,
    ReadFrom { confirmed: Lsn, reads_wal: bool },
}

/// The verdict, or the field of the [`Inquiry`] that must be filled in next.
pub(super) enum Step {
    Done(Verdict),
    LookForWaymark(CommitRecord),
    LookForLastCommit,
    /// After a failover, the old primary may still have the WAL that the new one has recycled.
    LookOnStandbys,
    AskTheSlot,
}

impl<'a> Inquiry<'a> {
    pub fn new(lineage: &'a Lineage, position: SourcePosition, findings: Findings) -> Inquiry<'a> {
        Inquiry { lineage, position, findings, waymark: None, last_commit: None, on_standbys: None, slot: None }
    }

    /// Where the evidence so far leads.
    pub fn next_step(&self) -> Step {
        let (lineage, commit) = (self.lineage, self.position.last_commit);
        if let Some(verdict) = self.verdict_of_findings() {
            return Step::Done(verdict);
        }
        match (lineage.waymark_after(commit), self.waymark) {
            (Some(waymark), None) => return Step::LookForWaymark(waymark),
            (Some(_), Some(Sighting::Found)) => return Step::Done(Verdict::Continues),
            _ => {}
        }
        let sighting = match self.last_commit {
            None => return Step::LookForLastCommit,
            Some(Sighting::Recycled) if self.findings.timeline != self.position.timeline => self.on_standbys,
            own => own,
        };
        match (sighting, self.slot) {
            (None, _) => Step::LookOnStandbys,
            (Some(Sighting::Replaced), _) => Step::Done(Verdict::Broken(Loss::Commits)),
            (Some(Sighting::Found), _) if commit.end >= lineage.landmark.lsn => Step::Done(Verdict::Continues),
            (Some(_), None) => Step::AskTheSlot,
            (Some(sighting), Some(slot)) if self.could_slot_prove(sighting, slot) => {
                Step::Done(Verdict::ContinuesIfTheSlotAgrees)
            }
            (Some(_), Some(_)) => Step::Done(Verdict::Broken(Loss::Unproved)),
        }
    }

    fn verdict_of_findings(&self) -> Option<Verdict> {
        let Inquiry { lineage, position, findings, .. } = self;
        if findings.database != lineage.database {
            return Some(Verdict::Broken(Loss::OtherDatabase));
        }
        let is_same_run = findings.server_start == lineage.server_start;
        // Only a machine that is put back with its memory loses WAL and keeps its start and timeline.
        let is_put_back = is_same_run && findings.timeline == position.timeline && self.lacks_passed_wal();
        if findings.landmark == Some(false)
            || findings.shared_wal < Some(lineage.shown_through(*position))
            || is_put_back
        {
            return Some(Verdict::Broken(Loss::Commits));
        }
        // Releases up to format 9 stored a place that some servers give wrongly, beyond their WAL.
        let follows = |landmark: &Landmark| (position.last_commit.end..=findings.wal_end).contains(&landmark.lsn);
        let is_proved = is_same_run
            || findings.landmark == Some(true) && follows(&lineage.landmark)
            || findings.spare_landmark == Some(true) && lineage.spare_landmark.as_ref().is_some_and(follows);
        is_proved.then_some(Verdict::Continues)
    }

    /// Whether the server lacks some of the WAL that the stream has passed, which need hold no commit.
    pub fn lacks_passed_wal(&self) -> bool {
        self.findings.shared_wal < Some(self.position.passed)
    }

    fn could_slot_prove(&self, sighting: Sighting, slot: SlotReach) -> bool {
        let SlotReach::ReadFrom { confirmed, reads_wal } = slot else { return false };
        let commit = self.position.last_commit;
        // The physical WAL has a commit for all that a landmark stands for. And pgoutput is asked only for one that ends after it.
        let covers_catalog = self.findings.landmark.is_some() || reads_wal || commit.end > self.lineage.landmark.lsn;
        let can_be_recognized = commit.start < commit.end && (sighting == Sighting::Found || !commit.may_have_origin);
        // The slot's agreement shows in the stream's moving on, so that must not have to step back first.
        covers_catalog && can_be_recognized && confirmed <= commit.start && !self.lacks_passed_wal()
    }
}

#[cfg(test)]
mod tests {
    use freshet_translate::lineage::Waymark;

    use super::*;

    /// A server that has restarted with our history up to `kept`, and perhaps another after that.
    struct Server {
        kept: Lsn,
        /// Bit by bit: its WAL is recycled, its landmarks' fates are forgotten, it has been promoted, it has the slot,
        /// its WAL ends with our history.
        traits: u8,
    }

    impl Server {
        fn judge(&self, lineage: &Lineage, commit: CommitRecord) -> Verdict {
            let [is_recycled, has_forgotten, is_promoted, has_slot, is_short] =
                [1, 2, 4, 8, 16].map(|bit| self.traits & bit != 0);
            let has = |landmark: &Landmark| (!has_forgotten).then_some(landmark.lsn <= self.kept);
            let read = |it: CommitRecord| if it.end <= self.kept { Sighting::Found } else { Sighting::Replaced };
            let look = |commit| Some(if is_recycled { Sighting::Recycled } else { read(commit) });
            let findings = Findings {
                database: lineage.database,
                server_start: "later".into(),
                timeline: 1 + u32::from(is_promoted),
                shared_wal: Some(if is_short { self.kept } else { Lsn::MAX }),
                wal_end: Lsn(1000),
                landmark: has(&lineage.landmark),
                spare_landmark: lineage.spare_landmark.as_ref().and_then(has),
            };
            let position = SourcePosition { passed: Lsn(60), timeline: 1, last_commit: commit, restart: None };
            let mut inquiry = Inquiry::new(lineage, position, findings);
            let slot = SlotReach::ReadFrom { confirmed: Lsn(1), reads_wal: true };
            loop {
                match inquiry.next_step() {
                    Step::Done(verdict) => return verdict,
                    Step::LookForWaymark(waymark) => inquiry.waymark = look(waymark),
                    Step::LookForLastCommit => inquiry.last_commit = look(commit),
                    Step::LookOnStandbys => inquiry.on_standbys = Some(read(commit)),
                    Step::AskTheSlot => inquiry.slot = Some(if has_slot { slot } else { SlotReach::Unread }),
                }
            }
        }
    }

    fn lineages() -> impl Iterator<Item = Lineage> {
        let (places, landmark) = ([None, Some(20), Some(50)], |lsn| Landmark { lsn: Lsn(lsn), fates: vec![(7, true)] });
        let marks = [10, 40].into_iter().flat_map(move |main| places.map(|spare| (main, spare)));
        marks.flat_map(move |(main, spare)| {
            places.map(|waymark| Lineage {
                newest_judged: None,
                database: 5,
                server_start: "earlier".into(),
                landmark: landmark(main),
                spare_landmark: spare.filter(|&spare| spare > main).map(landmark),
                coming_landmarks: Vec::new(),
                outrun_jobs: Default::default(),
                outrun_writes: Default::default(),
                waymark: waymark.map(|end| Waymark { start: Lsn(end - 1), end: Lsn(end), time: 1 }),
            })
        })
    }

    #[test]
    fn a_landmark_that_was_stored_with_a_place_beyond_the_wal_proves_no_commit() {
        let commit = CommitRecord { start: Lsn(29), end: Lsn(30), ..CommitRecord::default() };
        let mut lineage = lineages().next().unwrap();
        lineage.landmark.lsn = Lsn(1 << 50);
        let position = SourcePosition { passed: Lsn(60), timeline: 1, last_commit: commit, restart: None };
        let findings = Findings {
            database: lineage.database,
            server_start: "later".into(),
            timeline: 1,
            shared_wal: Some(Lsn(1000)),
            wal_end: Lsn(1000),
            landmark: Some(true),
            spare_landmark: None,
        };
        assert!(matches!(Inquiry::new(&lineage, position, findings).next_step(), Step::LookForLastCommit));
    }

    #[test]
    fn no_restore_that_has_lost_something_is_trusted_and_no_other_is_accused() {
        let commit = CommitRecord { start: Lsn(29), end: Lsn(30), ..CommitRecord::default() };
        for lineage in lineages() {
            for (kept, traits) in (5..60).step_by(10).flat_map(|kept| (0..32).map(move |traits| (Lsn(kept), traits))) {
                let verdict = Server { kept, traits }.judge(&lineage, commit);
                let has_all = kept >= commit.end.max(lineage.landmark.lsn);
                let wrong = if has_all { Verdict::Broken(Loss::Commits) } else { Verdict::Continues };
                assert_ne!(verdict, wrong, "{lineage:?}, kept to {kept}, traits {traits}");
                let can_show_all = traits & 3 == 0;
                assert!(!(has_all && can_show_all) || verdict == Verdict::Continues, "{lineage:?}, kept to {kept}");
            }
        }
    }
}
