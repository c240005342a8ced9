//! CREATE SCHEMA and DROP SCHEMA.
//!
//! A schema's catalog entry is that of a table with an empty name and no columns. Creating a table shares
//! the lock on that entry, so a schema cannot be dropped from under it.

use freshet_types::database::TableLock;
use freshet_types::name::PUBLIC;
use freshet_types::{SqlError, SqlResult, SqlState, Table, TableName};
use sqlparser::ast::{ObjectName, SchemaName, Statement};

use super::skip_if;
use crate::error::syntax_error;
use crate::namespace::{Reference, undefined_schema};
use crate::plan::execution::Execution;
use crate::plan::refuse;
use crate::statement::RowSink;
use crate::system;

pub async fn create(statement: &Statement, execution: &mut Execution<'_>, sink: &mut dyn RowSink) -> SqlResult<()> {
    let Statement::CreateSchema {
        schema_name: SchemaName::Simple(name),
        if_not_exists,
        or_replace: false,
        with: None,
        options: None,
        default_collate_spec: None,
        clone: None,
    } = statement
    else {
        return Err(SqlError::unsupported("this form of CREATE SCHEMA"));
    };
    let schema = schema_name(name)?;
    if schema.starts_with("pg_") {
        return Err(SqlError::new(SqlState::RESERVED_NAME, format!("unacceptable schema name \"{schema}\""))
            .with_detail("The prefix \"pg_\" is reserved for system schemas."));
    }
    let name = entry(&schema);
    if execution.lock_new_name("CREATE SCHEMA", &name).await?.is_some() || is_built_in(&schema) {
        let error = SqlError::new(SqlState::DUPLICATE_SCHEMA, format!("schema \"{schema}\" already exists"));
        return skip_if(*if_not_exists, error, sink);
    }
    let writer = execution.txn.writer()?;
    let table = Table::new(writer.new_table_id()?, name.clone());
    writer.define_table(&name, Some(table)).await
}

pub async fn drop(
    names: &[ObjectName],
    if_exists: bool,
    cascade: bool,
    execution: &mut Execution<'_>,
    sink: &mut dyn RowSink,
) -> SqlResult<()> {
    for name in names {
        let schema = schema_name(name)?;
        refuse(&[(is_built_in(&schema), "dropping a built-in schema")])?;
        if execution.lock_table("DROP SCHEMA", &entry(&schema), TableLock::Exclusive).await?.is_none() {
            skip_if(if_exists, undefined_schema(&schema), sink)?;
            continue;
        }
        let writer = execution.txn.writer()?;
        let mut entries = writer.newest_view().await?.tables()?;
        entries.retain(|table| table.names().schema == schema);
        if !cascade && entries.len() > 1 {
            let message = format!("cannot drop schema {schema} because other objects depend on it");
            return Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                .with_hint("Use DROP SCHEMA ... CASCADE to drop its tables too."));
        }
        for table in &entries {
            writer.lock_table(&table.name, TableLock::Exclusive).await?;
        }
        super::readers::drop_with_readers(entries, cascade, execution).await?;
    }
    Ok(())
}

/// The name that a new table gets: in the schema given, or in the first on the search path that exists.
pub async fn place(table: &Reference<'_>, execution: &mut Execution<'_>) -> SqlResult<String> {
    let context = execution.context;
    let schemas: Vec<_> =
        table.schema.as_deref().map_or_else(|| context.session.search_path.named().collect(), |it| vec![it]);
    for schema in schemas {
        refuse(&[(system::is_reserved(schema), "creating a table in a system schema")])?;
        if schema == PUBLIC || execution.lock_table("CREATE TABLE", &entry(schema), TableLock::Shared).await?.is_some()
        {
            return Ok(TableName::new(schema, &*table.table).to_string());
        }
    }
    let none = || SqlError::new(SqlState::INVALID_SCHEMA_NAME, "no schema has been selected to create in");
    Err(table.schema.as_deref().map_or_else(none, undefined_schema))
}

/// The error for a table that DDL or COPY FROM has not found. As in PostgreSQL, it names the schema if that is missing too.
pub async fn blame(table: &Reference<'_>, error: SqlError, execution: &mut Execution<'_>) -> SqlResult<SqlError> {
    match table.schema.as_deref() {
        Some(schema) if error.state == SqlState::UNDEFINED_TABLE && !is_built_in(schema) => {
            let exists = execution.txn.writer()?.newest_view().await?.table(&entry(schema))?.is_some();
            Ok(if exists { error } else { undefined_schema(schema) })
        }
        _ => Ok(error),
    }
}

fn entry(schema: &str) -> String {
    TableName::new(schema, "").to_string()
}

fn schema_name(name: &ObjectName) -> SqlResult<String> {
    match Reference::of(name)? {
        Reference { schema: None, table: schema } => Ok(schema.into_owned()),
        _ => Err(syntax_error("a schema's name has only one part")),
    }
}

fn is_built_in(schema: &str) -> bool {
    schema == PUBLIC || system::is_reserved(schema)
}
