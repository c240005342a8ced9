//! Advisory locks that last as long as their session. As on a standby, they exclude only this node's other sessions.

use freshet_context::activity::AdvisoryLock;
use freshet_types::Type::{Bool, Int4, Int8, Text};
use freshet_types::{SqlError, SqlResult, Type, Value};
use parking_lot::Mutex;

use super::{Arguments, Body, Function, text, volatile};

/// For each session.
const LOCKS_MAX: usize = 1024;

/// Held from the look at the other sessions' locks until the new one is noted.
static TAKING: Mutex<()> = Mutex::new(());

pub(super) static FUNCTIONS: &[Function] = &[
    keyed("pg_try_advisory_lock", &[Int8], |a| take(a, false)),
    keyed("pg_try_advisory_lock", &[Int4, Int4], |a| take(a, false)),
    keyed("pg_try_advisory_lock_shared", &[Int8], |a| take(a, true)),
    keyed("pg_try_advisory_lock_shared", &[Int4, Int4], |a| take(a, true)),
    keyed("pg_advisory_unlock", &[Int8], |a| release(a, false)),
    keyed("pg_advisory_unlock", &[Int4, Int4], |a| release(a, false)),
    keyed("pg_advisory_unlock_shared", &[Int8], |a| release(a, true)),
    keyed("pg_advisory_unlock_shared", &[Int4, Int4], |a| release(a, true)),
    volatile("pg_advisory_unlock_all", Text, |a| {
        a.context.session.activity.advisory_locks.lock().clear();
        text("")
    }),
];

const fn keyed(name: &'static str, arguments: &'static [Type], body: Body) -> Function {
    Function { arguments, ..volatile(name, Bool, body) }
}

fn meant(a: Arguments<'_>, is_shared: bool) -> SqlResult<AdvisoryLock> {
    let second = (a.values.len() > 1).then(|| a.integer(1)).transpose()?;
    Ok(AdvisoryLock { key: (a.integer(0)?, second), is_shared })
}

fn take(a: Arguments<'_>, is_shared: bool) -> SqlResult<Value> {
    let (lock, own) = (meant(a, is_shared)?, &a.context.session.activity);
    let rivals = [false, !is_shared].map(|is_shared| AdvisoryLock { is_shared, ..lock });
    let _taking = TAKING.lock();
    let mut others = (a.context.runtime.activities)().into_iter().filter(|other| other.pid != own.pid);
    if others.any(|other| rivals.iter().any(|rival| other.advisory_locks.lock().contains_key(rival))) {
        return Ok(Value::Bool(false));
    }
    let mut held = own.advisory_locks.lock();
    if held.len() >= LOCKS_MAX && !held.contains_key(&lock) {
        return Err(SqlError::unsupported(format!("holding more than {LOCKS_MAX} advisory locks")));
    }
    *held.entry(lock).or_default() += 1;
    Ok(Value::Bool(true))
}

fn release(a: Arguments<'_>, is_shared: bool) -> SqlResult<Value> {
    let (lock, mut held) = (meant(a, is_shared)?, a.context.session.activity.advisory_locks.lock());
    let times = held.remove(&lock).unwrap_or(0);
    if times > 1 {
        held.insert(lock, times - 1);
    }
    Ok(Value::Bool(times > 0))
}
