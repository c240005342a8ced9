//! Measures a deep rollback in one spool that is really on disk.
//!
//! `cargo run --release --example deep_cut -- DIRECTORY GIGABYTES` fills the spool with changes that do not
//! compress, rolls back to a quarter of the way in, rolls back one change, and then aborts.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use freshet_env::Env;
use freshet_log::LogOptions;
use freshet_stream::{RestartPositions, Stream, StreamOptions};
use freshet_types::{
    Change, Checksum, DatabaseId, FrameBuilder, Located, Lsn, Op, Record, RecoveryPoint, Run, TableId, Xid,
};

type Outcome = Result<(), Box<dyn std::error::Error>>;

const XID: Xid = Xid(Lsn::FIRST);
const RUNS_IN_A_CHUNK: usize = 4;

fn main() -> Outcome {
    let mut arguments = std::env::args().skip(1);
    let (Some(dir), Some(gigabytes)) = (arguments.next(), arguments.next()) else {
        return Err("usage: deep_cut DIRECTORY GIGABYTES".into());
    };
    let (env, dir) = (Env::system(), PathBuf::from(dir).join("stream"));
    let options = StreamOptions { retain_bytes: Some(0), memory_bytes: 0, log: LogOptions::default() };
    let start = RecoveryPoint::at(Lsn::FIRST);
    let stream = Stream::create(&env, &dir, options, DatabaseId(1), &start)?;
    let tasks = stream.maintain(|| RestartPositions { needed: Lsn::MAX, resume: Lsn::FIRST });
    let spool = stream.spool(XID).ok_or("no spool")?;
    let append = |records: &[Record]| {
        let mut chunk = FrameBuilder::new(spool.progress().through);
        records.iter().for_each(|record| _ = chunk.append(record));
        stream.append_chunk(&spool, chunk.finish())
    };

    let mut changes = Vec::new();
    for _ in 0..768 {
        let row: Vec<u8> = (0..41).flat_map(|_| env.random.next_u64().to_le_bytes()).collect();
        Change { op: Op::Insert, table: TableId(2), key: &row[..8], row: &row }.encode(&mut changes);
    }
    let (one_change, run) = (changes.len() / 768, Run::pack(&changes)?);
    let chunk = vec![Record::Changes { xid: XID, run }; RUNS_IN_A_CHUNK];
    // A savepoint one change into the next chunk, so that the cut has to divide a run.
    let savepoint = || -> Result<Record, freshet_types::Malformed> {
        let held = spool.progress();
        let checksum = held.checksum + Checksum::of(&changes[..one_change])?;
        Ok(Record::Cut { xid: XID, from: held.through + one_change as u64, checksum })
    };
    let fill = |bytes: u64| -> Outcome {
        while spool.stored_bytes() < bytes {
            append(&chunk)?;
            if spool.unflushed_bytes() > 64 << 20 {
                stream.sync_spool(&spool)?;
            }
        }
        Ok(stream.sync_spool(&spool)?)
    };
    let cut = |name: &str, record: Record| -> Outcome {
        let written = || stream.totals().spool_written_bytes;
        let (before, used, began) = (written(), space(&dir), Instant::now());
        append(&[record])?;
        stream.sync_spool(&spool)?;
        let (took, bytes) = (began.elapsed(), written() - before);
        await_space(&dir, spool.stored_bytes() + (64 << 20));
        println!(
            "{name}: {took:.1?} to durable, {bytes} B written; {used} B became {} B in {:.1?}",
            space(&dir),
            began.elapsed()
        );
        Ok(())
    };

    let bytes = (gigabytes.parse::<f64>()? * 1e9) as u64;
    fill(bytes / 4)?;
    let deep = savepoint()?;
    fill(bytes)?;
    cut("deep cut", deep)?;
    let tiny = savepoint()?;
    append(&chunk)?;
    stream.sync_spool(&spool)?;
    cut("tiny cut", tiny)?;

    let (began, mut commits) = (Instant::now(), FrameBuilder::new(Lsn::FIRST));
    commits.append(&Record::Begin);
    commits.place(&Located { start: spool.progress().through, record: Record::StreamAbort { xid: XID } });
    stream.append_commits(&[commits.finish()])?;
    let took = began.elapsed();
    await_space(&dir, 0);
    println!("abort: {took:.1?}; all space back in {:.1?}", began.elapsed());
    tasks.into_iter().for_each(|task| futures::executor::block_on(task.stop()));
    Ok(Stream::destroy(&env, &dir)?)
}

fn space(dir: &Path) -> u64 {
    let files = std::fs::read_dir(dir.join("spools")).into_iter().flatten().flatten();
    files.filter_map(|file| file.metadata().ok()).map(|file| file.blocks() * 512).sum()
}

fn await_space(dir: &Path, bytes: u64) {
    while space(dir) > bytes {
        std::thread::sleep(Duration::from_millis(20));
    }
}
