//! Fills an empty store with a snapshot's catalog, and the rows of only some of its tables.
//!
//! Invariant: no value reaches the new store but those of the chosen tables' columns that are not excluded. The
//! other tables are set aside there, so a query of one is refused and does not find it empty.

use std::collections::{BTreeMap, BTreeSet};

use freshet_env::Env;
use freshet_store::{Snapshot, Store};
use freshet_types::database::View;
use freshet_types::protections::Protections;
use freshet_types::row::Field;
use freshet_types::wire::Cursor;
use freshet_types::{Change, KeyRange, Lsn, Op, SourcePosition, SqlResult, Table, TableId, TableState};

use crate::halted_tables::HaltedTable;

const BATCH_BYTES: usize = 256 << 10;

/// Tells which columns of an earlier definition of one table are excluded by now. It goes by their numbers, since
/// names may have been swapped.
pub(crate) struct Exclusions {
    /// The columns that replicas are still meant to have.
    shown: BTreeSet<i16>,
    /// The columns that the stream lists as excluded. `None` if it has some, and the table's oid is not known.
    listed: Option<BTreeSet<i16>>,
    /// The names in `--exclude-columns`. Only these tell of a column that has been dropped.
    names: BTreeSet<String>,
}

impl Exclusions {
    /// `now` is the table's present definition, unless it has been dropped.
    pub fn of(oid: Option<u32>, now: Option<&Table>, protections: &Protections) -> Exclusions {
        let listed: Option<BTreeSet<_>> =
            oid.map(|oid| protections.kept_off.columns_of(oid).map(u16::cast_signed).collect());
        // A session lists its exclusions in its first frame, and the definition that lacks those columns comes later.
        let is_unlisted = |number: &i16| listed.as_ref().is_none_or(|listed| !listed.contains(number));
        Exclusions {
            shown: now.iter().flat_map(|now| now.column_numbers()).filter(is_unlisted).collect(),
            listed: listed.or(now.is_none_or(|now| now.excluded_columns.is_empty()).then(BTreeSet::new)),
            names: protections.choices.excluded_columns.iter().map(|it| it.column.clone()).collect(),
        }
    }

    /// For a table whose present definition is not at hand. Only a namesake that the stream has judged counts as shown.
    pub fn of_unknown_table(oid: Option<u32>, protections: &Protections) -> Exclusions {
        let judged = oid.into_iter().flat_map(|oid| protections.kept_off.0.range((oid, 1)..=(oid, u16::MAX)));
        let shown = judged.filter(|(_, name)| name.is_empty()).map(|(&(_, number), _)| number.cast_signed()).collect();
        Exclusions { shown, ..Exclusions::of(oid, None, protections) }
    }

    fn has(&self, number: i16, name: &str) -> bool {
        let is_listed = self.listed.as_ref().is_none_or(|listed| listed.contains(&number));
        !self.shown.contains(&number) && (is_listed || self.names.contains(name))
    }

    /// Texts that differ whenever other columns may be excluded.
    pub fn to_texts(&self) -> Vec<String> {
        if self.names.is_empty() && self.listed.as_ref().is_some_and(BTreeSet::is_empty) {
            return Vec::new();
        }
        self.names.iter().cloned().chain([format!("{:?} {:?}", self.listed, self.shown)]).collect()
    }
}

/// Writes `tables` as `view` has them, but for their excluded columns.
/// The rows show once the store is published at the view's position.
pub(crate) async fn fill(
    env: &Env,
    store: &Store,
    view: &Snapshot,
    tables: &[(HaltedTable, Exclusions)],
) -> SqlResult<()> {
    let mut writer = Writer { env, store, batch: Vec::new() };
    for table in [SourcePosition::TABLE, TableId::SETTINGS, TableId::MIRROR] {
        let mut rows = view.scan(table, &KeyRange::default())?;
        while let Some((key, row)) = rows.next()? {
            writer.put(table, key, row).await?;
        }
    }
    let chosen = BTreeMap::from_iter(tables.iter().map(|(halted, exclusions)| (&halted.name, exclusions)));
    let mut catalog = view.scan(TableId::CATALOG, &KeyRange::default())?;
    while let Some((key, row)) = catalog.next()? {
        let mut table = Table::from_catalog_row(row)?;
        if let Some(exclusions) = chosen.get(&table.name) {
            leave_out_excluded_columns(&mut table, exclusions);
            writer.copy_rows(view, &table).await?;
        } else if !table.is_schema() {
            let (reason, remedy) = ("this copy was kept for the sake of other tables", "read another copy");
            table.state = TableState::SetAside { reason: reason.into(), remedy: remedy.into() };
        }
        writer.put(TableId::CATALOG, key, &table.to_catalog_row()).await?;
    }
    writer.write_batch().await
}

pub(crate) fn leave_out_excluded_columns(table: &mut Table, exclusions: &Exclusions) {
    let numbers = Vec::from_iter(table.column_numbers());
    if !table.columns.iter().zip(&numbers).any(|(column, &number)| exclusions.has(number, &column.name)) {
        return;
    }
    let mut last = 0;
    for (mut column, number) in std::mem::take(&mut table.columns).into_iter().zip(numbers) {
        if exclusions.has(number, &column.name) {
            table.excluded_columns.push(column.name);
        } else {
            column.gap = (number - std::mem::replace(&mut last, number) - 1) as u16;
            table.columns.push(column);
        }
    }
    // These go by columns' places, and an earlier key may itself be excluded by now.
    (table.primary_key, table.indexes, table.partitioning) = Default::default();
}

struct Writer<'a> {
    env: &'a Env,
    store: &'a Store,
    batch: Vec<u8>,
}

impl Writer<'_> {
    /// Copies the values of the table's columns, and nothing from the gaps between them.
    async fn copy_rows(&mut self, view: &Snapshot, table: &Table) -> SqlResult<()> {
        let (mut rows, mut narrow, mut count) = (view.scan(table.id, &KeyRange::default())?, Vec::new(), 0_u64);
        while let Some((key, row)) = rows.next()? {
            let mut row = Cursor(row);
            narrow.clear();
            for column in &table.columns {
                (0..column.gap).for_each(|_| Field::Null.encode(&mut narrow));
                column.read(&mut row)?.encode(&mut narrow);
            }
            // A hidden key may be made from the row's values, and equal rows share one.
            count += 1;
            let number = count.to_be_bytes();
            self.put(table.id, if table.primary_key.is_empty() { &number } else { key }, &narrow).await?;
        }
        Ok(())
    }

    async fn put(&mut self, table: TableId, key: &[u8], row: &[u8]) -> SqlResult<()> {
        Change { op: Op::Insert, table, key, row }.encode(&mut self.batch);
        if self.batch.len() < BATCH_BYTES { Ok(()) } else { self.write_batch().await }
    }

    /// Each key is written once, so all batches can have the same position. Behind PostgreSQL every snapshot
    /// lies 4 GB beyond that.
    async fn write_batch(&mut self) -> SqlResult<()> {
        tokio::task::yield_now().await;
        self.store.admit_bulk().await;
        self.env.room.check()?;
        Ok(self.store.apply(&[(Lsn::FIRST, std::mem::take(&mut self.batch).into())])?)
    }
}

#[cfg(test)]
mod tests {
    use freshet_types::choices::ColumnName;
    use freshet_types::{Column, Type};

    use super::*;

    /// A session's first frame may have its exclusions alone. The definition follows in the next.
    #[test]
    fn a_column_goes_though_its_exclusion_arrives_before_its_tables_definition() {
        let columns = Vec::from(["id", "note", "card"].map(|name| Column::new(name, Type::Text)));
        let before = Table { columns, ..Table::new(TableId(9), "orders") };
        let after =
            Table { columns: before.columns[..2].into(), excluded_columns: vec!["card".into()], ..before.clone() };
        let mut protections = Protections::default();
        let (schema, table, column) = ("public".into(), "orders".into(), "card".into());
        protections.choices.excluded_columns.insert(ColumnName { schema, table, column });
        protections.kept_off.0.insert((16400, 3), "card".into());

        let [early, late] = [&before, &after].map(|now| Exclusions::of(Some(16400), Some(now), &protections));
        let mut narrowed = before.clone();
        leave_out_excluded_columns(&mut narrowed, &early);
        assert_eq!((narrowed.columns.len(), narrowed.excluded_columns), (2, after.excluded_columns));
        assert_eq!(early.to_texts(), late.to_texts(), "the copy would be written a second time");
    }
}
