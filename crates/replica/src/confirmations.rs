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

/// What has come of one question.
#[derive(Clone, Default)]
pub(crate) enum Confirmation {
    /// The source is in the history of a replica that shows this position.
    From(Tip),
    /// Another question may get an answer.
    #[default]
    Missing,
    /// None can, for this reason.
    Impossible(String),
}

#[derive(Default)]
pub(crate) struct Confirmations {
    /// When the last question to end was asked, and what came of it.
    last: watch::Sender<(Option<Instant>, Confirmation)>,
    wanted: Notify,
}

impl Confirmations {
    /// The answer to a question that was asked after this call.
    pub async fn next(&self) -> Confirmation {
        let (began, mut last) = (Instant::now(), self.last.subscribe());
        self.wanted.notify_one();
        last.wait_for(|&(asked, _)| asked >= Some(began)).await.map(|last| last.1.clone()).unwrap_or_default()
    }

    /// Asks whenever a session wants an answer.
    pub async fn serve<A: Future<Output = Confirmation>>(&self, ask: impl Fn() -> A) -> Infallible {
        loop {
            self.wanted.notified().await;
            let asked = Instant::now();
            let answer = ask().await;
            self.last.send_replace((Some(asked), answer));
            sleep_until(asked + QUESTION_GAP_MIN).await;
        }
    }
}
