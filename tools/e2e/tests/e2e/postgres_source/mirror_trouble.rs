//! Trouble with the mirror costs only the mirror, and `status` gives the reason.

use super::{ORDERS, Trio};
use crate::harness::{assert_mentions, freshet, output_of, sql};

async fn wait_until_told(trio: &Trio, words: &[&str]) {
    let has_all = |line: &String| words.iter().all(|word| line.contains(word));
    trio.decoder.wait_until("tells of the mirror", |status| status.mirror.iter().any(has_all)).await;
}

#[tokio::test]
async fn status_says_what_the_mirror_lacks_and_why() {
    let trio = Trio::start(ORDERS).await;
    trio.run("DO $$ BEGIN EXECUTE format('COMMENT ON TABLE orders IS %L', repeat('x', 9000000)); END $$").await;
    wait_until_told(&trio, &["pg_description", "too large"]).await;
    assert_mentions(
        &output_of(freshet().args(["status", &trio.decoder.http_address])),
        &["lacks pg_catalog.pg_description"],
    );

    trio.run("CREATE VIEW notes AS SELECT note FROM orders").await;
    let locker = trio.begin("LOCK orders").await;
    trio.run("COMMENT ON SCHEMA public IS 'changed'").await;
    wait_until_told(&trio, &["public.notes", "lock timeout"]).await;
    sql(&locker, "COMMENT ON TABLE orders IS NULL; COMMIT").await;
    trio.decoder.wait_until("has a whole mirror", |status| status.mirror.is_empty()).await;
}

#[tokio::test]
async fn a_mirror_that_always_fails_says_why_and_stops_no_table() {
    let reader = "CREATE ROLE reader LOGIN REPLICATION; ALTER TABLE orders OWNER TO reader;
        GRANT CREATE ON DATABASE postgres TO reader";
    let trio = Trio::start_as("reader", &format!("{ORDERS} {reader}"), &[]).await;
    let right = "EXECUTE ON FUNCTION has_any_column_privilege(name, oid, text)";
    trio.run(&format!("REVOKE {right} FROM PUBLIC; CREATE VIEW notes AS SELECT note FROM orders")).await;
    wait_until_told(&trio, &["cannot be mirrored", "has_any_column_privilege"]).await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.assert_same("orders").await;

    trio.run(&format!("GRANT {right} TO PUBLIC")).await;
    trio.assert_returns("notes").await;
    trio.decoder.wait_until("has a whole mirror", |status| status.mirror.is_empty()).await;
}
