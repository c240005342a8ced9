//! The commands that run and look at a whole cluster.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{Node, Ports, assert_mentions, connect, error_of, freshet, output_of, sql, wait_for};

/// A directory and ports for `freshet cluster`. Whatever runs there is stopped when this is dropped.
pub struct Site {
    directory: TempDir,
    ports: Ports,
}

impl Site {
    pub fn new() -> Site {
        Site { directory: TempDir::with_prefix("freshet-cluster-").unwrap(), ports: Ports::claim() }
    }

    pub fn freshet(&self, words: &str) -> Command {
        let mut command = freshet();
        command
            .args(words.split_whitespace())
            .current_dir(&self.directory)
            .env("XDG_STATE_HOME", self.directory.path());
        command
    }

    pub fn up(&self, flags: &str) -> Command {
        self.freshet(&format!("cluster up --dir c --port {} {flags}", self.ports.port(0)))
    }

    pub fn down(&self) -> String {
        output_of(&mut self.freshet("cluster down --dir c"))
    }

    pub fn url(&self, index: u16) -> String {
        format!("postgres://freshet@{}/freshet", self.ports.address(index))
    }

    pub fn manifest_path(&self) -> std::path::PathBuf {
        self.directory.path().join("c/cluster.json")
    }

    pub fn nodes(&self) -> Vec<Value> {
        let manifest: Value = serde_json::from_slice(&fs::read(self.manifest_path()).unwrap()).unwrap();
        manifest["nodes"].as_array().unwrap().clone()
    }

    #[track_caller]
    fn assert_all_stopped(&self) {
        for node in self.nodes() {
            assert!(TcpStream::connect(node["http"].as_str().unwrap()).is_err(), "{} still runs", node["name"]);
        }
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        let _ = self.freshet("cluster down --dir c").output();
        if std::thread::panicking() {
            for entry in fs::read_dir(self.directory.path().join("c")).into_iter().flatten().flatten() {
                eprintln!(
                    "---- {} ----\n{}",
                    entry.path().display(),
                    fs::read_to_string(entry.path()).unwrap_or_default()
                );
            }
        }
    }
}

fn argv(node: &Value) -> Vec<&str> {
    node["argv"].as_array().unwrap().iter().map(|word| word.as_str().unwrap()).collect()
}

fn pid(node: &Value) -> Pid {
    Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap()
}

async fn wait_for_orders(url: &str, expected: &str) {
    wait_for("the orders to arrive", async || {
        let row = connect(url).await.ok()?.query_one("SELECT count(*) FROM orders", &[]).await.ok()?;
        (row.get::<_, i64>(0).to_string() == expected).then_some(())
    })
    .await;
}

#[tokio::test]
async fn up_replicates_and_down_keeps_the_data() {
    let site = Site::new();
    output_of(&mut site.up("--detach --retain 90MB --apply at-commit --decoder-memory 200MB"));

    let nodes = site.nodes();
    assert_eq!(nodes.iter().map(|node| &node["name"]).collect::<Vec<_>>(), ["primary", "d1", "d2", "r1", "r2", "r3"]);
    assert_eq!(
        (&nodes[0]["sql"], &nodes[1]["sql"], &nodes[5]["sql"]),
        (&site.url(0).into(), &Value::Null, &site.url(3).into())
    );
    let [d1, d2] = [1, 2].map(|index| nodes[index]["peer"].as_str().unwrap());
    assert_mentions(&argv(&nodes[3]).join(" "), &[&format!("--upstream {d1},{d2}"), "--apply at-commit"]);
    assert_mentions(&argv(&nodes[4]).join(" "), &[&format!("--upstream {d2},{d1}")]);

    let status: Value = serde_json::from_str(&output_of(&mut site.freshet("status --json"))).unwrap();
    for node in status["nodes"].as_array().unwrap() {
        assert_eq!((&node["ready"], &node["disk"]["retain_bytes"]), (&true.into(), &90_000_000.into()), "{node}");
    }
    assert_eq!(status["nodes"][2]["memory"]["budget_bytes"], 200_000_000);

    let orders = "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1), (2)";
    sql(&connect(&site.url(0)).await.unwrap(), orders).await;
    for replica in 1..=3 {
        wait_for_orders(&site.url(replica), "2").await;
    }
    assert_mentions(&error_of(&mut site.up("--detach --replicas 1")), &["other settings", "freshet cluster down"]);
    assert_eq!(site.down(), "Stopped 6 nodes.\n");
    site.assert_all_stopped();
    assert_mentions(&error_of(&mut site.freshet("status --dir c")), &["no node answers"]);

    output_of(&mut site.up("--detach --replicas 4"));
    assert_eq!(sql(&connect(&site.url(4)).await.unwrap(), "SELECT count(*) FROM orders").await, ["2"]);
}

#[tokio::test]
async fn down_signals_only_what_holds_a_directory() {
    let site = Site::new();
    output_of(&mut site.up("--detach --replicas 0 --decoders 1"));
    let decoder = &site.nodes()[1];
    kill_process(pid(decoder), Signal::KILL).unwrap();
    wait_for("status to miss the decoder", async || output_of(&mut site.freshet("status")).find("d1: no answer")).await;

    // The decoder is started again by hand, and its old id goes to an unrelated process.
    let mut restarted = freshet().args(&argv(decoder)[1..]).stderr(Stdio::null()).spawn().unwrap();
    let mut unrelated = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    let mut nodes = site.nodes();
    nodes[1]["pid"] = unrelated.id().into();
    fs::write(site.manifest_path(), serde_json::json!({ "nodes": nodes }).to_string()).unwrap();
    wait_for("the decoder", async || (!output_of(&mut site.freshet("status")).contains("no answer")).then_some(()))
        .await;

    assert_eq!(site.down(), "Stopped 2 nodes.\n");
    assert!(restarted.wait().unwrap().success());
    assert!(unrelated.wait().unwrap().success(), "it ends with its input, not by a signal");
}

#[test]
fn ctrl_c_stops_a_cluster_in_the_foreground() {
    let site = Site::new();
    let mut up = site.up("--replicas 1 --decoders 1").stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(up.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("Ctrl-C")));
    kill_process(Pid::from_child(&up), Signal::INT).unwrap();
    assert!(up.wait().unwrap().success());
    site.assert_all_stopped();
}

#[test]
fn a_node_that_cannot_start_takes_the_rest_down_and_says_why() {
    let site = Site::new();
    let _squatter = TcpListener::bind(site.ports.address(1)).unwrap();
    let error = error_of(&mut site.up("--detach --replicas 1"));
    assert_mentions(&error, &["r1 has ended", &format!("{} is in use", site.ports.address(1))]);
    site.assert_all_stopped();
}

#[tokio::test]
async fn status_and_inspect_show_an_open_transaction() {
    let primary = Node::primary(&["--large-transaction", "100B"]).await;
    let decoder = Node::decoder(&primary, &["--chunk-age", "10ms"]).await;
    let replica = Node::replica(&[&decoder], &[]).await;
    let billing = primary.connect().await;
    sql(&billing, "CREATE TABLE invoices (id bigint PRIMARY KEY, note text)").await;
    sql(&billing, "INSERT INTO invoices VALUES (0, 'small')").await;
    sql(&billing, "BEGIN; INSERT INTO invoices SELECT g, 'streamed' FROM generate_series(1, 50000) g").await;
    let has_changes =
        |status: &freshet_net::status::NodeStatus| status.open_transactions.iter().any(|open| open.received_bytes > 0);
    let xid = replica.wait_until("has the transaction's changes", has_changes).await.open_transactions[0].xid;

    let status = output_of(freshet().args(["status", &primary.http_address, &replica.http_address]));
    assert_mentions(&status, &["primary", "replica", &decoder.peer_address, &format!("transaction {xid} is open")]);

    let inspect = |node: &Node, path: &str| output_of(freshet().args(["inspect", "--rows"]).arg(node.data.join(path)));
    let (small, streamed) = ("(0, 'small')", "(1, 'streamed')");
    assert_mentions(&inspect(&primary, "wal"), &["as invoices (id, note)", small, &format!("Begin {xid}"), streamed]);
    let commits = inspect(&decoder, "stream/commits");
    assert!(commits.contains(small) && !commits.contains(streamed), "{commits}");
    assert_mentions(
        &inspect(&replica, &format!("stream/spools/{xid}.index")),
        &[&format!("Changes of {xid}"), streamed],
    );
    assert_mentions(&error_of(freshet().arg("inspect").arg(primary.data.join("role"))), &["holds no log or spool"]);
}

#[tokio::test]
async fn a_paused_or_wiped_replica_catches_up() {
    let primary = Node::primary(&[]).await;
    let decoder = Node::decoder(&primary, &[]).await;
    let mut replica = Node::replica(&[&decoder], &[]).await;

    replica.pause();
    sql(&primary.connect().await, "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)").await;
    replica.resume();
    replica.catch_up_with(&primary).await;
    assert_eq!(sql(&replica.connect().await, "SELECT id FROM orders").await, ["1"]);

    replica.wipe();
    replica.restart().await;
    assert_eq!(sql(&replica.connect().await, "SELECT id FROM orders").await, ["1"]);
}

#[test]
fn commands_for_a_stopped_cluster_do_not_reach_another_on_its_ports() {
    let site = Site::new();
    let up = |dir| site.freshet(&format!("cluster up --dir {dir} --port {} --replicas 1 --detach", site.ports.port(0)));
    output_of(&mut up("stopped"));
    output_of(&mut site.freshet("cluster down --dir stopped"));
    output_of(&mut up("c"));

    for (command, complaint) in [
        ("verify", "no primary answers"),
        ("status", "no node answers"),
        ("source recopy orders", "no active decoder answers"),
        ("voters list", "no voter of that cluster answers"),
    ] {
        assert_mentions(&error_of(&mut site.freshet(&format!("{command} --dir stopped"))), &[complaint]);
    }
    assert_mentions(&error_of(&mut up("stopped")), &["is in use"]);
    assert_mentions(&output_of(&mut site.freshet("verify")), &["agrees"]);
}

#[tokio::test]
async fn up_leaves_a_removed_voter_stopped() {
    let (site, flags) = (Site::new(), "--voters 3 --replicas 1 --detach");
    output_of(&mut site.up(flags));
    let removed = site.nodes().swap_remove(0);
    output_of(&mut site.freshet(&format!("voters remove {} --dir c", removed["peer"].as_str().unwrap())));
    site.down();

    let mut up = site.up(flags).stdout(Stdio::null()).spawn().unwrap();
    assert!(wait_for("the command to end", async || up.try_wait().unwrap()).await.success());
    assert!(TcpStream::connect(removed["http"].as_str().unwrap()).is_err());
    assert_mentions(&site.down(), &[&format!("Stopped {} nodes", site.nodes().len() - 1)]);
}
