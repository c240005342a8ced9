//! The queries that need no planner: of nothing, of `generate_series`, or of one table in key order.
//! SELECT FOR UPDATE has nowhere else to go, so it alone may search a whole table, or sort.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::sync::Arc;
use std::time::Duration;

use datafusion::sql::sqlparser::ast::{self, OrderBySort};
use freshet_types::database::KeyedRow;
use freshet_types::{Column, SqlError, SqlResult, SqlState, Table, Type, Value};

use super::access::Access;
use super::cursor::{Cursor, Filter};
use super::execution::Execution;
use super::output::{self, Item, Output, footprint};
use super::rows::{BATCH_ROWS_MAX, fields};
use super::shape::{Origin, Shape};
use super::target::{Named, relation};
use super::{Tag, refuse};
use crate::scalar::{Binder, Coercion, Expr, Relation, Scope, compare, identifier, name_in_schema};
use crate::statement::{OutputColumn, RowSink};

/// For the rows that SELECT FOR UPDATE sorts before it locks any.
const SORT_BYTES_MAX: usize = 64 << 20;

pub struct Select {
    selection: Selection,
    items: Vec<Expr>,
}

/// All of a query but its select list.
pub struct Selection {
    source: Source,
    filter: Option<Expr>,
    limit: Option<Expr>,
    offset: Option<Expr>,
}

enum Source {
    /// One row of no columns.
    Nothing,
    /// The same, after so many seconds: `SELECT pg_sleep(...)`.
    Sleep(Expr),
    /// The first value, the last and the step.
    Series(Box<[Expr; 3]>, Column),
    Table {
        table: Arc<Table>,
        access: Access,
        locking: bool,
        sort: Vec<SortKey>,
    },
}

struct SortKey {
    value: Expr,
    descending: bool,
    nulls_first: bool,
}

impl Select {
    pub fn bind<'a>(
        shape: &Shape<'a>,
        table: Option<&'a Arc<Table>>,
        binder: &mut Binder<'a>,
    ) -> SqlResult<(Select, Vec<OutputColumn>)> {
        let (selection, items) = Selection::bind(shape, table, binder)?;
        let (items, columns) = output::settle(items, binder)?;
        Ok((Select { selection, items }, columns))
    }

    pub async fn execute(
        &self,
        scope: Scope<'_>,
        execution: &mut Execution<'_>,
        sink: &mut dyn RowSink,
    ) -> SqlResult<Tag> {
        let mut output = Output::new(self.selection.columns(), Some((&self.items, sink)), scope);
        let mut reader = self.selection.open(scope, execution).await?;
        while let Some(rows) = reader.next(execution).await? {
            for row in rows {
                output.push(&row.row, execution).await?;
            }
        }
        Ok(Tag::counted("SELECT", output.flush(execution).await?))
    }
}

impl Selection {
    /// `table` is the one that the query names, if that is a user's.
    pub fn bind<'a>(
        shape: &Shape<'a>,
        table: Option<&'a Arc<Table>>,
        binder: &mut Binder<'a>,
    ) -> SqlResult<(Selection, Vec<Item>)> {
        let mut count =
            |expr: Option<_>, clause| expr.map(|expr| binder.argument(expr, Type::Int8, clause)).transpose();
        let (limit, offset) = (count(shape.limit, "LIMIT")?, count(shape.offset, "OFFSET")?);
        let mut source = match (shape.origin, table) {
            (Origin::Nothing, _) => Source::Nothing,
            (Origin::Function(named, arguments), _) => series(named, arguments, binder)?,
            (Origin::Table(named), Some(table)) => {
                binder.relations.push(relation(table, named.alias.map(|alias| &alias.name)));
                Source::Table {
                    table: table.clone(),
                    access: Access::default(),
                    locking: shape.locking,
                    sort: Vec::new(),
                }
            }
            (Origin::Table(_), None) => return Err(SqlError::unsupported("this table here")),
        };
        let items = match sleep(shape, binder)? {
            Some((seconds, item)) => {
                source = Source::Sleep(seconds);
                vec![item]
            }
            None => output::bind_items(shape.items, binder)?,
        };
        let filter = shape.filter.map(|filter| binder.argument(filter, Type::Bool, "WHERE")).transpose()?;
        let order = shape.order.iter().map(|key| SortKey::bind(key, &items, binder)).collect::<SqlResult<Vec<_>>>()?;
        if let Source::Table { table, access, locking, sort } = &mut source {
            *access = Access::plan(table, filter.as_ref());
            if !is_key_order(&order, table, access) {
                *sort = order;
            }
            let searches = access.is_full_scan() && filter.is_some();
            refuse(&[(!*locking && (searches || !sort.is_empty()), "a search or a sort here")])?;
        } else {
            refuse(&[(!order.is_empty(), "ORDER BY here")])?;
        }
        Ok((Selection { source, filter, limit, offset }, items))
    }

    /// Those of the rows that a [`Reader`] gives.
    pub fn columns(&self) -> &[Column] {
        match &self.source {
            Source::Nothing | Source::Sleep(_) => &[],
            Source::Series(_, column) => std::slice::from_ref(column),
            Source::Table { table, .. } => &table.columns,
        }
    }

    pub async fn open<'a>(&'a self, scope: Scope<'a>, execution: &mut Execution<'_>) -> SqlResult<Reader<'a>> {
        let skip = row_count(&self.offset, &scope, "OFFSET", SqlState::INVALID_ROW_COUNT_IN_OFFSET)?.unwrap_or(0);
        let take = row_count(&self.limit, &scope, "LIMIT", SqlState::INVALID_ROW_COUNT_IN_LIMIT)?.unwrap_or(usize::MAX);
        let filter = Filter { columns: self.columns(), condition: self.filter.as_ref(), scope };
        let one_row = || Cursor::listed(vec![KeyedRow { key: Vec::new(), row: Vec::new() }], None, filter);
        let cursor = match &self.source {
            Source::Nothing => one_row(),
            Source::Sleep(seconds) => {
                if let Value::Float(seconds @ 0.0..) = seconds.value(&scope)? {
                    Box::pin(tokio::time::sleep(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX))).await;
                }
                one_row()
            }
            Source::Series(bounds, _) => {
                match (bounds[0].value(&scope)?, bounds[1].value(&scope)?, bounds[2].value(&scope)?) {
                    (Value::Int(_), Value::Int(_), Value::Int(0)) => {
                        return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "step size cannot equal zero"));
                    }
                    (Value::Int(first), Value::Int(last), Value::Int(step)) => {
                        Cursor::series(first, last, step, filter)
                    }
                    _ => Cursor::listed(Vec::new(), None, filter),
                }
            }
            Source::Table { table, access, locking, sort } if sort.is_empty() => {
                Cursor::open(table, access, filter, *locking, execution).await?
            }
            Source::Table { table, access, sort, .. } => {
                let unsorted = Cursor::open(table, access, filter, false, execution).await?;
                Cursor::listed(Box::pin(sorted(unsorted, sort, filter, execution)).await?, Some(table.id), filter)
            }
        };
        Ok(Reader { cursor, skip, take })
    }
}

/// A cursor under OFFSET and LIMIT. It locks no more rows than those ask for.
pub struct Reader<'a> {
    cursor: Cursor<'a>,
    skip: usize,
    take: usize,
}

impl Reader<'_> {
    pub async fn next(&mut self, execution: &mut Execution<'_>) -> SqlResult<Option<Vec<KeyedRow>>> {
        if self.take == 0 {
            return Ok(None);
        }
        let Some(mut rows) = self.cursor.next(self.skip.saturating_add(self.take), execution).await? else {
            return Ok(None);
        };
        self.skip -= rows.drain(..self.skip.min(rows.len())).count();
        self.take -= rows.len();
        Ok(Some(rows))
    }
}

fn row_count(count: &Option<Expr>, scope: &Scope<'_>, clause: &str, state: SqlState) -> SqlResult<Option<usize>> {
    let Some(Value::Int(count)) = count.as_ref().map(|count| count.value(scope)).transpose()? else { return Ok(None) };
    usize::try_from(count).map(Some).map_err(|_| SqlError::new(state, format!("{clause} must not be negative")))
}

fn series<'a>(named: Named<'a>, arguments: &[ast::FunctionArg], binder: &mut Binder<'a>) -> SqlResult<Source> {
    let function = name_in_schema(named.name, "pg_catalog").filter(|name| name == "generate_series");
    let refused = || SqlError::unsupported(format_args!("this call of {}", named.name));
    let (function, arguments) = (function.ok_or_else(refused)?, binder.arguments(arguments)?);
    let types = || arguments.iter().filter_map(|argument| argument.ty);
    let integers = types().count() > 0 && types().all(|ty| matches!(ty, Type::Int2 | Type::Int4 | Type::Int8));
    let ty = if types().any(|ty| ty == Type::Int8) { Type::Int8 } else { Type::Int4 };
    let name = named.alias.map_or(function, |alias| identifier(&alias.name));
    let column_name = match named.alias.map_or(&[][..], |alias| &alias.columns) {
        [] if integers => name.to_string(),
        [ast::TableAliasColumnDef { name, data_type: None }] if integers => identifier(name).into_owned(),
        _ => return Err(refused()),
    };
    let bounds = arguments.into_iter().map(|argument| binder.coerce(argument, ty, Coercion::Implicit));
    let mut bounds = bounds.collect::<SqlResult<Vec<_>>>()?;
    if bounds.len() == 2 {
        bounds.push(Expr::Constant(Value::Int(1)));
    }
    let column = Column { name: column_name, ty, not_null: true, default: None, missing: Value::Null };
    binder.relations.push(Relation { name, columns: Cow::Owned(vec![column.clone()]) });
    Ok(Source::Series(bounds.try_into().map_err(|_| refused())?, column))
}

/// Expressions cannot wait, so `pg_sleep` works only as a whole query.
fn sleep(shape: &Shape<'_>, binder: &mut Binder<'_>) -> SqlResult<Option<(Expr, Item)>> {
    if let (Origin::Nothing, None, [ast::SelectItem::UnnamedExpr(ast::Expr::Function(call))]) =
        (shape.origin, shape.filter, shape.items)
        && let Some(name) = name_in_schema(&call.name, "pg_catalog").filter(|name| name == "pg_sleep")
        && let ast::FunctionArguments::List(list) = &call.args
        && let [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(seconds))] = list.args.as_slice()
    {
        let nothing = crate::scalar::Typed::new(Expr::Constant(Value::Text(String::new())), Type::Text);
        let item = Item { name: name.into_owned(), value: nothing };
        return Ok(Some((binder.argument(seconds, Type::Float8, "pg_sleep")?, item)));
    }
    Ok(None)
}

impl SortKey {
    /// A bare name or number means an output column, if there is one.
    fn bind(key: &ast::OrderByExpr, items: &[Item], binder: &mut Binder<'_>) -> SqlResult<SortKey> {
        let descending = key.options.sort == Some(OrderBySort::Desc);
        refuse(&[(key.with_fill.is_some() || matches!(key.options.sort, Some(OrderBySort::Using(_))), "this order")])?;
        let named = |name| items.iter().filter(move |item| item.name == identifier(name));
        let value = match &key.expr {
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
        let ty = crate::scalar::comparison_type([&value])?;
        let nulls_first = key.options.nulls_first.unwrap_or(descending);
        Ok(SortKey { value: binder.comparable(value, ty)?, descending, nulls_first })
    }

    fn compare(&self, left: &Value, right: &Value) -> Ordering {
        let order = compare(left.into(), right.into());
        let reversed = if left.is_null() || right.is_null() { self.nulls_first } else { self.descending };
        if reversed { order.reverse() } else { order }
    }
}

/// Whether rows in the order of their keys are in this order too.
fn is_key_order(order: &[SortKey], table: &Table, access: &Access) -> bool {
    let (constant, varying) = table.primary_key.split_at(access.constant_columns());
    let is_constant = |key: &&SortKey| matches!(key.value, Expr::Column(index) if constant.contains(&index));
    let mut pairs = order.iter().filter(|key| !is_constant(key)).zip(varying);
    let ascends =
        |(key, column): (&SortKey, &usize)| !key.descending && matches!(key.value, Expr::Column(i) if i == *column);
    order.is_empty() || !table.primary_key.is_empty() && pairs.all(ascends)
}

async fn sorted(
    mut cursor: Cursor<'_>,
    order: &[SortKey],
    filter: Filter<'_>,
    execution: &mut Execution<'_>,
) -> SqlResult<Vec<KeyedRow>> {
    let (mut all, mut bytes) = (Vec::new(), 0);
    while let Some(rows) = cursor.next(BATCH_ROWS_MAX, execution).await? {
        for row in rows {
            let scope = Scope { row: &fields(filter.columns, &row.row)?, ..filter.scope };
            let values = order.iter().map(|key| key.value.value(&scope)).collect::<SqlResult<Vec<_>>>()?;
            bytes +=
                size_of::<KeyedRow>() + row.key.len() + row.row.len() + values.iter().map(footprint).sum::<usize>();
            if bytes > SORT_BYTES_MAX {
                return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "too many rows to sort for FOR UPDATE")
                    .with_hint("Narrow the WHERE clause, or order by the primary key."));
            }
            all.push((values, row));
        }
    }
    all.sort_by(|(left, _), (right, _)| {
        let mut orders = order.iter().zip(left.iter().zip(right)).map(|(key, (left, right))| key.compare(left, right));
        orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    });
    Ok(all.into_iter().map(|(_, row)| row).collect())
}
