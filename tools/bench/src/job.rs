//! A billing job: one transaction that writes its marker, then rewrites its invoices as its plan says.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::history::{Commit, History, Job};
use crate::leader::{Leader, Session};
use crate::node::{only_row, select};
use crate::plan::Ending;

/// What a job adds to an invoice's amount, in SQL. `surcharge` is the same in Rust.
const SURCHARGE: &str = "id % 89 + 1";

pub fn surcharge(key: i64) -> i64 {
    key % 89 + 1
}

pub struct JobTimes {
    pub job: usize,
    pub ran: Range<Duration>,
    /// The last COMMIT or ROLLBACK alone.
    pub ending: Duration,
    pub rollback_to_max: Option<Duration>,
}

/// A failover aborts the job, unless it had just committed. It then begins again.
pub async fn run(history: &History, index: usize, leader: &Leader, mut session: Session<Client>) -> Result<JobTimes> {
    tokio::time::sleep(history.args.shape_of(index).delay).await;
    let (job, began) = (&history.jobs[index], history.now());
    let marker = history.layout.markers().start + index as i64;
    let count_markers = &format!("SELECT count(*) FROM tidewater_markers WHERE id = {marker}");
    let has_committed = |client| async move { Ok(only_row(&select(&client, count_markers).await?.concat())? == [1]) };

    let mut rewritten = Rewritten::default();
    while leader.attempt(session, |client| transact(history, index, marker, client, &mut rewritten)).await?.is_none() {
        if job.commit_sent.load(SeqCst) && leader.insist(has_committed).await? {
            break;
        }
        job.commit_sent.store(false, SeqCst);
        session = leader.connect().await?;
    }
    if !history.args.abort {
        job.committed.get_or_init(|| Commit { acknowledged: history.now(), beat_sent: history.beat_sent() });
    }
    let (ended, Rewritten { at, rollback_to_max }) = (history.now(), rewritten);
    Ok(JobTimes { job: index, ran: began..ended, ending: ended - at, rollback_to_max })
}

/// What is known just before the last COMMIT or ROLLBACK is sent.
#[derive(Default)]
struct Rewritten {
    at: Duration,
    rollback_to_max: Option<Duration>,
}

async fn transact(
    history: &History,
    index: usize,
    marker: i64,
    client: Client,
    rewritten: &mut Rewritten,
) -> Result<()> {
    let (job, began) = (&history.jobs[index], history.now());
    client
        .batch_execute(&format!("BEGIN; INSERT INTO tidewater_markers VALUES ({marker}, {})", job.plan.rows()))
        .await?;
    let paced = began..began + history.args.shape_of(index).length;
    let rollback_to_max = rewrite_invoices(history, job, &client, paced).await?;
    *rewritten = Rewritten { at: history.now(), rollback_to_max };
    job.commit_sent.store(!history.args.abort, SeqCst);
    Ok(client.batch_execute(if history.args.abort { "ROLLBACK" } else { "COMMIT" }).await?)
}

/// Returns the time of the slowest ROLLBACK TO, which travels alone so that it can be timed. SAVEPOINT and RELEASE
/// ride with the next update.
async fn rewrite_invoices(
    history: &History,
    job: &Job,
    client: &Client,
    paced: Range<Duration>,
) -> Result<Option<Duration>> {
    let (args, plan, night) = (&history.args, &job.plan, history.layout.night);
    let detail = args.text.expression("id", history.layout.text_bytes as usize, night, args.seed);
    let update =
        format!("UPDATE tidewater_invoices SET amount = amount + {SURCHARGE}, night = {night}, detail = {detail}");
    let (mut riders, mut rollback_to_max) = (String::new(), None);

    for savepoint in 0..plan.savepoints() {
        riders += &format!("SAVEPOINT s{savepoint}; ");
        for visits in plan.statements(savepoint) {
            let sql = format!("{}{update} WHERE {}", std::mem::take(&mut riders), plan.condition(visits.clone()));
            let rows = (visits.end - visits.start) as u64;
            let replies = client.simple_query(&sql).await?;
            ensure!(
                matches!(replies.last(), Some(SimpleQueryMessage::CommandComplete(updated)) if *updated == rows),
                "an update of {rows} invoices was answered with {:?}",
                replies.last()
            );
            job.rows_visited.store(visits.end, SeqCst);
            let due = paced.start + (paced.end - paced.start).mul_f64(visits.end as f64 / plan.rows() as f64);
            if due > history.now() {
                history.sleep_until(due).await;
            }
        }
        match plan.ending(savepoint) {
            Ending::Release => riders = format!("RELEASE SAVEPOINT s{savepoint}; "),
            Ending::StayOpen => {}
            Ending::RollBackTo(target) => {
                let sent = history.now();
                client.batch_execute(&format!("ROLLBACK TO SAVEPOINT s{target}")).await?;
                rollback_to_max = rollback_to_max.max(Some(history.now() - sent));
                riders = format!("RELEASE SAVEPOINT s{target}; ");
            }
        }
    }
    client.batch_execute(&riders).await?;
    Ok(rollback_to_max)
}
