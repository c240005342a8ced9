//! The store's own rows. They share the engine with the versions, so a crash cuts both at one instant.
//!
//! A row that claims something is *there* (the mark, progress, a commit) is written after it. A row
//! that *accounts* for versions (an entry, its garbage estimates) is written before them, and deleted after.
//! A transaction is retired in one write, which deletes its status. Its other rows mean nothing from then on.
//!
//! Values are stored by position, but for a [`SegmentName`]. So a new fact needs a new [`Key`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use freshet_segments::Summary;
use freshet_types::wire::Cursor as Bytes;
use freshet_types::{
    DISK_VERSION, DISK_VERSIONS_READ, Fault, Format, History, Lsn, Malformed, Progress, RecoveryPoint, TableId,
    WideRows, Xid,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::engine::{Batch, Cursor};
use crate::estimate::GarbageEstimate;
use crate::layout::{self, SYSTEM, Span};
use crate::transactions::{TransactionStatus, TransactionTable};

/// What [`Store::publish`](crate::Store::publish) was last told, as far as the files know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Flushed {
    pub applied: Lsn,
    pub replay_from: Lsn,
}

/// The commit of a [copy](freshet_types::copy) that was not yet staged, as the log has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeferredCommit {
    pub xid: Xid,
    pub at: Lsn,
    pub last: Progress,
}

/// Makes a segment part of the store. The fields are those of a [`Piece`](crate::segments::Piece).
#[derive(Serialize, Deserialize)]
pub struct SegmentName {
    pub table: TableId,
    pub run: u64,
    pub from: Vec<u8>,
    pub is_final: bool,
    pub summary: Summary,
}

impl SegmentName {
    /// Names the file that has this number.
    pub fn put(&self, number: u64, batch: &mut Batch) {
        batch.put(&[&Key::Segment(number).encode()], &[&Format::SEGMENT_NAME.encode(self)]);
    }
}

/// Names a row. Each comment gives the row's value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Key {
    /// The [`DISK_VERSION`] of the last build that has opened the store.
    Format,
    /// [`Flushed`].
    Mark,
    /// [`Retired`](crate::transactions::Retired).
    Retired,
    /// An LSN above every position that has been staged.
    StagedBelow,
    /// [`History`].
    History,
    /// An LSN at or above every commit that has been [announced](crate::Store::announce).
    Announced,
    /// [`WideRows`].
    WideRows,
    /// The [`GarbageEstimate`] of small transactions' deletes.
    Markers(TableId),
    /// The new key of the [`Op::Moved`](freshet_types::Op::Moved) at this position, until it is filled in.
    Move(TableId, Lsn),
    /// The [`SegmentName`] of the file with this number.
    Segment(u64),
    /// The names of the tables for whose sake the snapshot at this commit [outlasts a crash](crate::lasting).
    Lasting(Lsn),
    /// Nothing.
    Cut(Xid, Range<Lsn>),
    /// [`GarbageEstimate`] that spans all of the transaction's versions in the table.
    Estimate(Xid, TableId),
    /// [`Progress`].
    Progress(Xid),
    /// [`DeferredCommit`].
    Deferred(Xid),
    /// [`TransactionStatus`]. Without it, the transaction's other rows are only left over.
    Status(Xid),
}

const TRANSACTION: u64 = 4;
const UNREADABLE: Malformed = Malformed("one of the store's own rows does not decode");

impl Key {
    pub fn encode(&self) -> Vec<u8> {
        match self {
            Key::Format => words(&[0]),
            Key::Mark => words(&[1]),
            Key::Retired => words(&[2]),
            Key::StagedBelow => words(&[5]),
            Key::History => words(&[8]),
            Key::Announced => words(&[9]),
            Key::WideRows => words(&[6]),
            Key::Segment(number) => words(&[10, *number]),
            Key::Lasting(lsn) => words(&[11, lsn.0]),
            Key::Markers(table) => words(&[3, table.0]),
            Key::Move(table, position) => words(&[7, table.0, position.0]),
            Key::Deferred(xid) => words(&[TRANSACTION, xid.0.0, 2, 1]),
            Key::Cut(xid, range) => words(&[TRANSACTION, xid.0.0, 0, range.start.0, range.end.0]),
            Key::Estimate(xid, table) => words(&[TRANSACTION, xid.0.0, 1, table.0]),
            Key::Progress(xid) => words(&[TRANSACTION, xid.0.0, 2]),
            Key::Status(xid) => words(&[TRANSACTION, xid.0.0, 3]),
        }
    }

    pub fn decode(key: &[u8]) -> Result<Key, Malformed> {
        let (mut key, mut words) = (Bytes(key), Vec::new());
        while !key.is_empty() {
            words.push(u64::from_be_bytes(key.array()?));
        }
        Ok(match words[..] {
            [_, 0] => Key::Format,
            [_, 1] => Key::Mark,
            [_, 2] => Key::Retired,
            [_, 5] => Key::StagedBelow,
            [_, 8] => Key::History,
            [_, 9] => Key::Announced,
            [_, 6] => Key::WideRows,
            [_, 10, number] => Key::Segment(number),
            [_, 11, lsn] => Key::Lasting(Lsn(lsn)),
            [_, 7, table, position] => Key::Move(TableId(table), Lsn(position)),
            [_, TRANSACTION, xid, 2, 1] => Key::Deferred(Xid(Lsn(xid))),
            [_, 3, table] => Key::Markers(TableId(table)),
            [_, TRANSACTION, xid, 0, start, end] => Key::Cut(Xid(Lsn(xid)), Lsn(start)..Lsn(end)),
            [_, TRANSACTION, xid, 1, table] => Key::Estimate(Xid(Lsn(xid)), TableId(table)),
            [_, TRANSACTION, xid, 2] => Key::Progress(Xid(Lsn(xid))),
            [_, TRANSACTION, xid, 3] => Key::Status(Xid(Lsn(xid))),
            _ => return Err(Malformed("the store holds an unknown kind of row")),
        })
    }

    pub fn put(&self, batch: &mut Batch, value: &impl Serialize) {
        batch.put(&[&self.encode()], &[&postcard::to_stdvec(value).expect("a system row is plain data")]);
    }

    /// A batch that only sets this row.
    pub fn set(&self, value: &impl Serialize) -> Batch {
        let mut batch = Batch::default();
        self.put(&mut batch, value);
        batch
    }
}

fn words(words: &[u64]) -> Vec<u8> {
    [SYSTEM.0].iter().chain(words).flat_map(|word| word.to_be_bytes()).collect()
}

pub fn value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    postcard::from_bytes(bytes).map_err(|_| UNREADABLE)
}

pub fn span() -> Span {
    layout::table_span(SYSTEM)
}

pub fn transaction_span(xid: Xid) -> Span {
    words(&[TRANSACTION, xid.0.0])..words(&[TRANSACTION, xid.0.0 + 1])
}

/// By number. The cursor must end with [`span`].
pub fn segment_names(cursor: &mut dyn Cursor) -> Result<BTreeMap<u64, SegmentName>, Fault> {
    let mut names = BTreeMap::new();
    cursor.seek(&Key::Segment(0).encode());
    while let Some((key, bytes)) = cursor.entry()? {
        let Key::Segment(number) = Key::decode(key)? else { break };
        names.insert(number, Format::SEGMENT_NAME.decode(bytes).ok_or(UNREADABLE)?);
        cursor.step();
    }
    Ok(names)
}

/// The part of a transaction's entry that readers have no use for.
#[derive(Default)]
pub struct WriteSummary {
    pub progress: Option<Progress>,
    pub deferred: Option<DeferredCommit>,
    /// For each table that it wrote, and that has not been vacuumed since it ended.
    pub estimates: BTreeMap<TableId, GarbageEstimate>,
}

/// All the system rows.
#[derive(Default)]
pub struct Recovered {
    pub version: u16,
    pub mark: Flushed,
    pub staged_below: Lsn,
    pub history: History,
    pub announced: Lsn,
    pub wide_rows: Option<WideRows>,
    pub tables_with_moves: BTreeSet<TableId>,
    pub transactions: TransactionTable,
    pub summaries: BTreeMap<Xid, WriteSummary>,
    pub markers: BTreeMap<TableId, GarbageEstimate>,
    /// Retired transactions that still have rows.
    pub left_over: BTreeSet<Xid>,
    pub lasting: BTreeMap<Lsn, Vec<String>>,
}

impl Recovered {
    /// Where a store with these rows would go on.
    pub fn recovery_point(&self) -> RecoveryPoint {
        recovery_point(self.mark.applied, &self.transactions, &self.summaries, &self.history)
    }

    /// The cursor must end with [`span`].
    pub fn read(mut cursor: Box<dyn Cursor>) -> Result<Recovered, Fault> {
        let mut all = Recovered::default();
        cursor.seek(&span().start);
        match cursor.entry()?.filter(|(key, _)| *key == Key::Format.encode()).map(|(_, format)| value(format)) {
            Some(Ok(version)) if DISK_VERSIONS_READ.contains(&version) => all.version = version,
            None => return Err(Fault::DamagedStore("its own rows: it is half made, or has lost files".into())),
            _ => {
                let problem = format!("the store is of a format later than {DISK_VERSION}");
                return Err(Fault::Setup(format!("{problem}; restore the directory from another copy")));
            }
        }
        let mut with_status = BTreeSet::new();
        while let Some((key, bytes)) = cursor.entry()? {
            match Key::decode(key)? {
                Key::Format | Key::Segment(_) => {}
                Key::Mark => all.mark = value(bytes)?,
                Key::Retired => all.transactions.retired = value(bytes)?,
                Key::StagedBelow => all.staged_below = value(bytes)?,
                Key::History => all.history = value(bytes)?,
                Key::Announced => all.announced = value(bytes)?,
                Key::WideRows => all.wide_rows = Some(value(bytes)?),
                Key::Lasting(lsn) => drop(all.lasting.insert(lsn, value(bytes)?)),
                Key::Markers(table) => drop(all.markers.insert(table, value(bytes)?)),
                Key::Move(table, _) => drop(all.tables_with_moves.insert(table)),
                Key::Deferred(xid) => all.summaries.entry(xid).or_default().deferred = Some(value(bytes)?),
                Key::Cut(xid, range) => all.transactions.entry(xid).cuts.insert(range),
                Key::Estimate(xid, table) => {
                    all.transactions.entry(xid).writes_catalog |= table.is_catalog();
                    all.summaries.entry(xid).or_default().estimates.insert(table, value(bytes)?);
                }
                Key::Progress(xid) => all.summaries.entry(xid).or_default().progress = Some(value(bytes)?),
                Key::Status(xid) => {
                    all.transactions.entry(xid).status = value::<TransactionStatus>(bytes)?;
                    all.summaries.entry(xid).or_default();
                    with_status.insert(xid);
                }
            }
            cursor.step();
        }
        let known = all.transactions.entries.keys().chain(all.summaries.keys());
        all.left_over = known.filter(|xid| !with_status.contains(xid)).copied().collect();
        for xid in &all.left_over {
            if xid.0 >= all.transactions.retired.through {
                return Err(Malformed("the store holds cuts of a transaction that has no status").into());
            }
            all.transactions.entries.remove(xid);
            all.summaries.remove(xid);
        }
        Ok(all)
    }
}

pub fn recovery_point(
    applied: Lsn,
    transactions: &TransactionTable,
    summaries: &BTreeMap<Xid, WriteSummary>,
    history: &History,
) -> RecoveryPoint {
    let unfinished = summaries
        .iter()
        .filter(|(xid, _)| transactions.get(**xid).is_some_and(|transaction| !transaction.status.has_ended_by(applied)))
        .map(|(&xid, summary)| (xid, summary.progress.unwrap_or(Progress::none(xid))));
    RecoveryPoint { applied, unfinished: unfinished.collect(), history: history.through(applied) }
}
