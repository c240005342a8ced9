//! A world of machines, disks and links on one thread. Its clock moves only when every task waits, and
//! every choice comes from one seed, so a run that fails can be replayed exactly.
//!
//! A test's *story* runs outside all machines. It starts nodes on [`Machine::env`], and breaks things.
//!
//! The world is harsher than most real ones, but does nothing that the seams in [`crate`] rule
//! out. Disk calls take no time, and a task is interrupted only at an `.await` or by a crash.

mod dice;
mod disk;
mod drive;
mod fabric;
mod files;
mod machine;
mod network;
mod tasks;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it stands outside the simulation")]
mod watchdog;

use std::any::Any;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::time::Duration;

use dice::Dice;
pub use disk::FAILED_SYNC;
use fabric::Fabric;
pub use files::DiskImage;
pub use machine::Machine;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, RngSeed, UnhandledPanic};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use watchdog::Watchdog;

/// In simulated time. A story that is still going by then is taken to be stuck.
const STORY_DURATION_MAX: Duration = Duration::from_secs(6 * 3600);
/// In real time. Most runs take a fraction of a second.
const RUN_DURATION_MAX: Duration = Duration::from_secs(120);

#[derive(Clone)]
pub struct World {
    commons: Arc<Commons>,
    machines: Arc<Mutex<BTreeMap<String, Machine>>>,
}

/// What all machines share.
struct Commons {
    dice: Dice,
    fabric: Mutex<Fabric>,
    runtime: Handle,
    began: Instant,
    /// Takes a task's panic to the story. Tokio would drop the other tasks in the middle of
    /// scheduling, where their destructors abort the process before the seed is printed.
    panics: mpsc::Sender<Box<dyn Any + Send>>,
}

impl World {
    /// Runs the story to its end. A panic, in it or in any task, fails the run and prints the seed.
    /// A run that hangs prints the seed too, and ends the process.
    pub fn run<T>(seed: u64, story: impl AsyncFnOnce(World) -> T) -> T {
        let _watchdog = Watchdog::for_seed(seed, RUN_DURATION_MAX);
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
            .unhandled_panic(UnhandledPanic::ShutdownRuntime)
            .build()
            .expect("a runtime without I/O needs nothing of the system");
        let told = async {
            let (dice, fabric) = (Dice::new(seed), Mutex::default());
            let (panics, mut panicked) = mpsc::channel(1);
            let commons = Arc::new(Commons { dice, fabric, runtime: Handle::current(), began: Instant::now(), panics });
            let story = Box::pin(story(World { commons, machines: Arc::default() }));
            tokio::select! {
                biased;
                Some(panic) = panicked.recv() => resume_unwind(panic),
                ending = timeout(STORY_DURATION_MAX, story) => ending.expect("the story is stuck"),
            }
        };
        catch_unwind(AssertUnwindSafe(|| runtime.block_on(told))).unwrap_or_else(|panic| {
            eprintln!("the simulation failed with seed {seed}");
            resume_unwind(panic)
        })
    }

    /// The machine of that name. A new one is up, with an empty disk.
    pub fn machine(&self, host: &str) -> Machine {
        let mut machines = self.machines.lock();
        machines.entry(host.to_owned()).or_insert_with(|| Machine::new(host, self.commons.clone())).clone()
    }

    pub fn elapsed(&self) -> Duration {
        self.commons.began.elapsed()
    }

    /// A number below `bound`.
    pub fn random(&self, bound: u64) -> u64 {
        self.commons.dice.below(bound)
    }

    pub fn chance(&self, probability: f64) -> bool {
        self.commons.dice.chance(probability)
    }

    /// Nothing passes between the two hosts, and nobody is told. Connections go on after `heal`.
    pub fn cut(&self, a: &str, b: &str) {
        self.cut_one_way(a, b);
        self.cut_one_way(b, a);
    }

    pub fn cut_one_way(&self, from: &str, to: &str) {
        self.commons.fabric.lock().link(from, to).cut_since.get_or_insert(Instant::now());
    }

    pub fn heal(&self, a: &str, b: &str) {
        self.commons.fabric.lock().heal(|from, to| [from, to] == [a, b] || [from, to] == [b, a]);
    }

    /// Ends every cut. Delays and caps stay.
    pub fn heal_all(&self) {
        self.commons.fabric.lock().heal(|_, _| true);
    }

    /// Breaks every connection between the two hosts at once.
    pub fn reset(&self, a: &str, b: &str) {
        self.commons.fabric.lock().reset(a, b);
    }

    /// Sets the time that bytes take each way, on top of up to a millisecond that they always take.
    pub fn delay(&self, a: &str, b: &str, one_way: Duration) {
        let mut fabric = self.commons.fabric.lock();
        fabric.link(a, b).delay = one_way;
        fabric.link(b, a).delay = one_way;
    }

    /// Sets what all connections between the two hosts may carry together, each way.
    pub fn cap(&self, a: &str, b: &str, bytes_per_second: Option<u64>) {
        assert_ne!(bytes_per_second, Some(0), "a link that carries nothing is a cut");
        let mut fabric = self.commons.fabric.lock();
        fabric.link(a, b).bytes_per_second = bytes_per_second;
        fabric.link(b, a).bytes_per_second = bytes_per_second;
        if bytes_per_second.is_none() {
            fabric.uncap(a, b);
            fabric.uncap(b, a);
        }
    }
}
