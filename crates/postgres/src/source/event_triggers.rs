//! Our few statements of DDL fire the source's event triggers, in our session. Many of those name a table with no schema,
//! and do not find it under the search path that we have pinned.
//!
//! Invariant: no schema is ever in our path in which a role that lacks our user's rights could have put something. A trigger
//! that cannot do with the other schemas is left out of that statement, if our user may do that. One that refuses the
//! statement for any other reason has the last word.

use tracing::warn;

use super::Connection;
use super::wire::Refusal;
use crate::Result;

/// The SQLSTATEs of a table, a function, another object and a schema that cannot be found.
const NOT_FOUND: [&str; 4] = ["42P01", "42883", "42704", "3F000"];
const NOT_ALLOWED: &str = "42501";
const WITHOUT_TRIGGERS: &str = "SET LOCAL session_replication_role = replica";
pub(super) const REMEDY: &str = "mend that trigger, as with ALTER FUNCTION ... SET search_path, or use --read wal";

/// Runs the three in one transaction. Only `ddl` may have another search path.
pub(super) async fn attempt(sql: &mut Connection, before: &str, ddl: &str, after: &str) -> Result<Option<Refusal>> {
    let mut refused = None;
    for way in ["", include_str!("safe-path.sql"), WITHOUT_TRIGGERS] {
        let statements = format!("{before}; {way}; {ddl}; SET LOCAL search_path = pg_catalog; {after}");
        match sql.attempt(&statements, |_, _| Ok(())).await? {
            Some(refusal) if refusal.is_in_function && NOT_FOUND.contains(&&*refusal.code) => refused = Some(refusal),
            Some(refusal) if way == WITHOUT_TRIGGERS && refusal.code == NOT_ALLOWED => {}
            outcome => {
                if let Some(refusal) = refused.filter(|_| way == WITHOUT_TRIGGERS && outcome.is_none()) {
                    warn!("ran {ddl} without event triggers, since one failed: {}; {REMEDY}", refusal.message);
                }
                return Ok(outcome);
            }
        }
    }
    Ok(refused)
}
