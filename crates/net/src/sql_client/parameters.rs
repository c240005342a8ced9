//! Gathers libpq's parameters. The connection string comes first, then its service's section in
//! a service file, and last the `PG*` variables.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use super::syntax;

/// Where Debian's libpq looks for the machine's own service file.
const SYSTEM_DIRECTORY: &str = "/etc/postgresql-common";

/// Every keyword of libpq 19, each with its variable, if it has one.
const KEYWORDS: &[(&str, Option<&str>)] = &[
    ("application_name", Some("PGAPPNAME")),
    ("channel_binding", Some("PGCHANNELBINDING")),
    ("client_encoding", Some("PGCLIENTENCODING")),
    ("connect_timeout", Some("PGCONNECT_TIMEOUT")),
    ("dbname", Some("PGDATABASE")),
    ("fallback_application_name", None),
    ("gssdelegation", Some("PGGSSDELEGATION")),
    ("gssencmode", Some("PGGSSENCMODE")),
    ("gsslib", Some("PGGSSLIB")),
    ("host", Some("PGHOST")),
    ("hostaddr", Some("PGHOSTADDR")),
    ("keepalives", None),
    ("keepalives_count", None),
    ("keepalives_idle", None),
    ("keepalives_interval", None),
    ("krbsrvname", Some("PGKRBSRVNAME")),
    ("load_balance_hosts", Some("PGLOADBALANCEHOSTS")),
    ("max_protocol_version", Some("PGMAXPROTOCOLVERSION")),
    ("min_protocol_version", Some("PGMINPROTOCOLVERSION")),
    ("oauth_ca_file", Some("PGOAUTHCAFILE")),
    ("oauth_client_id", None),
    ("oauth_client_secret", None),
    ("oauth_issuer", None),
    ("oauth_scope", None),
    ("options", Some("PGOPTIONS")),
    ("passfile", Some("PGPASSFILE")),
    ("password", Some("PGPASSWORD")),
    ("port", Some("PGPORT")),
    ("replication", None),
    ("require_auth", Some("PGREQUIREAUTH")),
    ("requirepeer", Some("PGREQUIREPEER")),
    ("scram_client_key", None),
    ("scram_server_key", None),
    ("service", Some("PGSERVICE")),
    ("servicefile", Some("PGSERVICEFILE")),
    ("ssl_max_protocol_version", Some("PGSSLMAXPROTOCOLVERSION")),
    ("ssl_min_protocol_version", Some("PGSSLMINPROTOCOLVERSION")),
    ("sslcert", Some("PGSSLCERT")),
    ("sslcertmode", Some("PGSSLCERTMODE")),
    ("sslcompression", Some("PGSSLCOMPRESSION")),
    ("sslcrl", Some("PGSSLCRL")),
    ("sslcrldir", Some("PGSSLCRLDIR")),
    ("sslkey", Some("PGSSLKEY")),
    ("sslkeylogfile", None),
    ("sslmode", Some("PGSSLMODE")),
    ("sslnegotiation", Some("PGSSLNEGOTIATION")),
    ("sslpassword", None),
    ("sslrootcert", Some("PGSSLROOTCERT")),
    ("sslsni", Some("PGSSLSNI")),
    ("target_session_attrs", Some("PGTARGETSESSIONATTRS")),
    ("tcp_user_timeout", None),
    ("user", Some("PGUSER")),
];

/// What a process's surroundings add to a connection string.
pub(super) struct Environment {
    pub variables: BTreeMap<OsString, OsString>,
    pub home: Option<PathBuf>,
}

impl Environment {
    /// The environment of this process.
    pub fn current() -> Environment {
        Environment { variables: std::env::vars_os().collect(), home: std::env::home_dir() }
    }

    fn variable(&self, name: &str) -> Option<OsString> {
        self.variables.get(&OsString::from(name)).cloned()
    }
}

struct Given {
    value: Vec<u8>,
    /// The variable or file that the value came from, unless that is the connection string.
    origin: Option<String>,
}

/// The value of each keyword that has been given anywhere.
pub(super) struct Parameters(BTreeMap<&'static str, Given>);

impl Parameters {
    /// Parses `text`, and fills in what it leaves out.
    pub fn gather(text: &str, environment: &Environment) -> Result<Parameters> {
        let mut parameters = Parameters(BTreeMap::new());
        let mut follows_secret = false;
        for (keyword, value) in syntax::split(text)? {
            let (keyword, value) = match keyword.as_str() {
                "requiressl" => ("sslmode", if value.starts_with(b"1") { "require" } else { "prefer" }.into()),
                other => (other, value),
            };
            let keyword = match known(keyword) {
                Some(keyword) => keyword,
                // It may be the tail of a password that was not escaped.
                None if follows_secret => bail!("what follows the password is no parameter of libpq's"),
                None if keyword.contains('@') => bail!("an @ is out of place; in a password, write it as %40"),
                None => bail!("`{keyword}` is no parameter of libpq's"),
            };
            follows_secret = keyword.ends_with("password");
            parameters.0.insert(keyword, Given { value, origin: None });
        }
        parameters.add_variables(environment, |keyword| keyword.starts_with("service"));
        parameters.add_service(environment)?;
        parameters.add_variables(environment, |_| true);
        if environment.variable("PGREQUIRESSL").is_some_and(|value| value.as_encoded_bytes().starts_with(b"1")) {
            parameters.add("sslmode", "require".into(), "PGREQUIRESSL");
        }
        for (keyword, given) in &parameters.0 {
            ensure!(!given.value.contains(&0), "{} holds a zero byte", parameters.name(keyword));
        }
        Ok(parameters)
    }

    fn add(&mut self, keyword: &'static str, value: Vec<u8>, origin: &str) {
        self.0.entry(keyword).or_insert(Given { value, origin: Some(origin.into()) });
    }

    fn add_variables(&mut self, environment: &Environment, is_wanted: fn(&str) -> bool) {
        for &(keyword, variable) in KEYWORDS.iter().filter(|(keyword, _)| is_wanted(keyword)) {
            if let Some(variable) = variable
                && let Some(value) = environment.variable(variable)
            {
                self.add(keyword, value.into_vec(), variable);
            }
        }
    }

    /// Only the first file that has the service counts: the user's, or else the machine's.
    fn add_service(&mut self, environment: &Environment) -> Result<()> {
        let Some(service) = self.text("service")? else { return Ok(()) };
        let usual = environment.home.as_ref().map(|home| home.join(".pg_service.conf")).filter(|path| path.exists());
        let users = self.text("servicefile")?.map(PathBuf::from).or(usual);
        let directory = environment.variable("PGSYSCONFDIR").unwrap_or(SYSTEM_DIRECTORY.into());
        let machines = Some(Path::new(&directory).join("pg_service.conf")).filter(|path| path.exists());
        for path in users.into_iter().chain(machines) {
            if self.add_section(&path, &service)? {
                return Ok(());
            }
        }
        bail!(
            "{} is `{service}`, which is in no service file; define it in ~/.pg_service.conf, or set PGSERVICEFILE",
            self.name("service")
        )
    }

    /// Returns whether the file has a section for `service`.
    fn add_section(&mut self, path: &Path, service: &str) -> Result<bool> {
        let origin = format!("the service file {}", path.display());
        let text = fs::read(path).with_context(|| format!("cannot read {origin}"))?;
        let heading = format!("[{service}]");
        let lines = text.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii).zip(1..);
        let mut lines = lines.filter(|(line, _)| !line.is_empty() && !line.starts_with(b"#"));
        if !lines.any(|(line, _)| line.starts_with(heading.as_bytes())) {
            return Ok(false);
        }
        for (line, number) in lines.take_while(|(line, _)| !line.starts_with(b"[")) {
            ensure!(!line.starts_with(b"ldap"), "line {number} of {origin} is an LDAP lookup, which Freshet lacks");
            let mut halves = line.splitn(2, |&byte| byte == b'=');
            let keyword = halves.next().and_then(|keyword| known(str::from_utf8(keyword).ok()?));
            match (keyword, halves.next()) {
                (Some("service" | "servicefile"), _) => bail!("line {number} of {origin} names another service"),
                (Some(keyword), Some(value)) => self.add(keyword, value.into(), &origin),
                _ => bail!("line {number} of {origin} is not one of libpq's keywords, `=` and a value, with no spaces"),
            }
        }
        Ok(true)
    }

    /// `keyword` for an error, with where its value came from.
    pub fn name(&self, keyword: &str) -> String {
        match self.0.get(keyword).and_then(|given| given.origin.as_ref()) {
            Some(origin) => format!("{keyword} (from {origin})"),
            None => keyword.into(),
        }
    }

    /// The value of `keyword`. An empty value hides its variable, and otherwise counts as none.
    pub fn bytes(&self, keyword: &str) -> Option<&[u8]> {
        assert!(known(keyword).is_some(), "{keyword} is misspelt, so its value would be passed over");
        self.0.get(keyword).map(|given| given.value.as_slice()).filter(|value| !value.is_empty())
    }

    /// The value of `keyword`, which must be UTF-8.
    pub fn text(&self, keyword: &str) -> Result<Option<String>> {
        let text = self.bytes(keyword).map(str::from_utf8).transpose().ok();
        Ok(text.with_context(|| format!("{} is not UTF-8", self.name(keyword)))?.map(String::from))
    }

    /// The value of `keyword`, which must be a whole number. A negative one counts as 0.
    pub fn number(&self, keyword: &str) -> Result<Option<u32>> {
        let number = self.text(keyword)?.map(|text| text.trim().parse::<i32>()).transpose().ok();
        let number = number.with_context(|| format!("{} must be a whole number", self.name(keyword)))?;
        Ok(number.map(|number| number.try_into().unwrap_or(0)))
    }

    /// The meaning of the value of `keyword`, which must be one of `choices`. An empty value is an
    /// error: it may be a shell variable that was meant to say `verify-full`.
    pub fn choice<T: Copy>(&self, keyword: &str, choices: &[(&str, T)]) -> Result<Option<T>> {
        let value = self.bytes(keyword);
        match choices.iter().find(|(word, _)| Some(word.as_bytes()) == value) {
            Some(&(_, meaning)) => Ok(Some(meaning)),
            None if !self.0.contains_key(keyword) => Ok(None),
            None => {
                let words: Vec<_> = choices.iter().map(|&(word, _)| word).collect();
                bail!("Freshet takes only these for {}: {}", self.name(keyword), words.join(", "))
            }
        }
    }
}

fn known(keyword: &str) -> Option<&'static str> {
    KEYWORDS.iter().map(|&(known, _)| known).find(|known| *known == keyword)
}
