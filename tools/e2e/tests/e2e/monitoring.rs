//! What an operator sees: the dashboard, `freshet status`, metrics, views and logs.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use serde_json::Value;
use tempfile::TempDir;

use crate::harness::needs::tool;
use crate::harness::{Node, assert_mentions, freshet, output_of, sql, wait_for};

const RULES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../etc/prometheus");
const SECRET: &str = "a customer's secret";
const MARKUP: &str = "<img src=x>";

/// `p`, its decoder `d`, and two replicas that know nothing of each other. A large transaction is open.
struct Tree {
    primary: Node,
    decoder: Node,
    left: Node,
    right: Node,
    _job: tokio_postgres::Client,
}

impl Tree {
    async fn start(right_name: &str) -> Tree {
        let primary = Node::primary(&["--name", "p", "--memory", "700MB"]).await;
        let decoder = Node::decoder(&primary, &["--name", "d"]).await;
        let left = Node::replica(&[&decoder], &["--name", "left", "--log-format", "json"]).await;
        let right = Node::replica(&[&decoder], &["--name", right_name]).await;
        let job = primary.connect().await;
        let rows = format!("SELECT g, $${SECRET}$$ FROM generate_series(1, 50000) g");
        sql(&job, &format!("CREATE TABLE t (id int PRIMARY KEY, v text); COMMIT; BEGIN; INSERT INTO t {rows}")).await;
        let tree = Tree { primary, decoder, left, right, _job: job };
        let has_job = |node: &Value| node["open_count"] == 1;
        tree.census_until("every node has the job", |nodes| nodes.iter().filter(|it| has_job(it)).count() == 4).await;
        tree
    }

    /// As the left replica serves it.
    async fn census_until(&self, what: &str, holds: impl Fn(&[Value]) -> bool) -> Vec<Value> {
        wait_for(what, async || {
            let (_, page) = self.left.get("/cluster").await?;
            assert!(!page.contains("secret"), "{page}");
            serde_json::from_str::<Value>(&page).unwrap()["nodes"].as_array().cloned().filter(|nodes| holds(nodes))
        })
        .await
    }
}

#[tokio::test]
async fn one_node_shows_the_whole_cluster_and_who_has_gone_silent() {
    let mut tree = Tree::start("right").await;
    let is_linked = |nodes: &[Value]| nodes.iter().filter(|node| node["follows"].is_string()).count() == 3;
    let nodes = tree.census_until("every follower names its upstream", is_linked).await;
    let links: Vec<_> = nodes.iter().map(|node| (node["name"].as_str().unwrap(), node["follows"].as_str())).collect();
    assert_eq!(links, [("left", Some("d")), ("d", Some("p")), ("p", None), ("right", Some("d"))]);

    let mut watch = freshet();
    watch.args(["status", "--watch", "--json", &tree.left.http_address]).stdout(Stdio::piped());
    let mut watch = watch.spawn().unwrap();
    for line in BufReader::new(watch.stdout.take().unwrap()).lines().take(2) {
        assert!(serde_json::from_str::<Value>(&line.unwrap()).unwrap()["nodes"].is_array());
    }
    watch.wait().expect("it ends with its reader");

    tree.right.kill();
    tree.census_until("the right replica is missed", |nodes| nodes[3]["is_silent"] == true).await;
    let status = output_of(freshet().args(["status", &tree.left.http_address]));
    assert_mentions(&status, &["\np ", "of 700.0 MB", "right: not heard from for"]);
}

#[tokio::test]
async fn views_tell_of_the_whole_cluster_on_primary_and_replica() {
    let tree = Tree::start("right").await;
    let query = "SELECT name, role, ready, lag_seconds >= 0, received_bytes > 0 \
                 FROM freshet_nodes JOIN freshet_transactions ON node = name ORDER BY name";
    for node in [&tree.primary, &tree.right] {
        let expected = ["d|decoder|t|t|t", "left|replica|t|t|t", "p|primary|t||t", "right|replica|t|t|t"];
        let client = node.connect().await;
        wait_for("the views to show the job", async || (sql(&client, query).await == expected).then_some(())).await;
    }
}

/// The node's dashboard as a browser has drawn it, once it has all these parts.
pub async fn page_in_browser(node: &Node, parts: &[&str]) -> String {
    let profile = TempDir::with_prefix("freshet-browser-").unwrap();
    let mut browser = tool("chromium");
    browser.args(["--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking"]);
    browser.args(["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--virtual-time-budget=500"]);
    browser.arg(format!("--user-data-dir={}", profile.path().display()));
    browser.args(["--dump-dom", &format!("http://{}/", node.http_address)]);
    let is_whole = |page: &String| parts.iter().all(|part| page.contains(part));
    let page = wait_for("the page to show every part", async || Some(output_of(&mut browser)).filter(is_whole)).await;
    assert!(!page.contains("undefined") && !page.contains("NaN"), "{page}");
    page
}

#[tokio::test]
async fn a_browser_draws_the_cluster_and_takes_no_name_for_markup() {
    let tree = Tree::start(MARKUP).await;
    let parts = [
        "as seen from left",
        "<canvas",
        " decoded<",
        " staged of ",
        "&lt;img src=x&gt;",
        "voter, leader",
        "loses commits",
    ];
    let page = page_in_browser(&tree.left, &parts).await;
    assert!(!page.contains(MARKUP), "{page}");
}

#[tokio::test]
async fn every_role_has_sound_metrics_and_logs() {
    let (tree, directory) = (Tree::start("right").await, TempDir::with_prefix("freshet-metrics-").unwrap());
    let (file, mut pages) = (directory.path().join("metrics"), String::new());
    for node in [&tree.primary, &tree.decoder, &tree.left] {
        assert_eq!(node.get("/health").await.unwrap().1, "ready\n");
        let page = node.get("/metrics").await.unwrap().1;
        fs::write(&file, &page).unwrap();
        output_of(tool("promtool").args(["check", "metrics"]).stdin(File::open(&file).unwrap()));
        pages += &page;
    }
    let budget = "freshet_memory_budget_bytes{role=\"primary\"} 700000000\n";
    assert_mentions(&pages, &[budget, "freshet_open_transactions{role=\"replica\"} 1\n", "freshet_commits_total{"]);

    let rules = fs::read_to_string(format!("{RULES}/alerts.yml")).unwrap();
    let words = rules.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    for metric in words.filter(|word| word.starts_with("freshet_") && !word.starts_with("freshet_source_")) {
        assert!(pages.contains(&format!("\n{metric}{{")), "a rule watches {metric}, which no node serves");
    }

    let lines: Vec<Value> = tree.left.log().lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(lines.iter().any(|line| line["message"] == "the replica has started" && line["name"] == "left"));
}

#[tokio::test]
async fn a_replica_says_where_a_slow_commit_spent_its_time() {
    let tree = Tree::start("right").await;
    let far = Node::replica(&[&tree.right], &[]).await;
    far.wait_until("has timed some commits", |status| status.commit_times.iter().any(|it| it.traced > 20)).await;
    let stood_still = format!("{} stood still for", tree.decoder.peer_address);
    wait_for("a pause of the decoder to be named two hops on", async || {
        tree.decoder.pause();
        tokio::time::sleep(Duration::from_secs(1)).await;
        tree.decoder.resume();
        far.catch_up_with(&tree.primary).await;
        let slowest = far.status().await.commit_times?.slowest;
        slowest.iter().any(|path| path.to_string().contains(&stood_still)).then_some(())
    })
    .await;
    wait_for("it to be logged", async || far.log().contains(&stood_still).then_some(())).await;
    let page = far.get("/metrics").await.unwrap().1;
    assert_mentions(&page, &["stage=\"commit\"", "stage=\"decode\"", "freshet_slow_commits_total"]);
}

#[tokio::test]
async fn the_pipelines_threads_have_the_names_by_which_pressure_is_measured() {
    let tree = Tree::start("right").await;
    let threads = fs::read_dir(format!("/proc/{}/task", tree.left.pid().as_raw_pid())).unwrap().flatten();
    let names: String = threads.filter_map(|thread| fs::read_to_string(thread.path().join("comm")).ok()).collect();
    assert_mentions(&names, &["commit lane", "bulk lane", "applier", "stager", "rocksdb"]);
}

#[test]
fn the_alert_rules_fire_when_they_should() {
    output_of(tool("promtool").args(["check", "rules", "alerts.yml"]).current_dir(RULES));
    output_of(tool("promtool").args(["test", "rules", "alerts.test.yml"]).current_dir(RULES));
}
