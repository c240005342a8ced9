//! The plan for reading a table with its partitions, or with the tables that inherit from it.
//!
//! The plan holds only the conditions and the order. What to do with one table of the hierarchy, a
//! [`Member`], is worked out when a run first comes to it. So neither planning nor running does
//! anything for a partition that is pruned, and a plan outlasts the coming and going of partitions.
//!
//! A partition may have its columns in another order than its parent, and other indexes. Each
//! therefore gets a [`Way`] of its own, chosen as though its columns had slots after all others.

use std::ops::Range;
use std::sync::{Arc, Weak};

use freshet_types::{SqlResult, Table, TableId};
use freshet_value::compare::Comparison;
use parking_lot::Mutex;
use quick_cache::unsync::Cache;

use super::way::{Planning, Target, Way};
use crate::hierarchy::{column_places, keyed_by_partition};
use crate::plan::access::Access;
use crate::plan::order::SortKey;
use crate::plan::refuse;
use crate::plan::walk::{each_part, substitute};
use crate::scalar::Expr;

/// How many members one loop keeps from run to run.
pub const MEMBERS_KEPT_MAX: usize = 128;

/// How one loop reads a hierarchy.
pub struct Partitions {
    /// The parent's outline.
    pub parent: Arc<Table>,
    /// The way into one partition, which stands for all in planning and in EXPLAIN.
    pub sample: Way,
    sample_places: Vec<usize>,
    search: Search,
    /// The order in which the rows must come. It is by the parent's own columns alone.
    pub order: Vec<SortKey>,
    /// If only the row is wanted whose one sort key beats all others.
    extreme: Option<Comparison>,
    /// For each of the parent's columns, whether the statement names it.
    is_used: Vec<bool>,
    members: Mutex<Cache<TableId, Arc<Member>>>,
}

/// The rows that are wanted, in terms of the parent's slots.
struct Search {
    slots: Range<usize>,
    conditions: Vec<Expr>,
    /// The columns and subqueries in `conditions` that are at hand before the loop begins.
    known: Vec<Expr>,
    /// The first number that is no slot of the statement.
    spare_slot: usize,
}

/// What is done with one table of a hierarchy.
pub struct Member {
    /// What it was worked out from. A parent's definition is large, and is not kept alive for this.
    definition: Weak<Table>,
    /// Finds the values of the partition key that the conditions leave, if partitions can be pruned.
    pub pruning: Option<Access>,
    /// Whether the wanted order is that of the partition key, and if so whether backwards.
    pub is_backward: Option<bool>,
    /// `None` for a table that is known to be partitioned, and so has no rows of its own.
    pub own_rows: Option<OwnRows>,
}

impl Member {
    /// Whether the values in any slots decide which of its children or rows are read.
    pub fn reads_slots(&self) -> bool {
        self.pruning.iter().flat_map(Access::values).any(|value| !reads_only(value, |_| false))
            || self.own_rows.as_ref().is_some_and(|own| !own.way.outer_slots.is_empty())
    }
}

/// How the rows that a member stores itself are read.
pub struct OwnRows {
    pub way: Way,
    /// For each of its columns, up to the last that is used, the slot to fill.
    pub slots: Vec<Option<usize>>,
    /// Whether `way` gives the wanted order.
    pub is_in_order: bool,
}

impl Partitions {
    /// `target` has the parent's outline, and `sample` is one of its descendants.
    pub fn new(target: &Target<'_>, sample: &Arc<Table>, spare_slot: usize) -> SqlResult<Partitions> {
        let (parent, mut known) = (target.table.clone(), Vec::new());
        for condition in target.conditions {
            each_part(condition, &mut |part| {
                known.extend((matches!(part, Expr::Column(_)) && (target.is_known)(part)).then(|| part.clone()));
            });
        }
        let conditions = target.conditions.iter().map(|&condition| condition.clone()).collect();
        let search = Search { slots: target.first..target.first + parent.columns.len(), conditions, known, spare_slot };
        let sample_places = column_places(&parent, sample)?;
        Ok(Partitions {
            sample: search.in_member(sample, &sample_places, target.planning, Way::choose),
            sample_places,
            search,
            order: Vec::new(),
            extreme: None,
            is_used: vec![true; parent.columns.len()],
            members: Mutex::new(Cache::new(MEMBERS_KEPT_MAX)),
            parent,
        })
    }

    /// The expressions that may be evaluated when a member is opened.
    pub fn values(&self) -> impl Iterator<Item = &Expr> {
        self.search.known.iter()
    }

    /// Says which of the parent's columns the statement names.
    pub fn use_columns(&mut self, is_used: impl Fn(usize) -> bool) {
        self.is_used = (0..self.parent.columns.len()).map(is_used).collect();
    }

    /// Has the rows come in `order`, if the sample can give that without being read whole.
    pub fn direct(&mut self, order: &[SortKey]) -> bool {
        let can = order.iter().all(|key| reads_only(&key.value, |slot| self.search.slots.contains(&slot)))
            && self.sample.direct(&self.search.order_in(order, &self.sample_places), true).is_some();
        if can {
            self.order = order.to_vec();
        }
        can
    }

    /// See [`Way::direct_to_extreme`].
    pub fn direct_to_extreme(&mut self, key: &Expr, beats: Comparison) -> bool {
        let can = reads_only(key, |slot| self.search.slots.contains(&slot))
            && self.sample.direct_to_extreme(&self.search.renumbered(key, &self.sample_places), beats);
        if can {
            (self.order, self.extreme) = (vec![SortKey::best_first(key.clone(), beats)], Some(beats));
        }
        can
    }

    /// What to do with `table`, which is the parent or one of its descendants.
    pub fn member(&self, table: &Arc<Table>, planning: Planning<'_>) -> SqlResult<Arc<Member>> {
        let kept = self.members.lock().get(&table.id).cloned();
        if let Some(member) = kept.filter(|member| member.definition.as_ptr() == Arc::as_ptr(table)) {
            return Ok(member);
        }
        let places = column_places(&self.parent, table)?;
        let order = self.search.order_in(&self.order, &places);
        let keyed = keyed_by_partition(table, &planning.context.locale).map(Arc::new);
        let prune = |it: &Target<'_>| Access::choose(it.table, it.first, it.conditions, it.is_known);
        let member = Arc::new(Member {
            definition: Arc::downgrade(table),
            pruning: keyed.as_ref().map(|keyed| self.search.in_member(keyed, &places, planning, prune)),
            is_backward: keyed.and_then(|keyed| direction_of_key(&order, &keyed, self.search.spare_slot)),
            own_rows: table
                .partitioning
                .is_none()
                .then(|| self.own_rows(table, &places, &order, planning))
                .transpose()?,
        });
        self.members.lock().insert(table.id, member.clone());
        Ok(member)
    }

    fn own_rows(
        &self,
        table: &Arc<Table>,
        places: &[usize],
        order: &[SortKey],
        planning: Planning<'_>,
    ) -> SqlResult<OwnRows> {
        let mut slots = Vec::new();
        for (slot, &place) in
            self.search.slots.clone().zip(places).filter(|(slot, _)| self.is_used[slot - self.search.slots.start])
        {
            let column = &table.columns[place];
            refuse(&[(column.computed.is_some() || column.unreadable_type.is_some(), "a column that is not stored")])?;
            slots.resize(slots.len().max(place + 1), None);
            slots[place] = Some(slot);
        }
        let mut way = self.search.in_member(table, places, planning, Way::choose);
        way.use_columns(|column| slots.get(column).is_some_and(Option::is_some));
        let is_in_order = match (order, self.extreme) {
            ([], _) => true,
            ([key], Some(beats)) => way.direct_to_extreme(&key.value, beats),
            _ => way.direct(order, true).is_some(),
        };
        Ok(OwnRows { way, slots, is_in_order })
    }
}

impl Search {
    /// Shows `choose` the search in terms of `table`, which has the parent's columns at `places`.
    fn in_member<T>(
        &self,
        table: &Arc<Table>,
        places: &[usize],
        planning: Planning<'_>,
        choose: impl FnOnce(&Target<'_>) -> T,
    ) -> T {
        let conditions: Vec<_> = self.conditions.iter().map(|condition| self.renumbered(condition, places)).collect();
        let is_at_hand = |slot| self.known.iter().any(|known| matches!(known, Expr::Column(it) if *it == slot));
        let (conditions, is_known) = (&Vec::from_iter(&conditions), &|value: &Expr| reads_only(value, is_at_hand));
        choose(&Target { table, first: self.spare_slot, conditions, is_known, planning })
    }

    fn order_in(&self, order: &[SortKey], places: &[usize]) -> Vec<SortKey> {
        let mut order = order.to_vec();
        order.iter_mut().for_each(|key| key.value = self.renumbered(&key.value, places));
        order
    }

    fn renumbered(&self, expr: &Expr, places: &[usize]) -> Expr {
        let mut expr = expr.clone();
        substitute(&mut expr, &mut |slot| {
            self.slots.contains(&slot).then(|| Expr::Column(self.spare_slot + places[slot - self.slots.start]))
        });
        expr
    }
}

fn reads_only(expr: &Expr, is_allowed: impl Fn(usize) -> bool) -> bool {
    let mut does = true;
    each_part(expr, &mut |part| does &= !matches!(part, Expr::Column(slot) if !is_allowed(*slot)));
    does
}

/// Whether `order` is that of the key of `keyed` backwards, or forwards, for as far as both go.
fn direction_of_key(order: &[SortKey], keyed: &Table, first: usize) -> Option<bool> {
    let is_backward = order.first()?.is_descending();
    let agrees = |(key, column): (&SortKey, &usize)| {
        key.is_descending() == is_backward && matches!(key.value, Expr::Column(slot) if slot == first + column)
    };
    order.iter().zip(&keyed.primary_key).all(agrees).then_some(is_backward)
}
