//! How soon a replica finds its way back to the stream. A fault phase's checks allow it far longer.

use std::time::Duration;

use freshet_env::sim::World;
use freshet_primary::Voter;
use freshet_replica::Replica;
use tokio::time::timeout;

use crate::nodes::{DECODERS, PATIENCE, launch_replica, start_decoder, start_primary, start_replica, until};

/// Of simulated time, and less than it takes to give up an upstream that is alive.
const DETOUR_MAX: Duration = Duration::from_secs(1);

/// Waits for the replica to pass the primary's next heartbeat.
async fn hears_from(primary: &Voter, replica: &Replica) {
    let before = primary.status().position;
    until(|| primary.status().position > before).await;
    let position = primary.status().position;
    until(|| replica.status().position > position).await;
}

#[test]
fn replicas_that_have_come_to_follow_each_other_do_not_wait_out_the_silence() {
    for seed in 0..10 {
        World::run(seed, async |world| {
            let _decoders = DECODERS.map(|host| start_decoder(&world, host, &["primary"]));
            let primary = start_primary(&world).await;
            let r1 = start_replica(&world, "r1", &["d1", "r3", "d2"]).await;
            let _followers = (start_replica(&world, "r2", &["r1"]).await, start_replica(&world, "r3", &["r2"]).await);
            world.reset("r1", "d1");
            timeout(DETOUR_MAX, hears_from(&primary, &r1)).await.expect("r1 leaves the loop for d2");
        });
    }
}

#[test]
fn a_replica_that_is_catching_up_does_not_keep_its_only_upstream_waiting_for_a_base_backup() {
    for seed in 0..5 {
        World::run(seed, async |world| {
            let _decoders = DECODERS.map(|host| start_decoder(&world, host, &["primary"]));
            let _primary = start_primary(&world).await;
            world.cap("d2", "r2", Some(2_000));
            let r2 = launch_replica(&world, "r2", &["d2", "r1"]);
            until(|| r2.status().base_backup.is_some()).await;
            let r1 = launch_replica(&world, "r1", &["r2", "d1"]);
            until(|| r2.status().totals.base_backups == 1).await;
            assert!(r1.status().database.is_none(), "r1 should be waiting for r2's base backup");

            world.machine("d2").power_cut();
            timeout(Duration::from_secs(10), until(|| r1.status().ready)).await.expect("r1 turns to d1");
            timeout(PATIENCE, until(|| r2.status().ready)).await.expect("r2 follows r1");
        });
    }
}
