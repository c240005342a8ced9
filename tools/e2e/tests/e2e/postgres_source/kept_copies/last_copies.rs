//! Whatever a replica is doing when the source is lost, every row that it has shown can be salvaged.

use freshet_net::status::Role;

use super::super::copies::FORGETFUL;
use super::super::lost_in_restores::{LOST, put_back};
use super::super::promises::wait_for_row;
use super::super::takeover::wait_until_it_forgets;
use super::super::{ORDERS, Trio, decoder_at, source_with};
use super::{kept_by, salvage};
use crate::harness::link::{Link, State};
use crate::harness::{Node, Shows, expect_failure, freshet, output_of, rows_or_refusal, sql, wait_for, within};

/// What each kept copy answers, oldest first.
async fn salvage_all(trio: &Trio, query: &str) -> Vec<String> {
    let mut answers = Vec::new();
    for copy in kept_by(&trio.replica).await {
        answers.extend(salvage(copy, query).await);
    }
    answers
}

/// Has the replica miss more than the decoder retains. The link must outlive the story.
async fn outdate(trio: &mut Trio, meanwhile: &str) -> (Link, tokio_postgres::Client) {
    let link = Link::to(&trio.decoder.peer_address).await;
    trio.replica.flags = vec!["--upstream".into(), link.address.clone()];
    trio.replica.restart().await;
    trio.assert_returns("orders").await;
    link.set(State::Reset);
    wait_until_it_forgets(trio).await;
    let writer = trio.begin(meanwhile).await;
    link.set(State::Open);
    trio.replica.wait_until("has an empty store", |status| status.totals.base_backups == 1).await;
    (link, writer)
}

#[tokio::test]
async fn an_outdated_store_is_kept_if_the_source_is_lost_before_the_next_is_whole() {
    for is_replica_killed in [false, true] {
        // With `pgoutput`, an open writer holds up the empty store too.
        let mut trio = Trio::start_with(ORDERS, &[&FORGETFUL[..], &["--read", "wal"]].concat()).await;
        let backup = trio.back_up().await;
        trio.run(LOST).await;
        let _held = outdate(&mut trio, "INSERT INTO orders VALUES (2, 'open')").await;
        if is_replica_killed {
            trio.replica.kill();
        }
        trio.decoder.kill();
        put_back(&mut trio, &backup).await;
        trio.decoder.restart().await;
        if is_replica_killed {
            trio.replica.start();
        }
        trio.replica.wait_until("has kept a copy", |status| !status.kept_copies.is_empty()).await;
        assert_eq!(salvage_all(&trio, "SELECT note FROM orders").await, ["lost"]);
        trio.assert_returns("orders").await;
    }
}

#[tokio::test]
async fn nothing_is_left_of_it_once_the_next_is_whole() {
    let mut trio = Trio::start_with(&format!("{ORDERS} {LOST}"), &FORGETFUL).await;
    let _held = outdate(&mut trio, "SELECT").await;
    trio.replica.wait_until("is ready", |status| status.ready).await;
    let left = || std::fs::read_dir(trio.replica.data.join("outdated")).into_iter().flatten().count();
    wait_for("the outdated copy to go", async || (left() == 0).then_some(())).await;
    assert!(kept_by(&trio.replica).await.is_empty());
}

#[tokio::test]
async fn an_outdated_store_is_held_for_a_table_that_the_next_has_set_aside() {
    let schema = format!("{ORDERS} CREATE TABLE payments (id int PRIMARY KEY, note text)");
    let mut trio = Trio::start_with(&schema, &FORGETFUL).await;
    let backup = trio.back_up().await;
    trio.run("INSERT INTO payments VALUES (1, 'lost')").await;
    trio.assert_returns("payments").await;
    trio.replica.terminate().await;
    trio.run("INSERT INTO payments VALUES (0, repeat('x', 17000000))").await;
    trio.run("ALTER TABLE payments RENAME TO receipts").await;
    wait_until_it_forgets(&trio).await;
    trio.replica.restart().await;
    trio.wait_until_set_aside("receipts").await;
    assert_eq!(trio.replica.status().await.totals.base_backups, 1);
    // The copy is judged by the next report, and is then removed or says for which table it is held.
    let copies = || std::fs::read_dir(trio.replica.data.join("outdated")).into_iter().flatten().flatten();
    let is_judged = |copy: std::fs::DirEntry| {
        std::fs::read(copy.path().join("contents")).is_ok_and(|it| String::from_utf8_lossy(&it).contains("payments"))
    };
    wait_for("the judgement", async || copies().all(is_judged).then_some(())).await;

    trio.restore(&backup).await;
    trio.decoder.restart().await;
    trio.assert_returns("payments").await;
    assert_eq!(salvage(kept_by(&trio.replica).await.remove(0), "SELECT note FROM payments").await, ["lost"]);
}

/// The decoder's positions are then beyond what the source's WAL allows, so it can send no frame.
#[tokio::test]
async fn a_store_is_kept_after_a_restore_that_goes_far_back() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    for _ in 0..7 {
        trio.run(&"SELECT pg_logical_emit_message(false, 'test', ''), pg_switch_wal();".repeat(10)).await;
        trio.catch_up(&trio.replica).await;
        trio.run("CHECKPOINT").await;
    }
    trio.run(LOST).await;
    trio.decoder.restart().await;
    trio.restore(&backup).await;
    trio.decoder.start();
    trio.replica.wait_until("has kept a copy", |status| !status.kept_copies.is_empty()).await;
    assert_eq!(salvage_all(&trio, "SELECT note FROM orders").await, ["lost"]);
}

#[tokio::test]
async fn a_table_that_was_being_altered_is_kept_as_readers_last_saw_it() {
    lose_the_source_amid_a_migration(false).await;
}

#[tokio::test]
async fn so_it_is_if_the_replica_has_restarted_since() {
    lose_the_source_amid_a_migration(true).await;
}

async fn lose_the_source_amid_a_migration(is_replica_restarted: bool) {
    let mut trio = Trio::start(&format!("{ORDERS} CREATE TABLE events (id serial PRIMARY KEY, note text)")).await;
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    trio.assert_returns("orders").await;
    trio.decoder.terminate().await;
    let commits = trio.replica.status().await.totals.commits;
    trio.run("ALTER TABLE orders ALTER id TYPE bigint").await;
    let events = "INSERT INTO events (note) SELECT repeat('x', 1000) FROM generate_series(1, 100); COMMIT;";
    trio.run(&format!("DO $$ BEGIN FOR i IN 1..400 LOOP {events} END LOOP; END $$")).await;
    let link = Link::to(&trio.postgres.address).await;
    link.set(State::Thin(1_000_000));
    trio.decoder.flags = decoder_at(&link.address, &[]).flags.clone();
    trio.decoder.start();
    trio.replica.wait_until("is among the events", |status| status.totals.commits > commits + 10).await;
    trio.decoder.kill();
    assert_eq!(sql(&trio.replica.connect().await, "SELECT note FROM orders").await, ["lost"]);
    if is_replica_restarted {
        trio.replica.terminate().await;
        trio.replica.start();
    }

    put_back(&mut trio, &backup).await;
    link.set(State::Open);
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;
    let first = kept_by(&trio.replica).await.remove(0);
    assert_eq!(salvage(first, "SELECT note FROM orders; SELECT count(*) FROM orders").await, ["lost", "1"]);
}

/// The store's files are put back by hand, as a crash leaves them if no flush has followed those commits.
#[tokio::test]
async fn commits_that_only_the_stream_has_after_a_crash_are_kept() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    let (stores, flushed) = (trio.replica.data.join("store"), trio.replica.data.with_extension("flushed"));
    trio.replica.terminate().await;
    output_of(std::process::Command::new("cp").arg("-a").args([&stores, &flushed]));
    trio.replica.restart().await;
    let orders = "INSERT INTO orders SELECT (i * 50 + g)::int8 * 48271 % 2147483647 FROM generate_series(1, 50) g";
    trio.run(&format!("DO $$ BEGIN FOR i IN 1..16000 LOOP {orders}; COMMIT; END LOOP; END $$")).await;
    trio.restore(&backup).await;
    trio.replica.kill();
    std::fs::remove_dir_all(&stores).unwrap();
    std::fs::rename(flushed, stores).unwrap();

    trio.decoder.wipe();
    trio.decoder.restart().await;
    trio.replica.restart().await;
    assert_eq!(salvage_all(&trio, "SELECT count(*) FROM orders").await, ["800000"]);
}

/// The store's files are put back by hand, as a crash leaves them if the last flush came before the table's copy.
#[tokio::test]
async fn so_is_a_table_whose_copy_had_ended_just_before_the_crash() {
    for is_source_restored in [false, true] {
        let mut trio = Trio::start(ORDERS).await;
        let backup = trio.back_up().await;
        trio.run("INSERT INTO orders SELECT g, md5(g::text) FROM generate_series(1, 200000) g").await;
        let reader = trio.catch_up(&trio.replica).await;
        let writer = trio.begin("LOCK orders IN ROW EXCLUSIVE MODE").await;
        output_of(freshet().args(["source", "recopy", "orders", &trio.decoder.http_address]));
        wait_for_row(&reader, "SELECT FROM freshet_tables WHERE state = 'copying'").await;
        drop(reader);
        let (stores, flushed) = (trio.replica.data.join("store"), trio.replica.data.with_extension("flushed"));
        trio.replica.terminate().await;
        output_of(std::process::Command::new("cp").arg("-a").args([&stores, &flushed]));
        trio.replica.restart().await;
        sql(&writer, "INSERT INTO orders VALUES (0); COMMIT").await;
        let (reader, count) = (trio.catch_up(&trio.replica).await, "SELECT count(*) FROM orders");
        wait_for("the copy", async || reader.simple_query(count).await.ok()).await;
        trio.restore(&backup).await;
        trio.replica.kill();
        std::fs::remove_dir_all(&stores).unwrap();
        std::fs::rename(flushed, stores).unwrap();

        let mut copy = trio.replica.data.clone();
        if is_source_restored {
            trio.decoder.restart().await;
            trio.replica.restart().await;
            trio.assert_returns("orders").await;
            copy = kept_by(&trio.replica).await.pop().unwrap();
        }
        assert_eq!(salvage(copy, count).await, ["200001"]);
    }
}

/// Its stream's checkpoint and its spools' indexes are put back too. The link is too thin to bring the rows again in time.
#[tokio::test]
async fn so_it_is_if_the_rows_of_that_copy_had_not_been_synced() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    trio.run("INSERT INTO orders SELECT g, md5(g::text) FROM generate_series(1, 50000) g").await;
    let reader = trio.catch_up(&trio.replica).await;
    let writer = trio.begin("LOCK orders IN ROW EXCLUSIVE MODE").await;
    output_of(freshet().args(["source", "recopy", "orders", &trio.decoder.http_address]));
    wait_for_row(&reader, "SELECT FROM freshet_tables WHERE state = 'copying'").await;
    drop(reader);
    let (data, synced) = (trio.replica.data.clone(), trio.replica.data.with_extension("synced"));
    trio.replica.terminate().await;
    output_of(std::process::Command::new("cp").arg("-a").args([&data, &synced]));
    trio.replica.restart().await;
    sql(&writer, "INSERT INTO orders VALUES (0); COMMIT").await;
    let (reader, count) = (trio.catch_up(&trio.replica).await, "SELECT count(*) FROM orders");
    wait_for("the copy", async || reader.simple_query(count).await.ok()).await;
    trio.restore(&backup).await;
    trio.replica.kill();
    std::fs::remove_dir_all(data.join("store")).unwrap();
    for file in std::fs::read_dir(data.join("stream/spools")).unwrap().map(|entry| entry.unwrap().path()) {
        if file.extension().unwrap() == "index" && !synced.join(file.strip_prefix(&data).unwrap()).exists() {
            std::fs::remove_file(file).unwrap();
        }
    }
    for part in ["store", "stream/checkpoint"] {
        std::fs::rename(synced.join(part), data.join(part)).unwrap();
    }

    trio.decoder.restart().await;
    let link = Link::to(&trio.decoder.peer_address).await;
    link.set(State::Thin(100_000));
    trio.replica.flags = vec!["--upstream".into(), link.address.clone()];
    trio.replica.start();
    trio.replica.wait_until("has kept a copy", |status| !status.kept_copies.is_empty()).await;
    link.set(State::Open);
    trio.assert_returns("orders").await;
    assert_eq!(salvage(kept_by(&trio.replica).await.pop().unwrap(), count).await, ["50001"]);
}

#[tokio::test]
async fn a_salvaged_replica_is_ready_though_one_tables_rows_had_yet_to_come() {
    let schema = format!("{ORDERS} CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)");
    let mut trio = Trio::start(&schema).await;
    let link = Link::to(&trio.decoder.peer_address).await;
    trio.replica.flags = vec!["--upstream".into(), link.address.clone()];
    trio.replica.restart().await;
    trio.run("INSERT INTO orders SELECT -g, md5(g::text) FROM generate_series(1, 200000) g").await;
    let reader = trio.catch_up(&trio.replica).await;
    link.set(State::Thin(50_000));
    output_of(freshet().args(["source", "recopy", "orders", &trio.decoder.http_address]));
    wait_for_row(&reader, "SELECT FROM freshet_tables WHERE reason LIKE '%still storing%'").await;
    drop(reader);
    trio.replica.kill();
    assert_eq!(salvage(trio.replica.data.clone(), "SELECT id FROM payments").await, ["1"]);
}

/// An open writer keeps the table's copy from beginning.
#[tokio::test]
async fn a_table_that_awaited_its_copy_is_kept_as_readers_last_saw_it() {
    for (is_source_lost, is_replica_killed) in [(true, false), (true, true), (false, true)] {
        let mut trio = Trio::start(&format!("{ORDERS} CREATE TABLE other (id int PRIMARY KEY)")).await;
        let backup = trio.back_up().await;
        trio.run(LOST).await;
        trio.assert_returns("orders").await;
        let writer = trio.begin("LOCK orders IN ROW EXCLUSIVE MODE").await;
        output_of(freshet().args(["source", "recopy", "orders", &trio.decoder.http_address]));
        let reader = trio.catch_up(&trio.replica).await;
        wait_for_row(&reader, "SELECT FROM freshet_tables WHERE state = 'copying'").await;
        let outdated = trio.replica.data.join("outdated");
        let copies = || std::fs::read_dir(&outdated).into_iter().flatten().flatten();
        if is_replica_killed {
            wait_for("a whole copy", async || copies().find(|it| it.path().join("kept-copy").exists())).await;
            trio.replica.restart().await;
        }
        if is_source_lost {
            trio.restore(&backup).await;
            trio.decoder.restart().await;
            trio.assert_returns("orders").await;
            assert_eq!(salvage(kept_by(&trio.replica).await.remove(0), "SELECT note FROM orders").await, ["lost"]);
        } else {
            sql(&writer, "INSERT INTO orders VALUES (0); COMMIT").await;
            wait_for("the copy to go", async || copies().next().is_none().then_some(())).await;
            assert!(kept_by(&trio.replica).await.is_empty());
        }
    }
}

/// On a busy machine the stop may come later than the second for which the rows are only in memory.
#[tokio::test]
async fn a_replica_that_is_stopped_just_after_a_table_has_halted_stores_its_last_rows() {
    let mut trio = Trio::start(&format!("{ORDERS} CREATE TABLE other (id int PRIMARY KEY); {LOST}")).await;
    trio.assert_returns("orders").await;
    let reader = trio.catch_up(&trio.replica).await;
    let _writer = trio.begin("LOCK orders IN ROW EXCLUSIVE MODE").await;
    output_of(freshet().args(["source", "recopy", "orders", &trio.decoder.http_address]));
    wait_for_row(&reader, "SELECT FROM freshet_tables WHERE state = 'copying'").await;
    drop(reader);
    trio.replica.terminate().await;
    let mut copies = std::fs::read_dir(trio.replica.data.join("outdated")).into_iter().flatten().flatten();
    let copy = copies.find(|it| it.path().join("kept-copy").exists()).expect("a last copy");
    assert_eq!(salvage(copy.path(), "SELECT note FROM orders").await, ["lost"]);
}

/// A file in the place of `outdated/` lets no copy be made. So the stop only flushes the store, as a crash may find it.
/// On a busy machine the replica tries to make the copy first, and halts with no flush.
#[tokio::test]
async fn a_replica_whose_files_have_a_halt_and_no_copy_still_has_the_last_rows() {
    let mut trio = Trio::start(&format!("{ORDERS} CREATE TABLE other (id int PRIMARY KEY); {LOST}")).await;
    trio.assert_returns("orders").await;
    let (reader, outdated) = (trio.catch_up(&trio.replica).await, trio.replica.data.join("outdated"));
    std::fs::write(&outdated, "").unwrap();
    let _writer = trio.begin("LOCK orders IN ROW EXCLUSIVE MODE").await;
    output_of(freshet().args(["source", "recopy", "orders", &trio.decoder.http_address]));
    let has_halted =
        async || reader.query_opt("SELECT FROM freshet_tables WHERE state = 'copying'", &[]).await.transpose();
    let _ = wait_for("the table to halt, or the replica", has_halted).await;
    drop(reader);
    trio.replica.terminate().await;

    std::fs::remove_file(&outdated).unwrap();
    trio.replica.restart().await;
    let copies = || std::fs::read_dir(&outdated).into_iter().flatten().flatten().map(|entry| entry.path());
    let copy = wait_for("a whole copy", async || copies().find(|it| it.join("kept-copy").exists())).await;
    assert_eq!(salvage(copy, "SELECT note FROM orders").await, ["lost"]);
}

/// As after a restore from a dump.
#[tokio::test]
async fn a_store_is_kept_once_another_server_has_taken_the_sources_address() {
    let mut trio = Trio::start(&format!("{ORDERS} {LOST}")).await;
    let mut restored = source_with(ORDERS).await;
    restored.crash();
    trio.catch_up(&trio.replica).await;
    put_back(&mut trio, &restored.data).await;
    trio.replica.wait_until("has kept a copy", |status| !status.kept_copies.is_empty() && !status.ready).await;
    assert_eq!(salvage_all(&trio, "SELECT note FROM orders").await, ["lost"]);
}

#[tokio::test]
async fn so_it_is_if_the_url_also_names_a_host_that_is_gone() {
    let mut trio = Trio::start(&format!("{ORDERS} {LOST}")).await;
    let mut restored = source_with(ORDERS).await;
    restored.crash();
    let gone = Link::to(&restored.address).await;
    gone.set(State::Reset);
    trio.decoder.flags = decoder_at(&format!("{},{}", trio.postgres.address, gone.address), &[]).flags.clone();
    trio.decoder.restart().await;
    trio.catch_up(&trio.replica).await;
    put_back(&mut trio, &restored.data).await;
    trio.replica.wait_until("has kept a copy", |status| !status.kept_copies.is_empty()).await;
}

#[tokio::test]
async fn a_stopped_replica_can_be_read_with_no_source_and_then_goes_on() {
    let mut trio = Trio::start(ORDERS).await;
    trio.run(LOST).await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.kill();
    trio.replica.terminate().await;
    assert_eq!(salvage(trio.replica.data.clone(), "SELECT note FROM orders").await, ["lost"]);

    trio.decoder.restart().await;
    trio.replica.restart().await;
    trio.assert_same("orders").await;
    assert_eq!(trio.replica.status().await.totals.base_backups, 0);
}

/// The decoder rests for a second between two readings of sequences. The story is told again if one slips in.
#[tokio::test]
async fn a_sequence_can_be_dumped_once_the_source_is_lost() {
    let mut trio = Trio::start("CREATE TABLE orders (id serial PRIMARY KEY)").await;
    let reader = trio.catch_up(&trio.replica).await;
    expect_failure("pg-dump-fails-once-the-source-is-lost", Shows::Saying("the sequence's value"), async {
        for _ in 0..30 {
            trio.run("INSERT INTO orders DEFAULT VALUES").await;
            trio.catch_up(&trio.replica).await;
            trio.decoder.kill();
            within(3, "the sequence's value", sql(&reader, "SELECT last_value FROM orders_id_seq")).await;
            trio.decoder.restart().await;
        }
    })
    .await;
}

/// The catalog is mirrored a moment after a migration shows. If that comes before the loss, the bug does not show.
#[tokio::test]
async fn the_catalog_can_be_read_if_the_source_is_lost_just_after_a_migration() {
    let mut trio = Trio::start(ORDERS).await;
    let reader = trio.catch_up(&trio.replica).await;
    let listed = "SELECT tablename FROM pg_tables WHERE tablename = 'orders'";
    assert_eq!(sql(&reader, listed).await, ["orders"]);
    trio.run("ALTER TABLE orders ADD late int").await;
    wait_for("the column", async || reader.simple_query("SELECT late FROM orders").await.ok()).await;
    trio.decoder.kill();
    drop(reader);
    trio.replica.terminate().await;
    let mut copy = Node::new(Role::Replica, &["--salvage"]);
    copy.data = trio.replica.data.clone();
    copy.restart().await;
    let reader = copy.connect().await;
    expect_failure("kept-copy-has-no-catalog-after-a-migration", Shows::SometimesSaying("the catalog"), async {
        let answer = within(3, "the catalog", rows_or_refusal(&reader, listed)).await;
        assert_eq!(answer, Ok(vec!["orders".into()]), "the catalog");
    })
    .await;
}
