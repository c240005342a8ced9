//! Learns the server's value of a setting that the decoder's own user overrules, as by `ALTER ROLE … SET`.
//!
//! A session keeps only the winning value, so `pg_settings` cannot show the server's. There are two other ways:
//!
//! 1. A physical replication connection takes no settings of a role or a database: see `InitPostgres`. `SHOW`
//!    there is exact. It needs a `replication` line in `pg_hba.conf`.
//! 2. The configuration files, or else the built-in value, unless the server's command line names the
//!    setting. Only a superuser can read those, unless they have been granted.
//!
//! A default that neither shows stays hidden, and replicas refuse what depends on it.

use std::collections::BTreeMap;

use freshet_net::sql_client::Server;
use freshet_types::roles::SourceRoles;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use tracing::debug;

use super::currency;
use super::setting_names::{self, NamesInViews};
use crate::connection::{Connection, in_time};
use crate::{Interruption, Result};

type Values = BTreeMap<String, Option<String>>;

const MAY_READ_FILES: &str = "SELECT to_json(has_table_privilege('pg_file_settings', 'SELECT')
    AND has_function_privilege('pg_show_all_file_settings()', 'EXECUTE')
    AND has_function_privilege('pg_read_file(text)', 'EXECUTE'))";

/// Fills in the `defaults` that are `None`, where it can. Returns whether a later try may learn more.
pub(super) async fn uncover(defaults: &mut Values, sql: &mut Connection, server: &Server) -> Result<bool> {
    // Money is stored as our own sessions print it, so its locale cannot be another than theirs.
    let hidden = defaults.iter().filter(|(name, value)| value.is_none() && *name != currency::SETTING);
    let hidden: Vec<_> = hidden.map(|(name, _)| name.as_str()).collect();
    if hidden.is_empty() {
        return Ok(false);
    }
    let (learned, may_pass) = match show(&hidden, server).await {
        Ok(shown) => (shown, false),
        Err(why) => {
            debug!(%why, "no physical replication connection shows the server's defaults");
            (read_files(&hidden, sql).await?, matches!(why, Interruption::Reconnect(_)))
        }
    };
    let is_worth_retrying = may_pass && learned.values().flatten().count() < hidden.len();
    defaults.extend(learned);
    Ok(is_worth_retrying)
}

async fn show(names: &[&str], server: &Server) -> Result<Values> {
    let (mut connection, mut shown) = (Connection::with_servers_defaults(server, names).await?, Values::new());
    for &name in names {
        let row = in_time(connection.execute(&format!("SHOW {}", escape_identifier(name)))).await?;
        shown.insert(name.to_owned(), row.into_iter().next());
    }
    connection.close().await;
    Ok(shown)
}

async fn read_files(names: &[&str], sql: &mut Connection) -> Result<Values> {
    if !sql.ask::<bool>(MAY_READ_FILES).await? {
        return Ok(Values::new());
    }
    let names: Vec<_> = names.iter().map(|name| escape_literal(name)).collect();
    let query = include_str!("file-settings.sql").replace("$NAMES", &names.join(", "));
    let (_, read): ([u8; 1], Result<Values, _>) = sql.ask_each_and_try("SELECT 1", &query).await?;
    Ok(read.unwrap_or_default())
}

/// Adds what is known of the names with a dot that the server's configuration sets. Replicas lack their values, and must
/// not take them for unset.
pub(super) async fn add_custom_names(
    roles: &mut SourceRoles,
    in_views: &NamesInViews,
    sql: &mut Connection,
) -> Result<()> {
    const FILED: &str = r"SELECT name FROM pg_file_settings
        UNION SELECT (regexp_matches(pg_read_file('postmaster.opts'), '(\w+[.][\w.]+)=', 'g'))[1]";
    let may_read_files: bool = sql.ask(MAY_READ_FILES).await?;
    let query = super::without_comments(include_str!("server-settings.sql"))
        .replace("$IN_TREES", &setting_names::names_in("trees"))
        .replace("$IS_NAME", setting_names::IS_NAME)
        .replace("$FILED", if may_read_files { FILED } else { "SELECT ''::text" });
    let query = sql.of_own_objects(&query).await?;
    // The names come last, since one may look like a placeholder.
    let listed = format!("ARRAY[{}]", Vec::from_iter(in_views.names().into_iter().map(escape_literal)).join(", "));
    let query_with = |is_set| query.replace("$IS_SET", is_set).replace("$IN_VIEWS", &listed);
    let all_at_once = query_with("current_setting(name, true) IS NOT NULL");
    let (_, read): ([u8; 1], Result<BTreeMap<String, Option<bool>>, _>) =
        sql.ask_each_and_try("SELECT 1", &all_at_once).await?;
    let names = match read {
        Ok(names) => names,
        // A function asks for an extension's setting that only a superuser may see.
        Err(_) => {
            let mut names: BTreeMap<String, Option<bool>> = sql.ask(&query_with("false")).await?;
            for (name, is_set) in names.iter_mut().filter(|(_, is_set)| **is_set == Some(false)) {
                let query = format!("SELECT to_json(current_setting({}, true) IS NOT NULL)", escape_literal(name));
                let (_, read): ([u8; 1], Result<bool, _>) = sql.ask_each_and_try("SELECT 1", &query).await?;
                *is_set = Some(read.unwrap_or(true));
            }
            names
        }
    };
    let those = |wanted| names.iter().filter(|(_, is_set)| **is_set == Some(wanted)).map(|it| it.0.clone()).collect();
    roles.server_settings = those(true);
    roles.unset_settings = (!may_read_files || !in_views.is_complete()).then(|| those(false));
    Ok(())
}
