//! A question to the source that one task asks for all sessions, for `WAIT FOR LSN`.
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

/// Between two questions, unless the first was answered by a node that limits their rate itself.
const QUESTION_GAP_MIN: Duration = Duration::from_millis(20);

/// What has come of one question.
#[derive(Clone, Default)]
pub(crate) enum Answer {
    /// What was asked is true of a replica that shows this position.
    From(Tip),
    /// Another question may get an answer.
    #[default]
    Missing,
    /// None can, for this reason.
    Impossible(String),
}

#[derive(Default)]
pub(crate) struct SharedQuestion {
    /// When the last question to end was asked, and what came of it.
    last: watch::Sender<(Option<Instant>, Answer)>,
    /// The latest moment after which a session wants a question.
    wanted_after: parking_lot::Mutex<Option<Instant>>,
    wanted: Notify,
}

impl SharedQuestion {
    /// Sees to it that a question is asked after `moment`, unless one has been.
    pub fn want(&self, moment: Instant) {
        let mut wanted_after = self.wanted_after.lock();
        *wanted_after = Some(moment).max(*wanted_after);
        self.wanted.notify_one();
    }

    /// The answer to a question that was asked after `moment`, which is not in the future.
    pub async fn answer_after(&self, moment: Instant) -> Answer {
        let mut last = self.last.subscribe();
        self.want(moment);
        last.wait_for(|&(asked, _)| asked >= Some(moment)).await.map(|last| last.1.clone()).unwrap_or_default()
    }

    /// Asks whenever a session wants an answer. `is_paced` says whether the answerer limits the rate.
    pub async fn serve<A: Future<Output = Answer>>(
        &self,
        ask: impl Fn() -> A,
        is_paced: impl Fn() -> bool,
    ) -> Infallible {
        loop {
            while *self.wanted_after.lock() <= self.last.borrow().0 {
                self.wanted.notified().await;
            }
            let asked = Instant::now();
            let answer = ask().await;
            let pauses = !(matches!(answer, Answer::From(_)) && is_paced());
            self.last.send_replace((Some(asked), answer));
            if pauses {
                sleep_until(asked + QUESTION_GAP_MIN).await;
            }
        }
    }
}
