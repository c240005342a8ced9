//! An operator's slip gives away no secret, and stops nothing else.

use std::fs;
use std::process::Command;

use freshet_net::status::Role;

use crate::cluster::Site;
use crate::harness::{Node, connect, error_of, freshet, output_of};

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
