//! A node's recent past, short enough to travel with each of its status reports.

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

    pub fn worst_seconds_within(&self, span: Duration) -> Option<f64> {
        let steps = self.worst_ms.iter().rev().take(span.div_duration_f64(STEP) as usize);
        steps.flatten().max().map(|&ms| f64::from(ms) / 1e3)
    }
}

/// How fast a counter grew in the last whole step.
#[derive(Default)]
pub struct Rate {
    step_began: Option<(Instant, u64)>,
    per_second: u64,
}

impl Rate {
    pub fn note(&mut self, now: Instant, count: u64) {
        let (began, count_then) = *self.step_began.get_or_insert((now, count));
        if now - began >= STEP {
            self.per_second = (count.saturating_sub(count_then) as f64 / (now - began).as_secs_f64()).round() as u64;
            self.step_began = Some((now, count));
        }
    }

    pub fn per_second(&self) -> u64 {
        self.per_second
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
        assert_eq!(history.worst_seconds_within(Duration::from_secs(60)), Some(4.0));
        history.note(start + Duration::from_secs(3600), None);
        assert_eq!(history.worst_ms(), [None; STEPS]);
    }
}
