//! A voter's durable state: the WAL, and a control file with its term, its vote and the WAL's outline.
//!
//! Writes go in this order: truncate the WAL, replace the control file, append, sync. So after any crash the
//! outline is right for every entry in the WAL, and may only say too much of entries that did not get there.
//! An old control file would say too little. So it is held against the last entry's term and last change of members.
//! A lone voter then syncs the WAL's witness as well: no other has its commits, so it must know if they are damaged.
//!
//! A base backup replaces the WAL and the store together. Each such *generation* has directories of its own, and
//! the control file names the one that counts. The old one goes only after the new one is whole.
//!
//! A founder of several voters keeps a marker until its WAL first takes an entry. While that is there the directory
//! holds no commit, so it is no loss if it is damaged.

use std::path::{Path, PathBuf};

use freshet_env::Env;
use freshet_log::{Log, LogHandle, LogOptions, LogReader, Next, control, dismiss_witness};
use freshet_types::{DatabaseId, Fault, Lsn, Malformed};
use serde::{Deserialize, Serialize};

use crate::entry::{Entry, Point};
use crate::members::{Member, Members, VoterId};
use crate::outline::Outline;

const UNUSED: &str = "unused";

/// Where a new WAL starts. All before it is committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Base {
    pub database: DatabaseId,
    pub(crate) point: Point,
    pub(crate) outline: Outline,
    /// A founder that is alone may never be reached at its address, so it must know itself by its disk.
    #[serde(skip)]
    pub(crate) founder: Option<VoterId>,
}

impl Base {
    /// Of a new history, whose voters are at these addresses.
    pub fn new(env: &Env, database: DatabaseId, lsn: Lsn, addresses: &[String]) -> Base {
        let outline = Outline::new(env.random.next_u64(), new_members(env, addresses));
        let founder = outline.members_at(1).sole_voter();
        Base { database, point: Point { term: 1, index: 1, lsn }, outline, founder }
    }

    pub fn lsn(&self) -> Lsn {
        self.point.lsn
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Control {
    pub database: DatabaseId,
    pub generation: u64,
    /// Which member it was when it last ran.
    pub me: Option<VoterId>,
    pub term: u64,
    pub vote: Option<VoterId>,
    /// It votes for no log below this: see [`crate::join`].
    pub floor: Point,
    /// Where this generation's WAL started, before any trimming.
    pub base: Point,
    pub outline: Outline,
}

impl Control {
    fn has_one_voter(&self) -> bool {
        self.outline.members_at(u64::MAX).sole_voter().is_some()
    }
}

/// What must be on disk before some messages may leave.
pub(crate) struct Writes {
    pub control: Option<Control>,
    /// They replace whatever the WAL holds from the first one's position on.
    pub entries: Vec<Entry>,
}

/// What a WAL was found to hold: `trimmed <= committed`, and `tail` is every entry after `committed`.
#[derive(Clone)]
pub(crate) struct Contents {
    pub control: Control,
    pub trimmed: u64,
    pub committed: Point,
    pub tail: Vec<Entry>,
}

pub struct Wal {
    env: Env,
    control_path: PathBuf,
    log: Log,
    /// By the last members in the WAL.
    has_one_voter: bool,
    /// Where the marker may lie, until the first entry.
    unused: Option<PathBuf>,
    pub(crate) opened: Contents,
}

impl Wal {
    /// The place of a generation's WAL, or of its store.
    pub fn part(data: &Path, name: &str, generation: u64) -> PathBuf {
        data.join(if generation == 0 { name.to_owned() } else { format!("{name}-{generation}") })
    }

    pub fn control_path(data: &Path) -> PathBuf {
        data.join("voter")
    }

    /// Their addresses, if the control file can be read.
    pub fn voters(env: &Env, data: &Path) -> Vec<String> {
        let Ok(Some(Control { outline, .. })) = control::read(env, &Wal::control_path(data)) else { return Vec::new() };
        outline.members_at(u64::MAX).voters().map(|voter| voter.address.clone()).collect()
    }

    /// For a founder, before it makes a database that has other voters.
    pub fn mark_unused(env: &Env, data: &Path) -> Result<(), Fault> {
        control::write(env, &data.join(UNUSED), &())
    }

    /// Before a store that may hold commits becomes the directory's own.
    pub fn mark_used(env: &Env, data: &Path) -> Result<(), Fault> {
        control::remove(env, &data.join(UNUSED))
    }

    /// Whether the directory has never held a commit, whatever has become of its other files.
    pub fn is_unused(env: &Env, data: &Path) -> bool {
        env.disk.open(&data.join(UNUSED)).is_ok()
    }

    /// Makes `generation` the directory's own, so its store must be whole already. The vote of an `earlier` one is kept.
    pub fn create(
        env: &Env,
        data: &Path,
        generation: u64,
        base: Base,
        options: LogOptions,
        earlier: Option<&Wal>,
    ) -> Result<(), Fault> {
        let Base { database, point, outline, founder } = base;
        Log::create(env, &Wal::part(data, "wal", generation), point.lsn, options)?;
        let (me, term, vote, floor) = match earlier.map(|wal| &wal.opened.control) {
            Some(it) if it.term >= point.term => (it.me, it.term, it.vote, it.floor),
            Some(it) => (it.me, point.term, Some(VoterId::UNKNOWN), it.floor),
            None => (None, point.term, Some(VoterId::UNKNOWN), Point::default()),
        };
        let me = me.or(founder);
        let control = Control { database, generation, me, term, vote, floor, base: point, outline };
        control::write(env, &Wal::control_path(data), &control)
    }

    /// `None` if the directory is not a voter's.
    pub fn open(env: &Env, data: &Path, options: LogOptions) -> Result<Option<Wal>, Fault> {
        let Some(wal) = Wal::open_with_any_members(env, data, options)? else { return Ok(None) };
        if wal.opened.control.outline.last_change() < wal.last_change() {
            let cause = Malformed("it is older than the WAL, and lacks a change of the voters");
            return Err(Fault::damaged(&wal.control_path, 0)(cause));
        }
        Ok(Some(wal))
    }

    /// The index of the last change of members, by the last entry.
    fn last_change(&self) -> u64 {
        self.opened.tail.last().map_or(0, |last| last.last_change)
    }

    fn open_with_any_members(env: &Env, data: &Path, options: LogOptions) -> Result<Option<Wal>, Fault> {
        let control_path = Wal::control_path(data);
        let Some(mut control) = control::read::<Control>(env, &control_path)? else { return Ok(None) };
        let dir = Wal::part(data, "wal", control.generation);
        let log = Log::open_witnessed(env, &dir, options)?;
        let (trimmed, committed, tail) = read_ends(&log.handle(), &control)?;
        let last = tail.last().map_or(committed, Entry::point);
        if !control.outline.covers(trimmed) || control.outline.term_at(last.index) != Some(last.term) {
            return Err(Fault::damaged(&dir, 0)(Malformed("the WAL does not match the voter's control file")));
        }
        if control.outline.truncate(last.index) {
            control::write(env, &control_path, &control)?;
        }
        let (has_one_voter, opened) = (control.has_one_voter(), Contents { control, trimmed, committed, tail });
        let unused = Some(data.join(UNUSED));
        Ok(Some(Wal { env: env.clone(), control_path, log, has_one_voter, unused, opened }))
    }

    /// For a disaster: lets the WAL be opened without a damaged end. Returns how far it is known to have gone.
    pub fn dismiss_witness(env: &Env, data: &Path) -> Result<Lsn, Fault> {
        let control = control::read::<Control>(env, &Wal::control_path(data))?;
        control.map_or(Ok(Lsn::ZERO), |control| dismiss_witness(env, &Wal::part(data, "wal", control.generation)))
    }

    pub fn database(&self) -> DatabaseId {
        self.opened.control.database
    }

    pub fn generation(&self) -> u64 {
        self.opened.control.generation
    }

    /// Its end may not be committed.
    pub fn log(&self) -> LogHandle {
        self.log.handle()
    }

    /// If so, a WAL that began there would lack entries that this voter may have acknowledged.
    pub fn holds(&self, base: &Base) -> bool {
        let Contents { control, committed, tail, .. } = &self.opened;
        let is_in_tail = tail.iter().any(|entry| entry.point() == base.point);
        control.database == base.database && (base.point.index <= committed.index || is_in_tail)
    }

    /// Whether no other voter has a copy.
    pub fn is_alone(&self) -> bool {
        let Control { outline, me, .. } = &self.opened.control;
        me.is_some() && outline.members_at(u64::MAX).sole_voter() == *me
    }

    /// For a disaster: makes this the only voter, so that its next start commits the whole WAL. The members are new,
    /// so none of the old ones can take part in what follows. Returns the WAL's end, unless the directory is no voter's.
    pub fn make_alone(env: &Env, data: &Path, options: LogOptions, address: &str) -> Result<Option<Lsn>, Fault> {
        let Some(wal) = Wal::open_with_any_members(env, data, options)? else { return Ok(None) };
        let (last_change, end) = (wal.last_change(), wal.log().end());
        let Contents { mut control, .. } = wal.opened;
        let members = new_members(env, &[address.to_owned()]);
        (control.me, control.floor) = (members.sole_voter(), Point::default());
        control.outline.replace_members(members, last_change);
        control::write(env, &wal.control_path, &control).map(|()| Some(end))
    }

    /// Durable on return. It waits while the disk is full.
    pub(crate) async fn write(&mut self, Writes { control, entries }: Writes) -> Result<(), Fault> {
        // The entries that are written with the arrival of a second voter are still committed by one.
        let (log, had_one_voter) = (self.log.handle(), self.has_one_voter);
        if let Some(first) = entries.first().filter(|first| first.frame.start < log.end()) {
            self.log.truncate(first.frame.start)?;
        }
        if let Some(marker) = self.unused.take_if(|_| !entries.is_empty()) {
            self.env.room.insist(|| control::remove(&self.env, &marker)).await?;
        }
        if let Some(control) = control {
            self.env.room.insist(|| control::write(&self.env, &self.control_path, &control)).await?;
            self.has_one_voter = control.has_one_voter();
        }
        self.log.append_when_room(&Vec::from_iter(entries.iter().map(Entry::stored))).await?;
        log.sync()?;
        if had_one_voter || self.has_one_voter { log.sync_witness() } else { Ok(()) }
    }
}

fn new_members(env: &Env, addresses: &[String]) -> Members {
    let voter = |address: &String| Member {
        id: VoterId::from_random(env.random.next_u64()),
        address: address.clone(),
        is_learner: false,
    };
    Members(addresses.iter().map(voter).collect())
}

/// The fields of [`Contents`] that come from the WAL.
fn read_ends(log: &LogHandle, control: &Control) -> Result<(u64, Point, Vec<Entry>), Fault> {
    let Some(first) = entry_after(log, log.start())? else { return Ok((control.base.index, control.base, Vec::new())) };
    let last = entry_after(log, Lsn(log.end().0 - 1))?.expect("a log with a first entry has a last");
    let (trimmed, mut tail) = (first.index - 1, Vec::new());
    let index = last.committed.max(trimmed);
    EntryReader::new(log.clone()).read(index + 1, u64::MAX, usize::MAX, &mut tail)?;
    let lsn = tail.first().ok_or(Malformed("the WAL lacks an entry"))?.frame.start;
    Ok((trimmed, Point { term: control.outline.term_at(index).unwrap_or(0), index, lsn }, tail))
}

/// The first entry that ends after `lsn`. `None` if it is trimmed, or not yet written.
pub(crate) fn entry_after(log: &LogHandle, lsn: Lsn) -> Result<Option<Entry>, Fault> {
    log.reader(lsn)?.map_or(Ok(None), |mut reader| next_entry(&mut reader))
}

fn next_entry(reader: &mut LogReader) -> Result<Option<Entry>, Fault> {
    match reader.next(Lsn::MAX)? {
        Next::Frame(stored) => Ok(Some(Entry::decode(&stored)?)),
        Next::CaughtUp | Next::Trimmed => Ok(None),
    }
}

/// Reads entries by their indexes. It is quick when each call goes on where the last one stopped.
pub(crate) struct EntryReader {
    log: LogHandle,
    /// With the index that it will read next.
    reader: Option<(u64, LogReader)>,
}

impl EntryReader {
    pub fn new(log: LogHandle) -> EntryReader {
        EntryReader { log, reader: None }
    }

    /// Adds entries from `first` through `last` to `into`, until it has passed `bytes_max`. Adds none if `first` is trimmed.
    pub fn read(&mut self, first: u64, last: u64, bytes_max: usize, into: &mut Vec<Entry>) -> Result<(), Fault> {
        let mut reader = match self.reader.take() {
            Some((next, reader)) if next == first => reader,
            _ => match self.log.reader(self.segment_of(first)?)? {
                Some(reader) => reader,
                None => return Ok(()),
            },
        };
        let (mut next, mut bytes) = (first, 0);
        while next <= last && bytes < bytes_max {
            match next_entry(&mut reader)? {
                Some(entry) if entry.index < next => {}
                Some(entry) if entry.index == next => {
                    (next, bytes) = (next + 1, bytes + entry.bytes.len());
                    into.push(entry);
                }
                _ => return Ok(()),
            }
        }
        self.reader = Some((next, reader));
        Ok(())
    }

    /// The start of the last segment whose first entry is not after `index`.
    fn segment_of(&self, index: u64) -> Result<Lsn, Fault> {
        let starts = self.log.segment_starts();
        let (mut low, mut high) = (0, starts.len());
        while high - low > 1 {
            let middle = (low + high) / 2;
            match entry_after(&self.log, starts[middle])? {
                Some(first) if first.index <= index => low = middle,
                None if starts[middle] < self.log.start() => low = middle,
                _ => high = middle,
            }
        }
        Ok(starts[low])
    }
}
