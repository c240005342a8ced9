//! Gets past a place in the WAL where the sender itself fails, and would again after every reconnect.
//!
//! PostgreSQL 15 does so when it streams a transaction that altered a column, rolled that back to a savepoint, and
//! altered it again later. It can send the same transaction whole, once that has committed. So after an internal error
//! the decoder asks for whole transactions, until those that were open have ended. Large ones lag meanwhile. If that
//! fails too, only a new slot can pass the place.
//!
//! So it is, too, with a row of over 1 GB, and before 18 with one that was written while the publication had another
//! name: the sender looks that up as it was then, so no person can mend it. The same goes for a row filter that fails.
//! And so it is with either front end if a file of the WAL is gone, as after `pg_resetwal`. The slot does not notice that.
//!
//! A failure over a [long default](long_defaults) is first met with a new sender, which may well get past it.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use freshet_types::SourcePosition;
use tokio::sync::watch;
use tokio::time::sleep;
use tracing::warn;

use crate::connection::reopening::Reopener;
use crate::connection::{Connection, wal};
use crate::walsender::long_defaults;
use crate::{Interruption, Result, Source};

/// In a row. The first ends streaming, and one more may be chance.
const FAILURES_MAX: u32 = 3;
const POLL: Duration = Duration::from_millis(200);
/// Above every id that has been given out. A standby gives out none, and knows less.
const NEXT_XID: &str = "SELECT CASE WHEN pg_is_in_recovery() THEN pg_snapshot_xmax(pg_current_snapshot())
                                    ELSE pg_current_xact_id() END";

#[derive(Default)]
pub(crate) struct SenderFailures {
    count: AtomicU32,
    /// The place has had its second try with streaming, and has not been passed yet.
    has_retried: AtomicBool,
}

impl SenderFailures {
    pub fn allow_streaming(&self) -> bool {
        self.count.load(Relaxed) == 0
    }

    /// Given how the sender ended, says how the session does.
    pub fn note(&self, ended: Interruption) -> Interruption {
        let (Interruption::ServerBug(message) | Interruption::Setup(message)) = ended else { return ended };
        if message.starts_with(long_defaults::FAILURE) && !self.has_retried.swap(true, Relaxed) {
            return Interruption::Reconnect(message);
        }
        if self.count.fetch_add(1, Relaxed) + 1 >= FAILURES_MAX {
            self.count.store(0, Relaxed);
            return Interruption::Recopy(format!("its sender keeps failing: {message}"));
        }
        warn!("the source's sender has failed, so for now it will send no open transaction: {message}");
        Interruption::Reconnect(message)
    }

    /// Ends a session that does not stream, once it has passed every transaction that was open at its start.
    pub async fn wait_until_passed(
        &self,
        source: &Source,
        mut durable: watch::Receiver<SourcePosition>,
    ) -> Result<Infallible> {
        let streams = self.allow_streaming();
        if streams && !self.has_retried.load(Relaxed) {
            return std::future::pending().await;
        }
        let mut sql = Connection::for_sql(&source.server).await?.repeat_if_lost(Reopener::new(&source.server));
        let next: u64 = sql.ask(NEXT_XID).await?;
        while sql.ask::<u64>("SELECT pg_snapshot_xmin(pg_current_snapshot())").await? < next {
            sleep(POLL).await;
        }
        let end = wal::flushed(&mut sql).await?;
        drop(sql);
        let _ = durable.wait_for(|position| position.passed >= end).await;
        self.count.store(0, Relaxed);
        self.has_retried.store(false, Relaxed);
        if streams {
            return std::future::pending().await;
        }
        Err(Interruption::Reconnect("it has passed the place where its sender failed, and may stream again".into()))
    }
}
