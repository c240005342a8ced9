//! What some tests need besides Cargo and PostgreSQL.
//!
//! Where it is missing, such a test fails in `make test`. `make check` names it as left out instead.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

const JDBC_DRIVER: &str = "/usr/share/java/postgresql.jar";

/// Ends the calling test, since the machine lacks `what`.
pub fn lacks(what: &str) -> ! {
    if let Some(mark) = env::var_os("MACHINE_LACKS") {
        std::fs::write(mark, what).unwrap();
    }
    panic!("this test needs {what}: run scripts/install-dependencies test");
}

/// A program that does not come with PostgreSQL, by its name on `PATH` or its whole path.
pub fn tool(program: &str) -> Command {
    if !env::split_paths(&env::var_os("PATH").unwrap_or_default()).any(|place| place.join(program).exists()) {
        lacks(program);
    }
    Command::new(program)
}

/// Java, with PostgreSQL's driver on its class path.
pub fn java() -> Command {
    if !Path::new(JDBC_DRIVER).exists() {
        lacks("PostgreSQL's JDBC driver");
    }
    let mut java = tool("java");
    java.args(["-cp", JDBC_DRIVER]);
    java
}

/// What `scripts/install-dependencies` has fetched, for all users or for this one, by its path after `freshet-test-`.
pub fn fetched(path: &str) -> Option<PathBuf> {
    let home_cache = || env::home_dir().map(|home| home.join(".cache"));
    let cache = env::var_os("XDG_CACHE_HOME").filter(|cache| !cache.is_empty()).map(PathBuf::from).or_else(home_cache);
    let places = [PathBuf::from("/opt")].into_iter().chain(cache);
    places.map(|place| place.join(format!("freshet-test-{path}"))).find(|path| path.exists())
}

/// A `PATH` that begins with the client programs of PostgreSQL 18.
pub fn path_with_recent_clients() -> String {
    let packaged = || Some(PathBuf::from("/usr/lib/postgresql/18/bin")).filter(|place| place.exists());
    let clients = fetched("postgres-clients/bin").or_else(packaged).unwrap_or_else(|| lacks("pg_dump 18"));
    format!("{}:{}", clients.display(), env::var("PATH").unwrap())
}
