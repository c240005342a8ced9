//! Nodes for stories that are told by hand.

use std::time::Duration;

use freshet_decoder::{Decoder, DecoderOptions};
use freshet_env::sim::World;
use freshet_env::{Env, Listener};
use freshet_log::LogOptions;
use freshet_primary::{PrimaryOptions, Voter};
use freshet_replica::{Replica, ReplicaOptions};
use freshet_store::EngineKind;
use freshet_types::database::{Database, Isolation, KeyedRow, Transaction};
use freshet_types::{KeyRange, Lsn, SqlResult, TableId};
use tokio::time::{sleep, timeout};

pub const DECODERS: [&str; 2] = ["d1", "d2"];
pub const PATIENCE: Duration = Duration::from_secs(60);
/// A few minutes of heartbeats.
pub const RETAIN_BYTES: u64 = 256 << 10;
const LOG: LogOptions = LogOptions { segment_bytes: 16 << 10 };
pub const TABLE: TableId = TableId(0x1000);

pub fn addresses(hosts: &[&str]) -> Vec<String> {
    hosts.iter().map(|host| format!("{host}:1")).collect()
}

/// Ends whatever ran on the host.
pub fn boot(world: &World, host: &str) -> (Env, Box<dyn Listener>) {
    world.machine(host).restart();
    let env = world.machine(host).env();
    let peers = env.network.listen(&format!("{host}:1")).unwrap();
    (env, peers)
}

pub fn voter_options(voters: &[&str]) -> PrimaryOptions {
    let (voters, engine) = (addresses(voters), EngineKind::Simulated);
    PrimaryOptions { init: true, voters, engine, large_bytes: 1 << 10, log: LOG, ..PrimaryOptions::new("/data") }
}

pub fn launch_voter(world: &World, host: &str, options: PrimaryOptions) -> Voter {
    let (env, peers) = boot(world, host);
    Voter::start(&env, options, peers).unwrap()
}

/// The only voter, on the host `primary`. Returns once it is ready.
pub async fn start_primary(world: &World) -> Voter {
    let voter = launch_voter(world, "primary", voter_options(&[]));
    eventually("the primary is ready", || voter.status().ready).await;
    voter
}

pub fn start_decoder(world: &World, host: &str, sources: &[&str]) -> Decoder {
    let ((env, peers), defaults) = (boot(world, host), DecoderOptions::new("/data".into(), addresses(sources)));
    Decoder::start(&env, DecoderOptions { retain_bytes: Some(RETAIN_BYTES), log: LOG, ..defaults }, peers).unwrap()
}

pub fn replica_options(upstreams: &[&str]) -> ReplicaOptions {
    let defaults = ReplicaOptions::new("/data".into(), addresses(upstreams));
    ReplicaOptions { engine: EngineKind::Simulated, retain_bytes: Some(RETAIN_BYTES), log: LOG, ..defaults }
}

pub fn launch_replica(world: &World, host: &str, upstreams: &[&str]) -> Replica {
    let (env, peers) = boot(world, host);
    Replica::start(&env, replica_options(upstreams), peers).unwrap()
}

/// Returns once it is ready.
pub async fn start_replica(world: &World, host: &str, upstreams: &[&str]) -> Replica {
    let replica = launch_replica(world, host, upstreams);
    eventually("the replica is ready", || replica.status().ready).await;
    replica
}

/// The rows do not compress.
pub async fn insert(
    world: &World,
    transaction: &mut dyn Transaction,
    keys: impl Iterator<Item = u16>,
) -> SqlResult<()> {
    let row =
        |key: u16| KeyedRow { key: key.to_be_bytes().into(), row: (0..200).map(|_| world.random(256) as u8).collect() };
    transaction.writer()?.insert(TABLE, &keys.map(row).collect::<Vec<_>>()).await.map(drop)
}

/// One small transaction. Returns once it is acknowledged.
pub async fn commit(world: &World, voter: &Voter, key: u16) -> SqlResult<Lsn> {
    let database = voter.sessions().open()?;
    let mut transaction = database.begin(Isolation::ReadCommitted)?;
    insert(world, &mut *transaction, key..=key).await?;
    let at = transaction.commit().await?;
    database.durable(at).await.map(|()| at)
}

pub async fn keys(database: &dyn Database) -> SqlResult<Vec<u16>> {
    let view = database.begin(Isolation::ReadCommitted)?.view(Lsn::ZERO).await?;
    let mut scan = view.scan(TABLE, &KeyRange::default())?;
    Ok(std::iter::from_fn(|| scan.next().unwrap().map(|(key, _)| u16::from_be_bytes([key[0], key[1]]))).collect())
}

/// Waits until the replica shows exactly these keys.
pub async fn shows(replica: &Replica, expected: &[u16]) {
    let waiting = async {
        while keys(&*replica.database()).await.as_deref() != Ok(expected) {
            sleep(Duration::from_millis(10)).await;
        }
    };
    if timeout(PATIENCE, waiting).await.is_err() {
        panic!("it shows {:?}, and not {expected:?}: {:?}", keys(&*replica.database()).await, replica.status().cause);
    }
}

pub async fn until(holds: impl Fn() -> bool) {
    while !holds() {
        sleep(Duration::from_millis(2)).await;
    }
}

pub async fn eventually(what: &str, holds: impl Fn() -> bool) {
    timeout(PATIENCE, until(holds)).await.expect(what);
}

pub async fn never(what: &str, holds: impl Fn() -> bool) {
    assert!(timeout(Duration::from_secs(20), until(holds)).await.is_err(), "{what}");
}
