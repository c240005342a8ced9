//! The store as of one commit, and the rule for which version of a row that shows.

mod columns;
mod copies;
mod count;
mod decoded;
mod dropped_columns;
mod marks;
mod probe;
mod scan;
mod settled;

use std::sync::Arc;

use freshet_types::columnar::{ColumnScan, Wanted};
use freshet_types::database::{Finder, Scan, View, Zone};
use freshet_types::index::{EntryRange, Index, IndexEstimate, IndexRead, IndexScan, Interruptible};
use freshet_types::memo::Memo;
use freshet_types::{Fault, KeyRange, Lsn, Op, SqlResult, Table, TableId, TableState, WideRows, Xid};

use self::columns::{SnapshotColumns, UnorderedColumns};
pub(crate) use self::copies::{Copies, tables_being_copied};
pub use self::count::RowCount;
use self::decoded::decode_shared;
pub(crate) use self::marks::{Marks, keep_marking};
use self::probe::{Prober, Sources};
use self::scan::RowScan;
use self::settled::{Settled, SettledRows};
use crate::combine::{self, Count};
use crate::engine::{Access, Engine};
use crate::layout::{self, Origin, Stored, TABLE_BYTES, Target};
use crate::readers::SnapshotPin;
use crate::shared::{Shared, VersionCursor};
use crate::split;
use crate::transactions::{StatusLookup, Transaction, TransactionPin, VersionStatus};

/// Of many keys, only one in so many leaves its blocks in the cache. Blocks of the index serve thousands of rows
/// each, and soon get in. Blocks of rows would otherwise push out the index, and what everyone else is reading.
const KEYS_FOR_ONE_CACHED: usize = 16;

/// It is never cancelled, and keeps only the versions that it can see.
#[derive(Clone)]
pub struct Snapshot {
    shared: Arc<Shared>,
    pin: Arc<SnapshotPin>,
    own: Option<Arc<Own>>,
    /// It serves a [count](RowCount), which needs no values and leaves no trace of a report.
    is_counting: bool,
}

/// A transaction's view of its own writes. Later cuts, and its end, do not change it.
struct Own {
    xid: Xid,
    before: Lsn,
    transaction: Arc<Transaction>,
    _hold: TransactionPin,
}

/// The visibility rule. A row shows the first of its versions, newest first, that passes.
#[inline]
fn is_visible(version: &Stored, status: VersionStatus, lsn: Lsn, own: Option<&Own>) -> bool {
    match (own, status) {
        _ if version.op == Op::Lock => false,
        (Some(own), _) if version.origin == Origin::Staged(own.xid) => {
            version.position < own.before && !own.transaction.cuts.contains(version.position)
        }
        (_, VersionStatus::Committed(at) | VersionStatus::Retired(at)) => at <= lsn,
        (_, VersionStatus::Open(_) | VersionStatus::Later(_) | VersionStatus::Void) => false,
    }
}

impl Snapshot {
    pub(crate) fn new(shared: Arc<Shared>) -> Snapshot {
        Snapshot { pin: shared.visibility.readers.pin(), shared, own: None, is_counting: false }
    }

    pub(crate) fn pinned(shared: Arc<Shared>, pin: Arc<SnapshotPin>) -> Snapshot {
        Snapshot { shared, pin, own: None, is_counting: false }
    }

    /// Also shows the versions that `xid` staged at positions before `before`, and has not cut by now.
    pub fn with_own(&self, xid: Xid, before: Lsn) -> Snapshot {
        // The hold comes first: a collector that knows of a cut which this view does not, sees it.
        let transactions = &self.shared.visibility.transactions;
        let hold = transactions.load().get(xid).map(|transaction| transaction.hold());
        let own = hold.zip(transactions.load().get(xid).cloned());
        let own = own.map(|(_hold, transaction)| Arc::new(Own { xid, before, transaction, _hold }));
        Snapshot { shared: self.shared.clone(), pin: self.pin.clone(), own, is_counting: false }
    }

    /// Reads all the store's files, to check their checksums. Blocks.
    pub fn scrub(&self) -> Result<(), Fault> {
        self.shared.engine.scrub()
    }

    /// Says that a large scan has had to take this many of the table's rows one by one, and not from segments.
    pub fn note_rows_scanned(&self, table: TableId, rows: u64) {
        if !self.is_counting {
            self.shared.note_rows_scanned(table, rows);
        }
    }

    fn read(&self, access: Access) -> VersionCursor {
        self.shared.read_at(self.pin.lsn, access)
    }

    /// No version that this snapshot shows has a later position.
    #[inline]
    fn ceiling(&self) -> Lsn {
        self.own.as_ref().map_or(self.pin.lsn, |own| own.before.max(self.pin.lsn))
    }

    /// Asked of a row's versions in turn, until one passes. One that does not may lower the row's ceiling.
    #[inline(always)]
    fn shows(&self, statuses: &mut StatusLookup, version: &Stored, ceiling: &mut Lsn) -> Result<bool, Fault> {
        let status = statuses.of(version);
        if is_visible(version, status, self.pin.lsn, self.own.as_deref()) {
            return Ok(true);
        }
        match (status, version.origin) {
            (VersionStatus::Later(xid), _) => self.shared.check_begun(xid)?,
            // Our own write would have locked this one out, so none lies beneath it.
            (_, Origin::Committed(_)) => *ceiling = self.pin.lsn,
            _ => {}
        }
        Ok(false)
    }

    /// Walks down the target's row from the cursor, and stops at the version that shows, which may be a delete marker.
    /// Returns its position. If there is none, the cursor is left just after the row.
    fn find(
        &self,
        VersionCursor { statuses, cursor }: &mut VersionCursor,
        target: &mut Target,
    ) -> Result<Option<Lsn>, Fault> {
        let mut ceiling = self.ceiling();
        target.move_to_position(ceiling);
        cursor.seek(target.bytes());
        while let Some(entry) = cursor.entry()? {
            let version = Stored::decode(entry)?;
            if version.prefix != target.prefix() {
                break;
            }
            if version.position > ceiling {
                target.move_to_position(ceiling);
                cursor.advance(target.bytes())?;
                continue;
            }
            if self.shows(statuses, &version, &mut ceiling)? {
                return Ok(Some(version.position));
            }
            cursor.step();
        }
        Ok(None)
    }

    /// The row whose newest visible version the cursor is at, and how many times it occurs. The cursor is left in
    /// that row, or just after it.
    fn combine(&self, versions: &mut VersionCursor) -> Result<(Vec<u8>, u64), Fault> {
        let version = Stored::decode(versions.cursor.entry()?.expect("the cursor is at a version"))?;
        match version.op {
            Op::Insert | Op::Update | Op::Copied => Ok((version.row.to_vec(), 1)),
            Op::Delete | Op::Lock => Ok((Vec::new(), 0)),
            Op::Partial | Op::Moved => {
                let mut target = Target::default();
                target.move_to_row(version.prefix);
                match combine::whole_row(&self.shared, versions, &mut target, self.pin.lsn) {
                    Err(fault @ Fault::RowTooLarge { .. }) => {
                        Ok((self.without_dropped_columns(&mut target)?.ok_or(fault)?, 1))
                    }
                    row => Ok((row?, 1)),
                }
            }
            Op::Increment | Op::Decrement | Op::Total => {
                let prefix = version.prefix.to_vec();
                let Count { rows, row, .. } = Count::read(versions, &prefix, self.pin.lsn)?;
                let negative = |_| Fault::Inconsistent("a row was deleted more often than it was inserted".into());
                Ok((row, rows.try_into().map_err(negative)?))
            }
        }
    }

    /// The target's row, and how many times it occurs.
    fn rows_through(&self, versions: &mut VersionCursor, target: &mut Target) -> Result<(Vec<u8>, u64), Fault> {
        self.find(versions, target)?.map_or(Ok((Vec::new(), 0)), |_| self.combine(versions))
    }

    fn row_through(&self, versions: &mut VersionCursor, target: &mut Target) -> Result<Option<Vec<u8>>, Fault> {
        self.rows_through(versions, target).map(|(row, times)| (times > 0).then_some(row))
    }

    fn row(&self, table: TableId, key: &[u8]) -> Result<Option<Vec<u8>>, Fault> {
        match SettledRows::new(self, table).find(key)? {
            Settled::Row(row) => Ok(Some(row)),
            Settled::Absent => Ok(None),
            Settled::Unknown => self.unsettled_row(table, key),
        }
    }

    /// Tries the memtables alone first, which is the faster way for a row that is written often.
    fn unsettled_row(&self, table: TableId, key: &[u8]) -> Result<Option<Vec<u8>>, Fault> {
        let mut target = Target::new(table, key, Lsn::MAX);
        let (mut recent, flush_boundary) = self.shared.read_recent(table);
        if self.find(&mut recent, &mut target)?.is_some_and(|position| position > flush_boundary) {
            let version = Stored::decode(recent.cursor.entry()?.expect("the cursor is at a version"))?;
            match version.op {
                Op::Insert | Op::Update => return Ok(Some(version.row.to_vec())),
                Op::Delete => return Ok(None),
                _ => {}
            }
        }
        self.row_through(&mut self.read(Access::Row), &mut target)
    }

    #[inline]
    fn state_with_count(&self, table: &Table, has_tried_count: bool) -> SqlResult<TableState> {
        Ok(match table.state.unless_late(|| self.is_being_copied(table.id))? {
            TableState::Streaming => self.doubt_of_rows(table.id, has_tried_count).unwrap_or_default(),
            state => state,
        })
    }

    #[inline]
    fn as_amended(&self, table: Arc<Table>) -> Arc<Table> {
        self.shared.amended.get().and_then(|amended| amended.get(&table.id).cloned()).unwrap_or(table)
    }

    /// The tables that are being copied, and the transactions that do it.
    pub(crate) fn copies(&self) -> Result<&Copies, Fault> {
        let known = &self.pin.definitions.copies;
        if let Some(copies) = known.get() {
            return Ok(copies);
        }
        let copies = Copies::read(self, self.pin.lsn, &self.shared.visibility.transactions.load())?;
        Ok(known.get_or_init(|| copies))
    }
}

impl View for Snapshot {
    fn lsn(&self) -> Lsn {
        self.pin.lsn
    }

    fn tables(&self) -> SqlResult<Vec<Arc<Table>>> {
        let (mut scan, mut tables) = (View::scan(self, TableId::CATALOG, &KeyRange::default())?, Vec::new());
        while let Some((_, row)) = scan.next()? {
            tables.push(self.as_amended(decode_shared(row)?));
        }
        Ok(tables)
    }

    fn table(&self, name: &str) -> SqlResult<Option<Arc<Table>>> {
        let key = Table::catalog_key(name);
        let read = || Ok(self.row(TableId::CATALOG, &key)?.map(|row| decode_shared(&row)).transpose()?);
        let has_own_catalog = self.own.as_ref().is_some_and(|own| own.transaction.writes_catalog);
        let table =
            Memo::of_row((!has_own_catalog).then_some(&self.pin.definitions.memo), TableId::CATALOG, &key, read)?;
        Ok(table.map(|table| self.as_amended(table)))
    }

    fn memo(&self) -> Option<&Memo> {
        self.own.is_none().then_some(&self.pin.definitions.memo)
    }

    fn is_being_copied(&self, table: TableId) -> SqlResult<bool> {
        Ok(self.copies()?.contains(self, table)?)
    }

    fn state_of(&self, table: &Table) -> SqlResult<TableState> {
        self.state_with_count(table, false)
    }

    fn check_available(&self, table: &Table) -> SqlResult<()> {
        if table.state == TableState::Streaming {
            self.count_if_due(table.id)?;
        }
        self.state_with_count(table, true)?.check_streaming(&table.name)
    }

    fn get(&self, table: TableId, key: &[u8]) -> SqlResult<Option<Vec<u8>>> {
        Ok(self.row(table, key)?)
    }

    fn finder(&self, table: TableId) -> Finder<'_> {
        let (mut passing, mut caching, mut count) = (None, None, 0);
        let mut settled = SettledRows::new(self, table);
        Box::new(move |key| {
            match settled.find(key)? {
                Settled::Row(row) => return Ok(Some(row)),
                Settled::Absent => return Ok(None),
                Settled::Unknown => count += 1,
            }
            let reading = match count {
                1 => return Ok(self.unsettled_row(table, key)?),
                _ if count < KEYS_FOR_ONE_CACHED || count % KEYS_FOR_ONE_CACHED == 0 => {
                    caching.get_or_insert_with(|| self.read(Access::Row))
                }
                _ => passing.get_or_insert_with(|| self.read(Access::PassingRow)),
            };
            Ok(self.row_through(reading, &mut Target::new(table, key, Lsn::MAX))?)
        })
    }

    fn scan(&self, table: TableId, range: &KeyRange) -> SqlResult<Box<dyn Scan>> {
        Ok(Box::new(RowScan::new(self.clone(), table, layout::span(table, range))))
    }

    fn split(&self, table: TableId, range: &KeyRange, parts: usize) -> Vec<KeyRange> {
        let is_wide = self.wide_rows().is_some_and(|rows| rows.within(table, std::slice::from_ref(range)) > 0);
        let _alone = is_wide.then(|| self.shared.splitting.lock());
        split::ranges(&self.shared.engine, table, range, parts)
    }

    fn zones(&self, table: TableId, range: &KeyRange) -> Vec<Zone> {
        // Cutting a table reads rows from all over it.
        let is_wide = self.wide_rows().is_some_and(|rows| rows.within(table, &[KeyRange::default()]) > 0);
        if is_wide || self.own.is_some() {
            return Vec::new();
        }
        self.shared.visibility.zones.cover(&self.shared.engine, table, range, self.pin.lsn).unwrap_or_default()
    }

    fn column_ranges(&self, table: TableId, range: &KeyRange, parts: usize) -> Vec<KeyRange> {
        columns::ranges(self, table, range, parts)
    }

    fn scan_columns(&self, table: TableId, range: &KeyRange, wanted: &Wanted) -> Box<dyn ColumnScan> {
        assert!(self.own.is_none(), "a transaction's own writes are read by row");
        if wanted.in_any_order {
            return Box::new(UnorderedColumns::new(self.clone(), table, range.clone(), wanted.clone()));
        }
        Box::new(SnapshotColumns::new(self.clone(), table, range.clone(), wanted.clone()))
    }

    fn tail(&self, table: TableId, range: &KeyRange, rows: usize) -> SqlResult<KeyRange> {
        let border = split::tail(&self.shared.engine, &layout::span(table, range), rows)?;
        let start = border.map_or_else(|| range.start.clone(), |prefix| prefix[TABLE_BYTES..].to_vec());
        Ok(KeyRange { start, end: range.end.clone() })
    }

    fn estimate_bytes(&self, table: TableId, range: &KeyRange) -> u64 {
        if range.is_empty() { 0 } else { self.shared.engine.span_bytes(&layout::span(table, range)) }
    }

    fn estimate_row_bytes(&self, table: TableId) -> Option<f64> {
        let totals = self.shared.engine.manifest.set().of(table).totals();
        (totals.bytes > 0 && totals.versions > 0).then(|| totals.bytes as f64 / totals.versions as f64)
    }

    fn scan_index(&self, table: TableId, read: IndexRead) -> Option<Box<dyn IndexScan>> {
        self.own.is_none().then(|| Box::new(Prober::new(self.clone(), table, read)) as _)
    }

    fn estimate_index(
        &self,
        table: TableId,
        index: &Arc<dyn Index>,
        ranges: &[EntryRange],
        interrupt: &dyn Interruptible,
    ) -> Option<IndexEstimate> {
        self.own.is_none().then(|| Sources::capture(self, table, index, interrupt).estimate(ranges))
    }

    fn wide_rows(&self) -> Option<Arc<WideRows>> {
        self.shared.visibility.wide_rows()
    }
}
