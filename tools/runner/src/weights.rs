//! What each test is expected to cost, from the record of an earlier run.
//!
//! `weights.tsv` lists only the tests that cost more than [`LIGHT`]. `quiet.txt` is kept by hand, and
//! names the tests that assert true bounds on time.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail};

/// The first line of a run's record.
pub const RECORD_HEADER: &str = "test\tfront end\tresult\tslots\tseconds\tprocessor seconds\tmegabytes";
const HEADER: &str = "test\tseconds\tcores\tmegabytes";

/// The weight of a test that is not listed.
const LIGHT: Weight = Weight { seconds: 10, cores: 1, megabytes: 500 };

/// A quiet test counts as using so many cores, which leaves most of the machine idle while they run.
const QUIET_CORES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Weight {
    pub seconds: u64,
    pub cores: usize,
    pub megabytes: u64,
}

impl Weight {
    /// The weight of the linters and the like: they start first, and compile on several cores.
    pub const CHORE: Weight = Weight { seconds: u64::MAX, cores: 6, megabytes: 6000 };

    fn max(self, other: Weight) -> Weight {
        let (seconds, cores) = (self.seconds.max(other.seconds), self.cores.max(other.cores));
        Weight { seconds, cores, megabytes: self.megabytes.max(other.megabytes) }
    }
}

pub struct Weights {
    by_test: BTreeMap<String, Weight>,
    /// Parts of names.
    quiet: Vec<String>,
}

impl Weights {
    pub fn read(directory: &Path) -> Result<Weights> {
        let read = |name| {
            let path = directory.join(name);
            fs::read_to_string(&path).with_context(|| format!("reading {}", path.display()))
        };
        let row = |line: &str| {
            let [test, seconds, cores, megabytes] = fields(line)?;
            let weight = Weight { seconds: seconds.parse()?, cores: cores.parse()?, megabytes: megabytes.parse()? };
            anyhow::Ok((test.to_owned(), weight))
        };
        let (weights, quiet) = (read("weights.tsv")?, read("quiet.txt")?);
        let rows = weights.lines().skip(1).map(|line| row(line).with_context(|| format!("weights.tsv has {line:?}")));
        let quiet = quiet.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#'));
        Ok(Weights { by_test: rows.collect::<Result<_>>()?, quiet: quiet.map(String::from).collect() })
    }

    pub fn is_quiet(&self, test: &str) -> bool {
        self.quiet.iter().any(|part| test.contains(part))
    }

    pub fn of(&self, test: &str) -> Weight {
        let weight = self.by_test.get(test).copied().unwrap_or(LIGHT);
        if self.is_quiet(test) { weight.max(Weight { cores: QUIET_CORES, ..weight }) } else { weight }
    }
}

/// The text of `weights.tsv` for a run's record. Of a test's two front ends, the dearer counts.
pub fn from_record(record: &str) -> Result<String> {
    let mut weights = BTreeMap::<&str, Weight>::new();
    for line in record.lines().skip(1) {
        let [test, _, _, _, seconds, processor_seconds, megabytes] = fields(line)?;
        let (seconds, processor_seconds) = (seconds.parse::<f64>()?, processor_seconds.parse::<f64>()?);
        // A burst of a second or two troubles no neighbour.
        let cores = (processor_seconds / seconds.max(2.0)).round() as usize;
        let megabytes = megabytes.parse::<u64>()?.next_multiple_of(100);
        let weight = weights.entry(test).or_insert(LIGHT);
        *weight = weight.max(Weight { seconds: seconds.round() as u64, cores, megabytes });
    }
    let heavy = weights.into_iter().filter(|(_, weight)| *weight != LIGHT);
    let rows = heavy.map(|(test, it)| format!("{test}\t{}\t{}\t{}\n", it.seconds, it.cores, it.megabytes));
    Ok(format!("{HEADER}\n{}", rows.collect::<String>()))
}

fn fields<const N: usize>(line: &str) -> Result<[&str; N]> {
    let Ok(fields) = Vec::from_iter(line.split('\t')).try_into() else { bail!("expected {N} fields in {line:?}") };
    Ok(fields)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_gives_weights_to_the_heavy_tests_only() {
        let rows = [
            RECORD_HEADER,
            "e2e heavy\tdefault\tok\t1\t30.2\t31.0\t1234",
            "e2e heavy\tpgoutput\tok\t1\t20.0\t55.0\t700",
            "e2e light\tdefault\tok\t1\t0.2\t1.5\t80",
        ];
        let directory = tempfile::tempdir().unwrap();
        let text = from_record(&rows.join("\n")).unwrap();
        assert_eq!(text, format!("{HEADER}\ne2e heavy\t30\t3\t1300\n"));

        fs::write(directory.path().join("weights.tsv"), text).unwrap();
        fs::write(directory.path().join("quiet.txt"), "# A remark.\n\nleases::\n").unwrap();
        let weights = Weights::read(directory.path()).unwrap();
        assert_eq!(weights.of("e2e heavy"), Weight { seconds: 30, cores: 3, megabytes: 1300 });
        assert_eq!(weights.of("e2e light"), LIGHT);
        assert_eq!(weights.of("e2e leases::expire").cores, QUIET_CORES);
    }
}
