//! The head of the write-ahead log, where records get their positions.
//!
//! Appending takes one short lock and copies nothing. Whatever gathers while one sync is under way
//! is the next group. The head also keeps the progress of each large transaction, under the same
//! lock, so that `Running` and `StreamCommit` records are exact at their positions.

mod last_commits;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use freshet_net::status::Totals;
use freshet_types::{Checksum, Fault, Located, Lsn, Progress, Record, Run, TableId, Timestamp, Xid};
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::last_commits::LastCommits;

pub struct Wal {
    head: Mutex<Head>,
    /// A copy of `Head::end` that is read without the lock.
    end: AtomicU64,
    group_opened: Arc<Notify>,
}

#[derive(Default)]
struct Head {
    end: Lsn,
    group: Vec<Located>,
    last_commit: Lsn,
    last_commits: LastCommits,
    last_large_removal: Lsn,
    running: BTreeMap<Xid, Progress>,
    /// The starts of the runs that are logged but not yet in the store.
    unstaged: BTreeSet<Lsn>,
    closed: bool,
    totals: Totals,
}

impl Wal {
    pub fn new(end: Lsn, group_opened: Arc<Notify>) -> Wal {
        let head = Mutex::new(Head { end, ..Head::default() });
        Wal { head, end: AtomicU64::new(end.0), group_opened }
    }

    pub fn end(&self) -> Lsn {
        Lsn(self.end.load(Ordering::Relaxed))
    }

    /// The newest commit with a place in the log, durable or not.
    pub fn last_commit(&self) -> Lsn {
        self.head.lock().last_commit
    }

    /// No commit after this has written the table.
    pub fn last_commit_to(&self, table: TableId) -> Lsn {
        self.head.lock().last_commits.to(table)
    }

    /// The last commit of a large transaction that has deleted a row, or given it another key.
    pub fn last_large_removal(&self) -> Lsn {
        self.head.lock().last_large_removal
    }

    pub fn totals(&self) -> Totals {
        self.head.lock().totals
    }

    /// Returns the record's place, whose end is the commit LSN.
    pub fn commit_small(&self, changes: Bytes, tables: &[TableId]) -> Result<Range<Lsn>, Fault> {
        let mut head = self.head.lock();
        let place = self.append_commit(&mut head, Record::Commit { changes, source: None })?;
        head.last_commits.note_small(tables, place.end);
        Ok(place)
    }

    pub fn begin(&self) -> Result<Xid, Fault> {
        let mut head = self.head.lock();
        let xid = Xid(self.append(&mut head, Record::Begin)?.start);
        head.running.insert(xid, Progress::none(xid));
        Ok(xid)
    }

    /// Returns the run's start and the transaction's progress, or `None` if it has been aborted.
    /// The caller must report the run as [`Wal::staged`].
    pub fn append_run(&self, xid: Xid, run: Run) -> Result<Option<(Lsn, Progress)>, Fault> {
        let mut head = self.head.lock();
        let Some(checksum) = head.running.get(&xid).map(|before| before.checksum + run.checksum) else {
            return Ok(None);
        };
        let place = self.append(&mut head, Record::Changes { xid, run })?;
        let progress = Progress { through: place.end, checksum };
        head.running.insert(xid, progress);
        head.unstaged.insert(place.start);
        Ok(Some((place.start, progress)))
    }

    pub fn staged(&self, run_start: Lsn) {
        self.head.lock().unstaged.remove(&run_start);
    }

    /// Where recovery must start, for a store that holds all that has been staged and `applied`.
    pub fn replay_from(&self, applied: Lsn) -> Lsn {
        self.head.lock().unstaged.first().map_or(applied, |&start| start.min(applied))
    }

    /// Returns the end of the record.
    pub fn cut(&self, xid: Xid, from: Lsn, checksum: Checksum) -> Result<Lsn, Fault> {
        let mut head = self.head.lock();
        let through = self.append(&mut head, Record::Cut { xid, from, checksum })?.end;
        head.running.insert(xid, Progress { through, checksum }).expect("only an open transaction cuts");
        head.totals.cuts += 1;
        Ok(through)
    }

    /// Returns the commit LSN. `checksum` is the transaction's own figure for what it commits.
    pub fn commit_large(&self, xid: Xid, checksum: Checksum, removes: bool) -> Result<Lsn, Fault> {
        let mut head = self.head.lock();
        let last = head.running.remove(&xid).expect("only an open transaction commits");
        assert_eq!(last.checksum, checksum, "the log holds exactly the changes that survive");
        let at = self.append_commit(&mut head, Record::StreamCommit { xid, last, source: None })?.end;
        head.last_commits.note_large(at);
        if removes {
            head.last_large_removal = at;
        }
        Ok(at)
    }

    /// Does nothing if the transaction has ended. If the log is closed, recovery does the aborting.
    pub fn abort(&self, xid: Xid) {
        let mut head = self.head.lock();
        if head.running.remove(&xid).is_some() {
            let _ = self.append(&mut head, Record::StreamAbort { xid });
        }
    }

    /// Returns the record's start, which is as good an id as any other position.
    pub fn heartbeat(&self, time: Timestamp) -> Result<Lsn, Fault> {
        Ok(self.append(&mut self.head.lock(), Record::Heartbeat { time })?.start)
    }

    pub fn list_running(&self) -> Result<(), Fault> {
        let mut head = self.head.lock();
        let open = head.running.iter().map(|(&xid, &progress)| (xid, progress)).collect();
        self.append(&mut head, Record::Running { open }).map(drop)
    }

    /// Leaves positions unused before a heartbeat.
    pub fn skip(&self, bytes: u64, time: Timestamp) {
        let mut head = self.head.lock();
        if !head.closed {
            head.end = head.end + bytes;
            let _ = self.append(&mut head, Record::Heartbeat { time });
        }
    }

    /// Refuses further records, and returns the end of those before.
    pub fn close(&self) -> Lsn {
        let mut head = self.head.lock();
        head.closed = true;
        head.end
    }

    pub fn take_group(&self) -> Vec<Located> {
        let mut head = self.head.lock();
        let next = Vec::with_capacity(head.group.len());
        head.totals.log_syncs += u64::from(!head.group.is_empty());
        std::mem::replace(&mut head.group, next)
    }

    fn append_commit(&self, head: &mut Head, record: Record) -> Result<Range<Lsn>, Fault> {
        let place = self.append(head, record)?;
        head.last_commit = place.end;
        head.totals.commits += 1;
        Ok(place)
    }

    fn append(&self, head: &mut Head, record: Record) -> Result<Range<Lsn>, Fault> {
        if head.closed {
            return Err(Fault::Stopping);
        }
        let place = head.end..head.end + record.span();
        head.group.push(Located { start: place.start, record });
        head.end = place.end;
        self.end.store(place.end.0, Ordering::Relaxed);
        if head.group.len() == 1 {
            self.group_opened.notify_one();
        }
        Ok(place)
    }
}
