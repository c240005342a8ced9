//! Reads the [rows of the source's catalogs](freshet_translate::system_catalog) by SQL: all of
//! them, or those of some objects. The connection must be in a [transaction](super::begin).

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use freshet_translate::Encoding;
use freshet_translate::pgoutput::{Datum, Oid, data_row};
use freshet_translate::system_catalog::rows::REGISTRIES;
use freshet_translate::system_catalog::{Cell, Overlay, Row, SystemCatalog, SystemColumn, SystemTable, View};
use freshet_types::Malformed;

use crate::connection::{Connection, array, in_time};
use crate::{Result, Source};

/// So many rows fit in the socket's buffers, and are held uncompressed at a time.
const PART_ROWS: usize = 1500;
/// After much DDL a catalog's statistics are old, and the server would sort all its further rows for each part.
const IN_INDEX_ORDER: &str = "SET LOCAL enable_sort = off";

/// The rows of one catalog that belong to some objects, or with `None` to any.
pub(crate) type Wanted<'a> = (SystemTable, Option<&'a BTreeSet<Oid>>);

/// Reads all the rows that tables are judged by.
pub(crate) async fn read_all(sql: &mut Connection, source: &Source) -> Result<SystemCatalog> {
    RowReader::new(sql).await?.read_all(sql, source).await
}

/// All the rows of the [`REGISTRIES`] that this catalog has.
pub(crate) fn registries(view: View) -> Vec<Wanted<'static>> {
    REGISTRIES.into_iter().filter(|it| view.has_registry(it.0)).map(|(table, _)| (table, None)).collect()
}

/// Knows how to ask one server for its catalogs' rows.
#[derive(Default)]
pub(crate) struct RowReader {
    /// The columns that the followed catalogs have in this version, each after its catalog's oid.
    columns: BTreeSet<(Oid, String)>,
    encoding: Encoding,
}

impl RowReader {
    pub async fn new(sql: &mut Connection) -> Result<RowReader> {
        let query = format!(
            "SELECT json_agg(json_build_array(attrelid::int8, attname)) FROM pg_attribute WHERE attrelid = ANY ({})",
            array(SystemTable::built_in().iter().map(|table| table.oid()))
        );
        Ok(RowReader { columns: sql.ask(&query).await?, encoding: sql.encoding().await? })
    }

    /// The same as the function [`read_all`].
    pub async fn read_all(&self, sql: &mut Connection, source: &Source) -> Result<SystemCatalog> {
        let (mut catalog, built_in) = (SystemCatalog::default(), SystemTable::built_in().iter());
        self.read(sql, source, &Vec::from_iter(built_in.map(|&table| (table, None))), |rows| catalog.load(rows))
            .await?;
        self.read(sql, source, &registries(catalog.view()), |rows| catalog.load(rows)).await?;
        Ok(catalog)
    }

    /// Reads some rows again. The overlay puts them in the place of those that `known` has.
    pub async fn read_again(
        &self,
        sql: &mut Connection,
        source: &Source,
        known: View<'_>,
        wanted: &[Wanted<'_>],
    ) -> Result<Overlay> {
        let mut overlay = Overlay::default();
        for &(table, owners) in wanted {
            let keys = match owners {
                Some(owners) => owners.iter().flat_map(|&owner| known.keys(table, owner..=owner)).collect(),
                None => known.keys(table, 0..=Oid::MAX),
            };
            keys.chunks(PART_ROWS).for_each(|keys| overlay.write_all(0, keys.iter().copied(), []));
        }
        self.read(sql, source, wanted, |rows| overlay.write_all(0, [], rows)).await?;
        Ok(overlay)
    }

    /// Asks for all in one message. But the server hangs up if that answer lies unread for a second,
    /// and once it has, we ask in parts.
    async fn read(
        &self,
        sql: &mut Connection,
        source: &Source,
        wanted: &[Wanted<'_>],
        mut take: impl FnMut(&[Row]),
    ) -> Result<()> {
        let wanted: Vec<_> = wanted.iter().filter(|(_, owners)| !owners.is_some_and(BTreeSet::is_empty)).collect();
        if wanted.is_empty() {
            return Ok(());
        }
        if !source.seen.has_lost_schemas.load(Relaxed) {
            let (queries, mut has_begun) = (Vec::from_iter(wanted.iter().map(|it| self.query(it))), false);
            let asked = self.ask(sql, &queries.join(";\n"), &mut has_begun, &mut take).await;
            source.seen.has_lost_schemas.fetch_or(asked.is_err() && has_begun, Relaxed);
            return asked.map(drop);
        }
        for wanted in wanted {
            let (query, owner, mut after) = (self.query(wanted), wanted.0.owner_column(), Some(0));
            while let Some(last) = after {
                let part =
                    format!("{query} AND {owner} > '{last}' ORDER BY {owner} FETCH FIRST {PART_ROWS} ROWS WITH TIES");
                after = self.ask(sql, &format!("{IN_INDEX_ORDER}; {part}"), &mut false, &mut take).await?;
            }
        }
        Ok(())
    }

    /// Returns the owner of the last row, if there were [`PART_ROWS`] or more.
    async fn ask(
        &self,
        sql: &mut Connection,
        queries: &str,
        has_begun: &mut bool,
        take: &mut impl FnMut(&[Row]),
    ) -> Result<Option<Oid>> {
        let (mut rows, mut count, mut last_owner) = (Vec::new(), 0, 0);
        // The server would fail on a name that it cannot convert. The message's rollback undoes this.
        let as_stored =
            if let Encoding::Utf8 = self.encoding { "" } else { "SET LOCAL client_encoding = 'SQL_ASCII';" };
        in_time(sql.send_query(&format!("{as_stored}{queries}"))).await?;
        while let Some(message) = in_time(sql.next_row()).await? {
            let row = self.parse(&message)?;
            (*has_begun, count, last_owner) = (true, count + 1, row.key().parts[0]);
            rows.push(row);
            if rows.len() == PART_ROWS {
                take(&rows);
                rows.clear();
            }
        }
        take(&rows);
        Ok((count >= PART_ROWS).then_some(last_owner))
    }

    fn parse(&self, message: &[u8]) -> Result<Row> {
        let values = data_row(message)?;
        let is_named = |table: &&SystemTable| matches!(values.first(), Some(Datum::Text(name)) if *name == table.name().as_bytes());
        let table = SystemTable::ALL.iter().find(is_named).ok_or(Malformed("a row is of no known catalog"))?;
        let cells =
            values[1..].iter().map(|value| if let Datum::Text(text) = value { Cell::Text(text) } else { Cell::Null });
        Ok(Row::read(*table, &Vec::from_iter(cells), None, &self.encoding)?)
    }

    /// A query that ends in its `WHERE` clause. Its first column is the catalog's name.
    fn query(&self, &(table, owners): &Wanted) -> String {
        let registry = REGISTRIES.iter().find(|it| it.0 == table);
        let column = |column: &SystemColumn| match registry.is_some()
            || self.columns.contains(&(table.oid(), column.name.into()))
        {
            true => column.sql(),
            false => "NULL".into(),
        };
        let (name, owner) = (table.name(), table.owner_column());
        let from = match table {
            SystemTable::PgAuthid => "pg_roles".into(),
            _ if let Some((_, schema)) = registry => format!("(SELECT {owner}::oid FROM {schema}.{name}) AS listed"),
            _ if self.columns.contains(&(table.oid(), owner.into())) => name.into(),
            _ => format!("(SELECT 0::oid AS {owner} LIMIT 0) AS absent"),
        };
        let columns = Vec::from_iter(table.columns().iter().map(column)).join(", ");
        let of_owners = owners.map_or("true".into(), |owners| format!("{owner} = ANY ({})", array(owners)));
        format!("SELECT '{name}', {columns} FROM {from} WHERE {} AND {of_owners}", may_be_kept(table))
    }
}

/// SQL that spares the link most of the rows which a [`SystemCatalog`] would not keep anyway.
fn may_be_kept(table: SystemTable) -> &'static str {
    match table {
        SystemTable::PgClass => "relpersistence <> 't' AND (relnamespace <> 99 OR relkind <> 'i')",
        SystemTable::PgAttribute => {
            "attnum > 0 AND attrelid IN (SELECT oid FROM pg_class WHERE reltype <> 0 OR relkind = 'S')"
        }
        SystemTable::PgConstraint => "(contype IN ('p', 'u', 'c', 'f', 'x') OR NOT convalidated)",
        SystemTable::PgProc => "prolang IN (12, 13) AND (prorettype = 'cstring'::regtype OR proname = 'citextin')",
        SystemTable::PgDepend => "classid = 'pg_type'::regclass AND deptype = 'e'",
        _ => "true",
    }
}
