//! Runs the stories in `scripts/` on [`Machine`]s, with disks and links that are only lists. Time passes only in `wait`.
//! Of two voters that could be elected, the one that is earlier in the alphabet stands first.
//!
//! `UPDATE_GOLDENFILES=1` rewrites what the scripts expect.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use freshet_env::{Clock, Random};
use freshet_types::{DatabaseId, FrameBuilder, Lsn, Record, Timestamp};
use raft::eraftpb::{Message, MessageType};

use crate::entry::{Entry, Point};
use crate::join::{Round, Verdict};
use crate::machine::{Machine, Settings};
use crate::members::{Member, Members, VoterId};
use crate::message::{Change, Disk, Outcome, RaftMessage, Report, Summary};
use crate::outline::Outline;
use crate::starts::Incarnation;
use crate::wal::{Contents, Control};

const BASE: Point = Point { term: 1, index: 1, lsn: Lsn::FIRST };
const TICKS_PER_SECOND: u64 = 20;

pub struct StoppedClock;

impl Clock for StoppedClock {
    fn now(&self) -> Timestamp {
        Timestamp(0)
    }
}

#[derive(goldenscript::Command)]
enum Command {
    /// A new database with these voters, all started.
    Group(Vec<String>),
    /// Seconds.
    Wait(u64),
    /// The voter, and a word to write.
    Write(String, String),
    /// From every other voter.
    Cut(Vec<String>),
    Heal,
    /// It loses what is not synced.
    Stop(Vec<String>),
    Start(Vec<String>),
    /// Lets it ask its questions, and nothing else happen.
    Join(String),
    StartTrustingDisk(String),
    BackUp(String),
    /// The disk of `back_up`.
    PutBack(String),
    Empty(String),
    /// Its disk finishes no write until `unstall`.
    Stall(Vec<String>),
    Unstall(Vec<String>),
    /// Its disk is down to its reserve.
    Fill(Vec<String>),
    /// Each asks the leader for one step.
    Add(String),
    Remove(String),
    Lead(String),
    /// A leader's word to take over stays on its way until `deliver_late`, whatever is cut by then.
    DelayHandOvers,
    DeliverLate,
    /// The voter's entries are held up for good, while all else gets through.
    HoldEntries(String),
    /// The same, and its connections for them keep breaking.
    LoseEntries(String),
    /// A request of the first voter's for the second's vote, in this term, arrives whatever is cut. The answer is lost.
    AskForVote(String, String, u64),
    Status,
}

/// Never gives a number twice, and its last digit is the voter's place in the alphabet.
struct Dice(u64);

impl Random for Dice {
    fn next_u64(&self) -> u64 {
        static DRAWS: AtomicU64 = AtomicU64::new(100);
        DRAWS.fetch_add(1, Ordering::Relaxed) * 100 + self.0
    }
}

#[derive(Clone)]
struct Files {
    control: Control,
    entries: Vec<Entry>,
}

impl Files {
    fn new(outline: Outline, me: Option<VoterId>) -> Files {
        let (database, floor) = (DatabaseId(1), Point::default());
        let control = Control { database, generation: 0, me, term: 1, vote: None, floor, base: BASE, outline };
        Files { control, entries: Vec::new() }
    }

    fn open(&self) -> Contents {
        let known = self.entries.last().map_or(0, |last| last.committed as usize - 1);
        let (committed, tail) = self.entries.split_at(known);
        let committed = committed.last().map_or(BASE, Entry::point);
        Contents { control: self.control.clone(), trimmed: BASE.index, committed, tail: tail.to_vec() }
    }
}

#[derive(Default)]
struct Node {
    files: Option<Files>,
    backup: Option<Files>,
    /// While it is up.
    incarnation: Option<Incarnation>,
    machine: Option<Machine>,
    obstacle: String,
    is_stalled: bool,
    is_full: bool,
}

impl Node {
    fn report(&self) -> Option<Report> {
        let running = self.machine.as_ref().map(Machine::summary);
        let summary = running.or(self.files.as_ref().map(|files| Summary::of(&files.open())));
        Some(Report {
            incarnation: self.incarnation?,
            disk: summary.map_or(Disk::Empty, Disk::Log),
            listed: Vec::new(),
            starts: Vec::new(),
            election_timeout: Duration::ZERO,
        })
    }

    fn sync(&mut self) -> Option<()> {
        let (machine, files) = (self.machine.as_mut().filter(|_| !self.is_stalled)?, self.files.as_mut()?);
        let writes = machine.take_writes()?;
        files.entries.retain(|old| writes.entries.first().is_none_or(|first| old.index < first.index));
        files.entries.extend(writes.entries);
        files.control = writes.control.unwrap_or(files.control.clone());
        machine.on_synced();
        Some(())
    }

    fn fetch_for_followers(&mut self) {
        let Some((machine, files)) = self.machine.as_mut().zip(self.files.as_ref()) else { return };
        for Member { id, .. } in machine.members().0.clone() {
            if let Some((first, last)) = machine.wanted_by(id) {
                let wanted = files.entries.iter().filter(|entry| (first..=last).contains(&entry.index));
                machine.send_fetched(id, wanted.cloned().collect());
            }
        }
    }

    /// What its disk holds, with brackets around what it does not know to be committed.
    fn describe(&self) -> String {
        let Some(machine) = &self.machine else {
            return if self.incarnation.is_some() { self.obstacle.clone() } else { "down".into() };
        };
        let word = |entry: &Entry| match &entry.frame.records().unwrap()[0].record {
            Record::Commit { changes, .. } if entry.index > machine.committed().index => {
                Some(format!(" ({})", String::from_utf8_lossy(changes)))
            }
            Record::Commit { changes, .. } => Some(format!(" {}", String::from_utf8_lossy(changes))),
            _ => None,
        };
        let words: String = self.files.iter().flat_map(|files| &files.entries).filter_map(word).collect();
        let status = machine.status();
        let name =
            |it: &freshet_net::status::VoterStatus| format!("{}{}", it.address, if it.is_learner { "?" } else { "" });
        let members: String = status.voters.iter().map(name).collect();
        format!("{:?} in term {} of {members}:{words}", status.state, status.term).to_lowercase()
    }
}

#[derive(Default)]
struct World {
    nodes: BTreeMap<String, Node>,
    listed: Vec<String>,
    cut: BTreeSet<String>,
    /// Whose entries do not arrive, and whether it is told.
    without_entries: Option<(String, bool)>,
    /// From whom, and to whom.
    delayed: Option<Vec<(VoterId, String, RaftMessage)>>,
}

impl World {
    fn node(&mut self, name: &str) -> &mut Node {
        self.nodes.entry(name.to_owned()).or_default()
    }

    fn is_linked(&self, from: &str, to: &str) -> bool {
        from == to || !self.cut.contains(from) && !self.cut.contains(to)
    }

    fn start(&mut self, name: &str) {
        self.node(name).incarnation = Some(Incarnation(Dice(0).next_u64()));
    }

    fn take_part(&mut self, name: &str, admission: &crate::Admission) {
        let random = Arc::new(Dice(u64::from(name.as_bytes()[0] - b'a') * 2));
        let settings = Settings {
            tick: Duration::from_secs(60),
            cache_bytes: usize::MAX,
            is_restoring: false,
            random,
            clock: Arc::new(StoppedClock),
        };
        let node = self.node(name);
        node.machine = Some(Machine::new(node.files.as_ref().unwrap().open(), admission, settings));
        self.forget(name, admission.me);
    }

    fn forget(&mut self, name: &str, id: VoterId) {
        for other in Vec::from_iter(self.nodes.keys().filter(|it| *it != name && self.is_linked(name, it)).cloned()) {
            self.node(&other).machine.iter_mut().for_each(|machine| machine.forget(id));
        }
    }

    /// One round of questions.
    fn ask(&self, name: &str, own: &Report) -> Verdict {
        let answer = |(other, node): (&String, &Node)| {
            (other.clone(), node.report().filter(|_| self.is_linked(name, other)).ok_or("silent".to_owned()))
        };
        let listed = if self.listed.len() > 1 { &self.listed[..] } else { &[] };
        let own = &Report { listed: listed.to_vec(), ..own.clone() };
        Round { own, listed, answers: self.nodes.iter().map(answer).collect() }.verdict()
    }

    fn tick(&mut self, name: &str) {
        let Some(own) = self.nodes[name].report() else { return };
        let verdict = self.ask(name, &own);
        let node = self.node(name);
        match (&mut node.machine, verdict) {
            (Some(machine), verdict) => {
                if let (None, Verdict::Admitted(admission)) = (machine.leader(), verdict) {
                    machine.lower_floor(admission.floor);
                }
                machine.tick();
                if node.is_full {
                    machine.hand_over_for_room();
                }
                self.propose(name, &Record::Heartbeat { time: Default::default() });
            }
            (None, Verdict::Admitted(admission)) => {
                if node.files.is_none() {
                    let mut outline = self.node(&admission.donors[0]).files.clone().unwrap().control.outline;
                    outline.truncate(BASE.index);
                    self.node(name).files = Some(Files::new(outline, None));
                }
                self.take_part(name, &admission);
            }
            (None, Verdict::Waiting(why)) => node.obstacle = why,
            (None, verdict) => node.obstacle = format!("{verdict:?}"),
        }
    }

    fn propose(&mut self, name: &str, record: &Record) -> bool {
        let node = self.node(name);
        let Some(machine) = node.machine.as_mut().filter(|machine| machine.takes_proposals()) else { return false };
        let mut frame = FrameBuilder::new(machine.summary().last.lsn);
        frame.append(record);
        machine.propose(&[frame.finish()]);
        true
    }

    /// Finishes every write and delivers every message that can be.
    fn settle(&mut self) {
        let mut is_busy = true;
        while std::mem::take(&mut is_busy) {
            for name in Vec::from_iter(self.nodes.keys().cloned()) {
                is_busy |= self.node(&name).sync().is_some();
                self.node(&name).fetch_for_followers();
                let has_room = !self.node(&name).is_full;
                let Some(machine) = &mut self.node(&name).machine else { continue };
                let (from, synced) = (machine.me, machine.synced());
                for (to, message) in machine.take_messages() {
                    let is_it = |node: &Node| node.machine.as_ref().is_some_and(|machine| machine.me == to);
                    let found = self.nodes.iter().find(|(other, node)| is_it(node) && self.is_linked(&name, other));
                    let Some(other) = found.map(|(other, _)| other.clone()) else { continue };
                    let kind = message.clone().into_raft(from, to).unwrap().msg_type;
                    if let Some((_, is_told)) = self.without_entries.clone().filter(|(it, _)| *it == name)
                        && kind == MessageType::MsgAppend
                    {
                        if is_told {
                            self.node(&name).machine.as_mut().unwrap().note_unreached(to);
                        }
                        continue;
                    }
                    if let Some(delayed) = self.delayed.as_mut().filter(|_| kind == MessageType::MsgTimeoutNow) {
                        delayed.push((from, other, message));
                        continue;
                    }
                    let machine = self.node(&other).machine.as_mut().unwrap();
                    machine.note_progress(from, synced, synced, has_room);
                    machine.receive(from, message).unwrap();
                    is_busy = true;
                }
            }
        }
    }

    fn ask_for_vote(&mut self, candidate: &str, voter: &str, term: u64) -> bool {
        let Summary { me, last, .. } = self.node(candidate).machine.as_ref().unwrap().summary();
        let (msg_type, log_term, index) = (MessageType::MsgRequestVote, last.term, last.index);
        let request = RaftMessage::from_raft(Message { msg_type, term, log_term, index, ..Default::default() });
        let (node, from) = (self.node(voter), me.unwrap());
        node.machine.as_mut().unwrap().receive(from, request).unwrap();
        while node.sync().is_some() {}
        let machine = node.machine.as_mut().unwrap();
        let mut answers = machine.take_messages().into_iter().map(|(to, it)| it.into_raft(machine.me, to).unwrap());
        answers.any(|answer| answer.msg_type == MessageType::MsgRequestVoteResponse && !answer.reject)
    }

    fn change(&mut self, change: Change) -> String {
        let leads = |machine: &Machine| machine.leadership().is_some();
        let leader = self.nodes.iter_mut().find(|(_, node)| node.machine.as_ref().is_some_and(leads));
        let outcome = leader.map(|(name, node)| node.machine.as_mut().unwrap().change(&change, name));
        format!("{change:?}: {:?}\n", outcome.unwrap_or(Outcome::Blocked("there is no leader".into()))).replace('"', "")
    }
}

impl goldenscript::Runner for World {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &goldenscript::Context) -> Result<String, Box<dyn Error>> {
        let mut output = String::new();
        match command {
            Command::Group(names) => {
                let member = |(address, id): (&String, u64)| Member {
                    id: VoterId(id),
                    address: address.clone(),
                    is_learner: false,
                };
                let members = Members(names.iter().zip(1..).map(member).collect());
                for Member { id, address, .. } in &members.0 {
                    self.node(address).files = Some(Files::new(Outline::new(0, members.clone()), Some(*id)));
                    self.start(address);
                }
                self.listed = names.clone();
            }
            Command::Wait(seconds) => {
                for _ in 0..seconds * TICKS_PER_SECOND {
                    for name in Vec::from_iter(self.nodes.keys().cloned()) {
                        self.tick(&name);
                        self.settle();
                    }
                }
            }
            Command::Write(name, word) => {
                if !self.propose(name, &Record::Commit { changes: word.clone().into(), source: None }) {
                    output = format!("{name} takes no writes\n");
                }
            }
            Command::Cut(names) => self.cut.extend(names.clone()),
            Command::Heal => self.cut.clear(),
            Command::Stop(names) => {
                for name in names {
                    let node = self.node(name);
                    (node.machine, node.incarnation, node.is_stalled) = (None, None, false);
                }
            }
            Command::Start(names) => names.iter().for_each(|name| self.start(name)),
            Command::Join(name) => self.tick(name),
            Command::StartTrustingDisk(name) => {
                self.start(name);
                let admission = crate::Admission::trusting(&self.node(name).files.as_ref().unwrap().control).unwrap();
                self.take_part(name, &admission);
            }
            Command::BackUp(name) => self.node(name).backup = self.node(name).files.clone(),
            Command::PutBack(name) => self.node(name).files = self.node(name).backup.clone(),
            Command::Empty(name) => self.node(name).files = None,
            Command::Stall(names) => names.iter().for_each(|name| self.node(name).is_stalled = true),
            Command::Unstall(names) => names.iter().for_each(|name| self.node(name).is_stalled = false),
            Command::Fill(names) => names.iter().for_each(|name| self.node(name).is_full = true),
            Command::Add(name) => output = self.change(Change::Add(name.clone())),
            Command::Remove(name) => output = self.change(Change::Remove(name.clone())),
            Command::Lead(name) => output = self.change(Change::Lead(name.clone())),
            Command::HoldEntries(name) => self.without_entries = Some((name.clone(), false)),
            Command::LoseEntries(name) => self.without_entries = Some((name.clone(), true)),
            Command::DelayHandOvers => self.delayed = Some(Vec::new()),
            Command::DeliverLate => {
                for (from, to, message) in self.delayed.take().unwrap() {
                    self.node(&to).machine.as_mut().unwrap().receive(from, message)?;
                }
            }
            Command::AskForVote(candidate, voter, term) => {
                let does = if self.ask_for_vote(candidate, voter, *term) { "votes" } else { "does not vote" };
                output = format!("{voter} {does} for {candidate} in term {term}\n");
            }
            Command::Status => {
                output = self.nodes.iter().map(|(name, node)| format!("{name}: {}\n", node.describe())).collect()
            }
        }
        self.settle();
        Ok(output)
    }
}

#[test]
fn every_script_goes_as_written() {
    let scripts = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/scripts")).unwrap();
    for script in scripts.map(|entry| entry.unwrap().path()) {
        goldenscript::run(&mut World::default(), &script).unwrap_or_else(|error| panic!("{script:?}: {error}"));
    }
}
