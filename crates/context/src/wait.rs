//! Waiting on a replica for a position in the primary's log, so as to read one's own writes. The command
//! `WAIT FOR LSN` is PostgreSQL 19's. The function `wait_for_lsn` does the same, and takes parameters.
//!
//! Two histories can give out the same LSN, as after a restore. So a wait for a bare LSN first has the
//! primary confirm that it is in this node's history. Either also takes a [`Target::InHistory`], as
//! `freshet_position()` gives it. That asks nobody, and fails on a node of another history.

use std::time::Duration;

use freshet_syntax::setting::duration;
pub use freshet_syntax::wait::{Target, Wait, parse_lsn};
use freshet_types::database::{Database, Isolation, Transaction};
use freshet_types::{Lsn, SourcePosition, SqlError, SqlResult, SqlState, Value};
use tokio::time::Instant;

use crate::Context;

const SUCCESS: &str = "success";
const UNCONFIRMED: &str = "The primary has not confirmed that it is still in this node's history.";

/// The place that the session has come to: it follows all that the session has read or committed.
pub fn target_of_session(context: &Context) -> SqlResult<Target> {
    let lsn = context.runtime.database.log_position()?.max(context.session.after);
    let term = context.runtime.database.term_at(lsn)?.ok_or_else(|| {
        SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, "this node cannot name its history yet")
            .with_hint("Try again shortly.")
    })?;
    Ok(Target::InHistory { lsn, term })
}

/// How far the node has come, in the positions that the target is in.
fn progress(target: Target, database: &dyn Database) -> SqlResult<Lsn> {
    let position = match target {
        Target::Bare(_) => database.position(),
        Target::InHistory { .. } => database.log_position(),
    };
    match position {
        // A replica that is filling itself again has no position for a while.
        Err(error) if error.state == SqlState::CANNOT_CONNECT_NOW => Ok(Lsn::ZERO),
        position => position,
    }
}

/// Returns once a replica shows every commit up to the target. Any node fails for one of another history.
async fn reach(target: Target, database: &dyn Database, began: Instant) -> SqlResult<()> {
    match target {
        Target::Bare(lsn) => {
            while database.is_replica() && progress(target, database)? < database.record_end_before(lsn) {
                database.await_replay(database.record_end_before(lsn)).await;
            }
            database.await_late_commits(database.record_end_before(lsn), began.elapsed()).await;
            database.check_has_used(lsn)
        }
        Target::InHistory { lsn, term } => {
            while database.is_replica() && progress(target, database)? < lsn {
                database.await_log_position(lsn).await;
            }
            if database.term_at(lsn)? == Some(term) { Ok(()) } else { Err(of_another_history(target)) }
        }
    }
}

/// Waits, and returns the status.
pub async fn run(wait: Wait, context: &Context) -> SqlResult<Value> {
    let (database, began) = (&*context.runtime.database, Instant::now());
    let timeout = if wait.timeout.is_zero() { Duration::MAX } else { wait.timeout };
    let mut is_confirmed = matches!(wait.target, Target::InHistory { .. }) || !context.session.confirms_waits;
    let waiting = async {
        if !is_confirmed {
            database.confirm_history(context.session.max_source_silence).await?;
            is_confirmed = true;
        }
        reach(wait.target, database, began).await
    };
    let (status, error) = match tokio::time::timeout(timeout, waiting).await {
        Ok(Err(error)) => return Err(error),
        Ok(Ok(())) if database.is_replica() => {
            // A source that was restored meanwhile may have given out the same position again.
            database.check_silence(context.session.max_source_silence)?;
            context.session.awaited_position.note_wait(match wait.target {
                Target::Bare(lsn) => database.record_end_before(lsn),
                Target::InHistory { .. } => database.position()?,
            });
            (SUCCESS, None)
        }
        Ok(Ok(())) => ("not in recovery", Some(not_in_recovery())),
        Err(_) => {
            let error = timed_out(wait.target, progress(wait.target, database)?);
            ("timeout", Some(if is_confirmed { error } else { error.with_detail(UNCONFIRMED) }))
        }
    };
    error.filter(|_| wait.throws).map_or(Ok(Value::Text(status.into())), Err)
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
    let wait = Wait { target: Target::parse(&lsn)?, timeout: duration(&timeout)?, throws: false };
    let status = run(wait, context).await?;
    if status == Value::Text(SUCCESS.into()) {
        let newest = context.runtime.database.begin(Isolation::ReadCommitted)?.view(context.session.after).await?.lsn();
        let view = transaction.view(context.session.after).await?;
        let shows_all = match (wait.target, SourcePosition::passed_in(&*view)?) {
            (Target::InHistory { lsn, .. }, _) | (Target::Bare(lsn), None) => view.lsn() >= lsn,
            (Target::Bare(lsn), Some(passed)) => {
                let end = context.runtime.database.record_end_before(lsn);
                // A change of schema that was slow to show may have come since, with no new position in the source's WAL.
                passed > end || passed == end && view.lsn() >= newest
            }
        };
        if !shows_all {
            return Err(holds_snapshot());
        }
    }
    Ok(status)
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

fn of_another_history(target: Target) -> SqlError {
    let message = format!("position {target} is not known to be of the history that this node holds");
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("A restore may have lost that commit, or this node follows another restore. Take a new position.")
}

fn timed_out(lsn: Target, position: Lsn) -> SqlError {
    let message =
        format!("timed out while waiting for target LSN {lsn} to be replayed; current standby_replay LSN {position}");
    SqlError::new(SqlState::QUERY_CANCELED, message).with_hint("Wait longer, or read from the primary.")
}
