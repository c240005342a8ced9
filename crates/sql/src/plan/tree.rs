//! The typed tree of a query: what it means, with every name and type resolved, and nothing yet
//! said about how to run it. [`bind`](super::bind) makes it, [`rewrite`](super::rewrite)
//! simplifies it, and [`short`](super::short) plans it.
//!
//! Every value that an expression can name has a *slot*, numbered through the whole statement, and
//! [`Expr::Column`] is that number. So a subquery names an outer column as it names its own, and
//! neither moving a condition nor reordering a join rewrites any expression.
//!
//! ```text
//! SELECT o.total, (SELECT count(*) FROM lines l WHERE l.order_id = o.id) FROM orders o
//!
//! slots   0 o.id   1 o.total   2 l.order_id   3 l.n   4 count(*)   5 the subquery
//! ```
//!
//! Parameters stay [`Expr::Parameter`], so one tree serves every execution.

use std::ops::Range;
use std::sync::Arc;

use freshet_types::{Table, Type};
use freshet_value::compare::Comparison;
use sqlparser::ast::WindowFrameUnits;

use super::order::SortKey;
use super::walk::each_part;
use crate::scalar::{Expr, Statistic};

/// The most nodes of a query that is more than a streamed table. Checking its groups and ordering
/// its tables take more than linear time, and a short plan may evaluate every node for each row.
pub const NODES_MAX: usize = 4000;

/// A whole statement's query.
#[derive(Clone)]
pub struct Tree {
    pub query: Query,
    /// The subqueries of every level. Each comes after those within it.
    pub subqueries: Vec<Subquery>,
    pub slots: Vec<Slot>,
    /// Whether some function in it may give another value, or have an effect, each time it is called. A draw
    /// such as `random()` does not count among the outputs of `query`, or in an order that it holds.
    pub is_volatile: bool,
    /// Whether it may call one of the source's functions that has not been inlined.
    pub runs_routines: bool,
    /// How many nodes its expressions have, apart from the constants of IN lists.
    pub nodes: usize,
}

/// What fills a slot.
#[derive(Clone, Copy)]
pub enum Slot {
    /// A column of something in FROM, and whether the statement names it.
    Column { is_used: bool },
    /// The result of an aggregate, of a window function, or of a set-returning one among the outputs.
    Aggregate,
    /// The result of the subquery with this index.
    Subquery(usize),
    /// Each value in turn that an IN compares with.
    Member,
}

/// One SELECT. Its fields are in the order in which they apply.
#[derive(Clone, Default)]
pub struct Query {
    /// Each table is joined to the result of all before it.
    pub tables: Vec<Joined>,
    /// WHERE, and the ON of each inner join.
    pub filter: Vec<Condition>,
    pub grouping: Option<Grouping>,
    /// In the order in which they are computed.
    pub windows: Vec<Window>,
    /// The set-returning functions among the outputs. A query that has these has no groups and no windows.
    pub unnested: Vec<Unnested>,
    /// The subqueries that `outputs` and `order` use.
    pub output_subqueries: Vec<usize>,
    pub outputs: Vec<Expr>,
    /// The places of the outputs that are computed even if nothing reads them.
    pub held_outputs: Vec<usize>,
    pub order: Vec<SortKey>,
    /// Whether the keys of `order` are computed even if the rows come in that order anyway.
    pub holds_order: bool,
    /// The keys of DISTINCT or DISTINCT ON, in the form in which they are compared. Of the rows
    /// that share them, the first in `order` is kept.
    pub distinct: Option<Vec<Expr>>,
    pub offset: Option<Expr>,
    pub limit: Option<Expr>,
}

/// A table in FROM, or anything that stands for one.
#[derive(Clone)]
pub struct Joined {
    pub source: Source,
    pub alias: Option<String>,
    /// The slots of its columns, in their order.
    pub slots: Range<usize>,
    /// Whether a row of NULLs stands in where no row meets `on`.
    pub is_left_joined: bool,
    /// Only a left join has any.
    pub on: Vec<Condition>,
    /// What `source` reads from outside itself, as a LATERAL one does.
    pub needs: Needs,
}

/// Where the rows of something in FROM come from.
#[derive(Clone)]
pub enum Source {
    Table(Arc<Table>),
    /// A table with its partitions, or with the tables that inherit from it. Each execution finds
    /// out which those are, so `parent` lists none. `sample` stands for them all in planning.
    Hierarchy {
        parent: Arc<Table>,
        sample: Arc<Table>,
    },
    /// The rows of each query in turn: a subquery, a view, a WITH query or a UNION ALL.
    Queries {
        arms: Vec<Query>,
        admits: Admits,
    },
    /// A recursive WITH query. The second arm is run for each row so far, which it finds in the slots
    /// `last_row`. For UNION, `distinct` has those in the form in which they are compared.
    Recursion {
        arms: Vec<Query>,
        last_row: Range<usize>,
        distinct: Option<Vec<Expr>>,
    },
    /// VALUES.
    Values(Vec<Vec<Expr>>),
    /// A set-returning function. Each array holds a column, and any further one counts the rows.
    Arrays(Vec<Expr>),
}

/// Which conditions may move into a query from the one that has it in FROM.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Admits {
    Any,
    /// A security barrier: only those that can reveal nothing of the rows that it leaves out.
    Leakproof,
    /// A WITH query that PostgreSQL materializes.
    Nothing,
}

/// One of the conditions that an AND connects.
#[derive(Clone)]
pub struct Condition {
    pub expr: Expr,
    pub needs: Needs,
}

/// What must be at hand before some expressions can be evaluated.
#[derive(Clone, Default)]
pub struct Needs {
    /// The slots that they read, themselves or through their subqueries.
    pub slots: Vec<usize>,
    /// The subqueries whose results they read.
    pub subqueries: Vec<usize>,
}

#[derive(Clone, Default)]
pub struct Grouping {
    /// The subqueries that `keys` and `aggregates` use.
    pub subqueries: Vec<usize>,
    /// In the form in which they are compared. With none, all rows are one group.
    pub keys: Vec<Expr>,
    /// For ROLLUP and its kin, the numbers of the keys of each grouping set. Empty for a plain GROUP BY.
    pub sets: Vec<Vec<usize>>,
    pub aggregates: Vec<Aggregate>,
    pub having: Vec<Condition>,
}

#[derive(Clone)]
pub struct Aggregate {
    pub fold: Fold,
    /// Rows for which this is NULL are passed over, except by [`Fold::Collect`].
    pub argument: Expr,
    /// For DISTINCT, the argument in the form in which it is compared.
    pub distinct: Option<Expr>,
    pub filter: Option<Expr>,
    /// Only [`Fold::Collect`] has one.
    pub order: Vec<SortKey>,
    pub slot: usize,
}

/// What an aggregate makes of its values.
#[derive(Clone)]
pub enum Fold {
    Count,
    /// The argument has been converted to this type, which is the result's.
    Sum(Type),
    /// The same.
    Mean(Type),
    Floats(Statistic),
    /// `bit_and` and its kin.
    Bits(fn(i64, i64) -> i64),
    /// The key with this number, or NULL in a grouping set that lacks it.
    Key(usize),
    /// `grouping` of the keys with these numbers.
    Grouping(Vec<usize>),
    /// The value whose `key` beats all others: `min`, `max`, `bool_and` or `bool_or`.
    Extreme {
        beats: Comparison,
        key: Expr,
    },
    /// An array of all the values, or NULL if there are none. `array_agg`, `string_agg` and the
    /// JSON aggregates are scalar functions of that.
    Collect,
}

/// A call of a window function.
#[derive(Clone)]
pub struct Window {
    pub function: WindowFunction,
    pub over: Over,
    /// The subqueries that its expressions use.
    pub subqueries: Vec<usize>,
    pub slot: usize,
}

/// What OVER says.
#[derive(Clone)]
pub struct Over {
    /// In the form in which they are compared.
    pub partition: Vec<Expr>,
    pub order: Vec<SortKey>,
    /// What the bounds count. RANGE is only for a frame that has an offset, and its one sort key is then an integer.
    pub units: WindowFrameUnits,
    /// The frame's first and last row, group or key, from the current one. `None` is that end of the partition.
    pub bounds: [Option<Distance>; 2],
}

/// So many units before the current one, or after it. The count is the same for all rows.
#[derive(Clone)]
pub struct Distance {
    pub count: Expr,
    pub is_back: bool,
}

/// What a window's call gives. Each count in it is the same for all rows.
#[derive(Clone)]
pub enum WindowFunction {
    Ranking(Ranking),
    /// `ntile` of so many.
    Tile(Expr),
    /// `lag` and `lead`.
    Shifted {
        value: Expr,
        by: Distance,
        default: Expr,
    },
    /// The value of the frame's row at this place, from 1.
    Nth {
        value: Expr,
        place: Expr,
    },
    Last(Expr),
    /// Of the frame's rows. It has no DISTINCT and no order of its own.
    Aggregate(Aggregate),
}

/// The window functions that tell where a row stands among its partition's.
#[derive(Clone, Copy)]
pub enum Ranking {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
}

/// A set-returning function among a query's outputs. A row is repeated for each element of the array, which is put in `slot`.
#[derive(Clone)]
pub struct Unnested {
    /// It uses no subquery.
    pub array: Expr,
    pub slot: usize,
}

/// A query within an expression.
#[derive(Clone)]
pub struct Subquery {
    pub query: Query,
    pub usage: Usage,
    /// Where its result goes.
    pub slot: usize,
    /// The slots of the queries around it that `query` reads. With none, its rows never change.
    pub outer_slots: Vec<usize>,
    /// How many expressions read its result. None does if it stood in a column that is not used.
    pub uses: usize,
}

#[derive(Clone)]
pub enum Usage {
    Exists,
    Scalar,
    /// `ARRAY(SELECT …)`, whose values are [collected](Fold::Collect).
    Array,
    /// `IN`: whether `test` holds for any of its values, each of which is put in the slot `member`.
    Any {
        member: usize,
        test: Condition,
    },
}

impl Needs {
    /// Works out what `exprs` need, given the statement's slots and subqueries so far.
    pub fn of<'e>(exprs: impl IntoIterator<Item = &'e Expr>, slots: &[Slot], subqueries: &[Subquery]) -> Needs {
        let mut needs = Needs::default();
        for expr in exprs {
            each_part(expr, &mut |part| match *part {
                Expr::Column(slot) if let Slot::Subquery(index) = slots[slot] => {
                    needs.subqueries.push(index);
                    needs.slots.extend(subqueries[index].slots_read());
                }
                Expr::Column(slot) if !matches!(slots[slot], Slot::Member) => needs.slots.push(slot),
                _ => {}
            });
        }
        for list in [&mut needs.slots, &mut needs.subqueries] {
            list.sort_unstable();
            list.dedup();
        }
        needs
    }

    /// Whether any of the slots is a column of `table`.
    pub fn reads(&self, table: &Joined) -> bool {
        self.slots.iter().any(|slot| table.slots.contains(slot))
    }
}

impl Condition {
    /// `expr` as a condition, given the statement's slots and subqueries so far.
    pub fn new(expr: Expr, slots: &[Slot], subqueries: &[Subquery]) -> Condition {
        Condition { needs: Needs::of([&expr], slots, subqueries), expr }
    }
}

impl Joined {
    /// An inner join with `source`, whose columns have these slots.
    pub fn new(source: Source, slots: Range<usize>) -> Joined {
        Joined { source, alias: None, slots, is_left_joined: false, on: Vec::new(), needs: Needs::default() }
    }
}

impl Source {
    /// The definition of a stored table, with or without its descendants.
    pub fn table(&self) -> Option<&Arc<Table>> {
        match self {
            Source::Table(table) | Source::Hierarchy { parent: table, .. } => Some(table),
            _ => None,
        }
    }

    /// The queries whose rows these are, if any.
    pub fn arms_mut(&mut self) -> &mut [Query] {
        if let Source::Queries { arms, .. } | Source::Recursion { arms, .. } = self { arms } else { &mut [] }
    }

    fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        match self {
            Source::Values(rows) => rows.iter_mut().flatten().collect(),
            Source::Arrays(arrays) => arrays.iter_mut().collect(),
            _ => Vec::new(),
        }
    }
}

impl Aggregate {
    /// One that takes every row, in any order.
    pub fn new(fold: Fold, argument: Expr, slot: usize) -> Aggregate {
        Aggregate { fold, argument, distinct: None, filter: None, order: Vec::new(), slot }
    }

    fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        let key = if let Fold::Extreme { key, .. } = &mut self.fold { Some(key) } else { None };
        let order = self.order.iter_mut().map(|key| &mut key.value);
        [Some(&mut self.argument), key, self.distinct.as_mut(), self.filter.as_mut()].into_iter().flatten().chain(order)
    }
}

impl Window {
    /// Every expression of the call that may read a slot.
    pub fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        let arguments = match &mut self.function {
            WindowFunction::Aggregate(aggregate) => aggregate.exprs_mut().collect(),
            WindowFunction::Shifted { value, default, .. } => vec![value, default],
            WindowFunction::Nth { value, .. } | WindowFunction::Last(value) => vec![value],
            WindowFunction::Ranking(_) | WindowFunction::Tile(_) => Vec::new(),
        };
        let Over { partition, order, .. } = &mut self.over;
        arguments.into_iter().chain(partition).chain(order.iter_mut().map(|key| &mut key.value))
    }
}

impl Query {
    /// Every expression of this query that may read a slot, but not those of the queries within it.
    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        let (mut exprs, mut conditions) = (Vec::from_iter(&mut self.outputs), Vec::from_iter(&mut self.filter));
        exprs.extend(self.order.iter_mut().map(|key| &mut key.value).chain(self.distinct.iter_mut().flatten()));
        exprs.extend(self.windows.iter_mut().flat_map(Window::exprs_mut));
        exprs.extend(self.unnested.iter_mut().map(|set| &mut set.array));
        for joined in &mut self.tables {
            exprs.extend(joined.source.exprs_mut());
            conditions.extend(&mut joined.on);
        }
        if let Some(Grouping { keys, aggregates, having, .. }) = &mut self.grouping {
            exprs.extend(keys.iter_mut().chain(aggregates.iter_mut().flat_map(Aggregate::exprs_mut)));
            conditions.extend(having);
        }
        exprs.extend(conditions.into_iter().map(|condition| &mut condition.expr));
        exprs
    }

    /// Works out afresh what each part of the query needs, and returns the slots that it reads of
    /// the queries around it. That must have been done for the subqueries that it uses.
    pub fn find_needs(&mut self, slots: &[Slot], subqueries: &[Subquery]) -> Vec<usize> {
        let needs = |exprs: Vec<&mut Expr>| Needs::of(exprs.into_iter().map(|expr| &*expr), slots, subqueries);
        let renew = |condition: &mut Condition| condition.needs = needs(vec![&mut condition.expr]);
        let mut read = needs(self.exprs_mut()).slots;
        self.filter.iter_mut().for_each(renew);
        for joined in &mut self.tables {
            joined.on.iter_mut().for_each(renew);
            joined.needs = needs(joined.source.exprs_mut());
            for arm in joined.source.arms_mut() {
                joined.needs.slots.extend(arm.find_needs(slots, subqueries));
            }
            if let Source::Recursion { last_row, .. } = &joined.source {
                joined.needs.slots.retain(|slot| !last_row.contains(slot));
            }
            read.extend(&joined.needs.slots);
        }
        for window in &mut self.windows {
            read.retain(|&slot| slot != window.slot);
            window.subqueries = needs(window.exprs_mut().collect()).subqueries;
        }
        read.retain(|&slot| self.unnested.iter().all(|set| set.slot != slot));
        if let Some(Grouping { subqueries, keys, aggregates, having, .. }) = &mut self.grouping {
            having.iter_mut().for_each(renew);
            read.retain(|&slot| aggregates.iter().all(|aggregate| aggregate.slot != slot));
            let inputs = keys.iter_mut().chain(aggregates.iter_mut().flat_map(Aggregate::exprs_mut));
            *subqueries = needs(inputs.collect()).subqueries;
        }
        let keys = self.order.iter().map(|key| &key.value).chain(self.distinct.iter().flatten());
        self.output_subqueries = Needs::of(self.outputs.iter().chain(keys), slots, subqueries).subqueries;
        read.retain(|slot| !self.tables.iter().any(|joined| joined.slots.contains(slot)));
        read
    }

    /// Whether it has a LIMIT or an OFFSET.
    pub fn is_cut(&self) -> bool {
        self.limit.is_some() || self.offset.is_some()
    }

    /// Whether it has groups, windows or sets among its outputs, so that its rows are not those of its loops.
    pub fn gathers(&self) -> bool {
        self.grouping.is_some() || !self.windows.is_empty() || !self.unnested.is_empty()
    }

    /// Whether it only joins, filters and computes outputs.
    pub fn is_plain(&self) -> bool {
        !self.gathers() && self.distinct.is_none() && self.order.is_empty() && !self.is_cut()
    }
}

impl Subquery {
    /// The slots of the queries around it on which its result depends.
    pub fn slots_read(&self) -> impl Iterator<Item = usize> {
        let tested = if let Usage::Any { test, .. } = &self.usage { &test.needs.slots[..] } else { &[] };
        self.outer_slots.iter().chain(tested).copied()
    }
}
