//! The catalog's rows as they are committed, and what each open transaction has made of them.
//!
//! The rows come from one reading by SQL, which is taken while the WAL goes by. Its snapshot says
//! which commits it has. The others are applied over it, in the order of the WAL.

use freshet_types::{Lsn, Malformed};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::meanings::Meanings;
use super::switches::Switches;
use super::write_log::{Past, Step, WriteLog};
use crate::budget::Scales;
use crate::pgoutput::{Oid, SourceXid};
use crate::snapshot::{SourceSnapshot, precedes};
use crate::system_catalog::rows::{PgClass, PgNamespace};
use crate::system_catalog::{Overlay, Row, SystemCatalog, Touched, View};
use crate::wal::chunks::Chunks;

/// About what a subtransaction takes in a map.
const ENTRY_BYTES: usize = 64;

/// The catalog's rows, as SQL has read them.
pub struct CatalogReading {
    pub catalog: SystemCatalog,
    /// Every transaction before the layout's `next_xid` has ended for it, unless it is of another database.
    pub snapshot: SourceSnapshot,
    /// Every commit that the snapshot sees lies before this.
    pub until: Lsn,
    /// The answer to [`USED_BY_VIEWS`](super::USED_BY_VIEWS), under the same snapshot.
    pub used_by_views: Vec<Oid>,
}

/// What a commit has done to the catalog.
#[derive(Default)]
pub struct Committed {
    pub touched: Touched,
    /// The files of the unique indexes that it has had switched off, each after its table.
    pub lapsed_files: Vec<(Oid, u32)>,
    pub may_change_overrides: bool,
    pub makes_large_object: bool,
}

/// The catalog as an open transaction saw it at one record.
#[derive(Clone, Copy)]
pub(crate) enum OpenView<'a> {
    /// The transaction had changed no row that is kept.
    Committed,
    /// The number differs whenever the view may.
    Own(u64, View<'a>),
    /// Its [log](super::write_log) does not reach back so far.
    Forgotten,
}

/// A checkpoint has all but the rows, which it stores apart. Its stage is always exact.
#[derive(Serialize, Deserialize)]
pub(super) struct Transactions {
    #[serde(skip)]
    stage: Stage,
    #[serde(skip)]
    catalog: SystemCatalog,
    /// By the id of the top-level transaction.
    open: FxHashMap<SourceXid, Writes>,
    /// For each subtransaction that has written, its top-level transaction.
    tops: FxHashMap<SourceXid, SourceXid>,
    meanings: Meanings,
    /// Those of other databases that are older than the follower, and that the reading lacks.
    unawaited: Vec<SourceXid>,
    /// The transactions, older than the follower, whose commits have changed a catalog that all databases share.
    old_changes_of_roles: Vec<SourceXid>,
    /// Counts writes, rollbacks and commits.
    version: u64,
    /// The start of the record that is being read.
    now: Lsn,
    /// What the open transactions' logs may take together.
    logs_bytes_max: usize,
    #[serde(skip)]
    log_scales: Scales,
}

#[derive(Default)]
enum Stage {
    /// There is no reading yet. It will have every transaction before `first`, and may lack `committed`.
    Unread { first: SourceXid, committed: Vec<(SourceXid, Overlay)> },
    /// The reading may have commits that are yet to come in the WAL.
    Ahead { snapshot: SourceSnapshot, until: Lsn },
    #[default]
    Exact,
}

/// Of one transaction.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Writes {
    overlay: Overlay,
    log: WriteLog,
    /// Of its last write or rollback.
    version: u64,
    /// The long values that it has logged since its last row.
    #[serde(skip)]
    pub chunks: Chunks,
    #[serde(rename = "drops_domains_check")]
    changes_domains_check: bool,
    switches: Switches,
    pub may_change_overrides: bool,
    pub makes_large_object: bool,
}

/// A clone lacks the chunks.
impl Clone for Writes {
    fn clone(&self) -> Writes {
        let (overlay, log, switches) = (self.overlay.clone(), self.log.clone(), self.switches.clone());
        Writes { overlay, log, switches, chunks: Chunks::default(), ..*self }
    }
}

/// A clone has what a checkpoint has.
impl Clone for Transactions {
    fn clone(&self) -> Transactions {
        Transactions {
            stage: Stage::Exact,
            catalog: SystemCatalog::default(),
            open: self.open.clone(),
            tops: self.tops.clone(),
            meanings: self.meanings.clone(),
            unawaited: self.unawaited.clone(),
            old_changes_of_roles: self.old_changes_of_roles.clone(),
            log_scales: Scales::default(),
            ..*self
        }
    }
}

impl Transactions {
    pub fn new(first: SourceXid, logs_bytes_max: usize) -> Transactions {
        let (catalog, open, tops, meanings) = Default::default();
        Transactions {
            stage: Stage::Unread { first, committed: Vec::new() },
            catalog,
            open,
            tops,
            meanings,
            unawaited: Vec::new(),
            old_changes_of_roles: Vec::new(),
            version: 0,
            now: Lsn::ZERO,
            logs_bytes_max,
            log_scales: Scales::default(),
        }
    }

    /// What a checkpoint has of these, and the committed rows. `None` unless those are exact, and each
    /// long value has come to its row.
    pub fn copy(&self) -> Option<(Transactions, SystemCatalog)> {
        let is_between_rows = self.open.values().all(|writes| writes.chunks.is_empty());
        (self.is_exact() && is_between_rows).then(|| (self.clone(), self.catalog.clone()))
    }

    /// Puts together again what [`Transactions::copy`] has given.
    pub fn restore(self, catalog: SystemCatalog, logs_bytes_max: usize) -> Transactions {
        Transactions { catalog, logs_bytes_max, ..self }
    }

    /// Lets `edit` change every uncommitted version of a column's row. It says whether it has.
    pub fn edit_columns(&mut self, edit: &mut impl FnMut(&mut Row) -> bool) {
        for Writes { overlay, log, .. } in self.open.values_mut() {
            overlay.edit_columns(edit);
            log.edit_columns(edit);
        }
    }

    /// For each open transaction: the catalog as it sees it, and the columns that it has written with a stored default.
    pub fn uncommitted_defaults(&self) -> impl Iterator<Item = (View<'_>, Vec<(Oid, i16)>)> {
        let each =
            self.open.values().map(|it| (self.catalog.view_with(&it.overlay), it.overlay.columns_with_defaults()));
        each.filter(|(_, columns)| !columns.is_empty())
    }

    /// Forgets the commits that a reading from after this snapshot is sure to have.
    pub fn expect_reading_after(&mut self, snapshot: &SourceSnapshot) {
        if let Stage::Unread { committed, .. } = &mut self.stage {
            committed.retain(|&(xid, _)| !snapshot.has_ended(xid));
        }
    }

    pub fn learn(&mut self, CatalogReading { catalog, snapshot, until, used_by_views }: CatalogReading) {
        self.expect_reading_after(&snapshot);
        self.open.retain(|&xid, _| !snapshot.has_ended(xid));
        let running = snapshot.running.iter().map(|&xid| xid as SourceXid);
        self.unawaited = running.filter(|&xid| self.is_in_reading(xid)).collect();
        self.old_changes_of_roles.retain(|xid| self.unawaited.contains(xid));
        self.meanings.learn(used_by_views);
        self.catalog = catalog;
        let Stage::Unread { committed, .. } = std::mem::replace(&mut self.stage, Stage::Ahead { snapshot, until })
        else {
            panic!("the catalog is read once");
        };
        for (_, overlay) in committed {
            self.catalog.commit(&overlay);
        }
    }

    /// Whether [`Transactions::note_end`] must be called.
    #[inline]
    pub fn may_lack_old_ones(&self) -> bool {
        !self.unawaited.is_empty() || matches!(self.stage, Stage::Unread { .. })
    }

    /// Takes a commit or an abort.
    pub fn note_end(&mut self, xid: SourceXid, may_have_changed_roles: bool) {
        let is_old = matches!(self.stage, Stage::Unread { first, .. } if precedes(xid, first));
        if !may_have_changed_roles {
            self.unawaited.retain(|&other| other != xid);
        } else if is_old || self.unawaited.contains(&xid) {
            self.old_changes_of_roles.push(xid);
        }
    }

    /// Whether a commit has changed roles that neither the reading has, nor surely the WAL that we have seen.
    pub fn has_missed_a_change(&self) -> bool {
        self.old_changes_of_roles.iter().any(|xid| self.unawaited.contains(xid))
    }

    /// The WAL has been read up to here.
    #[inline]
    pub fn pass(&mut self, lsn: Lsn) {
        self.now = lsn;
        if matches!(self.stage, Stage::Ahead { until, .. } if until <= lsn) {
            self.stage = Stage::Exact;
        }
    }

    pub fn is_exact(&self) -> bool {
        matches!(self.stage, Stage::Exact) && !self.has_missed_a_change()
    }

    /// Whether the reading has, or will have, all that this transaction does.
    pub fn is_in_reading(&self, top: SourceXid) -> bool {
        match &self.stage {
            Stage::Unread { first, .. } => precedes(top, *first),
            Stage::Ahead { snapshot, .. } => snapshot.has_ended(top),
            Stage::Exact => false,
        }
    }

    pub fn view(&self) -> View<'_> {
        self.catalog.view()
    }

    /// The catalog as an open transaction sees it. `None` before there is a reading.
    pub fn view_of(&self, top: SourceXid) -> Option<View<'_>> {
        let view = self.open.get(&top).map_or(self.catalog.view(), |writes| self.catalog.view_with(&writes.overlay));
        Some(view).filter(|_| !matches!(self.stage, Stage::Unread { .. }))
    }

    /// Prepares [`Transactions::seen_by`] for a record that lies before the last one.
    pub fn rewind(&mut self, top: SourceXid, to: Lsn) {
        self.open.get_mut(&top).into_iter().for_each(|writes| writes.log.rewind(to));
    }

    /// What a transaction sees now, or saw at the `earlier` place to which it has been rewound.
    ///
    /// Others' commits since that place show too. Its locks have kept those from the tables that it had written.
    #[inline]
    pub fn seen_by(&self, top: SourceXid, earlier: Option<Lsn>) -> OpenView<'_> {
        let Some(Writes { overlay, log, version, .. }) = self.open.get(&top).filter(|it| it.version != 0) else {
            return OpenView::Committed;
        };
        match earlier.map_or(Past::Present, |at| log.past(at)) {
            Past::Untouched => OpenView::Committed,
            Past::Present => OpenView::Own(*version, self.catalog.view_with(overlay)),
            Past::Earlier { steps_since, overlay } => {
                // No present version is so high.
                OpenView::Own(1 << 63 | version << 24 | steps_since as u64, self.catalog.view_with(overlay))
            }
            Past::Forgotten => OpenView::Forgotten,
        }
    }

    /// Whether this is taken for an open transaction that has written to a catalog.
    pub fn is_open(&self, xid: SourceXid) -> bool {
        self.open.contains_key(&xid)
    }

    pub fn has_open_changes(&self) -> bool {
        self.open.values().any(|writes| writes.version != 0)
    }

    /// The memory that is taken by changes which are not yet in the catalog.
    pub fn pending_bytes(&self) -> usize {
        let of_open = |it: &Writes| it.overlay.bytes() + it.chunks.memory_bytes();
        let waiting = if let Stage::Unread { committed, .. } = &self.stage { &committed[..] } else { &[] };
        let waiting = waiting.iter().map(|(_, overlay)| overlay.bytes());
        self.open.values().map(of_open).chain(waiting).sum::<usize>() + self.tops.len() * ENTRY_BYTES
    }

    pub fn writes(&mut self, top: SourceXid) -> &mut Writes {
        self.open.entry(top).or_default()
    }

    /// Notes an insert, an update or a delete by the subtransaction `writer`.
    pub fn write(
        &mut self,
        (top, writer): (SourceXid, SourceXid),
        old: Option<&Row>,
        new: Option<&Row>,
    ) -> Result<(), Malformed> {
        if self.meanings.note(old, new) {
            self.writes(top).may_change_overrides = true;
        }
        if matches!(old.or(new), Some(Row::PgConstraint(it)) if it.conrelid == 0) {
            self.writes(top).changes_domains_check = true;
        }
        let view = self.view_of(top);
        let mut old = old.filter(|row| row.is_kept());
        if let (Some(view), Some(row)) = (view, old)
            && view.row(row.key()).is_none()
        {
            if let Row::PgClass(_) = row {
                return Err(Malformed("a relation has changed that the reading of the catalog lacks"));
            }
            old = None;
        }
        let new = new.filter(|row| row.is_kept() && view.is_none_or(|view| !is_of_temporary_object(row, view)));
        if old.is_none() && new.is_none() {
            return Ok(());
        }
        self.tops.extend((writer != top).then_some((writer, top)));
        self.version += 1;
        let writes = self.open.entry(top).or_default();
        writes.version = self.version;
        writes.overlay.write(writer, old, new);
        if let Some(new) = new {
            writes.switches.note(writer, old, new, self.catalog.view(), self.catalog.view_with(&writes.overlay));
        }
        let grown_bytes = writes.log.push(self.now, &Step::Write { writer, old: old.map(Row::key), new });
        let weights = self.open.iter().map(|(&top, writes)| (writes.log.bytes(), top));
        for top in self.log_scales.heaviest(grown_bytes, self.logs_bytes_max, weights) {
            let Writes { overlay, log, .. } = self.writes(top);
            log.fold(overlay);
        }
        Ok(())
    }

    /// Takes a transaction or subtransactions that have aborted.
    pub fn abort(&mut self, xids: &[SourceXid]) {
        if self.open.is_empty() && self.tops.is_empty() {
            return;
        }
        let (mut top, mut writers) = (None, Vec::new());
        for xid in xids {
            self.open.remove(xid);
            top = self.tops.remove(xid).inspect(|_| writers.push(*xid)).or(top);
        }
        if let Some(writes) = top.and_then(|top| self.open.get_mut(&top)) {
            self.version += 1;
            writes.version = self.version;
            writes.overlay.roll_back(xids.iter().copied());
            writes.switches.roll_back(xids);
            writes.log.push(self.now, &Step::RollBack(writers));
        }
    }

    /// Forgets the transactions for which `is_lost` holds.
    pub fn abort_all(&mut self, is_lost: impl Fn(SourceXid) -> bool) {
        self.open.retain(|&top, _| !is_lost(top));
        self.tops.retain(|_, top| !is_lost(*top));
    }

    /// `None` if the transaction has left the catalogs alone.
    #[inline]
    pub fn commit(&mut self, xid: SourceXid) -> Option<Committed> {
        let Writes { overlay, changes_domains_check, switches, may_change_overrides, makes_large_object, .. } =
            self.open.remove(&xid)?;
        self.tops.retain(|_, top| *top != xid);
        if let Stage::Unread { committed, .. } = &mut self.stage {
            committed.push((xid, overlay));
            return None;
        }
        let mut touched = self.catalog.commit(&overlay);
        touched.has_changed_routine = may_change_overrides;
        touched.has_loosened_type |= changes_domains_check;
        if !touched.is_empty() {
            // The others see this commit from now on.
            self.version += 1;
            self.open.values_mut().filter(|it| it.version != 0).for_each(|it| it.version = self.version);
        }
        Some(Committed { touched, lapsed_files: switches.lapsed_files(), may_change_overrides, makes_large_object })
    }
}

/// The catalog keeps no temporary relation or schema, and each is made before the rows that belong to it.
fn is_of_temporary_object(row: &Row, view: View) -> bool {
    match row {
        Row::PgClass(_) => false,
        Row::PgType(it) => view.get::<PgNamespace>(it.typnamespace).is_none(),
        _ => row.key().table.is_of_relations() && view.get::<PgClass>(row.key().parts[0]).is_none(),
    }
}
