//! How a statement tells the scheduler of sessions that it should not go on where it shares a thread with others.

use std::cell::Cell;

thread_local! {
    /// Set during a poll that has asked to go back to its dedicated thread.
    pub static STEPS_ASIDE: Cell<bool> = const { Cell::new(false) };
    /// Where the poll that is under way runs.
    pub static PLACE: Cell<Place> = const { Cell::new(Place::Dedicated) };
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Place {
    /// The thread that the session started on.
    Dedicated,
    /// One of those that short-running sessions share.
    Pooled,
}

/// For a session that is about to compute, or block, for long. It also lets a cancel be noticed.
pub async fn step_aside() {
    STEPS_ASIDE.set(true);
    tokio::task::yield_now().await;
}

/// For a session whose next step may or may not be long. It costs nothing to one that is on its dedicated thread.
pub async fn stay_dedicated() {
    match PLACE.get() {
        Place::Dedicated => STEPS_ASIDE.set(true),
        Place::Pooled => step_aside().await,
    }
}
