//! The cluster that is broken. Every follower reaches each of its upstreams through a [`Link`].
//!
//! ```text
//!            ┌─ decoder 1 ─┬─ replica 3, eager ─────┬─ replica 5, eager
//! primary 0 ─┤             ╳                        ╳
//!            └─ decoder 2 ─┴─ replica 4, at commit ─┴─ replica 6, at commit
//! ```

use std::fs;
use std::ops::Range;
use std::process::{Command, Stdio};

use freshet_audit::{Event, Recorder};
use freshet_net::status::Role;

use super::link::{Link, State};
use crate::harness::{Budgets, Node, freshet, output_of, wait_for};
use crate::security::Secrets;

pub const PRIMARY: Range<usize> = 0..1;
pub const DECODERS: Range<usize> = 1..3;
pub const REPLICAS: Range<usize> = 3..7;

const UPSTREAMS: [&[usize]; 7] = [&[], &[0], &[0], &[1, 2], &[2, 1], &[4, 3], &[3, 4]];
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
    Promote,
}

/// How many disks hold a commit before it is acknowledged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Copies {
    One,
    Two,
}

pub struct Cluster {
    pub copies: Copies,
    /// What clients log in with, if the nodes ask.
    pub secrets: Option<Secrets>,
    members: Vec<Member>,
    primary: usize,
    has_promoted: bool,
}

struct Member {
    node: Node,
    links: Vec<Link>,
    memory_bytes: u64,
    is_down: bool,
}

impl Cluster {
    pub async fn start(budgets: Budgets, everywhere: &[&str], copies: Copies) -> Cluster {
        let mut members: Vec<Member> = Vec::new();
        for (number, upstreams) in UPSTREAMS.into_iter().enumerate() {
            let mut links = Vec::new();
            for &upstream in upstreams {
                links.push(Link::to(&members[upstream].node.peer_address).await);
            }
            let addresses = links.iter().map(|link| link.address.as_str()).collect::<Vec<_>>().join(",");
            let (apply, query_memory) = (["at-commit", "eager"][number % 2], QUERY_MEMORY_BYTES.to_string());
            let replica = ["--upstream", &addresses, "--apply", apply, "--query-memory", &query_memory];
            let (role, memory_bytes, flags) = match number {
                _ if PRIMARY.contains(&number) => (Role::Primary, 512_000_000, [&["--init"], budgets.primary].concat()),
                _ if DECODERS.contains(&number) => {
                    (Role::Decoder, 64_000_000, [&["--source", &addresses], budgets.decoder].concat())
                }
                _ => (Role::Replica, 256_000_000, [&replica, budgets.replica].concat()),
            };
            let node = Node::new(role, &[&flags, everywhere, &["--memory", &memory_bytes.to_string()]].concat());
            members.push(Member { node, links, memory_bytes, is_down: false });
        }
        if copies == Copies::Two {
            let decoders = peer_addresses(&members[DECODERS]);
            members[PRIMARY.start].node.flags.extend(["--decoders".into(), decoders]);
        }
        members.iter_mut().for_each(|member| member.node.start());
        let cluster = Cluster { members, copies, secrets: None, primary: PRIMARY.start, has_promoted: false };
        cluster.until_ready().await;
        cluster
    }

    /// In the order in which the recorder numbers them.
    pub fn urls(&self) -> Vec<String> {
        let url = |node: &Node| self.secrets.as_ref().map_or_else(|| node.url(), |secrets| secrets.writers_url(node));
        PRIMARY.chain(REPLICAS).map(|number| url(&self.members[number].node)).collect()
    }

    /// Gives each node an old copy of its directory to come back with.
    pub async fn back_up(&mut self) {
        for Member { node, .. } in &mut self.members {
            node.kill();
            output_of(Command::new("cp").arg("-a").arg(&node.data).arg(node.data.with_extension("old")));
            node.restart().await;
        }
    }

    /// The node that now plays the part which `number` played at first.
    pub fn in_place_of(&self, number: usize) -> usize {
        match number {
            _ if PRIMARY.contains(&number) => self.primary,
            _ if number == self.primary => PRIMARY.start,
            _ => number,
        }
    }

    pub async fn inflict(&mut self, fault: Fault, number: usize, recorder: &Recorder) {
        println!("{:.1?}: {fault:?} at node {number}", recorder.now());
        self.weigh(number, recorder);
        let Member { node, links, is_down, .. } = &mut self.members[number];
        match fault {
            Fault::Pause => return node.pause(),
            Fault::FirstLink(state) => return links.iter().take(1).for_each(|link| link.set(state)),
            Fault::AllLinks(state) => return links.iter().for_each(|link| link.set(state)),
            Fault::Promote => {
                let began = recorder.now();
                (self.primary, self.has_promoted) = (number, true);
                self.renew_promotion().await;
                let node = among_those_with_sql(number).expect("a decoder cannot be promoted");
                return recorder.record(Event::Promoted { node, during: began..recorder.now() });
            }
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

    /// A promoted primary forgets its promotion with its disk.
    pub async fn renew_promotion(&self) {
        if !self.has_promoted {
            return;
        }
        let (heir, decoders) = (&self.members[self.primary].node, peer_addresses(&self.members[DECODERS]));
        heir.status().await;
        let mut promote = freshet();
        promote.args(["promote", "--replica", &heir.peer_address, "--decoders", &decoders]);
        let mut command = promote.stdout(Stdio::null()).spawn().unwrap();
        assert!(wait_for("the promotion", async || command.try_wait().unwrap()).await.success());
    }

    /// Ends every fault, and waits for nothing.
    pub fn mend(&mut self, recorder: &Recorder) {
        for (number, Member { node, links, is_down, .. }) in self.members.iter_mut().enumerate() {
            links.iter().for_each(|link| link.set(State::Open));
            if std::mem::take(is_down) {
                if let Some(node) = among_those_with_sql(number) {
                    recorder.record(Event::Restarted { node, at: recorder.now() });
                }
                node.start();
            }
            node.resume();
        }
    }

    pub async fn until_ready(&self) {
        for Member { node, .. } in &self.members {
            node.wait_until("is ready", |status| status.ready).await;
        }
    }

    /// Waits until the decoders have again whatever they had lost.
    pub async fn until_copied(&self) {
        self.until_ready().await;
        for decoder in &self.members[DECODERS] {
            decoder.node.catch_up_with(&self.members[self.primary].node).await;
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

fn among_those_with_sql(number: usize) -> Option<usize> {
    PRIMARY.chain(REPLICAS).position(|with_sql| with_sql == number)
}

fn peer_addresses(members: &[Member]) -> String {
    members.iter().map(|member| member.node.peer_address.as_str()).collect::<Vec<_>>().join(",")
}
