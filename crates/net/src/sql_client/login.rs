//! The exchange from a startup packet to the first ReadyForQuery.
//!
//! Invariant: each request of the server's is checked against `require_auth` and `channel_binding`
//! before it is answered, so a server that may not ask for the password never learns it.

use std::collections::BTreeMap;
use std::io;

use bytes::BytesMut;
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, SCRAM_SHA_256_PLUS, ScramSha256};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::abandoned::AbandonedLogins;
use super::error::LoginError;
use super::password_file;
use super::settings::{Binding, Host, Settings, Target};
use super::transport::{Address, Link, Socket, TcpHandle, Transport};

/// The most that one message of a login may take. libpq allows an error 30,000 bytes.
const MESSAGE_BYTES_MAX: usize = 64 << 10;
/// The most settings that a server may report. PostgreSQL 18 reports 15.
const REPORTS_MAX: usize = 256;

/// The kinds of Authentication message.
mod request {
    pub const OK: u32 = 0;
    pub const PASSWORD: u32 = 3;
    pub const MD5: u32 = 5;
    pub const GSS: u32 = 7;
    pub const SSPI: u32 = 9;
    pub const SASL: u32 = 10;
    pub const SASL_CONTINUE: u32 = 11;
    pub const SASL_FINAL: u32 = 12;
}

type Result<T> = std::result::Result<T, LoginError>;

/// A connection that has logged in, and is ready for a query.
pub struct Session {
    pub socket: Box<dyn Socket>,
    pub link: Link,
    /// `None` for a Unix socket.
    pub tcp: Option<TcpHandle>,
    /// The settings that the server reported at the login.
    reports: BTreeMap<String, String>,
}

impl AsMut<Box<dyn Socket>> for Session {
    fn as_mut(&mut self) -> &mut Box<dyn Socket> {
        &mut self.socket
    }
}

/// Who logs in, and where.
pub(super) struct Login<'a> {
    pub settings: &'a Settings,
    pub host: &'a Host,
    pub database: &'a str,
    /// Further entries of the startup packet. They overrule those of `settings`.
    pub parameters: &'a [(&'a str, &'a str)],
    /// The address is not the host's own, and may be a stranger's. Only SCRAM may then be used.
    pub is_elsewhere: bool,
    pub abandoned: &'a AbandonedLogins,
}

impl Login<'_> {
    /// Logs in over `transport`, which leads to `address`.
    pub async fn run(&self, address: &Address, transport: Transport) -> Result<Session> {
        let Transport { socket, link, tcp, descriptor, end_point } = transport;
        let session = Session { socket, link, tcp, reports: BTreeMap::new() };
        let mut attempt = self.abandoned.attempt(session, descriptor, address, self.database);
        let (outcome, session) = (self.exchange(attempt.session(), end_point).await, attempt.end());
        outcome?;
        // A login for physical replication enters no database, and so passes its locks.
        if !self.parameters.contains(&("replication", "true")) {
            self.abandoned.forget(address, self.database);
        }
        Ok(session)
    }

    async fn exchange(&self, session: &mut Session, end_point: Option<Vec<u8>>) -> Result<()> {
        let Settings { user, options, application_name, .. } = self.settings;
        let mut packet = BTreeMap::from([("user", user.as_str()), ("database", self.database)]);
        packet.extend(options.as_deref().map(|options| ("options", options)));
        packet.extend(application_name.as_deref().map(|name| ("application_name", name)));
        packet.extend(self.parameters.iter().copied());
        session.send(|out| frontend::startup_message(packet, out)).await?;
        self.authenticate(session, end_point).await?;
        session.await_ready().await.map(drop)
    }

    async fn authenticate(&self, session: &mut Session, end_point: Option<Vec<u8>>) -> Result<()> {
        let (kind, body) = session.request().await?;
        let offers = |mechanism: &str| body.split(|&byte| byte == 0).any(|it| it == mechanism.as_bytes());
        let method = match kind {
            request::OK => "none",
            request::PASSWORD => "password",
            request::MD5 => "md5",
            request::GSS => "gss",
            request::SSPI => "sspi",
            request::SASL if offers(SCRAM_SHA_256) || offers(SCRAM_SHA_256_PLUS) => "scram-sha-256",
            request::SASL if offers("OAUTHBEARER") => "oauth",
            _ => return Err(setup("it wants a kind of login that Freshet lacks; allow scram-sha-256 in pg_hba.conf")),
        };
        if !self.settings.methods.contains(&method) {
            return Err(setup(format!("the login that it asks for is `{method}`, which require_auth does not allow")));
        }
        let offers_binding = kind == request::SASL && offers(SCRAM_SHA_256_PLUS);
        if offers_binding && session.link.tls.is_none() {
            return Err(setup("it offers a login that is bound to TLS, so something on the way has taken TLS off"));
        }
        let (mechanism, binding) = match end_point.filter(|_| self.settings.binding != Binding::Disable) {
            Some(hash) if offers_binding => (SCRAM_SHA_256_PLUS, ChannelBinding::tls_server_end_point(hash)),
            _ if self.settings.binding == Binding::Require => {
                return Err(setup(
                    "channel_binding is require, and the server offers no login that can be bound to TLS; \
                     see that it is the right server, and that it asks for scram-sha-256 over TLS",
                ));
            }
            Some(_) => (SCRAM_SHA_256, ChannelBinding::unrequested()),
            None => (SCRAM_SHA_256, ChannelBinding::unsupported()),
        };
        match method {
            "none" => return Ok(()),
            "password" | "md5" if self.is_elsewhere => {
                return Err(setup("it wants the password itself, and the URL does not name it"));
            }
            "password" => {
                let password = self.password()?;
                session.send(|out| frontend::password_message(&password, out)).await?;
            }
            "md5" => {
                let salt = body.try_into().map_err(|_| LoginError::not_postgres())?;
                let hash = md5_hash(self.settings.user.as_bytes(), &self.password()?, salt);
                session.send(|out| frontend::password_message(hash.as_bytes(), out)).await?;
            }
            "scram-sha-256" => {
                let mut scram = ScramSha256::new(&self.password()?, binding);
                session.send(|out| frontend::sasl_initial_response(mechanism, scram.message(), out)).await?;
                scram.update(&session.expect(request::SASL_CONTINUE).await?)?;
                session.send(|out| frontend::sasl_response(scram.message(), out)).await?;
                scram.finish(&session.expect(request::SASL_FINAL).await?)?;
            }
            _ => {
                let advice = "allow scram-sha-256 or cert in pg_hba.conf";
                return Err(setup(format!("it wants a login by {method}, which Freshet lacks; {advice}")));
            }
        }
        session.expect(request::OK).await.map(drop)
    }

    fn password(&self) -> Result<Vec<u8>> {
        let Settings { user, password, password_file, .. } = self.settings;
        let found = match (password, password_file) {
            (Some(password), _) => Ok(password.clone()),
            (None, Some(path)) => {
                let (host, port) = (self.host.password_key(), self.host.port.to_string());
                password_file::look_up(path, [&host, &port, self.database, user])
            }
            (None, None) => Err("PGPASSFILE is not set".into()),
        };
        found.map_err(|why| setup(format!("it wants a password, PGPASSWORD is not set, and {why}")))
    }
}

impl Session {
    /// Whether the server is of the kind `target`. One that has not reported its kind is asked.
    pub(super) async fn suits(&mut self, target: Target) -> Result<bool> {
        let reported = |name| self.reports.get(name).map(|value| value == "on");
        let (is_standby, is_read_only) = (reported("in_hot_standby"), reported("default_transaction_read_only"));
        let (known, query) = match target {
            Target::Any | Target::PreferStandby => return Ok(true),
            Target::Primary | Target::Standby => (is_standby, "SELECT pg_catalog.pg_is_in_recovery()"),
            Target::ReadWrite | Target::ReadOnly => {
                (is_standby.zip(is_read_only).map(|(one, other)| one || other), "SHOW transaction_read_only")
            }
        };
        let cannot_write = match known {
            Some(known) => known,
            None => {
                self.send(|out| frontend::query(query, out)).await?;
                // The row's one value follows a count of two bytes and a length of four.
                matches!(self.await_ready().await?.get(6..), Some(b"t" | b"on"))
            }
        };
        Ok(cannot_write == matches!(target, Target::Standby | Target::ReadOnly))
    }

    /// Reads up to ReadyForQuery, and returns the last DataRow, if there was one.
    async fn await_ready(&mut self) -> Result<Vec<u8>> {
        let mut row = Vec::new();
        loop {
            match self.receive().await? {
                (b'Z', _) => return Ok(row),
                (b'D', body) => row = body,
                (b'S', body) if self.reports.len() < REPORTS_MAX => {
                    let mut words = body.split(|&byte| byte == 0).map(|word| String::from_utf8_lossy(word).into());
                    self.reports.extend(words.next().zip(words.next()));
                }
                (b'R', _) => return Err(LoginError::not_postgres()),
                _ => {}
            }
        }
    }

    /// The kind and the body of the next Authentication message.
    async fn request(&mut self) -> Result<(u32, Vec<u8>)> {
        loop {
            let (tag, body) = self.receive().await?;
            match (tag, body.split_first_chunk()) {
                (b'R', Some((kind, rest))) => return Ok((u32::from_be_bytes(*kind), rest.into())),
                (b'N', _) => {}
                _ => return Err(LoginError::not_postgres()),
            }
        }
    }

    /// A server that skips a step of SCRAM has not proved that it knows the password.
    async fn expect(&mut self, wanted: u32) -> Result<Vec<u8>> {
        match self.request().await? {
            (kind, body) if kind == wanted => Ok(body),
            _ => Err(setup("it has broken off the login that it asked for; see that it is the right server")),
        }
    }

    /// Reads exactly one message, so that whoever takes the socket over misses nothing.
    async fn receive(&mut self) -> Result<(u8, Vec<u8>)> {
        let mut header = [0; 5];
        self.socket.read_exact(&mut header).await.map_err(|why| match why.kind() {
            io::ErrorKind::UnexpectedEof => io::Error::new(why.kind(), "it has closed the connection"),
            _ => why,
        })?;
        let [tag, length @ ..] = header;
        let bytes = (u32::from_be_bytes(length) as usize).checked_sub(length.len());
        let mut body = vec![0; bytes.filter(|&bytes| bytes <= MESSAGE_BYTES_MAX).ok_or_else(LoginError::not_postgres)?];
        self.socket.read_exact(&mut body).await?;
        if tag == b'E' { Err(LoginError::Refused(body)) } else { Ok((tag, body)) }
    }

    async fn send(&mut self, write: impl FnOnce(&mut BytesMut) -> io::Result<()>) -> Result<()> {
        let mut out = BytesMut::new();
        write(&mut out)?;
        self.socket.write_all(&out).await?;
        Ok(self.socket.flush().await?)
    }
}

fn setup(advice: impl Into<String>) -> LoginError {
    LoginError::Setup(advice.into())
}
