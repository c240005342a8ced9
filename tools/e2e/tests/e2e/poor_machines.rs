//! A node whose machine runs short of threads, open files, inodes or room goes on by itself once it can.

use std::fs;
use std::time::Duration;

use freshet_env::Env;
use freshet_net::peer::{self, Message, Request};
use freshet_net::status::{Limit, NodeStatus, Role};
use tokio::time::{sleep, timeout};
use tokio_postgres::Client;

use crate::harness::{
    Budgets, DEADLINE, Machine, Node, Pair, Setting, assert_right_or_refused, connect, in_fair_time, rows_or_refusal,
    sql, wait_for,
};

/// About 1 kB that does not compress to less than half.
fn noise() -> String {
    ["md5(random()::text)"; 32].join(" || ")
}

#[tokio::test]
async fn a_replica_that_could_not_start_a_thread_follows_again_or_exits() {
    let Pair { primary, mut decoder, mut replica, machine } = Pair::start(Budgets::default(), &[]).await;
    machine.set(Setting::NoThreads, 1);
    decoder.restart().await;
    let refusal = wait_for("a refusal", async || (machine.get(Setting::RefusedThreads) > 0).then_some(()));
    let _ = timeout(Duration::from_secs(10), refusal).await;
    sleep(Duration::from_secs(1)).await;
    machine.set(Setting::NoThreads, 0);
    sql(&primary.connect().await, "CREATE TABLE later (id int)").await;

    wait_for("the new table", async || {
        if replica.has_ended() {
            replica.restart().await;
        }
        connect(&replica.url()).await.ok()?.simple_query("SELECT * FROM later").await.ok()
    })
    .await;
}

#[tokio::test]
async fn a_replica_that_can_start_no_thread_for_long_halts_and_says_why() {
    let Pair { primary: _primary, mut decoder, mut replica, machine } = Pair::start(Budgets::default(), &[]).await;
    machine.set(Setting::NoThreads, 1);
    decoder.restart().await;
    assert!(!replica.exit().await.success());
    assert!(replica.log().contains("cannot start"), "{}", replica.log());
}

#[tokio::test]
async fn a_flood_of_connections_that_takes_every_thread_does_not_halt_a_replica() {
    let Pair { primary, mut decoder, replica, machine } = Pair::start(Budgets::default(), &[]).await;
    let threads = fs::read_dir(format!("/proc/{}/task", replica.pid().as_raw_nonzero())).unwrap().count();
    machine.set(Setting::Threads, threads as u64 + 16);
    let (env, mut links) = (Env::system(), Vec::new());
    let flood = async {
        while !replica.has_ended() {
            let watch = Request::Watch { follower: "127.0.0.1:1".into(), tip: Default::default() };
            links.extend(peer::dial(&env, &replica.peer_address, None, watch).await.map(|(link, _)| link));
            for link in &mut links {
                let _ = link.sender.send(&Message::Ping).await;
            }
            sleep(Duration::from_millis(5)).await;
        }
    };
    let story = async {
        let is_at_limit = async |times| {
            wait_for("a refusal", async || (machine.get(Setting::RefusedThreads) > times).then_some(())).await;
        };
        is_at_limit(0).await;
        decoder.kill();
        is_at_limit(machine.get(Setting::RefusedThreads) + 20).await;
        decoder.restart().await;
        sql(&primary.connect().await, "CREATE TABLE later (id int)").await;
        let read = async || connect(&replica.url()).await.ok()?.simple_query("SELECT * FROM later").await.ok();
        wait_for("the new table", read).await;
    };
    tokio::select! {
        () = flood => panic!("{}", replica.log()),
        () = story => {}
    }
}

#[tokio::test]
async fn a_report_on_more_segments_than_a_replica_may_open_does_not_halt_it() {
    // Small segments stand in for a table of some 16 GB.
    let budgets = Budgets {
        primary: &["--large-transaction", "8kB"],
        decoder: &["--chunk-size", "8kB"],
        replica: &["--seal-size", "16kB"],
    };
    let pair = Pair::start(budgets, &[(Setting::OpenFiles, 1024)]).await;
    pair.write("CREATE TABLE t (id bigint PRIMARY KEY, note text); CREATE TABLE ticks (id int)").await;
    let client = pair.replica.connect().await;
    sql(&pair.primary.connect().await, "INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 300000) g").await;
    // The vacuum may get there first.
    pair.replica.catch_up_with(&pair.primary).await;
    let report = rows_or_refusal(&client, "SELECT count(*), max(length(note)) FROM t").await;
    assert_eq!(report.unwrap(), ["300000|32"]);
    pair.write("INSERT INTO ticks VALUES (1)").await;
}

#[tokio::test]
async fn a_transaction_that_outlasts_a_store_of_many_segments_is_not_told_of_damage() {
    const TOTALS: &str = "SELECT count(*), sum(length(note)) FROM t";
    const CAPPED: &[&str] = &["--retain", "2MB", "--segment-size", "300kB"];
    let budgets = Budgets {
        primary: &["--retain", "2MB", "--segment-size", "300kB", "--large-transaction", "4kB"],
        decoder: CAPPED,
        replica: &["--seal-size", "16kB"],
    };
    let pair = Pair::start(budgets, &[(Setting::OpenFiles, 512)]).await;
    pair.write("CREATE TABLE t (id int PRIMARY KEY, note text); CREATE TABLE later (note text)").await;
    for part in 0..200 {
        let rows = format!("SELECT {part} * 400 + g, repeat(md5(g::text), 5) FROM generate_series(1, 400) g");
        pair.write(&format!("INSERT INTO t {rows}")).await;
    }
    let (client, writer) = (pair.replica.connect().await, pair.primary.connect().await);
    sql(&client, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE later").await;

    let backups = pair.replica.status().await.totals.base_backups;
    wait_for("a base backup", async || {
        pair.replica.pause();
        for _ in 0..40 {
            sql(&writer, &format!("INSERT INTO later SELECT {} FROM generate_series(1, 500)", noise())).await;
            pair.decoder.catch_up_with(&pair.primary).await;
        }
        pair.decoder.wait_until("is within its cap", |it| it.disk.log_bytes + it.disk.spool_bytes <= 3_000_000).await;
        pair.replica.resume();
        pair.write("TRUNCATE later").await;
        (pair.replica.status().await.totals.base_backups > backups).then_some(())
    })
    .await;

    assert_right_or_refused(rows_or_refusal(&client, TOTALS).await, &["80000|12800000"], &["40001"]);
    sql(&client, "ROLLBACK").await;
    assert_eq!(sql(&client, TOTALS).await, ["80000|12800000"]);
}

#[tokio::test]
async fn cursors_that_wait_on_disk_leave_a_replica_files_to_open() {
    let pair = Pair::start(Budgets::default(), &[(Setting::OpenFiles, 1024)]).await;
    pair.write("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 600)").await;
    let client = pair.replica.connect().await;
    for name in 0.. {
        let open = format!("DECLARE c{name} CURSOR WITH HOLD FOR SELECT * FROM t; MOVE 1 FROM c{name}");
        if let Err(refusal) = rows_or_refusal(&client, &open).await {
            assert!(refusal.starts_with("53200") && name >= 64, "{refusal}, after {name}");
            break;
        }
    }
    let mut others = Vec::new();
    for _ in 0..20 {
        others.push(in_fair_time(DEADLINE, pair.replica.connect()).await.expect("a login"));
    }
    pair.write("INSERT INTO t VALUES (0)").await;
}

#[tokio::test]
async fn a_primary_with_no_inodes_refuses_writes_and_goes_on_once_it_has_some() {
    refuses_writes_while(Setting::NoInodes).await;
}

#[tokio::test]
async fn a_primary_over_its_quota_refuses_writes_and_goes_on_once_that_is_raised() {
    refuses_writes_while(Setting::OverQuota).await;
}

async fn refuses_writes_while(shortage: Setting) {
    let mut primary = Node::new(Role::Primary, &["--init", "--memory", "256MB"]);
    let machine = Machine::under(&mut primary, &[(Setting::DiskBytes, 2 << 30)]);
    primary.restart().await;
    let client = primary.connect().await;
    sql(&client, "CREATE TABLE t (pad text)").await;
    let insert = format!("INSERT INTO t SELECT {} FROM generate_series(1, 100)", noise());
    machine.set(shortage, 1);

    let refusal = loop {
        if let Err(refusal) = in_fair_time(DEADLINE, rows_or_refusal(&client, &insert)).await.expect("a write hangs") {
            break refusal;
        }
    };
    assert!(refusal.starts_with("53100"), "{refusal}");
    machine.set(shortage, 0);
    wait_for("a write", async || rows_or_refusal(&client, &insert).await.ok()).await;
}

#[tokio::test]
async fn a_replica_that_a_job_has_filled_goes_on_once_the_job_is_rolled_back() {
    let pair = Pair::start(Budgets::default(), &[(Setting::DiskBytes, 64 << 20)]).await;
    pair.write("CREATE TABLE big (body text); CREATE TABLE small (id int)").await;
    let job = pair.primary.connect().await;
    sql(&job, &format!("BEGIN; INSERT INTO big SELECT {} FROM generate_series(1, 120000)", noise())).await;
    pair.replica
        .wait_until("is full", |status| {
            status.limit == Some(Limit::FullDisk) || status.cause.iter().any(|cause| cause.contains("is full"))
        })
        .await;
    sql(&job, "ROLLBACK").await;
    pair.write("INSERT INTO small VALUES (1)").await;
}

/// The other job commits while the decoder is full, and must not be taken for aborted.
#[tokio::test]
async fn a_decoder_that_a_job_has_filled_goes_on_once_the_job_is_rolled_back() {
    let primary = Node::primary(&[]).await;
    let mut decoder = Node::new(Role::Decoder, &["--source", &primary.peer_address]);
    let _machine = Machine::under(&mut decoder, &[(Setting::DiskBytes, 64 << 20)]);
    decoder.restart().await;
    let replica = Node::replica(&[&decoder], &[]).await;
    let (job, other) = (primary.connect().await, primary.connect().await);
    let load = |rows| format!("BEGIN; INSERT INTO big SELECT {} FROM generate_series(1, {rows})", noise());
    sql(&job, "CREATE TABLE big (body text)").await;
    sql(&other, &load(10_000)).await;
    sql(&job, &load(150_000)).await;
    decoder.wait_until("is full", |status| status.cause.iter().any(|cause| cause.contains("is full"))).await;
    sql(&other, "COMMIT").await;
    sql(&job, "ROLLBACK").await;
    replica.catch_up_with(&primary).await;
    assert_eq!(sql(&replica.connect().await, "SELECT count(*) FROM big").await, ["10000"]);
    assert_eq!([decoder.status().await.totals.refills, replica.status().await.totals.refills], [0, 0]);
}

/// The job has rows on both sides of the savepoint, and is still open when another commit must show.
async fn roll_back_what_fills(primary: &Node, follower: &Node, replica: &Node) {
    let (job, other) = (primary.connect().await, primary.connect().await);
    let load = |rows| format!("INSERT INTO big SELECT {} FROM generate_series(1, {rows})", noise());
    sql(&job, "CREATE TABLE big (body text)").await;
    sql(&job, &format!("BEGIN; {}; SAVEPOINT s; {}", load(3000), load(120_000))).await;
    follower.wait_until("is full", is_full).await;
    sql(&job, &format!("ROLLBACK TO s; {}", load(2000))).await;
    sql(&other, "INSERT INTO big VALUES ('small')").await;
    replica.catch_up_with(primary).await;
    sql(&job, "COMMIT").await;
    replica.catch_up_with(primary).await;
    let rows = "SELECT count(*), min(body), max(body) FROM big";
    assert_eq!(sql(&replica.connect().await, rows).await, sql(&other, rows).await);
    assert_eq!(follower.status().await.totals.refills, 0);
}

#[tokio::test]
async fn a_full_replica_goes_on_after_a_rollback_to_a_savepoint() {
    let pair = Pair::start(Budgets::default(), &[(Setting::DiskBytes, 64 << 20)]).await;
    roll_back_what_fills(&pair.primary, &pair.replica, &pair.replica).await;
}

#[tokio::test]
async fn a_full_decoder_goes_on_after_a_rollback_to_a_savepoint() {
    let primary = Node::primary(&[]).await;
    let mut decoder = Node::new(Role::Decoder, &["--source", &primary.peer_address]);
    let _machine = Machine::under(&mut decoder, &[(Setting::DiskBytes, 48 << 20)]);
    decoder.restart().await;
    roll_back_what_fills(&primary, &decoder, &Node::replica(&[&decoder], &[]).await).await;
}

/// A replica that stages nothing, behind one that keeps little, and an open job that has filled its disk.
struct Filled {
    pair: Pair,
    replica: Node,
    job: Client,
    _machine: Machine,
}

impl Filled {
    async fn start() -> Filled {
        let budgets = Budgets { replica: &["--retain", "2MB", "--segment-size", "500kB"], ..Budgets::default() };
        let pair = Pair::start(budgets, &[]).await;
        pair.write("CREATE TABLE big (body text); CREATE TABLE small (body text)").await;
        let mut replica = Node::new(Role::Replica, &["--upstream", &pair.replica.peer_address, "--apply=at-commit"]);
        let _machine = Machine::under(&mut replica, &[(Setting::DiskBytes, 32 << 20)]);
        replica.restart().await;
        let job = pair.primary.connect().await;
        sql(&job, &format!("BEGIN; INSERT INTO big SELECT {} FROM generate_series(1, 90000)", noise())).await;
        replica.wait_until("is full", is_full).await;
        Filled { pair, replica, job, _machine }
    }
}

fn is_full(status: &NodeStatus) -> bool {
    status.limit == Some(Limit::FullDisk) || status.cause.iter().any(|cause| cause.contains("is full"))
}

#[tokio::test]
async fn a_replica_that_a_job_has_filled_goes_on_though_its_upstream_no_longer_has_the_rollback() {
    let Filled { pair, mut replica, job, _machine } = Filled::start().await;
    replica.kill();
    sql(&job, "ROLLBACK").await;
    for _ in 0..60 {
        sql(&job, &format!("INSERT INTO small SELECT {} FROM generate_series(1, 100)", noise())).await;
    }
    pair.replica.catch_up_with(&pair.primary).await;
    pair.replica.wait_until("has trimmed its log", |status| status.disk.log_bytes < 2_000_000).await;
    replica.start();
    replica.catch_up_with(&pair.primary).await;
    assert_eq!(sql(&replica.connect().await, "SELECT count(*) FROM small").await, ["6000"]);
}

#[tokio::test]
async fn a_replica_that_a_job_has_filled_during_its_copy_goes_on_once_the_job_is_rolled_back() {
    let Filled { pair, mut replica, job, _machine } = Filled::start().await;
    replica.kill();
    // The last thing that a copy writes.
    fs::remove_file(replica.data.join("copy")).unwrap();
    replica.start();
    wait_for("a copy", async || (replica.log().matches("copying a base backup").count() > 1).then_some(())).await;
    sql(&job, "ROLLBACK").await;
    replica.catch_up_with(&pair.primary).await;
    assert_eq!(sql(&replica.connect().await, "SELECT count(*) FROM big").await, ["0"]);
}

/// Returns once the spool is gone. The quota still takes no checkpoint.
async fn use_up_quota_and_roll_back() -> Pair {
    let pair = Pair::start(Budgets::default(), &[]).await;
    pair.write("CREATE TABLE big (body text)").await;
    let spooled_bytes = || -> u64 {
        let files = fs::read_dir(pair.replica.data.join("stream/spools")).into_iter().flatten().flatten();
        files.flat_map(|file| file.metadata()).map(|file| file.len()).sum()
    };
    let job = pair.primary.connect().await;
    sql(&job, &format!("BEGIN; INSERT INTO big SELECT {} FROM generate_series(1, 30000)", noise())).await;
    wait_for("a spool", async || (spooled_bytes() > 5_000_000).then_some(())).await;
    // A checkpoint that lists the spool.
    let checkpoint = || fs::metadata(pair.replica.data.join("stream/checkpoint")).unwrap().modified().unwrap();
    for _ in 0..2 {
        let last = checkpoint();
        wait_for("a checkpoint", async || (checkpoint() != last).then_some(())).await;
    }
    pair.machine.set(Setting::OverQuota, 1);
    pair.replica.wait_until("is full", is_full).await;

    sql(&job, "ROLLBACK").await;
    wait_for("the quota to have room", async || (spooled_bytes() < 1_000_000).then_some(())).await;
    pair
}

#[tokio::test]
async fn a_replica_whose_quota_a_job_has_used_up_goes_on_once_the_job_is_rolled_back() {
    let pair = use_up_quota_and_roll_back().await;
    pair.machine.set(Setting::OverQuota, 0);
    pair.write("INSERT INTO big VALUES ('later')").await;
    assert_eq!(sql(&pair.replica.connect().await, "TABLE big").await, ["later"]);
}

#[tokio::test]
async fn a_crash_just_after_an_abort_has_freed_a_quota_is_not_taken_for_damage() {
    let mut pair = use_up_quota_and_roll_back().await;
    pair.replica.kill();
    pair.machine.set(Setting::OverQuota, 0);
    pair.replica.restart().await;
    pair.write("INSERT INTO big VALUES ('later')").await;
    assert_eq!(sql(&pair.replica.connect().await, "TABLE big").await, ["later"]);
    assert_eq!(pair.replica.status().await.totals.refills, 0);
    let spools = pair.replica.data.join("stream/spools");
    wait_for("the mark to go", async || fs::read_dir(&spools).unwrap().next().is_none().then_some(())).await;
}

#[tokio::test]
async fn a_node_that_is_started_over_its_quota_goes_on_once_that_is_raised() {
    let mut pair = Pair::start(Budgets::default(), &[]).await;
    let primarys = Machine::under(&mut pair.primary, &[]);
    pair.primary.flags.retain(|flag| flag != "--init");
    for (node, machine) in [(&mut pair.replica, &pair.machine), (&mut pair.primary, &primarys)] {
        node.kill();
        machine.set(Setting::OverQuota, 1);
        node.start();
        node.wait_until("is full", is_full).await;
        machine.set(Setting::OverQuota, 0);
        node.wait_until("is ready", |status| status.ready).await;
    }
    pair.write("CREATE TABLE later (id int)").await;
}
