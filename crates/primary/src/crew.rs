//! A few tasks among which one task shares out work that it has no time for.

use freshet_log::Env;
use freshet_log::env::{Priority, Task};
use tokio::sync::mpsc;

const CREW_SIZE: usize = 4;
const CHORES_QUEUED_MAX: usize = 64;

type Chore = Box<dyn FnOnce() + Send>;

pub struct Crew {
    members: Vec<(mpsc::Sender<Chore>, Task)>,
    next: usize,
}

impl Crew {
    pub fn start(env: &Env, name: &str) -> Crew {
        let member = |_| {
            let (queue, mut chores) = mpsc::channel::<Chore>(CHORES_QUEUED_MAX);
            let work = async move {
                while let Some(chore) = chores.recv().await {
                    chore();
                }
                Ok(())
            };
            (queue, env.spawn(name, Priority::Normal, work))
        };
        Crew { members: (0..CREW_SIZE).map(member).collect(), next: 0 }
    }

    /// If the next member has no room for the chore, it is done here.
    pub fn give(&mut self, chore: impl FnOnce() + Send + 'static) {
        self.next = (self.next + 1) % CREW_SIZE;
        if let Err(refused) = self.members[self.next].0.try_send(Box::new(chore)) {
            refused.into_inner()();
        }
    }
}

/// Splits `items` among a crew, in shares of at least `share_min`.
pub fn shares<T>(items: Vec<T>, share_min: usize) -> Vec<Vec<T>> {
    let (share, mut items) = (items.len().div_ceil(CREW_SIZE).max(share_min), items.into_iter());
    (0..items.len().div_ceil(share)).map(|_| items.by_ref().take(share).collect()).collect()
}
