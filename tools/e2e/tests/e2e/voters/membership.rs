//! `freshet voters`, and a rolling restart, while orders are taken.

use freshet_net::status::GroupStatus;

use super::orders::Orders;
use super::{Cluster, run};
use crate::harness::{Budgets, Group, assert_mentions, error_of, freshet, wait_for};

async fn members(group: &Group) -> Vec<String> {
    let mut list = freshet();
    list.args(["voters", "list", "--json", "--voters", &group.addresses()]);
    let listed: GroupStatus = serde_json::from_str(&run(list).await).unwrap();
    assert!(listed.voters.iter().all(|voter| !voter.is_learner), "{listed:?}");
    let mut addresses: Vec<_> = listed.voters.into_iter().map(|voter| voter.address).collect();
    addresses.sort();
    addresses
}

fn addresses(group: &Group, voters: &[usize]) -> Vec<String> {
    let mut addresses: Vec<_> = voters.iter().map(|&voter| group.address(voter).to_owned()).collect();
    addresses.sort();
    addresses
}

/// Starts that many nodes on empty directories, and tells the decoder of them.
async fn start_newcomers(cluster: &mut Cluster, count: usize) {
    let first = cluster.group.voters.len();
    for _ in 0..count {
        cluster.group.push(Budgets::TINY.primary).await;
    }
    let everyone = cluster.group.addresses();
    for newcomer in &mut cluster.group.voters[first..] {
        newcomer.flags.extend(["--voters".into(), everyone.clone()]);
        newcomer.start();
    }
    cluster.decoder.flags = vec!["--source".into(), everyone];
    cluster.decoder.restart().await;
}

#[tokio::test]
async fn a_lone_voter_grows_into_three_and_then_leaves() {
    let mut cluster = Cluster::start(1).await;
    // It was made as most are, knowing no address of its own.
    let founder = &mut cluster.group.voters[0];
    founder.flags.truncate(founder.flags.len() - 2);
    founder.restart().await;
    start_newcomers(&mut cluster, 2).await;
    let mut unlisted = cluster.group.change("add", 1);
    let refusal = tokio::task::spawn_blocking(move || error_of(&mut unlisted)).await.unwrap();
    assert_mentions(&refusal, &["restart that one with a --voters"]);
    let everyone = [vec![cluster.group.voters[0].peer_address.clone()], addresses(&cluster.group, &[1, 2])].concat();
    cluster.group.voters[0].flags.extend(["--voters".into(), everyone.join(",")]);
    cluster.group.voters[0].restart().await;
    let (group, orders) = (&cluster.group, Orders::start(&cluster.group.write_url()).await);

    run(group.change("add", 1)).await;
    orders.go_on().await;
    assert_mentions(&run(group.change("add", 2)).await, &["of 3 voters"]);
    run(group.change("add", 2)).await;
    // The others know the founder by the address that it listens on, and not by its link.
    let founder = group.voters[0].peer_address.clone();
    let mut expected = [addresses(group, &[1, 2]), vec![founder.clone()]].concat();
    expected.sort();
    assert_eq!(members(group).await, expected);

    let mut remove = freshet();
    remove.args(["voters", "remove", &founder, "--voters", &founder]);
    run(remove).await;
    cluster.group.voters[0].wipe();
    orders.go_on().await;
    assert_eq!(members(&cluster.group).await, addresses(&cluster.group, &[1, 2]));
    cluster.holds_all(orders, [1, 2]).await;
}

/// One that began alone may be listed by its IP address, though its operator knows it by a name.
#[tokio::test]
async fn removing_a_voter_by_a_name_that_the_group_does_not_use_is_no_success() {
    let mut group = Group::start(3, &[]).await;
    let [_, _, lost] = group.roles().await;
    group.voters[lost].kill();
    let name = group.address(lost).replace("127.0.0.1", "localhost");
    assert_ne!(name, group.address(lost));
    let mut remove = freshet();
    remove.args(["voters", "remove", &name, "--voters", &group.addresses()]);
    let refusal = tokio::task::spawn_blocking(move || error_of(&mut remove)).await.unwrap();
    assert_mentions(&refusal, &[group.address(lost)]);
    assert_eq!(members(&group).await.len(), 3);
}

/// The procedure of docs/primary.md, for a machine that is gone with its address.
#[tokio::test]
async fn a_lost_voter_is_replaced_at_another_address() {
    let mut cluster = Cluster::start(3).await;
    let [lost, second, third] = cluster.group.roles().await;
    cluster.group.voters[lost].wipe();
    start_newcomers(&mut cluster, 1).await;
    let orders = Orders::start(&cluster.group.write_url()).await;
    run(cluster.group.change("remove", lost)).await;
    run(cluster.group.change("add", 3)).await;
    assert_eq!(members(&cluster.group).await, addresses(&cluster.group, &[second, third, 3]));

    // Without the newcomer there would now be no quorum.
    cluster.group.voters[second].kill();
    orders.go_on().await;
    cluster.holds_all(orders, [third, 3]).await;
}

#[tokio::test]
async fn the_lead_goes_round_the_group_and_never_to_a_outsider() {
    let cluster = Cluster::start(3).await;
    let (group, orders) = (&cluster.group, Orders::start(&cluster.group.write_url()).await);
    for voter in [0, 1, 2, 2, 0] {
        wait_for("it to lead", async || {
            run(group.change("lead", voter)).await;
            group.voters[voter].is_leader().await.then_some(())
        })
        .await;
        orders.go_on().await;
    }
    let mut outsider = freshet();
    outsider.args(["voters", "lead", "127.0.0.1:1", "--voters", &group.addresses()]);
    let refusal = tokio::task::spawn_blocking(move || error_of(&mut outsider)).await.unwrap();
    assert_mentions(&refusal, &["cannot hand over to 127.0.0.1:1"]);
    cluster.holds_all(orders, 0..3).await;
}

/// A node stays down until more orders have been acknowledged, so a restart that stopped writes would hang.
#[tokio::test]
async fn every_node_is_restarted_in_turn_while_writes_go_on() {
    let mut cluster = Cluster::start(3).await;
    let orders = Orders::start(&cluster.group.write_url()).await;
    for _ in 0..2 {
        for node in cluster.group.voters.iter_mut().chain([&mut cluster.decoder, &mut cluster.replica]) {
            assert!(node.terminate().await.success());
            orders.go_on().await;
            node.start();
            wait_for("/health", async || node.get("/health").await.filter(|(code, _)| *code == 200)).await;
            assert_eq!(node.status().await.totals.base_backups, 0, "it went on from its own files");
        }
    }
    cluster.holds_all(orders, 0..3).await;
}
