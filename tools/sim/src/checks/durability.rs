//! The first half of promise 3: no change of leader loses a commit that was acknowledged, or that a reader has seen.

use freshet_types::Lsn;

use super::{Verdict, ensure, violation};
use crate::Event;
use crate::history::{Commit, History};
use crate::scene::Scene;
use crate::state::{RECEIPTS, Stamp, State};

/// Nodes show only what is committed, so any answer settles the fate of every commit up to its position.
pub fn settle_doubts(scene: &Scene, host: &str, lsn: Lsn, shown: &State) -> Verdict {
    let mut history = scene.history.lock();
    let passed = history.through(lsn);
    let certain = passed.iter().rposition(|commit| !commit.is_in_doubt()).map_or(0, |last| last + 1);
    let kept = certain + passed[certain..].iter().take_while(|commit| has_receipt(shown, commit)).count();
    if kept < passed.len() {
        forget_from(scene, &mut history, host, kept)?;
    }
    history.note_shown(lsn);
    Ok(())
}

/// A leader's first answer settles every commit of the terms before, wherever it was placed.
pub fn begin_term(scene: &Scene, host: &str, term: u64, recovered: &State) -> Verdict {
    let mut history = scene.history.lock();
    let kept = history.commits().iter().take_while(|commit| has_receipt(recovered, commit)).count();
    forget_from(scene, &mut history, host, kept)?;
    let found: Vec<_> =
        history.commits().iter().filter(|it| it.acknowledged.is_none()).map(|it| it.transaction).collect();
    for transaction in found {
        history.acknowledge(transaction, scene.now());
        if !history.is_forking {
            scene.count(Event::DoubtfulCommitKept);
        }
    }
    (history.term, history.is_term_over, history.is_forking) = (term, false, false);
    let difference = recovered.difference(history.state_at(Lsn::MAX));
    difference.map_or(Ok(()), |difference| Err(violation!("when {host} begins to lead, {difference}")))
}

/// A leader has acknowledged the transaction, which may be long after it was deposed.
pub fn acknowledge(scene: &Scene, transaction: u32, at: Lsn) -> Verdict {
    let mut history = scene.history.lock();
    ensure!(history.commit_of(transaction).is_some(), "the commit at {at} is acknowledged, yet the next term lacks it");
    history.acknowledge(transaction, scene.now());
    Ok(())
}

fn has_receipt(state: &State, commit: &Commit) -> bool {
    let receipt = state.get(RECEIPTS, &[commit.client]).and_then(|row| Stamp::of(row));
    receipt.is_some_and(|receipt| receipt.transaction >= commit.transaction)
}

fn forget_from(scene: &Scene, history: &mut History, host: &str, first: usize) -> Verdict {
    for Commit { at, acknowledged, is_shown, .. } in &history.commits()[first..] {
        ensure!(acknowledged.is_none(), "{host} has lost the commit at {at}, which was acknowledged");
        ensure!(!is_shown, "{host} has lost the commit at {at}, which a reader had seen");
        scene.count(if history.is_forking { Event::CommitLostWithOnlyVoter } else { Event::DoubtfulCommitLost });
    }
    history.truncate(first);
    Ok(())
}
