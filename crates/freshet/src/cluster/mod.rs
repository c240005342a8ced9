//! A whole cluster on one machine, each node a process of its own.
//!
//! A node is running if its directory is locked, and the process to signal is the one that holds the
//! lock. So a node that someone restarted by hand is still found, and a recycled id never is.

mod last;
mod layout;
mod manifest;
mod passed_on;
mod tree;

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use freshet_monitor::overview::{Observation, Overview};
use freshet_net::status::Role;
pub use last::{last_started, remember};
pub use layout::Layout;
pub use manifest::{LocalNode, Manifest};
pub use passed_on::PassedOn;
use rustix::process::{Pid, Signal, kill_process};

use crate::node::directory;
use crate::settings::VARIABLE_PREFIX;

const POLL: Duration = Duration::from_millis(50);
const NOTICE_EVERY: Duration = Duration::from_secs(10);
/// How long a node has to stop by itself before it is killed.
const STOP_GRACE: Duration = Duration::from_secs(30);
const LOG_LINES_SHOWN: usize = 5;

/// Dropping a cluster stops the nodes that it started.
pub struct Cluster {
    pub manifest: Manifest,
    /// Each with its index in the manifest.
    children: Vec<(usize, Child)>,
}

impl Cluster {
    /// Starts the nodes that are not running already. `source` has the decoders' settings for PostgreSQL.
    pub fn start(dir: &Path, layout: &Layout, source: Option<&str>) -> anyhow::Result<Cluster> {
        let dir = fs::create_dir_all(dir).and_then(|()| dir.canonicalize()).with_context(|| {
            format!("cannot make {}; give --dir a directory that this user may write", dir.display())
        })?;
        let mut cluster = Cluster { manifest: layout.plan(&dir)?, children: Vec::new() };

        let old = Manifest::read(&dir).ok();
        old.iter().try_for_each(|old| check_same_voters(old, &cluster.manifest))?;
        if let Some(had) = old.as_ref().and_then(|old| old.credentials.as_ref()) {
            ensure!(
                cluster.manifest.credentials.is_some() || layout.passed_on.insecure,
                "this cluster has had --credentials {}; pass that again, or --insecure to open it to anyone who can connect",
                had.display()
            );
        }
        for old in old.map_or(Vec::new(), |manifest| manifest.nodes) {
            if directory::holder(&old.data).is_some() && !cluster.manifest.nodes.iter().any(|new| new.argv == old.argv)
            {
                let (name, dir) = (old.name, dir.display());
                bail!("{name} is running with other settings; run `freshet cluster down --dir {dir}` first");
            }
        }
        if let Some(settings) = source.filter(|&settings| kept_source(&dir).as_deref() != Some(settings)) {
            keep_source(&dir, settings, &cluster.manifest)?;
        }
        for (index, node) in cluster.manifest.nodes.iter_mut().enumerate() {
            if let Some(pid) = directory::holder(&node.data) {
                node.pid = pid.as_raw_pid() as u32;
            } else {
                let child = spawn(node).with_context(|| format!("cannot start {}", node.name))?;
                node.pid = child.id();
                cluster.children.push((index, child));
            }
        }
        cluster.manifest.write(&dir)?;
        Ok(cluster)
    }

    /// Waits until every node has got its HTTP port.
    pub async fn listening(&mut self) -> anyhow::Result<()> {
        self.until_all(|observed| observed.status.is_some()).await
    }

    /// Waits until every node is ready.
    pub async fn ready(&mut self) -> anyhow::Result<()> {
        self.until_all(Observation::is_ready).await
    }

    /// A base backup can take any time, so there is no deadline; a slow node's reason is printed instead.
    async fn until_all(&mut self, condition: fn(&Observation) -> bool) -> anyhow::Result<()> {
        let mut noticed = Instant::now();
        let mut answered = 0;
        while let Some(node) = self.manifest.nodes.get(answered) {
            let observed = node.observe();
            if condition(&observed) {
                answered += 1;
                continue;
            }
            if observed.group().is_some() && self.is_removed(node) {
                eprintln!("{} has been removed from the group of voters, and is left stopped.", node.name);
                stop([node]);
                self.children.extract_if(.., |(index, _)| *index == answered).for_each(|(_, mut it)| _ = it.wait());
                answered += 1;
                continue;
            }
            if noticed.elapsed() > NOTICE_EVERY {
                eprintln!("Waiting for {}: {}", node.name, observed.trouble().unwrap_or("not ready"));
                noticed = Instant::now();
            }
            self.check()?;
            tokio::time::sleep(POLL).await;
        }
        self.check()
    }

    /// Whether the leader lists its group without this voter, which would then wait for ever to join.
    fn is_removed(&self, voter: &LocalNode) -> bool {
        let overview = Overview { nodes: self.manifest.voters().map(LocalNode::observe).collect() };
        let group = overview.leader().filter(|leader| leader.is_ready()).and_then(Observation::group);
        group.is_some_and(|group| group.voters.iter().all(|it| !it.address.is_empty() && it.address != voter.peer))
    }

    /// Fails, once for each, if a node that was started here has exited.
    fn check(&mut self) -> anyhow::Result<()> {
        for position in 0..self.children.len() {
            if let Some(exit) = self.children[position].1.try_wait()? {
                let node = &self.manifest.nodes[self.children.remove(position).0];
                let log = fs::read_to_string(node.log()).unwrap_or_default();
                let lines: Vec<&str> = log.lines().collect();
                let last = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n  ");
                bail!("{} has ended ({exit}). The end of {}:\n  {last}", node.name, node.log().display());
            }
        }
        Ok(())
    }

    /// Waits for a node that was started here to end, and says how it did.
    pub async fn next_exit(&mut self) -> anyhow::Error {
        loop {
            match self.check() {
                Ok(()) => tokio::time::sleep(POLL).await,
                Err(ended) => return ended,
            }
        }
    }

    /// Reports each node that ends, and returns when none is left.
    pub async fn watch(&mut self) {
        while self.manifest.nodes.iter().any(|node| directory::holder(&node.data).is_some()) {
            if let Err(ended) = self.check() {
                eprintln!("{ended}");
            }
            tokio::time::sleep(POLL).await;
        }
    }

    /// Leaves the nodes running.
    pub fn detach(mut self) {
        self.children.clear();
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        stop(self.children.iter().map(|(index, _)| &self.manifest.nodes[*index]));
        for (_, child) in &mut self.children {
            // One that is still alive has not yet taken its lock, and so has written nothing.
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}

/// Who belongs to a group, and at which address, is in its log. Only a lone voter may move.
fn check_same_voters(old: &Manifest, new: &Manifest) -> anyhow::Result<()> {
    let peers = |manifest: &Manifest| Vec::from_iter(manifest.voters().map(|voter| voter.peer.clone()));
    let (had, has) = (peers(old), peers(new));
    ensure!(
        had == has || had.len().max(has.len()) == 1 || !old.voters().any(|voter| voter.data.exists()),
        "this directory's voters are {}; pass the --voters, --replicas and --port that it was made with, or another --dir",
        had.join(", ")
    );
    Ok(())
}

/// The node's command line is all of its settings, so it inherits no variable but the log filter.
/// It has a process group of its own, so that Ctrl-C reaches only the command that started it.
fn spawn(node: &LocalNode) -> std::io::Result<Child> {
    let log = File::options().create(true).append(true).open(node.log())?;
    let is_setting = |name: &str| name.strip_prefix(VARIABLE_PREFIX).is_some_and(|setting| !setting.starts_with("LOG"));
    let inherited = std::env::vars_os().filter(|(name, _)| !name.to_str().is_some_and(is_setting));
    let mut command = Command::new(&node.argv[0]);
    command.args(&node.argv[1..]).env_clear().envs(inherited).process_group(0);
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()
}

/// What [`keep_source`] wrote for the nodes that last ran here.
pub fn kept_source(dir: &Path) -> Option<String> {
    Manifest::read(dir).ok().and_then(|_| fs::read_to_string(dir.join(layout::SOURCE_FILE)).ok())
}

/// Writes the decoder's settings for a PostgreSQL source, where only this user can read them.
/// Decoders that have other settings are stopped, and replicas answer from what they have meanwhile.
fn keep_source(dir: &Path, settings: &str, manifest: &Manifest) -> anyhow::Result<()> {
    const OWNER_ONLY: u32 = 0o600;
    let path = dir.join(layout::SOURCE_FILE);
    let stream =
        |settings: &str| settings.parse().ok().map(|mut all: toml::Table| ["source", "slot"].map(|it| all.remove(it)));
    let is_running = manifest.nodes.iter().any(|node| directory::holder(&node.data).is_some());
    if is_running && kept_source(dir).and_then(|kept| stream(&kept)) != stream(settings) {
        bail!("the cluster is running with another source; run `freshet cluster down --dir {}` first", dir.display());
    }
    if stop(manifest.nodes.iter().filter(|node| node.role == Role::Decoder)) > 0 {
        eprintln!("Restarting the decoders with the new settings. Replicas go on answering.");
    }
    (File::options().write(true).create(true).truncate(true).mode(OWNER_ONLY).open(&path))
        .and_then(|mut file| file.write_all(settings.as_bytes()))
        .with_context(|| format!("cannot write {}; give --dir a directory that this user may write", path.display()))
}

/// Stops those of the nodes that are running, and returns how many those were.
pub fn stop<'a>(nodes: impl IntoIterator<Item = &'a LocalNode>) -> usize {
    let mut running: Vec<(&LocalNode, Pid)> =
        nodes.into_iter().filter_map(|node| Some((node, directory::holder(&node.data)?))).collect();
    let count = running.len();
    for signals in [&[Signal::TERM, Signal::CONT][..], &[Signal::KILL]] {
        for (node, pid) in &running {
            if let Err(cause) = signals.iter().try_for_each(|&signal| kill_process(*pid, signal)) {
                eprintln!("Cannot signal {}, process {pid}: {cause}", node.name);
            }
        }
        let deadline = Instant::now() + STOP_GRACE;
        while !running.is_empty() && Instant::now() < deadline {
            std::thread::sleep(POLL);
            running.retain(|(node, pid)| directory::holder(&node.data) == Some(*pid));
        }
        running.iter().for_each(|(node, _)| eprintln!("{} has not stopped in {STOP_GRACE:?}.", node.name));
    }
    count - running.len()
}
