//! Starts a session whose values read the same whatever the server's defaults are.

use freshet_net::sql_client::Server;
use freshet_types::Malformed;
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;

use super::Connection;
use crate::{Interruption, Result};

const SETTINGS: [(&str, &str); 18] = [
    ("application_name", "freshet"),
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO"),
    ("IntervalStyle", "postgres"),
    ("TimeZone", "UTC"),
    ("bytea_output", "hex"),
    ("extra_float_digits", "3"),
    ("search_path", "pg_catalog"),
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

/// The settings that are named in `kept` are left as the source has them.
pub(super) async fn log_in(
    connection: &mut Connection,
    server: &Server,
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

    loop {
        let answer = match challenge(connection).await? {
            (request::NOTHING_MORE, _) => break,
            (request::PASSWORD, _) => password()?.to_vec(),
            (request::MD5, salt) => {
                let salt = salt.try_into().map_err(|_| Malformed("a salt is not four bytes"))?;
                md5_hash(user.as_bytes(), password()?, salt).into()
            }
            (request::SASL, _) => {
                scram(connection, password()?).await?;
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
    connection.execute(PREFERENCES).await.map(drop)
}

async fn scram(connection: &mut Connection, password: &[u8]) -> Result<()> {
    let mut scram = ScramSha256::new(password, ChannelBinding::unsupported());
    connection.send(|out| frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), out)).await?;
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
