//! How a statement tells the scheduler of sessions that it should not go on where it shares a thread with others.

use std::cell::Cell;

thread_local! {
    /// Set during a turn that has asked to go home.
    pub static STEPS_ASIDE: Cell<bool> = const { Cell::new(false) };
    /// Where the turn that is under way runs.
    pub static PLACE: Cell<Place> = const { Cell::new(Place::Home) };
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Place {
    Home,
    Away,
}

/// For a session that is about to compute, or block, for long. It also lets a cancel be noticed.
pub async fn step_aside() {
    STEPS_ASIDE.set(true);
    tokio::task::yield_now().await;
}

/// For a session whose next step may or may not be long. It costs nothing to one that is at home.
pub async fn stay_home() {
    match PLACE.get() {
        Place::Home => STEPS_ASIDE.set(true),
        Place::Away => step_aside().await,
    }
}
