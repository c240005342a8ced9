//! The typed tree of a query: what it means, with every name and type resolved, and nothing yet
//! said about how to run it. [`bind`](super::bind) makes it, and [`short`](super::short) plans it.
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

use super::order::SortKey;
use super::walk::each_part;
use crate::scalar::Expr;

/// The most nodes of a query that is more than a streamed table. Checking its groups and ordering
/// its tables take more than linear time, and a short plan may evaluate every node for each row.
pub const NODES_MAX: usize = 4000;

/// A whole statement's query.
pub struct Tree {
    pub query: Query,
    /// The subqueries of every level. Each comes after those within it.
    pub subqueries: Vec<Subquery>,
    pub slots: Vec<Slot>,
    /// Whether some function in it may give another value, or have an effect, each time it is called.
    pub is_volatile: bool,
    /// How many nodes its expressions have, apart from the constants of IN lists.
    pub nodes: usize,
}

/// What fills a slot.
#[derive(Clone, Copy)]
pub enum Slot {
    /// A column of a table, and whether the statement names it.
    Column { is_used: bool },
    /// The result of an aggregate.
    Aggregate,
    /// The result of the subquery with this index.
    Subquery(usize),
    /// Each value in turn that an IN compares with.
    Member,
}

/// One SELECT. Its fields are in the order in which they apply.
pub struct Query {
    /// Each table is joined to the result of all before it.
    pub tables: Vec<Joined>,
    pub filter: Vec<Condition>,
    pub grouping: Option<Grouping>,
    /// The subqueries that `outputs` and `order` use.
    pub output_subqueries: Vec<usize>,
    pub outputs: Vec<Expr>,
    /// For DISTINCT, the outputs in the form in which they are compared.
    pub distinct: Option<Vec<Expr>>,
    pub order: Vec<SortKey>,
    pub offset: Option<Expr>,
    pub limit: Option<Expr>,
}

/// A table in FROM.
pub struct Joined {
    pub table: Arc<Table>,
    pub alias: Option<String>,
    /// The slots of its columns, in their order.
    pub slots: Range<usize>,
    /// Whether a row of NULLs stands in where no row meets `on`.
    pub is_left_joined: bool,
    pub on: Vec<Condition>,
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

pub struct Grouping {
    /// In the form in which they are compared. With none, all rows are one group.
    pub keys: Vec<Expr>,
    pub aggregates: Vec<Aggregate>,
    pub having: Vec<Condition>,
}

pub struct Aggregate {
    pub fold: Fold,
    /// Rows for which this is NULL are passed over.
    pub argument: Expr,
    /// For DISTINCT, the argument in the form in which it is compared.
    pub distinct: Option<Expr>,
    pub filter: Option<Expr>,
    pub slot: usize,
}

/// What an aggregate makes of its values.
pub enum Fold {
    Count,
    /// The argument has been converted to this type, which is the result's.
    Sum(Type),
    /// The argument has been converted to `numeric`.
    Mean,
    /// The value whose `key` beats all others: `min`, `max`, `bool_and` or `bool_or`.
    Extreme {
        beats: Comparison,
        key: Expr,
    },
}

/// A query within an expression.
pub struct Subquery {
    pub query: Query,
    pub usage: Usage,
    /// Where its result goes.
    pub slot: usize,
    /// The slots of the queries around it that `query` reads. With none, its rows never change.
    pub outer_slots: Vec<usize>,
}

pub enum Usage {
    Exists,
    Scalar,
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

impl Subquery {
    /// The slots of the queries around it on which its result depends.
    pub fn slots_read(&self) -> impl Iterator<Item = usize> {
        let tested = if let Usage::Any { test, .. } = &self.usage { &test.needs.slots[..] } else { &[] };
        self.outer_slots.iter().chain(tested).copied()
    }
}
