//! Functions that ask about the node, or draw on its randomness. A position in the log is given as text.

use freshet_context::Context;
use freshet_context::activity::Activity;
use freshet_context::rights::{Oversight, latest_view};
use freshet_context::system::{SERVER_VERSION, server_version};
use freshet_context::wait::{parse_lsn, target_of_session};
use freshet_types::Type::{Bool, Float8, Int4, Text, TimestampTz, Uuid};
use freshet_types::{Lsn, Numeric, SourcePosition, SqlError, SqlResult, SqlState, Value};
use freshet_value::locale::SourceOverrides;

use super::{Arguments, Function, NUMERIC, immutable, stable, text, volatile};

pub(super) static FUNCTIONS: &[Function] = &[
    volatile("random", Float8, |a| {
        Ok(Value::Float((a.context.runtime.random.next_u64() >> 11) as f64 / (1_u64 << 53) as f64))
    }),
    volatile("gen_random_uuid", Uuid, random_uuid),
    stable("version", Text, |a| {
        let version =
            a.context.session.source.as_ref().map_or(SERVER_VERSION.to_owned(), |it| server_version(it.version));
        text(format!("PostgreSQL {version}"))
    }),
    stable("current_database", Text, |a| text(a.context.database_name())),
    stable("current_catalog", Text, |a| text(a.context.database_name())),
    stable("current_user", Text, |a| text(a.context.session.user.current_name())),
    stable("session_user", Text, |a| text(&*a.context.session.user.name)),
    stable("user", Text, |a| text(a.context.session.user.current_name())),
    stable("pg_is_in_recovery", Bool, is_in_recovery),
    stable("current_role", Text, |a| text(a.context.session.user.current_name())),
    stable("pg_backend_pid", Int4, |a| Ok(Value::Int(a.context.session.activity.pid.into()))),
    Function { arguments: &[Int4], ..volatile("pg_cancel_backend", Bool, |a| signal(a, |it| it.interrupt.raise())) },
    Function { arguments: &[Int4], ..volatile("pg_terminate_backend", Bool, |a| signal(a, Activity::end)) },
    volatile("pg_stat_statements_reset", Text, reset_statements),
    volatile("pg_current_wal_lsn", Text, primary_position),
    volatile("pg_current_wal_flush_lsn", Text, primary_position),
    volatile("pg_current_wal_insert_lsn", Text, primary_position),
    volatile("freshet_position", Text, |a| text(target_of_session(a.context)?.to_string())),
    volatile("pg_last_wal_replay_lsn", Text, replica_position),
    volatile("pg_last_wal_receive_lsn", Text, |a| {
        a.context.runtime.database.reception()?.map_or(Ok(Value::Null), |it| text(it.position.to_string()))
    }),
    volatile("pg_is_wal_replay_paused", Bool, |a| in_recovery(a, Value::Bool(false))),
    volatile("pg_get_wal_replay_pause_state", Text, |a| in_recovery(a, Value::Text("not paused".into()))),
    stable("pg_postmaster_start_time", TimestampTz, |a| {
        Ok(Value::Timestamp(a.context.runtime.statistics.started.0 as i64))
    }),
    volatile("pg_last_xact_replay_timestamp", TimestampTz, |a| {
        Ok(a.context.runtime.database.last_commit_time().map_or(Value::Null, |time| Value::Timestamp(time.0 as i64)))
    }),
    Function { arguments: &[Text, Bool], ..stable("revoked call", Bool, deny) },
    immutable("cardinal number", &[Int4], Int4, |a| cardinal_number(a.values[0].clone())),
    immutable("yes or no", &[Text], Text, |a| {
        within_domain(a.values[0].clone(), "yes_or_no", matches!(a.text(0)?, "YES" | "NO"))
    }),
    immutable("pg_lsn", &[Text], Text, |a| text(position(a, 0)?.to_string())),
    immutable("pg_wal_lsn_diff", &[Text, Text], NUMERIC, distance),
];

/// `pg_dump` leaves out a standby's unlogged tables in silence. Of any other server it asks for their rows, and so fails.
fn is_in_recovery(a: Arguments<'_>) -> SqlResult<Value> {
    let (session, doing) = (&a.context.session, a.context.session.activity.doing.lock());
    // Under any name, `pg_dump` empties its search path and then asks in these words (`_check_database_version`).
    let asks_as_dump =
        doing.query == "SELECT pg_catalog.pg_is_in_recovery()" && session.search_path.named().next().is_none();
    // A login trigger must still learn that it cannot write.
    let is_dump =
        !session.user.is_logging_in && (asks_as_dump || matches!(&*doing.application, "pg_dump" | "pg_dumpall"));
    Ok(Value::Bool(a.context.runtime.database.is_replica() && !is_dump))
}

/// Raises a [denial that was put off](crate::Denial). It takes the message, and whether the source would deny too.
fn deny(a: Arguments<'_>) -> SqlResult<Value> {
    let state = if a.values[1] == Value::Bool(true) {
        SqlState::INSUFFICIENT_PRIVILEGE
    } else {
        SqlState::FEATURE_NOT_SUPPORTED
    };
    Err(SqlError::new(state, a.text(0)?))
}

/// The value, unless it is negative.
pub(super) fn cardinal_number(value: Value) -> SqlResult<Value> {
    let is_valid = !matches!(value, Value::Int(..0));
    within_domain(value, "cardinal_number", is_valid)
}

/// The value, if it `is_valid` for this domain of `information_schema`.
fn within_domain(value: Value, domain: &str, is_valid: bool) -> SqlResult<Value> {
    if is_valid {
        return Ok(value);
    }
    let message = format!("value for domain information_schema.{domain} violates check constraint \"{domain}_check\"");
    Err(SqlError::new(SqlState::CHECK_VIOLATION, message))
}

/// Gives false if there is no such session.
fn signal(a: Arguments<'_>, send: fn(&Activity)) -> SqlResult<Value> {
    let (pid, sessions) = (a.integer(0)?, (a.context.runtime.activities)());
    let Some(session) = sessions.iter().find(|it| i64::from(it.pid) == pid) else { return Ok(Value::Bool(false)) };
    if !a.context.session.user.may_oversee(session, Oversight::Signal) {
        return Err(SqlError::new(
            SqlState::INSUFFICIENT_PRIVILEGE,
            "permission denied to signal another user's session",
        )
        .with_hint("Log in as that user, or as one who may write."));
    }
    send(session);
    Ok(Value::Bool(true))
}

/// Gives the empty string that PostgreSQL prints for `void`.
fn reset_statements(a: Arguments<'_>) -> SqlResult<Value> {
    if !a.context.session.user.oversees_all() {
        let message = "permission denied for function pg_stat_statements_reset";
        return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
    }
    a.context.runtime.statistics.statements.reset();
    text("")
}

fn random_uuid(a: Arguments<'_>) -> SqlResult<Value> {
    let random = &a.context.runtime.random;
    let mut uuid = (u128::from(random.next_u64()) << 64 | u128::from(random.next_u64())).to_be_bytes();
    (uuid[6], uuid[8]) = (uuid[6] & 0x0f | 0x40, uuid[8] & 0x3f | 0x80);
    Ok(Value::Uuid(uuid))
}

/// Gives `answer` on a replica. Nothing can pause one's replay.
fn in_recovery(a: Arguments<'_>, answer: Value) -> SqlResult<Value> {
    let not_so = || SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, "recovery is not in progress");
    a.context.runtime.database.is_replica().then_some(answer).ok_or_else(not_so)
}

fn primary_position(a: Arguments<'_>) -> SqlResult<Value> {
    if a.context.runtime.database.is_replica() {
        return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, "recovery is in progress")
            .with_hint("On a replica, use pg_last_wal_replay_lsn()."));
    }
    // In a pipeline the session's last commit may not be durable yet, though it will be before this is sent.
    text(a.context.runtime.database.position()?.max(a.context.session.after).to_string())
}

fn replica_position(a: Arguments<'_>) -> SqlResult<Value> {
    let (database, frame) = (&a.context.runtime.database, &a.context.frame);
    if !database.is_replica() {
        return Ok(Value::Null);
    }
    let Some(calls) = frame.calls.as_ref().filter(|_| frame.depth > 0) else {
        return text(database.position()?.to_string());
    };
    // A function may go on to read the rows, and has only its caller's snapshot for that.
    let own = SourcePosition::passed_in(&*calls.view)?.unwrap_or(calls.view.lsn());
    let told = if calls.polling.is_waiting() { database.position()?.max(own) } else { own };
    // Under REPEATABLE READ the source too would go on with the old rows.
    if told > own && a.context.session.isolation != "repeatable read" {
        calls.polling.go_ahead()?;
    }
    if told > own {
        check_functions_are_unchanged(a.context)?;
    }
    text(told.to_string())
}

/// Fails if a function has changed since the statement's snapshot. After its wait, the source may call the new one.
fn check_functions_are_unchanged(context: &Context) -> SqlResult<()> {
    let (known, latest) = (&context.locale.overrides, latest_view(&*context.runtime.database)?);
    if known.are_those_of(&*latest)? || known.have_routines_of(&SourceOverrides::read(&*latest)?) {
        return Ok(());
    }
    Err(SqlError::unsupported("waiting for a position past a change of the source's functions")
        .with_hint("Run WAIT FOR LSN before the statement."))
}

fn position(a: Arguments<'_>, index: usize) -> SqlResult<Lsn> {
    parse_lsn(a.text(index)?)
}

fn distance(a: Arguments<'_>) -> SqlResult<Value> {
    Ok(Value::Numeric(Numeric { digits: i128::from(position(a, 0)?.0) - i128::from(position(a, 1)?.0), scale: 0 }))
}
