//! The application's reports, which read whole tables.
//!
//! An order, its payment, its event and its account's totals commit together. So each report of those
//! must agree with a control query of the accounts at the same snapshot. Only the report is timed.

use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;
use tokio_postgres::Client;

use super::jobs::{batches, is_billed};
use super::ledger::Key;
use super::reads::Replica;
use super::rows::Row;
use super::run::Run;
use super::values::query_text;
use crate::reader::BEGIN_SNAPSHOT;

struct Report {
    name: &'static str,
    query: &'static str,
    check: Check,
}

enum Check {
    /// This query gives the same rows.
    Control(&'static str),
    /// Each job shows whole or not at all, and no rolled-back batch shows.
    Jobs,
}

const REPORTS: [Report; 4] = [
    Report {
        name: "revenue by country",
        query: "SELECT a.country, count(*), sum(o.amount) FROM shop.orders o \
                JOIN shop.accounts a ON a.id = o.account_id GROUP BY 1 ORDER BY 1",
        check: Check::Control("SELECT country, sum(orders), sum(balance) FROM shop.accounts GROUP BY 1 ORDER BY 1"),
    },
    Report {
        name: "billed invoices",
        query: "SELECT count(*), coalesce(sum(billed), 0), coalesce(sum(number * billed), 0) FROM shop.invoices",
        check: Check::Jobs,
    },
    Report {
        name: "top ten payers",
        query: "SELECT account_id, sum(amount) FROM shop.payments GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
        check: Check::Control("SELECT id, balance FROM shop.accounts ORDER BY 2 DESC, 1 LIMIT 10"),
    },
    Report {
        name: "events by jsonb field",
        query: "SELECT payload->>'country', count(*) FROM shop.events GROUP BY 1 ORDER BY 1",
        check: Check::Control("SELECT country, sum(orders) FROM shop.accounts GROUP BY 1 ORDER BY 1"),
    },
];

/// Runs the reports in turn until the run is over, and each at least once.
pub async fn report(run: &Run, replica: &Replica) {
    let mut client = replica.connect().await;
    run.sleep_until(Duration::ZERO).await;
    for (count, report) in REPORTS.iter().cycle().enumerate() {
        if run.is_over() && count >= REPORTS.len() {
            return;
        }
        if let Err(error) = run_one(run, replica, &client, report).await {
            replica.note_error(&error);
            client = replica.connect().await;
        }
        if !run.is_over() {
            sleep(run.args.report_pause.0).await;
        }
    }
}

async fn run_one(run: &Run, replica: &Replica, client: &Client, report: &Report) -> Result<()> {
    let horizon = replica.sightings.horizon();
    let beat_shown = replica.sightings.last_number();
    client.batch_execute(BEGIN_SNAPSHOT).await?;
    let sent = run.now();
    let rows = query_text(client, report.query).await?;
    let took = run.now() - sent;
    let expected = match report.check {
        Check::Control(control) => query_text(client, control).await?,
        Check::Jobs => billed_invoices(run, client, horizon).await?,
    };
    let is_recent = format!("SELECT beat >= {beat_shown} FROM shop.heartbeat WHERE id = 1; COMMIT");
    if query_text(client, &is_recent).await? != [["t"]] {
        run.note_wrong(format!("{} ran a report at a snapshot from before heartbeat {beat_shown}", replica.node));
    }
    if rows == expected && !rows.is_empty() {
        replica.tally.lock().reports.entry(report.name).or_default().push(took);
    } else {
        run.note_wrong(format!("{} reported {} as {rows:?}, and not {expected:?}", replica.node, report.name));
    }
    Ok(())
}

/// The right answer, given that each job's first invoice says whether the snapshot has that job.
async fn billed_invoices(run: &Run, client: &Client, horizon: Duration) -> Result<Vec<Row>> {
    let (mut billed, mut sum) = (0, 0);
    for job in 0..run.args.jobs {
        let shown = i64::from(is_billed(run, client, job).await?);
        let revision =
            shown.clamp(run.ledger.acknowledged_before(Key::Job(job), horizon), run.ledger.sent(Key::Job(job)));
        for batch in batches(run, job).filter(|batch| revision == 1 && !batch.is_rolled_back) {
            billed += batch.numbers.end - batch.numbers.start;
            sum += batch.numbers.sum::<i64>();
        }
    }
    Ok(vec![[run.sizes.invoices, billed, sum].map(|number| number.to_string()).into()])
}
