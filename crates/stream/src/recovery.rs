//! Makes a stream, opens it again after any kind of stop, or removes it.
//!
//! A directory is a stream exactly while it has a [checkpoint](crate::checkpoint). Recovery reads that, and replays
//! the commit log's tail.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use freshet_env::Env;
use freshet_log::{Log, Next, control};
use freshet_types::{DatabaseId, Fault, Lsn, Malformed, Progress, RecoveryPoint, Xid};

use crate::checkpoint::{Checkpoint, FILE, Listed};
use crate::spool::{Spool, is_mark};
use crate::spool_table::SpoolTable;
use crate::{RestartPositions, Stream, StreamOptions};

impl Stream {
    /// Empties the directory, and starts a stream that goes on from `at`.
    pub fn create(
        env: &Env,
        dir: &Path,
        options: StreamOptions,
        database: DatabaseId,
        at: &RecoveryPoint,
    ) -> Result<Stream, Fault> {
        Stream::destroy(env, dir)?;
        let log = Log::create(env, &dir.join("commits"), at.applied, options.log)?;
        let stream = Stream::assemble(env, dir, options, database, log, SpoolTable::new(at.applied, at.applied));
        stream.0.history.lock().history = at.history.clone();
        env.disk.create_dir(&stream.spools_dir()).map_err(Fault::disk(dir))?;
        for &(xid, origin) in &at.unfinished {
            stream.spool_table().open.insert(xid, Arc::new(stream.new_spool(xid, origin)));
        }
        stream.checkpoint(RestartPositions { needed: at.applied, resume: at.applied })?;
        Ok(stream)
    }

    pub fn destroy(env: &Env, dir: &Path) -> Result<(), Fault> {
        // The checkpoint goes first, so that a directory emptied halfway is never taken for a stream.
        control::remove(env, &dir.join(FILE))?;
        env.disk.remove_dir(dir).map_err(Fault::disk(dir))
    }

    /// The stream that an earlier run left, if any, and its last [`RestartPositions::resume`].
    pub fn open(env: &Env, dir: &Path, options: StreamOptions) -> Result<Option<(Stream, Lsn)>, Fault> {
        let Some(saved) = Stream::read_checkpoint(env, dir)? else { return Ok(None) };
        let resume = saved.resume;
        Ok(Some((Stream::recover(env, dir, options, saved)?.settle(resume)?, resume)))
    }

    /// As [`Stream::open`], but every commit of the result is [whole](crate::whole_commits) and durable.
    pub fn open_whole(env: &Env, dir: &Path, options: StreamOptions) -> Result<Option<(Stream, Lsn)>, Fault> {
        while let Some(saved) = Stream::read_checkpoint(env, dir)? {
            let (checkpointed, resume) = (saved.received, saved.resume);
            let stream = Stream::recover(env, dir, options, saved)?;
            if stream.complete_commits(checkpointed)? {
                return Ok(Some((stream.settle(resume)?, resume)));
            }
        }
        Ok(None)
    }

    fn read_checkpoint(env: &Env, dir: &Path) -> Result<Option<Checkpoint>, Fault> {
        let Some(saved) = control::read::<Checkpoint>(env, &dir.join(FILE))? else { return Ok(None) };
        if saved.spools.iter().any(|listed| listed.committed.is_some_and(|(at, _)| at <= listed.xid.0)) {
            return Err(Fault::damaged(&dir.join(FILE), 0)(Malformed("a transaction commits before it begins")));
        }
        let commits = saved.spools.iter().filter_map(|listed| Some(listed.committed?.0));
        if !commits.chain([saved.received]).is_sorted() {
            return Err(Fault::damaged(&dir.join(FILE), 0)(Malformed("its commits are out of order")));
        }
        Ok(Some(saved))
    }

    /// Opens what a stream has after `at`, where its checkpoint is missing or of no use. The caller must know that the
    /// directory's stream has gone on from there. Nothing then shows whether its commit log has lost its end.
    pub fn open_after(
        env: &Env,
        dir: &Path,
        options: StreamOptions,
        database: DatabaseId,
        at: &RecoveryPoint,
    ) -> Result<Stream, Fault> {
        let unfinished = |&(xid, origin): &(Xid, Progress)| Listed { xid, origin, synced: xid.0, committed: None };
        let (spools, history) = (at.unfinished.iter().map(unfinished).collect(), at.history.clone());
        let saved =
            Checkpoint { database, received: at.applied, history, floor: at.applied, resume: at.applied, spools };
        let spools_dir = dir.join("spools");
        env.disk.list(dir).map_err(Fault::needed(dir))?;
        env.disk.create_dir(&spools_dir).map_err(Fault::disk(&spools_dir))?;
        Stream::recover(env, dir, options, saved)?.settle(at.applied)
    }

    /// The file that makes a directory a stream.
    pub fn checkpoint_in(dir: &Path) -> PathBuf {
        dir.join(FILE)
    }

    fn recover(env: &Env, dir: &Path, options: StreamOptions, saved: Checkpoint) -> Result<Stream, Fault> {
        let log = Log::open(env, &dir.join("commits"), options.log)?;
        let stream =
            Stream::assemble(env, dir, options, saved.database, log, SpoolTable::new(saved.received, saved.floor));
        stream.0.history.lock().history = saved.history;

        let names = stream.spool_files()?;
        let aborted: BTreeSet<Xid> = names.iter().filter(|(_, name)| is_mark(name)).map(|&(xid, _)| xid).collect();
        let listed: BTreeSet<Xid> = saved.spools.iter().map(|listed| listed.xid).collect();
        let unlisted = names.iter().map(|&(xid, _)| xid).filter(|xid| !listed.contains(xid));
        let begun_since = saved.received..stream.0.log.end();
        let (newer, stale): (BTreeSet<Xid>, _) = unlisted.partition(|xid| begun_since.contains(&xid.0));
        let newer =
            newer.into_iter().map(|xid| Listed { xid, origin: Progress::none(xid), synced: xid.0, committed: None });
        for Listed { xid, origin, synced, committed } in saved.spools.into_iter().chain(newer) {
            let spool = stream.new_spool(xid, origin);
            let spool = Arc::new(if aborted.contains(&xid) { spool } else { spool.recover(synced)? });
            let mut table = stream.spool_table();
            table.open.insert(xid, spool);
            if let Some((at, last)) = committed {
                table.commit(xid, at, last);
            }
        }
        stream.remove_spools(&stale)?;
        stream.replay(saved.received)?;
        // One whose `Begin` the log has lost is dropped with the others that are ahead.
        aborted.range(..Xid(stream.received())).for_each(|&xid| stream.spool_table().abort(xid));
        Ok(stream)
    }

    /// The last step of a recovery, which may write a checkpoint.
    fn settle(self, resume: Lsn) -> Result<Stream, Fault> {
        self.drop_spools_ahead(resume)?;
        // A power cut must not bring back half of a spool whose name is about to be used again.
        self.sync_spool_names().map(|()| self)
    }

    /// For a restore, which has no upstream: takes in the chunks that were written but not yet synced.
    pub fn salvage_spools(&self) -> Result<(), Fault> {
        let spools: Vec<_> = self.spool_table().unfinished(Lsn::ZERO).cloned().collect();
        spools.iter().try_for_each(|spool| spool.salvage())
    }

    /// The same for transactions that have committed. A replica may have shown those, and no other node may have them.
    pub fn salvage_committed_spools(&self) -> Result<(), Fault> {
        let spools: Vec<_> = self.spool_table().unfinished(Lsn::ZERO).cloned().collect();
        let is_short = |spool: &&Arc<Spool>| spool.commit().is_some_and(|(_, last)| spool.progress() != last);
        spools.iter().filter(is_short).try_for_each(|spool| spool.salvage())
    }

    /// The stream's tip says nothing of a transaction whose `Begin` is not in the commit log. If the log has forked
    /// meanwhile, another may now have its id. So its chunks are fetched again, unless a base backup had the first.
    fn drop_spools_ahead(&self, resume: Lsn) -> Result<(), Fault> {
        let mut table = self.spool_table();
        let first = Xid(table.received);
        let ahead = table.open.extract_if(first.., |_, spool| spool.late_origin().is_none());
        let ahead: Vec<_> = ahead.map(|(_, spool)| spool).collect();
        if ahead.is_empty() {
            return Ok(());
        }
        table.discarded.extend(ahead);
        drop(table);
        self.checkpoint(RestartPositions { needed: Lsn::ZERO, resume })
    }

    fn replay(&self, from: Lsn) -> Result<(), Fault> {
        let end = self.0.log.end();
        if let Some(mut reader) = self.read_commits(from)? {
            while let Next::Frame(frame) = reader.next(end)? {
                let records = frame.records()?;
                // A store may stand within a frame.
                self.enter(&records[records.partition_point(|located| located.end() <= from)..], frame.end)?;
            }
        }
        self.count(|totals| totals.commits = 0);
        match self.received() == end {
            true => Ok(()),
            false => Err(Fault::damaged(&self.0.dir.join("commits"), 0)(Malformed("it does not hold its checkpoint"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_env::sim::World;
    use freshet_log::LogOptions;
    use freshet_types::{Change, Epoch, FrameBuilder, Located, Op, Record, Run, TableId};

    use super::*;

    #[test]
    fn a_checkpoint_with_an_impossible_commit_is_damaged() {
        World::run(1, async |world| {
            let (env, dir, xid) = (world.machine("replica").env(), Path::new("/stream"), Xid(Lsn::FIRST));
            let options =
                StreamOptions { retain_bytes: Some(0), memory_bytes: 0, log: LogOptions { segment_bytes: 1024 } };
            let at =
                RecoveryPoint { unfinished: vec![(xid, Progress::none(xid))], ..RecoveryPoint::at(Lsn::FIRST + 1) };
            Stream::create(&env, dir, options, DatabaseId(1), &at).unwrap();
            let mut saved: Checkpoint = control::read(&env, &dir.join(FILE)).unwrap().unwrap();
            saved.spools[0].committed = Some((Lsn::ZERO, Progress::none(xid)));
            control::write(&env, &dir.join(FILE), &saved).unwrap();
            assert!(matches!(Stream::open(&env, dir, options), Err(Fault::Damaged { .. })));
        });
    }

    #[test]
    fn a_spool_that_is_ahead_of_the_commit_log_does_not_outlast_a_restart() {
        World::run(1, async |world| {
            let (env, dir, xid) = (world.machine("decoder").env(), Path::new("/stream"), Xid(Lsn::FIRST + 5));
            let options =
                StreamOptions { retain_bytes: Some(0), memory_bytes: 0, log: LogOptions { segment_bytes: 1024 } };
            let stream = Stream::create(&env, dir, options, DatabaseId(1), &RecoveryPoint::at(Lsn::FIRST)).unwrap();
            stream.spool(xid).unwrap();
            stream.checkpoint(RestartPositions { needed: Lsn::FIRST, resume: Lsn::FIRST }).unwrap();
            let (stream, _) = Stream::open(&env, dir, options).unwrap().unwrap();
            assert!(stream.holdings().held.is_empty());
        });
    }

    #[test]
    fn a_transaction_that_an_epoch_keeps_outlasts_a_restart_and_commits_whole() {
        World::run(1, async |world| {
            let (env, dir) = (world.machine("replica").env(), Path::new("/stream"));
            let options =
                StreamOptions { retain_bytes: Some(0), memory_bytes: 0, log: LogOptions { segment_bytes: 1024 } };
            let stream = Stream::create(&env, dir, options, DatabaseId(1), &RecoveryPoint::at(Lsn::FIRST)).unwrap();
            let write_row = |stream: &Stream, xid, start| {
                let (mut changes, spool) = (Vec::new(), stream.spool(xid).unwrap());
                Change { op: Op::Insert, table: TableId(9), key: b"key", row: b"row" }.encode(&mut changes);
                let record = Record::Changes { xid, run: Run::pack(&changes).unwrap() };
                stream.append_records(&spool, &[Located { start, record }]).unwrap();
                spool.progress()
            };
            let mut log = FrameBuilder::new(Lsn::FIRST);
            let [xid, _aborted] = [(); 2].map(|()| Xid(log.append(&Record::Begin)));
            let before = write_row(&stream, xid, log.end());
            let (after, start) = (before.through, Epoch(1).first());
            log.place(&Located { start, record: Record::Epoch { after, kept: vec![xid] } });
            log.append(&Record::Term { id: 7, kept: vec![xid] });
            stream.append_commits(&[log.finish()]).unwrap();
            stream.checkpoint(RestartPositions { needed: Lsn::FIRST, resume: Lsn::FIRST }).unwrap();

            let (stream, _) = Stream::open(&env, dir, options).unwrap().unwrap();
            assert_eq!(Vec::from_iter(stream.spool_table().open.keys().copied()), [xid]);
            let last = write_row(&stream, xid, stream.received());
            assert_eq!(last.checksum, before.checksum + before.checksum);
            let mut log = FrameBuilder::new(stream.received());
            log.place(&Located { start: last.through, record: Record::StreamCommit { xid, last, source: None } });
            stream.append_commits(&[log.finish()]).unwrap();
            assert_eq!(stream.holdings().whole, stream.received());
        });
    }
}
