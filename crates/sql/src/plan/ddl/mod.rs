//! CREATE, DROP, TRUNCATE and ALTER TABLE. Each locks a name exclusively and writes one catalog row, so
//! it commits, rolls back and replicates like any other write.

mod alter;
mod definition;
mod literals;
mod readers;
pub mod relations;
pub(super) mod schema;
mod view;

use freshet_types::database::TableLock;
use freshet_types::{SqlError, SqlResult, SqlState, Table};
use sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use sqlparser::ast::{self, CreateTableOptions, ObjectName, ObjectType, SqlOption, Statement};

use super::execution::Execution;
use super::{Tag, refuse};
use crate::namespace::Reference;
use crate::scalar::identifier;
use crate::statement::RowSink;

pub async fn execute(statement: &Statement, execution: &mut Execution<'_>, sink: &mut dyn RowSink) -> SqlResult<Tag> {
    let (command, done) = match statement {
        Statement::CreateTable(create) => ("CREATE TABLE", create_table(create, execution, sink).await),
        Statement::CreateView(create) => ("CREATE VIEW", Box::pin(view::create(create, execution)).await),
        Statement::CreateSchema { .. } => ("CREATE SCHEMA", schema::create(statement, execution, sink).await),
        Statement::Drop { object_type: ObjectType::Schema, if_exists, names, cascade, purge: false, .. } => {
            ("DROP SCHEMA", schema::drop(names, *if_exists, *cascade, execution, sink).await)
        }
        Statement::AlterTable(alter) => ("ALTER TABLE", alter::alter_table(alter, execution, sink).await),
        Statement::Truncate(tables) => ("TRUNCATE TABLE", truncate(tables, execution).await),
        Statement::Drop {
            object_type: kind @ (ObjectType::Table | ObjectType::View),
            cascade,
            if_exists,
            names,
            purge: false,
            temporary: false,
            table: None,
            ..
        } => {
            let command = if *kind == ObjectType::View { "DROP VIEW" } else { "DROP TABLE" };
            (command, drop_tables(command, names, *if_exists, *cascade, execution, sink).await)
        }
        _ => return Err(SqlError::unsupported("dropping anything but a table, a view or a schema")),
    };
    done.map(|()| Tag::plain(command))
}

async fn create_table(
    create: &ast::CreateTable,
    execution: &mut Execution<'_>,
    sink: &mut dyn RowSink,
) -> SqlResult<()> {
    check_clauses(create)?;
    let table = Reference::of(&create.name)?;
    let name = schema::place(&table, execution).await?;
    if execution.lock_new_name("CREATE TABLE", &name).await?.is_some() {
        let error = SqlError::new(SqlState::DUPLICATE_TABLE, format!("relation \"{}\" already exists", table.table));
        return skip_if(create.if_not_exists, error, sink);
    }
    let id = execution.txn.writer()?.new_table_id()?;
    let mut table = Table::new(id, name.clone());
    create.columns.iter().try_for_each(|column| definition::add_column(&mut table, column, execution.context))?;
    create.constraints.iter().try_for_each(|constraint| definition::add_constraint(&mut table, constraint))?;
    execution.txn.writer()?.define_table(&name, Some(table)).await
}

/// The parser knows some sixty clauses. The statement must equal one built from only the few that we do.
fn check_clauses(create: &ast::CreateTable) -> SqlResult<()> {
    // These tune PostgreSQL's pages and its vacuum, and change no answer.
    let is_tuning = |option: &SqlOption| matches!(option, SqlOption::KeyValue { key, .. } if identifier(key) == "fillfactor" || identifier(key).starts_with("autovacuum_"));
    let options = match &create.table_options {
        CreateTableOptions::With(options) if options.iter().all(is_tuning) => create.table_options.clone(),
        _ => CreateTableOptions::None,
    };
    let understood = CreateTableBuilder::new(create.name.clone())
        .if_not_exists(create.if_not_exists)
        .columns(create.columns.clone())
        .constraints(create.constraints.clone())
        .table_options(options);
    refuse(&[
        (create.temporary, "a temporary table"),
        (create.unlogged, "an unlogged table"),
        (create.query.is_some(), "CREATE TABLE ... AS"),
        (understood.build() != *create, "this form of CREATE TABLE"),
    ])
}

/// Or views.
async fn drop_tables(
    command: &str,
    names: &[ObjectName],
    if_exists: bool,
    cascade: bool,
    execution: &mut Execution<'_>,
    sink: &mut dyn RowSink,
) -> SqlResult<()> {
    let mut tables = Vec::new();
    for name in names {
        let name = Reference::of(name)?;
        match execution.lock_first(command, &name, TableLock::Exclusive).await? {
            Some(table) => view::check_kind(&table, command == "DROP VIEW").map(|()| tables.push(table))?,
            None => {
                let message = format!("{} \"{}\" does not exist", command["DROP ".len()..].to_lowercase(), name.table);
                let error = schema::blame(&name, SqlError::new(SqlState::UNDEFINED_TABLE, message), execution).await?;
                skip_if(if_exists, error, sink)?;
            }
        }
    }
    readers::drop_with_readers(tables, cascade, execution).await
}

/// The table takes a new id, and its old rows are vacuumed later. With no sequences, foreign keys or
/// inheritance, the options for those change nothing.
async fn truncate(truncate: &ast::Truncate, execution: &mut Execution<'_>) -> SqlResult<()> {
    refuse(&[(
        truncate.partitions.is_some() || truncate.on_cluster.is_some() || truncate.if_exists,
        "this form of TRUNCATE",
    )])?;
    for target in &truncate.table_names {
        let name = Reference::of(&target.name)?;
        let table = match execution.lock_existing("TRUNCATE TABLE", &name, TableLock::Exclusive).await {
            Ok(table) => table,
            Err(error) => return Err(schema::blame(&name, error, execution).await?),
        };
        let writer = execution.txn.writer()?;
        let emptied = Table { id: writer.new_table_id()?, ..Table::clone(&table) };
        writer.define_table(&table.name, Some(emptied)).await?;
    }
    Ok(())
}

/// IF EXISTS and IF NOT EXISTS turn an error into a notice.
fn skip_if(allowed: bool, error: SqlError, sink: &mut dyn RowSink) -> SqlResult<()> {
    if !allowed {
        return Err(error);
    }
    sink.notice(format!("{}, skipping", error.message));
    Ok(())
}
