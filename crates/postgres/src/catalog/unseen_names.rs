//! Keeps off the tables that may have had an excluded name, or an excluded parent, only while nobody looked: while no
//! decoder ran, or between two readings of a polled catalog. It also notes the tables of a new entry of `--exclude`.
//!
//! The catalog has no history, so a table that is in doubt stays off until `--lift` names it. A new one is in doubt if:
//!
//! - it has been renamed, moved or given an owner since it was made, unless one table has held the excluded name all the time;
//! - or it may have been detached, and has the columns of the excluded partitioned table.
//!
//! One that has replaced a replicated table, as an excluded staging table may, is in doubt only if its key has the excluded name.

use std::collections::BTreeSet;

use freshet_translate::Catalog;
use freshet_translate::pgoutput::{Oid, SourceXid};
use freshet_translate::protections::tenure_mark;
use freshet_translate::system_catalog::rows::PgClass;
use freshet_translate::system_catalog::{Touched, View};
use freshet_types::TableName;
use postgres_protocol::escape::escape_literal;
use serde::Deserialize;

use super::without_comments;
use crate::connection::{Connection, array};
use crate::{Result, Selection, Source};

/// What `unseen-names.sql` answers for one entry of `--exclude`.
#[derive(Deserialize)]
struct Finding {
    holder: Option<Holder>,
    suspects: Vec<Suspect>,
}

/// The relation that has the excluded name now.
#[derive(Deserialize)]
struct Holder {
    oid: Oid,
    schema: Oid,
    table: String,
    row_type_writer: SourceXid,
}

#[derive(Deserialize)]
struct Suspect {
    oid: Oid,
    schema: String,
    table: String,
    is_renamed: bool,
    /// One of its indexes is named for the excluded table.
    has_its_index: bool,
    is_detached: bool,
    /// The last transaction that wrote its row type gave it its owner.
    has_new_owner: bool,
}

impl Suspect {
    fn resembles_excluded(&self) -> bool {
        self.has_its_index || self.is_detached
    }
}

/// The schema and the name of each table that was replicated before the time that nobody saw.
pub(crate) type KnownNames<'a> = &'a (dyn Fn(&str, &str) -> bool + Sync);

impl Finding {
    /// `among` is SQL to follow an oid.
    async fn ask(sql: &mut Connection, source: &Source, flag: &str, among: &str) -> Result<Finding> {
        let (name, holders) = (parsed(flag), source.seen.excluded_tables.named_by(flag));
        let entry = [escape_literal(&name.schema), escape_literal(&name.table), array(holders)];
        let query = without_comments(include_str!("unseen-names.sql")).replace("$AMONG", among);
        sql.ask_names(&query.replace("$ENTRY", &entry.join(", "))).await
    }

    /// Whether the holder has had the name ever since a judge last saw it.
    fn is_holder_as_remembered(&self, source: &Source) -> bool {
        let mark = |it: &Holder| tenure_mark(it.schema, &it.table, it.row_type_writer);
        self.holder.as_ref().is_some_and(|it| source.seen.excluded_tables.has_mark(it.oid, mark(it)))
    }

    fn in_doubt(self, has_name_been_held: bool, is_known_name: KnownNames) -> impl Iterator<Item = Oid> {
        let is_in_doubt = move |it: &Suspect| {
            let may_have_had_name = it.is_renamed && !has_name_been_held;
            may_have_had_name && it.has_its_index
                || (may_have_had_name || it.is_detached) && !is_known_name(&it.schema, &it.table)
        };
        self.suspects.into_iter().filter(is_in_doubt).map(|it| it.oid)
    }
}

fn parsed(flag: &str) -> TableName<'_> {
    TableName::parse(flag).expect("choices hold only names that parse")
}

/// The entries of `--exclude` that an unseen table could escape. None can if only listed tables are followed.
fn escapable(source: &Source) -> BTreeSet<String> {
    if let Selection::Tables(_) = source.selection { BTreeSet::new() } else { source.choices().excluded }
}

/// Call this before the first judgement of a session that has no checkpoint, with the catalog that the last has left.
pub(crate) async fn keep_off(sql: &mut Connection, source: &Source, known: &Catalog) -> Result<()> {
    let excluded = &source.seen.excluded_tables;
    for flag in &escapable(source) {
        if !known.is_whole && known.tables.is_empty() {
            rotated_before_a_copy(sql, source, flag).await?.into_iter().for_each(|oid| excluded.suspect(oid, flag));
        } else if known.choices.excluded.contains(flag) {
            let had_all = known.choices.tables.is_none() && known.choices.publication.is_none();
            let judged = known.lineage.as_ref().map(|lineage| lineage.newest_judged);
            let newest = known.tables.keys().max().copied().max(judged.flatten()).filter(|_| !had_all).unwrap_or(0);
            let mut finding = Finding::ask(sql, source, flag, &format!("> '{newest}'")).await?;
            finding.suspects.retain(|it| !known.tables.contains_key(&it.oid));
            // A stream of format 9 does not say which unpublished tables it has seen, so its own rule stands in.
            if known.choices.publication.is_some() && judged == Some(None) {
                finding.suspects.retain(Suspect::resembles_excluded);
            }
            let is_known_name = |schema: &str, table: &str| {
                known.tables.values().any(|known| known.schema.schema == schema && known.schema.table == table)
            };
            let is_held = finding.is_holder_as_remembered(source);
            finding.in_doubt(is_held, &is_known_name).for_each(|oid| excluded.suspect(oid, flag));
        }
    }
    // The session may save a new entry and end before a judge has looked.
    for flag in source.choices().excluded.difference(&known.choices.excluded) {
        let name = parsed(flag);
        let entry = [&name.schema, &name.table].map(|part| escape_literal(part)).join(", ");
        let query = without_comments(include_str!("named-tables.sql")).replace("$ENTRY", &entry);
        sql.ask_names::<Vec<Oid>>(&query).await?.into_iter().for_each(|oid| excluded.suspect(oid, flag));
    }
    Ok(())
}

/// Call this before the tables of a polled reading are judged. `view` has its rows, in which `touched` has changed.
pub(crate) async fn keep_off_new(
    sql: &mut Connection,
    source: &Source,
    (view, touched): (View<'_>, &Touched),
    is_known_name: KnownNames<'_>,
) -> Result<()> {
    for flag in escapable(source).iter().filter(|_| !touched.new_tables.is_empty()) {
        let mut finding = Finding::ask(sql, source, flag, &format!("= ANY ({})", array(&touched.new_tables))).await?;
        // `pg_restore` makes each table and gives it an owner between two readings, while the excluded name is free.
        finding.suspects.retain(|it| !it.has_new_owner || it.resembles_excluded());
        let holder = finding.holder.as_ref().and_then(|holder| view.get::<PgClass>(holder.oid));
        let is_held = !touched.has_renamed_schema && holder.is_some_and(|it| !touched.types.contains(&it.reltype));
        finding.in_doubt(is_held, is_known_name).for_each(|oid| source.seen.excluded_tables.suspect(oid, flag));
    }
    Ok(())
}

/// The same for the first reading of a connection, whose poller knows no table beyond `newest`.
pub(crate) async fn keep_off_newer(
    sql: &mut Connection,
    source: &Source,
    newest: Oid,
    is_known_name: KnownNames<'_>,
) -> Result<()> {
    for flag in &escapable(source) {
        let finding = Finding::ask(sql, source, flag, &format!("> '{newest}'")).await?;
        let is_held = finding.is_holder_as_remembered(source);
        finding.in_doubt(is_held, is_known_name).for_each(|oid| source.seen.excluded_tables.suspect(oid, flag));
    }
    Ok(())
}

/// With no list of tables, any renamed one may be older than the flag. So a table counts only if it is newer than those that
/// the entry is known to have named, and has its key under another name.
async fn rotated_before_a_copy(sql: &mut Connection, source: &Source, flag: &str) -> Result<Vec<Oid>> {
    let Some(newest) = source.seen.excluded_tables.named_by(flag).into_iter().max() else { return Ok(Vec::new()) };
    let suspects = Finding::ask(sql, source, flag, &format!("> '{newest}'")).await?.suspects.into_iter();
    Ok(suspects.filter(|it| it.has_its_index && it.table != *parsed(flag).table).map(|it| it.oid).collect())
}
