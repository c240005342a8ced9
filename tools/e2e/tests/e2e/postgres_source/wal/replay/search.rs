//! Ends a session after every frame, and the session that follows after every one of its own.
//!
//! Each first restart is tried with every kind of outage. For the pairs, the kinds take turns, unless `REPLAY_ALL=1`.

use super::recording::Recording;
use super::session::{Checkpoints, Durable, Fault, Manner, Session};

pub const FOLLOWING: Manner = Manner {
    follows_catalog: true,
    checkpoints: None,
    is_held_back: false,
    buffers_rows: true,
    lacks_snapshots: false,
    cap_bytes: u64::MAX,
    slicing: None,
};
const HELD_BACK: Manner = Manner { is_held_back: true, buffers_rows: false, ..FOLLOWING };
const MANNERS: [Manner; 5] = [
    Manner { follows_catalog: false, ..FOLLOWING },
    FOLLOWING,
    HELD_BACK,
    Manner { checkpoints: Some(Checkpoints::AtEveryTurn), ..FOLLOWING },
    Manner { checkpoints: Some(Checkpoints::AtSomeCommits), ..HELD_BACK },
];

/// The slot outruns a transaction within a few steps.
const CAPPED_MANNERS: [Manner; 2] =
    [Manner { cap_bytes: 2400, ..MANNERS[0] }, Manner { cap_bytes: 2400, ..MANNERS[4] }];

/// A fault, and the number of steps that the source takes before the next session.
type Outage = (Fault, usize);

const TO_THE_END: usize = 1000;
const OUTAGES: [Outage; 7] = [
    (Fault::OnlyOurs, 0),
    (Fault::OnlyOurs, TO_THE_END),
    (Fault::SlotPutBack, 0),
    (Fault::OnlyOurs, 3),
    (Fault::ServerCrashed, 0),
    (Fault::ServerRestarted, 2),
    (Fault::ServerCrashed, TO_THE_END),
];

/// How many sessions a search has run, and how many of them took each hard path.
#[derive(Debug, Default)]
pub struct Coverage {
    pub sessions: usize,
    pub resumed: usize,
    pub with_backlog: usize,
    pub following: usize,
    /// Those that went on from a checkpoint of the catalog, and of those, the ones that had a table copied.
    pub restored: usize,
    pub restored_with_copy: usize,
    /// Those that began beyond the start of a job, and resumed every job, or had to have tables copied for one.
    pub outrun_and_resumed: usize,
    pub outrun_and_lost: usize,
    pub moved_amid_backlog: usize,
}

struct Search<'a> {
    recording: &'a Recording,
    manner: Manner,
    tries_all: bool,
    /// The restarts that have led to the running session, each after the frame with that number.
    path: Vec<(usize, Outage)>,
    coverage: &'a mut Coverage,
}

/// Panics if any restart, or any two, make the replica differ from the source.
pub fn restart_everywhere(recording: &Recording) -> Coverage {
    search(recording, &MANNERS)
}

/// The same behind a slot that may hold little. No session may ask for a fresh copy.
pub fn restart_everywhere_under_a_cap(recording: &Recording) -> Coverage {
    search(recording, &CAPPED_MANNERS)
}

/// The same where the second cursor must read every old transaction to its end.
pub fn restart_everywhere_without_snapshots(recording: &Recording) -> Coverage {
    search(recording, &[Manner { lacks_snapshots: true, buffers_rows: false, ..MANNERS[3] }])
}

fn search(recording: &Recording, manners: &[Manner]) -> Coverage {
    let (mut coverage, tries_all) = (Coverage::default(), std::env::var_os("REPLAY_ALL").is_some());
    for &manner in manners {
        let mut search = Search { recording, manner, tries_all, path: Vec::new(), coverage: &mut coverage };
        search.explore(Durable::at_first(recording), Fault::OnlyOurs, 2);
    }
    println!("{coverage:?}");
    coverage
}

impl Search<'_> {
    fn explore(&mut self, durable: Durable, fault: Fault, restarts_left: usize) {
        let frames = self.run_to_the_end(durable, fault);
        let first_turn = self.path.first().map_or(0, |&(frame, _)| frame / OUTAGES.len());
        for (frame, durable) in frames.iter().enumerate().filter(|_| restarts_left > 0) {
            for (kind, (fault, steps)) in OUTAGES.into_iter().enumerate() {
                let has_turn = self.tries_all || (first_turn + frame) % OUTAGES.len() == kind;
                if has_turn || self.path.is_empty() {
                    let mut durable = durable.clone();
                    durable.now = (durable.now + steps).min(self.recording.scenes.len() - 1);
                    self.path.push((frame, (fault, steps)));
                    self.explore(durable, fault, if has_turn { restarts_left - 1 } else { 0 });
                    self.path.pop();
                }
            }
        }
    }

    /// Returns what is durable after each frame. It takes one more session for each restart in the story.
    fn run_to_the_end(&mut self, durable: Durable, fault: Fault) -> Vec<Durable> {
        let mut outcome = Session::run(self.recording, self.manner, durable, fault);
        self.coverage.sessions += 1;
        self.coverage.resumed += usize::from(outcome.has_resumed);
        self.coverage.with_backlog += usize::from(outcome.had_backlog);
        self.coverage.following += usize::from(outcome.has_followed);
        self.coverage.restored += usize::from(outcome.has_restored);
        self.coverage.restored_with_copy += usize::from(outcome.has_restored && outcome.has_copied);
        self.coverage.outrun_and_resumed +=
            usize::from(outcome.began_outrun && outcome.has_resumed && !outcome.has_lost_job);
        self.coverage.outrun_and_lost += usize::from(outcome.has_lost_job && outcome.has_copied);
        self.coverage.moved_amid_backlog += usize::from(outcome.has_moved_amid_backlog);
        if let Some(last) = outcome.frames.last().filter(|_| !outcome.is_done).cloned() {
            outcome.frames.extend(self.run_to_the_end(last, Fault::ServerCrashed));
        }
        outcome.frames
    }
}

impl Drop for Search<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!(
                "{:?}, with restarts after the frames {:?} of:\n{}",
                self.manner, self.path, self.recording.story
            );
        }
    }
}
