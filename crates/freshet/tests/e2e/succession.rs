//! Two copies of each commit, and what they are for: a primary that loses its disk, or its machine.

use std::process::Command;
use std::time::Duration;

use freshet_net::status::{NodeStatus, Role};
use tokio::task::JoinHandle;
use tokio_postgres::error::SqlState;

use crate::harness::{Node, assert_mentions, error_of, freshet, output_of, sql, wait_for};

const SMALL_FILES: [&str; 2] = ["--segment-size", "64kB"];
const JOB: &str = "BEGIN; INSERT INTO orders SELECT -g FROM generate_series(1, 20000) g";

/// The second replica follows only the first.
struct Cluster {
    primary: Node,
    decoders: [Node; 2],
    replicas: [Node; 2],
}

impl Cluster {
    async fn start() -> Cluster {
        let mut primary = Node::new(Role::Primary, &["--init", "--large-transaction", "3kB"]);
        let flags = [&["--source", &primary.peer_address], &SMALL_FILES[..]].concat();
        let mut decoders = [(); 2].map(|()| Node::new(Role::Decoder, &flags));
        primary.flags.extend(["--decoders".into(), addresses(&decoders)]);
        decoders.iter_mut().for_each(Node::start);
        primary.restart().await;
        let first = Node::replica(&[&decoders[0], &decoders[1]], &SMALL_FILES).await;
        let second = Node::replica(&[&first], &SMALL_FILES).await;
        sql(&primary.connect().await, "CREATE TABLE orders (id int PRIMARY KEY)").await;
        Cluster { primary, decoders, replicas: [first, second] }
    }

    fn promote(&self, heir: &Node) -> Command {
        let mut command = freshet();
        command.args(["promote", "--replica", &heir.peer_address, "--decoders", &addresses(&self.decoders)]);
        command
    }

    /// Inserts 1, 2, 3 and so on until that fails, and yields the last that was acknowledged.
    async fn take_orders(&self) -> JoinHandle<u32> {
        let client = self.primary.connect().await;
        let taking = tokio::spawn(async move {
            let mut taken = 0;
            while client.simple_query(&format!("INSERT INTO orders VALUES ({})", taken + 1)).await.is_ok() {
                taken += 1;
            }
            taken
        });
        wait_for("some orders", async || (orders(&self.primary).await > 100).then_some(())).await;
        taking
    }
}

fn addresses(nodes: &[Node]) -> String {
    nodes.iter().map(|node| node.peer_address.as_str()).collect::<Vec<_>>().join(",")
}

/// How many there are. They must have no gap, and none of a job's rows may show.
async fn orders(node: &Node) -> u32 {
    let answer = sql(&node.connect().await, "SELECT count(*), coalesce(max(id), 0) FROM orders").await.remove(0);
    let (count, last) = answer.split_once('|').unwrap();
    assert_eq!(count, last);
    count.parse().unwrap()
}

async fn take_one_more(primary: &Node, replicas: &[&Node]) {
    let next = orders(primary).await + 1;
    sql(&primary.connect().await, &format!("INSERT INTO orders VALUES ({next})")).await;
    for replica in replicas {
        replica.catch_up_with(primary).await;
        assert_eq!((replica.status().await.role, orders(replica).await), (Role::Replica, next));
    }
}

#[tokio::test]
async fn a_commit_waits_for_one_decoder_and_no_more() {
    let mut cluster = Cluster::start().await;
    cluster.decoders[0].pause();
    take_one_more(&cluster.primary, &[&cluster.replicas[1]]).await;

    cluster.decoders[1].kill();
    let client = cluster.primary.connect().await;
    let mut commit = std::pin::pin!(client.simple_query("INSERT INTO orders VALUES (2)"));
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut commit).await.is_err());
    assert_eq!(orders(&cluster.primary).await, 1);
    cluster.decoders[0].resume();
    commit.await.unwrap();
}

#[tokio::test]
async fn a_starting_primary_waits_for_every_decoder_that_is_not_lost() {
    let Cluster { primary, decoders, replicas } = &mut Cluster::start().await;
    decoders[0].kill();
    primary.kill();
    primary.start();
    let status = primary.wait_until("says why", |status| status.cause.iter().any(|it| it.contains("--lost"))).await;
    assert!(!status.ready);
    assert_mentions(&status.cause.unwrap(), &[&decoders[0].peer_address]);

    primary.flags.extend(["--lost".into(), decoders[0].peer_address.clone()]);
    primary.restart().await;
    take_one_more(primary, &[&replicas[1]]).await;
}

#[tokio::test]
async fn a_primary_with_an_empty_or_old_disk_catches_up_before_it_answers() {
    let mut cluster = Cluster::start().await;
    let (data, backup) = (cluster.primary.data.clone(), cluster.primary.data.with_extension("old"));
    cluster.primary.terminate().await;
    output_of(Command::new("cp").arg("-r").arg(&data).arg(&backup));
    cluster.primary.restart().await;

    let job = cluster.primary.connect().await;
    sql(&job, JOB).await;
    let taking = cluster.take_orders().await;
    cluster.primary.wipe();
    let taken = taking.await.unwrap();
    cluster.primary.restart().await;
    assert!(orders(&cluster.primary).await >= taken);
    take_one_more(&cluster.primary, &[&cluster.replicas[0], &cluster.replicas[1]]).await;

    let taken = orders(&cluster.primary).await;
    cluster.primary.wipe();
    std::fs::rename(&backup, &data).unwrap();
    cluster.primary.restart().await;
    assert_eq!(orders(&cluster.primary).await, taken);
    take_one_more(&cluster.primary, &[&cluster.replicas[0], &cluster.replicas[1]]).await;
}

#[tokio::test]
async fn a_promoted_replica_has_every_acknowledged_commit() {
    let mut cluster = Cluster::start().await;
    let job = cluster.primary.connect().await;
    sql(&job, JOB).await;
    cluster.replicas[1].wait_until("has some of the job", |status| !status.open_transactions.is_empty()).await;
    cluster.replicas[0].pause();
    let taking = cluster.take_orders().await;
    cluster.primary.wipe();
    let taken = taking.await.unwrap();
    cluster.replicas[0].resume();

    assert_mentions(&output_of(&mut cluster.promote(&cluster.replicas[0])), &["is the primary"]);
    let Cluster { primary: old, replicas: [heir, follower], .. } = &mut cluster;
    assert!(orders(heir).await >= taken);
    take_one_more(heir, &[follower]).await;
    assert_eq!(follower.status().await.totals.base_backups, 1);

    // Each is started as it first was, `--init` and all.
    old.restart().await;
    heir.restart().await;
    take_one_more(heir, &[follower, old]).await;
}

#[tokio::test]
async fn a_deposed_primary_acknowledges_nothing_and_rejoins_as_a_replica() {
    let cluster = Cluster::start().await;
    let (old, heir) = (&cluster.primary, &cluster.replicas[1]);
    let late = old.connect().await;
    sql(&late, "BEGIN; INSERT INTO orders VALUES (-1)").await;
    let taking = cluster.take_orders().await;
    old.pause();
    output_of(&mut cluster.promote(heir));
    let inherited = orders(heir).await;

    old.resume();
    assert!(late.simple_query("COMMIT").await.is_err());
    assert!(taking.await.unwrap() <= inherited);
    take_one_more(heir, &[old, &cluster.replicas[0]]).await;
    let refusal = old.connect().await.simple_query("INSERT INTO orders VALUES (0)").await.unwrap_err();
    assert_eq!(refusal.code(), Some(&SqlState::READ_ONLY_SQL_TRANSACTION));

    output_of(&mut cluster.promote(old));
    take_one_more(old, &[heir, &cluster.replicas[0]]).await;
}

#[tokio::test]
async fn a_promotion_needs_every_decoder_that_is_not_lost() {
    let mut cluster = Cluster::start().await;
    cluster.decoders[1].kill();
    let (heir, lost) = (&cluster.replicas[0], &cluster.decoders[1].peer_address);
    assert_mentions(&error_of(&mut cluster.promote(heir)), &[lost, "--lost"]);
    take_one_more(&cluster.primary, &[heir]).await;

    output_of(cluster.promote(heir).args(["--lost", lost]));
    take_one_more(heir, &[&cluster.primary, &cluster.replicas[1]]).await;
}

#[tokio::test]
async fn a_deposed_primary_does_not_return_through_a_sole_decoder_that_has_lost_its_disk() {
    let mut primary = Node::new(Role::Primary, &["--init"]);
    let mut decoder = Node::new(Role::Decoder, &["--source", &primary.peer_address]);
    primary.flags.extend(["--decoders".into(), decoder.peer_address.clone()]);
    decoder.start();
    primary.restart().await;
    let mut heir = Node::replica(&[&decoder], &SMALL_FILES).await;
    let bystander = Node::replica(&[&decoder], &SMALL_FILES).await;
    sql(&primary.connect().await, "CREATE TABLE orders (id int PRIMARY KEY)").await;
    primary.kill();
    let mut promote = freshet();
    promote.args(["promote", "--replica", &heir.peer_address, "--decoders", &decoder.peer_address]);
    assert_mentions(&output_of(&mut promote), &["is the primary"]);
    take_one_more(&heir, &[&bystander]).await;

    // Only the bystander can tell of the promotion now.
    heir.kill();
    decoder.wipe();
    decoder.start();
    primary.start();
    let names_it = |status: &NodeStatus| status.cause.iter().any(|cause| cause.contains(&bystander.peer_address));
    assert!(!primary.wait_until("hears of the bystander", names_it).await.ready);

    heir.restart().await;
    take_one_more(&heir, &[&bystander, &primary]).await;
    assert_eq!(orders(&primary).await, 2);
}
