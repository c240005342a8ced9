//! The billing jobs. Each rewrites its share of the invoices in one transaction, flat out, a batch to
//! a savepoint. It goes by invoice number, which is random order for the table's UUID key.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use tokio_postgres::Client;

use super::ledger::Key;
use super::run::Run;
use super::values::query_text;

const BATCH_ROWS: i64 = 1_000;
/// One batch in this many is rolled back.
const ROLLBACK_EVERY: usize = 10;

/// Some invoices that a job rewrites in one statement.
pub struct Batch {
    pub numbers: Range<i64>,
    pub is_rolled_back: bool,
}

/// A job's batches, in order.
pub fn batches(run: &Run, job: u32) -> impl Iterator<Item = Batch> {
    let boundary = |job: u32| run.sizes.invoices * i64::from(job) / i64::from(run.args.jobs);
    let end = boundary(job + 1);
    (boundary(job)..end).step_by(BATCH_ROWS as usize).enumerate().map(move |(index, start)| Batch {
        numbers: start..end.min(start + BATCH_ROWS),
        is_rolled_back: index % ROLLBACK_EVERY == 1,
    })
}

/// Whether the client sees the job as committed, going by its first invoice.
pub async fn is_billed(run: &Run, client: &Client, job: u32) -> Result<bool> {
    let Some(first) = batches(run, job).next() else { return Ok(false) };
    let query = format!("SELECT billed FROM shop.invoices WHERE number = {}", first.numbers.start);
    Ok(query_text(client, &query).await? == [["1"]])
}

/// Runs one job, and returns how long it took. A job that a failover has rolled back begins again.
pub async fn bill(run: &Run, job: u32) -> Result<Duration> {
    let bill_on = |client| async move {
        run.sleep_until(run.args.before.0).await;
        let is_in_doubt = run.ledger.sent(Key::Job(job)) > 0;
        if is_in_doubt && is_billed(run, &client, job).await? {
            return Ok(());
        }
        rewrite_invoices(run, &client, job).await
    };
    run.primary.insist(bill_on).await?;
    run.ledger.acknowledge(Key::Job(job), run.now());
    Ok(run.now() - run.args.before.0)
}

async fn rewrite_invoices(run: &Run, client: &Client, job: u32) -> Result<()> {
    client.batch_execute("BEGIN").await?;
    for Batch { numbers: Range { start, end }, is_rolled_back } in batches(run, job) {
        let undo = if is_rolled_back { "ROLLBACK TO batch;" } else { "" };
        let statements = format!(
            "SAVEPOINT batch; \
             UPDATE shop.invoices SET billed = 1, due_at = due_at + interval '720 hours', \
                 detail = 'Billed as ' || md5(detail) || '. ' || detail WHERE number >= {start} AND number < {end}; \
             {undo} RELEASE batch"
        );
        client.batch_execute(&statements).await?;
    }
    run.ledger.begin(Key::Job(job));
    Ok(client.batch_execute("COMMIT").await?)
}
