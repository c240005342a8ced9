//! What is fixed for a query that is bound now and run later: its view, and what its names mean.
//!
//! All else is as when it runs. So `FOR UPDATE` locks no row until then, though it shares its table's lock from the outset.

use std::sync::Arc;

use freshet_types::database::View;
use freshet_types::{SqlError, SqlResult, Table, TableId};

use super::execution::Execution;
use super::stepping::Stepping;
use super::target::Subject;
use crate::namespace::SearchPath;
use crate::rights::AssumedRole;
use crate::statement::{Context, SessionState, User};

pub struct Outset {
    pub view: Arc<dyn View>,
    search_path: Arc<SearchPath>,
    role: Option<Arc<AssumedRole>>,
    /// The table whose rows it will lock.
    locks: Option<TableId>,
    pub(super) stepping: Option<Stepping>,
}

impl Outset {
    pub(super) async fn take(subject: &Subject<'_>, execution: &mut Execution<'_>) -> SqlResult<Outset> {
        let locks = match subject {
            Subject::Write { .. } => subject.open(execution).await?.map(|table| table.id),
            _ => None,
        };
        Ok(Outset {
            view: execution.view().await?,
            search_path: execution.context.session.search_path.clone(),
            role: execution.context.session.user.assumed_role.clone(),
            locks,
            stepping: None,
        })
    }

    pub fn locks_rows(&self) -> bool {
        self.locks.is_some()
    }

    /// Has the next execution lock and give no more than `rows_max` rows, from where the last one stopped.
    pub fn step_by(&mut self, rows_max: u64) {
        self.stepping.get_or_insert_default().rows_max = usize::try_from(rows_max).unwrap_or(usize::MAX);
    }

    /// The context to go on with, if the session's has another search path or role by now.
    pub(super) fn context(&self, now: &Context) -> Option<Box<Context>> {
        let is_other = !Arc::ptr_eq(&self.search_path, &now.session.search_path)
            || self.role.as_ref().map(Arc::as_ptr) != now.session.user.assumed_role.as_ref().map(Arc::as_ptr);
        let user = || User { assumed_role: self.role.clone(), ..now.session.user.clone() };
        let session = || SessionState { search_path: self.search_path.clone(), user: user(), ..now.session.clone() };
        is_other.then(|| Box::new(Context { session: session(), ..now.clone() }))
    }

    /// The view has no rows of a table that has been emptied or copied since.
    pub(super) fn check_table(&self, now: Option<&Table>) -> SqlResult<()> {
        if self.locks.is_none_or(|id| now.is_some_and(|table| table.id == id)) {
            return Ok(());
        }
        Err(SqlError::unsupported("a portal with FOR UPDATE whose table has been replaced since its Bind"))
    }
}
