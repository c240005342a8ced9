//! Replays the records that change the source's catalogs, and so knows their rows at each place in the WAL.
//!
//! ```text
//! ALTER TABLE t RENAME a TO b
//!   an update of pg_attribute's file, (7,12) → (7,31), which shares 4 and 103 bytes with the old tuple
//!   → the kept tuple at (7,12), and from it the new one → two rows → the transaction's overlay
//! ```
//!
//! After an error the follower is lost, and must be given no further record.

use freshet_pgwal::event::{Event, Tid};
use freshet_pgwal::record::{File, Record};
use freshet_pgwal::redo::{HeapChange, tuples_of};
use freshet_pgwal::tuple::Tuple;
use freshet_types::{Lsn, Malformed};
use rustc_hash::{FxHashMap, FxHashSet};

use super::layout::{CatalogFiles, CatalogLayout, Contents, TupleReader};
use super::transactions::{CatalogReading, Committed, Transactions};
use super::tuples::{KeptTuple, Tuples};
use crate::budget::Budget;
use crate::characters::Encoding;
use crate::interruption::{Interruption, Result};
use crate::pgoutput::{Oid, SourceXid};
use crate::schema::FileId;
use crate::snapshot::SourceSnapshot;
use crate::system_catalog::rows::PgClass;
use crate::system_catalog::{Row, SystemTable, View};

/// Open transactions' changes may take two shares of the budget, or this. 5,000 new tables take about 4 MB.
const PENDING_BYTES_MIN: usize = 8 << 20;
/// They are weighed after this many records.
const RECORDS_UNWEIGHED_MAX: u32 = 256;

pub struct Follower {
    files: CatalogFiles,
    readers: FxHashMap<SystemTable, TupleReader>,
    tuples: Tuples,
    transactions: Transactions,
    prepared: FxHashSet<SourceXid>,
    /// Earlier records are passed over.
    redo_point: Lsn,
    default_tablespace: Oid,
    pending_bytes_max: usize,
    records_unweighed: u32,
    /// By the last record.
    moved: Option<Move>,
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
        Follower {
            files: CatalogFiles::new(layout),
            readers: TupleReader::all(layout, encoding),
            tuples: Tuples::new(budget.share_bytes / 2, budget.spill.clone()),
            transactions: Transactions::new(layout.next_xid as SourceXid),
            prepared: FxHashSet::default(),
            redo_point: Lsn(layout.redo.unwrap_or(0)),
            default_tablespace: layout.tablespace,
            pending_bytes_max: PENDING_BYTES_MIN.max(2 * budget.share_bytes),
            records_unweighed: 0,
            moved: None,
        }
    }

    /// Where its records must begin.
    pub fn redo_point(&self) -> Lsn {
        self.redo_point
    }

    /// Takes the one reading of the catalog, at whatever place in the WAL.
    pub fn learn(&mut self, reading: CatalogReading) {
        self.transactions.learn(reading);
    }

    /// Promises that the reading will be from after this snapshot, which frees memory.
    pub fn expect_reading_after(&mut self, snapshot: &SourceSnapshot) {
        self.transactions.expect_reading_after(snapshot);
    }

    pub(super) fn default_tablespace(&self) -> Oid {
        self.default_tablespace
    }

    /// The committed catalog, which may be empty or ahead of the WAL.
    pub(super) fn view(&self) -> View<'_> {
        self.transactions.view()
    }

    /// The committed catalog, if it is known exactly at `end`. That is the end of the last record.
    pub fn view_at(&mut self, end: Lsn) -> Option<View<'_>> {
        self.transactions.pass(end);
        self.transactions.is_exact().then(|| self.transactions.view())
    }

    /// The catalog as an open transaction sees it, and a number that changes whenever that may.
    /// `None` if the transaction has changed no row that is kept.
    #[inline]
    pub fn view_of(&self, top: SourceXid) -> Option<(u64, View<'_>)> {
        Some((self.transactions.version_of(top)?, self.transactions.view_of(top)?))
    }

    /// Whether a column's stored default is known only as a text that is no longer right.
    pub(crate) fn has_outdated_defaults(&self) -> bool {
        !self.view().with_outdated_defaults().is_empty()
    }

    /// Whether [`Follower::view_of`] is `Some` for any transaction.
    pub fn has_open_changes(&self) -> bool {
        self.transactions.has_open_changes()
    }

    /// Takes the next record. `top` finds the top-level transaction of the one that wrote it. If the record
    /// ends a transaction, that must be told too.
    #[inline]
    pub fn read(&mut self, record: &Record, top: impl FnOnce() -> Result<SourceXid>) -> Result<()> {
        self.transactions.pass(record.start);
        if record.start < self.redo_point {
            return Ok(());
        }
        if self.transactions.may_lack_old_ones() {
            self.watch_old_transactions(record)?;
        }
        if let Some(file) = record.file() {
            let Some(contents) = self.files.contents(file) else { return Ok(()) };
            return self.read_catalog_record(record, file, contents, top()?);
        }
        if let Some(redo_point) = record.redo_point() {
            self.tuples.forget_before(redo_point);
        }
        // The layout has the outcome of any earlier rewrite, and the pages of a file between two may not be known.
        if let Some(map) = record.relation_map()?
            && !self.transactions.is_in_reading(top()?)
        {
            map.files.into_iter().for_each(|(oid, number)| self.files.note_mapping(map.database, oid, number));
        }
        Ok(())
    }

    /// Joining does not wait for other databases' transactions. Of our catalogs they can change only the shared ones,
    /// and their commit records say whether they have.
    fn watch_old_transactions(&mut self, record: &Record) -> Result<()> {
        match record.file().is_none().then(|| Event::of(record)) {
            Some(Ok(Some(Event::Commit(it)))) => self.transactions.note_end(it.xid, it.may_have_changed_roles()),
            Some(Ok(Some(Event::Abort(it)))) => self.transactions.note_end(it.xid, false),
            _ => {}
        }
        match self.transactions.has_missed_a_change() {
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
        (if class.reltablespace == 0 { self.default_tablespace } else { class.reltablespace }, class.relfilenode)
    }

    /// `None` if the transaction has left the catalogs alone, or there is no reading yet.
    #[inline]
    pub fn commit(&mut self, xid: SourceXid) -> Option<Committed> {
        self.prepared.remove(&xid);
        self.transactions.commit(xid)
    }

    /// Takes some of the transactions and subtransactions that an abort names.
    pub fn abort(&mut self, xids: &[SourceXid]) {
        xids.iter().for_each(|xid| _ = self.prepared.remove(xid));
        self.transactions.abort(xids);
    }

    /// Takes the files that a commit or an abort drops. Their numbers may be used again.
    pub fn drop_files(&mut self, files: impl Iterator<Item = File>) {
        files.filter(|&file| self.files.remove(file)).for_each(|file| self.tuples.forget_file(file));
    }

    /// The transaction will outlive a restart of the server.
    pub fn prepare(&mut self, xid: SourceXid) {
        self.prepared.insert(xid);
    }

    /// The server has restarted.
    pub fn abort_unprepared(&mut self) {
        self.transactions.abort_all(|xid| !self.prepared.contains(&xid));
    }

    fn read_catalog_record(&mut self, record: &Record, file: File, contents: Contents, top: SourceXid) -> Result<()> {
        let change = HeapChange::of(record)?;
        let is_wanted = !self.transactions.is_in_reading(top);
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
                    self.transactions.writes(top).chunks.add(chunk);
                }
            }
            (Contents::Definitions, Some(_)) if is_wanted => {
                let writes = self.transactions.writes(top);
                writes.may_change_overrides = true;
                writes.chunks.clear();
            }
            (Contents::LargeObjects, Some(HeapChange::Insert(_))) if is_wanted => {
                self.transactions.writes(top).makes_large_object = true;
            }
            _ => {}
        }
        self.records_unweighed = (self.records_unweighed + 1) % RECORDS_UNWEIGHED_MAX;
        if self.records_unweighed == 0 && self.transactions.pending_bytes() > self.pending_bytes_max {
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
        let chunks = std::mem::take(&mut self.transactions.writes(top).chunks);
        let read =
            |kept: &KeptTuple, earlier| self.readers[&table].read(kept.xmin, Tuple(&kept.bytes), &chunks, earlier);
        let mut new = versions.new.as_ref().map(|kept| read(kept, None)).transpose()?;
        if let Some(Row::PgClass(class)) = new.as_ref().map(|new| &new.row) {
            self.files.note_class(class);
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
            let (view, old) = self.transactions.view_of(top).zip(old.as_ref()).ok_or(LACKING)?;
            earlier = view.row(old.key());
            new = Some(read(kept, earlier.as_ref())?);
        }
        Ok(self.transactions.write(by, old.as_ref(), new.as_ref().map(|new| &new.row))?)
    }
}

/// Whether the layout finds a relation, or misses it, as before.
fn is_in_same_place(old: &PgClass, new: &PgClass) -> bool {
    (&old.relname, old.relnamespace, old.reltablespace) == (&new.relname, new.relnamespace, new.reltablespace)
}

fn missing_tuple() -> Interruption {
    Interruption::Reconnect("a catalog's page has changed with no image, as without full_page_writes".into())
}
