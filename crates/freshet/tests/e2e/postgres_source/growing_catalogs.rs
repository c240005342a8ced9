//! Catalogs that are wide, or that grow fast: what following them costs the source and the decoder.

use super::promises::wait_for_answer;
use super::{ORDERS, Trio};

/// A table of 1,200 columns with defaults, in 32 partitions.
fn features() -> String {
    let columns = String::from_iter((0..1200).map(|n| format!(", feature_{n} real DEFAULT 0")));
    let partition =
        |n| format!("CREATE TABLE features_{n} PARTITION OF features FOR VALUES WITH (MODULUS 32, REMAINDER {n});");
    let partitions = String::from_iter((0..32).map(partition));
    format!("CREATE TABLE features (id int PRIMARY KEY {columns}) PARTITION BY HASH (id); {partitions}")
}

const RECENT: &str = "INSERT INTO orders VALUES (1); CREATE VIEW recent AS SELECT id FROM orders;";

#[tokio::test]
async fn the_defaults_of_wide_tables_are_mirrored_and_hold_up_no_migration() {
    let trio = Trio::start(&format!("{ORDERS} {RECENT} {} ANALYZE", features())).await;
    let migrate = async {
        loop {
            trio.run("BEGIN; SET lock_timeout = '10s'; LOCK orders; ROLLBACK; SELECT pg_sleep(0.1)").await;
        }
    };
    tokio::select! {
        () = wait_for_answer(&trio.replica, "TABLE recent", "1") => {}
        () = migrate => {}
    }
    let printed =
        "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'features_7'::regclass AND adnum = 9";
    wait_for_answer(&trio.replica, printed, "0").await;
}
