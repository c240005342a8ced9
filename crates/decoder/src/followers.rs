//! The replicas that have followed this decoder lately. A decoder has no store, so when the primary
//! has lost its own, one of theirs and this stream are what is left of the database.

use std::collections::VecDeque;

use parking_lot::Mutex;

const REMEMBERED_MAX: usize = 32;

#[derive(Default)]
pub(crate) struct Followers(Mutex<VecDeque<String>>);

impl Followers {
    pub fn note(&self, address: String) {
        let mut addresses = self.0.lock();
        if !addresses.contains(&address) {
            addresses.push_front(address);
            addresses.truncate(REMEMBERED_MAX);
        }
    }

    /// Each in turn, since any may be gone, or have a store that is too old to go on from.
    pub fn next(&self) -> Option<String> {
        let mut addresses = self.0.lock();
        let address = addresses.pop_front()?;
        addresses.push_back(address.clone());
        Some(address)
    }
}
