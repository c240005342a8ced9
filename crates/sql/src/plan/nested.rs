//! The plan of a statement within one of the source's [functions](crate::routines). It is run from
//! inside an expression, and so never waits.

use std::sync::{Arc, OnceLock, Weak};

use freshet_context::BodyPlan;
use freshet_types::database::View;
use freshet_types::{SqlError, SqlResult, Type, TypeFacts, Value};
use freshet_value::compare::ValueSet;
use freshet_value::format::oid::named_kind;
use freshet_value::locale::{Derivation, LocaleStamp};
use sqlparser::ast;

use super::bind::{BoundQuery, bind};
use super::reads::{Meaning, TableRead};
use super::refuse;
use super::short::{Planning, ShortPlan};
use super::walk::each_part;
use crate::routines::{Caller, Calls, Descriptor, Frame, Member, is_same_everywhere};
use crate::scalar::{Binder, Denial, Expr, Scope, SetSource, alias_name, elements_of, output_name};
use crate::statement::{Context, OutputColumn};

/// What planning a statement, or running one that reads tables, counts for in a short statement's calls.
const QUERY_STEPS: isize = 16;

/// How a function's statement is run, for one session and one list of types.
pub struct NestedPlan {
    way: Way,
    /// A report's are worked out only when they are asked for.
    columns: OnceLock<SqlResult<Arc<[Member]>>>,
    sets: Vec<SetSource>,
    reads: Vec<TableRead>,
    parameters: Vec<Type>,
    parameter_facts: Option<Arc<[TypeFacts]>>,
    /// The types that the function names. A table's row changes with the table.
    named_types: Option<Arc<[Type]>>,
    collation: Derivation,
    locale: LocaleStamp,
    search_path: Vec<String>,
}

enum Way {
    /// `SELECT expression`.
    Expression(Expr),
    Short(Box<ShortPlan>),
    /// Why it must be a report may change at any commit, so that holds only for the statement with these calls.
    Report(Weak<Calls>),
}

impl NestedPlan {
    /// Plans `query`, which may be just one `expression`. If it is in error, running it will tell.
    pub fn new(
        query: &ast::Query,
        expression: Option<&ast::Expr>,
        parameters: &[Descriptor],
        context: &Context,
    ) -> SqlResult<NestedPlan> {
        // An index's entries must not depend on which plans are kept.
        context.frame.spend(if context.frame.is_for_index() { 0 } else { QUERY_STEPS })?;
        let mut plan = NestedPlan {
            way: Way::Report(context.frame.calls.as_ref().map(Arc::downgrade).unwrap_or_default()),
            columns: OnceLock::new(),
            sets: Vec::new(),
            reads: Vec::new(),
            parameters: parameters.iter().map(|it| it.ty).collect(),
            parameter_facts: context.frame.parameter_facts.clone(),
            named_types: context.frame.types.clone(),
            collation: context.frame.collation.clone(),
            locale: LocaleStamp::of(&context.locale),
            search_path: context.session.search_path.named().map(str::to_owned).collect(),
        };
        let (declared, context) = (Vec::from_iter(parameters.iter().map(|it| Some(it.ty))), &context.for_planning());
        let is_planned = expression.is_some_and(|expr| plan.as_expression(query, expr, &declared, context).is_ok());
        if let Some(view) = context.frame.view().filter(|_| !is_planned) {
            // The query engine has the last word on whatever fails here.
            let _ = plan.as_short(query, &declared, context, view);
        }
        plan.locale = LocaleStamp::of(&context.locale);
        Ok(plan)
    }

    fn as_expression(
        &mut self,
        query: &ast::Query,
        expr: &ast::Expr,
        declared: &[Option<Type>],
        context: &Context,
    ) -> SqlResult<()> {
        let mut binder = Binder::new(declared, &[], &context.locale);
        binder.caller = context.frame.view().map(|view| Caller { context, view, is_printed: false });
        binder.search_path = Some(&context.session.search_path);
        if context.frame.is_for_index() {
            binder.denial = Denial::Never;
        }
        binder.read_as(&context.frame.origin);
        let typed = binder.bind(expr)?;
        let (collation, domain, (value, ty)) = (typed.collation.clone(), typed.declared, binder.settle(typed)?);
        if context.frame.is_for_index() {
            let mut varies = false;
            for part in binder.sets.iter().flat_map(SetSource::members).chain([&value]) {
                each_part(part, &mut |it| {
                    varies |= !matches!(it, Expr::Parameter(_)) && !is_same_everywhere(it, &context.locale)
                });
            }
            refuse(&[(varies, "what depends on a session here")])?;
        }
        refuse(&[(named_kind(ty).is_some() || binder.parameters != declared, "this expression here")])?;
        let name = match query.body.as_select().map(|select| &select.projection[..]) {
            Some([ast::SelectItem::ExprWithAlias { alias, .. }]) => alias_name(alias)?,
            _ => output_name(expr),
        };
        self.reads = TableRead::take_from(&mut binder);
        (self.way, self.sets) = (Way::Expression(value), binder.sets);
        self.columns = Ok([Member { name, of: Descriptor::of_value(ty, &collation, domain) }].into()).into();
        Ok(())
    }

    fn as_short(
        &mut self,
        query: &ast::Query,
        declared: &[Option<Type>],
        context: &Context,
        view: &dyn View,
    ) -> SqlResult<()> {
        let BoundQuery { tree, columns, parameters, sets, reads } = bind(query, declared, context, view)?;
        refuse(&[(parameters != declared, "a parameter that has no value")])?;
        let plan = ShortPlan::new(tree, Planning { context, view })?.gathered()?;
        (self.way, self.sets, self.reads, self.columns) = (Way::Short(plan), sets, reads, Ok(columns.into()).into());
        Ok(())
    }
}

impl BodyPlan for NestedPlan {
    fn is_current(&self, parameters: &[Descriptor], context: &Context) -> bool {
        let holds = |read: &TableRead| context.frame.view().is_some_and(|view| read.holds(context, view));
        let is_of_statement =
            |calls: &Weak<Calls>| context.frame.calls.as_ref().map(Arc::as_ptr) == Some(calls.as_ptr());
        parameters.iter().map(|it| &it.ty).eq(&self.parameters)
            && self.parameter_facts == context.frame.parameter_facts
            && self.named_types == context.frame.types
            && self.collation == context.frame.collation
            && self.locale.fits(&context.locale)
            && context.session.search_path.named().eq(&self.search_path)
            && !matches!(&self.way, Way::Report(calls) if !is_of_statement(calls))
            && self.reads.iter().all(holds)
    }

    fn may_be_current(&self) -> bool {
        !matches!(&self.way, Way::Report(calls) if calls.strong_count() == 0)
    }

    fn is_expression(&self) -> bool {
        matches!(self.way, Way::Expression(_))
    }

    fn may_hide_rows(&self) -> bool {
        self.reads.iter().any(|read| read.policy.is_some() || matches!(read.meaning, Meaning::View { .. }))
    }

    fn columns(&self, statement: &ast::Statement, context: &Context) -> SqlResult<Arc<[Member]>> {
        let describe = || {
            let calls =
                context.frame.calls.as_ref().ok_or_else(|| SqlError::unsupported("this type in a function here"))?;
            let declared = Vec::from_iter(self.parameters.iter().copied().map(Some));
            let signature = context.runtime.query_engine.describe(statement, &declared, calls.view.clone(), context)?;
            let member = |OutputColumn { name, ty }| Member { name, of: Descriptor::plain(ty) };
            Ok(signature.columns.into_iter().flatten().map(member).collect())
        };
        self.columns.get_or_init(describe).clone()
    }

    fn run(&self, parameters: &[Value], context: &Context) -> SqlResult<Option<Vec<Vec<Value>>>> {
        let sets = sets(&self.sets, parameters, context)?;
        let scope = Scope { row: &[], parameters, sets: &sets, context };
        match (&self.way, &context.frame.calls) {
            (Way::Expression(expr), _) => {
                context.frame.spend(1).and_then(|()| Ok(Some(vec![vec![expr.value(&scope)?]])))
            }
            (Way::Short(plan), Some(calls)) => {
                if self.reads.iter().any(|read| read.table().is_some()) {
                    calls.mirror_reads.note_rows();
                }
                context.frame.spend(QUERY_STEPS).and_then(|()| plan.run(&calls.view, scope).map(Some))
            }
            _ => Ok(None),
        }
    }
}

/// Runs a client's short plan that calls the source's functions. Those must then be brief.
pub(super) fn run_with_calls(
    plan: &ShortPlan,
    sources: &[SetSource],
    view: &Arc<dyn View>,
    scope: Scope<'_>,
) -> SqlResult<Vec<Vec<Value>>> {
    let context =
        &Context { frame: Frame::brief(view.clone(), scope.context.interrupt.clone()), ..scope.context.clone() };
    plan.run(view, Scope { sets: &sets(sources, scope.parameters, context)?, context, ..scope })
}

/// Works out the IN lists of a statement.
fn sets(sources: &[SetSource], parameters: &[Value], context: &Context) -> SqlResult<Vec<ValueSet>> {
    let mut sets = Vec::with_capacity(sources.len());
    for source in sources {
        let scope = Scope { row: &[], parameters, sets: &sets, context };
        let members = match source {
            SetSource::List(members) => members.iter().map(|member| member.value(&scope)).collect(),
            SetSource::Elements(array, _) => elements_of(array, &scope),
            SetSource::Query(..) => Err(SqlError::unsupported("this subquery here")),
        };
        sets.push(ValueSet::new(members?));
    }
    Ok(sets)
}
