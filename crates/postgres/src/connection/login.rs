//! Starts a session that behaves the same whatever the server's defaults are.
//!
//! Invariant: every setting that our SQL relies on is pinned here. A database's owner may give any of them another default,
//! and need not be somebody whom we trust. A pooler may drop them from the startup packet, so each is also set after the
//! login, and then read back.

use freshet_net::sql_client::{LoginError, Server};
use freshet_types::settings::DatabaseSettings;
use postgres_protocol::escape::escape_literal;
use tracing::debug;

use super::names::Encoding;
use super::{Connection, Refusal, SERVER_START, check_pin};
use crate::catalog::currency;
use crate::{Interruption, Result};

const SETTINGS: [(&str, &str); 26] = [
    ("application_name", "freshet"),
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO"),
    ("IntervalStyle", "postgres"),
    ("TimeZone", "UTC"),
    ("bytea_output", "hex"),
    ("extra_float_digits", "3"),
    // It comes first, since SET would otherwise quote the names of the search path.
    ("quote_all_identifiers", "off"),
    ("search_path", "pg_catalog"),
    ("standard_conforming_strings", "on"),
    ("array_nulls", "on"),
    ("transform_null_equals", "off"),
    ("exit_on_error", "off"),
    // The planner would compute parts of a table's constraints, with the functions that they call.
    ("constraint_exclusion", "off"),
    // A copy goes on from the last row that it got, so rows must come in the order of their places.
    ("enable_tidscan", "on"),
    ("synchronize_seqscans", "off"),
    ("default_transaction_isolation", "read committed"),
    ("default_transaction_read_only", "off"),
    ("synchronous_commit", "local"),
    // A policy that would hide rows from the copy is then an error.
    ("row_security", "off"),
    ("statement_timeout", "0"),
    ("lock_timeout", "0"),
    ("idle_in_transaction_session_timeout", "0"),
    ("jit", "off"),
    // If our machine vanishes, the server lets go of the slot within a minute.
    ("tcp_keepalives_idle", "20"),
    ("tcp_keepalives_interval", "5"),
];

/// Those that not every version has, or that the URL's `options` may overrule. The sender streams a transaction
/// once the changes of all open ones fill `logical_decoding_work_mem`. With no `wal_sender_timeout`, it would look for
/// our reports after every row. A shutdown waits that long for a silent decoder, so a shorter one of the server's is kept.
const PREFERENCES: &str = "
    SELECT set_config(name, value, false) FROM pg_settings
    JOIN (VALUES ('logical_decoding_work_mem', '1MB'), ('idle_session_timeout', '0'), ('transaction_timeout', '0'),
                 ('client_connection_check_interval', '1s'), ('wal_sender_timeout', (
                     SELECT CASE WHEN seconds = 0 THEN 60 ELSE least(60, greatest(5, seconds)) END || 's'
                     FROM CAST(extract(epoch FROM current_setting('wal_sender_timeout')::interval) AS int) AS seconds)))
        AS wanted (name, value) USING (name)
    WHERE source <> 'client'";

/// The value to which the setting `name` is pinned. It must be one of [`SETTINGS`].
pub(crate) fn pinned(name: &str) -> &'static str {
    SETTINGS.iter().find(|setting| setting.0 == name).expect("the setting is pinned").1
}

/// Logs in to the host of `server`, and checks its pin. The settings named in `kept` stay out of the startup packet,
/// so their `reset_val` is the source's. Those that replicas follow keep that value, but for the search path.
pub(super) async fn log_in(server: &Server, replication: &str, kept: &[&str]) -> Result<Connection> {
    let is_pinned = |name: &str| !kept.contains(&name);
    let mut connection = start(server, replication, kept).await?;
    let is_left = |name| !is_pinned(name) && name != "search_path" && DatabaseSettings::FOLLOWED.contains(&name);
    let pinned: Vec<_> = SETTINGS.into_iter().filter(|&(name, _)| !is_left(name)).collect();
    let sets: String = pinned.iter().map(|(name, value)| format!("SET {name} = {}; ", escape_literal(value))).collect();
    let currency = if is_pinned(currency::SETTING) { currency::hold_default() } else { String::new() };
    // The queries get a transaction of their own, which has the pinned isolation level.
    connection.execute(&format!("BEGIN; {sets}COMMIT; {PREFERENCES}; {currency}")).await?;
    let start = if server.pin().is_some() { SERVER_START } else { "NULL" };
    let besides =
        [start, "pg_catalog.current_setting('server_encoding')", "pg_catalog.current_setting('in_hot_standby', true)"];
    let [start, encoding, in_hot_standby] = read_back(&mut connection, &pinned, besides).await?;
    connection.is_to_primary = in_hot_standby == "off";
    check_pin(server, &start)?;
    connection.encoding = (encoding == "UTF8").then_some(Encoding::Utf8);
    Ok(connection)
}

/// Logs in with the pinned settings in the startup packet, but for those in `kept`, and runs nothing.
pub(super) async fn start(server: &Server, replication: &str, kept: &[&str]) -> Result<Connection> {
    try_to_start(server, replication, kept).await.map_err(interruption)
}

/// As [`start`] for SQL. `None` if no client at all can log in there: nothing listens, a balancer
/// hangs up for want of a server, or the server is starting or stopping.
pub(super) async fn start_unless_absent(server: &Server) -> Result<Option<Connection>> {
    use std::io::ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, NotFound, UnexpectedEof};
    const CANNOT_CONNECT_NOW: &str = "57P03";
    match try_to_start(server, "false", &[]).await {
        Err(LoginError::Io(why))
            if matches!(why.kind(), ConnectionRefused | NotFound | ConnectionReset | BrokenPipe | UnexpectedEof) =>
        {
            Ok(None)
        }
        Err(LoginError::Refused(fields)) if Refusal::from_fields(&fields).code == CANNOT_CONNECT_NOW => Ok(None),
        outcome => outcome.map(Some).map_err(interruption),
    }
}

fn interruption(failure: LoginError) -> Interruption {
    match failure {
        LoginError::Refused(fields) => Refusal::from_fields(&fields).into(),
        LoginError::Setup(advice) => Interruption::Setup(advice),
        other => Interruption::Reconnect(format!("cannot connect: {other}")),
    }
}

async fn try_to_start(server: &Server, replication: &str, kept: &[&str]) -> Result<Connection, LoginError> {
    let options = without_settings(server.options(), kept);
    let startup = SETTINGS.into_iter().filter(|(name, _)| !kept.contains(name)).chain([("replication", replication)]);
    let startup = startup.chain((!server.options().is_empty()).then_some(("options", options.as_str())));
    let session = server.log_in(&startup.collect::<Vec<_>>()).await?;
    let mut connection = Connection::over(session.socket);
    connection.link = Some(session.link);
    connection.tcp = session.tcp.filter(|_| replication == "database");
    debug!(%server, link = ?connection.link, "logged in to the source");
    Ok(connection)
}

/// `options` without the switches that set one of `names`. They are the decoder's own, perhaps from a
/// shell's `PGOPTIONS`, and must not pass for the source's defaults. The rest may route the connection.
fn without_settings(options: &str, names: &[&str]) -> String {
    // As in the server's `pg_split_opts`, a backslash takes the next character into the word.
    let mut is_escaped = false;
    let ends_word = |character: char| {
        let ends = !is_escaped && character.is_ascii_whitespace();
        is_escaped = !is_escaped && character == '\\';
        ends
    };
    let (mut words, mut left) = (options.split(ends_word).filter(|word| !word.is_empty()), Vec::new());
    while let Some(word) = words.next() {
        let argument = if word == "-c" { words.next() } else { None };
        let assignment = argument.or(word.strip_prefix("--")).or(word.strip_prefix("-c"));
        let name = assignment.and_then(|it| it.split_once('=')).map(|(name, _)| name.replace('-', "_"));
        if !name.is_some_and(|name| names.iter().any(|it| it.eq_ignore_ascii_case(&name))) {
            left.extend([word].into_iter().chain(argument));
        }
    }
    left.join(" ")
}

/// Fails unless a later message finds the `pinned` settings as they were set. It will not if a pooler
/// resets the session between transactions, or gives the message to another. To spare round trips, it also
/// returns the values of the expressions in `besides`.
async fn read_back(connection: &mut Connection, pinned: &[(&str, &str)], besides: [&str; 3]) -> Result<[String; 3]> {
    // The settings of TCP read as 0 on a Unix socket.
    let pinned: Vec<_> = pinned.iter().filter(|(name, _)| !name.starts_with("tcp_")).collect();
    let readings: Vec<_> = pinned.iter().map(|(name, _)| format!("pg_catalog.current_setting('{name}')")).collect();
    let found = connection.execute(&format!("SELECT {}, {}", readings.join(", "), besides.join(", "))).await?;
    for (index, &&(name, value)) in pinned.iter().enumerate() {
        let found = found.get(index).map_or("", String::as_str);
        // `DateStyle` goes on with the order of fields, which ISO does not use.
        let shown = found.split_once(", ").filter(|_| name == "DateStyle").map_or(found, |(style, _)| style);
        if shown != value {
            return Err(Interruption::Setup(format!(
                "{name} was set to {value}, and reads back as {found}; a pooler on the way does not keep sessions, \
                 so give the server's own address"
            )));
        }
    }
    Ok([0, 1, 2].map(|index| found.get(pinned.len() + index).cloned().unwrap_or_default()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_named_settings_leave_the_options() {
        let options = r"endpoint=a -c search_path=a,\ b  -ctimezone=UTC -c work_mem=1\ MB --search-path=c\\ -cjit=off";
        assert_eq!(without_settings(options, &["search_path", "TimeZone"]), r"endpoint=a -c work_mem=1\ MB -cjit=off");
    }
}
