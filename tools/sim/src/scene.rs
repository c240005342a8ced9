//! What the story, the clients and the readers of one run all share.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::sync::OnceLock;
use std::time::Duration;

use freshet_env::sim::World;
use parking_lot::Mutex;
use rustc_hash::FxHasher;

use crate::checks::Verdict;
use crate::checks::monotonic::Floors;
use crate::history::History;
use crate::{Coverage, Event, Plan, Violation};

pub struct Scene {
    pub world: World,
    pub plan: Plan,
    pub history: Mutex<History>,
    pub floors: Mutex<Floors>,
    pub coverage: Mutex<Coverage>,
    /// When the faults were over and every replica had caught up.
    pub healthy_since: OnceLock<Duration>,
    /// When a node has since come upon a bit that was flipped in the fault phase.
    pub last_relapse: Mutex<Option<Duration>>,
    /// The voters on whose disks a bit has ever flipped. Others may go on saying so after it is mended.
    pub damaged_voters: Mutex<BTreeSet<String>>,
    /// The host and the name of each segment in which a bit has flipped.
    pub damaged_segments: Mutex<BTreeSet<(String, String)>>,
    /// When each replica last gave up its store, and named one of its own `damaged_segments` as the cause.
    pub stores_given_up: Mutex<BTreeMap<String, Duration>>,
    /// Leaders that a client has just paused. The nemesis resumes them.
    pub paused_at_commit: Mutex<Vec<String>>,
    /// Voters that were removed, and that nobody has switched off.
    pub retired: Mutex<BTreeSet<String>>,
    /// Set when clients are to begin nothing more.
    pub closing: OnceLock<()>,
    violation: OnceLock<Violation>,
    digest: Mutex<FxHasher>,
}

impl Scene {
    pub fn new(world: World, plan: Plan) -> Scene {
        Scene {
            world,
            plan,
            history: Mutex::default(),
            floors: Mutex::default(),
            coverage: Mutex::default(),
            healthy_since: OnceLock::new(),
            last_relapse: Mutex::default(),
            damaged_voters: Mutex::default(),
            damaged_segments: Mutex::default(),
            stores_given_up: Mutex::default(),
            paused_at_commit: Mutex::default(),
            retired: Mutex::default(),
            closing: OnceLock::new(),
            violation: OnceLock::new(),
            digest: Mutex::default(),
        }
    }

    /// Whether `text` names a segment of this host in which a bit has flipped.
    pub fn names_damaged_segment(&self, host: &str, text: &str) -> bool {
        self.damaged_segments.lock().iter().any(|(on, file)| on == host && text.contains(&format!("/{file}: ")))
    }

    /// For tasks, which cannot end the story themselves. Only the first violation is kept.
    pub fn report(&self, verdict: Verdict) {
        if let Err(violation) = verdict {
            tracing::error!("{violation}");
            let _ = self.violation.set(violation);
        }
    }

    pub fn verdict(&self) -> Verdict {
        self.violation.get().cloned().map_or(Ok(()), Err)
    }

    pub fn count(&self, event: Event) {
        self.coverage.lock().add(event, 1);
    }

    /// Adds something that happened just now to the digest.
    pub fn note(&self, fact: impl Hash) {
        (self.now(), fact).hash(&mut *self.digest.lock());
    }

    pub fn digest(&self) -> u64 {
        self.digest.lock().finish()
    }

    pub fn now(&self) -> Duration {
        self.world.elapsed()
    }

    pub fn chance(&self, probability: f64) -> bool {
        self.world.chance(probability)
    }

    pub fn below(&self, bound: usize) -> usize {
        self.world.random(bound as u64) as usize
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    pub fn up_to(&self, longest: Duration) -> Duration {
        Duration::from_millis(self.world.random(longest.as_millis() as u64 + 1))
    }

    /// As likely to be a blink as to outlast the nodes' patience with each other.
    pub fn outage(&self) -> Duration {
        self.up_to(Duration::from_millis(self.pick(&[50, 500, 500, 2500, 2500, 12_000])))
    }
}
