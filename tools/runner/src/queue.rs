//! Starts jobs as slots come free, and reports each as it ends.
//!
//! The longest go first, so that the run ends with short ones and no core waits. The quiet tests go
//! after all others. No job overtakes one that is waiting for slots. The last line of a run is `N passed, N failed`,
//! and no other line of the runner's has that form.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::Child;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tempfile::TempDir;

use crate::jobs::{Job, MACHINE_LACKS, USED_DEFAULT_FRONT_END};
use crate::processes::Processes;
use crate::slots::{Lock, Slots};
use crate::weights::{RECORD_HEADER, Weight, Weights};

const POLL: Duration = Duration::from_millis(20);
const MEMORY_INTERVAL: Duration = Duration::from_millis(500);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(30);
/// Tests have deadlines of their own. This one names a test that hangs where it has none.
const HANG: Duration = Duration::from_secs(30 * 60);
const GIST_LINES: usize = 5;
const GIST_LINE_CHARS: usize = 400;

/// How results are judged and shown.
pub struct Manner {
    /// Of the tests that pass, too.
    pub shows_output: bool,
    /// A test for which the machine lacks a program is left out, and does not fail.
    pub may_leave_out: bool,
}

pub struct Queue {
    slots: Slots,
    weights: Weights,
    record: File,
    manner: Manner,
    waiting: BTreeMap<Place, Job>,
    running: Vec<Running>,
    /// Invariant: `queued == waiting.len() + running.len() + passed + failed.len() + left_out.len()`.
    queued: usize,
    passed: usize,
    /// Each with the lines of its output that say why.
    failed: Vec<(Job, String)>,
    /// Each after what the machine lacks for it.
    left_out: Vec<(String, String)>,
    /// Tests that were spared their second run, since they name their front end.
    spared: usize,
    processor_seconds: f64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    is_quiet: bool,
    seconds: Reverse<u64>,
    arrival: usize,
}

struct Running {
    job: Job,
    supervisor: Child,
    slots: Vec<Lock>,
    /// Holds the file [`OUTPUT`], and the marks that the test leaves.
    directory: TempDir,
    began: Instant,
    peak_kb: u64,
}

const OUTPUT: &str = "output";

impl Queue {
    pub fn new(slots: Slots, weights: Weights, times: &Path, manner: Manner) -> Result<Queue> {
        let mut record = File::create(times).with_context(|| format!("making {}", times.display()))?;
        writeln!(record, "{RECORD_HEADER}")?;
        Ok(Queue {
            slots,
            weights,
            record,
            manner,
            waiting: BTreeMap::new(),
            running: Vec::new(),
            queued: 0,
            passed: 0,
            failed: Vec::new(),
            left_out: Vec::new(),
            spared: 0,
            processor_seconds: 0.0,
        })
    }

    /// Runs every job, whatever fails, and says whether all have passed.
    pub fn run(mut self, jobs: Vec<Job>) -> Result<bool> {
        jobs.into_iter().for_each(|job| self.push(job));
        println!("{} to run, in {} slots", self.queued, self.slots.count());
        let began = Instant::now();
        let (mut sampled, mut reported) = (began, began);
        while !self.waiting.is_empty() || !self.running.is_empty() {
            self.start_jobs()?;
            self.collect_ended()?;
            if sampled.elapsed() >= MEMORY_INTERVAL {
                sampled = Instant::now();
                self.sample_memory();
            }
            if reported.elapsed() >= PROGRESS_INTERVAL {
                reported = Instant::now();
                let (passed, failed) = (self.passed, self.failed.len());
                let (running, waiting) = (self.running.len(), self.waiting.len());
                println!("{} ok {passed}, not ok {failed}, running {running}, waiting {waiting}", clock(began));
            }
            // Other runs have this long to take the slots that have just been freed.
            thread::sleep(POLL);
        }

        let ended = self.passed + self.failed.len() + self.left_out.len();
        assert_eq!(ended, self.queued, "every job that was listed has run");
        self.left_out.sort();
        self.left_out.iter().for_each(|(lacking, test)| println!("left out, for want of {lacking}: {test}"));
        println!("{} {:.1} core-minutes", clock(began), self.processor_seconds / 60.0);
        if self.spared > 0 {
            println!(
                "{} tests behind PostgreSQL ran once, since the default front end is nothing to them",
                self.spared
            );
        }
        // Whoever keeps only the end of the output still has each failure's reason.
        self.failed.iter().for_each(|(job, reason)| print!("  failed: {job}\n{reason}"));
        if !self.left_out.is_empty() {
            println!("{} left out", self.left_out.len());
        }
        println!("{} passed, {} failed", self.passed, self.failed.len());
        Ok(self.failed.is_empty())
    }

    fn weight(&self, job: &Job) -> Weight {
        match job {
            Job::Test(_) => self.weights.of(&job.name()),
            Job::Chore(_) => Weight::CHORE,
        }
    }

    fn push(&mut self, job: Job) {
        let (is_quiet, seconds) = (self.weights.is_quiet(&job.name()), Reverse(self.weight(&job).seconds));
        self.waiting.insert(Place { is_quiet, seconds, arrival: self.queued }, job);
        self.queued += 1;
    }

    fn start_jobs(&mut self) -> Result<()> {
        while let Some(next) = self.waiting.values().next()
            && let Some(slots) = self.slots.try_take(self.slots.needed_by(&self.weight(next)))?
        {
            let (_, job) = self.waiting.pop_first().expect("it was just seen");
            let directory = TempDir::with_prefix("freshet-test-")?;
            let mut command = job.command(slots.len(), directory.path());
            command.stderr(File::create(directory.path().join(OUTPUT))?);
            let supervisor = command.spawn().with_context(|| format!("starting {job}"))?;
            self.running.push(Running { job, supervisor, slots, directory, began: Instant::now(), peak_kb: 0 });
        }
        Ok(())
    }

    fn sample_memory(&mut self) {
        let processes = Processes::now();
        for running in &mut self.running {
            running.peak_kb = running.peak_kb.max(processes.kilobytes_below(running.supervisor.id()));
        }
    }

    fn collect_ended(&mut self) -> Result<()> {
        for mut running in std::mem::take(&mut self.running) {
            if running.supervisor.try_wait()?.is_some() {
                self.report(running)?;
                continue;
            }
            if running.began.elapsed() > HANG && running.supervisor.stdin.take().is_some() {
                println!("{} has hung, and is killed", running.job);
            }
            self.running.push(running);
        }
        Ok(())
    }

    fn report(&mut self, ended: Running) -> Result<()> {
        let Running { job, supervisor, slots, directory, began, peak_kb } = ended;
        let (seconds, end) = (began.elapsed().as_secs_f64(), supervisor.wait_with_output()?);
        let processor_seconds = String::from_utf8_lossy(&end.stdout).trim().parse().unwrap_or(0.0);
        let output = String::from_utf8_lossy(&fs::read(directory.path().join(OUTPUT))?).into_owned();
        self.processor_seconds += processor_seconds;
        let lacking = fs::read_to_string(directory.path().join(MACHINE_LACKS)).ok();
        // The marker of an open bug may have taken the lack for its bug.
        let has_passed = end.status.success() && job.has_run(&output) && lacking.is_none();
        if let Some(lacking) = lacking.filter(|_| self.manner.may_leave_out) {
            self.left_out.push((lacking, job.to_string()));
            return Ok(());
        }

        let result = if has_passed { "ok" } else { "failed" };
        let costs = format!("{}\t{seconds:.2}\t{processor_seconds:.2}\t{}", slots.len(), peak_kb / 1024);
        writeln!(self.record, "{}\t{}\t{result}\t{costs}", job.name(), job.front_end())?;

        match job.on_other_front_end() {
            Some(again) if directory.path().join(USED_DEFAULT_FRONT_END).exists() => self.push(again),
            Some(_) => self.spared += 1,
            None => {}
        }
        if !has_passed {
            let reason = if end.status.success() { "it did not run".into() } else { end.status.to_string() };
            println!("FAILED {job} after {seconds:.1} s, {reason}\n{}", indented(&output));
            self.failed.push((job, indented(&gist(&output))));
            return Ok(());
        }
        if self.manner.shows_output || matches!(job, Job::Chore(_)) {
            println!("ok {job} in {seconds:.1} s\n{}", indented(&output));
        }
        self.passed += 1;
        Ok(())
    }
}

fn clock(began: Instant) -> String {
    let seconds = began.elapsed().as_secs();
    format!("[{}:{:02}]", seconds / 60, seconds % 60)
}

/// The start of a failed job's first panic or compiler's error, or else the end of its output.
fn gist(output: &str) -> String {
    let lines = Vec::from_iter(output.lines().filter(|line| !line.is_empty()));
    let is_panic = |line: &&str| line.starts_with("thread '") && line.contains(" panicked at ");
    let start = lines.iter().position(is_panic).or_else(|| lines.iter().position(|line| line.starts_with("error")));
    let from = start.unwrap_or(lines.len().saturating_sub(GIST_LINES));
    let shortened = |line: &&str| line.chars().take(GIST_LINE_CHARS).chain(['\n']).collect::<String>();
    lines[from..].iter().take(GIST_LINES).map(shortened).collect()
}

/// Only the runner's own lines start at the margin, so that they can be searched for.
fn indented(output: &str) -> String {
    output.lines().filter(|line| !line.is_empty()).map(|line| format!("    {line}\n")).collect()
}
