//! Makes the application's tables on the source, and fills them.

use std::ops::Range;
use std::pin::pin;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::SinkExt;
use tokio_postgres::Client;

use super::rows::{
    Account, DAY, EVENT_DAYS, Order, Row, Sizes, TENANT_ROWS, TENANT_TABLES, TenantTable, invoice_row, time,
};
use super::values::query_text;
use crate::node::{Node, only_row, select};
use crate::pool::{WorkerPool, all, joined};

const LOADERS: i64 = 8;
const MESSAGE_BYTES: usize = 256 << 10;

/// Replaces the application's schemas.
pub async fn load(primary: &Node, sizes: Sizes) -> Result<()> {
    let client = primary.connect().await?;
    // One transaction for all would need more locks than a server has by default.
    for schema in
        query_text(&client, "SELECT nspname FROM pg_namespace WHERE nspname ~ '^shop(_tenant_\\d+)?$'").await?
    {
        client.batch_execute(&format!("DROP SCHEMA {} CASCADE", schema[0])).await?;
    }
    client.batch_execute(include_str!("schema.sql")).await.context("the application's primary must be PostgreSQL")?;
    for day in 0..EVENT_DAYS {
        let bounds = format!("FROM ('{}') TO ('{}')", time(day * DAY), time((day + 1) * DAY));
        let partition = format!("CREATE TABLE shop.events_{day} PARTITION OF shop.events FOR VALUES {bounds}");
        client.batch_execute(&partition).await?;
    }

    let pool = WorkerPool::new("loader", LOADERS as usize)?;
    all((0..LOADERS).map(|loader| joined(pool.spawn(load_share(primary.clone(), sizes, loader))))).await?;
    let index = async |statement| anyhow::Ok(primary.connect().await?.batch_execute(statement).await?);
    all(include_str!("indexes.sql").lines().map(index)).await?;
    client.batch_execute("VACUUM ANALYZE").await?;

    // These rows come last, so a load that was cut short is not taken for a whole one.
    let Sizes { accounts, tenants, invoices } = sizes;
    let last = format!(
        "INSERT INTO shop.sizes VALUES ({accounts}, {tenants}, {invoices}); INSERT INTO shop.heartbeat VALUES (1, 0)"
    );
    Ok(client.batch_execute(&last).await?)
}

/// The sizes of a load that no run has changed yet.
pub async fn sizes_of_unused(primary: &Client) -> Result<Sizes> {
    let query = "SELECT accounts, tenants, invoices, beat FROM shop.sizes, shop.heartbeat";
    let row = async { only_row(&select(primary, query).await?.concat()) };
    let [accounts, tenants, invoices, beat] =
        row.await.context("the tables are not there; run with --load-only first")?;
    ensure!(beat == 0, "an earlier run has changed the tables; load them again");
    Ok(Sizes { accounts, tenants, invoices })
}

async fn load_share(primary: Node, sizes: Sizes, loader: i64) -> Result<()> {
    let client = primary.connect().await?;
    let share = |count: i64| -> Range<i64> { count * loader / LOADERS..count * (loader + 1) / LOADERS };
    let accounts = || share(sizes.accounts).map(Account);
    // By time, as an application would have written them: an account's orders do not lie together.
    let orders = || {
        let round = move |number| accounts().map(move |account| Order { account, number });
        (0..).map(round).map(|round| round.filter(|order| order.is_placed(0))).take_while(|it| it.clone().count() > 0)
    };
    copy(&client, "shop.accounts", accounts().map(|account| account.row(0))).await?;
    copy(&client, "shop.orders", orders().flatten().map(|order| order.row(0))).await?;
    copy(&client, "shop.payments", orders().flatten().map(Order::payment_row)).await?;
    copy(&client, "shop.events", orders().flatten().map(Order::event_row)).await?;
    copy(&client, "shop.invoices", share(sizes.invoices).map(|number| invoice_row(number, &sizes))).await?;
    for tenant in share(sizes.tenants) {
        load_tenant(&client, tenant).await?;
    }
    Ok(())
}

async fn load_tenant(client: &Client, tenant: i64) -> Result<()> {
    let count = TENANT_TABLES.len() as i64;
    client.batch_execute(&format!("BEGIN; CREATE SCHEMA {}", TenantTable(tenant * count).schema())).await?;
    for table in (tenant * count..(tenant + 1) * count).map(TenantTable) {
        let name = table.name();
        let definition = format!(
            "CREATE TABLE {name} (id uuid PRIMARY KEY, owner_id uuid NOT NULL, title text NOT NULL, \
                 revision bigint NOT NULL, fields jsonb NOT NULL, updated_at timestamptz NOT NULL); \
             CREATE INDEX ON {name} (owner_id); CREATE INDEX ON {name} (updated_at)"
        );
        client.batch_execute(&definition).await?;
        copy(client, &name, (0..TENANT_ROWS).map(|row| table.row(row, 0))).await?;
    }
    Ok(client.batch_execute("COMMIT").await?)
}

async fn copy(client: &Client, table: &str, rows: impl Iterator<Item = Row>) -> Result<()> {
    let mut sink = pin!(client.copy_in(&format!("COPY {table} FROM STDIN")).await?);
    let mut lines = String::new();
    for row in rows {
        lines += &row.join("\t");
        lines.push('\n');
        if lines.len() >= MESSAGE_BYTES {
            sink.send(Bytes::from(std::mem::take(&mut lines))).await?;
        }
    }
    sink.send(Bytes::from(lines)).await?;
    sink.finish().await.with_context(|| format!("cannot fill {table}"))?;
    Ok(())
}
