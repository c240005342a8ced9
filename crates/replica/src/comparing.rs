//! A replica's side of a [comparison](freshet_types::comparison) with the source.
//!
//! Nothing here is stored. The decoder asks again until some replica has given a verdict.

use std::sync::Arc;
use std::time::Duration;

use freshet_env::{Priority, Task};
use freshet_net::peer::{self, Broken, Sum, Summed};
use freshet_store::Snapshot;
use freshet_stream::verify;
use freshet_types::comparison::{Step, Verdict};
use freshet_types::database::View;
use freshet_types::{Checksum, DatabaseId, Lsn, SqlResult, TableId};
use tokio::sync::mpsc;
use tokio::task::yield_now;
use tokio::time::sleep;
use tracing::{debug, warn};

use crate::node::Node;
use crate::upstreams::HOPS_MAX;

/// Each holds a snapshot. A replica that is further behind leaves the verdict to the others, or to the next try.
const WAITING_MAX: usize = 8;
/// Between two chances to stop.
const STEP_ROWS: u64 = 64 << 10;
const REPORT_PAUSE: Duration = Duration::from_secs(1);

/// The comparisons of one applier, with which they end.
#[derive(Default)]
pub(crate) struct Comparer {
    marked: Option<Snapshot>,
    /// The task starts with the first comparison.
    summer: Option<(mpsc::Sender<Comparison>, Task)>,
}

struct Comparison {
    snapshot: Snapshot,
    table: TableId,
    name: String,
    /// The source's rows, and their checksum.
    expected: (u64, Checksum),
    at: Lsn,
}

impl Comparer {
    /// Keeps the snapshot that has been published at a [`Step::Mark`].
    pub fn mark(&mut self, snapshot: Snapshot) {
        self.marked = Some(snapshot);
    }

    /// Lets go of that snapshot.
    pub fn cancel(&mut self) {
        self.marked = None;
    }

    /// Takes any other step, whose commit starts `at` this position.
    pub fn end(&mut self, node: &Arc<Node>, database: DatabaseId, step: Step, at: Lsn) {
        let (Some(snapshot), Step::Sum { table, name, rows, checksum }) = (self.marked.take(), step) else { return };
        let (comparisons, _) = self.summer.get_or_insert_with(|| {
            let (comparisons, waiting) = mpsc::channel(WAITING_MAX);
            let summing = compare_each(node.clone(), database, waiting);
            let task = node.env.spawn("comparer", Priority::Staging, async move {
                summing.await;
                Ok(())
            });
            (comparisons, task)
        });
        let _ = comparisons.try_send(Comparison { snapshot, table, name, expected: (rows, checksum), at });
    }
}

async fn compare_each(node: Arc<Node>, database: DatabaseId, mut waiting: mpsc::Receiver<Comparison>) {
    while let Some(Comparison { snapshot, table, name, expected, at }) = waiting.recv().await {
        let (rows, checksum) = match sum(snapshot, &name, table).await {
            Ok(Some(Summed { rows, checksum, .. })) => (rows, checksum),
            Ok(None) => continue,
            Err(error) => {
                debug!("table {name} cannot be compared with the source: {}", error.message);
                continue;
            }
        };
        let verdict = Verdict { table, at, differs: (rows, checksum) != expected };
        if verdict.differs {
            warn!(rows, expected = expected.0, "table {name} differs from the source; the decoder is asked to copy it");
        }
        while let Err(why) = report(&node, database, verdict, HOPS_MAX).await {
            debug!("the decoder has not heard how table {name} compares: {why}");
            sleep(REPORT_PAUSE).await;
        }
    }
}

/// `None` if the snapshot does not have the table with this id.
async fn sum(snapshot: Snapshot, name: &str, id: TableId) -> SqlResult<Option<Summed>> {
    let Some(table) = snapshot.table(name)?.filter(|table| table.id == id) else { return Ok(None) };
    let (mut total, mut start) = (Summed::default(), Vec::new());
    loop {
        let part = verify::sum(&snapshot, &table, Sum { table: 0, start, end: None, rows_max: STEP_ROWS })?;
        (total.rows, total.checksum) = (total.rows + part.rows, total.checksum + part.checksum);
        let Some(border) = part.next else { return Ok(Some(total)) };
        start = border.key;
        yield_now().await;
    }
}

/// Passes a verdict, from here or further down, to the upstream that is being followed.
pub(crate) async fn report(node: &Node, database: DatabaseId, verdict: Verdict, hops: u8) -> Result<(), Broken> {
    peer::report_verdict(&node.env, &node.followed_upstream(), database, verdict, hops).await
}
