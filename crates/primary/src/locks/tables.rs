//! Locks on table names: shared by writers, exclusive for DDL.
//!
//! Every writing transaction takes a shared lock and almost none an exclusive one. So a sharer notes
//! itself in one of many stripes, and looks at the claims of DDL only if there are any; it is DDL that
//! reads all the stripes. New sharers give way to DDL that is waiting, or it would wait for ever.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use freshet_types::database::TableLock;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::LockerId;

const STRIPES: usize = 64;

pub struct TableLocks {
    stripes: Box<[Stripe]>,
    /// Locked before any stripe.
    claims: Mutex<BTreeMap<Arc<str>, Exclusive>>,
    any_claims: AtomicBool,
    released: Notify,
}

#[derive(Default)]
#[repr(align(64))]
struct Stripe(Mutex<Vec<(LockerId, Arc<str>)>>);

/// Those who hold or want one name exclusively.
#[derive(Default)]
struct Exclusive {
    holder: Option<LockerId>,
    waiting: Vec<LockerId>,
}

#[derive(Clone)]
pub struct Request {
    pub locker: LockerId,
    pub name: Arc<str>,
    pub lock: TableLock,
}

/// Whom a request waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Behind {
    Holders,
    HoldersAndQueue,
}

impl TableLocks {
    pub fn new() -> TableLocks {
        TableLocks {
            stripes: (0..STRIPES).map(|_| Stripe::default()).collect(),
            claims: Mutex::default(),
            any_claims: AtomicBool::new(false),
            released: Notify::new(),
        }
    }

    /// Grants the request unless it has to wait. An exclusive request that is not granted stays in
    /// the queue until it is granted or [released](TableLocks::release).
    pub fn try_lock(&self, request: &Request, behind: Behind) -> bool {
        let share = || (request.locker, request.name.clone());
        if request.lock == TableLock::Shared {
            let mut stripe = self.stripe(request.locker).lock();
            if !self.any_claims.load(Ordering::SeqCst) {
                stripe.push(share());
                return true;
            }
        }
        let mut claims = self.claims.lock();
        if request.lock == TableLock::Shared {
            let free = self.blockers_under(claims.get(&request.name), request, behind).is_empty();
            self.stripe(request.locker).lock().extend(free.then(share));
            return free;
        }
        self.any_claims.store(true, Ordering::SeqCst);
        let claim = claims.entry(request.name.clone()).or_default();
        let free = self.blockers_under(Some(claim), request, behind).is_empty();
        claim.waiting.retain(|&waiter| waiter != request.locker);
        if free {
            claim.holder = Some(request.locker);
        } else {
            claim.waiting.push(request.locker);
        }
        free
    }

    pub async fn lock(&self, request: &Request) {
        loop {
            let released = self.released.notified();
            if self.try_lock(request, Behind::HoldersAndQueue) {
                return;
            }
            released.await;
        }
    }

    /// Gives up the lock, or the wait for it.
    pub fn release(&self, request: &Request) {
        if request.lock == TableLock::Shared {
            self.stripe(request.locker)
                .lock()
                .retain(|(locker, name)| *locker != request.locker || *name != request.name);
            let awaited = || self.claims.lock().get(&request.name).is_some_and(|claim| !claim.waiting.is_empty());
            if !self.any_claims.load(Ordering::SeqCst) || !awaited() {
                return;
            }
        } else {
            let mut claims = self.claims.lock();
            let Some(claim) = claims.get_mut(&request.name) else { return };
            claim.holder.take_if(|holder| *holder == request.locker);
            claim.waiting.retain(|&waiter| waiter != request.locker);
            if claim.holder.is_none() && claim.waiting.is_empty() {
                claims.remove(&request.name);
            }
            self.any_claims.store(!claims.is_empty(), Ordering::SeqCst);
        }
        self.released.notify_waiters();
    }

    pub fn blockers(&self, request: &Request, behind: Behind) -> Vec<LockerId> {
        self.blockers_under(self.claims.lock().get(&request.name), request, behind)
    }

    fn blockers_under(&self, claim: Option<&Exclusive>, request: &Request, behind: Behind) -> Vec<LockerId> {
        let mut blockers: Vec<_> = claim.and_then(|claim| claim.holder).into_iter().collect();
        if request.lock == TableLock::Exclusive {
            for stripe in &self.stripes {
                blockers.extend(stripe.0.lock().iter().filter(|(_, name)| *name == request.name).map(|(id, _)| id));
            }
        } else if behind == Behind::HoldersAndQueue {
            blockers.extend(claim.iter().flat_map(|claim| &claim.waiting));
        }
        blockers.retain(|&blocker| blocker != request.locker);
        blockers
    }

    fn stripe(&self, locker: LockerId) -> &Mutex<Vec<(LockerId, Arc<str>)>> {
        &self.stripes[locker.0 as usize % STRIPES].0
    }
}
