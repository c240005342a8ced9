//! Puts a large transaction's changes into [segments](crate::segments), and so those of a backlog of small ones.
//!
//! The engine takes several times as long over a row, and then rewrites it in each compaction. But a
//! segment is a file, which is worth its cost only for thousands of rows of one table.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use freshet_segments::{Head, Version};
use freshet_types::change::positioned;
use freshet_types::{Change, Fault, Lsn, Op, TableId, Xid};

use crate::Store;
use crate::cuts::CutLookup;
use crate::estimate::add_to_estimate;
use crate::indexer::index_ahead;
use crate::layout::{Origin, stored_position};
use crate::segments::{Edit, fits_in_segment};
use crate::shared::Shared;
use crate::writer::{VersionWriter, note_if_wide};

/// Less of one table than this part of a segment is not worth a file.
const SMALLEST_SHARE: u64 = 64;
/// The same for small commits, whose rows are likely to be read and written again soon.
const SMALLEST_SHARE_OF_COMMITS: u64 = 32;
/// A row with more versions than this in one batch of small commits is hot, and stays in the engine.
/// Its old versions are dropped there at the first flush, and never get entries in an index.
const HOT_VERSIONS_MIN: usize = 8;

impl Store {
    /// Does what [`Store::stage`] does with each of the runs, which are given with their first positions. But most of
    /// them go to one segment for each table, at a fraction of the cost. Changes that have been cut are left out.
    pub fn seal(&self, xid: Xid, runs: &[(Lsn, Bytes)]) -> Result<(), Fault> {
        let shared = &self.0.shared;
        let (manifest, mut estimates) = (&shared.engine.manifest, BTreeMap::new());
        let Some(transaction) = shared.visibility.transactions.load().open(xid).cloned() else { return Ok(()) };
        let (mut tables, mut others) = (BTreeMap::<TableId, Vec<Version>>::new(), Vec::new());
        let mut cuts = CutLookup::default();
        for change in runs.iter().flat_map(|(start, changes)| positioned(*start, changes)) {
            let (position, change @ Change { op, table, key, row }) = change?;
            if cuts.is_cut(&transaction.cuts, position) {
                continue;
            }
            add_to_estimate(&mut estimates, &change, xid.0);
            if manifest.segment_bytes > 0 && fits_in_segment(table, op, row) {
                note_if_wide(shared, &change)?;
                let position = stored_position(position, Origin::Staged(xid), &change);
                let head = Head { key, position, origin: Origin::Staged(xid), op };
                tables.entry(table).or_default().push(Version { head, row });
            } else {
                others.push((position, change));
            }
        }

        let end = runs.iter().map(|(start, changes)| *start + changes.len() as u64).max().unwrap_or_default();
        // Should the transaction end meanwhile, these keep collection behind this write.
        let _pin = shared.visibility.readers.pin();
        let Some(_hold) = shared.metadata_writer().admit(xid, end, estimates)? else { return Ok(()) };
        let mut writer = VersionWriter::new(shared, 0);
        others.iter().try_for_each(|(position, change)| writer.put(*position, Origin::Staged(xid), change))?;
        for (table, mut versions) in tables {
            if bytes_of(&versions) < manifest.segment_bytes / SMALLEST_SHARE {
                versions.iter().try_for_each(|version| put(&mut writer, table, version))?;
                continue;
            }
            sort(&mut versions);
            let named = vec![manifest.list_if_deep(manifest.write(table, None, &versions)?, &versions)];
            manifest.edit(&*shared.engine.rows, table, Edit { named, ..Edit::default() })?;
            shared.engine.sealed.fetch_add(1, Ordering::Relaxed);
            shared.indexes.note_sealed(table);
        }
        writer.finish()
    }
}

/// Some small commits' versions, which wait to be sealed.
#[derive(Default)]
pub(crate) struct CommittedVersions<'a>(BTreeMap<TableId, Vec<Version<'a>>>);

impl<'a> CommittedVersions<'a> {
    /// Takes a change of the commit at `at`, and returns true, if a segment can hold it.
    #[inline]
    pub fn take(&mut self, shared: &Shared, position: Lsn, at: Lsn, change: &Change<'a>) -> Result<bool, Fault> {
        let &Change { op, table, key, row } = change;
        // A delete that names a new key is something that the engine's compactions must know of.
        if !fits_in_segment(table, op, row) || op == Op::Copied || op == Op::Delete && !row.is_empty() {
            return Ok(false);
        }
        note_if_wide(shared, change)?;
        let head = Head { key, position, origin: Origin::Committed(at), op };
        self.0.entry(table).or_default().push(Version { head, row });
        Ok(true)
    }

    /// Makes a segment for each table that has enough, and gives all else to `writer`.
    pub fn seal(self, shared: &Shared, writer: &mut VersionWriter<'a>) -> Result<(), Fault> {
        let Shared { engine, indexes, .. } = shared;
        let is_enough = |versions: &[Version]| {
            !versions.is_empty() && bytes_of(versions) >= engine.manifest.segment_bytes / SMALLEST_SHARE_OF_COMMITS
        };
        for (table, mut versions) in self.0 {
            if is_enough(&versions) {
                sort(&mut versions);
                let rows = || versions.chunk_by(|a, b| a.head.key == b.head.key);
                if rows().any(|row| row.len() > HOT_VERSIONS_MIN) {
                    let mut hot = rows().filter(|row| row.len() > HOT_VERSIONS_MIN).flatten();
                    hot.try_for_each(|version| put(writer, table, version))?;
                    versions = rows().filter(|row| row.len() <= HOT_VERSIONS_MIN).flatten().copied().collect();
                }
            }
            // With a full disk the engine still has its memtables, and commits go on for as long as they did.
            let write =
                || engine.manifest.env.room.check().and_then(|()| engine.manifest.write(table, None, &versions));
            let piece = match is_enough(&versions).then(write) {
                Some(Ok(piece)) => engine.manifest.list_if_deep(piece, &versions),
                refused => {
                    refused.and_then(Result::err).map_or(Ok(()), Fault::unless_full_disk)?;
                    versions.iter().try_for_each(|version| put(writer, table, version))?;
                    continue;
                }
            };
            // The segment shows at once, so a probe would have to make any run that it lacked.
            index_ahead(shared, &piece, &versions, |kept| indexes.is_in_use(kept));
            engine.manifest.edit(&*engine.rows, table, Edit { named: vec![piece], ..Edit::default() })?;
            engine.sealed.fetch_add(1, Ordering::Relaxed);
            indexes.note_sealed(table);
        }
        Ok(())
    }
}

fn bytes_of(versions: &[Version]) -> u64 {
    versions.iter().map(|version| (version.head.key.len() + version.row.len()) as u64).sum()
}

fn put<'a>(writer: &mut VersionWriter<'a>, table: TableId, &Version { head, row }: &Version<'a>) -> Result<(), Fault> {
    writer.put(head.position, head.origin, &Change { op: head.op, table, key: head.key, row })
}

/// Into the engine's order. Most keys differ in their first bytes, so those are compared as numbers, away from the rows.
fn sort(versions: &mut Vec<Version>) {
    let compare = |a: &Version, b: &Version| a.head.key.cmp(b.head.key).then(b.head.position.cmp(&a.head.position));
    if !versions.is_sorted_by(|a, b| compare(a, b).is_lt()) {
        let start = |key: &[u8]| u128::from_be_bytes(std::array::from_fn(|index| key.get(index).copied().unwrap_or(0)));
        let mut order = Vec::from_iter(versions.iter().enumerate().map(|(index, it)| (start(it.head.key), index)));
        order.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| compare(&versions[a.1], &versions[b.1])));
        *versions = order.into_iter().map(|(_, index)| versions[index]).collect();
        // A copy that gave way and resumed may have sent a row twice.
        versions.dedup_by(|a, b| a.head.position == b.head.position && a.head.key == b.head.key);
    }
}
