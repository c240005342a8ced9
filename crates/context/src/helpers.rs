//! Threads that a long statement borrows, so that one connection can look up and build rows on several
//! cores. They work ahead of it, never lock or write, and never wait for a transaction.
//!
//! A statement takes only those that are idle. When there are none it works alone, so it never queues
//! behind another, and many statements at once cost what they would with no helpers at all.

use std::sync::{Arc, Weak, mpsc};
use std::thread;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// The most rows in a batch of a statement that works alone.
pub const BATCH_ROWS_MAX: usize = 256;
const THREADS_MAX: usize = 16;
/// Expressions are evaluated by recursion.
const STACK_BYTES: usize = 64 << 20;
const WIDE_STATEMENTS_MAX: usize = 4;
/// What a wide batch has for each thread.
const ROWS_FOR_A_HELPER: usize = 128;
/// They give way to sessions, but not so far that one is starved while it holds the allocator's lock.
const NICENESS: i32 = 10;

type Chore = Box<dyn FnOnce() + Send>;
/// The last to have worked is the first to work again, while its caches are warm.
type Idle = Mutex<Vec<mpsc::SyncSender<Chore>>>;

pub struct Helpers {
    count: usize,
    idle: Arc<Idle>,
    wide: Semaphore,
}

impl Helpers {
    /// If the threads cannot be started, statements do without.
    pub fn new(cores: usize) -> Helpers {
        let idle = Arc::default();
        let start = |_: &usize| {
            let idle = Arc::downgrade(&idle);
            thread::Builder::new().name("session-helper".into()).stack_size(STACK_BYTES).spawn(|| serve(idle)).is_ok()
        };
        let count = (1..cores.min(THREADS_MAX)).filter(start).count();
        Helpers { count, idle, wide: Semaphore::new(WIDE_STATEMENTS_MAX) }
    }

    pub fn borrow(&self) -> Option<Helper> {
        self.idle.lock().pop().map(Helper)
    }

    /// Leave to take batches large enough to occupy every helper. Few statements have it at once,
    /// since it is memory that no budget counts.
    pub fn wide_batches(&self) -> Option<WideBatches<'_>> {
        let rows = BATCH_ROWS_MAX.max(ROWS_FOR_A_HELPER * (1 + self.count));
        self.wide.try_acquire().ok().filter(|_| self.count > 0).map(|_permit| WideBatches { rows, _permit })
    }
}

/// It must be given a chore, or its thread ends.
#[must_use]
pub struct Helper(mpsc::SyncSender<Chore>);

impl Helper {
    pub fn give(self, chore: impl FnOnce() + Send + 'static) {
        self.0.send(Box::new(chore)).expect("an idle helper is waiting");
    }
}

pub struct WideBatches<'a> {
    pub rows: usize,
    _permit: SemaphorePermit<'a>,
}

/// Does chores until the [`Helpers`] are dropped.
fn serve(idle: Weak<Idle>) {
    freshet_env::lower_priority(NICENESS);
    loop {
        let (helper, chores) = mpsc::sync_channel(1);
        idle.upgrade().inspect(move |idle| idle.lock().push(helper));
        let Ok(chore) = chores.recv() else { return };
        chore();
    }
}

impl Helpers {
    /// For tests: spins until no thread has a chore.
    pub fn await_idle(&self) {
        while self.idle.lock().len() < self.count {
            thread::yield_now();
        }
    }
}
