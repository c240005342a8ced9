//! The way into one table: which of its rows a loop has to look at, and in what order they come.
//!
//! A way need only *include* the rows that meet its conditions, which are asked of each row again.

use std::sync::Arc;

use freshet_types::Table;
use freshet_types::database::View;
use freshet_value::compare::Comparison;

use crate::plan::access::{Access, IsKnown};
use crate::plan::order::{SortKey, key_direction};
use crate::quote::quote_name;
use crate::scalar::Expr;
use crate::statement::Context;

/// The session and the snapshot for which a plan is made.
#[derive(Clone, Copy)]
pub struct Planning<'a> {
    pub context: &'a Context,
    pub view: &'a dyn View,
}

/// A table that a loop is to read.
pub struct Target<'a> {
    pub table: &'a Arc<Table>,
    /// The slot of the table's first column.
    pub first: usize,
    /// Every row that is wanted meets all of these.
    pub conditions: &'a [&'a Expr],
    pub is_known: IsKnown<'a>,
    pub planning: Planning<'a>,
}

/// How a [`Reader`](super::reader::Reader) finds the rows of one table.
pub struct Way {
    pub table: Arc<Table>,
    first: usize,
    pub(super) access: Access,
    /// For each of the table's columns, whether the statement names it.
    is_used: Vec<bool>,
}

impl Way {
    /// The best way to the target's rows, in no particular order.
    pub fn choose(target: &Target<'_>) -> Way {
        let Target { table, first, conditions, is_known, .. } = *target;
        let access = Access::choose(table, first, conditions, is_known);
        Way { table: table.clone(), first, access, is_used: vec![true; table.columns.len()] }
    }

    /// About how many rows are read each time the way is opened.
    pub fn rows(&self) -> f64 {
        self.access.guessed_rows(1e6)
    }

    /// Whether nothing narrows it.
    pub fn is_full_scan(&self) -> bool {
        self.access.is_full_scan()
    }

    /// The expressions that are evaluated when the way is opened.
    pub fn values(&self) -> impl Iterator<Item = &Expr> {
        self.access.values()
    }

    /// Says which columns the statement names. The others may then be read as NULL.
    pub fn use_columns(&mut self, is_used: impl Fn(usize) -> bool) {
        self.is_used = (0..self.table.columns.len()).map(is_used).collect();
    }

    /// Has the rows come in `order`, if that can be done without reading them all first. Returns the
    /// sort keys that are left, before which no two of the table's rows are tied. `stops_early` says
    /// that a LIMIT may end the loop.
    pub fn direct<'o>(&mut self, order: &'o [SortKey], _stops_early: bool) -> Option<&'o [SortKey]> {
        let (descending, rest) = key_direction(order, &self.table, self.first, &self.access)?;
        self.access.descending = descending;
        Some(rest)
    }

    /// Has the row whose `key` beats all others come first, if that can be done. Rows in which the
    /// key is NULL come last, or not at all.
    pub fn direct_to_extreme(&mut self, key: &Expr, beats: Comparison) -> bool {
        let next = self.table.primary_key.get(self.access.constant_columns());
        let is_next = next.is_some_and(|column| matches!(key, Expr::Column(slot) if self.first + column == *slot));
        self.access.descending = is_next && beats == Comparison::Greater;
        is_next
    }

    /// The keys to read, if the way goes by the primary key alone, and so can be streamed.
    pub fn key_access(&self) -> Option<Access> {
        Some(self.access.clone())
    }

    /// The way's line in EXPLAIN.
    pub fn describe(&self, alias: Option<&str>) -> String {
        let Way { table, access, .. } = self;
        let direction = if access.descending { " Backward" } else { "" };
        let mut line = format!("{}{direction} on {}", access.name(), quote_name(&table.names().table));
        if let Some(alias) = alias {
            line += &format!(" {}", quote_name(alias));
        }
        let key = table.primary_key.iter().take(access.key_columns());
        let names: Vec<_> = key.map(|&column| quote_name(&table.columns[column].name)).collect();
        if !names.is_empty() {
            line += &format!(" ({})", names.join(", "));
        }
        line
    }
}
