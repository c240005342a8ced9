//! Functions that read the source's [sequences](freshet_types::sequences).
//!
//! As in PostgreSQL, a sequence is not read in the statement's snapshot. A call waits for a reading
//! from after that snapshot, so no row that the statement can see has used a later value. A restart
//! breaks that, so under REPEATABLE READ a sequence that may have had one since is refused.

use std::pin::pin;
use std::task::{self, Poll, Waker};
use std::time::{Duration, Instant};

use freshet_context::Context;
use freshet_context::system::Index;
use freshet_context::system::names::{RELATIONS, look_up};
use freshet_types::sequences::{SequenceState, Sequences};
use freshet_types::{Lsn, OidKind, SqlError, SqlResult, SqlState, Type, Value};

use super::polymorphic::Slot::{ArrayOf, Is};
use super::polymorphic::{Polymorphic, function};
use super::{Arguments, Function, list, volatile};

const CLASS: Type = Type::Oid(OidKind::Class);
/// The decoder may rest for half of this, beside a very large catalog.
const WAIT_MAX: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(20);

pub(super) static FUNCTIONS: &[Function] = &[
    Function { arguments: &[CLASS], ..volatile("pg_sequence_last_value", Type::Int8, last_value_if_called) },
    Function {
        arguments: &[Type::Int8],
        ..volatile("sequence value", Type::Int8, |a| Ok(Value::Int(by_ticket(a)?.last_value)))
    },
    Function {
        arguments: &[Type::Int8],
        ..volatile("sequence is called", Type::Bool, |a| Ok(Value::Bool(by_ticket(a)?.is_called)))
    },
];

/// The columns of `pg_get_sequence_data`, which are NULL for a sequence that cannot be read.
pub(super) static COLUMNS: &[Polymorphic] = &[
    function("value of sequence", &[Is(CLASS)], ArrayOf(Type::Int8), |a| column(a, |it| Value::Int(it.last_value)))
        .volatile(),
    function("state of sequence", &[Is(CLASS)], ArrayOf(Type::Bool), |a| column(a, |it| Value::Bool(it.is_called)))
        .volatile(),
];

fn column(a: Arguments<'_>, part: fn(SequenceState) -> Value) -> SqlResult<Value> {
    let state = if may_read(a, "SELECT")? { known_state(a)? } else { None };
    list([Ok(state.map_or(Value::Null, part))])
}

fn last_value_if_called(a: Arguments<'_>) -> SqlResult<Value> {
    // Before 18 this is an error.
    if a.context.session.source.as_ref().is_some_and(|source| source.version >= 180_000)
        && !may_read(a, "SELECT, USAGE")?
    {
        return Ok(Value::Null);
    }
    state(a, "SELECT, USAGE").map(|it| if it.is_called { Value::Int(it.last_value) } else { Value::Null })
}

fn may_read(a: Arguments<'_>, privileges: &str) -> SqlResult<bool> {
    let has_privilege = Function::resolve("has_sequence_privilege", &[Some(CLASS), Some(Type::Text)])?;
    Ok(has_privilege.call(&[a.values[0].clone(), Value::Text(privileges.into())], a.context)? == Value::Bool(true))
}

fn state(a: Arguments<'_>, privileges: &str) -> SqlResult<SequenceState> {
    if !may_read(a, privileges)? {
        return Err(denied());
    }
    or_unread(known_state(a)?, a.integer(0)? as u32)
}

/// The state of a sequence that is read as a relation. Its rights were checked when its name was looked up.
fn by_ticket(a: Arguments<'_>) -> SqlResult<SequenceState> {
    let oid = a.context.catalog()?.sequence_tickets.lock().get(&a.integer(0)?).copied().ok_or_else(denied)?;
    or_unread(last_read(oid, a.context)?, oid)
}

fn or_unread(state: Option<SequenceState>, oid: u32) -> SqlResult<SequenceState> {
    let message = format!("the decoder could not read the sequence with oid {oid}");
    state.ok_or_else(|| {
        SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).with_hint(
            "Grant its user SELECT on the sequence. A superuser cannot safely read an unused one in another's schema.",
        )
    })
}

fn denied() -> SqlError {
    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, "permission denied for this sequence")
}

fn known_state(a: Arguments<'_>) -> SqlResult<Option<SequenceState>> {
    let (user, oid) = (&a.context.session.user, a.integer(0)? as u32);
    if user.tables.is_some() && !RELATIONS.name(&oid.to_string(), a.context)?.is_some_and(|name| user.may_read(&name)) {
        return Err(denied().with_hint("An operator can allow it, with `freshet user set --tables`."));
    }
    last_read(oid, a.context)
}

fn last_read(oid: u32, context: &Context) -> SqlResult<Option<SequenceState>> {
    let sequences = context.catalog()?.sequences.get_or_init(|| await_reading(context));
    let state = sequences.as_ref().map_err(Clone::clone)?.by_oid.get(&oid).copied();
    if let Some(state) = state.filter(|_| context.may_have_old_snapshot()) {
        check_is_not_restarted(oid, state, context)?;
    }
    Ok(state)
}

/// Whether the sequence has gone back since the snapshot's own reading, as by `setval`, which keeps its file.
fn has_gone_back(oid: u32, now: SequenceState, context: &Context) -> SqlResult<bool> {
    const STEPS: Index = Index::of("pg_sequence", &["seqrelid"], "seqincrement");
    let earlier = Sequences::read_after(Lsn::ZERO, context.catalog()?.view())?;
    let Some(then) = earlier.and_then(|it| it.by_oid.get(&oid).copied()) else { return Ok(false) };
    let descends = look_up(STEPS, &oid.to_string(), context)?.is_some_and(|step| step.starts_with('-'));
    Ok(then.file == now.file && then.last_value != now.last_value && (now.last_value < then.last_value) != descends)
}

/// Fails if the sequence has gone back, or has another file than in the snapshot's catalog, which is never
/// ahead of its rows. On the source, a dump's locks would have held `TRUNCATE ... RESTART IDENTITY` off.
fn check_is_not_restarted(oid: u32, state: SequenceState, context: &Context) -> SqlResult<()> {
    const FILES: Index = Index::of("pg_class", &["oid"], "relfilenode");
    let files = look_up(FILES, &oid.to_string(), context)?.zip(state.file);
    if files.is_none_or(|(known, file)| known == file.to_string()) && !has_gone_back(oid, state, context)? {
        return Ok(());
    }
    let message = format!("the sequence with oid {oid} may have been restarted since this transaction's snapshot");
    Err(SqlError::new(SqlState::OBJECT_IN_USE, message).with_hint("Run the transaction, or the dump, again."))
}

fn await_reading(context: &Context) -> SqlResult<Sequences> {
    let (awaited, began) = (
        context.session.awaited_position.after(context.catalog()?.view().lsn(), context.runtime.database.position()?),
        Instant::now(),
    );
    while began.elapsed() < WAIT_MAX {
        let mut transaction = context.runtime.database.begin(Default::default())?;
        if let Poll::Ready(newest) =
            pin!(transaction.view(context.session.after)).poll(&mut task::Context::from_waker(Waker::noop()))
            && let Some(sequences) = Sequences::read_after(awaited, &*newest?)?
        {
            return Ok(sequences);
        }
        context.frame.check_may_wait()?;
        std::thread::sleep(PAUSE);
    }
    Err(SqlError::new(
        SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
        "the source's sequences have not been read since this snapshot",
    )
    .with_hint("`freshet status` says whether the decoder is running."))
}
