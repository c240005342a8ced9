//! How a replica's rows of a table are compared with the source's, after a migration behind `pgoutput`.
//!
//! The decoder sums the table under one snapshot of the source. It cannot correct that sum for later commits, since it
//! lacks their old rows. So it marks the place in the stream that matches the snapshot, and replicas sum the table there.
//!
//! ```text
//! the stream   commits that the snapshot sees ─ Mark ─ later commits ─ Sum
//! a replica                                     keeps its snapshot     sums that, and sends its Verdict upstream
//! ```
//!
//! Each step is a small commit of its own. A replica that has missed the mark gives no verdict.

use serde::{Deserialize, Serialize};

use crate::wire::Cursor;
use crate::{Change, Checksum, Format, Lsn, Malformed, Op, SourcePosition, TableId};

/// [Balances](crate::balance) and the decoder's catalog have the lower keys of that table.
const KEY: &[u8] = &[7];

/// What a decoder tells replicas. It has one comparison under way at most.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// The table of the next `Sum` is here as the source's snapshot has it.
    Mark,
    /// What the source has, summed as by `freshet verify`.
    Sum { table: TableId, name: String, rows: u64, checksum: Checksum },
    /// No `Sum` follows the last mark. The same is true at a new term.
    Cancel,
}

/// What a replica has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    pub table: TableId,
    /// The start of the commit that had the [`Step::Sum`].
    pub at: Lsn,
    pub differs: bool,
}

impl Step {
    /// The changes of the small commit that carries this step.
    pub fn to_changes(&self) -> Vec<u8> {
        let (row, mut changes) = (Format::NEW.encode(self), Vec::new());
        Change { op: Op::Update, table: SourcePosition::TABLE, key: KEY, row: &row }.encode(&mut changes);
        changes
    }

    /// The step that a small commit carries. `None` for any other commit.
    #[inline]
    pub fn of(changes: &[u8]) -> Result<Option<Step>, Malformed> {
        match Change::decode(&mut Cursor(changes)) {
            Ok(first) if Step::is_in(&first) => {
                Format::NEW.decode(first.row).map(Some).ok_or(Malformed("a step of a comparison does not decode"))
            }
            _ => Ok(None),
        }
    }

    /// Whether [`Step::to_changes`] has made this change.
    #[inline]
    pub fn is_in(change: &Change) -> bool {
        change.table == SourcePosition::TABLE && change.key == KEY
    }
}
