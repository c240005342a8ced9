//! How a statement tells the scheduler of sessions that it should not go on among the short ones.

use std::cell::Cell;

thread_local! {
    /// Set during a poll that has asked for the next to be in the background.
    pub static STEPS_ASIDE: Cell<bool> = const { Cell::new(false) };
}

/// For a session that is about to compute, or block, for long. It also lets a cancel be noticed.
pub async fn step_aside() {
    STEPS_ASIDE.set(true);
    tokio::task::yield_now().await;
}
