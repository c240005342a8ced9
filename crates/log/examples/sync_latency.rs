//! Times `append` + `sync` in segments that grow, are zero-filled, or are recycled, on a quiet file
//! system and beside a writer that behaves like a compaction. Then times `open` and readers.
//!
//! `cargo run --release -p freshet-log --example sync_latency -- SCRATCH_DIRECTORY`

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use freshet_env::Env;
use freshet_log::{Log, LogHandle, LogOptions, Next};
use freshet_types::{Fault, Frame, Lsn};

const GROUP_BYTES: usize = 8 << 10;
const RUN: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Segments {
    Growing,
    ZeroFilled,
    Recycled,
}

fn main() -> Result<(), Fault> {
    let scratch = PathBuf::from(std::env::args().nth(1).expect("name a scratch directory")).join("sync-latency");
    let env = Env::system();
    for compacting in [false, true] {
        for segments in [Segments::Growing, Segments::ZeroFilled, Segments::Recycled] {
            let mut times = time_commits(&env, &scratch, segments, compacting)?;
            times.sort();
            let [p50, p99, p999, max] = [500, 990, 999, 1000].map(|rank| times[(times.len() - 1) * rank / 1000]);
            let rate = times.len() as u64 / RUN.as_secs();
            println!(
                "{segments:?}, compacting {compacting}: {rate}/s, p50 {p50:.0?}, p99 {p99:.1?}, p99.9 {p999:.1?}, max {max:.0?}"
            );
        }
    }
    time_reading(&env, &scratch)?;
    env.disk.remove_dir(&scratch).map_err(Fault::disk(&scratch))
}

fn append(log: &mut Log, bytes: usize) -> Result<(), Fault> {
    let start = log.handle().end();
    log.append(&[Frame { start, end: start + bytes as u64, payload: vec![7; bytes].into() }])
}

fn time_commits(env: &Env, dir: &Path, segments: Segments, compacting: bool) -> Result<Vec<Duration>, Fault> {
    let mut log = Log::create(env, dir, Lsn::FIRST, LogOptions::default())?;
    let (handle, done) = (log.handle(), AtomicBool::new(false));
    if segments == Segments::Recycled {
        (0..100).try_for_each(|_| append(&mut log, 1 << 20))?;
    }
    chores(&handle, segments)?;
    thread::scope(|threads| {
        threads.spawn(|| {
            while !done.load(Relaxed) {
                chores(&handle, segments).expect("the disk works");
                thread::sleep(Duration::from_millis(200));
            }
        });
        threads.spawn(|| {
            while compacting && !done.load(Relaxed) {
                compact(env, &dir.join("table")).expect("the disk works");
            }
        });
        let began = Instant::now();
        let commit = || {
            let before = Instant::now();
            (before < began + RUN).then(|| append(&mut log, GROUP_BYTES).and(handle.sync()).map(|_| before.elapsed()))
        };
        let times = std::iter::from_fn(commit).collect();
        done.store(true, Relaxed);
        times
    })
}

fn chores(log: &LogHandle, segments: Segments) -> Result<(), Fault> {
    match segments {
        Segments::Growing => Ok(()),
        Segments::ZeroFilled => log.maintain(),
        Segments::Recycled => log.trim(0, Lsn::MAX),
    }
}

/// Writes 64 MB at up to 200 MB/s, and syncs them at the end.
fn compact(env: &Env, path: &Path) -> std::io::Result<()> {
    let (file, block) = (env.disk.create(path)?, vec![7; 1 << 20]);
    for megabyte in 0..64 {
        file.write_at(megabyte << 20, &block)?;
        thread::sleep(Duration::from_millis(5));
    }
    file.sync()
}

fn time_reading(env: &Env, dir: &Path) -> Result<(), Fault> {
    let mut log = Log::create(env, dir, Lsn::FIRST, LogOptions::default())?;
    let frames = (1 << 30) / GROUP_BYTES as u32;
    for _ in 0..frames {
        append(&mut log, GROUP_BYTES)?;
    }
    log.handle().sync()?;
    append(&mut log, GROUP_BYTES)?;

    let began = Instant::now();
    let log = Log::open(env, dir, LogOptions::default())?.handle();
    println!("open with 1 GB retained: {:.0?}", began.elapsed());

    let began = Instant::now();
    let mut reader = log.reader(Lsn::FIRST + (31 << 20))?.expect("nothing is trimmed");
    reader.next(Lsn::MAX)?;
    println!("seek 31 MB into a segment: {:.1?}", began.elapsed());

    let began = Instant::now();
    let mut reader = log.reader(Lsn::FIRST)?.expect("nothing is trimmed");
    while let Next::Frame(_) = reader.next(Lsn::MAX)? {}
    println!("read one frame: {:.1?}", began.elapsed() / frames);
    Ok(())
}
