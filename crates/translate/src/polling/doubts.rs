//! When `pgoutput` may not have sent what the catalog says that it has.
//!
//! The sender decodes each transaction with the catalog of its time, through caches that all of them share. In these cases
//! PostgreSQL 14 to 19 get that wrong, and leave out rows, columns or fields in silence. This is the one list of them.
//!
//! | | The sender | So |
//! |---|---|---|
//! | 1 | Meets a row of a savepoint that has aborted, and drops the snapshots that others' commits had queued for that job (`ReorderBufferResetTXN`) | At the job's commit, each table is copied that others migrated meanwhile |
//! | 2 | Begins to read in the middle of a migration, and so has none of its invalidations for a transaction that was open across it (`SnapBuildDistributeSnapshotAndInval`) | The table awaits a new sender, and then a copy |
//! | 3 | Is not told that a partition has become published by way of an ancestor (`rel_sync_cache_relation_cb`) | The same |
//! | 4 | Prints a value of a table's row type between two blocks of a job that has altered that table, and keeps its old columns (`ReorderBufferProcessTXN`) | The table is copied at the job's commit |
//! | 5 | Obeys a listing that came and went, which may have excepted the table, filtered it, or let it be unlogged; or that of an excepted parent which it had for a while | It is copied, unless one listing of its own has lasted |
//! | 6 | Drops a delete that has no key. A statement makes those if the identity's index is dropped concurrently, and before 15.15, 16.11 and 17.7 `MERGE` does whenever there is no identity | The table is counted if that index has gone, and on those releases after any sign that its identity changed |
//! | 7 | Streams a savepoint [as a transaction](super::orphans), and never commits it | Its tables are copied, and the decoder asks for whole transactions for a while |
//! | 8 | Is as in 2, for a type that only an excluded table held, which is published all the same | A table that takes the type up awaits a new sender, and then a copy |
//!
//! Invariant: a table has given up its rows before the first commit that may be wrong is appended. None of this costs
//! a copy without a migration or such a savepoint. For cases that nobody knows, each migrated table is
//! [compared](super::comparisons) with the source afterwards.

use std::collections::{BTreeMap, BTreeSet};

use freshet_types::Lsn;
use freshet_types::choices::Choices;
use freshet_types::comparison::Verdict;

use super::comparisons;
use super::readings::Circumstances;
use crate::clustering::Sign;
use crate::migrations::{LogicalSender, Migrations, Unlocked};
use crate::pgoutput::{Oid, SourceXid};
use crate::schema::{Attribute, IndexRow, MONEY_PART, TableSchema};
use crate::sequencer::Sequencer;
use crate::snapshot::XidRange;
use crate::tables::{Tables, table_mut};
use crate::transaction::{TableEvent, Transaction};
use crate::type_parts::composite_of_part;
use crate::types::Kind;
use crate::{Replicated, Rows};

const STALE_SENDER: &str = "the source's sender may have missed its last migration, and must first be replaced";

/// The releases whose `MERGE` does not ask for a replica identity, by `server_version_num`.
const MERGE_NEEDS_NO_IDENTITY: [std::ops::Range<u32>; 3] = [150_000..150_015, 160_000..160_011, 170_000..170_007];
/// From this release on, attaching a partition has the sender forget whether that is published.
const HEEDS_ATTACHMENTS: u32 = 150_000;

/// What one change of the catalog has done to a table, as far as the sender's caches go.
pub(super) struct Migration {
    oid: Oid,
    membership: Membership,
    /// The transaction that last wrote its row of `pg_class`, if it has another file.
    rewritten_by: Option<SourceXid>,
    /// Those that have added or altered its columns, or chosen others to identify its rows.
    columns_altered_by: BTreeSet<SourceXid>,
    altered_types: BTreeSet<Oid>,
    /// It has taken these up, and the sender may have missed their last migration while no chosen table held them.
    unwatched_types: BTreeSet<Oid>,
    is_row_type_held: bool,
    may_have_lacked_identity: bool,
    /// Another identity may have come and gone between two readings, and left no trace but a write of the table's row.
    may_have_swapped_identity: bool,
    /// Its membership, its columns, their types or its key differ in any way, even one that no rule minds.
    is_reshaped: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Membership {
    /// As before, whether or not it is published.
    Kept,
    /// Likewise, but it has got a listing of its own, of which every sender hears.
    Listed,
    /// It is new under a parent that has stayed published. The lock for that has kept its writers out.
    Attached,
    /// It has begun, or may have been broken off.
    Begun,
    /// It has begun only by way of an ancestor, with no word to the sender.
    Untold,
}

/// Whether the table's rows have been sent all the while, given that it has kept some way of membership.
pub(super) fn is_membership_unbroken(before: &TableSchema, after: &TableSchema, beside: &Circumstances) -> bool {
    let is_from_wal = after.storage.is_some();
    is_from_wal
        || before.keeps_listing_until(after)
        || !before.is_listed && !beside.may_be_overridden.contains(&after.oid)
}

/// Call this before the tables take these `schemas`, and [`note`] the outcome afterwards.
pub(super) fn compare(
    log: &Sequencer,
    sender: &LogicalSender,
    schemas: &BTreeMap<Oid, Option<TableSchema>>,
    beside: &Circumstances,
) -> Vec<Migration> {
    if log.catalog().choices.reads_wal {
        return Vec::new();
    }
    let known = |oid: &Oid| log.catalog().tables.get(oid).map(|table| &table.schema);
    // A column that has held a row type may be gone by now.
    let parts = schemas.keys().filter_map(known).flat_map(|schema| schema.columns.type_parts());
    let held = BTreeSet::from_iter(parts.filter_map(|(name, _)| Some(composite_of_part(name)?.0)));
    let heeds_attachments = sender.version >= HEEDS_ATTACHMENTS;
    let attached = if heeds_attachments { below_published_parents(log, schemas) } else { BTreeSet::new() };

    let Choices { publication, excluded, .. } = &log.catalog().choices;
    let may_send_other_tables = publication.is_some() && !excluded.is_empty();

    let migration = |after: &TableSchema| {
        // Only the clones' columns are unpacked, since a change may be of every table.
        let (before, after) = (known(&after.oid).cloned(), after.clone());
        let is_unbroken =
            |it: &&TableSchema| it.stays_published_until(&after) && is_membership_unbroken(it, &after, beside);
        let is_told = after.is_published_by_itself() || heeds_attachments && after.is_published_by_a_listing();
        let membership = match before.as_ref().filter(is_unbroken) {
            _ if after.memberships.is_empty() => Membership::Kept,
            Some(before) if after.is_listed && !before.is_listed => Membership::Listed,
            Some(_) => Membership::Kept,
            None if before.is_none() && attached.contains(&after.oid) => Membership::Attached,
            None if is_told || attached.contains(&after.oid) => Membership::Begun,
            None => Membership::Untold,
        };
        let is_reshaped = before.as_ref().is_none_or(|it| {
            it.memberships != after.memberships
                || (&it.columns, it.columns_numbered) != (&after.columns, after.columns_numbered)
                || (&it.key, it.key_oid, it.logs_whole_rows) != (&after.key, after.key_oid, after.logs_whole_rows)
        });
        let unwatched_types = match may_send_other_tables {
            true => types_taken_up(before.as_ref(), &after, sender.may_be_amid),
            false => BTreeSet::new(),
        };
        let before = before.as_ref().unwrap_or(&after);
        let is_altered =
            |new: &&Attribute| before.column(new.number).is_none_or(|old| old.altered_by != new.altered_by);
        let identity = |it: &TableSchema| (it.altered_by, it.key_oid, it.key_history.index);
        let columns_altered_by = after.columns.iter().filter(is_altered).map(|it| it.altered_by);
        let has_other_identity = (&before.key, before.logs_whole_rows) != (&after.key, after.logs_whole_rows);
        Migration {
            oid: after.oid,
            membership,
            rewritten_by: (before.file != after.file).then_some(after.altered_by),
            columns_altered_by: columns_altered_by.chain(has_other_identity.then_some(after.altered_by)).collect(),
            altered_types: altered_types(before, &after),
            unwatched_types,
            is_row_type_held: held.contains(&after.oid) || beside.held_row_types.contains(&after.oid),
            may_have_lacked_identity: has_lost_droppable_identity(before, &after)
                || identity(before) != identity(&after)
                    && MERGE_NEEDS_NO_IDENTITY.iter().any(|versions| versions.contains(&sender.version)),
            may_have_swapped_identity: before.altered_by != after.altered_by
                && (beside.has_been_away || has_lost_index(&after, &before.key_history.other_indexes)),
            is_reshaped,
        }
    };
    schemas.values().flatten().filter(|it| it.file.is_some() && !it.is_materialized_view).map(migration).collect()
}

/// Whether an index has gone that was the table's replica identity, and that no constraint kept from being dropped concurrently.
fn has_lost_droppable_identity(before: &TableSchema, after: &TableSchema) -> bool {
    let droppable = before.key_history.index.filter(|index| index.oid == before.key_oid && !before.logs_whole_rows);
    has_lost_index(after, droppable.as_slice())
}

/// Whether the table lacks any of these indexes, each of which could once have been its key's.
fn has_lost_index(after: &TableSchema, former: &[IndexRow]) -> bool {
    let remaining = || after.key_history.index.iter().chain(&after.key_history.other_indexes);
    former.iter().any(|former| remaining().all(|index| index.oid != former.oid))
}

/// The tables among these whose parents, or higher ancestors, have been published all the while.
fn below_published_parents(log: &Sequencer, schemas: &BTreeMap<Oid, Option<TableSchema>>) -> BTreeSet<Oid> {
    let has_stayed =
        |it: &&TableSchema| log.catalog().tables.get(&it.oid).is_some_and(|old| old.schema.stays_published_until(it));
    let mut parents = Vec::from_iter(schemas.values().flatten().filter(|it| it.file.is_none()).filter(has_stayed));
    let mut below = BTreeSet::new();
    while let Some(parent) = parents.pop() {
        let children = parent.children.iter().filter(|(child, _)| below.insert(*child));
        parents.extend(children.filter_map(|(child, _)| schemas.get(child)?.as_ref()));
    }
    below
}

/// The enums and composites in the columns where one has lost a label's name or a list of fields. A new label outdates no cache.
fn altered_types(before: &TableSchema, after: &TableSchema) -> BTreeSet<Oid> {
    let has_lost_part = |new: &&Attribute| {
        let old =
            before.column(new.number).filter(|old| old.type_oid == new.type_oid && old.type_parts != new.type_parts);
        let is_lost =
            |part: &(String, SourceXid)| !part.0.starts_with(MONEY_PART) && new.type_parts.binary_search(part).is_err();
        old.is_some_and(|old| old.type_parts.iter().any(is_lost))
    };
    let types = after.columns.iter().filter(has_lost_part).flat_map(|column| column.types.iter());
    types.filter(|it| matches!(it.kind, Kind::Enum | Kind::Composite)).map(|it| it.name.oid).collect()
}

/// The enums and composites that are new to the table, in columns whose labels or fields some of the `writers` have written.
fn types_taken_up(before: Option<&TableSchema>, after: &TableSchema, writers: XidRange) -> BTreeSet<Oid> {
    let held = before.iter().flat_map(|it| it.columns.iter()).flat_map(|column| column.types.iter());
    let held = BTreeSet::from_iter(held.map(|it| it.name.oid));
    let columns = after.columns.iter().filter(|column| column.type_parts.iter().any(|part| writers.contains(part.1)));
    let types =
        columns.flat_map(|column| column.types.iter()).filter(|it| matches!(it.kind, Kind::Enum | Kind::Composite));
    types.map(|it| it.name.oid).filter(|oid| !held.contains(oid)).collect()
}

/// Has the tables remember their migrations, which had committed by `until` in the source's WAL.
pub(super) fn note(
    log: &mut Sequencer,
    tables: &mut Tables,
    migrations: Vec<Migration>,
    beside: &Circumstances,
    until: Lsn,
) {
    // The running sender has yet to come to their commits, and so reads all of them.
    let heard_from = Some(beside.began_after.max(tables.sender.restart));
    for migration in migrations {
        let Migration { oid, may_have_lacked_identity, may_have_swapped_identity, is_reshaped, .. } = migration;
        if is_reshaped || migration.rewritten_by.is_some() {
            comparisons::note_migration(log, oid, beside.open_before, !is_reshaped);
        }
        let known = log.catalog().tables[&oid].migrations.as_deref().cloned().unwrap_or_default();
        let mut later = known.clone();
        let is_membership_new = migration.add_to(&mut later, &tables.sender, heard_from, until);
        if later != known {
            table_mut(log, oid).migrations = Some(later.into());
            tables.sender.last_migration = tables.sender.last_migration.max(until);
        }
        if is_membership_new {
            tables.begin_again(log, oid, "it has only now been published".into());
        }
        if tables.sender.version < HEEDS_ATTACHMENTS {
            tables.published_from_birth.remove(&oid);
        }
        give_up_if_sender_is_stale(log, tables, oid);
        if may_have_lacked_identity {
            // Should this count fail too, that is no sign of a broken index.
            table_mut(log, oid).miscounted_key_file = None;
            tables.recount(log, oid, Sign::Identity);
        } else if may_have_swapped_identity {
            // The sign is too common to keep readers waiting.
            table_mut(log, oid).counted_after = None;
            tables.counts.end(oid);
        }
        log.put_away_columns();
    }
}

impl Migration {
    /// Returns whether it has ended a wait for a new sender, since the running one hears of its membership after all.
    fn add_to(self, to: &mut Migrations, sender: &LogicalSender, heard_from: Option<Lsn>, until: Lsn) -> bool {
        let unlocked = |heard_from, types| Unlocked { heard_from, until, types, ended_by: None };
        let mut membership = self.membership;
        let is_untold = |it: &mut Unlocked| it.heard_from.is_none() && it.types.is_none() && sender.may_have_missed(it);
        let is_told = matches!(membership, Membership::Listed | Membership::Begun)
            && to.unlocked.extract_if(.., is_untold).count() > 0;
        if is_told {
            membership = Membership::Begun;
        }
        match membership {
            Membership::Kept | Membership::Listed => {
                self.rewritten_by.into_iter().for_each(|by| to.route.note(until, Some(by)))
            }
            Membership::Attached => to.route.note(until, None),
            Membership::Begun | Membership::Untold => {
                to.route.note(until, None);
                to.push(unlocked(heard_from.filter(|_| membership == Membership::Begun), None), sender);
            }
        }
        let mut has_unlocked_shape = !self.altered_types.is_empty();
        if has_unlocked_shape {
            to.types_until = until;
        }
        if let Some(&by) = self.columns_altered_by.first() {
            to.columns.note(until, (self.columns_altered_by.len() == 1).then_some(by));
            if self.is_row_type_held {
                (to.row_type_until, has_unlocked_shape) = (until, true);
            }
        }
        if has_unlocked_shape {
            to.push(unlocked(heard_from, Some(self.altered_types)), sender);
        }
        if !self.unwatched_types.is_empty() {
            to.push(unlocked(None, Some(self.unwatched_types)), sender);
        }
        is_told
    }
}

impl Tables {
    /// A sender is about to start at `start`, from a slot with this `restart_lsn`, on a server with this `server_version_num`.
    /// The transactions that were open at that `restart_lsn` are among `may_be_amid`.
    pub fn meet_sender(&mut self, log: &mut Sequencer, version: u32, restart: Lsn, start: Lsn, may_be_amid: XidRange) {
        self.sender = LogicalSender::new(version, restart, start, log.catalog().migrations());
        self.sender.may_be_amid = may_be_amid;
        for oid in Vec::from_iter(log.catalog().tables.iter().map(|(&oid, _)| oid)) {
            give_up_if_sender_is_stale(log, self, oid);
        }
        log.commit_catalog();
    }

    /// Takes what a replica has found by [comparing](comparisons) a table with the source.
    pub fn take_verdict(&mut self, log: &mut Sequencer, verdict: Verdict) {
        let Some(oid) = comparisons::take_verdict(log, verdict) else { return };
        // Whatever the sender has cached wrongly, one that starts from here has not.
        let passed = log.source_position().passed;
        let unknown =
            Unlocked { heard_from: None, until: passed, types: Some(BTreeSet::new()), ended_by: Some(passed) };
        table_mut(log, oid).migrations.get_or_insert_default().push(unknown, &self.sender);
        self.begin_again(log, oid, "a replica's rows of it differ from the source's".into());
        give_up_if_sender_is_stale(log, self, oid);
    }

    /// Whether a sender that started now, where the slot is `confirmed`, would let some table be copied that awaits one.
    pub fn is_new_sender_due(&self, log: &Sequencer, confirmed: Lsn) -> bool {
        let LogicalSender { version, slot_restart, .. } = self.sender;
        let next = LogicalSender::new(version, slot_restart, confirmed, log.catalog().migrations());
        let is_helped = |table: &Replicated| {
            // The listing that the decoder is about to give it will do instead.
            let awaits_listing =
                log.catalog().choices.publication.is_none() && table.schema.is_owned && !table.schema.is_listed;
            table.schema.can_stream() && self.awaits_sender(table) && !table.is_unsafe_with(&next) && !awaits_listing
        };
        log.unsettled_tables().any(is_helped)
    }
}

fn give_up_if_sender_is_stale(log: &mut Sequencer, tables: &mut Tables, oid: Oid) {
    let table = &log.catalog().tables[&oid];
    let has_given_up = || table.filling.is_none() && table.rows == Rows::Stale(STALE_SENDER.into());
    if tables.awaits_sender(table) {
        tables.may_await_sender = true;
        if !has_given_up() {
            tables.begin_again(log, oid, STALE_SENDER.into());
        }
    }
}

/// Has each table copied whose rows the sender may have lost in this transaction, which is committing.
pub(crate) fn check_commit(log: &mut Sequencer, tables: &mut Tables, committing: &Transaction, commit_start: Lsn) {
    let truncated =
        committing.events().filter_map(|it| if let TableEvent::Truncated(oid, _) = it { Some(*oid) } else { None });
    let truncated = BTreeSet::from_iter(truncated);
    for &oid in &truncated {
        comparisons::note_truncation(log, oid);
        // A stale catalog takes a file that was swapped in for another table's. One that `TRUNCATE` made fails the sender.
        let known = log.catalog().tables.get(&oid).and_then(|table| table.migrations.as_ref()).map(|it| it.route);
        if let Some(route) = known.map(|route| route.without(committing.id)).filter(|&route| Some(route) != known) {
            table_mut(log, oid).migrations.get_or_insert_default().route = route;
        }
    }
    let (job, history) = (committing.id, &committing.history);
    let Some(began) = history.began.filter(|&began| began < tables.sender.last_migration) else { return };
    let kept_locked = history.kept_locked();
    let doubt = |table: &Replicated| {
        let (oid, migrations) = (table.schema.oid, table.migrations.as_ref()?);
        let is_written = committing.written.contains(&oid);
        // No row of the table need have come. But if one did while all was well, its lock has kept these migrations out since.
        let has_lost_route = began < migrations.route.until_of_others(job) && !truncated.contains(&oid);
        // The job may have written the catalog row of another's new column again, as by `SET NOT NULL`.
        let lacks_a_column = || committing.used(oid).iter().any(|it| !it.has_all_columns(&table.schema));
        let has_lost_columns = || {
            is_written
                && began < migrations.columns.until
                && (began < migrations.columns.until_of_others(job) || lacks_a_column())
        };
        let has_lost_migration = || {
            (has_lost_route || has_lost_columns()) && !kept_locked.contains(&oid)
                || is_written && began < migrations.types_until
        };
        if history.has_rolled_back && has_lost_migration() {
            Some((oid, "it was migrated beside a transaction that rolled back a savepoint"))
        } else {
            let has_stale_columns = is_written && began < migrations.row_type_until;
            has_stale_columns.then_some((oid, "its columns changed beside its rows, and a column holds its row type"))
        }
    };
    let known = &log.catalog().tables;
    let doubted: Vec<_> = match history.has_rolled_back {
        true => known.values().filter_map(doubt).collect(),
        false => committing.written.iter().filter_map(|oid| doubt(known.get(oid)?)).collect(),
    };
    if history.has_rolled_back {
        // One whose copy has yet to begin counts too, since that will meet the next such job.
        let can_stream = |oid: &Oid| known[oid].schema.can_stream();
        let oids = Vec::from_iter(doubted.iter().map(|&(oid, _)| oid).filter(can_stream));
        tables.starving.note_doubts(log.catalog(), &oids, commit_start);
    }
    for (oid, reason) in doubted {
        if tables.receiving(log, oid, committing).is_some() {
            tables.begin_again(log, oid, reason.into());
        }
    }
}
