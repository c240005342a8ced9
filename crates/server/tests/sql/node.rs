//! A primary with a SQL front, in a temporary directory.

use std::sync::{Arc, mpsc};

use freshet_env::{Env, Priority, Task, Tasks};
use freshet_primary::{Primary, PrimaryOptions};
use freshet_server::{Limits, SqlOptions, serve};
use freshet_types::Fault;
use freshet_types::database::Database;
use futures::future::BoxFuture;
use tempfile::TempDir;
use tokio_postgres::NoTls;

use crate::wire::Wire;

pub const CONNECTIONS_MAX: usize = 8;
pub const QUERY_MEMORY_BYTES: usize = 512 << 20;

pub struct Node {
    pub front: Front,
    pub primary: Primary,
    env: Env,
    _tasks: AllEnded,
    directory: TempDir,
}

pub struct Front {
    pub task: Task,
    pub address: String,
}

impl Node {
    /// With the table `t (k int PRIMARY KEY, v text)`, which holds the keys 1 to 3.
    pub async fn start() -> Node {
        let ((env, _tasks), directory) = (watched_env(), TempDir::new().unwrap());
        let options = PrimaryOptions { init: true, ..PrimaryOptions::new(directory.path().join("data")) };
        let primary = Primary::start(&env, options).await.unwrap();
        let node =
            Node { front: Front::start(&env, &directory, Arc::new(primary.clone())), primary, env, _tasks, directory };
        let setup = "CREATE TABLE t (k int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c')";
        node.wire().await.says(setup, "CREATE TABLE; INSERT 0 3; idle").await;
        node
    }

    /// One more front, on something that stands before the primary.
    pub fn front_for(&self, database: Arc<dyn Database>) -> Front {
        Front::start(&self.env, &self.directory, database)
    }

    pub async fn wire(&self) -> Wire {
        Wire::log_in(&self.front.address).await
    }

    pub async fn client(&self) -> tokio_postgres::Client {
        let url = format!("postgres://freshet@{}/freshet", self.front.address);
        let (client, connection) = tokio_postgres::connect(&url, NoTls).await.unwrap();
        tokio::spawn(connection);
        client
    }
}

impl Front {
    fn start(env: &Env, directory: &TempDir, database: Arc<dyn Database>) -> Front {
        let listener = env.network.listen("127.0.0.1:0").unwrap();
        let address = listener.address();
        let spill_dir = directory.path().join(address.replace(':', "-"));
        let limits = Limits { connections_max: CONNECTIONS_MAX, ..Limits::default() };
        let options = SqlOptions {
            query_memory_bytes: QUERY_MEMORY_BYTES as u64,
            query_threads: 2,
            role_names: Arc::default(),
            is_salvage: false,
            indexes: None,
            spill_dir,
            cluster: Arc::new(Vec::new),
            statistics: Arc::default(),
            limits,
            logins: None,
        };
        Front { task: serve(env, listener, Arc::new(database), options).unwrap(), address }
    }
}

/// Waits, when dropped, until no task and no copy of the `Env` is left. A store that is still
/// closing when the process exits would abort it.
struct AllEnded(mpsc::Receiver<()>);

impl Drop for AllEnded {
    fn drop(&mut self) {
        let _ = self.0.recv();
    }
}

struct WatchedTasks {
    tasks: Arc<dyn Tasks>,
    _alive: mpsc::Sender<()>,
}

impl Tasks for WatchedTasks {
    fn start(&self, name: &str, priority: Priority, work: BoxFuture<'static, ()>) {
        self.tasks.start(name, priority, work);
    }

    fn halt(&self, fault: Fault) {
        self.tasks.halt(fault);
    }
}

fn watched_env() -> (Env, AllEnded) {
    let (system, (_alive, ended)) = (Env::system(), mpsc::channel());
    (Env { tasks: Arc::new(WatchedTasks { tasks: system.tasks, _alive }), ..system }, AllEnded(ended))
}
