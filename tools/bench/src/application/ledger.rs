//! Records every write, so that a reader knows which revisions of a row a replica may show.
//!
//! A replica shows a prefix of the commit order. Say that it has shown a heartbeat that was sent at
//! time T. Every write that was acknowledged before T committed before that heartbeat, so a later
//! read must show it. And no read can show a write that has not been sent. One write of a key is in
//! flight at a time, so its revisions commit in order.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

use super::rows::{Account, Order, TenantTable};

const SHARDS: usize = 64;

/// What has revisions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Key {
    Account(Account),
    Order(Order),
    TenantRow(TenantTable, i64),
    /// A job's invoices have revision 1 once it has committed.
    Job(u32),
}

#[derive(Default)]
struct Writes {
    /// When each revision was acknowledged, from the first.
    acknowledged: Vec<Duration>,
    is_in_flight: bool,
}

pub struct Ledger {
    hasher: RandomState,
    shards: [Mutex<HashMap<Key, Writes>>; SHARDS],
}

impl Ledger {
    pub fn new() -> Ledger {
        Ledger { hasher: RandomState::new(), shards: std::array::from_fn(|_| Mutex::default()) }
    }

    /// Claims the key's next revision, before it is sent. `None` while another write of it is in flight.
    pub fn begin(&self, key: Key) -> Option<i64> {
        let mut shard = self.shard(key);
        let writes = shard.entry(key).or_default();
        let was_in_flight = std::mem::replace(&mut writes.is_in_flight, true);
        (!was_in_flight).then_some(writes.acknowledged.len() as i64 + 1)
    }

    /// Notes that the write which was begun has committed.
    pub fn acknowledge(&self, key: Key, at: Duration) {
        let mut shard = self.shard(key);
        let writes = shard.get_mut(&key).expect("the write was begun");
        writes.is_in_flight = false;
        writes.acknowledged.push(at);
    }

    /// The last revision that was acknowledged before `time`.
    pub fn acknowledged_before(&self, key: Key, time: Duration) -> i64 {
        self.shard(key).get(&key).map_or(0, |writes| writes.acknowledged.partition_point(|&at| at < time) as i64)
    }

    /// The last revision that may have committed by now.
    pub fn sent(&self, key: Key) -> i64 {
        self.shard(key).get(&key).map_or(0, |writes| writes.acknowledged.len() as i64 + i64::from(writes.is_in_flight))
    }

    fn shard(&self, key: Key) -> MutexGuard<'_, HashMap<Key, Writes>> {
        self.shards[self.hasher.hash_one(key) as usize % SHARDS].lock()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_must_show_what_was_acknowledged_before_its_horizon_and_may_show_what_is_in_flight() {
        let (ledger, key, second) = (Ledger::new(), Key::Account(Account(7)), Duration::from_secs);
        let allowed = |horizon| ledger.acknowledged_before(key, second(horizon))..=ledger.sent(key);
        assert_eq!(allowed(9), 0..=0);
        assert_eq!([ledger.begin(key), ledger.begin(key)], [Some(1), None]);
        assert_eq!(allowed(9), 0..=1);
        ledger.acknowledge(key, second(5));
        assert_eq!(ledger.begin(key), Some(2));
        assert_eq!([allowed(5), allowed(6)], [0..=2, 1..=2]);
    }
}
