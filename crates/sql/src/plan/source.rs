//! Where a query's rows come from, and the few functions that can stand in for a table.

use std::borrow::Cow;
use std::sync::Arc;

use freshet_types::{Column, SqlError, SqlResult, Table, Type, Value};
use freshet_value::cast::Coercion;
use sqlparser::ast::FunctionArg::Unnamed;
use sqlparser::ast::{self, FunctionArg, FunctionArgExpr, FunctionArguments, ObjectName, SelectItem};

use super::access::Access;
use super::order::SortKey;
use super::output::{Item, bind_items};
use super::simple_query::{Named, SimpleQuery};
use crate::scalar::{Binder, Expr, Relation, Typed, identifier, name_in_schema};
use crate::system::PG_CATALOG;

const SERIES: &str = "generate_series";
const WAIT: &str = "wait_for_lsn";

pub enum Source {
    /// One row of no columns.
    Nothing,
    /// The same, after so many seconds: `SELECT pg_sleep(...)`.
    Sleep(Expr),
    /// One row with the status of `wait_for_lsn`, given a position and a timeout.
    Wait(Box<[Expr; 2]>, Column),
    /// The first value, the last and the step.
    Series(Box<[Expr; 3]>, Column),
    Table {
        table: Arc<Table>,
        access: Access,
        locking: bool,
        sort: Vec<SortKey>,
    },
}

pub fn in_from<'a>(named: Named<'a>, arguments: &[FunctionArg], binder: &mut Binder<'a>) -> SqlResult<Source> {
    let name = named.alias.map_or(Cow::Borrowed(SERIES), |alias| identifier(&alias.name));
    let column_name = match named.alias.map_or(&[][..], |alias| &alias.columns) {
        [] if is_named(named.name, SERIES) => name.clone(),
        [ast::TableAliasColumnDef { name, data_type: None }] if is_named(named.name, SERIES) => identifier(name),
        _ => return Err(SqlError::unsupported(format_args!("this call of {}", named.name))),
    };
    let (bounds, column) = series(arguments, &column_name, binder)?;
    binder.relations.push(Relation { schema: None, name, columns: Cow::Owned(vec![column.clone()]) });
    Ok(Source::Series(bounds, column))
}

/// A query with no FROM. An expression can neither wait nor give several rows, so `pg_sleep`,
/// `wait_for_lsn` and `generate_series` work only as a whole item of such a query, and only once in it.
pub fn in_select_list(query: &SimpleQuery<'_>, binder: &mut Binder<'_>) -> SqlResult<(Source, Vec<Item>)> {
    let (mut source, mut items) = (Source::Nothing, Vec::new());
    for item in query.items {
        let call = plain_call(item).filter(|_| matches!(source, Source::Nothing) && query.filter.is_none());
        match call {
            Some((function, arguments, alias)) if is_named(function, SERIES) => {
                let (bounds, column) = series(arguments, alias.as_deref().unwrap_or(SERIES), binder)?;
                items.push(Item { name: column.name.clone(), value: Typed::new(Expr::Column(0), column.ty) });
                source = Source::Series(bounds, column);
            }
            Some((function, [Unnamed(FunctionArgExpr::Expr(seconds))], alias)) if is_named(function, "pg_sleep") => {
                binder.locale.revoked.check_call("pg_sleep", 1)?;
                let value = Typed::new(Expr::Constant(Value::Text(String::new())), Type::Text);
                items.push(Item { name: alias.as_deref().unwrap_or("pg_sleep").to_owned(), value });
                source = Source::Sleep(binder.argument(seconds, Type::Float8, "pg_sleep")?);
            }
            Some((function, [Unnamed(FunctionArgExpr::Expr(lsn)), Unnamed(FunctionArgExpr::Expr(timeout))], alias))
                if is_named(function, WAIT) =>
            {
                let (name, ty) = (alias.as_deref().unwrap_or(WAIT), Type::Text);
                items.push(Item { name: name.to_owned(), value: Typed::new(Expr::Column(0), ty) });
                let arguments = [binder.argument(lsn, ty, WAIT)?, binder.argument(timeout, ty, WAIT)?];
                source = Source::Wait(Box::new(arguments), column(name, ty));
            }
            _ => items.extend(bind_items(std::slice::from_ref(item), binder)?),
        }
    }
    Ok((source, items))
}

pub fn is_named(name: &ObjectName, function: &str) -> bool {
    name_in_schema(name, PG_CATALOG).is_some_and(|name| name == function)
}

/// The function, its arguments and the item's alias.
type Call<'a> = (&'a ObjectName, &'a [FunctionArg], Option<Cow<'a, str>>);

pub fn plain_call(item: &SelectItem) -> Option<Call<'_>> {
    let (call, alias) = match item {
        SelectItem::UnnamedExpr(ast::Expr::Function(call)) => (call, None),
        SelectItem::ExprWithAlias { expr: ast::Expr::Function(call), alias } => (call, Some(identifier(alias))),
        _ => return None,
    };
    let FunctionArguments::List(list) = &call.args else { return None };
    let plain = call.over.is_none() && call.filter.is_none() && list.duplicate_treatment.is_none();
    let plain = plain && list.clauses.is_empty() && call.within_group.is_empty();
    plain.then_some((&call.name, &list.args, alias))
}

fn series(arguments: &[FunctionArg], name: &str, binder: &mut Binder<'_>) -> SqlResult<(Box<[Expr; 3]>, Column)> {
    let refused = || SqlError::unsupported("generate_series of anything but two or three integers");
    binder.locale.revoked.check_call(SERIES, arguments.len())?;
    let arguments = binder.arguments(arguments)?;
    let types: Vec<_> = arguments.iter().filter_map(|argument| argument.ty).collect();
    if types.is_empty() || types.iter().any(|ty| !matches!(ty, Type::Int2 | Type::Int4 | Type::Int8)) {
        return Err(refused());
    }
    let ty = if types.contains(&Type::Int8) { Type::Int8 } else { Type::Int4 };
    let bounds = arguments.into_iter().map(|argument| binder.coerce(argument, ty, Coercion::Implicit));
    let mut bounds = bounds.collect::<SqlResult<Vec<_>>>()?;
    if bounds.len() == 2 {
        bounds.push(Expr::Constant(Value::Int(1)));
    }
    Ok((bounds.try_into().map_err(|_| refused())?, column(name, ty)))
}

fn column(name: &str, ty: Type) -> Column {
    Column { not_null: true, ..Column::new(name, ty) }
}
