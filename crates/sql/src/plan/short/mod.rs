//! Short plans: queries that reach every table by its key or an index, and run a row at a time on
//! the session's thread.
//!
//! ```text
//! tree ─loops→ the order of the tables, and the way into each ─run→ all the rows ─→ the client
//!                                                               └─ too long, or failed ─→ a report
//! ```
//!
//! A run never waits, has a [budget](budget) of rows and bytes, and sends nothing until it has
//! ended. So it can always be given up, and the statement run as a report in the same snapshot.
//! That is done after an error too. The loops may ask a condition or a subquery of a row that
//! PostgreSQL would not have asked it of, and such an error must not be the statement's.
//!
//! Nothing that has an effect is taken, since it could then be evaluated twice.

mod arms;
mod budget;
mod choice;
mod explain;
mod fetch;
mod groups;
mod invariants;
mod join;
mod kept;
mod key;
mod loops;
mod orders;
mod partition_rows;
mod partitions;
mod path;
mod reader;
mod run;
mod way;
mod windows;

use std::sync::Arc;

use freshet_types::database::View;
use freshet_types::{SqlResult, Value};

use self::budget::{Budget, TRIED_ROWS_MAX};
use self::invariants::Invariants;
use self::loops::{Feed, Loops, Planner, Step, Wanted};
pub use self::partitions::MEMBERS_KEPT_MAX;
pub use self::run::Answered;
use self::run::Offer;
pub use self::way::Planning;
use super::refuse;
use super::select::{Select, row_bounds};
use super::tree::{Joined, NODES_MAX, Query, Source, Subquery, Tree, Usage};
use super::walk::operands;
use crate::scalar::{Expr, Scope};

pub struct ShortPlan {
    tree: Tree,
    loops: Loops,
    /// What a run [may take](orders) in their place.
    other_orders: Vec<Loops>,
    /// The loops of each of the tree's subqueries.
    subqueries: Vec<Loops>,
    /// Whether the query, as it was written, reads one stored table and nothing else.
    is_one_table: bool,
    invariants: Invariants,
}

/// How a query is run by row.
pub enum RowPlan {
    /// One table in the order of its key. It holds nothing back, and so may be of any length.
    Streamed(Box<Select>),
    /// The same, but it is first tried as a run, which is cheaper if its rows are few.
    Tried { plan: Box<ShortPlan>, select: Box<Select> },
    Short {
        plan: Box<ShortPlan>,
        /// The same query by its key alone. If there is one, a run that is too long starts again as this.
        streamed: Option<Box<Select>>,
    },
}

impl ShortPlan {
    /// Fails if some table could only be searched.
    pub fn new(tree: Tree, planning: Planning<'_>) -> SqlResult<ShortPlan> {
        let plan = ShortPlan::likeliest(tree, planning)?;
        Ok(ShortPlan { other_orders: orders::other_orders(&plan.tree, &plan.loops, planning), ..plan })
    }

    /// The best plan for typical values.
    fn likeliest(mut tree: Tree, planning: Planning<'_>) -> SqlResult<ShortPlan> {
        let reads_one_row = |step: &Step| matches!(&step.feed, Feed::Queries(arms) if arms[0].loops.needs_one_row);
        if let Some(Ok(apart)) = tree.with_extremes_apart().map(|tree| ShortPlan::of(tree, false, planning))
            && apart.loops.steps.iter().all(reads_one_row)
        {
            return check_can_start_again(&apart.tree).map(|()| apart);
        }
        // A streamed table's slots must be the numbers of its columns, and an unused WITH query takes the first.
        let is_one_table =
            matches!(&tree.query.tables[..], [Joined { source: Source::Table(_), slots, .. }] if slots.start == 0);
        let Query { distinct, windows, unnested, .. } = &tree.query;
        if is_one_table && tree.subqueries.is_empty() && distinct.is_none() && windows.is_empty() && unnested.is_empty()
        {
            return ShortPlan::of(tree, true, planning);
        }
        check_can_start_again(&tree)?;
        tree.simplify()?;
        let joined = tree.with_semi_joins().and_then(|tree| ShortPlan::of(tree, false, planning).ok());
        match (ShortPlan::of(tree, false, planning), joined) {
            // The estimates are rough, and a subquery that stays one needs no DISTINCT.
            (Ok(plain), Some(joined)) if plain.cost() <= 2.0 * joined.cost() => Ok(plain),
            (plain, joined) => joined.map_or(plain, Ok),
        }
    }

    fn of(tree: Tree, is_one_table: bool, planning: Planning<'_>) -> SqlResult<ShortPlan> {
        let planner = Planner::new(&tree, planning);
        let loops = planner.loops(&tree.query, if is_one_table { Wanted::Streamed } else { Wanted::All })?;
        let wanted = |subquery: &Subquery| if let Usage::Exists = subquery.usage { Wanted::One } else { Wanted::All };
        let subqueries =
            tree.subqueries.iter().map(|it| planner.loops(&it.query, wanted(it))).collect::<SqlResult<_>>()?;
        Ok(ShortPlan {
            tree,
            loops,
            other_orders: Vec::new(),
            subqueries,
            is_one_table,
            invariants: Invariants::default(),
        })
    }

    /// About how many rows a run reads.
    fn cost(&self) -> f64 {
        let runs = |subquery: &Subquery| if subquery.outer_slots.is_empty() { 1.0 } else { self.loops.rows };
        let subqueries = self.tree.subqueries.iter().zip(&self.subqueries).map(|(it, loops)| runs(it) * loops.cost);
        self.loops.cost + subqueries.sum::<f64>()
    }

    /// The plan as one that gathers all its rows, for a caller that cannot wait between them.
    pub fn gathered(self) -> SqlResult<Box<ShortPlan>> {
        check_can_start_again(&self.tree).map(|()| Box::new(self))
    }

    /// Whether a run needs a [`Frame`](crate::routines::Frame) for the source's functions.
    pub fn runs_routines(&self) -> bool {
        self.tree.runs_routines
    }

    /// Whether it only looks up one whole key in each table.
    pub fn is_bounded(&self) -> bool {
        !self.tree.runs_routines && self.subqueries.iter().chain([&self.loops]).all(only_look_up_keys)
    }

    /// Chooses between streaming the rows and gathering them. The statement has so many `parameters`.
    pub fn into_row_plan(mut self, parameters: usize) -> SqlResult<RowPlan> {
        // A call may turn out too long for this thread, and then no row must have been sent.
        if self.tree.runs_routines {
            return self.gathered().map(|plan| RowPlan::Short { plan, streamed: None });
        }
        self.invariants = Invariants::take(self.subqueries.iter_mut().chain([&mut self.loops]), parameters);
        let keys = match &self.loops.steps[..] {
            // A search of a whole table may find nothing for long, and must then become a report.
            [Step { feed: Feed::Table(way), .. }] if !way.is_full_scan() || self.tree.query.filter.is_empty() => {
                way.key_access().map(|access| (way.table.clone(), access))
            }
            _ => None,
        };
        let Some((items, (table, access))) = self.streamed_outputs().zip(keys) else {
            if self.is_one_table {
                check_can_start_again(&self.tree)?;
            }
            return Ok(RowPlan::Short { plan: Box::new(self), streamed: None });
        };
        let Query { filter, offset, limit, .. } = &self.tree.query;
        let filter = (!filter.is_empty()).then(|| Expr::And(filter.iter().map(|it| it.expr.clone()).collect()));
        let select = Select::of_table(table, access, filter, items);
        let select = Box::new(match self.loops.needs_one_row {
            true => select.first_or_null(),
            false => select.within(offset.clone(), limit.clone()),
        });
        let may_use_index = matches!(&self.loops.steps[0].feed, Feed::Table(way) if way.has_other_paths());
        Ok(match check_can_start_again(&self.tree).is_ok().then(|| Box::new(self)) {
            Some(plan) if may_use_index => RowPlan::Short { plan, streamed: Some(select) },
            Some(plan) => RowPlan::Tried { plan, select },
            None => RowPlan::Streamed(select),
        })
    }

    /// The outputs in terms of the table's row, if the plan is one loop that holds nothing back.
    /// The only table's slots are the first, and so are the numbers of its columns.
    fn streamed_outputs(&self) -> Option<Vec<Expr>> {
        let query = &self.tree.query;
        if !self.is_one_table || self.loops.sorts {
            return None;
        }
        let Some(grouping) = &query.grouping else { return Some(query.outputs.clone()) };
        let is_bare = grouping.having.is_empty() && query.limit.is_none() && query.offset.is_none();
        match (&query.outputs[..], &grouping.aggregates[..]) {
            ([Expr::Column(slot)], [extreme]) if self.loops.needs_one_row && is_bare && *slot == extreme.slot => {
                Some(vec![extreme.argument.clone()])
            }
            _ => None,
        }
    }

    /// All the rows of the answer. After an error, the statement is to be run as a report.
    pub fn run(&self, view: &Arc<dyn View>, scope: Scope<'_>) -> SqlResult<Vec<Vec<Value>>> {
        match self.answer(view, scope, &mut |_| None)? {
            Answered::Gathered(rows) => Ok(rows),
            Answered::Sent(_) => unreachable!("the offer was refused"),
        }
    }

    /// The same, but a small answer is first offered as it lies.
    pub fn answer(&self, view: &Arc<dyn View>, scope: Scope<'_>, offer: Offer<'_>) -> SqlResult<Answered> {
        run::all_rows(self, view, scope, Budget::default(), offer)
    }

    /// The same for a plan that is tried before it is streamed. `None` if it is likely to be long.
    pub fn try_to_answer(
        &self,
        view: &Arc<dyn View>,
        scope: Scope<'_>,
        offer: Offer<'_>,
    ) -> Option<SqlResult<Answered>> {
        let Query { offset, limit, .. } = &self.tree.query;
        let has_few_keys = matches!(&self.loops.steps[0].feed, Feed::Table(way) if way.rows() <= TRIED_ROWS_MAX as f64);
        let is_page = |(skip, take): (usize, usize)| skip.saturating_add(take) <= TRIED_ROWS_MAX;
        (has_few_keys || row_bounds(offset, limit, &scope).is_ok_and(is_page))
            .then(|| run::all_rows(self, view, scope, Budget::for_a_try(), offer))
    }
}

/// Fails unless a run of `tree` is quick for each row, and can be given up for a report.
fn check_can_start_again(tree: &Tree) -> SqlResult<()> {
    let all_can = can_be_report(&tree.query) && tree.subqueries.iter().all(|it| can_be_report(&it.query));
    refuse(&[
        (tree.is_volatile, "a volatile function here"),
        (tree.nodes > NODES_MAX, "so large a query here"),
        (!all_can, "what could not start again as a report"),
    ])
}

/// Rules out the forms that reports are known to refuse. Such a query would work only until its rows were too many.
fn can_be_report(query: &Query) -> bool {
    fn is_plain(count: &Expr) -> bool {
        matches!(count, Expr::Constant(_) | Expr::Parameter(_) | Expr::Cast { .. } | Expr::Arithmetic { .. })
            && operands(count).into_iter().all(is_plain)
    }
    let can_join = |joined: &Joined| {
        joined.on.iter().all(|condition| condition.needs.subqueries.is_empty())
            && !matches!(&joined.source, Source::Queries { arms, .. } | Source::Recursion { arms, .. } if !arms.iter().all(can_be_report))
    };
    query.tables.iter().all(can_join) && query.limit.iter().chain(&query.offset).all(is_plain)
}

/// Whether each loop finds one row at most, by a whole key.
fn only_look_up_keys(loops: &Loops) -> bool {
    loops.steps.iter().all(|step| match &step.feed {
        Feed::Table(way) => way.access().is_one_key(),
        Feed::Queries(arms) => arms.iter().all(|arm| only_look_up_keys(&arm.loops)),
        Feed::Partitions(_) | Feed::Computed { .. } => false,
    })
}
