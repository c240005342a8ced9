//! Window functions in a short plan. The rows are gathered, and sorted once for each window.
//!
//! An aggregate goes on from the last row's frame if the next only adds rows to that. Otherwise it begins again, which
//! gives PostgreSQL's digits for any type, and costs the frame's length. The run's budget bounds that.

use std::cmp::Ordering;
use std::iter::once;
use std::ops::Range;

use freshet_types::row::Field;
use freshet_types::{SqlResult, Value};
use sqlparser::ast::WindowFrameUnits;

use super::budget::too_long;
use super::groups::{Input, State};
use super::key::{Fields, Key};
use super::run::{Nest, Run, Visit, compare_rows};
use crate::plan::order::SortKey;
use crate::plan::tree::{Aggregate, Distance, Ranking, Window, WindowFunction};
use crate::scalar::Expr;

struct WindowedRow<'a> {
    /// The slots of each loop in turn.
    slots: Fields<'a>,
    /// If the row is a group, the results of its aggregates.
    aggregates: Fields<'a>,
    /// One for each window.
    places: Vec<Place<'a>>,
}

/// Where a row stands in one window.
struct Place<'a> {
    partition: Key<'a>,
    keys: Fields<'a>,
    /// The function's argument. For `lag` and `lead`, its key is the default.
    input: Option<Input<'a>>,
    result: Field<'a>,
}

/// The counts of one call, which are the same for all its rows. Those that lead back are negative.
#[derive(Clone, Copy)]
struct Counts {
    bounds: [Option<i64>; 2],
    argument: i64,
}

/// Where one row lies in its partition, by places from 0.
struct Position {
    row: usize,
    /// The number of its group of peers, and their rows.
    group: usize,
    peers: Range<usize>,
    frame: Range<usize>,
}

/// What an aggregate has made of the last frame.
#[derive(Default)]
struct Framed<'a> {
    rows: Range<usize>,
    state: State<'a>,
    result: Option<Field<'a>>,
}

impl<'a> Run<'a> {
    /// Visits each row or group with the windows' results in their slots, in the order of the last window.
    pub fn each_windowed_row(&mut self, nest: Nest<'a>, visit: Visit<'_, 'a>) -> SqlResult<()> {
        let (windows, grouping, mut rows) = (&nest.query.windows, nest.query.grouping.as_ref(), Vec::new());
        let counts = windows.iter().map(|window| self.counts(window)).collect::<SqlResult<Vec<_>>>()?;
        let aggregates = grouping.map_or(&[][..], |grouping| &grouping.aggregates);
        let mut gather = |run: &mut Run<'a>| {
            run.budget.bytes.spend(size_of::<WindowedRow>() + windows.len() * size_of::<Place>())?;
            let places = windows.iter().map(|window| run.place_in(window)).collect::<SqlResult<_>>()?;
            let results = run.new_fields(aggregates.len())?;
            results.iter_mut().zip(aggregates).for_each(|(result, aggregate)| *result = run.row[aggregate.slot]);
            rows.push(WindowedRow { slots: run.save_slots(nest)?, aggregates: results, places });
            Ok(true)
        };
        match grouping {
            Some(grouping) => self.each_group(nest, grouping, &mut gather)?,
            None => self.each_row(nest, &mut gather)?,
        }
        for (index, (window, counts)) in windows.iter().zip(counts).enumerate() {
            let by_partition =
                |a: &WindowedRow<'a>, b: &WindowedRow<'a>| a.places[index].partition.cmp(&b.places[index].partition);
            let keys = |row: &WindowedRow<'a>| row.places[index].keys;
            rows.sort_by(|a, b| by_partition(a, b).then_with(|| compare_rows(&window.over.order, keys(a), keys(b))));
            for partition in rows.chunk_by_mut(|a, b| by_partition(a, b).is_eq()) {
                self.compute(
                    window,
                    counts,
                    &mut Vec::from_iter(partition.iter_mut().map(|it| &mut it.places[index])),
                )?;
            }
        }
        for row in rows {
            self.restore_slots(nest, row.slots);
            aggregates.iter().zip(row.aggregates).for_each(|(aggregate, result)| self.row[aggregate.slot] = *result);
            windows.iter().zip(row.places).for_each(|(window, place)| self.row[window.slot] = place.result);
            if !visit(self)? {
                break;
            }
        }
        Ok(())
    }

    /// Fails for a count that is NULL or too small, and for a frame that starts after its end. A report then has the error.
    fn counts(&self, window: &Window) -> SqlResult<Counts> {
        let at_least = |least: i64, count: &Expr| match count.value(&self.scope())? {
            Value::Int(count) if count >= least => Ok(count),
            _ => Err(too_long()),
        };
        let signed = |least, Distance { count, is_back }: &Distance| {
            at_least(least, count).map(|count| if *is_back { -count } else { count })
        };
        let [start, end] = window.over.bounds.each_ref().map(|it| it.as_ref().map(|it| signed(0, it)).transpose());
        let argument = match &window.function {
            WindowFunction::Tile(count) | WindowFunction::Nth { place: count, .. } => at_least(1, count)?,
            WindowFunction::Shifted { by, .. } => signed(i32::MIN.into(), by)?,
            WindowFunction::Ranking(_) | WindowFunction::Last(_) | WindowFunction::Aggregate(_) => 0,
        };
        match [start?, end?] {
            [Some(start), Some(end)] if start > end => Err(too_long()),
            bounds => Ok(Counts { bounds, argument }),
        }
    }

    fn place_in(&mut self, window: &'a Window) -> SqlResult<Place<'a>> {
        self.answer_subqueries(&window.subqueries)?;
        let input = match &window.function {
            WindowFunction::Aggregate(aggregate) => self.input(aggregate)?,
            WindowFunction::Shifted { value, default, .. } => {
                Some(Input { value: self.field(value)?, key: self.field(default)? })
            }
            WindowFunction::Nth { value, .. } | WindowFunction::Last(value) => {
                Some(Input { value: self.field(value)?, key: Field::Null })
            }
            WindowFunction::Ranking(_) | WindowFunction::Tile(_) => None,
        };
        let partition = Key(self.fields(window.over.partition.iter())?);
        let keys = self.fields(window.over.order.iter().map(|key| &key.value))?;
        Ok(Place { partition, keys, input, result: Field::Null })
    }

    /// Gives each row of one sorted partition its result.
    fn compute(&mut self, window: &'a Window, counts: Counts, places: &mut [&mut Place<'a>]) -> SqlResult<()> {
        let (rows, mut framed) = (places.len(), Framed::default());
        let differs = |&row: &usize| compare_rows(&window.over.order, places[row - 1].keys, places[row].keys).is_ne();
        // Where each group of peers begins, and where the last ends.
        let edges = Vec::from_iter(once(0).chain((1..rows).filter(differs)).chain(once(rows)));
        for (group, peers) in edges.windows(2).map(|pair| pair[0]..pair[1]).enumerate() {
            for row in peers.clone() {
                let frame = match window.over.units {
                    WindowFrameUnits::Rows => within(counts.bounds, row, rows),
                    WindowFrameUnits::Groups => {
                        let groups = within(counts.bounds, group, edges.len() - 1);
                        edges[groups.start]..edges[groups.end]
                    }
                    WindowFrameUnits::Range => within_range(counts.bounds, &window.over.order[0], row, places)?,
                };
                let position = Position { row, group, peers: peers.clone(), frame };
                places[row].result = match &window.function {
                    WindowFunction::Aggregate(it) => self.over_frame(it, &mut framed, position.frame, places)?,
                    function => result_at(function, counts.argument, position, places),
                };
            }
        }
        Ok(())
    }

    fn over_frame(
        &mut self,
        aggregate: &'a Aggregate,
        framed: &mut Framed<'a>,
        frame: Range<usize>,
        places: &[&mut Place<'a>],
    ) -> SqlResult<Field<'a>> {
        if let Some(result) = framed.result.filter(|_| framed.rows == frame) {
            return Ok(result);
        }
        self.planning.context.interrupt.check()?;
        if frame.start != framed.rows.start || frame.end < framed.rows.end {
            self.budget.comparisons.spend(frame.len())?;
            *framed = Framed { rows: frame.start..frame.start, ..Framed::default() };
        }
        for input in places[framed.rows.end..frame.end].iter().filter_map(|place| place.input) {
            self.add(aggregate, &mut framed.state, input)?;
        }
        framed.rows = frame;
        Ok(*framed.result.insert(self.result(aggregate, &mut framed.state, &[])?))
    }
}

/// Those of `count` rows or groups that lie within `bounds` of the `current` one.
fn within([start, end]: [Option<i64>; 2], current: usize, count: usize) -> Range<usize> {
    let moved = |from: usize, by: i64| from.saturating_add_signed(by as isize).min(count);
    let start = start.map_or(0, |by| moved(current, by));
    start..end.map_or(count, |by| moved(current + 1, by)).max(start)
}

/// The rows whose integer `key` lies within `bounds` of the `current` one's. Around a NULL there are only the NULLs.
fn within_range(
    [start, end]: [Option<i64>; 2],
    key: &SortKey,
    current: usize,
    places: &[&mut Place<'_>],
) -> SqlResult<Range<usize>> {
    let count_rows = |by: i64, is_counted: fn(Ordering) -> bool| {
        let limit = match places[current].keys[0] {
            Field::Int(own) if key.descending => Field::Int(own.checked_sub(by).ok_or_else(too_long)?),
            Field::Int(own) => Field::Int(own.checked_add(by).ok_or_else(too_long)?),
            null => null,
        };
        SqlResult::Ok(places.partition_point(|place| is_counted(key.compare(place.keys[0], limit))))
    };
    let start = start.map_or(Ok(0), |by| count_rows(by, Ordering::is_lt))?;
    Ok(start..end.map_or(Ok(places.len()), |by| count_rows(by, Ordering::is_le))?.max(start))
}

/// The result of a function that is no aggregate, whose count is `argument`.
fn result_at<'a>(function: &WindowFunction, argument: i64, position: Position, places: &[&mut Place<'a>]) -> Field<'a> {
    let (Position { row, group, peers, mut frame }, rows) = (position, places.len());
    let value_of = |row: Option<usize>| Some(places.get(row?)?.input?.value);
    let from_one = |place: usize| Field::Int(place as i64 + 1);
    match function {
        WindowFunction::Ranking(Ranking::RowNumber) => from_one(row),
        WindowFunction::Ranking(Ranking::Rank) => from_one(peers.start),
        WindowFunction::Ranking(Ranking::DenseRank) => from_one(group),
        WindowFunction::Ranking(Ranking::PercentRank) => Field::Float(peers.start as f64 / (rows - 1).max(1) as f64),
        WindowFunction::Ranking(Ranking::CumeDist) => Field::Float(peers.end as f64 / rows as f64),
        WindowFunction::Tile(_) => {
            // The first tiles have one row more than the others.
            let (size, larger) = (rows / argument as usize, rows % argument as usize);
            from_one(if row < larger * (size + 1) { row / (size + 1) } else { (row - larger) / size })
        }
        WindowFunction::Shifted { .. } => {
            let default = places[row].input.map(|input| input.key);
            value_of(row.checked_add_signed(argument as isize)).or(default).unwrap_or(Field::Null)
        }
        WindowFunction::Nth { .. } => value_of(frame.nth(argument as usize - 1)).unwrap_or(Field::Null),
        WindowFunction::Last(_) => value_of(frame.next_back()).unwrap_or(Field::Null),
        WindowFunction::Aggregate(_) => unreachable!("an aggregate has a state"),
    }
}
