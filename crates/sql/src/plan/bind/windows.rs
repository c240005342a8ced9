//! The window functions with which ORMs cut pages: those that number rows, and `count(*)`.

use std::mem::replace;

use freshet_types::{SqlError, SqlResult, Type};
use sqlparser::ast::{self, FunctionArg, FunctionArgExpr, FunctionArguments, WindowSpec, WindowType};

use super::QueryBinder;
use crate::namespace::PG_CATALOG;
use crate::plan::order::SortKey;
use crate::plan::refuse;
use crate::plan::tree::{Counting, Slot, Window};
use crate::scalar::{Expr, Purpose, Typed, check_overloads, name_in_schema};

impl QueryBinder<'_> {
    /// Binds a call that has an OVER. [`QueryBinder::select`] refuses it in a query that groups.
    pub(super) fn window(&mut self, call: &ast::Function) -> SqlResult<Typed> {
        let refusal = || SqlError::unsupported("this window function here");
        let (FunctionArguments::List(list), Some(WindowType::WindowSpec(over))) = (&call.args, &call.over) else {
            return Err(refusal());
        };
        let WindowSpec { window_name: None, partition_by, order_by, window_frame: None } = over else {
            return Err(refusal());
        };
        let counting = match (name_in_schema(&call.name, PG_CATALOG).as_deref(), &list.args[..]) {
            (Some("row_number"), []) => Counting::RowNumber,
            (Some("rank"), []) => Counting::Rank,
            (Some("dense_rank"), []) => Counting::DenseRank,
            (Some("count"), [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)]) => Counting::Count,
            _ => return Err(refusal()),
        };
        let is_plain = call.filter.is_none() && call.within_group.is_empty() && call.null_treatment.is_none();
        refuse(&[
            (!is_plain || list.duplicate_treatment.is_some() || !list.clauses.is_empty(), "this call"),
            (!replace(&mut self.level().takes_aggregates, false), "a window function here"),
        ])?;
        check_overloads(&call.name, std::iter::empty(), &self.context.locale)?;
        let typed_before = self.parameters.iter().flatten().count();
        let key = |key| self.expr(key).and_then(|value| self.key(value, Purpose::Equality));
        let partition = partition_by.iter().map(key).collect::<SqlResult<_>>()?;
        let key = |key: &ast::OrderByExpr| {
            let value = self.expr(&key.expr)?;
            self.convert(|scalar| SortKey::new(key, value, scalar))
        };
        let order = order_by.iter().map(key).collect::<SqlResult<_>>()?;
        // PostgreSQL reads a window's definition last, and so does a report.
        refuse(&[(self.parameters.iter().flatten().count() > typed_before, "typing a parameter in a window here")])?;
        let slot = self.new_slot(Slot::Aggregate);
        self.level().windows.push(Window { counting, partition, order, subqueries: Vec::new(), slot });
        self.level().takes_aggregates = true;
        Ok(Typed::new(Expr::Column(slot), Type::Int8))
    }
}
