//! A parameter has the type that PostgreSQL infers for it.

use super::super::Trio;

#[tokio::test]
async fn a_parameter_is_typed_by_the_use_that_postgres_meets_first() {
    let trio = Trio::start("CREATE TABLE invoices (id int PRIMARY KEY, due date, paid timestamp, amount int)").await;
    let (source, replica) = (trio.postgres.connect().await, trio.catch_up(&trio.replica).await);
    replica.simple_query("SET enable_nestloop = off").await.unwrap();
    let mut wrong = Vec::new();
    for query in [
        "SELECT sum(CASE WHEN paid <= $1 THEN amount END) FILTER (WHERE due <= $1) FROM invoices GROUP BY ROLLUP (id)",
        "SELECT array_agg(paid <= $1 ORDER BY due <= $1) FROM invoices GROUP BY ROLLUP (id)",
        "SELECT bool_or(paid <= $1) OVER (PARTITION BY due <= $1) FROM invoices",
        "SELECT lag(paid <= $1) OVER (ORDER BY due <= $1) FROM invoices",
        "SELECT rank() OVER (ORDER BY due <= $1, id = $2) FROM invoices WHERE paid <= $1",
        "SELECT id FROM invoices WHERE amount = $1 UNION SELECT $2 ORDER BY 1",
        "SELECT $1 EXCEPT SELECT due FROM invoices",
    ] {
        let wanted = source.prepare(query).await.unwrap().params().to_vec();
        let given = replica.prepare(query).await.map(|statement| statement.params().to_vec());
        if given.as_ref().ok() != Some(&wanted) {
            wrong.push(format!("{query}: {given:?}, and not {wanted:?}"));
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}
