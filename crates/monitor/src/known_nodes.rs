//! The newest status report that a node has of each other node.
//!
//! A status report's age travels with it, so no two machines' clocks are ever compared. One that has stopped
//! being renewed is kept for a while, since a node that has gone silent is what a person most needs to see.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use freshet_net::status::Role;
use freshet_net::status_report::{ReceivedReport, StatusReport};
use freshet_types::{Lsn, Xid};

const NODES_MAX: usize = 512;
const SILENT_AFTER: Duration = Duration::from_secs(8);
/// Sooner, so that a leader which has died is not shown as one for long.
const VOTER_SILENT_AFTER: Duration = Duration::from_secs(4);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, PartialEq)]
pub enum Side {
    Upstream,
    Follower,
    /// Another voter, if this node is one.
    Voter,
}

struct Entry {
    report: StatusReport,
    from: Side,
    came: Instant,
    age_then: Duration,
}

impl Entry {
    fn age(&self, now: Instant) -> Duration {
        self.age_then + (now - self.came)
    }

    fn heard(&self, now: Instant) -> ReceivedReport {
        let age = self.age(now);
        let is_silent = age > if self.report.status.group.is_some() { VOTER_SILENT_AFTER } else { SILENT_AFTER };
        ReceivedReport { age_ms: age.as_millis() as u32, is_silent, report: self.report.clone() }
    }
}

pub struct KnownNodes {
    own_name: String,
    follows: Option<String>,
    entries: BTreeMap<String, Entry>,
}

impl KnownNodes {
    pub fn new(own_name: &str) -> KnownNodes {
        KnownNodes { own_name: own_name.to_owned(), follows: None, entries: BTreeMap::new() }
    }

    /// The sender's own status report comes first.
    pub fn merge(&mut self, now: Instant, from: Side, news: Vec<ReceivedReport>) {
        if from == Side::Upstream {
            self.follows = news.first().map(|heard| heard.report.name.clone());
        }
        self.entries.retain(|_, entry| entry.age(now) < FORGOTTEN_AFTER);
        for ReceivedReport { age_ms, report, .. } in news.into_iter().filter(|heard| heard.report.name != self.own_name)
        {
            let new = Entry { report, from, came: now, age_then: Duration::from_millis(age_ms.into()) };
            let is_news = match self.entries.get(&new.report.name) {
                // The second holds once a node whose clock was set back has been missed.
                Some(old) => new.report.made > old.report.made || new.age(now) + SILENT_AFTER < old.age(now),
                None => self.entries.len() < NODES_MAX,
            };
            if is_news {
                self.entries.insert(new.report.name.clone(), new);
            }
        }
    }

    pub fn follows(&self) -> Option<String> {
        self.follows.clone()
    }

    /// The node that last said that it is the voter at this address.
    pub fn name_of_voter(&self, address: &str) -> Option<String> {
        let is_it = |entry: &&Entry| {
            let mut voters = entry.report.status.group.iter().flat_map(|group| &group.voters);
            voters.any(|voter| voter.is_self && voter.address == address)
        };
        self.entries.values().filter(is_it).max_by_key(|entry| entry.came).map(|entry| entry.report.name.clone())
    }

    /// `None` if it is silent.
    pub fn upstream(&self, now: Instant) -> Option<&StatusReport> {
        let entry = self.entries.get(self.follows.as_ref()?)?;
        (entry.age(now) <= SILENT_AFTER).then_some(&entry.report)
    }

    pub fn all(&self, now: Instant) -> Vec<ReceivedReport> {
        self.entries.values().map(|entry| entry.heard(now)).collect()
    }

    /// Among the replicas that are heard from, answer queries and stage eagerly. A report lists only the oldest open
    /// transactions, so it may say nothing of this one.
    pub fn slowest_staged(&self, xid: Xid, now: Instant) -> Option<Lsn> {
        let reports = self.entries.values().filter(|entry| entry.age(now) <= SILENT_AFTER).map(|entry| &entry.report);
        let staged = |StatusReport { status, open_count, .. }: &StatusReport| {
            let (listed, counts) = (&status.open_transactions, status.ready && !status.applies_at_commit);
            let unheard_of = (listed.len() == *open_count).then_some(xid.0);
            let staged = listed.iter().find(|open| open.xid == xid).map(|open| open.staged_through).or(unheard_of);
            staged.filter(|_| status.role == Role::Replica && counts)
        };
        reports.filter_map(staged).min()
    }

    /// What the upstream needs to hear: the nodes that are heard through this one.
    pub fn below(&self, now: Instant) -> Vec<ReceivedReport> {
        let is_below = |entry: &&Entry| entry.from == Side::Follower && entry.age(now) <= SILENT_AFTER;
        self.entries.values().filter(is_below).map(|entry| entry.heard(now)).collect()
    }
}

#[cfg(test)]
mod tests {
    use freshet_types::Timestamp;

    use super::*;

    fn news(name: &str, made: u64) -> Vec<ReceivedReport> {
        vec![StatusReport { name: name.into(), made: Timestamp(made), ..StatusReport::default() }.into()]
    }

    #[test]
    fn an_echo_does_not_keep_a_dead_node_alive() {
        let (start, mut known_nodes) = (Instant::now(), KnownNodes::new("r1"));
        known_nodes.merge(start, Side::Follower, news("r2", 100));
        for second in 1..=10 {
            let now = start + Duration::from_secs(second);
            known_nodes.merge(now, Side::Follower, known_nodes.all(now - Duration::from_secs(1)));
        }
        let now = start + Duration::from_secs(10);
        assert!(known_nodes.all(now)[0].is_silent && known_nodes.below(now).is_empty());

        known_nodes.merge(now, Side::Follower, news("r2", 5));
        assert_eq!(known_nodes.below(now).len(), 1, "it is back, with its clock set back");
        known_nodes.merge(now + FORGOTTEN_AFTER, Side::Follower, Vec::new());
        assert!(known_nodes.all(now + FORGOTTEN_AFTER).is_empty());
    }

    #[test]
    fn what_came_down_is_not_sent_up_and_the_list_is_bounded() {
        let (now, mut known_nodes) = (Instant::now(), KnownNodes::new("r1"));
        known_nodes.merge(now, Side::Upstream, [news("d1", 1), news("r1", 1), news("primary", 1)].concat());
        assert_eq!((known_nodes.upstream(now).unwrap().name.as_str(), known_nodes.all(now).len()), ("d1", 2));
        assert!(known_nodes.below(now).is_empty());
        (0..2 * NODES_MAX).for_each(|number| known_nodes.merge(now, Side::Follower, news(&format!("n{number}"), 1)));
        assert_eq!(known_nodes.all(now).len(), NODES_MAX);
    }
}
