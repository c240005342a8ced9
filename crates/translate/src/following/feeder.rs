//! Turns each commit's catalog rows into a change of the tables.
//!
//! ```text
//! Joining ─ the catalog has been read ─→ Checking ─ every table is as the poller has it ─→ Feeding
//! a checkpoint ─→ CatchingUp ─ the rows have come to the stream's last commit ───────────────↗
//! ```
//!
//! While it is joining or checking, the poller feeds the tables and this only keeps up. So a session never waits
//! for it, and a follower that has gone wrong by then is found out before it has said anything.

use std::collections::BTreeSet;
use std::mem::{replace, take};
use std::ops::Range;
use std::sync::Arc;

use freshet_pgwal::record::File;
use freshet_types::overrides::{LARGE_OBJECTS, Overrides};
use freshet_types::rights::RightsChange;
use freshet_types::{CommitRecord, Lsn};

use super::follower::Follower;
use super::place::CheckpointPlace;
use super::transactions::{CatalogReading, Committed, OpenView};
use crate::catalog::Catalog;
use crate::catalog_change::{Object, OverridesChange, RowsAfter};
use crate::interruption::{Interruption, Result};
use crate::judge::{Expressions, Judge, Judging, RightsWatch, TextKey, namesakes};
use crate::pgoutput::{Oid, SourceXid};
use crate::schema::{ColumnNumber, TableSchema};
use crate::system_catalog::rows::PgPublication;
use crate::system_catalog::{SystemTable, View};

/// Checking this many takes some milliseconds, for which the stream stands still.
const TABLES_AT_ONCE: usize = 256;
/// The poller learns of roles that another database has changed only at its next reading.
const READINGS_TO_AGREE: u64 = 3;

pub struct Feeder {
    pub follower: Follower,
    /// The end of the last record that the follower has had. Cursors that are further back give it none.
    pub(crate) read_through: Lsn,
    stage: Stage,
    rights: RightsWatch,
    /// The texts that must be learned before any table is judged.
    wanted_texts: Vec<TextKey>,
}

enum Stage {
    Joining,
    Checking {
        judge: Judge,
        unchecked: BTreeSet<Oid>,
        /// A table that has differed, and the number of the poller's reading at which it first did.
        differing: Option<(Oid, u64)>,
    },
    /// The tables have every commit that comes meanwhile, from an earlier session.
    CatchingUp {
        judge: Judge,
        /// The checkpoint's last record, until the WAL has proved to have that.
        awaited: Option<CommitRecord>,
        /// The relations that those commits bear on.
        affected: BTreeSet<Oid>,
    },
    Feeding(Judge),
}

/// A commit that has been applied to the catalog's rows, and not yet to the tables.
pub(crate) struct Migration {
    pub committed: Committed,
    affected: BTreeSet<Oid>,
}

impl Feeder {
    pub fn new(follower: Follower) -> Feeder {
        let (rights, wanted_texts) = Default::default();
        Feeder { follower, read_through: Lsn::ZERO, stage: Stage::Joining, rights, wanted_texts }
    }

    /// A feeder whose follower comes from a checkpoint. `judge` needs no precedent but that of the `known` tables.
    pub(super) fn catching_up(
        follower: Follower,
        place: &CheckpointPlace,
        mut judge: Judge,
        wanted_texts: Vec<TextKey>,
        known: &Catalog,
    ) -> Feeder {
        known.tables.iter().for_each(|(&oid, table)| judge.remember(oid, Some(&table.schema)));
        judge.all(follower.view());
        let stage = Stage::CatchingUp { judge, awaited: place.commit(), affected: BTreeSet::new() };
        Feeder { read_through: place.end, stage, wanted_texts, ..Feeder::new(follower) }
    }

    /// Where the WAL must be read from, for a feeder that comes from a checkpoint.
    pub(crate) fn needed_from(&self) -> Lsn {
        match self.stage {
            Stage::CatchingUp { awaited: Some(commit), .. } => commit.start,
            _ => self.read_through,
        }
    }

    #[inline]
    pub(crate) fn is_catching_up(&self) -> bool {
        matches!(self.stage, Stage::CatchingUp { .. })
    }

    /// Takes the end of each record, and the record if it is a commit. Fails if the checkpoint is of another history.
    #[inline]
    pub(crate) fn check_history(&mut self, end: Lsn, commit: Option<CommitRecord>) -> Result<()> {
        if let Stage::CatchingUp { awaited, .. } = &mut self.stage
            && awaited.take_if(|awaited| awaited.start < end).is_some_and(|awaited| commit != Some(awaited))
        {
            return Err(Interruption::Reconnect("its checkpoint is of WAL that the source no longer has".into()));
        }
        Ok(())
    }

    /// Takes a record that changes a page of this file and does nothing else, if the follower needs no
    /// more than its place. Otherwise returns false, and the record must be given as usual.
    #[inline]
    pub(crate) fn pass_over(&mut self, file: File, record: Range<Lsn>) -> bool {
        let is_passed = record.end <= self.read_through || self.follower.pass_over(file, record.start);
        if is_passed {
            self.read_through = self.read_through.max(record.end);
        }
        is_passed
    }

    /// Begins to feed, if the checkpoint's history has been proved. The follower must have had the
    /// stream's last commit, and no later one that has changed the catalog.
    pub(crate) fn finish_catching_up(&mut self) -> Result<bool> {
        if !matches!(self.stage, Stage::CatchingUp { awaited: None, .. }) {
            return Ok(false);
        }
        let Stage::CatchingUp { judge, affected, .. } = replace(&mut self.stage, Stage::Joining) else {
            unreachable!("it was matched above");
        };
        self.stage = Stage::Feeding(judge);
        // Replicas have these already.
        self.first_rights();
        self.prepare_to_judge(&affected).map(|()| true)
    }

    /// The judge, if the tables come from the WAL.
    #[inline]
    pub(crate) fn judge(&self) -> Option<&Judge> {
        match &self.stage {
            Stage::CatchingUp { judge, .. } | Stage::Feeding(judge) => Some(judge),
            Stage::Joining | Stage::Checking { .. } => None,
        }
    }

    /// Takes the one reading of the catalog. `judge` needs no precedent but that of the `known` tables.
    pub fn learn(&mut self, reading: CatalogReading, mut judge: Judge, known: &Catalog) {
        self.follower.learn(reading);
        let mut unchecked = judge.all(self.follower.view());
        unchecked.extend(known.tables.keys());
        known.tables.iter().for_each(|(&oid, table)| judge.remember(oid, Some(&table.schema)));
        self.stage = Stage::Checking { judge, unchecked, differing: None };
    }

    /// What the server must print, under a snapshot that sees the last commit.
    pub fn wanted_texts(&self) -> &[TextKey] {
        &self.wanted_texts
    }

    /// Takes the answer to [`Feeder::wanted_texts`]. An object that it lacks has been dropped since, and gets no text.
    pub fn learn_texts(&mut self, texts: Vec<(TextKey, Expressions)>) {
        if let Stage::Checking { judge, .. } | Stage::CatchingUp { judge, .. } | Stage::Feeding(judge) = &mut self.stage
        {
            let none = take(&mut self.wanted_texts).into_iter().map(|key| (key, Expressions::default()));
            none.chain(texts).for_each(|(key, expressions)| judge.learn(key, expressions));
        }
    }

    pub(crate) fn is_feeding(&self) -> bool {
        matches!(self.stage, Stage::Feeding(_))
    }

    /// Every right, for replicas to go on from. Call this as it begins to feed.
    pub(crate) fn first_rights(&mut self) -> RightsChange {
        let Stage::Feeding(judge) = &self.stage else { unreachable!("it has begun to feed") };
        self.rights.compare_all(judge, self.follower.view())
    }

    /// Compares some tables with the `known` ones, and begins to feed if that has proved them all.
    /// The stream is at `end`, and has passed every change up to the poller's reading with this number.
    pub(crate) fn check(&mut self, known: &Catalog, end: Lsn, reading: u64) -> Result<()> {
        // An open transaction's rows may have been skipped, in files that only it knows.
        let has_open_changes = self.follower.has_open_changes();
        let (Stage::Checking { judge, unchecked, differing }, Some(view)) =
            (&mut self.stage, self.follower.view_at(end))
        else {
            return Ok(());
        };
        let batch = Vec::from_iter(unchecked.iter().copied().take(TABLES_AT_ONCE));
        batch.iter().for_each(|oid| judge.remember(*oid, known.tables.get(oid).map(|table| &table.schema)));
        let mut judging = judge.at(view);
        self.wanted_texts = batch.iter().flat_map(|&oid| judging.wanted_texts(oid)).collect();
        if !self.wanted_texts.is_empty() {
            return Ok(());
        }
        for oid in batch {
            if differences(&mut judging, known, oid).next().is_some() {
                differing.take_if(|(other, _)| *other != oid);
                if reading < differing.get_or_insert((oid, reading)).1 + READINGS_TO_AGREE {
                    return Ok(());
                }
                return Err(Interruption::Reconnect(format!("the WAL and SQL describe relation {oid} differently")));
            }
            differing.take_if(|(other, _)| *other == oid);
            unchecked.remove(&oid);
        }
        if unchecked.is_empty()
            && !has_open_changes
            && let Stage::Checking { judge, .. } = replace(&mut self.stage, Stage::Joining)
        {
            self.stage = Stage::Feeding(judge);
        }
        Ok(())
    }

    /// `None` if the transaction has left the catalogs alone, or if the tables do not take it from here.
    #[inline]
    pub(crate) fn commit(&mut self, xid: SourceXid, known: &Catalog) -> Result<Option<Box<Migration>>> {
        let Some(committed) = self.follower.commit(xid) else { return Ok(None) };
        let (view, touched) = (self.follower.view(), &committed.touched);
        let judge = match &mut self.stage {
            Stage::Joining => return Ok(None),
            Stage::Checking { judge, unchecked: noted, .. } | Stage::CatchingUp { judge, affected: noted, .. } => {
                noted.extend(judge.affected(view, touched));
                return Ok(None);
            }
            Stage::Feeding(judge) => judge,
        };
        if touched.catalogs.contains(&SystemTable::PgPublication)
            && known.choices.publication.is_some()
            && view.get::<PgPublication>(known.publication).map(|it| it.pubname) != known.choices.publication
        {
            // The next session's first reading finds out what has become of it.
            return Err(Interruption::Reconnect("the publication has been dropped or renamed".into()));
        }
        committed.lapsed_files.iter().for_each(|&(table, file)| judge.note_lapse(table, file));
        let affected = judge.affected(view, touched);
        self.prepare_to_judge(&affected)?;
        Ok(Some(Migration { committed, affected }.into()))
    }

    /// Notes the texts that these relations need. Fails if one needs a default that a checkpoint has left out.
    fn prepare_to_judge(&mut self, relations: &BTreeSet<Oid>) -> Result<()> {
        let (Stage::Feeding(judge), false) = (&self.stage, relations.is_empty()) else { return Ok(()) };
        let mut judging = judge.at(self.follower.view());
        for &oid in relations {
            self.wanted_texts.extend(judging.wanted_texts(oid));
            let withheld = self.follower.withheld_defaults(oid);
            let is_shown = |table: &TableSchema, number| table.column(number).is_some_and(|it| !it.is_excluded);
            if !withheld.is_empty()
                && judging
                    .table(oid)
                    .is_some_and(|table| withheld.iter().any(|&it| is_shown(&table, it as ColumnNumber)))
            {
                return Err(Interruption::Reconnect("a column with a default is no longer kept off".into()));
            }
        }
        Ok(())
    }

    /// How the objects differ after the last commit from the `known` tables, and from these overrides.
    pub(crate) fn changed_objects(
        &mut self,
        migration: Migration,
        known: &Catalog,
        overrides: &Overrides,
    ) -> Vec<Object> {
        let (Stage::Feeding(judge), view) = (&mut self.stage, self.follower.view()) else {
            unreachable!("there is no migration before");
        };
        let (Migration { committed: Committed { touched, .. }, affected }, mut objects) = (migration, Vec::new());
        if touched.is_empty() && affected.is_empty() && !touched.has_loosened_type {
            return objects;
        }
        let rights = self.rights.compare(judge, view, &touched, &affected);
        objects.extend((!rights.is_empty()).then(|| Object::Rights(rights.into())));
        let mut judging = judge.at(view);
        objects.extend(affected.into_iter().flat_map(|oid| differences(&mut judging, known, oid)));
        for object in &objects {
            match object {
                Object::Table { schema, .. } => judge.remember(schema.oid, Some(schema)),
                Object::DroppedTable(oid) => judge.remember(*oid, None),
                _ => {}
            }
        }
        let has_loosened =
            touched.has_loosened_type || touched.loosened.iter().any(|oid| known.tables.contains_key(oid));
        objects.extend(has_loosened.then_some(Object::Unnamed));
        // With the physical WAL the decoder has no publication of its own.
        if namesakes::may_have_changed(&touched) && !namesakes::are_kept(overrides, view, "", &touched) {
            let mut later = overrides.clone();
            namesakes::update(&mut later, view, "", &touched);
            later.relations.extend(overrides.relations.get(&(LARGE_OBJECTS.0.into(), LARGE_OBJECTS.1.into())).cloned());
            objects.extend((later != *overrides).then(|| Object::Overrides(OverridesChange::to(later).into())));
        }
        objects
    }

    /// The catalog as the open transaction `top` saw it when it logged a record. The follower may be further on.
    #[inline]
    pub(crate) fn seen_by(&mut self, top: SourceXid, record: Range<Lsn>) -> (&Feeder, OpenView<'_>) {
        let earlier = (record.end < self.read_through).then_some(record.start);
        earlier.inspect(|&to| self.follower.rewind(top, to));
        (self, self.follower.seen_by(top, earlier))
    }

    /// A chosen table, in the view of an open transaction.
    pub(crate) fn table_seen_in(&self, view: View, table: Oid) -> Option<TableSchema> {
        self.judge()?.at(view).table(table)
    }

    /// Whether anything is kept off the replicas, by the committed catalog or in an open transaction's view.
    pub(crate) fn keeps_anything_off(&self, open: Option<View>) -> bool {
        let Some(judge) = self.judge() else { return true };
        open.into_iter().chain([self.follower.view()]).any(|view| judge.at(view).may_hide_rows())
    }

    /// The chosen table whose rows an open transaction puts in this file, in that transaction's view.
    /// During a rewrite, the schema still names the table's old file.
    pub(crate) fn table_in_file(&self, view: View, file: File) -> Option<TableSchema> {
        let tablespace = if file.tablespace == self.follower.default_tablespace() { 0 } else { file.tablespace };
        let class = view.relations_in_file(file.number).into_iter().find(|it| it.reltablespace == tablespace)?;
        self.table_seen_in(view, if class.relrewrite == 0 { class.oid } else { class.relrewrite })
    }
}

/// What must change for the `known` table with this oid to be as it is judged.
fn differences(judging: &mut Judging, known: &Catalog, oid: Oid) -> impl Iterator<Item = Object> + use<> {
    let (known, mut table, mut paths) = (known.tables.get(&oid), None, None);
    if let Some(mut schema) = judging.table(oid) {
        let judged = judging.access_paths(&schema);
        schema.columns.put_away();
        if known.is_none_or(|known| *known.access_paths != judged) {
            paths = Some(Object::AccessPaths(oid, Arc::new(judged)));
        }
        if known.is_none_or(|known| known.schema != schema) {
            table = Some(Object::Table { schema: schema.into(), rows: RowsAfter::Kept });
        }
    } else if known.is_some() {
        table = Some(Object::DroppedTable(oid));
    }
    table.into_iter().chain(paths)
}
