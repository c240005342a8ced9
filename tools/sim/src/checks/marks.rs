//! Marks change only what a scan costs: in any order, it gives the rows that a scan in key order does.

use freshet_types::cell::Cell;
use freshet_types::columnar::Wanted;
use freshet_types::database::View;
use freshet_types::{KeyRange, SqlResult, TableId};

use super::{Verdict, ensure, halts};
use crate::scene::Scene;
use crate::state::{State, TABLES};

/// The places of a row's stamp, which no other row has.
const STAMP: [usize; 2] = [0, 1];

/// Scans each table that a view has by column. All of the view is `shown`.
pub fn check(scene: &Scene, host: &str, view: &dyn View, shown: &State) -> Verdict {
    // A probe of an index may have just made the write at which the machine was to crash.
    if !scene.world.machine(host).is_up() {
        return Ok(());
    }
    for (name, table) in TABLES.into_iter().filter_map(|name| Some((name, shown.table(name)?.id))) {
        let mut found = match read_stamps(view, table) {
            Ok(Some(found)) => found,
            Ok(None) => continue,
            Err(error) => return halts::refused(scene, host, &error),
        };
        let rows = shown.rows().filter(|(table, ..)| *table == name);
        let cells = rows.map(|(_, _, row)| STAMP.map(|place| Cell::at(row, place).expect("a row is made of values")));
        let mut due = Vec::from_iter(cells.map(encoded));
        found.sort();
        due.sort();
        ensure!(found == due, "on {host} at {}, a scan of {name} by its marks gives other rows", view.lsn());
    }
    Ok(())
}

fn read_stamps(view: &dyn View, table: TableId) -> SqlResult<Option<Vec<Vec<u8>>>> {
    let (ranges, mut stamps) = (view.column_ranges(table, &KeyRange::default(), 3), Vec::new());
    let wanted = Wanted { places: STAMP.into(), in_any_order: true, ..Wanted::default() };
    for range in &ranges {
        let mut scan = view.scan_columns(table, range, &wanted);
        while let Some(rows) = scan.advance(1024)? {
            let columns = [scan.read(STAMP[0])?, scan.read(STAMP[1])?];
            stamps.extend((0..rows).map(|row| encoded(columns.each_ref().map(|column| column.cell(row)))));
        }
    }
    Ok((!ranges.is_empty()).then_some(stamps))
}

fn encoded(cells: [Cell; 2]) -> Vec<u8> {
    let mut bytes = Vec::new();
    cells.into_iter().for_each(|cell| cell.put(&mut bytes));
    bytes
}
