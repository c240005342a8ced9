//! From the parser's tree of a query to the [typed one](super::tree).
//!
//! This takes joins other than full ones, over tables, views, subqueries, WITH queries, VALUES and
//! set-returning functions; subqueries in expressions; groups, windows, DISTINCT, set operations, ORDER BY and
//! LIMIT. It fails on anything else, and on any query that is in error. The caller then asks the
//! query engine, whose binder has the last word on both.

mod aggregates;
mod collected;
mod common_tables;
mod compound;
mod draws;
mod expressions;
mod from;
mod grouping_sets;
mod names;
mod policies;
mod select;
mod set_functions;
mod sources;
mod windows;

use std::ops::Range;
use std::sync::Arc;

use freshet_types::database::View;
use freshet_types::{SqlResult, Type, ViewQuery};
use sqlparser::ast;

use self::common_tables::CommonTable;
use self::names::Names;
use super::output::Item;
use super::reads::TableRead;
use super::refuse;
use super::tree::{Aggregate, Condition, Joined, Needs, Query, Slot, Subquery, Tree, Unnested, Window};
use crate::routines::{Descriptor, Member};
use crate::scalar::{Expr, SetSource};
use crate::statement::Context;

/// A query's tree, and what its statement has to know of it.
pub struct BoundQuery {
    pub tree: Tree,
    pub columns: Vec<Member>,
    /// The parameters' types, as declared or as inferred.
    pub parameters: Vec<Option<Type>>,
    /// The IN lists, which are worked out before the first row.
    pub sets: Vec<SetSource>,
    pub reads: Vec<TableRead>,
}

struct QueryBinder<'a> {
    context: &'a Context,
    view: &'a dyn View,
    parameters: Vec<Option<Type>>,
    sets: Vec<SetSource>,
    slots: Vec<Slot>,
    subqueries: Vec<Subquery>,
    /// Every table and view so far, with the slots of its columns.
    reads: Vec<(TableRead, Range<usize>)>,
    /// The enums that those tables' columns have, to which a value may be cast.
    enums: Vec<Type>,
    /// How many things the statement has had in FROM so far.
    sources: usize,
    /// The WITH queries that are in sight, innermost last.
    common_tables: Vec<CommonTable>,
    /// The view whose query is being bound, if one is.
    within: Option<Arc<ViewQuery>>,
    /// The queries that are being bound, innermost last.
    levels: Vec<Level>,
    /// The addresses of the conditions that the innermost WHERE, ON or HAVING joins by AND. Only their truth matters.
    conjuncts: Vec<usize>,
    /// How many nodes of other expressions enclose the one that is being bound.
    depth: usize,
    /// Whether it has a volatile call other than a [draw](draws), and how many draws it has.
    is_volatile: bool,
    draws: usize,
    changes_settings: bool,
    /// The slots in the keys of groups and partitions whose equal values can look different.
    inexact_keys: Vec<usize>,
    runs_routines: bool,
    /// Whether a star so far may stand for fewer columns than on the source.
    has_partial_star: bool,
    nodes: usize,
}

/// What is known so far of one SELECT.
#[derive(Default)]
struct Level {
    tables: Vec<Joined>,
    /// The ON of each inner join.
    filter: Vec<Condition>,
    names: Names,
    /// Whether the clause that is being bound may have aggregates.
    takes_aggregates: bool,
    aggregates: Vec<Aggregate>,
    /// The slot and the arguments of each call of `grouping`.
    groupings: Vec<(usize, Vec<Expr>)>,
    /// Whether a clause that may have aggregates may yet have no window function.
    bars_windows: bool,
    windows: Vec<Window>,
    /// The definitions of WINDOW, and the names by which calls have used them.
    named_windows: Vec<ast::NamedWindowDefinition>,
    used_windows: Vec<ast::Ident>,
    /// Whether a set-returning function may be called.
    takes_sets: bool,
    unnested: Vec<Unnested>,
}

/// A query, as the expression or the statement around it sees it.
struct Block {
    /// It has no outputs until it is [settled](QueryBinder::settle).
    query: Query,
    /// The type of a literal among them is open until then, since a UNION may yet give it one.
    items: Vec<Item>,
}

/// Binds `query` for the session of `context`, whose user must be allowed all that it reads.
pub fn bind(
    query: &ast::Query,
    declared: &[Option<Type>],
    context: &Context,
    view: &dyn View,
) -> SqlResult<BoundQuery> {
    let mut binder = QueryBinder {
        context,
        view,
        parameters: declared.to_vec(),
        sets: Vec::new(),
        slots: Vec::new(),
        subqueries: Vec::new(),
        reads: Vec::new(),
        enums: Vec::new(),
        sources: 0,
        common_tables: Vec::new(),
        within: context.frame.origin.within().cloned(),
        levels: Vec::new(),
        conjuncts: Vec::new(),
        depth: 0,
        is_volatile: false,
        draws: 0,
        changes_settings: false,
        inexact_keys: Vec::new(),
        runs_routines: false,
        has_partial_star: false,
        nodes: 0,
    };
    let Block { mut query, items } = binder.settled_query(query)?;
    binder.is_volatile |= binder.draws > 0 && (binder.runs_routines || !draws::take_draws(&mut query, binder.draws));
    // Only a report watches which settings a function reads.
    refuse(&[(
        binder.changes_settings && binder.calls_since(0).next().is_some(),
        "set_config beside a function here",
    )])?;
    let column = |Item { name, value }| Member {
        name,
        of: Descriptor::of_value(value.ty.expect("it is settled"), &value.collation, value.declared),
    };
    let columns = items.into_iter().map(column).collect();
    let QueryBinder { parameters, sets, slots, subqueries, reads, is_volatile, runs_routines, nodes, .. } = binder;
    let with_uses = |(read, own): (TableRead, Range<usize>)| {
        let is_used = slots[own].iter().map(|slot| matches!(slot, Slot::Column { is_used: true }));
        TableRead { is_used: is_used.collect(), ..read }
    };
    let reads: Vec<_> = reads.into_iter().map(with_uses).collect();
    refuse(&[(!reads.iter().all(|read| read.holds(context, view)), "a column that is not granted")])?;
    Ok(BoundQuery {
        tree: Tree { query, subqueries, slots, is_volatile, runs_routines, nodes },
        columns,
        parameters,
        sets,
        reads,
    })
}

impl QueryBinder<'_> {
    fn level(&mut self) -> &mut Level {
        self.levels.last_mut().expect("everything is bound within a query")
    }

    fn new_slot(&mut self, slot: Slot) -> usize {
        self.slots.push(slot);
        self.slots.len() - 1
    }

    fn needs<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>) -> Needs {
        Needs::of(exprs, &self.slots, &self.subqueries)
    }
}
