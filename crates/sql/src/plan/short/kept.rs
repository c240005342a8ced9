//! Keeps the rows of a loop that would read the same ones again and again.
//!
//! ```text
//! FROM generate_series(0, 364) day LEFT JOIN parcel p ON p.depot = $1 AND p.minute / 1440 = day
//! ```
//!
//! No index takes `day`, so each of the 365 passes would fetch all the depot's parcels. Once a pass has gone to its end,
//! the next sorts its rows by their side of the join's equalities. From then on a pass finds its rows by bisection.
//! Those still come in the feed's order, and are still asked every condition.

use freshet_types::Table;
use freshet_value::compare::Comparison;

use super::key::{Fields, Key};
use super::partitions::OwnRows;
use crate::plan::tree::{Condition, Joined};
use crate::plan::walk::each_column;
use crate::scalar::Expr;

/// The equalities by which a loop's kept rows are found. With none, each pass has them all.
#[derive(Default)]
pub struct JoinKeys {
    /// Of the loop's own row alone.
    pub own: Vec<Expr>,
    /// What each of those must equal. They read nothing of that row.
    pub sought: Vec<Expr>,
}

impl JoinKeys {
    /// Those among `conditions`, each of which a row of `joined` must meet.
    pub fn among(conditions: &[Condition], joined: &Joined) -> JoinKeys {
        let reads_only = |value: &Expr, own: bool| {
            let (mut reads, mut reads_other) = (false, false);
            each_column(value, |slot| {
                (reads, reads_other) = (true, reads_other || joined.slots.contains(&slot) != own)
            });
            reads && !reads_other
        };
        let mut keys = JoinKeys::default();
        for condition in conditions.iter().filter(|it| it.needs.subqueries.is_empty()) {
            if let Expr::Compare { comparison: Comparison::Equal, operands } = &condition.expr
                && let Some(own) =
                    (0..2).find(|&it| reads_only(&operands[it], true) && reads_only(&operands[1 - it], false))
            {
                keys.own.push(operands[own].clone());
                keys.sought.push(operands[1 - own].clone());
            }
        }
        keys
    }
}

/// A row that lies in a run's arena.
#[derive(Clone, Copy)]
pub enum Row<'a> {
    Encoded(&'a [u8], &'a Table),
    OfMember(MemberRow<'a>),
    Decoded(Fields<'a>),
}

/// An encoded row of some member of a hierarchy.
#[derive(Clone, Copy)]
pub struct MemberRow<'a> {
    pub bytes: &'a [u8],
    pub member: &'a OwnRows,
}

/// All the rows of one loop's feed.
pub enum Kept<'a> {
    /// As its one whole pass so far has had them.
    Passed(Vec<Row<'a>>),
    Sorted(&'a [KeptRow<'a>]),
}

/// One of a feed's rows, after the values of its [own keys](JoinKeys::own).
pub type KeptRow<'a> = (Fields<'a>, Row<'a>);

/// Those of some sorted rows that have these keys.
pub fn with_keys<'a>(sorted: &'a [KeptRow<'a>], sought: Fields<'_>) -> &'a [KeptRow<'a>] {
    let from = &sorted[sorted.partition_point(|(keys, _)| Key(keys) < Key(sought))..];
    &from[..from.partition_point(|(keys, _)| Key(keys) == Key(sought))]
}
