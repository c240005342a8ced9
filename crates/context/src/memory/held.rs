//! The share of memory that nobody queues for. What is used of it is taken from the queries' pool.

use std::sync::Arc;

use parking_lot::Mutex;

/// Bytes that are taken out of the query engine's pool, so that queries do without them.
pub trait Reservation: Send {
    fn size(&self) -> usize;
    fn grow(&mut self, bytes: usize);
    fn shrink(&mut self, bytes: usize);
}

/// How many 32nds of the budget each use may fill the share to, so that none takes what a later one needs.
#[derive(Clone, Copy)]
pub enum Use {
    ReadAhead = 8,
    Parked = 12,
    Kept = 16,
    Gathered = 18,
    Statement = 19,
    Connection = 20,
}

pub struct Share {
    budget_bytes: usize,
    reservation: Mutex<Box<dyn Reservation>>,
}

pub struct Held {
    share: Arc<Share>,
    bytes: usize,
}

impl Share {
    pub fn new(budget_bytes: usize, reservation: Box<dyn Reservation>) -> Arc<Share> {
        Arc::new(Share { budget_bytes, reservation: Mutex::new(reservation) })
    }

    pub fn bytes_max(&self, purpose: Use) -> usize {
        self.budget_bytes / 32 * purpose as usize
    }

    pub fn hold(self: &Arc<Self>, bytes: usize, purpose: Use) -> Option<Held> {
        let mut reservation = self.reservation.lock();
        (reservation.size() + bytes <= self.bytes_max(purpose)).then(|| {
            reservation.grow(bytes);
            Held { share: self.clone(), bytes }
        })
    }
}

impl Held {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn absorb(&mut self, mut other: Held) {
        self.bytes += std::mem::take(&mut other.bytes);
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        let freed = self.bytes.saturating_sub(bytes);
        self.share.reservation.lock().shrink(freed);
        self.bytes -= freed;
    }

    pub fn divide(&mut self, divisor: usize) {
        self.shrink_to(self.bytes / divisor);
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.share.reservation.lock().shrink(self.bytes);
    }
}
