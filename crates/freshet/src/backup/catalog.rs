//! Reads the definitions of a database's schemas, tables and views from its system tables.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result, ensure};
use freshet_sql::syntax::{parse_query, printed, stored};
use freshet_sql::system::parse_stored;
use tokio_postgres::{Client, SimpleQueryMessage, SimpleQueryRow};

const IS_USERS: &str = "nspname NOT IN ('pg_catalog', 'information_schema')";

pub struct Catalog {
    pub schemas: Vec<String>,
    /// The tables and the views, by oid.
    pub relations: Vec<Relation>,
}

/// A table or a view. It prints as its quoted name, with its schema.
#[derive(Default)]
pub struct Relation {
    pub schema: String,
    pub name: String,
    pub columns: Vec<Column>,
    /// As in CREATE TABLE: `PRIMARY KEY (id)`.
    pub primary_key: Option<String>,
    /// A view's query, as it was written. `None` for a table.
    pub query: Option<String>,
    /// A query that has the view's meaning in any session, given `widths`. Releases up to 0.1.0 cannot give one.
    pub exact_query: Option<String>,
    /// How many columns the relations that a view reads had when it was made, by their index. Servers of formats 8
    /// and 9 give none, since their exact queries hide the later columns themselves.
    pub widths: BTreeMap<usize, usize>,
}

pub struct Column {
    pub name: String,
    pub type_name: String,
    is_not_null: bool,
    pub default: Option<String>,
}

impl Catalog {
    /// Fails unless the database is the built-in primary's.
    pub async fn read(client: &Client) -> Result<Catalog> {
        ensure!(
            !rows(client, "SELECT 1 FROM pg_catalog.pg_am WHERE amname = 'lsm'").await?.is_empty(),
            "this is PostgreSQL, or a replica of it; back that up with pg_dump"
        );
        let schemas = rows(client, &format!("SELECT nspname FROM pg_namespace WHERE {IS_USERS} ORDER BY 1")).await?;
        let schemas = schemas.iter().map(|row| text(row, 0)).collect::<Result<_>>()?;

        let mut relations = BTreeMap::new();
        let query = format!(
            "SELECT c.oid, nspname, relname, relkind FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace \
             WHERE relkind IN ('r', 'v') AND {IS_USERS}"
        );
        let mut has_views = false;
        for row in rows(client, &query).await? {
            has_views |= row.get(3) == Some("v");
            let (schema, name) = (text(&row, 1)?, text(&row, 2)?);
            relations.insert(oid(&row)?, Relation { schema, name, ..Relation::default() });
        }

        let query = "SELECT attrelid, attname, format_type(atttypid, atttypmod), attnotnull, adbin \
             FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum ORDER BY attrelid, attnum";
        for row in rows(client, query).await? {
            let Some(relation) = relations.get_mut(&oid(&row)?) else { continue };
            relation.columns.push(Column {
                name: text(&row, 1)?,
                // With no length, `character` would mean `character(1)`.
                type_name: Some(text(&row, 2)?).filter(|name| name != "character[]").unwrap_or("bpchar[]".into()),
                is_not_null: row.get(3) == Some("t"),
                default: row.get(4).map(respelled_default),
            });
        }

        let query = "SELECT conrelid, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'p'";
        for row in rows(client, query).await? {
            relations.get_mut(&oid(&row)?).context("a key has no table")?.primary_key = Some(text(&row, 1)?);
        }

        // A release that has no views lacks `pg_get_viewdef` too.
        if has_views {
            let query = "SELECT oid, pg_get_viewdef(oid) FROM pg_class WHERE relkind = 'v'";
            for row in rows(client, query).await? {
                let Some(view) = relations.get_mut(&oid(&row)?) else { continue };
                view.query = Some(respelled_query(text(&row, 1)?.trim().trim_end_matches(';')));
            }
        }
        if has_system_table(client, "freshet_view_queries").await? {
            for row in rows(client, "SELECT oid, query FROM pg_catalog.freshet_view_queries").await? {
                relations.get_mut(&oid(&row)?).context("a query has no view")?.exact_query =
                    Some(respelled_query(&text(&row, 1)?));
            }
        }
        if has_system_table(client, "freshet_view_reads").await? {
            let oids = Vec::from_iter(relations.keys().copied());
            for row in rows(client, "SELECT oid, relation, width FROM pg_catalog.freshet_view_reads").await? {
                let read = oids.binary_search(&text(&row, 1)?.parse()?).ok().context("a view reads no relation")?;
                let view = relations.get_mut(&oid(&row)?).context("a read has no view")?;
                view.widths.insert(read, text(&row, 2)?.parse()?);
            }
        }
        Ok(Catalog { schemas, relations: relations.into_values().collect() })
    }
}

impl Column {
    /// As in CREATE TABLE.
    pub fn definition(&self) -> String {
        let default = self.default.as_ref().map(|sql| format!(" DEFAULT {sql}")).unwrap_or_default();
        let not_null = if self.is_not_null { " NOT NULL" } else { "" };
        format!("{} {}{not_null}{default}", quoted(&self.name), self.type_name)
    }
}

impl Relation {
    /// As in `"id", "name"`.
    pub fn column_list(&self) -> String {
        Vec::from_iter(self.columns.iter().map(|column| quoted(&column.name))).join(", ")
    }
}

impl fmt::Display for Relation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", quoted(&self.schema), quoted(&self.name))
    }
}

/// A default as today's parser takes it. Text that cannot be read stays as it is, to be reported.
fn respelled_default(text: &str) -> String {
    stored::default(text).map_or_else(|_| text.to_owned(), |default| printed(&default))
}

/// The same for a view's query, which keeps its own spelling unless that has an old form.
fn respelled_query(text: &str) -> String {
    match parse_stored(text) {
        Ok(query) if parse_query(text).ok().as_ref() != Some(&query) => printed(&query),
        _ => text.to_owned(),
    }
}

/// Every name is quoted, since a later release may reserve more words than this one.
pub fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

async fn has_system_table(client: &Client, name: &str) -> Result<bool> {
    let query = format!(
        "SELECT 1 FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = 'pg_catalog' AND relname = '{name}'"
    );
    Ok(!rows(client, &query).await?.is_empty())
}

/// The simple protocol gives text, whatever types a release has given its system tables' columns.
async fn rows(client: &Client, query: &str) -> Result<Vec<SimpleQueryRow>> {
    let messages = client.simple_query(query).await.context("cannot read the system tables")?;
    let row = |message| if let SimpleQueryMessage::Row(row) = message { Some(row) } else { None };
    Ok(messages.into_iter().filter_map(row).collect())
}

fn text(row: &SimpleQueryRow, column: usize) -> Result<String> {
    Ok(row.get(column).context("a system table has an unexpected NULL")?.to_owned())
}

fn oid(row: &SimpleQueryRow) -> Result<u64> {
    Ok(text(row, 0)?.parse()?)
}
