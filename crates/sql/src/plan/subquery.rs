//! The IN lists and subqueries of a statement. They are worked out first, on the statement's view, so
//! a subquery cannot refer to the row that is being written.

use std::ops::{ControlFlow, Deref};
use std::sync::Arc;

use freshet_types::row::Field;
use freshet_types::{SqlError, SqlResult, SqlState, Table, Type, Value};
use freshet_value::compare::ValueSet;
use sqlparser::ast::{self, Statement};

use super::execution::Execution;
use crate::error::too_many_rows;
use crate::memory::{Memory, Tally, footprint};
use crate::scalar::{Scope, SetSource, Subquery, SubqueryUse, elements_of, identifier};
use crate::statement::Context;
use crate::syntax::walk;

/// For all the sets of a statement: over a million integers.
const SETS_BYTES_MAX: usize = 64 << 20;

/// Finds the query's columns, and the types of the parameters that it is the first to use.
pub async fn describe(
    query: ast::Query,
    outer_columns: Vec<String>,
    outer: Option<&Table>,
    parameters: &mut Vec<Option<Type>>,
    execution: &mut Execution<'_>,
) -> SqlResult<Subquery> {
    let (used, may_be_correlated) = references(&query, outer);
    let statement = Arc::new(Statement::Query(Box::new(query)));
    parameters.resize(used.iter().fold(parameters.len(), |count, index| count.max(index + 1)), None);
    let mut declared: Vec<_> = parameters.iter().map(|ty| ty.or(Some(Type::Text))).collect();
    used.iter().for_each(|&index| declared[index] = parameters[index]);

    let (view, context) = (execution.view().await?, &Context { outer_columns, ..execution.context.clone() });
    let signature = context.runtime.query_engine.describe(&statement, &declared, view, context).map_err(|error| {
        let unresolved = error.state == SqlState::UNDEFINED_COLUMN || error.message.contains("FROM-clause entry");
        if unresolved && may_be_correlated {
            SqlError::unsupported("a subquery that refers to the row being written").with_detail(error.message)
        } else {
            error
        }
    })?;
    used.iter().for_each(|&index| parameters[index] = signature.parameters.get(index).copied());
    Ok(Subquery { statement, columns: signature.columns.unwrap_or_default() })
}

/// The parameters that a query uses, and whether it has a name in common with the outer table.
fn references(query: &ast::Query, outer: Option<&Table>) -> (Vec<usize>, bool) {
    let (mut parameters, mut shares_name) = (Vec::new(), false);
    let is_outer = |name: &ast::Ident| outer.is_some_and(|table| table.column_index(&identifier(name)).is_some());
    let ControlFlow::<std::convert::Infallible>::Continue(()) = walk::visit_expressions(query, |expr| {
        match expr {
            ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) => {
                let number = name.strip_prefix('$').and_then(|number| number.parse::<u16>().ok());
                parameters.extend(number.and_then(|number| usize::from(number).checked_sub(1)));
            }
            ast::Expr::Identifier(name) => shares_name |= is_outer(name),
            ast::Expr::CompoundIdentifier(parts) => shares_name |= parts.last().is_some_and(is_outer),
            _ => {}
        }
        ControlFlow::Continue(())
    });
    (parameters, shares_name)
}

#[derive(Default)]
pub struct Sets {
    sets: Vec<ValueSet>,
    _tally: Tally,
}

impl Deref for Sets {
    type Target = [ValueSet];

    fn deref(&self) -> &[ValueSet] {
        &self.sets
    }
}

/// Works out a statement's sets.
pub async fn sets(sources: &[SetSource], execution: &mut Execution<'_>) -> SqlResult<Sets> {
    // The future is large, and most statements have no sets.
    if sources.is_empty() { Ok(Sets::default()) } else { Box::pin(gather_all(sources, execution)).await }
}

async fn gather_all(sources: &[SetSource], execution: &mut Execution<'_>) -> SqlResult<Sets> {
    let mut tally = Tally::default();
    loop {
        let sets = gather(sources, &mut tally, execution).await;
        if !tally.begins_again(&execution.context.runtime.memory).await {
            return sets.map(|sets| Sets { sets, _tally: tally });
        }
    }
}

async fn gather(sources: &[SetSource], tally: &mut Tally, execution: &mut Execution<'_>) -> SqlResult<Vec<ValueSet>> {
    let (mut sets, memory) = (Vec::with_capacity(sources.len()), &execution.context.runtime.memory);
    for source in sources {
        let (scope, mut values) = (execution.scope(&sets), Vec::new());
        match source {
            SetSource::List(members) => {
                for member in members {
                    let value = member.value(&scope)?;
                    count(footprint(&value), tally, memory).await?;
                    values.push(value);
                }
            }
            SetSource::Elements(array, _) => {
                values = elements_of(array, &scope)?;
                count(values.iter().map(footprint).sum(), tally, memory).await?;
            }
            SetSource::Query(subquery, usage) => values = answer(subquery, usage, scope, tally, execution).await?,
        }
        sets.push(ValueSet::new(values));
    }
    Ok(sets)
}

async fn answer(
    subquery: &Subquery,
    usage: &SubqueryUse,
    scope: Scope<'_>,
    tally: &mut Tally,
    execution: &mut Execution<'_>,
) -> SqlResult<Vec<Value>> {
    let (mut answer, mut values) = (execution.start_query(&subquery.statement).await?, Vec::new());
    // Its batches are not counted. Only one statement at a time waits for room for its values.
    answer.keep_place(true);
    while let Some(rows) = answer.next().await? {
        for mut row in rows {
            let value = match usage {
                SubqueryUse::Exists => return Ok(vec![Value::Bool(true)]),
                SubqueryUse::Scalar if values.is_empty() => row.swap_remove(0),
                SubqueryUse::Scalar => return Err(too_many_rows()),
                SubqueryUse::Members(member) => member.value(&Scope { row: &[Field::from(&row[0])], ..scope })?,
            };
            count(footprint(&value), tally, &execution.context.runtime.memory).await?;
            values.push(value);
        }
    }
    Ok(values)
}

async fn count(bytes: usize, tally: &mut Tally, memory: &Memory) -> SqlResult<()> {
    if tally.bytes() + bytes > SETS_BYTES_MAX {
        let message = format!("a statement's IN lists and subqueries may hold {} MB", SETS_BYTES_MAX >> 20);
        return Err(
            SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint("Split it into ranges of its key.")
        );
    }
    tally.add(bytes, memory).await
}
