//! The simulator itself: it replays, and its faults really happen.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use freshet_env::sim::World;
use freshet_env::{Connection, Env, Priority};
use freshet_types::Fault;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

fn contents(env: &Env, path: &str) -> Option<Vec<u8>> {
    let file = env.disk.open(Path::new(path)).ok()?;
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    Some(bytes)
}

/// The two ends of a connection from `a` to `b`.
async fn connect(world: &World) -> (Connection, Connection) {
    let mut listener = world.machine("b").env().network.listen("b:0").unwrap();
    let dialled = world.machine("a").env().network.connect(&listener.address()).await.unwrap();
    (dialled, listener.accept().await.unwrap().0)
}

/// Clients race to have a server write their bytes to a file, until its power fails.
async fn busy_story(world: World) -> (Vec<(Duration, u8)>, Option<Vec<u8>>) {
    let (server, heard) = (world.machine("server"), Arc::new(Mutex::new(Vec::new())));
    let mut listener = server.env().network.listen("server:1").unwrap();
    let file = server.env().disk.create(Path::new("heard")).unwrap();
    server.env().disk.sync_dir(Path::new(".")).unwrap();
    server.power_cut_after(300);
    let mut tasks = Vec::new();
    for client in 0..4 {
        let env = world.machine(&format!("client{client}")).env();
        let mut dialled = env.network.connect("server:1").await.unwrap();
        let mut accepted = listener.accept().await.unwrap().0;
        tasks.push(env.clone().spawn("talk", Priority::Bulk, async move {
            loop {
                let byte = tokio::select! { () = async {} => client, () = async {} => client + 4 };
                dialled.write_u8(byte).await.map_err(|error| Fault::Refused(error.to_string()))?;
                sleep(env.jittered(SECOND / 100)).await;
            }
        }));
        let (world, heard, file) = (world.clone(), heard.clone(), file.clone());
        tasks.push(server.env().spawn("listen", Priority::Normal, async move {
            loop {
                let byte = accepted.read_u8().await.map_err(|error| Fault::Refused(error.to_string()))?;
                heard.lock().push((world.elapsed(), byte));
                file.write_at(file.size().unwrap(), &[byte]).map_err(|error| Fault::Refused(error.to_string()))?;
            }
        }));
    }
    sleep(5 * SECOND).await;
    server.restart();
    let heard = heard.lock().clone();
    (heard, contents(&server.env(), "heard"))
}

#[test]
fn one_seed_gives_one_run() {
    let runs: Vec<_> = (0..20).map(|seed| World::run(seed, busy_story)).collect();
    for (seed, run) in runs.iter().enumerate() {
        assert_eq!(run.0.len(), 300);
        assert_eq!(*run, std::thread::spawn(move || World::run(seed as u64, busy_story)).join().unwrap());
    }
    assert_eq!(runs.iter().collect::<BTreeSet<_>>().len(), runs.len(), "other seeds give other runs");
}

#[test]
#[should_panic(expected = "on purpose")]
fn a_panic_in_any_task_fails_the_run() {
    World::run(0, async |world| {
        let _task = world.machine("a").env().spawn("doomed", Priority::Bulk, async { panic!("on purpose") });
        sleep(SECOND).await;
    });
}

#[test]
#[should_panic(expected = "the story is stuck")]
fn a_story_that_waits_for_ever_fails() {
    World::run(0, async |_| std::future::pending::<()>().await);
}

#[test]
fn a_power_cut_keeps_what_is_synced_and_any_sectors_of_the_rest() {
    let story = async |world: World| {
        let (machine, env) = (world.machine("a"), world.machine("a").env());
        let file = env.disk.create(Path::new("file")).unwrap();
        file.write_at(0, &[1; 1536]).and_then(|()| file.sync()).unwrap();
        env.disk.sync_dir(Path::new(".")).unwrap();
        file.write_at(512, &[2; 1024]).unwrap();
        machine.power_cut();
        machine.restart();
        assert!(file.size().is_err() && env.disk.list(Path::new(".")).is_err(), "the old life is over");
        let sectors = contents(&machine.env(), "file").unwrap();
        assert!(sectors.chunks(512).all(|sector| sector == [sector[0]; 512]));
        sectors.into_iter().step_by(512).collect::<Vec<_>>()
    };
    let outcomes: BTreeSet<_> = (0..200).map(|seed| World::run(seed, story)).collect();
    assert_eq!(Vec::from_iter(outcomes), [[1, 1, 1], [1, 1, 2], [1, 2, 1], [1, 2, 2]]);
}

#[test]
fn a_power_cut_may_undo_unsynced_names_in_any_order() {
    let story = async |world: World| {
        let (machine, disk) = (world.machine("a"), world.machine("a").env().disk);
        disk.create(Path::new("old")).and_then(|_| disk.sync_dir(Path::new("."))).unwrap();
        disk.rename(Path::new("old"), Path::new("new")).unwrap();
        disk.create(Path::new("other")).unwrap();
        machine.power_cut();
        machine.restart();
        machine.env().disk.list(Path::new(".")).unwrap().join(" ")
    };
    let outcomes: BTreeSet<_> = (0..200).map(|seed| World::run(seed, story)).collect();
    assert_eq!(Vec::from_iter(outcomes), ["new", "new other", "old", "old other"]);
}

#[test]
fn data_of_a_failed_sync_shows_until_the_power_fails() {
    World::run(0, async |world| {
        let (machine, env) = (world.machine("a"), world.machine("a").env());
        let file = env.disk.create(Path::new("file")).unwrap();
        env.disk.sync_dir(Path::new(".")).and_then(|()| file.write_at(0, b"lost")).unwrap();
        machine.fail_next_sync();
        assert!(file.sync().is_err() && file.sync().is_ok());
        machine.restart();
        assert_eq!(contents(&machine.env(), "file").unwrap(), b"lost");
        machine.power_cut();
        machine.restart();
        assert_eq!(contents(&machine.env(), "file").unwrap(), [0; 4]);
    });
}

#[test]
fn a_full_disk_has_room_again_after_a_hole_is_punched_and_an_old_disk_can_return() {
    World::run(0, async |world| {
        let machine = world.machine("a");
        machine.set_disk_capacity(Some(4096));
        let file = machine.env().disk.create(Path::new("file")).unwrap();
        assert_eq!(file.write_at(0, &[1; 5000]).unwrap_err().kind(), ErrorKind::StorageFull);
        let full = machine.save_disk();
        file.punch_hole(0, 2048).and_then(|()| file.write_at(4096, &[2; 2048])).unwrap();
        machine.wipe();
        machine.restart();
        assert_eq!(contents(&machine.env(), "file"), None);
        machine.restore_disk(&full);
        machine.restart();
        assert_eq!(contents(&machine.env(), "file").unwrap(), [1; 4096]);
    });
}

#[test]
fn a_cut_stalls_one_direction_until_it_heals() {
    World::run(0, async |world| {
        let (mut a, mut b) = connect(&world).await;
        world.cut_one_way("a", "b");
        a.write_u8(1).await.unwrap();
        b.write_u8(2).await.unwrap();
        assert_eq!(a.read_u8().await.unwrap(), 2);
        assert!(timeout(100 * SECOND, b.read_u8()).await.is_err());
        assert!(timeout(SECOND, connect(&world)).await.is_err());
        let heal = async { world.heal("b", "a") };
        assert_eq!(tokio::join!(biased; b.read_u8(), heal).0.unwrap(), 1);
        world.reset("a", "b");
        assert!(a.read_u8().await.is_err() && b.write_u8(3).await.is_err());
    });
}

#[test]
fn a_link_delays_and_paces_bytes_and_an_idle_reader_stops_the_writer() {
    World::run(0, async |world| {
        let (mut a, mut b) = connect(&world).await;
        world.delay("a", "b", SECOND / 10);
        world.cap("a", "b", Some(100_000));
        let (sent, mut received): (Vec<u8>, _) =
            ((0..1_000_000).map(|_| world.random(256) as u8).collect(), Vec::new());
        let send = async { a.write_all(&sent).await.and(a.shutdown().await) };
        tokio::try_join!(send, b.read_to_end(&mut received)).unwrap();
        assert!(received == sent);
        assert_eq!(world.elapsed().as_millis() / 100, 101);
        assert!(timeout(100 * SECOND, b.write_all(&sent)).await.is_err());
    });
}

#[test]
fn peers_hear_of_a_kill_at_once_and_of_a_power_cut_only_by_keepalive() {
    World::run(0, async |world| {
        let ((mut a, _b), machine) = (connect(&world).await, world.machine("b"));
        machine.kill();
        assert!(timeout(SECOND, a.read_u8()).await.unwrap().is_err() && a.write_u8(1).await.is_err());
        let refused = world.machine("a").env().network.connect("b:1").await;
        assert_eq!(refused.err().unwrap().kind(), ErrorKind::ConnectionRefused);

        machine.restart();
        let (mut a, b) = connect(&world).await;
        machine.power_cut();
        drop(b);
        a.write_u8(1).await.unwrap();
        assert!(timeout(30 * SECOND, a.read_u8()).await.is_err());
        assert_eq!(a.read_u8().await.unwrap_err().kind(), ErrorKind::TimedOut);
    });
}

#[test]
fn tasks_stand_still_in_a_pause_and_end_when_one_halts_the_node() {
    World::run(0, async |world| {
        let (machine, ticks) = (world.machine("a"), Arc::new(Mutex::new(0)));
        let counter = ticks.clone();
        let mut ticker = machine.env().spawn("tick", Priority::Normal, async move {
            loop {
                *counter.lock() += 1;
                sleep(SECOND).await;
            }
        });
        let ticks_in_ten_seconds = async || {
            *ticks.lock() = 0;
            sleep(10 * SECOND).await;
            *ticks.lock()
        };
        assert!(ticks_in_ten_seconds().await >= 9);
        machine.pause();
        assert_eq!(ticks_in_ten_seconds().await, 0);
        machine.resume();
        assert!(ticks_in_ten_seconds().await >= 9);

        let _failing = machine.env().spawn("fail", Priority::Normal, async { Err(Fault::Setup("no good".into())) });
        ticker.join().await;
        assert_eq!((machine.is_up(), machine.halted().as_deref()), (false, Some("no good")));
    });
}
