//! The start of a connection. A node with credentials asks for [proof](super::authentication) of who the client is.
//! One without declines encryption, and takes any name from [the callers](freshet_env::Callers) that it admits.
//! Behind PostgreSQL the login is then [bound](super::binding) to the source.

use std::sync::Arc;

use freshet_net::credentials::SqlIdentity;
use freshet_sql::activity::Activity;
use freshet_sql::error::syntax_error;
use freshet_sql::scalar::truncated;
use freshet_sql::statement::User;
use freshet_types::database::Database;
use freshet_types::{SqlError, SqlResult, SqlState};
use pgwire::messages::startup::{Authentication, BackendKeyData, NegotiateProtocolVersion, SecretKey, Startup};
use pgwire::messages::{PgWireFrontendMessage, ProtocolVersion};

use super::registry::{CancelKey, Slot};
use super::{Server, authentication, binding};
use crate::client::{Client, protocol_violation};
use crate::session::Settings;

/// One request for GSS and one for TLS may come before the startup packet.
const OPENING_PACKETS_MAX: usize = 3;
const PROTOCOL_OPTION: &str = "_pq_.";
/// In `options`, this has every node but the leader refuse the login. Drivers each have their own way to ask for a
/// primary, but all pass `options` on, and all try their next host when refused.
const LEADER_ONLY: &str = "leader_only";

pub struct Login {
    pub user: User,
    pub database: Arc<dyn Database>,
    /// The name that the client gave for it.
    database_name: String,
    settings: Vec<(String, String)>,
}

/// `None` if the connection was made only to cancel another's statement. An encrypted one has an `identity`.
pub async fn identify(
    client: &mut Client,
    server: &Server,
    identity: Option<SqlIdentity>,
    admitted: Result<(), String>,
) -> SqlResult<Option<Login>> {
    let Some(startup) = open(client, server).await? else { return Ok(None) };
    // A cancel needs only its secret, since its sender may have closed the socket by now.
    if let Err(why) = admitted {
        tracing::info!("a login was refused: {why}");
        return Err(SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, why));
    }
    negotiate_version(client, &startup)?;
    let user = authenticate(client, server, &startup, identity).await?;
    // libpq goes on to its next host only if it is refused before it hears that it is authenticated.
    let database = server.sessions.open()?;
    let mut settings = requested_settings(&startup)?;
    if take_leader_only(&mut settings)? && database.is_replica() {
        return Err(SqlError::new(SqlState::CANNOT_CONNECT_NOW, "this node is not the leader")
            .with_hint("Name every voter in the URL, or leave leader_only out to read here."));
    }
    client.replies.bind(database.clone());
    client.replies.send(Authentication::Ok);
    let database_name =
        startup.parameters.get("database").filter(|name| !name.is_empty()).map_or(&*user.name, |it| it).to_owned();
    Ok(Some(Login { user, database, database_name, settings }))
}

impl Login {
    pub async fn admit<'a>(
        &mut self,
        client: &mut Client,
        server: &'a Server,
        peer: &str,
    ) -> SqlResult<(Settings, Slot<'a>)> {
        let source = binding::await_source(&self.user.name, &server.source_defaults, &*self.database).await?;
        if let Some(source) = &source {
            binding::check_database(&self.database_name, source)?;
            self.user.role = binding::bind(&self.user, source, server, &self.database)?;
            self.user.bypasses_row_security = server.source_defaults.binds_nobody();
        }
        let role = source.as_ref().and_then(|source| source.role(&self.user.name));
        let sessions_of_role_max = role.and_then(|role| role.connection_limit);
        let requested = [server.limits.settings(), self.settings.clone()].concat();
        let settings = Settings::at_login(&self.user, self.database.is_replica(), source, &server.limits, &requested)?;
        // From here on a role goes by its own name, which PostgreSQL has cut.
        let name = if self.user.role.is_some() { truncated(&self.user.name) } else { &self.user.name };
        let (user, peer, started) = (name.into(), peer.to_owned(), server.env.clock.now());
        let slot = server.registry.admit(
            &*server.env.random,
            &self.user,
            sessions_of_role_max,
            Activity { user, role: self.user.current_role(), peer, started, ..Activity::default() },
        )?;
        settings.reported().for_each(|status| client.replies.send(status));
        client.replies.send(BackendKeyData::new(slot.key.process, SecretKey::I32(slot.key.secret)));
        Ok((settings, slot))
    }
}

pub fn timed_out() -> SqlError {
    SqlError::new(SqlState::QUERY_CANCELED, "canceling authentication due to timeout")
}

async fn open(client: &mut Client, server: &Server) -> SqlResult<Option<Startup>> {
    for _ in 0..OPENING_PACKETS_MAX {
        let packet = loop {
            match client.requests.next_opening()? {
                Some(packet) => break packet,
                None => client.exchange().await?,
            }
        };
        match packet {
            PgWireFrontendMessage::Startup(startup) => return Ok(Some(startup)),
            PgWireFrontendMessage::CancelRequest(request) => {
                if let Some(secret) = request.secret_key.as_i32() {
                    server.registry.interrupt(CancelKey { process: request.pid, secret });
                }
                return Ok(None);
            }
            _encryption => drop(client.replies.append(|out| out.push(b'N'))),
        }
    }
    Err(protocol_violation("invalid startup packet: too many requests for encryption"))
}

fn negotiate_version(client: &Client, startup: &Startup) -> SqlResult<()> {
    let (major, minor) = (startup.protocol_number_major, startup.protocol_number_minor);
    if major != 3 {
        return Err(SqlError::unsupported(format_args!("frontend protocol {major}.{minor}")));
    }
    let options: Vec<_> = startup.parameters.keys().filter(|name| name.starts_with(PROTOCOL_OPTION)).cloned().collect();
    if minor > 0 || !options.is_empty() {
        client.replies.send(NegotiateProtocolVersion::new(ProtocolVersion::PROTOCOL3_0.into(), options));
    }
    Ok(())
}

async fn authenticate(
    client: &mut Client,
    server: &Server,
    startup: &Startup,
    identity: Option<SqlIdentity>,
) -> SqlResult<User> {
    let refused = |message| SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message);
    let name = startup.parameters.get("user").ok_or_else(|| refused("no user name specified in startup packet"))?;
    let Some(logins) = &server.logins else {
        return Ok(User { name: name.as_str().into(), may_write: true, needs_no_role: true, ..User::default() });
    };
    let Some(identity) = identity else {
        return Err(refused("this node takes only encrypted connections")
            .with_hint("Connect with sslmode=verify-full, and sslrootcert set to the cluster's ca.crt."));
    };
    let role = binding::role_with_password(name, server).await;
    match authentication::authenticate(client, logins, &identity, name, role.as_ref().ok().and_then(Option::as_ref))
        .await
    {
        // The password may be right, and a client that is told otherwise does not try its next host.
        Err(error) if role.is_err() && error.state == SqlState::INVALID_PASSWORD => {
            Err(SqlError::new(SqlState::CANNOT_CONNECT_NOW, "the database system is not yet accepting connections"))
        }
        outcome => outcome,
    }
}

fn requested_settings(startup: &Startup) -> SqlResult<Vec<(String, String)>> {
    let mut settings = startup.parameters.get("options").map_or(Ok(Vec::new()), |options| command_line(options))?;
    for (name, value) in &startup.parameters {
        match name.as_str() {
            "user" | "database" | "options" => {}
            "replication" => return Err(SqlError::unsupported("a replication connection")),
            _ if name.starts_with(PROTOCOL_OPTION) => {}
            _ => settings.push((name.clone(), value.clone())),
        }
    }
    Ok(settings)
}

fn take_leader_only(settings: &mut Vec<(String, String)>) -> SqlResult<bool> {
    match settings.extract_if(.., |(name, _)| name == LEADER_ONLY).last().as_ref().map(|(_, value)| value.as_str()) {
        None | Some("off") => Ok(false),
        Some("on") => Ok(true),
        Some(_) => Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "leader_only must be on or off")),
    }
}

/// Splits `options` at white space, as `pg_split_opts` does. A backslash takes the next character into the word.
fn words_of(options: &str) -> Vec<String> {
    let (mut words, mut word, mut characters) = (Vec::new(), String::new(), options.chars());
    while let Some(character) = characters.next() {
        match character {
            '\\' => word.extend(characters.next()),
            _ if character.is_ascii_whitespace() => words.push(std::mem::take(&mut word)),
            _ => word.push(character),
        }
    }
    words.into_iter().chain([word]).filter(|word| !word.is_empty()).collect()
}

/// Reads `-c name=value --name=value`.
fn command_line(options: &str) -> SqlResult<Vec<(String, String)>> {
    let words = words_of(options);
    let assignments = words.iter().map(String::as_str).filter(|&word| word != "-c");
    let setting = |word: &str| {
        let assignment = word.strip_prefix("-c").or(word.strip_prefix("--")).unwrap_or(word);
        let (name, value) = assignment
            .split_once('=')
            .ok_or_else(|| syntax_error(format!("invalid command-line argument for server process: {word}")))?;
        Ok((name.replace('-', "_"), value.to_owned()))
    };
    assignments.map(setting).collect()
}
