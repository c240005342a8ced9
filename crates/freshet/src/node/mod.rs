//! What every role's process has around it: a locked folder, its ports, HTTP, and a clean stop.
//!
//! The order matters. Whatever can be refused is refused before a role touches its data, and HTTP is
//! up before recovery starts, so that a slow start can be watched.

pub mod folder;
mod http;
pub mod member;
mod metrics;
pub mod process;

use std::io;
use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use bytesize::ByteSize;
use freshet_log::env::Listener;
use freshet_log::{Env, LogOptions};
use freshet_sql::SqlOptions;
use freshet_types::status::{MemoryStatus, NodeStatus, Role};
use parking_lot::RwLock;
use tokio::sync::oneshot;
use tracing::info;

use crate::signals::StopSignals;

const SQL_CONNECTIONS_MAX: usize = 4096;

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The node's folder, which is made if it is missing
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,

    /// Where other nodes connect
    #[arg(long, value_name = "ADDR")]
    pub peer_listen: String,

    /// Where /health, /status, /metrics and / are served
    #[arg(long, value_name = "ADDR")]
    pub http: String,

    /// How much log, and how much of finished spools, to keep for followers that are behind
    #[arg(long, value_name = "SIZE", default_value = "1GB")]
    pub retain: ByteSize,

    /// Take no more writes while less than this is free on the disk [default: 256MB, or 1/8 of a small disk]
    #[arg(long, value_name = "SIZE")]
    pub reserve: Option<ByteSize>,

    /// Listen beyond loopback, though connections are neither authenticated nor encrypted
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
    role: Role,
    insecure: bool,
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
        folder::claim(&args.data, role)?;
        let env = Env::system().with_reserve(&args.data, args.reserve.map(|size| size.as_u64()))?;
        let node = Node { env, role, insecure: args.insecure, running: running.clone(), asked_to_stop };

        let listener = node.bind("--http", &args.http, std::net::TcpListener::bind)?;
        let (room, peer) = (node.env.room.clone(), Some(args.peer_listen.clone()));
        http::serve(listener, move || {
            let cause = || room.check().map_or_else(|full| full.to_string(), |()| "starting or stopping".into());
            let idle = || NodeStatus { role, cause: Some(cause()), ..NodeStatus::default() };
            let status = running.read().as_ref().map_or_else(idle, status);
            let (budget_bytes, buffered_bytes) = (budget.as_u64(), status.memory.buffered_bytes);
            let memory = MemoryStatus { budget_bytes, buffered_bytes, ..process::memory() };
            NodeStatus { memory, peer: peer.clone(), ..status }
        })?;
        Ok(node)
    }

    pub fn listen(&self, flag: &str, address: &str) -> anyhow::Result<Box<dyn Listener>> {
        self.bind(flag, address, |address| self.env.network.listen(address))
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
            self.insecure || resolved.all(|address| address.ip().is_loopback()),
            "{flag} {address} can be reached from other machines, and Freshet has no authentication yet; \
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
        info!("the {} has started", self.role);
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

fn sql_options(data: &Path, query_memory: ByteSize) -> SqlOptions {
    SqlOptions {
        query_memory_bytes: query_memory.as_u64(),
        query_threads: std::thread::available_parallelism().map_or(1, usize::from),
        spill_dir: data.join("spill"),
        connections_max: SQL_CONNECTIONS_MAX,
    }
}

/// For clap: another node's `--peer-listen`. It is not resolved here, since that node may not exist yet.
pub fn peer_address(text: &str) -> Result<String, &'static str> {
    if text.contains("://") {
        return Err("following a PostgreSQL server is not supported yet; give a Freshet node's --peer-listen address");
    }
    match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(text.to_owned()),
        _ => Err("give a host and a port, as in 127.0.0.1:7500"),
    }
}
