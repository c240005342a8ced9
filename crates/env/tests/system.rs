//! The real disk, sockets and threads.

use std::os::unix::fs::PermissionsExt;

use freshet_env::{Env, Priority};
use freshet_log::{Log, LogOptions, Next, control};
use freshet_types::{Frame, Lsn};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::oneshot;

fn frame(number: u64) -> Frame {
    let payload = number.to_le_bytes().repeat(number as usize % 50);
    Frame { start: Lsn(number * 10), end: Lsn(number * 10 + 10), payload: payload.into() }
}

#[test]
fn readers_that_race_with_recycling_get_the_right_frame_or_are_told_that_it_is_gone() {
    const FRAMES: u64 = 5_000;
    let (env, dir) = (Env::system(), tempfile::tempdir().unwrap());
    let options = LogOptions { segment_bytes: 16 << 10 };
    let mut log = Log::create(&env, dir.path(), Lsn(0), options).unwrap();
    let handle = log.handle();
    let follow = || {
        while handle.end() < frame(FRAMES).start {
            let mut at = handle.start();
            let Some(mut reader) = handle.reader(at).unwrap() else { continue };
            while let Next::Frame(read) = reader.next(Lsn::MAX).unwrap() {
                assert_eq!(read, frame(at.0 / 10));
                at = read.end;
            }
        }
    };
    std::thread::scope(|threads| {
        threads.spawn(follow);
        threads.spawn(follow);
        threads.spawn(|| {
            while handle.end() < frame(FRAMES).start {
                handle.trim(40 << 10, Lsn::MAX).and_then(|()| handle.maintain()).unwrap();
            }
        });
        for number in 0..FRAMES {
            log.append(&[frame(number)]).unwrap();
            if number % 50 == 0 {
                handle.sync().unwrap();
            }
        }
    });
    drop(log);

    let reopened = Log::open(&env, dir.path(), options).unwrap().handle();
    let mut reader = reopened.reader(frame(FRAMES - 1).start).unwrap().unwrap();
    assert_eq!(reader.next(Lsn::MAX).unwrap(), Next::Frame(frame(FRAMES - 1)));
    assert_eq!(reader.next(Lsn::MAX).unwrap(), Next::CaughtUp);
}

#[test]
fn files_and_directories_are_private() {
    let (env, dir) = (Env::system(), tempfile::tempdir().unwrap());
    env.disk.create_dir(&dir.path().join("a/b")).unwrap();
    control::write(&env, &dir.path().join("a/b/c"), &7).unwrap();
    assert_eq!(control::read(&env, &dir.path().join("a/b/c")).unwrap(), Some(7));
    for name in ["a", "a/b", "a/b/c"] {
        assert_eq!(dir.path().join(name).metadata().unwrap().permissions().mode() & 0o077, 0, "{name}");
    }
}

#[tokio::test]
async fn an_accepted_connection_outlives_the_task_that_accepted_it() {
    let env = Env::system();
    let mut listener = env.network.listen("127.0.0.1:0").unwrap();
    let mut client = env.network.connect(&listener.address()).await.unwrap();
    let (hand_over, handed) = oneshot::channel();
    let mut acceptor = env.spawn("accept", Priority::Normal, async move {
        let _ = hand_over.send(listener.accept().await.unwrap().0);
        Ok(())
    });
    acceptor.join().await;
    let _echo = env.spawn("echo", Priority::Normal, async move {
        let mut connection = handed.await.unwrap();
        let byte = connection.read_u8().await.unwrap();
        connection.write_u8(byte + 1).await.unwrap();
        Ok(())
    });
    client.write_u8(41).await.unwrap();
    assert_eq!(client.read_u8().await.unwrap(), 42);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_normal_task_does_not_inherit_the_niceness_of_a_bulk_one() {
    let niceness = || rustix::process::getpriority_process(None).unwrap();
    let (env, (report, reported)) = (Env::system(), oneshot::channel());
    let _bulk = env.clone().spawn("bulk", Priority::Bulk, async move {
        let bulk = niceness();
        let normal = async move {
            report.send((bulk, niceness())).unwrap();
            Ok(())
        };
        env.spawn("normal", Priority::Normal, normal).join().await;
        Ok(())
    });
    assert_eq!(reported.await.unwrap(), ((niceness() + 10).min(19), niceness()));
}
