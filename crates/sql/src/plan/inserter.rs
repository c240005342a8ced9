//! Builds new rows and inserts them in batches, for INSERT, COPY and a table that is rewritten.
//!
//! A batch grows beyond a few rows only under a permit, and is not kept while the next rows, or room for a wide one, are waited for.
//! Without a permit, a long row needs room too. It is dropped if that has to be waited for, and made again.

use async_trait::async_trait;
use freshet_types::database::KeyedRow;
use freshet_types::row::Field;
use freshet_types::{Lsn, SqlError, SqlResult, SqlState, Table, Value};

use super::conflict::{OnConflict, WrittenKeys};
use super::execution::{Execution, WITHOUT_PERMIT};
use super::output::Output;
use super::rows::{
    BATCH_BYTES_MAX, BATCH_ROWS_MAX, Batch, RowBuilder, UNCLAIMED_ROW_BYTES_MAX, duplicate_key, fields,
    is_much_computed, key_of,
};
use super::select::Selection;
use crate::scalar::{Expr, Scope, Subquery};
use crate::statement::RowSink;

pub struct Inserter<'a> {
    table: &'a Table,
    on_conflict: &'a OnConflict,
    scope: Scope<'a>,
    builder: RowBuilder,
    batch: Batch,
    /// They come of no message and no report, and so are not counted yet.
    makes_own_rows: bool,
    built_rows: usize,
    built_bytes: usize,
    written: WrittenKeys,
    output: Output<'a>,
}

impl<'a> Inserter<'a> {
    pub fn new(
        table: &'a Table,
        on_conflict: &'a OnConflict,
        client: Option<(&'a [Expr], &'a mut dyn RowSink)>,
        scope: Scope<'a>,
    ) -> Inserter<'a> {
        let (builder, batch, written) = Default::default();
        Inserter {
            table,
            on_conflict,
            scope,
            builder,
            batch,
            makes_own_rows: false,
            built_rows: 0,
            built_bytes: 0,
            written,
            output: Output::new(&table.columns, client, scope),
        }
    }

    /// Adds the row that `values` make of `input`.
    pub async fn add(&mut self, values: &[Expr], input: &[Field<'_>], execution: &mut Execution<'_>) -> SqlResult<()> {
        let (mut row, mut own_room) = (self.build(values, input, execution).await?, None);
        let is_uncounted = self.makes_own_rows && row.len() > UNCLAIMED_ROW_BYTES_MAX
            || is_much_computed(&row, values, &Scope { row: input, ..self.scope });
        if is_uncounted && execution.permit_if_free()? == WITHOUT_PERMIT {
            own_room = execution.room_if_free(row.len()).await?;
            if own_room.is_none() {
                let row_bytes = std::mem::take(&mut row).len();
                self.rest(execution).await?;
                own_room = Some(execution.room_for_row(row_bytes).await?);
                row = self.build(values, input, execution).await?;
            }
        }
        let key = match self.table.primary_key.is_empty() {
            true => execution.txn.writer()?.new_hidden_key(),
            false => key_of(self.table, &row)?,
        };
        // The row that is in its way will be read, so a batch ends with any that may be wide.
        let in_the_way_bytes = execution.txn.writer()?.wide_rows().map_or(0, |rows| rows.at(self.table.id, &key));
        if in_the_way_bytes > 0 {
            self.rest(execution).await?;
        }
        (self.built_rows, self.built_bytes) = (self.built_rows + 1, self.built_bytes + row.len());
        self.batch.push(KeyedRow { key, row });
        let is_beyond_permit =
            WITHOUT_PERMIT.is_filled_by(&self.batch) && execution.permit_if_free()?.is_filled_by(&self.batch);
        if self.batch.is_full() || is_beyond_permit || own_room.is_some() || in_the_way_bytes > 0 {
            let room = if in_the_way_bytes > 0 { Some(execution.room_for_row(in_the_way_bytes).await?) } else { None };
            execution.lend(room.as_ref())?;
            self.flush(execution).await?;
            // A few rows are no reason to leave the short statements.
            if self.built_bytes >= BATCH_BYTES_MAX || self.built_rows >= BATCH_ROWS_MAX || in_the_way_bytes > 0 {
                execution.pause().await?;
            }
        }
        Ok(())
    }

    async fn build(
        &mut self,
        values: &[Expr],
        input: &[Field<'_>],
        execution: &mut Execution<'_>,
    ) -> SqlResult<Vec<u8>> {
        match self.builder.build(self.table, values, &Scope { row: input, ..self.scope }) {
            // Constraints fail in the order of their rows, so an earlier duplicate comes first.
            Err(error @ SqlError { state: SqlState::NOT_NULL_VIOLATION, .. }) => {
                Box::pin(self.flush(execution)).await.and(Err(error))
            }
            built => built,
        }
    }

    pub async fn add_all(
        &mut self,
        values: &[Expr],
        inputs: &[Vec<Value>],
        execution: &mut Execution<'_>,
    ) -> SqlResult<()> {
        for input in inputs {
            self.add(values, &input.iter().map(Field::from).collect::<Vec<_>>(), execution).await?;
        }
        Ok(())
    }

    pub async fn add_selected(
        &mut self,
        selection: &Selection,
        values: &[Expr],
        execution: &mut Execution<'_>,
    ) -> SqlResult<()> {
        self.makes_own_rows = true;
        let mut reader = selection.open(self.scope, execution).await?;
        while let Some(rows) = reader.next(execution).await? {
            for row in rows {
                self.add(values, &fields(selection.columns(), &row.row)?, execution).await?;
            }
            self.rest(execution).await?;
        }
        Ok(())
    }

    pub async fn add_from_engine(
        &mut self,
        query: &Subquery,
        values: &[Expr],
        execution: &mut Execution<'_>,
    ) -> SqlResult<()> {
        let (mut report, mut answer) = (execution.start_query(&query.statement).await?, execution.new_answer(false));
        let mut sink = Inserting { inserter: self, values, execution };
        report.keep_place(true);
        while let Some(rows) = report.next().await? {
            answer.send(&rows, Some(&mut report), &mut sink, Lsn::ZERO).await?;
        }
        drop(report);
        answer.finish(&mut sink, Lsn::ZERO).await
    }

    async fn rest(&mut self, execution: &mut Execution<'_>) -> SqlResult<()> {
        if WITHOUT_PERMIT.is_filled_by(&self.batch) { Box::pin(self.flush(execution)).await } else { Ok(()) }
    }

    async fn flush(&mut self, execution: &mut Execution<'_>) -> SqlResult<()> {
        let (table, rows) = (self.table, &self.batch.rows);
        execution.carry(self.batch.bytes);
        if let OnConflict::Update(upsert) = self.on_conflict {
            for row in rows {
                Box::pin(upsert.apply(table, row, &mut self.written, self.scope, &mut self.output, execution)).await?;
            }
        } else if !rows.is_empty() {
            let writer = execution.txn.writer()?;
            let taken = match self.on_conflict {
                OnConflict::Fail => writer.insert(table.id, rows).await?,
                _ => writer.offer(table.id, rows).await?,
            };
            let mut taken = taken.into_iter().peekable();
            if let (OnConflict::Fail, Some(&index)) = (self.on_conflict, taken.peek()) {
                return Err(duplicate_key(table, &rows[index].row));
            }
            for (index, row) in rows.iter().enumerate() {
                if taken.next_if_eq(&index).is_none() {
                    self.output.push(&row.row, execution).await?;
                }
            }
        }
        self.batch.clear();
        execution.carry(0);
        Ok(())
    }

    /// Returns how many rows were inserted or updated.
    pub async fn finish(&mut self, execution: &mut Execution<'_>) -> SqlResult<u64> {
        self.flush(execution).await?;
        self.output.flush(execution).await
    }
}

/// Takes a report's rows as a cursor does, so they are counted while it waits, or else lie in a file.
struct Inserting<'s, 'a, 'e> {
    inserter: &'s mut Inserter<'a>,
    values: &'s [Expr],
    execution: &'s mut Execution<'e>,
}

#[async_trait]
impl RowSink for Inserting<'_, '_, '_> {
    async fn rows(&mut self, rows: &[Vec<Value>], _rests_on: Lsn) -> SqlResult<()> {
        self.inserter.add_all(self.values, rows, self.execution).await?;
        self.inserter.rest(self.execution).await?;
        // The query may be slow, or wait for memory.
        self.execution.return_permit()
    }

    fn notice(&mut self, _message: String) {}
}
