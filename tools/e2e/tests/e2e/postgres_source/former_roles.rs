//! A login whose role the source has dropped stays refused, whichever disks are lost.

use std::fs;

use freshet_net::status::{Duty, Role};

use super::promises::drop_slots;
use super::roles::log_in;
use super::{ORDERS, Trio, decoder_at, source_with};
use crate::harness::{Node, assert_mentions, sql, wait_for};
use crate::security::{Secrets, refusal};

const ANN: &str = "CREATE ROLE ann LOGIN;";

async fn drop_ann(trio: &Trio) {
    trio.run("DROP ROLE ann").await;
    trio.wait_for_refusal("ann", "does not exist").await;
}

/// Waits until the node has the name on its disk.
async fn wait_until_it_knows_ann(node: &Node) {
    let knows = || fs::read(node.data.join("roles")).is_ok_and(|file| file.windows(3).any(|bytes| bytes == b"ann"));
    wait_for("the role's name to be kept", async || knows().then_some(())).await;
}

async fn assert_refuses_ann(trio: &Trio) {
    trio.catch_up(&trio.replica).await;
    trio.wait_for_refusal("ann", "does not exist").await;
}

#[tokio::test]
async fn the_decoder_and_the_replica_lose_their_disks_in_turn() {
    let mut trio = Trio::start(&format!("{ORDERS} {ANN}")).await;
    drop_ann(&trio).await;
    trio.decoder.wipe();
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.decoder.restart().await;
    trio.assert_same("orders").await;
    trio.replica.wipe();
    trio.replica.restart().await;
    trio.catch_up(&trio.replica).await;
    assert_mentions(&log_in(&trio.replica.sql_address, "ann", "postgres").await.unwrap_err(), &["28000"]);
}

#[tokio::test]
async fn a_replica_at_the_end_of_a_chain_tells_all_others_when_it_returns() {
    let mut trio = Trio::start(&format!("{ORDERS} {ANN}")).await;
    let mut last = Node::replica(&[&trio.replica], &[]).await;
    wait_until_it_knows_ann(&last).await;
    drop_ann(&trio).await;
    last.kill();
    trio.replica.wipe();
    trio.decoder.wipe();
    drop_slots(&trio.postgres).await;
    trio.decoder.restart().await;
    trio.replica.restart().await;
    let let_in = trio.replica_as("ann").await;

    last.start();
    assert_refuses_ann(&trio).await;
    wait_for("the session to end", async || let_in.is_closed().then_some(())).await;
    wait_until_it_knows_ann(&trio.decoder).await;
}

#[tokio::test]
async fn a_standby_decoder_that_alone_survives_has_the_name() {
    let postgres = source_with(&format!("{ORDERS} {ANN}")).await;
    let [mut decoder, mut standby] = [(); 2].map(|()| decoder_at(&postgres.address, &[]));
    let both = format!("{},{}", decoder.peer_address, standby.peer_address);
    for node in [&mut decoder, &mut standby] {
        node.flags.extend(["--decoders".into(), both.clone()]);
        node.restart().await;
    }
    decoder.wait_until("has a standby", |status| status.duty == Some(Duty::Active)).await;
    // It follows only the active decoder, so it is not from this replica that the standby hears.
    let mut trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    drop_ann(&trio).await;
    wait_until_it_knows_ann(&standby).await;

    standby.kill();
    trio.decoder.wipe();
    trio.replica.kill();
    drop_slots(&trio.postgres).await;
    standby.restart().await;
    trio.replica = Node::replica(&[&standby], &[]).await;
    assert_refuses_ann(&trio).await;
}

#[tokio::test]
async fn the_credentials_refuse_it_when_every_data_directory_is_lost() {
    let (postgres, secrets) = (source_with(&format!("{ORDERS} {ANN}")).await, Secrets::new());
    let [ann, bob, eve] = ["ann", "bob", "eve"].map(|user| secrets.run(&format!("user set {user} --without-role")));
    fs::write(secrets.file("roles.txt"), " bob\r").unwrap();
    let mut decoder = decoder_at(&postgres.address, &["--credentials", secrets.dir()]);
    let mut replica = secrets.node(Role::Replica, &["--upstream", &decoder.peer_address]);
    decoder.restart().await;
    replica.restart().await;
    let is_noted = || fs::read_to_string(secrets.file("roles.txt")).unwrap().lines().any(|line| line == "ann");
    wait_for("the user to be noted", async || is_noted().then_some(())).await;

    replica.wipe();
    decoder.wipe();
    sql(&postgres.connect().await, "DROP ROLE ann").await;
    drop_slots(&postgres).await;
    decoder.restart().await;
    replica.restart().await;
    for (user, password) in [("ann", &ann), ("bob", &bob)] {
        assert_mentions(&refusal(secrets.log_in(&replica, user, password).await), &["28000", "does not exist"]);
    }
    let unbound = secrets.log_in(&replica, "eve", &eve).await.unwrap();
    assert_eq!(sql(&unbound, "SELECT count(*) FROM orders").await, ["0"]);

    sql(&postgres.connect().await, ANN).await;
    wait_for("the new role", async || secrets.log_in(&replica, "ann", &ann).await.ok()).await;
}
