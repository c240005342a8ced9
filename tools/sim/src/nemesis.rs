//! Deals the faults. They overlap freely, and each is undone in its own time or when the fault phase ends.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use freshet_env::sim::{DiskImage, Machine};
use freshet_net::status::Role;
use tracing::info;

use crate::cluster::Cluster;
use crate::coverage::Event;
use crate::fault::{DELAY_MAX, DOOM_WRITES_MAX, FaultKind};
use crate::hosts::{DATA, files};
use crate::node::Node;
use crate::reckless::{self, Snapshot};
use crate::scene::Scene;

enum Remedy {
    Resume(Machine),
    Unstall(Machine),
    MakeRoom(Machine),
    Correct(String),
    Mend(String, String),
}

#[derive(Default)]
pub struct Nemesis {
    /// How many of the script's have been dealt.
    scripted: usize,
    next_fault: Duration,
    remedies: Vec<(Duration, Remedy)>,
    /// A backup for each host that has had one made, and whether a bit may have flipped in it.
    images: BTreeMap<String, (DiskImage, bool)>,
    /// The operator's [era](crate::operator::Operator::era) at each of those.
    eras: BTreeMap<String, u64>,
    snapshot: Option<Snapshot>,
}

impl Nemesis {
    pub fn act(&mut self, cluster: &mut Cluster) {
        let scene = cluster.scene.clone();
        for host in scene.paused_at_commit.lock().drain(..) {
            let lasts = 2 * scene.plan.election_timeout + scene.up_to(2 * scene.plan.election_timeout);
            self.remedies.push((scene.now() + lasts, Remedy::Resume(scene.world.machine(&host))));
        }
        self.remedy(cluster, scene.now());
        while let Some(next) = scene.plan.script.get(self.scripted).filter(|next| next.at <= scene.now()) {
            self.scripted += 1;
            let victim = cluster.nodes.iter().position(|node| node.plan.host == next.host);
            self.strike(cluster, next.fault, victim.expect("the script names a host of the plan"), next.lasts);
        }
        while self.next_fault <= scene.now() && !scene.plan.faults.is_empty() {
            self.next_fault += scene.up_to(2 * scene.plan.fault_gap);
            let fault = scene.pick(&scene.plan.faults);
            let victim = choose_victim(cluster, fault);
            self.strike(cluster, fault, victim, scene.outage());
            // Few victims have segments, so one that has gets a flip too.
            let has_segments = |node: &Node| node.status().is_some_and(|status| status.disk.segments > 0);
            if fault == FaultKind::FlippedBit
                && let Some(replica) = cluster.nodes.iter().position(has_segments)
            {
                self.strike(cluster, fault, replica, scene.outage());
            }
        }
    }

    fn strike(&mut self, cluster: &mut Cluster, fault: FaultKind, victim: usize, lasts: Duration) {
        let scene = cluster.scene.clone();
        if fault.loses_data() && !self.may_lose_data(cluster, fault, victim) {
            return;
        }
        let is_only_voter = cluster.operator.has_one_voter();
        let node = &mut cluster.nodes[victim];
        let host = node.plan.host.clone();
        let remedies = match fault {
            FaultKind::Blackout => {
                info!("Blackout");
                return cluster.nodes.iter().for_each(|node| node.machine.power_cut());
            }
            FaultKind::Reconfigure => return cluster.operator.reconfigure(&host),
            FaultKind::Rewind => {
                match self.snapshot.take().map(|snapshot| snapshot.put_back(cluster)) {
                    Some(true) => self.forget_voters_images(&scene),
                    _ => self.snapshot = Snapshot::take(cluster),
                }
                return;
            }
            FaultKind::MangledFile => return reckless::mangle(&scene, node, is_only_voter),
            FaultKind::Partition => partition(&scene, &host),
            _ if fault.strikes_a_link() => {
                let other = (!node.plan.upstreams.is_empty()).then(|| scene.pick(&node.plan.upstreams));
                other.and_then(|other| strike_link(&scene, fault, (host, other))).into_iter().collect()
            }
            _ => {
                node.downtime = Some(lasts);
                self.strike_node(&scene, fault, node).into_iter().collect()
            }
        };
        self.remedies.extend(remedies.into_iter().map(|remedy| (scene.now() + lasts, remedy)));
    }

    /// An old disk needs an earlier backup, so the first such fault at a host only makes one.
    fn may_lose_data(&mut self, cluster: &mut Cluster, fault: FaultKind, victim: usize) -> bool {
        let (scene, node) = (&cluster.scene, &cluster.nodes[victim]);
        let (host, is_voter) = (&node.plan.host, node.plan.role == Role::Primary);
        let is_only_voter = is_voter && cluster.operator.has_one_voter();
        if fault == FaultKind::OldDisk && (!self.images.contains_key(host) || scene.chance(0.3)) {
            // The only voter would make another database on a disk from before the first. And one that has
            // halted may have a commit in its cache that the history will find lost.
            if !is_only_voter || node.has_had_store && node.machine.is_up() && !scene.history.lock().is_forking {
                info!("{host} is backed up");
                self.images.insert(host.clone(), (node.machine.save_disk(), node.may_be_damaged));
                self.eras.insert(host.clone(), cluster.operator.era);
            }
            return false;
        }
        // On a disk from when it had company, the only voter would wait for that.
        let is_of_another_era = fault == FaultKind::OldDisk && self.eras[host] != cluster.operator.era;
        if scene.plan.is_reckless && is_only_voter && (is_of_another_era || node.sound_disk.is_some()) {
            return false;
        }
        if !cluster.operator.allows(fault, node) {
            return false;
        }
        if is_only_voter && fault == FaultKind::OldDisk {
            scene.history.lock().fork();
        } else if is_voter && matches!(fault, FaultKind::FlippedBit | FaultKind::MangledFile) {
            scene.damaged_voters.lock().insert(host.clone());
        }
        (cluster.has_lost_data, cluster.nodes[victim].has_had_bad_disk) = (true, true);
        true
    }

    fn forget_voters_images(&mut self, scene: &Scene) {
        self.images.retain(|host, _| scene.plan.voters().all(|voter| voter.host != *host));
    }

    pub fn heal(&mut self, cluster: &mut Cluster) {
        self.remedy(cluster, Duration::MAX);
        cluster.nodes.iter().for_each(|node| node.machine.reprieve());
    }

    fn remedy(&mut self, cluster: &mut Cluster, through: Duration) {
        for (_, remedy) in self.remedies.extract_if(.., |(due, _)| *due <= through) {
            match remedy {
                Remedy::Resume(machine) => {
                    info!("{} resumes", machine.host());
                    machine.resume();
                }
                Remedy::Unstall(machine) => {
                    info!("{} runs smoothly again", machine.host());
                    machine.stall_tasks(Duration::ZERO);
                }
                Remedy::MakeRoom(machine) => {
                    info!("{} has room again", machine.host());
                    machine.set_disk_capacity(None);
                }
                Remedy::Correct(host) => {
                    for node in cluster.nodes.iter_mut().filter(|node| node.plan.host == host && node.is_mistyped) {
                        info!("{host}'s list is corrected");
                        (node.is_mistyped, node.downtime) = (false, Some(Duration::ZERO));
                        node.machine.kill();
                    }
                }
                Remedy::Mend(a, b) => {
                    info!("the link between {a} and {b} is mended");
                    cluster.mend(&a, &b);
                }
            }
        }
    }

    fn strike_node(&mut self, scene: &Scene, fault: FaultKind, node: &mut Node) -> Option<Remedy> {
        let (machine, writes) = (node.machine.clone(), 1 + scene.world.random(DOOM_WRITES_MAX));
        let host = machine.host();
        info!("{fault:?} strikes {host}");
        match fault {
            FaultKind::Stop => node.stop(),
            FaultKind::Kill => machine.kill(),
            FaultKind::KillAtWrite => machine.kill_after(writes),
            FaultKind::PowerCut => machine.power_cut(),
            FaultKind::PowerCutAtWrite => machine.power_cut_after(writes),
            FaultKind::Pause => {
                machine.pause();
                return Some(Remedy::Resume(machine));
            }
            FaultKind::Stall => {
                machine.stall_tasks(scene.pick(&[DELAY_MAX / 10, DELAY_MAX]));
                return Some(Remedy::Unstall(machine));
            }
            FaultKind::ClockJump => machine.jump_clock(scene.pick(&[-86_400, -5, 5, 86_400])),
            FaultKind::FailedSync => {
                machine.fail_next_sync();
                // What the failed sync left only in the cache shows once the power goes too.
                if scene.chance(0.3) {
                    machine.power_cut_after(4 * writes);
                }
            }
            FaultKind::FullDisk => {
                machine.set_disk_capacity(Some(machine.disk_used_bytes() + scene.world.random(4096)));
                return Some(Remedy::MakeRoom(machine));
            }
            FaultKind::EmptyDisk => node.wipe(),
            FaultKind::OldDisk => {
                node.wipe();
                let (image, may_be_damaged) = &self.images[host];
                machine.restore_disk(image);
                node.may_be_damaged = *may_be_damaged;
                // The history knows only one line of descent.
                if scene.history.lock().is_forking {
                    self.images.remove(host);
                }
            }
            FaultKind::FlippedBit => {
                node.may_be_damaged = true;
                flip_bit(scene, &machine);
            }
            FaultKind::Mistype => {
                (node.is_mistyped, node.downtime) = (true, Some(Duration::ZERO));
                machine.kill();
                return Some(Remedy::Correct(host.to_owned()));
            }
            FaultKind::Unlisted => {
                (node.is_unlisted, node.downtime) = (true, Some(Duration::ZERO));
                machine.kill();
            }
            _ => unreachable!("{fault:?} does not strike one node"),
        }
        None
    }
}

/// The leader gets more than its share.
fn choose_victim(cluster: &Cluster, fault: FaultKind) -> usize {
    let (scene, nodes) = (&cluster.scene, &cluster.nodes);
    let is_fit = |node: &Node| match fault {
        FaultKind::Reconfigure => node.plan.role == Role::Primary,
        FaultKind::Partition | FaultKind::MangledFile | FaultKind::Unlisted => {
            node.plan.role == Role::Primary && cluster.operator.wants_running(node)
        }
        FaultKind::Mistype => node.plan.role != Role::Replica && cluster.operator.wants_running(node),
        _ => cluster.operator.wants_running(node),
    };
    let fit: Vec<_> = (0..nodes.len()).filter(|&index| is_fit(&nodes[index])).collect();
    cluster.leader().filter(|_| scene.chance(0.25)).unwrap_or_else(|| scene.pick(&fit))
}

fn partition(scene: &Scene, host: &str) -> Vec<Remedy> {
    let companion = scene.pick(&scene.plan.nodes).host;
    let (fault, takes_decoders) =
        (scene.pick(&[FaultKind::Cut, FaultKind::Cut, FaultKind::OneWayCut]), scene.chance(0.5));
    let is_involved = |role| role == Role::Primary || role == Role::Decoder && takes_decoders;
    let hosts = scene.plan.nodes.iter().filter(|node| is_involved(node.role)).map(|node| &node.host);
    let (inside, outside): (Vec<_>, Vec<_>) = hosts.partition(|&it| it == host || *it == companion);
    let links = inside.iter().flat_map(|&a| outside.iter().map(move |&b| (a.clone(), b.clone())));
    links.filter_map(|link| strike_link(scene, fault, link)).collect()
}

fn strike_link(scene: &Scene, fault: FaultKind, (a, b): (String, String)) -> Option<Remedy> {
    let (world, (a, b)) = (&scene.world, if scene.chance(0.5) { (a, b) } else { (b, a) });
    info!("{fault:?} strikes the link from {a} to {b}");
    match fault {
        FaultKind::Cut => world.cut(&a, &b),
        FaultKind::OneWayCut => world.cut_one_way(&a, &b),
        FaultKind::SlowLink => world.delay(&a, &b, scene.up_to(DELAY_MAX)),
        FaultKind::ThinLink => world.cap(&a, &b, Some(scene.pick(&[500, 3000, 20_000]))),
        _ => {
            world.reset(&a, &b);
            return None;
        }
    }
    Some(Remedy::Mend(a, b))
}

/// Most files are read only after a start, or for a follower that is behind. Segments are read all the time, and get
/// more than their share.
fn flip_bit(scene: &Scene, machine: &Machine) {
    let mut files = files(machine, Path::new(DATA));
    files.retain(|(_, size)| *size > 0);
    if files.iter().any(|(path, _)| segment_name(path).is_some()) && scene.chance(0.5) {
        files.retain(|(path, _)| segment_name(path).is_some());
    }
    if !files.is_empty() {
        let (path, size) = scene.pick(&files);
        let offset = scene.world.random(size);
        info!("a bit flips in {} at offset {offset}", path.display());
        machine.flip_bit(&path, offset, scene.below(8) as u8);
        if let Some(name) = segment_name(&path) {
            scene.damaged_segments.lock().insert((machine.host().to_owned(), name.to_owned()));
            scene.count(Event::FlippedBitInSegment);
        }
        if scene.chance(0.5) {
            machine.kill();
        }
    }
}

fn segment_name(path: &Path) -> Option<&str> {
    path.file_name()?.to_str().filter(|name| name.starts_with("segment-"))
}
