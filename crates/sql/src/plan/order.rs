//! ORDER BY: whether the key already gives it, and a bounded sort for when it does not.

use std::cmp::Ordering;
use std::sync::Arc;

use freshet_types::database::KeyedRow;
use freshet_types::row::Field;
use freshet_types::{SqlError, SqlResult, SqlState, Table};
use freshet_value::compare::{Comparison, compare};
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
    Binder, Expr, Purpose, Scope, Typed, comparison_type, identifier, is_bare_call, refuse_negated_position,
    unparenthesized,
};

/// For the keys and values that SELECT FOR UPDATE chooses before it locks any row.
const CHOSEN_BYTES_MAX: usize = 64 << 20;

#[derive(Clone)]
pub struct SortKey {
    /// In the form in which it is compared.
    pub value: Expr,
    pub descending: bool,
    pub nulls_first: bool,
}

/// The output that an item of ORDER BY or GROUP BY means, if it is a position or an output's bare name.
pub fn named_output<'i>(expr: &ast::Expr, items: &'i [Item]) -> SqlResult<Option<&'i Item>> {
    refuse_negated_position(expr)?;
    match unparenthesized(expr) {
        ast::Expr::Identifier(name) if is_bare_call(name) => Ok(None),
        ast::Expr::Identifier(name) => {
            let mut named = items.iter().filter(|item| item.name == identifier(name));
            let first = named.next();
            refuse(&[(named.next().is_some(), "ORDER BY a name that two columns have")]).map(|()| first)
        }
        ast::Expr::Value(position) => {
            let item = position.to_string().parse::<usize>().ok().and_then(|n| items.get(n.checked_sub(1)?));
            item.map(Some).ok_or_else(|| SqlError::unsupported(format_args!("ORDER BY {position}")))
        }
        _ => Ok(None),
    }
}

impl SortKey {
    /// A bare name or number means an output column, if there is one.
    pub fn bind(key: &ast::OrderByExpr, items: &[Item], binder: &mut Binder<'_>) -> SqlResult<SortKey> {
        let value =
            named_output(&key.expr, items)?.map_or_else(|| binder.bind(&key.expr), |it| Ok(it.value.clone()))?;
        SortKey::new(key, value, binder)
    }

    /// Sorts by `value`, in the direction that `key` asks for.
    pub fn new(key: &ast::OrderByExpr, value: Typed, binder: &mut Binder<'_>) -> SqlResult<SortKey> {
        let descending = key.options.sort == Some(OrderBySort::Desc);
        refuse(&[(key.with_fill.is_some() || matches!(key.options.sort, Some(OrderBySort::Using(_))), "this order")])?;
        let ty = comparison_type([&value])?;
        let nulls_first = key.options.nulls_first.unwrap_or(descending);
        let collation = binder.collation_for(Purpose::Order, ty, [&value])?;
        Ok(SortKey { value: binder.comparable(value, ty, collation)?, descending, nulls_first })
    }

    /// Puts first the value that `beats` all others, and NULLs last. `value` is in the form in which it is compared.
    pub fn best_first(value: Expr, beats: Comparison) -> SortKey {
        SortKey { value, descending: beats == Comparison::Greater, nulls_first: false }
    }

    /// Whether the greatest value comes first.
    pub fn is_descending(&self) -> bool {
        self.descending
    }

    /// Orders two of its values.
    pub fn compare(&self, left: Field<'_>, right: Field<'_>) -> Ordering {
        let order = compare(left, right);
        let has_null = matches!(left, Field::Null) || matches!(right, Field::Null);
        let reversed = if has_null { self.nulls_first } else { self.descending };
        if reversed { order.reverse() } else { order }
    }
}

/// If the table's keys, taken forwards or backwards, give its rows in this order: whether it is backwards, and the
/// sort keys that come after the whole key. The table's columns are numbered from `first`.
pub fn key_direction<'o>(
    mut order: &'o [SortKey],
    table: &Table,
    first: usize,
    access: &Access,
) -> Option<(bool, &'o [SortKey])> {
    let (constant, varying) = table.primary_key.split_at(access.constant_columns());
    let is_column = |key: &SortKey, column: usize| matches!(key.value, Expr::Column(index) if index == first + column);
    let mut descending = None;
    for &column in varying {
        let constants = order.iter().take_while(|key| constant.iter().any(|&column| is_column(key, column))).count();
        order = &order[constants..];
        let Some(key) = order.split_off_first() else { break };
        if !is_column(key, column) || *descending.get_or_insert(key.descending) != key.descending {
            return None;
        }
    }
    (order.is_empty() || !table.primary_key.is_empty()).then_some((descending.unwrap_or(false), order))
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
        if !tally.begins_again(&execution.context.runtime.memory).await {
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
        if !tally.try_add(bytes, &execution.context.runtime.memory) {
            execution.return_permit()?;
            tally.add(bytes, &execution.context.runtime.memory).await?;
        }
    }
    all.sort_by(|(left, _), (right, _)| {
        let mut orders =
            order.iter().zip(left.iter().zip(right)).map(|(key, (left, right))| key.compare(left.into(), right.into()));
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
