//! The way into one table: which of its rows a loop has to look at, and in what order they come.
//!
//! A way need only *include* the rows that meet its conditions, which are asked of each row again.
//!
//! Which index is best often depends on the values: one customer has three orders, and another a
//! million. So a way keeps every [path](super::path) that no other supersedes, and each execution
//! [chooses](super::choice) among those. Most ways are left with one.

use std::sync::Arc;

use freshet_types::{KeyRange, Table};
use freshet_value::compare::Comparison;

use super::path::{Leg, Path, Sequence};
pub use super::path::{Planning, Target};
use crate::indexes::rows_within;
use crate::plan::Plans;
use crate::plan::access::Access;
use crate::plan::order::{SortKey, key_direction};
use crate::plan::tree::Condition;
use crate::plan::walk::each_column;
use crate::quote::quote_name;
use crate::scalar::Expr;

/// Indexes are not matched against more conditions than this, since that takes more than linear time.
const CONDITIONS_MAX: usize = 128;
/// If nothing narrows it, a table of up to so many rows is read whole.
pub const SMALL_TABLE_ROWS: f64 = 1000.0;

/// How a [`Reader`](super::reader::Reader) finds the rows of one table.
pub struct Way {
    pub table: Arc<Table>,
    pub(super) first: usize,
    /// The first goes by the primary key, and can always be taken.
    pub(super) paths: Vec<Path>,
    /// Indexes into `paths` of those that an execution weighs, the likeliest first.
    pub(super) candidates: Vec<usize>,
    /// The slots that its values read, ascending.
    pub(super) outer_slots: Vec<usize>,
    /// The order in which every path gives its rows.
    pub(super) order: Vec<SortKey>,
    /// The places in a stored row of the columns that the statement names. `None` is all.
    pub(super) places: Option<Arc<[usize]>>,
    /// Whether `places` lacks some column.
    pub(super) has_unused_columns: bool,
    /// Whether the plan counts on a unique index to give no second row.
    pub(super) counts_on_one_row: bool,
    pub(super) stops_early: bool,
    is_small: bool,
}

impl Way {
    /// The best way to the target's rows, in no particular order.
    pub fn choose(target: &Target<'_>) -> Way {
        let Target { table, first, conditions, planning: Planning { context, .. }, .. } = *target;
        let indexes = Plans::of(context).indexes.as_ref().filter(|_| conditions.len() <= CONDITIONS_MAX);
        let indexes = indexes.map(|indexes| indexes.of(table, &context.locale, target.planning.view));
        let mut paths = Path::each_simple(target, indexes.as_deref());
        if indexes.is_some() && paths[0].rows > 1.0 {
            for position in 0..conditions.len() {
                if !paths.iter().any(|path| path.used.has(position)) {
                    paths.extend(Path::union(position, target, indexes.as_deref()));
                }
            }
            paths.extend(Path::each_optional(target, indexes.as_deref()));
        }
        let mut outer_slots = Vec::new();
        for value in paths.iter().flat_map(Path::values) {
            each_column(value, |slot| outer_slots.push(slot));
        }
        outer_slots.sort_unstable();
        outer_slots.dedup();
        let is_small = Plans::of(context).indexes.is_some()
            && paths.iter().all(|path| path.used.is_empty())
            && rows_within(target.planning.view, table, &KeyRange::default()) <= SMALL_TABLE_ROWS;
        if is_small {
            // It may grow, so it only comes before other tables that would have to be read whole.
            paths[0].rows /= 2.0;
        }
        let (table, candidates, order) = (table.clone(), Vec::new(), Vec::new());
        let mut way = Way {
            table,
            first,
            paths,
            candidates,
            outer_slots,
            order,
            places: None,
            has_unused_columns: false,
            counts_on_one_row: false,
            stops_early: false,
            is_small,
        };
        way.find_candidates();
        way
    }

    fn find_candidates(&mut self) {
        let paths = &self.paths;
        let mut candidates: Vec<usize> = Vec::new();
        for (number, path) in paths.iter().enumerate() {
            let is_of_use = !path.used.is_empty() || self.stops_early && path.is_ordered();
            if is_of_use && !candidates.iter().any(|&other| paths[other].supersedes(path)) {
                candidates.retain(|&other| !path.supersedes(&paths[other]));
                candidates.push(number);
            }
        }
        candidates.sort_by(|&left, &right| paths[left].rows.total_cmp(&paths[right].rows));
        self.candidates = if candidates.is_empty() { vec![0] } else { candidates };
    }

    /// About how many rows are read each time the way is opened.
    pub fn rows(&self) -> f64 {
        self.paths.iter().map(|path| path.rows).fold(f64::INFINITY, f64::min)
    }

    /// Whether nothing narrows it.
    pub fn is_full_scan(&self) -> bool {
        self.paths.iter().all(|path| path.used.is_empty())
    }

    /// Whether it is a full scan that costs less than to start a report, as the table is now.
    pub fn is_small(&self) -> bool {
        self.is_small
    }

    /// The expressions that are evaluated when the way is opened.
    pub fn values(&self) -> impl Iterator<Item = &Expr> {
        self.paths.iter().flat_map(Path::values)
    }

    /// Says which columns the statement names. The others may then be read as NULL.
    pub fn use_columns(&mut self, is_used: impl Fn(usize) -> bool) {
        let used = self.table.column_numbers().enumerate().filter(|(column, _)| is_used(*column));
        let places = self.places.insert(used.map(|(_, number)| number as usize - 1).collect());
        self.has_unused_columns = places.len() < self.table.columns.len();
    }

    /// Has the rows come in `order`, if that can be done without reading them all first. Returns the
    /// sort keys that are left, before which no two of the table's rows are tied. `stops_early` says
    /// that a LIMIT may end the loop.
    pub fn direct<'o>(&mut self, order: &'o [SortKey], stops_early: bool) -> Option<&'o [SortKey]> {
        let (own, others) = order.split_at(order.iter().take_while(|key| self.reads_only_own(&key.value)).count());
        if order.is_empty() || self.paths[self.candidates[0]].finds_one_row() {
            self.counts_on_one_row = !order.is_empty();
            return Some(others);
        }
        let by_key = key_direction(order, &self.table, self.first, self.access());
        let rest = by_key.map_or(others, |(_, rest)| rest);
        let promised = &order[..order.len() - rest.len()];
        let by_index = |path: &Path| path.search().filter(|_| stops_early)?.ordered(promised, &self.table);
        let by_index: Vec<_> = self.paths.iter().map(by_index).collect();
        let can_promise = rest.is_empty() || self.has_whole_key(own);
        if by_key.is_none() && !(can_promise && by_index.iter().any(Option::is_some)) {
            return None;
        }
        for (path, ordered) in self.paths.iter_mut().zip(by_index) {
            path.sequence = ordered.map_or(Sequence::Sorted, Sequence::ByIndex);
            if let [Leg::Key(access)] = &mut path.legs[..]
                && let Some((descending, _)) = key_direction(promised, &self.table, self.first, access)
            {
                (access.descending, path.sequence) = (descending, Sequence::ByKey);
            }
        }
        (self.order, self.stops_early) = (promised.to_vec(), stops_early);
        self.find_candidates();
        Some(rest)
    }

    /// Has the row whose `key` beats all others come first, if that can be done. Rows in which the
    /// key is NULL come last, or not at all.
    pub fn direct_to_extreme(&mut self, key: &Expr, beats: Comparison) -> bool {
        let order = [SortKey { value: key.clone(), descending: beats == Comparison::Greater, nulls_first: false }];
        self.direct(&order, true).is_some_and(<[SortKey]>::is_empty)
    }

    /// Says that the rows which meet `conditions` are only counted. Returns whether any path gains by that.
    pub fn prepare_to_count(&mut self, conditions: &[Condition]) -> bool {
        for path in &mut self.paths {
            path.is_countable = matches!(path.sequence, Sequence::Any)
                && path.search().is_some_and(|search| {
                    conditions
                        .iter()
                        .all(|it| it.needs.subqueries.is_empty() && search.is_alike_for_all(&it.expr, &self.table))
                });
        }
        self.paths.iter().any(|path| path.is_countable)
    }

    fn reads_only_own(&self, value: &Expr) -> bool {
        let (slots, mut is_own) = (self.first..self.first + self.table.columns.len(), true);
        each_column(value, |slot| is_own &= slots.contains(&slot));
        is_own
    }

    fn has_whole_key(&self, order: &[SortKey]) -> bool {
        let has =
            |column| order.iter().any(|key| matches!(key.value, Expr::Column(slot) if slot == self.first + column));
        !self.table.primary_key.is_empty() && self.table.primary_key.iter().all(has)
    }

    pub(super) fn access(&self) -> &Access {
        let Leg::Key(access) = &self.paths[0].legs[0] else { unreachable!("the first path goes by the key") };
        access
    }

    /// The keys to read, if the way can go by the primary key alone, and so can be streamed.
    pub fn key_access(&self) -> Option<Access> {
        let by_key = &self.paths[0];
        let is_in_order = !matches!(by_key.sequence, Sequence::Sorted) && !self.counts_on_one_row;
        (is_in_order && !(by_key.used.is_empty() && self.has_other_paths())).then(|| self.access().clone())
    }

    /// Whether some execution may do better than to go by the primary key alone.
    pub fn has_other_paths(&self) -> bool {
        self.candidates != [0]
    }

    /// The way's line in EXPLAIN.
    pub fn describe(&self, alias: Option<&str>) -> String {
        let mut on = format!(" on {}", quote_name(&self.table.names().table));
        if let Some(alias) = alias {
            on += &format!(" {}", quote_name(alias));
        }
        let paths =
            self.candidates.iter().map(|&path| self.paths[path].describe(&self.table, &std::mem::take(&mut on)));
        Vec::from_iter(paths).join("; or ")
    }
}
