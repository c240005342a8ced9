//! A snapshot's rows in the order of an index, found by computing the entries of every row.

use std::sync::Arc;

use freshet_types::database::KeyedRow;
use freshet_types::index::{Entries, EntryRange, Found, Index, IndexEstimate, IndexRead, IndexScan, Order, Probe};
use freshet_types::{Fault, SqlResult, TableId};

use super::Snapshot;
use super::scan::RowScan;
use crate::layout;

pub struct Prober {
    snapshot: Snapshot,
    table: TableId,
    read: IndexRead,
    probe: Option<Probe>,
    /// The rows still to be given, last first. `None` if the probe gave up.
    rows: Option<Vec<KeyedRow>>,
    given: Option<KeyedRow>,
}

impl Prober {
    pub fn new(snapshot: Snapshot, table: TableId, read: IndexRead) -> Prober {
        Prober { snapshot, table, read, probe: None, rows: Some(Vec::new()), given: None }
    }

    fn find(&self, probe: &Probe) -> Result<Option<Vec<KeyedRow>>, Fault> {
        let mut scan = RowScan::new(self.snapshot.clone(), self.table, layout::table_span(self.table));
        let (mut entries, mut found) = (Entries::default(), Vec::new());
        while let Some((key, row)) = scan.next_row()? {
            entries.clear();
            let first = if self.read.index.entries(row, &mut entries).is_ok() {
                let all = || entries.iter().map(|entry| entry.bytes);
                let within = all().filter(|entry| probe.ranges.iter().any(|range| range.entries.contains(entry)));
                let first = if probe.order == Order::Descending { within.max() } else { within.min() };
                first.filter(|_| probe.also.iter().all(|wanted| all().any(|entry| entry == wanted)))
            } else if probe.order == Order::Any {
                Some(&[][..])
            } else {
                return Ok(None);
            };
            found.extend(first.map(|entry| (entry.to_vec(), KeyedRow { key: key.to_vec(), row: row.to_vec() })));
        }
        found.sort_by(|a, b| if probe.order == Order::Descending { a.0.cmp(&b.0) } else { b.0.cmp(&a.0) });
        Ok(Some(found.into_iter().map(|(_, row)| row).collect()))
    }
}

/// Counts the rows that have an entry in `ranges`.
pub fn estimate(
    snapshot: &Snapshot,
    table: TableId,
    index: &Arc<dyn Index>,
    ranges: &[EntryRange],
) -> Result<IndexEstimate, Fault> {
    let read = IndexRead { index: index.clone(), places: None, waste_max: u64::MAX };
    let rows =
        Prober::new(snapshot.clone(), table, read).find(&Probe { ranges: ranges.to_vec(), ..Probe::default() })?;
    Ok(IndexEstimate { candidates: rows.map_or(0, |rows| rows.len() as u64), unindexed: 0 })
}

impl IndexScan for Prober {
    fn seek(&mut self, probe: Probe) {
        self.probe = Some(probe);
    }

    fn next(&mut self) -> SqlResult<Found<'_>> {
        if let Some(probe) = self.probe.take() {
            self.rows = self.find(&probe)?;
        }
        let Some(rows) = &mut self.rows else { return Ok(Found::GaveUp) };
        self.given = rows.pop();
        Ok(self.given.as_ref().map_or(Found::End, |KeyedRow { key, row }| Found::Row { key, row }))
    }
}
