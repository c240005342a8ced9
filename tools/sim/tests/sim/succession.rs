//! Changes of primary that no fault phase brings about: the decoders have all forgotten the last, or the heir is far behind.

use std::time::Duration;

use freshet_decoder::Decoder;
use freshet_env::sim::World;
use freshet_member::Member;
use freshet_net::status::Role;
use freshet_types::database::{Isolation, KeyedRow};
use freshet_types::{SqlState, TableId};
use tokio::time::{sleep, timeout};

use crate::nodes::{DECODERS, PATIENCE, empty, launch_member, promote_to_primary, start_decoder, start_member, until};

fn start_empty_decoders(world: &World) -> [Decoder; 2] {
    DECODERS.map(|host| {
        empty(world, host);
        start_decoder(world, host)
    })
}

fn is_primary(member: &Member) -> bool {
    member.status().ready && member.status().role == Role::Primary
}

async fn never(what: &str, holds: impl Fn() -> bool) {
    assert!(timeout(Duration::from_secs(20), until(holds)).await.is_err(), "{what}");
}

#[test]
fn a_deposed_primary_refuses_a_session_that_bounds_its_staleness() {
    World::run(0, async |world| {
        let _decoders = DECODERS.map(|host| start_decoder(&world, host));
        let (primary, bound) = (start_member(&world, "primary", &[]).await, Duration::from_secs(1));
        let heir = start_member(&world, "r1", &DECODERS).await;
        primary.database().await_fresh(bound).await.unwrap();

        DECODERS.iter().for_each(|decoder| world.cut("primary", decoder));
        promote_to_primary(&world, "r1").await;
        sleep(2 * bound).await;
        assert_eq!(primary.database().await_fresh(bound).await.unwrap_err().state, SqlState::CANNOT_CONNECT_NOW);
        primary.database().await_fresh(Duration::from_secs(3600)).await.unwrap();
        heir.database().await_fresh(bound).await.unwrap();
    });
}

/// With so tight a bound, the session is nearly always waiting for the answer to a question.
#[test]
fn a_session_that_bounds_its_staleness_is_not_left_waiting_by_its_replicas_promotion() {
    World::run(0, async |world| {
        let _decoders = DECODERS.map(|host| start_decoder(&world, host));
        let _primary = start_member(&world, "primary", &[]).await;
        let heir = start_member(&world, "r1", &DECODERS).await;
        let database = heir.database();
        let reading = async {
            while database.is_replica() {
                let _ = database.await_fresh(Duration::from_millis(1)).await;
                sleep(Duration::from_millis(2)).await;
            }
        };
        let both = async { tokio::join!(reading, promote_to_primary(&world, "r1")) };
        tokio::time::timeout(Duration::from_secs(60), both).await.expect("every statement ends");
    });
}

#[test]
fn a_distant_successor_has_time_to_fence_emptied_decoders_before_the_first_primary_does() {
    for seed in 0..10 {
        World::run(seed, async |world| {
            let _decoders = DECODERS.map(|host| start_decoder(&world, host));
            let _primary = start_member(&world, "primary", &[]).await;
            let _heir = start_member(&world, "r1", &DECODERS).await;
            world.machine("primary").kill();
            promote_to_primary(&world, "r1").await;
            // With a handshake for encryption, half of this would do.
            DECODERS.iter().for_each(|decoder| world.delay("r1", decoder, Duration::from_millis(250)));
            sleep(Duration::from_millis(3000 + world.random(2000))).await;

            let _decoders = start_empty_decoders(&world);
            world.machine("primary").restart();
            let deposed = launch_member(&world, "primary", &[]).await;
            never("there are two primaries", || is_primary(&deposed)).await;
        });
    }
}

#[test]
fn no_new_database_is_made_while_a_replica_shows_the_old_one() {
    World::run(0, async |world| {
        let _decoders = DECODERS.map(|host| start_decoder(&world, host));
        let _primary = start_member(&world, "primary", &[]).await;
        let survivor = start_member(&world, "r1", &DECODERS).await;
        DECODERS.iter().for_each(|decoder| world.delay("r1", decoder, Duration::from_millis(70)));
        empty(&world, "primary");
        let _decoders = start_empty_decoders(&world);
        let primary = launch_member(&world, "primary", &[]).await;
        never("the primary shows an empty database", || is_primary(&primary)).await;
        promote_to_primary(&world, "r1").await;
        timeout(PATIENCE, until(|| primary.status().ready)).await.expect("it rejoins as a replica");
        assert_eq!(primary.status().database, survivor.status().database);
    });
}

#[test]
fn a_promotion_on_emptied_decoders_outranks_the_one_before() {
    World::run(0, async |world| {
        let _decoders = DECODERS.map(|host| start_decoder(&world, host));
        let _primary = start_member(&world, "primary", &[]).await;
        let (_first, second) =
            (start_member(&world, "r1", &DECODERS).await, start_member(&world, "r2", &DECODERS).await);
        world.machine("primary").kill();
        promote_to_primary(&world, "r1").await;
        sleep(Duration::from_secs(3)).await;

        world.machine("r1").kill();
        let _decoders = start_empty_decoders(&world);
        promote_to_primary(&world, "r2").await;
        world.machine("r1").restart();
        let first = launch_member(&world, "r1", &DECODERS).await;
        never("the earlier heir has taken over again", || !is_primary(&second)).await;
        assert!(first.status().ready);
    });
}

#[test]
fn decoders_keep_the_last_job_of_a_lost_primary_for_an_heir_that_lacks_it() {
    World::run(0, async |world| {
        let _decoders = DECODERS.map(|host| start_decoder(&world, host));
        let primary = start_member(&world, "primary", &[]).await;
        let _heir = start_member(&world, "r1", &DECODERS).await;
        sleep(Duration::from_secs(10)).await;
        world.machine("r1").pause();
        let mut job = primary.database().begin(Isolation::ReadCommitted).unwrap();
        for key in 0..3000u16 {
            let row =
                KeyedRow { key: key.to_be_bytes().into(), row: (0..1000).map(|_| world.random(256) as u8).collect() };
            job.writer().unwrap().insert(TableId(2), &[row]).await.unwrap();
        }
        let commit = job.commit().await.unwrap();
        primary.database().durable(commit).await.unwrap();
        world.machine("primary").power_cut();

        sleep(2 * PATIENCE).await;
        world.machine("r1").resume();
        promote_to_primary(&world, "r1").await;
    });
}
