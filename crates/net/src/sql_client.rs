//! Connects to a PostgreSQL-speaking server, with TLS and a password named as they are for psql.
//!
//! The password may come from `PGPASSWORD`, which keeps it out of the process's arguments. An authority
//! named by `sslrootcert=` or `PGSSLROOTCERT` turns TLS on, and the server's certificate and name are then
//! always checked. Without one, `sslmode=require` encrypts and checks nothing, as it does in psql, and `prefer` does so if the
//! server can. With no `sslmode` there is no TLS, unless `channel_binding=require` calls for it.

use std::net::SocketAddr;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fmt};

use ::aws_lc_rs::digest;
use anyhow::{Context, Result, anyhow, bail, ensure};
use percent_encoding::percent_decode_str;
use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinHandle;
use tokio_postgres::config::{ChannelBinding, Host, SslMode, TargetSessionAttrs};
use tokio_postgres::{Client, Config, Error, NoTls, SimpleQueryMessage};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::crypto::{self, WebPkiSupportedAlgorithms, aws_lc_rs};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{self, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::der::oid::db::rfc5912 as signed;

const DEFAULT_PORT: u16 = 5432;
/// A packet's length, and the code that asks for TLS.
const TLS_REQUEST: u64 = 8 << 32 | 80_877_103;
/// A machine that loses power closes nothing, so a reply from it would be awaited for ever. Instead the kernel probes
/// a quiet connection, and ends one whose other end has acknowledged nothing for `DEAD_AFTER`.
const PROBE_EVERY: Duration = Duration::from_secs(2);
const DEAD_AFTER: Duration = Duration::from_secs(30);

pub trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Socket for T {}

/// Parsed from a URL. Prints as its first `host:port`, so that no password reaches a report.
#[derive(Clone)]
pub struct Server {
    config: Box<Config>,
    host: String,
    port: u16,
    tls: Arc<ClientConfig>,
    /// See [`Server::alone`].
    is_alone: bool,
    /// See [`Server::pinned`].
    pin: Option<Arc<str>>,
    /// See [`Server::at`].
    address: Option<SocketAddr>,
}

impl Server {
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// The same server at each host of its URL, in their order.
    pub fn hosts(&self) -> Vec<Server> {
        if self.is_alone {
            return vec![self.clone()];
        }
        let ports = self.config.get_ports();
        let at = |(index, host): (usize, &Host)| {
            let Host::Tcp(host) = host else { return None };
            let port = ports.get(index).or(ports.first()).copied().unwrap_or(DEFAULT_PORT);
            Some(Server { host: host.clone(), port, pin: None, ..self.clone() })
        };
        self.config.get_hosts().iter().enumerate().filter_map(at).collect()
    }

    /// For one of [`Server::hosts`]: [`Server::connect_to_any`] and [`Server::connect_socket`] then try no other.
    pub fn alone(self) -> Server {
        Server { is_alone: true, ..self }
    }

    /// Notes which server this address has led to, for a client that must meet no other. [`Server::hosts`] forgets it.
    pub fn pinned(self, identity: String) -> Server {
        Server { pin: Some(identity.into()), ..self }
    }

    pub fn pin(&self) -> Option<&str> {
        self.pin.as_deref()
    }

    /// [`Server::dial`] then goes there, and not to where the name leads. A certificate must still be for the name.
    pub fn at(self, address: SocketAddr) -> Server {
        Server { address: Some(address), ..self }
    }

    /// Whether it is dialled where its URL says.
    pub fn is_as_named(&self) -> bool {
        self.address.is_none()
    }

    /// Where the name leads now.
    pub async fn look_up(&self) -> Vec<SocketAddr> {
        lookup_host((self.host.as_str(), self.port)).await.map(Iterator::collect).unwrap_or_default()
    }

    pub fn in_database(mut self, name: &str) -> Server {
        self.config.dbname(name);
        self
    }

    pub fn is_same_host(&self, other: &Server) -> bool {
        (&self.host, self.port) == (&other.host, other.port)
    }

    /// Whether `target_session_attrs` is `standby` or `read-only`.
    pub fn wants_standby(&self) -> bool {
        self.config.get_target_session_attrs() == TargetSessionAttrs::ReadOnly
    }

    pub fn requires_channel_binding(&self) -> bool {
        self.config.get_channel_binding() == ChannelBinding::Require
    }

    /// The way to try next, after a login has failed so. As in libpq, `prefer` does without TLS where the server's rules want that.
    pub fn second_choice(&self, failure: &str) -> Option<Server> {
        (self.prefers_tls() && failure.contains("pg_hba.conf")).then(|| self.without_tls())
    }

    fn prefers_tls(&self) -> bool {
        self.config.get_ssl_mode() == SslMode::Prefer
    }

    fn without_tls(&self) -> Server {
        let mut plain = self.clone();
        plain.config.ssl_mode(SslMode::Disable);
        plain
    }

    /// The client, and the task that carries its connection.
    pub async fn connect(&self) -> Result<(Client, JoinHandle<Result<(), Error>>), Error> {
        let (client, connection) = self.config.connect(MakeRustlsConnect::new((*self.tls).clone())).await?;
        Ok((client, tokio::spawn(connection)))
    }

    /// The same, but `connect_timeout` covers each host's whole login, as in libpq. The library lets it cover only
    /// TCP, and so waits for ever at a host whose process is paused.
    pub async fn connect_to_any(&self) -> Result<(Client, JoinHandle<Result<(), Error>>)> {
        if self.config.get_hosts().len() == 1 && !self.prefers_tls() {
            return Ok(self.connect().await?);
        }
        self.first_to_succeed(|host| async move {
            let socket = host.dial().await?;
            let (client, mut connection) =
                host.config.clone().ssl_mode(SslMode::Disable).connect_raw(socket, NoTls).await?;
            host.check_suits(&client, &mut connection).await?;
            Ok((client, tokio::spawn(connection)))
        })
        .await
    }

    /// A socket that has logged in and is ready for a query, to the first host that suits `target_session_attrs`.
    pub async fn connect_socket(&self) -> Result<Box<dyn Socket>> {
        self.first_to_succeed(|host| async move {
            let mut socket = host.dial().await?;
            let (client, mut connection) =
                host.config.clone().ssl_mode(SslMode::Disable).connect_raw(&mut socket, NoTls).await?;
            host.check_suits(&client, &mut connection).await?;
            // A connection that is polled no more sends no Terminate, so dropping it leaves the session open.
            drop(connection);
            Ok(socket)
        })
        .await
    }

    async fn first_to_succeed<T, F: Future<Output = Result<T>>>(&self, log_in: impl Fn(Server) -> F) -> Result<T> {
        let patience = self.config.get_connect_timeout().copied().unwrap_or(Duration::MAX);
        let mut outcome = Err(anyhow!("the URL names no host"));
        for host in self.hosts() {
            let silence = anyhow!("{host} did not answer within connect_timeout");
            let second_choice = |why: &anyhow::Error| host.second_choice(&format!("{why:#}"));
            outcome = tokio::time::timeout(patience, log_in(host.clone())).await.unwrap_or(Err(silence));
            if let Some(plain) = outcome.as_ref().err().and_then(second_choice) {
                outcome = tokio::time::timeout(patience, log_in(plain)).await.unwrap_or(outcome);
            }
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    async fn check_suits(&self, client: &Client, connection: impl Future<Output = Result<(), Error>>) -> Result<()> {
        let wanted = self.config.get_target_session_attrs();
        if wanted != TargetSessionAttrs::Any {
            let replies = tokio::select! {
                replies = client.simple_query("SHOW transaction_read_only") => replies?,
                ended = connection => bail!("{self} closed the connection: {ended:?}"),
            };
            let says_on = |reply: &_| matches!(reply, SimpleQueryMessage::Row(row) if row.get(0) == Some("on"));
            let is_read_only = replies.iter().any(says_on);
            ensure!(
                is_read_only == (wanted == TargetSessionAttrs::ReadOnly),
                "{self} does not suit target_session_attrs"
            );
        }
        Ok(())
    }

    /// A socket to this host, ready for a startup packet.
    pub async fn dial(&self) -> Result<Box<dyn Socket>> {
        Ok(self.dial_with_end_point().await?.0)
    }

    /// The same, with what a login can be bound to, if there is TLS and the URL allows that.
    pub async fn dial_with_end_point(&self) -> Result<(Box<dyn Socket>, Option<Vec<u8>>)> {
        let mut socket = match self.address {
            Some(address) => TcpStream::connect(address).await?,
            None => TcpStream::connect((self.host.as_str(), self.port)).await?,
        };
        socket.set_nodelay(true)?;
        sockopt::set_socket_keepalive(&socket, true)?;
        sockopt::set_tcp_keepidle(&socket, PROBE_EVERY)?;
        sockopt::set_tcp_keepintvl(&socket, PROBE_EVERY)?;
        sockopt::set_tcp_user_timeout(&socket, DEAD_AFTER.as_millis() as u32)?;
        if self.config.get_ssl_mode() == SslMode::Disable {
            return Ok((Box::new(socket), None));
        }
        socket.write_u64(TLS_REQUEST).await?;
        match socket.read_u8().await? {
            b'S' => {}
            b'N' if self.prefers_tls() => return Ok((Box::new(socket), None)),
            _ => bail!("the server has no TLS; add sslmode=disable to its URL"),
        }
        let name = ServerName::try_from(self.host.clone())?;
        let socket = match TlsConnector::from(self.tls.clone()).connect(name, socket).await {
            Err(_) if self.prefers_tls() => return Box::pin(self.without_tls().dial_with_end_point()).await,
            socket => socket?,
        };
        let certificate = socket.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let may_bind = self.config.get_channel_binding() != ChannelBinding::Disable;
        let end_point = certificate.filter(|_| may_bind).and_then(end_point);
        Ok((Box::new(socket), end_point))
    }
}

/// RFC 5929's `tls-server-end-point`: the certificate, hashed as its signature is, but by SHA-256 at the least.
fn end_point(certificate: &CertificateDer) -> Option<Vec<u8>> {
    let algorithm = match Certificate::from_der(certificate).ok()?.signature_algorithm.oid {
        signed::SHA_1_WITH_RSA_ENCRYPTION | signed::SHA_256_WITH_RSA_ENCRYPTION | signed::ECDSA_WITH_SHA_256 => {
            &digest::SHA256
        }
        signed::SHA_384_WITH_RSA_ENCRYPTION | signed::ECDSA_WITH_SHA_384 => &digest::SHA384,
        signed::SHA_512_WITH_RSA_ENCRYPTION | signed::ECDSA_WITH_SHA_512 => &digest::SHA512,
        _ => return None,
    };
    Some(digest::digest(algorithm, certificate).as_ref().to_vec())
}

impl FromStr for Server {
    type Err = anyhow::Error;

    fn from_str(url: &str) -> Result<Server> {
        let (base, query) = url.split_once('?').unwrap_or((url, ""));
        let is_of_tls =
            |pair: &&str| ["sslmode=", "sslrootcert=", "channel_binding="].iter().any(|it| pair.starts_with(it));
        let (of_tls, others): (Vec<&str>, _) = query.split('&').partition(is_of_tls);
        let setting = |prefix: &str, variable: &str| {
            let given = of_tls.iter().find_map(|pair| pair.strip_prefix(prefix));
            given.map(|value| percent_decode_str(value).decode_utf8_lossy().into()).or(env::var(variable).ok())
        };
        let binding = match setting("channel_binding=", "PGCHANNELBINDING").as_deref() {
            Some("disable") => ChannelBinding::Disable,
            None | Some("prefer") => ChannelBinding::Prefer,
            Some("require") => ChannelBinding::Require,
            Some(other) => bail!("channel_binding={other} means nothing; give disable, prefer or require"),
        };
        let (mode, roots) =
            match (setting("sslmode=", "PGSSLMODE").as_deref(), setting("sslrootcert=", "PGSSLROOTCERT")) {
                (None | Some("allow" | "prefer"), None) if binding == ChannelBinding::Require => {
                    (SslMode::Require, None)
                }
                (Some("disable"), _) | (None | Some("allow"), None) => (SslMode::Disable, Some(RootCertStore::empty())),
                (Some("prefer"), None) => (SslMode::Prefer, None),
                (_, Some(authority)) => (SslMode::Require, Some(roots(&authority)?)),
                (Some("require"), None) => (SslMode::Require, None),
                (Some(mode), None) => bail!("sslmode={mode} needs the server's authority; add sslrootcert=FILE"),
            };

        // The library knows only the older of libpq's names.
        let older = |pair| match pair {
            "target_session_attrs=primary" => "target_session_attrs=read-write",
            "target_session_attrs=standby" => "target_session_attrs=read-only",
            other => other,
        };
        let others: Vec<&str> = others.into_iter().map(older).collect();
        let mut config: Config = format!("{base}?{}", others.join("&")).parse()?;
        config
            .ssl_mode(mode)
            .channel_binding(binding)
            .keepalives_idle(PROBE_EVERY)
            .keepalives_interval(PROBE_EVERY)
            .tcp_user_timeout(DEAD_AFTER);
        if let (None, Ok(password)) = (config.get_password(), env::var("PGPASSWORD")) {
            config.password(password);
        }
        let [Host::Tcp(host), ..] = config.get_hosts() else {
            bail!("name a host, as in postgres://user@host:port/db")
        };
        let (host, port) = (host.clone(), config.get_ports().first().copied().unwrap_or(DEFAULT_PORT));
        let provider = Arc::new(aws_lc_rs::default_provider());
        let any_certificate = Arc::new(AnyCertificate(provider.signature_verification_algorithms));
        let tls = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
        let tls = match roots {
            Some(roots) => tls.with_root_certificates(roots),
            None => tls.dangerous().with_custom_certificate_verifier(any_certificate),
        };
        let tls = Arc::new(tls.with_no_client_auth());
        Ok(Server { config: Box::new(config), host, port, tls, is_alone: false, pin: None, address: None })
    }
}

/// Takes any certificate, and checks only that the server has its key.
#[derive(Debug)]
struct AnyCertificate(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        crypto::verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        crypto::verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}

fn roots(authority: &str) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    let certificates = CertificateDer::pem_file_iter(authority).with_context(|| format!("cannot read {authority}"))?;
    roots.add_parsable_certificates(certificates.flatten());
    ensure!(!roots.is_empty(), "{authority} holds no certificate; name the cluster's ca.crt");
    Ok(roots)
}

impl fmt::Display for Server {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.address {
            Some(address) => address.fmt(f),
            None => write!(f, "{}:{}", self.host, self.port),
        }
    }
}

impl fmt::Debug for Server {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn asking_for_tls_never_yields_a_plain_connection() {
        let parse = |query: &str| format!("postgres://ann@db.example/sales?{query}").parse::<Server>();
        assert!(parse("sslmode=require&sslrootcert=%2Fnowhere").unwrap_err().to_string().contains("/nowhere"));
        assert!(parse("sslmode=verify-full&sslrootcert=/dev/null").is_err());
        let plain = parse("application_name=a&sslmode=disable&sslrootcert=/nowhere").unwrap();
        assert!(plain.config.get_ssl_mode() == SslMode::Disable && plain.config.get_application_name() == Some("a"));
    }
}
