//! Everything that a node touches outside its own memory. Logic reaches files, sockets, threads, the
//! wall clock and randomness only through an [`Env`], so that a simulator can stand in for them all.
//!
//! [`Env::system`] is the real thing, and [`sim`] a world of machines that fail on demand.
//!
//! Timers and `Instant` are Tokio's: the simulator runs on a paused Tokio clock.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod acceptor;
mod callers;
mod disk;
mod moment;
mod network;
mod pool;
mod room;
// The simulator seeds Tokio, which takes the flag in `.cargo/config.toml`. The product builds without.
#[cfg(tokio_unstable)]
pub mod sim;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "this is what the seams stand for")]
mod system;
mod tasks;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub use acceptor::{Acceptor, HandshakeQueue};
pub use callers::Callers;
pub use disk::{Disk, File, Space, directory_of};
use freshet_types::Timestamp;
pub use moment::Moment;
pub use network::{Connection, Listener, Network, Socket};
pub use pool::WorkerPool;
pub use room::Room;
pub use system::lower_priority;
pub use tasks::{Priority, Task, Tasks};

#[derive(Clone)]
pub struct Env {
    pub disk: Arc<dyn Disk>,
    pub network: Arc<dyn Network>,
    pub tasks: Arc<dyn Tasks>,
    pub clock: Arc<dyn Clock>,
    pub random: Arc<dyn Random>,
    pub room: Room,
    /// Whose connections the SQL and peer ports take.
    pub callers: Callers,
    /// Tells this process from any other that the same address may lead to. The simulator has no need of one.
    pub process_id: u64,
}

pub trait Clock: Send + Sync {
    /// May jump, in either direction.
    fn now(&self) -> Timestamp;

    /// The present by this clock and the monotonic one, for an age that must outlast a suspend.
    fn moment(&self) -> Moment {
        Moment { instant: tokio::time::Instant::now(), by_clock: self.now() }
    }

    /// For how much of a recent period this whole process is known to have stood still.
    fn stalled(&self, _period: Range<Timestamp>) -> Duration {
        Duration::ZERO
    }
}

pub trait Random: Send + Sync {
    fn next_u64(&self) -> u64;
}
