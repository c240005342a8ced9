//! A key's index is broken, and the catalog does not show it. Only a count of the rows, or a look at the collations, can.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use tempfile::TempDir;
use tokio_postgres::error::SqlState;

use super::locales::answer;
use super::promises::{PGOUTPUT, follow, wait_for_log};
use super::{ORDERS, Trio, decoder_at, many_orders, source_with};
use crate::harness::{Node, Postgres, Shows, expect_failure, output_of, sql, wait_for};

/// What a replica logs of a table whose rows are fewer or more than its balance.
pub const ALARM: &str = "do not add up";

/// Statements that write a table while the index of its key is switched off.
pub fn unchecked(table: &str, writes: &str) -> String {
    let switch = |state| format!("UPDATE pg_index SET indisready = {state} WHERE indrelid = '{table}'::regclass");
    format!("{}; {writes}; {};", switch(false), switch(true))
}

/// Waits until the replica has all rows of a table that repeats keys, or with `pgoutput` has set it aside.
/// Its first answer must be right. Unlike an ordered query, this uses no index.
pub async fn assert_is_never_folded(trio: &Trio, table: &str) {
    let (replica, query) = (trio.catch_up(&trio.replica).await, format!("SELECT count(*) FROM (TABLE {table}) AS t"));
    let wanted = trio.run(&format!("TABLE {table}")).await.len() as i64;
    let answer = wait_for("an answer or a lasting refusal", async || match replica.query_one(&query, &[]).await {
        Ok(row) => Some(Ok(row.get::<_, i64>(0))),
        Err(error) if error.code() == Some(&SqlState::OBJECT_IN_USE) => None,
        Err(error) => Some(Err(error.as_db_error().and_then(|it| it.hint()).unwrap_or_default().to_owned())),
    });
    match answer.await {
        Ok(rows) => assert_eq!(rows, wanted, "the number of rows"),
        Err(hint) => assert!(hint.contains("REINDEX") && !trio.run(PUBLICATIONS).await.is_empty(), "{hint}"),
    }
}

const PUBLICATIONS: &str = "SELECT pubname FROM pg_publication";
const OLD_ORDERS: &str = "INSERT INTO orders SELECT generate_series(1, 50), 'old';";
const NEW_ORDERS: &str = "INSERT INTO orders SELECT generate_series(41, 60), 'new'";
const MEND: &str = "DELETE FROM orders WHERE id + 0 > 40 AND note = 'old'; REINDEX TABLE orders";

#[tokio::test]
async fn keys_that_were_repeated_before_the_first_copy_are_not_folded() {
    let trio = Trio::start(&format!("{ORDERS} {OLD_ORDERS} {}", unchecked("orders", NEW_ORDERS))).await;
    assert_is_never_folded(&trio, "orders").await;
    trio.run(MEND).await;
    trio.assert_returns("orders").await;
}

/// The index lacks the old orders, and so lets their keys in again.
async fn trio_with_a_broken_index() -> Trio {
    let trio = Trio::start(&format!("{ORDERS} {}", unchecked("orders", OLD_ORDERS))).await;
    wait_for("the copy", async || trio.catch_up(&trio.replica).await.simple_query("TABLE orders").await.ok()).await;
    trio
}

#[tokio::test]
async fn a_repair_of_keys_that_a_broken_index_let_in_loses_no_rows() {
    let trio = trio_with_a_broken_index().await;
    trio.run(&format!("{NEW_ORDERS}; {MEND}")).await;
    trio.assert_returns("orders").await;
}

/// A lock keeps the source's count from ending. The replica takes the repeated keys and all that follows in one step.
#[tokio::test]
async fn a_count_in_the_background_outlasts_copies_and_leaves_the_old_balance_in_force() {
    let summary = "CREATE MATERIALIZED VIEW summary AS SELECT 1 AS n";
    let schema = format!("{ORDERS} {} {summary}", unchecked("orders", OLD_ORDERS));
    let trio = follow(source_with(&schema).await, &PGOUTPUT).await;
    wait_for("the copy", async || trio.catch_up(&trio.replica).await.simple_query("TABLE orders").await.ok()).await;
    trio.assert_returns("summary").await;
    trio.replica.pause();
    trio.run(NEW_ORDERS).await;
    let _lock = trio.begin("LOCK orders").await;
    trio.run("CREATE EXTENSION citext").await;
    // The reader of the mirror may wait for that lock too.
    let waiter = "SELECT pid FROM pg_locks JOIN pg_stat_activity USING (pid)
                  WHERE relation = 'orders'::regclass AND NOT granted AND query ~ 'tcp_user_timeout.*LOCK TABLE ONLY'";
    let counter = async || wait_for("the count to wait", async || trio.run(waiter).await.pop()).await;
    let (first, copies) = (counter().await, trio.copies_of("summary"));
    trio.run("REFRESH MATERIALIZED VIEW summary").await;
    wait_for("the view's copy", async || (trio.copies_of("summary") > copies).then_some(())).await;
    assert_eq!(counter().await, first, "the count has begun again");
    trio.replica.resume();
    wait_for_log(&trio.replica, ALARM).await;
}

#[tokio::test]
async fn replicas_find_repeated_keys_by_themselves_also_behind_a_relay() {
    let mut trio = trio_with_a_broken_index().await;
    let follower = Node::replica(&[&trio.replica], &[]).await;
    let relay = std::mem::replace(&mut trio.replica, follower);
    trio.run(NEW_ORDERS).await;
    wait_for_log(&trio.decoder, "a replica's rows of it do not add up").await;
    assert_is_never_folded(&trio, "orders").await;
    trio.run(MEND).await;
    trio.assert_returns("orders").await;
    trio.assert_same_on(&relay, "orders").await;
}

#[tokio::test]
async fn a_key_that_a_broken_index_lets_in_is_not_folded_before_the_next_count() {
    let trio = trio_with_a_broken_index().await;
    trio.run(NEW_ORDERS).await;
    let shows = Shows::SometimesSaying("the number of rows");
    expect_failure("repeated-key-is-folded-until-the-next-count", shows, assert_is_never_folded(&trio, "orders")).await;
}

#[tokio::test]
async fn rows_that_cluster_drops_through_a_broken_index_go() {
    let trio = trio_with_a_broken_index().await;
    trio.run("SET enable_sort = off; CLUSTER orders USING orders_pkey").await;
    assert_eq!(trio.run("TABLE orders").await.len(), 0);
    assert_is_never_folded(&trio, "orders").await;
}

#[tokio::test]
async fn ordinary_work_and_restarts_leave_the_balance_exact() {
    let keyless = "CREATE TABLE notes (note text); ALTER TABLE notes REPLICA IDENTITY FULL;";
    let mut trio = Trio::start(&format!("{ORDERS} {keyless} {}", unchecked("orders", OLD_ORDERS))).await;
    wait_for("the copy", async || trio.catch_up(&trio.replica).await.simple_query("TABLE orders").await.ok()).await;
    let each_in_a_savepoint = "DO $$ BEGIN FOR n IN 100001..110000 LOOP BEGIN
        INSERT INTO orders VALUES (n, 'saved'); PERFORM 1 / (n % 7); EXCEPTION WHEN division_by_zero THEN END; END LOOP; END $$";
    let works = [
        format!(
            "BEGIN; {} SAVEPOINT a; {} DELETE FROM orders WHERE id % 3 = 0; ROLLBACK TO a; END",
            many_orders(1000),
            many_orders(30_000)
        ),
        format!("BEGIN; SAVEPOINT a; {each_in_a_savepoint}; ROLLBACK TO a; {each_in_a_savepoint}; END"),
        "UPDATE orders SET id = -id WHERE id >= 1000 AND id % 2 = 0; INSERT INTO notes VALUES ('a'), ('a')".into(),
        "INSERT INTO orders SELECT generate_series(990, 1010) ON CONFLICT (id) DO UPDATE SET id = excluded.id + 500000"
            .into(),
    ];
    for (number, work) in works.iter().enumerate() {
        trio.run(work).await;
        trio.catch_up(&trio.replica).await;
        match number {
            0 => trio.decoder.restart().await,
            1 => trio.replica.restart().await,
            _ => {}
        }
    }
    // A change of the key's index has the table counted before it is read.
    let recount = async |trio: &Trio, upkeep: &str| {
        trio.run(upkeep).await;
        wait_for("an answer", async || {
            trio.catch_up(&trio.replica).await.simple_query("TABLE orders LIMIT 1").await.ok()
        })
        .await;
        assert_eq!(trio.read("TABLE orders").await.len(), trio.run("TABLE orders").await.len());
        assert!(!trio.replica.log().contains(ALARM), "{}", trio.replica.log());
    };
    recount(&trio, "ALTER TABLE orders CLUSTER ON orders_pkey").await;

    // A replica that starts from a base backup has the balance too: it misses a row when one is folded.
    let follower = Node::replica(&[&trio.replica], &[]).await;
    let _donor = std::mem::replace(&mut trio.replica, follower);
    recount(&trio, "INSERT INTO orders VALUES (0); ALTER TABLE orders SET WITHOUT CLUSTER").await;
    trio.run(&format!("{NEW_ORDERS}; {MEND}")).await;
    trio.assert_returns("orders").await;

    trio.run(&format!("TRUNCATE orders; {} TRUNCATE orders; {} REINDEX TABLE orders", many_orders(1), many_orders(5)))
        .await;
    trio.run("INSERT INTO orders VALUES (1); REINDEX TABLE orders").await;
    trio.assert_returns("orders").await;
    assert_eq!(trio.decoder.log().matches(ALARM).count(), 1);
}

/// A source whose locale `xx_XX` can be given other rules, as by a new C library.
struct Locale(TempDir);

impl Locale {
    fn define(&self, rules: &str) {
        output_of(Command::new("localedef").args(["-i", rules, "-f", "UTF-8"]).arg(self.0.path().join("xx_XX.UTF-8")));
    }
}

#[tokio::test]
async fn a_key_whose_collation_has_changed_is_no_key_until_it_is_rebuilt() {
    let locale = Locale(TempDir::new().unwrap());
    std::fs::set_permissions(&locale.0, Permissions::from_mode(0o755)).unwrap();
    locale.define("C");
    let mut postgres = source_with(ORDERS).await;
    postgres.variables.push(("LOCPATH", locale.0.path().display().to_string()));
    postgres.restart().await;
    let visit = |number| {
        format!(
            "INSERT INTO accounts SELECT (ARRAY['a', 'B', '_c', 'D-'])[n % 4 + 1] || n, {number}
             FROM generate_series(1, 1000) AS n ON CONFLICT (name) DO UPDATE SET visit = {number};"
        )
    };
    let schema = "CREATE COLLATION site (locale = 'xx_XX.UTF-8');
        CREATE TABLE accounts (name text COLLATE site PRIMARY KEY, visit int);";
    sql(&postgres.connect().await, &format!("{schema} {}", visit(1))).await;
    let mut decoder = decoder_at(&postgres.address, &[]);
    decoder.restart().await;
    let mut trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };

    trio.postgres.stop().await;
    trio.postgres.restart().await;
    trio.run(&visit(1)).await;
    assert_eq!(
        (trio.read("SELECT count(*) FROM accounts").await, trio.copies_of("accounts")),
        (vec!["1000".into()], 0)
    );

    trio.postgres.stop().await;
    locale.define("en_US");
    trio.postgres.restart().await;
    trio.run(&visit(2)).await;
    assert!(trio.run("TABLE accounts").await.len() > 1000, "no key has been repeated");
    assert_is_never_folded(&trio, "accounts").await;

    trio.run(
        "SET enable_indexscan = off; SET enable_bitmapscan = off;
         DELETE FROM accounts AS a USING accounts AS b WHERE a.name = b.name AND a.visit < b.visit; REINDEX TABLE accounts",
    )
    .await;
    let (replica, totals) = (trio.catch_up(&trio.replica).await, "SELECT count(*), sum(visit) FROM accounts");
    wait_for("the copy", async || replica.simple_query(totals).await.ok()).await;
    assert_eq!(sql(&replica, totals).await, ["1000|2000"]);
    // No replica ever had a folded row, and the table whose key has no collation was left alone.
    assert_eq!((trio.replica.log().contains(ALARM), trio.copies_of("orders")), (false, 0));
}

#[tokio::test]
async fn a_collated_key_does_not_hold_up_commits_after_a_restart() {
    let accounts =
        "CREATE COLLATION site (locale = 'en_US.UTF-8'); CREATE TABLE accounts (name text COLLATE site PRIMARY KEY)";
    let postgres = Postgres::start_with(&["wal_level=logical", "max_prepared_transactions=1"]).await;
    sql(&postgres.connect().await, accounts).await;
    let mut trio = follow(postgres, &[]).await;
    trio.assert_returns("accounts").await;
    // Of all that a decoder reads, only the time zones need this view.
    trio.run("BEGIN; LOCK pg_timezone_names; PREPARE TRANSACTION 'zones'").await;
    trio.postgres.stop().await;
    trio.postgres.restart().await;
    trio.run("INSERT INTO accounts VALUES ('a')").await;
    assert_eq!(trio.read("TABLE accounts").await, ["a"]);
}

#[tokio::test]
async fn a_transaction_keeps_its_snapshot_while_it_waits_for_a_recount() {
    let visits = "CREATE TABLE visits (id int8 PRIMARY KEY);
        INSERT INTO visits SELECT hashint8extended(g, 0) FROM generate_series(1, 200000) AS g;";
    let trio = Trio::start(&format!("{ORDERS} {visits}")).await;
    let reader = trio.catch_up(&trio.replica).await;
    wait_for("the copy", async || reader.simple_query("TABLE visits LIMIT 1").await.ok()).await;
    let read = "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE orders; SELECT id FROM visits WHERE id = 0; COMMIT";
    let until_shown = async {
        loop {
            match answer(&reader, read).await {
                Ok(rows) if rows == ["0"] => return,
                Ok(_) => {}
                // With a polled catalog the table is altered first, and that does need a later snapshot.
                Err(said) => assert!(said.contains("altered") && sql(&reader, "ROLLBACK").await.is_empty(), "{said}"),
            }
        }
    };
    tokio::join!(trio.run("INSERT INTO visits VALUES (0); REINDEX TABLE visits"), until_shown);
}
