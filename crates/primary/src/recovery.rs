//! Makes a database, or brings one back after any kind of stop.
//!
//! The store's files say how far they go on each lane, and from where the WAL must be read again.
//! Replay goes frame by frame and skips what they already hold. Then whatever was still open is
//! aborted in the log itself, so that decoders learn of it in the ordinary way.

use std::collections::BTreeMap;
use std::path::Path;

use freshet_log::{Env, Log, Next, control};
use freshet_store::{Store, StoreOptions};
use freshet_stream::peer::FULL_DISK_PAUSE;
use freshet_types::{DatabaseId, Fault, FrameBuilder, Located, Lsn, Progress, Record, Xid};
use serde::{Deserialize, Serialize};

use crate::applier::apply_to_store;
use crate::{PrimaryOptions, budget};

const IDENTITY: &str = "database";
const WAL: &str = "wal";
const STORE: &str = "store";

/// Written before the database is made and again after, so that a folder that was left half made
/// can be told from one that has lost a part.
#[derive(Serialize, Deserialize)]
enum Identity {
    Making,
    Made(DatabaseId),
}

/// A recovery that finds the disk full is begun again, as it would be after a crash.
pub async fn recover_when_room(env: &Env, options: &PrimaryOptions) -> Result<(DatabaseId, Log, Store), Fault> {
    loop {
        match recover(env, options).await {
            Err(fault) if fault.is_full_disk() => tokio::time::sleep(FULL_DISK_PAUSE).await,
            outcome => return outcome,
        }
    }
}

/// On return the log is durable to its end, the store has applied all of it, and nothing is open.
async fn recover(env: &Env, options: &PrimaryOptions) -> Result<(DatabaseId, Log, Store), Fault> {
    let data = &options.data;
    env.disk.create_dir(data).map_err(Fault::disk(data))?;
    let names = env.disk.list(data).map_err(Fault::disk(data))?;
    let holds = |part: &str| names.iter().any(|name| name == part);
    let store_options = StoreOptions { memory_bytes: budget::store_bytes(options), engine: options.engine };

    let (database, mut log, store) = match control::read(env, &data.join(IDENTITY))? {
        Some(Identity::Made(database)) => {
            if let Some(part) = [WAL, STORE].into_iter().find(|part| !holds(part)) {
                return Err(missing(data, part));
            }
            let log = Log::open(env, &data.join(WAL), options.log)?;
            (database, log, Store::open(env, &data.join(STORE), store_options)?)
        }
        None if holds(WAL) || holds(STORE) => return Err(missing(data, IDENTITY)),
        _ if options.init => create(env, options, store_options)?,
        _ => return Err(Fault::Setup(format!("{} holds no database; pass --init to make one", data.display()))),
    };
    let open = replay(data, &log, &store).await?;
    abort(&mut log, &store, &open)?;
    tracing::info!(%database, position = %store.applied(), aborted = open.len(), "the database is ready");
    Ok((database, log, store))
}

fn create(env: &Env, options: &PrimaryOptions, store_options: StoreOptions) -> Result<(DatabaseId, Log, Store), Fault> {
    let data = &options.data;
    control::write(env, &data.join(IDENTITY), &Identity::Making)?;
    let log = Log::create(env, &data.join(WAL), Lsn::FIRST, options.log)?;
    let store = Store::create(env, &data.join(STORE), Lsn::FIRST, store_options)?;
    let database = DatabaseId(env.random.next_u64());
    control::write(env, &data.join(IDENTITY), &Identity::Made(database))?;
    Ok((database, log, store))
}

/// Returns the large transactions that are open at the end of the log.
async fn replay(data: &Path, log: &Log, store: &Store) -> Result<Vec<Xid>, Fault> {
    let (wal, point, from) = (log.handle(), store.recovery_point(), store.flushed().replay_from);
    let stored = point.unfinished.iter().map(|(_, progress)| progress.through).fold(point.applied, Lsn::max);
    let gap = || {
        Fault::Setup(format!(
            "the WAL in {} holds {} to {}, but the store needs {from} to {stored}; restore the folder from another copy",
            data.join(WAL).display(),
            wal.start(),
            wal.end(),
        ))
    };
    let mut reader = wal.reader(from)?.filter(|_| wal.end() >= stored).ok_or_else(gap)?;
    let mut replay = Replay { store, applied: point.applied, open: point.unfinished.into_iter().collect() };
    loop {
        let frame = match reader.next(Lsn::MAX)? {
            Next::Frame(frame) => frame,
            Next::CaughtUp => return Ok(replay.open.into_keys().collect()),
            Next::Trimmed => return Err(gap()),
        };
        store.admit_bulk().await;
        replay.frame(frame.records()?)?;
        if frame.end > store.applied() {
            store.publish(frame.end, frame.end)?;
        }
    }
}

struct Replay<'a> {
    store: &'a Store,
    /// How far the store's files held the commits.
    applied: Lsn,
    open: BTreeMap<Xid, Progress>,
}

impl Replay<'_> {
    fn frame(&mut self, records: Vec<Located>) -> Result<(), Fault> {
        let is_small = |located: &Located| matches!(located.record, Record::Commit { .. });
        let (mut small, rest): (Vec<_>, Vec<_>) = records.into_iter().partition(is_small);
        small.retain(|commit| commit.end() > self.applied);
        apply_to_store(self.store, &small)?;
        rest.into_iter().try_for_each(|located| self.record(located))
    }

    fn record(&mut self, located: Located) -> Result<(), Fault> {
        let through = located.end();
        if let Some(xid) = located.record.spool() {
            let Some(staged) = self.open.get_mut(&xid).filter(|staged| staged.through < through) else { return Ok(()) };
            match &located.record {
                Record::Changes { run, .. } => {
                    *staged = Progress { through, checksum: staged.checksum + run.checksum };
                    self.store.stage(xid, located.start, &run.unpack()?)?;
                    return self.store.mark_staged(xid, *staged);
                }
                &Record::Cut { checksum, .. } => *staged = Progress { through, checksum },
                _ => unreachable!("a spool holds runs and cuts"),
            }
        } else if through <= self.applied {
            return Ok(());
        }
        match located.record {
            Record::Begin => {
                let xid = Xid(located.start);
                self.open.entry(xid).or_insert(Progress::none(xid));
            }
            Record::StreamCommit { xid, last } if self.open.remove(&xid) != Some(last) => {
                return Err(Fault::Inconsistent(format!("the WAL and the store disagree on transaction {xid}")));
            }
            Record::StreamAbort { xid } => drop(self.open.remove(&xid)),
            _ => {}
        }
        apply_to_store(self.store, &[located])
    }
}

fn abort(log: &mut Log, store: &Store, open: &[Xid]) -> Result<(), Fault> {
    let mut frame = FrameBuilder::new(log.handle().end());
    for &xid in open {
        frame.append(&Record::StreamAbort { xid });
    }
    frame.append(&Record::Running { open: Vec::new() });
    let frame = frame.finish();
    log.append(std::slice::from_ref(&frame))?;
    let end = log.handle().sync()?;
    apply_to_store(store, &frame.records()?)?;
    store.publish(end, end)
}

fn missing(data: &Path, part: &str) -> Fault {
    Fault::Setup(format!("{} is missing; restore the folder from another copy", data.join(part).display()))
}
