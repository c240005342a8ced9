//! The cluster that is broken. Every node reaches each of its upstreams, and each voter, through a [`Link`].
//!
//! ```text
//! voter 0 ─┐ ┌─ decoder 1 ─┬─ replica 3, eager ─────┬─ replica 5, eager
//! voter 7 ─┼─┤             ╳                        ╳
//! voter 8 ─┘ └─ decoder 2 ─┴─ replica 4, at commit ─┴─ replica 6, at commit
//! ```

use std::fs;
use std::ops::Range;
use std::process::Command;

use freshet_audit::{Event, Recorder};
use freshet_net::status::Role;

use crate::harness::link::{Link, State};
use crate::harness::{Budgets, FINDING_THE_LEADER, Node, freshet, output_of, wait_for};
use crate::security::Secrets;

/// A fault that is aimed here strikes whichever voter leads.
pub const PRIMARY: Range<usize> = 0..1;
pub const DECODERS: Range<usize> = 1..3;
pub const REPLICAS: Range<usize> = 3..7;
/// The other two voters, if there are three.
pub const FOLLOWERS: Range<usize> = 7..9;

/// Of each replica.
const UPSTREAMS: [&[usize]; 4] = [&[1, 2], &[2, 1], &[4, 3], &[3, 4]];
const QUERY_MEMORY_BYTES: u64 = 32_000_000;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Kill,
    Terminate,
    Pause,
    Wipe,
    /// Puts back the directory as it was at the node's last restore, or before the first fault.
    Restore,
    /// The link to the node's preferred upstream.
    FirstLink(State),
    AllLinks(State),
    /// Flips bytes in a voter's WAL.
    Damage,
    /// No other voter hears this one, and it hears none.
    Isolate,
    /// The connections that other voters make to this one.
    VoterLink(State),
    /// `freshet voters lead`
    Lead,
    /// `freshet voters remove`, and `add` once the node is back with an empty directory.
    Replace,
    /// No fault: the round goes on once more commits have been acknowledged.
    UntilWritesReturn,
}

pub struct Cluster {
    /// What clients log in with, if the nodes ask.
    pub secrets: Option<Secrets>,
    members: Vec<Member>,
    /// The last that was seen to lead comes first.
    voters: Vec<usize>,
    removed: Option<usize>,
}

struct Member {
    node: Node,
    links: Vec<Link>,
    /// By which the other voters know a voter.
    front: Link,
    memory_bytes: u64,
    is_down: bool,
}

impl Cluster {
    pub async fn start(budgets: Budgets, everywhere: &[&str], voters: usize) -> Cluster {
        let voters = Vec::from_iter(PRIMARY.chain(FOLLOWERS).take(voters));
        let mut members: Vec<Member> = Vec::new();
        for number in 0..REPLICAS.end + voters.len() - 1 {
            let (apply, query_memory) = (["at-commit", "eager"][number % 2], QUERY_MEMORY_BYTES.to_string());
            let replica = ["--apply", apply, "--query-memory", &query_memory];
            let (role, memory_bytes, flags) = match number {
                _ if voters.contains(&number) => (Role::Primary, 512_000_000, [&["--init"], budgets.primary].concat()),
                _ if DECODERS.contains(&number) => (Role::Decoder, 64_000_000, budgets.decoder.to_vec()),
                _ => (Role::Replica, 256_000_000, [&replica, budgets.replica].concat()),
            };
            let node = Node::new(role, &[&flags, everywhere, &["--memory", &memory_bytes.to_string()]].concat());
            let front = Link::to(&node.peer_address).await;
            members.push(Member { node, links: Vec::new(), front, memory_bytes, is_down: false });
        }
        let mut cluster = Cluster { members, secrets: None, voters, removed: None };
        for number in 0..cluster.members.len() {
            let flags = match cluster.members[number].node.role {
                Role::Primary if cluster.voters.len() == 1 => Vec::new(),
                Role::Primary => vec!["--voters".into(), cluster.voter_addresses()],
                Role::Decoder => vec!["--source".into(), cluster.link(number, &cluster.voters.clone()).await],
                Role::Replica => {
                    vec!["--upstream".into(), cluster.link(number, UPSTREAMS[number - REPLICAS.start]).await]
                }
            };
            cluster.members[number].node.flags.extend(flags);
            cluster.members[number].node.start();
        }
        cluster.until_ready().await;
        cluster
    }

    /// Returns the addresses that the follower is to dial.
    async fn link(&mut self, follower: usize, upstreams: &[usize]) -> String {
        for &upstream in upstreams {
            let link = Link::to(&self.members[upstream].node.peer_address).await;
            self.members[follower].links.push(link);
        }
        self.members[follower].links.iter().map(|link| link.address.as_str()).collect::<Vec<_>>().join(",")
    }

    fn voter_addresses(&self) -> String {
        self.voters.iter().map(|&voter| self.members[voter].front.address.as_str()).collect::<Vec<_>>().join(",")
    }

    pub fn nodes(&self) -> Range<usize> {
        0..self.members.len()
    }

    pub fn has_followers(&self) -> bool {
        self.voters.len() > 1
    }

    /// In the order in which the recorder numbers them: one that finds the leader, and then one for each node.
    pub fn urls(&self) -> Vec<String> {
        let url = |node: &Node| self.secrets.as_ref().map_or_else(|| node.url(), |secrets| secrets.writers_url(node));
        let mut urls: Vec<_> = self.with_sql().map(|number| url(&self.members[number].node)).collect();
        if self.has_followers() {
            let hosts: Vec<_> =
                self.voters.iter().map(|&voter| self.members[voter].node.sql_address.as_str()).collect();
            let all = urls[0].replace(&self.members[PRIMARY.start].node.sql_address, &hosts.join(","));
            urls.insert(0, format!("{all}{}{FINDING_THE_LEADER}", if all.contains('?') { '&' } else { '?' }));
        }
        urls
    }

    fn with_sql(&self) -> impl Iterator<Item = usize> + use<> {
        self.nodes().filter(|number| !DECODERS.contains(number))
    }

    /// Gives each node an old copy of its directory to come back with.
    pub async fn back_up(&mut self) {
        for Member { node, .. } in &mut self.members {
            node.kill();
            output_of(Command::new("cp").arg("-a").arg(&node.data).arg(node.data.with_extension("old")));
            node.restart().await;
        }
    }

    /// Waits for no leader, so that faults strike during elections too.
    pub async fn look_for_leader(&mut self) {
        for place in 0..self.voters.len() {
            if self.members[self.voters[place]].node.is_leader().await {
                return self.voters.swap(0, place);
            }
        }
    }

    /// The node that now plays the part which `number` stands for.
    pub fn in_place_of(&self, number: usize) -> usize {
        PRIMARY.chain(FOLLOWERS).position(|part| part == number).map_or(number, |place| self.voters[place])
    }

    pub async fn inflict(&mut self, fault: Fault, number: usize, recorder: &Recorder) {
        println!("{:.1?}: {fault:?} at node {number}", recorder.now());
        self.weigh(number, recorder);
        let Member { node, links, front, is_down, .. } = &mut self.members[number];
        match fault {
            Fault::Pause => return node.pause(),
            Fault::FirstLink(state) => return links.iter().take(1).for_each(|link| link.set(state)),
            Fault::AllLinks(state) => return links.iter().for_each(|link| link.set(state)),
            Fault::VoterLink(state) => return front.set(state),
            Fault::Isolate => {
                let pid = node.pid();
                self.voters.iter().for_each(|&voter| self.members[voter].front.set(State::CutFrom(pid)));
                return self.members[number].front.set(State::Cut);
            }
            Fault::Lead => return self.change("lead", number).await,
            Fault::Replace => {
                self.change("remove", number).await;
                self.removed = Some(number);
                return Box::pin(self.inflict(Fault::Wipe, number, recorder)).await;
            }
            Fault::UntilWritesReturn => unreachable!("that is for whoever has the schedule"),
            Fault::Damage => node.damage_wal(),
            Fault::Kill => node.kill(),
            Fault::Terminate => {
                // A process that has only just started does not handle the signal yet.
                node.status().await;
                assert!(node.terminate().await.success());
            }
            Fault::Wipe => {
                node.kill();
                fs::remove_dir_all(&node.data).and_then(|()| fs::create_dir(&node.data)).unwrap();
            }
            Fault::Restore => {
                node.kill();
                let (old, aside) = (node.data.with_extension("old"), node.data.with_extension("aside"));
                for (from, to) in [(&node.data, &aside), (&old, &node.data), (&aside, &old)] {
                    fs::rename(from, to).unwrap();
                }
            }
        }
        *is_down = true;
    }

    /// Asks until it has succeeded, since an election may get in the way.
    async fn change(&self, verb: &str, voter: usize) {
        let mut command = freshet();
        command.args(["voters", verb, &self.members[voter].front.address, "--voters", &self.voter_addresses()]);
        command.args(self.secrets.iter().flat_map(|secrets| ["--credentials", secrets.dir()]));
        let succeeds =
            async || tokio::task::block_in_place(|| command.output()).unwrap().status.success().then_some(());
        wait_for(&format!("voters {verb}"), succeeds).await;
    }

    /// Ends every fault, and waits for nothing but the adding of a voter that was removed.
    pub async fn mend(&mut self, recorder: &Recorder) {
        let (with_sql, first) = (Vec::from_iter(self.with_sql()), usize::from(self.has_followers()));
        for (number, Member { node, links, front, is_down, .. }) in self.members.iter_mut().enumerate() {
            links.iter().chain([&*front]).for_each(|link| link.set(State::Open));
            if std::mem::take(is_down) {
                if let Some(place) = with_sql.iter().position(|&it| it == number) {
                    recorder.record(Event::Restarted { node: first + place, at: recorder.now() });
                }
                node.start();
            }
            node.resume();
        }
        if let Some(voter) = self.removed.take() {
            self.change("add", voter).await;
        }
    }

    pub async fn until_ready(&self) {
        for Member { node, .. } in &self.members {
            node.wait_until("is ready", |status| status.ready).await;
        }
    }

    /// Each of them, since it last started. So the load is one under which faults meet that work.
    pub async fn until_replicas_have_sealed_and_folded(&self) {
        for Member { node, .. } in &self.members[REPLICAS] {
            node.wait_until("has sealed and folded", |it| it.totals.sealed_segments > 0 && it.totals.folds > 0).await;
        }
    }

    /// Records the process's peak memory. Only a process that is still running has one.
    pub fn weigh(&self, number: usize, recorder: &Recorder) {
        let Member { node, memory_bytes, .. } = &self.members[number];
        // For a moment after its start, a child still has our name and our memory. It loses the name last.
        let read = || fs::read_to_string(format!("/proc/{}/status", node.pid().as_raw_nonzero())).unwrap();
        let status = std::iter::repeat_with(read).find(|status| status.starts_with("Name:\tfreshet\n")).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        let kibibytes: u64 =
            peak.unwrap_or_else(|| panic!("node {number} has ended by itself")).trim().parse().unwrap();
        recorder.record(Event::Weighed {
            process: format!("node {number}"),
            peak_bytes: kibibytes * 1024,
            budget_bytes: memory_bytes + if node.role == Role::Replica { QUERY_MEMORY_BYTES } else { 0 },
        });
    }
}
