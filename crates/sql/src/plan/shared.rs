//! The plans that all sessions of a node share.
//!
//! Sharing spares a client that prepares nothing, or prepares every time, both parsing and planning. It serves the
//! others too: one plan that every thread reads stays in the processors' caches, where hundreds of copies would not.
//!
//! Whoever takes a plan checks all that it rests on: the locale, and [each table](super::reads) with the rights to
//! it. So the key only has to keep apart the sessions that would replace each other's plans for ever, such as those
//! of two tenants with a schema each. The plans that are used least make room for new ones.

use std::hash::BuildHasher;
use std::sync::Arc;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use rustc_hash::FxBuildHasher;

use super::Plan;
use super::reads::Meaning;
use super::short::MEMBERS_KEPT_MAX;
use crate::indexes::Indexes;
use crate::namespace::SearchPath;
use crate::syntax::{Wording, tokens_at_once};

/// See [`weight`].
const WEIGHT_MAX: u64 = 4 << 10;
const ALL_WEIGHT_MAX: u64 = 64 << 10;
/// The cache makes a shard for each 32 of these, and each shard must have room for the heaviest plan.
const PLANS_EXPECTED: usize = 256;

/// A node's kept plans, and the indexes that they may use.
pub struct Plans {
    /// By the hash of a wording and of its session's settings.
    kept: Cache<u64, Arc<Kept>, ByWeight>,
    /// `None` on a node that keeps no indexes.
    pub(crate) indexes: Option<Arc<Indexes>>,
}

/// A hash of the settings by which sessions' plans are kept apart.
#[derive(Clone, Copy, Hash)]
pub struct SessionKey(u64);

impl SessionKey {
    pub fn new(search_path: &SearchPath, time_zone: &str) -> SessionKey {
        SessionKey(FxBuildHasher.hash_one((search_path, time_zone)))
    }
}

struct Kept {
    wording: Wording,
    plan: Arc<Plan>,
    weight: u64,
}

#[derive(Clone)]
struct ByWeight;

impl Weighter<u64, Arc<Kept>> for ByWeight {
    fn weight(&self, _: &u64, kept: &Arc<Kept>) -> u64 {
        kept.weight
    }
}

impl Plans {
    /// With no plan yet.
    pub fn new(indexes: Option<Arc<Indexes>>) -> Plans {
        Plans { kept: Cache::with_weighter(PLANS_EXPECTED, ALL_WEIGHT_MAX, ByWeight), indexes }
    }

    /// A plan of this statement, which may be out of date, or beyond the session's rights.
    pub fn get(&self, wording: &Wording, session: SessionKey) -> Option<Arc<Plan>> {
        let kept = self.kept.get(&FxBuildHasher.hash_one((wording, session)))?;
        (kept.wording == *wording).then(|| kept.plan.clone())
    }

    pub(super) fn keep(&self, wording: &Wording, plan: Plan, session: SessionKey) -> Arc<Plan> {
        let (weight, plan) = (weight(wording, &plan), Arc::new(plan));
        if plan.first.is_shareable() && weight <= WEIGHT_MAX {
            let kept = Kept { wording: wording.clone(), plan: plan.clone(), weight };
            self.kept.insert(FxBuildHasher.hash_one((wording, session)), Arc::new(kept));
        }
        plan
    }
}

/// A plan's size, in about hundreds of bytes. Each row of VALUES, and each `*`, stands for all of a table's columns.
fn weight(Wording { text, declared }: &Wording, plan: &Plan) -> u64 {
    let columns = || plan.first.tables().map(|table| table.columns.len());
    let stars = text.matches('*').count() + plan.first.table.as_ref().map_or(0, |_| text.matches('(').count());
    let of_text = |text: &str| 2 * tokens_at_once(text) + text.len() / 16;
    let beneath = plan.first.reads().iter().map(|read| match &read.meaning {
        Meaning::Table(_) => 0,
        Meaning::Parent(_) => 4 * MEMBERS_KEPT_MAX,
        Meaning::View { query, .. } => of_text(&query.sql),
    });
    (of_text(text) + beneath.sum::<usize>() + declared.len() + columns().sum::<usize>() * (1 + stars)) as u64
}
