//! `cluster.json`: a local cluster's nodes, for Freshet's own commands and for scripts.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use freshet_monitor::overview::{Observation, Overview};
use freshet_net::status::Role;
use serde::{Deserialize, Serialize};

use crate::node::{directory, directory_id};

const FILE: &str = "cluster.json";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// One URL that finds the leader. There is none behind PostgreSQL.
    #[serde(default)]
    pub write_url: Option<String>,
    /// The voters, then the decoders, then the replicas.
    pub nodes: Vec<LocalNode>,
    /// The directory that every node has as its `--credentials`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credentials: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
pub struct LocalNode {
    pub name: String,
    pub role: Role,
    pub region: u16,
    /// As of `cluster up`. Freshet itself asks who holds the lock on `data` instead.
    pub pid: u32,
    pub data: PathBuf,
    /// A URL for SQL clients.
    pub sql: Option<String>,
    pub peer: String,
    pub http: String,
    /// Running this starts the node again.
    pub argv: Vec<String>,
}

impl LocalNode {
    pub fn log(&self) -> PathBuf {
        self.data.with_extension("log")
    }

    /// Asks the node for its status.
    pub fn observe(&self) -> Observation {
        self.vet(Observation::fetch(&self.name, &self.http))
    }

    /// Another cluster may have the same ports, so an answer counts only from a process that has this node's directory.
    fn vet(&self, observed: Observation) -> Observation {
        let Some(status) = &observed.status else { return observed };
        let is_own = match &status.directory_id {
            Some(id) => directory_id(&self.data).as_ref() == Some(id),
            // A release before 0.2.0 gives none, and may still be running after its package was upgraded.
            None => directory::holder(&self.data).is_some(),
        };
        if is_own {
            return observed;
        }
        let error = format!("a node of another directory answers at {}; this one is not running there", self.http);
        Observation { status: None, open_count: 0, error: Some(error), ..observed }
    }
}

impl Manifest {
    /// The directory may have been moved or copied since, so each node's data is found from `dir`.
    pub fn read(dir: &Path) -> anyhow::Result<Manifest> {
        let path = dir.join(FILE);
        let advice =
            || format!("cannot read {}; give --dir the directory that `freshet cluster up` had", path.display());
        let mut manifest: Manifest =
            serde_json::from_slice(&fs::read(&path).with_context(advice)?).with_context(advice)?;
        manifest.nodes.iter_mut().for_each(|node| node.data = dir.join(&node.name));
        Ok(manifest)
    }

    /// A reader sees the old file or the new one, never a part.
    pub fn write(&self, dir: &Path) -> anyhow::Result<()> {
        let (path, draft) = (dir.join(FILE), dir.join(FILE).with_extension("new"));
        fs::write(&draft, serde_json::to_string_pretty(self)? + "\n")
            .and_then(|()| fs::rename(&draft, &path))
            .with_context(|| format!("cannot write {}; check the disk and its free space", path.display()))
    }

    pub fn voters(&self) -> impl Iterator<Item = &LocalNode> {
        self.nodes.iter().filter(|node| node.role == Role::Primary)
    }

    /// Asks all nodes at once, and lists them in their order here.
    pub fn overview(&self) -> Overview {
        let asked = Overview::fetch(self.nodes.iter().map(|node| (node.name.as_str(), node.http.as_str())));
        Overview { nodes: self.nodes.iter().zip(asked.nodes).map(|(node, observed)| node.vet(observed)).collect() }
    }
}
