//! Asks whether the source is still in the history that the replica shows, for `WAIT FOR LSN`.
//!
//! A restored source gives the same LSNs out again, and it can be restored at any moment. So only
//! a question that leaves after a wait has begun tells anything about that wait's LSN. One question
//! serves all the waits that began before it.

use std::time::Duration;

use freshet_types::Tip;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// Each question takes a new connection to every node on its way.
const QUESTION_GAP_MIN: Duration = Duration::from_millis(20);

/// When the last question was asked, and its answer if it got one.
#[derive(Default)]
pub(crate) struct Confirmations(Mutex<Option<(Instant, Option<Tip>)>>);

impl Confirmations {
    /// The answer to a question that was asked after this call, by `ask` or by another session.
    pub async fn next(&self, ask: impl Future<Output = Option<Tip>>) -> Option<Tip> {
        let began = Instant::now();
        let mut last = self.0.lock().await;
        match *last {
            Some((asked, answer)) if asked > began => return answer,
            Some((asked, _)) => sleep_until(asked + QUESTION_GAP_MIN).await,
            None => {}
        }
        last.insert((Instant::now(), ask.await)).1
    }
}
