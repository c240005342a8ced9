//! Deals the faults. They overlap freely, and each is undone in its own time or when the storm ends.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use freshet_env::sim::{DiskImage, Machine};
use freshet_net::status::Role;
use tracing::info;

use crate::blow::{Blow, DOOM_WRITES_MAX};
use crate::cluster::Cluster;
use crate::node::{DATA, Node, files};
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
    cues: usize,
    next_blow: Duration,
    remedies: Vec<(Duration, Remedy)>,
    /// A backup for each host that has had one made.
    images: BTreeMap<String, DiskImage>,
}

impl Nemesis {
    pub fn act(&mut self, cluster: &mut Cluster) {
        let scene = cluster.scene.clone();
        self.remedy(cluster, scene.now());
        while let Some(cue) = scene.plan.script.get(self.cues).filter(|cue| cue.at <= scene.now()) {
            self.cues += 1;
            let victim = cluster.nodes.iter().position(|node| node.plan.host == cue.host);
            self.strike(cluster, cue.blow, victim.expect("the script names a host of the plan"), cue.lasts);
        }
        while self.next_blow <= scene.now() && !scene.plan.blows.is_empty() {
            self.next_blow += scene.up_to(2 * scene.plan.blow_gap);
            let blow = scene.pick(&scene.plan.blows);
            if blow == Blow::LostPrimary {
                self.lose_primary(cluster);
                continue;
            }
            let first = usize::from(blow.loses_data() && !scene.plan.two_copies || blow.strikes_a_link());
            self.strike(cluster, blow, first + scene.below(cluster.nodes.len() - first), scene.outage());
        }
    }

    fn lose_primary(&mut self, cluster: &mut Cluster) {
        let (scene, owner) = (cluster.scene.clone(), cluster.operator.owner());
        if scene.chance(0.4) {
            return self.strike(cluster, scene.pick(&[Blow::EmptyDisk, Blow::OldDisk]), owner, scene.outage());
        }
        if !cluster.operator.allows(Blow::LostPrimary, owner, &cluster.nodes) {
            return;
        }
        cluster.has_lost_data = true;
        // A cut or a stall leaves it running, and its clients with it.
        let blow = scene.pick(&[Blow::EmptyDisk, Blow::PowerCut, Blow::Pause, Blow::Stall, Blow::Cut, Blow::Cut]);
        let (lasts, node) = (scene.outage(), &mut cluster.nodes[owner]);
        node.downtime = Some(lasts);
        let remedies: Vec<_> = match blow {
            Blow::Cut => {
                let cut_off = |decoder| strike_link(&scene, blow, (node.plan.host.clone(), decoder));
                scene.plan.decoders().into_iter().filter_map(cut_off).collect()
            }
            _ => self.strike_node(&scene, blow, node).into_iter().collect(),
        };
        self.remedies.extend(remedies.into_iter().map(|remedy| (scene.now() + lasts, remedy)));
        let is_heir = |&index: &usize| index != owner && cluster.nodes[index].plan.role != Role::Decoder;
        cluster.operator.promote(scene.pick(&(0..cluster.nodes.len()).filter(is_heir).collect::<Vec<_>>()));
    }

    fn strike(&mut self, cluster: &mut Cluster, blow: Blow, victim: usize, lasts: Duration) {
        let (scene, owner, machine) = (cluster.scene.clone(), cluster.operator.owner(), &cluster.nodes[victim].machine);
        if blow == Blow::OldDisk && (!self.images.contains_key(machine.host()) || scene.chance(0.3)) {
            info!("{} is backed up", machine.host());
            return drop(self.images.insert(machine.host().into(), machine.save_disk()));
        }
        if blow.loses_data() && !cluster.operator.allows(blow, victim, &cluster.nodes) {
            return;
        }
        // A promoted node may have lost its claim with its disk.
        if blow.loses_data() && victim == owner && cluster.operator.has_promoted() {
            cluster.operator.promote(owner);
        }
        cluster.has_lost_data |= blow.loses_data();
        let node = &mut cluster.nodes[victim];
        node.may_be_damaged |= blow == Blow::FlippedBit;
        let remedy = if blow.strikes_a_link() {
            let other = match node.plan.role {
                Role::Decoder => scene.plan.nodes[owner].host.clone(),
                _ => scene.pick(&node.plan.upstreams),
            };
            strike_link(&scene, blow, (node.plan.host.clone(), other))
        } else if blow == Blow::Blackout {
            info!("Blackout");
            cluster.nodes.iter().for_each(|node| node.machine.power_cut());
            None
        } else {
            node.downtime = Some(lasts);
            self.strike_node(&scene, blow, node)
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

    fn strike_node(&mut self, scene: &Scene, blow: Blow, node: &mut Node) -> Option<Remedy> {
        let (machine, writes) = (node.machine.clone(), 1 + scene.world.random(DOOM_WRITES_MAX));
        let host = machine.host();
        info!("{blow:?} strikes {host}");
        match blow {
            Blow::Stop => node.stop(),
            Blow::Kill => machine.kill(),
            Blow::KillAtWrite => machine.kill_after(writes),
            Blow::PowerCut => machine.power_cut(),
            Blow::PowerCutAtWrite => machine.power_cut_after(writes),
            Blow::Pause => {
                machine.pause();
                return Some(Remedy::Resume(machine));
            }
            Blow::Stall => {
                machine.stall_tasks(Duration::from_millis(scene.pick(&[100, 1000])));
                return Some(Remedy::Unstall(machine));
            }
            Blow::ClockJump => machine.jump_clock(scene.pick(&[-86_400, -5, 5, 86_400])),
            Blow::FailedSync => {
                machine.fail_next_sync();
                // What the failed sync left only in the cache shows once the power goes too.
                if scene.chance(0.3) {
                    machine.power_cut_after(4 * writes);
                }
            }
            Blow::FullDisk => {
                machine.set_disk_capacity(Some(machine.disk_used_bytes() + scene.world.random(4096)));
                return Some(Remedy::MakeRoom(machine));
            }
            Blow::EmptyDisk => machine.wipe(),
            Blow::OldDisk => machine.restore_disk(&self.images[host]),
            Blow::FlippedBit => flip_bit(scene, &machine),
            _ => unreachable!("{blow:?} does not strike one node"),
        }
        None
    }
}

fn strike_link(scene: &Scene, blow: Blow, (a, b): (String, String)) -> Option<Remedy> {
    let (world, (a, b)) = (&scene.world, if scene.chance(0.5) { (a, b) } else { (b, a) });
    info!("{blow:?} strikes the link from {a} to {b}");
    match blow {
        Blow::Cut => world.cut(&a, &b),
        Blow::OneWayCut => world.cut_one_way(&a, &b),
        Blow::SlowLink => world.delay(&a, &b, scene.up_to(Duration::from_secs(1))),
        Blow::ThinLink => world.cap(&a, &b, Some(scene.pick(&[500, 3000, 20_000]))),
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
