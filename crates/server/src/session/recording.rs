//! Puts each statement on [the node's record](freshet_sql::statistics), and in its log if it fails or is slow.
//!
//! An error surfaces far from its statement's text. So whoever has that text [blames](Session::blame) it on the way,
//! and the error is recorded once, as it is reported.

use std::time::Duration;

use freshet_sql::statistics::{Call, Digest, kept_text};
use freshet_types::SqlError;

use super::Session;

/// How far an execution has come.
#[derive(Clone, Copy)]
pub struct Progress {
    pub rows: u64,
    /// An earlier Execute has run the same portal.
    pub is_resumed: bool,
}

impl Session<'_> {
    /// Records the statement that has just run.
    pub(super) fn record(&self, statement: &str, digest: Digest, Progress { rows, is_resumed }: Progress) {
        let (session, time) = (&self.context.session, self.context.began.elapsed());
        let call = Call { time, rows, is_resumed, detour: session.activity.detour.lock().take() };
        self.context.runtime.statistics.statements.add(&session.user, statement, digest, &call);
        self.log_if_slow(statement, || time);
    }

    /// Logs the statement if it has taken `log_min_duration_statement`.
    pub(super) fn log_if_slow(&self, statement: &str, time: impl FnOnce() -> Duration) {
        if let Some(least) = self.settings.now().log_min_duration()
            && let time = time()
            && time >= least
        {
            self.context.runtime.statistics.log.slow(&self.context.session.activity, statement, time);
        }
    }

    /// Names the statement whose error is on its way to the client, unless a part of it has been named already.
    pub(super) fn blame(&mut self, statement: &str) {
        self.blamed.get_or_insert_with(|| kept_text(statement).into());
    }

    /// Records an error. One that belongs to no statement, such as a malformed message's, has an empty text.
    pub(super) fn record_failure(&mut self, error: &SqlError) {
        let (statement, session) = (self.blamed.take().unwrap_or_default(), &self.context.session);
        session.activity.detour.lock().take();
        self.context.runtime.statistics.statements.add_failure(&session.user, &statement, error);
        self.context.runtime.statistics.log.failed(&session.activity, &statement, error);
    }
}
