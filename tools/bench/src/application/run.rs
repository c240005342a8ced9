//! What the writers and the readers of one run share: its clock, its record and its verdict.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use tokio::time::{Instant, sleep_until};

use super::args::ApplicationArgs;
use super::ledger::Ledger;
use super::rows::{Account, Order, Sizes, TenantTable};
use crate::leader::Leader;
use crate::shuffle::mix;

/// The skew in the choice of accounts and of tenants' tables.
const ZIPF_EXPONENT: f64 = 0.7;
const WRONG_ANSWERS_KEPT_MAX: usize = 10;

pub struct Run {
    pub args: ApplicationArgs,
    pub sizes: Sizes,
    pub ledger: Ledger,
    pub primary: Leader,
    /// When the run's clock started, by the wall clock.
    pub began_at: SystemTime,
    began: Instant,
    is_over: AtomicBool,
    wrong_answers: Mutex<Vec<String>>,
}

impl Run {
    /// The run's clock starts after `delay`, in which its connections can be opened.
    pub fn new(args: ApplicationArgs, primary: Leader, sizes: Sizes, delay: Duration) -> Run {
        let (is_over, wrong_answers) = Default::default();
        let (began, began_at) = (Instant::now() + delay, SystemTime::now() + delay);
        Run { args, sizes, ledger: Ledger::new(), primary, began_at, began, is_over, wrong_answers }
    }

    pub fn now(&self) -> Duration {
        self.began.elapsed()
    }

    pub async fn sleep_until(&self, time: Duration) {
        sleep_until(self.began + time).await;
    }

    /// Tells the load to stop.
    pub fn end(&self) {
        self.is_over.store(true, SeqCst);
    }

    pub fn is_over(&self) -> bool {
        self.is_over.load(SeqCst)
    }

    /// Fails the run, which goes on all the same.
    pub fn note_wrong(&self, what: String) {
        let mut wrong_answers = self.wrong_answers.lock();
        if wrong_answers.len() < WRONG_ANSWERS_KEPT_MAX {
            wrong_answers.push(what);
        }
    }

    pub fn wrong_answers(&self) -> Vec<String> {
        self.wrong_answers.lock().clone()
    }

    /// Random choices for one connection.
    pub fn dice(&self, purpose: &[u64]) -> Dice {
        Dice { random: SmallRng::seed_from_u64(mix(&[self.args.seed, mix(purpose)])), sizes: self.sizes }
    }
}

/// An open loop: requests fall due at a steady rate, however slowly the earlier ones are answered.
pub struct Schedule {
    per_second: u32,
    taken: AtomicU64,
}

impl Schedule {
    pub fn new(per_second: u32) -> Schedule {
        Schedule { per_second, taken: AtomicU64::new(0) }
    }

    /// Takes the next request, waits until it is due, and returns when that was. `None` once the run is over.
    pub async fn next(&self, run: &Run) -> Option<Duration> {
        let due = Duration::from_secs(self.taken.fetch_add(1, SeqCst)).checked_div(self.per_second)?;
        run.sleep_until(due).await;
        (!run.is_over()).then_some(due)
    }
}

/// Draws keys unevenly, as an application's users do.
pub struct Dice {
    random: SmallRng,
    sizes: Sizes,
}

impl Dice {
    /// Any number from 0 to just under `bound`, each as likely.
    pub fn below(&mut self, bound: i64) -> i64 {
        self.random.random_range(0..bound)
    }

    pub fn account(&mut self) -> Account {
        Account(self.skewed(self.sizes.accounts))
    }

    /// One of the orders that were loaded.
    pub fn old_order(&mut self) -> Order {
        let account = self.account();
        Order { account, number: self.below(account.order_count(0)) }
    }

    pub fn tenant_table(&mut self) -> TenantTable {
        TenantTable(self.skewed(self.sizes.tenant_tables()))
    }

    /// The popular numbers are scattered, so that their rows do not share pages.
    fn skewed(&mut self, bound: i64) -> i64 {
        const PRIME: i64 = 2_147_483_647;
        let zipf = Zipf::new(bound as f64, ZIPF_EXPONENT).expect("there is at least one of everything");
        (self.random.sample(zipf) as i64 - 1) * PRIME % bound
    }
}
