//! `freshet demo` and `make demo` end with a verdict, and leave nothing behind however they end.

use std::fs::{self, Permissions};
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{assert_mentions, freshet, output_of};

#[test]
fn a_short_night_passes() {
    let temporary = TempDir::new().unwrap();
    let output = output_of(freshet().args(["demo", "--seconds", "3"]).env("TMPDIR", temporary.path()));
    assert_mentions(&output, &["orders/s", "Lag on the slowest replica", "PASSED"]);
    assert_eq!(fs::read_dir(&temporary).unwrap().count(), 0);
}

/// What `make demo` runs, at a small size.
fn make_demo(temporary: &TempDir) -> Command {
    // For root, the servers run as another user.
    fs::set_permissions(temporary, Permissions::from_mode(0o755)).unwrap();
    let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/demo.sh"));
    script.arg("1").env("FRESHET", env!("CARGO_BIN_EXE_freshet")).env("TMPDIR", temporary.path());
    script
}

#[test]
fn make_demo_ends_by_comparing_freshet_with_a_standby() {
    let temporary = TempDir::new().unwrap();
    let output = output_of(&mut make_demo(&temporary));
    assert_eq!(output.matches("Every answer was right.").count(), 2, "{output}");
    let (_, table) = output.split_once("Physical standby").expect(&output);
    for name in ["Lag, worst, ms", "Short queries, median, ms", "Cores used by the replica"] {
        let row = table.lines().find_map(|line| line.strip_prefix(name)).expect(table);
        assert_eq!(row.split_whitespace().filter(|cell| cell.parse::<f64>().is_ok()).count(), 2, "{table}");
    }
    assert_eq!(fs::read_dir(&temporary).unwrap().count(), 0);
}

#[test]
fn with_no_postgres_make_demo_says_so_and_uses_the_built_in_primary() {
    let temporary = TempDir::new().unwrap();
    let output = output_of(make_demo(&temporary).env("PG_BIN", temporary.path()));
    assert_mentions(&output, &["No PostgreSQL server", "PASSED"]);
}

#[test]
fn ctrl_c_stops_and_removes_the_cluster() {
    let temporary = TempDir::new().unwrap();
    let mut demo = freshet().arg("demo").env("TMPDIR", temporary.path()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("loading the tables")));
    let cluster = fs::read_dir(&temporary).unwrap().next().unwrap().unwrap().path();
    let manifest: Value = serde_json::from_slice(&fs::read(cluster.join("cluster.json")).unwrap()).unwrap();

    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    assert_eq!(demo.wait().unwrap().code(), Some(1));
    assert_eq!(fs::read_dir(&temporary).unwrap().count(), 0);
    for node in manifest["nodes"].as_array().unwrap() {
        assert!(TcpStream::connect(node["http"].as_str().unwrap()).is_err(), "{} still runs", node["name"]);
    }
}
