//! A share of memory that is handed out in turn.
//!
//! Invariant: for each claim that waits, it and all the later ones that have entered fit the share together. So a claim
//! may pass others, and yet each waits only for earlier ones.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::held::{Held, Share, Use};

pub struct Queue(Arc<Mutex<Line>>);

#[derive(Default)]
struct Line {
    bytes: usize,
    /// By their tickets, which count up.
    entries: BTreeMap<u64, Entry>,
    parked: BTreeMap<u64, Held>,
    last_ticket: u64,
    /// How many have entered with none waiting before them.
    turns: u64,
}

struct Entry {
    bytes: usize,
    /// With none, it may always be parked.
    may_park: Option<Arc<AtomicBool>>,
    entered: Option<Instant>,
    waker: Option<Waker>,
    /// It has waited long on a queue that does not move.
    insists: bool,
}

/// Dropping it leaves the queue, or gives the memory back.
pub struct Place {
    line: Arc<Mutex<Line>>,
    ticket: u64,
}

impl Queue {
    pub fn new(bytes: usize) -> Queue {
        Queue(Arc::new(Mutex::new(Line { bytes, ..Line::default() })))
    }

    pub fn join(&self, bytes: usize, may_park: Option<Arc<AtomicBool>>) -> Place {
        let mut line = self.0.lock();
        line.last_ticket += 1;
        let ticket = line.last_ticket;
        line.entries.insert(ticket, Entry { bytes, may_park, entered: None, waker: None, insists: false });
        line.admit();
        Place { line: self.0.clone(), ticket }
    }

    /// Waits that long, and returns whether anyone's turn came meanwhile.
    pub async fn moves_within(&self, time: Duration) -> bool {
        let before = self.0.lock().turns;
        tokio::time::sleep(time).await;
        self.0.lock().turns > before
    }

    /// Moves the claims that entered `age` ago to `share`, at their full size, as far as that has room.
    pub fn park(&self, age: Duration, share: &Arc<Share>) {
        let line = &mut *self.0.lock();
        let now = Instant::now();
        line.entries.retain(|&ticket, entry| {
            let is_due = entry.entered.is_some_and(|entered| entered + age <= now)
                && entry.may_park.as_ref().is_none_or(|may_park| may_park.load(Relaxed));
            let held = is_due.then(|| share.hold(entry.bytes, Use::Parked)).flatten();
            held.map(|held| line.parked.insert(ticket, held)).is_none()
        });
        line.admit();
    }
}

impl Line {
    fn admit(&mut self) {
        // A larger claim counts as this much: two of them never run together, and one leaves room for lesser ones.
        let counted = |entry: &Entry| entry.bytes.min(self.bytes / 4 * 3);
        let mut later: usize = self.entries.values().filter(|entry| entry.entered.is_some()).map(counted).sum();
        let (mut room, mut is_first) = (self.bytes - later, true);
        for entry in self.entries.values_mut() {
            let bytes = counted(entry);
            if entry.entered.is_some() {
                later -= bytes;
            } else if bytes <= room {
                room -= bytes;
                self.turns += u64::from(is_first);
                entry.entered = Some(Instant::now());
                entry.waker.take().into_iter().for_each(Waker::wake);
            } else {
                (room, is_first) = (room.min(self.bytes.saturating_sub(bytes + later)), false);
            }
        }
    }
}

impl Place {
    pub fn has_entered(&self) -> bool {
        self.line.lock().entries.get(&self.ticket).is_none_or(|entry| entry.entered.is_some())
    }

    pub async fn entered(&self) {
        poll_fn(|cx| match self.line.lock().entries.get_mut(&self.ticket) {
            Some(Entry { entered: None, waker, .. }) => {
                *waker = Some(cx.waker().clone());
                Poll::Pending
            }
            _ => Poll::Ready(()),
        })
        .await
    }

    /// Whether one that may be parked, as a writer's claim may, is waiting before it.
    pub fn is_behind_a_writer(&self) -> bool {
        let writes = |entry: &Entry| entry.may_park.as_ref().is_some_and(|may_park| may_park.load(Relaxed));
        self.line.lock().entries.range(..self.ticket).any(|(_, entry)| entry.entered.is_none() && writes(entry))
    }

    pub fn insist(&self) {
        self.line.lock().entries.entry(self.ticket).and_modify(|entry| entry.insists = true);
    }

    /// Whether it could not be parked, and another insists on a place.
    pub fn is_in_the_way(&self) -> bool {
        let entries = &self.line.lock().entries;
        entries.contains_key(&self.ticket) && entries.values().any(|entry| entry.insists && entry.entered.is_none())
    }

    pub fn divide(&mut self, divisor: usize) {
        let mut line = self.line.lock();
        line.entries.entry(self.ticket).and_modify(|entry| entry.bytes /= divisor);
        line.parked.entry(self.ticket).and_modify(|held| held.divide(divisor));
        line.admit();
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut line = self.line.lock();
        line.parked.remove(&self.ticket);
        line.entries.remove(&self.ticket);
        line.admit();
    }
}
