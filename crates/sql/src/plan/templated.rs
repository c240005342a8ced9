//! Runs a statement that came with literals on the [shared](super::shared) plan of its template.

use std::sync::Arc;

use freshet_types::database::{Transaction, View};
use freshet_types::{SqlError, SqlResult, Table, Type, Value};
use freshet_value::typing::element_type;
use sqlparser::ast::Statement;

use super::bound::Bound;
use super::execution::Execution;
use super::target::Subject;
use super::{Plan, Tag};
use crate::plan::{Plans, SessionKey};
use crate::statement::{Context, RowSink};
use crate::syntax::{self, Command, Template, Wording};
use crate::table_wait::TableWait;

/// A longer write is seldom sent twice.
const TEMPLATE_BYTES_MAX: usize = 512;
/// A query that an ORM wrote names every column in full, and is sent again and again.
const QUERY_TEMPLATE_BYTES_MAX: usize = 8192;

/// A statement that was not prepared, and is to be run as if it had been.
pub struct Templated<'t> {
    text: &'t str,
    template: Template,
    known: Known,
}

/// What stands for a prepared statement that has literals and no parameters.
pub struct PreparedTemplate {
    pub wording: Wording,
    pub plan: Arc<Plan>,
    pub literals: Vec<Value>,
    /// The view that the plan fits, if one was taken.
    pub view: Option<Arc<dyn View>>,
}

enum Known {
    Plan(Arc<Plan>),
    Tree(Arc<Statement>),
}

impl<'t> Templated<'t> {
    /// `None` if the statement has no template, or that cannot be parsed.
    pub fn recognize(text: &'t str, context: &Context) -> Option<Templated<'t>> {
        let bytes_max = if Template::is_query(text) { QUERY_TEMPLATE_BYTES_MAX } else { TEMPLATE_BYTES_MAX };
        let template = (text.len() <= bytes_max).then(|| Template::of(text))??;
        let known = match Plans::of(context).get(&template.wording, SessionKey::of(context)) {
            Some(plan) => Known::Plan(plan),
            None => Known::Tree(tree(&template.wording.text).ok()?),
        };
        Some(Templated { text, template, known })
    }

    /// The text with its literals lifted out.
    pub fn template_text(&self) -> &str {
        &self.template.wording.text
    }

    /// Whether it has a syntax tree of its own, as it does until its template has a shared plan.
    pub fn holds_tree(&self) -> bool {
        matches!(self.known, Known::Tree(_))
    }

    /// The template's wording and plan, and the literals as its parameters. `None` if the template cannot stand for the text.
    pub async fn prepare(self, txn: &mut dyn Transaction, context: &Context) -> SqlResult<Option<PreparedTemplate>> {
        let Templated { template, known, .. } = self;
        let statement = match &known {
            Known::Plan(plan) => &plan.statement,
            Known::Tree(tree) => tree,
        };
        // Planning it would lock its table.
        if !syntax::only_reads(statement) {
            return Ok(None);
        }
        let mut execution = Execution::new(txn, context);
        let renewed = execution.context_of_view().await?;
        let mut execution = execution.with_context(renewed.as_deref().unwrap_or(context));
        let Ok(Some(plan)) = known.plan(&template.wording, &mut execution).await else { return Ok(None) };
        // A literal's label must keep its meaning for as long as its statement is prepared.
        if plan.signature.parameters.iter().any(|&ty| matches!(element_type(ty).unwrap_or(ty), Type::Enum(_))) {
            return Ok(None);
        }
        let wording = template.wording.clone();
        let literals = template.into_parameters(&plan.signature.parameters, &context.locale);
        Ok(literals.map(|literals| PreparedTemplate { wording, plan, literals, view: execution.into_view() }))
    }

    /// Does what [`run`](super::run) would with the text, and leaves to that whatever the template cannot do.
    pub async fn run(self, txn: &mut dyn Transaction, context: &Context, sink: &mut dyn RowSink) -> SqlResult<Tag> {
        let Templated { text, template, known } = self;
        let mut execution = Execution::new(txn, context);
        let renewed = execution.context_of_view().await?;
        let context = renewed.as_deref().unwrap_or(context);
        let mut execution = execution.with_context(context);
        let plan = match known.plan(&template.wording, &mut execution).await {
            Err(error) if TableWait::may_help(&error) => None,
            plan => plan?,
        };
        if let Some(plan) = plan
            && let Some(parameters) = template.into_parameters(&plan.signature.parameters, &context.locale)
        {
            plan.first.announce(sink);
            let mut execution = execution.with_parameters(&plan.signature.parameters, &parameters);
            match plan.first.execute(&plan.statement, &mut execution, sink).await {
                Err(error) if plan.first.reads_descendants() && TableWait::may_help(&error) => {}
                outcome => return outcome,
            }
        } else {
            drop(execution);
        }
        Box::pin(super::run(&*tree(text)?, txn, context, sink)).await
    }
}

impl Known {
    async fn plan(self, wording: &Wording, execution: &mut Execution<'_>) -> SqlResult<Option<Arc<Plan>>> {
        Ok(match self {
            Known::Plan(plan) => match plan.subject.open(execution).await? {
                table if plan.first.is_current(&table, execution) => Some(plan),
                table => plan_template(wording, plan.statement.clone(), table, execution),
            },
            Known::Tree(tree) => {
                let table = Subject::of(&tree)?.open(execution).await?;
                plan_template(wording, tree, table, execution)
            }
        })
    }
}

fn plan_template(
    wording: &Wording,
    statement: Arc<Statement>,
    table: Option<Arc<Table>>,
    execution: &Execution<'_>,
) -> Option<Arc<Plan>> {
    let (labels, context) = (Arc::default(), execution.context);
    let bound =
        Bound::shareable(&statement, table, &wording.declared, &context.with_labels(&labels), execution.taken_view())?;
    let signature = bound.signature().ok()?;
    Some(Plans::of(context).keep(
        wording,
        Plan::new(statement, signature, bound, labels).ok()?,
        SessionKey::of(context),
        &context.runtime.memory,
    ))
}

fn tree(text: &str) -> SqlResult<Arc<Statement>> {
    match syntax::parse(text)? {
        Command::Data(statement) => Ok(statement),
        _ => Err(SqlError::unsupported("this template")),
    }
}
