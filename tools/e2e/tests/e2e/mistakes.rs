//! An operator's slip gives away no secret, and stops nothing else.

use std::fs;
use std::process::Command;

use bytes::BytesMut;
use freshet_net::status::Role;
use postgres_protocol::message::frontend;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::cluster::Site;
use crate::harness::{Node, connect, error_of, freshet, output_of, sql, wait_for};

#[tokio::test]
async fn a_mistake_in_a_config_file_does_not_print_the_password() {
    let url = "postgres://app:swordfish@127.0.0.1/orders";
    let files = [
        format!("source = \"{url}\n"),
        format!("source = {url}\n"),
        format!("source = \"{url}\"\nsource = \"{url}\"\n"),
        "source = \"host=127.0.0.1 user=app password='swordfish\"\n".to_owned(),
        "source = \"host=127.0.0.1 user=app pasword=swordfish\"\n".to_owned(),
        "source = \"host=127.0.0.1 user=app password=a swordfish\"\n".to_owned(),
    ];
    let complaints = files.map(|text| {
        let decoder = Node::new(Role::Decoder, &[]);
        let config = decoder.data.with_extension("toml");
        fs::write(&config, text).unwrap();
        error_of(decoder.command().arg("--config").arg(config))
    });
    assert!(!complaints.concat().contains("swordfish"), "{complaints:#?}");
}

#[tokio::test]
async fn a_mistake_in_a_flag_does_not_print_the_password() {
    let url = "postgres://app:swordfish@127.0.0.1/orders";
    let mistakes: [&[&str]; 5] = [
        &[url],
        &["--source", url, "--decoders", url],
        &["--source", "app:swordfish@127.0.0.1/orders"],
        &["--source", "app:swordfish@127.0.0.1:5432", "--memory", "1MB"],
        &["--source", "127.0.0.1:5432", "password=swordfish"],
    ];
    for flags in mistakes {
        let complaint = error_of(&mut Node::new(Role::Decoder, flags).command());
        assert!(complaint.contains("(not shown)") && !complaint.contains("swordfish"), "{complaint}");
    }
}

#[test]
fn a_database_url_in_place_of_a_nodes_address_is_not_printed() {
    let output = freshet().args(["status", "postgres://app:swordfish@127.0.0.1:1/orders"]).output().unwrap();
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(!output.status.success() && !printed.contains("swordfish"), "{printed}");
}

#[tokio::test]
async fn cluster_down_on_a_copy_leaves_the_original_running() {
    let (site, flags) = (Site::new(), "--replicas 1 --decoders 1 --detach");
    output_of(&mut site.up(flags));
    site.down();
    let original = site.manifest_path().parent().unwrap().to_owned();
    output_of(Command::new("cp").arg("-a").arg(&original).arg(original.with_file_name("copy")));
    output_of(&mut site.up(flags));
    connect(&site.url(0)).await.unwrap();

    site.freshet("cluster down --dir copy").output().unwrap();
    connect(&site.url(0)).await.expect("the original answers");
}

#[tokio::test]
async fn a_space_after_a_comma_hides_no_address() {
    let (primary, absent) = (Node::primary(&[]).await, Node::new(Role::Decoder, &[]));
    let after_absent = |node: &Node| format!("{}, {}", absent.peer_address, node.peer_address);
    let mut decoder = Node::new(Role::Decoder, &["--source", &after_absent(&primary)]);
    let mut replica = Node::new(Role::Replica, &["--upstream", &after_absent(&decoder)]);
    decoder.restart().await;
    replica.restart().await;
    assert!(replica.status().await.ready);
}

#[tokio::test]
async fn transaction_timeout_ends_a_client_that_reads_no_replies() {
    let primary = Node::primary(&[]).await;
    let other = primary.connect().await;
    sql(&other, "CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1, repeat('x', 1000))").await;
    let mut requests = BytesMut::new();
    frontend::startup_message([("user", "freshet")], &mut requests).unwrap();
    let start = ["INSERT INTO t VALUES (2)", "SET transaction_timeout = '3s'", "BEGIN"];
    for query in start.into_iter().chain(std::iter::repeat_n("SELECT * FROM t WHERE id = 1", 30_000)) {
        frontend::query(query, &mut requests).unwrap();
    }
    let mut stalled = TcpStream::connect(&primary.sql_address).await.unwrap();
    let _keeps_it_open = tokio::spawn(async move { (stalled.write_all(&requests).await, stalled) });
    wait_for("its first statement", async || sql(&other, "SELECT id FROM t WHERE id = 2").await.pop()).await;
    let is_alone = async || sql(&other, "SELECT count(*) FROM pg_stat_activity").await == ["1"];
    wait_for("its session to end", async || is_alone().await.then_some(())).await;
}
