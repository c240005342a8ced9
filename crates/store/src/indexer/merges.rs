//! Keeps each index's runs few, so that a probe's cost grows with the logarithm of the segments.
//!
//! Eight runs of like size become one: of 8 segments, then of 64, and so on. An open transaction's
//! runs are merged only with each other, so a probe passes over them all without reading an entry.
//! A run is also rewritten once half of it is of segments that are gone, or probes have spent as long
//! stepping over those as a rewrite takes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshet_segments::index_runs::RunMerge;
use freshet_types::{Fault, TableId};
use tokio::task::yield_now;

use crate::indexes::{Covering, KeptIndex, Member, SegmentRun};
use crate::shared::{Shared, TaskAccess};
use crate::transactions::TransactionStatus;

const RUNS_MERGED: usize = 8;
/// After a backlog, up to so many are merged at once.
const RUNS_MERGED_MAX: usize = 64;
/// A run's numbers have 32 bits, and small merges wait while a large one is under way.
const VERSIONS_MAX: u64 = 1 << 28;
const STEP_ENTRIES: usize = 64 << 10;
/// A run is made durable once it has lasted so many ticks, or at once if it has so many segments.
const UNSYNCED_TICKS_MAX: u64 = 50;
const SYNCED_MEMBERS_MIN: usize = 256;

/// Drops the table's useless runs, and does the smallest merge or one sync. Returns whether any was due.
pub async fn step(access: &TaskAccess, table: TableId) -> Result<bool, Fault> {
    let due = access.with(|shared| {
        let kept = shared.indexes.table(table).map(|table| table.kept()).unwrap_or_default();
        let due = kept.into_iter().filter_map(|kept| Some((plan(shared, table, &kept)?, kept)));
        Ok(due.min_by_key(|(inputs, _)| live_versions(inputs)))
    })?;
    let Some((inputs, kept)) = due else { return access.with(|shared| make_one_durable(shared, table)) };
    merge(access, table, &kept, inputs).await.map(|()| true)
}

fn make_one_durable(Shared { indexes, .. }: &Shared, table: TableId) -> Result<bool, Fault> {
    let is_old = |run: &SegmentRun| run.made_at + UNSYNCED_TICKS_MAX < indexes.tick.load(Relaxed);
    let mut runs = indexes.table(table).into_iter().flat_map(|table| table.kept()).flat_map(|kept| kept.runs());
    let Some(run) = runs.find(|run| is_old(run) && !run.run.file().is_durable()) else { return Ok(false) };
    run.make_durable().map(|()| true).map_err(indexes.failed())
}

fn live_versions(runs: &[Covering]) -> u64 {
    runs.iter().map(|covering| covering.live_versions).sum()
}

fn plan(shared: &Shared, table: TableId, kept: &KeptIndex) -> Option<Vec<Covering>> {
    // A run that is not awaited has had its segments named, so the set that is taken next has any that are left.
    let mut useless = kept.runs();
    let is_named = |run: &SegmentRun| shared.engine.manifest.set().get(run.members[0].segment).is_some();
    useless.retain(|run| run.awaited.strong_count() == 0 || is_named(run));
    let coverage = kept.coverage(table, &shared.engine.manifest.set());
    useless.retain(|run| !coverage.runs.iter().any(|covering| Arc::ptr_eq(&covering.run, run)));
    kept.edit([], |run| run.run.file().is_damaged() || useless.iter().any(|useless| Arc::ptr_eq(useless, run)));
    if coverage.runs.iter().any(|covering| covering.run.run.file().is_damaged()) {
        shared.indexes.for_runs.push(table);
    }

    let transactions = shared.visibility.transactions.load();
    let is_hidden =
        |xid: &_| transactions.get(*xid).is_some_and(|it| !matches!(it.status, TransactionStatus::Committed(_)));
    let sound = || coverage.runs.iter().filter(|covering| !covering.run.run.file().is_damaged());
    let mut classes = BTreeMap::<_, Vec<&Covering>>::new();
    for covering in sound().filter(|covering| covering.live_versions <= VERSIONS_MAX / RUNS_MERGED as u64) {
        let size = covering.is_live.iter().filter(|is_live| **is_live).count().ilog(RUNS_MERGED);
        classes.entry((size, covering.writers.iter().flatten().copied().find(is_hidden))).or_default().push(covering);
    }
    if let Some(alike) = classes.into_values().find(|alike| alike.len() >= RUNS_MERGED) {
        let mut inputs = Vec::from_iter(alike.into_iter().take(RUNS_MERGED_MAX).cloned());
        while live_versions(&inputs) > VERSIONS_MAX {
            inputs.pop();
        }
        return Some(inputs);
    }
    let is_worn = |covering: &&Covering| {
        let has_paid = covering.run.waste.load(Relaxed) > covering.run.run.entry_count();
        2 * covering.live_versions < covering.versions() || (has_paid && covering.live_versions < covering.versions())
    };
    sound().find(is_worn).map(|covering| vec![covering.clone()])
}

async fn merge(access: &TaskAccess, table: TableId, kept: &KeptIndex, inputs: Vec<Covering>) -> Result<(), Fault> {
    // For each member of each input, its first number in the new run.
    let (mut members, mut firsts, mut next) = (Vec::<Member>::new(), Vec::new(), 0);
    for Covering { run, is_live, .. } in &inputs {
        let mut place = |member: &Member| {
            members.push(member.at(next));
            next += member.versions;
            next - member.versions
        };
        firsts.push(Vec::from_iter(
            run.members.iter().zip(is_live).map(|(member, is_live)| is_live.then(|| place(member))),
        ));
    }
    let renumber = |input: usize, number: u32| {
        let (run, member) = (&inputs[input].run, inputs[input].run.member_at(number));
        firsts[input][member].map(|first| first + (number - run.members[member].first))
    };
    let runs = Vec::from_iter(inputs.iter().map(|input| input.run.run.clone()));
    let mut merge = RunMerge::new(&runs, renumber);
    let mut out = access.with(|Shared { indexes, engine, .. }| {
        engine.manifest.env.room.check_to_spare()?;
        engine.manifest.env.room.check_fits(runs.iter().map(|run| run.file().bytes()).sum())?;
        SegmentRun::create(&indexes.files, table, kept.id).map_err(indexes.failed())
    })?;
    while access.with(|shared| merge.step(&mut out, STEP_ENTRIES).map_err(shared.indexes.failed()))? {
        yield_now().await;
    }
    access.with(|Shared { indexes, .. }| {
        let has_several = inputs.iter().any(|input| input.run.has_several);
        let run = merge.finish(&mut out).map_err(indexes.failed())?;
        out.flush().map_err(indexes.failed())?;
        let run = SegmentRun::new(run, members, has_several, indexes.tick.load(Relaxed));
        if run.members.len() >= SYNCED_MEMBERS_MIN {
            run.make_durable().map_err(indexes.failed())?;
        }
        kept.edit([run], |run| inputs.iter().any(|input| Arc::ptr_eq(&input.run, run)));
        Ok(())
    })
}
