//! The storing half of COPY FROM.

use std::sync::Arc;

use freshet_types::database::{TableLock, Transaction};
use freshet_types::{SqlResult, Table, Value};
use freshet_value::typing::unbounded;
use sqlparser::ast::{Ident, ObjectName};

use super::conflict::OnConflict;
use super::ddl::schema;
use super::execution::Execution;
use super::inserter::Inserter;
use super::target::column_list;
use super::{assignment, subquery};
use crate::namespace::Reference;
use crate::scalar::{Binder, Expr, Typed};
use crate::statement::{Context, OutputColumn};

pub struct Loader {
    table: Arc<Table>,
    columns: Vec<OutputColumn>,
    values: Vec<Expr>,
    sets: subquery::Sets,
}

impl Loader {
    /// Locks the table. With no `columns`, all are loaded.
    pub async fn open(
        table: &ObjectName,
        columns: &[Ident],
        txn: &mut dyn Transaction,
        context: &Context,
    ) -> SqlResult<Loader> {
        let mut execution = Execution::new(txn, context);
        let name = Reference::of(table)?;
        let table = match execution.lock_existing("COPY FROM", &name, TableLock::Shared).await {
            Ok(table) => table,
            Err(error) => return Err(schema::blame(&name, error, &mut execution).await?),
        };
        let targets =
            if columns.is_empty() { (0..table.columns.len()).collect() } else { column_list(&table, columns)? };
        let (mut binder, mut given, mut columns) = (Binder::new(&[], &[], &context.locale), Vec::new(), Vec::new());
        for (position, index) in targets.into_iter().enumerate() {
            let column = &table.columns[index];
            given.push((index, binder.assign(Typed::new(Expr::Column(position), unbounded(column.ty)), column)?));
            columns.push(OutputColumn { name: column.name.clone(), ty: column.ty });
        }
        let values = assignment::new_row(&table, given, &mut binder)?;
        let sets = subquery::sets(&binder.sets, &mut execution).await?;
        Ok(Loader { table, columns, values, sets })
    }

    pub fn columns(&self) -> &[OutputColumn] {
        &self.columns
    }

    /// Each row has a value for each of [`columns`](Loader::columns), not yet fitted to its length or scale.
    pub async fn load(&mut self, rows: Vec<Vec<Value>>, txn: &mut dyn Transaction, context: &Context) -> SqlResult<()> {
        let mut execution = Execution::new(txn, context);
        let mut inserter = Inserter::new(&self.table, &OnConflict::Fail, None, execution.scope(&self.sets));
        inserter.add_all(&self.values, &rows, &mut execution).await?;
        inserter.finish(&mut execution).await.map(drop)
    }
}
