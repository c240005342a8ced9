//! Finds a query that makes each view again.
//!
//! A view's text means what it did under the search path and with the columns of its day: after
//! `ALTER TABLE t ADD COLUMN b`, a view of `SELECT * FROM t` still has no `b`. The server gives a
//! query that needs no path, and its relations' widths then. Releases up to 0.1.0 give only the text, so there we try its
//! readings in turn, at the backup's snapshot, and keep the first that has the view's column types
//! and rows. That is a guess wherever another reading would differ only on other rows.

use std::collections::BTreeMap;
use std::pin::pin;

use anyhow::{Context, Result};
use freshet_sql::namespace::Reference;
use freshet_sql::plan::relations_named_in;
use freshet_sql::quote::quote_name;
use freshet_sql::syntax::parse_query;
use freshet_types::name::PUBLIC;
use futures::TryStreamExt;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::Type;
use xxhash_rust::xxh3::xxh3_64;

use super::catalog::{Catalog, Relation, quoted};

/// One way to make a view. Relations are named by their index in [`Catalog::relations`].
pub struct Reading {
    pub query: String,
    /// What the query must be bound under, unless its names have their schemas.
    pub search_path: Option<String>,
    /// The tables and views that it names, each with the width that it must have meanwhile.
    pub reads: BTreeMap<usize, usize>,
    /// The views whose names it has in strings. Those may be mere text, so it is saved even if they are not.
    pub mentions: Vec<usize>,
}

/// The index of each relation, by its schema and name.
type Names<'a> = BTreeMap<(&'a str, &'a str), usize>;

/// By the view's index. A view is left out if no query was found that gives its rows.
pub async fn readings(client: &Client, catalog: &Catalog) -> Result<BTreeMap<usize, Reading>> {
    let relations = &catalog.relations;
    let names: Names = relations.iter().enumerate().map(|(index, it)| ((&*it.schema, &*it.name), index)).collect();
    let mut readings = BTreeMap::new();
    for (index, view) in relations.iter().enumerate() {
        let Some(query) = &view.query else { continue };
        let reading = find_reading(client, catalog, &names, view, query).await;
        readings.extend(reading.with_context(|| format!("cannot save {view}"))?.map(|it| (index, it)));
    }
    Ok(readings)
}

async fn find_reading(
    client: &Client,
    catalog: &Catalog,
    names: &Names<'_>,
    view: &Relation,
    query: &str,
) -> Result<Option<Reading>> {
    let whole_view = format!("SELECT * FROM {view}");
    let types = column_types(client, &whole_view).await?;
    let Ok(tree) = parse_query(view.exact_query.as_deref().unwrap_or(query)) else { return Ok(None) };
    let named = relations_named_in(&tree);
    let references = named.iter().map(Reference::of).collect::<Result<Vec<_>, _>>()?;

    let with_width = |read| (read, view.widths.get(&read).copied().unwrap_or(catalog.relations[read].columns.len()));
    if let Some(query) = &view.exact_query {
        let find = |it: &Reference<'_>| names.get(&(it.schema.as_deref()?, &*it.table)).copied();
        // The server has spelled each `regclass` literal with its schema. Tables are made before any view.
        let is_named_by_literal = |other: &Relation| {
            let name = format!("{}.{}", quote_name(&other.schema), quote_name(&other.name));
            other.query.is_some() && query.contains(&format!("'{}'", name.replace('\'', "''")))
        };
        let mentions = (0..catalog.relations.len()).filter(|&it| is_named_by_literal(&catalog.relations[it])).collect();
        let reads = references.iter().filter_map(find).map(with_width).collect();
        let reading = Reading { query: query.clone(), search_path: None, reads, mentions };
        // A query that comes with widths may not bind against today's.
        let is_sound = types.is_some() && (!view.widths.is_empty() || column_types(client, query).await? == types);
        return Ok((is_sound && !names_a_dropped_table(client, view, query).await?).then_some(reading));
    }

    let columns = view.column_list();
    let rows = digest(client, &whole_view).await?;
    // The second and third leave out columns that a `*` has gained: by name, and by place.
    let forms = [
        query.to_owned(),
        format!("SELECT {columns} FROM ({query}) AS query"),
        format!("SELECT {columns} FROM ({query}) AS query ({columns})"),
    ];
    let mut with_same_types = None;
    for (reads, search_path) in search_paths(catalog, names, view, &references) {
        client.batch_execute(&format!("SET LOCAL search_path = {search_path}")).await?;
        for form in &forms {
            if types.is_none() || column_types(client, form).await? != types {
                continue;
            }
            let (search_path, reads) = (Some(search_path.clone()), reads.iter().copied().map(with_width).collect());
            let reading = Reading { query: form.clone(), search_path, reads, mentions: Vec::new() };
            if digest(client, form).await? == rows {
                return Ok(Some(reading));
            }
            with_same_types.get_or_insert(reading);
        }
    }
    let is_repeatable = digest(client, &whole_view).await? == rows;
    Ok(with_same_types.filter(|_| !is_repeatable))
}

/// Search paths under which the view's names mean different things, the likeliest first, each with
/// the relations that the names then mean.
fn search_paths(
    catalog: &Catalog,
    names: &Names<'_>,
    view: &Relation,
    references: &[Reference<'_>],
) -> Vec<(Vec<usize>, String)> {
    let has_a_name =
        |schema: &&str| references.iter().any(|it| it.schema.is_none() && names.contains_key(&(*schema, &*it.table)));
    let mut schemas: Vec<_> = catalog.schemas.iter().map(String::as_str).filter(has_a_name).collect();
    schemas.sort_by_key(|&schema| (schema != view.schema, schema != PUBLIC));
    if schemas.is_empty() {
        schemas.push(PUBLIC);
    }

    let mut paths: Vec<(Vec<usize>, String)> = Vec::new();
    for first in 0..schemas.len() {
        let mut path = schemas.clone();
        path[..=first].rotate_right(1);
        // What is not found is a system table.
        let find = |it: &Reference<'_>| match &it.schema {
            Some(schema) => names.get(&(&**schema, &*it.table)).copied(),
            None => path.iter().find_map(|&schema| names.get(&(schema, &*it.table)).copied()),
        };
        let reads: Vec<_> = references.iter().filter_map(find).collect();
        let reads_itself = reads.contains(&names[&(&*view.schema, &*view.name)]);
        if !reads_itself && paths.iter().all(|(earlier, _)| *earlier != reads) {
            paths.push((reads, path.into_iter().map(quoted).collect::<Vec<_>>().join(", ")));
        }
    }
    paths
}

/// A `regclass` literal does not keep its table from being dropped, and is looked up only when the query runs.
async fn names_a_dropped_table(client: &Client, view: &Relation, query: &str) -> Result<bool> {
    let may_be_name = |text: &str| {
        text.contains('.') && text.starts_with(|first: char| first.is_alphabetic() || "_\"".contains(first))
    };
    if !query.split('\'').skip(1).step_by(2).any(may_be_name) {
        return Ok(false);
    }
    let first_row = format!("SELECT * FROM {view} LIMIT 1");
    let is_missing = |error: tokio_postgres::Error| error.code() == Some(&SqlState::UNDEFINED_TABLE);
    let outcome = attempt(client, async { Ok(client.batch_execute(&first_row).await.is_err_and(is_missing)) }).await?;
    Ok(outcome == Some(true))
}

/// `None` if the server refuses the query.
pub async fn column_types(client: &Client, query: &str) -> Result<Option<Vec<Type>>> {
    attempt(client, async {
        let statement = client.prepare(query).await?;
        Ok(statement.columns().iter().map(|column| column.type_().clone()).collect())
    })
    .await
}

/// A digest of the query's rows, whatever their order. `None` if the query fails.
async fn digest(client: &Client, query: &str) -> Result<Option<u64>> {
    attempt(client, async {
        // The server sends each row of a COPY as a message of its own.
        let rows = pin!(client.copy_out(&format!("COPY ({query}) TO STDOUT")).await?);
        rows.try_fold(0, async |sum: u64, row| Ok(sum.wrapping_add(xxh3_64(&row)))).await
    })
    .await
}

/// Runs `work` within a savepoint, so that the snapshot outlasts the server's error, which is `None`.
async fn attempt<T>(
    client: &Client,
    work: impl Future<Output = Result<T, tokio_postgres::Error>>,
) -> Result<Option<T>> {
    client.batch_execute("SAVEPOINT attempt").await?;
    let outcome = match work.await {
        Ok(value) => Some(value),
        Err(error) if error.as_db_error().is_some() => None,
        Err(error) => return Err(error.into()),
    };
    client.batch_execute("ROLLBACK TO attempt; RELEASE attempt").await?;
    Ok(outcome)
}
