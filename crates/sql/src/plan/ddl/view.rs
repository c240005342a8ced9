//! CREATE VIEW.
//!
//! A view is a catalog entry with a query and no rows. It remembers what its names meant, and shares their locks while it
//! is made, so nothing that it reads can be dropped from under it. It remembers [what its literals meant](super::literals) too.

use freshet_types::database::TableLock;
use freshet_types::{Column, SqlError, SqlResult, SqlState, Table, ViewQuery};
use sqlparser::ast::{self, CreateTableOptions, Statement};

use super::literals::pin;
use super::{relations, schema};
use crate::namespace::Reference;
use crate::plan::execution::Execution;
use crate::plan::refuse;
use crate::scalar::identifier;
use crate::statement::Context;
use crate::syntax::{parse_query, stored_text};
use crate::system;

pub async fn create(create: &ast::CreateView, execution: &mut Execution<'_>) -> SqlResult<()> {
    let ast::CreateView { name, query, or_replace, columns: names, .. } = create;
    let has_other_clause = create.or_alter
        || create.secure
        || create.if_not_exists
        || create.with_no_schema_binding
        || create.comment.is_some()
        || create.to.is_some()
        || create.params.is_some()
        || !create.cluster_by.is_empty()
        || names.iter().any(|column| column.data_type.is_some() || column.options.is_some());
    refuse(&[
        (create.materialized, "a materialized view"),
        (create.temporary, "a temporary view"),
        (create.options != CreateTableOptions::None, "a view with options"),
        (has_other_clause, "this form of CREATE VIEW"),
    ])?;
    let reference = Reference::of(name)?;
    let name = schema::place(&reference, execution).await?;
    let former = match or_replace {
        true => execution.lock_table("CREATE VIEW", &name, TableLock::Exclusive).await?,
        false => execution.lock_new_name("CREATE VIEW", &name).await?,
    };
    let reads = lock_what_it_reads(query, execution).await?;

    let (context, mut query) = (execution.context, query.clone());
    let view = execution.txn.writer()?.newest_view().await?;
    let signature = pin(&mut query, &context.with_catalog(view.clone()), |query, literals| {
        let context = Context { labels: None, stored_literals: Some(literals.clone()), ..context.clone() };
        context.runtime.query_engine.describe(&Statement::Query(query.clone()), &[], view, &context)
    })?;
    refuse(&[(!signature.parameters.is_empty(), "a parameter in a view")])?;
    let mut columns: Vec<_> = signature.columns.into_iter().flatten().map(|it| Column::new(it.name, it.ty)).collect();
    if names.len() > columns.len() {
        return Err(crate::error::syntax_error("CREATE VIEW specifies more column names than columns"));
    }
    columns.iter_mut().zip(names).for_each(|(column, given)| column.name = identifier(&given.name).into_owned());
    if let Some((_, twice)) =
        columns.iter().enumerate().find(|&(at, it)| columns[..at].iter().any(|other| other.name == it.name))
    {
        return Err(SqlError::new(
            SqlState::DUPLICATE_COLUMN,
            format!("column \"{}\" specified more than once", twice.name),
        ));
    }
    let id = match former {
        None => execution.txn.writer()?.new_table_id()?,
        Some(_) if !or_replace => {
            return Err(SqlError::new(
                SqlState::DUPLICATE_TABLE,
                format!("relation \"{}\" already exists", reference.table),
            ));
        }
        Some(former) => check_replacement(&former, &columns).map(|()| former.id)?,
    };
    let search_path = context.session.search_path.named().map(str::to_owned).collect();
    let view = Some(ViewQuery { sql: stored_text(*query, parse_query)?, search_path, reads, ..ViewQuery::default() });
    execution.txn.writer()?.define_table(&name, Some(Table { columns, view, ..Table::new(id, name.clone()) })).await
}

async fn lock_what_it_reads(query: &ast::Query, execution: &mut Execution<'_>) -> SqlResult<Vec<(String, usize)>> {
    let mut reads = Vec::new();
    for name in &relations::named_in(query) {
        let reference = Reference::of(name)?;
        if reference.candidates(&execution.context.session.search_path).all(|name| system::computed(&name).is_none())
            && let Some(table) = execution.lock_first("CREATE VIEW", &reference, TableLock::Shared).await?
        {
            reads.push((table.name.clone(), table.columns.len()));
        }
    }
    Ok(reads)
}

/// Other views may rest on its columns, so it can only gain some.
fn check_replacement(former: &Table, columns: &[Column]) -> SqlResult<()> {
    check_kind(former, true)?;
    if columns.starts_with(&former.columns) {
        return Ok(());
    }
    Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, "cannot drop, rename or retype the columns of a view")
        .with_hint("Drop the view, and create it again."))
}

pub fn check_kind(table: &Table, wants_view: bool) -> SqlResult<()> {
    if table.view.is_some() == wants_view {
        return Ok(());
    }
    let message = format!("\"{}\" is not a {}", table.names().table, if wants_view { "view" } else { "table" });
    Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message))
}
