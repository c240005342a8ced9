//! Promise 2. What a node shows is the primary's state after some prefix of its commits, in commit
//! order. A view names its position, so it is held to that very prefix.

use freshet_types::Lsn;
use freshet_types::database::View;

use super::{Verdict, ensure, halts, violation};
use crate::Event;
use crate::history::{ForkAnswer, History};
use crate::scene::Scene;
use crate::state::{State, TABLES, Write, describe};

pub fn check(history: &History, host: &str, lsn: Lsn, shown: &State) -> Verdict {
    shown
        .difference(history.state_at(lsn))
        .map_or(Ok(()), |difference| Err(violation!("on {host} at {lsn}, {difference}")))
}

/// Each is of the new history or of a lost one, and never of a mixture. Does nothing until the new one is known.
pub fn check_answers_during_fork(scene: &Scene) -> Verdict {
    let mut history = scene.history.lock();
    if !history.is_forking {
        for ForkAnswer { host, lsn, shown, first_fork } in std::mem::take(&mut history.answers_during_fork) {
            ensure!(
                history.may_be_at(lsn, &shown) || history.was_abandoned(first_fork, lsn, &shown),
                "on {host} at {lsn}, during a fork, {}",
                shown.difference(history.state_at(lsn)).unwrap_or_default()
            );
            scene.count(Event::ReadDuringFork);
        }
    }
    Ok(())
}

/// An old view shows what it first showed.
pub fn check_repeats(scene: &Scene, host: &str, view: &dyn View, first: &State, again: &State) -> Verdict {
    let difference = again.difference(first);
    difference
        .map_or(Ok(()), |difference| Err(violation!("in an old view of {host} at {}, {difference}", view.lsn())))?;
    check_lookups(scene, host, view, again)
}

/// A transaction sees its own writes on top of such a prefix.
pub fn check_own(history: &History, lsn: Lsn, writes: &[Write], shown: &State) -> Verdict {
    let mut expected = history.state_at(lsn).clone();
    writes.iter().for_each(|write| expected.apply(write));
    shown.difference(&expected).map_or(Ok(()), |difference| Err(violation!("for a writer at {lsn}, {difference}")))
}

/// Finding a table by name and a row by key agrees with listing them.
pub fn check_lookups(scene: &Scene, host: &str, view: &dyn View, shown: &State) -> Verdict {
    let (name, key, lsn) = (scene.pick(&TABLES), [scene.below(16) as u8], view.lsn());
    ensure!(
        view.table(name) == Ok(shown.table(name).cloned()),
        "on {host} at {lsn}, {name} is not found as it is listed"
    );
    if let Some(table) = shown.table(name) {
        let listed = shown.get(name, &key).map(|row| row.to_vec());
        match view.get(table.id, &key) {
            Ok(found) => ensure!(found == listed, "on {host} at {lsn}, {name}{key:?} is not found as it is listed"),
            Err(error) => halts::refused(scene, host, &error)?,
        }
    }
    Ok(())
}

/// The state after a new commit. Commit order must explain what its writer found in each row that
/// it changed, or an update has been lost.
pub fn next_state(history: &History, at: Lsn, writes: &[Write]) -> Verdict<State> {
    ensure!(history.commits().last().is_none_or(|last| last.at < at), "the commit at {at} is out of order");
    let mut state = history.state_at(Lsn::MAX).clone();
    for write in writes {
        if let Write::Row { table, key, before, .. } = write {
            let (found, due) = (before.as_ref(), state.get(table, key));
            ensure!(
                found == due,
                "the commit at {at} found {} in {table}[{key:x}], and not {}",
                describe(found),
                describe(due)
            );
        }
        state.apply(write);
    }
    Ok(state)
}
