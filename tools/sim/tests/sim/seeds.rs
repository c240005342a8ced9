//! A few hundred whole clusters. `make simulate` runs many more.

use freshet_sim::{Event, FaultKind, Plan, simulate};

use crate::run;

#[test]
fn without_faults_every_promise_holds() {
    let batch = run(100, |seed| Plan { faults: Vec::new(), ..Plan::draw(seed) });
    assert!(batch.coverage.count(Event::CutIntoSealedChunks) > 0);
}

#[test]
fn disks_that_fill_again_and_again_halt_nobody_and_lose_nothing() {
    let faults =
        [FaultKind::FullDisk, FaultKind::FullDisk, FaultKind::FullDisk, FaultKind::PowerCutAtWrite, FaultKind::Stop];
    let batch = run(100, |seed| Plan { faults: faults.into(), ..Plan::draw(seed) });
    assert!(batch.coverage.count(Event::WriteOnFullDisk) > 0);
}

#[test]
fn one_seed_gives_one_run() {
    let runs = || (0..10).map(|seed| simulate(Plan::draw(seed))).collect::<Vec<_>>();
    let (here, elsewhere) = (runs(), std::thread::spawn(runs).join().unwrap());
    assert_eq!(here, elsewhere);
    assert!(here.windows(2).all(|pair| pair[0] != pair[1]));
}

#[test]
fn under_faults_every_promise_holds_and_every_situation_arises() {
    let batch = run(800, Plan::draw);
    let missed: Vec<_> = Event::ALL.iter().filter(|&&event| batch.coverage.count(event) < 5).collect();
    assert!(missed.is_empty(), "too few runs reached {missed:?}:\n{}", batch.coverage);
}

#[test]
fn so_they_do_under_a_reckless_operator() {
    let batch = run(200, Plan::reckless);
    let missed: Vec<_> = Event::RECKLESS.iter().filter(|&&event| batch.coverage.count(event) == 0).collect();
    assert!(missed.is_empty(), "no run reached {missed:?}:\n{}", batch.coverage);
}
