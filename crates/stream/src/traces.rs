//! The [traces](freshet_net::trace) of the heartbeats that have lately passed this node. They are only reported, and
//! decide nothing: one that is lost or wrong costs an explanation.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use freshet_env::Clock;
use freshet_net::trace::{Hop, Stage, Trace};
use freshet_types::{Intervals, Lsn, Timestamp};
use parking_lot::Mutex;

/// A hundred seconds of heartbeats.
const TRACES_MAX: usize = 2048;
const HOPS_MAX: usize = 8;
/// Less would crowd the long ones out of what is remembered.
const BUSY_MIN: Duration = Duration::from_millis(5);

pub struct Traces {
    clock: Arc<dyn Clock>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The hops of heartbeats that are about to arrive.
    expected: BTreeMap<Lsn, Vec<Hop>>,
    /// What the node is doing with a batch, and since when.
    batch: Option<(Stage, Timestamp)>,
    busy: Intervals,
    /// In log order.
    passages: VecDeque<Passage>,
    /// How many at the end of `passages` are not released yet.
    unreleased: usize,
}

/// A heartbeat that has reached this node.
#[derive(Clone)]
pub struct Passage {
    pub position: Lsn,
    pub logged: Timestamp,
    pub earlier: Vec<Hop>,
    pub own: Hop,
}

/// Lasts while a node writes what it has taken off its link.
pub struct Batch<'a>(&'a Traces);

impl Traces {
    pub fn new(clock: Arc<dyn Clock>) -> Traces {
        Traces { clock, state: Mutex::default() }
    }

    /// Takes a trace from the node at this address.
    pub fn expect(&self, Trace { position, mut hops }: Trace, from: &str) {
        hops.drain(..hops.len().saturating_sub(HOPS_MAX));
        hops.last_mut().into_iter().for_each(|last| last.address = from.to_owned());
        let expected = &mut self.state.lock().expected;
        expected.insert(position, hops);
        if expected.len() > TRACES_MAX {
            expected.pop_first();
        }
    }

    pub fn begin_batch(&self, stage: Stage) -> Batch<'_> {
        self.state.lock().batch = Some((stage, self.clock.now()));
        Batch(self)
    }

    /// A heartbeat outside a batch is an old one, which is being read from disk.
    pub fn on_heartbeat(&self, position: Lsn, logged: Timestamp) {
        let state = &mut *self.state.lock();
        let Some((stage, arrived)) = state.batch else { return };
        let earlier = state.expected.remove(&position).unwrap_or_default();
        state.expected = state.expected.split_off(&position);
        let busy = state.busy.total_within(earlier.last().map_or(logged, |hop| hop.sent)..arrived);
        let (address, stalled) = Default::default();
        let own = Hop { address, stage, arrived, busy, released: arrived, sent: arrived, stalled };
        state.passages.push_back(Passage { position, logged, earlier, own });
        if state.passages.len() > TRACES_MAX {
            state.passages.pop_front();
        }
        state.unreleased = (state.unreleased + 1).min(TRACES_MAX);
    }

    pub fn on_released(&self, through: Lsn) {
        let State { passages, unreleased, .. } = &mut *self.state.lock();
        let first = passages.len() - *unreleased;
        for passage in passages.range_mut(first..).take_while(|passage| passage.position <= through) {
            passage.own.released = self.clock.now();
            *unreleased -= 1;
        }
    }

    /// The heartbeats that end after the start of `positions` and not after its end, as leaving this node now.
    pub fn leaving(&self, positions: Range<Lsn>) -> Vec<Passage> {
        let state = self.state.lock();
        let through = |lsn| state.passages.partition_point(|passage| passage.position <= lsn);
        let within = through(positions.start)..through(positions.end.max(positions.start));
        let mut leaving = Vec::from_iter(state.passages.range(within).cloned());
        drop(state);
        for Passage { logged, earlier, own, .. } in &mut leaving {
            own.sent = self.clock.now();
            own.stalled = self.clock.stalled(earlier.last().map_or(*logged, |hop| hop.sent).min(own.arrived)..own.sent);
        }
        leaving
    }
}

impl From<Passage> for Trace {
    fn from(Passage { position, earlier: mut hops, own, .. }: Passage) -> Trace {
        hops.push(own);
        Trace { position, hops }
    }
}

impl Drop for Batch<'_> {
    fn drop(&mut self) {
        let (state, now) = (&mut *self.0.state.lock(), self.0.clock.now());
        if let Some((_, arrived)) = state.batch.take().filter(|&(_, arrived)| now >= arrived + BUSY_MIN) {
            state.busy.note(arrived..now);
        }
    }
}
