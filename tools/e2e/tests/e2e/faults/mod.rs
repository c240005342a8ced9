//! The fault suite: real processes are broken under load while `freshet_audit` records what their
//! clients see, and that record is then held to every promise.
//!
//! Each test runs a shuffled schedule of faults, two at a time. `FAULT_SCHEDULES` runs more than one, and
//! `FAULT_SEED` shuffles them otherwise. The seed fixes the faults and the statements, but not their timing.

mod cluster;

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use cluster::{Cluster, DECODERS, FOLLOWERS, Fault, PRIMARY, REPLICAS};
use freshet_audit::{Options, Recorder, check};
use rand::prelude::*;
use tokio::time::sleep;

use crate::harness::link::State;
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

const LEADER: usize = PRIMARY.start;
const FOLLOWER: usize = FOLLOWERS.start;
const OTHER_FOLLOWER: usize = FOLLOWERS.start + 1;

/// With three voters, these come on top.
const ROUNDS_OF_VOTERS: [&[(Fault, usize)]; 8] = [
    &[(Fault::Wipe, LEADER)],
    &[(Fault::Restore, LEADER)],
    &[(Fault::Damage, LEADER), (Fault::AllLinks(State::Cut), DECODERS.start)],
    &[(Fault::Isolate, LEADER), (Fault::Kill, FOLLOWER)],
    &[(Fault::VoterLink(State::CutDownwards), FOLLOWER), (Fault::VoterLink(State::Reset), OTHER_FOLLOWER)],
    &[(Fault::VoterLink(State::Cut), LEADER)],
    // Two voters have the latest commits. One goes down, and the other comes back without them.
    &[
        (Fault::Isolate, OTHER_FOLLOWER),
        (Fault::UntilWritesReturn, LEADER),
        (Fault::Kill, LEADER),
        (Fault::Wipe, FOLLOWER),
    ],
    &[
        (Fault::Pause, OTHER_FOLLOWER),
        (Fault::UntilWritesReturn, LEADER),
        (Fault::Kill, FOLLOWER),
        (Fault::Restore, LEADER),
    ],
];

/// Followers give an upstream up after 1.5 s of silence, so some faults end before that and some after.
const FAULT_MILLISECONDS: Range<u64> = 0..2500;
/// Only this takes a writer away from a leader that is paused.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RESPITE_MILLISECONDS: Range<u64> = 0..1500;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_promises_hold_with_ordinary_budgets() {
    run("ordinary", Cluster::start(Budgets::default(), &[], 1).await, 4000, schedule).await;
}

/// Nearly every statement of a job is several chunks, and a follower that was away has to start anew.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_promises_hold_with_tiny_budgets() {
    run("tiny", Cluster::start(Budgets::TINY, &["--retain", "1MB"], 1).await, 1000, schedule).await;
}

/// Voters are struck too, and lose their disks, one at a time.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_promises_hold_with_three_voters() {
    run("three-voters", Cluster::start(Budgets::TINY, &[], 3).await, 2000, schedule).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_promises_hold_over_tls() {
    let secrets = Secrets::new();
    let mut cluster = Cluster::start(Budgets::default(), &["--credentials", secrets.dir()], 3).await;
    cluster.secrets = Some(secrets);
    run("tls", cluster, 3000, schedule).await;
}

/// The leader is replaced while it is well, paused, cut off, dead, without its disk and out of the group, and each time comes back.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_promises_hold_through_failovers() {
    run("failovers", Cluster::start(Budgets::TINY, &["--retain", "1MB"], 3).await, 1500, schedule_with_failovers).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_promises_hold_with_row_locks_subqueries_and_repeatable_read() {
    run_load("locking", Cluster::start(Budgets::TINY, &[], 3).await, 1200, true, schedule_with_failovers).await;
}

type Schedule = fn(&mut StdRng, bool) -> Vec<Round>;

async fn run(name: &str, cluster: Cluster, job_rows: i64, schedule: Schedule) {
    run_load(name, cluster, job_rows, false, schedule).await;
}

async fn run_load(name: &str, mut cluster: Cluster, job_rows: i64, is_locking: bool, schedule: Schedule) {
    let setting = |name| std::env::var(name).map_or(1, |value| value.parse().expect("a number"));
    let (seed, schedules) = (setting("FAULT_SEED"), setting("FAULT_SCHEDULES"));
    let timeout = if cluster.has_followers() { CALL_TIMEOUT } else { DEADLINE };
    let (urls, patience) = (cluster.urls(), DEADLINE);
    cluster.back_up().await;
    let options = Options { urls, seed, small_writers: 4, job_writers: 2, job_rows, is_locking, timeout, patience };
    let recorder = Recorder::start(options).await.unwrap();

    let mut dice = StdRng::seed_from_u64(seed + job_rows as u64);
    for round in (0..schedules).flat_map(|_| schedule(&mut dice, cluster.has_followers())).collect::<Vec<_>>() {
        // A voter's disk is lost only while the other two hold everything, and writes go on only if both are well.
        let needs_health = |&(fault, node): &(Fault, usize)| {
            let is_voter = PRIMARY.contains(&node) || FOLLOWERS.contains(&node);
            is_voter && matches!(fault, Fault::Wipe | Fault::Restore | Fault::Damage | Fault::Replace)
                || matches!(fault, Fault::Lead | Fault::UntilWritesReturn)
        };
        let needs_health = round.iter().any(needs_health);
        if needs_health {
            cluster.until_ready().await;
        }
        sleep(Duration::from_millis(dice.random_range(RESPITE_MILLISECONDS))).await;
        cluster.look_for_leader().await;
        for (fault, node) in round {
            match fault {
                Fault::UntilWritesReturn => until_more_commits(&recorder).await,
                _ => cluster.inflict(fault, cluster.in_place_of(node), &recorder).await,
            }
        }
        sleep(Duration::from_millis(dice.random_range(FAULT_MILLISECONDS))).await;
        cluster.mend(&recorder).await;
        // Otherwise the next faults may strike in the middle of recovery.
        if dice.random() || needs_health {
            cluster.until_ready().await;
        }
    }
    wait_for("enough to have happened", async || recorder.tally().is_enough().then_some(())).await;
    if is_locking {
        wait_for("commits under REPEATABLE READ", async || (recorder.tally().repeatable_reads >= 20).then_some(()))
            .await;
    }
    cluster.until_replicas_have_sealed_and_folded().await;
    cluster.nodes().for_each(|node| cluster.weigh(node, &recorder));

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
fn schedule(dice: &mut StdRng, has_followers: bool) -> Vec<Round> {
    let (mut faults, mut rounds) = (FAULTS, Vec::<Round>::new());
    faults.shuffle(dice);
    for (fault, nodes) in faults {
        let node = dice.random_range(nodes);
        match rounds.last_mut() {
            Some(round) if matches!(round[..], [(_, other)] if other != node) => round.push((fault, node)),
            _ => rounds.push(vec![(fault, node)]),
        }
    }
    let everyone = NODES.chain(FOLLOWERS.filter(|_| has_followers));
    rounds.insert(dice.random_range(1..rounds.len()), everyone.map(|node| (Fault::Kill, node)).collect());
    for round in ROUNDS_OF_VOTERS.iter().filter(|_| has_followers) {
        rounds.insert(dice.random_range(1..rounds.len()), round.to_vec());
    }
    rounds
}

fn schedule_with_failovers(dice: &mut StdRng, has_followers: bool) -> Vec<Round> {
    let mut rounds = schedule(dice, has_followers);
    let causes = [Fault::Pause, Fault::Isolate, Fault::Kill, Fault::Wipe, Fault::Replace].map(|fault| (fault, LEADER));
    for cause in causes.into_iter().chain([(Fault::Lead, FOLLOWER)]) {
        rounds.insert(dice.random_range(0..rounds.len()), vec![cause, (Fault::UntilWritesReturn, LEADER)]);
    }
    rounds
}

async fn until_more_commits(recorder: &Recorder) {
    let before = recorder.tally().commits;
    wait_for("writes to return", async || (recorder.tally().commits > before + 20).then_some(())).await;
}
