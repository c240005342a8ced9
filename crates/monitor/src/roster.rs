//! The newest bulletin that a node has of each other node.
//!
//! A bulletin's age travels with it, so no two machines' clocks are ever compared. One that has stopped
//! being renewed is kept for a while, since a node that has gone silent is what a person most needs to see.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use freshet_net::bulletin::{Bulletin, Heard};

const NODES_MAX: usize = 512;
const SILENT_AFTER: Duration = Duration::from_secs(8);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, PartialEq)]
pub enum Side {
    Upstream,
    Follower,
}

struct Entry {
    bulletin: Bulletin,
    from: Side,
    came: Instant,
    age_then: Duration,
}

impl Entry {
    fn age(&self, now: Instant) -> Duration {
        self.age_then + (now - self.came)
    }

    fn heard(&self, now: Instant) -> Heard {
        let age = self.age(now);
        Heard { age_ms: age.as_millis() as u32, is_silent: age > SILENT_AFTER, bulletin: self.bulletin.clone() }
    }
}

pub struct Roster {
    own_name: String,
    follows: Option<String>,
    entries: BTreeMap<String, Entry>,
}

impl Roster {
    pub fn new(own_name: &str) -> Roster {
        Roster { own_name: own_name.to_owned(), follows: None, entries: BTreeMap::new() }
    }

    /// The sender's own bulletin comes first.
    pub fn merge(&mut self, now: Instant, from: Side, news: Vec<Heard>) {
        if from == Side::Upstream {
            self.follows = news.first().map(|heard| heard.bulletin.name.clone());
        }
        self.entries.retain(|_, entry| entry.age(now) < FORGOTTEN_AFTER);
        for Heard { age_ms, bulletin, .. } in news.into_iter().filter(|heard| heard.bulletin.name != self.own_name) {
            let new = Entry { bulletin, from, came: now, age_then: Duration::from_millis(age_ms.into()) };
            let is_news = match self.entries.get(&new.bulletin.name) {
                // The second holds once a node whose clock was set back has been missed.
                Some(old) => new.bulletin.made > old.bulletin.made || new.age(now) + SILENT_AFTER < old.age(now),
                None => self.entries.len() < NODES_MAX,
            };
            if is_news {
                self.entries.insert(new.bulletin.name.clone(), new);
            }
        }
    }

    pub fn follows(&self) -> Option<String> {
        self.follows.clone()
    }

    /// `None` if it is silent.
    pub fn upstream(&self, now: Instant) -> Option<&Bulletin> {
        let entry = self.entries.get(self.follows.as_ref()?)?;
        (entry.age(now) <= SILENT_AFTER).then_some(&entry.bulletin)
    }

    pub fn all(&self, now: Instant) -> Vec<Heard> {
        self.entries.values().map(|entry| entry.heard(now)).collect()
    }

    /// What the upstream needs to hear: the nodes that are heard through this one.
    pub fn below(&self, now: Instant) -> Vec<Heard> {
        let is_below = |entry: &&Entry| entry.from == Side::Follower && entry.age(now) <= SILENT_AFTER;
        self.entries.values().filter(is_below).map(|entry| entry.heard(now)).collect()
    }
}

#[cfg(test)]
mod tests {
    use freshet_types::Timestamp;

    use super::*;

    fn news(name: &str, made: u64) -> Vec<Heard> {
        vec![Bulletin { name: name.into(), made: Timestamp(made), ..Bulletin::default() }.into()]
    }

    #[test]
    fn an_echo_does_not_keep_a_dead_node_alive() {
        let (start, mut roster) = (Instant::now(), Roster::new("r1"));
        roster.merge(start, Side::Follower, news("r2", 100));
        for second in 1..=10 {
            let now = start + Duration::from_secs(second);
            roster.merge(now, Side::Follower, roster.all(now - Duration::from_secs(1)));
        }
        let now = start + Duration::from_secs(10);
        assert!(roster.all(now)[0].is_silent && roster.below(now).is_empty());

        roster.merge(now, Side::Follower, news("r2", 5));
        assert_eq!(roster.below(now).len(), 1, "it is back, with its clock set back");
        roster.merge(now + FORGOTTEN_AFTER, Side::Follower, Vec::new());
        assert!(roster.all(now + FORGOTTEN_AFTER).is_empty());
    }

    #[test]
    fn what_came_down_is_not_sent_up_and_the_roster_is_bounded() {
        let (now, mut roster) = (Instant::now(), Roster::new("r1"));
        roster.merge(now, Side::Upstream, [news("d1", 1), news("r1", 1), news("primary", 1)].concat());
        assert_eq!((roster.upstream(now).unwrap().name.as_str(), roster.all(now).len()), ("d1", 2));
        assert!(roster.below(now).is_empty());
        (0..2 * NODES_MAX).for_each(|number| roster.merge(now, Side::Follower, news(&format!("n{number}"), 1)));
        assert_eq!(roster.all(now).len(), NODES_MAX);
    }
}
