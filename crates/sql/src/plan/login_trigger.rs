//! Runs one of the source's `ON login` event triggers, as PostgreSQL's `EventTriggerOnLogin` does on a standby too.
//!
//! ```sql
//! IF is_suspended(session_user) THEN RAISE EXCEPTION 'suspended'; END IF;
//! PERFORM set_config('app.tenant', session_user, false);
//! ```
//!
//! Unlike any other function, a trigger's own body may change settings. As with any `set_config`, the changes take effect
//! when the call ends, and a later step that could tell is refused.
//!
//! Invariant: a login whose trigger has not run to its end gets no session.

use freshet_types::database::Transaction;
use freshet_types::{SqlError, SqlResult};

use super::read::Discard;
use crate::statement::Context;
use crate::syntax::{Statement, parse_query};

/// Calls `function`, which is named as in SQL. The caller applies the context's `setting_changes`.
pub async fn run_login_trigger(function: &str, txn: &mut dyn Transaction, context: &Context) -> SqlResult<()> {
    let statement = Statement::Query(parse_query(&format!("SELECT {function}()"))?.into());
    // A run by row may be given up and begun again, and would then meet its own changes.
    let mut context = context.clone();
    context.session.allows_nested_loops = false;
    context.session.user.is_logging_in = true;
    let name_the_trigger = |error: SqlError| {
        let cause = error.detail.as_deref().unwrap_or_default();
        let detail = format!("The source runs {function}() at each login, and so does a replica. {cause}");
        error.with_detail(detail.trim_end())
    };
    super::run(&statement, txn, &context, &mut Discard).await.map(drop).map_err(name_the_trigger)
}
