//! Damage that must land on one very byte or write, and so cannot be left to a seed.

use std::path::Path;
use std::time::Duration;

use freshet_decoder::{Decoder, DecoderOptions};
use freshet_env::sim::{Machine, World};
use freshet_log::LogOptions;
use freshet_primary::{Primary, PrimaryOptions, Voter};
use freshet_replica::{Replica, ReplicaOptions};
use freshet_store::EngineKind;
use freshet_types::TableId;
use freshet_types::database::{Database, Isolation, KeyedRow, Transaction};
use tokio::time::sleep;

use crate::nodes::{launch_voter, until};

const LOG: LogOptions = LogOptions { segment_bytes: 4096 };

const SPOOLS: &str = "/data/stream/spools";

fn primary_options() -> PrimaryOptions {
    let engine = EngineKind::Simulated;
    PrimaryOptions { init: true, large_bytes: 1, log: LOG, engine, ..PrimaryOptions::new("/data") }
}

async fn start_primary(world: &World) -> (Primary, Voter) {
    let voter = launch_voter(world, "primary", primary_options());
    until(|| voter.status().ready).await;
    (voter.primary().unwrap(), voter)
}

fn start_decoder(machine: &Machine) -> Decoder {
    let (env, options) = (machine.env(), DecoderOptions::new("/data".into(), vec!["primary:1".into()]));
    Decoder::start(&env, DecoderOptions { log: LOG, ..options }, env.network.listen("decoder:1").unwrap()).unwrap()
}

fn start_replica(machine: &Machine) -> Replica {
    let (env, defaults) = (machine.env(), ReplicaOptions::new("/data".into(), vec!["decoder:1".into()]));
    let options = ReplicaOptions { log: LOG, engine: EngineKind::Simulated, ..defaults };
    Replica::start(&env, options, env.network.listen("replica:1").unwrap()).unwrap()
}

async fn insert(transaction: &mut dyn Transaction) {
    let row = KeyedRow { key: vec![1], row: vec![2; 100] };
    transaction.writer().unwrap().insert(TableId(2), &[row]).await.unwrap();
}

fn flip_bit_in_spool(machine: &Machine, extension: &str) {
    let names = machine.env().disk.list(Path::new(SPOOLS)).unwrap();
    let name = names.iter().find(|name| name.ends_with(extension)).unwrap();
    machine.flip_bit(&Path::new(SPOOLS).join(name), 5, 0);
}

#[test]
fn a_decoder_mends_a_committed_spool_whose_damage_looks_like_a_torn_tail() {
    World::run(1, async |world| {
        let ((primary, _voter), machine) = (start_primary(&world).await, world.machine("decoder"));
        let decoder = start_decoder(&machine);
        let mut transaction = primary.begin(Isolation::ReadCommitted).unwrap();
        insert(&mut *transaction).await;
        let at = transaction.commit().await.unwrap();
        until(|| decoder.status().position >= at).await;

        // No checkpoint vouches for the spool yet.
        let spooled = decoder.status().disk.spool_bytes;
        flip_bit_in_spool(&machine, ".index");
        machine.restart();
        let decoder = start_decoder(&machine);
        sleep(Duration::from_secs(5)).await;
        assert_eq!((decoder.status().disk.spool_bytes, decoder.status().totals.refills), (spooled, 0));
    });
}

#[test]
fn a_replica_goes_on_answering_while_it_fetches_a_damaged_stream_again() {
    World::run(1, async |world| {
        let ((primary, _voter), machine) = (start_primary(&world).await, world.machine("replica"));
        let (_decoder, replica) = (start_decoder(&world.machine("decoder")), start_replica(&machine));
        until(|| replica.status().ready).await;
        let mut transaction = primary.begin(Isolation::ReadCommitted).unwrap();
        let savepoint = transaction.savepoint();
        insert(&mut *transaction).await;
        until(|| replica.status().disk.spool_bytes > 0).await;

        // A cut reads the chunk that it divides.
        flip_bit_in_spool(&machine, ".0");
        transaction.rollback_to(savepoint).await.unwrap();
        let at = transaction.commit().await.unwrap();
        until(|| {
            assert!(replica.status().ready);
            replica.status().position >= at
        })
        .await;
        assert_eq!((replica.status().totals.refills, replica.status().totals.base_backups), (1, 1));
    });
}

#[test]
fn a_database_that_has_served_is_never_made_again_wherever_its_making_was_killed() {
    for seed in 0..1000 {
        World::run(seed, async |world| {
            let machine = world.machine("primary");
            machine.kill_after(1 + seed % 50);
            let (env, killed) = (machine.env(), || !machine.is_up());
            let first = Voter::start(&env, primary_options(), env.network.listen("primary:1").unwrap());
            until(|| killed() || first.as_ref().is_ok_and(|voter| voter.status().ready)).await;
            let served = start_primary(&world).await.1.status().database;
            machine.power_cut();
            assert!(served.is_some() && start_primary(&world).await.1.status().database == served);
        });
    }
}
