//! Moves each table from state to state as the stream goes on. One table's trouble never touches another.
//!
//! ```text
//!  the source's WAL ───────┬─────────── DDL ───────────┬───────────────┬─── copy ───┬──────────→
//!                   last reading without it     first reading with it   snapshot     has passed it
//!  proved           Streaming │        Altering        │ Streaming
//!  in doubt         Streaming │        Altering        │ Copying                    │ Streaming
//! ```
//!
//! Invariant: no commit is appended until every [`CatalogChange`] that may lie before it has been applied, so each
//! table that has changed is in transition or past it. So replicas never show a commit beside rows that the source had
//! lost by then. Likewise, between those two readings replicas have the [`Overrides`] of both.
//!
//! A [copy](crate::copies) fills a new table id. If it has one snapshot, then of the transactions that write the table,
//! those that it sees are left out and all others go to that id, so the two add up exactly. In ranges, none is left out.
//!
//! A copy keeps what it will need. If its one snapshot has missed a writer whose rows were left out, the next copy's id is chosen
//! at once, and later writers [hold](Transaction::hold) their rows for it until they commit. So only the writers of that moment
//! are waited for. Held rows commit apart from the rest of their transaction, so a copy does not end while there are any.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;

use freshet_types::mirror::Mirror;
use freshet_types::overrides::Overrides;
use freshet_types::{Lsn, TableId, TableState, Value};
use freshet_value::format::parse_printed;
use rustc_hash::{FxHashMap, FxHashSet};
use tracing::{info, warn};

use super::access_paths::AccessPaths;
use super::catalog::{Replicated, Rows, Transition};
use super::catalog_change::{CatalogChange, NewRows, Object, OverridesChange, Place, RowsAfter};
use super::changing_rights::ChangingRights;
use super::clustering::{self, Rewriter, Sign};
use super::copies::{Counts, Filling, Lack, RangedCopy};
use super::migrations::LogicalSender;
use super::pgoutput::{Oid, SourceXid};
use super::polling::comparisons::{self, Comparisons};
use super::polling::starving::Starving;
use super::schema::{ColumnNumber, FileId, MISSING_BYTES_MAX, Obstacle, TableSchema};
use super::sequencer::Sequencer;
use super::snapshot::CopySnapshot;
use super::transaction::Transaction;
use super::types::enum_of;

/// Later marks are covered only once these are.
const UNMIRRORED_MAX: usize = 256;
/// Rows are held for only so many copies that have yet to begin. The others wait their turn.
const COMING_COPIES_MAX: usize = 64;

pub struct Tables {
    /// Those that have one snapshot.
    copies: FxHashMap<Oid, TableCopy>,
    pub counts: Counts,
    pub comparisons: Comparisons,
    pub starving: Starving,
    /// With `pgoutput`, the one that this session reads.
    pub sender: LogicalSender,
    /// False if no table [awaits a new one](Tables::awaits_sender).
    pub may_await_sender: bool,
    /// Why this session has begun each [recount](clustering).
    recounts: FxHashMap<Oid, Sign>,
    /// The tables whose rows have been kept through a rewrite, until the stream has passed that.
    pub(super) rewrites: FxHashMap<Oid, Rewriter>,
    /// The files that this session has seen created, and into which no commit has put a row, with their tables' ids.
    pub(super) empty_files: FxHashMap<FileId, TableId>,
    /// The tables that the committing transaction has given a key, under a lock that kept writers out.
    pub(super) keyed_under_lock: FxHashSet<Oid>,
    /// The tables whose next copies must have one snapshot, because ranges have failed.
    unfit_for_ranges: FxHashSet<Oid>,
    /// The ids that these tables' next copies will fill.
    coming_copies: FxHashMap<Oid, TableId>,
    /// The unfit tables that nobody has written since their last copy began, which would fail again.
    unwritten: FxHashSet<Oid>,
    /// New partitions that were published through their parent as they were attached, so that no open writer has gone unsent.
    pub(super) published_from_birth: FxHashSet<Oid>,
    /// The tables in transition, by their [replaced indexes](replaced_index). `None` until it is next needed.
    replaced_indexes: Option<FxHashMap<Oid, Oid>>,
    /// No transition ends before this place in the source's WAL.
    next_end: Lsn,
    /// From this place in the source's WAL on, replicas need no overrides but these.
    coming_overrides: Option<(Lsn, Overrides)>,
    rights: ChangingRights,
    /// From each of these places in the source's WAL on, a table has these access paths.
    coming_paths: BTreeMap<Oid, (Lsn, Arc<AccessPaths>)>,
    /// For each change that no mirror shows yet: the number of the last reading without it, and where it was marked.
    unmirrored: Vec<(u64, Lsn)>,
    has_news: bool,
}

struct TableCopy {
    snapshot: CopySnapshot,
    /// The number of a reading of the catalog that came after the snapshot.
    followed_by: u64,
}

impl Default for Tables {
    fn default() -> Tables {
        let (copies, coming_copies, unwritten, published_from_birth) = Default::default();
        Tables {
            copies,
            counts: Counts::default(),
            comparisons: Comparisons::default(),
            starving: Starving::default(),
            sender: LogicalSender::default(),
            may_await_sender: false,
            recounts: FxHashMap::default(),
            rewrites: FxHashMap::default(),
            empty_files: FxHashMap::default(),
            keyed_under_lock: FxHashSet::default(),
            unfit_for_ranges: FxHashSet::default(),
            coming_copies,
            unwritten,
            published_from_birth,
            replaced_indexes: None,
            next_end: Lsn::ZERO,
            coming_overrides: None,
            rights: ChangingRights::default(),
            coming_paths: BTreeMap::new(),
            unmirrored: Vec::new(),
            has_news: true,
        }
    }
}

impl Tables {
    /// Makes a change. One that lies [between](Place::Between) two places only begins, and ends once
    /// the stream has [advanced](Tables::advance) to the second.
    pub fn apply(&mut self, log: &mut Sequencer, CatalogChange { place, objects }: CatalogChange) {
        let (Place::Between { after_reading, .. } | Place::InTransaction { after_reading }) = place;
        let bears_on_queries = !objects.iter().all(|object| matches!(object, Object::AccessPaths(..)));
        if bears_on_queries {
            self.outdate_mirror(log, after_reading);
        }
        let clustered = clustering::tables_to_count(log.catalog(), &objects, &place);
        match place {
            Place::Between { until, landmark, .. } => {
                if bears_on_queries {
                    landmark.into_iter().for_each(|landmark| log.expect_landmark(landmark));
                    self.admit_lack_of_tables(log, until);
                }
                let rewritten = clustering::rewritten(log.catalog(), &objects).map(|it| (it.oid, it.altered_by));
                for (oid, writer) in Vec::from_iter(rewritten) {
                    self.rewrites.insert(oid, Rewriter::ItOrAParent(writer));
                    let table = table_mut(log, oid);
                    (table.counted_after, table.awaits_truncation) = (None, table.schema.key.is_empty());
                }
                self.begin_change(log, objects, until);
            }
            Place::InTransaction { .. } => self.change_at_once(log, objects),
        }
        clustered.into_iter().for_each(|(oid, sign)| self.recount(log, oid, sign));
    }

    /// Notes the tables that the committing transaction `xid` rewrites by a change of these `objects`.
    pub(super) fn note_rewrites(&mut self, log: &Sequencer, objects: &[Object], xid: SourceXid) {
        for schema in clustering::rewritten(log.catalog(), objects) {
            self.rewrites.insert(schema.oid, Rewriter::Committing(xid));
        }
    }

    /// Has each table counted that the committing transaction has both written and [rewritten](clustering).
    #[inline]
    pub(super) fn count_own_rewrites(&mut self, log: &mut Sequencer, committing: &Transaction) {
        if self.rewrites.is_empty() {
            return;
        }
        let suspects = self.rewrites.iter().filter_map(|(&oid, rewriter)| {
            let table = log.catalog().tables.get(&oid).filter(|table| !table.is_being_recounted())?;
            let sign = rewriter.sign_of(committing.id).filter(|_| !table.awaits_truncation)?;
            committing.has_written(table.id).then_some((oid, sign))
        });
        for (oid, sign) in Vec::from_iter(suspects) {
            self.recount(log, oid, sign);
        }
        self.rewrites.retain(|oid, _| log.catalog().tables.get(oid).is_some_and(|table| table.transition.is_some()));
    }

    /// Keeps readers from a table that [may have lost rows](clustering) until the source has counted it.
    pub(super) fn recount(&mut self, log: &mut Sequencer, oid: Oid, sign: Sign) {
        let table = table_mut(log, oid);
        let has_rows = table.rows == Rows::Current || table.is_being_recounted();
        if has_rows && !table.schema.key.is_empty() {
            table.rows = Rows::Stale(format!("{}, so its rows must be counted", sign.reason()));
            table.filling = Some(Filling::InRanges(RangedCopy::recount().into()));
            table.counted_after = Some(self.counts.extensions_made);
            self.recounts.insert(oid, sign);
            self.counts.end(oid);
            self.has_news = true;
        } else if has_rows || table.filling.is_some() {
            self.recopy(log, oid, sign.reason().into());
        }
    }

    /// The committing transaction has truncated a table that is being recounted, and its later rows have this id.
    pub(super) fn truncate_recounted(&mut self, log: &mut Sequencer, oid: Oid, id: TableId) {
        let table = table_mut(log, oid);
        table.id = id;
        let sign = self.recounts.remove(&oid).unwrap_or(Sign::Other);
        if sign != Sign::LostIndex {
            return self.recount(log, oid, sign);
        }
        (table.rows, table.filling, table.counted_after) = (Rows::Current, None, None);
        self.counts.end(oid);
        self.has_news = true;
    }

    fn change_at_once(&mut self, log: &mut Sequencer, mut objects: Vec<Object>) {
        // A new table must be there before it gets its paths.
        objects.sort_by_key(|object| matches!(object, Object::AccessPaths(..)));
        for object in objects {
            match object {
                Object::Table { schema, rows } => self.redefine(log, schema.oid, Some(*schema), rows),
                Object::DroppedTable(oid) => self.redefine(log, oid, None, RowsAfter::Kept),
                Object::AccessPaths(oid, paths) => {
                    self.coming_paths.remove(&oid);
                    set_paths(log, oid, paths);
                }
                Object::Overrides(change) => match &mut self.coming_overrides {
                    Some((_, coming)) => {
                        log.overrides_mut().extend(change.seen);
                        *coming = change.last;
                    }
                    None => *log.overrides_mut() = change.last,
                },
                Object::Rights(change) => self.rights.apply(log, &change, None),
                Object::Unnamed => {}
            }
            log.put_away_columns();
        }
    }

    /// Gives a table its next schema, or drops it, with no transition.
    fn redefine(&mut self, log: &mut Sequencer, oid: Oid, schema: Option<TableSchema>, rows: RowsAfter) {
        let known = log.catalog().tables.get(&oid);
        // The other feeder may have left one that has yet to end.
        if let Some(until) = known.and_then(|table| Some(table.transition.as_ref()?.until)) {
            return self.begin_transition(log, oid, schema, rows, until);
        }
        let state_before = known.map(Replicated::state);
        self.unwritten.remove(&oid);
        let Some(schema) = schema else {
            self.coming_copies.remove(&oid);
            self.copies.remove(&oid);
            self.has_news |= state_before.is_some_and(|state| state != TableState::Streaming);
            return log.set_table(oid, None);
        };
        if state_before.is_none() {
            let id = log.new_table_id();
            log.set_table(oid, Some(Replicated::new(id, schema.clone(), Rows::Stale("it is new".into()))));
        }
        if self.take_schema(log, schema, rows) {
            return;
        }
        let table = &log.catalog().tables[&oid];
        self.has_news |= table.rows != Rows::Current;
        if state_before != Some(table.state()) {
            report(table);
        }
    }

    /// Gives a table its next schema. Returns whether it has had to give up its rows.
    fn take_schema(&mut self, log: &mut Sequencer, schema: TableSchema, rows: RowsAfter) -> bool {
        let (oid, has_file) = (schema.oid, schema.file.is_some());
        self.coming_copies.remove(&oid);
        let table = table_mut(log, oid);
        let has_ranges = table.ranged_copy().is_some_and(|copy| !copy.is_recount());
        let are_ranges_void = has_ranges && table.schema.file != schema.file;
        table.copy_awaits_all_writers |= !self.keyed_under_lock.remove(&oid) && table.schema.gains_key_in(&schema);
        let doubt = match rows {
            RowsAfter::Kept => adopt(table, schema, are_ranges_void.then(|| "it was rewritten during a copy".into())),
            RowsAfter::Unknown(reason) => adopt(table, schema, Some(reason)),
            RowsAfter::Follow(new_rows) => {
                (table.schema, table.version) = (schema, table.version + 1);
                self.swap_in(log, oid, new_rows).err()
            }
        };
        doubt.map(|reason| self.give_up_rows(log, oid, Rows::Stale(reason))).is_some() && has_file
    }

    /// Makes the rows that the committing transaction has brought the table's only ones, or says
    /// why they cannot be.
    pub(super) fn swap_in(&mut self, log: &mut Sequencer, oid: Oid, new_rows: NewRows) -> Result<(), String> {
        let missing = missing_values(&log.catalog().tables[&oid].schema.clone(), new_rows.columns_numbered)?;
        self.renew(log, oid);
        self.published_from_birth.remove(&oid);
        let table = table_mut(log, oid);
        (table.id, table.rows, table.missing) = (new_rows.id, Rows::Current, missing);
        table.copy_awaits_all_writers = false;
        self.has_news |= take(&mut table.tries_among_all) > 0;
        Ok(())
    }

    fn begin_change(&mut self, log: &mut Sequencer, objects: Vec<Object>, until: Lsn) {
        self.next_end = self.next_end.min(until);
        let attached = newly_attached(log, &objects);
        self.published_from_birth.extend(attached.iter().filter(|child| !log.catalog().tables.contains_key(child)));
        for object in objects {
            match object {
                Object::Table { schema, rows } => self.begin_transition(log, schema.oid, Some(*schema), rows, until),
                Object::DroppedTable(oid) => self.begin_transition(log, oid, None, RowsAfter::Kept, until),
                Object::AccessPaths(oid, later) => self.narrow_paths(log, oid, later, until),
                Object::Overrides(change) => {
                    let OverridesChange { seen, last } = *change;
                    log.overrides_mut().extend(seen);
                    log.overrides_mut().may_lack_tables = true;
                    self.coming_overrides = Some((until, Overrides { may_lack_tables: false, ..last }));
                }
                Object::Rights(change) => self.rights.apply(log, &change, Some(until)),
                Object::Unnamed => {}
            }
            log.put_away_columns();
        }
        // `ATTACH PARTITION` has waited for the earlier writers of a table that was made before it.
        let awaits_first_rows = |table: &Replicated| {
            let has_kept_name = table.held_name() == Some(table.schema.name());
            table.schema.storage.is_none() && table.rows != Rows::Current && table.filling.is_none() && has_kept_name
        };
        let older = attached.into_iter().filter(|child| log.catalog().tables.get(child).is_some_and(awaits_first_rows));
        self.published_from_birth.extend(older);
    }

    /// The stream is at `lsn` in the source's WAL, and every change that may lie before it has been applied.
    pub fn advance(&mut self, log: &mut Sequencer, lsn: Lsn) {
        log.pass_landmarks(lsn);
        self.rights.advance(log, lsn);
        if let Some((_, overrides)) = self.coming_overrides.take_if(|(until, _)| *until <= lsn) {
            *log.overrides_mut() = overrides;
        }
        if lsn >= self.next_end {
            self.end_transitions(log, lsn);
            self.complete_paths(log, lsn);
            name_excluded_columns(log);
        }
        log.commit_catalog();
    }

    /// Tells replicas that their mirror is out of date.
    fn outdate_mirror(&mut self, log: &mut Sequencer, after_reading: u64) {
        let mark = log.mark_change();
        match &mut self.unmirrored.get_mut(UNMIRRORED_MAX - 1) {
            Some((last_without, _)) => *last_without = after_reading,
            None => self.unmirrored.push((after_reading, mark)),
        }
    }

    /// Tells replicas that until a change ends they may lack a table.
    fn admit_lack_of_tables(&mut self, log: &mut Sequencer, until: Lsn) {
        let coming = self
            .coming_overrides
            .take()
            .map_or_else(|| Overrides::clone(&log.catalog().overrides), |(_, coming)| coming);
        self.coming_overrides = Some((until, Overrides { may_lack_tables: false, ..coming }));
        log.overrides_mut().may_lack_tables = true;
    }

    /// Leaves the table the access paths that hold throughout a change. It gets the rest at `until`.
    fn narrow_paths(&mut self, log: &mut Sequencer, oid: Oid, later: Arc<AccessPaths>, until: Lsn) {
        if let Some(table) = log.catalog().tables.get(&oid) {
            set_paths(log, oid, Arc::new(table.access_paths.shared_with(&later)));
        }
        self.coming_paths.insert(oid, (until, later));
    }

    fn complete_paths(&mut self, log: &mut Sequencer, lsn: Lsn) {
        for (oid, (_, paths)) in self.coming_paths.extract_if(.., |_, (until, _)| *until <= lsn) {
            set_paths(log, oid, paths);
        }
        self.next_end = self.coming_paths.values().map(|&(until, _)| until).fold(self.next_end, Lsn::min);
    }

    fn begin_transition(
        &mut self,
        log: &mut Sequencer,
        oid: Oid,
        schema: Option<TableSchema>,
        rows: RowsAfter,
        until: Lsn,
    ) {
        self.coming_copies.remove(&oid);
        self.replaced_indexes = None;
        let id = log.new_table_id();
        let Some(table) = log.table_mut(oid) else {
            let transition = Some(Transition { from: None, until, is_drop: false, alterations: Default::default() });
            let new =
                |schema| Replicated { transition, ..Replicated::new(id, schema, Rows::Stale("it is new".into())) };
            return log.set_table(oid, schema.map(new));
        };
        let earlier = table.transition.take();
        let was_dropped = earlier.as_ref().is_some_and(|earlier| earlier.is_drop);
        let alterations = earlier.as_ref().map(|earlier| earlier.alterations).unwrap_or_default();
        let from = earlier.map_or_else(|| Some(table.schema.clone()), |earlier| earlier.from);
        if let Some(schema) = &schema {
            table.written_parts.note(from.as_ref().unwrap_or(&table.schema), schema, until);
        }
        table.transition = Some(Transition { from, until, is_drop: schema.is_none(), alterations });
        self.unwritten.remove(&oid);
        let is_unchosen = was_dropped || schema.is_none();
        if let Some(schema) = schema {
            self.take_schema(log, schema, rows);
        }
        if is_unchosen {
            self.give_up_rows(log, oid, Rows::Stale("it was not among the chosen tables for a while".into()));
        }
    }

    fn end_transitions(&mut self, log: &mut Sequencer, lsn: Lsn) {
        let in_transition = log.unsettled_tables().filter_map(|table| Some((table, table.transition.as_ref()?)));
        let (mut ending, mut lasting): (Vec<_>, Vec<_>) = in_transition.partition(|(_, it)| it.until <= lsn);
        self.next_end = lasting.iter().map(|(_, transition)| transition.until).min().unwrap_or(Lsn::MAX);
        // A table cannot take its new name while another still holds that.
        while !lasting.is_empty() {
            let held: BTreeSet<String> = lasting.iter().filter_map(|(table, _)| table.held_name()).collect();
            lasting = ending.extract_if(.., |(table, it)| !it.is_drop && held.contains(&table.schema.name())).collect();
        }
        let ending: Vec<_> = ending.iter().map(|(table, transition)| (table.schema.oid, transition.is_drop)).collect();
        for (oid, is_drop) in ending {
            self.has_news = true;
            if is_drop {
                log.set_table(oid, None);
            } else {
                let table = table_mut(log, oid);
                let from = table.transition.take().and_then(|transition| transition.from);
                self.rewrites.remove(&oid);
                // Its readers must forget the labels that it had.
                table.version += 1;
                if take(&mut table.awaits_truncation) && (table.rows == Rows::Current || table.filling.is_some()) {
                    self.recopy(log, oid, Sign::Other.reason().into());
                    continue;
                }
                // Being published is no news about a new table.
                if from.is_none_or(|from| from.can_stream() || from.obstacle != table.schema.obstacle) {
                    report(table);
                }
            }
        }
    }

    /// The table in transition whose key had this index, and has kept its constraint but has another.
    pub(super) fn with_replaced_index<'a>(&mut self, log: &'a Sequencer, index: Oid) -> Option<&'a Replicated> {
        let find_all = || log.unsettled_tables().filter_map(|it| Some((replaced_index(it)?, it.schema.oid))).collect();
        let oid = self.replaced_indexes.get_or_insert_with(find_all).get(&index)?;
        log.catalog().tables.get(oid).filter(|table| replaced_index(table) == Some(index))
    }

    /// The table, if this transaction's changes to it belong on the replicas. A partitioned table has no rows,
    /// although `publish_via_partition_root` has those of its partitions sent under its name.
    #[inline]
    pub(super) fn receiving<'a>(&mut self, log: &'a Sequencer, oid: Oid, by: &Transaction) -> Option<&'a Replicated> {
        let table = log.catalog().tables.get(&oid).filter(|table| table.schema.file.is_some())?;
        if matches!(table.rows, Rows::Current) {
            return Some(table);
        }
        self.has_news |= self.unwritten.remove(&oid);
        self.is_missed_by_copy(log, oid, by).then_some(table)
    }

    /// Whether a copy of the table is under way, which may not see the transaction.
    pub(super) fn is_missed_by_copy(&self, log: &Sequencer, oid: Oid, writer: &Transaction) -> bool {
        match self.copies.get(&oid) {
            Some(copy) => copy.snapshot.sees(writer.id, writer.commit_starts(log)) != Some(true),
            None => log.catalog().tables.get(&oid).is_some_and(|table| table.ranged_copy().is_some()),
        }
    }

    /// A streamed transaction is about to write a row of the table.
    pub(super) fn note_writer(&self, log: &Sequencer, oid: Oid, writer: &mut Transaction) {
        if !writer.written.insert(oid) {
            return;
        }
        let unsure =
            self.copies.get(&oid).filter(|it| it.snapshot.sees(writer.id, writer.commit_starts(log)).is_none());
        if let Some(id) = unsure.map(|_| log.catalog().tables[&oid].id).or(self.coming_copies.get(&oid).copied()) {
            writer.hold(oid, id);
        }
    }

    /// The same for the physical WAL. If the table awaits a copy, that begins here, in ranges, so
    /// that it gets all of the writer's rows and need not wait for its end.
    #[inline]
    pub(super) fn note_writer_in_wal(&mut self, log: &mut Sequencer, oid: Oid, writer: &mut Transaction) {
        if writer.written.contains(&oid) {
            return;
        }
        let table = log
            .catalog()
            .tables
            .get(&oid)
            .filter(|it| matches!(it.rows, Rows::Stale(_)) && !it.copy_awaits_all_writers);
        if table.is_some_and(|table| self.awaits_copy(log, table) && self.may_copy_in_ranges(table)) {
            self.begin_ranges(log, oid);
            self.has_news = true;
        }
        self.note_writer(log, oid, writer);
    }

    /// The table and the id that this transaction's rows go to, unless they are left out.
    #[inline]
    pub(super) fn route<'a>(
        &mut self,
        log: &'a Sequencer,
        oid: Oid,
        by: &mut Transaction,
    ) -> Option<(&'a Replicated, TableId)> {
        let Some(table) = self.receiving(log, oid, by) else {
            let &id = self.coming_copies.get(&oid).filter(|&&id| by.holds_rows_for(id))?;
            return Some((&log.catalog().tables[&oid], id));
        };
        if !matches!(table.rows, Rows::Current) {
            by.written.insert(oid);
        }
        Some((table, table.id))
    }

    /// Tells each copy of a table that the transaction has written. One starts again if it may have its rows twice.
    pub(super) fn check_copies(&mut self, log: &mut Sequencer, committing: &mut Transaction, commit_start: Lsn) {
        let was_streamed = committing.commit_start.replace(commit_start).is_none();
        self.counts.add_to_background(committing, commit_start);
        for &oid in &committing.written {
            if let Some(table) = log.catalog().tables.get(&oid).filter(|table| !table.schema.key.is_empty())
                && let Some(copy) = table.ranged_copy()
            {
                copy.after_write().into_iter().for_each(|copy| self.save_ranges(log, oid, copy));
                self.counts.discount(log, oid, committing, commit_start);
            }
            let Some(TableCopy { snapshot, .. }) = self.copies.get(&oid) else { continue };
            let may_have_gone_out = was_streamed
                && snapshot.sees(committing.id, Lsn::ZERO..=Lsn::MAX) != Some(true)
                && !committing.holds_rows_for(log.catalog().tables[&oid].id);
            if snapshot.sees(committing.id, commit_start..=commit_start).is_none_or(|sees| sees && may_have_gone_out) {
                self.recopy(log, oid, "it was written just as the last copy began".into());
            }
        }
    }

    /// The mirror was read after that reading, which the stream [has reached](crate::Readings::has_reached).
    pub fn commit_mirror(&mut self, log: &mut Sequencer, mirror: Mirror, reading: u64) {
        log.commit_catalog();
        self.unmirrored.retain(|&(last_without, _)| last_without >= reading);
        let covers = self.unmirrored.first().map_or(log.position(), |&(_, mark)| mark);
        log.commit_mirror(&Mirror { covers, ..mirror });
    }

    /// Whether every change that has begun has ended.
    pub(super) fn is_settled(&self) -> bool {
        self.next_end == Lsn::MAX && self.coming_overrides.is_none()
    }

    /// The overrides that replicas will have once every change has ended.
    pub(super) fn last_overrides<'a>(&'a self, log: &'a Sequencer) -> &'a Overrides {
        self.coming_overrides.as_ref().map_or(&log.catalog().overrides, |(_, coming)| coming)
    }

    /// Whether a table may have come to await a copy since the last call.
    pub fn take_news(&mut self) -> bool {
        take(&mut self.has_news)
    }

    /// If the table is being copied under one snapshot, the number of a reading of the catalog that came after that.
    pub(super) fn reading_after_copy(&self, oid: Oid) -> Option<u64> {
        self.copies.get(&oid).map(|copy| copy.followed_by)
    }

    /// Whether the table is being copied under one snapshot, which may see this commit.
    pub(super) fn may_copy_see(&self, oid: Oid, xid: SourceXid, commit_start: Lsn) -> bool {
        self.copies.get(&oid).is_some_and(|copy| copy.snapshot.sees(xid, commit_start..=commit_start) != Some(false))
    }

    /// Whether the copy that fills this id is still under way.
    pub fn is_copying(&self, log: &Sequencer, oid: Oid, id: TableId) -> bool {
        let table = log.catalog().tables.get(&oid).filter(|table| table.id == id);
        table.is_some_and(|table| table.ranged_copy().is_some() || self.copies.contains_key(&oid))
    }

    /// Replicas drop what they hold of the table, and any copy of it that is under way is abandoned.
    pub fn give_up_rows(&mut self, log: &mut Sequencer, oid: Oid, rows: Rows) {
        if log.catalog().tables.get(&oid).is_none_or(|table| table.schema.file.is_none()) {
            return;
        }
        self.coming_copies.remove(&oid);
        self.renew(log, oid);
        self.published_from_birth.remove(&oid);
        self.has_news = true;
        log.use_up_try(oid);
        let table = table_mut(log, oid);
        let is_news = std::mem::replace(&mut table.rows, rows) != table.rows;
        if is_news && table.transition.is_none() {
            report(table);
        }
    }

    fn renew(&mut self, log: &mut Sequencer, oid: Oid) -> TableId {
        self.copies.remove(&oid);
        self.counts.end(oid);
        let id = self.coming_copies.remove(&oid).unwrap_or_else(|| log.new_table_id());
        let table = table_mut(log, oid);
        (table.id, table.filling) = (id, None);
        (table.counted_after, table.awaits_truncation) = (Some(self.counts.extensions_made), false);
        table.missing.clear();
        table.former_labels.clear();
        table.written_parts = Default::default();
        id
    }

    /// With `pgoutput` a copy has waited only for the writers of the moment when the table gave up its rows. Later ones may
    /// have written under names that its labels have had since.
    fn renew_for_copy(&mut self, log: &mut Sequencer, oid: Oid) -> TableId {
        let table = table_mut(log, oid);
        let memory = (take(&mut table.former_labels), take(&mut table.written_parts));
        let id = self.renew(log, oid);
        let table = table_mut(log, oid);
        if table.schema.storage.is_none() {
            (table.former_labels, table.written_parts) = memory;
        }
        id
    }

    /// Whether the table's copy could begin now.
    pub fn awaits_copy(&self, log: &Sequencer, table: &Replicated) -> bool {
        let oid = table.schema.oid;
        let is_due = table.rows != Rows::Current && !self.copies.contains_key(&oid) && !self.unwritten.contains(&oid);
        is_due
            && table.ranged_copy().is_none()
            && table.schema.can_stream()
            && (table.transition.is_none() || self.is_published_from_birth(oid) && log.has_free_name(table))
            && !self.awaits_sender(table)
    }

    /// Whether no copy of the table would stay right until the source's sender [has been replaced](crate::polling::doubts).
    pub fn awaits_sender(&self, table: &Replicated) -> bool {
        table.is_unsafe_with(&self.sender)
    }

    /// If so, its copy need not wait for any writer whose rows the stream has yet to bring.
    pub fn is_published_from_birth(&self, oid: Oid) -> bool {
        self.published_from_birth.contains(&oid)
    }

    /// Returns the id that the rows go to. It also names this copy, which lasts while the table has that id. `None` if the
    /// snapshot may miss one of the `open` transactions whose rows have been left out.
    pub(super) fn begin_copy<'a>(
        &mut self,
        log: &mut Sequencer,
        oid: Oid,
        snapshot: CopySnapshot,
        followed_by: u64,
        open: impl Iterator<Item = &'a Transaction>,
    ) -> Option<TableId> {
        let coming = self.coming_copies.get(&oid).copied();
        let mut left_out =
            open.filter(|it| it.written.contains(&oid) && coming.is_none_or(|id| !it.holds_rows_for(id)));
        if left_out.any(|it| snapshot.sees(it.id, it.commit_starts(log)) != Some(true)) {
            let is_settled = log.catalog().tables[&oid].transition.is_none();
            if is_settled && coming.is_none() && self.coming_copies.len() < COMING_COPIES_MAX {
                self.coming_copies.insert(oid, log.new_table_id());
            }
            return None;
        }
        let id = self.renew_for_copy(log, oid);
        comparisons::note_copy(log, oid, snapshot.oldest());
        let Replicated { schema, transition, filling, .. } = table_mut(log, oid);
        *filling = Some(Filling::AtOneSnapshot);
        transition.iter_mut().for_each(|transition| transition.from = Some(schema.clone()));
        self.copies.insert(oid, TableCopy { snapshot, followed_by });
        if self.published_from_birth.remove(&oid) {
            // Its writers have not been waited for, and only its parent remembers what became of its types since they began.
            let is_parent = |table: &&Replicated| table.schema.children.iter().any(|&(child, _)| child == oid);
            let parent = log.catalog().tables.values().find(is_parent);
            let written_parts = parent.map(|parent| parent.written_parts.clone());
            table_mut(log, oid).written_parts = written_parts.unwrap_or_default();
        }
        self.unwritten.insert(oid);
        Some(id)
    }

    /// Whether the table's next copy may be in ranges. Counted rows have no rank, and so need one snapshot.
    /// So does a doubted key, since the stream could delete one of two rows that no range has seen together.
    pub fn may_copy_in_ranges(&self, table: &Replicated) -> bool {
        let has_key = !table.schema.key.is_empty() || table.schema.is_keyed_by_place();
        let is_unfit = table.schema.doubted_key().is_some() || self.unfit_for_ranges.contains(&table.schema.oid);
        has_key && table.transition.is_none() && !is_unfit
    }

    /// Gives the table a new id, to which all its changes go from now on. With `pgoutput`, the stream must have
    /// passed the ends of those who were writing it when it came to need a copy. Nothing may be read
    /// until those have ended too whose rows have been left out so far.
    pub fn begin_ranges(&mut self, log: &mut Sequencer, oid: Oid) {
        self.coming_copies.remove(&oid);
        self.published_from_birth.remove(&oid);
        self.renew_for_copy(log, oid);
        self.unwritten.insert(oid);
        let table = table_mut(log, oid);
        // Each row must be compared with the expressions of such columns, even if it is streamed.
        let must_read_all = table.schema.stored_and_computed().next().is_some();
        let copy = if must_read_all { RangedCopy::default().with_sweep() } else { RangedCopy::default() };
        table.filling = Some(Filling::InRanges(copy.into()));
        log.commit_catalog();
    }

    /// Saves the progress of a copy in ranges.
    pub fn save_ranges(&mut self, log: &mut Sequencer, oid: Oid, copy: RangedCopy) {
        table_mut(log, oid).filling = Some(Filling::InRanges(copy.into()));
    }

    /// A transaction is committing a row that lacks a value, to this id.
    pub(super) fn supply(&mut self, log: &mut Sequencer, oid: Oid, id: TableId, lack: Lack) {
        let table = &log.catalog().tables[&oid];
        let Some(before) = table.ranged_copy().filter(|_| table.id == id) else { return };
        let mut copy = before.clone();
        if !copy.supply(lack) {
            self.unfit_for_ranges.insert(oid);
            self.begin_again(log, oid, "a row with a long value changed its key during a copy in ranges".into());
        } else if copy != *before {
            self.save_ranges(log, oid, copy);
        }
    }

    /// Ends a copy whose rows have all been committed, and for which none is held. The table has
    /// about this many `bytes` on the source.
    pub fn finish_copy(&mut self, log: &mut Sequencer, oid: Oid, bytes: u64) {
        self.copies.remove(&oid);
        self.counts.end(oid);
        self.unwritten.remove(&oid);
        self.unfit_for_ranges.remove(&oid);
        self.starving.note_whole(oid);
        if let Some(measure) =
            log.catalog().tables[&oid].ranged_copy().filter(|it| !it.is_recount()).and_then(RangedCopy::measure)
        {
            comparisons::note_copy(log, oid, measure.oldest_xid as SourceXid);
        }
        let (passed, table) = (log.source_position().passed, table_mut(log, oid));
        let is_recount = table.is_being_recounted();
        assert!(table.filling.take().is_some(), "only a copy that is under way is finished");
        (table.rows, table.copy_awaits_all_writers) = (Rows::Current, false);
        // The copy has waited for those who were writing the table when it was published.
        table.migrations.iter_mut().for_each(|migrations| migrations.note_ended(passed, passed, false));
        if is_recount {
            self.recounts.remove(&oid);
            return info!("the source has counted table {}", table.schema.name());
        }
        if take(&mut table.tries_among_all) == 0 {
            info!("table {} has been copied", table.schema.name());
        }
        if let Some(all) = &mut log.catalog_mut().copy_of_all {
            *all.whole_bytes.get_or_insert(0) += bytes;
        }
    }

    /// As [`Tables::recopy`], but for a reason that passes, so a copy of all tables waits for the next try too.
    pub fn begin_again(&mut self, log: &mut Sequencer, oid: Oid, reason: String) {
        let tries = log.catalog().tables[&oid].tries_among_all;
        self.recopy(log, oid, reason);
        table_mut(log, oid).tries_among_all = tries;
    }

    /// Says why a copy in ranges stands still. It keeps what it has.
    pub fn note_setback(&mut self, log: &mut Sequencer, oid: Oid, reason: String) {
        let rows = Rows::Stale(reason.clone());
        if log.catalog().tables[&oid].rows != rows {
            let table = table_mut(log, oid);
            info!("the copy of table {} will go on where it was; {reason}", table.schema.name());
            table.rows = rows;
        }
    }

    /// Gives up a copy that has met a row which replicas cannot hold.
    pub fn set_aside(&mut self, log: &mut Sequencer, oid: Oid, obstacle: Obstacle) {
        self.give_up_rows(log, oid, Rows::Unfit(obstacle));
        log.commit_catalog();
    }

    /// Gives up the rows of a table whose next copy would fare no better, until it has been written or altered.
    pub(super) fn set_aside_until_written(&mut self, log: &mut Sequencer, oid: Oid, obstacle: Obstacle) {
        self.unwritten.insert(oid);
        self.set_aside(log, oid, obstacle);
    }

    /// Says why the table waits, unless it has been published since.
    pub fn note_unpublished(&mut self, log: &mut Sequencer, oid: Oid, rows: Rows) {
        if log.catalog().tables.get(&oid).is_some_and(|it| it.schema.memberships.is_empty() && it.rows != rows) {
            self.give_up_rows(log, oid, rows);
            log.commit_catalog();
        }
    }

    /// Has the table copied again, whatever its state.
    pub fn recopy(&mut self, log: &mut Sequencer, oid: Oid, reason: String) {
        self.unwritten.remove(&oid);
        self.give_up_rows(log, oid, Rows::Stale(reason));
    }
}

/// The partitions that a change gives to parents which have been published all the while.
fn newly_attached(log: &Sequencer, objects: &[Object]) -> Vec<Oid> {
    let (tables, mut attached) = (&log.catalog().tables, Vec::new());
    for object in objects {
        if let Object::Table { schema: parent, .. } = object
            && parent.file.is_none()
            && let Some(known) = tables.get(&parent.oid).filter(|known| known.schema.stays_published_until(parent))
        {
            let former = FxHashSet::from_iter(known.schema.children.iter().map(|&(child, _)| child));
            let children = parent.children.iter().map(|&(child, _)| child);
            attached.extend(children.filter(|child| !former.contains(child) || !tables.contains_key(child)));
        }
    }
    attached
}

/// Has the definitions that an earlier release sent go out again, if they lack excluded columns' names.
fn name_excluded_columns(log: &mut Sequencer) {
    let lacking = log.unsettled_tables().filter(|table| !table.names_excluded_columns);
    for oid in Vec::from_iter(lacking.map(|table| table.schema.oid)) {
        table_mut(log, oid).names_excluded_columns = true;
    }
}

/// The index that a table's key had before its transition, if `REINDEX CONCURRENTLY` has replaced it.
fn replaced_index(Replicated { schema, transition, .. }: &Replicated) -> Option<Oid> {
    let from = transition.as_ref()?.from.as_ref().filter(|from| from.key_oid == schema.key_oid)?;
    let (former, present) = from.key_history.index.zip(schema.key_history.index)?;
    (former.oid != present.oid).then_some(former.oid)
}

fn set_paths(log: &mut Sequencer, oid: Oid, paths: Arc<AccessPaths>) {
    if log.catalog().tables.get(&oid).is_some_and(|table| table.access_paths != paths) {
        table_mut(log, oid).access_paths = paths;
    }
}

/// Gives the table its next schema. Returns why its rows cannot be kept, if they cannot.
fn adopt(table: &mut Replicated, schema: TableSchema, feeders_doubt: Option<String>) -> Option<String> {
    let before = std::mem::replace(&mut table.schema, schema);
    let after = &table.schema;
    table.version += 1;
    if before.obstacle.is_some() {
        return Some("it has been set aside".into());
    }
    if !before.can_stream() {
        // The reason for which it is waiting already is the better one.
        return None;
    }
    match missing_values(after, before.columns_numbered) {
        Ok(missing) => table.missing.extend(missing),
        Err(reason) => return Some(reason),
    }
    table.missing.retain(|&number, _| after.column(number).is_some());
    let (old_labels, new_labels) = (labels(&before), labels(after));
    // The physical WAL has labels' oids. Only `pgoutput` and copies have their names.
    let goes_by_names = after.storage.is_none() || table.rows != Rows::Current;
    if goes_by_names && new_labels.difference(&old_labels).any(|(_, name)| table.former_labels.contains(name)) {
        return Some("the name of an enum's label has passed to another".into());
    }
    table.former_labels.extend(old_labels.difference(&new_labels).map(|(_, name)| name.clone()));
    feeders_doubt
}

/// What a row that ends with the column `last` holds in the later ones, or why replicas cannot be told.
fn missing_values(schema: &TableSchema, last: ColumnNumber) -> Result<BTreeMap<ColumnNumber, Value>, String> {
    let mut values = BTreeMap::new();
    for column in schema.columns.iter().filter(|column| column.number > last) {
        let Some(text) = &column.missing else { continue };
        if text.len() > MISSING_BYTES_MAX {
            return Err(format!("its new column {} has a long default", column.name));
        }
        let unreadable = |_| format!("its new column {} has a default that replicas cannot read", column.name);
        values.insert(column.number, parse_printed(text, column.ty()).map_err(unreadable)?);
    }
    Ok(values)
}

fn labels(schema: &TableSchema) -> BTreeSet<&'static (Oid, String)> {
    schema.columns.iter().filter_map(|column| enum_of(column.ty())).flat_map(|it| it.labels.iter()).collect()
}

pub(super) fn table_mut(log: &mut Sequencer, oid: Oid) -> &mut Replicated {
    log.table_mut(oid).expect("the table was found before")
}

/// Logs a table's state, unless that is the ordinary one.
pub fn report(table: &Replicated) {
    let name = table.schema.name();
    match (&table.schema.obstacle, &table.rows) {
        _ if table.schema.awaits_identity => info!("table {name} will be copied, once it has a replica identity"),
        (Some(Obstacle { reason, remedy }), _) | (None, Rows::Unfit(Obstacle { reason, remedy })) => {
            warn!("table {name} is set aside, because {reason}; {remedy}");
        }
        (None, Rows::Stale(_)) if table.filling.is_some() => {}
        (None, Rows::Stale(reason)) => info!("table {name} will be copied, because {reason}"),
        (None, Rows::Current) => {}
    }
}
