//! An index changes only what a read costs: a probe gives the rows that a scan of the same view does.

use std::sync::Arc;

use freshet_types::database::View;
use freshet_types::index::{CannotTell, Entries, EntryRange, Found, Index, IndexId, IndexRead, Order, Probe};
use freshet_types::row::Field;
use freshet_types::wire::Cursor;

use super::{Verdict, ensure, halts};
use crate::Event;
use crate::scene::Scene;
use crate::state::{State, TABLES};

const GROUPS: usize = 3;

/// On a group that many rows share, and then on the row's stamp, which no other has.
struct ByStamp;

impl Index for ByStamp {
    fn id(&self) -> IndexId {
        IndexId(1)
    }

    fn inputs(&self) -> &[usize] {
        &[0, 1]
    }

    fn entries(&self, row: &[u8], out: &mut Entries) -> Result<(), CannotTell> {
        let entry = entry_of(row).ok_or(CannotTell)?;
        out.bytes().push(entry[0]);
        out.end_column();
        out.bytes().extend(&entry[1..]);
        out.end_entry();
        Ok(())
    }
}

fn entry_of(row: &[u8]) -> Option<Vec<u8>> {
    let mut row = Cursor(row);
    let [Ok(Field::Int(transaction)), Ok(Field::Int(serial))] = [0; 2].map(|_| Field::decode(&mut row)) else {
        return None;
    };
    Some(
        [&[((transaction + serial) as usize % GROUPS) as u8][..], &serial.to_be_bytes(), &transaction.to_be_bytes()]
            .concat(),
    )
}

/// Probes one table of a view, all of which is `shown`.
pub fn check(scene: &Scene, host: &str, view: &dyn View, shown: &State) -> Verdict {
    let (name, index) = (scene.pick(&TABLES), Arc::new(ByStamp) as Arc<dyn Index>);
    let Some(table) = shown.table(name).map(|table| table.id) else { return Ok(()) };
    let is_built = view.estimate_index(table, &index, &[], &()).is_some_and(|estimate| estimate.unindexed == 0);
    let Some(mut scan) = view.scan_index(
        table,
        IndexRead { index, places: None, waste_max: u64::MAX, interrupt: Arc::new(()), memory: None },
    ) else {
        return Ok(());
    };
    let range =
        if scene.chance(0.5) { EntryRange::equal_to(vec![scene.below(GROUPS) as u8]) } else { EntryRange::default() };
    let order = scene.pick(&[Order::Ascending, Order::Descending]);

    let is_wanted = |row: &[u8]| entry_of(row).is_some_and(|entry| range.entries.contains(&entry));
    let mut due = Vec::from_iter(shown.rows().filter(|(table, _, row)| *table == name && is_wanted(row)));
    due.sort_by_cached_key(|(_, _, row)| entry_of(row));
    if order == Order::Descending {
        due.reverse();
    }
    scan.seek(Probe { ranges: vec![range], order, ..Probe::default() });
    for due in due.iter().map(|(_, key, row)| Found::Row { key, row }).chain([Found::End]) {
        match scan.next() {
            // The next row may be wide, or a run's file may be damaged or gone.
            Ok(Found::GaveUp) => return Ok(()),
            Ok(found) => {
                ensure!(found == due, "on {host} at {}, an index of {name} does not give what a scan does", view.lsn())
            }
            Err(error) => return halts::refused(scene, host, &error),
        }
    }
    if is_built && !due.is_empty() {
        scene.count(Event::IndexedRead);
    }
    Ok(())
}
