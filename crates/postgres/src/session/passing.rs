//! Holds the source against what replicas show where no session does: it is unfit, our disk is full, no host can be chosen,
//! or a session has ended too soon.
//!
//! Invariant: this takes no more than a login. Evidence of a loss is heeded at once, from any host. A mere lack of proof
//! is heeded only from the host that we would follow, and unless no session can come, only once it has lasted.

use std::time::Duration;

use freshet_net::sql_client::Server;
use freshet_translate::lineage::{Lineage, Loss};
use freshet_types::{DatabaseId, Lsn, SourcePosition, Tip};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::connection::{Connection, hosts, in_time};
use crate::history::{self, Impression};
use crate::slot::{self, claim};
use crate::{Result, Source};

/// Between two looks, while sessions fail in quick succession.
const PAUSE: Duration = Duration::from_secs(1);
/// For a session to get through, or a standby to catch up.
const PATIENCE: Duration = Duration::from_secs(5);
/// A promotion goes unnoticed meanwhile.
const GLANCE_MAX: Duration = Duration::from_secs(2);

/// What our stream has, and so replicas may show.
#[derive(Clone)]
pub(crate) struct Shown {
    pub database: DatabaseId,
    pub tip: Tip,
    pub position: SourcePosition,
    pub lineage: Option<Lineage>,
}

/// Of the next session.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Prospect {
    MayGetThrough,
    WaitsForAPerson,
}

/// The server that we would follow.
pub(crate) struct Met {
    pub database: DatabaseId,
    pub server_start: Option<String>,
    pub timeline: u32,
}

/// `None` if a decoder has the slot, and so judges the server itself.
pub(crate) async fn meet_unless_taken(source: &Source) -> Result<Option<Met>> {
    let source = hosts::choose_host(source).await?;
    let mut sql = Connection::for_sql(&source.server).await?;
    let (database, timeline) = slot::identify_by_sql(&mut sql, &source).await?;
    let source = hosts::pin(source, &mut sql).await?;
    let met = Met { database, server_start: source.server.pin().map(str::to_owned), timeline };
    Ok((!claim::is_taken(&mut sql, &source).await?).then_some(met))
}

#[derive(Default)]
pub(super) struct Judge {
    looked_at: Mutex<Option<Instant>>,
    /// The start of a server that has all of the stream up to this tip.
    proved: Mutex<Option<(String, Tip)>>,
    doubt: Mutex<Option<(Doubt, Instant)>>,
    /// Since when each look at the chosen host has met a stranger, or a server that has been replaced.
    strange_since: Mutex<Option<Instant>>,
}

#[derive(PartialEq)]
struct Doubt {
    server_start: String,
    passed: Lsn,
    /// A standby has patience afresh with each step that it takes through WAL that it holds.
    replayed: Option<Lsn>,
}

impl Judge {
    /// `source` is at the host that has been chosen.
    pub async fn chosen(&self, source: &Source, shown: &Shown, prospect: Prospect, has_partner: bool) -> Option<Loss> {
        let is_due = self.is_due() || prospect == Prospect::WaitsForAPerson;
        let lineage = shown.lineage.as_ref().filter(|_| is_due)?;
        let strange_since = self.strange_since.lock().take();
        let Some((mut sql, server_start, timeline, impression)) = self.look(source, shown, lineage).await.ok()? else {
            return self.note_stranger(source, shown.database, strange_since).await;
        };
        source.seen.note_timeline(Some(timeline));
        let (replayed, is_pressing) = match impression {
            Impression::Continues => {
                *self.proved.lock() = Some((server_start, shown.tip));
                return None;
            }
            Impression::Broken(loss) => return Some(loss),
            Impression::Unproved => (None, true),
            Impression::Replays(replayed) => (Some(replayed), false),
            Impression::Lacks => (None, source.server.wants_standby()),
        };
        // Our partner may have a proof that we lack. It would then never begin the session that ends a withdrawal.
        if has_partner && claim::is_taken(&mut sql, source).await.unwrap_or(false) {
            return None;
        }
        let (doubt, mut known) = (Doubt { server_start, passed: shown.position.passed, replayed }, self.doubt.lock());
        known.take_if(|(earlier, _)| *earlier != doubt);
        let has_lasted = known.get_or_insert((doubt, Instant::now())).1.elapsed() > PATIENCE;
        (has_lasted || is_pressing && prospect == Prospect::WaitsForAPerson).then_some(Loss::Unproved)
    }

    /// Whether the host that we would follow has all of `shown`. `source` has all the hosts.
    pub async fn finds_proof(&self, source: &Source, shown: &Shown) -> bool {
        let Some(lineage) = &shown.lineage else { return false };
        let Ok(source) = hosts::choose_host(source).await else { return false };
        let Ok(Some((_, server_start, _, Impression::Continues))) = self.look(&source, shown, lineage).await else {
            return false;
        };
        *self.proved.lock() = Some((server_start, shown.tip));
        true
    }

    /// While none can be chosen.
    pub async fn each_host(&self, source: &Source, shown: &Shown) -> Option<Loss> {
        let lineage = shown.lineage.as_ref().filter(|_| self.is_due())?;
        let look = async |server| {
            let source = Source { server, ..source.clone() };
            match timeout(GLANCE_MAX, self.look(&source, shown, lineage)).await {
                Ok(Ok(Some((.., Impression::Broken(loss))))) => Some(loss),
                _ => None,
            }
        };
        join_all(source.server.hosts().into_iter().map(look)).await.into_iter().flatten().next()
    }

    /// A stranger that stays where we have last followed the source has taken its place, unless another host has that.
    async fn note_stranger(&self, source: &Source, followed: DatabaseId, since: Option<Instant>) -> Option<Loss> {
        let has_stayed = self.strange_since.lock().insert(since.unwrap_or_else(Instant::now)).elapsed() > PATIENCE;
        let is_our_address = *source.seen.session_host.lock() == Some(source.server.to_string());
        let is_the_source = async |other: Server| {
            let identify = async { slot::identify_by_sql(&mut Connection::for_sql(&other).await?, source).await };
            matches!(timeout(GLANCE_MAX, identify).await, Ok(Ok((database, _))) if database == followed)
        };
        let others = hosts::others(&source.server).into_iter().map(is_the_source);
        (has_stayed && is_our_address && !join_all(others).await.contains(&true)).then_some(Loss::Unproved)
    }

    fn is_due(&self) -> bool {
        let mut looked_at = self.looked_at.lock();
        looked_at.take_if(|at| at.elapsed() > PAUSE);
        let is_due = looked_at.is_none();
        looked_at.get_or_insert_with(Instant::now);
        is_due
    }

    /// With the server's start and timeline. `None` for a stranger, or for one that has been replaced: neither is evidence.
    pub async fn look(
        &self,
        source: &Source,
        shown: &Shown,
        lineage: &Lineage,
    ) -> Result<Option<(Connection, String, u32, Impression)>> {
        let mut sql = Connection::for_sql(&source.server).await?;
        let source = hosts::pin(source.clone(), &mut sql).await?;
        let (start, mut lineage) = (source.server.pin().expect("it was pinned").to_owned(), lineage.clone());
        let mut position = shown.position;
        if start != lineage.server_start && *self.proved.lock() == Some((start.clone(), shown.tip)) {
            lineage.server_start.clone_from(&start);
            position.passed = lineage.shown_through(position);
        }
        let has_restarted = start != lineage.server_start;
        let mut sender = if has_restarted { Connection::for_replication(&source.server).await.ok() } else { None };
        let (database, timeline) = match &mut sender {
            Some(replication) => in_time(slot::identify(replication, &source)).await?,
            None => slot::identify_by_sql(&mut sql, &source).await?,
        };
        if database != shown.database || timeline < source.seen.note_timeline(Some(shown.position.timeline)) {
            return Ok(None);
        }
        match history::judge_without_the_slot(&mut sql, sender, &source, timeline, &lineage, position).await {
            Ok(impression) => Ok(Some((sql, start, timeline, impression))),
            Err(_) if has_restarted => Ok(Some((sql, start, timeline, Impression::Unproved))),
            Err(why) => Err(why),
        }
    }
}
