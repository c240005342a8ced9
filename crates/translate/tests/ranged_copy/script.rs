//! Draws a script from a seed, runs it, and shortens one that fails.
//!
//! Any step may come at any time, and does nothing if it cannot be taken. So what is left of a
//! script when steps are taken out is a script too.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::decoder::{Decoder, STANDBY_READER};
use crate::rules::Rules;
use crate::source::{Identity, Record, Row, Source, Statement};

const CLIENTS: u8 = 3;
const READERS: u8 = STANDBY_READER + 1;
const IDS: u8 = 4;
const PAGES: u8 = 4;
/// Once the faults are over, a copy must end within this many rounds.
const ROUNDS_MAX: usize = 100;
const COMMIT: Statement = Statement::Commit { is_synchronous: true, is_seen_at_once: true };

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Client(u8, Statement),
    Flush,
    /// The standby catches up.
    Replay,
    CrashSource,
    Rewrite,
    /// The table comes to need a new copy.
    Begin,
    /// Streams up to this many records.
    Stream(usize),
    Reader(u8),
    KillDecoder,
    CommitRange,
    Vacuum,
}

/// Draws a script. Each seed leaves out some kinds of trouble, so that the others get far.
pub fn draw(seed: u64) -> Vec<Step> {
    let random = &mut StdRng::seed_from_u64(seed);
    let [crashes, rewrites, kills, vacuums, begins, changes_keys]: [bool; 6] = random.random();
    let (clients, readers) = (random.random_range(1..=CLIENTS), random.random_range(1..=READERS));
    // A piece takes several steps, so without bursts few copies get far while a commit is unseen.
    let (mut script, has_bursts) = (Vec::new(), seed.is_multiple_of(3));
    for _ in 0..random.random_range(20..160) {
        if has_bursts && random.random_bool(0.1) {
            let reader = Step::Reader(random.random_range(0..readers));
            script.extend([reader, reader, reader, Step::Flush, Step::Stream(usize::MAX), reader]);
        }
        script.push(match random.random_range(0..100) {
            0..38 => Step::Client(random.random_range(0..clients), draw_statement(random, changes_keys)),
            38..66 => Step::Reader(random.random_range(0..readers)),
            66..78 => Step::Stream(random.random_range(1..12)),
            78..84 => Step::Flush,
            84..87 => Step::CommitRange,
            87 => Step::Replay,
            88..91 if crashes => Step::CrashSource,
            91..94 if rewrites => Step::Rewrite,
            94..96 if kills => Step::KillDecoder,
            96..98 if vacuums => Step::Vacuum,
            98..100 if begins => Step::Begin,
            _ => continue,
        });
    }
    script
}

fn draw_statement(random: &mut StdRng, changes_keys: bool) -> Statement {
    let (id, page) = (random.random_range(0..IDS), random.random_range(0..PAGES));
    let new_id = if changes_keys && random.random_bool(0.3) { random.random_range(0..IDS) } else { id };
    match random.random_range(0..24) {
        0..3 => Statement::Insert { id, page },
        3..13 => Statement::Update { id, new_id, page, keeps_long: random.random_bool(0.6) },
        13..15 => Statement::Delete { id },
        15 => Statement::Savepoint,
        16 => Statement::RollbackToSavepoint,
        17 => Statement::Abort,
        _ => Statement::Commit { is_synchronous: random.random(), is_seen_at_once: random.random_bool(0.7) },
    }
}

pub struct World {
    rules: Rules,
    source: Source,
    decoder: Decoder,
    /// The source's rows as of the last commit that was streamed.
    expected: Vec<Row>,
}

impl World {
    /// A source with two rows, whose copy has just begun.
    pub fn new(rules: Rules, identity: Identity) -> World {
        let source = Source::new(identity);
        World { rules, decoder: Decoder::new(rules, &source), expected: source.committed_rows(), source }
    }

    /// Whether the replica answers for the table.
    pub fn is_whole(&self) -> bool {
        self.decoder.replica.is_whole(self.rules)
    }

    /// Takes the steps, and checks the replica after each of them and after each commit.
    pub fn take(&mut self, steps: impl IntoIterator<Item = Step>) -> Result<(), String> {
        for step in steps {
            let World { rules, source, decoder, .. } = self;
            match step {
                Step::Client(client, statement) => source.execute(client, statement),
                Step::Flush => source.flush(),
                Step::Replay => source.replay(),
                Step::CrashSource => source.crash(),
                Step::Rewrite => source.rewrite(),
                Step::Begin => decoder.begin(source, false),
                Step::Stream(records) => self.stream(records)?,
                Step::Reader(reader) => decoder.advance(source, reader),
                Step::KillDecoder => decoder.restart(source),
                Step::CommitRange => decoder.replica.commit_range(),
                Step::Vacuum => decoder.replica.vacuum(*rules),
            }
            self.check()?;
        }
        Ok(())
    }

    /// Commits what is open, and lets the stream, the readers and the replica go on.
    pub fn take_round(&mut self) -> Result<(), String> {
        self.take((0..CLIENTS).map(|client| Step::Client(client, COMMIT)))?;
        // Other tables are written too, so the WAL soon grows as long as it was before a crash.
        self.source.leave_landmark();
        self.take([Step::Flush, Step::Replay, Step::Stream(usize::MAX)])?;
        self.take((0..READERS).map(Step::Reader).chain([Step::CommitRange]))
    }

    fn stream(&mut self, records: usize) -> Result<(), String> {
        for position in (self.decoder.position..self.source.flushed).take(records) {
            self.decoder.stream(&self.source);
            if let Record::Commit(_, rows) = &self.source.wal[position] {
                self.expected.clone_from(rows);
                self.check()?;
            }
        }
        Ok(())
    }

    fn check(&mut self) -> Result<(), String> {
        if !self.is_whole() {
            return Ok(());
        }
        if self.decoder.replica.has_rival_copies() {
            self.decoder.events.insert("copied a key twice");
        }
        let rows = self.decoder.replica.rows()?;
        if rows == self.expected { Ok(()) } else { Err(format!("the replica has {rows:?} for {:?}", self.expected)) }
    }
}

/// Runs a script, and then rounds until the table is whole. Returns what the last copy went through.
pub fn run(rules: Rules, identity: Identity, script: &[Step]) -> Result<BTreeSet<&'static str>, String> {
    let mut world = World::new(rules, identity);
    world.take(script.iter().copied())?;
    for _ in 0..ROUNDS_MAX {
        world.take_round()?;
        if world.is_whole() {
            return Ok(world.decoder.events);
        }
    }
    // This is no `Err`, so that only a wrong answer can show a rule to be needed.
    panic!("the copy never ends: {identity:?}, without {:?}, {script:?}", rules.without);
}

/// Takes steps out of a failing script, one or two at a time, for as long as it still fails.
pub fn shorten(rules: Rules, identity: Identity, mut script: Vec<Step>) -> Vec<Step> {
    loop {
        let singles = (0..script.len()).rev().map(|index| [index, index]);
        let pairs = (0..script.len()).flat_map(|second| (0..second).map(move |first| [first, second]));
        let without = |gone: [usize; 2]| -> Vec<Step> {
            (0..script.len()).filter(|index| !gone.contains(index)).map(|index| script[index]).collect()
        };
        match singles.chain(pairs).map(without).find(|shorter| run(rules, identity, shorter).is_err()) {
            Some(shorter) => script = shorter,
            None => return script,
        }
    }
}
