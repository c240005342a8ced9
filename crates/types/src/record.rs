//! The records of the primary's log. One vocabulary serves three logs:
//!
//! ```text
//! WAL         Commit  Begin  Changes  Commit  Changes  Cut  Heartbeat  Changes  StreamCommit
//! commit log  Commit  Begin     .     Commit     .      .   Heartbeat     .     StreamCommit
//! spool          .      .    Changes     .    Changes  Cut      .      Changes       .
//! ```
//!
//! The decoder sorts records and rewrites none, so each keeps its position wherever it goes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::run::RUN_BYTES_MAX;
use crate::wire::{Cursor, put_counted, put_signed, put_varint};
use crate::{Checksum, Fault, History, Lsn, Malformed, Run, Timestamp, Xid};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    /// A small transaction, whole. Its commit LSN is the record's end.
    Commit {
        changes: Bytes,
        source: Option<SourceCommit>,
    },
    /// A transaction has grown large. Its id is the record's start.
    Begin,
    /// More changes of a large transaction.
    Changes {
        xid: Xid,
        run: Run,
    },
    /// ROLLBACK TO: the transaction's changes from position `from` up to this record are void.
    /// `checksum` is that of the changes that remain. Two cuts are either disjoint or nested.
    Cut {
        xid: Xid,
        from: Lsn,
        checksum: Checksum,
    },
    /// Behind PostgreSQL, what a decoder needs to go on with the transaction from here, in a later
    /// session. It lies in the spool, changes no row, and means nothing to a replica.
    Bookmark {
        xid: Xid,
        state: Bytes,
    },
    /// A large transaction commits, at this record's end. `last` is how far its spool goes.
    StreamCommit {
        xid: Xid,
        last: Progress,
        source: Option<SourceCommit>,
    },
    StreamAbort {
        xid: Xid,
    },
    /// The primary is alive, and this is its clock.
    Heartbeat {
        time: Timestamp,
    },
    /// The large transactions that are open here. A reader with no past can start after this record.
    Running {
        open: Vec<(Xid, Progress)>,
    },
    /// Behind PostgreSQL, the first record of a session with the source. It aborts every open transaction but those
    /// that are `kept`. The log before it ended at `after`: a node that holds anything between there and here holds
    /// what never happened.
    Epoch {
        after: Lsn,
        kept: Vec<Xid>,
    },
    /// A leader's first record, and the second of an epoch. It aborts every open transaction but those that are `kept`.
    /// See [`History`] for the id.
    Term {
        id: u64,
        kept: Vec<Xid>,
    },
}

/// Which of a PostgreSQL source's commits a commit of ours stands for.
///
/// Copies and the decoder's own bookkeeping have none. Nor have the commits of the built-in primary,
/// or those that format 7 logged. It takes up no positions, and no transaction's checksum covers it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SourceCommit {
    /// The source's id of the top-level transaction.
    pub xid: u32,
    /// By the source's clock. Through pgoutput, a commit that has a replication origin has the origin's time.
    pub time: Timestamp,
    /// The end of the commit record in the source's WAL.
    pub end: Lsn,
}

impl SourceCommit {
    /// Writes the differences from `previous`, the frame's last, and takes its place. Neighbours are
    /// close in all three fields, so this takes about 5 bytes rather than 20.
    fn encode(self, out: &mut Vec<u8>, previous: &mut SourceCommit) {
        put_signed(out, (self.xid.wrapping_sub(previous.xid) as i32).into());
        put_signed(out, self.time.0.wrapping_sub(previous.time.0) as i64);
        put_signed(out, self.end.0.wrapping_sub(previous.end.0) as i64);
        *previous = self;
    }

    #[inline]
    fn decode(cursor: &mut Cursor, previous: &mut SourceCommit) -> Result<SourceCommit, Malformed> {
        *previous = SourceCommit {
            xid: previous.xid.wrapping_add(cursor.signed()? as u32),
            time: Timestamp(previous.time.0.wrapping_add_signed(cursor.signed()?)),
            end: Lsn(previous.end.0.wrapping_add_signed(cursor.signed()?)),
        };
        Ok(*previous)
    }
}

/// How much of a large transaction some place holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The end of its spool's last record; the id itself before the first.
    pub through: Lsn,
    /// Of the changes up to there that no cut up to there has voided.
    pub checksum: Checksum,
}

impl Progress {
    pub fn none(xid: Xid) -> Progress {
        Progress { through: xid.0, checksum: Checksum::default() }
    }
}

/// A [`Record::Bookmark`] that has been found in a spool.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bookmark {
    pub xid: Xid,
    /// Of the record. Whoever goes on from it cuts all that follows.
    pub end: Lsn,
    pub state: Vec<u8>,
}

impl Bookmark {
    /// Only so many of a spool's last positions are searched for bookmarks.
    pub const SOUGHT_WITHIN: u64 = 512 << 20;
}

/// Where a copy of the database stands on each lane, and so where its stream must resume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryPoint {
    /// Every commit up to here is whole in the copy.
    pub applied: Lsn,
    /// Every large transaction that the copy knows and that had not ended by `applied`, in id order.
    pub unfinished: Vec<(Xid, Progress)>,
    /// Through `applied`.
    pub history: History,
}

impl RecoveryPoint {
    /// With no transaction open, in a log that has had no term.
    pub fn at(applied: Lsn) -> RecoveryPoint {
        RecoveryPoint { applied, unfinished: Vec::new(), history: History::default() }
    }

    /// The furthest position of which the copy holds anything.
    pub fn reach(&self) -> Lsn {
        self.unfinished.iter().map(|(_, progress)| progress.through).fold(self.applied, Lsn::max)
    }
}

/// A record and its place in the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Located {
    pub start: Lsn,
    pub record: Record,
}

impl Located {
    pub fn end(&self) -> Lsn {
        self.start + self.record.span()
    }

    /// Whether the record says that the transaction, which began before it, is not open.
    pub fn rules_out(&self, xid: Xid) -> bool {
        xid.0 < self.start
            && match &self.record {
                Record::Running { open } => open.iter().all(|&(listed, _)| listed != xid),
                Record::Epoch { kept, .. } | Record::Term { kept, .. } => !kept.contains(&xid),
                _ => false,
            }
    }

    /// Fails if the record begins an epoch that does without some of what is held, through `held`.
    pub fn check_follows(&self, held: Lsn) -> Result<(), Fault> {
        match self.record {
            Record::Epoch { after, .. } if after < held && held <= self.start => Err(Fault::Diverged(format!(
                "this node holds the log through {held}, but the primary has gone on from {after}"
            ))),
            _ => Ok(()),
        }
    }
}

const UNKNOWN: Malformed = Malformed("unknown kind of record");

mod tag {
    pub const COMMIT: u8 = 1;
    pub const BEGIN: u8 = 2;
    pub const CHANGES: u8 = 3;
    pub const CUT: u8 = 4;
    pub const STREAM_COMMIT: u8 = 5;
    pub const STREAM_ABORT: u8 = 6;
    pub const HEARTBEAT: u8 = 7;
    pub const RUNNING: u8 = 8;
    pub const EPOCH: u8 = 9;
    pub const TERM: u8 = 10;
    pub const BOOKMARK: u8 = 11;
    /// Added to a tag if the record's optional last field follows: its `source`, or what is `kept`.
    pub const EXTENDED: u8 = 0x80;
}

impl Record {
    /// How many LSNs the record occupies; never zero.
    pub fn span(&self) -> u64 {
        match self {
            Record::Commit { changes, .. } => Record::commit_span(changes),
            Record::Changes { run, .. } => run.length.into(),
            _ => 1,
        }
    }

    pub(crate) fn commit_span(changes: &[u8]) -> u64 {
        changes.len() as u64 + 1
    }

    /// The transaction whose spool the record belongs in, or `None` if it belongs in the commit log.
    pub fn spool(&self) -> Option<Xid> {
        match self {
            Record::Changes { xid, .. } | Record::Cut { xid, .. } | Record::Bookmark { xid, .. } => Some(*xid),
            _ => None,
        }
    }

    /// `previous` is the last source commit of the frame so far.
    pub(crate) fn encode(&self, out: &mut Vec<u8>, previous: &mut SourceCommit) {
        let tag_at = out.len();
        self.encode_required(out, previous);
        match self {
            Record::StreamCommit { source: Some(source), .. } => source.encode(out, previous),
            Record::Epoch { kept, .. } | Record::Term { kept, .. } if !kept.is_empty() => {
                put_varint(out, kept.len() as u64);
                kept.iter().for_each(|xid| put_varint(out, xid.0.0));
            }
            _ => return,
        }
        out[tag_at] |= tag::EXTENDED;
    }

    /// Encodes a whole [`Record::Commit`].
    pub(crate) fn encode_commit(
        changes: &[u8],
        source: Option<SourceCommit>,
        out: &mut Vec<u8>,
        previous: &mut SourceCommit,
    ) {
        out.push(if source.is_some() { tag::COMMIT | tag::EXTENDED } else { tag::COMMIT });
        put_counted(out, changes);
        source.into_iter().for_each(|source| source.encode(out, previous));
    }

    /// Leaves out the optional field of any record but a small commit.
    fn encode_required(&self, out: &mut Vec<u8>, previous: &mut SourceCommit) {
        match self {
            Record::Commit { changes, source } => Record::encode_commit(changes, *source, out, previous),
            Record::Begin => out.push(tag::BEGIN),
            Record::Changes { xid, run } => {
                out.push(tag::CHANGES);
                put_varint(out, xid.0.0);
                put_varint(out, run.length.into());
                out.extend(run.checksum.0.to_le_bytes());
                put_counted(out, &run.packed);
            }
            Record::Cut { xid, from, checksum } => {
                out.push(tag::CUT);
                put_progress(out, *xid, Progress { through: *from, checksum: *checksum });
            }
            Record::Bookmark { xid, state } => {
                out.push(tag::BOOKMARK);
                put_varint(out, xid.0.0);
                put_counted(out, state);
            }
            Record::StreamCommit { xid, last, .. } => {
                out.push(tag::STREAM_COMMIT);
                put_progress(out, *xid, *last);
            }
            Record::StreamAbort { xid } => {
                out.push(tag::STREAM_ABORT);
                put_varint(out, xid.0.0);
            }
            Record::Heartbeat { time } => {
                out.push(tag::HEARTBEAT);
                put_varint(out, time.0);
            }
            Record::Running { open } => {
                out.push(tag::RUNNING);
                put_varint(out, open.len() as u64);
                open.iter().for_each(|&(xid, progress)| put_progress(out, xid, progress));
            }
            Record::Epoch { after, .. } => {
                out.push(tag::EPOCH);
                put_varint(out, after.0);
            }
            Record::Term { id, .. } => {
                out.push(tag::TERM);
                out.extend(id.to_le_bytes());
            }
        }
    }

    /// `cursor` must lie within `backing`, which the record then shares.
    #[inline]
    pub(crate) fn decode(
        cursor: &mut Cursor,
        backing: &Bytes,
        previous: &mut SourceCommit,
    ) -> Result<Record, Malformed> {
        let tag = cursor.byte()?;
        let is_extended = tag & tag::EXTENDED != 0;
        let mut source = |cursor: &mut Cursor| is_extended.then(|| SourceCommit::decode(cursor, previous)).transpose();
        let kept = |cursor: &mut Cursor| {
            let count = if is_extended { cursor.varint()? } else { 0 };
            (0..count).map(|_| Ok(Xid(Lsn(cursor.varint()?)))).collect::<Result<_, Malformed>>()
        };
        Ok(match tag & !tag::EXTENDED {
            tag::COMMIT => Record::Commit { changes: backing.slice_ref(cursor.counted()?), source: source(cursor)? },
            tag::STREAM_COMMIT => {
                let (xid, last) = progress(cursor)?;
                Record::StreamCommit { xid, last, source: source(cursor)? }
            }
            tag::EPOCH => Record::Epoch { after: Lsn(cursor.varint()?), kept: kept(cursor)? },
            tag::TERM => Record::Term { id: u64::from_le_bytes(cursor.array()?), kept: kept(cursor)? },
            _ if is_extended => return Err(UNKNOWN),
            tag::BEGIN => Record::Begin,
            tag::CHANGES => {
                let (xid, length) = (Xid(Lsn(cursor.varint()?)), cursor.varint()?);
                if !(1..=RUN_BYTES_MAX as u64).contains(&length) {
                    return Err(Malformed("a run of changes is empty or too long"));
                }
                let checksum = Checksum(u64::from_le_bytes(cursor.array()?));
                let packed = backing.slice_ref(cursor.counted()?);
                Record::Changes { xid, run: Run { length: length as u32, checksum, packed } }
            }
            tag::CUT => {
                progress(cursor).map(|(xid, to)| Record::Cut { xid, from: to.through, checksum: to.checksum })?
            }
            tag::BOOKMARK => {
                Record::Bookmark { xid: Xid(Lsn(cursor.varint()?)), state: backing.slice_ref(cursor.counted()?) }
            }
            tag::STREAM_ABORT => Record::StreamAbort { xid: Xid(Lsn(cursor.varint()?)) },
            tag::HEARTBEAT => Record::Heartbeat { time: Timestamp(cursor.varint()?) },
            tag::RUNNING => {
                Record::Running { open: (0..cursor.varint()?).map(|_| progress(cursor)).collect::<Result<_, _>>()? }
            }
            _ => return Err(UNKNOWN),
        })
    }
}

fn put_progress(out: &mut Vec<u8>, xid: Xid, progress: Progress) {
    put_varint(out, xid.0.0);
    put_varint(out, progress.through.0);
    out.extend(progress.checksum.0.to_le_bytes());
}

fn progress(cursor: &mut Cursor) -> Result<(Xid, Progress), Malformed> {
    let (xid, through) = (Xid(Lsn(cursor.varint()?)), Lsn(cursor.varint()?));
    Ok((xid, Progress { through, checksum: Checksum(u64::from_le_bytes(cursor.array()?)) }))
}
