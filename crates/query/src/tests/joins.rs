//! The order of joins comes from the data, and not from the query's text.

use freshet_types::{Table, Type, Value};

use super::MB;
use super::fixture::Fixture;

/// Ten regions, whose 1,000 customers have 50,000 orders.
fn shop() -> (Fixture, [Table; 3]) {
    let fixture = Fixture::new(64 * MB);
    let tables =
        [("regions", 10, 1), ("customers", 1000, 10), ("orders", 50_000, 1000)].map(|(name, rows, parents)| {
            let table = fixture.table(name, &[("id", Type::Int8), ("parent", Type::Int8)], 1);
            fixture.insert(&table, (0..rows).map(|id| vec![Value::Int(id), Value::Int(id * 7 % parents)]));
            table
        });
    fixture.store.flush().unwrap();
    (fixture, tables)
}

/// The tables in the order of the plan, which shows each join's held side first.
async fn tables(fixture: &Fixture, sql: &str) -> Vec<String> {
    let plan = fixture.query(&format!("EXPLAIN {sql}")).await;
    plan.iter().filter_map(|line| Some(line.split_once("TableScan: ")?.1.split_once(',')?.0.to_owned())).collect()
}

#[tokio::test]
async fn the_plan_is_the_same_in_whatever_order_the_tables_are_named() {
    let (fixture, _) = shop();
    for from in
        ["orders o, regions r, customers c", "regions r, orders o, customers c", "customers c, orders o, regions r"]
    {
        let sql =
            |narrowed| format!("SELECT count(*) FROM {from} WHERE o.parent = c.id AND c.parent = r.id AND {narrowed}");
        assert_eq!(tables(&fixture, &sql("r.id % 5 = 1")).await, ["regions", "customers", "orders"], "{from}");
        assert_eq!(fixture.query(&sql("r.id % 5 = 1")).await, ["10000"]);
        assert_eq!(tables(&fixture, &sql("o.id = 77")).await, ["orders", "customers", "regions"], "{from}");
        assert_eq!(fixture.query(&sql("o.id = 77")).await, ["1"]);
    }
}

#[tokio::test]
async fn an_outer_join_holds_the_smaller_side_and_a_later_condition_still_sees_its_nulls() {
    let (fixture, _) = shop();
    let sql = "SELECT count(*), count(r.id) FROM orders o LEFT JOIN regions r ON r.id = o.parent
               JOIN customers c ON c.id = coalesce(r.id, 500) WHERE NOT EXISTS (SELECT FROM regions x WHERE x.id = c.id + 5)";
    assert_eq!(tables(&fixture, sql).await.last().unwrap(), "orders");
    assert_eq!(fixture.query(sql).await, ["49750|250"]);
}

#[tokio::test]
async fn a_table_that_has_grown_is_sampled_again() {
    let (fixture, [regions, ..]) = shop();
    let sql = "SELECT count(*) FROM customers c JOIN regions r ON c.parent = r.id";
    assert_eq!(tables(&fixture, sql).await, ["regions", "customers"]);
    fixture.insert(&regions, (10..20_000).map(|id| vec![Value::Int(id), Value::Int(0)]));
    fixture.store.flush().unwrap();
    assert_eq!(tables(&fixture, sql).await, ["customers", "regions"]);
}

#[tokio::test]
async fn an_outer_join_whose_nulls_could_match_nothing_is_ordered_as_an_inner_one() {
    let (fixture, _) = shop();
    let sql = "SELECT count(*) FROM orders o LEFT JOIN customers c ON c.id = o.parent AND c.id < 500, regions r
               WHERE r.id = c.parent AND r.id % 5 = 1";
    assert_eq!(tables(&fixture, sql).await, ["regions", "customers", "orders"]);
    assert_eq!(fixture.query(sql).await, ["5000"]);
}
