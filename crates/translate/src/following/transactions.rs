//! The catalog's rows as they are committed, and what each open transaction has made of them.
//!
//! The rows come from one reading by SQL, which is taken while the WAL goes by. Its snapshot says
//! which commits it has. The others are applied over it, in the order of the WAL.

use freshet_types::{Lsn, Malformed};
use rustc_hash::FxHashMap;

use super::meanings::Meanings;
use super::switches::Switches;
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

pub(super) struct Transactions {
    stage: Stage,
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
}

enum Stage {
    /// There is no reading yet. It will have every transaction before `first`, and may lack `committed`.
    Unread {
        first: SourceXid,
        committed: Vec<(SourceXid, Overlay)>,
    },
    /// The reading may have commits that are yet to come in the WAL.
    Ahead {
        snapshot: SourceSnapshot,
        until: Lsn,
    },
    Exact,
}

/// Of one transaction.
#[derive(Default)]
pub(super) struct Writes {
    overlay: Overlay,
    /// Of its last write or rollback.
    version: u64,
    /// The long values that it has logged since its last row.
    pub chunks: Chunks,
    drops_domains_check: bool,
    switches: Switches,
    pub may_change_overrides: bool,
    pub makes_large_object: bool,
}

impl Transactions {
    pub fn new(first: SourceXid) -> Transactions {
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
        }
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

    /// Differs after each write or rollback of the transaction. `None` until it has changed a row.
    #[inline]
    pub fn version_of(&self, top: SourceXid) -> Option<u64> {
        self.open.get(&top).map(|writes| writes.version).filter(|&version| version != 0)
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
        if matches!((old, new), (Some(Row::PgConstraint(it)), None) if it.conrelid == 0) {
            self.writes(top).drops_domains_check = true;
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
            writes.switches.note(writer, old, new, self.catalog.view_with(&writes.overlay));
        }
        Ok(())
    }

    /// Takes a transaction or subtransactions that have aborted.
    pub fn abort(&mut self, xids: &[SourceXid]) {
        if self.open.is_empty() && self.tops.is_empty() {
            return;
        }
        let mut top = None;
        for xid in xids {
            self.open.remove(xid);
            top = self.tops.remove(xid).or(top);
        }
        if let Some(writes) = top.and_then(|top| self.open.get_mut(&top)) {
            self.version += 1;
            writes.version = self.version;
            writes.overlay.roll_back(xids.iter().copied());
            writes.switches.roll_back(xids);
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
        let Writes { overlay, drops_domains_check, switches, may_change_overrides, makes_large_object, .. } =
            self.open.remove(&xid)?;
        self.tops.retain(|_, top| *top != xid);
        if let Stage::Unread { committed, .. } = &mut self.stage {
            committed.push((xid, overlay));
            return None;
        }
        let mut touched = self.catalog.commit(&overlay);
        touched.has_changed_routine = may_change_overrides;
        touched.has_loosened_type |= drops_domains_check;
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
