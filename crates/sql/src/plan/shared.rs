//! The plans that all sessions of a node share, by their statements' wording.
//!
//! Sharing spares a client that prepares nothing, or prepares every time, both parsing and planning. It serves the
//! others too: one plan that every thread reads stays in the processors' caches, where hundreds of copies would not.
//!
//! Only a plan that rests on nothing but its table's definition and its locale is kept. Whoever takes one checks both, and
//! replaces the plan if either differs, so DDL, search paths and time zones need not know of this.

use std::sync::Arc;

use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use super::Plan;
use crate::syntax::Wording;

/// See [`weight`].
const WEIGHT_MAX: usize = 2 << 10;
/// With more, all are forgotten, and those in use are planned again.
const ALL_WEIGHT_MAX: usize = 32 << 10;

#[derive(Default)]
pub struct Plans(RwLock<Kept>);

#[derive(Default)]
struct Kept {
    plans: FxHashMap<Wording, Arc<Plan>>,
    weight: usize,
}

impl Plans {
    /// It may be for another definition of its table.
    pub fn get(&self, wording: &Wording) -> Option<Arc<Plan>> {
        self.0.read().plans.get(wording).cloned()
    }

    pub(super) fn keep(&self, wording: &Wording, plan: Plan) -> Arc<Plan> {
        let (weight, plan) = (weight(wording, &plan), Arc::new(plan));
        if plan.first.is_self_contained() && weight <= WEIGHT_MAX {
            let kept = &mut *self.0.write();
            if kept.weight + weight > ALL_WEIGHT_MAX {
                *kept = Kept::default();
            }
            if kept.plans.insert(wording.clone(), plan.clone()).is_none() {
                kept.weight += weight;
            }
        }
        plan
    }
}

/// A plan's size, in about hundreds of bytes. Each row of VALUES, and each `*`, stands for all of the table's columns.
fn weight(Wording { text, declared }: &Wording, plan: &Plan) -> usize {
    let columns = plan.first.table.as_ref().map_or(0, |table| table.columns.len());
    text.len() + declared.len() + columns * (1 + text.matches(['(', '*']).count())
}
