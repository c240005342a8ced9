//! A parsed connection string, and the order in which it is tried: each host, each address of that
//! host, and at each address with and without TLS, as far as `sslmode` allows.

use std::net::SocketAddr;
use std::str::FromStr;
use std::sync::Arc;
use std::{fmt, io};

use rand::seq::SliceRandom;
use tokio::net::lookup_host;
use tokio::time::timeout;

use super::abandoned::AbandonedLogins;
use super::client::{self, Connected};
use super::error::LoginError;
use super::login::{Login, Session};
use super::parameters::Environment;
use super::settings::{Host, Settings, Target};
use super::tls::SslMode;
use super::transport::{Address, Socket, Transport};

/// The class of SQLSTATEs for a login that the server does not accept.
const NOT_AUTHORIZED: &str = "28";
/// The SQLSTATE for which `pg_hba.conf` is the usual cause.
const NO_RULE: &str = "28000";

/// A connection string, at one of its hosts: at first, the first. It prints as that `host:port`, so
/// that no password reaches a report.
#[derive(Clone)]
pub struct Server {
    settings: Arc<Settings>,
    /// An index in the settings' hosts.
    host: usize,
    database: Arc<str>,
    /// See [`Server::alone`].
    is_alone: bool,
    /// See [`Server::pinned`].
    pin: Option<Arc<str>>,
    /// See [`Server::at`].
    address: Option<SocketAddr>,
    /// All clones share it.
    abandoned: Arc<AbandonedLogins>,
}

impl Server {
    /// The user that logs in.
    pub fn user(&self) -> &str {
        &self.settings.user
    }

    /// The database that is logged in to.
    pub fn database(&self) -> &str {
        &self.database
    }

    /// What a login sends as its `options`, such as `-c work_mem=1MB`.
    pub fn options(&self) -> &str {
        self.settings.options.as_deref().unwrap_or_default()
    }

    /// The value of `target_session_attrs`.
    pub fn target(&self) -> Target {
        self.settings.target
    }

    /// Whether `target_session_attrs` is `standby` or `read-only`.
    pub fn wants_standby(&self) -> bool {
        matches!(self.target(), Target::Standby | Target::ReadOnly)
    }

    /// The same server at each host of its connection string, in their order.
    pub fn hosts(&self) -> Vec<Server> {
        if self.is_alone {
            return vec![self.clone()];
        }
        (0..self.settings.hosts.len()).map(|host| Server { host, pin: None, ..self.clone() }).collect()
    }

    /// For one of [`Server::hosts`]: [`Server::connect`] and [`Server::connect_socket`] then try no other.
    pub fn alone(self) -> Server {
        Server { is_alone: true, ..self }
    }

    /// Notes which server this address has led to, for a client that must meet no other.
    /// [`Server::hosts`] forgets the note.
    pub fn pinned(self, identity: String) -> Server {
        Server { pin: Some(identity.into()), ..self }
    }

    /// What [`Server::pinned`] has noted.
    pub fn pin(&self) -> Option<&str> {
        self.pin.as_deref()
    }

    /// Logins then go to `address`, and not to where the host leads. A certificate must still be for
    /// the host, and the password is used only by SCRAM, which does not give it away.
    pub fn at(self, address: SocketAddr) -> Server {
        Server { address: Some(address), ..self }
    }

    /// The same server, with another `dbname`.
    pub fn in_database(self, name: &str) -> Server {
        Server { database: name.into(), ..self }
    }

    /// Whether both are at the same `host`, `hostaddr` and `port`.
    pub fn is_same_host(&self, other: &Server) -> bool {
        self.host() == other.host()
    }

    /// Where the host leads now. A Unix socket has no such address.
    pub async fn look_up(&self) -> Vec<SocketAddr> {
        self.resolve().await.unwrap_or_default()
    }

    /// A client of the first host that suits `target_session_attrs`, and the task that carries its
    /// connection. A server's refusal is a [`tokio_postgres::Error`].
    pub async fn connect(&self) -> anyhow::Result<Connected> {
        client::adopt(self.log_in_to_any().await).await
    }

    /// A socket that is ready for a query, to the host that [`Server::connect`] would choose.
    pub async fn connect_socket(&self) -> anyhow::Result<Box<dyn Socket>> {
        match self.log_in_to_any().await {
            Ok(session) => Ok(session.socket),
            failure => Err(client::adopt(failure).await.expect_err("a failed login gives no client")),
        }
    }

    /// Logs in to this host, whatever kind of server it is. `parameters` go in the startup packet.
    pub async fn log_in(&self, parameters: &[(&str, &str)]) -> Result<Session, LoginError> {
        self.log_in_if(Target::Any, parameters).await
    }

    /// A socket to this host's first address, ready for a startup packet.
    pub async fn dial(&self) -> Result<Box<dyn Socket>, LoginError> {
        let address = self.addresses().await?.into_iter().next().ok_or_else(no_address)?;
        Ok(self.open(&address, self.settings.tls.mode >= SslMode::Prefer).await?.socket)
    }

    fn host(&self) -> &Host {
        &self.settings.hosts[self.host]
    }

    async fn resolve(&self) -> io::Result<Vec<SocketAddr>> {
        match self.host() {
            host if host.socket_path().is_some() => Ok(Vec::new()),
            &Host { address: Some(address), port, .. } => Ok(vec![SocketAddr::new(address, port)]),
            Host { name, port, .. } => Ok(lookup_host((name.as_str(), *port)).await?.collect()),
        }
    }

    async fn addresses(&self) -> io::Result<Vec<Address>> {
        Ok(match (self.address, self.host().socket_path()) {
            (Some(address), _) => vec![Address::Tcp(address)],
            (None, Some(path)) => vec![Address::Unix(path)],
            (None, None) => self.balanced(self.resolve().await?).into_iter().map(Address::Tcp).collect(),
        })
    }

    fn balanced<T>(&self, mut choices: Vec<T>) -> Vec<T> {
        if self.settings.shuffles_hosts {
            choices.shuffle(&mut rand::rng());
        }
        choices
    }

    async fn log_in_to_any(&self) -> Result<Session, LoginError> {
        let targets = match self.target() {
            Target::PreferStandby => vec![Target::Standby, Target::Any],
            target => vec![target],
        };
        let (hosts, mut failure) = (self.balanced(self.hosts()), no_address());
        for target in targets {
            for host in &hosts {
                match host.log_in_if(target, &[("client_encoding", "UTF8")]).await {
                    Err(why) if !is_final(&why) => failure = why,
                    outcome => return outcome,
                }
            }
        }
        Err(failure)
    }

    /// Logs in at the first of this host's addresses where a server suits `target`.
    async fn log_in_if(&self, target: Target, parameters: &[(&str, &str)]) -> Result<Session, LoginError> {
        let (settings, is_elsewhere, abandoned) = (&*self.settings, self.address.is_some(), &*self.abandoned);
        let login =
            Login { settings, host: self.host(), database: &self.database, parameters, is_elsewhere, abandoned };
        let mut failure = None;
        for address in self.addresses().await? {
            let attempt = async {
                let mut session = self.log_in_at(&login, &address).await?;
                if session.suits(target).await? { Ok(session) } else { Err(LoginError::Unsuitable) }
            };
            let silence = |_| io::Error::new(io::ErrorKind::TimedOut, "it did not answer within connect_timeout");
            match timeout(settings.timeout, attempt).await.map_err(silence).unwrap_or_else(|why| Err(why.into())) {
                // A server's own answer says more than a closed port at the name's other address.
                Err(LoginError::Io(_)) if failure.is_some() => {}
                Err(why) if !is_final(&why) => failure = Some(why),
                outcome => return outcome,
            }
        }
        Err(failure.unwrap_or_else(no_address))
    }

    /// `allow` and `prefer` try the other way if the handshake fails, or the login is not accepted.
    async fn log_in_at(&self, login: &Login<'_>, address: &Address) -> Result<Session, LoginError> {
        self.abandoned.await_turn(address, &self.database).await;
        let mode = self.settings.tls.mode;
        let (first, has_had_tls) = match self.open(address, mode >= SslMode::Prefer).await {
            Ok(transport) => {
                let has_tls = transport.link.tls.is_some();
                match login.run(address, transport).await {
                    Err(why) if why.has_code(NOT_AUTHORIZED) => (why, has_tls),
                    outcome => return outcome,
                }
            }
            Err(why @ LoginError::Tls(_)) => (why, true),
            Err(why) => return Err(why),
        };
        let has_other_way = if has_had_tls { mode == SslMode::Prefer } else { mode == SslMode::Allow };
        if !has_other_way || matches!(address, Address::Unix(_)) {
            return Err(first);
        }
        match login.run(address, self.open(address, !has_had_tls).await?).await {
            // The server has no rule for the second way, so the first failure is the one to mend.
            Err(second) if second.has_code(NO_RULE) => Err(first),
            outcome => outcome,
        }
    }

    async fn open(&self, address: &Address, asks_for_tls: bool) -> Result<Transport, LoginError> {
        Transport::open(&self.settings, &self.host().name, address, asks_for_tls).await
    }
}

/// As in libpq, a wrong login or database ends the search, and is not tried on further servers.
fn is_final(failure: &LoginError) -> bool {
    matches!(failure, LoginError::Setup(_)) || failure.has_code(NOT_AUTHORIZED) || failure.has_code("3D")
}

fn no_address() -> LoginError {
    io::Error::new(io::ErrorKind::NotFound, "its name leads to no address").into()
}

impl FromStr for Server {
    type Err = anyhow::Error;

    /// Takes a URL or keywords, and fills in the rest from the service file and this process's variables.
    fn from_str(text: &str) -> anyhow::Result<Server> {
        let settings = Arc::new(Settings::parse(text, &Environment::current())?);
        let database = settings.database.as_str().into();
        Ok(Server { settings, host: 0, database, is_alone: false, pin: None, address: None, abandoned: Arc::default() })
    }
}

impl fmt::Display for Server {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.address {
            Some(address) => address.fmt(f),
            None => self.host().fmt(f),
        }
    }
}

impl fmt::Debug for Server {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
