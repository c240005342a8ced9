//! Waiting on a replica for a position in the primary's log, so as to read one's own writes. The command
//! `WAIT FOR LSN` is PostgreSQL 19's. The function `wait_for_lsn` does the same, and takes parameters.

use std::time::Duration;

use freshet_types::database::{Database, Isolation, Transaction};
use freshet_types::{Lsn, SourcePosition, SqlError, SqlResult, SqlState, Value};

use crate::setting::duration;
use crate::statement::Context;

const SUCCESS: &str = "success";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wait {
    pub lsn: Lsn,
    /// Zero is none.
    pub timeout: Duration,
    /// Whether any end but success is an error, and not a status.
    pub throws: bool,
}

impl Wait {
    /// Returns the status.
    pub async fn run(self, database: &dyn Database) -> SqlResult<Value> {
        // A replica that is filling itself again has no position for a while.
        let position = || match database.position() {
            Err(error) if error.state == SqlState::CANNOT_CONNECT_NOW => Ok(Lsn::ZERO),
            position => position,
        };
        let replaying = async {
            while database.is_replica() && position()? < self.lsn {
                database.await_replay(self.lsn).await;
            }
            database.await_late_commits(self.lsn).await;
            database.check_has_used(self.lsn)?;
            SqlResult::Ok(database.is_replica())
        };
        let timeout = if self.timeout.is_zero() { Duration::MAX } else { self.timeout };
        let (status, error) = match tokio::time::timeout(timeout, replaying).await {
            Ok(Err(error)) => return Err(error),
            Ok(Ok(true)) => (SUCCESS, None),
            Ok(Ok(false)) => ("not in recovery", Some(not_in_recovery())),
            Err(_) => ("timeout", Some(timed_out(self.lsn, position()?))),
        };
        error.filter(|_| self.throws).map_or(Ok(Value::Text(status.into())), Err)
    }
}

/// `wait_for_lsn(lsn, timeout)`. A null is an error, lest a client go on without having waited.
pub async fn call(
    lsn: Value,
    timeout: Value,
    transaction: &mut dyn Transaction,
    context: &Context,
) -> SqlResult<Value> {
    let (Value::Text(lsn), Value::Text(timeout)) = (lsn, timeout) else {
        return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "wait_for_lsn takes no nulls"));
    };
    let wait = Wait { lsn: parse_lsn(&lsn)?, timeout: duration(&timeout)?, throws: false };
    let status = wait.run(&*context.database).await?;
    if status == Value::Text(SUCCESS.into()) {
        let newest = context.database.begin(Isolation::ReadCommitted)?.view(context.after).await?.lsn();
        let view = transaction.view(context.after).await?;
        let shows_all = match SourcePosition::passed_in(&*view)? {
            // A change of schema that was slow to show may have come since, with no new position in the source's WAL.
            Some(passed) if passed == wait.lsn => view.lsn() >= newest,
            passed => passed.unwrap_or(view.lsn()) >= wait.lsn,
        };
        if !shows_all {
            return Err(holds_snapshot());
        }
    }
    Ok(status)
}

pub fn parse_lsn(text: &str) -> SqlResult<Lsn> {
    let message = || format!("invalid input syntax for type pg_lsn: \"{text}\"");
    text.parse().map_err(|_| SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message()))
}

pub fn holds_snapshot() -> SqlError {
    let message = "WAIT cannot be executed while the current transaction holds a snapshot";
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("Under REPEATABLE READ, run WAIT FOR LSN before the transaction's first query.")
}

fn not_in_recovery() -> SqlError {
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, "recovery is not in progress")
        .with_hint("This node is the primary, which shows every commit without waiting.")
}

fn timed_out(lsn: Lsn, position: Lsn) -> SqlError {
    let message =
        format!("timed out while waiting for target LSN {lsn} to be replayed; current standby_replay LSN {position}");
    SqlError::new(SqlState::QUERY_CANCELED, message).with_hint("Wait longer, or read from the primary.")
}
