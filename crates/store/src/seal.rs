//! Puts a large transaction's changes into [segments](crate::segments).

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use freshet_segments::{Head, Version};
use freshet_types::change::positioned;
use freshet_types::{Change, Fault, Lsn, TableId, Xid};

use crate::Store;
use crate::cuts::CutLookup;
use crate::estimate::add_to_estimate;
use crate::layout::{Origin, stored_position};
use crate::segments::{Edit, fits_in_segment};
use crate::writer::{VersionWriter, note_if_wide};

/// Less of one table than this part of a segment is not worth a file.
const SMALLEST_SHARE: u64 = 64;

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
            let bytes: usize = versions.iter().map(|version| version.head.key.len() + version.row.len()).sum();
            if (bytes as u64) < manifest.segment_bytes / SMALLEST_SHARE {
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
