//! A real PostgreSQL of a test's own, from `$PG_BIN` or the system's package.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;
use tokio_postgres::Client;

use super::{Ports, connect, output_of, sql, wait_for};

const SETTINGS: [&str; 7] = [
    "listen_addresses=127.0.0.1",
    "unix_socket_directories=",
    "timezone=UTC",
    "shared_buffers=16MB",
    "fsync=off",
    "autovacuum=off",
    "jit=off",
];

/// Its one user is `freshet`, as on a node. It sorts text bytewise, and is stopped when dropped.
pub struct Postgres {
    pub address: String,
    process: Child,
    _folder: TempDir,
    _ports: Ports,
}

impl Postgres {
    pub async fn start() -> Postgres {
        let (folder, ports) = (TempDir::with_prefix("freshet-postgres-").unwrap(), Ports::claim());
        let (data, log) = (folder.path().join("data"), folder.path().join("stderr"));
        let locale = ["--locale=C", "--encoding=UTF8"];
        let access = ["--username=freshet", "--auth=trust"];
        output_of(program("initdb", folder.path()).arg(&data).args(locale).args(access).arg("--no-sync"));

        let mut server = program("postgres", folder.path());
        server.arg("-D").arg(&data).args(["-p", &ports.port(0).to_string()]);
        server.args(SETTINGS.iter().flat_map(|setting| ["-c", setting])).stderr(File::create(&log).unwrap());
        let process = server.spawn().unwrap();
        let mut postgres = Postgres { address: ports.address(0), process, _folder: folder, _ports: ports };
        wait_for("PostgreSQL to start", async || {
            let ended = postgres.process.try_wait().unwrap().is_some();
            assert!(!ended, "PostgreSQL did not start:\n{}", fs::read_to_string(&log).unwrap());
            connect(&postgres.url()).await.ok()
        })
        .await;
        postgres
    }

    pub async fn connect(&self) -> Client {
        connect(&self.url()).await.unwrap()
    }

    pub async fn create_database(&self, name: &str) {
        sql(&self.connect().await, &format!("CREATE DATABASE \"{name}\"")).await;
    }

    fn url(&self) -> String {
        format!("postgres://freshet@{}/postgres", self.address)
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        let _ = kill_process(Pid::from_child(&self.process), Signal::QUIT);
        let _ = self.process.wait();
    }
}

/// PostgreSQL will not run as root, so root hands `folder` and the program to the user `postgres`.
fn program(name: &str, folder: &Path) -> Command {
    let mut command = Command::new(programs().join(name));
    command.current_dir(folder);
    if geteuid().is_root() {
        let id = |flag| output_of(Command::new("id").args([flag, "postgres"])).trim().parse().unwrap();
        let (user, group) = (id("-u"), id("-g"));
        std::os::unix::fs::chown(folder, Some(user), Some(group)).unwrap();
        command.uid(user).gid(group);
    }
    command
}

fn programs() -> PathBuf {
    let packaged = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let mut places: Vec<PathBuf> = packaged.map(|version| version.path().join("bin")).collect();
    places.sort_by(|a, b| b.cmp(a));
    places.extend(std::env::var_os("PATH").iter().flat_map(std::env::split_paths));
    if let Some(chosen) = std::env::var_os("PG_BIN") {
        places = vec![chosen.into()];
    }
    places.into_iter().find(|place| place.join("initdb").exists()).expect(
        "this test needs the PostgreSQL server: install it (apt-get install postgresql), \
         or set PG_BIN to the folder that holds initdb",
    )
}
