//! What a node's status says of its statements. Anybody who reaches the HTTP port can read that, so it has no text of
//! theirs, no role and no message. A statement is known by its `queryid`, which a user can look up in SQL.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use freshet_net::status::{RECENT_SECONDS, StatementStatus, StatementTotals, StatementsStatus};
use freshet_sql::statistics::{Recorded, Statistics};

const STEP: Duration = Duration::from_secs(2);
/// So many of the costliest are listed, and as many of those that fail most.
const LISTED_MAX: usize = 6;
/// Any other first word may be a part of a value.
const COMMANDS: [&str; 12] =
    ["SELECT", "WITH", "INSERT", "UPDATE", "DELETE", "COPY", "SET", "SHOW", "BEGIN", "COMMIT", "FETCH", "EXPLAIN"];

/// The totals at each step of the last [`RECENT_SECONDS`], oldest first.
#[derive(Default)]
pub struct RecentTotals(VecDeque<(Instant, StatementTotals)>);

impl RecentTotals {
    /// Asks for the `totals` if a step has passed.
    pub fn note(&mut self, now: Instant, totals: impl FnOnce() -> StatementTotals) {
        if self.0.back().is_none_or(|(last, _)| now - *last >= STEP) {
            self.0.push_back((now, if self.0.is_empty() { StatementTotals::default() } else { totals() }));
        }
        while self.0.len() > 1 && now - self.0[0].0 > Duration::from_secs(RECENT_SECONDS) {
            self.0.pop_front();
        }
    }

    /// The status of a node that has these `statistics` now.
    pub fn status(&self, statistics: &Statistics) -> StatementsStatus {
        let (totals, oldest) = (statistics.statements.totals(), self.0.front().map(|it| it.1).unwrap_or_default());
        let mut latest = self.0.iter().rev();
        let rate = |((to, later), (from, earlier)): (&(Instant, StatementTotals), &(Instant, StatementTotals))| {
            ((later.calls - earlier.calls) as f64 / (*to - *from).as_secs_f64()).round() as u64
        };
        StatementsStatus {
            sessions: statistics.sessions.totals().open,
            totals,
            per_second: latest.next().zip(latest.next()).map_or(0, rate),
            recent_errors: totals.errors - oldest.errors,
            recent_refusals: totals.refusals - oldest.refusals,
            notable: notable(statistics.statements.all()),
        }
    }
}

fn notable(entries: Vec<Recorded>) -> Vec<StatementStatus> {
    let mut by_id = BTreeMap::<i64, StatementStatus>::new();
    for Recorded { query_id, text, counts, .. } in entries {
        let all = by_id.entry(query_id).or_insert_with(|| {
            let is_first = |command: &&str| text.split(' ').next().is_some_and(|it| it.eq_ignore_ascii_case(command));
            let command = COMMANDS.into_iter().find(is_first).map(str::to_owned);
            StatementStatus { query_id: query_id.to_string(), command, ..StatementStatus::default() }
        });
        all.totals = all.totals + counts.totals;
        all.seconds_max = all.seconds_max.max(counts.seconds_max);
        all.report_reason = counts.last_report.map(|it| it.0.to_string()).or(all.report_reason.take());
        all.sqlstate = counts.last_error.map(|it| it.0.to_string()).or(all.sqlstate.take());
    }
    let mut all = Vec::from_iter(by_id.into_values());
    all.sort_by_key(|it| Reverse((it.totals.refusals, it.totals.errors)));
    let failing = all.iter().take(LISTED_MAX).take_while(|it| it.totals.errors > 0).count();
    all[failing..].sort_by(|a, b| b.totals.seconds.total_cmp(&a.totals.seconds));
    all.truncate(failing + LISTED_MAX);
    all
}

#[cfg(test)]
mod tests {
    use freshet_sql::statement::User;
    use freshet_types::SqlError;

    use super::*;

    #[test]
    fn a_refusal_is_recent_for_five_minutes() {
        let (statistics, mut recent, start) = (Statistics::default(), RecentTotals::default(), Instant::now());
        statistics.statements.add_failure(&User::default(), "SELECT f()", &SqlError::unsupported("f"));
        let refusals_at = |second| {
            recent.note(start + Duration::from_secs(second), || statistics.statements.totals());
            recent.status(&statistics).recent_refusals
        };
        assert_eq!([0, 2, RECENT_SECONDS, RECENT_SECONDS + 2].map(refusals_at), [1, 1, 1, 0]);
    }
}
