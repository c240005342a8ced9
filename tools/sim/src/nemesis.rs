//! Deals the faults. They overlap freely, and each is undone in its own time or when the fault phase ends.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use freshet_env::sim::{DiskImage, Machine};
use freshet_net::status::Role;
use tracing::info;

use crate::cluster::Cluster;
use crate::fault::{DOOM_WRITES_MAX, FaultKind};
use crate::hosts::{DATA, files};
use crate::node::Node;
use crate::scene::Scene;

enum Remedy {
    Resume(Machine),
    Unstall(Machine),
    MakeRoom(Machine),
    Mend(String, String),
}

#[derive(Default)]
pub struct Nemesis {
    /// How many of the script's have been dealt.
    scripted: usize,
    next_fault: Duration,
    remedies: Vec<(Duration, Remedy)>,
    /// A backup for each host that has had one made.
    images: BTreeMap<String, DiskImage>,
}

impl Nemesis {
    pub fn act(&mut self, cluster: &mut Cluster) {
        let scene = cluster.scene.clone();
        self.remedy(cluster, scene.now());
        while let Some(next) = scene.plan.script.get(self.scripted).filter(|next| next.at <= scene.now()) {
            self.scripted += 1;
            let victim = cluster.nodes.iter().position(|node| node.plan.host == next.host);
            self.strike(cluster, next.fault, victim.expect("the script names a host of the plan"), next.lasts);
        }
        while self.next_fault <= scene.now() && !scene.plan.faults.is_empty() {
            self.next_fault += scene.up_to(2 * scene.plan.fault_gap);
            let fault = scene.pick(&scene.plan.faults);
            if fault == FaultKind::LostPrimary {
                self.lose_primary(cluster);
                continue;
            }
            let first = usize::from(fault.loses_data() && !scene.plan.two_copies || fault.strikes_a_link());
            self.strike(cluster, fault, first + scene.below(cluster.nodes.len() - first), scene.outage());
        }
    }

    fn lose_primary(&mut self, cluster: &mut Cluster) {
        let (scene, owner) = (cluster.scene.clone(), cluster.operator.owner());
        if scene.chance(0.4) {
            return self.strike(
                cluster,
                scene.pick(&[FaultKind::EmptyDisk, FaultKind::OldDisk]),
                owner,
                scene.outage(),
            );
        }
        if !cluster.operator.allows(FaultKind::LostPrimary, owner, &cluster.nodes) {
            return;
        }
        cluster.has_lost_data = true;
        // A cut or a stall leaves it running, and its clients with it.
        let fault = scene.pick(&[
            FaultKind::EmptyDisk,
            FaultKind::PowerCut,
            FaultKind::Pause,
            FaultKind::Stall,
            FaultKind::Cut,
            FaultKind::Cut,
        ]);
        let (lasts, node) = (scene.outage(), &mut cluster.nodes[owner]);
        node.downtime = Some(lasts);
        let remedies: Vec<_> = match fault {
            FaultKind::Cut => {
                let cut_off = |decoder| strike_link(&scene, fault, (node.plan.host.clone(), decoder));
                scene.plan.decoders().into_iter().filter_map(cut_off).collect()
            }
            _ => self.strike_node(&scene, fault, node).into_iter().collect(),
        };
        self.remedies.extend(remedies.into_iter().map(|remedy| (scene.now() + lasts, remedy)));
        let is_heir = |&index: &usize| index != owner && cluster.nodes[index].plan.role != Role::Decoder;
        cluster.operator.promote(scene.pick(&(0..cluster.nodes.len()).filter(is_heir).collect::<Vec<_>>()));
    }

    fn strike(&mut self, cluster: &mut Cluster, fault: FaultKind, victim: usize, lasts: Duration) {
        let (scene, owner, machine) = (cluster.scene.clone(), cluster.operator.owner(), &cluster.nodes[victim].machine);
        if fault == FaultKind::OldDisk && (!self.images.contains_key(machine.host()) || scene.chance(0.3)) {
            info!("{} is backed up", machine.host());
            return drop(self.images.insert(machine.host().into(), machine.save_disk()));
        }
        if fault.loses_data() && !cluster.operator.allows(fault, victim, &cluster.nodes) {
            return;
        }
        // A promoted node may have lost its claim with its disk.
        if fault.loses_data() && victim == owner && cluster.operator.has_promoted() {
            cluster.operator.promote(owner);
        }
        cluster.has_lost_data |= fault.loses_data();
        let node = &mut cluster.nodes[victim];
        node.may_be_damaged |= fault == FaultKind::FlippedBit;
        let remedy = if fault.strikes_a_link() {
            let other = match node.plan.role {
                Role::Decoder => scene.plan.nodes[owner].host.clone(),
                _ => scene.pick(&node.plan.upstreams),
            };
            strike_link(&scene, fault, (node.plan.host.clone(), other))
        } else if fault == FaultKind::Blackout {
            info!("Blackout");
            cluster.nodes.iter().for_each(|node| node.machine.power_cut());
            None
        } else {
            node.downtime = Some(lasts);
            self.strike_node(&scene, fault, node)
        };
        self.remedies.extend(remedy.map(|remedy| (scene.now() + lasts, remedy)));
    }

    pub fn heal(&mut self, cluster: &Cluster) {
        self.remedy(cluster, Duration::MAX);
        cluster.nodes.iter().for_each(|node| node.machine.reprieve());
    }

    fn remedy(&mut self, cluster: &Cluster, through: Duration) {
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
                machine.stall_tasks(Duration::from_millis(scene.pick(&[100, 1000])));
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
            FaultKind::EmptyDisk => machine.wipe(),
            FaultKind::OldDisk => machine.restore_disk(&self.images[host]),
            FaultKind::FlippedBit => flip_bit(scene, &machine),
            _ => unreachable!("{fault:?} does not strike one node"),
        }
        None
    }
}

fn strike_link(scene: &Scene, fault: FaultKind, (a, b): (String, String)) -> Option<Remedy> {
    let (world, (a, b)) = (&scene.world, if scene.chance(0.5) { (a, b) } else { (b, a) });
    info!("{fault:?} strikes the link from {a} to {b}");
    match fault {
        FaultKind::Cut => world.cut(&a, &b),
        FaultKind::OneWayCut => world.cut_one_way(&a, &b),
        FaultKind::SlowLink => world.delay(&a, &b, scene.up_to(Duration::from_secs(1))),
        FaultKind::ThinLink => world.cap(&a, &b, Some(scene.pick(&[500, 3000, 20_000]))),
        _ => {
            world.reset(&a, &b);
            return None;
        }
    }
    Some(Remedy::Mend(a, b))
}

/// Most files are read only after a start, or for a follower that is behind.
fn flip_bit(scene: &Scene, machine: &Machine) {
    let mut files = files(machine, Path::new(DATA));
    files.retain(|(_, size)| *size > 0);
    if !files.is_empty() {
        let (path, size) = scene.pick(&files);
        let offset = scene.world.random(size);
        info!("a bit flips in {} at offset {offset}", path.display());
        machine.flip_bit(&path, offset, scene.below(8) as u8);
        if scene.chance(0.5) {
            machine.kill();
        }
    }
}
