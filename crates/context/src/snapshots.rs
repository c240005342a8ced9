//! `pg_export_snapshot` and `SET TRANSACTION SNAPSHOT`, with which `pg_dump --jobs` gives its workers one snapshot.
//!
//! A snapshot is a view of this replica's store, so it is known only here. Its name is random, and cannot be guessed.
//! Whoever imports it reads with their own rights, as those are at the time: see [`access`](crate::access).

use std::sync::Arc;

use freshet_types::database::{Database, ReadOnly, Transaction, View, check_undoubted};
use freshet_types::{SqlError, SqlResult, SqlState};

use crate::Context;
use crate::activity::Activity;
use crate::system::Age;

/// For one transaction. Each may keep other versions of rows.
const EXPORTS_MAX: usize = 64;

/// Offers the statement's snapshot until its transaction ends, and returns the name.
pub fn export(context: &Context) -> SqlResult<String> {
    if !context.runtime.database.is_replica() {
        return Err(SqlError::unsupported("exporting a snapshot of the built-in primary"));
    }
    // Until its catalog has arrived the statement starts again, with a later snapshot. No later statement could.
    let catalog = context.catalog()?;
    catalog.note_reading(Age::Tables)?;
    catalog.mirror(context)?;
    let mut transactions = context.session.activity.transactions.lock();
    if transactions.exported.len() == EXPORTS_MAX {
        let message = format!("a transaction may export at most {EXPORTS_MAX} snapshots");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    let name = format!("{:016X}-{:016X}-1", context.runtime.random.next_u64(), context.runtime.random.next_u64());
    transactions.exported.push((name.clone(), catalog.shared_view()));
    Ok(name)
}

/// A transaction that has the snapshot of this name.
pub fn import(name: &str, context: &Context) -> SqlResult<Box<dyn Transaction>> {
    let offered = |session: &Arc<Activity>| {
        let transactions = session.transactions.lock();
        let (_, view) = transactions.exported.iter().find(|(exported, _)| exported == name)?;
        Some(Imported { database: context.runtime.database.clone(), view: view.clone(), doubts: transactions.doubts })
    };
    match (context.runtime.activities)().iter().find_map(offered) {
        Some(imported) => Ok(Box::new(imported)),
        None => Err(SqlError::new(SqlState::UNDEFINED_OBJECT, format!("snapshot \"{name}\" does not exist"))
            .with_hint("Import it on the replica that exported it, while that transaction is open.")),
    }
}

struct Imported {
    database: Arc<dyn Database>,
    view: Arc<dyn View>,
    doubts: u64,
}

impl ReadOnly for Imported {
    fn snapshot(&mut self) -> SqlResult<Arc<dyn View>> {
        check_undoubted(&*self.database, self.doubts).map(|()| self.view.clone())
    }

    fn forget_snapshot(&mut self, _: bool) -> bool {
        false
    }

    fn refusal(&self) -> SqlError {
        SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, "cannot write on a replica")
    }
}
