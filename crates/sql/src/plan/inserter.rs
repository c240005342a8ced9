//! Builds new rows and inserts them in batches, for INSERT, COPY and a table that is rewritten.

use freshet_types::database::KeyedRow;
use freshet_types::row::Field;
use freshet_types::{SqlError, SqlResult, SqlState, Table, Value};

use super::conflict::{OnConflict, WrittenKeys};
use super::execution::Execution;
use super::output::Output;
use super::rows::{Batch, RowBuilder, duplicate_key, fields, key_of};
use super::select::Selection;
use crate::scalar::{Expr, Scope, Subquery};
use crate::statement::RowSink;

pub struct Inserter<'a> {
    table: &'a Table,
    on_conflict: &'a OnConflict,
    scope: Scope<'a>,
    builder: RowBuilder,
    batch: Batch,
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
            written,
            output: Output::new(&table.columns, client, scope),
        }
    }

    /// Adds the row that `values` make of `input`.
    pub async fn add(&mut self, values: &[Expr], input: &[Field<'_>], execution: &mut Execution<'_>) -> SqlResult<()> {
        let row = match self.builder.build(self.table, values, &Scope { row: input, ..self.scope }) {
            Ok(row) => row,
            // Constraints fail in the order of their rows, so an earlier duplicate comes first.
            Err(error @ SqlError { state: SqlState::NOT_NULL_VIOLATION, .. }) => {
                return Box::pin(self.flush(execution)).await.and(Err(error));
            }
            Err(error) => return Err(error),
        };
        let key = match self.table.primary_key.is_empty() {
            true => execution.txn.writer()?.new_hidden_key(),
            false => key_of(self.table, &row)?,
        };
        // The row that is in its way will be read, so a batch ends with any that may be wide.
        let in_the_way_bytes = execution.txn.writer()?.wide_rows().map_or(0, |rows| rows.at(self.table.id, &key));
        self.batch.push(KeyedRow { key, row });
        if self.batch.is_full() || in_the_way_bytes > 0 {
            let room = if in_the_way_bytes > 0 { Some(execution.room_for_row(in_the_way_bytes).await?) } else { None };
            execution.lend(room.as_ref())?;
            self.flush(execution).await?;
            execution.pause().await?;
        }
        Ok(())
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
        let mut reader = selection.open(self.scope, execution).await?;
        while let Some(rows) = reader.next(execution).await? {
            for row in rows {
                self.add(values, &fields(selection.columns(), &row.row)?, execution).await?;
            }
        }
        Ok(())
    }

    pub async fn add_from_engine(
        &mut self,
        query: &Subquery,
        values: &[Expr],
        execution: &mut Execution<'_>,
    ) -> SqlResult<()> {
        let mut answer = execution.start_query(&query.statement).await?;
        while let Some(rows) = answer.next().await? {
            self.add_all(values, &rows, execution).await?;
        }
        Ok(())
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
        Ok(())
    }

    /// Returns how many rows were inserted or updated.
    pub async fn finish(&mut self, execution: &mut Execution<'_>) -> SqlResult<u64> {
        self.flush(execution).await?;
        self.output.flush(execution).await
    }
}
