//! Window functions in a short plan. The rows are gathered, and sorted once for each window.

use freshet_types::SqlResult;
use freshet_types::row::Field;

use super::run::{Fields, Key, Nest, Run, Visit, compare_rows};
use crate::plan::tree::{Counting, Window};

struct WindowedRow<'a> {
    /// The slots of each loop in turn.
    slots: Fields<'a>,
    /// One for each window.
    places: Vec<Place<'a>>,
}

/// Where a row stands in one window.
struct Place<'a> {
    partition: Key<'a>,
    keys: Fields<'a>,
    result: usize,
}

impl<'a> Run<'a> {
    /// Visits each row with the windows' results in their slots, in the order of the last window.
    pub fn each_windowed_row(&mut self, nest: Nest<'a>, visit: Visit<'_, 'a>) -> SqlResult<()> {
        let (windows, mut rows) = (&nest.query.windows, Vec::new());
        self.each_row(nest, &mut |run| {
            run.budget.bytes.spend(size_of::<WindowedRow>() + windows.len() * size_of::<Place>())?;
            let places = windows.iter().map(|window| run.place_in(window)).collect::<SqlResult<_>>()?;
            rows.push(WindowedRow { slots: run.save_slots(nest)?, places });
            Ok(true)
        })?;
        for (index, window) in windows.iter().enumerate() {
            count(&mut rows, index, window);
        }
        for WindowedRow { slots, places } in rows {
            self.restore_slots(nest, slots);
            windows
                .iter()
                .zip(places)
                .for_each(|(window, place)| self.row[window.slot] = Field::Int(place.result as i64));
            if !visit(self)? {
                break;
            }
        }
        Ok(())
    }

    fn place_in(&mut self, window: &'a Window) -> SqlResult<Place<'a>> {
        self.answer_subqueries(&window.subqueries)?;
        let partition = Key(self.fields(window.partition.iter())?);
        Ok(Place { partition, keys: self.fields(window.order.iter().map(|key| &key.value))?, result: 0 })
    }
}

/// Sorts the rows for the window with this `index`, and gives each its result.
fn count<'a>(rows: &mut [WindowedRow<'a>], index: usize, window: &Window) {
    let by_partition =
        |a: &WindowedRow<'a>, b: &WindowedRow<'a>| a.places[index].partition.cmp(&b.places[index].partition);
    let by_keys =
        |a: &WindowedRow, b: &WindowedRow| compare_rows(&window.order, a.places[index].keys, b.places[index].keys);
    rows.sort_by(|a, b| by_partition(a, b).then_with(|| by_keys(a, b)));
    for partition in rows.chunk_by_mut(|a, b| by_partition(a, b).is_eq()) {
        let mut rows_before = 0;
        for (dense_rank, peers) in (1..).zip(partition.chunk_by_mut(|a, b| by_keys(a, b).is_eq())) {
            let rows_through = rows_before + peers.len();
            for (number, row) in (rows_before + 1..).zip(peers) {
                row.places[index].result = match window.counting {
                    Counting::RowNumber => number,
                    Counting::Rank => rows_before + 1,
                    Counting::DenseRank => dense_rank,
                    Counting::Count => rows_through,
                };
            }
            rows_before = rows_through;
        }
    }
}
