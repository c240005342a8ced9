//! The table that a statement names, and its columns.

use std::borrow::Cow;
use std::sync::Arc;

use freshet_types::database::{TableLock, Transaction};
use freshet_types::{Column, SqlError, SqlResult, SqlState, Table, TableName};
use sqlparser::ast::{self, Ident, ObjectName, Statement};

use super::execution::{Execution, changes_system_table, writes_view};
use super::simple_query::{Named, Origin, SimpleQuery};
use crate::lookup::Found;
use crate::namespace::{Reference, undefined_schema};
use crate::quote::quote_name;
use crate::scalar::{Relation, identifier};
use crate::statement::Context;
use crate::system::names::{kind_of_relation, schema_oid};

/// What must be found in the catalog before a statement can be planned or run.
pub enum Subject<'a> {
    /// DDL finds its own tables.
    Schema,
    /// A query's plan looks up [its own tables](super::reads).
    Read,
    Write {
        command: &'static str,
        table: Reference<'a>,
    },
}

impl<'a> Subject<'a> {
    pub fn of(statement: &'a Statement) -> SqlResult<Subject<'a>> {
        let write = |command, name| Ok(Subject::Write { command, table: Reference::of(name)? });
        match statement {
            Statement::Insert(ast::Insert { table: ast::TableObject::TableName(name), .. }) => write("INSERT", name),
            Statement::Update(update) => write("UPDATE", Named::of(&update.table)?.name),
            Statement::Delete(delete) => write("DELETE", Named::deleted_from(delete)?.name),
            Statement::Query(query) => match SimpleQuery::of(query) {
                Ok(SimpleQuery { origin: Origin::Table(table), locking: true, .. }) => {
                    write("SELECT FOR UPDATE", table.name)
                }
                _ => Ok(Subject::Read),
            },
            Statement::Explain { .. } => Ok(Subject::Read),
            Statement::CreateSchema { .. }
            | Statement::CreateTable(_)
            | Statement::CreateView(_)
            | Statement::Drop { .. }
            | Statement::Truncate(_)
            | Statement::AlterTable(_) => Ok(Subject::Schema),
            other => {
                let text = other.to_string();
                Err(SqlError::unsupported(text.split(' ').take(2).collect::<Vec<_>>().join(" ")))
            }
        }
    }

    pub fn into_owned(self) -> Subject<'static> {
        match self {
            Subject::Schema => Subject::Schema,
            Subject::Read => Subject::Read,
            Subject::Write { command, table } => Subject::Write { command, table: table.into_owned() },
        }
    }

    /// The definition that the statement's view shows.
    pub async fn look_up(&self, execution: &mut Execution<'_>) -> SqlResult<Option<Arc<Table>>> {
        match self {
            Subject::Schema => Ok(None),
            // Even a query of no table fixes the snapshot of a REPEATABLE READ transaction.
            Subject::Read => execution.view().await.map(|_| None),
            Subject::Write { table, .. } => {
                match table.find(execution.context, &*execution.view().await?)?.map(|allowed| allowed.found) {
                    Some(Found::Stored(table)) => Ok(Some(table)),
                    Some(Found::System(_)) => Err(changes_system_table()),
                    Some(Found::View(..)) => Err(writes_view()),
                    None => Err(table.undefined()),
                }
            }
        }
    }

    /// The definition to run with, which a write locks.
    pub async fn open(&self, execution: &mut Execution<'_>) -> SqlResult<Option<Arc<Table>>> {
        match self {
            Subject::Write { command, table } => {
                execution.lock_existing(command, table, TableLock::Shared).await.map(Some)
            }
            _ => self.look_up(execution).await,
        }
    }
}

/// Returns whether other tables inherit from this one, since COPY leaves those out. It leaves out generated columns too,
/// which the query that stands for it here would not.
pub async fn check_copy_of_table(
    name: &ObjectName,
    columns: &[Ident],
    transaction: &mut dyn Transaction,
    context: &Context,
) -> SqlResult<bool> {
    let view = Execution::new(transaction, context).view().await?;
    let reference = Reference::within(name, context.database_name())?;
    for candidate in reference.candidates(&context.session.search_path) {
        match view.table(&candidate.spelled())? {
            Some(table) if table.children.is_empty() => {
                return refuse_copy_of_generated(&table, name, columns).map(|()| false);
            }
            Some(table)
                if kind_of_relation(&reference, &context.with_catalog(view.clone()))?.as_deref() == Some("r") =>
            {
                return refuse_copy_of_generated(&table, name, columns).map(|()| true);
            }
            Some(_) => {
                let hint = format!("Write COPY (SELECT * FROM {name}), or COPY (SELECT * FROM ONLY {name}).");
                return Err(SqlError::unsupported("COPY of a table with partitions").with_hint(hint));
            }
            None => {}
        }
    }
    Ok(false)
}

/// The error for a COPY of this table, whose query has failed. Unlike a query it names the schema, if that is missing too.
pub async fn blame_copy_to(
    name: &ObjectName,
    error: SqlError,
    transaction: &mut dyn Transaction,
    context: &Context,
) -> SqlResult<SqlError> {
    let Some(schema) =
        Reference::within(name, context.database_name())?.schema.filter(|_| error.state == SqlState::UNDEFINED_TABLE)
    else {
        return Ok(error);
    };
    let view = Execution::new(transaction, context).view().await?;
    let exists = schema_oid(&schema, &context.with_catalog(view))?.is_some();
    Ok(if exists { error } else { undefined_schema(&schema) })
}

fn refuse_copy_of_generated(table: &Table, name: &ObjectName, columns: &[Ident]) -> SqlResult<()> {
    let is_copied = |column: &&Column| columns.is_empty() || columns.iter().any(|it| identifier(it) == column.name);
    if !table.columns.iter().filter(is_copied).any(|column| column.is_generated) {
        return Ok(());
    }
    let others: Vec<_> = table.columns.iter().filter(|it| !it.is_generated).map(|it| quote_name(&it.name)).collect();
    let hint = format!("Write COPY {name} ({}), or COPY (SELECT * FROM {name}).", others.join(", "));
    Err(SqlError::unsupported("COPY of a table with its generated columns").with_hint(hint))
}

pub fn relation<'a>(table: &'a Table, alias: Option<&'a Ident>) -> Relation<'a> {
    let TableName { schema, table: name } = table.names();
    let (schema, name) = alias.map_or((Some(schema), name), |alias| (None, identifier(alias)));
    Relation { schema, name, columns: Cow::Borrowed(&table.columns) }
}

pub fn column_index(table: &Table, ident: &Ident) -> SqlResult<usize> {
    let name = identifier(ident);
    table.column_index(&name).ok_or_else(|| {
        let message = format!("column \"{name}\" of relation \"{}\" does not exist", table.names().table);
        SqlError::new(SqlState::UNDEFINED_COLUMN, message)
    })
}

/// A column as INSERT and SET name it. Only the fields of composite types could follow a dot.
pub fn column_name(name: &ObjectName) -> SqlResult<&Ident> {
    match name.0.as_slice() {
        [ast::ObjectNamePart::Identifier(ident)] => Ok(ident),
        _ => Err(SqlError::new(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist"))
            .with_hint("Name the column without its table.")),
    }
}

/// Distinct columns, in the order given.
pub fn column_list<'a>(table: &Table, names: impl IntoIterator<Item = &'a Ident>) -> SqlResult<Vec<usize>> {
    let mut indexes = Vec::new();
    for name in names {
        let index = column_index(table, name)?;
        if indexes.contains(&index) {
            let message = format!("column \"{}\" specified more than once", table.columns[index].name);
            return Err(SqlError::new(SqlState::DUPLICATE_COLUMN, message));
        }
        indexes.push(index);
    }
    Ok(indexes)
}
