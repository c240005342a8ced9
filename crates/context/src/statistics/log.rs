//! The log's lines for statements. Each has the statement's [shape](Shape), and so none of its constants.

use std::time::Duration;

use freshet_syntax::Shape;
use freshet_types::SqlError;
use parking_lot::Mutex;
use tokio::time::Instant;
use tracing::{info, warn};

use super::statements::{is_refusal, kept_message, shape_of};
use crate::activity::Activity;

/// Of each kind. Otherwise a client that fails in a loop would fill the disk.
const LINES_PER_SECOND_MAX: u64 = 100;

/// Failures and slow statements have an allowance each, so that a flood of one does not hide the other.
#[derive(Default)]
pub struct StatementLog {
    failures: Allowance,
    slow: Allowance,
}

impl StatementLog {
    /// Logs that `statement` has failed in `session`.
    pub fn failed(&self, session: &Activity, statement: &str, error: &SqlError) {
        let Some(Turn { lines_skipped }) = self.failures.take(Instant::now()) else { return };
        let (Shape { id: queryid, text: statement }, user, pid) = (shape_of(statement), &*session.user, session.pid);
        let (sqlstate, is_refusal, error) = (error.state.code(), is_refusal(error), kept_message(&error.message));
        match is_refusal {
            true => warn!(user, pid, queryid, sqlstate, error, statement, lines_skipped, "a statement was refused"),
            false => info!(user, pid, queryid, sqlstate, error, statement, lines_skipped, "a statement failed"),
        }
    }

    /// Logs that `statement` has taken `time` in `session`.
    pub fn slow(&self, session: &Activity, statement: &str, time: Duration) {
        let Some(Turn { lines_skipped }) = self.slow.take(Instant::now()) else { return };
        let (Shape { id: queryid, text: statement }, user, pid) = (shape_of(statement), &*session.user, session.pid);
        let duration_ms = time.as_micros() as f64 / 1e3;
        info!(user, pid, queryid, duration_ms, statement, lines_skipped, "a statement was slow");
    }
}

#[derive(Default)]
struct Allowance(Mutex<Spent>);

#[derive(Default)]
struct Spent {
    second_began: Option<Instant>,
    lines: u64,
    skipped: u64,
}

/// Leave to write one line.
#[derive(Debug, PartialEq)]
struct Turn {
    /// Since the last line, if any were.
    lines_skipped: Option<u64>,
}

impl Allowance {
    fn take(&self, now: Instant) -> Option<Turn> {
        let mut spent = self.0.lock();
        if spent.second_began.is_none_or(|began| now - began >= Duration::from_secs(1)) {
            (spent.second_began, spent.lines) = (Some(now), 0);
        }
        if spent.lines == LINES_PER_SECOND_MAX {
            spent.skipped += 1;
            return None;
        }
        spent.lines += 1;
        Some(Turn { lines_skipped: Some(std::mem::take(&mut spent.skipped)).filter(|&skipped| skipped > 0) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_cut_short_and_the_next_line_says_by_how_much() {
        let (allowance, start) = (Allowance::default(), Instant::now());
        let turns = (0..LINES_PER_SECOND_MAX + 7).filter_map(|_| allowance.take(start));
        assert_eq!(turns.filter(|turn| turn.lines_skipped.is_none()).count() as u64, LINES_PER_SECOND_MAX);
        assert_eq!(allowance.take(start + Duration::from_secs(1)), Some(Turn { lines_skipped: Some(7) }));
    }
}
