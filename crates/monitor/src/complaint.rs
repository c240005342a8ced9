//! When being behind is worth a line in the log. A spell that lasts gets one warning for each thing that is found
//! to blame, and one line when it is over; a spell that passes by itself gets nothing.

use std::time::{Duration, Instant};

use freshet_net::status::{Limit, NodeStatus};
use tracing::{info, warn};

const WARN_AFTER: Duration = Duration::from_secs(10);
/// A node that only just keeps up is behind off and on, which is all one spell.
const OVER_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Complaint(Option<Spell>);

struct Spell {
    began: Instant,
    last_seen: Instant,
    /// What is being blamed, and since when.
    blamed: (Option<Limit>, Instant),
    warned_of: Vec<Option<Limit>>,
    worst_lag_seconds: f64,
}

#[derive(Debug, PartialEq)]
enum Line {
    Behind,
    Over { seconds: u64, worst_lag_seconds: f64 },
}

impl Complaint {
    pub fn log(&mut self, now: Instant, status: &NodeStatus) {
        match self.note(now, status) {
            Some(Line::Behind) => warn!(
                limit = status.limit.map(tracing::field::display),
                lag_seconds = status.lag_seconds,
                advice = status.advice,
                "{}",
                status.cause.as_deref().unwrap_or_default()
            ),
            Some(Line::Over { seconds, worst_lag_seconds }) => info!(seconds, worst_lag_seconds, "keeping up again"),
            None => {}
        }
    }

    fn note(&mut self, now: Instant, status: &NodeStatus) -> Option<Line> {
        // A role that has stopped altogether says so itself.
        if status.holdup.is_none() {
            let spell = self.0.take_if(|spell| status.cause.is_none() && now - spell.last_seen >= OVER_AFTER)?;
            let (seconds, worst_lag_seconds) = ((spell.last_seen - spell.began).as_secs(), spell.worst_lag_seconds);
            return (!spell.warned_of.is_empty()).then_some(Line::Over { seconds, worst_lag_seconds });
        }
        let blamed = (status.limit, now);
        let new = || Spell { began: now, last_seen: now, blamed, warned_of: Vec::new(), worst_lag_seconds: 0.0 };
        let spell = self.0.get_or_insert_with(new);
        spell.last_seen = now;
        spell.worst_lag_seconds = spell.worst_lag_seconds.max(status.lag_seconds.unwrap_or_default());
        if spell.blamed.0 != status.limit {
            spell.blamed = blamed;
        }
        let since = if spell.warned_of.is_empty() { spell.began } else { spell.blamed.1 };
        let is_due = now - since >= WARN_AFTER && !spell.warned_of.contains(&status.limit);
        spell.warned_of.extend(is_due.then_some(status.limit));
        is_due.then_some(Line::Behind)
    }
}

#[cfg(test)]
mod tests {
    use freshet_net::status::Holdup;

    use super::*;

    /// A letter for each second: well, or held back by the disk or the processor.
    fn lines(seconds: &str) -> Vec<(u64, Line)> {
        let (start, mut complaint) = (Instant::now(), Complaint::default());
        let behind = |limit| NodeStatus {
            holdup: Some(Holdup::Backlog),
            cause: Some("behind".into()),
            limit: Some(limit),
            lag_seconds: Some(3.0),
            ..NodeStatus::default()
        };
        let note = |(second, letter)| {
            let status = match letter {
                'd' => behind(Limit::Disk),
                'p' => behind(Limit::Processor),
                _ => NodeStatus::default(),
            };
            Some((second, complaint.note(start + Duration::from_secs(second), &status)?))
        };
        (0..).zip(seconds.chars()).filter_map(note).collect()
    }

    #[test]
    fn a_short_spell_is_not_logged() {
        assert_eq!(lines("..dddddd......ddddd......"), []);
    }

    #[test]
    fn a_long_spell_is_logged_once_for_each_lasting_cause_and_once_at_its_end() {
        let over = Line::Over { seconds: 34, worst_lag_seconds: 3.0 };
        let expected = [(10, Line::Behind), (30, Line::Behind), (39, over)];
        assert_eq!(lines("dddd..ddddddd.ddpdddpppppppppppdddd......."), expected);
    }
}
