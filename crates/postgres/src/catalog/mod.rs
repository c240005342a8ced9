//! Reads the source's catalog: which tables are chosen, and their schemas. It takes no lock on any of them.

pub(crate) mod collations;
pub(crate) mod currency;
pub(crate) mod fingerprint;
mod hidden_defaults;
pub(crate) mod large_objects;
pub(crate) mod mirror;
pub(crate) mod overrides;
pub(crate) mod passwords;
pub(crate) mod poller;
mod routines;
pub(crate) mod rows;
mod setting_names;
pub(crate) mod settings;
pub(crate) mod texts;
pub(crate) mod unseen_names;
pub(crate) mod zones;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use freshet_translate::judge::{Judge, Precedent, RightsWatch, Rules, ServerFacts};
use freshet_translate::pgoutput::Oid;
use freshet_translate::schema::TableSchema;
use freshet_translate::system_catalog::View;
use freshet_types::overrides::Overrides;
use freshet_types::rights::RightsChange;
use overrides::OverrideWatch;
use postgres_protocol::escape::{escape_identifier, escape_literal};

use crate::connection::{Connection, SAVEPOINT, in_time};
use crate::{Result, Source};

/// SQL for a [`SourceSnapshot`](freshet_translate::SourceSnapshot).
pub(crate) const SNAPSHOT: &str = "json_build_object('next', pg_snapshot_xmax(pg_current_snapshot())::text::int8, \
     'running', ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())::text::int8))";

/// If we are paused or cut off, our snapshot must not stay. A large catalog takes us some time to parse.
pub(crate) const HANG_UP_IF_SILENT: &str =
    "SET LOCAL idle_in_transaction_session_timeout = '10s'; SET LOCAL tcp_user_timeout = '10s'";

/// A transaction for readings that must agree. It [holds no lock](Connection::frees_locks) between them.
pub(crate) async fn begin(sql: &mut Connection) -> Result<()> {
    sql.frees_locks = true;
    sql.execute(&beginning()).await.map(drop)
}

pub(crate) fn beginning() -> String {
    format!("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {HANG_UP_IF_SILENT}; {SAVEPOINT}")
}

/// Ends a transaction that [`begin`] has begun.
pub(crate) async fn commit(sql: &mut Connection) -> Result<()> {
    sql.frees_locks = false;
    in_time(sql.execute("COMMIT")).await.map(drop)
}

/// The chosen tables, whether or not they can be followed. The connection must be in no transaction.
pub(crate) async fn schemas(sql: &mut Connection, source: &Source) -> Result<Vec<TableSchema>> {
    schemas_keeping_off(sql, source, &Precedent::default()).await
}

/// The same for a command that has no second try. If the answer is lost, it connects again and asks in parts.
pub(crate) async fn schemas_over_any_link(sql: &mut Connection, source: &Source) -> Result<Vec<TableSchema>> {
    let was_in_parts = source.seen.has_lost_schemas.load(Relaxed);
    match schemas(sql, source).await {
        Err(_) if !was_in_parts && source.seen.has_lost_schemas.load(Relaxed) => {
            *sql = Connection::for_sql(&source.server).await?;
            schemas(sql, source).await
        }
        read => read,
    }
}

/// The chosen tables for a stream, in which what has been kept off stays off.
pub(crate) async fn schemas_keeping_off(
    sql: &mut Connection,
    source: &Source,
    precedent: &Precedent,
) -> Result<Vec<TableSchema>> {
    begin(sql).await?;
    let rows = rows::read_all(sql, source).await?;
    let (judge, tables) = prepare_to_judge_all(sql, source, precedent, rows.view()).await?;
    commit(sql).await?;
    Ok(judge_all(&judge, rows.view(), &tables))
}

/// The same with the overrides and the rights, under the snapshot of the connection's transaction, which it ends.
pub(crate) async fn schemas_and_overrides(
    sql: &mut Connection,
    source: &Source,
    precedent: &Precedent,
) -> Result<(Vec<TableSchema>, Overrides, RightsChange)> {
    let rows = rows::read_all(sql, source).await?;
    let (judge, tables) = prepare_to_judge_all(sql, source, precedent, rows.view()).await?;
    let overrides = OverrideWatch::default().read_all(sql, source, rows.view()).await?;
    commit(sql).await?;
    Ok((judge_all(&judge, rows.view(), &tables), overrides, RightsWatch::default().compare_all(&judge, rows.view())))
}

/// A judge that knows the texts of all tables, and their oids.
pub(crate) async fn prepare_to_judge_all(
    sql: &mut Connection,
    source: &Source,
    precedent: &Precedent,
    view: View<'_>,
) -> Result<(Judge, Vec<Oid>)> {
    let mut judge = new_judge(sql, source, precedent.clone()).await?;
    let tables = Vec::from_iter(judge.all(view));
    learn_texts(sql, &mut judge, view, &tables).await?;
    Ok((judge, tables))
}

fn judge_all(judge: &Judge, view: View, tables: &[Oid]) -> Vec<TableSchema> {
    let mut judging = judge.at(view);
    tables.iter().filter_map(|&oid| judging.table(oid)).collect()
}

/// A judge for this source's flags, and for the connection's user and locale.
pub(crate) async fn new_judge(sql: &mut Connection, source: &Source, precedent: Precedent) -> Result<Judge> {
    let rules = |cut: &mut dyn FnMut(&str) -> String| {
        let once_excluded = source.seen.excluded_tables.clone();
        Rules::new(
            source.choices(),
            once_excluded,
            &source.lifted,
            &source.lifted_columns,
            &source.own_publication(),
            cut,
        )
    };
    // The rules are made twice: to list their names, and with those as the server has cut them.
    let mut typed = Vec::new();
    rules(&mut |name| {
        typed.push(name.to_owned());
        String::new()
    });
    let literals: Vec<_> = typed.iter().map(|name| escape_literal(name)).collect();
    let query = without_comments(include_str!("facts.sql")).replace("$NAMES", &literals.join(", "));
    let (facts, cut): (ServerFacts, Vec<String>) = sql.ask_names(&query).await?;
    let (cut, encoding) = (BTreeMap::from_iter(typed.into_iter().zip(cut)), sql.encoding().await?);
    let rules = rules(&mut |name| cut[name].clone()).telling(source.seen.judged_columns.clone());
    Ok(Judge::new(rules, ServerFacts { encoding, ..facts }, precedent))
}

/// Has the judge learn the texts that it lacks for these tables. Usually that takes no query.
pub(crate) async fn learn_texts(sql: &mut Connection, judge: &mut Judge, view: View<'_>, tables: &[Oid]) -> Result<()> {
    let mut judging = judge.at(view);
    let wanted: Vec<_> = tables.iter().flat_map(|&oid| judging.wanted_texts(oid)).collect();
    for (key, expressions) in texts::read(sql, &wanted).await? {
        judge.learn(key, expressions);
    }
    Ok(())
}

/// As SQL spells it.
pub(crate) fn sql_name(table: &TableSchema) -> String {
    format!("{}.{}", escape_identifier(&table.schema), escape_identifier(&table.table))
}

/// They name the placeholders, and what takes those places may have line breaks.
pub(crate) fn without_comments(query: &str) -> String {
    query.lines().filter(|line| !line.trim_start().starts_with("--")).collect::<Vec<_>>().join("\n")
}
