//! What every role's process has around it: a locked directory, its ports, HTTP, and a clean stop.
//!
//! The order matters. Whatever can be refused is refused before a role touches its data, and HTTP is
//! up before recovery starts, so that a slow start can be watched.

mod args;
pub mod code_pages;
pub mod directory;
mod fatal_signals;
mod limits;
pub mod process;
mod sql;

use std::io;
use std::net::ToSocketAddrs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
pub use args::{NodeArgs, at_least, peer_address};
use bytesize::ByteSize;
use freshet_env::{Callers, Env, Listener, Network, Task};
use freshet_monitor::{Identity, Monitor, http};
use freshet_net::credentials::Credentials;
use freshet_net::status::{NodeStatus, Role};
pub use limits::LimitArgs;
use parking_lot::RwLock;
pub use sql::SqlPort;
use tokio::sync::oneshot;
use tracing::{info, warn};

use crate::signals::StopSignals;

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
        if role == Role::Decoder {
            process::forbid_core_dumps()?;
        }
        fatal_signals::log_faults()?;
        let (running, (ask_to_stop, asked_to_stop)) = (Arc::new(RwLock::new(None)), oneshot::channel());
        tokio::spawn(obey(StopSignals::catch()?, running.clone(), ask_to_stop));
        let credentials = args.credentials.dir.as_deref().map(Credentials::read).transpose()?;
        directory::claim(&args.data, role)?;
        directory::stay_closed(&args.data, credentials.is_some(), args.insecure)?;
        let env = Env::system().with_reserve(&args.data, args.reserve.map(|size| size.as_u64()))?;
        directory::raise_version(&env, &args.data)?;
        let (plain, loopback_only) = (env.network.clone(), credentials.is_none() && !args.insecure);
        let env = Env { callers: if loopback_only { Callers::OwnUser } else { Callers::Anyone }, ..env };
        let env = credentials.iter().try_fold(env, |env, credentials| credentials.secure(env))?;
        let identity = Identity {
            name: args.name.clone(),
            region: args.region.clone(),
            peer_listen: args.peer_listen.clone(),
            http: args.http.clone(),
            data: args.data.clone(),
        };
        let monitor = Monitor::new(&env, identity, budget, {
            let (running, room) = (running.clone(), env.room.clone());
            let cause = move || room.check().map_or_else(|full| full.to_string(), |()| "starting or stopping".into());
            let idle = move || NodeStatus { role, cause: Some(cause()), ..NodeStatus::default() };
            let directory_id = directory_id(&args.data);
            let lockout = credentials.as_ref().map(Credentials::lockout);
            move || {
                let status = running.read().as_ref().map_or_else(&idle, status);
                let status = NodeStatus { directory_id: directory_id.clone(), ..status };
                match lockout.as_ref().and_then(|lockout| lockout()) {
                    Some(why) => {
                        NodeStatus { ready: false, cause: Some(why), advice: None, is_pacing: false, ..status }
                    }
                    None => status,
                }
            }
        });
        let _watching = monitor.start();
        let node = Node { env, credentials, plain, monitor, _watching, role, loopback_only, running, asked_to_stop };

        let listener = node.bind("--http", &args.http, std::net::TcpListener::bind)?;
        http::serve(listener, node.monitor.clone())?;
        if let Err(cause) = code_pages::release() {
            warn!("the code that ran at the start stays resident, and counts towards --memory: {cause}");
        }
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

/// Tells a directory from any other on this machine, also for a user who may not look into it.
pub fn directory_id(data: &Path) -> Option<String> {
    std::fs::metadata(data).ok().map(|it| format!("{}:{}", it.dev(), it.ino()))
}

/// Every role recovers from a crash. So a signal need not wait for a long recovery to end, nor a
/// second one for a slow stop.
async fn obey<R>(mut signals: StopSignals, running: Arc<RwLock<Option<R>>>, ask_to_stop: oneshot::Sender<()>) {
    signals.received().await;
    if running.read().is_none() {
        info!("the node ends before it has started, because a signal has asked it to stop");
        process::exit(0);
    }
    let _ = ask_to_stop.send(());
    signals.received().await;
    warn!("the node ends at once, because a second signal has asked it to stop");
    process::exit(1);
}
