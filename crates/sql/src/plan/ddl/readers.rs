//! What dropping a table or a view does to the views that read it.

use std::sync::Arc;

use freshet_types::database::TableLock;
use freshet_types::{SqlError, SqlResult, SqlState, Table, ViewQuery};

use crate::plan::execution::Execution;

/// The entries are locked exclusively. The views that read them go too, if the statement has CASCADE.
pub async fn drop_with_readers(
    mut entries: Vec<Arc<Table>>,
    cascade: bool,
    execution: &mut Execution<'_>,
) -> SqlResult<()> {
    let writer = execution.txn.writer()?;
    while !entries.is_empty() {
        for entry in &entries {
            writer.define_table(&entry.name, None).await?;
        }
        let reads_one = |view: &ViewQuery| view.reads.iter().any(|(name, _)| entries.iter().any(|it| it.name == *name));
        let mut readers = Vec::new();
        for view in writer.newest_view().await?.tables()?.iter().filter(|it| it.view.as_ref().is_some_and(reads_one)) {
            if !cascade {
                let message = format!("cannot drop {} because view {} depends on it", entries[0].name, view.name);
                return Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                    .with_hint("Use DROP ... CASCADE to drop the dependent objects too."));
            }
            let locked = writer.lock_table(&view.name, TableLock::Exclusive).await?;
            readers.extend(locked.filter(|it| it.view.as_ref().is_some_and(reads_one)));
        }
        entries = readers;
    }
    Ok(())
}
