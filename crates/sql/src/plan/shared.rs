//! The plans that all sessions of a node share.
//!
//! Sharing spares a client that prepares nothing, or prepares every time, both parsing and planning. It serves the
//! others too: one plan that every thread reads stays in the processors' caches, where hundreds of copies would not.
//!
//! Whoever takes a plan checks all that it rests on: the locale, and [each table](super::reads) with the rights to
//! it. So the key only has to keep apart the sessions that would replace each other's plans for ever, such as those
//! of two tenants with a schema or a role each. The plans that are used least make room for new ones.

use std::any::Any;
use std::hash::BuildHasher;
use std::sync::Arc;

use freshet_context::routines::{ColumnTypes, Descriptor, SharedPrograms};
use freshet_context::{BodyPlan, Planner};
use freshet_types::{SqlResult, Type};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use rustc_hash::FxBuildHasher;
use sqlparser::ast;

use super::Plan;
use super::nested::NestedPlan;
use super::reads::Meaning;
use super::short::MEMBERS_KEPT_MAX;
use crate::indexes::Indexes;
use crate::memory::{Claim, Memory};
use crate::statement::Context;
use crate::syntax::{Wording, tokens_at_once, without_outer_comments};
use crate::system::{self, SystemTables};

/// See [`weight`].
const WEIGHT_MAX: u64 = 4 << 10;
/// Plans of so much weight in all are a part of the process's own memory. That is some two hundred of an ORM's queries.
const UNCOUNTED_WEIGHT_MAX: u64 = 64 << 10;
const WEIGHT_BYTES: usize = 100;
/// Further plans may take one part in so many of what the queries' budget has beyond [`SMALL_BUDGET_BYTES`].
const BUDGET_DIVISOR: usize = 16;
const SMALL_BUDGET_BYTES: usize = 256 << 20;
/// The cache makes a shard for each 32 of these, and each shard must have room for the heaviest plan.
const PLANS_EXPECTED: usize = 256;

/// A node's kept plans, and the indexes that they may use.
pub struct Plans {
    /// By the hash of a wording and of its session's settings.
    kept: Cache<u64, Arc<Kept>, ByWeight>,
    /// `None` on a node that keeps no indexes.
    pub(crate) indexes: Option<Arc<Indexes>>,
    programs: SharedPrograms,
    column_types: ColumnTypes,
}

/// A hash of the settings by which sessions' plans are kept apart.
#[derive(Clone, Copy, Hash)]
pub struct SessionKey(u64);

impl SessionKey {
    /// Where among the shared plans this session's are kept.
    pub fn of(context: &Context) -> SessionKey {
        let session = &context.session;
        SessionKey(FxBuildHasher.hash_one((
            &session.search_path,
            context.locale.zone.name(),
            session.user.current_role(),
        )))
    }
}

struct Kept {
    wording: Wording,
    plan: Arc<Plan>,
    weight: u64,
    _claim: Claim,
}

#[derive(Clone)]
struct ByWeight;

impl Weighter<u64, Arc<Kept>> for ByWeight {
    fn weight(&self, _: &u64, kept: &Arc<Kept>) -> u64 {
        kept.weight
    }
}

impl Plans {
    /// With no plan yet. `budget_bytes` is the memory that all queries and sessions share.
    pub fn new(indexes: Option<Arc<Indexes>>, budget_bytes: usize) -> Plans {
        let counted = budget_bytes.saturating_sub(SMALL_BUDGET_BYTES) / BUDGET_DIVISOR / WEIGHT_BYTES;
        Plans {
            kept: Cache::with_weighter(PLANS_EXPECTED, UNCOUNTED_WEIGHT_MAX + counted as u64, ByWeight),
            indexes,
            programs: SharedPrograms::default(),
            column_types: ColumnTypes::default(),
        }
    }

    /// Those of the node that a statement runs on.
    pub fn of(context: &Context) -> &Plans {
        (&*context.runtime.planner as &dyn Any).downcast_ref().expect("a node's planner is its plans")
    }

    /// A plan of this statement, which may be out of date, or beyond the session's rights.
    pub fn get(&self, wording: &Wording, session: SessionKey) -> Option<Arc<Plan>> {
        let kept = self.kept.get(&FxBuildHasher.hash_one((gist(wording), session)))?;
        (gist(&kept.wording) == gist(wording)).then(|| kept.plan.clone())
    }

    /// Shares `plan` with the sessions that have this key, if it can be shared and there is room.
    pub(super) fn keep(&self, wording: &Wording, plan: Plan, session: SessionKey, memory: &Memory) -> Arc<Plan> {
        let (weight, plan) = (weight(wording, &plan), Arc::new(plan));
        if !plan.first.is_shareable() || weight > WEIGHT_MAX {
            return plan;
        }
        let is_counted = self.kept.capacity().min(self.kept.weight() + weight) > UNCOUNTED_WEIGHT_MAX;
        let claim =
            if is_counted { memory.for_shared_plan(weight as usize * WEIGHT_BYTES) } else { Some(Claim::default()) };
        if let Some(_claim) = claim {
            let kept = Kept { wording: wording.clone(), plan: plan.clone(), weight, _claim };
            self.kept.insert(FxBuildHasher.hash_one((gist(wording), session)), Arc::new(kept));
        }
        plan
    }
}

impl Planner for Plans {
    fn plan(
        &self,
        query: &ast::Query,
        expression: Option<&ast::Expr>,
        parameters: &[Descriptor],
        context: &Context,
    ) -> SqlResult<Arc<dyn BodyPlan>> {
        Ok(Arc::new(NestedPlan::new(query, expression, parameters, context)?))
    }

    fn programs(&self) -> &SharedPrograms {
        &self.programs
    }

    fn column_types(&self) -> &ColumnTypes {
        &self.column_types
    }

    fn system_tables(&self) -> &'static SystemTables {
        &system::TABLES
    }
}

/// All of a wording that bears on its plan.
fn gist(Wording { text, declared }: &Wording) -> (&str, &[Option<Type>]) {
    (without_outer_comments(text), declared)
}

/// A plan's size, in about hundreds of bytes. Each row of VALUES, and each `*`, stands for all of a table's columns.
fn weight(Wording { text, declared }: &Wording, plan: &Plan) -> u64 {
    let columns = || plan.first.tables().map(|table| table.columns.len());
    let stars = text.matches('*').count() + plan.first.table.as_ref().map_or(0, |_| text.matches('(').count());
    let of_text = |text: &str| 2 * tokens_at_once(text) + text.len() / 16;
    let beneath = plan.first.reads().iter().map(|read| match &read.meaning {
        Meaning::Table(_) | Meaning::InSchema => 0,
        Meaning::Parent(_) => 4 * MEMBERS_KEPT_MAX,
        Meaning::View { query, .. } => of_text(&query.sql),
        Meaning::Routine(used) => of_text(&used.chosen.body),
    });
    (of_text(text) + beneath.sum::<usize>() + declared.len() + columns().sum::<usize>() * (1 + stars)) as u64
}
