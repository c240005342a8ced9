//! A second copy that is long in coming. No fault phase lasts long enough for the primary to run this far ahead.

use std::path::Path;
use std::time::Duration;

use freshet_decoder::{Decoder, DecoderOptions};
use freshet_env::sim::World;
use freshet_log::LogOptions;
use freshet_member::{Member, MemberOptions};
use freshet_net::peer;
use freshet_net::peer::{Message, Request};
use freshet_primary::PrimaryOptions;
use freshet_replica::ReplicaOptions;
use freshet_store::EngineKind;
use freshet_types::database::{Isolation, KeyedRow};
use freshet_types::{Lsn, Record, TableId};
use tokio::time::{sleep, timeout};

const LOG: LogOptions = LogOptions { segment_bytes: 4096 };
const RESERVE_BYTES: u64 = 100 << 20;
const PATIENCE: Duration = Duration::from_secs(60);

async fn start_member(world: &World, host: &str) -> Member {
    let (env, engine, decoders) = (world.machine(host).env(), EngineKind::Simulated, vec!["decoder:1".to_owned()]);
    let primary = PrimaryOptions { init: true, two_copies: true, log: LOG, engine, ..PrimaryOptions::new("/data") };
    let options = MemberOptions {
        is_founder: host == "primary",
        primary: PrimaryOptions { retain_bytes: 16 << 10, large_bytes: 1 << 10, ..primary },
        replica: ReplicaOptions { engine, ..ReplicaOptions::new("/data".into(), decoders.clone()) },
        decoders,
        gossip: None,
    };
    Member::start(&env, options, env.network.listen(&format!("{host}:1")).unwrap()).await.unwrap()
}

async fn start_primary(world: &World) -> Member {
    let member = start_member(world, "primary").await;
    until("the primary is ready", || member.status().ready).await;
    member
}

async fn until(what: &str, holds: impl Fn() -> bool) {
    let waiting = async {
        while !holds() {
            sleep(Duration::from_millis(1)).await;
        }
    };
    timeout(PATIENCE, waiting).await.expect(what);
}

fn start_decoder(world: &World) -> Decoder {
    let (env, options) = (world.machine("decoder").env(), DecoderOptions::new("/data".into(), "primary:1".into()));
    let env = env.with_reserve(Path::new("/"), Some(RESERVE_BYTES)).unwrap();
    Decoder::start(&env, DecoderOptions { log: LOG, ..options }, env.network.listen("decoder:1").unwrap()).unwrap()
}

/// Each is a group of its own, and none is waited for. Returns the last.
async fn commit_many(primary: &Member, count: u16) -> Lsn {
    let mut last = Lsn::ZERO;
    for number in 0..count {
        let mut transaction = primary.database().begin(Isolation::ReadCommitted).unwrap();
        let row = KeyedRow { key: number.to_be_bytes().into(), row: vec![2; 100] };
        transaction.writer().unwrap().insert(TableId(2), &[row]).await.unwrap();
        last = transaction.commit().await.unwrap();
        sleep(Duration::from_millis(1)).await;
    }
    last
}

#[test]
fn commits_go_on_though_a_decoder_has_all_of_a_stalled_log_and_its_confirmations_were_lost() {
    World::run(1, async |world| {
        let (_decoder, primary) = (start_decoder(&world), start_primary(&world).await);
        world.cut_one_way("decoder", "primary");
        let last = commit_many(&primary, 3000).await;
        world.reset("decoder", "primary");
        world.heal_all();
        timeout(PATIENCE, primary.database().durable(last)).await.expect("the commits become durable").unwrap();
    });
}

#[test]
fn a_primary_that_restarts_keeps_the_log_that_no_decoder_has() {
    for seed in 0..20 {
        World::run(seed, async |world| {
            let (decoder, primary) = (start_decoder(&world), start_primary(&world).await);
            world.cut("decoder", "primary");
            let last = commit_many(&primary, 500).await;
            world.machine("primary").restart();
            world.reset("decoder", "primary");
            world.heal_all();
            let _primary = start_primary(&world).await;
            assert!(decoder.status().position >= last);
            assert_eq!(decoder.status().totals.refills, 0, "the decoder gave up the second copy");
        });
    }
}

/// Where an empty decoder would begin its copy.
async fn first_start(world: &World) -> Lsn {
    let env = world.machine("newcomer").env();
    let (mut link, _) = peer::dial(&env, "primary:1", None, Request::Wal(None)).await.unwrap();
    loop {
        let Message::Frame(frame) = link.receiver.receive(PATIENCE).await.unwrap() else { continue };
        for located in frame.records().unwrap() {
            match located.record {
                Record::Running { .. } => return located.end(),
                Record::Epoch { after } => return after,
                _ => {}
            }
        }
    }
}

#[test]
fn an_empty_decoder_starts_before_every_commit_that_is_waiting_for_a_copy() {
    for seed in 0..10 {
        World::run(seed, async |world| {
            let (_decoder, primary) = (start_decoder(&world), start_primary(&world).await);
            commit_many(&primary, 200 + 150 * seed as u16).await;
            world.cut("decoder", "primary");
            commit_many(&primary, 500).await;
            let (start, durable) = (first_start(&world).await, primary.status().position);
            assert!(start <= durable, "it would confirm {durable} to {start}, and hold none of that");
        });
    }
}

#[test]
fn status_says_when_commits_are_waiting_for_a_copy() {
    World::run(1, async |world| {
        let (_decoder, primary) = (start_decoder(&world), start_primary(&world).await);
        world.machine("decoder").set_disk_capacity(Some(RESERVE_BYTES / 2));
        let last = commit_many(&primary, 100).await;
        sleep(Duration::from_secs(5)).await;
        assert!(primary.status().position < last);
        assert!(primary.status().cause.is_some_and(|cause| cause.contains("waiting for a decoder's copy")));

        world.machine("decoder").set_disk_capacity(None);
        timeout(PATIENCE, primary.database().durable(last)).await.expect("the commits become durable").unwrap();
        sleep(Duration::from_secs(5)).await;
        assert_eq!(primary.status().cause, None);
    });
}

#[test]
fn a_decoder_that_lacks_the_start_of_a_job_confirms_it_only_once_a_replica_has_that() {
    World::run(1, async |world| {
        let (_emptied, primary) = (start_decoder(&world), start_primary(&world).await);
        let mut job = primary.database().begin(Isolation::ReadCommitted).unwrap();
        let rows: Vec<_> = (0..=255).map(|key| KeyedRow { key: vec![key], row: vec![3; 100] }).collect();
        job.writer().unwrap().insert(TableId(3), &rows).await.unwrap();
        commit_many(&primary, 3000).await;
        world.machine("decoder").wipe();
        world.machine("decoder").restart();
        let _decoder = start_decoder(&world);
        let order = commit_many(&primary, 1).await;
        timeout(PATIENCE, primary.database().durable(order)).await.expect("small commits go on").unwrap();

        let commit = job.commit().await.unwrap();
        sleep(Duration::from_secs(10)).await;
        assert!(primary.status().position < commit, "the job's first rows are on one disk only");
        let _replica = start_member(&world, "replica").await;
        timeout(PATIENCE, primary.database().durable(commit)).await.expect("the replica vouches").unwrap();
    });
}

#[test]
fn a_directory_whose_epoch_reached_nobody_does_not_overrule_what_another_sent_out_since() {
    World::run(1, async |world| {
        let (machine, decoder) = (world.machine("primary"), start_decoder(&world));
        let primary = start_primary(&world).await;
        world.cut("decoder", "primary");
        sleep(Duration::from_millis(10)).await;
        let shorter = machine.save_disk();
        commit_many(&primary, 3000).await;
        let (longer, before) = (machine.save_disk(), decoder.status().position);

        machine.restore_disk(&shorter);
        machine.restart();
        world.reset("decoder", "primary");
        world.heal_all();
        let primary = start_member(&world, "primary").await;
        until("it begins an epoch", || primary.status().database.is_some()).await;
        let unheard = machine.save_disk();

        machine.restore_disk(&longer);
        machine.restart();
        world.cap("primary", "decoder", Some(20_000));
        let _primary = start_member(&world, "primary").await;
        until("the decoder has some of the longer log", || decoder.status().position > before + 10_000).await;

        machine.restore_disk(&unheard);
        machine.restart();
        world.reset("decoder", "primary");
        let (primary, released) = (start_member(&world, "primary").await, decoder.status().position);
        sleep(Duration::from_secs(10)).await;
        assert_eq!((decoder.status().position, decoder.status().totals.refills), (released, 0));
        assert!(primary.status().cause.is_some_and(|cause| cause.contains("this directory's log left out")));

        // Nor does it once its note of that epoch is damaged.
        machine.flip_bit(Path::new("/data/jumps"), 12, 0);
        machine.restart();
        let _primary = start_member(&world, "primary").await;
        until("it stops", || machine.halted().is_some_and(|why| why.contains("jumps is damaged"))).await;
        assert_eq!((decoder.status().position, decoder.status().totals.refills), (released, 0));
    });
}
