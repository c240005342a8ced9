//! The decoders' logs outgrow their cap while the only replica is behind, and then the primary's disk is lost.

use std::path::Path;
use std::time::Duration;

use freshet_decoder::{Decoder, DecoderOptions};
use freshet_env::sim::World;
use freshet_member::Member;
use freshet_types::database::{Isolation, KeyedRow};
use freshet_types::{KeyRange, Lsn, TableId};
use tokio::time::{sleep, timeout};

use crate::nodes::{
    DECODERS, PATIENCE, RETAIN_BYTES, decoder_options, empty, launch_member, promote_to_primary, start_member,
};

const ROWS: u64 = 8 * RETAIN_BYTES / 1000;

fn start_decoders(world: &World, is_cap_strict: bool) -> [Decoder; 2] {
    DECODERS.map(|host| {
        let env = world.machine(host).env().with_reserve(Path::new("/"), Some(RETAIN_BYTES)).unwrap();
        let options = DecoderOptions { is_cap_strict, ..decoder_options() };
        Decoder::start(&env, options, env.network.listen(&format!("{host}:1")).unwrap()).unwrap()
    })
}

/// Rows that do not compress, over half a minute. Returns the last commit, once it is durable.
async fn commit_many_times_the_cap(world: &World, primary: &Member) -> Lsn {
    let mut last = Lsn::ZERO;
    for _ in 0..ROWS {
        let mut transaction = primary.database().begin(Isolation::ReadCommitted).unwrap();
        let key = primary.status().position.0.to_be_bytes().into();
        let row = KeyedRow { key, row: (0..1000).map(|_| world.random(256) as u8).collect() };
        transaction.writer().unwrap().insert(TableId(2), &[row]).await.unwrap();
        last = transaction.commit().await.unwrap();
        timeout(PATIENCE, primary.database().durable(last)).await.expect("commits go on").unwrap();
        sleep(Duration::from_millis(15)).await;
    }
    last
}

async fn rows(member: &Member) -> u64 {
    let view = member.database().begin(Isolation::ReadCommitted).unwrap().view(Lsn::ZERO).await.unwrap();
    let mut scan = view.scan(TableId(2), &KeyRange::default()).unwrap();
    std::iter::from_fn(|| scan.next().unwrap().map(drop)).count() as u64
}

fn are_within_the_cap(decoders: &[Decoder]) -> bool {
    decoders.iter().all(|decoder| decoder.status().disk.log_bytes <= RETAIN_BYTES)
}

#[test]
fn a_slow_replica_is_kept_all_that_it_lacks_even_under_a_strict_cap() {
    World::run(0, async |world| {
        let decoders = start_decoders(&world, true);
        let primary = start_member(&world, "primary", &[]).await;
        let heir = start_member(&world, "r1", &DECODERS).await;
        DECODERS.iter().for_each(|host| world.cap(host, "r1", Some(10_000)));
        let last = commit_many_times_the_cap(&world, &primary).await;
        assert!(heir.status().position.0 + 4 * RETAIN_BYTES < last.0);
        empty(&world, "primary");

        DECODERS.iter().for_each(|host| world.cap(host, "r1", None));
        promote_to_primary(&world, "r1").await;
        assert_eq!(rows(&heir).await, ROWS);
        sleep(PATIENCE).await;
        assert!(are_within_the_cap(&decoders));
    });
}

#[test]
fn a_dead_replica_is_kept_all_that_it_lacks_even_by_decoders_that_restart() {
    World::run(0, async |world| {
        let _decoders = start_decoders(&world, false);
        let primary = start_member(&world, "primary", &[]).await;
        let _heir = start_member(&world, "r1", &DECODERS).await;
        sleep(Duration::from_secs(3)).await;
        world.machine("r1").power_cut();
        commit_many_times_the_cap(&world, &primary).await;
        DECODERS.iter().for_each(|host| world.machine(host).restart());
        let _decoders = start_decoders(&world, false);
        commit_many_times_the_cap(&world, &primary).await;
        empty(&world, "primary");

        world.machine("r1").restart();
        let heir = launch_member(&world, "r1", &DECODERS).await;
        promote_to_primary(&world, "r1").await;
        assert_eq!(rows(&heir).await, 2 * ROWS);
    });
}

#[test]
fn a_dead_replica_neither_fills_a_decoders_disk_nor_breaks_a_strict_cap() {
    for (is_cap_strict, capacity) in [(true, None), (false, Some(6 * RETAIN_BYTES))] {
        World::run(0, async |world| {
            DECODERS.iter().for_each(|host| world.machine(host).set_disk_capacity(capacity));
            let decoders = start_decoders(&world, is_cap_strict);
            let primary = start_member(&world, "primary", &[]).await;
            let _replica = start_member(&world, "r1", &DECODERS).await;
            sleep(Duration::from_secs(3)).await;
            world.machine("r1").kill();
            commit_many_times_the_cap(&world, &primary).await;
            assert!(are_within_the_cap(&decoders));
        });
    }
}

#[test]
fn a_decoder_that_no_replica_has_ever_called_keeps_to_its_cap() {
    World::run(0, async |world| {
        let decoders = start_decoders(&world, false);
        commit_many_times_the_cap(&world, &start_member(&world, "primary", &[]).await).await;
        assert!(are_within_the_cap(&decoders));
    });
}
