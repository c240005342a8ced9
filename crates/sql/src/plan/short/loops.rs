//! Plans one SELECT as nested loops: the order of its tables, what feeds each loop, and the loop in
//! which each condition is asked.
//!
//! The next table is always the one that should give the fewest rows, given those before it. A left
//! join's ON stays with its table, which can come as soon as the tables that the ON names have. Only
//! the ON may narrow that table: WHERE sees its NULLs too.

use std::cell::Cell;
use std::ops::Range;

use freshet_types::{SqlError, SqlResult, Table, Value};

use super::kept::JoinKeys;
use super::partitions::Partitions;
use super::way::{Planning, Target, Way};
use crate::plan::order::SortKey;
use crate::plan::refuse;
use crate::plan::tree::{Aggregate, Condition, Fold, Joined, Needs, Query, Slot, Source, Tree};
use crate::plan::walk::each_part;
use crate::scalar::Expr;

/// How many feeds may be considered for one statement. A subquery in FROM is planned afresh for
/// each place that it could have, so nested ones multiply.
const FEEDS_MAX: usize = 2000;
/// For a LIMIT that is a parameter.
const LIMIT_GUESS: f64 = 25.0;
const ELEMENTS_GUESS: f64 = 10.0;
/// How many rows a loop is taken to read, in the query's order, until enough have passed a filter.
const ROWS_UNTIL_LIMIT_GUESS: f64 = 250.0;

pub struct Loops {
    /// The conditions that name none of the query's tables.
    pub first_conditions: Vec<Condition>,
    /// Outermost first.
    pub steps: Vec<Step>,
    /// Whether the loops do not give the rows in the order that is asked for.
    pub sorts: bool,
    /// Whether the query's one aggregate is a `min` or `max` that the first row settles.
    pub needs_one_row: bool,
    /// Whether each row of the outermost loop makes one group, so that a LIMIT can end the loops.
    pub groups_in_turn: bool,
    /// Whether the query only counts the rows of one table, so that one row may stand for many.
    pub only_counts: bool,
    /// Whether the outputs have subqueries, and are computed only for the rows that a sort and a LIMIT leave.
    pub defers_outputs: bool,
    /// About how many rows the innermost loop gives.
    pub rows: f64,
    /// About how many rows all the loops read.
    pub cost: f64,
    /// How many rows the outermost loop is taken to read for that, and the most that a LIMIT is taken to let it.
    pub first_rows: f64,
    pub first_rows_max: f64,
}

/// One loop.
pub struct Step {
    /// An index into the query's tables.
    pub table: usize,
    pub feed: Feed,
    /// The subqueries whose results `feed` needs.
    pub feed_subqueries: Vec<usize>,
    /// The table's slots, up to the last that the statement names.
    pub slots: Range<usize>,
    /// Asked of each row, and of a left join's row of NULLs.
    pub conditions: Vec<Condition>,
    /// `None` unless the loop may run again, and its feed may then give the same rows.
    pub kept_by: Option<JoinKeys>,
}

/// How a loop gets its rows.
pub enum Feed {
    Table(Box<Way>),
    Partitions(Box<Partitions>),
    Queries(Vec<Arm>),
    /// From the expressions of VALUES, or of a function.
    Computed {
        rows: f64,
    },
}

/// A query in FROM, with the conditions and the order that have moved into it.
pub struct Arm {
    pub query: Query,
    pub loops: Loops,
    pub wanted: Wanted,
    /// Whether it reads no slot from outside, and so always has the same rows.
    pub is_constant: bool,
}

/// How many of a query's rows its reader takes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wanted {
    All,
    /// All, which the reader sends on as they come.
    Streamed,
    /// No more than the reader's own LIMIT needs.
    UpToLimit,
    One,
}

/// Plans the queries of one statement.
pub struct Planner<'a> {
    pub tree: &'a Tree,
    planning: Planning<'a>,
    feeds_left: Cell<usize>,
}

/// A query whose outer loops have been chosen.
pub struct Partial<'a> {
    pub query: &'a Query,
    /// The tables that have no loop yet.
    unplaced: Vec<usize>,
    /// The conditions that name some of those.
    pending: Vec<Condition>,
    /// Whether a LIMIT ends the loops, if their rows come in the query's order.
    pub is_limited: bool,
}

impl<'a> Planner<'a> {
    pub fn new(tree: &'a Tree, planning: Planning<'a>) -> Planner<'a> {
        Planner { tree, planning, feeds_left: Cell::new(FEEDS_MAX) }
    }

    /// Fails if some table could only be searched.
    pub fn loops(&self, query: &Query, wanted: Wanted) -> SqlResult<Loops> {
        self.loops_from(None, query, wanted)
    }

    /// The same, with the table `first` outermost, if one is given.
    pub fn loops_from(&self, mut first: Option<usize>, query: &Query, wanted: Wanted) -> SqlResult<Loops> {
        let grouped_table = grouped_table(query);
        let is_limited =
            (!query.gathers() || grouped_table.is_some()) && (query.limit.is_some() || wanted == Wanted::UpToLimit);
        let mut partial =
            Partial { query, unplaced: (0..query.tables.len()).collect(), pending: query.filter.clone(), is_limited };
        let (first_conditions, mut steps) = (partial.take_ready(), Vec::new());
        while !partial.unplaced.is_empty() {
            steps.push(self.next_step(first.take(), &mut partial)?);
        }
        let needs_one_row = direct_to_extreme(query, &mut steps);
        let leads =
            |step: &mut Step| Some(step.table) == grouped_table && step.feed.direct(&query.order, true).is_some();
        let groups_in_turn = is_limited && !query.holds_order && steps.first_mut().is_some_and(leads);
        let must_sort = query.gathers() || query.holds_order;
        let sorts = !query.order.is_empty() && !groups_in_turn && (must_sort || !direct_to_order(&partial, &mut steps));

        // Only the outermost loop may go through a whole table, and only if it can hope to end early.
        let is_in_order = groups_in_turn || !sorts && !query.gathers();
        let takes_first = needs_one_row || is_in_order && wanted == Wanted::One;
        let may_scan = is_in_order && is_limited
            || query.filter.is_empty() && (takes_first || is_in_order && wanted == Wanted::Streamed);
        refuse(&[(steps.iter().skip(may_scan.into()).any(|step| step.feed.is_full_scan()), "a search here")])?;

        let first_rows_max = match is_in_order && is_limited {
            _ if takes_first => 1.0,
            true => rows_until_limit(query),
            false => f64::INFINITY,
        };
        let first_rows = steps.first().map_or(1.0, |step| step.feed.rows().min(first_rows_max).max(1.0));
        let (mut rows, mut cost) = (1.0, 0.0);
        for (depth, step) in steps.iter().enumerate() {
            rows *= if depth == 0 { first_rows } else { step.feed.rows().max(1.0) };
            cost += rows;
        }
        let keys = query.order.iter().map(|key| &key.value).chain(query.distinct.iter().flatten());
        let can_defer = sorts && query.is_cut() && !query.gathers() && self.needs(keys).subqueries.is_empty();
        let defers_outputs = can_defer && !query.output_subqueries.is_empty();
        let only_counts = prepare_to_count(query, &mut steps);
        // Keeping rows computes their keys before any condition is asked, which a function could tell.
        if !only_counts && !self.tree.runs_routines {
            for step in steps.iter_mut().skip(std::ptr::eq(query, &self.tree.query).into()) {
                let joined = &query.tables[step.table];
                let conditions = if joined.is_left_joined { &joined.on } else { &step.conditions };
                step.kept_by = step.feed.may_be_constant(joined).then(|| JoinKeys::among(conditions, joined));
            }
        }
        Ok(Loops {
            first_conditions,
            steps,
            only_counts,
            sorts,
            needs_one_row,
            groups_in_turn,
            defers_outputs,
            rows,
            cost,
            first_rows,
            first_rows_max,
        })
    }

    fn next_step(&self, chosen: Option<usize>, partial: &mut Partial<'_>) -> SqlResult<Step> {
        let query = partial.query;
        let may_stop_early =
            partial.is_limited && query.tables.len() > 1 && partial.unplaced.len() == query.tables.len();
        let candidate = |&table: &usize| {
            let feed = self.feed(table, partial)?;
            let gives_order =
                || self.feed(table, partial).is_some_and(|mut it| it.direct(&query.order, true).is_some());
            let rows_max = if may_stop_early && gives_order() { ROWS_UNTIL_LIMIT_GUESS } else { f64::MAX };
            // Of two that may both stop early, the narrower is the safer.
            Some(([feed.rows().min(rows_max), feed.rows()], table, feed))
        };
        let by_rows =
            |left: &[f64; 2], right: &[f64; 2]| left[0].total_cmp(&right[0]).then(left[1].total_cmp(&right[1]));
        let tables = if chosen.is_some() { chosen.as_slice() } else { &partial.unplaced };
        let best = tables.iter().filter_map(candidate).min_by(|left, right| by_rows(&left.0, &right.0));
        let (_, table, mut feed) = best.ok_or_else(|| SqlError::unsupported("a search here"))?;
        partial.unplaced.retain(|&other| other != table);

        let Joined { slots, needs, .. } = &query.tables[table];
        let is_used = |column: usize| matches!(self.tree.slots[slots.start + column], Slot::Column { is_used: true });
        let feed_subqueries = match &mut feed {
            Feed::Table(way) => {
                way.use_columns(is_used);
                self.needs(way.values()).subqueries
            }
            Feed::Partitions(partitions) => {
                partitions.use_columns(is_used);
                self.needs(partitions.values()).subqueries
            }
            Feed::Queries(_) | Feed::Computed { .. } => needs.subqueries.clone(),
        };
        let width = (0..slots.len()).rfind(|&column| is_used(column)).map_or(0, |last| last + 1);
        Ok(Step {
            table,
            feed,
            feed_subqueries,
            slots: slots.start..slots.start + width,
            conditions: partial.take_ready(),
            kept_by: None,
        })
    }

    /// The best feed of `table` for a loop within those that have been placed. `None` if it cannot come yet.
    fn feed(&self, table: usize, partial: &Partial<'_>) -> Option<Feed> {
        let joined = &partial.query.tables[table];
        let awaits_another = |needs: &Needs| partial.awaits(needs, Some(table));
        if awaits_another(&joined.needs) || joined.on.iter().any(|condition| awaits_another(&condition.needs)) {
            return None;
        }
        self.feeds_left.set(self.feeds_left.get().checked_sub(1)?);
        let conditions = if joined.is_left_joined { &joined.on } else { &partial.pending };
        let conditions: Vec<_> = conditions.iter().filter(|condition| condition.needs.reads(joined)).collect();
        let exprs: Vec<_> = conditions.iter().map(|condition| &condition.expr).collect();
        let is_known = |value: &Expr| !is_volatile(value) && !partial.awaits(&self.needs([value]), None);
        let (first, planning) = (joined.slots.start, self.planning);
        let target = |table| Target { table, first, conditions: &exprs, is_known: &is_known, planning };
        Some(match &joined.source {
            Source::Table(table) => Feed::Table(Box::new(Way::choose(&target(table)))),
            Source::Hierarchy { parent, sample } => {
                Feed::Partitions(Box::new(Partitions::new(&target(parent), sample, self.tree.slots.len()).ok()?))
            }
            Source::Queries { arms, admits } => {
                let ready: Vec<_> = conditions.into_iter().filter(|it| !awaits_another(&it.needs)).collect();
                let arms = arms.iter().map(|arm| self.arm(arm, *admits, joined, &ready, partial).ok());
                Feed::Queries(arms.collect::<Option<_>>()?)
            }
            Source::Recursion { arms, .. } => {
                let arm = |query: &Query| {
                    let loops = self.loops(query, Wanted::All).ok()?;
                    Some(Arm { query: query.clone(), loops, wanted: Wanted::All, is_constant: false })
                };
                Feed::Queries(arms.iter().map(arm).collect::<Option<_>>()?)
            }
            Source::Values(rows) => Feed::Computed { rows: rows.len() as f64 },
            Source::Arrays(_) => Feed::Computed { rows: ELEMENTS_GUESS },
        })
    }

    /// What `exprs` need.
    pub fn needs<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>) -> Needs {
        Needs::of(exprs, &self.tree.slots, &self.tree.subqueries)
    }
}

impl Loops {
    /// Visits the stored tables that the loops read, with one partition for all.
    pub fn each_table(&self, visit: &mut impl FnMut(&Table)) {
        for step in &self.steps {
            match &step.feed {
                Feed::Table(way) => visit(&way.table),
                Feed::Partitions(partitions) => visit(&partitions.sample.table),
                Feed::Queries(arms) => arms.iter().for_each(|arm| arm.loops.each_table(visit)),
                Feed::Computed { .. } => {}
            }
        }
    }
}

impl Partial<'_> {
    /// Whether `needs` has a column of a table that has no loop yet, other than `except`.
    fn awaits(&self, needs: &Needs, except: Option<usize>) -> bool {
        self.unplaced.iter().any(|&table| Some(table) != except && needs.reads(&self.query.tables[table]))
    }

    /// Takes the conditions that can be asked by now. Those that run a subquery come last.
    fn take_ready(&mut self) -> Vec<Condition> {
        let (pending, mut ready): (Vec<_>, Vec<_>) =
            std::mem::take(&mut self.pending).into_iter().partition(|condition| self.awaits(&condition.needs, None));
        self.pending = pending;
        ready.sort_by_key(|condition| !condition.needs.subqueries.is_empty());
        ready
    }
}

impl Feed {
    /// About how many rows are read each time its loop begins.
    fn rows(&self) -> f64 {
        match self {
            Feed::Table(way) => way.rows(),
            Feed::Partitions(partitions) => partitions.sample.rows(),
            Feed::Queries(arms) => arms.iter().map(|arm| arm.loops.rows).sum(),
            Feed::Computed { rows } => *rows,
        }
    }

    /// Whether it reads no slot, as far as is known, and so gives the same rows all through a run.
    fn may_be_constant(&self, joined: &Joined) -> bool {
        match self {
            Feed::Table(way) => way.outer_slots.is_empty(),
            // Each may have other indexes, so only a pass over them can tell.
            Feed::Partitions(_) => true,
            Feed::Queries(arms) => arms.iter().all(|arm| arm.is_constant),
            Feed::Computed { .. } => joined.needs.slots.is_empty(),
        }
    }

    /// Whether it goes through a whole table that may be large.
    pub fn is_full_scan(&self) -> bool {
        match self {
            Feed::Table(way) => way.is_full_scan() && !way.is_small(),
            Feed::Partitions(partitions) => partitions.sample.is_full_scan(),
            Feed::Queries(_) | Feed::Computed { .. } => false,
        }
    }

    /// See [`Way::direct`].
    fn direct<'o>(&mut self, order: &'o [SortKey], stops_early: bool) -> Option<&'o [SortKey]> {
        match self {
            _ if order.is_empty() => Some(order),
            Feed::Table(way) => way.direct(order, stops_early),
            Feed::Partitions(partitions) => (stops_early && partitions.direct(order)).then_some(&[]),
            Feed::Queries(_) | Feed::Computed { .. } => None,
        }
    }
}

/// The table whose rows the query's groups are, if it groups by one's whole key and nothing of any other.
fn grouped_table(query: &Query) -> Option<usize> {
    let slot_of = |key: &Expr| if let Expr::Column(slot) = key { Some(*slot) } else { None };
    let grouping = query.grouping.as_ref().filter(|it| it.sets.is_empty() && query.windows.is_empty())?;
    let keys: Vec<_> = grouping.keys.iter().map(slot_of).collect::<Option<_>>()?;
    query.tables.iter().position(|Joined { source, slots, .. }| {
        // The tables that inherit from one may repeat its keys.
        let Source::Table(table) = source else { return false };
        !table.primary_key.is_empty()
            && table.primary_key.iter().all(|column| keys.contains(&(slots.start + column)))
            && keys.iter().all(|key| slots.contains(key))
    })
}

/// About how many rows the outermost loop reads before the query's LIMIT ends it.
fn rows_until_limit(query: &Query) -> f64 {
    match query.limit {
        _ if !query.filter.is_empty() => ROWS_UNTIL_LIMIT_GUESS,
        Some(Expr::Constant(Value::Int(limit))) => limit as f64,
        _ => LIMIT_GUESS,
    }
}

/// Whether `expr` may have another value each time.
pub fn is_volatile(expr: &Expr) -> bool {
    let mut is_volatile = false;
    each_part(expr, &mut |part| {
        is_volatile |= part.is_volatile_call();
    });
    is_volatile
}

/// Sets the direction of each loop so that the rows come in the query's order, if that can be done.
///
/// A loop's order counts only among rows that the loops around it have left tied. So ORDER BY must
/// have named the whole key of one table before it goes on to the next.
fn direct_to_order(&Partial { query, is_limited, .. }: &Partial<'_>, steps: &mut [Step]) -> bool {
    let (mut order, mut settled) = (&query.order[..], Vec::new());
    for step in steps {
        let Some(rest) = step.feed.direct(order, is_limited) else { return false };
        settled.push(&query.tables[step.table].slots);
        let is_settled =
            |value: &Expr| matches!(value, Expr::Column(slot) if settled.iter().any(|it| it.contains(slot)));
        order = &rest[rest.iter().take_while(|key| is_settled(&key.value)).count()..];
    }
    true
}

/// If the query asks only for the `min` or `max` of the column by which its one loop goes, has that
/// loop begin at the right end.
fn direct_to_extreme(query: &Query, steps: &mut [Step]) -> bool {
    let (Some(grouping), [step]) = (&query.grouping, steps) else { return false };
    let ([], [Aggregate { fold: Fold::Extreme { beats, key }, filter: None, .. }]) =
        (&grouping.keys[..], &grouping.aggregates[..])
    else {
        return false;
    };
    match &mut step.feed {
        Feed::Table(way) => way.direct_to_extreme(key, *beats),
        Feed::Partitions(partitions) => partitions.direct_to_extreme(key, *beats),
        Feed::Queries(_) | Feed::Computed { .. } => false,
    }
}

/// If the query asks only for `count(*)` of one table, lets that table's paths count their entries.
fn prepare_to_count(query: &Query, steps: &mut [Step]) -> bool {
    let (Some(grouping), [Step { table, feed: Feed::Table(way), conditions, .. }]) = (&query.grouping, steps) else {
        return false;
    };
    let counts_rows = |aggregate: &Aggregate| {
        matches!(aggregate, Aggregate { fold: Fold::Count, distinct: None, filter: None, .. })
            && matches!(&aggregate.argument, Expr::Constant(value) if !value.is_null())
    };
    grouping.keys.is_empty()
        && grouping.aggregates.iter().all(counts_rows)
        && !query.tables[*table].is_left_joined
        && way.prepare_to_count(conditions)
}
