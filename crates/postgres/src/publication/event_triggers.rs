//! Our few statements of DDL fire the source's event triggers, in our session. Many of those name a table with no schema,
//! and do not find it under the search path that we have pinned.
//!
//! Invariant: no schema is ever in our path in which a role that lacks our user's rights could have put something.
//!
//! Invariant: the triggers have the last word, since they may be the owner's audit or guard. The one exception is the withdrawal
//! of a table whose updates fail, past a trigger that cannot run. The source's own log then says so.

use freshet_translate::pgoutput::Oid;
use postgres_protocol::escape::escape_literal;
use tracing::warn;

use crate::Result;
use crate::catalog::without_comments;
use crate::connection::{Connection, Refusal};

/// The SQLSTATEs of a table, a function, another object and a schema that cannot be found.
const NOT_FOUND: [&str; 4] = ["42P01", "42883", "42704", "3F000"];
const NOT_ALLOWED: &str = "42501";
pub(crate) const REMEDY: &str = "mend that trigger, as with ALTER FUNCTION ... SET search_path, or use --read wal";

/// Runs the three in one transaction. Only `ddl` may have another search path.
pub(crate) async fn attempt(sql: &mut Connection, before: &str, ddl: &str, after: &str) -> Result<Option<Refusal>> {
    let run = |path: &str| format!("{before}; {path}; {ddl}; SET LOCAL search_path = pg_catalog; {after}");
    match sql.attempt(&run(""), |_, _| Ok(())).await? {
        Some(refusal) if misses_a_name(&refusal) => {
            sql.attempt(&run(&with_usual_path(include_str!("safe-path.sql"))), |_, _| Ok(())).await
        }
        outcome => Ok(outcome),
    }
}

/// The same for a withdrawal of `table`, which must be made if it can be, as long as the source refuses to update that.
pub(crate) async fn insist(
    sql: &mut Connection,
    before: &str,
    ddl: &str,
    after: &str,
    table: Oid,
) -> Result<Option<Refusal>> {
    let refusal = match attempt(sql, before, ddl, after).await? {
        Some(refusal) if misses_a_name(&refusal) => refusal,
        outcome => return Ok(outcome),
    };
    if !sql.ask::<bool>(&include_str!("refuses-updates.sql").replace("$TABLE", &table.to_string())).await? {
        return Ok(Some(refusal));
    }
    let note = format!("ran {ddl} without event triggers, since updates failed, and so did a trigger");
    let log = escape_literal(&format!("BEGIN RAISE LOG 'Freshet %', {}; END", escape_literal(&note)));
    let statements = format!("{before}; SET LOCAL session_replication_role = replica; {ddl}; {after}; DO {log}");
    match sql.attempt(&statements, |_, _| Ok(())).await? {
        Some(other) if other.code == NOT_ALLOWED => attempt_with_stand_in(sql, before, ddl, after, refusal).await,
        Some(other) => Ok(Some(other)),
        None => {
            warn!("{note}: {}; {REMEDY}", refusal.message);
            Ok(None)
        }
    }
}

/// Gives the trigger the table that it has missed, and nothing else of that schema: a temporary view of the same name is found
/// with no path. Its making fires the trigger too, which serves only one that runs at a command's end. `DISCARD` fires none.
async fn attempt_with_stand_in(
    sql: &mut Connection,
    before: &str,
    ddl: &str,
    after: &str,
    refusal: Refusal,
) -> Result<Option<Refusal>> {
    let query = with_usual_path(include_str!("stand-in.sql")).replace("$MESSAGE", &escape_literal(&refusal.message));
    let Some((name, table)) = sql.ask::<Option<(String, String)>>(&query).await? else { return Ok(Some(refusal)) };
    let statements = format!(
        "{before}; {}; CREATE TEMP VIEW {name} AS TABLE {table}; {ddl}; DISCARD TEMP; SET LOCAL search_path = pg_catalog; {after}",
        with_usual_path(include_str!("safe-path.sql"))
    );
    Ok(match sql.attempt(&statements, |_, _| Ok(())).await? {
        Some(other) if misses_a_name(&other) || other.code == NOT_ALLOWED => Some(refusal),
        outcome => outcome,
    })
}

fn with_usual_path(query: &str) -> String {
    without_comments(query).replace("$USUAL", &without_comments(include_str!("usual-path.sql")))
}

pub(crate) fn misses_a_name(refusal: &Refusal) -> bool {
    refusal.is_in_function && NOT_FOUND.contains(&&*refusal.code)
}
