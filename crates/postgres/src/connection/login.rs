//! Starts a session that behaves the same whatever the server's defaults are.
//!
//! Invariant: every setting that our SQL relies on is pinned here. A database's owner may give any of them another default,
//! and need not be somebody whom we trust.

use freshet_net::sql_client::Server;
use freshet_types::Malformed;
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, SCRAM_SHA_256_PLUS, ScramSha256};
use postgres_protocol::message::frontend;

use super::Connection;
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
    ("search_path", "pg_catalog"),
    ("standard_conforming_strings", "on"),
    ("quote_all_identifiers", "off"),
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
/// our reports after every row.
const PREFERENCES: &str = "
    SELECT set_config(name, value, false) FROM pg_settings
    JOIN (VALUES ('logical_decoding_work_mem', '1MB'), ('idle_session_timeout', '0'), ('transaction_timeout', '0'),
                 ('client_connection_check_interval', '1s'), ('wal_sender_timeout', '1min'))
        AS wanted (name, value) USING (name)
    WHERE source <> 'client'";

mod request {
    pub const NOTHING_MORE: u32 = 0;
    pub const PASSWORD: u32 = 3;
    pub const MD5: u32 = 5;
    pub const SASL: u32 = 10;
}

/// The settings that are named in `kept` are left as the source has them. `end_point` is the hash of the server's
/// certificate, to which SCRAM can bind the login.
pub(super) async fn log_in(
    connection: &mut Connection,
    server: &Server,
    end_point: Option<Vec<u8>>,
    replication: &str,
    kept: &[&str],
) -> Result<()> {
    let config = server.config();
    let user = config.get_user().ok_or_else(|| setup("name a user, as in postgres://user@host/database"))?;
    let password = || config.get_password().ok_or_else(|| setup("it wants a password; set PGPASSWORD"));
    let given = [
        ("user", user),
        ("database", config.get_dbname().unwrap_or(user)),
        ("options", config.get_options().unwrap_or_default()),
        ("replication", replication),
    ];
    let settings = SETTINGS.into_iter().filter(|(name, _)| !kept.contains(name));
    connection.send(|out| frontend::startup_message(given.into_iter().chain(settings), out)).await?;

    let mut lacks_binding = server.requires_channel_binding();
    loop {
        let (kind, body) = challenge(connection).await?;
        let offers_binding =
            kind == request::SASL && body.split(|&byte| byte == 0).any(|it| it == SCRAM_SHA_256_PLUS.as_bytes());
        let (mechanism, binding) = match &end_point {
            Some(hash) if offers_binding => (SCRAM_SHA_256_PLUS, ChannelBinding::tls_server_end_point(hash.clone())),
            _ if lacks_binding => {
                return Err(setup(
                    "the URL has channel_binding=require, and the server offers no login that is bound to TLS; \
                     see that it is the right server, and that it asks for scram-sha-256 over TLS",
                ));
            }
            Some(_) => (SCRAM_SHA_256, ChannelBinding::unrequested()),
            None => (SCRAM_SHA_256, ChannelBinding::unsupported()),
        };
        let answer = match (kind, body) {
            (request::NOTHING_MORE, _) => break,
            (request::PASSWORD | request::MD5, _) if !server.is_as_named() => {
                return Err(setup("it wants the password itself, and the URL does not name it"));
            }
            (request::PASSWORD, _) => password()?.to_vec(),
            (request::MD5, salt) => {
                let salt = salt.try_into().map_err(|_| Malformed("a salt is not four bytes"))?;
                md5_hash(user.as_bytes(), password()?, salt).into()
            }
            (request::SASL, _) => {
                scram(connection, mechanism, ScramSha256::new(password()?, binding)).await?;
                lacks_binding = false;
                continue;
            }
            _ => return Err(setup("it wants a kind of login that Freshet lacks; allow scram-sha-256 in pg_hba.conf")),
        };
        connection.send(|out| frontend::password_message(&answer, out)).await?;
    }
    connection.next_row().await?;
    if kept.contains(&"search_path") {
        connection.execute("SET search_path = pg_catalog").await?;
    }
    let currency = if kept.contains(&currency::SETTING) { String::new() } else { currency::hold_default() };
    connection.execute(&format!("{PREFERENCES}; {currency}")).await.map(drop)
}

async fn scram(connection: &mut Connection, mechanism: &str, mut scram: ScramSha256) -> Result<()> {
    connection.send(|out| frontend::sasl_initial_response(mechanism, scram.message(), out)).await?;
    scram.update(&challenge(connection).await?.1)?;
    connection.send(|out| frontend::sasl_response(scram.message(), out)).await?;
    Ok(scram.finish(&challenge(connection).await?.1)?)
}

async fn challenge(connection: &mut Connection) -> Result<(u32, Vec<u8>)> {
    let (tag, body) = connection.receive().await?;
    let (kind, rest) = body.split_first_chunk().filter(|_| tag == b'R').ok_or(Malformed("it is not PostgreSQL"))?;
    Ok((u32::from_be_bytes(*kind), rest.to_vec()))
}

fn setup(advice: &str) -> Interruption {
    Interruption::Setup(advice.into())
}
