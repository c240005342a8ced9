//! A report written for PostgreSQL runs unchanged. Those in `tests/reports` were written without a look at what a replica
//! supports, so they are kept as they are, whether or not they run.

use freshet_net::status::Role;
use tokio_postgres::Client;

use crate::harness::{Node, Postgres, connect, sql};

const SCHEMA: &str = include_str!("../../reports/schema.sql");
const REPORTS: [&str; 4] = [
    include_str!("../../reports/sales.sql"),
    include_str!("../../reports/customers.sql"),
    include_str!("../../reports/finance.sql"),
    include_str!("../../reports/operations.sql"),
];
const REFUSED_MAX: usize = 10;

#[tokio::test]
async fn everyday_reports_give_the_sources_answers() {
    let postgres = Postgres::start_at_least(15, &["wal_level=logical"]).await;
    let admin = postgres.connect().await;
    sql(&admin, "CREATE DATABASE shop TEMPLATE template0 LOCALE 'en_US.UTF-8'").await;
    sql(&admin, "ALTER DATABASE shop SET TimeZone = 'America/New_York'").await;
    let url = format!("postgres://freshet@{}/shop", postgres.address);
    let source = connect(&url).await.unwrap();
    sql(&source, &format!("{SCHEMA} ANALYZE")).await;
    let mut decoder = Node::new(Role::Decoder, &["--source", &url]);
    decoder.restart().await;
    let node = Node::replica(&[&decoder], &[]).await;
    let replica = node.connect().await;
    let end = &sql(&source, "SELECT pg_current_wal_lsn()").await[0];
    sql(&replica, &format!("WAIT FOR LSN '{end}'")).await;

    let mut refused = Vec::new();
    for report in REPORTS.iter().flat_map(|file| file.split("\n\n")) {
        let expected = answer(&source, report).await.unwrap();
        match answer(&replica, report).await {
            Ok(rows) => assert_eq!(rows, expected, "{report}"),
            Err(error) => refused.push(format!("{report}\n{error:?}")),
        }
    }
    assert!(refused.len() <= REFUSED_MAX, "{} were refused:\n{}", refused.len(), refused.join("\n\n"));
}

/// The columns' names and types, and then the rows.
async fn answer(client: &Client, report: &str) -> Result<Vec<String>, tokio_postgres::Error> {
    let statement = client.prepare(report).await?;
    let columns = statement.columns().iter().map(|column| format!("{} {}", column.name(), column.type_().name()));
    let rows = client.simple_query(report).await?.into_iter().filter_map(|message| match message {
        tokio_postgres::SimpleQueryMessage::Row(row) => {
            Some(format!("{:?}", (0..row.len()).map(|index| row.get(index)).collect::<Vec<_>>()))
        }
        _ => None,
    });
    Ok(columns.chain(rows).collect())
}
