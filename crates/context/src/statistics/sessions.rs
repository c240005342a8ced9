//! Counts sessions and their transactions. An open session counts its own, so that none writes where another does.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::activity::Activity;

/// No total but `open` ever falls.
#[derive(Clone, Copy, Default)]
pub struct SessionTotals {
    pub open: u64,
    pub begun: u64,
    pub commits: u64,
    pub rollbacks: u64,
}

/// All sessions since the node started.
#[derive(Default)]
pub struct SessionCounts(Mutex<Sessions>);

#[derive(Default)]
struct Sessions {
    /// By process id.
    open: FxHashMap<i32, Arc<Activity>>,
    ended: SessionTotals,
}

impl SessionCounts {
    /// Counts the session as open until the result is dropped.
    pub fn enter(&self, session: &Arc<Activity>) -> impl Drop + use<'_> {
        self.0.lock().open.insert(session.pid, session.clone());
        Entered { counts: self, pid: session.pid }
    }

    /// The totals of open and ended sessions together.
    pub fn totals(&self) -> SessionTotals {
        let sessions = self.0.lock();
        let ended = SessionTotals { open: sessions.open.len() as u64, ..sessions.ended };
        sessions.open.values().fold(ended, |totals, session| totals.with(session))
    }
}

impl SessionTotals {
    fn with(self, session: &Activity) -> SessionTotals {
        let transactions = session.transactions.lock();
        SessionTotals {
            begun: self.begun + 1,
            commits: self.commits + transactions.commits,
            rollbacks: self.rollbacks + transactions.rollbacks,
            ..self
        }
    }
}

struct Entered<'a> {
    counts: &'a SessionCounts,
    pid: i32,
}

impl Drop for Entered<'_> {
    fn drop(&mut self) {
        let mut sessions = self.counts.0.lock();
        if let Some(session) = sessions.open.remove(&self.pid) {
            sessions.ended = sessions.ended.with(&session);
        }
    }
}
