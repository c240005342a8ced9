//! A statement that names a table which is being copied or altered waits for it, for a bounded time.
//!
//! It learns of that while it is bound to its tables, before it has sent anything. So it simply starts
//! again, on a new snapshot.

use std::time::Duration;

use freshet_types::database::Transaction;
use freshet_types::{SqlError, SqlResult, SqlState, TableState};

use crate::Context;

const WAIT_MAX: Duration = Duration::from_secs(10);
const PAUSE_MIN: Duration = Duration::from_millis(2);
const PAUSE_MAX: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct TableWait {
    waited: Duration,
}

impl TableWait {
    /// Whether a statement that failed like this may succeed on a later snapshot.
    pub fn may_help(error: &SqlError) -> bool {
        error.is_own(SqlState::OBJECT_IN_USE)
    }

    /// The error of a statement that has sent rows, and so cannot start again.
    pub fn too_late(error: SqlError) -> SqlError {
        if TableWait::may_help(&error) { SqlError { state: SqlState::SERIALIZATION_FAILURE, ..error } } else { error }
    }

    /// Returns when the statement should start again, or else with the error that its client gets.
    pub async fn after(&mut self, error: SqlError, txn: &mut dyn Transaction, context: &Context) -> SqlResult<()> {
        if !TableWait::may_help(&error) || self.waited >= WAIT_MAX {
            return Err(error);
        }
        if !txn.forget_view(context.session.in_transaction) && !TableState::is_counting(&error) {
            let error = SqlError::new(SqlState::SERIALIZATION_FAILURE, error.message);
            return Err(error.with_hint("It will stay so in this transaction's snapshot. Run the transaction again."));
        }
        let pause = (self.waited / 4).clamp(PAUSE_MIN, PAUSE_MAX);
        Box::pin(tokio::time::sleep(pause)).await;
        self.waited += pause;
        Ok(())
    }
}
