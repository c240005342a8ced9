//! The faults that only [reckless](crate::Plan::reckless) plans have.

use std::collections::BTreeSet;
use std::path::Path;

use freshet_env::sim::{DiskImage, Machine};
use freshet_net::status::Role;
use tracing::info;

use crate::Event;
use crate::cluster::Cluster;
use crate::history::Commit;
use crate::hosts::{DATA, files};
use crate::node::Node;
use crate::scene::Scene;

/// Of every disk, at one moment.
pub struct Snapshot {
    /// With whether a bit may have flipped in it.
    disks: Vec<(DiskImage, bool)>,
    commits: Vec<Commit>,
    members: BTreeSet<String>,
    forks: usize,
}

impl Snapshot {
    pub fn take(cluster: &Cluster) -> Option<Snapshot> {
        let history = cluster.scene.history.lock();
        let (commits, forks) = (history.commits().to_vec(), history.abandoned.len());
        let is_settled = !history.is_forking && history.last_acknowledged().0 > 0;
        drop(history);
        let members = cluster.operator.sound_group().filter(|_| is_settled)?;
        info!("every disk is backed up");
        let disks = cluster.nodes.iter().map(|node| (node.machine.save_disk(), node.may_be_damaged)).collect();
        Some(Snapshot { disks, commits, members, forks })
    }

    /// Returns whether it has been put back. The history knows only one line of descent.
    pub fn put_back(self, cluster: &mut Cluster) -> bool {
        let scene = cluster.scene.clone();
        if cluster.operator.sound_group().is_none() || scene.history.lock().abandoned.len() > self.forks {
            return false;
        }
        info!("every voter is put back to the snapshot");
        scene.count(Event::GroupRewound);
        scene.history.lock().rewind(self.commits);
        cluster.operator.rewind(self.members);
        cluster.has_lost_data = true;
        for (node, (disk, may_be_damaged)) in cluster.nodes.iter_mut().zip(self.disks) {
            let is_voter = node.plan.role == Role::Primary;
            if is_voter || node.plan.role == Role::Decoder && scene.chance(0.5) {
                node.wipe();
                if is_voter || scene.chance(0.5) {
                    node.machine.restore_disk(&disk);
                    node.may_be_damaged = may_be_damaged;
                }
            }
        }
        true
    }
}

/// The voter is killed first. The only one keeps a copy of its disk, which it is given back if it halts.
pub fn mangle(scene: &Scene, node: &mut Node, is_only_voter: bool) {
    node.machine.power_cut();
    if is_only_voter && node.sound_disk.is_none() {
        node.sound_disk = Some(node.machine.save_disk());
    }
    node.machine.restart();
    let mut files = files(&node.machine, Path::new(DATA));
    // Losing a marker is harmless only together with what it marks.
    files.retain(|(path, size)| *size > 0 && !path.ends_with("unused") && !path.ends_with("behind"));
    if is_only_voter {
        files = Vec::from_iter(files.into_iter().rfind(|(path, _)| path.extension().is_some_and(|it| it == "log")));
    }
    if !files.is_empty() {
        let (path, size) = scene.pick(&files);
        // It may be a disk that fails, or is full.
        let _ = mangle_file(scene, &node.machine, &path, size);
        scene.count(Event::MangledFile);
    }
    node.may_be_damaged = true;
    node.machine.kill();
}

fn mangle_file(scene: &Scene, machine: &Machine, path: &Path, size: u64) -> std::io::Result<()> {
    let (disk, how) = (machine.env().disk, scene.pick(&["deleted", "cut", "zeroed"]));
    let from = scene.pick(&[0, scene.world.random(size), scene.world.random(size)]);
    info!("{} is {how}, from offset {from}", path.display());
    let file = disk.open(path)?;
    match how {
        "deleted" => return disk.remove(path).and_then(|()| disk.sync_dir(freshet_env::directory_of(path))),
        "cut" => file.set_size(from)?,
        _ => file.write_at(from, &vec![0; (size - from) as usize])?,
    }
    file.sync()
}
