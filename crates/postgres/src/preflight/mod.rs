//! Finds everything that must change on the source before it can be followed, and says how. It changes nothing
//! itself: the DDL that it tries is rolled back. What is wrong with one table is no such thing: that table is set aside, and the others go ahead.

mod bare_columns;
pub(crate) mod failover;
pub(crate) mod front_end;
mod privileges;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::atomic::Ordering::Relaxed;

use freshet_translate::Catalog;
use freshet_translate::choices::Choices;
use freshet_translate::judge::Precedent;
use freshet_translate::pgoutput::Oid;
use freshet_translate::schema::{Obstacle, TableSchema};
use freshet_types::{RefusedColumn, TableName, Type};
use freshet_value::format::type_name;
use postgres_protocol::escape::escape_literal;

use crate::connection::{Connection, array, hosts, in_time, wal};
use crate::copy::as_owner;
use crate::copy::planned_code::PlannedCode;
use crate::publication::{self, identities, publication_names};
use crate::slot::{ownership, slot_names};
use crate::walsender::prober;
use crate::{FrontEnd, Interruption, Result, Selection, Source, catalog};

/// Enough for every reader of a copy.
const CONNECTIONS_ADVISED: u32 = 18;

/// Each chosen table, with what would have it set aside. Or an error that lists all that should change.
pub async fn check(source: &Source) -> Result<Vec<(String, Option<Obstacle>)>> {
    try_everything(source).await.map_err(|why| privileges::with_remedy(why, source.server.user()))
}

async fn try_everything(source: &Source) -> Result<Vec<(String, Option<Obstacle>)>> {
    let mut sql = Connection::for_sql(&source.server).await?;
    let mut problems = privileges::lacking(&mut sql, source).await?;
    let tables = match find_problems(&mut sql, source, &mut problems).await {
        // The other questions need some of those privileges too.
        Err(Interruption::Setup(_)) if !problems.is_empty() => Vec::new(),
        tables => tables?,
    };
    if !problems.is_empty() {
        for (name, Obstacle { reason, remedy }) in tables.iter().filter_map(|(name, it)| Some((name, it.as_ref()?))) {
            problems.push(format!("table {name} would be set aside, because {reason}: {remedy}"));
        }
    }
    verdict(problems)?;
    in_time(wal::identify(&mut Connection::for_replication(&source.server).await?)).await?;
    in_time(publication::rehearse(&mut sql, source)).await?;
    Ok(tables)
}

/// Adds to `problems`, and returns each chosen table with what would have it set aside.
async fn find_problems(
    sql: &mut Connection,
    source: &Source,
    problems: &mut Vec<String>,
) -> Result<Vec<(String, Option<Obstacle>)>> {
    problems.extend(server_problems(sql, source).await?);
    problems.extend(connection_problems(sql, source).await?);
    if source.follows_passwords {
        problems.extend(catalog::passwords::obstacle(sql, source).await?);
    }
    let tables = catalog::schemas_over_any_link(sql, source).await?;
    problems.extend(publication_problems(sql, source).await?);
    problems.extend(misspellings(source, &tables));
    problems.extend(idle_exclusions(sql, source, &Choices::default()).await?);
    let mut planned = PlannedCode::find(sql).await?.obstacles;
    let exposed = tables.iter().map(|table| table.oid).filter(|oid| planned.contains_key(oid));
    let mut lenders = BTreeMap::new();
    for (table, owner) in as_owner::owners(sql, exposed).await? {
        let lends_rights = match lenders.entry(owner.0) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => *new.insert(in_time(owner.would_lend_rights(sql)).await?),
        };
        if lends_rights {
            planned.remove(&table);
        }
    }
    Ok(tables.into_iter().map(|it| (it.name(), it.obstacle.or(planned.remove(&it.oid)))).collect())
}

/// The source's settings for keeping WAL that are worth a change, each with the statement for it.
pub async fn wal_advice(source: &Source) -> Result<Vec<String>> {
    Connection::for_sql(&source.server).await?.ask(include_str!("wal-advice.sql")).await
}

/// The columns whose values replicas would hold only as text, each with its type.
pub async fn opaque_columns(source: &Source) -> Result<Vec<String>> {
    let tables = catalog::schemas_over_any_link(&mut Connection::for_sql(&source.server).await?, source).await?;
    let columns = tables.iter().flat_map(|table| table.columns.iter().map(move |column| (table, column)));
    let opaque = columns.filter(|(_, it)| matches!(it.ty(), Type::Opaque(_)) && it.unreadable_type.is_none());
    Ok(opaque.map(|(table, column)| format!("{}.{} ({})", table.name(), column.name, type_name(column.ty()))).collect())
}

/// The columns that replicas would refuse, because the physical WAL cannot be read for their types.
pub async fn refused_columns(source: &Source) -> Result<Vec<RefusedColumn>> {
    let tables = catalog::schemas_over_any_link(&mut Connection::for_sql(&source.server).await?, source).await?;
    let columns = tables.iter().flat_map(|table| table.columns.iter().map(move |column| (table, column)));
    let refused = columns.filter_map(|(table, column)| {
        let unreadable_type = column.unreadable_type.clone()?;
        Some(RefusedColumn { table: table.name(), column: column.name.clone(), unreadable_type })
    });
    Ok(refused.collect())
}

/// The roles that could have code run with the user's rights as a table is copied, each with what it owns.
pub async fn roles_to_trust(source: &Source) -> Result<Vec<String>> {
    let mut sql = Connection::for_sql(&source.server).await?;
    let tables = array(catalog::schemas_over_any_link(&mut sql, source).await?.iter().map(|table| table.oid));
    let query = include_str!("roles-to-trust.sql").replace("$IS_READ_AS_OWNER", as_owner::IS_READ_SO);
    sql.ask_names(&query.replace("$TABLES", &format!("{tables}::oid[]"))).await
}

/// Whether the decoder would make a publication, and the source lacks the triggers of `etc/withdraw-at-once.sql`.
pub async fn may_fail_migrations(source: &Source) -> Result<bool> {
    let query = "SELECT to_json(count(*) < 4) FROM pg_event_trigger
                 WHERE evtname ~ '^freshet_withdraw_[1-4]$' AND evtenabled IN ('O', 'A')";
    Ok(source.owns_publication() && Connection::for_sql(&source.server).await?.ask(query).await?)
}

pub(crate) async fn check_server(sql: &mut Connection, source: &Source) -> Result<()> {
    verdict(server_problems(sql, source).await?)
}

/// For a standby decoder, whose user may have fewer rights than the one that the catalog was read by.
pub(crate) async fn check_may_read(source: &Source, catalog: &Catalog) -> Result<()> {
    let followed = catalog.tables.values().filter(|table| table.schema.can_stream()).map(|table| table.schema.oid);
    let query = format!(
        "SELECT coalesce(json_agg(oid::int8 ORDER BY relname), '[]') FROM pg_class \
         WHERE oid = ANY ({}::oid[]) AND (row_security_active(oid) \
         OR NOT has_table_privilege(oid, 'SELECT') OR NOT has_schema_privilege(relnamespace, 'USAGE'))",
        array(followed)
    );
    let closed: Vec<Oid> = Connection::for_sql(&source.server).await?.ask(&query).await?;
    let problem = |oid| {
        let table = catalog.tables[oid].schema.name();
        format!("its user may not read {table}; `freshet source check` says what to grant")
    };
    verdict(closed.first().map(problem).into_iter().collect())
}

/// The chosen tables. Once there are replicas, one that was named and is missing has simply been dropped.
pub(crate) async fn check_tables(
    sql: &mut Connection,
    source: &Source,
    precedent: &Precedent,
    is_first: bool,
) -> Result<Vec<TableSchema>> {
    let mut tables = catalog::schemas_keeping_off(sql, source, precedent).await?;
    if identities::give(sql, source, &tables).await? {
        drop(tables);
        tables = catalog::schemas_keeping_off(sql, source, precedent).await?;
    }
    let mut problems = publication_problems(sql, source).await?;
    problems.extend(misspellings(source, &tables).into_iter().filter(|_| is_first));
    verdict(problems).map(|()| tables)
}

/// Fails if the stream is to go on through another publication than its `earlier` one, and that is unfit or missing.
pub(crate) async fn check_new_publication(source: &Source, earlier: &Catalog) -> Result<()> {
    if !source.is_given_publication()
        || earlier.is_before_first_copy()
        || earlier.choices.publication == source.choices().publication
    {
        return Ok(());
    }
    let mut sql = Connection::for_sql(&hosts::choose_host(source).await?.server).await?;
    verdict(publication_problems(&mut sql, source).await?)
}

/// Fails if an entry of `--exclude` names no table, or one of `--exclude-columns` [looks mistyped](bare_columns), unless it is among the `earlier` ones.
pub(crate) async fn check_exclusions(source: &Source, earlier: &Choices) -> Result<()> {
    let Choices { excluded, excluded_columns, .. } = source.choices();
    let has_new_bare_name = excluded_columns.difference(&earlier.excluded_columns).any(|it| it.table.is_empty());
    if excluded.is_subset(&earlier.excluded) && !has_new_bare_name {
        return Ok(());
    }
    let mut sql = Connection::for_sql(&hosts::choose_host(source).await?.server).await?;
    verdict(idle_exclusions(&mut sql, source, earlier).await?)
}

/// An entry of `--exclude-columns` with the wrong table leaks nothing, since the judge sets tables aside.
async fn idle_exclusions(sql: &mut Connection, source: &Source, earlier: &Choices) -> Result<Vec<String>> {
    let Choices { excluded, excluded_columns, .. } = source.choices();
    let mut problems = Vec::new();
    for new in excluded_columns.difference(&earlier.excluded_columns).filter(|it| it.table.is_empty()) {
        problems.extend(bare_columns::complaint(sql, source, new).await?);
    }
    let table_row = |it: TableName| [&it.to_string(), &*it.schema, &*it.table].map(escape_literal).join(", ");
    let tables = excluded.difference(&earlier.excluded).filter_map(|name| TableName::parse(name));
    let tables = Vec::from_iter(tables.map(table_row));
    problems.extend(complaints(sql, include_str!("idle-exclusions.sql"), tables).await?);
    Ok(problems)
}

/// What `query` answers for these rows of `$NAMES`.
async fn complaints(sql: &mut Connection, query: &str, rows: Vec<String>) -> Result<Vec<String>> {
    if rows.is_empty() {
        return Ok(Vec::new());
    }
    sql.ask_names(&catalog::without_comments(query).replace("$NAMES", &format!("({})", rows.join("), (")))).await
}

fn verdict(problems: Vec<String>) -> Result<()> {
    if problems.is_empty() { Ok(()) } else { Err(Interruption::Setup(problems.join("\n"))) }
}

async fn server_problems(sql: &mut Connection, source: &Source) -> Result<Vec<String>> {
    let known = source.seen.streams_publication.load(Relaxed);
    let query = include_str!("server-problems.sql")
        .replace("$OTHER_NAME", &publication_names::name_in_sql(source, known, &publication::is_ours_in_sql(source)))
        .replace("$SLOT", &escape_literal(&source.slot))
        .replace("$IS_PHYSICAL_SLOT", &slot_names::is_named_in_sql(source, FrontEnd::Wal))
        .replace("$PHYSICAL_NAME", &slot_names::name_in_sql(source, FrontEnd::Wal))
        .replace("$IS_ORPHAN", &slot_names::is_orphan_in_sql(source))
        .replace("$IS_MARKED", &publication::is_marked_in_sql())
        .replace("$IS_NAMED_AS_STANDBY", prober::IS_NAMED_AS_STANDBY)
        .replace("$READS_WAL", &source.reads_wal().to_string())
        .replace("$IS_OURS", &source.owns_publication().to_string());
    let mut problems: Vec<String> = sql.ask(&query).await?;
    if source.reads_wal() {
        problems.extend(wal_problems(sql).await?);
    } else {
        problems.extend(ownership::other_reader(sql, source).await?);
    }
    Ok(problems)
}

/// What keeps the physical WAL from being read, beyond what keeps any decoder.
async fn wal_problems(sql: &mut Connection) -> Result<Vec<String>> {
    let mut problems: Vec<String> = sql.ask(include_str!("wal-problems.sql")).await?;
    match wal::format(sql).await {
        Err(Interruption::Setup(problem)) => problems.push(problem),
        format => drop(format?),
    }
    Ok(problems)
}

/// Only a limit under which even a small source may never start. A decoder does not ask, since it may still go on.
async fn connection_problems(sql: &mut Connection, source: &Source) -> Result<Vec<String>> {
    let query = include_str!("connection-problems.sql")
        .replace("$NEEDED", if source.reads_wal() { "7" } else { "8" })
        .replace("$ADVISED", &CONNECTIONS_ADVISED.to_string());
    sql.ask(&query).await
}

async fn publication_problems(sql: &mut Connection, source: &Source) -> Result<Vec<String>> {
    if !source.owns_publication() && !source.is_given_publication() {
        return Ok(Vec::new());
    }
    let query = include_str!("publication-problems.sql")
        .replace("$IS_OURS", &source.owns_publication().to_string())
        .replace("$READS_WAL", &source.reads_wal().to_string())
        .replace("$PUBLICATION", &escape_literal(&source.publication()));
    sql.ask_names(&query).await
}

fn misspellings(source: &Source, tables: &[TableSchema]) -> Vec<String> {
    let Selection::Tables(names) = &source.selection else { return Vec::new() };
    let is_found = |name: &TableName| tables.iter().any(|table| table.name() == name.to_string());
    let missing = names.iter().filter(|name| !TableName::parse(name).as_ref().is_some_and(is_found));
    missing.map(|name| format!("there is no permanent table {name}; correct --tables")).collect()
}
