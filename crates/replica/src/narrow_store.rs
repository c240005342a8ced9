//! Fills an empty store with a snapshot's catalog, and the rows of only some of its tables.
//!
//! Invariant: no value reaches the new store but those of the chosen tables' columns that are not excluded. The
//! other tables are set aside there, so a query of one is refused and does not find it empty.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_env::Env;
use freshet_store::{Snapshot, Store};
use freshet_types::database::View;
use freshet_types::row::Field;
use freshet_types::wire::Cursor;
use freshet_types::{Change, KeyRange, Lsn, Op, SourcePosition, SqlResult, Table, TableId, TableState};

use crate::halted_tables::HaltedTable;

const BATCH_BYTES: usize = 256 << 10;

/// Writes `tables` as `view` has them. Each comes with its present definition, which says what is excluded.
/// The rows show once the store is published at the view's position.
pub(crate) async fn fill(
    env: &Env,
    store: &Store,
    view: &Snapshot,
    tables: &[(HaltedTable, Arc<Table>)],
) -> SqlResult<()> {
    let mut writer = Writer { env, store, batch: Vec::new() };
    for table in [SourcePosition::TABLE, TableId::SETTINGS, TableId::MIRROR] {
        let mut rows = view.scan(table, &KeyRange::default())?;
        while let Some((key, row)) = rows.next()? {
            writer.put(table, key, row).await?;
        }
    }
    let chosen = BTreeMap::from_iter(tables.iter().map(|(halted, now)| (&halted.name, now)));
    let mut catalog = view.scan(TableId::CATALOG, &KeyRange::default())?;
    while let Some((key, row)) = catalog.next()? {
        let mut table = Table::from_catalog_row(row)?;
        if let Some(now) = chosen.get(&table.name) {
            leave_out_excluded_columns(&mut table, now);
            writer.copy_rows(view, &table).await?;
        } else if !table.is_schema() {
            let (reason, remedy) = ("this copy was kept for the sake of other tables", "read another copy");
            table.state = TableState::SetAside { reason: reason.into(), remedy: remedy.into() };
        }
        writer.put(TableId::CATALOG, key, &table.to_catalog_row()).await?;
    }
    writer.write_batch().await
}

/// Goes by the columns' numbers, since names may have been swapped. So a dropped column cannot be told from an
/// excluded one, and both go.
fn leave_out_excluded_columns(table: &mut Table, now: &Table) {
    let (present, numbers) = (BTreeSet::from_iter(now.column_numbers()), Vec::from_iter(table.column_numbers()));
    if now.excluded_columns.is_empty() || numbers.iter().all(|number| present.contains(number)) {
        return;
    }
    let mut last = 0;
    for (mut column, number) in std::mem::take(&mut table.columns).into_iter().zip(numbers) {
        if !present.contains(&number) {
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
