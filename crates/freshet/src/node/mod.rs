//! What every role's process has around it: a locked folder, its ports, HTTP, and a clean stop.
//!
//! The order matters. Whatever can be refused is refused before a role touches its data, and HTTP is
//! up before recovery starts, so that a slow start can be watched.

mod dashboard;
pub mod folder;
mod http;
mod http_port;
mod limits;
pub mod member;
mod metrics;
pub mod process;

use std::io;
use std::net::ToSocketAddrs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use bytesize::ByteSize;
use freshet_credentials::Credentials;
use freshet_log::env::{Listener, Network, Task};
use freshet_log::{Env, LogOptions};
use freshet_types::status::{NodeStatus, Role};
pub use limits::LimitArgs;
use parking_lot::RwLock;
use tokio::sync::oneshot;
use tracing::info;

use crate::credentials::CredentialArgs;
use crate::monitor::Monitor;
use crate::signals::StopSignals;

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The node's folder, which is made if it is missing
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,

    /// What status and the dashboard call this node; no two may share a name [default: its peer address]
    #[arg(long)]
    pub name: Option<String>,

    /// Where other nodes connect
    #[arg(long, value_name = "ADDR")]
    pub peer_listen: String,

    /// Where the dashboard, /health, /status, /cluster and /metrics are served
    #[arg(long, value_name = "ADDR")]
    pub http: String,

    /// Where the node is. It is shown in the status, and decides nothing
    #[arg(long, value_name = "NAME")]
    pub region: Option<String>,

    /// How much log, and how much of finished spools, to keep for followers that are behind
    #[arg(long, value_name = "SIZE", default_value = "1GB")]
    pub retain: ByteSize,

    /// Take no more writes while less than this is free on the disk [default: 256MB, or 1/8 of a small disk]
    #[arg(long, value_name = "SIZE")]
    pub reserve: Option<ByteSize>,

    #[command(flatten)]
    pub credentials: CredentialArgs,

    /// Listen beyond loopback without credentials, so that anyone who can connect may do anything
    #[arg(long)]
    pub insecure: bool,

    /// The size of one file of the log
    #[arg(long, value_name = "SIZE", help_heading = "Tuning")]
    pub segment_size: Option<ByteSize>,
}

impl NodeArgs {
    pub fn log_options(&self) -> LogOptions {
        self.segment_size.map_or_else(LogOptions::default, |size| LogOptions { segment_bytes: size.as_u64() })
    }
}

/// The process around a role, whose handle is an `R`.
pub struct Node<R> {
    pub env: Env,
    pub credentials: Option<Credentials>,
    /// SQL clients start TLS by themselves, so their port does not have the nodes' beneath it.
    plain: Arc<dyn Network>,
    pub monitor: Arc<Monitor>,
    _watching: [Task; 2],
    role: Role,
    loopback_only: bool,
    /// `None` while the role starts or stops.
    running: Arc<RwLock<Option<R>>>,
    asked_to_stop: oneshot::Receiver<()>,
}

impl<R: Send + Sync + 'static> Node<R> {
    /// `budget` is what the whole process may keep resident.
    pub fn open(
        role: Role,
        args: &NodeArgs,
        budget: ByteSize,
        status: fn(&R) -> NodeStatus,
    ) -> anyhow::Result<Node<R>> {
        process::abort_on_panic();
        let (running, (ask_to_stop, asked_to_stop)) = (Arc::new(RwLock::new(None)), oneshot::channel());
        tokio::spawn(obey(StopSignals::catch()?, running.clone(), ask_to_stop));
        let credentials = args.credentials.dir.as_deref().map(Credentials::read).transpose()?;
        folder::claim(&args.data, role)?;
        let env = Env::system().with_reserve(&args.data, args.reserve.map(|size| size.as_u64()))?;
        let (plain, loopback_only) = (env.network.clone(), credentials.is_none() && !args.insecure);
        let env = credentials.iter().try_fold(env, |env, credentials| credentials.secure(env))?;
        let monitor = Monitor::new(&env, args, budget, {
            let (running, room) = (running.clone(), env.room.clone());
            let cause = move || room.check().map_or_else(|full| full.to_string(), |()| "starting or stopping".into());
            let idle = move || NodeStatus { role, cause: Some(cause()), ..NodeStatus::default() };
            move || running.read().as_ref().map_or_else(&idle, status)
        });
        let _watching = monitor.start();
        let node = Node { env, credentials, plain, monitor, _watching, role, loopback_only, running, asked_to_stop };

        let listener = node.bind("--http", &args.http, std::net::TcpListener::bind)?;
        http::serve(listener, node.monitor.clone())?;
        Ok(node)
    }

    pub fn listen_for_peers(&self, address: &str) -> anyhow::Result<Box<dyn Listener>> {
        self.bind("--peer-listen", address, |address| self.env.network.listen(address))
    }

    pub fn listen_for_clients(&self, address: &str) -> anyhow::Result<Box<dyn Listener>> {
        self.bind("--listen", address, |address| self.plain.listen(address))
    }

    fn bind<'a, L>(
        &self,
        flag: &str,
        address: &'a str,
        bind: impl FnOnce(&'a str) -> io::Result<L>,
    ) -> anyhow::Result<L> {
        let mut resolved = address
            .to_socket_addrs()
            .with_context(|| format!("{flag} {address} is no address; give a host and a port, as in 127.0.0.1:7400"))?;
        ensure!(
            !self.loopback_only || resolved.all(|address| address.ip().is_loopback()),
            "{flag} {address} can be reached from other machines; pass --credentials (see `freshet certify --help`), \
             listen on 127.0.0.1, or pass --insecure on a network that you trust"
        );
        bind(address).map_err(|cause| match cause.kind() {
            io::ErrorKind::AddrInUse => {
                anyhow!("{address} is in use; stop what listens there, or give {flag} another port")
            }
            _ => anyhow!("cannot listen on {address}: {cause}; give {flag} an address of this machine"),
        })
    }

    /// Reports on the role until the process is asked to stop, then hands it back to be stopped.
    pub async fn run_until_signal(self, handle: R) -> R {
        *self.running.write() = Some(handle);
        info!(name = self.monitor.name(), version = env!("CARGO_PKG_VERSION"), "the {} has started", self.role);
        let _ = self.asked_to_stop.await;
        info!("the {} is stopping", self.role);
        self.running.write().take().expect("it was put there above")
    }
}

/// Every role recovers from a crash. So a signal need not wait for a long recovery to end, nor a
/// second one for a slow stop.
async fn obey<R>(mut signals: StopSignals, running: Arc<RwLock<Option<R>>>, ask_to_stop: oneshot::Sender<()>) {
    signals.received().await;
    if running.read().is_none() {
        process::exit(0);
    }
    let _ = ask_to_stop.send(());
    signals.received().await;
    process::exit(1);
}

/// For clap: a memory budget. Below some number of megabytes, a role cannot keep to it.
pub fn at_least<const MEGABYTES: u64>(text: &str) -> Result<ByteSize, String> {
    let size: ByteSize = text.parse()?;
    if size < ByteSize::mb(MEGABYTES) {
        return Err(format!("a node cannot keep within so little; give at least {MEGABYTES}MB"));
    }
    Ok(size)
}

/// For clap: another node's `--peer-listen`. It is not resolved here, since that node may not exist yet.
pub fn peer_address(text: &str) -> Result<String, &'static str> {
    if text.contains("://") {
        return Err("only a decoder's --source may be a URL; give a Freshet node's --peer-listen address");
    }
    match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(text.to_owned()),
        _ => Err("give a host and a port, as in 127.0.0.1:7500"),
    }
}
