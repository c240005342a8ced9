//! Real drivers find the leader with the one URL of docs/primary.md, whatever state the hosts before it are in.

use std::process::Command;
use std::time::Duration;

use freshet_net::status::Role;

use super::orders::shown_by;
use super::{Cluster, run};
use crate::clients::python;
use crate::harness::needs::java;
use crate::harness::{FINDING_THE_LEADER, Node, connect, wait_for, write_url};

const JAVA_CLIENT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/e2e/voters/Execute.java");
const PYTHON_CLIENT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/e2e/voters/execute.py");

#[test]
fn the_url_is_that_of_the_guide() {
    let guide = include_str!("../../../../../docs/primary.md");
    assert!(guide.contains(FINDING_THE_LEADER));
}

/// A client may try again only if the election that a busy machine can cause has got in its way.
async fn succeeds(cluster: &Cluster, leader: usize, mut client: Command) -> bool {
    let term = async || cluster.group.voters[leader].status().await.group.map(|group| (group.term, group.state));
    let (was_leader, before) = (cluster.group.voters[leader].is_leader().await, term().await);
    let output = tokio::task::spawn_blocking(move || client.output().expect("the client starts")).await.unwrap();
    assert!(output.status.success() || !was_leader || term().await != before, "{output:?}");
    output.status.success()
}

#[tokio::test]
async fn psql_psycopg_jdbc_and_tokio_postgres_pass_over_every_host_but_the_leader() {
    let cluster = Cluster::start(3).await;
    let dead = Node::new(Role::Primary, &[]);
    let mut starting = Node::new(Role::Primary, &["--voters", "127.0.0.1:1,127.0.0.1:2"]);
    starting.start();
    starting.status().await;
    let paused = Node::primary(&[]).await;
    paused.pause();

    let insert = |id: usize| format!("INSERT INTO orders VALUES ({id}) ON CONFLICT DO NOTHING");
    let hosts = async || {
        let [leader, follower, _] = cluster.group.roles().await;
        let voters = &cluster.group.voters;
        (leader, [&dead, &starting, &paused, &cluster.replica, &voters[follower], &voters[leader]])
    };
    let clients: [fn(&[&Node], &str) -> Command; 3] = [psql, psycopg, jdbc];
    for (id, client) in (1..).zip(clients) {
        wait_for("the client to write", async || {
            let (leader, hosts) = hosts().await;
            succeeds(&cluster, leader, client(&hosts, &insert(id))).await.then_some(())
        })
        .await;
    }

    wait_for("tokio-postgres to pass over the hosts that answer", async || {
        let answering = hosts().await.1.into_iter().filter(|host| host.sql_address != paused.sql_address);
        connect(&write_url(answering)).await.ok()?.simple_query(&insert(4)).await.ok()
    })
    .await;
    // Its connect_timeout covers only TCP, so a paused host needs a timeout around it all, and a new order of hosts.
    wait_for("tokio-postgres to write", async || {
        let url = write_url(hosts().await.1) + "&load_balance_hosts=random";
        let client = tokio::time::timeout(Duration::from_secs(2), connect(&url)).await.ok()?.ok()?;
        client.simple_query(&insert(5)).await.ok()
    })
    .await;
    wait_for("all five rows", async || shown_by(&cluster.replica).await.filter(|ids| ids.len() == 5)).await;
}

#[tokio::test]
async fn a_local_clusters_write_url_outlives_its_leader() {
    let site = crate::cluster::Site::new();
    assert!(run(site.up("--detach --voters 3 --decoders 1 --replicas 1")).await.contains("This finds the leader"));
    let manifest: serde_json::Value = serde_json::from_slice(&std::fs::read(site.manifest_path()).unwrap()).unwrap();
    let url = manifest["write_url"].as_str().unwrap();
    assert!(url.ends_with(FINDING_THE_LEADER));
    super::execute(url, super::TABLE).await;

    let nodes = site.nodes();
    let peer = nodes[0]["peer"].as_str().unwrap();
    run(site.freshet(&format!("voters lead {peer}"))).await;
    let pid = rustix::process::Pid::from_raw(nodes[0]["pid"].as_i64().unwrap() as i32).unwrap();
    rustix::process::kill_process(pid, rustix::process::Signal::KILL).unwrap();
    super::orders::Taken::one(url).await;
    wait_for("the list to miss it", async || run(site.freshet("voters list")).await.find("out of contact")).await;

    run(site.up("--detach --voters 3 --decoders 1 --replicas 1")).await;
    run(site.freshet("verify")).await;
    let night = "--rate 200 --connections 2 --customers 1000 --job-rows 5000 --savepoints 10 --job-seconds 0.5 \
                 --before 0.2 --after 0.2";
    run(site.freshet(&format!("bench --primary {url} --replica {} {night}", nodes[4]["sql"].as_str().unwrap()))).await;
}

fn psql(hosts: &[&Node], statement: &str) -> Command {
    let mut psql = Command::new("psql");
    psql.args(["--no-psqlrc", "--command", statement, &write_url(hosts.iter().copied())]);
    psql
}

fn psycopg(hosts: &[&Node], statement: &str) -> Command {
    let mut python = python();
    python.args([PYTHON_CLIENT, &write_url(hosts.iter().copied()), statement]);
    python
}

fn jdbc(hosts: &[&Node], statement: &str) -> Command {
    let url = format!("jdbc:{}", write_url(hosts.iter().copied()));
    let mut java = java();
    java.args([JAVA_CLIENT, &url, statement]);
    java
}
