//! The replicas that have called on this decoder lately. They outlast its disk, and the primary's.
//!
//! A decoder has no store, so when the primary has lost its own, one of theirs and this stream are what
//! is left of the database. And when every decoder has lost its fence, a replica that is further than
//! the primary is the only sign that another has taken its place.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_net::peer::Witness;
use freshet_types::Lsn;
use parking_lot::Mutex;
use tokio::time::Instant;

const REMEMBERED_MAX: usize = 32;
/// One that is alive watches us, or calls again, well within this.
const TESTIMONY_LASTS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Followers(Mutex<VecDeque<(Witness, Instant)>>);

impl Followers {
    pub fn note(&self, address: &str, received: Lsn) {
        let (mut known, call) = (self.0.lock(), (Witness { address: address.to_owned(), received }, Instant::now()));
        match known.iter_mut().find(|(witness, _)| witness.address == address) {
            Some(earlier) => *earlier = call,
            None => known.push_front(call),
        }
        known.truncate(REMEMBERED_MAX);
    }

    /// Each in turn, since any may be gone, or have a store that is too old to go on from.
    pub(crate) fn next(&self) -> Option<String> {
        let mut known = self.0.lock();
        let address = known.front()?.0.address.clone();
        known.rotate_left(1);
        Some(address)
    }

    pub fn all(&self) -> Vec<String> {
        self.0.lock().iter().map(|(witness, _)| witness.address.clone()).collect()
    }

    pub fn furthest(&self) -> Option<Witness> {
        let known = self.0.lock();
        let recent = known.iter().filter(|(_, called_at)| called_at.elapsed() < TESTIMONY_LASTS);
        recent.map(|(witness, _)| witness).max_by_key(|witness| witness.received).cloned()
    }
}
