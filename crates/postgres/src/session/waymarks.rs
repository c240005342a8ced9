//! A standby takes no landmark, and its primary may be out of reach. So we remember a [`Waymark`] there: any commit in its WAL.
//!
//! One is looked for only while no commit of ours follows the landmark in a file of the WAL that the slot keeps. A search
//! reads little, and only what the stream has passed, so it never waits for the source. Nothing waits for it either.

use std::ops::Range;
use std::time::Duration;

use freshet_env::{Env, Priority, Task};
use freshet_net::sql_client::Server;
use freshet_translate::Sequencer;
use freshet_translate::lineage::Waymark;
use freshet_types::Lsn;
use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::time::Instant;
use tracing::debug;

use crate::Result;
use crate::connection::in_time;
use crate::history::last_commit;

const SEARCH_BYTES_MAX: u64 = 1 << 20;
const PAUSE: Duration = Duration::from_secs(1);
/// As when no sender is free, which the server logs.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(60);

type Search = (Task, oneshot::Receiver<Result<Option<Waymark>>>);

pub(super) struct Waymarks {
    env: Env,
    server: Server,
    segment_bytes: u64,
    /// The end of a record. Nothing before it is searched.
    from: Lsn,
    next_at: Instant,
    search: Option<Search>,
}

impl Waymarks {
    pub fn new(env: &Env, server: &Server, segment_bytes: u64, from: Lsn) -> Waymarks {
        Waymarks {
            env: env.clone(),
            server: server.clone(),
            segment_bytes,
            from,
            next_at: Instant::now(),
            search: None,
        }
    }

    /// The server must have proved its history.
    pub fn tend(&mut self, log: &mut Sequencer) {
        match self.search.as_mut().map(|(_, outcome)| outcome.try_recv()) {
            None => {}
            Some(Err(TryRecvError::Empty)) => return,
            Some(Ok(Ok(found))) => {
                (self.search, self.next_at) = (None, Instant::now() + PAUSE);
                if let Some(waymark) = found
                    && let Some(lineage) = log.lineage_mut()
                {
                    debug!("the standby will be known by its commit at {}", waymark.start);
                    lineage.waymark = Some(waymark);
                }
            }
            Some(_) => (self.search, self.next_at) = (None, Instant::now() + PAUSE_AFTER_FAILURE),
        }
        let (Some(lineage), position) = (&log.catalog().lineage, log.source_position()) else { return };
        let (kept_from, ours) = (position.needed_from(), position.last_commit);
        let (kept_from, shown_to) =
            (Lsn(kept_from.0 - kept_from.0 % self.segment_bytes), ours.end.max(lineage.landmark.lsn));
        let serves = move |start: Lsn, end: Lsn| kept_from <= start && start < end && shown_to <= end;
        // A waymark has the server's own time, which we may lack for a commit that has an origin.
        let is_served = serves(ours.start, ours.end) && !ours.may_have_origin
            || lineage.waymark.is_some_and(|it| serves(it.start, it.end));
        if is_served || position.passed > self.from + SEARCH_BYTES_MAX {
            self.from = position.passed;
        } else if self.from < position.passed && self.next_at <= Instant::now() {
            let stretch = std::mem::replace(&mut self.from, position.passed)..position.passed;
            self.search = Some(self.start(stretch, move |it| serves(it.start, it.end)));
        }
    }

    fn start(&self, stretch: Range<Lsn>, serves: impl Fn(&Waymark) -> bool + Send + 'static) -> Search {
        let (server, (tell, outcome)) = (self.server.clone(), oneshot::channel());
        let task = self.env.spawn("waymark", Priority::Normal, async move {
            let _ = tell.send(in_time(last_commit::find_any(&server, stretch, serves)).await);
            Ok(())
        });
        (task, outcome)
    }
}
