//! A few tasks among which one task shares out work that it has no time for.

use std::sync::atomic::{AtomicUsize, Ordering};

use freshet_env::{Env, Priority, Task};
use freshet_types::Fault;
use tokio::sync::{mpsc, oneshot};

const CREW_SIZE: usize = 4;
const CHORES_QUEUED_MAX: usize = 256;

type Chore = Box<dyn FnOnce() + Send>;

pub struct Crew {
    members: Vec<(mpsc::Sender<Chore>, Task)>,
    given: AtomicUsize,
}

impl Crew {
    pub fn start(env: &Env, name: &str, priority: Priority) -> Crew {
        let member = |_| {
            let (queue, mut chores) = mpsc::channel::<Chore>(CHORES_QUEUED_MAX);
            let work = async move {
                while let Some(chore) = chores.recv().await {
                    chore();
                }
                Ok(())
            };
            (queue, env.spawn(name, priority, work))
        };
        Crew { members: (0..CREW_SIZE).map(member).collect(), given: AtomicUsize::new(0) }
    }

    /// If the next member has no room for the chore, it is done here.
    pub fn give(&self, chore: impl FnOnce() + Send + 'static) {
        let (queue, _) = &self.members[self.given.fetch_add(1, Ordering::Relaxed) % CREW_SIZE];
        if let Err(refused) = queue.try_send(Box::new(chore)) {
            refused.into_inner()();
        }
    }

    /// Gives the chore at once, and returns its outcome to be awaited.
    pub fn run<T: Send + 'static>(
        &self,
        chore: impl FnOnce() -> Result<T, Fault> + Send + 'static,
    ) -> impl Future<Output = Result<T, Fault>> {
        let (done, outcome) = oneshot::channel();
        self.give(move || drop(done.send(chore())));
        async { outcome.await.unwrap_or(Err(Fault::Stopping)) }
    }
}

/// Splits `items` among a crew, in shares of at least `share_min`.
pub fn shares<T>(items: Vec<T>, share_min: usize) -> Vec<Vec<T>> {
    let (share, mut items) = (items.len().div_ceil(CREW_SIZE).max(share_min), items.into_iter());
    (0..items.len().div_ceil(share)).map(|_| items.by_ref().take(share).collect()).collect()
}
