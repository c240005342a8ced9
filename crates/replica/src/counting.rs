//! Counts tables' rows against their [balances](freshet_types::balance), and tells the decoder of
//! each table that does not add up. Its answer is a new copy, which ends the table's id.
//!
//! A table that has just been copied, or whose key's index has changed, is counted at once. Those
//! that have merely been written take turns, in a fiftieth of one core's time.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use freshet_net::peer::{self, Broken};
use freshet_store::{RowCount, Standing, Store};
use freshet_types::{DatabaseId, Fault, TableId};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout};
use tracing::debug;

use crate::node::Node;
use crate::upstreams::HOPS_MAX;

/// After a routine count, the next waits this many times as long as that took.
const REST_FACTOR: u32 = 49;
/// Between two rounds of routine counts.
const ROUND_PAUSE: Duration = Duration::from_secs(2);
/// Between two looks at tables that are due, which may still lack some of their copies' rows.
const DUE_PAUSE: Duration = Duration::from_millis(20);
const PAUSE_FOR_A_TABLE: Duration = Duration::from_micros(20);
const REPORT_PAUSE: Duration = Duration::from_millis(250);

pub(crate) async fn run(node: Arc<Node>, database: DatabaseId, store: Store) -> Result<(), Fault> {
    tokio::select! {
        biased;
        never = report_wrong_tables(&node, database, &store) => match never {},
        Err(fault) = count_due_tables(&store, true) => Err(fault),
        Err(fault) = count_due_tables(&store, false) => Err(fault),
        Err(fault) = count_written_tables(&store) => Err(fault),
    }
}

/// Takes a count to its end, and lets the task's other work go on meanwhile.
pub(crate) async fn finish(count: Option<RowCount>) {
    let Some(mut count) = count else { return };
    while count.step() {
        yield_now().await;
    }
}

/// Small tables and large ones each have such a loop, so that no reader of the first waits for the second.
async fn count_due_tables(store: &Store, are_small: bool) -> Result<Infallible, Fault> {
    let balances = store.balances();
    loop {
        let news = balances.news.notified();
        let mut due = [Standing::Uncounted, Standing::Suspect].map(|standing| balances.tables(standing)).concat();
        let due_count = due.len();
        due.retain(|&table| store.snapshot().is_soon_counted(table) == are_small);
        for &table in &due {
            let count = store.snapshot().count(table)?;
            finish(count).await;
            yield_now().await;
        }
        store.snapshot().forget_closed_balances();
        if due_count == 0 {
            let _ = timeout(ROUND_PAUSE, news).await;
        } else {
            // Thousands of tables may be waiting for the end of a hidden copy.
            sleep(DUE_PAUSE + PAUSE_FOR_A_TABLE * due_count as u32).await;
        }
    }
}

async fn count_written_tables(store: &Store) -> Result<Infallible, Fault> {
    loop {
        sleep(ROUND_PAUSE).await;
        for table in store.balances().tables(Standing::Written) {
            let (began, count) = (Instant::now(), store.snapshot().count(table)?);
            finish(count).await;
            sleep(began.elapsed() * REST_FACTOR).await;
        }
    }
}

async fn report_wrong_tables(node: &Node, database: DatabaseId, store: &Store) -> Infallible {
    let mut pause = REPORT_PAUSE;
    loop {
        sleep(pause).await;
        let tables = store.balances().tables(Standing::Wrong);
        pause = if tables.is_empty() { REPORT_PAUSE } else { (pause * 2).min(ROUND_PAUSE) };
        if !tables.is_empty()
            && let Err(why) = report(node, database, tables, HOPS_MAX).await
        {
            debug!("the decoder has not heard of tables that do not add up: {why}");
        }
    }
}

/// Passes word of tables that do not add up, here or further down, to the upstream that is being followed.
pub(crate) async fn report(node: &Node, database: DatabaseId, tables: Vec<TableId>, hops: u8) -> Result<(), Broken> {
    peer::report_miscounts(&node.env, &node.followed_upstream(), database, tables, hops).await
}
