//! The simulator's runs, and stories that no seed is likely to tell.

mod base_backups;
mod damage;
mod detours;
mod failover;
mod forks;
mod group;
mod lost_disks;
mod members;
mod nodes;
mod old_disks;
mod old_groups;
mod regions;
mod regressions;
mod restarts;
mod restore;
mod resuming;
mod seeds;
mod synced_commits;
mod verify;

use std::num::NonZero;

use freshet_sim::{Batch, Plan, simulate_many};

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get).min(8)
}

fn run(seeds: u64, plan: impl Fn(u64) -> Plan + Sync) -> Batch {
    let batch = simulate_many(0..seeds, threads(), 1, plan);
    if let Some((seed, violation)) = batch.failures.first() {
        panic!("seed {seed}: {violation}");
    }
    batch
}
