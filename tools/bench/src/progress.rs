//! How far the run has got, for whoever shows it live.

use std::fmt;
use std::time::Duration;

use crate::lag::ms;
use crate::report::Time;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Loading,
    /// Waiting for the replicas to hold the tables, and taking the opening totals.
    Preparing,
    Before,
    Jobs,
    After,
    /// The load has stopped, and the closing totals are being compared.
    Checking,
    Done,
}

#[derive(Clone, Debug)]
pub struct Progress {
    pub phase: Phase,
    /// The share of the tables that is loaded, from 0 to 1.
    pub loaded: f64,
    /// Since the night began.
    pub elapsed: Duration,
    /// Small transactions acknowledged tonight.
    pub committed: u64,
    /// The same, in the last second.
    pub rate: f64,
    /// The share of their rows that the jobs have visited, from 0 to 1.
    pub job_done: f64,
    /// By replica: the age of the oldest commit that it has yet to show.
    pub lags: Vec<Duration>,
    /// Reports whose answers were checked and found right.
    pub reports: u64,
}

impl Progress {
    pub(crate) fn at(phase: Phase) -> Progress {
        let (elapsed, lags) = (Duration::ZERO, Vec::new());
        Progress { phase, loaded: 1.0, elapsed, committed: 0, rate: 0.0, job_done: 0.0, lags, reports: 0 }
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Phase::Loading => "loading the tables",
            Phase::Preparing => "waiting for every node to be ready",
            Phase::Before => "before the job",
            Phase::Jobs => "job running",
            Phase::After => "after the job",
            Phase::Checking => "comparing every table's totals",
            Phase::Done => "the night is over",
        })
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.phase {
            Phase::Loading => write!(f, "{}: {:.0}%", self.phase, self.loaded * 100.0),
            Phase::Preparing | Phase::Checking | Phase::Done => write!(f, "{}", self.phase),
            Phase::Before | Phase::Jobs | Phase::After => {
                let (seconds, percent) = (self.elapsed.as_secs(), self.job_done * 100.0);
                write!(f, "{seconds:>5} s  {:<14}  {:>6.0} orders/s  job {percent:>3.0}%", self.phase, self.rate)?;
                match self.lags.iter().max() {
                    Some(&lag) => write!(f, "  lag {}  {} reports", Time(Some(ms(lag))), self.reports),
                    None => Ok(()),
                }
            }
        }
    }
}
