//! When being behind is worth a line in the log. An episode that lasts gets one warning for each thing that is found
//! to blame, and one line when it is over; an episode that passes by itself gets nothing.

use std::time::{Duration, Instant};

use freshet_net::status::{Limit, NodeStatus};
use tracing::{info, warn};

const WARN_AFTER: Duration = Duration::from_secs(10);
/// A node that only just keeps up is behind off and on, which is all one episode.
const OVER_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct LagWarnings(Option<Episode>);

struct Episode {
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

impl LagWarnings {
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
            let episode = self.0.take_if(|episode| status.cause.is_none() && now - episode.last_seen >= OVER_AFTER)?;
            let (seconds, worst_lag_seconds) =
                ((episode.last_seen - episode.began).as_secs(), episode.worst_lag_seconds);
            return (!episode.warned_of.is_empty()).then_some(Line::Over { seconds, worst_lag_seconds });
        }
        let blamed = (status.limit, now);
        let new = || Episode { began: now, last_seen: now, blamed, warned_of: Vec::new(), worst_lag_seconds: 0.0 };
        let episode = self.0.get_or_insert_with(new);
        episode.last_seen = now;
        episode.worst_lag_seconds = episode.worst_lag_seconds.max(status.lag_seconds.unwrap_or_default());
        if episode.blamed.0 != status.limit {
            episode.blamed = blamed;
        }
        let since = if episode.warned_of.is_empty() { episode.began } else { episode.blamed.1 };
        let is_due = now - since >= WARN_AFTER && !episode.warned_of.contains(&status.limit);
        episode.warned_of.extend(is_due.then_some(status.limit));
        is_due.then_some(Line::Behind)
    }
}

#[cfg(test)]
mod tests {
    use freshet_net::status::Holdup;

    use super::*;

    /// A letter for each second: well, or held back by the disk or the processor.
    fn lines(seconds: &str) -> Vec<(u64, Line)> {
        let (start, mut warnings) = (Instant::now(), LagWarnings::default());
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
            Some((second, warnings.note(start + Duration::from_secs(second), &status)?))
        };
        (0..).zip(seconds.chars()).filter_map(note).collect()
    }

    #[test]
    fn a_short_episode_is_not_logged() {
        assert_eq!(lines("..dddddd......ddddd......"), []);
    }

    #[test]
    fn a_long_episode_is_logged_once_for_each_lasting_cause_and_once_at_its_end() {
        let over = Line::Over { seconds: 34, worst_lag_seconds: 3.0 };
        let expected = [(10, Line::Behind), (30, Line::Behind), (39, over)];
        assert_eq!(lines("dddd..ddddddd.ddpdddpppppppppppdddd......."), expected);
    }
}
