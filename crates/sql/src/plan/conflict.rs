//! ON CONFLICT.

use std::borrow::Cow;

use freshet_types::database::KeyedRow;
use freshet_types::{SqlError, SqlResult, SqlState, Table, Type};
use sqlparser::ast::{self, ConflictTarget, OnConflictAction};

use super::assignment::Assignments;
use super::execution::Execution;
use super::modify::Updater;
use super::output::Output;
use super::rows::fields;
use super::target::column_index;
use crate::error::syntax_error;
use crate::scalar::{Binder, Expr, Relation, Scope, name_in_schema};

pub enum OnConflict {
    Fail,
    Skip,
    Update(Upsert),
}

pub struct Upsert {
    assignments: Assignments,
    condition: Option<Expr>,
}

impl OnConflict {
    /// The binder's one relation is the table.
    pub fn bind<'a>(
        clause: Option<&ast::OnInsert>,
        table: &'a Table,
        binder: &mut Binder<'a>,
    ) -> SqlResult<OnConflict> {
        let clause = match clause {
            None => return Ok(OnConflict::Fail),
            Some(ast::OnInsert::OnConflict(clause)) => clause,
            Some(_) => return Err(SqlError::unsupported("ON DUPLICATE KEY")),
        };
        clause.conflict_target.iter().try_for_each(|target| check_target(target, table))?;
        let OnConflictAction::DoUpdate(update) = &clause.action else { return Ok(OnConflict::Skip) };
        if clause.conflict_target.is_none() {
            return Err(syntax_error("ON CONFLICT DO UPDATE requires inference specification or constraint name")
                .with_hint("Name the primary key's columns, as in ON CONFLICT (id)."));
        }
        binder.relations.push(Relation {
            schema: None,
            name: Cow::Borrowed("excluded"),
            columns: Cow::Borrowed(&table.columns),
        });
        let assignments = Assignments::bind(&update.assignments, table, binder)?;
        let condition = update.selection.as_ref().map(|expr| binder.argument(expr, Type::Bool, "WHERE")).transpose()?;
        binder.relations.pop();
        Ok(OnConflict::Update(Upsert { assignments, condition }))
    }
}

/// The only unique constraint is the primary key.
fn check_target(target: &ConflictTarget, table: &Table) -> SqlResult<()> {
    let key = &table.primary_key;
    match target {
        ConflictTarget::Columns(names) => {
            let columns = names.iter().map(|name| column_index(table, name)).collect::<SqlResult<Vec<_>>>()?;
            if columns.iter().all(|column| key.contains(column)) && key.iter().all(|column| columns.contains(column)) {
                return Ok(());
            }
            let message = "there is no unique or exclusion constraint matching the ON CONFLICT specification";
            Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message))
        }
        ConflictTarget::OnConstraint(name) => {
            if !key.is_empty()
                && name_in_schema(name, "public").is_some_and(|name| name == format!("{}_pkey", table.names().table))
            {
                return Ok(());
            }
            let message = format!("constraint \"{name}\" for table \"{}\" does not exist", table.names().table);
            Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message).with_hint("Name the primary key's columns instead."))
        }
    }
}

impl Upsert {
    /// Inserts the row, or updates the one in its place. That may vanish between the two attempts.
    pub async fn apply(
        &self,
        table: &Table,
        proposed: &KeyedRow,
        written: &mut WrittenKeys,
        scope: Scope<'_>,
        output: &mut Output<'_>,
        execution: &mut Execution<'_>,
    ) -> SqlResult<()> {
        if written.highest.is_empty() {
            execution.txn.writer()?.mark_writes();
        }
        let existing = loop {
            let writer = execution.txn.writer()?;
            if writer.offer(table.id, std::slice::from_ref(proposed)).await?.is_empty() {
                written.add(&proposed.key);
                return output.push(&proposed.row, execution).await;
            }
            if proposed.key <= written.highest && writer.has_written_since_mark(table.id, &proposed.key)? {
                let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
                return Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, message)
                    .with_hint("Give the statement each key only once."));
            }
            match writer.lock_key(table.id, &proposed.key, &|_| Ok(true)).await? {
                Some(existing) => break existing,
                None => execution.pause().await?,
            }
        };
        let row = [fields(&table.columns, &existing.row)?, fields(&table.columns, &proposed.row)?].concat();
        let scope = Scope { row: &row, ..scope };
        if self.condition.as_ref().map_or(Ok(true), |condition| condition.holds(&scope))? {
            let mut updater = Updater::new(table);
            let moved_to = updater.update(existing.key, &self.assignments, &scope, output, execution).await?;
            updater.flush(output, execution).await?;
            written.add(moved_to.as_ref().unwrap_or(&proposed.key));
        }
        Ok(())
    }
}

/// An upsert may not write a key twice. Its transaction knows which it has written, and need not be asked about one
/// that is above them all.
#[derive(Default)]
pub struct WrittenKeys {
    /// Empty before the first.
    highest: Vec<u8>,
}

impl WrittenKeys {
    fn add(&mut self, key: &[u8]) {
        if key > self.highest.as_slice() {
            key.clone_into(&mut self.highest);
        }
    }
}
