//! Nodes for stories that are told by hand. They carry only the primary's heartbeats.

use std::time::Duration;

use freshet_decoder::{Decoder, DecoderOptions};
use freshet_env::sim::World;
use freshet_log::LogOptions;
use freshet_member::{Member, MemberOptions, promote};
use freshet_primary::PrimaryOptions;
use freshet_replica::ReplicaOptions;
use freshet_store::EngineKind;
use tokio::time::{sleep, timeout};

pub const DECODERS: [&str; 2] = ["d1", "d2"];
pub const PATIENCE: Duration = Duration::from_secs(60);
/// A few minutes of heartbeats.
pub const RETAIN_BYTES: u64 = 256 << 10;
const LOG: LogOptions = LogOptions { segment_bytes: 16 << 10 };

pub fn addresses(hosts: &[&str]) -> Vec<String> {
    hosts.iter().map(|host| format!("{host}:1")).collect()
}

pub fn decoder_options() -> DecoderOptions {
    let defaults = DecoderOptions::new("/data".into(), "primary:1".into());
    DecoderOptions { retain_bytes: RETAIN_BYTES, is_cap_strict: true, log: LOG, ..defaults }
}

pub fn start_decoder(world: &World, host: &str) -> Decoder {
    let env = world.machine(host).env();
    Decoder::start(&env, decoder_options(), env.network.listen(&format!("{host}:1")).unwrap()).unwrap()
}

/// Returns once it is ready.
pub async fn start_member(world: &World, host: &str, upstreams: &[&str]) -> Member {
    let member = launch_member(world, host, upstreams).await;
    timeout(PATIENCE, until(|| member.status().ready)).await.expect("it becomes ready");
    member
}

/// With no upstreams, it is the first primary.
pub async fn launch_member(world: &World, host: &str, upstreams: &[&str]) -> Member {
    let (env, engine, is_founder) = (world.machine(host).env(), EngineKind::Simulated, upstreams.is_empty());
    let options = MemberOptions {
        gossip: None,
        is_founder,
        decoders: if is_founder { addresses(&DECODERS) } else { Vec::new() },
        primary: PrimaryOptions { init: is_founder, two_copies: true, engine, ..PrimaryOptions::new("/data") },
        replica: ReplicaOptions {
            engine,
            retain_bytes: RETAIN_BYTES,
            log: LOG,
            ..ReplicaOptions::new("/data".into(), addresses(upstreams))
        },
    };
    Member::start(&env, options, env.network.listen(&format!("{host}:1")).unwrap()).await.unwrap()
}

pub async fn promote_to_primary(world: &World, host: &str) {
    let env = world.machine("operator").env();
    timeout(PATIENCE, promote(&env, &format!("{host}:1"), addresses(&DECODERS), drop)).await.unwrap().unwrap();
}

pub fn empty(world: &World, host: &str) {
    world.machine(host).wipe();
    world.machine(host).restart();
}

pub async fn until(holds: impl Fn() -> bool) {
    while !holds() {
        sleep(Duration::from_millis(1)).await;
    }
}
