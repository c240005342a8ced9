//! The figures as text for people. It ends in the summary of one line.

use std::fmt;

use super::{Attendance, JobsReport, NightReport, OrdersReport, ReplicaReport, Report};
use crate::lag::Spread;

/// Milliseconds, printed in the unit that suits them.
pub(crate) struct Time(pub Option<f64>);

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&match self.0 {
            None => "-".to_owned(),
            Some(ms) if ms < 1000.0 => format!("{ms:.1} ms"),
            Some(ms) => format!("{:.2} s", ms / 1000.0),
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.nights.is_empty() {
            return write!(f, "The tables are loaded. Run a night on them with --skip-load.");
        }
        for night in &self.nights {
            writeln!(f, "{night}")?;
        }
        write!(f, "{}", self.summary())
    }
}

impl fmt::Display for NightReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Night {}, {:.0} s\n  {}", self.night, self.seconds, self.orders)?;
        if self.failovers > 0 {
            writeln!(
                f,
                "  Failovers: {}. A job that was open began again, and its time includes that.",
                self.failovers
            )?;
        }
        if let Some(jobs) = &self.jobs {
            writeln!(f, "  {jobs}")?;
        }
        if let Some(burst) = &self.burst {
            writeln!(f, "  From {:.0} s, a burst of {burst}", burst.began_s)?;
        }
        writeln!(f, "\n  {:<40}{:>10}{:>10}{:>10}", "", "median", "p99", "worst")?;
        if let Some(lag) = &self.lag {
            row(f, "Lag on the slowest replica", Some(lag.overall))?;
            writeln!(f, "  {:<50}{:>10}", "  in the worst minute", Time(Some(lag.worst_minute_p99_ms)))?;
            row(f, "  from when the commit was due", Some(lag.from_due))?;
            row(f, "  before the job", lag.before)?;
            row(f, "  during the job", lag.during)?;
            row(f, "  after the job", lag.after)?;
        }
        row(f, "Small transactions before the job", self.orders.before)?;
        row(f, "Small transactions during the job", self.orders.during)?;
        row(f, "Small transactions after the job", self.orders.after)?;
        for replica in &self.replicas {
            write!(f, "{replica}")?;
        }
        writeln!(f)?;
        if self.failures.is_empty() {
            writeln!(f, "  Every answer was right, and every table's totals agree.")?;
        }
        self.failures.iter().try_for_each(|failure| writeln!(f, "  FAILED {failure}"))
    }
}

impl fmt::Display for OrdersReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} small transactions at {:.0}/s", self.committed, self.achieved_rate)?;
        match (self.offered_rate, self.rate_held) {
            (Some(offered), Some(true)) => write!(f, ", of {offered}/s offered"),
            (Some(offered), _) => write!(f, ": the offered {offered}/s was NOT held"),
            (None, _) => Ok(()),
        }
    }
}

impl fmt::Display for JobsReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (jobs, rows, seconds) = (self.time.count, self.rows, self.ended_s - self.began_s);
        let plural = if jobs == 1 { "" } else { "s" };
        let ending = if self.committed { "COMMIT" } else { "ROLLBACK" };
        write!(f, "{jobs} job{plural} over {rows} rows in {seconds:.1} s ({:.0} rows/s); ", rows as f64 / seconds)?;
        write!(f, "{ending} {}, slowest ROLLBACK TO {}", Time(Some(self.ending.max_ms)), Time(self.rollback_to_max_ms))
    }
}

impl fmt::Display for ReplicaReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let apart = match self.attendance {
            Attendance::Steady => "",
            Attendance::Restarting => " (restarting, and counted apart)",
            Attendance::Joining => " (joining, and counted apart)",
        };
        write!(f, "  Replica {}{apart}: {} correct reports", self.address, self.correct_reports)?;
        if self.outages + self.unanswered_reports > 0 {
            write!(f, ", {} unanswered; outages: {}", self.unanswered_reports, self.outages)?;
        }
        writeln!(f)?;
        row(f, "  lag", self.lag)?;
        writeln!(f, "  {:<50}{:>10}", "    in the worst minute", Time(self.worst_minute_p99_ms))?;
        row(f, &format!("    once it answered, from {:.1} s", self.back_at_s.unwrap_or(0.0)), self.lag_once_back)?;
        row(f, "  job's commit to visible", self.commit_to_visible)?;
        row(f, "  job's commit to first correct report", self.commit_to_report)?;
        row(f, &format!("  that report (usually {})", Time(self.usual_report_ms)), self.first_report)?;
        row(f, "  billing reports", self.billing_reports)?;
        row(f, "  sales reports", self.sales_reports)
    }
}

fn row(f: &mut fmt::Formatter<'_>, label: &str, spread: Option<Spread>) -> fmt::Result {
    let Some(spread) = spread else { return Ok(()) };
    let [p50, p99, max] = [spread.p50_ms, spread.p99_ms, spread.max_ms].map(|ms| Time(Some(ms)));
    writeln!(f, "  {label:<40}{p50:>10}{p99:>10}{max:>10}")
}
