//! How soon a replica finds its way back to the stream. A storm's checks allow it far longer.

use std::time::Duration;

use freshet_decoder::{Decoder, DecoderOptions};
use freshet_log::sim::World;
use freshet_member::{Member, MemberOptions, promote};
use freshet_primary::PrimaryOptions;
use freshet_replica::ReplicaOptions;
use freshet_store::EngineKind;
use tokio::time::{sleep, timeout};

const DECODERS: [&str; 2] = ["d1", "d2"];
const PATIENCE: Duration = Duration::from_secs(60);
/// Of simulated time, and less than it takes to give up a silent upstream.
const DETOUR_MAX: Duration = Duration::from_secs(1);

fn addresses(hosts: &[&str]) -> Vec<String> {
    hosts.iter().map(|host| format!("{host}:1")).collect()
}

fn start_decoder(world: &World, host: &str) -> Decoder {
    let (env, options) = (world.machine(host).env(), DecoderOptions::new("/data".into(), "primary:1".into()));
    Decoder::start(&env, options, env.network.listen(&format!("{host}:1")).unwrap()).unwrap()
}

/// With no upstreams, it is the first primary.
async fn start_member(world: &World, host: &str, upstreams: &[&str]) -> Member {
    let (env, engine, is_founder) = (world.machine(host).env(), EngineKind::Simulated, upstreams.is_empty());
    let options = MemberOptions {
        gossip: None,
        is_founder,
        decoders: if is_founder { addresses(&DECODERS) } else { Vec::new() },
        primary: PrimaryOptions { init: is_founder, two_copies: true, engine, ..PrimaryOptions::new("/data") },
        replica: ReplicaOptions { engine, ..ReplicaOptions::new("/data".into(), addresses(upstreams)) },
    };
    let member = Member::start(&env, options, env.network.listen(&format!("{host}:1")).unwrap()).await.unwrap();
    timeout(PATIENCE, until(|| member.status().ready)).await.expect("it becomes ready");
    member
}

async fn until(holds: impl Fn() -> bool) {
    while !holds() {
        sleep(Duration::from_millis(1)).await;
    }
}

/// Waits for the replica to pass the primary's next heartbeat.
async fn hears_from(primary: &Member, replica: &Member) {
    let before = primary.status().position;
    until(|| primary.status().position > before).await;
    let position = primary.status().position;
    until(|| replica.status().position > position).await;
}

#[test]
fn replicas_that_have_come_to_follow_each_other_do_not_wait_out_the_silence() {
    for seed in 0..10 {
        World::run(seed, async |world| {
            let _decoders = DECODERS.map(|host| start_decoder(&world, host));
            let primary = start_member(&world, "primary", &[]).await;
            let r1 = start_member(&world, "r1", &["d1", "r3", "d2"]).await;
            let _followers = (start_member(&world, "r2", &["r1"]).await, start_member(&world, "r3", &["r2"]).await);
            world.reset("r1", "d1");
            timeout(DETOUR_MAX, hears_from(&primary, &r1)).await.expect("r1 leaves the loop for d2");
        });
    }
}

#[test]
fn a_promoted_replica_soon_relays_both_lanes_of_a_follower_to_a_decoder_that_is_up() {
    for seed in 0..20 {
        World::run(seed, async |world| {
            let [d1, _d2] = DECODERS.map(|host| start_decoder(&world, host));
            let _deposed = start_member(&world, "primary", &[]).await;
            let heir = start_member(&world, "r1", &["d1"]).await;
            let follower = start_member(&world, "r2", &["r1"]).await;
            promote(&world.machine("operator").env(), "r1:1", addresses(&DECODERS), drop).await.unwrap();
            timeout(PATIENCE, hears_from(&heir, &follower)).await.expect("r2 follows the new primary");
            d1.stop().await.unwrap();
            world.reset("r2", "r1");
            timeout(DETOUR_MAX, hears_from(&heir, &follower)).await.expect("r2 is relayed to d2");
        });
    }
}
