//! The reports that run on a replica. Each reads one snapshot in one round trip, and has its answer checked.
//!
//! A sales report balances one branch's books; a billing report sums a range of invoices. Neither reads a whole
//! table, so they cost what `--report-rows` says even when a job has 60M rows.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio_postgres::Client;

use crate::check::{self, Figures, Fingerprint, Shown};
use crate::heartbeat::READ_BEAT;
use crate::history::History;
use crate::node::{Rows, only_row, select};
use crate::shuffle::mix;
use crate::tables::{BRANCHES, orders_of, within};
use crate::watch::Replica;

pub const BEGIN_SNAPSHOT: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

enum Question {
    Sales { branch: usize },
    Billing { keys: Range<i64> },
}

impl Question {
    /// A billing report on the usual number of invoices, ending at key `last` if there is room before it.
    fn billing(history: &History, last: i64) -> Question {
        let rows = history.args.report_rows.min(history.layout.invoices);
        let end = last.max(rows) + 1;
        Question::Billing { keys: end - rows..end }
    }

    fn sql(&self, history: &History) -> String {
        match self {
            Question::Sales { branch } => format!(
                "SELECT sum(balance), max(balance) FROM tidewater_customers WHERE {}; \
                 SELECT sum(amount), count(*) FROM tidewater_orders WHERE {}",
                within(&history.layout.customers_of(*branch)),
                within(&orders_of(*branch))
            ),
            Question::Billing { keys } => format!(
                "SELECT count(*), sum(length(detail)), {} FROM tidewater_invoices WHERE {}",
                Fingerprint::sums(history.layout.night).join(", "),
                within(keys)
            ),
        }
    }

    fn figures(self, results: &[Rows]) -> Result<Figures> {
        match (self, results) {
            (Question::Sales { branch }, [customers, orders]) => {
                let ([balances, _], [amounts, _]) = (only_row(customers)?, only_row(orders)?);
                Ok(Figures::Sales { branch, balances, amounts })
            }
            (Question::Billing { keys }, [invoices]) => {
                let [rows, text_bytes, rewritten @ ..] = only_row::<5>(invoices)?;
                Ok(Figures::Billing { keys, rows, text_bytes, rewritten: Fingerprint(rewritten) })
            }
            _ => bail!("a report was answered with {results:?}"),
        }
    }
}

/// Runs a report, and returns when it ran if its answer was right.
async fn ask(
    history: &History,
    replica: &Replica,
    client: &Client,
    question: Question,
) -> Result<Option<Range<Duration>>> {
    let marker_keys = history.layout.markers();
    let sql = format!(
        "{BEGIN_SNAPSHOT}; {READ_BEAT}; SELECT id FROM tidewater_markers WHERE {}; {}; COMMIT",
        within(&marker_keys),
        question.sql(history)
    );
    let (before, sent) = (replica.shown.lock().clone(), history.now());
    let results = select(client, &sql).await.inspect_err(|_| replica.reports.lock().unanswered += 1)?;
    let ran = sent..history.now();

    let [_begin, heartbeat, markers, figures @ .., _commit] = &results[..] else {
        bail!("a report was answered with {results:?}")
    };
    let [beat] = only_row(heartbeat)?;
    let snapshot =
        Shown { beat, jobs: markers.iter().flatten().map(|key| (key - marker_keys.start) as usize).collect() };
    let verdict = check::answer(history, &before, &snapshot, &question.figures(figures)?);
    let correct = verdict.is_ok().then_some(ran);
    replica.note_verdict(history, verdict);
    replica.shown.lock().include(snapshot.beat, snapshot.jobs);
    Ok(correct)
}

/// A night cannot pass with no answer checked, however short it is or however long the replica was away.
pub fn owes_a_report(history: &History, replica: &Replica) -> bool {
    history.args.readers > 0 && replica.reports.lock().correct() == 0 && history.failures().is_empty()
}

/// Runs billing and sales reports in turn, on invoices and branches drawn at random.
pub async fn report_all_night(history: &History, replica: &Replica, reader: u64) -> Result<()> {
    let client = replica.node.connect().await?;
    let mut random = SmallRng::seed_from_u64(mix(&[history.args.seed, reader, history.now().as_secs()]));
    history.sleep_until(Duration::ZERO).await;
    let mut billing = false;
    while history.is_running() || owes_a_report(history, replica) {
        let next = history.now() + history.args.report_every.0;
        billing = !billing && history.layout.invoices > 0;
        if billing {
            let question = Question::billing(history, random.random_range(1..=history.layout.invoices));
            let ran = ask(history, replica, &client, question).await?;
            replica.reports.lock().billing.extend(ran);
        } else {
            let question = Question::Sales { branch: random.random_range(0..BRANCHES) };
            let ran = ask(history, replica, &client, question).await?;
            replica.reports.lock().sales.extend(ran);
        }
        history.sleep_until(next).await;
    }
    Ok(())
}

/// Reports on the end of a job's invoices the moment that it shows: a replica that put its work off until someone
/// reads pays here. Of the jobs that appear during one report, only the last gets the next.
pub async fn report_on_new_jobs(history: &History, replica: &Replica) -> Result<()> {
    let client = replica.node.connect().await?;
    let mut newest_job = replica.newest_job.subscribe();
    loop {
        let reported = replica.reports.lock().newest_job;
        let Some(job) = *newest_job.wait_for(|newest| *newest != reported).await? else { continue };
        let ran =
            ask(history, replica, &client, Question::billing(history, history.jobs[job].plan.keys.end - 1)).await?;
        let mut reports = replica.reports.lock();
        reports.first.extend(ran.map(|ran| (job, ran)));
        reports.newest_job = Some(job);
    }
}
