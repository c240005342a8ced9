//! With PostgreSQL as the source, positions are the decoder's own. A source position ties them to the source's: it
//! is a small commit to one reserved row, so it reaches every log, store and base backup with the commits before it.

use crate::database::View;
use crate::wire::Cursor;
use crate::{Change, Fault, Lsn, Op, SourceCommit, SqlResult, TableId, Timestamp};

/// In its row, before the note.
const FIELDS: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SourcePosition {
    /// Every commit up to this place in the source's WAL comes before the source position.
    pub passed: Lsn,
    /// Its history has all that WAL. It never falls.
    pub timeline: u32,
    /// The last of those commits that changed a row.
    pub last_commit: CommitRecord,
    /// For a decoder that reads the physical WAL.
    pub restart: Option<Restart>,
}

/// Where in the source's WAL the transactions have their changes that were open at a source position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Restart {
    /// All of them, from here on.
    pub from: Lsn,
    /// Those with a later id than `latest_old_xid`, from here on.
    pub recent_from: Lsn,
    pub latest_old_xid: Option<u32>,
}

/// A commit record in the source's WAL. A source that was put back to an earlier day has another in its place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CommitRecord {
    pub start: Lsn,
    pub end: Lsn,
    /// By the source's clock. But pgoutput gives a commit that has a replication origin the origin's time, which may be anything.
    pub time: u64,
    /// By the clock of pgoutput's sender, or zero. A commit that is made after a restore is later.
    pub sent_at: u64,
    /// If so, another commit may have the same `time`.
    pub may_have_origin: bool,
}

impl CommitRecord {
    const NO_TIME: u64 = u64::MAX;

    /// An origin's time is zero unless somebody has set it.
    pub fn from_pgoutput(start: Lsn, end: Lsn, time: u64, sent_at: u64, may_have_origin: bool) -> CommitRecord {
        match time as i64 > 0 {
            true => CommitRecord { start, end, time, sent_at, may_have_origin },
            false => CommitRecord { start, end, time: CommitRecord::NO_TIME, sent_at, may_have_origin: true },
        }
    }

    /// What the stream says of this commit. One that has no time gets PostgreSQL's zero, as pgoutput gives it.
    pub fn of_transaction(self, xid: u32) -> SourceCommit {
        let since_2000 = if self.has_time() { self.time } else { 0 };
        SourceCommit { xid, time: Timestamp(Timestamp::POSTGRES_EPOCH.0.saturating_add(since_2000)), end: self.end }
    }

    pub fn has_time(self) -> bool {
        self.time != CommitRecord::NO_TIME
    }

    /// If they may have an origin, only the WAL can tell.
    pub fn may_be(self, other: CommitRecord) -> bool {
        (self.start, self.end, self.time) == (other.start, other.end, other.time)
    }
}

impl SourcePosition {
    pub const TABLE: TableId = TableId(2);
    pub const KEY: &[u8] = &[0];

    /// The source must keep for us all that it has logged from here on.
    pub fn needed_from(self) -> Lsn {
        self.restart.map_or(self.passed, |restart| restart.from)
    }

    /// The note is for other decoders, and means nothing to a replica.
    pub fn to_changes(self, note: &[u8]) -> Vec<u8> {
        let SourcePosition { passed, timeline, last_commit, restart } = self;
        let CommitRecord { start, end, time, sent_at, may_have_origin } = last_commit;
        // Only the physical WAL has a restart, and only pgoutput a time of sending and origins, so they share a place.
        let [from, recent_from, xid] = restart.map_or([0, sent_at, may_have_origin.into()], |it| {
            [it.from.0, it.recent_from.0, it.latest_old_xid.unwrap_or(0).into()]
        });
        let fields: [u64; FIELDS] = [passed.0, start.0, end.0, time, from, recent_from, xid, timeline.into()];
        let (mut changes, row) = (Vec::new(), &[fields.map(u64::to_le_bytes).as_flattened(), note].concat());
        Change { op: Op::Update, table: SourcePosition::TABLE, key: SourcePosition::KEY, row }.encode(&mut changes);
        changes
    }

    /// `None` for any other commit.
    #[inline]
    pub fn from_changes(changes: &[u8]) -> Option<SourcePosition> {
        SourcePosition::from_row(SourcePosition::row_in(changes)?)
    }

    /// How far the view has come in the source's WAL. `None` unless the primary is PostgreSQL.
    pub fn passed_in(view: &dyn View) -> SqlResult<Option<Lsn>> {
        Ok(SourcePosition::of(view)?.map(|position| position.passed))
    }

    pub fn of(view: &dyn View) -> SqlResult<Option<SourcePosition>> {
        let Some(row) = view.get(SourcePosition::TABLE, SourcePosition::KEY)? else { return Ok(None) };
        let malformed = || Fault::Inconsistent("the source's position does not decode".into());
        Ok(Some(SourcePosition::from_row(&row).ok_or_else(malformed)?))
    }

    pub fn note_in(changes: &[u8]) -> Option<&[u8]> {
        SourcePosition::row_in(changes)?.get(FIELDS * size_of::<u64>()..)
    }

    #[inline]
    fn row_in(changes: &[u8]) -> Option<&[u8]> {
        changes.get(1).filter(|&&table| u64::from(table) == SourcePosition::TABLE.0)?;
        let first = Change::decode(&mut Cursor(changes)).ok()?;
        (first.key == SourcePosition::KEY).then_some(first.row)
    }

    pub fn from_row(row: &[u8]) -> Option<SourcePosition> {
        let [passed, start, end, time, from, recent_from, xid, timeline] =
            row.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
        let latest_old_xid = (xid != 0).then_some(xid as u32);
        let (sent_at, may_have_origin) = if from == 0 { (recent_from, xid != 0) } else { (0, false) };
        Some(SourcePosition {
            passed: Lsn(passed),
            timeline: timeline as u32,
            last_commit: CommitRecord { start: Lsn(start), end: Lsn(end), time, sent_at, may_have_origin },
            restart: (from != 0).then_some(Restart { from: Lsn(from), recent_from: Lsn(recent_from), latest_old_xid }),
        })
    }
}
