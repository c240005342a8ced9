//! A whole cluster from one seed: the real voters, decoders and replicas, on simulated machines.
//!
//! ```text
//!   seed ─→ plan ─→ faults: clients write, readers read, faults strike
//!                   heal:   every replica must catch up
//!                   calm:   commits must be prompt
//!                   rest:   all must be equal, and nothing left behind
//! ```
//!
//! The reference is a [history](history) of what clients sent and got back. It never looks into a log or
//! a store to learn what should be true. Each promise has a file in [`checks`].
//!
//! A run uses one thread and no real time, so the same seed and the same code give the same run.

mod checks;
mod client;
mod cluster;
mod coverage;
mod fault;
mod history;
mod hosts;
mod nemesis;
mod node;
mod operator;
mod plan;
mod process;
mod reader;
mod reckless;
mod scene;
mod state;
mod statements;
mod story;
mod watcher;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

pub use checks::Violation;
pub use coverage::{Coverage, Event};
pub use fault::{FaultKind, ScriptedFault};
use freshet_env::sim::World;
use parking_lot::Mutex;
pub use plan::{NodePlan, Plan, Retention};

const SEEDS_PER_PROGRESS_LINE: u64 = 1000;

/// A run in which every promise held.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub coverage: Coverage,
    /// Of every commit and every answer, and when each came.
    pub digest: u64,
}

pub fn simulate(plan: Plan) -> Result<Outcome, Violation> {
    let run = AssertUnwindSafe(|| World::run(plan.seed, async |world| story::tell(world, plan).await));
    catch_unwind(run).unwrap_or_else(|panic| Err(checks::halts::panicked(&*panic)))
}

#[derive(Debug, Default)]
pub struct Batch {
    pub passed: u64,
    /// Of the runs that passed.
    pub coverage: Coverage,
    /// In order of seed.
    pub failures: Vec<(u64, Violation)>,
    /// In real time, with its seed.
    pub slowest: (Duration, u64),
}

/// Runs the plan of each seed. No run is begun once `failures_max` have failed.
pub fn simulate_many(
    seeds: Range<u64>,
    threads: usize,
    failures_max: usize,
    plan: impl Fn(u64) -> Plan + Sync,
) -> Batch {
    let (next, batch) = (AtomicU64::new(seeds.start), Mutex::new(Batch::default()));
    let work = || {
        while batch.lock().failures.len() < failures_max {
            let seed = next.fetch_add(1, Relaxed);
            if seed >= seeds.end {
                return;
            }
            let began = Instant::now();
            let (outcome, took, mut batch) = (simulate(plan(seed)), began.elapsed(), batch.lock());
            match outcome {
                Ok(outcome) => {
                    batch.passed += 1;
                    batch.coverage.merge(&outcome.coverage);
                }
                Err(violation) => {
                    // At once, since a later run may hang and end the process.
                    eprintln!("seed {seed} has failed: {violation}");
                    batch.failures.push((seed, violation));
                }
            }
            batch.slowest = batch.slowest.max((took, seed));
            if (seed + 1 - seeds.start).is_multiple_of(SEEDS_PER_PROGRESS_LINE) {
                eprintln!("{} passed so far", batch.passed);
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut batch = batch.into_inner();
    batch.failures.sort_by_key(|&(seed, _)| seed);
    batch
}
