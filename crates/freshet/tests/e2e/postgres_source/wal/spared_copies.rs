//! Migrations that the manual says cost no copy, in the circumstances that make that hard.

use super::super::{ORDERS, Trio, many_orders};

#[tokio::test]
async fn a_table_moves_beside_a_load_of_another() {
    let trio = Trio::following(&format!("{ORDERS} {}", many_orders(0))).await;
    trio.create_tablespace().await;
    let load = "CREATE TABLE tiers (name text PRIMARY KEY); INSERT INTO tiers VALUES ('cold');";
    trio.run(&format!("{load} ALTER TABLE orders SET TABLESPACE cold; ALTER TABLE tiers SET TABLESPACE cold")).await;
    trio.assert_streamed("orders").await;
    trio.assert_streamed("tiers").await;
}
