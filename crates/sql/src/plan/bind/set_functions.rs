//! Set-returning functions, in FROM and among a query's outputs. Each [column](set_columns) is an array, as in a report.

use std::mem::replace;

use freshet_types::{Column, Declared, SqlError, SqlResult, Type};
use freshet_value::locale::Derivation;
use freshet_value::typing::element_type;
use sqlparser::ast;

use super::QueryBinder;
use super::sources::item_of;
use crate::namespace::PG_CATALOG;
use crate::plan::clauses::plain_arguments;
use crate::plan::output::Item;
use crate::plan::refuse;
use crate::plan::tree::{Slot, Unnested};
use crate::scalar::{BRIEF_SERIES, Expr, Typed, name_in_schema, set_columns};

/// Those that take several arguments, and give one column.
const OF_ALL_ARGUMENTS: [&str; 5] =
    ["generate_series", "generate_subscripts", "string_to_table", "regexp_split_to_table", "jsonb_path_query"];

impl QueryBinder<'_> {
    /// Each column of a call, as an array and as one of its elements, which has no value yet. One with no name gets `own_name`.
    pub(super) fn columns_of_set(
        &mut self,
        name: &str,
        arguments: &[&ast::Expr],
        own_name: &str,
    ) -> SqlResult<Vec<(Expr, Item)>> {
        let refusal = || SqlError::unsupported(format_args!("this call of {name} here"));
        self.context.locale.revoked.check_call(name, arguments.len())?;
        self.context.locale.overrides.check_call(name, &vec![None; arguments.len()])?;
        let arguments: Vec<_> = arguments.iter().map(|argument| self.expr(argument)).collect::<SqlResult<_>>()?;
        let takes_all = OF_ALL_ARGUMENTS.contains(&name);
        let is_taken = |argument: &Typed| match argument.ty {
            _ if takes_all => argument.collation == Derivation::Default && !matches!(argument.ty, Some(Type::Oid(_))),
            Some(Type::Array(_)) => name == "unnest" && argument.collation != Derivation::Name,
            Some(Type::Json) => name.starts_with("json_") && arguments.len() == 1,
            Some(Type::Jsonb) => name.starts_with("jsonb_") && arguments.len() == 1,
            _ => false,
        };
        let is_plain =
            !arguments.is_empty() && arguments.iter().all(|it| is_taken(it) && it.declared == Declared::Base);
        let (columns, mut bound) = (set_columns(name).filter(|_| is_plain).ok_or_else(refusal)?, Vec::new());
        for arguments in arguments.chunks(if takes_all { arguments.len() } else { 1 }) {
            for column in &columns {
                // Of the others, none has many more rows than its arguments have bytes.
                let function = if name == "generate_series" { BRIEF_SERIES } else { column.function };
                let array = self.call(function, arguments.to_vec())?;
                let ty = array.ty.and_then(element_type).ok_or_else(refusal)?;
                let mut item = item_of(&Column::new(column.name.unwrap_or(own_name), ty));
                item.value.collation = arguments[0].collation.clone();
                bound.push((array.expr, item));
            }
        }
        Ok(bound)
    }

    /// Whether the call is of a built-in function that returns a set.
    pub(super) fn returns_set(&self, call: &ast::Function) -> bool {
        name_in_schema(&call.name, PG_CATALOG).is_some_and(|name| set_columns(&name).is_some())
            && !self.scalar_binder().calls_source(&call.name)
    }

    /// Binds a call that [returns a set](QueryBinder::returns_set), in a select list.
    pub(super) fn set_in_outputs(&mut self, call: &ast::Function) -> SqlResult<Typed> {
        let (name, arguments) = (name_in_schema(&call.name, PG_CATALOG).unwrap_or_default(), plain_arguments(call)?);
        refuse(&[(call.filter.is_some() || !replace(&mut self.level().takes_sets, false), "a set here")])?;
        let Ok([(array, item)]) = <[_; 1]>::try_from(self.columns_of_set(&name, &arguments, &name)?) else {
            return Err(SqlError::unsupported("a set of several columns here"));
        };
        refuse(&[(!self.needs([&array]).subqueries.is_empty(), "a set of a subquery here")])?;
        let slot = self.new_slot(Slot::Aggregate);
        self.level().unnested.push(Unnested { array, slot });
        self.level().takes_sets = true;
        Ok(Typed { expr: Expr::Column(slot), ..item.value })
    }
}
