//! ON CONFLICT.

use std::borrow::Cow;

use freshet_types::database::KeyedRow;
use freshet_types::{SqlError, SqlResult, SqlState, Table, Type};
use rustc_hash::FxHashSet;
use sqlparser::ast::{self, ConflictTarget, OnConflictAction};
use xxhash_rust::xxh3::xxh3_128;

use super::assignment::Assignments;
use super::execution::Execution;
use super::modify::Updater;
use super::output::Output;
use super::rows::fields;
use super::target::column_index;
use crate::error::syntax_error;
use crate::scalar::{Binder, Expr, Relation, Scope, name_in_schema};

/// About 35 MB of hashes.
const REMEMBERED_KEYS_MAX: usize = 1 << 20;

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
        let existing = loop {
            let writer = execution.txn.writer()?;
            if writer.offer(table.id, std::slice::from_ref(proposed)).await?.is_empty() {
                written.add(&proposed.key);
                return output.push(&proposed.row, execution).await;
            }
            written.check_absent(&proposed.key)?;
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

/// The keys that an upsert has written, since it may not write one twice. When there are too many, only
/// the highest is kept: that is enough for a statement of any size whose rows come in key order.
#[derive(Default)]
pub struct WrittenKeys {
    hashes: FxHashSet<u128>,
    highest: Vec<u8>,
    forgotten_through: Option<Vec<u8>>,
}

impl WrittenKeys {
    fn add(&mut self, key: &[u8]) {
        if self.hashes.len() == REMEMBERED_KEYS_MAX {
            self.hashes.clear();
            self.forgotten_through = Some(self.highest.clone());
        }
        self.hashes.insert(xxh3_128(key));
        if key > self.highest.as_slice() {
            key.clone_into(&mut self.highest);
        }
    }

    fn check_absent(&self, key: &[u8]) -> SqlResult<()> {
        if self.hashes.contains(&xxh3_128(key)) {
            let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
            return Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, message)
                .with_hint("Give the statement each key only once."));
        }
        if self.forgotten_through.as_deref().is_some_and(|forgotten| key <= forgotten) {
            let message = format!("ON CONFLICT DO UPDATE takes at most {REMEMBERED_KEYS_MAX} rows out of key order");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                .with_hint("Order the rows by the primary key, or split the statement."));
        }
        Ok(())
    }
}
