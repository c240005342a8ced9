//! From a cluster's settings to each node's command line.
//!
//! The ports are one unbroken run from `--port`: the first voter's SQL port, the replicas', the other voters', and
//! then a peer port and an HTTP port for each node.

use std::net::TcpListener;
use std::path::{self, Path};

use anyhow::{Context, ensure};
use freshet_net::credentials::{AUTHORITY_CERTIFICATE, SERVER_CERTIFICATE};
use freshet_net::status::Role;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use super::PassedOn;
use super::manifest::{LocalNode, Manifest};
use super::tree::{self, Feeder, HOME, Place};

/// The decoder's settings for a PostgreSQL source. They may hold a password, so they are in no command line.
pub const SOURCE_FILE: &str = "source.toml";
const HOST: &str = "127.0.0.1";
/// Without the timeouts, a client waits minutes for a voter whose machine has gone. docs/primary.md explains each.
const FINDING_THE_LEADER: [&str; 7] = [
    "user=freshet",
    "options=--leader_only%3Don",
    "target_session_attrs=read-write",
    "connect_timeout=2",
    "tcp_user_timeout=2000",
    "keepalives_idle=1",
    "keepalives_interval=1",
];

/// Where `--port 0` looks. Linux takes ports for outgoing connections from above here, and one of
/// those could take a node's port while it restarts.
const FREE_PORTS: std::ops::Range<usize> = 15_000..20_000;

#[derive(clap::Args)]
pub struct Layout {
    /// How many voters the primary has. With three, it loses nothing with any one of them, and fails over by itself
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=7))]
    pub voters: u8,

    /// How many replicas
    #[arg(long, value_name = "N", default_value_t = 3)]
    pub replicas: usize,

    /// How many regions to spread the replicas over. The first has the voters; each other is fed through one replica
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    pub regions: u16,

    /// How many decoders [default: 2, or 1 with --source]
    #[arg(long, value_name = "N")]
    pub decoders: Option<usize>,

    /// A PostgreSQL server to follow, in place of a primary, named as for psql. A password is best kept in ~/.pgpass
    #[arg(long, value_name = "URL")]
    pub source: Option<String>,

    /// The first voter's SQL port, or 0 to find one. Replica i has this plus i; the nodes' other ports follow
    #[arg(long, default_value_t = 7400)]
    pub port: u16,

    #[command(flatten)]
    pub passed_on: PassedOn,
}

impl Layout {
    /// The nodes, none of them started. `dir` is absolute, so their commands work from anywhere.
    pub fn plan(&self, dir: &Path) -> anyhow::Result<Manifest> {
        let has_primary = self.source.is_none();
        ensure!(
            has_primary || (1..=2).contains(&self.decoders()),
            "a PostgreSQL server has one decoder, or two; pass --decoders 2"
        );
        ensure!(has_primary || self.voters == 1, "PostgreSQL is the primary here; leave --voters out");
        ensure!(self.decoders() > 0 || self.replicas == 0, "replicas follow a decoder; pass --decoders 1 or more");
        let program = std::env::current_exe()?.display().to_string();
        let credentials = self.passed_on.credentials.as_ref().map(path::absolute).transpose()?;
        let first_port = self.first_port()?;
        let address = |offset: usize| format!("{HOST}:{}", first_port + offset);
        let voters = usize::from(self.voters);
        let peer = |node: usize| address(voters + self.replicas + 2 * node);
        let http = |node: usize| address(voters + self.replicas + 2 * node + 1);
        let voter_sql = |voter: usize| address(if voter == 0 { 0 } else { self.replicas + voter });

        let mut nodes = Vec::new();
        let mut add = |role: Role, name: String, region: u16, sql: Option<String>, own_flags: &[&str]| {
            let index = nodes.len() + usize::from(!has_primary);
            let (data, peer, http) = (dir.join(&name), peer(index), http(index));
            let mut argv = vec![program.clone(), role.to_string(), "--data".into(), data.display().to_string()];
            argv.extend(sql.iter().flat_map(|sql| ["--listen", sql]).map(String::from));
            argv.extend(["--name".into(), name.clone(), "--region".into(), format!("region-{region}")]);
            argv.extend(["--peer-listen", &peer, "--http", &http].iter().chain(own_flags).map(|word| word.to_string()));
            argv.extend(self.passed_on.flags(role, self.replicas));
            argv.extend(credentials.iter().flat_map(|dir| ["--credentials".into(), dir.display().to_string()]));
            let sql = sql.map(|sql| url(&format!("postgres://freshet@{sql}"), &[], credentials.as_deref()));
            nodes.push(LocalNode { name, role, region, pid: 0, data, sql, peer, http, argv });
        };

        let decoders = (voters..voters + self.decoders()).map(peer).collect::<Vec<_>>().join(",");
        let mut source = ["--config", &dir.join(SOURCE_FILE).display().to_string()].map(String::from);
        if has_primary {
            let group = (0..voters).map(peer).collect::<Vec<_>>().join(",");
            for voter in 0..voters {
                let name = if voters == 1 { "primary".into() } else { format!("v{}", voter + 1) };
                add(Role::Primary, name, HOME, Some(voter_sql(voter)), &["--init", "--voters", &group]);
            }
            source = ["--source".into(), group];
        }
        for number in 1..=self.decoders() {
            let partners: &[&str] = if has_primary { &[] } else { &["--decoders", &decoders] };
            add(Role::Decoder, format!("d{number}"), HOME, None, &[&[&*source[0], &source[1]], partners].concat());
        }
        let feeder = |feeder: Feeder| match feeder {
            Feeder::Decoder(index) => peer(voters + index),
            Feeder::Replica(index) => peer(voters + self.decoders() + index),
        };
        for (number, Place { region, upstreams }) in (1..).zip(tree::plan(self.replicas, self.regions, self.decoders()))
        {
            let upstreams = upstreams.into_iter().map(feeder).collect::<Vec<_>>().join(",");
            add(Role::Replica, format!("r{number}"), region, Some(address(number)), &["--upstream", &upstreams]);
        }
        let hosts = (0..voters).map(voter_sql).collect::<Vec<_>>().join(",");
        let write_url =
            has_primary.then(|| url(&format!("postgresql://{hosts}"), &FINDING_THE_LEADER, credentials.as_deref()));
        Ok(Manifest { write_url, nodes, credentials })
    }

    pub fn decoders(&self) -> usize {
        self.decoders.unwrap_or(if self.source.is_some() { 1 } else { 2 })
    }

    fn first_port(&self) -> anyhow::Result<usize> {
        let count = 3 * (usize::from(self.voters) + self.replicas) + 2 * self.decoders();
        if self.port != 0 {
            let first = usize::from(self.port);
            ensure!(first + count <= 1 << 16, "this cluster needs {count} ports in a row; pass a lower --port");
            return Ok(first);
        }
        // The nodes take a moment to listen. So that a cluster which starts meanwhile passes their run
        // over, this process holds the port before it until it exits.
        let listen = |port: usize| TcpListener::bind(format!("{HOST}:{port}")).ok();
        let claim = |before: usize| {
            let claim = listen(before)?;
            (before + 1..=before + count).all(|port| listen(port).is_some()).then_some((before + 1, claim))
        };
        let runs: Vec<usize> = FREE_PORTS.step_by(1 + count).collect();
        let (last, first) = runs.split_at(std::process::id() as usize % runs.len());
        let (port, claim) =
            first.iter().chain(last).copied().find_map(claim).context("found no free ports; pass --port")?;
        std::mem::forget(claim);
        Ok(port)
    }
}

/// Never with a password: a client takes that from `PGPASSWORD`.
fn url(server: &str, parameters: &[&str], credentials: Option<&Path>) -> String {
    const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-').remove(b'_');
    let tls = credentials.map(|dir| {
        // Only the client knows where it keeps the authority of the operator's own certificate.
        if dir.join(SERVER_CERTIFICATE).exists() {
            return "sslmode=verify-full".to_owned();
        }
        let authority = dir.join(AUTHORITY_CERTIFICATE).display().to_string();
        format!("sslmode=verify-full&sslrootcert={}", utf8_percent_encode(&authority, ESCAPED))
    });
    let query = parameters.iter().copied().chain(tls.as_deref()).collect::<Vec<_>>().join("&");
    format!("{server}/freshet{}{query}", if query.is_empty() { "" } else { "?" })
}
