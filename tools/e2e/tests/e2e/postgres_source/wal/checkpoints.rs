//! The catalog outlives its session, its decoder and its server, so a migration beside an open job costs no copy.

use std::fs;
use std::path::PathBuf;

use freshet_env::Env;
use freshet_log::control;
use freshet_net::status::Duty;
use freshet_translate::following::CheckpointPlace;
use freshet_types::Lsn;
use tokio_postgres::Client;

use super::super::failover::{follow, hosts, servers};
use super::super::promises::wait_for_log;
use super::super::repeated_keys::{ALARM, assert_is_never_folded, unchecked};
use super::super::{ORDERS, Trio, decoder_at, many_orders, source_with};
use crate::harness::{Node, Postgres, sql, wait_for};

const RESTORED: &str = "the catalog goes on from its checkpoint";
const EVENTS: &str = "CREATE TABLE events (day int, id int, PRIMARY KEY (day, id)) PARTITION BY LIST (day);
                      CREATE TABLE lines (id int PRIMARY KEY, n int); INSERT INTO lines VALUES (1, 1);";

fn directory(decoder: &Node) -> PathBuf {
    decoder.data.join("catalog-checkpoint")
}

fn place_of(decoder: &Node) -> Option<CheckpointPlace> {
    let head = control::read::<(CheckpointPlace, Vec<String>)>(&Env::system(), &directory(decoder).join("head"));
    Some(head.unwrap()?.0)
}

fn has_on_disk(decoder: &Node, text: &str) -> bool {
    let mut files = fs::read_dir(directory(decoder)).unwrap().filter_map(|it| fs::read(it.unwrap().path()).ok());
    files.any(|bytes| bytes.windows(text.len()).any(|it| it == text.as_bytes()))
}

fn restorations(decoder: &Node) -> usize {
    decoder.log().matches(RESTORED).count()
}

impl Trio {
    /// Waits until a decoder has a checkpoint of all that has been done so far, and one that outlasts the server.
    async fn wait_for_checkpoint(&self, decoder: &Node) {
        self.run("SELECT pg_logical_emit_message(true, 'test', '')").await;
        let after: Lsn = self.run("SELECT pg_switch_wal()").await[0].parse().unwrap();
        wait_for("a checkpoint", async || {
            self.run("SELECT pg_logical_emit_message(true, 'test', '')").await;
            place_of(decoder).filter(|place| place.end > after && place.outlasts_the_server())
        })
        .await;
    }

    /// A job that has made a partition, and has loaded some of it.
    async fn begin_loading(&self, day: u32) -> Client {
        self.run(&format!("CREATE TABLE day{day} PARTITION OF events FOR VALUES IN ({day})")).await;
        self.begin(&format!("INSERT INTO events SELECT {day}, generate_series(1, 20000)")).await
    }

    /// Migrates beside an open load, which would keep a polled catalog from proving the load's partition.
    async fn assert_migrates_beside(&self, job: Client, day: u32) {
        self.run_each(&[
            "ALTER TABLE lines ADD m int DEFAULT 7",
            "UPDATE lines SET id = 2",
            "ALTER TABLE lines DROP n",
        ])
        .await;
        self.assert_same("lines").await;
        assert_eq!(self.read("SELECT count(*) FROM events").await, ["0"]);
        sql(&job, "COMMIT").await;
        assert_eq!(self.read("SELECT count(*) FROM events").await, ["20000"]);
        let copies = ["lines", &format!("day{day}")].map(|table| self.copies_of(table));
        assert_eq!((restorations(&self.decoder), copies), (1, [0, 0]), "{}", self.decoder.log());
    }
}

#[tokio::test]
async fn a_migration_that_is_open_across_a_restart_costs_no_copy() {
    let mut trio = Trio::following(&format!("{ORDERS} {EVENTS} {}", many_orders(0))).await;
    let migration = trio.begin("SAVEPOINT s; ALTER TABLE orders ADD n int DEFAULT 1; UPDATE orders SET n = id").await;
    sql(&migration, "ALTER TABLE orders RENAME note TO remark").await;
    // The server's checkpoint puts the migration's first changes out of a new reading's reach.
    trio.run("CHECKPOINT").await;
    // So much WAL makes the migration old, and its rows are then read by the second cursor.
    trio.pass_rounds(1).await;
    trio.wait_for_checkpoint(&trio.decoder).await;
    trio.decoder.kill();
    let job = trio.begin_loading(1).await;
    sql(&migration, "ALTER TABLE orders DROP remark; UPDATE orders SET n = -n WHERE id % 3 = 0").await;
    trio.decoder.restart().await;

    trio.assert_migrates_beside(job, 1).await;
    sql(&migration, "COMMIT").await;
    trio.assert_streamed("orders").await;
}

#[tokio::test]
async fn the_partner_has_the_catalog_when_it_takes_over() {
    let postgres = source_with(&format!("{ORDERS} {EVENTS}")).await;
    let [mut decoder, mut standby] = [(); 2].map(|()| decoder_at(&postgres.address, &["--read", "wal"]));
    let both = ["--decoders".into(), format!("{},{}", decoder.peer_address, standby.peer_address)];
    for node in [&mut decoder, &mut standby] {
        node.flags.extend(both.clone());
        node.restart().await;
    }
    let mut trio = Trio { replica: Node::replica(&[&standby], &[]).await, decoder, postgres };
    trio.wait_for_hand_overs(1).await;
    let _old = trio.begin(&many_orders(0)).await;
    trio.wait_for_checkpoint(&standby).await;

    trio.decoder.kill();
    let job = trio.begin_loading(1).await;
    std::mem::swap(&mut trio.decoder, &mut standby);
    trio.decoder.wait_until("takes over", |status| status.duty == Some(Duty::Alone)).await;
    trio.assert_migrates_beside(job, 1).await;
}

#[tokio::test]
async fn the_catalog_outlasts_a_crash_of_the_source() {
    let mut trio = Trio::following(&format!("{ORDERS} {EVENTS}")).await;
    let _lost = trio.begin(&format!("ALTER TABLE lines RENAME n TO lost; {}", many_orders(0))).await;
    trio.wait_for_checkpoint(&trio.decoder).await;
    trio.decoder.kill();
    trio.postgres.crash();
    trio.postgres.restart().await;
    let job = trio.begin_loading(1).await;
    trio.decoder.restart().await;
    trio.assert_migrates_beside(job, 1).await;
}

#[tokio::test]
async fn the_catalog_outlasts_a_failover() {
    let (primary, mut other) = servers(17).await;
    sql(&primary.connect().await, EVENTS).await;
    let decoder = decoder_at(&hosts(&primary, &other), &["--read", "wal"]);
    let mut trio = follow(primary, decoder).await;
    trio.wait_for_hand_overs(1).await;
    let (on_standby, has_slot) = (other.connect().await, "SELECT FROM pg_replication_slots WHERE slot_name ~ '_wal_'");
    wait_for("the standby to have a slot", async || sql(&on_standby, has_slot).await.pop()).await;
    trio.wait_for_checkpoint(&trio.decoder).await;
    trio.decoder.kill();
    let end = &trio.run("SELECT pg_current_wal_flush_lsn()").await[0];
    let has_all = format!("SELECT WHERE pg_last_wal_replay_lsn() >= '{end}'");
    wait_for("the standby to catch up", async || sql(&on_standby, &has_all).await.pop()).await;
    trio.postgres.crash();
    trio.promote(&mut other).await;
    let job = trio.begin_loading(1).await;
    trio.decoder.restart().await;
    trio.assert_migrates_beside(job, 1).await;
}

#[tokio::test]
async fn a_checkpoint_has_no_default_of_an_excluded_column_and_goes_when_more_is_excluded() {
    let [shown, early, late, open] = ["8f14e45fceea", "c9f0f895fb98", "45c48cce2e2d", "d3d9446802a4"];
    let users = format!(
        "CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1);
         ALTER TABLE users ADD secret text DEFAULT '{early}', ADD note text DEFAULT '{shown}';
         CREATE TABLE cards (id int PRIMARY KEY); CREATE TABLE keys (id int PRIMARY KEY)"
    );
    let mut trio = Trio::start_with(&users, &["--read", "wal", "--exclude-columns", "secret"]).await;
    trio.wait_for_hand_overs(1).await;
    trio.run(&format!("ALTER TABLE cards ADD secret text DEFAULT '{late}'")).await;
    let migration = trio.begin(&format!("ALTER TABLE keys ADD secret text DEFAULT '{open}'")).await;
    trio.wait_for_checkpoint(&trio.decoder).await;
    trio.decoder.kill();
    assert_eq!([shown, early, late, open].map(|it| has_on_disk(&trio.decoder, it)), [true, false, false, false]);

    trio.decoder.restart().await;
    sql(&migration, "INSERT INTO keys VALUES (1); COMMIT").await;
    trio.run_each(&["ALTER TABLE users ADD n int DEFAULT 2", "INSERT INTO users VALUES (2, 'x', 'y')"]).await;
    assert_eq!(trio.read("SELECT * FROM users JOIN keys USING (id)").await, [format!("1|{shown}|2")]);
    assert_eq!((restorations(&trio.decoder), trio.copies_of("users"), trio.copies_of("keys")), (1, 0, 0));

    trio.decoder.kill();
    *trio.decoder.flags.last_mut().unwrap() = "secret,note".into();
    trio.decoder.restart().await;
    wait_for("the column to go", async || (!has_on_disk(&trio.decoder, shown)).then_some(())).await;
    trio.wait_for_checkpoint(&trio.decoder).await;
    assert!(!has_on_disk(&trio.decoder, shown) && restorations(&trio.decoder) == 1);
}

#[tokio::test]
async fn nor_has_it_one_in_a_dead_tuple_whose_column_has_been_dropped_or_rolled_back() {
    let [shown, dropped, rolled_back] = ["8f14e45fceea", "c9f0f895fb98", "45c48cce2e2d"];
    let tables = "CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE cards (id int PRIMARY KEY, secret text)";
    let mut trio = Trio::start_with(tables, &["--read", "wal", "--exclude-columns", "secret"]).await;
    trio.wait_for_hand_overs(1).await;
    trio.run_each(&[
        &format!("BEGIN; ALTER TABLE users ADD secret text DEFAULT '{rolled_back}'; ROLLBACK"),
        &format!("ALTER TABLE users ADD note text DEFAULT '{shown}'"),
        &format!("ALTER TABLE users ADD secret text DEFAULT '{dropped}'"),
        "ALTER TABLE users DROP secret",
    ])
    .await;
    trio.wait_for_checkpoint(&trio.decoder).await;
    trio.decoder.kill();
    assert_eq!([shown, dropped, rolled_back].map(|it| has_on_disk(&trio.decoder, it)), [true, false, false]);
}

#[tokio::test]
async fn nor_one_whose_number_an_open_transaction_has_given_to_another_column() {
    let [shown, rolled_back] = ["8f14e45fceea", "45c48cce2e2d"];
    let tables = "CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE cards (id int PRIMARY KEY, secret text)";
    let mut trio = Trio::start_with(tables, &["--read", "wal", "--exclude-columns", "secret"]).await;
    trio.wait_for_hand_overs(1).await;
    let steps = format!(
        "SAVEPOINT s; ALTER TABLE users ADD secret text DEFAULT '{rolled_back}'; ROLLBACK TO s;
         ALTER TABLE users ADD note text DEFAULT '{shown}'"
    );
    let _migration = trio.begin(&steps).await;
    trio.wait_for_checkpoint(&trio.decoder).await;
    trio.decoder.kill();
    assert_eq!([shown, rolled_back].map(|it| has_on_disk(&trio.decoder, it)), [true, false]);
}

#[tokio::test]
async fn the_mirror_goes_on_from_the_checkpoint_and_has_what_changed_meanwhile() {
    let postgres = Postgres::start_with(&["wal_level=logical", "log_statement=all"]).await;
    sql(&postgres.connect().await, &format!("{ORDERS} {EVENTS}")).await;
    let mut trio = Trio::reading_wal_of(postgres).await;
    let columns = "SELECT attrelid::regclass, attname, col_description(attrelid, attnum) FROM pg_attribute
                   WHERE attrelid >= 16384 AND attnum > 0 ORDER BY attrelid, attnum";
    assert_eq!(trio.read(columns).await, trio.run(columns).await);
    trio.wait_for_checkpoint(&trio.decoder).await;
    trio.decoder.kill();
    // Only the shard of the built-in objects has the keywords.
    let whole_readings = |trio: &Trio| trio.postgres.log().matches("FROM pg_get_keywords()\n").count();
    let before = whole_readings(&trio);
    trio.run_each(&["ALTER TABLE lines RENAME n TO m", "COMMENT ON COLUMN orders.id IS 'new'", "DROP TABLE events"])
        .await;
    trio.decoder.restart().await;
    assert_eq!(trio.read(columns).await, trio.run(columns).await);
    assert!(before > 0 && whole_readings(&trio) == before, "{}", trio.decoder.log());
}

#[tokio::test]
async fn a_table_that_has_had_an_excluded_name_while_no_decoder_ran_needs_no_trace_of_that() {
    let schema = format!("{ORDERS} CREATE TABLE audit (id int PRIMARY KEY); CREATE ROLE app");
    let mut trio = Trio::start_with(&schema, &["--read", "wal", "--exclude", "audit"]).await;
    trio.wait_for_checkpoint(&trio.decoder).await;
    trio.decoder.kill();
    trio.run_each(&[
        "CREATE TABLE tags (LIKE audit INCLUDING ALL)",
        "ALTER TABLE tags OWNER TO app",
        "DROP TABLE audit; CREATE TABLE audit (line text CONSTRAINT by_line PRIMARY KEY)",
        "ALTER TABLE audit RENAME TO trail",
    ])
    .await;
    trio.decoder.restart().await;
    trio.assert_streamed("tags").await;
    assert!(trio.replica.connect().await.simple_query("TABLE trail").await.is_err(), "trail is replicated");
}

#[tokio::test]
async fn a_key_that_is_distrusted_is_judged_again_although_the_wal_shows_no_change() {
    let old = unchecked("orders", "INSERT INTO orders SELECT generate_series(1, 50), 'old'");
    let trio = Trio::following(&format!("{ORDERS} {old}")).await;
    wait_for("the copy", async || trio.catch_up(&trio.replica).await.simple_query("TABLE orders").await.ok()).await;
    trio.wait_for_checkpoint(&trio.decoder).await;
    trio.run("INSERT INTO orders SELECT generate_series(41, 60), 'new'").await;
    wait_for_log(&trio.decoder, ALARM).await;
    assert_is_never_folded(&trio, "orders").await;
    assert_eq!(restorations(&trio.decoder), 0);
}

#[tokio::test]
async fn a_damaged_checkpoint_is_replaced() {
    let mut trio = Trio::following(ORDERS).await;
    trio.wait_for_checkpoint(&trio.decoder).await;
    trio.decoder.kill();
    for path in fs::read_dir(directory(&trio.decoder)).unwrap().map(|it| it.unwrap().path()) {
        if !path.ends_with("head") {
            fs::write(path, "damaged").unwrap();
        }
    }
    trio.run("ALTER TABLE orders ADD n int DEFAULT 1; INSERT INTO orders VALUES (1)").await;
    trio.decoder.restart().await;
    trio.assert_streamed("orders").await;
    trio.wait_for_checkpoint(&trio.decoder).await;
    assert_eq!(restorations(&trio.decoder), 0);
    trio.reconnect().await;
    assert_eq!(restorations(&trio.decoder), 1);
}

/// No record then says whose a subtransaction is.
#[tokio::test]
async fn a_migration_in_a_savepoint_at_a_lower_wal_level_is_not_missed() {
    let mut trio = Trio::following(&format!("{ORDERS} INSERT INTO orders VALUES (1, 'a')")).await;
    trio.wait_for_checkpoint(&trio.decoder).await;
    trio.decoder.kill();
    trio.postgres.restart_with("wal_level=replica").await;
    trio.run("BEGIN; SAVEPOINT s; ALTER TABLE orders RENAME note TO remark; COMMIT").await;
    trio.postgres.restart_with("wal_level=logical").await;
    trio.decoder.restart().await;
    assert_eq!(trio.read("SELECT remark FROM orders").await, ["a"]);
    assert_eq!(restorations(&trio.decoder), 1);
}
