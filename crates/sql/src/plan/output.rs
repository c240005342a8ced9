//! The select list and RETURNING: from rows of a table to rows for the client.

use freshet_types::{Column, SqlError, SqlResult, SqlState, Value};
use sqlparser::ast::{SelectItem, SelectItemQualifiedWildcardKind, WildcardAdditionalOptions};

use super::execution::Execution;
use super::rows::{BATCH_BYTES_MAX, BATCH_ROWS_MAX, fields};
use crate::error::{check_replicated, syntax_error};
use crate::memory::footprint;
use crate::namespace::Reference;
use crate::scalar::{Binder, Expr, Scope, Typed, alias_name, output_name};
use crate::statement::{OutputColumn, RowSink, check_width};

const OUTPUT_ROW_BYTES_MAX: usize = 256 << 20;
/// Through a wait for a lock.
const KEPT_BYTES_MAX: usize = 16 << 10;

/// An output column whose type may still be open.
#[derive(Clone)]
pub struct Item {
    pub name: String,
    pub value: Typed,
}

/// The binder has at most one relation.
pub fn bind_items(items: &[SelectItem], binder: &mut Binder<'_>) -> SqlResult<Vec<Item>> {
    let mut bound = Vec::with_capacity(items.len());
    for item in items {
        let plain = |options: &WildcardAdditionalOptions| *options == WildcardAdditionalOptions::default();
        let (expr, name) = match item {
            SelectItem::UnnamedExpr(expr) => (expr, output_name(expr)),
            SelectItem::ExprWithAlias { expr, alias } => (expr, alias_name(alias)?),
            SelectItem::Wildcard(options) if plain(options) => {
                let relation = binder.relations.first();
                bound.extend(all(&relation.ok_or_else(|| syntax_error("SELECT * needs a table"))?.columns)?);
                continue;
            }
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), options)
                if plain(options) =>
            {
                let wanted = Reference::of(name)?;
                let relation = binder.relations.first().filter(|relation| relation.is_named(&wanted));
                bound.extend(all(&relation.ok_or_else(|| wanted.not_in_from())?.columns)?);
                continue;
            }
            other => return Err(SqlError::unsupported(other)),
        };
        bound.push(Item { name, value: binder.bind(expr)? });
    }
    Ok(bound)
}

fn all(columns: &[Column]) -> SqlResult<impl Iterator<Item = Item>> {
    columns.iter().try_for_each(check_replicated)?;
    let item = |(index, column): (usize, &Column)| Item {
        name: column.name.clone(),
        value: Typed::new(Expr::Column(index), column.ty),
    };
    Ok(columns.iter().enumerate().map(item))
}

pub fn settle(items: Vec<Item>, binder: &mut Binder<'_>) -> SqlResult<(Vec<Expr>, Vec<OutputColumn>)> {
    check_width(items.len())?;
    let settled = items
        .into_iter()
        .map(|Item { name, value }| binder.settle(value).map(|(expr, ty)| (expr, OutputColumn { name, ty })));
    settled.collect()
}

/// A write's RETURNING list, if it has one, and the columns that it gives.
pub type Returning = (Option<Vec<Expr>>, Option<Vec<OutputColumn>>);

pub fn bind_returning(items: Option<&[SelectItem]>, binder: &mut Binder<'_>) -> SqlResult<Returning> {
    Ok(items.map(|items| settle(bind_items(items, binder)?, binder)).transpose()?.unzip())
}

/// Counts the rows of a statement, and sends them on if it returns any.
pub struct Output<'a> {
    columns: &'a [Column],
    client: Option<(&'a [Expr], &'a mut dyn RowSink)>,
    scope: Scope<'a>,
    rows: Vec<Vec<Value>>,
    bytes: usize,
    count: u64,
}

impl<'a> Output<'a> {
    pub fn new(columns: &'a [Column], client: Option<(&'a [Expr], &'a mut dyn RowSink)>, scope: Scope<'a>) -> Self {
        Output { columns, client, scope, rows: Vec::new(), bytes: 0, count: 0 }
    }

    pub async fn push(&mut self, row: &[u8], execution: &mut Execution<'_>) -> SqlResult<()> {
        self.count += 1;
        let Some((exprs, _)) = self.client else { return Ok(()) };
        self.scope.context.interrupt.check()?;
        let scope = Scope { row: &fields(self.columns, row)?, ..self.scope };
        let mut values = Vec::with_capacity(exprs.len());
        for expr in exprs {
            let value = expr.value(&scope)?;
            self.bytes += footprint(&value);
            if self.bytes > OUTPUT_ROW_BYTES_MAX {
                let message = format!("a result row may have {OUTPUT_ROW_BYTES_MAX} bytes");
                return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
            }
            values.push(value);
        }
        self.rows.push(values);
        if self.rows.len() >= BATCH_ROWS_MAX || self.bytes >= BATCH_BYTES_MAX {
            self.flush(execution).await?;
        }
        Ok(())
    }

    /// Before a wait for a lock.
    pub async fn rest(&mut self, execution: &mut Execution<'_>) -> SqlResult<()> {
        if self.bytes > KEPT_BYTES_MAX { self.flush(execution).await.map(drop) } else { Ok(()) }
    }

    /// Waits until the client has all the rows so far.
    pub async fn catch_up(&mut self, execution: &mut Execution<'_>) -> SqlResult<()> {
        self.flush(execution).await?;
        let Some((_, sink)) = &mut self.client else { return Ok(()) };
        execution.catch_up(*sink).await
    }

    /// Returns how many rows there have been. Every statement that has a cursor ends with this.
    pub async fn flush(&mut self, execution: &mut Execution<'_>) -> SqlResult<u64> {
        execution.return_permit()?;
        if let Some((_, sink)) = self.client.as_mut().filter(|_| !self.rows.is_empty()) {
            execution.send(&self.rows, None, *sink).await?;
            self.rows.clear();
            self.bytes = 0;
        }
        Ok(self.count)
    }
}
