//! `freshet demo` ends with a verdict, and leaves nothing behind however it ends.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::process::Stdio;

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
