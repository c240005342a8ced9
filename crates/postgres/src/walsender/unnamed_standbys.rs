//! The standbys behind a URL of one host, which may be an address that moves to any of them.
//!
//! They cannot be asked, so the primary is. Any user sees how far a standby with a physical slot
//! has flushed, since that is the slot's `restart_lsn` (`PhysicalConfirmReceivedLocation`). One with
//! no slot shows only to a member of `pg_read_all_stats`. Each [`Listing`] is the word of a primary
//! that lives, so the [invariant](super::standby_receipts) for named standbys holds here too.
//!
//! To an ordinary user a tool that archives the WAL looks like a standby that sends no feedback, but it
//! flushes only now and then. So such a sender must first be seen to move twice in quick succession.
//!
//! A standby is awaited once it is near, and given up once it has owed something for the patience,
//! even if its sender has gone: that is also what a cut link or a promotion looks like.
//!
//! It costs the source a query a second, and while a standby owes something one for each question
//! that a named one would get. Those have a connection of their own, since the prober's may be
//! waiting for the source's disk, and commits that are flushed already must not wait for that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshet_net::sql_client::Server;
use freshet_types::Lsn;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use crate::Result;
use crate::connection::Connection;

/// Tools that archive the WAL flush at the end of each file, which has at least this size.
const SEGMENT_BYTES_MIN: u64 = 1 << 20;
/// They also flush when a keepalive asks for a reply, but not twice within this time.
const PROMPT_MOVE_MAX: Duration = Duration::from_millis(1500);
/// A login that the source refuses is a line in its log.
const LOGIN_PAUSE: Duration = Duration::from_secs(10);

/// How far each standby that the primary was sending to had received, some time after `asked`.
#[derive(Clone)]
pub(super) struct Listing {
    pub asked: Instant,
    received: BTreeMap<String, Lsn>,
    /// Those that are known to be standbys, by their replay, their feedback or their names.
    certain: BTreeSet<String>,
}

/// Passes listings from the prober to whoever awaits the standbys.
#[derive(Default)]
pub(crate) struct Listings {
    pub(super) wanted: Notify,
    latest: watch::Sender<Option<Listing>>,
}

impl Listings {
    /// The first listing that is asked for after this call. It comes within about a second.
    pub(super) fn next(&self) -> impl Future<Output = Listing> {
        let (now, mut latest) = (Instant::now(), self.latest.subscribe());
        async move {
            let listing = latest.wait_for(|it| it.as_ref().is_some_and(|it| it.asked >= now)).await;
            listing.expect("we hold the sender").clone().expect("it was waited for")
        }
    }
}

/// The prober's side: the primary's senders that may be standbys', each with a name for people, and whether it surely is.
#[derive(Default)]
pub(super) struct Senders {
    found: watch::Sender<BTreeMap<u32, (String, bool)>>,
    are_listed_apart: AtomicBool,
}

impl Senders {
    /// Whether [`Senders::keep_listing`] has a connection. If not, the prober must give the listings that are wanted.
    pub fn are_listed_apart(&self) -> bool {
        self.are_listed_apart.load(Relaxed)
    }

    /// Gives the listings that are wanted, from when a sender has been found.
    pub async fn keep_listing(&self, server: &Server, listings: &Listings) -> Infallible {
        loop {
            let _ = self.found.subscribe().wait_for(|found| !found.is_empty()).await;
            let _: Result<Infallible> = async {
                let mut sql = Connection::for_sql(server).await?;
                self.are_listed_apart.store(true, Relaxed);
                loop {
                    listings.wanted.notified().await;
                    self.list(&mut sql, listings).await.inspect_err(|_| listings.wanted.notify_one())?;
                }
            }
            .await;
            self.are_listed_apart.store(false, Relaxed);
            sleep(LOGIN_PAUSE).await;
        }
    }

    /// Looks for senders. That reads the state of all the server's processes, so it is done seldom.
    pub async fn find(&self, sql: &mut Connection, listings: &Listings) -> Result<()> {
        const QUERY: &str = "
            SELECT coalesce(json_object_agg(pid, json_build_array(
                CASE WHEN slot_name IS NULL THEN format('of sender %s', pid) ELSE format('of slot %s', slot_name) END,
                state IS NOT NULL OR xmin IS NOT NULL OR application_name = 'walreceiver')), '{}')
            FROM pg_stat_replication LEFT JOIN pg_replication_slots ON active_pid = pid
            WHERE NOT pg_is_in_recovery() AND application_name NOT IN ('freshet', 'pg_basebackup', 'pg_receivewal')
                AND CASE WHEN state IS NULL THEN slot_type = 'physical'
                         ELSE replay_lsn IS NOT NULL AND slot_type IS DISTINCT FROM 'logical' END";
        self.found.send_replace(sql.ask(QUERY).await?);
        self.list(sql, listings).await
    }

    /// Asks how far the standbys have received whose senders were found last.
    pub async fn list(&self, sql: &mut Connection, listings: &Listings) -> Result<()> {
        const QUERY: &str = "
            SELECT coalesce(json_object_agg(pid, received - '0/0'), '{}')
            FROM pg_stat_get_wal_senders() LEFT JOIN pg_replication_slots ON active_pid = pid,
                 coalesce(flush_lsn, restart_lsn) AS received
            WHERE received IS NOT NULL";
        let (asked, found) = (Instant::now(), self.found.borrow().clone());
        let by_sender: BTreeMap<u32, u64> = if found.is_empty() { BTreeMap::new() } else { sql.ask(QUERY).await? };
        let listed = found.iter().filter_map(|(pid, (name, _))| Some((name.clone(), Lsn(*by_sender.get(pid)?))));
        let certain = found.values().filter(|(_, is_certain)| *is_certain).map(|(name, _)| name.clone()).collect();
        let listing = Listing { asked, received: listed.collect(), certain };
        // The other connection may have overtaken this one.
        if listings.latest.borrow().as_ref().is_none_or(|latest| latest.asked <= asked) {
            listings.latest.send_replace(Some(listing));
        }
        Ok(())
    }
}

/// Which of the standbys are awaited. It does no I/O, and outlasts a session on the same timeline.
#[derive(Default)]
pub(crate) struct Awaited {
    timeline: u32,
    received: BTreeMap<String, Lsn>,
    /// Where each listed sender stands, and when it was seen to move there, unless that is the end of a file.
    moves: BTreeMap<String, (Lsn, Option<Instant>)>,
    /// The places that the stream has wanted to pass, each with the time from which, oldest first.
    /// The first is the last to be older than the patience, if any is.
    wanted: VecDeque<(Lsn, Instant)>,
}

impl Awaited {
    /// For a session that begins at `passed`. It owes its standbys the whole patience anew.
    pub(super) fn begin(&mut self, timeline: u32, passed: Lsn, now: Instant) {
        if std::mem::replace(&mut self.timeline, timeline) != timeline {
            self.received.clear();
        }
        self.wanted = VecDeque::from([(passed, now)]);
    }

    pub(super) fn want(&mut self, place: Lsn, now: Instant) {
        if self.wanted.back().is_none_or(|&(last, _)| last < place) {
            self.wanted.push_back((place, now));
        }
    }

    pub(super) fn take(&mut self, Listing { asked, received, certain }: Listing, patience: Duration) {
        let is_older = |&(_, since): &(Lsn, Instant), age| asked.saturating_duration_since(since) >= age;
        while self.wanted.get(1).is_some_and(|next| is_older(next, patience)) {
            self.wanted.pop_front();
        }
        // Half the patience is left to one that begins to be awaited, so that it then stays so.
        let near = self.wanted.iter().rfind(|it| is_older(it, patience / 2)).or(self.wanted.front());
        self.moves.retain(|name, _| received.contains_key(name));
        for (name, has) in received {
            let (stood, moved_at) = self.moves.entry(name.clone()).or_insert((has, None));
            let mut is_standby = certain.contains(&name);
            if std::mem::replace(stood, has) != has {
                let now = (has.0 % SEGMENT_BYTES_MIN != 0).then_some(asked);
                let last = std::mem::replace(moved_at, now);
                is_standby |= now.zip(last).is_some_and(|(now, last)| now - last < PROMPT_MOVE_MAX);
            }
            if let Some(known) = self.received.get_mut(&name) {
                *known = has;
            } else if near.is_some_and(|&(near, _)| near <= has) && is_standby && !patience.is_zero() {
                info!("commits wait until the standby {name} has received them");
                self.received.insert(name, has);
            }
        }
        let due = self.wanted.front().filter(|it| is_older(it, patience)).map_or(Lsn::ZERO, |&(due, _)| due);
        for (name, _) in self.received.extract_if(.., |_, has| *has < due) {
            warn!(
                "commits no longer wait for the standby {name}, which is away or behind; \
                 a failover to it would lose some that replicas show"
            );
        }
    }

    /// The awaited standby that has least, how much that is, and since when it has owed more.
    pub(super) fn last(&self) -> Option<(String, Lsn, Option<Instant>)> {
        let (name, &has) = self.received.iter().min_by_key(|&(_, has)| has)?;
        Some((name.clone(), has, self.wanted.iter().find(|&&(place, _)| place > has).map(|&(_, since)| since)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_standby_is_awaited_while_it_is_near_and_an_archiver_never() {
        let (start, mut awaited) = (Instant::now(), Awaited::default());
        awaited.begin(1, Lsn(10), start);
        let mut step = |second, wanted, standby: Option<u64>| {
            let asked = start + Duration::from_secs(second);
            awaited.want(Lsn(wanted), asked);
            let archiver = ("archiver".into(), Lsn(1000 + second / 4));
            let received = standby.map(|has| ("standby".into(), Lsn(has))).into_iter().chain([archiver]).collect();
            awaited.take(Listing { asked, received, certain: ["standby".into()].into() }, Duration::from_secs(4));
            awaited.last().map(|(_, has, _)| has.0)
        };
        assert_eq!(step(0, 10, Some(5)), None, "it is behind");
        assert_eq!(step(1, 10, Some(10)), Some(10));
        assert_eq!(step(9, 20, None), Some(10), "it has owed nothing until now");
        assert_eq!(step(12, 30, None), Some(10));
        assert_eq!(step(13, 40, None), None);
        assert_eq!(step(14, 50, Some(20)), None, "it would be overdue too soon");
        assert_eq!(step(14, 50, Some(30)), Some(30));
    }

    #[test]
    fn any_other_sender_is_awaited_once_it_has_moved_twice_in_quick_succession() {
        let (start, mut awaited) = (Instant::now(), Awaited::default());
        awaited.begin(1, Lsn(10), start);
        let is_awaited = |(second, has)| {
            let (asked, received) = (start + Duration::from_secs(second), [("other".into(), Lsn(has))].into());
            awaited.take(Listing { asked, received, certain: BTreeSet::new() }, Duration::from_secs(4));
            awaited.last().is_some()
        };
        let file = SEGMENT_BYTES_MIN;
        let steps = [(0, 10), (1, 20), (4, 30), (5, file), (6, file + 10), (7, file + 20)];
        assert_eq!(steps.map(is_awaited), [false, false, false, false, false, true]);
    }
}
