//! The plans that all sessions of a node share, by their statements' wording.
//!
//! Sharing spares a client that prepares nothing, or prepares every time, both parsing and planning. It serves the
//! others too: one plan that every thread reads stays in the processors' caches, where hundreds of copies would not.
//!
//! Only a plan that rests on nothing but its table's definition is kept. Whoever takes one checks that definition, and
//! replaces the plan if it differs, so DDL and search paths need not know of this.

use std::sync::Arc;

use freshet_types::database::Transaction;
use freshet_types::{SqlResult, Table};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use sqlparser::ast::Statement;

use super::bound::Bound;
use super::execution::Execution;
use super::target::Subject;
use super::{Plan, Tag};
use crate::statement::{Context, RowSink};
use crate::syntax::{self, Command, Template, Wording};

/// A longer statement is seldom sent twice.
const TEMPLATE_BYTES_MAX: usize = 512;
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

    /// `None` if the statement has no template, or that cannot be parsed.
    pub fn recognize<'t>(&self, text: &'t str) -> Option<Templated<'t>> {
        let template = (text.len() <= TEMPLATE_BYTES_MAX).then(|| Template::of(text))??;
        let known = match self.get(&template.wording) {
            Some(plan) => Known::Plan(plan),
            None => Known::Tree(tree(&template.wording.text).ok()?),
        };
        Some(Templated { text, template, known })
    }
}

/// A plan's size, in about hundreds of bytes. Each row of VALUES, and each `*`, stands for all of the table's columns.
fn weight(Wording { text, declared }: &Wording, plan: &Plan) -> usize {
    let columns = plan.first.table.as_ref().map_or(0, |table| table.columns.len());
    text.len() + declared.len() + columns * (1 + text.matches(['(', '*']).count())
}

/// A statement that was not prepared, and is to be run as if it had been.
pub struct Templated<'t> {
    text: &'t str,
    template: Template,
    known: Known,
}

enum Known {
    Plan(Arc<Plan>),
    Tree(Arc<Statement>),
}

impl Templated<'_> {
    /// Does what [`run`](super::run) would with the text, and leaves to that whatever the template cannot do.
    pub async fn run(self, txn: &mut dyn Transaction, context: &Context, sink: &mut dyn RowSink) -> SqlResult<Tag> {
        let Templated { text, template, known } = self;
        let mut execution = Execution::new(txn, context);
        let plan = match known {
            Known::Plan(plan) => match plan.subject.open(&mut execution).await? {
                table if plan.first.is_current(&table) => Some(plan),
                table => plan_template(&template.wording, plan.statement.clone(), table, context),
            },
            Known::Tree(tree) => {
                let table = Subject::of(&tree)?.open(&mut execution).await?;
                plan_template(&template.wording, tree, table, context)
            }
        };
        if let Some(plan) = plan
            && let Some(parameters) = template.into_parameters(&plan.signature.parameters)
        {
            plan.signature.columns.iter().for_each(|columns| sink.describe(columns));
            let mut execution = execution.with_parameters(&plan.signature.parameters, &parameters);
            return plan.first.execute(&plan.statement, &mut execution, sink).await;
        }
        drop(execution);
        Box::pin(super::run(&*tree(text)?, txn, context, sink)).await
    }
}

fn plan_template(
    wording: &Wording,
    statement: Arc<Statement>,
    table: Option<Arc<Table>>,
    context: &Context,
) -> Option<Arc<Plan>> {
    let bound = Bound::self_contained(&statement, table, &wording.declared)?;
    let signature = bound.signature().ok()?;
    Some(context.plans.keep(wording, Plan::new(statement, signature, bound).ok()?))
}

fn tree(text: &str) -> SqlResult<Arc<Statement>> {
    match syntax::parse(text)? {
        Command::Data(statement) => Ok(statement),
        _ => unreachable!("a template begins with a verb on data"),
    }
}
