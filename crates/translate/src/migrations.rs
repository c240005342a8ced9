//! What a table remembers of its migrations, for as long as `pgoutput` may be working from a catalog that lacks them.
//! [The rules](crate::polling::doubts) say when that is.
//!
//! These are stored with the table, so a decoder that restarts or takes over has them. Only a table that has
//! been migrated since the last copy of all has any, and the physical WAL needs none.

use std::collections::BTreeSet;

use freshet_types::Lsn;
use serde::{Deserialize, Serialize};

use super::pgoutput::{Oid, SourceXid};
use super::schema::TableSchema;
use super::snapshot::XidRange;

/// Beyond this many, the next is merged into the last, which puts more senders in doubt.
const UNLOCKED_MAX: usize = 64;

/// Each place in the source's WAL is one by which the latest migration of its kind had committed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Migrations {
    /// Of its membership or its file, which decide whether a row is sent at all.
    pub(crate) route: LastChange,
    pub(crate) columns: LastChange,
    /// Of the labels and fields of the types within its columns.
    pub(crate) types_until: Lsn,
    /// Of its columns, while some column held its row type.
    pub(crate) row_type_until: Lsn,
    /// Oldest first.
    pub(crate) unlocked: Vec<Unlocked>,
    #[serde(default)]
    pub(crate) uncompared: Option<Uncompared>,
}

/// The latest change of one kind, and the latest that another transaction has made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LastChange {
    pub until: Lsn,
    /// `None` unless one transaction is known to have made all of it.
    by: Option<SourceXid>,
    earlier_until: Lsn,
}

/// A migration that kept no writer waiting, so that the sender may have cached what came before it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Unlocked {
    /// A sender that reads the WAL from here on hears of it. `None` if PostgreSQL tells no sender.
    pub heard_from: Option<Lsn>,
    pub until: Lsn,
    /// The types that it has altered. It is `None` for a membership, which only the table's own writers can get cached.
    pub types: Option<BTreeSet<Oid>>,
    /// The transactions that were open across it had ended by here.
    pub ended_by: Option<Lsn>,
}

/// What a table stores while it has migrations after which it has not been [compared](crate::polling::comparisons).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Uncompared {
    /// Each transaction that was open across the first of them has a lower id.
    pub first_open_before: u64,
    /// The same for the last. Under endless migrations those never have all ended.
    pub open_before: u64,
    /// A verdict from this position on covers them all.
    pub covered_from: Option<Lsn>,
    /// They have only given it other files, which a `TRUNCATE` in the stream explains.
    pub is_of_file_alone: bool,
}

/// The source's logical sender, as far as that tells what it may have cached wrongly.
#[derive(Clone, Default)]
pub struct LogicalSender {
    /// The server's `server_version_num`.
    pub(crate) version: u32,
    /// It reads the WAL from here,
    pub(crate) restart: Lsn,
    /// and decodes the transactions that end from here on.
    start: Lsn,
    /// Any transaction in whose middle it has begun to read is among these.
    pub(crate) may_be_amid: XidRange,
    /// The types that it may print as they once were.
    stale_types: BTreeSet<Oid>,
    /// The slot's `restart_lsn` lately. No transaction that is yet to be sent began before it.
    pub slot_restart: Lsn,
    /// No table has had a later migration.
    pub(crate) last_migration: Lsn,
}

impl LastChange {
    pub fn note(&mut self, until: Lsn, by: Option<SourceXid>) {
        *self = LastChange { until, by, earlier_until: by.map_or(self.until, |xid| self.until_of_others(xid)) };
    }

    /// The place of the latest change that this transaction has not made.
    pub fn until_of_others(self, xid: SourceXid) -> Lsn {
        if self.by == Some(xid) { self.earlier_until } else { self.until }
    }

    /// Forgets the latest change, if this transaction has made it.
    pub fn without(self, xid: SourceXid) -> LastChange {
        let until = self.until_of_others(xid);
        if until == self.until { self } else { LastChange { until, by: None, earlier_until: until } }
    }
}

impl Migrations {
    /// Also forgets those that lie before the slot's `restart`, where no sender will read again.
    pub(crate) fn push(&mut self, mut next: Unlocked, sender: &LogicalSender) {
        self.unlocked.retain(|it| it.until > sender.slot_restart || sender.may_have_missed(it));
        let is_full = self.unlocked.len() >= UNLOCKED_MAX;
        if let Some(last) = self.unlocked.pop_if(|_| is_full) {
            next.heard_from = next.heard_from.min(last.heard_from);
            last.types.into_iter().for_each(|types| next.types.get_or_insert_default().extend(types));
        }
        self.unlocked.push(next);
    }

    /// Whether the transactions that were open across one of them have yet to be waited for.
    pub fn has_open_overlaps(&self) -> bool {
        self.unlocked.iter().any(|it| it.ended_by.is_none())
    }

    /// Whether those may have written only other tables.
    pub fn may_overlap_any_writer(&self) -> bool {
        self.unlocked.iter().any(|it| it.ended_by.is_none() && it.types.is_some())
    }

    /// Notes that the transactions which were open `at` a place in the WAL had ended `by` another. Unless these
    /// `are_all`, they are only the table's writers.
    pub fn note_ended(&mut self, at: Lsn, by: Lsn, are_all: bool) {
        let covered = self.unlocked.iter_mut().filter(|it| it.until <= at && (are_all || it.types.is_none()));
        covered.for_each(|it| _ = it.ended_by.get_or_insert(by));
    }

    /// The place of the latest, of whatever kind.
    pub(crate) fn until(&self) -> Lsn {
        self.route.until.max(self.columns.until).max(self.types_until)
    }
}

impl LogicalSender {
    /// A sender whose slot has this `restart_lsn`, and that starts at `start`, given the migrations of all tables.
    pub fn new<'a>(version: u32, restart: Lsn, start: Lsn, all: impl Iterator<Item = &'a Migrations>) -> LogicalSender {
        let mut sender = LogicalSender { version, restart, start, slot_restart: restart, ..LogicalSender::default() };
        for migrations in all {
            let missed = migrations.unlocked.iter().filter(|it| sender.may_have_missed(it));
            let types = Vec::from_iter(missed.flat_map(|it| it.types.iter().flatten().copied()));
            sender.stale_types.extend(types);
            sender.last_migration = sender.last_migration.max(migrations.until());
        }
        sender
    }

    /// Whether it reads the migration's commit with no word of its changes, and may decode a transaction that was open then.
    pub(crate) fn may_have_missed(&self, migration: &Unlocked) -> bool {
        migration.heard_from < Some(self.restart)
            && self.restart < migration.until
            && migration.ended_by.is_none_or(|end| self.start < end)
    }

    /// Whether it may leave out or misprint this table's rows, for as long as it runs.
    pub fn may_be_stale_for(&self, schema: &TableSchema, migrations: Option<&Migrations>) -> bool {
        let is_stale = |oid: &Oid| self.stale_types.contains(oid);
        let has_stale_type =
            || schema.clone().columns.iter().any(|it| it.types.iter().any(|it| is_stale(&it.name.oid)));
        migrations.is_some_and(|it| it.unlocked.iter().any(|it| self.may_have_missed(it)))
            || !self.stale_types.is_empty() && !schema.is_materialized_view && has_stale_type()
    }
}

/// What tells whether the sender may have decoded a streamed transaction with an outdated catalog.
#[derive(Default)]
pub(crate) struct JobHistory {
    /// No later than its first change in the source's WAL. `None` unless it is streamed.
    pub began: Option<Lsn>,
    pub has_rolled_back: bool,
    /// The tables that it wrote before any rollback, and has had locked since. Each has the height of its stack of ranges then.
    locked: Vec<(usize, Oid)>,
}

impl JobHistory {
    pub fn note_first_write(&mut self, height: usize, table: Oid) {
        self.locked.extend((!self.has_rolled_back).then_some((height, table)));
    }

    /// A rollback has left its stack this high, and freed the locks that were taken above.
    pub fn cut(&mut self, height: usize) {
        self.has_rolled_back = true;
        self.locked.truncate(self.locked.partition_point(|&(at, _)| at <= height));
    }

    pub fn kept_locked(&self) -> BTreeSet<Oid> {
        self.locked.iter().map(|&(_, oid)| oid).collect()
    }
}
