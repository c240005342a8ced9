//! Prepares for the catalog to come from the WAL, beside a stream that the poller feeds meanwhile.
//!
//! ```text
//!  redo point        the layout      all that were open then have ended: the rows are read      hand-over
//!  ├─────────────────┬───────────────┬──────────────────────────────────────────────────────────┬────────→
//!  a second sender brings the catalogs' pages from here, until it has caught up with the stream
//! ```
//!
//! A transaction that began before the layout may have changed a catalog before the redo point, or in a
//! file that a rewrite has since replaced. Nothing would tell of that, so the reading must have all its work.
//! Those of other databases are not awaited. The follower is lost if one of them commits a change of roles.

use std::time::Duration;

use freshet_env::{Priority, Task};
use freshet_translate::following::{CatalogLayout, CatalogReading, Follower, USED_BY_VIEWS};
use freshet_translate::judge::{Judge, Precedent};
use freshet_translate::pgoutput::SourceXid;
use freshet_translate::{Budget, SourceSnapshot};
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::catalog::{self, SNAPSHOT, currency};
use crate::connection::{Connection, in_time, wal};
use crate::session::Session;
use crate::walsender::Sender;
use crate::{Interruption, Result, Source};

/// Between two looks at whether the old transactions have ended. It doubles.
const PAUSE_MIN: Duration = Duration::from_millis(2);
const PAUSE_MAX: Duration = Duration::from_secs(1);

/// SQL for the ids of the transactions that are open in other databases.
const OF_OTHER_DATABASES: &str = "SELECT to_json(ARRAY(
    SELECT backend_xid::text::int8 FROM pg_stat_get_activity(NULL) JOIN pg_database ON oid = datid
    WHERE backend_xid IS NOT NULL AND datname <> current_database()))";

/// One attempt.
pub(super) struct Joining {
    pub steps: mpsc::Receiver<Result<Step>>,
    _task: Task,
}

pub(super) enum Step {
    /// The sender begins at the follower's redo point.
    Begin(Box<(Follower, Sender)>),
    /// The reading will see at least what this sees.
    Wait(SourceSnapshot),
    Read(Box<(CatalogReading, Judge)>),
}

/// What an attempt must know of its session.
#[derive(Clone)]
pub(super) struct Circumstances {
    pub timeline: u32,
    /// The `lc_monetary` that the tables' schemas have.
    pub currency: String,
}

impl Joining {
    /// The attempt begins after `pause`.
    pub fn start(session: &Session, circumstances: Circumstances, pause: Duration) -> Joining {
        let (source, budget, (tell, steps)) = (session.source.clone(), session.status.budget.clone(), mpsc::channel(1));
        let _task = session.env.spawn("joining", Priority::Normal, async move {
            sleep(pause).await;
            if let Err(why) = join(&source, &budget, circumstances, &tell).await {
                let _ = tell.send(Err(why)).await;
            }
            // The sender's socket belongs to this task's runtime.
            tell.closed().await;
            Ok(())
        });
        Joining { steps, _task }
    }
}

async fn join(
    source: &Source,
    budget: &Budget,
    Circumstances { timeline, currency }: Circumstances,
    tell: &mpsc::Sender<Result<Step>>,
) -> Result<()> {
    let mut sql = Connection::for_sql(&source.server).await?;
    // A standby's snapshots do not list the open transactions, which the reading of the rows relies on.
    if sql.ask("SELECT to_json(pg_is_in_recovery())").await? {
        return Err(Interruption::Setup("the source is a standby".into()));
    }
    let layout: CatalogLayout = sql.ask(&CatalogLayout::query()).await?;
    if layout.redo.is_none() {
        return Err(Interruption::Setup("full_page_writes is off".into()));
    }
    let follower = Follower::new(&layout, &sql.encoding().await?, budget);
    let replication = Connection::for_replication(&source.server).await?;
    let sender = in_time(Sender::physical(replication, "", timeline, follower.redo_point())).await?;
    let _ = tell.send(Ok(Step::Begin((follower, sender).into()))).await;

    let (snapshot_query, mut pause) = (format!("SELECT {SNAPSHOT}"), PAUSE_MIN);
    loop {
        let (snapshot, elsewhere): (SourceSnapshot, Vec<SourceXid>) =
            sql.ask_each(&format!("{snapshot_query}; {OF_OTHER_DATABASES}")).await?;
        let is_awaited = |xid: u64| xid < layout.next_xid && !elsewhere.contains(&(xid as SourceXid));
        if !snapshot.running.iter().copied().any(is_awaited) {
            if snapshot.next >= layout.next_xid {
                break;
            }
            // A snapshot lists only the transactions that are older than one which has ended.
            if !elsewhere.is_empty() {
                wal::push(&mut sql, 0).await?;
            }
        }
        let _ = tell.send(Ok(Step::Wait(snapshot))).await;
        sleep(pause).await;
        pause = PAUSE_MAX.min(pause * 2);
    }

    in_time(sql.execute(&currency::hold(&currency))).await?;
    catalog::begin(&mut sql).await?;
    let uses_query = sql.of_own_objects(USED_BY_VIEWS).await?;
    let (snapshot, used_by_views) = (sql.ask(&snapshot_query).await?, sql.ask(&uses_query).await?);
    let rows = catalog::rows::read_all(&mut sql, source).await?;
    let precedent = Precedent { is_complete: true, ..Precedent::default() };
    let (judge, _) = catalog::prepare_to_judge_all(&mut sql, source, &precedent, rows.view()).await?;
    catalog::commit(&mut sql).await?;
    if !layout.has_files_of(&sql.ask(&CatalogLayout::query()).await?) {
        return Err(Interruption::Reconnect("a catalog was rewritten just as it was read".into()));
    }
    let reading = CatalogReading { catalog: rows, snapshot, until: wal::inserted(&mut sql).await?, used_by_views };
    sql.close().await;
    let _ = tell.send(Ok(Step::Read((reading, judge).into()))).await;
    Ok(())
}
