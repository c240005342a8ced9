//! Logs and control files on a simulated disk.

mod crashes;
mod damage;
mod reading;
mod truncation;

use std::path::{Path, PathBuf};

use freshet_env::Env;
use freshet_log::{Log, LogHandle, LogOptions, Next};
use freshet_types::{Fault, Frame, Lsn};

const OPTIONS: LogOptions = LogOptions { segment_bytes: 2048 };

fn dir() -> &'static Path {
    Path::new("/data/wal")
}

/// Every frame spans ten LSNs.
fn lsn(frames: u64) -> Lsn {
    Lsn::FIRST + frames * 10
}

/// Its size depends only on its number, so a frame that is written again in a later life lands
/// exactly on the old one, and any leftovers behind it line up.
fn frame(number: u64, life: u8) -> Frame {
    let length = [0, 30, 700, 90, 300, 30, 2500, 500, 10, 250, 120][number as usize % 11];
    let payload = (0..length).map(|index| (index + number) as u8 ^ life).collect();
    Frame { start: lsn(number), end: lsn(number + 1), payload }
}

/// Each frame is synced before the next is appended.
fn log_of(env: &Env, frames: u64) -> Log {
    let mut log = Log::create(env, dir(), lsn(0), OPTIONS).unwrap();
    for number in 0..frames {
        log.append(&[frame(number, 0)]).and_then(|()| log.handle().sync()).unwrap();
    }
    log
}

fn read_all(log: &LogHandle) -> Result<Vec<Frame>, Fault> {
    let (mut reader, mut frames) = (log.reader(log.start())?.unwrap(), Vec::new());
    while let Next::Frame(frame) = reader.next(Lsn::MAX)? {
        frames.push(frame);
    }
    Ok(frames)
}

fn segments(env: &Env) -> Vec<PathBuf> {
    let names = env.disk.list(dir()).unwrap();
    names.iter().filter(|name| name.ends_with(".log")).map(|name| dir().join(name)).collect()
}
