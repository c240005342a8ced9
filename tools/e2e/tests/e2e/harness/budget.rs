//! Watches a node's memory from outside, so that one that passes its budget is stopped before it harms the machine.

use std::fs;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

use super::Node;

pub struct MemoryWatch {
    pid: Pid,
    budget_bytes: u64,
}

impl Node {
    /// The node must be within its budget so far.
    pub async fn watch_memory(&self) -> MemoryWatch {
        let watch = MemoryWatch { pid: self.pid(), budget_bytes: self.status().await.memory.budget_bytes };
        watch.check();
        watch
    }
}

impl MemoryWatch {
    /// For an open bug that passes the budget by a little.
    pub fn with_a_quarter_more(&self) -> MemoryWatch {
        MemoryWatch { pid: self.pid, budget_bytes: self.budget_bytes / 4 * 5 }
    }

    /// Kills the node, and fails, as soon as its peak is over its budget.
    pub async fn during<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            let outcome = tokio::time::timeout(Duration::from_millis(10), &mut work).await;
            self.check();
            if let Ok(outcome) = outcome {
                return outcome;
            }
        }
    }

    fn check(&self) {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid.as_raw_nonzero())).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).expect("the node is running");
        let peak_bytes = peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10;
        if peak_bytes > self.budget_bytes {
            kill_process(self.pid, Signal::KILL).unwrap();
            panic!("the node has held {peak_bytes} bytes, with a budget of {}", self.budget_bytes);
        }
    }
}
