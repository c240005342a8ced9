//! ALTER TABLE ADD COLUMN and ADD PRIMARY KEY.
//!
//! A new column whose default is the same for every row costs nothing: old rows read that value from
//! the definition. A volatile default, or a new key, copies the table under a new id.
//!
//! The copies are of the newest rows, and are the transaction's own writes, which it sees whatever its snapshot. That is so
//! of PostgreSQL's rewrite for a default too. But a new key must show nothing that the snapshot lacks,
//! so if the rows have changed since, the transaction may commit but not read them.

use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::database::TableLock;
use freshet_types::{KeyRange, SqlError, SqlResult, SqlState, Table};
use sqlparser::ast::{self, AlterTableOperation};

use super::definition::{add_column, add_constraint, duplicate_column};
use super::skip_if;
use super::view::check_kind;
use crate::namespace::Reference;
use crate::plan::conflict::OnConflict;
use crate::plan::execution::Execution;
use crate::plan::inserter::Inserter;
use crate::plan::rows::{BATCH_BYTES_MAX, BATCH_ROWS_MAX, RowBuilder, fields};
use crate::plan::{assignment, refuse, subquery};
use crate::scalar::{Binder, Expr, Scope, identifier};
use crate::statement::{Context, RowSink};

/// A transaction's latest writes are not yet among the store's wide rows. No row this long stays in their batch.
const UNLISTED_ROW_BYTES_MAX: usize = 4 << 20;
/// The most that a value takes beyond the bytes of its text.
const FIELD_OVERHEAD_BYTES: usize = 32;

pub async fn alter_table(
    alter: &ast::AlterTable,
    execution: &mut Execution<'_>,
    sink: &mut dyn RowSink,
) -> SqlResult<()> {
    let foreign = alter.location.is_some() || alter.on_cluster.is_some() || alter.table_type.is_some();
    refuse(&[(foreign, "this form of ALTER TABLE")])?;
    let table = Reference::of(&alter.name)?;
    let Some(old) = execution.lock_first("ALTER TABLE", &table, TableLock::Exclusive).await? else {
        return skip_if(alter.if_exists, super::schema::blame(&table, table.undefined(), execution).await?, sink);
    };
    let mut new = Table::clone(&old);
    alter.operations.iter().try_for_each(|operation| apply(operation, &mut new, execution.context, sink))?;

    let mut binder = Binder::new(&[], &[], &execution.context.locale);
    let mut values: Vec<_> = (0..old.columns.len()).map(Expr::Column).collect();
    for column in &new.columns[old.columns.len()..] {
        values.push(assignment::default(column, &mut binder)?);
    }
    let sets = subquery::sets(&binder.sets, execution).await?;
    let scope = execution.scope(&sets);
    let is_volatile = !values[old.columns.len()..].iter().all(Expr::is_fixed);
    if new.primary_key != old.primary_key || is_volatile {
        new.id = execution.txn.writer()?.new_table_id()?;
        if !is_volatile && !sees_newest_rows(&old, execution).await? {
            execution.txn.writer()?.forbid_reading(new.id);
        }
        execution.txn.writer()?.define_table(&old.name, Some(new.clone())).await?;
        return copy_rows(&old, &new, &values, scope, execution).await;
    }
    for (column, value) in new.columns.iter_mut().zip(&values).skip(old.columns.len()) {
        column.missing = value.value(&scope)?;
        if column.not_null && column.missing.is_null() && has_rows(&old, execution).await? {
            let message = format!("column \"{}\" of relation \"{}\" contains null values", column.name, table.table);
            return Err(SqlError::new(SqlState::NOT_NULL_VIOLATION, message).with_hint("Give the column a default."));
        }
    }
    check_rows_fit(&old, &new, &values, scope, execution).await?;
    execution.txn.writer()?.define_table(&old.name, Some(new)).await
}

/// Fails if the new columns take a row beyond the limit. No backup of it could be loaded. Rows are read only if one may be near it.
async fn check_rows_fit(
    old: &Table,
    new: &Table,
    values: &[Expr],
    scope: Scope<'_>,
    execution: &mut Execution<'_>,
) -> SqlResult<()> {
    let (view, all) = (execution.txn.writer()?.newest_view().await?, KeyRange::default());
    let widest = view.wide_rows().map_or(0, |rows| rows.within(old.id, std::slice::from_ref(&all)));
    let added: usize = new.columns.iter().map(|column| column.missing_bytes() + FIELD_OVERHEAD_BYTES).sum();
    if new.columns.len() == old.columns.len() || widest.max(UNLISTED_ROW_BYTES_MAX) + added <= ROW_BYTES_MAX {
        return Ok(());
    }
    let (mut scan, mut builder) = (view.scan(old.id, &all)?, RowBuilder::default());
    let mut built_bytes = 0;
    while let Some((_, row)) = scan.next()? {
        built_bytes += builder.build(new, values, &Scope { row: &fields(&old.columns, row)?, ..scope })?.len();
        if built_bytes > BATCH_BYTES_MAX {
            built_bytes = 0;
            execution.pause().await?;
        }
    }
    Ok(())
}

fn apply(
    operation: &AlterTableOperation,
    table: &mut Table,
    context: &Context,
    sink: &mut dyn RowSink,
) -> SqlResult<()> {
    match operation {
        AlterTableOperation::AddColumn { if_not_exists, column_def, column_position: None, .. } => {
            check_kind(table, false)?;
            let name = identifier(&column_def.name);
            match table.column_index(&name) {
                Some(_) => skip_if(*if_not_exists, duplicate_column(table, &name), sink),
                None => add_column(table, column_def, context),
            }
        }
        AlterTableOperation::AddConstraint { constraint, not_valid: false } => {
            check_kind(table, false)?;
            add_constraint(table, constraint)
        }
        // PostgreSQL applies some of these to a view too.
        other => Err(SqlError::unsupported(format_args!("ALTER TABLE ... {other}"))),
    }
}

async fn has_rows(table: &Table, execution: &mut Execution<'_>) -> SqlResult<bool> {
    let view = execution.txn.writer()?.newest_view().await?;
    Ok(view.scan(table.id, &KeyRange::default())?.next()?.is_some())
}

/// Under REPEATABLE READ the statement's view may not.
async fn sees_newest_rows(table: &Table, execution: &mut Execution<'_>) -> SqlResult<bool> {
    let (newest, seen) = (execution.txn.writer()?.newest_view().await?, execution.view().await?);
    if seen.lsn() >= newest.lsn() {
        return Ok(true);
    }
    let all = KeyRange::default();
    let (mut seen, mut newest) = (seen.scan(table.id, &all)?, newest.scan(table.id, &all)?);
    loop {
        for _ in 0..BATCH_ROWS_MAX {
            match (seen.next()?, newest.next()?) {
                (None, None) => return Ok(true),
                (seen, newest) if seen != newest => return Ok(false),
                _ => {}
            }
        }
        execution.pause().await?;
    }
}

async fn copy_rows(
    old: &Table,
    new: &Table,
    values: &[Expr],
    scope: Scope<'_>,
    execution: &mut Execution<'_>,
) -> SqlResult<()> {
    let mut scan = execution.txn.writer()?.newest_view().await?.scan(old.id, &KeyRange::default())?;
    let mut inserter = Inserter::new(new, &OnConflict::Fail, None, scope);
    while let Some((_, row)) = scan.next()? {
        inserter.add(values, &fields(&old.columns, row)?, execution).await?;
    }
    inserter.finish(execution).await.map(drop)
}
