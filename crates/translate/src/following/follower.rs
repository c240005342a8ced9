//! Replays the records that change the source's catalogs, and so knows their rows at each place in the WAL.
//!
//! ```text
//! ALTER TABLE t RENAME a TO b
//!   an update of pg_attribute's file, (7,12) → (7,31), which shares 4 and 103 bytes with the old tuple
//!   → the kept tuple at (7,12), and from it the new one → two rows → the transaction's overlay
//! ```
//!
//! After an error the follower is lost, and must be given no further record.

use std::collections::BTreeSet;

use freshet_pgwal::event::{Event, Tid};
use freshet_pgwal::record::{File, Record};
use freshet_pgwal::redo::{HeapChange, tuples_of};
use freshet_pgwal::tuple::Tuple;
use freshet_types::{Lsn, Malformed};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::layout::{CatalogFiles, CatalogLayout, ColumnTuples, Contents, TupleReader};
use super::subtransactions::Subtransactions;
use super::transactions::{CatalogReading, Committed, OpenView, Transactions};
use super::tuples::{KeptTuple, Tuples, TuplesCopy};
use crate::budget::Budget;
use crate::characters::Encoding;
use crate::interruption::{Interruption, Result};
use crate::pgoutput::{Oid, SourceXid};
use crate::schema::FileId;
use crate::snapshot::SourceSnapshot;
use crate::system_catalog::rows::{PgAttribute, PgClass};
use crate::system_catalog::{MissingValue, Row, SystemCatalog, SystemTable, View};

/// Open transactions' changes may take two shares of the budget, or this. 5,000 new tables take about 4 MB.
const PENDING_BYTES_MIN: usize = 8 << 20;
/// They are weighed after this many records.
const RECORDS_UNWEIGHED_MAX: u32 = 256;

pub struct Follower {
    state: FollowerState,
    readers: FxHashMap<SystemTable, TupleReader>,
    tuples: Tuples,
    inherited: Subtransactions,
    pending_bytes_max: usize,
    records_unweighed: u32,
    /// By the last record.
    moved: Option<Move>,
}

/// What a follower knows beside the committed rows and the tuples.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FollowerState {
    /// As of the follower's start. Records before its redo point are passed over.
    layout: CatalogLayout,
    files: CatalogFiles,
    transactions: Transactions,
    prepared: FxHashSet<SourceXid>,
    /// That of the server's last checkpoint.
    last_redo_point: Lsn,
    /// The columns whose stored defaults a checkpoint has left out, each as its relation and its number.
    withheld: BTreeSet<(Oid, i16)>,
    /// Only in a checkpoint: each open subtransaction, with its transaction.
    subtransactions: Vec<(SourceXid, SourceXid)>,
}

/// A follower as it was at one moment. It shares the follower's memory.
#[derive(Clone)]
pub(super) struct FollowerCopy {
    pub state: FollowerState,
    pub rows: SystemCatalog,
    pub tuples: TuplesCopy,
    pub columns: ColumnTuples,
}

impl FollowerState {
    /// Leaves out the stored default of each column that is not shown, here and among the committed `rows`.
    pub fn withhold_defaults(&mut self, rows: &mut SystemCatalog, is_shown: impl Fn(&PgAttribute) -> bool) {
        let mut withhold = |row: &mut Row| {
            let Row::PgAttribute(column) = row else { return false };
            let is_withheld = column.attmissingval != MissingValue::None && !is_shown(column);
            if is_withheld {
                column.attmissingval = MissingValue::None;
                self.withheld.insert((column.attrelid, column.attnum));
            }
            is_withheld
        };
        rows.edit_columns(&mut withhold);
        self.transactions.edit_columns(&mut withhold);
    }
}

/// The two files of a relation that `SET TABLESPACE` has moved.
pub(crate) struct Move {
    pub from: FileId,
    pub to: FileId,
}

/// The tuples that one insert, update or delete has taken away and made.
struct Versions {
    old: Option<KeptTuple>,
    new: Option<KeptTuple>,
}

impl Follower {
    /// It must be given every record from the layout's redo point on, and at some time [a reading](Follower::learn).
    pub fn new(layout: &CatalogLayout, encoding: &Encoding, budget: &Budget) -> Follower {
        let state = FollowerState {
            layout: layout.clone(),
            files: CatalogFiles::new(layout),
            transactions: Transactions::new(layout.next_xid as SourceXid, logs_bytes_max(budget)),
            prepared: FxHashSet::default(),
            last_redo_point: Lsn::ZERO,
            withheld: BTreeSet::new(),
            subtransactions: Vec::new(),
        };
        Follower::assemble(state, Tuples::within(budget), encoding, budget)
    }

    /// The follower that has been [copied](Follower::copy). It must be given every record from there on.
    pub(super) fn restore(
        state: FollowerState,
        rows: SystemCatalog,
        tuples: Tuples,
        encoding: &Encoding,
        budget: &Budget,
    ) -> Follower {
        let transactions = state.transactions.restore(rows, logs_bytes_max(budget));
        Follower::assemble(FollowerState { transactions, ..state }, tuples, encoding, budget)
    }

    fn assemble(mut state: FollowerState, tuples: Tuples, encoding: &Encoding, budget: &Budget) -> Follower {
        let mut inherited = Subtransactions::default();
        std::mem::take(&mut state.subtransactions).into_iter().for_each(|(subxid, top)| inherited.add(subxid, top));
        Follower {
            readers: TupleReader::all(&state.layout, encoding),
            state,
            tuples,
            inherited,
            pending_bytes_max: PENDING_BYTES_MIN.max(2 * budget.share_bytes),
            records_unweighed: 0,
            moved: None,
        }
    }

    /// A copy for a checkpoint. `subtransactions` are the open ones that the cursor knows, each with
    /// its transaction. `None` unless the rows are exact, and each long value has come to its row.
    pub(super) fn copy(&self, subtransactions: impl Iterator<Item = (SourceXid, SourceXid)>) -> Option<FollowerCopy> {
        let (transactions, rows) = self.state.transactions.copy()?;
        let FollowerState { layout, files, prepared, last_redo_point, withheld, .. } = &self.state;
        let state = FollowerState {
            layout: layout.clone(),
            files: files.clone(),
            transactions,
            prepared: prepared.clone(),
            last_redo_point: *last_redo_point,
            withheld: withheld.clone(),
            subtransactions: self.inherited.iter().chain(subtransactions).collect(),
        };
        let columns =
            ColumnTuples { files: files.clone(), reader: self.readers.get(&SystemTable::PgAttribute).cloned() };
        Some(FollowerCopy { state, rows, tuples: self.tuples.copy(), columns })
    }

    /// For each open transaction: the catalog as it sees it, and the columns that it has written with a stored default.
    pub(super) fn uncommitted_defaults(&self) -> impl Iterator<Item = (View<'_>, Vec<(Oid, i16)>)> {
        self.state.transactions.uncommitted_defaults()
    }

    /// The numbers of a relation's committed columns whose stored defaults are not known, because a checkpoint left them out.
    pub(super) fn withheld_defaults(&self, relation: Oid) -> Vec<i16> {
        if self.state.withheld.range((relation, i16::MIN)..=(relation, i16::MAX)).next().is_none() {
            return Vec::new();
        }
        let is_lacking = |it: &&PgAttribute| {
            it.atthasmissing
                && it.attmissingval == MissingValue::None
                && self.state.withheld.contains(&(relation, it.attnum))
        };
        self.view().of::<PgAttribute>(relation).iter().filter(is_lacking).map(|column| column.attnum).collect()
    }

    /// Takes the first record of a subtransaction, if the cursor will not remember that.
    pub(crate) fn note_subtransaction(&mut self, subxid: SourceXid, top: SourceXid) {
        self.inherited.add(subxid, top);
    }

    /// Takes some of the subtransactions that a commit names. Fails if one has been taken for a transaction, as
    /// below `wal_level = logical`, where no record says whose a subtransaction is.
    pub(crate) fn check_subtransactions(&self, subxids: &[SourceXid]) -> Result<()> {
        match subxids.iter().any(|&subxid| self.state.transactions.is_open(subxid)) {
            true => Err(Interruption::Reconnect("a savepoint of an unknown transaction has changed it".into())),
            false => Ok(()),
        }
    }

    /// Where its records must begin.
    pub fn redo_point(&self) -> Lsn {
        Lsn(self.state.layout.redo.unwrap_or(0))
    }

    /// Takes the one reading of the catalog, at whatever place in the WAL.
    pub fn learn(&mut self, reading: CatalogReading) {
        self.state.transactions.learn(reading);
    }

    /// Promises that the reading will be from after this snapshot, which frees memory.
    pub fn expect_reading_after(&mut self, snapshot: &SourceSnapshot) {
        self.state.transactions.expect_reading_after(snapshot);
    }

    pub(super) fn default_tablespace(&self) -> Oid {
        self.state.layout.tablespace
    }

    /// The committed catalog, which may be empty or ahead of the WAL.
    pub(crate) fn view(&self) -> View<'_> {
        self.state.transactions.view()
    }

    /// The committed catalog, if it is known exactly at `end`. That is the end of the last record.
    pub fn view_at(&mut self, end: Lsn) -> Option<View<'_>> {
        self.state.transactions.pass(end);
        self.state.transactions.is_exact().then(|| self.state.transactions.view())
    }

    /// The catalog as an open transaction sees it, or as it saw it at an `earlier` record.
    #[inline]
    pub(super) fn seen_by(&self, top: SourceXid, earlier: Option<Lsn>) -> OpenView<'_> {
        self.state.transactions.seen_by(top, earlier)
    }

    /// Prepares [`Follower::seen_by`] for an earlier record.
    pub(super) fn rewind(&mut self, top: SourceXid, to: Lsn) {
        self.state.transactions.rewind(top, to);
    }

    /// Whether a column's stored default is known only as a text that is no longer right.
    pub(crate) fn has_outdated_defaults(&self) -> bool {
        !self.view().with_outdated_defaults().is_empty()
    }

    /// Whether any open transaction has changed a row that is kept.
    pub fn has_open_changes(&self) -> bool {
        self.state.transactions.has_open_changes()
    }

    /// Takes the next record. `top` finds the top-level transaction of the one that wrote it. If the record
    /// ends a transaction, that must be told too.
    #[inline]
    pub fn read(&mut self, record: &Record, top: impl FnOnce() -> Result<SourceXid>) -> Result<()> {
        self.state.transactions.pass(record.start);
        if record.start < self.redo_point() {
            return Ok(());
        }
        if self.state.transactions.may_lack_old_ones() {
            self.watch_old_transactions(record)?;
        }
        if let Some(file) = record.file() {
            let Some(contents) = self.state.files.contents(file) else { return Ok(()) };
            return self.read_catalog_record(
                record,
                file,
                contents,
                self.inherited.top_of(record.xid).map_or_else(top, Ok)?,
            );
        }
        if let Some(redo_point) = record.redo_point() {
            // A standby that is promoted logs images against its last restart point, which may be the checkpoint before.
            self.tuples.forget_before(std::mem::replace(&mut self.state.last_redo_point, redo_point));
        }
        // The layout has the outcome of any earlier rewrite, and the pages of a file between two may not be known.
        if let Some(map) = record.relation_map()?
            && !self.state.transactions.is_in_reading(top()?)
        {
            map.files.into_iter().for_each(|(oid, number)| self.state.files.note_mapping(map.database, oid, number));
        }
        Ok(())
    }

    /// Stands in for [`Follower::read`] of a record that changes a page of this file, unless that is a catalog's.
    #[inline]
    pub(super) fn pass_over(&mut self, file: File, start: Lsn) -> bool {
        self.state.transactions.pass(start);
        self.state.files.contents(file).is_none()
    }

    /// Joining does not wait for other databases' transactions. Of our catalogs they can change only the shared ones,
    /// and their commit records say whether they have.
    fn watch_old_transactions(&mut self, record: &Record) -> Result<()> {
        match record.file().is_none().then(|| Event::of(record)) {
            Some(Ok(Some(Event::Commit(it)))) => self.state.transactions.note_end(it.xid, it.may_have_changed_roles()),
            Some(Ok(Some(Event::Abort(it)))) => self.state.transactions.note_end(it.xid, false),
            _ => {}
        }
        match self.state.transactions.has_missed_a_change() {
            true => Err(Interruption::Reconnect("an old transaction of another database has changed roles".into())),
            false => Ok(()),
        }
    }

    /// The move that the last record has written to `pg_class`, if it has.
    #[inline]
    pub(crate) fn take_move(&mut self) -> Option<Move> {
        self.moved.take()
    }

    fn file_of(&self, class: &PgClass) -> FileId {
        (if class.reltablespace == 0 { self.default_tablespace() } else { class.reltablespace }, class.relfilenode)
    }

    /// `None` if the transaction has left the catalogs alone, or there is no reading yet.
    #[inline]
    pub fn commit(&mut self, xid: SourceXid) -> Option<Committed> {
        self.state.prepared.remove(&xid);
        self.inherited.end(xid);
        self.state.transactions.commit(xid)
    }

    /// Takes some of the transactions and subtransactions that an abort names.
    pub fn abort(&mut self, xids: &[SourceXid]) {
        for xid in xids {
            self.state.prepared.remove(xid);
            self.inherited.end(*xid);
        }
        self.state.transactions.abort(xids);
    }

    /// Takes the files that a commit or an abort drops. Their numbers may be used again.
    pub fn drop_files(&mut self, files: impl Iterator<Item = File>) {
        files.filter(|&file| self.state.files.remove(file)).for_each(|file| self.tuples.forget_file(file));
    }

    /// The transaction will outlive a restart of the server.
    pub fn prepare(&mut self, xid: SourceXid) {
        self.state.prepared.insert(xid);
    }

    /// The server has restarted.
    pub fn abort_unprepared(&mut self) {
        self.state.transactions.abort_all(|xid| !self.state.prepared.contains(&xid));
        self.inherited.end_all(|xid| !self.state.prepared.contains(&xid));
    }

    fn read_catalog_record(&mut self, record: &Record, file: File, contents: Contents, top: SourceXid) -> Result<()> {
        let change = HeapChange::of(record)?;
        let is_wanted = !self.state.transactions.is_in_reading(top);
        match (contents, change) {
            (Contents::Rows(table), change) => {
                self.take_images(record, file, table)?;
                let changed = change.map(|change| self.replay(record, file, table, change)).transpose()?;
                for versions in changed.into_iter().flatten().filter(|_| is_wanted) {
                    self.note_rows(table, (top, record.xid), versions)?;
                }
            }
            (Contents::Chunks, Some(HeapChange::Insert(chunks))) if is_wanted => {
                let image = record.blocks()?[0].page_image()?.unwrap_or_default();
                for (place, chunk) in chunks {
                    let in_image = || tuples_of(&image).ok()?.into_iter().find(|it| it.offset == place.offset);
                    let chunk = chunk.or_else(|| Some(in_image()?.tuple)).ok_or_else(missing_tuple)?;
                    self.state.transactions.writes(top).chunks.add(chunk);
                }
            }
            (Contents::Definitions, Some(_)) if is_wanted => {
                let writes = self.state.transactions.writes(top);
                writes.may_change_overrides = true;
                writes.chunks.clear();
            }
            (Contents::LargeObjects, Some(HeapChange::Insert(_))) if is_wanted => {
                self.state.transactions.writes(top).makes_large_object = true;
            }
            _ => {}
        }
        self.records_unweighed = (self.records_unweighed + 1) % RECORDS_UNWEIGHED_MAX;
        if self.records_unweighed == 0 && self.state.transactions.pending_bytes() > self.pending_bytes_max {
            return Err(Interruption::Reconnect("open migrations have changed more than fits in --memory".into()));
        }
        Ok(())
    }

    /// Any kind of record may bring a page's first image, as when a hint is set.
    fn take_images(&mut self, record: &Record, file: File, table: SystemTable) -> Result<()> {
        for block in record.blocks()?.iter().filter(|block| block.file == file && block.is_of_main_fork) {
            let image = block.page_image()?;
            if image.is_some() || block.starts_page {
                self.tuples.forget_page(file, block.page);
            }
            for it in image.as_deref().map(tuples_of).transpose()?.unwrap_or_default() {
                let (place, secret_bytes) =
                    (Tid { page: block.page, offset: it.offset }, self.readers[&table].secret_bytes(it.tuple)?);
                self.tuples.put((file, place), record.start, it.xmin, it.tuple, secret_bytes)?;
            }
        }
        Ok(())
    }

    fn replay(&mut self, record: &Record, file: File, table: SystemTable, change: HeapChange) -> Result<Vec<Versions>> {
        let (reader, tuples) = (&self.readers[&table], &mut self.tuples);
        let get = |tuples: &mut Tuples, place| tuples.get(file, place)?.ok_or_else(missing_tuple);
        let put = |tuples: &mut Tuples, place, xmin, tuple: Tuple| {
            tuples.put((file, place), record.start, xmin, tuple, reader.secret_bytes(tuple)?)
        };
        let mut changed = Vec::new();
        match change {
            HeapChange::Insert(inserted) => {
                for (place, tuple) in inserted {
                    tuple.map(|tuple| put(tuples, place, record.xid, tuple)).transpose()?;
                    changed.push(Versions { old: None, new: Some(get(tuples, place)?) });
                }
            }
            HeapChange::Update { old, new, difference } => {
                let old = get(tuples, old)?;
                if let Some(difference) = difference {
                    let bytes = difference.apply(Tuple(&old.bytes))?;
                    let blanked_bytes = reader.secret_bytes(Tuple(&old.bytes))?.min(difference.suffix_bytes);
                    if blanked_bytes > reader.secret_bytes(Tuple(&bytes))? {
                        return Err(missing_tuple());
                    }
                    put(tuples, new, record.xid, Tuple(&bytes))?;
                }
                changed.push(Versions { old: Some(old), new: Some(get(tuples, new)?) });
            }
            HeapChange::Delete(place) => changed.push(Versions { old: Some(get(tuples, place)?), new: None }),
            // Only statistics and hints are written in place, and no row has those. But a later update may share the bytes.
            HeapChange::InPlace(place, Some(values)) => {
                let old = get(tuples, place)?;
                put(tuples, place, old.xmin, Tuple(&[Tuple(&old.bytes).split()?.0, values].concat()))?;
            }
            HeapChange::InPlace(_, None) => {}
        }
        Ok(changed)
    }

    /// `by` is the transaction and its subtransaction.
    fn note_rows(
        &mut self,
        table: SystemTable,
        by @ (top, _): (SourceXid, SourceXid),
        versions: Versions,
    ) -> Result<()> {
        let chunks = std::mem::take(&mut self.state.transactions.writes(top).chunks);
        let read =
            |kept: &KeptTuple, earlier| self.readers[&table].read(kept.xmin, Tuple(&kept.bytes), &chunks, earlier);
        let mut new = versions.new.as_ref().map(|kept| read(kept, None)).transpose()?;
        if let Some(Row::PgClass(class)) = new.as_ref().map(|new| &new.row) {
            self.state.files.note_class(class);
        }
        let old = versions.old.map(|kept| read(&kept, None)).transpose()?.map(|old| old.row);
        if let (Some(Row::PgClass(old)), Some(Row::PgClass(new))) = (&old, new.as_ref().map(|new| &new.row))
            && old.reltablespace != new.reltablespace
            && new.relrewrite == 0
        {
            self.moved = Some(Move { from: self.file_of(old), to: self.file_of(new) });
        }
        if let Some(Row::PgClass(new)) = new.as_ref().map(|new| &new.row)
            && SystemTable::registry_named(&new.relname).is_some()
            && !matches!(&old, Some(Row::PgClass(old)) if is_in_same_place(old, new))
        {
            return Err(Interruption::Reconnect(format!("an extension may have made its table {}", new.relname)));
        }
        let earlier;
        if let Some(kept) = &versions.new
            && new.as_ref().is_some_and(|new| new.lacks_value && new.row.is_kept())
        {
            const LACKING: Malformed = Malformed("a long value of a catalog row is not known");
            let (view, old) = self.state.transactions.view_of(top).zip(old.as_ref()).ok_or(LACKING)?;
            earlier = view.row(old.key());
            new = Some(read(kept, earlier.as_ref())?);
        }
        Ok(self.state.transactions.write(by, old.as_ref(), new.as_ref().map(|new| &new.row))?)
    }
}

fn logs_bytes_max(budget: &Budget) -> usize {
    budget.share_bytes / 2
}

/// Whether the layout finds a relation, or misses it, as before.
fn is_in_same_place(old: &PgClass, new: &PgClass) -> bool {
    (&old.relname, old.relnamespace, old.reltablespace) == (&new.relname, new.relnamespace, new.reltablespace)
}

fn missing_tuple() -> Interruption {
    Interruption::Reconnect("a catalog's page has changed with no image, as without full_page_writes".into())
}
