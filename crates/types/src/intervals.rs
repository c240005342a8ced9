//! The latest stretches of time in which something was held up, so that one can ask afterwards how much of a delay it
//! accounts for.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::Timestamp;

const REMEMBERED_MAX: usize = 256;

/// They do not overlap, and the oldest comes first.
#[derive(Default)]
pub struct Intervals(VecDeque<Range<Timestamp>>);

impl Intervals {
    pub fn note(&mut self, interval: Range<Timestamp>) {
        match self.0.back_mut() {
            Some(last) if interval.start <= last.end => last.end = last.end.max(interval.end),
            _ => self.0.push_back(interval),
        }
        if self.0.len() > REMEMBERED_MAX {
            self.0.pop_front();
        }
    }

    pub fn total_within(&self, period: Range<Timestamp>) -> Duration {
        let shared = |it: &Range<Timestamp>| it.end.min(period.end).0.saturating_sub(it.start.max(period.start).0);
        Duration::from_micros(self.0.iter().rev().take_while(|it| it.end > period.start).map(shared).sum())
    }
}
