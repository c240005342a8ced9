//! The replicas that have called on this decoder lately. Behind PostgreSQL, only they have a store that a new replica
//! can copy.

use std::collections::VecDeque;

use parking_lot::Mutex;

const REMEMBERED_MAX: usize = 32;

/// Peer addresses, the newest first.
#[derive(Default)]
pub struct Followers(Mutex<VecDeque<String>>);

impl Followers {
    /// A caller that is no replica gives no address.
    pub fn note(&self, address: &str) {
        let mut known = self.0.lock();
        if !address.is_empty() && !known.iter().any(|known| known == address) {
            known.push_front(address.to_owned());
            known.truncate(REMEMBERED_MAX);
        }
    }

    pub fn all(&self) -> Vec<String> {
        self.0.lock().iter().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_standby_decoder_that_watches_is_not_taken_for_a_replica() {
        let followers = Followers::default();
        followers.note("");
        assert!(followers.all().is_empty());
    }
}
