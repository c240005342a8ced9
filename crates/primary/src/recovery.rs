//! Makes a database, or brings one back after any kind of stop.
//!
//! The store's files say how far they go on each lane, and from where the WAL must be read again.
//! Replay goes frame by frame and skips what they already hold. Then a new epoch begins, whose record
//! aborts whatever was still open, so that decoders learn of it in the ordinary way.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use freshet_env::Env;
use freshet_log::{Log, Next, control};
use freshet_net::peer::FULL_DISK_PAUSE;
use freshet_store::{Handover, Store, StoreOptions};
use freshet_types::{DatabaseId, Epoch, Fault, FrameBuilder, Located, Lsn, Progress, Record, Xid};
use serde::{Deserialize, Serialize};

use crate::applier::apply_to_store;
use crate::peers::BASE_BACKUPS;
use crate::{Primary, PrimaryOptions, budget};

const IDENTITY: &str = "database";
const WAL: &str = "wal";
const STORE: &str = "store";

/// Written before the database is made and again after, so that a directory that was left half made
/// can be told from one that has lost a part.
#[derive(Serialize, Deserialize)]
enum Identity {
    Making,
    /// With the store's place in the directory, which a replica may have chosen.
    Made(DatabaseId, PathBuf),
}

/// A primary's directory, whose log is synced to its end and whose store has applied all of it. Whether
/// it may go on as the primary is not for it to say.
pub struct Recovered {
    env: Env,
    log: Log,
    handover: Handover,
}

impl Recovered {
    /// `None` if the directory is not a primary's. A recovery that finds the disk full is begun again, as
    /// it would be after a crash.
    pub async fn open(env: &Env, options: &PrimaryOptions) -> Result<Option<Recovered>, Fault> {
        loop {
            match recover(env, options).await {
                Err(fault) if fault.is_full_disk() => tokio::time::sleep(FULL_DISK_PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    /// A new database, if the options allow one and the directory holds no part of another.
    pub fn create(env: &Env, options: &PrimaryOptions) -> Result<Recovered, Fault> {
        let (data, identity) = (&options.data, options.data.join(IDENTITY));
        env.disk.create_dir(data).map_err(Fault::disk(data))?;
        if control::read::<Identity>(env, &identity)?.is_none() && (holds(env, data, WAL)? || holds(env, data, STORE)?)
        {
            return Err(missing(data, IDENTITY));
        }
        if !options.init {
            return Err(Fault::Setup(format!("{} holds no database; pass --init to make one", data.display())));
        }
        control::write(env, &identity, &Identity::Making)?;
        let log = Log::create(env, &data.join(WAL), Lsn::FIRST, options.log)?;
        let store = Store::create(env, &data.join(STORE), Lsn::FIRST, store_options(options))?;
        let database = DatabaseId(env.random.next_u64());
        control::write(env, &identity, &Identity::Made(database, STORE.into()))?;
        Ok(Recovered { env: env.clone(), log, handover: Handover { database, dir: STORE.into(), store } })
    }

    pub fn database(&self) -> DatabaseId {
        self.handover.database
    }

    pub fn position(&self) -> Lsn {
        self.log.handle().end()
    }

    pub fn begin(mut self, options: PrimaryOptions, epoch: Epoch) -> Result<Primary, Fault> {
        let opening = log_epoch(&mut self.log, epoch)?;
        self.run(options, epoch, &opening)
    }

    /// Gives up the store, to a replica.
    pub fn resign(self) -> Handover {
        self.handover
    }

    fn run(self, options: PrimaryOptions, epoch: Epoch, opening: &Located) -> Result<Primary, Fault> {
        let Handover { database, store, .. } = &self.handover;
        let open = store.recovery_point().unfinished;
        open.iter().try_for_each(|&(xid, _)| store.abort(xid, opening.end()))?;
        store.publish(opening.end(), opening.end())?;
        tracing::info!(%database, %epoch, aborted = open.len(), "an epoch begins");
        Primary::run(&self.env, options, epoch, self.log, self.handover)
    }
}

impl Primary {
    /// Makes a replica's directory a primary's, with a log that starts where its store stands.
    pub fn take_over(env: &Env, options: PrimaryOptions, handover: Handover, epoch: Epoch) -> Result<Primary, Fault> {
        handover.store.resize(budget::store_bytes(&options))?;
        let applied = handover.store.applied();
        handover.store.publish(applied, applied)?;
        handover.store.flush()?;
        let mut log = Log::create(env, &options.data.join(WAL), applied, options.log)?;
        let opening = log_epoch(&mut log, epoch)?;
        control::write(env, &options.data.join(IDENTITY), &Identity::Made(handover.database, handover.dir.clone()))?;
        Recovered { env: env.clone(), log, handover }.run(options, epoch, &opening)
    }

    /// Removes all that makes the directory a primary's, and leaves the store.
    pub fn forget(env: &Env, data: &Path) -> Result<(), Fault> {
        control::remove(env, &data.join(IDENTITY))?;
        [WAL, BASE_BACKUPS]
            .into_iter()
            .try_for_each(|part| env.disk.remove_dir(&data.join(part)))
            .map_err(Fault::disk(data))
    }
}

async fn recover(env: &Env, options: &PrimaryOptions) -> Result<Option<Recovered>, Fault> {
    let data = &options.data;
    let Some(Identity::Made(database, dir)) = control::read(env, &data.join(IDENTITY))? else { return Ok(None) };
    for part in [WAL, STORE] {
        if !holds(env, data, part)? {
            return Err(missing(data, part));
        }
    }
    let log = Log::open(env, &data.join(WAL), options.log)?;
    let store = Store::open(env, &data.join(&dir), store_options(options))?;
    replay(data, &log, &store).await?;
    Ok(Some(Recovered { env: env.clone(), log, handover: Handover { database, dir, store } }))
}

fn holds(env: &Env, data: &Path, part: &str) -> Result<bool, Fault> {
    Ok(env.disk.list(data).map_err(Fault::disk(data))?.iter().any(|name| name == part))
}

fn store_options(options: &PrimaryOptions) -> StoreOptions {
    StoreOptions { memory_bytes: budget::store_bytes(options), engine: options.engine }
}

fn log_epoch(log: &mut Log, epoch: Epoch) -> Result<Located, Fault> {
    let after = log.handle().end();
    let (opening, mut frame) =
        (Located { start: epoch.first(), record: Record::Epoch { after } }, FrameBuilder::new(after));
    frame.place(&opening);
    log.append(&[frame.finish()])?;
    log.handle().sync().map(|_| opening)
}

async fn replay(data: &Path, log: &Log, store: &Store) -> Result<(), Fault> {
    let (wal, point, from) = (log.handle(), store.recovery_point(), store.flushed().replay_from);
    let stored = point.reach();
    let gap = || {
        Fault::Setup(format!(
            "the WAL in {} holds {} to {}, but the store needs {from} to {stored}; restore the directory from another copy",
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
            Next::CaughtUp => return Ok(()),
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
            Record::Epoch { .. } => {
                let mut ended = self.open.extract_if(.., |&xid, _| located.rules_out(xid));
                ended.try_for_each(|(xid, _)| self.store.abort(xid, through))?;
            }
            _ => {}
        }
        apply_to_store(self.store, &[located])
    }
}

fn missing(data: &Path, part: &str) -> Fault {
    Fault::Setup(format!("{} is missing; restore the directory from another copy", data.join(part).display()))
}
