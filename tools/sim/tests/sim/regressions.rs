//! The bugs that the simulator has found. Any change to the code gives a seed a different run, so
//! each is pinned by its circumstances instead, and told with several seeds. The seeds that failed are run too.

use std::time::Duration;

use freshet_sim::{Event, FaultKind, Plan, Retention, ScriptedFault};

use crate::run;

const DECODER: (&str, &[&str]) = ("d1", &["primary"]);
/// Each of the two replicas can feed the other, and only the first can reach the decoder.
const CYCLE: [(&str, &[&str]); 3] = [DECODER, ("r1", &["r2", "d1"]), ("r2", &["r1"])];

/// Every seed that has failed, for whatever reason. The journal says what each showed.
const ONCE_FAILED: &[u64] = &[
    370, 392, 478, 683, 958, 961, 1185, 1503, 1650, 2633, 3586, 4120, 6972, 7766, 10826, 17510, 18032, 18980, 19261,
    30739, 31071, 31236, 34425, 35466, 35779, 38198, 39949, 42531, 43674, 44304, 54230, 54825, 56207, 56292, 57898,
    3_401_894, 3_604_205, 3_707_954, 3_810_481, 3_912_100, 4_113_322, 4_307_677, 4_405_279, 4_414_417, 4_505_978,
    4_510_039, 4_610_408, 4_613_457, 4_703_227, 4_911_215, 4_911_523, 4_915_167, 4_916_268, 5_309_572, 5_316_638,
    5_410_898, 5_416_519, 5_506_552, 5_709_555, 5_801_322, 5_912_820, 7_060_294, 7_121_304, 8_206_891, 9_727_763,
    9_728_526, 10_004_647, 11_052_180, 13_022_522, 13_100_050, 13_145_090, 31_006_185,
];

#[test]
fn every_seed_that_has_ever_failed_passes() {
    run(ONCE_FAILED.len() as u64, |index| Plan::draw(ONCE_FAILED[index as usize]));
}

#[test]
fn so_does_every_reckless_one() {
    const SEEDS: &[u64] = &[4, 21, 122, 175, 1824, 1972, 9_000_700, 9_002_357];
    run(SEEDS.len() as u64, |index| Plan::reckless(SEEDS[index as usize]));
}

fn scripted(at_seconds: u64, fault: FaultKind, host: &'static str, lasts_seconds: u64) -> ScriptedFault {
    ScriptedFault { at: Duration::from_secs(at_seconds), fault, host, lasts: Duration::from_secs(lasts_seconds) }
}

#[test]
fn a_replica_waits_for_a_restarting_upstream_though_another_says_it_is_too_far_behind() {
    run(5, |seed| {
        let mut plan = Plan::shaped(seed, &[DECODER, ("r1", &["d1", "r2"]), ("r2", &["d1"])]);
        plan.node("r2").joins_at = Duration::from_secs(3);
        Plan { script: vec![scripted(2, FaultKind::Kill, "r1", 4), scripted(5, FaultKind::Kill, "d1", 5)], ..plan }
    });
}

#[test]
fn a_replica_that_is_too_far_behind_takes_no_base_backup_from_its_own_stale_follower() {
    let batch = run(5, |seed| {
        let mut plan = Plan::shaped(seed, &CYCLE);
        plan.node("d1").retain_bytes = 8 << 10;
        Plan { retention: Retention::Tight, script: vec![scripted(3, FaultKind::Kill, "r1", 8)], ..plan }
    });
    assert!(batch.coverage.count(Event::LaterBaseBackup) > 0);
}

#[test]
fn a_replica_with_a_full_backlog_leaves_an_upstream_that_lacks_the_rows_it_waits_for() {
    run(5, |seed| {
        let mut plan = Plan::shaped(seed, &CYCLE);
        // The decoder has room for the commits that r1 misses, but for no finished spool.
        (plan.node("primary").retain_bytes, plan.node("d1").retain_bytes) = (1 << 20, 120 << 10);
        (plan.node("r1").retain_bytes, plan.node("r1").memory_bytes) = (8 << 10, 2 << 10);
        let (script, think) = (vec![scripted(3, FaultKind::Kill, "r1", 3)], Duration::from_millis(100));
        Plan { retention: Retention::Tight, script, think, clients: 4, large_bytes: 300, ..plan }
    });
}

#[test]
fn a_decoder_halts_with_the_failed_sync_and_not_with_its_echo() {
    run(60, |seed| {
        let script = (0..40).map(|second| scripted(second, FaultKind::FailedSync, "d1", 0)).collect();
        Plan { script, fault_phase: Duration::from_secs(40), clients: 1, ..Plan::shaped(seed, &[DECODER]) }
    });
}
