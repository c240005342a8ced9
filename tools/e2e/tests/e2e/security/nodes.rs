//! Mutual TLS between nodes, and the commands that work through it.

use std::fs;
use std::process::Command;

use freshet_audit::{Options, Recorder, check};
use freshet_net::status::Role;
use serde_json::Value;

use super::{Secrets, Secured};
use crate::cluster::Site;
use crate::harness::{DEADLINE, Node, assert_mentions, connect, error_of, freshet, output_of, wait_for};

#[tokio::test]
async fn a_node_with_a_foreign_certificate_or_none_gets_nothing() {
    let (cluster, foreign) = (Secured::start(&[]).await, Secrets::new());
    // This one trusts the cluster, so the cluster itself has to refuse it.
    let forged = Secrets::new();
    fs::copy(cluster.secrets.file("ca.crt"), forged.file("ca.crt")).unwrap();

    let follow = ["--upstream", &cluster.decoder.peer_address];
    let list = format!("voters list --voters {}", cluster.primary.peer_address);
    let mut bare = freshet();
    bare.args(list.split(' '));
    let intruders = [
        (foreign.node(Role::Replica, &follow), foreign.command(&list), "a certificate was refused"),
        (forged.node(Role::Replica, &follow), forged.command(&list), "a certificate was refused"),
        (Node::new(Role::Replica, &follow), bare, "speaks only TLS"),
    ];
    for (mut node, mut listing, why) in intruders {
        node.start();
        let status = node.wait_until("is refused", |it| it.cause.as_ref().is_some_and(|it| it.contains(why))).await;
        assert_eq!((status.ready, status.totals.received_bytes, status.totals.base_backups), (false, 0, 0));
        assert_mentions(&error_of(&mut listing), &["cannot list the voters"]);
    }
    cluster.secrets.run(&list);
    cluster.replicates(1).await;
}

#[tokio::test]
async fn a_node_with_credentials_follows_no_one_without() {
    let (secrets, impostor) = (Secrets::new(), Node::primary(&[]).await);
    let mut decoder = secrets.node(Role::Decoder, &["--source", &impostor.peer_address]);
    decoder.start();
    decoder.wait_until("refuses", |it| it.cause.as_ref().is_some_and(|it| it.contains("does not speak TLS"))).await;
}

#[tokio::test]
async fn nodes_take_a_new_certificate_one_at_a_time_and_may_listen_beyond_loopback() {
    let mut cluster = Secured::start(&[]).await;
    cluster.secrets.run("certify --hosts db.example.com");
    let own_address = cluster.replica.sql_address.clone();
    cluster.replica.sql_address = own_address.replace("127.0.0.1", "0.0.0.0");
    cluster.replica.restart().await;
    cluster.replica.sql_address = own_address;
    cluster.replicates(1).await;

    let mut psql = Command::new("psql");
    psql.args(["--no-psqlrc", "--command=SELECT 1"]).env("PGPASSWORD", &cluster.secrets.password);
    let by_name = |node| cluster.secrets.url(node, "freshet") + "&host=db.example.com&hostaddr=127.0.0.1";
    output_of(psql.arg(by_name(&cluster.replica)));
}

#[tokio::test]
async fn every_command_works_on_a_secured_cluster_and_no_secret_shows() {
    let (site, secrets) = (Site::new(), Secrets::new());
    output_of(site.up("--detach --replicas 2 --credentials").arg(secrets.dir()).env("FRESHET_LOG", "debug"));
    let nodes = site.nodes();
    let field = |name: &str, field: &str| {
        let of = |node: &&Value| node["name"] == name;
        nodes.iter().find(of).unwrap()[field].as_str().unwrap().to_owned()
    };
    let urls = ["primary", "r1", "r2"].map(|name| field(name, "sql"));

    let night = "--rate 200 --connections 2 --customers 1000 --job-rows 20000 --savepoints 50 --job-seconds 1 \
                 --before 0.5 --after 0.5";
    let mut bench = site.freshet(&format!("bench --primary {} --replica {} {night}", urls[0], urls[1]));
    let mut shown = output_of(bench.env("PGPASSWORD", &secrets.password));

    let urls = urls.map(|url| url.replace("freshet@", &format!("freshet:{}@", secrets.password)));
    let (timeout, patience) = (DEADLINE, DEADLINE);
    let options = Options {
        urls: urls.to_vec(),
        seed: 1,
        small_writers: 2,
        job_writers: 1,
        job_rows: 2000,
        is_locking: false,
        timeout,
        patience,
    };
    let recorder = Recorder::start(options).await.unwrap();
    wait_for("enough to have happened", async || recorder.tally().is_enough().then_some(())).await;
    let verdict = check(&recorder.finish().await);
    assert!(verdict.passes(), "{verdict}");

    shown += &output_of(&mut site.freshet("verify"));
    shown += &output_of(&mut site.freshet("voters list"));
    shown += &output_of(&mut site.freshet("status --json"));
    shown += &fs::read_to_string(site.manifest_path()).unwrap();
    for name in ["primary", "d1", "r1"] {
        shown += &fs::read_to_string(field(name, "data") + ".log").unwrap();
    }
    let key = fs::read_to_string(secrets.file("node.key")).unwrap();
    for secret in [&secrets.password, key.lines().nth(1).unwrap(), "SCRAM-SHA-256$"] {
        assert!(!shown.contains(secret), "{secret} has been shown");
    }
}

#[tokio::test]
async fn a_node_that_has_had_credentials_is_opened_only_on_purpose() {
    let secrets = Secrets::new();
    let mut primary = secrets.primary(&[]).await;
    primary.kill();
    primary.flags.drain(primary.flags.len() - 2..);
    primary.start();
    let is_open = wait_for("the node to end or to answer", async || match primary.log().contains("--insecure") {
        true => Some(false),
        false => connect(&primary.url()).await.ok().map(|_| true),
    });
    assert!(!is_open.await);
    assert!(!primary.exit().await.success());

    primary.flags.push("--insecure".into());
    primary.restart().await;
    primary.flags.pop();
    primary.restart().await;
}

#[test]
fn a_local_cluster_that_has_had_credentials_is_opened_only_on_purpose() {
    let (secrets, site) = (Secrets::new(), Site::new());
    let up = |flags: &str| site.up(&format!("--detach --replicas 1 {flags}"));
    output_of(&mut up(&format!("--credentials {}", secrets.dir())));
    site.down();
    assert_mentions(&error_of(&mut up("")), &["--credentials", secrets.dir(), "--insecure"]);
    output_of(&mut up("--insecure"));
}

#[tokio::test]
async fn a_restored_directory_is_as_closed_as_its_original() {
    let secrets = Secrets::new();
    let (mut original, mut restored) = (secrets.primary(&[]).await, Node::new(Role::Primary, &[]));
    original.kill();
    output_of(freshet().arg("restore").arg("--from").arg(&original.data).arg("--data").arg(&restored.data));
    restored.start();
    let is_open = wait_for("the node to end or to answer", async || match restored.log().contains("--insecure") {
        true => Some(false),
        false => connect(&restored.url()).await.ok().map(|_| true),
    });
    assert!(!is_open.await);

    restored.flags.extend(["--credentials", secrets.dir()].map(String::from));
    restored.restart().await;
}
