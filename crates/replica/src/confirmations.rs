//! Asks whether the source is still in the history that the replica shows, for `WAIT FOR LSN`.
//!
//! A restored source gives the same LSNs out again, and it can be restored at any moment. So only
//! a question that leaves after a wait has begun tells anything about that wait's LSN. One question
//! serves all the waits that began before it.
//!
//! No session asks by itself. One that timed out would take the question with it, and so in turn
//! would each that had queued behind it.

use std::convert::Infallible;
use std::time::Duration;

use freshet_types::Tip;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until};

/// Each question takes a new connection to every node on its way.
const QUESTION_GAP_MIN: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Confirmations {
    /// When the last question to end was asked, and its answer if it got one.
    last: watch::Sender<(Option<Instant>, Option<Tip>)>,
    wanted: Notify,
}

impl Confirmations {
    /// The answer to a question that was asked after this call.
    pub async fn next(&self) -> Option<Tip> {
        let (began, mut last) = (Instant::now(), self.last.subscribe());
        self.wanted.notify_one();
        last.wait_for(|&(asked, _)| asked >= Some(began)).await.ok()?.1
    }

    /// Asks whenever a session wants an answer.
    pub async fn serve<A: Future<Output = Option<Tip>>>(&self, ask: impl Fn() -> A) -> Infallible {
        loop {
            self.wanted.notified().await;
            let asked = Instant::now();
            let answer = ask().await;
            self.last.send_replace((Some(asked), answer));
            sleep_until(asked + QUESTION_GAP_MIN).await;
        }
    }
}
