//! Judges a history. Nothing here depends on how fast anything was: times only say which of two
//! things came first.

mod commits;
mod reads;
#[cfg(test)]
mod tests;

use std::fmt;

use crate::history::{Event, History, Tally};

const VIOLATIONS_SHOWN: usize = 20;

/// What a fault may make a node say: not ready, shutting down, connection lost, disk full.
const EXCUSES: [&str; 4] = ["57P03", "57P01", "08006", "53100"];

/// The promises of docs/guarantees.md, in its order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Nothing uncommitted or rolled back is shown, and each commit whole or not at all.
    Atomicity,
    /// What is shown is the state after a prefix of the primary's commits.
    Prefix,
    /// Every acknowledged commit reaches every node, once.
    Delivery,
    /// An open large transaction holds up no other commit.
    Freshness,
    Memory,
    /// No node goes back in time, and one that returns catches up before it answers.
    Monotonicity,
    /// What the others rest on: statements do what SQL says, and fail only because of a fault.
    Sql,
}

#[derive(Debug)]
pub struct Violation {
    pub promise: Promise,
    pub evidence: String,
}

pub struct Verdict {
    pub violations: Vec<Violation>,
    pub tally: Tally,
}

pub fn check(history: &History) -> Verdict {
    let mut verdict = Verdict { violations: Vec::new(), tally: history.tally() };
    if let Some(commits) = commits::Commits::settle(history, &mut verdict) {
        commits.replay(history, &mut verdict);
        reads::check_delivery(history, commits.last_ticket(), &mut verdict);
    }
    reads::check_freshness(history, &mut verdict);
    reads::check_monotonicity(history, &mut verdict);
    for event in &history.0 {
        match event {
            Event::Weighed { process, peak_bytes, budget_bytes } if peak_bytes > budget_bytes => {
                verdict.broken(Promise::Memory, format!("{process} took {peak_bytes} bytes of {budget_bytes}"))
            }
            Event::Failed { node, at, state: Some(state), message } if !EXCUSES.contains(&state.as_str()) => {
                verdict.broken(Promise::Sql, format!("node {node} at {at:?} said {state}: {message}"))
            }
            _ => {}
        }
    }
    verdict.violations.sort_by_key(|violation| violation.promise);
    verdict
}

impl Verdict {
    pub fn passes(&self) -> bool {
        self.violations.is_empty() && self.tally.is_enough()
    }

    fn broken(&mut self, promise: Promise, evidence: String) {
        self.violations.push(Violation { promise, evidence });
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:?}", self.tally)?;
        for Violation { promise, evidence } in self.violations.iter().take(VIOLATIONS_SHOWN) {
            writeln!(f, "{promise:?}: {evidence}")?;
        }
        match self.violations.len() {
            0 if self.tally.is_enough() => write!(f, "PASS: every promise held"),
            0 => write!(f, "FAIL: too little happened to judge; record for longer"),
            count => write!(f, "FAIL: {count} violations"),
        }
    }
}
