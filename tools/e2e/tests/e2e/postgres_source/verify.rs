//! `freshet verify`, with the decoder reading the source's rows.

use std::cell::Cell;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::promises::follow;
use super::{ORDERS, Trio, many_orders, source_with};
use crate::cluster::Site;
use crate::harness::link::{Link, State};
use crate::harness::{Postgres, assert_mentions, output_of, sql, wait_for};
use crate::verify::verify_nodes;

async fn verify(trio: &Trio, flags: &[&str]) -> (bool, String) {
    verify_nodes([&trio.decoder, &trio.replica], flags).await
}

#[tokio::test]
async fn a_replica_agrees_with_the_source_while_commits_go_on() {
    let trio = Trio::start(&format!("{ORDERS} {}", many_orders(0))).await;
    trio.run("ALTER TABLE orders ADD edits int; UPDATE orders SET edits = 0 WHERE id < 3").await;
    trio.catch_up(&trio.replica).await;

    let is_done = Cell::new(false);
    let write = async |id: u32| {
        let client = trio.postgres.connect().await;
        while !is_done.get() {
            sql(&client, &format!("UPDATE orders SET edits = edits + 1 WHERE id = {id}")).await;
        }
    };
    let check = async {
        for _ in 0..5 {
            let (agree, report) = verify(&trio, &[]).await;
            assert!(agree && report.contains(" 20000 "), "{report}");
        }
        is_done.set(true);
    };
    tokio::join!(write(0), write(1), write(2), check);
    trio.wait_on_source("count(*) = 1 FROM pg_replication_slots").await;
}

#[tokio::test]
async fn a_change_that_the_stream_cannot_reveal_is_found() {
    // Only its output function knows that this type prints a name.
    let seas =
        "CREATE TYPE book; CREATE FUNCTION book_in(cstring) RETURNS book STRICT LANGUAGE internal AS 'regclassin';
        CREATE FUNCTION book_out(book) RETURNS cstring STRICT LANGUAGE internal AS 'regclassout';
        CREATE TYPE book (INPUT = book_in, OUTPUT = book_out, LIKE = oid);
        CREATE TABLE seas (id int PRIMARY KEY, charted_in book); CREATE VIEW atlas AS SELECT;";
    let trio = Trio::start(&format!("{ORDERS} {seas} INSERT INTO seas VALUES (1, 'atlas')")).await;
    let job = trio.begin("INSERT INTO orders VALUES (1)").await;
    assert_mentions(&verify(&trio, &["--wait", "200ms"]).await.1, &["once its open transactions have ended"]);
    sql(&job, "ALTER VIEW atlas RENAME TO chart; COMMIT").await;

    let (agree, report) = verify(&trio, &[]).await;
    let differing: Vec<_> = report.lines().filter_map(|line| line.strip_prefix("  ")?.split(' ').next()).collect();
    assert_eq!((agree, differing), (false, vec!["seas"]), "{report}");
    assert_mentions(&report, &["freshet source recopy"]);
}

#[tokio::test]
async fn a_table_that_is_emptied_after_the_snapshot_is_skipped_and_the_others_are_compared() {
    let mut trio = Trio::start(&format!("{ORDERS} {} CREATE TABLE staging (id int PRIMARY KEY)", many_orders(0))).await;
    let link = Link::to(&trio.decoder.peer_address).await;
    trio.replica.flags = vec!["--upstream".into(), link.address.clone()];
    trio.replica.restart().await;
    // No table is read until the replica has reached the snapshot.
    link.set(State::Cut);
    let emptying = async {
        let source = trio.postgres.connect().await;
        for _ in 0..150 {
            sql(&source, "SELECT pg_sleep(0.02)").await;
            sql(&source, "TRUNCATE staging; INSERT INTO staging VALUES (1)").await;
        }
        link.set(State::Open);
    };
    let ((), (agree, report)) = tokio::join!(emptying, verify(&trio, &["--allow-skipped"]));
    assert!(agree && report.contains(" 20000 "), "{report}");
}

/// Runs `verify` while each of `loads` is repeated in a session of its own.
async fn verify_beside(trio: &Trio, loads: &[&str], flags: &[&str]) -> (bool, String) {
    let repeat = async |statements: &&str| {
        let client = trio.postgres.connect().await;
        loop {
            sql(&client, statements).await;
        }
    };
    tokio::select! {
        outcome = verify(trio, flags) => outcome,
        _ = futures::future::join_all(loads.iter().map(repeat)) => unreachable!("the loads have no end"),
    }
}

const EDIT: &str = "UPDATE orders SET note = random()::text WHERE id = 1; SELECT pg_sleep(0.002)";

#[tokio::test]
async fn a_table_that_is_emptied_without_pause_keeps_no_other_from_being_compared() {
    let trio = Trio::start(&format!("{ORDERS} {} CREATE TABLE staging (id int PRIMARY KEY)", many_orders(0))).await;
    let empty = "TRUNCATE staging; INSERT INTO staging VALUES (1); COMMIT; SELECT pg_sleep(0.002)";
    let (agree, report) = verify_beside(&trio, &[empty, EDIT], &["--allow-skipped"]).await;
    assert!(agree && report.contains(" 20000 "), "{report}");
}

/// Each loader's transaction lasts until another's has rolled back its savepoints, so one is always open.
#[tokio::test]
async fn tables_are_compared_beside_transactions_that_roll_back_many_savepoints() {
    let trio = Trio::start(&format!("{ORDERS} {} CREATE TABLE tries (id int PRIMARY KEY)", many_orders(0))).await;
    let roll_back = "SAVEPOINT a; INSERT INTO tries VALUES (1); ROLLBACK TO a; RELEASE a;".repeat(600);
    let mut open = trio.begin(&roll_back).await;
    let overlap = async {
        loop {
            sql(&std::mem::replace(&mut open, trio.begin(&roll_back).await), "SELECT pg_sleep(0.1); COMMIT").await;
        }
    };
    let (agree, report) = tokio::select! { it = verify_beside(&trio, &[EDIT], &[]) => it, never = overlap => never };
    assert!(agree && report.contains(" 20000 "), "{report}");
}

#[tokio::test]
async fn a_local_cluster_is_verified_while_its_spare_decoder_is_down() {
    let (postgres, site) = (source_with(&format!("{ORDERS} INSERT INTO orders VALUES (1)")).await, Site::new());
    output_of(&mut site.up(&format!("--decoders 2 --replicas 1 --detach --source {}", postgres.url())));
    let spare = wait_for("a standby", async || {
        let status: Value = serde_json::from_str(&output_of(&mut site.freshet("status --json"))).unwrap();
        Some(status["nodes"].as_array()?.iter().find(|node| node["duty"] == "standby")?["name"].clone())
    })
    .await;
    let pid = site.nodes().iter().find(|node| node["name"] == spare).unwrap()["pid"].as_i64().unwrap();
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL).unwrap();
    assert_mentions(&output_of(&mut site.freshet("verify")), &["r1 agrees"]);
}

/// An extension that has each plain query of `orders` read `archive`. Like TimescaleDB, it leaves one with `ONLY` alone.
const PLANNER_HOOK: &str = r#"
    #include "postgres.h"
    #include "catalog/namespace.h"
    #include "fmgr.h"
    #include "optimizer/planner.h"
    #include "parser/parse_relation.h"
    #include "storage/lmgr.h"
    #include "utils/lsyscache.h"

    PG_MODULE_MAGIC;

    static PlannedStmt *plan(Query *query, const char *text, int options, ParamListInfo parameters) {
        RangeTblEntry *from = list_length(query->rtable) == 1 ? linitial(query->rtable) : NULL;
        if (from && from->rtekind == RTE_RELATION && from->inh && strcmp(get_rel_name(from->relid), "orders") == 0) {
            Oid archive = get_relname_relid("archive", get_rel_namespace(from->relid));
            LockRelationOid(archive, AccessShareLock);
            getRTEPermissionInfo(query->rteperminfos, from)->relid = archive;
            from->relid = archive;
        }
        return standard_planner(query, text, options, parameters);
    }

    void _PG_init(void) { planner_hook = plan; }"#;

#[tokio::test]
async fn a_table_whose_rows_an_unknown_extension_keeps_is_not_found_to_agree() {
    let postgres = Postgres::start_with_headers(&["wal_level=logical"]).await;
    let library = postgres.build_library(PLANNER_HOOK);
    let schema = format!(
        "{ORDERS} CREATE TABLE archive (LIKE orders INCLUDING ALL); INSERT INTO archive VALUES (1);
         CREATE ROLE app; CREATE TABLE owned (id int PRIMARY KEY); CREATE INDEX ON owned ((-id));
         ALTER TABLE owned OWNER TO app; GRANT CREATE ON SCHEMA public TO app;
         ALTER DATABASE postgres SET session_preload_libraries = '{}'",
        library.display()
    );
    sql(&postgres.connect().await, &schema).await;
    let trio = follow(postgres, &[]).await;
    assert_eq!((trio.run("SELECT id FROM orders").await.len(), trio.read("SELECT id FROM orders").await.len()), (1, 0));
    let (agree, report) = verify(&trio, &[]).await;
    let skipped = Vec::from_iter(report.lines().filter_map(|line| Some(line.split_once(" was skipped")?.0)));
    assert_eq!((agree, skipped), (false, vec!["orders"]), "{report}");
    assert_mentions(&report, &["other than its own pages"]);
}

/// The hook has no extension of its own, so any other stands for that.
#[tokio::test]
async fn it_is_set_aside_if_the_extension_keeps_its_rows_as_its_copy_begins() {
    let postgres = Postgres::start_with_headers(&["wal_level=logical"]).await;
    let library = postgres.build_library(PLANNER_HOOK);
    let schema = format!(
        "{ORDERS} CREATE TABLE archive (LIKE orders INCLUDING ALL); INSERT INTO archive VALUES (1); CREATE EXTENSION citext;
         ALTER DATABASE postgres SET session_preload_libraries = '{}'",
        library.display()
    );
    sql(&postgres.connect().await, &schema).await;
    let trio = follow(postgres, &[]).await;
    trio.assert_returns("archive").await;
    let refusal = trio.catch_up(&trio.replica).await.simple_query("SELECT id FROM orders").await.unwrap_err();
    assert_mentions(&format!("{refusal:?}"), &["other than its own pages"]);
}
