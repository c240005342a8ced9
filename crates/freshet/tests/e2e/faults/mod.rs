//! The fault suite: real processes are broken under load while `freshet_audit` records what their
//! clients see, and that record is then held to every promise.
//!
//! Each test runs a shuffled schedule of faults, two at a time. `FAULT_SCHEDULES` runs more than one, and
//! `FAULT_SEED` shuffles them otherwise. The seed fixes the faults and the statements, but not their timing.

mod cluster;
pub mod link;

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use cluster::{Cluster, Copies, DECODERS, Fault, PRIMARY, REPLICAS};
use freshet_audit::{Options, Recorder, check};
use link::State;
use rand::prelude::*;
use tokio::time::sleep;

use crate::harness::{Budgets, DEADLINE, wait_for};
use crate::security::Secrets;

const NODES: Range<usize> = PRIMARY.start..REPLICAS.end;

/// Faults that strike together, each at another node.
type Round = Vec<(Fault, usize)>;

/// Each fault, and the nodes of which it strikes one.
const FAULTS: [(Fault, Range<usize>); 22] = [
    (Fault::Kill, PRIMARY),
    (Fault::Kill, PRIMARY),
    (Fault::Kill, DECODERS),
    (Fault::Kill, DECODERS),
    (Fault::Kill, REPLICAS),
    (Fault::Kill, REPLICAS),
    (Fault::Terminate, NODES),
    (Fault::Pause, PRIMARY),
    (Fault::Pause, DECODERS),
    (Fault::Pause, REPLICAS),
    (Fault::Wipe, DECODERS),
    (Fault::Wipe, REPLICAS),
    (Fault::Wipe, REPLICAS),
    (Fault::Restore, DECODERS),
    (Fault::Restore, REPLICAS),
    (Fault::Restore, REPLICAS),
    (Fault::FirstLink(State::Cut), DECODERS),
    (Fault::FirstLink(State::CutDownwards), REPLICAS),
    (Fault::FirstLink(State::CutUpwards), REPLICAS),
    (Fault::FirstLink(State::Reset), REPLICAS),
    (Fault::AllLinks(State::Reset), DECODERS),
    (Fault::AllLinks(State::Cut), REPLICAS),
];

/// Followers give an upstream up after 1.5 s of silence, so some faults end before that and some after.
const FAULT_MILLISECONDS: Range<u64> = 0..2500;
const RESPITE_MILLISECONDS: Range<u64> = 0..1500;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_promises_hold_with_ordinary_budgets() {
    run("ordinary", Cluster::start(Budgets::default(), &[], Copies::One).await, 4000, schedule).await;
}

/// Nearly every statement of a job is several chunks, and a follower that was away has to start anew.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_promises_hold_with_tiny_budgets() {
    run("tiny", Cluster::start(Budgets::TINY, &["--retain", "1MB"], Copies::One).await, 1000, schedule).await;
}

/// The primary's disk is lost too, though never together with a decoder's.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_promises_hold_with_two_copies() {
    run("two-copies", Cluster::start(Budgets::TINY, &[], Copies::Two).await, 2000, schedule).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_promises_hold_over_tls() {
    let secrets = Secrets::new();
    let mut cluster = Cluster::start(Budgets::default(), &["--credentials", secrets.dir()], Copies::Two).await;
    cluster.secrets = Some(secrets);
    run("tls", cluster, 3000, schedule).await;
}

/// The primary is deposed while it is well, paused, dead and without its disk, and each time comes back.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_promises_hold_through_promotions() {
    run("promotions", Cluster::start(Budgets::TINY, &[], Copies::Two).await, 1500, schedule_with_promotions).await;
}

async fn run(name: &str, mut cluster: Cluster, job_rows: i64, schedule: fn(&mut StdRng, Copies) -> Vec<Round>) {
    let setting = |name| std::env::var(name).map_or(1, |value| value.parse().expect("a number"));
    let (seed, schedules) = (setting("FAULT_SEED"), setting("FAULT_SCHEDULES"));
    let (urls, timeout, patience) = (cluster.urls(), DEADLINE, DEADLINE);
    cluster.back_up().await;
    let options = Options { urls, seed, small_writers: 4, job_writers: 2, job_rows, timeout, patience };
    let recorder = Recorder::start(options).await.unwrap();

    let mut dice = StdRng::seed_from_u64(seed + job_rows as u64);
    for round in (0..schedules).flat_map(|_| schedule(&mut dice, cluster.copies)).collect::<Vec<_>>() {
        let takes_primarys_disk =
            matches!(round[..], [(Fault::Wipe | Fault::Restore, node)] if PRIMARY.contains(&node));
        let promotes = matches!(round[..], [.., (Fault::Promote, _)]);
        if takes_primarys_disk || promotes {
            cluster.until_copied().await;
        }
        sleep(Duration::from_millis(dice.random_range(RESPITE_MILLISECONDS))).await;
        for (fault, node) in round {
            cluster.inflict(fault, cluster.in_place_of(node), &recorder).await;
        }
        sleep(Duration::from_millis(dice.random_range(FAULT_MILLISECONDS))).await;
        cluster.mend(&recorder);
        if takes_primarys_disk {
            cluster.renew_promotion().await;
        }
        // Otherwise the next faults may strike in the middle of recovery.
        if dice.random() || takes_primarys_disk || promotes {
            cluster.until_ready().await;
        }
    }
    wait_for("enough to have happened", async || recorder.tally().is_enough().then_some(())).await;
    NODES.for_each(|node| cluster.weigh(node, &recorder));

    let history = recorder.finish().await;
    let verdict = check(&history);
    println!("{verdict}");
    if !verdict.passes() {
        let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("history-{name}-{seed}.jsonl"));
        history.save(&path).unwrap();
        panic!("with seed {seed}, a promise was broken; the record is in {}", path.display());
    }
}

/// One of the rounds kills every node.
fn schedule(dice: &mut StdRng, copies: Copies) -> Vec<Round> {
    let (mut faults, mut rounds) = (FAULTS, Vec::<Round>::new());
    faults.shuffle(dice);
    for (fault, nodes) in faults {
        let node = dice.random_range(nodes);
        match rounds.last_mut() {
            Some(round) if matches!(round[..], [(_, other)] if other != node) => round.push((fault, node)),
            _ => rounds.push(vec![(fault, node)]),
        }
    }
    rounds.insert(dice.random_range(1..rounds.len()), NODES.map(|node| (Fault::Kill, node)).collect());
    if copies == Copies::Two {
        for fault in [Fault::Wipe, Fault::Restore] {
            rounds.insert(dice.random_range(1..rounds.len()), vec![(fault, PRIMARY.start)]);
        }
    }
    rounds
}

fn schedule_with_promotions(dice: &mut StdRng, copies: Copies) -> Vec<Round> {
    let mut rounds = schedule(dice, copies);
    for cause in [None, Some(Fault::Pause), Some(Fault::Kill), Some(Fault::Wipe)] {
        let mut round = Round::from_iter(cause.map(|fault| (fault, PRIMARY.start)));
        round.push((Fault::Promote, dice.random_range(REPLICAS)));
        rounds.insert(dice.random_range(0..rounds.len()), round);
    }
    rounds
}
