//! A follower that is damaged, new, or on a lost history catches up by itself, and does not say so before it has.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use std::{fs, io};

use freshet_net::status::{NodeStatus, Role};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_postgres::Client;

use crate::harness::{
    Budgets, Chain, Machine, Node, Setting, connect, freshet, output_of, rows_or_refusal, sql, wait_for,
};

#[tokio::test]
async fn followers_whose_role_file_is_damaged_start_and_catch_up() {
    let mut chain = Chain::start(Budgets::default()).await;
    sql(&chain.primary.connect().await, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    chain.agree_on("SELECT * FROM t").await;
    for node in [&mut chain.decoder, &mut chain.replicas[0]] {
        assert!(node.terminate().await.success());
        let mut role = fs::read(node.data.join("role")).unwrap();
        role[0] ^= 2;
        fs::write(node.data.join("role"), role).unwrap();
    }
    sql(&chain.primary.connect().await, "INSERT INTO t VALUES (2)").await;
    chain.decoder.restart().await;
    chain.replicas[0].restart().await;
    assert_eq!(chain.agree_on("SELECT count(*) FROM t").await, ["2"]);
}

#[tokio::test]
async fn followers_that_lack_a_file_of_an_open_spool_fetch_it_again() {
    let mut chain = Chain::start(Budgets::default()).await;
    let job = chain.primary.connect().await;
    let insert = |from| format!("INSERT INTO t SELECT g, md5(g::text) FROM generate_series({from}, {from} + 19999) g");
    sql(&job, "CREATE TABLE t (id int PRIMARY KEY, note text)").await;
    sql(&job, &format!("BEGIN; {}", insert(0))).await;
    for node in [&mut chain.replicas[0], &mut chain.decoder] {
        node.wait_until("has a chunk", |status| status.open_transactions.iter().any(|it| it.received_bytes > 500_000))
            .await;
        assert!(node.terminate().await.success());
        let files = fs::read_dir(node.data.join("stream/spools")).unwrap().map(|entry| entry.unwrap().path());
        files.filter(|path| path.extension().unwrap() != "index").for_each(|path| fs::remove_file(path).unwrap());
        node.start();
    }
    sql(&job, &format!("{}; COMMIT", insert(20000))).await;
    for node in [&chain.decoder, &chain.replicas[0]] {
        node.catch_up_with(&chain.primary).await;
    }
    wait_for("the job", async || {
        let count = rows_or_refusal(&connect(&chain.replicas[0].url()).await.ok()?, "SELECT count(*) FROM t").await;
        (count.ok()? == ["40000"]).then_some(())
    })
    .await;
}

/// Only the restore's leap then keeps a wait from passing.
const ASK_NOBODY: &str = "SET confirm_waits = off";

#[tokio::test]
async fn wait_for_lsn_does_not_succeed_on_a_history_that_a_restore_has_left() {
    let mut chain = Chain::start(Budgets::default()).await;
    let client = chain.primary.connect().await;
    sql(&client, "CREATE TABLE t (id int PRIMARY KEY, note text)").await;
    chain.agree_on("SELECT count(*) FROM t").await;
    let [behind, ahead] = &mut chain.replicas[..] else { unreachable!() };
    assert!(behind.terminate().await.success());
    sql(&client, "INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 1000) g").await;
    ahead.catch_up_with(&chain.primary).await;
    let reader = ahead.connect().await;
    sql(&reader, ASK_NOBODY).await;
    chain.primary.kill();
    chain.decoder.kill();

    let mut restored = Node::new(Role::Primary, &[]);
    output_of(freshet().arg("restore").arg("--from").arg(&behind.data).arg("--data").arg(&restored.data));
    restored.restart().await;
    let writer = restored.connect().await;
    sql(&writer, "INSERT INTO t VALUES (-1, 'mine')").await;
    let position = sql(&writer, "SELECT pg_current_wal_lsn()").await.remove(0);
    let waited = rows_or_refusal(&reader, &format!("WAIT FOR LSN '{position}' WITH (timeout '1s', no_throw)")).await;
    if waited.is_ok_and(|outcome| outcome == ["success"]) {
        assert_eq!(sql(&reader, "SELECT note FROM t WHERE id = -1").await, ["mine"]);
    }
}

/// On the machine of the node that it is restored from.
fn restore(from: &Node) -> Node {
    let (restored, mut command) = (Node::new(Role::Primary, &[]), freshet());
    command.envs(from.variables.clone());
    output_of(command.arg("restore").arg("--from").arg(&from.data).arg("--data").arg(&restored.data));
    restored
}

/// The first restore leaps so far that the clock no longer orders the next two.
#[tokio::test]
async fn nor_between_two_restores_of_a_history_that_has_just_been_restored() {
    let mut original = Node::primary(&[]).await;
    sql(&original.connect().await, "CREATE TABLE t (id int PRIMARY KEY, note text)").await;
    original.kill();
    let common = restore(&original);
    assert!(!wait_misleads_between(restore(&common), restore(&common), "pg_current_wal_lsn()", ASK_NOBODY).await);
}

/// The clock stands still, so only chance keeps the two apart. A position that names its history tells them
/// apart for certain, and for a bare LSN the replica must ask its primary.
#[tokio::test]
async fn not_even_if_the_two_go_on_from_one_place() {
    let mut original = Node::primary(&[]).await;
    sql(&original.connect().await, "CREATE TABLE t (id int PRIMARY KEY, note text)").await;
    original.kill();
    let _machine = Machine::under(&mut original, &[(Setting::StoppedClock, 1)]);
    for position in ["freshet_position()", "pg_current_wal_lsn()"] {
        assert!(!wait_misleads_between(restore(&original), restore(&original), position, "").await, "{position}");
    }
}

#[tokio::test]
async fn nor_if_both_restores_keep_running() {
    let mut original = Node::primary(&[]).await;
    sql(&original.connect().await, "CREATE TABLE t (id int PRIMARY KEY, note text)").await;
    original.kill();
    let _machine = Machine::under(&mut original, &[(Setting::StoppedClock, 1)]);
    let mut restores = [(); 2].map(|()| restore(&original));
    let mut ends = Vec::new();
    for voter in &mut restores {
        voter.restart().await;
        ends.push(voter.status().await.position);
    }
    let distance = ends[0].0.abs_diff(ends[1].0);
    assert!(distance > 2000, "they go on from one place, or {distance} bytes apart");

    let [first, second] = &restores;
    let (earlier, later) = if ends[0] < ends[1] { (first, second) } else { (second, first) };
    let writer = earlier.connect().await;
    sql(&writer, "INSERT INTO t VALUES (-1, 'mine')").await;
    let position = sql(&writer, "SELECT pg_current_wal_lsn()").await.remove(0);
    let decoder = Node::decoder(later, &[]).await;
    let replica = Node::replica(&[&decoder], &[]).await;
    let waited = rows_or_refusal(&replica.connect().await, &format!("WAIT FOR LSN '{position}'")).await;
    assert!(waited.is_err(), "the replica lacks that write");
}

/// The clock has gone back between the two, so it would put the second restore before the first.
#[tokio::test]
async fn a_voter_that_is_restored_again_is_not_stopped_by_a_decoder_of_the_first_restore() {
    let mut original = Node::primary(&[]).await;
    sql(&original.connect().await, "CREATE TABLE t (id int PRIMARY KEY)").await;
    original.kill();
    let machine = Machine::under(&mut original, &[(Setting::StoppedClock, 1_800_000_060)]);
    let mut first = restore(&original);
    first.restart().await;
    let mut decoder = Node::decoder(&first, &[]).await;
    sql(&first.connect().await, "INSERT INTO t VALUES (1)").await;
    decoder.catch_up_with(&first).await;
    decoder.terminate().await;
    let says = |status: &NodeStatus, words| status.cause.iter().any(|cause| cause.contains(words));

    decoder.flags = vec!["--source".into(), original.peer_address.clone()];
    decoder.start();
    original.start();
    original.wait_until("stops", |status| says(status, "its disk is behind")).await;
    original.terminate().await;
    decoder.terminate().await;
    machine.set(Setting::StoppedClock, 1_800_000_000);
    let mut second = restore(&original);
    second.restart().await;
    decoder.flags = vec!["--source".into(), second.peer_address.clone()];
    decoder.start();
    wait_for("one of the two to stop", async || {
        assert!(!says(&second.status().await, "its disk is behind"), "the restore has accepted that loss");
        says(&decoder.status().await, "another history").then_some(())
    })
    .await;
    sql(&second.connect().await, "INSERT INTO t VALUES (2)").await;
}

/// Whether a replica of the `first` passes the position of a write to the `second`, and lacks it.
async fn wait_misleads_between(mut first: Node, mut second: Node, position: &str, setting: &str) -> bool {
    first.restart().await;
    let mut decoder = Node::new(Role::Decoder, &["--source", &first.peer_address]);
    decoder.restart().await;
    let replica = Node::replica(&[&decoder], &[]).await;
    sql(&first.connect().await, "INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 20000) g").await;
    replica.catch_up_with(&first).await;
    let reader = replica.connect().await;
    sql(&reader, setting).await;
    first.kill();
    decoder.kill();

    second.restart().await;
    let writer = second.connect().await;
    sql(&writer, "INSERT INTO t VALUES (-1, 'mine')").await;
    let position = sql(&writer, &format!("SELECT {position}")).await.remove(0);
    let waited = rows_or_refusal(&reader, &format!("WAIT FOR LSN '{position}' WITH (timeout '1s', no_throw)")).await;
    waited.is_ok_and(|outcome| outcome == ["success"])
        && sql(&reader, "SELECT note FROM t WHERE id = -1").await != ["mine"]
}

#[tokio::test]
async fn a_position_that_names_its_history_is_waited_for_like_any_other() {
    let mut chain = Chain::start(Budgets::default()).await;
    let writer = chain.primary.connect().await;
    sql(&writer, "CREATE TABLE t (id int PRIMARY KEY)").await;
    let earlier = sql(&writer, "SELECT freshet_position()").await.remove(0);
    chain.primary.restart().await;
    let (writer, first, second) =
        (chain.primary.connect().await, chain.replicas[0].connect().await, chain.replicas[1].connect().await);
    for id in 1..=20 {
        sql(&writer, &format!("INSERT INTO t VALUES ({id})")).await;
        let function = if id % 2 == 0 { "freshet_position" } else { "pg_current_wal_insert_lsn" };
        let written = sql(&writer, &format!("SELECT {function}()")).await.remove(0);
        assert_eq!(sql(&first, &format!("WAIT FOR LSN '{written}'")).await, ["success"]);
        assert_eq!(sql(&first, "SELECT count(*) FROM t").await, [id.to_string()]);
        let seen = sql(&first, "SELECT freshet_position()").await.remove(0);
        assert_eq!(sql(&second, &format!("SELECT wait_for_lsn('{seen}', '60s')")).await, ["success"]);
        assert_eq!(sql(&second, "SELECT count(*) FROM t").await, [id.to_string()]);
    }
    assert_eq!(sql(&first, &format!("WAIT FOR LSN '{earlier}'")).await, ["success"], "it is of an earlier term");

    let (lsn, _) = earlier.split_once('@').unwrap();
    for (position, code) in [(format!("{lsn}@0000000000000001"), "55000"), (format!("{lsn}@12"), "22P02")] {
        let refusal = first.simple_query(&format!("WAIT FOR LSN '{position}' WITH (no_throw)")).await.unwrap_err();
        assert_eq!(refusal.code().unwrap().code(), code);
    }
}

#[tokio::test]
async fn nor_for_a_commit_that_a_restore_has_lost() {
    let mut original = Node::primary(&[]).await;
    sql(&original.connect().await, "CREATE TABLE t (id int PRIMARY KEY)").await;
    let kept = sql(&original.connect().await, "SELECT pg_current_wal_lsn()").await.remove(0);
    original.kill();
    let mut restored = Node::new(Role::Primary, &[]);
    output_of(freshet().arg("restore").arg("--from").arg(&original.data).arg("--data").arg(&restored.data));
    original.restart().await;
    sql(&original.connect().await, "INSERT INTO t VALUES (1)").await;
    let lost = sql(&original.connect().await, "SELECT pg_current_wal_lsn()").await.remove(0);
    let named = sql(&original.connect().await, "SELECT freshet_position()").await.remove(0);

    restored.restart().await;
    let new = sql(&restored.connect().await, "SELECT pg_current_wal_lsn()").await.remove(0);
    let decoder = Node::decoder(&restored, &[]).await;
    let replica = Node::replica(&[&decoder], &[]).await;
    let reader = replica.connect().await;
    for position in [kept, new] {
        assert_eq!(sql(&reader, &format!("WAIT FOR LSN '{position}'")).await, ["success"]);
    }
    let leader = restored.connect().await;
    for (session, lost) in [(&reader, &lost), (&reader, &named), (&leader, &lost), (&leader, &named)] {
        for wait in [format!("WAIT FOR LSN '{lost}' WITH (NO_THROW)"), format!("SELECT wait_for_lsn('{lost}', '60s')")]
        {
            let refusal = session.simple_query(&wait).await.expect_err("the commit is not there");
            assert_eq!(refusal.code().unwrap().code(), "55000");
        }
    }
    for own in ["pg_current_wal_lsn()", "freshet_position()"] {
        let own = sql(&leader, &format!("SELECT {own}")).await.remove(0);
        assert_eq!(sql(&leader, &format!("WAIT FOR LSN '{own}' WITH (NO_THROW)")).await, ["not in recovery"]);
    }
}

/// A link on which a base backup takes as long as a far larger one would, while commits pass at full speed.
#[derive(Default)]
struct SlowCopy {
    has_begun: AtomicBool,
    may_end: AtomicBool,
}

impl SlowCopy {
    /// Returns the address to dial.
    async fn to(self: Arc<Self>, upstream: String) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            while let Ok((follower, _)) = listener.accept().await {
                tokio::spawn(self.clone().carry(follower, upstream.clone()));
            }
        });
        address
    }

    /// The base backup is on the first connection to carry a megabyte.
    async fn carry(self: Arc<Self>, mut follower: TcpStream, upstream: String) -> io::Result<()> {
        let mut upstream = TcpStream::connect(upstream).await?;
        let ((mut from_follower, mut to_follower), (mut from_upstream, mut to_upstream)) =
            (follower.split(), upstream.split());
        let down = async {
            let (mut buffer, mut carried, mut is_copy) = (vec![0; 32 << 10], 0, false);
            while let length @ 1.. = from_upstream.read(&mut buffer).await? {
                to_follower.write_all(&buffer[..length]).await?;
                carried += length;
                is_copy |= carried > 1 << 20 && !self.has_begun.swap(true, SeqCst);
                if is_copy && !self.may_end.load(SeqCst) {
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
            }
            to_follower.shutdown().await
        };
        let up = async {
            tokio::io::copy(&mut from_follower, &mut to_upstream).await?;
            to_upstream.shutdown().await
        };
        tokio::try_join!(down, up).map(drop)
    }
}

/// Each is a commit of 50 kB.
async fn put(client: &Client, ids: impl Iterator<Item = i32>) {
    let (upsert, mut pad) =
        ("INSERT INTO t VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET pad = $2", vec![0_u8; 50_000]);
    for id in ids {
        rand::fill(&mut pad[..]);
        client.execute(upsert, &[&id, &pad]).await.unwrap();
    }
}

#[tokio::test]
async fn one_base_backup_is_enough_however_much_is_committed_meanwhile() {
    const RETAIN: &[&str] = &["--retain", "20MB", "--segment-size", "2MB"];
    let primary = Node::primary(&[]).await;
    let decoder = Node::decoder(&primary, RETAIN).await;
    let client = primary.connect().await;
    sql(&client, "CREATE TABLE t (id int PRIMARY KEY, pad bytea)").await;
    put(&client, 0..800).await;
    decoder.catch_up_with(&primary).await;

    let link = Arc::new(SlowCopy::default());
    let upstream = link.clone().to(decoder.peer_address.clone()).await;
    let mut replica = Node::new(Role::Replica, &[&["--upstream", &upstream], RETAIN].concat());
    replica.start();
    replica.wait_until("is copying", |_| link.has_begun.load(SeqCst)).await;
    put(&client, (0..2200).map(|commit| commit % 50)).await;
    decoder.catch_up_with(&primary).await;
    // For a checkpoint, at which the decoder trims its log.
    tokio::time::sleep(Duration::from_secs(3)).await;
    link.may_end.store(true, SeqCst);

    replica.catch_up_with(&primary).await;
    assert_eq!(replica.log().matches("copying a base backup").count(), 1, "under a lasting load none would do");
}
