//! Promise 1. A replica never shows a change of an uncommitted or aborted transaction or
//! subtransaction, and shows each committed transaction whole or not at all.

use freshet_types::Lsn;
use rustc_hash::FxHashSet;

use super::{Verdict, ensure, violation};
use crate::history::History;
use crate::state::{Stamp, State, describe};

pub fn check(history: &History, host: &str, lsn: Lsn, shown: &State) -> Verdict {
    let mut transactions = FxHashSet::default();
    for (table, key, row) in shown.rows() {
        let shows = || format!("{host} shows {} in {table}[{key:x}] at {lsn}", describe(Some(row)));
        let commit = Stamp::of(row).and_then(|stamp| history.commit_of(stamp.transaction));
        let commit = commit.ok_or_else(|| violation!("{}, which has not committed", shows()))?;
        ensure!(commit.state.get(table, key) == Some(row), "{}, which was undone before the commit", shows());
        transactions.insert(commit.transaction);
    }
    for (table, key, row) in history.state_at(lsn).rows() {
        let is_shown_in_part = Stamp::of(row).is_some_and(|stamp| transactions.contains(&stamp.transaction));
        ensure!(
            !is_shown_in_part || shown.get(table, key) == Some(row),
            "{host} shows part of a transaction at {lsn}: {table}[{key:x}] lacks {}",
            describe(Some(row))
        );
    }
    Ok(())
}
