//! An update that changes a row's key and leaves its TOASTed value alone reaches replicas without that value.

use super::Trio;
use crate::harness::wait_for;

#[tokio::test]
async fn a_long_value_is_not_stored_again_under_every_key_that_its_row_has_passed_through() {
    let schema = "CREATE TABLE list (position int PRIMARY KEY, document text);
        INSERT INTO list SELECT k, (SELECT string_agg(md5(k || ' ' || g), '') FROM generate_series(1, 3000) g)
        FROM generate_series(1, 30) k";
    let mut trio = Trio::start(schema).await;
    trio.assert_returns("list").await;
    trio.replica.terminate().await;
    trio.replica.restart().await;
    let before = trio.replica.status().await.disk.store_bytes;
    trio.run("DO $$ BEGIN FOR i IN 1..100 LOOP UPDATE list SET position = position + 1000; END LOOP; END $$").await;
    // The store grows when the vacuum fills in the moved rows, and then their table is folded.
    let mut peak = before;
    wait_for("the vacuum", async || {
        let bytes = trio.replica.status().await.disk.store_bytes;
        assert!(bytes < 5 * before, "the store has grown from {before} to {bytes} bytes");
        peak = peak.max(bytes);
        (peak > before + before / 2 || trio.replica.status().await.totals.folds > 0).then_some(())
    })
    .await;
    trio.assert_same("list").await;
}
