//! Finds the built-in functions and catalogs that a careful administrator has closed to the decoder's user.
//! Whoever makes the decoder need another must add it to `privileges.sql`.

use freshet_types::name::quoted;

use crate::connection::Connection;
use crate::{Interruption, Result, Source};

/// Each of them, with the statement that grants it.
pub(super) async fn lacking(sql: &mut Connection, source: &Source) -> Result<Vec<String>> {
    sql.ask(&include_str!("privileges.sql").replace("$READS_WAL", &source.reads_wal().to_string())).await
}

/// Adds the statement to the server's own refusal. That is all we have if the login, or [`lacking`] itself, needs the object.
pub(super) fn with_remedy(why: Interruption, user: &str) -> Interruption {
    let Interruption::Setup(message) = why else { return why };
    let privilege = match message.strip_prefix("permission denied for ").and_then(|it| it.split_once(' ')) {
        // A name alone will not do for a function that is overloaded.
        Some(("function", name @ "current_setting")) => {
            format!("EXECUTE ON FUNCTION {name}(text), {name}(text, boolean)")
        }
        Some(("function", name)) if name.starts_with("has_") => format!("EXECUTE ON FUNCTION {name}(oid, text)"),
        Some(("function", name)) => format!("EXECUTE ON FUNCTION pg_catalog.{name}"),
        Some(("table" | "view", name)) if name.starts_with("pg_") => format!("SELECT ON pg_catalog.{name}"),
        _ => return Interruption::Setup(message),
    };
    Interruption::Setup(format!("{message}: run GRANT {privilege} TO {}", quoted(user)))
}
