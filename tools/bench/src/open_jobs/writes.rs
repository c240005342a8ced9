//! What the source is given to do: the jobs, the purge, the queue, and WAL that no replica needs.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_postgres::Client;

use super::OpenJobsArgs;

pub const SCHEMA: &str = "
    DROP SCHEMA IF EXISTS open_jobs CASCADE;
    CREATE SCHEMA open_jobs;
    CREATE TABLE open_jobs.lines (job int, id int, note text, PRIMARY KEY (job, id));
    CREATE TABLE open_jobs.events (id bigint PRIMARY KEY);
    CREATE TABLE open_jobs.queue (id bigint PRIMARY KEY, payload text);
    CREATE TABLE open_jobs.beats (id bigint PRIMARY KEY)";
pub const TABLES: [&str; 4] = ["open_jobs.lines", "open_jobs.events", "open_jobs.queue", "open_jobs.beats"];

/// A job takes this many savepoints at each of its turns, and then writes a fifth as many rows under its outer one.
const SAVEPOINTS_IN_A_TURN: u32 = 100;
const JOBS_AT_WORK: usize = 3;
const PURGE_PAUSE: Duration = Duration::from_secs(5);
const QUEUE_PAUSE: Duration = Duration::from_millis(2);
/// The other WAL comes in twenty parts a second.
const OTHER_PAUSE: Duration = Duration::from_millis(50);
/// The queue's consumer is so many items behind.
const QUEUE_LENGTH: u64 = 100;

/// Gives the jobs their turns, at an even pace. Returns them still open.
pub async fn run_jobs(args: &OpenJobsArgs) -> Result<Vec<Client>> {
    let (began, mut jobs) = (Instant::now(), Vec::new());
    for job in 1..=args.jobs {
        let client = args.primary.connect().await?;
        let head = format!("BEGIN; SAVEPOINT batch; INSERT INTO open_jobs.lines VALUES ({job}, 0, 'head')");
        client.batch_execute(&head).await?;
        jobs.push(client);
    }
    let (rounds, count) = (args.savepoints.div_ceil(SAVEPOINTS_IN_A_TURN), args.jobs);
    let take_turn = async |turn: u32| {
        sleep_until(began + args.length.0 * turn / (rounds * count)).await;
        let (job, first) = (turn % count + 1, turn / count * SAVEPOINTS_IN_A_TURN + 1);
        let last = (first + SAVEPOINTS_IN_A_TURN - 1).min(args.savepoints);
        let statements = format!(
            "DO $$ BEGIN FOR i IN {first}..{last} LOOP BEGIN
                 INSERT INTO open_jobs.lines VALUES ({job}, i, md5({job} || ' ' || i));
                 IF i % 10 = {job} % 10 THEN RAISE division_by_zero; END IF;
             EXCEPTION WHEN division_by_zero THEN END; END LOOP; END $$;
             INSERT INTO open_jobs.lines SELECT {job}, -g, 'summary' FROM generate_series({first}, {last}, 5) g"
        );
        jobs[job as usize - 1].batch_execute(&statements).await
    };
    stream::iter(0..rounds * count).map(take_turn).buffered(JOBS_AT_WORK).try_collect::<()>().await?;
    sleep_until(began + args.length.0).await;
    Ok(jobs)
}

/// Runs the purge, the queue and the other WAL until it `is_over`.
pub async fn run_the_rest(args: &OpenJobsArgs, is_over: &AtomicBool) -> Result<()> {
    let rows = u64::from(args.purge_rows);
    let purge = |round: u64| {
        let first = round / 2 * rows + 1;
        match round % 2 {
            0 => format!("INSERT INTO open_jobs.events SELECT generate_series({first}, {first} + {rows} - 1)"),
            _ => format!("DELETE FROM open_jobs.events WHERE id >= {first}"),
        }
    };
    let queue = |item: u64| {
        format!(
            "INSERT INTO open_jobs.queue VALUES ({item}, 'a task');
             DELETE FROM open_jobs.queue WHERE id = {item} - {QUEUE_LENGTH}"
        )
    };
    let other = |_| format!("SELECT pg_logical_emit_message(false, 'other', repeat('x', {} * 50000))", args.other_wal);
    let repeat = async |pause, statements: &dyn Fn(u64) -> String| {
        let client = args.primary.connect().await?;
        for round in (0..).take_while(|_| !is_over.load(Relaxed)) {
            client.batch_execute(&statements(round)).await?;
            sleep(pause).await;
        }
        anyhow::Ok(())
    };
    tokio::try_join!(repeat(PURGE_PAUSE, &purge), repeat(QUEUE_PAUSE, &queue), repeat(OTHER_PAUSE, &other))?;
    Ok(())
}
