//! The first half of promise 3: no change of primary loses a commit that was acknowledged, or that a reader has seen.

use freshet_types::Lsn;
use freshet_types::database::View;

use super::{Verdict, ensure, violation};
use crate::Event;
use crate::history::{Commit, epoch_of};
use crate::scene::Scene;
use crate::state::{RECEIPTS, Stamp, State};

/// If this is anyone's first view of a new epoch, learns from the receipts which commits that has kept.
pub fn settle_doubts(scene: &Scene, view: &dyn View) -> Verdict {
    if epoch_of(view.lsn()) <= scene.history.lock().epoch {
        return Ok(());
    }
    scene.history.lock().epoch = epoch_of(view.lsn());
    let recovered = State::read(view).map_err(|error| violation!("a new epoch cannot be read: {error}"))?;
    let has_receipt = |commit: &Commit| {
        let receipt = recovered.get(RECEIPTS, &[commit.client]).and_then(|row| Stamp::of(row));
        receipt.is_some_and(|receipt| receipt.transaction >= commit.transaction)
    };
    let (mut history, shown) = (scene.history.lock(), scene.floors.lock().highest());
    let (kept, lost) = history.commits().split_at(history.commits().iter().take_while(|it| has_receipt(it)).count());
    for Commit { at, acknowledged, .. } in lost {
        ensure!(acknowledged.is_none(), "the primary has lost the commit at {at}, which it had acknowledged");
        ensure!(*at > shown, "the primary has lost the commit at {at}, which a reader had seen");
        scene.count(Event::DoubtfulCommitLost);
    }
    let found: Vec<_> = kept.iter().filter(|commit| commit.acknowledged.is_none()).map(|it| it.transaction).collect();
    let kept = kept.len();
    history.truncate(kept);
    for transaction in found {
        history.acknowledge(transaction, scene.now());
        scene.count(Event::DoubtfulCommitKept);
    }
    let difference = recovered.difference(history.state_at(Lsn::MAX));
    difference.map_or(Ok(()), |difference| Err(violation!("after the primary's recovery, {difference}")))
}

/// A primary has acknowledged the transaction, which may be long after it was deposed.
pub fn acknowledge(scene: &Scene, transaction: u32, at: Lsn) -> Verdict {
    let mut history = scene.history.lock();
    ensure!(
        history.commit_of(transaction).is_some(),
        "the commit at {at} is acknowledged, yet the next epoch lacks it"
    );
    history.acknowledge(transaction, scene.now());
    Ok(())
}
