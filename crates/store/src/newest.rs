//! What a locker needs to know about a row: who holds it, and how it was last committed.

use std::sync::Arc;

use freshet_types::{Fault, Lsn, Op, TableId, Xid};

use crate::engine::Access;
use crate::layout::{self, Stored, Target};
use crate::shared::{Shared, VersionCursor};
use crate::transactions::VersionStatus;

/// Keys are looked up one by one at first, which is cheapest for a statement that wants one row.
const LOOKUPS_AT_FIRST: u32 = 2;
/// After this many far moves in a row, the keys are taken to be scattered...
const FAR_MOVES_MAX: u32 = 3;
/// ...and this many are looked up before walking is tried again.
const LOOKUPS_WHEN_SCATTERED: u32 = 64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
    pub op: Op,
    pub position: Lsn,
    pub row: Vec<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Head {
    /// The newest uncut version of an open transaction, which therefore holds the row. It is an
    /// [`Op::Lock`] only if that transaction has no uncut write beneath.
    pub open: Option<(Xid, Version)>,
    /// The newest committed version that is no [`Op::Lock`], and its commit, even if that is not yet
    /// published. For a large transaction, the LSN may be later than the commit, but no snapshot that is held
    /// lies in between.
    pub committed: Option<(Lsn, Version)>,
}

/// Sees every write, cut, commit and abort that returned before it was made, and maybe later ones.
/// It holds on to memtables, so it is not kept across a wait.
pub struct Newest {
    shared: Arc<Shared>,
    table: TableId,
    /// Skips the files that lack a row, but must seek for each.
    lookup: Option<VersionCursor>,
    /// Steps from row to row. With it is the key at or before which it is of no use without a seek.
    walk: Option<(VersionCursor, Target)>,
    lookups_left: u32,
    far_moves: u32,
}

impl Newest {
    pub(crate) fn new(shared: Arc<Shared>, table: TableId) -> Newest {
        Newest { shared, table, lookup: None, walk: None, lookups_left: LOOKUPS_AT_FIRST, far_moves: 0 }
    }

    /// Cheapest for keys that ascend and lie close together.
    pub fn find(&mut self, key: &[u8]) -> Result<Head, Fault> {
        let target = Target::new(self.table, key, Lsn::MAX);
        if self.lookups_left > 0 {
            self.lookups_left -= 1;
            return self.look_up(&target);
        }

        let (mut reading, is_ahead) = match self.walk.take() {
            Some((reading, last)) => (reading, last.bytes() < target.bytes()),
            None => (self.shared.read(Access::Until(&layout::table_span(self.table).end)), false),
        };
        if !is_ahead {
            reading.cursor.seek(target.bytes());
        }
        let was_near = is_ahead && reading.cursor.advance(target.bytes())?;
        self.far_moves = if was_near { 0 } else { self.far_moves + 1 };
        if self.far_moves == FAR_MOVES_MAX {
            (self.far_moves, self.lookups_left) = (0, LOOKUPS_WHEN_SCATTERED);
        }
        let head = head(&self.shared, &mut reading, target.prefix())?;
        self.walk = Some((reading, target));
        Ok(head)
    }

    /// Goes back through the versions of `key` that were committed by the snapshot `through`, for as long as `is_news` holds of
    /// their commits and positions, and returns the oldest delete. For a caller that holds no
    /// older snapshot, one that is shadowed may have been collected.
    pub fn first_delete(
        &self,
        key: &[u8],
        through: Lsn,
        is_news: impl Fn(Lsn, Lsn) -> bool,
    ) -> Result<Option<Version>, Fault> {
        let (target, mut first) = (Target::new(self.table, key, Lsn::MAX), None);
        let VersionCursor { statuses, cursor } = &mut self.shared.read(Access::Row);
        cursor.seek(target.bytes());
        while let Some(entry) = cursor.entry()? {
            let stored = Stored::decode(entry)?;
            if stored.prefix != target.prefix() {
                break;
            }
            match statuses.of(&stored) {
                VersionStatus::Committed(at) | VersionStatus::Retired(at) if at > through => {}
                VersionStatus::Committed(at) | VersionStatus::Retired(at) if !is_news(at, stored.position) => break,
                VersionStatus::Committed(_) | VersionStatus::Retired(_) if stored.op == Op::Delete => {
                    first = Some(Version { op: stored.op, position: stored.position, row: stored.row.to_vec() });
                }
                _ => {}
            }
            cursor.step();
        }
        Ok(first)
    }

    /// The primary remembers recent commits for longer than the memtables do, so those get no look of their own.
    fn look_up(&mut self, target: &Target) -> Result<Head, Fault> {
        let reading = self.lookup.get_or_insert_with(|| self.shared.read(Access::Row));
        reading.cursor.seek(target.bytes());
        head(&self.shared, reading, target.prefix())
    }
}

fn head(shared: &Shared, VersionCursor { statuses, cursor }: &mut VersionCursor, prefix: &[u8]) -> Result<Head, Fault> {
    let mut head = Head::default();
    while let Some(entry) = cursor.entry()? {
        let stored = Stored::decode(entry)?;
        if stored.prefix != prefix {
            break;
        }
        let version = || Version { op: stored.op, position: stored.position, row: stored.row.to_vec() };
        match statuses.of(&stored) {
            VersionStatus::Committed(at) | VersionStatus::Retired(at) if stored.op != Op::Lock => {
                head.committed = Some((at, version()));
                break;
            }
            status @ (VersionStatus::Open(xid) | VersionStatus::Later(xid)) => {
                if status == VersionStatus::Later(xid) {
                    shared.check_begun(xid)?;
                }
                let says_more =
                    |(holder, above): &(Xid, Version)| *holder == xid && above.op == Op::Lock && stored.op != Op::Lock;
                if head.open.as_ref().is_none_or(says_more) {
                    head.open = Some((xid, version()));
                }
            }
            _ => {}
        }
        cursor.step();
    }
    Ok(head)
}
