//! Holds a table's rows against its [balance](crate::balances), and keeps readers from a table that
//! may lack some.
//!
//! A count reads keys alone. A reader that comes to a tiny table before its count makes that
//! itself. For any other it is told to wait, and holds no thread meanwhile.

use freshet_types::columnar::{ColumnScan, Wanted};
use freshet_types::database::View;
use freshet_types::{Fault, KeyRange, Lsn, SqlResult, TableId, TableState, balance};
use tracing::warn;

use super::Snapshot;
use super::columns::SnapshotColumns;
use super::scan::RowScan;
use crate::balances::{Balance, Standing};
use crate::layout;

/// On disk. Counting so much holds a reader up for about a tenth of a second.
const SMALL_TABLE_BYTES_MAX: u64 = 64 << 20;
/// A reader counts so much in a few milliseconds, on a thread that other sessions share.
const TINY_TABLE_BYTES_MAX: u64 = 1 << 20;
const STEP_ROWS: usize = 64 << 10;

/// A count of one table's rows that is under way.
pub struct RowCount {
    snapshot: Snapshot,
    table: TableId,
    scan: SnapshotColumns,
    rows: i64,
    expected: i64,
}

impl RowCount {
    /// Counts some more rows, and returns whether any are left. The last step notes the outcome.
    pub fn step(&mut self) -> bool {
        let adds_up = match self.scan.advance(STEP_ROWS) {
            Ok(Some(rows)) => {
                self.rows += rows as i64;
                return true;
            }
            Ok(None) => self.rows == self.expected,
            // Queries meet the same error, and a damaged store is replaced for it.
            Err(error) => {
                warn!(table = self.table.0, "a table's rows cannot be counted: {}", error.message);
                true
            }
        };
        if !adds_up {
            let (table, rows, expected) = (self.table.0, self.rows, self.expected);
            warn!(table, rows, expected, "a table's rows do not add up; the decoder is asked to copy it again");
        }
        self.snapshot.shared.balances.note_count(self.table, self.snapshot.pin.lsn, adds_up);
        false
    }
}

impl Snapshot {
    /// Has the store's balances start over from this snapshot. That comes before each applier begins.
    pub fn load_balances(&self) -> Result<(), Fault> {
        let mut scan = RowScan::new(self.clone(), balance::TABLE, layout::span(balance::TABLE, &balance::keys()));
        let mut stored = Vec::new();
        while let Some((key, row)) = scan.next_row()? {
            let table = balance::table_of(key).ok_or_else(|| Fault::Inconsistent("a balance has no table".into()))?;
            stored.push((table, Balance::decode(row)?));
        }
        self.shared.balances.reset(stored, self.pin.lsn);
        Ok(())
    }

    /// Begins a count. `None` if the table has no balance here, or still lacks rows of its copy.
    pub fn count(&self, table: TableId) -> Result<Option<RowCount>, Fault> {
        if self.copies()?.contains(self, table)? { Ok(None) } else { self.count_hidden(table) }
    }

    /// The same for a table that only waits for the rest of a hidden copy. All its ranges must show.
    pub fn count_hidden(&self, table: TableId) -> Result<Option<RowCount>, Fault> {
        let stored = self.row(balance::TABLE, &balance::key(table))?.map(|row| Balance::decode(&row)).transpose()?;
        Ok(stored.filter(|stored| stored.standing != Standing::Filling).map(|stored| {
            let snapshot = Snapshot { is_counting: true, ..self.clone() };
            let scan = SnapshotColumns::new(snapshot.clone(), table, KeyRange::default(), Wanted::default());
            RowCount { snapshot, table, scan, rows: 0, expected: stored.rows }
        }))
    }

    /// Whether a count of the table is so short that its readers may as well wait for it.
    pub fn is_soon_counted(&self, table: TableId) -> bool {
        self.estimate_bytes(table, &KeyRange::default()) <= SMALL_TABLE_BYTES_MAX
    }

    /// Drops what is remembered of tables that no snapshot has any more.
    pub fn forget_closed_balances(&self) {
        let held = self.shared.visibility.readers.held_before(self.pin.lsn);
        self.shared.balances.forget_closed(held.first().copied().unwrap_or(self.pin.lsn));
    }

    /// Counts a tiny table, if that is due before anyone reads it.
    #[inline]
    pub(super) fn count_if_due(&self, table: TableId) -> SqlResult<()> {
        let balances = &self.shared.balances;
        let is_due = || matches!(balances.guard(table, self.pin.lsn), Some(Standing::Uncounted | Standing::Suspect));
        if is_due() && self.estimate_bytes(table, &KeyRange::default()) <= TINY_TABLE_BYTES_MAX {
            let _turn = balances.reader_turn.lock();
            if is_due()
                && let Some(mut count) = self.count(table)?
            {
                while count.step() {}
            }
        }
        Ok(())
    }

    /// What keeps readers from a table that the stream has whole, if anything does. A small table that is yet to be
    /// counted is no trouble, unless a reader `has_tried` to read it. A large one answers while it is only suspect.
    #[inline]
    pub(super) fn doubt_of_rows(&self, table: TableId, has_tried: bool) -> Option<TableState> {
        let reason = match self.shared.balances.guard(table, self.pin.lsn)? {
            Standing::Wrong => "this replica's rows of it do not add up",
            Standing::Uncounted if has_tried || !self.is_soon_counted(table) => TableState::COUNTING,
            Standing::Suspect if has_tried && self.is_soon_counted(table) => TableState::COUNTING,
            _ => return None,
        };
        Some(TableState::Copying { reason: reason.into() })
    }

    /// Whether a large table whose copy began by this position cannot be read until it has been counted.
    pub fn awaits_counts(&self, copied_by: Lsn) -> bool {
        let uncounted = self.shared.balances.tables(Standing::Uncounted);
        uncounted.into_iter().any(|table| table.0 <= copied_by.0 && self.doubt_of_rows(table, false).is_some())
    }
}
