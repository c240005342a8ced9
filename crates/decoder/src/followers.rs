//! The replicas that follow this decoder, or have called on it lately. Behind PostgreSQL, only they have a store that
//! a new replica can copy.
//!
//! Invariant: a replica is never forgotten while it has a link, however many others come and go.

use parking_lot::Mutex;

/// Of the replicas that have no link. The others are bounded by the peer port's connections.
const ABSENT_MAX: usize = 32;

/// In the order in which they came, or last left.
#[derive(Default)]
pub struct Followers(Mutex<Vec<Follower>>);

struct Follower {
    /// Of its peer port.
    address: String,
    links: usize,
}

/// One open link of a replica's.
pub struct Presence<'a> {
    followers: &'a Followers,
    address: String,
}

impl Followers {
    /// Counts the replica as present until the result is dropped. A caller that is no replica gives no address.
    pub fn admit(&self, address: &str) -> Option<Presence<'_>> {
        if address.is_empty() {
            return None;
        }
        let mut known = self.0.lock();
        match known.iter_mut().find(|known| known.address == address) {
            Some(follower) => follower.links += 1,
            None => known.push(Follower { address: address.to_owned(), links: 1 }),
        }
        Some(Presence { followers: self, address: address.to_owned() })
    }

    /// Peer addresses, those that are likeliest to have a store first: the replicas that have been present
    /// for longest, and then those that left last.
    pub fn all(&self) -> Vec<String> {
        let known = self.0.lock();
        let (present, absent) = (known.iter().filter(|it| it.links > 0), known.iter().filter(|it| it.links == 0));
        present.chain(absent.rev()).map(|follower| follower.address.clone()).collect()
    }
}

impl Drop for Presence<'_> {
    fn drop(&mut self) {
        let mut known = self.followers.0.lock();
        let place = known.iter().position(|it| it.address == self.address).expect("it has had a link throughout");
        known[place].links -= 1;
        if known[place].links == 0 {
            known[place..].rotate_left(1);
            let mut absent = (0..known.len()).filter(|&place| known[place].links == 0);
            if let Some(longest_gone) = absent.nth_back(ABSENT_MAX) {
                known.remove(longest_gone);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_standby_decoder_that_watches_is_not_taken_for_a_replica() {
        let followers = Followers::default();
        let _watch = followers.admit("");
        assert!(followers.all().is_empty());
    }

    #[test]
    fn a_replica_that_stays_comes_first_however_many_pass() {
        let followers = Followers::default();
        let _watch = followers.admit("stays");
        drop(followers.admit("stays"));
        (0..1000).for_each(|passer| drop(followers.admit(&passer.to_string())));
        let _newcomer = followers.admit("joins");
        assert_eq!(followers.all()[..4], ["stays", "joins", "999", "998"]);
        assert_eq!(followers.all().len(), 2 + ABSENT_MAX);
    }
}
