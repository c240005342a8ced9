//! A few hundred whole clusters. `make simulate` runs many more.

use std::num::NonZero;

use freshet_sim::{Batch, Event, Plan, simulate, simulate_many};

fn run(seeds: u64, plan: impl Fn(u64) -> Plan + Sync) -> Batch {
    let threads = std::thread::available_parallelism().map_or(1, NonZero::get).min(8);
    let batch = simulate_many(0..seeds, threads, 1, plan);
    if let Some((seed, violation)) = batch.failures.first() {
        panic!("seed {seed}: {violation}");
    }
    batch
}

#[test]
fn without_faults_every_promise_holds() {
    let batch = run(100, |seed| Plan { blows: Vec::new(), ..Plan::draw(seed) });
    assert!(batch.coverage.count(Event::CutIntoSealedChunks) > 0);
}

#[test]
fn one_seed_gives_one_run() {
    let runs = || (0..10).map(|seed| simulate(Plan::draw(seed))).collect::<Vec<_>>();
    let (here, elsewhere) = (runs(), std::thread::spawn(runs).join().unwrap());
    assert_eq!(here, elsewhere);
    assert!(here.windows(2).all(|pair| pair[0] != pair[1]));
}
