//! What an application does to its catalog: bursts of migrations in its tenants' busy tables, and a
//! steady trickle of temporary tables.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use tokio_postgres::Client;

use super::rows::TenantTable;
use super::run::{Run, Schedule};

const BURST_EVERY: Duration = Duration::from_secs(20);
const BURST_LENGTH: Duration = Duration::from_secs(5);

/// Migrates one table after another until the run is over. Returns the number of schema changes.
///
/// A migration that a failover interrupts is left half done.
pub async fn migrate(run: &Run) -> Result<u64> {
    let schedule = &Schedule::new(run.args.migration_rate);
    let (begun, changes) = (&AtomicU64::new(0), &AtomicU64::new(0));
    let migrate_on = |client: Client| async move {
        let mut dice = run.dice(&[1]);
        let mut statements =
            std::iter::repeat_with(|| migration(dice.tenant_table(), begun.fetch_add(1, Relaxed))).flatten();
        while let Some(due) = schedule.next(run).await {
            if due.as_millis() % BURST_EVERY.as_millis() < BURST_LENGTH.as_millis() {
                client.batch_execute(&statements.next().expect("migrations never run out")).await?;
                changes.fetch_add(1, Relaxed);
            }
        }
        Ok(changes.load(Relaxed))
    };
    run.primary.insist(migrate_on).await
}

/// One migration's statements, each a transaction. None touches a column that the application names.
fn migration(table: TenantTable, number: u64) -> Vec<String> {
    let (name, schema) = (table.name(), table.schema());
    match number % 3 {
        0 => vec![
            format!("ALTER TABLE {name} ADD COLUMN flag_{number} boolean NOT NULL DEFAULT false"),
            format!("CREATE INDEX ON {name} (flag_{number})"),
            format!("ALTER TABLE {name} RENAME COLUMN flag_{number} TO setting_{number}"),
        ],
        1 => vec![
            format!("ALTER TABLE {name} ADD COLUMN draft_{number} text"),
            // The table's lock comes before its rows', or this would deadlock with a writer that waits for a row.
            format!("ALTER TABLE {name} ALTER draft_{number} SET DEFAULT ''; UPDATE {name} SET draft_{number} = title"),
            format!("ALTER TABLE {name} DROP COLUMN draft_{number}"),
        ],
        _ => vec![
            format!("CREATE TABLE {schema}.archive_{number} (id uuid PRIMARY KEY, title text)"),
            format!(
                "INSERT INTO {schema}.archive_{number} SELECT id, title FROM {name}; \
                 CREATE INDEX ON {schema}.archive_{number} (title)"
            ),
        ],
    }
}

/// Makes, uses and drops temporary tables until the run is over.
pub async fn use_temporary_tables(run: &Run) -> Result<()> {
    let schedule = Schedule::new(run.args.temporary_rate);
    run.primary.insist(|client| use_temporary_tables_on(run, &schedule, client)).await
}

async fn use_temporary_tables_on(run: &Run, schedule: &Schedule, client: Client) -> Result<()> {
    let mut dice = run.dice(&[2]);
    while schedule.next(run).await.is_some() {
        let statements = format!(
            "CREATE TEMPORARY TABLE statement ON COMMIT DROP AS SELECT id, amount FROM shop.orders \
             WHERE account_id = '{}' LIMIT 100; ANALYZE statement; SELECT sum(amount) FROM statement",
            dice.account().id()
        );
        client.batch_execute(&statements).await?;
    }
    Ok(())
}
