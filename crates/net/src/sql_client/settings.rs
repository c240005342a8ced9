//! Checks libpq's parameters, and gives them their meanings and defaults.
//!
//! These have no effect, and guard nothing: `client_encoding` and `replication`, which each client
//! chooses itself; `sslcompression`; and those that only tune GSSAPI or OAuth, which Freshet lacks.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

use super::parameters::{Environment, Parameters};
use super::tls::{SslMode, TlsSettings};

const DEFAULT_PORT: u16 = 5432;
/// Where the libpq of Debian and of Red Hat looks when no host is named.
const DEFAULT_SOCKET_DIRECTORY: &str = "/var/run/postgresql";
/// A machine that loses power closes nothing, so a reply from it would be awaited for ever. By default
/// the kernel probes a quiet connection, and ends one that has acknowledged nothing for `DEAD_AFTER_MS`.
const PROBE_EVERY_S: u32 = 2;
const DEAD_AFTER_MS: u32 = 30_000;
/// The names that `require_auth` takes.
const METHODS: [&str; 7] = ["password", "md5", "gss", "sspi", "scram-sha-256", "oauth", "none"];

/// One entry of the lists `host`, `hostaddr` and `port`.
#[derive(Clone, PartialEq)]
pub(super) struct Host {
    /// A name, an IP address, or a socket's directory. It is empty if only `address` was given.
    pub name: String,
    /// Where to connect, in place of where `name` leads.
    pub address: Option<IpAddr>,
    pub port: u16,
}

impl Host {
    /// The path of this host's Unix socket, if it has one. A leading `@` means an abstract socket.
    pub fn socket_path(&self) -> Option<String> {
        let is_directory = self.address.is_none() && self.name.starts_with(['/', '@']);
        is_directory.then(|| format!("{}/.s.PGSQL.{}", self.name, self.port))
    }

    /// What stands for this host in a password file.
    pub fn password_key(&self) -> String {
        match (self.name.as_str(), self.address) {
            (DEFAULT_SOCKET_DIRECTORY, _) => "localhost".into(),
            ("", Some(address)) => address.to_string(),
            (name, _) => name.into(),
        }
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.address.or(self.name.parse().ok()) {
            Some(address) => SocketAddr::new(address, self.port).fmt(f),
            None => write!(f, "{}:{}", self.name, self.port),
        }
    }
}

/// The kind of server that `target_session_attrs` asks for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Target {
    Any,
    ReadWrite,
    ReadOnly,
    Primary,
    Standby,
    PreferStandby,
}

/// The value of `channel_binding`.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Binding {
    Disable,
    Prefer,
    Require,
}

/// TCP's probes of a quiet connection. A 0 leaves the system's default.
pub(super) struct Keepalives {
    pub is_on: bool,
    pub idle_s: u32,
    pub interval_s: u32,
    pub count: u32,
    pub user_timeout_ms: u32,
}

/// All that a connection string and its environment say. It has no `Debug`, since it holds passwords.
pub(super) struct Settings {
    /// Never empty.
    pub hosts: Vec<Host>,
    pub user: String,
    pub database: String,
    pub password: Option<Vec<u8>>,
    pub password_file: Option<PathBuf>,
    pub options: Option<String>,
    pub application_name: Option<String>,
    pub tls: TlsSettings,
    pub binding: Binding,
    /// The ways to log in that `require_auth` allows.
    pub methods: Vec<&'static str>,
    /// The user that must own the other end of a Unix socket.
    pub peer: Option<String>,
    pub target: Target,
    pub shuffles_hosts: bool,
    /// For each address, from the first packet to the end of the login.
    pub timeout: Duration,
    pub keepalives: Keepalives,
}

impl Settings {
    /// Fails, with the parameter's name, on any value that cannot be obeyed.
    pub fn parse(text: &str, environment: &Environment) -> Result<Settings> {
        let given = Parameters::gather(text, environment)?;
        refuse_what_is_lacking(&given)?;
        let own_name = || uzers::get_effective_username()?.into_string().ok();
        let user = given.text("user")?.or_else(own_name).context("name a user, as in postgres://user@host/db")?;
        let bindings = [("disable", Binding::Disable), ("prefer", Binding::Prefer), ("require", Binding::Require)];
        let binding = given.choice("channel_binding", &bindings)?.unwrap_or(Binding::Prefer);
        let mut tls = TlsSettings::parse(&given, environment.home.as_deref())?;
        if binding == Binding::Require && matches!(tls.mode, SslMode::Allow | SslMode::Prefer) {
            // A login without TLS would fail anyway, after naming its user and database in plain.
            tls.mode = SslMode::Require;
        }
        let hosts = hosts(&given)?;
        if tls.mode >= SslMode::Require && hosts.iter().any(|host| host.socket_path().is_none()) {
            // A file that is missing then stops a node at its start, and not at each login.
            tls.context()?;
        }
        let targets = [
            ("any", Target::Any),
            ("read-write", Target::ReadWrite),
            ("read-only", Target::ReadOnly),
            ("primary", Target::Primary),
            ("standby", Target::Standby),
            ("prefer-standby", Target::PreferStandby),
        ];
        let usual_password_file = environment.home.as_ref().map(|home| home.join(".pgpass"));
        let timeout_s = given.number("connect_timeout")?.filter(|&seconds| seconds > 0);
        Ok(Settings {
            hosts,
            database: given.text("dbname")?.unwrap_or_else(|| user.clone()),
            user,
            password: given.bytes("password").map(Vec::from),
            password_file: given.text("passfile")?.map(PathBuf::from).or(usual_password_file),
            options: given.text("options")?,
            application_name: given.text("application_name")?.or(given.text("fallback_application_name")?),
            tls,
            binding,
            methods: methods(&given)?,
            peer: given.text("requirepeer")?,
            target: given.choice("target_session_attrs", &targets)?.unwrap_or(Target::Any),
            shuffles_hosts: given.choice("load_balance_hosts", &[("disable", false), ("random", true)])? == Some(true),
            timeout: timeout_s.map_or(Duration::MAX, |seconds| Duration::from_secs(seconds.into())),
            keepalives: Keepalives {
                is_on: given.number("keepalives")? != Some(0),
                idle_s: given.number("keepalives_idle")?.unwrap_or(PROBE_EVERY_S),
                interval_s: given.number("keepalives_interval")?.unwrap_or(PROBE_EVERY_S),
                count: given.number("keepalives_count")?.unwrap_or(0),
                user_timeout_ms: given.number("tcp_user_timeout")?.unwrap_or(DEAD_AFTER_MS),
            },
        })
    }
}

fn refuse_what_is_lacking(given: &Parameters) -> Result<()> {
    given.choice("gssencmode", &[("disable", ()), ("prefer", ())])?;
    given.choice("min_protocol_version", &[("3.0", ())])?;
    given.choice("max_protocol_version", &[("3.0", ()), ("3.2", ()), ("latest", ())])?;
    for keyword in ["scram_client_key", "scram_server_key", "sslkeylogfile"] {
        ensure!(given.bytes(keyword).is_none(), "Freshet lacks {}; leave it out", given.name(keyword));
    }
    Ok(())
}

fn hosts(given: &Parameters) -> Result<Vec<Host>> {
    let list = |keyword| -> Result<Vec<String>> {
        Ok(given.text(keyword)?.iter().flat_map(|text| text.split(',')).map(String::from).collect())
    };
    let (names, addresses, ports) = (list("host")?, list("hostaddr")?, list("port")?);
    let count = names.len().max(addresses.len()).max(1);
    ensure!(
        names.is_empty() || addresses.is_empty() || names.len() == addresses.len(),
        "{} and {} must be lists of the same length",
        given.name("host"),
        given.name("hostaddr")
    );
    ensure!(ports.len() <= 1 || ports.len() == count, "give one {} for all hosts, or one for each", given.name("port"));
    let host = |index: usize| {
        let address = match addresses.get(index).filter(|address| !address.is_empty()).map(|address| address.parse()) {
            Some(Err(_)) => bail!("{} must be an IP address", given.name("hostaddr")),
            parsed => parsed.and_then(Result::ok),
        };
        let port = match ports.get(index).or(ports.first()).filter(|port| !port.is_empty()).map(|it| it.trim().parse())
        {
            None => DEFAULT_PORT,
            Some(Ok(port @ 1..)) => port,
            Some(_) => bail!("{} must be a number from 1 to 65535", given.name("port")),
        };
        let name = match names.get(index).filter(|name| !name.is_empty()) {
            None if address.is_none() => DEFAULT_SOCKET_DIRECTORY.into(),
            name => name.cloned().unwrap_or_default(),
        };
        Ok(Host { name, address, port })
    };
    (0..count).map(host).collect()
}

/// `require_auth` lists either the methods that are allowed or, each after a `!`, those that are not.
fn methods(given: &Parameters) -> Result<Vec<&'static str>> {
    let Some(list) = given.text("require_auth")? else { return Ok(METHODS.into()) };
    let is_negated = list.starts_with('!');
    let mut listed = Vec::new();
    for entry in list.split(',') {
        match if is_negated { entry.strip_prefix('!') } else { Some(entry) } {
            Some(method) if METHODS.contains(&method) && !listed.contains(&method) => listed.push(method),
            _ => bail!(
                "{} must list some of {}, once each, with a ! before all or none",
                given.name("require_auth"),
                METHODS.join(", ")
            ),
        }
    }
    Ok(METHODS.into_iter().filter(|method| listed.contains(method) != is_negated).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str, variables: &[(&str, &str)]) -> Result<Settings> {
        let variables = variables.iter().map(|(name, value)| (name.into(), value.into())).collect();
        Settings::parse(text, &Environment { variables, home: None })
    }

    fn hosts_of(text: &str, variables: &[(&str, &str)]) -> String {
        parse(text, variables).unwrap().hosts.iter().map(Host::to_string).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn a_string_and_its_environment_lead_where_they_lead_libpq() {
        assert_eq!(hosts_of("postgres://", &[]), "/var/run/postgresql:5432");
        assert_eq!(hosts_of("postgres://db?port=5433", &[]), "db:5433");
        assert_eq!(hosts_of("postgres://db:1?port=2&host=other", &[("PGPORT", "3")]), "other:2");
        assert_eq!(hosts_of("postgres://db", &[("PGPORT", "3"), ("PGHOST", "other")]), "db:3");
        // The list of ports is "," here, which hides the variable.
        assert_eq!(hosts_of("postgres://a,b", &[("PGPORT", "3")]), "a:5432 b:5432");
        assert_eq!(hosts_of("host=a,,b hostaddr=::1,, port=7", &[]), "[::1]:7 /var/run/postgresql:7 b:7");
        assert_eq!(parse("user=ann", &[]).unwrap().hosts[0].password_key(), "localhost");
    }

    #[test]
    fn asking_for_tls_never_yields_a_plain_connection() {
        let error = |query: &str| format!("{:#}", parse(&format!("postgres://db?{query}"), &[]).err().unwrap());
        assert!(error("sslmode=require&sslrootcert=%2Fnowhere").contains("/nowhere"));
        assert!(error("sslmode=verify-full&sslrootcert=/dev/null").contains("sslrootcert"));
        assert!(error("sslmode=").contains("sslmode"));
        let plain = parse("postgres://db?application_name=a&sslmode=disable&sslrootcert=/nowhere", &[]).unwrap();
        assert!(plain.tls.mode == SslMode::Disable && plain.application_name.as_deref() == Some("a"));
    }

    #[test]
    fn no_error_shows_a_part_of_a_password() {
        for text in ["postgres://db?password=a&secret=b", "password=a secret=b", "postgres://ann:secret/db"] {
            assert!(!format!("{:#}", parse(text, &[]).err().unwrap()).contains("secret"), "{text}");
        }
    }
}
