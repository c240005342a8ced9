//! A job's plan: which invoices each savepoint rewrites, and which savepoints are rolled back.
//!
//! The job follows the plan and the checks consult it, so the fate of every row is known before it is written.

use std::ops::Range;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::index::sample;

use crate::args::{BenchArgs, JobShape, KeyOrder};
use crate::shuffle::{Shuffle, mix};
use crate::tables::within;

const LISTED_KEYS_MAX: i64 = 2_000;

/// What follows a savepoint's updates.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ending {
    Release,
    /// The next savepoint opens inside this one.
    StayOpen,
    RollBackTo(i64),
}

pub struct Plan {
    pub keys: Range<i64>,
    shuffle: Option<Shuffle>,
    /// Savepoints opened each inside the last, and undone together.
    nest: Range<i64>,
    /// By savepoint: whether its updates survive.
    survives: Vec<bool>,
}

impl Plan {
    pub fn new(args: &BenchArgs, night: i64, job: usize) -> Plan {
        let seed = mix(&[args.seed, night as u64, job as u64]);
        let JobShape { first_key, rows, savepoints, .. } = args.shape_of(job);
        let savepoints = savepoints.min(rows) as usize;
        let undone = (savepoints as f64 * args.rollback_share).round() as usize;
        let nested = (undone as f64 * args.nested_share) as usize;
        let outside = savepoints - nested;
        let nest_start = outside * 2 / 3;

        let mut survives = vec![true; outside];
        for single in sample(&mut SmallRng::seed_from_u64(seed), outside, undone - nested) {
            survives[single] = false;
        }
        survives.splice(nest_start..nest_start, std::iter::repeat_n(false, nested));

        Plan {
            keys: first_key..first_key + rows,
            shuffle: (args.job_order == KeyOrder::Random).then(|| Shuffle::new(rows, seed)),
            nest: nest_start as i64..(nest_start + nested) as i64,
            survives,
        }
    }

    pub fn rows(&self) -> i64 {
        self.keys.end - self.keys.start
    }

    pub fn savepoints(&self) -> i64 {
        self.survives.len() as i64
    }

    /// A savepoint's statements, each as a range of visits. Visit `n` is the `n`th row that the job rewrites.
    pub fn statements(&self, savepoint: i64) -> impl Iterator<Item = Range<i64>> + use<> {
        let [first, end] = [savepoint, savepoint + 1].map(|savepoint| savepoint * self.rows() / self.savepoints());
        let size = if self.shuffle.is_some() { LISTED_KEYS_MAX } else { end - first };
        (first..end).step_by(size as usize).map(move |start| start..end.min(start + size))
    }

    /// The SQL condition for the rows of some visits.
    pub fn condition(&self, visits: Range<i64>) -> String {
        let first = self.keys.start;
        match &self.shuffle {
            None => within(&(first + visits.start..first + visits.end)),
            Some(shuffle) => {
                let keys: Vec<String> = visits.map(|visit| (first + shuffle.forward(visit)).to_string()).collect();
                format!("id IN ({})", keys.join(", "))
            }
        }
    }

    pub fn ending(&self, savepoint: i64) -> Ending {
        if self.survives[savepoint as usize] {
            Ending::Release
        } else if !self.nest.contains(&savepoint) {
            Ending::RollBackTo(savepoint)
        } else if savepoint + 1 < self.nest.end {
            Ending::StayOpen
        } else {
            Ending::RollBackTo(self.nest.start)
        }
    }

    /// Those of `keys` that the job leaves rewritten, if it commits.
    pub fn rewritten(&self, keys: &Range<i64>) -> impl Iterator<Item = i64> {
        (keys.start.max(self.keys.start)..keys.end.min(self.keys.end)).filter(|key| {
            let offset = key - self.keys.start;
            let visit = self.shuffle.as_ref().map_or(offset, |shuffle| shuffle.backward(offset));
            self.survives[(((visit + 1) * self.savepoints() - 1) / self.rows()) as usize]
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan(flags: &str) -> Plan {
        let flags = format!("--jobs 3 {flags}");
        Plan::new(&BenchArgs::parse_from(&flags.split(' ').collect::<Vec<_>>()).unwrap(), 1, 2)
    }

    /// Follows the plan's statements as a database would, and returns the keys left rewritten.
    fn play(plan: &Plan) -> Vec<i64> {
        let (mut written, mut open) = (Vec::new(), std::collections::BTreeMap::new());
        for savepoint in 0..plan.savepoints() {
            open.insert(savepoint, written.len());
            for visits in plan.statements(savepoint) {
                let condition = plan.condition(visits);
                let numbers: Vec<i64> = condition.split([' ', '(', ')', ',']).flat_map(str::parse).collect();
                match condition.contains(" IN ") {
                    true => written.extend(numbers),
                    false => written.extend(numbers[0]..numbers[1]),
                }
            }
            match plan.ending(savepoint) {
                Ending::Release => drop(open.split_off(&savepoint)),
                Ending::StayOpen => {}
                Ending::RollBackTo(target) => written.truncate(open.split_off(&target)[&target]),
            }
        }
        assert!(open.is_empty());
        written.sort_unstable();
        written
    }

    #[test]
    fn the_statements_leave_exactly_the_rows_that_the_checks_expect() {
        for order in ["key", "random"] {
            for (rows, savepoints) in [(1, 5), (1003, 37), (9001, 2), (500, 500)] {
                for share in [0.0, 0.1, 0.5, 1.0] {
                    let plan = plan(&format!(
                        "--job-order {order} --job-rows {rows} --savepoints {savepoints} --rollback-share {share}"
                    ));
                    assert_eq!(play(&plan), plan.rewritten(&(0..i64::MAX)).collect::<Vec<_>>());
                }
            }
        }
    }

    #[test]
    fn a_tenth_is_rolled_back_half_of_it_in_one_nest() {
        let plan = plan("--job-rows 50000");
        assert_eq!(plan.rewritten(&plan.keys).count(), 45_000);
        let rollbacks = (0..5_000).filter(|&savepoint| matches!(plan.ending(savepoint), Ending::RollBackTo(_)));
        assert_eq!(rollbacks.count(), 251);
        assert_eq!(plan.ending(3_415), Ending::RollBackTo(3_166));
    }
}
