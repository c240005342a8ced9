//! System tables in FROM.
//!
//! psql asks the vacant ones questions whose subqueries are full of arrays. No row can come of such a
//! query, so nothing in it is ever computed, and a subquery that is beyond us need not be refused.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::common::DataFusionError;
use datafusion::datasource::MemTable;
use datafusion::sql::sqlparser::ast::{self, JoinOperator, TableFactor};
use freshet_types::{SqlResult, SqlState, Type};

use super::Binder;
use super::relation::{Relation, Typed};
use crate::namespace::Reference;
use crate::report::columns::{Builder, data_type};
use crate::report::error::Explained;
use crate::system::{self, SystemTable};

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
        self.scan(table.name, Arc::new(provider), table.columns.iter().map(|&(name, ty)| (name.to_owned(), ty)))
    }

    /// [`Binder::subquery`] over no rows. A column stands in for one that we cannot bind, so that the query
    /// still fails if it would compute that for the one row of an aggregate.
    pub fn uncomputed_subquery(&mut self, expr: &ast::Expr) -> SqlResult<Option<Typed>> {
        match self.subquery(expr) {
            Ok(None) if is_array_of_query(expr) => {}
            Err(error) if error.state == SqlState::FEATURE_NOT_SUPPORTED => {}
            bound => return bound,
        }
        let column = self.scope().attributes[0].typed();
        Ok(Some(Typed { expr: self.cast(column, Type::Text)?, ty: Type::Text }))
    }
}

pub fn is_array_of_query(expr: &ast::Expr) -> bool {
    matches!(expr, ast::Expr::Function(call) if matches!(call.args, ast::FunctionArguments::Subquery(_)))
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
