//! One piece of a copy, from its snapshot until it is kept.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_translate::Translator;
use freshet_translate::copies::{CopiedRows, Extent, Measure};
use freshet_translate::pgoutput::Oid;
use freshet_translate::schema::{Obstacle, TableSchema};
use freshet_types::balance::Entry;
use freshet_types::{Lsn, TableId};
use tokio::time::Instant;

use crate::connection::Connection;
use crate::copy::{Copier, Failure};

pub(super) struct Piece {
    pub extent: Extent,
    /// The tables that still want it. A piece of a copy in ranges has only one.
    pub members: BTreeMap<Oid, Member>,
    /// By which a piece of a copy in ranges is read. It is void if the stream comes to other columns before it is kept.
    schema: Option<TableSchema>,
    /// The version of the catalog by which no member was void.
    checked_at: Option<u64>,
    /// The part of its tables that it stands for, in the progress of the copy.
    share: f64,
    pub rows: CopiedRows,
    /// How many rows it has found in each table.
    pub row_counts: BTreeMap<Oid, u64>,
    pub began: Instant,
    pub reading: Option<Reading>,
    pub measure: Measure,
    /// Of the pages that it has to read, and of those that it has read.
    pub file_bytes: u64,
    pub read_bytes: u64,
    /// Of a piece of a copy in ranges. It counts only if the table is still the same once the stream has passed the piece.
    pub failure: Option<Failure>,
    /// The whole tables in which it has met a row that replicas cannot hold, each with the pause before its next copy.
    pub unfit: BTreeMap<Oid, (Obstacle, Duration)>,
    /// Once it has been read, the place in the source's WAL that the stream must pass.
    pub kept_at: Option<Lsn>,
}

#[derive(Clone, Copy)]
pub(super) struct Member {
    pub id: TableId,
    /// Of the schema by which it is read.
    pub version: u64,
    /// Of the whole table on the source, with its long values.
    pub bytes: u64,
}

pub(super) struct Reading {
    pub copier: Copier,
    /// If several readers share a snapshot.
    pub snapshot_holder: Option<Connection>,
    /// `None` for a batch of small tables.
    pub large_readers: Option<usize>,
}

impl Piece {
    /// A piece that has all rows of its tables.
    pub fn of_tables(members: BTreeMap<Oid, Member>, reading: Reading) -> Piece {
        Piece {
            extent: Extent::Table,
            rows: CopiedRows::new(members.values().map(|member| member.id).collect()),
            row_counts: BTreeMap::new(),
            members,
            schema: None,
            checked_at: None,
            share: 1.0,
            began: Instant::now(),
            reading: Some(reading),
            measure: Measure::default(),
            file_bytes: 0,
            read_bytes: 0,
            failure: None,
            unfit: BTreeMap::new(),
            kept_at: None,
        }
    }

    /// A piece of the copy in ranges of a table with so many `pages`.
    pub fn of_ranges(member: Member, schema: TableSchema, extent: Extent, pages: u64, reading: Reading) -> Piece {
        let members = [(schema.oid, member)].into();
        let share = if let Extent::Pages(own) = &extent { (own.end - own.start) as f64 / pages as f64 } else { 0.0 };
        Piece { extent, schema: Some(schema), share, ..Piece::of_tables(members, reading) }
    }

    /// Whether all its rows are read under one snapshot, which it has from its start.
    pub fn has_one_snapshot(&self) -> bool {
        matches!(self.extent, Extent::Table | Extent::Sweep { .. } | Extent::Count)
    }

    /// Of its whole tables.
    pub fn bytes(&self) -> u64 {
        self.members.values().map(|member| member.bytes).sum()
    }

    /// One table's part of the time so far. It is not made to wait for the others of its batch.
    pub fn time_spent_on(&self, oid: Oid) -> Duration {
        let bytes = self.members.get(&oid).map_or(0, |member| member.bytes);
        self.began.elapsed().mul_f64((bytes + 1) as f64 / (self.bytes() + 1) as f64)
    }

    /// About how many bytes of its tables it has read.
    pub fn copied_bytes(&self) -> u64 {
        (self.bytes() as f64 * self.share * self.read_bytes as f64 / self.file_bytes.max(1) as f64) as u64
    }

    /// Drops the tables whose copies have been given up, or no longer fit it.
    pub fn forget_void_members(&mut self, Translator { log, tables, .. }: &Translator) {
        if self.extent == Extent::Count {
            self.members.retain(|&oid, _| tables.counts.has(oid));
        }
        if self.checked_at.replace(log.catalog_version()) == Some(log.catalog_version()) {
            return;
        }
        let has_columns =
            |oid| self.schema.as_ref().is_none_or(|it| it.columns == log.catalog().tables[&oid].schema.columns);
        self.members.retain(|&oid, member| tables.is_copying(log, oid, member.id) && has_columns(oid));
    }

    /// Takes out the unfit tables, once the stream has passed it. Returns each with its pause.
    pub fn give_up_unfit(&mut self, Translator { log, tables, .. }: &mut Translator) -> Vec<(Oid, Duration)> {
        let mut pauses = Vec::new();
        for (oid, (obstacle, pause)) in std::mem::take(&mut self.unfit) {
            let Some(member) = self.members.remove(&oid) else { continue };
            if member.version == log.catalog().tables[&oid].version {
                tables.set_aside(log, oid, obstacle);
            } else {
                tables.recopy(log, oid, "it was altered during the last copy".into());
            }
            pauses.push((oid, pause));
        }
        pauses
    }

    /// Commits its rows, and the progress that they make. Returns the tables that need no further piece.
    pub fn keep(self, Translator { log, tables, .. }: &mut Translator) -> BTreeMap<Oid, Member> {
        // A sweep reads rows for the second time.
        let counted = self.members.iter().filter(|_| !matches!(self.extent, Extent::Sweep { .. }));
        let entry = |(oid, member): (&Oid, &Member)| Some((member.id, Entry::Add(*self.row_counts.get(oid)? as i64)));
        let entries = Vec::from_iter(counted.filter_map(entry));
        if self.extent == Extent::Table {
            self.rows.commit(log);
            log.commit_entries(&entries);
            return self.members;
        }
        let oid = *self.members.keys().next().expect("a piece with no table is not kept");
        if let Some(failure) = self.failure {
            self.rows.abort(log);
            match failure {
                _ if self.schema.as_ref() != Some(&log.catalog().tables[&oid].schema) => {}
                Failure::Unfit(obstacle) => tables.set_aside(log, oid, obstacle),
                Failure::Altered(why) | Failure::Passing(why) => {
                    tables.note_setback(log, oid, format!("a part of its copy failed: {why}"));
                    log.use_up_try(oid);
                }
            }
            return BTreeMap::new();
        }
        self.rows.commit(log);
        log.commit_entries(&entries);
        let mut copy = log.catalog().tables[&oid].ranged_copy().expect("it is not void").clone();
        match self.extent {
            Extent::Measure => copy.keep_measure(self.measure),
            extent => copy.keep(&extent),
        }
        let is_whole = copy.is_whole();
        tables.save_ranges(log, oid, copy);
        if is_whole { self.members } else { BTreeMap::new() }
    }
}
