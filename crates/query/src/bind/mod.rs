//! From the parser's tree to a logical plan, by PostgreSQL's rules for names, types and errors.
//!
//! A statement is bound afresh each time that it runs, with its parameters as constants, so that they
//! can narrow a key range.

mod aggregate;
mod arguments;
mod collations;
mod collected;
mod denied_outputs;
mod domain;
mod drawn;
mod early_conditions;
mod effects;
mod excluded;
mod expr;
mod failures;
mod from;
mod generated;
mod group;
mod growth;
mod guards;
mod join;
mod kept;
mod keys;
mod lateral_guards;
mod limits;
mod lower;
mod order;
mod places;
mod policies;
mod postpone;
mod query;
mod recursion;
mod relation;
mod routines;
mod rows;
mod scope;
mod select;
mod set;
mod set_functions;
mod shared;
mod spelling;
mod subquery;
mod system;
mod unnest;
mod views;
mod volatile;
mod window;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder};
use freshet_sql::error::no_parameter;
use freshet_sql::plan::Explain;
use freshet_sql::routines::{Descriptor, Member};
use freshet_sql::scalar;
use freshet_sql::statement::{Context, OutputColumn, Signature};
use freshet_types::database::View;
use freshet_types::{SqlError, SqlResult, SqlState, Type, Value, ViewQuery};
use sqlparser::ast;

use self::denied_outputs::DeniedOutputs;
use self::early_conditions::Partitioning;
use self::effects::CallCounts;
pub use self::failures::{carry_failures, may_fail_late};
use self::guards::Copying;
pub use self::guards::{any_can_fail, can_fail, columns_of};
use self::kept::Kept;
use self::limits::Conditions;
use self::query::CommonTable;
use self::relation::build;
use self::scope::Scope;
pub use self::shared::ROWS_MAX;
pub use self::window::row_number;
use super::error::Explained;
use crate::functions::per_row::Runner;

pub struct Report {
    pub plan: LogicalPlan,
    pub columns: Vec<Member>,
    /// Whether it computes values that its user may not see, which no error may then quote.
    pub reads_hidden: bool,
    pub explain: Option<Explain>,
    /// Whether a [third plan](crate::third_plan) would differ, and may be run after this one.
    pub has_third_plan: bool,
}

impl Report {
    /// The columns as a client is told them.
    pub fn output_columns(&self) -> Vec<OutputColumn> {
        self.columns.iter().map(|it| OutputColumn { name: it.name.clone(), ty: it.of.ty }).collect()
    }
}

struct Binder<'a> {
    view: Arc<dyn View>,
    context: &'a Context,
    /// Empty while a statement is only being described.
    parameters: &'a [(Type, Value)],
    /// As declared, or as far as they have been inferred.
    parameter_types: Vec<Option<Type>>,
    scopes: Vec<Scope>,
    common_tables: Vec<CommonTable>,
    /// Those whose queries are being bound, innermost last.
    views: Vec<Arc<ViewQuery>>,
    /// Those of the innermost view.
    denied_outputs: DeniedOutputs,
    /// The last number given to a column.
    ids: usize,
    /// Tables, subqueries and windows in the plan, counting each use of a WITH query.
    relations: usize,
    conditions: Conditions,
    /// How much encloses what is being bound, in this query and those around it.
    depth: usize,
    /// How many of the tables so far the user may read only through a view.
    unlisted_tables: usize,
    /// The [excluded] columns of the tables so far, once for each time that its table is named.
    excluded_columns: Vec<String>,
    /// How many stars so far may stand for fewer columns than on the source.
    partial_stars: usize,
    /// The source's own text has read a table whose every column is excluded.
    has_read_columnless_table: bool,
    /// The address of the last EXISTS's select list in its syntax tree, if nothing reads that list.
    unread_outputs: Option<usize>,
    /// Whether the query that is being bound stands in FROM or WITH, so that its outputs may go unread.
    is_table: bool,
    calls: CallCounts,
    /// Whether the SELECT that was finished last has an aggregate, a window or a set-returning function.
    outputs_make_rows: bool,
    /// Whether a row of NULLs may stand for no row.
    has_outer_join: bool,
    /// Whether some table is read under row security.
    has_policy: bool,
    /// Whether a view or a function uses a table or a function that the user could not use directly.
    uses_others_rights: Cell<bool>,
    /// Given for a [third plan](crate::third_plan), whose subqueries it runs.
    runner: Option<Runner>,
    /// Whether a third plan would run some subquery for each row, or have one guard a condition.
    has_third_plan: bool,
    copying: Copying,
    /// Whether the query has been found too large without that.
    keeps_rows: bool,
    /// Whether some column of USING is that of its left side only if the two sides look alike.
    has_doubtful_using: bool,
    /// Whether the left side's column is then held to that too, so that the two names mean one column.
    equates_using: bool,
    /// Whether subqueries that are written alike in one scope are bound alike, so that one can be found as a key of GROUP BY.
    equates_subqueries: bool,
    has_subquery: bool,
    /// The names of the tables and subqueries in FROM that have no columns, and so are in no scope.
    empty_tables: Vec<String>,
    partitionings: Vec<Partitioning>,
    kept: Kept,
    /// The name of each scalar subquery's column, by the address of the subquery in its syntax tree.
    subquery_names: BTreeMap<usize, String>,
}

/// A parameter that nothing gives a type is text. The caller may know of others, so none is an error.
pub fn describe(
    statement: &ast::Statement,
    declared: &[Option<Type>],
    view: Arc<dyn View>,
    context: &Context,
) -> SqlResult<Signature> {
    let context = &context.with_catalog(view.clone());
    let mut binder = Binder::new(view, context, &[], declared.to_vec());
    let columns = Some(binder.statement(statement)?.output_columns());
    Ok(Signature { parameters: binder.parameter_types.iter().map(|ty| ty.unwrap_or(Type::Text)).collect(), columns })
}

/// The plan of a statement. With a `runner` it is the [third plan](crate::third_plan).
pub fn bind(
    statement: &ast::Statement,
    parameters: &[(Type, Value)],
    view: Arc<dyn View>,
    context: &Context,
    runner: Option<Runner>,
) -> SqlResult<Report> {
    let context = &context.with_catalog(view.clone());
    let mut binder = Binder::new(view, context, parameters, parameters.iter().map(|(ty, _)| Some(*ty)).collect());
    binder.runner = runner;
    let report = binder.statement(statement)?;
    match binder.parameter_types.len() {
        last if last > parameters.len() => Err(no_parameter(format_args!("${last}"))),
        _ => Ok(report),
    }
}

impl<'a> Binder<'a> {
    fn new(
        view: Arc<dyn View>,
        context: &'a Context,
        parameters: &'a [(Type, Value)],
        parameter_types: Vec<Option<Type>>,
    ) -> Binder<'a> {
        let (scopes, common_tables, ids, relations, conditions, depth, has_outer_join) = Default::default();
        Binder {
            view,
            context,
            parameters,
            parameter_types,
            scopes,
            common_tables,
            views: context.frame.origin.within().into_iter().cloned().collect(),
            denied_outputs: DeniedOutputs::default(),
            ids,
            relations,
            conditions,
            depth,
            unlisted_tables: 0,
            excluded_columns: Vec::new(),
            partial_stars: 0,
            has_read_columnless_table: false,
            unread_outputs: None,
            is_table: false,
            calls: CallCounts::default(),
            outputs_make_rows: false,
            has_outer_join,
            has_policy: false,
            uses_others_rights: Cell::new(false),
            runner: None,
            has_third_plan: false,
            copying: Copying::Allowed,
            keeps_rows: false,
            has_doubtful_using: false,
            equates_using: false,
            equates_subqueries: false,
            has_subquery: false,
            empty_tables: Vec::new(),
            partitionings: Vec::new(),
            kept: Kept::new(),
            subquery_names: BTreeMap::new(),
        }
    }

    fn statement(&mut self, statement: &ast::Statement) -> SqlResult<Report> {
        let interrupt = self.context.interrupt.clone();
        let declared = self.parameter_types.clone();
        let is_refusal = |state| [SqlState::STATEMENT_TOO_COMPLEX, SqlState::FEATURE_NOT_SUPPORTED].contains(&state);
        let tells_columns_apart =
            |state| [SqlState::GROUPING_ERROR, SqlState::INVALID_COLUMN_REFERENCE].contains(&state);
        crate::patience::while_wanted(
            move || interrupt.check(),
            || loop {
                let report = self.report(statement);
                let (mut equates_using, mut equates_subqueries) = (self.equates_using, self.equates_subqueries);
                let (copying, keeps_rows) = match &report {
                    Err(error) if self.has_doubtful_using && !equates_using && tells_columns_apart(error.state) => {
                        equates_using = true;
                        (Copying::Allowed, self.keeps_rows)
                    }
                    Err(error) if self.has_subquery && !equates_subqueries && tells_columns_apart(error.state) => {
                        equates_subqueries = true;
                        (Copying::Allowed, self.keeps_rows)
                    }
                    Err(error) if self.copying == Copying::Done && is_refusal(error.state) => {
                        (Copying::Forbidden, self.keeps_rows)
                    }
                    Err(_) if self.has_too_many_relations() && !self.keeps_rows => (Copying::Allowed, true),
                    _ => return report,
                };
                let fresh = Binder::new(self.view.clone(), self.context, self.parameters, declared.clone());
                *self = Binder {
                    copying,
                    keeps_rows,
                    equates_using,
                    equates_subqueries,
                    runner: self.runner.take(),
                    ..fresh
                };
            },
        )
    }

    fn report(&mut self, statement: &ast::Statement) -> SqlResult<Report> {
        let (query, explain) = Explain::of(statement)?;
        let relation = self.query(query)?;
        if self.context.frame.tries_first_row {
            effects::check_fails_in_turn(&relation.plan)?;
        }
        let reads_hidden = self.has_policy || self.uses_others_rights.get() || self.unlisted_tables > 0;
        if let Some(options) = explain {
            let plan = match reads_hidden {
                true => self.withheld_plan(options)?,
                false => build(self.finish(relation.plan)?, |plan| plan.explain(false, options.analyzes))?,
            };
            let columns =
                options.columns().into_iter().map(|it| Member { name: it.name, of: Descriptor::plain(it.ty) });
            return Ok(Report { plan, columns: columns.collect(), reads_hidden, explain, has_third_plan: false });
        }
        // A function's own queries keep their types.
        let relation = if self.context.frame.depth == 0 { self.with_oids_as_names(relation)? } else { relation };
        let columns = relation
            .attributes
            .into_iter()
            .map(|it| Member { of: Descriptor::of_value(it.ty, &it.collation, it.declared), name: it.name });
        let plan = self.finish(relation.plan)?;
        let has_third_plan = self.has_third_plan && !failures::has_effects(&plan);
        Ok(Report { plan, columns: columns.collect(), reads_hidden, explain, has_third_plan })
    }

    /// Binds the queries that stand in FROM or WITH, or else those that stand in an expression.
    fn as_tables<T>(&mut self, are_tables: bool, bind: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.is_table, are_tables);
        let bound = bind(self);
        self.is_table = outer;
        bound
    }

    /// DataFusion moves a filter that uses no column below an aggregate, even one that then makes a
    /// row out of nothing. It moves none past a limit.
    fn finish(&mut self, plan: LogicalPlan) -> SqlResult<LogicalPlan> {
        let plan = self.unnest(plan)?;
        let plan = self.with_arms_in_turn(plan)?;
        let kept = self.take_kept(&plan);
        let plan = shared::compute_once(plan, kept).and_then(growth::bound_growth).explained()?;
        limits::check_nesting(&plan)?;
        let fenced = self.hold_volatile_conditions(plan)?.transform_up_with_subqueries(|node| match &node {
            LogicalPlan::Aggregate(aggregate) if aggregate.group_expr.is_empty() => {
                LogicalPlanBuilder::from(node).limit(0, Some(1))?.build().map(Transformed::yes)
            }
            _ => Ok(Transformed::no(node)),
        });
        Ok(fenced.explained()?.data)
    }
}

fn identifier(ident: &ast::Ident) -> String {
    scalar::identifier(ident).into_owned()
}

fn refuse(condition: bool, what: impl Display) -> SqlResult<()> {
    if condition { Err(SqlError::unsupported(what)) } else { Ok(()) }
}
