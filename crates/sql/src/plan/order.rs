//! ORDER BY: whether the key already gives it, and a bounded sort for when it does not.

use std::cmp::Ordering;
use std::sync::Arc;

use freshet_types::database::KeyedRow;
use freshet_types::{SqlError, SqlResult, SqlState, Table, Value};
use freshet_value::compare::compare;
use sqlparser::ast::{self, OrderBySort};

use super::access::Access;
use super::cursor::Cursor;
use super::execution::Execution;
use super::filter::Filter;
use super::output::Item;
use super::refuse;
use super::rows::{BATCH_ROWS_MAX, fields};
use crate::memory::{Tally, footprint};
use crate::scalar::{
    Binder, Expr, Purpose, Scope, comparison_type, identifier, refuse_negated_position, unparenthesized,
};

/// For the keys and values that SELECT FOR UPDATE chooses before it locks any row.
const CHOSEN_BYTES_MAX: usize = 64 << 20;

pub struct SortKey {
    value: Expr,
    descending: bool,
    nulls_first: bool,
}

impl SortKey {
    /// A bare name or number means an output column, if there is one.
    pub fn bind(key: &ast::OrderByExpr, items: &[Item], binder: &mut Binder<'_>) -> SqlResult<SortKey> {
        let descending = key.options.sort == Some(OrderBySort::Desc);
        refuse(&[(key.with_fill.is_some() || matches!(key.options.sort, Some(OrderBySort::Using(_))), "this order")])?;
        refuse_negated_position(&key.expr)?;
        let named = |name| items.iter().filter(move |item| item.name == identifier(name));
        let value = match unparenthesized(&key.expr) {
            ast::Expr::Identifier(name) if named(name).count() > 1 => {
                return Err(SqlError::unsupported("ORDER BY a name that two columns have"));
            }
            ast::Expr::Identifier(name) if let Some(item) = named(name).next() => item.value.clone(),
            ast::Expr::Value(position) => {
                let item = position.to_string().parse::<usize>().ok().and_then(|n| items.get(n.checked_sub(1)?));
                item.ok_or_else(|| SqlError::unsupported(format_args!("ORDER BY {position}")))?.value.clone()
            }
            expr => binder.bind(expr)?,
        };
        let ty = comparison_type([&value])?;
        let nulls_first = key.options.nulls_first.unwrap_or(descending);
        let collation = binder.collation_for(Purpose::Order, ty, [&value])?;
        Ok(SortKey { value: binder.comparable(value, ty, collation)?, descending, nulls_first })
    }

    fn compare(&self, left: &Value, right: &Value) -> Ordering {
        let order = compare(left.into(), right.into());
        let reversed = if left.is_null() || right.is_null() { self.nulls_first } else { self.descending };
        if reversed { order.reverse() } else { order }
    }
}

/// If the keys, taken forwards or backwards, give rows in this order: whether it is backwards.
pub fn key_direction(order: &[SortKey], table: &Table, access: &Access) -> Option<bool> {
    let (constant, varying) = table.primary_key.split_at(access.constant_columns());
    let is_constant = |key: &&SortKey| matches!(key.value, Expr::Column(index) if constant.contains(&index));
    let mut pairs = order.iter().filter(|key| !is_constant(key)).zip(varying).peekable();
    let descending = pairs.peek().is_some_and(|(key, _)| key.descending);
    let agrees = |(key, column): (&SortKey, &usize)| {
        key.descending == descending && matches!(key.value, Expr::Column(index) if index == *column)
    };
    (order.is_empty() || !table.primary_key.is_empty() && pairs.all(agrees)).then_some(descending)
}

/// The keys of the rows that pass the filter, in order. The rows themselves are not kept, since their locks may have to
/// be waited for.
pub async fn chosen_keys(
    table: &Arc<Table>,
    access: &Access,
    order: &[SortKey],
    filter: Filter<'_>,
    execution: &mut Execution<'_>,
) -> SqlResult<(Vec<Vec<u8>>, Tally)> {
    let mut tally = Tally::default();
    loop {
        let cursor = Cursor::open(table, access, filter, false, execution).await?;
        let keys = sorted_keys(cursor, order, filter, &mut tally, execution).await;
        execution.return_permit()?;
        if !tally.begins_again(&execution.context.memory).await {
            let keys = keys?;
            tally.shrink_to(keys.iter().map(|key| size_of::<KeyedRow>() + key.len()).sum());
            return Ok((keys, tally));
        }
    }
}

async fn sorted_keys(
    mut cursor: Cursor<'_>,
    order: &[SortKey],
    filter: Filter<'_>,
    tally: &mut Tally,
    execution: &mut Execution<'_>,
) -> SqlResult<Vec<Vec<u8>>> {
    let mut all = Vec::new();
    while let Some(rows) = cursor.next(BATCH_ROWS_MAX, execution).await? {
        let mut bytes = 0;
        for row in rows {
            let scope = Scope { row: &fields(filter.columns, &row.row)?, ..filter.scope };
            let values = order.iter().map(|key| key.value.value(&scope)).collect::<SqlResult<Vec<_>>>()?;
            bytes += size_of::<KeyedRow>() + row.key.len() + values.iter().map(footprint).sum::<usize>();
            if tally.bytes() + bytes > CHOSEN_BYTES_MAX {
                return Err(too_many_to_choose(order));
            }
            all.push((values, row.key));
        }
        if !tally.try_add(bytes, &execution.context.memory) {
            execution.return_permit()?;
            tally.add(bytes, &execution.context.memory).await?;
        }
    }
    all.sort_by(|(left, _), (right, _)| {
        let mut orders = order.iter().zip(left.iter().zip(right)).map(|(key, (left, right))| key.compare(left, right));
        orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    });
    let mut keys: Vec<_> = all.into_iter().map(|(_, key)| key).collect();
    keys.shrink_to_fit();
    Ok(keys)
}

fn too_many_to_choose(order: &[SortKey]) -> SqlError {
    let (message, hint) = match order {
        [] => ("too many rows for a portal with FOR UPDATE", "execute it with no row limit"),
        _ => ("too many rows to sort for FOR UPDATE", "order by the primary key"),
    };
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint(format!("Narrow the WHERE clause, or {hint}."))
}
