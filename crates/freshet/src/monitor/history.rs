//! A node's lag over the last five minutes, short enough to travel with each of its bulletins.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The dashboard assumes these two.
const STEP: Duration = Duration::from_secs(2);
const STEPS: usize = 150;

#[derive(Default)]
pub struct LagHistory {
    step_ends: Option<Instant>,
    worst_ms: VecDeque<Option<u32>>,
}

impl LagHistory {
    pub fn note(&mut self, now: Instant, lag_seconds: Option<f64>) {
        let step_ends = self.step_ends.get_or_insert(now);
        while *step_ends <= now {
            *step_ends += STEP;
            self.worst_ms.push_back(None);
            self.worst_ms.drain(..self.worst_ms.len().saturating_sub(STEPS));
        }
        let worst = self.worst_ms.back_mut().expect("the first note begins a step");
        *worst = (*worst).max(lag_seconds.map(|seconds| (seconds * 1e3) as u32));
    }

    /// The worst of each step, oldest first. A step in which the lag was unknown, or the node paused, has none.
    pub fn worst_ms(&self) -> Vec<Option<u32>> {
        self.worst_ms.iter().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spike_is_kept_a_pause_leaves_a_gap_and_the_past_is_forgotten() {
        let (start, mut history) = (Instant::now(), LagHistory::default());
        for (second, lag) in [(0, 0.9), (1, 0.02), (2, 0.03), (6, 4.0)] {
            history.note(start + Duration::from_secs(second), Some(lag));
        }
        assert_eq!(history.worst_ms(), [Some(900), Some(30), None, Some(4000)]);
        history.note(start + Duration::from_secs(3600), None);
        assert_eq!(history.worst_ms(), [None; STEPS]);
    }
}
