//! Rows that are streamed from one source: from nothing, from `generate_series`, or from one table in key order,
//! forwards or backwards.
//!
//! A read of a table gets here from its [typed tree](super::tree). What is bound here has no table, or is SELECT FOR
//! UPDATE, which has nowhere else to go, and so may search a whole table, or sort.

use std::sync::Arc;
use std::time::Duration;

use freshet_types::Type::Int8;
use freshet_types::database::KeyedRow;
use freshet_types::{Column, SqlError, SqlResult, SqlState, Table, Type, Value};

use super::access::Access;
use super::cursor::Cursor;
use super::execution::Execution;
use super::filter::Filter;
use super::order::{SortKey, chosen_keys, key_direction};
use super::output::{self, Item, Output};
use super::rows::BATCH_ROWS_MAX;
use super::simple_query::{Origin, SimpleQuery};
use super::source::{self, Source};
use super::stepping::{Rest, Stepping};
use super::target::relation;
use super::{Tag, refuse};
use crate::memory::Tally;
use crate::namespace::is_only;
use crate::scalar::{Binder, Expr, Scope};
use crate::statement::{OutputColumn, RowSink};
use crate::wait;

pub struct Select {
    selection: Selection,
    items: Vec<Expr>,
    /// An aggregate of no rows is a NULL.
    is_aggregate: bool,
}

/// All of a query but its select list.
pub struct Selection {
    source: Source,
    filter: Option<Expr>,
    limit: Option<Expr>,
    offset: Option<Expr>,
}

impl Select {
    pub fn bind<'a>(
        query: &SimpleQuery<'a>,
        table: Option<&'a Arc<Table>>,
        binder: &mut Binder<'a>,
    ) -> SqlResult<(Select, Vec<OutputColumn>)> {
        let (selection, items) = Selection::bind(query, table, binder)?;
        let (items, columns) = output::settle(items, binder)?;
        Ok((Select { selection, items, is_aggregate: false }, columns))
    }

    /// Gives `items` for each row of `table` that passes `filter`.
    pub fn of_table(table: Arc<Table>, access: Access, filter: Option<Expr>, items: Vec<Expr>) -> Select {
        let source = Source::Table { table, access, locking: false, sort: Vec::new() };
        Select { selection: Selection { source, filter, limit: None, offset: None }, items, is_aggregate: false }
    }

    /// Applies OFFSET and LIMIT.
    pub fn within(self, offset: Option<Expr>, limit: Option<Expr>) -> Select {
        Select { selection: Selection { offset, limit, ..self.selection }, ..self }
    }

    /// Gives only the first row, or a NULL if there is none, as the `min` or `max` of a key does.
    pub fn first_or_null(self) -> Select {
        Select { is_aggregate: true, ..self.within(None, Some(Expr::Constant(Value::Int(1)))) }
    }

    pub fn has_table(&self) -> bool {
        matches!(self.selection.source, Source::Table { .. })
    }

    pub async fn execute(
        &self,
        scope: Scope<'_>,
        execution: &mut Execution<'_>,
        sink: &mut dyn RowSink,
    ) -> SqlResult<Tag> {
        let mut output = Output::new(self.selection.columns(), Some((&self.items, &mut *sink)), scope);
        if let Some(stepping) = execution.stepping {
            Box::pin(self.selection.step(stepping, scope, &mut output, execution)).await?;
            return Ok(Tag::counted("SELECT", output.flush(execution).await?));
        }
        self.selection.open(scope, execution).await?.pour(&mut output, execution).await?;
        let count = output.flush(execution).await?;
        if self.is_aggregate && count == 0 {
            sink.rows(&[vec![Value::Null]], execution.txn.rests_on()).await?;
        }
        Ok(Tag::counted("SELECT", count.max(self.is_aggregate.into())))
    }
}

impl Selection {
    /// `table` is the one that the query names, if it locks its rows.
    pub fn bind<'a>(
        query: &SimpleQuery<'a>,
        table: Option<&'a Arc<Table>>,
        binder: &mut Binder<'a>,
    ) -> SqlResult<(Selection, Vec<Item>)> {
        let mut count = |expr: Option<_>, clause| expr.map(|expr| binder.argument(expr, Int8, clause)).transpose();
        let (limit, offset) = (count(query.limit, "LIMIT")?, count(query.offset, "OFFSET")?);
        let (mut source, items) = match (query.origin, table) {
            (Origin::Nothing, _) => source::in_select_list(query, binder)?,
            (Origin::Function(named, arguments), _) => {
                (source::in_from(named, arguments, binder)?, output::bind_items(query.items, binder)?)
            }
            (Origin::Table(named), Some(table)) => {
                refuse(&[(!table.children.is_empty() && !is_only(named.name), "a table with descendants here")])?;
                binder.relations.push(relation(table, named.alias.map(|alias| &alias.name)));
                let (table, access, locking) = (table.clone(), Access::default(), query.locking);
                (Source::Table { table, access, locking, sort: Vec::new() }, output::bind_items(query.items, binder)?)
            }
            (Origin::Table(_), None) => return Err(SqlError::unsupported("this table here")),
        };
        let filter = query.filter.map(|filter| binder.argument(filter, Type::Bool, "WHERE")).transpose()?;
        let order = query.order.iter().map(|key| SortKey::bind(key, &items, binder)).collect::<SqlResult<Vec<_>>>()?;
        if let Source::Table { table, access, sort, .. } = &mut source {
            *access = Access::plan(table, filter.as_ref());
            match key_direction(&order, table, 0, access) {
                Some((descending, _)) => access.descending = descending,
                None => *sort = order,
            }
        } else {
            refuse(&[(!order.is_empty(), "ORDER BY here")])?;
        }
        Ok((Selection { source, filter, limit, offset }, items))
    }

    /// Those of the rows that a [`Reader`] gives.
    pub fn columns(&self) -> &[Column] {
        match &self.source {
            Source::Nothing | Source::Sleep(_) => &[],
            Source::Series(_, column) | Source::Wait(_, column) => std::slice::from_ref(column),
            Source::Table { table, .. } => &table.columns,
        }
    }

    /// Locks and gives the rows of one Execute.
    async fn step(
        &self,
        stepping: &Stepping,
        scope: Scope<'_>,
        output: &mut Output<'_>,
        execution: &mut Execution<'_>,
    ) -> SqlResult<()> {
        let Source::Table { table, access, sort, .. } = &self.source else { unreachable!("only a table is locked") };
        let filter = Filter { columns: self.columns(), condition: self.filter.as_ref(), scope };
        let earlier = stepping.rest.lock().take();
        let mut rest = match earlier {
            Some(rest) => rest,
            None => {
                let (skip, take) = row_bounds(&self.offset, &self.limit, &scope)?;
                let (keys, _tally) = chosen_keys(table, access, sort, filter, execution).await?;
                Rest { keys: keys.into(), _tally, skip, take }
            }
        };
        let mut wanted = stepping.rows_max.min(rest.take);
        while wanted > 0 && !rest.keys.is_empty() {
            let count = rest.skip.saturating_add(wanted).min(rest.keys.len()).min(BATCH_ROWS_MAX);
            let keys = (rest.keys.drain(..count).collect(), Tally::default());
            let cursor = Cursor::locking(table.id, keys, filter, execution).await?;
            let mut reader = Reader { cursor, skip: rest.skip, take: wanted };
            reader.pour(output, execution).await?;
            (rest.skip, rest.take, wanted) = (reader.skip, rest.take - (wanted - reader.take), reader.take);
            execution.pause().await?;
        }
        *stepping.rest.lock() = Some(rest);
        Ok(())
    }

    pub async fn open<'a>(&'a self, scope: Scope<'a>, execution: &mut Execution<'_>) -> SqlResult<Reader<'a>> {
        let (skip, take) = row_bounds(&self.offset, &self.limit, &scope)?;
        let filter = Filter { columns: self.columns(), condition: self.filter.as_ref(), scope };
        let one_row = || Cursor::listed(vec![KeyedRow { key: Vec::new(), row: Vec::new() }], filter);
        let cursor = match &self.source {
            Source::Nothing => one_row(),
            Source::Sleep(seconds) => {
                if let Value::Float(seconds @ 0.0..) = seconds.value(&scope)? {
                    Box::pin(tokio::time::sleep(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX))).await;
                }
                one_row()
            }
            Source::Wait(arguments, _) => {
                let (lsn, timeout) = (arguments[0].value(&scope)?, arguments[1].value(&scope)?);
                let status = Box::pin(wait::call(lsn, timeout, execution.txn, execution.context)).await?;
                let mut row = Vec::new();
                freshet_types::row::encode(&[status], &mut row);
                Cursor::listed(vec![KeyedRow { key: Vec::new(), row }], filter)
            }
            Source::Series(bounds, _) => {
                match (bounds[0].value(&scope)?, bounds[1].value(&scope)?, bounds[2].value(&scope)?) {
                    (Value::Int(_), Value::Int(_), Value::Int(0)) => {
                        return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "step size cannot equal zero"));
                    }
                    (Value::Int(first), Value::Int(last), Value::Int(step)) => {
                        Cursor::series(first, last, step, filter)
                    }
                    _ => Cursor::listed(Vec::new(), filter),
                }
            }
            Source::Table { table, access, locking, sort } if sort.is_empty() => {
                Cursor::open(table, access, filter, *locking, execution).await?
            }
            Source::Table { table, access, sort, .. } => {
                let keys = Box::pin(chosen_keys(table, access, sort, filter, execution)).await?;
                Box::pin(Cursor::locking(table.id, keys, filter, execution)).await?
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

    async fn pour(&mut self, output: &mut Output<'_>, execution: &mut Execution<'_>) -> SqlResult<()> {
        while let Some(rows) = self.next(execution).await? {
            for row in rows {
                output.push(&row.row, execution).await?;
            }
            if self.cursor.is_held_up() {
                Box::pin(output.rest(execution)).await?;
            }
            if execution.must_rest() {
                self.cursor.rest();
                Box::pin(output.catch_up(execution)).await?;
            }
        }
        Ok(())
    }
}

/// How many rows OFFSET skips, and how many LIMIT then takes.
pub fn row_bounds(offset: &Option<Expr>, limit: &Option<Expr>, scope: &Scope<'_>) -> SqlResult<(usize, usize)> {
    let skip = row_count(offset, scope, "OFFSET", SqlState::INVALID_ROW_COUNT_IN_OFFSET)?.unwrap_or(0);
    let take = row_count(limit, scope, "LIMIT", SqlState::INVALID_ROW_COUNT_IN_LIMIT)?.unwrap_or(usize::MAX);
    Ok((skip, take))
}

fn row_count(count: &Option<Expr>, scope: &Scope<'_>, clause: &str, state: SqlState) -> SqlResult<Option<usize>> {
    let Some(Value::Int(count)) = count.as_ref().map(|count| count.value(scope)).transpose()? else { return Ok(None) };
    usize::try_from(count).map(Some).map_err(|_| SqlError::new(state, format!("{clause} must not be negative")))
}
