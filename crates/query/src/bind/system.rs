//! System tables in FROM.
//!
//! psql asks the vacant ones questions whose subqueries are full of arrays. No row can come of such a
//! query, so nothing in it is ever computed, and a subquery that is beyond us need not be refused.
//! Likewise an array of their rows is known to be empty.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::common::DataFusionError;
use datafusion::datasource::MemTable;
use datafusion::logical_expr::lit;
use freshet_sql::namespace::Reference;
use freshet_sql::scalar::{identifier, name_in_schema};
use freshet_sql::system::{self, PG_CATALOG, SystemTable};
use freshet_types::{SqlResult, SqlState, Type};
use freshet_value::locale::Derivation;
use freshet_value::typing::is_string;
use sqlparser::ast::{self, JoinOperator, TableFactor};

use super::Binder;
use super::arguments::positional;
use super::relation::{Relation, Typed};
use crate::columns::{Builder, data_type};
use crate::error::Explained;

impl Binder<'_> {
    pub fn system_table(&mut self, table: &SystemTable) -> SqlResult<Relation> {
        let rows = (table.rows)(self.context)?;
        let (mut fields, mut arrays) = (Vec::new(), Vec::new());
        for (index, &(name, ty)) in table.columns.iter().enumerate() {
            let mut array = Builder::new(ty, rows.len());
            rows.iter().try_for_each(|row| array.push((&row[index]).into()).map(drop))?;
            fields.push(Field::new(name, data_type(ty), true));
            arrays.push(array.finish());
        }
        let batch = RecordBatch::try_new(Arc::new(Schema::new(fields)), arrays).map_err(DataFusionError::from);
        let provider = batch.and_then(|batch| MemTable::try_new(batch.schema(), vec![vec![batch]])).explained()?;
        // Most are of the type `name` in PostgreSQL, which has this collation.
        let collation =
            |&(_, ty): &(_, Type)| if is_string(ty) { Derivation::implicit("C") } else { Derivation::Default };
        let columns = table.columns.iter().map(|&(name, ty)| (name.to_owned(), ty));
        Ok(self.scan(table.name, Arc::new(provider), columns)?.collated(table.columns.iter().map(collation)))
    }

    /// [`Binder::subquery`] over no rows. A column stands in for one that we cannot bind, so that the query
    /// still fails if it would compute that for the one row of an aggregate.
    pub fn uncomputed_subquery(&mut self, expr: &ast::Expr) -> SqlResult<Option<Typed>> {
        match self.subquery(expr) {
            Err(error) if error.state == SqlState::FEATURE_NOT_SUPPORTED => {}
            bound => return bound,
        }
        let column = self.scope().attributes[0].typed();
        Ok(Some(Typed::new(self.cast(column, Type::Text)?, Type::Text)))
    }
}

pub fn is_array_of_query(expr: &ast::Expr) -> bool {
    matches!(expr, ast::Expr::Function(call) if matches!(call.args, ast::FunctionArguments::Subquery(_)))
}

/// The value of `ARRAY(SELECT …)`, if its query is sure to give no rows.
pub fn empty_array(expr: &ast::Expr) -> Option<Typed> {
    let ast::Expr::Function(ast::Function { args: ast::FunctionArguments::Subquery(query), .. }) = expr else {
        return None;
    };
    let select = query.body.as_select()?;
    // An aggregate or a grouping set makes a row out of nothing.
    let find_call = |expr: &ast::Expr| match expr {
        ast::Expr::Function(_) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    let is_plain = select.having.is_none()
        && select.group_by == ast::GroupByExpr::Expressions(Vec::new(), Vec::new())
        && ast::visit_expressions(query, find_call).is_continue();
    (is_plain && (is_vacant(&select.from) || lists_options(&select.from))).then(|| Typed::new(lit("{}"), Type::Text))
}

/// Whether FROM is `unnest(….reloptions)`. No relation has options.
fn lists_options(from: &[ast::TableWithJoins]) -> bool {
    let [ast::TableWithJoins { relation: TableFactor::Table { name, args: Some(call), .. }, joins }] = from else {
        return false;
    };
    let is_options = |path: &[ast::Ident]| path.last().is_some_and(|column| identifier(column) == "reloptions");
    joins.is_empty()
        && name_in_schema(name, PG_CATALOG).is_some_and(|name| name == "unnest")
        && matches!(positional(&call.args).as_deref(), Ok([ast::Expr::CompoundIdentifier(path)]) if is_options(path))
}

/// Whether FROM is sure to give no rows.
pub fn is_vacant(from: &[ast::TableWithJoins]) -> bool {
    use JoinOperator::{Inner, Join, Left, LeftOuter};
    let Some(ast::TableWithJoins { relation: TableFactor::Table { name, .. }, joins }) = from.first() else {
        return false;
    };
    Reference::of(name).is_ok_and(|table| system::is_vacant(&table))
        && joins.iter().all(|join| matches!(join.join_operator, Join(_) | Inner(_) | Left(_) | LeftOuter(_)))
}
