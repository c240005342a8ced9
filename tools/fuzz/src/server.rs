//! A primary with a SQL front, on a disk and sockets that are only memory.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use freshet_env::sim::World;
use freshet_env::{Connection, Env, Listener, Task};
use freshet_log::LogOptions;
use freshet_primary::{Primary, PrimaryOptions};
use freshet_server::{Limits, SqlOptions, serve};
use freshet_store::EngineKind;
use tempfile::TempDir;
use tokio::io::{AsyncWriteExt, copy, duplex, sink, split};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;
use tokio::time::timeout;

/// A statement may rightly take for ever. After this long its client hangs up, which must end it.
const PATIENCE: Duration = Duration::from_millis(100);
const WAL_BYTES_MAX: u64 = 1 << 20;
const SOCKET_BYTES: usize = 64 << 10;

pub struct Server {
    front: Option<Task>,
    primary: Primary,
    connections: mpsc::Sender<Connection>,
    runtime: Runtime,
    commits_when_new: u64,
    _spill: TempDir,
}

/// What a client does once it has sent all its bytes.
#[derive(Clone, Copy)]
pub enum Then {
    HangUp,
    Wait,
}

impl Server {
    /// `setup` is a whole conversation, which commits what later ones will find.
    pub fn start(setup: &[u8]) -> Server {
        let env = Env { disk: World::run(0, async |world| world.machine("primary").env().disk), ..Env::system() };
        let runtime = Builder::new_current_thread().enable_time().build().unwrap();
        let options = PrimaryOptions {
            init: true,
            engine: EngineKind::Simulated,
            memory_bytes: 128 << 20,
            log: LogOptions { segment_bytes: 64 << 10 },
            ..PrimaryOptions::new("/data")
        };
        let primary = runtime.block_on(Primary::start(&env, options)).unwrap();
        let (spill, (connections, accepted)) = (TempDir::new().unwrap(), mpsc::channel(1));
        let (spill_dir, limits) = (spill.path().join("spill"), Limits::default());
        let options = SqlOptions {
            query_memory_bytes: 64 << 20,
            query_threads: 1,
            spill_dir,
            role_names: Arc::default(),
            is_salvage: false,
            indexes: None,
            cluster: Arc::new(Vec::new),
            statistics: Arc::default(),
            limits,
            logins: None,
        };
        let database: Arc<dyn freshet_types::database::Database> = Arc::new(primary.clone());
        let front = Some(serve(&env, Box::new(Door(accepted)), Arc::new(database), options).unwrap());
        let mut server = Server { front, primary, connections, runtime, commits_when_new: 0, _spill: spill };
        server.exchange(setup, None);
        server.commits_when_new = server.primary.status().totals.commits;
        assert!(server.commits_when_new > 0, "the setup has failed");
        server
    }

    /// Returns once the session has ended.
    pub fn converse(&self, bytes: &[u8], then: Then) {
        self.exchange(bytes, Some(if let Then::Wait = then { PATIENCE } else { Duration::ZERO }));
    }

    fn exchange(&self, bytes: &[u8], patience: Option<Duration>) {
        self.runtime.block_on(async {
            let (ours, theirs) = duplex(bytes.len() + SOCKET_BYTES);
            let (mut replies, mut requests) = split(ours);
            requests.write_all(bytes).await.unwrap();
            assert!(self.connections.send(Box::new(theirs)).await.is_ok(), "the server has stopped listening");
            if patience != Some(Duration::ZERO) {
                let _ = timeout(patience.unwrap_or(Duration::MAX), copy(&mut replies, &mut sink())).await;
            }
            requests.shutdown().await.unwrap();
            copy(&mut replies, &mut sink()).await.unwrap();
        });
    }

    /// Whether an input has left its mark, so that the next would not find what the first did.
    pub fn is_worn(&self) -> bool {
        self.primary.status().totals.commits > self.commits_when_new || self.primary.wal().bytes() > WAL_BYTES_MAX
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.runtime.block_on(async {
            self.front.take().expect("present until dropped").stop().await;
            self.primary.stop().await;
        });
    }
}

struct Door(mpsc::Receiver<Connection>);

#[async_trait]
impl Listener for Door {
    async fn accept(&mut self) -> io::Result<(Connection, String)> {
        self.0.recv().await.map(|connection| (connection, self.address())).ok_or(io::ErrorKind::BrokenPipe.into())
    }

    fn address(&self) -> String {
        "127.0.0.1:0".into()
    }
}
