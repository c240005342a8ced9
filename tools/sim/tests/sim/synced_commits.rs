//! A decoder behind PostgreSQL syncs its commit log and its spools at once. No crash may cost a commit that it has gone on from, or
//! leave one without its rows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_decoder::{DecoderOptions, Shell};
use freshet_env::Priority;
use freshet_env::sim::World;
use freshet_log::LogOptions;
use freshet_net::peer::Holdings;
use freshet_stream::{Feed, FeedScope, Stream};
use freshet_types::{
    Change, DatabaseId, Epoch, Fault, FrameBuilder, Located, Lsn, Op, Progress, Record, RecoveryPoint, Run, Xid,
};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::nodes::TABLE;

/// What has been written in all sessions.
#[derive(Default)]
struct Written {
    /// The end of each commit's record, with its transaction.
    commits: BTreeMap<Lsn, (Xid, Progress)>,
    /// How far the decoder would have released its log.
    shown: Lsn,
}

fn shell(world: &World) -> Shell {
    let options = DecoderOptions {
        log: LogOptions { segment_bytes: 4 << 10 },
        chunk_bytes: 1 << 10,
        ..DecoderOptions::new("/data".into(), Vec::new())
    };
    Shell::new(&world.machine("decoder").env(), options)
}

fn open(shell: &Shell) -> Result<Stream, Fault> {
    Ok(Stream::open_whole(&shell.env, &shell.dir(), shell.stream_options())?.expect("it has been made").0)
}

/// Keeps four jobs going, of which some commit in each frame, until the machine fails.
async fn run_session(shell: Shell, session: u32, written: Arc<Mutex<Written>>) -> Result<(), Fault> {
    let (stream, random) = (open(&shell)?, |bound: u64| shell.env.random.next_u64() % bound);
    let after = stream.received();
    written.lock().commits.retain(|&end, _| end <= after);
    written.lock().shown = after;
    let (mut sorter, mut log) = (shell.offer(&stream, after), FrameBuilder::new(after));
    log.place(&Located { start: Epoch(session).first(), record: Record::Epoch { after, kept: Vec::new() } });
    let mut jobs = [None; 4];
    loop {
        for _ in 0..random(40) {
            let job = &mut jobs[random(4) as usize];
            let (xid, last) = job.get_or_insert_with(|| {
                let xid = Xid(log.append(&Record::Begin));
                (xid, Progress::none(xid))
            });
            let (mut changes, row) = (Vec::new(), Vec::from_iter((0..200).map(|_| random(256) as u8)));
            Change { op: Op::Insert, table: TABLE, key: b"key", row: &row }.encode(&mut changes);
            let run = Run::pack(&changes)?;
            last.checksum += run.checksum;
            log.append(&Record::Changes { xid: *xid, run });
            last.through = log.end();
            if let Some((xid, last)) = job.take_if(|_| random(15) == 0) {
                log.append(&Record::StreamCommit { xid, last, source: None });
                written.lock().commits.insert(log.end(), (xid, last));
            }
        }
        log.append(&Record::Heartbeat { time: shell.env.clock.now() });
        let next = FrameBuilder::new(log.end());
        let committed = sorter.sort(&[std::mem::replace(&mut log, next).finish()]).await?;
        sorter.sync(committed).await?;
        written.lock().shown = stream.received();
        sleep(Duration::from_millis(random(200))).await;
    }
}

/// Reads every chunk of every commit. Returns how many commits the log has lost.
fn check(stream: &Stream, written: &Written) -> usize {
    let end = stream.received();
    assert!(end >= written.shown, "the log ends at {end}, and was shown through {}", written.shown);
    let holdings = Holdings { whole: Lsn::FIRST, known: Lsn::FIRST, held: BTreeMap::new() };
    let (mut feed, mut read) = (Feed::new(stream, holdings, FeedScope::Committed), BTreeMap::new());
    while let Some(due) = feed.next_chunk().unwrap() {
        due.spool.read(&due.chunk).unwrap().unwrap();
        read.insert(due.spool.xid(), due.chunk.progress);
    }
    assert_eq!(read, BTreeMap::from_iter(written.commits.range(..=end).map(|(_, &commit)| commit)));
    written.commits.len() - read.len()
}

#[test]
fn no_crash_costs_a_synced_commit_or_leaves_one_without_its_rows() {
    let dropped = Arc::new(Mutex::new(0));
    for seed in 0..150 {
        World::run(seed, async |world| {
            let (machine, written) = (world.machine("decoder"), Arc::new(Mutex::new(Written::default())));
            let first = shell(&world);
            let start = RecoveryPoint::at(Lsn::FIRST);
            Stream::create(&first.env, &first.dir(), first.stream_options(), DatabaseId(1), &start).unwrap();
            for session in 1..=6 {
                machine.restart();
                // Some of these strike while the stream is being opened.
                let writes = 1 + world.random(150);
                let shell = shell(&world);
                let (env, running) = (shell.env.clone(), run_session(shell, session, written.clone()));
                let mut task = env.spawn("session", Priority::Normal, async { running.await.or(Ok(())) });
                match world.random(4) {
                    0 => machine.kill_after(writes),
                    1 => {
                        sleep(Duration::from_millis(writes * 10)).await;
                        machine.fail_next_sync();
                    }
                    _ => machine.power_cut_after(writes),
                }
                task.join().await;
                machine.reprieve();
                if world.random(2) == 0 {
                    machine.restart();
                    let stream = open(&self::shell(&world)).unwrap();
                    *dropped.lock() += check(&stream, &written.lock());
                    written.lock().shown = stream.received();
                    machine.power_cut();
                }
            }
            machine.restart();
            check(&open(&shell(&world)).unwrap(), &written.lock());
        });
    }
    assert!(*dropped.lock() > 50, "few crashes have struck amid a commit");
}
