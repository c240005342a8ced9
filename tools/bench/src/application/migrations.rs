//! What an application does to its catalog: bursts of migrations in its tenants' busy tables, and a
//! steady trickle of temporary tables.

use std::time::Duration;

use anyhow::Result;

use super::rows::TenantTable;
use super::run::{Run, Schedule};

const BURST_EVERY: Duration = Duration::from_secs(20);
const BURST_LENGTH: Duration = Duration::from_secs(5);

/// Migrates one table after another until the run is over. Returns the number of schema changes.
pub async fn migrate(run: &Run) -> Result<u64> {
    let client = run.args.primary.connect().await?;
    let (schedule, mut dice) = (Schedule::new(run.args.migration_rate), run.dice(&[1]));
    let mut statements = (0..).flat_map(|number| migration(dice.tenant_table(), number));
    let mut changes = 0;
    while let Some(due) = schedule.next(run).await {
        if due.as_millis() % BURST_EVERY.as_millis() < BURST_LENGTH.as_millis() {
            client.batch_execute(&statements.next().expect("migrations never run out")).await?;
            changes += 1;
        }
    }
    Ok(changes)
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
    let client = run.args.primary.connect().await?;
    let (schedule, mut dice) = (Schedule::new(run.args.temporary_rate), run.dice(&[2]));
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
