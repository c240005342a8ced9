//! Two servers, a home directory and a set of certificates, on which a way to connect is tried.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use freshet_net::status::Role;
use tempfile::TempDir;

use super::super::ORDERS;
use crate::harness::needs::tool;
use crate::harness::{Node, Postgres, assert_mentions, output_of, sql, wait_for};

/// Every password is this, and no log may show it.
const PASSWORD: &str = "tide-77";
/// Each user's name says what the server wants of it.
const RULES: &str = "
    local all all trust
    host all freshet all trust
    hostssl all only_tls all trust
    hostnossl all only_plain all trust
    hostssl all by_certificate all cert
    host all by_scram all scram-sha-256
    host all by_md5 all md5
    host all by_password all password";
/// Describes the session in `pg_stat_activity`, as [`Outcome::Reaches`] does.
const DESCRIPTION: &str = "
    SELECT concat_ws(' ', current_setting('cluster_name'), usename,
                     CASE WHEN client_addr IS NULL THEN 'socket' ELSE coalesce(version, 'plain') END)
    FROM pg_stat_activity JOIN pg_stat_ssl USING (pid)";

pub enum Outcome {
    /// Both log in: the server (`tls` or `bare`), the user, and `socket`, `plain` or TLS's version.
    Reaches(&'static str),
    /// Both refuse, the decoder in these words.
    Refused(&'static str),
    /// psql logs in, and the decoder refuses in these words.
    OnlyPsql(&'static str),
}

pub struct Site {
    pub tls: Postgres,
    bare: Postgres,
    home: TempDir,
    slots: u32,
}

impl Site {
    /// `tls` has the certificate `server`, and `bare` has no TLS.
    pub async fn start() -> Site {
        let common = ["wal_level=logical", "max_replication_slots=100", "unix_socket_directories=."];
        let tls = Postgres::start_at_least(17, &[&common[..], &["cluster_name=tls"]].concat()).await;
        let bare = Postgres::start_with(&[&common[..], &["cluster_name=bare"]].concat()).await;
        let mut site = Site { tls, bare, home: TempDir::new().unwrap(), slots: 0 };
        let role = |name| format!("CREATE ROLE {name} LOGIN SUPERUSER PASSWORD '{PASSWORD}';");
        let roles = ["only_tls", "only_plain", "by_certificate", "by_scram", "by_password"].map(role).concat();
        for server in [&site.tls, &site.bare] {
            let schema = format!("{ORDERS} {roles} SET password_encryption = md5; {}", role("by_md5"));
            sql(&server.connect().await, &schema).await;
        }
        for authority in ["ca", "stranger"] {
            site.openssl(&format!("req -x509 {} -out {authority}.crt", new_key(authority, authority)));
        }
        site.certify("server", "ignored", "subjectAltName=DNS:localhost,DNS:*.db.test");
        site.tls.install("pg_hba.conf", RULES.as_bytes());
        site.tls.install("ca.crt", &fs::read(site.home.path().join("ca.crt")).unwrap());
        sql(&site.tls.connect().await, "ALTER SYSTEM SET ssl_ca_file = 'ca.crt'").await;
        site.serve("server").await;
        site
    }

    /// Runs `openssl` in the home directory.
    pub fn openssl(&self, words: &str) -> String {
        output_of(tool("openssl").args(words.split(' ')).current_dir(&self.home))
    }

    /// Has `ca` sign `NAME.crt`. With no extension it is of version 1, before OpenSSL 3.2.
    pub fn certify(&self, name: &str, common_name: &str, extension: &str) {
        self.write("extension", extension, 0o600);
        self.openssl(&format!("req -new {} -out request", new_key(name, common_name)));
        let extend = if extension.is_empty() { "" } else { " -extfile extension" };
        self.openssl(&format!(
            "x509 -req -in request -CA ca.crt -CAkey ca.key -CAcreateserial -out {name}.crt{extend}"
        ));
    }

    /// Restarts the server `tls` with `NAME.crt`.
    pub async fn serve(&mut self, name: &str) {
        for ending in ["crt", "key"] {
            self.tls.install(&format!("server.{ending}"), self.read(&format!("{name}.{ending}")).as_bytes());
        }
        self.tls.restart_with("ssl=on").await;
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.home.path().join(name)).unwrap()
    }

    /// Writes a file in the home directory. `text` is [expanded](Site::expand).
    pub fn write(&self, name: &str, text: &str, mode: u32) {
        let path = self.home.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, self.expand(text)).unwrap();
        fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
    }

    /// `$TLS` and `$BARE` are the servers' ports, and `$URL` is `tls` on `localhost`, after the user.
    fn expand(&self, text: &str) -> String {
        let port = |server: &Postgres| server.address.rsplit_once(':').unwrap().1.to_owned();
        let shown = |path: &Path| path.display().to_string();
        (text.replace("$URL", "localhost:$TLS/postgres").replace("$PASSWORD", PASSWORD))
            .replace("$TLS", &port(&self.tls))
            .replace("$BARE", &port(&self.bare))
            .replace("$SOCKETS", &shown(&self.tls.data))
            .replace("~", &shown(self.home.path()))
    }

    /// A decoder that has not been started, with a slot of its own.
    pub fn decoder(&mut self, source: &str) -> Node {
        self.slots += 1;
        let mut decoder = Node::new(Role::Decoder, &["--source", &self.expand(source), "--slot", &self.slot()]);
        decoder.variables = vec![("HOME", self.expand("~")), ("PGSYSCONFDIR", self.expand("~/etc"))];
        decoder
    }

    fn slot(&self) -> String {
        format!("way_{}_", self.slots)
    }

    /// Tries each way with psql and with a decoder. A way is a connection string, after any variables
    /// as a shell takes them.
    pub async fn try_each(&mut self, ways: &[(&'static str, Outcome)]) {
        for (way, expected) in ways {
            let (mut source, mut variables) = (*way, Vec::new());
            while source.starts_with(char::is_uppercase) {
                let (assignment, rest) = source.split_once(' ').unwrap();
                let (name, value) = assignment.split_once('=').unwrap();
                variables.push((name, self.expand(value)));
                source = rest;
            }
            let mut decoder = self.decoder(source);
            decoder.variables.extend(variables);
            if psql_knows(way) {
                let mut psql = Command::new("psql");
                psql.args(["--no-psqlrc", "--no-password", "-At", "--dbname", &self.expand(source), "--command"]);
                psql.arg(format!("{DESCRIPTION} WHERE pid = pg_backend_pid()")).envs(decoder.variables.clone());
                let output = psql.output().unwrap();
                match expected {
                    Outcome::Reaches(session) => {
                        assert_eq!(String::from_utf8_lossy(&output.stdout).trim(), *session, "psql, {way}: {output:?}")
                    }
                    Outcome::Refused(_) => assert!(!output.status.success(), "psql, {way}: {output:?}"),
                    Outcome::OnlyPsql(_) => assert!(output.status.success(), "psql, {way}: {output:?}"),
                }
            }
            decoder.start();
            match (self.outcome_of(&decoder).await, expected) {
                (Ok(session), Outcome::Reaches(expected)) => assert_eq!(session, *expected, "{way}"),
                (Err(log), Outcome::Refused(words) | Outcome::OnlyPsql(words)) => assert_mentions(&log, &[words]),
                (outcome, _) => panic!("{way}: {outcome:?}"),
            }
            assert!(!decoder.log().contains(PASSWORD), "{way}");
        }
    }

    /// The session that reads the latest decoder's slot, or that decoder's log once it has complained.
    pub async fn outcome_of(&self, decoder: &Node) -> Result<String, String> {
        let sender = format!(
            "{DESCRIPTION} JOIN pg_replication_slots ON active_pid = pid WHERE starts_with(slot_name, '{}')",
            self.slot()
        );
        let (tls, bare) = (self.tls.connect().await, self.bare.connect().await);
        wait_for("the decoder to stream or to complain", async || {
            let (has_ended, log) = (decoder.has_ended(), decoder.log());
            if has_ended || log.contains("cannot follow") || log.contains("reconnecting to") {
                return Some(Err(log));
            }
            [sql(&tls, &sender).await, sql(&bare, &sender).await].concat().pop().map(Ok)
        })
        .await
    }
}

/// The flags of `openssl req` for a new `NAME.key`.
pub fn new_key(name: &str, common_name: &str) -> String {
    format!("-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {name}.key -subj /CN={common_name}")
}

/// Whether the psql on `PATH` has all the parameters in `way`. The decoder is tried in any case.
fn psql_knows(way: &str) -> bool {
    let printed = output_of(Command::new("psql").arg("--version"));
    let version: u32 = printed.split(|it: char| !it.is_ascii_digit()).find_map(|digits| digits.parse().ok()).unwrap();
    let newer =
        [("require_auth", 16), ("REQUIREAUTH", 16), ("=system", 16), ("sslcertmode", 16), ("sslnegotiation", 17)];
    newer.iter().all(|&(word, since)| version >= since || !way.contains(word))
}
