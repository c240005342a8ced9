//! The real machine behind the seams.

mod clock;
mod disk;
mod network;
mod spares;
mod threads;
mod trial;

use std::sync::Arc;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
pub use threads::lower_priority;

use crate::{Callers, Env, Random, Room};

impl Env {
    /// Call this from a thread of normal priority: tasks start at its priority.
    pub fn system() -> Env {
        allow_many_files();
        Env {
            disk: Arc::new(disk::FileSystem::default()),
            network: Arc::new(network::Tcp),
            tasks: Arc::new(threads::Threads::new()),
            clock: Arc::new(clock::WallClock),
            random: Arc::new(Entropy),
            room: Room::default(),
            callers: Callers::Anyone,
            process_id: Entropy.next_u64(),
        }
    }
}

/// A task's runtime takes four descriptors, so the usual soft limit would allow only 200 clients.
fn allow_many_files() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::debug!(%error, "the limit on open files stays as it was");
    }
}

struct Entropy;

impl Random for Entropy {
    fn next_u64(&self) -> u64 {
        rand::random()
    }
}
