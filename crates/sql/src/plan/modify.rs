//! UPDATE and DELETE.

use std::sync::Arc;

use freshet_types::database::KeyedRow;
use freshet_types::{SqlResult, Table, Type};
use sqlparser::ast;

use super::access::Access;
use super::ahead::{Ahead, Outcome, Work};
use super::assignment::Assignments;
use super::cursor::Cursor;
use super::execution::{Execution, Portion, WITHOUT_PERMIT};
use super::filter::Filter;
use super::output::{Output, bind_returning};
use super::rows::{
    BATCH_BYTES_MAX, BATCH_ROWS_MAX, Batch, RowBuilder, duplicate_key, fields, is_much_computed, key_of,
};
use super::simple_query::Named;
use super::target::relation;
use super::{Tag, refuse};
use crate::scalar::{Binder, Expr, OwnedScope, Scope};
use crate::statement::{OutputColumn, RowSink};

pub struct Modify {
    table: Arc<Table>,
    access: Access,
    filter: Option<Expr>,
    /// `None` deletes.
    assignments: Option<Assignments>,
    returning: Option<Vec<Expr>>,
}

/// What UPDATE and DELETE have in common.
struct Clauses<'a> {
    target: Named<'a>,
    assignments: Option<&'a [ast::Assignment]>,
    filter: Option<&'a ast::Expr>,
    returning: Option<&'a [ast::SelectItem]>,
}

type Planned = SqlResult<(Modify, Option<Vec<OutputColumn>>)>;

impl Modify {
    pub fn update<'a>(update: &'a ast::Update, table: &'a Arc<Table>, binder: &mut Binder<'a>) -> Planned {
        let ast::Update { table: target, assignments, from, selection, returning, output, or, order_by, limit, .. } =
            update;
        refuse(&[
            (from.is_some(), "UPDATE ... FROM"),
            (!order_by.is_empty() || limit.is_some(), "UPDATE with ORDER BY or LIMIT"),
            (output.is_some() || or.is_some(), "this form of UPDATE"),
        ])?;
        let (target, assignments) = (Named::of(target)?, Some(assignments.as_slice()));
        Modify::bind(
            Clauses { target, assignments, filter: selection.as_ref(), returning: returning.as_deref() },
            table,
            binder,
        )
    }

    pub fn delete<'a>(delete: &'a ast::Delete, table: &'a Arc<Table>, binder: &mut Binder<'a>) -> Planned {
        let ast::Delete { tables, using, selection, returning, output, order_by, limit, .. } = delete;
        refuse(&[
            (using.is_some(), "DELETE ... USING"),
            (!order_by.is_empty() || limit.is_some(), "DELETE with ORDER BY or LIMIT"),
            (output.is_some() || !tables.is_empty(), "this form of DELETE"),
        ])?;
        let target = Named::deleted_from(delete)?;
        Modify::bind(
            Clauses { target, assignments: None, filter: selection.as_ref(), returning: returning.as_deref() },
            table,
            binder,
        )
    }

    fn bind<'a>(clauses: Clauses<'a>, table: &'a Arc<Table>, binder: &mut Binder<'a>) -> Planned {
        refuse(&[(clauses.target.arguments.is_some(), "writing to a function")])?;
        binder.relations.push(relation(table, clauses.target.alias.map(|alias| &alias.name)));
        let filter = clauses.filter.map(|filter| binder.argument(filter, Type::Bool, "WHERE")).transpose()?;
        let (returning, columns) = bind_returning(clauses.returning, binder)?;
        let assignments = clauses.assignments.map(|list| Assignments::bind(list, table, binder)).transpose()?;
        let access = Access::plan(table, filter.as_ref());
        Ok((Modify { table: table.clone(), access, filter, assignments, returning }, columns))
    }

    pub async fn execute(
        &self,
        scope: Scope<'_>,
        execution: &mut Execution<'_>,
        sink: &mut dyn RowSink,
    ) -> SqlResult<Tag> {
        let table = &self.table;
        let mut output = Output::new(&table.columns, self.returning.as_deref().map(|list| (list, sink as _)), scope);
        let filter = Filter { columns: &table.columns, condition: self.filter.as_ref(), scope };
        let mut cursor = Cursor::open(table, &self.access, filter, true, execution).await?;
        let mut updater = Updater::new(table);
        let mut recipe = None;
        // A row may wait for its new key, and the later ones must be free meanwhile.
        let rows_max = if self.assignments.as_ref().is_some_and(|set| set.touches_key) { 1 } else { usize::MAX };
        while let Some(rows) = cursor.next(rows_max, execution).await? {
            let is_worth_sharing = |set: &&Assignments| !set.touches_key && rows.len() >= NewRows::INPUTS_FOR_A_HELPER;
            if let Some(Assignments { values, .. }) = self.assignments.as_ref().filter(is_worth_sharing) {
                let new = || Arc::new(Recipe { table: table.clone(), values: values.clone(), scope: scope.into() });
                let new_rows = NewRows { old: rows, recipe: recipe.get_or_insert_with(new).clone() };
                Box::pin(updater.update_together(new_rows, &mut output, execution)).await?;
            } else {
                for KeyedRow { key, row } in rows {
                    let Some(assignments) = &self.assignments else {
                        execution.txn.writer()?.delete(table.id, &key, None).await?;
                        output.push(&row, execution).await?;
                        continue;
                    };
                    let scope = Scope { row: &fields(&table.columns, &row)?, ..scope };
                    updater.update(key, assignments, &scope, &mut output, execution).await?;
                }
                updater.flush(&mut output, execution).await?;
            }
            if cursor.is_held_up() {
                Box::pin(output.rest(execution)).await?;
            }
        }
        let command = if self.assignments.is_some() { "UPDATE" } else { "DELETE" };
        Ok(Tag::counted(command, output.flush(execution).await?))
    }
}

/// Rows that keep their keys depend on nothing but themselves, so they can be built side by side.
struct NewRows {
    old: Vec<KeyedRow>,
    recipe: Arc<Recipe>,
}

struct Recipe {
    table: Arc<Table>,
    values: Vec<Expr>,
    scope: OwnedScope,
}

impl Work for NewRows {
    const INPUTS_FOR_A_HELPER: usize = 128;

    fn inputs(&self) -> usize {
        self.old.len()
    }

    fn worker(&self) -> impl FnMut(usize) -> Outcome {
        let (Recipe { table, values, scope }, mut builder) = (&*self.recipe, RowBuilder::default());
        move |input| {
            let KeyedRow { key, row } = &self.old[input];
            let row = builder.build(table, values, &Scope { row: &fields(&table.columns, row)?, ..scope.get() })?;
            Ok(Some(KeyedRow { key: key.clone(), row }))
        }
    }
}

/// Replaces rows that are locked.
pub struct Updater<'a> {
    table: &'a Table,
    builder: RowBuilder,
    batch: Batch,
}

impl<'a> Updater<'a> {
    pub fn new(table: &'a Table) -> Updater<'a> {
        Updater { table, builder: RowBuilder::default(), batch: Batch::default() }
    }

    /// Returns the row's new key, if it has one. As in PostgreSQL, that must be free at once, and not
    /// merely by the end of the statement.
    pub async fn update(
        &mut self,
        key: Vec<u8>,
        assignments: &Assignments,
        scope: &Scope<'_>,
        output: &mut Output<'_>,
        execution: &mut Execution<'_>,
    ) -> SqlResult<Option<Vec<u8>>> {
        let (mut row, mut room) = (self.builder.build(self.table, &assignments.values, scope)?, None);
        // A wait for the new key would cost the permit.
        if is_much_computed(&row, &assignments.values, scope)
            && (assignments.touches_key || execution.permit_if_free()? == WITHOUT_PERMIT)
        {
            room = execution.room_if_free(row.len()).await?;
            if room.is_none() {
                let row_bytes = std::mem::take(&mut row).len();
                self.flush(output, execution).await?;
                room = Some(execution.room_for_row(row_bytes).await?);
                row = self.builder.build(self.table, &assignments.values, scope)?;
            }
        }
        let new_key = assignments.touches_key.then(|| key_of(self.table, &row)).transpose()?;
        let Some(new_key) = new_key.filter(|new_key| *new_key != key) else {
            self.batch.push(KeyedRow { key, row });
            if self.batch.is_full() || room.is_some() {
                self.flush(output, execution).await?;
            }
            return Ok(None);
        };
        self.flush(output, execution).await?;
        execution.lend(None)?;
        let (writer, moved) = (execution.txn.writer()?, KeyedRow { key: new_key, row });
        writer.delete(self.table.id, &key, Some(&moved.key)).await?;
        if !writer.insert(self.table.id, std::slice::from_ref(&moved)).await?.is_empty() {
            return Err(duplicate_key(self.table, &moved.row));
        }
        output.push(&moved.row, execution).await?;
        Ok(Some(moved.key))
    }

    async fn update_together(
        &mut self,
        rows: NewRows,
        output: &mut Output<'_>,
        execution: &mut Execution<'_>,
    ) -> SqlResult<()> {
        let (lead, mut rows) = (rows.inputs(), Ahead::new(rows));
        while rows.has_more() {
            let batch = Portion { rows: BATCH_ROWS_MAX, bytes: BATCH_BYTES_MAX };
            rows.take(batch, lead, &execution.context.runtime.helpers)?
                .into_iter()
                .for_each(|row| self.batch.push(row));
            self.flush(output, execution).await?;
        }
        Ok(())
    }

    pub async fn flush(&mut self, output: &mut Output<'_>, execution: &mut Execution<'_>) -> SqlResult<()> {
        if self.batch.rows.is_empty() {
            return Ok(());
        }
        execution.txn.writer()?.update(self.table.id, &self.batch.rows).await?;
        for row in &self.batch.rows {
            output.push(&row.row, execution).await?;
        }
        self.batch.clear();
        Ok(())
    }
}
