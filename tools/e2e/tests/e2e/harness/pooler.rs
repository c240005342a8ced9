//! PgBouncer in front of a server, on a Unix socket.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use tempfile::TempDir;
use tokio::process::{Child, Command};

use super::needs::tool;

/// A pooler for the database `postgres`, which is stopped when dropped.
pub struct Pooler {
    home: TempDir,
    _process: Child,
}

impl Pooler {
    /// `settings` are lines of its section `[pgbouncer]`, and `users` those of its `auth_file`. It waits for nothing.
    pub fn start(server_address: &str, settings: &str, users: &str) -> Pooler {
        let (home, (host, port)) = (TempDir::new().unwrap(), server_address.split_once(':').unwrap());
        let dir = home.path().display();
        let settings = format!(
            "[databases]\npostgres = host={host} port={port}\n\
             [pgbouncer]\nunix_socket_dir = {dir}\nauth_file = {dir}/users\n{settings}\n"
        );
        fs::set_permissions(&home, Permissions::from_mode(0o777)).unwrap();
        fs::write(home.path().join("settings"), settings).unwrap();
        fs::write(home.path().join("users"), users).unwrap();
        // It will not run as root.
        let user = rustix::process::geteuid().is_root().then_some("--user=postgres");
        let mut command = Command::from(tool("/usr/sbin/pgbouncer"));
        command.arg("-q").args(user).arg(home.path().join("settings")).kill_on_drop(true);
        Pooler { _process: command.spawn().unwrap(), home }
    }

    /// A connection string for this user.
    pub fn url(&self, user: &str) -> String {
        format!("host={} port=6432 dbname=postgres user={user}", self.home.path().display())
    }
}
