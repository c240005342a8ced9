//! Keeps the decoder's fence. The commit log grows only inside the gate, and only on the word of a
//! primary that was dialled under the fence that still stands. A new fence waits its turn at the gate.
//!
//! Invariant: the position that is reported with a fence covers all that this decoder has ever
//! confirmed or released, or ever will, of the epochs before it.

use std::path::{Path, PathBuf};

use freshet_env::Env;
use freshet_log::control;
use freshet_net::peer::{Broken, Fence, Incarnation};
use freshet_types::{Fault, Lsn};
use parking_lot::Mutex;
use tracing::info;

const FILE: &str = "fence";

pub(crate) struct Gate {
    env: Env,
    data: PathBuf,
    pub incarnation: Incarnation,
    /// Changes only while `position` is held.
    fence: Mutex<Option<Fence>>,
    /// The end of the commit log. It is unknown until the files are open, and after a failed write.
    position: tokio::sync::Mutex<Option<Lsn>>,
}

/// The right to add to the commit log.
pub(crate) struct Pass<'a>(tokio::sync::MutexGuard<'a, Option<Lsn>>);

impl Pass<'_> {
    pub fn leave(mut self, position: Lsn) {
        *self.0 = Some(position);
    }
}

impl Gate {
    /// A damaged fence is as good as a lost one, which a primary allows for at each start of a decoder.
    pub fn open(env: &Env, data: &Path) -> Result<Gate, Fault> {
        let fence = match control::read(env, &data.join(FILE)) {
            Err(Fault::Damaged { .. }) => None,
            fence => fence?,
        };
        Ok(Gate {
            env: env.clone(),
            data: data.to_owned(),
            incarnation: Incarnation(env.random.next_u64()),
            fence: Mutex::new(fence),
            position: tokio::sync::Mutex::new(None),
        })
    }

    pub fn fence(&self) -> Option<Fence> {
        self.fence.lock().clone()
    }

    /// The files have been opened, and end here.
    pub async fn found(&self, position: Lsn) {
        *self.position.lock().await = Some(position);
    }

    pub async fn enter(&self, dialled_under: &Option<Fence>) -> Result<Pass<'_>, Broken> {
        let mut position = self.position.lock().await;
        if *self.fence.lock() != *dialled_under {
            return Err(Broken::Peer("a new epoch is beginning".into()));
        }
        *position = None;
        Ok(Pass(position))
    }

    /// Takes the fence, unless it has a later one. Returns the one that stands, and the position.
    pub async fn offer(&self, offered: Option<Fence>) -> Result<(Option<Fence>, Lsn), Broken> {
        let turn = self.position.lock().await;
        let position = turn.ok_or_else(|| Broken::Peer("it is opening its files".into()))?;
        if let Some(fence) = offered.filter(|offered| self.fence().is_none_or(|held| offered.supersedes(&held))) {
            self.env.disk.create_dir(&self.data).map_err(Fault::disk(&self.data))?;
            control::write(&self.env, &self.data.join(FILE), &fence)?;
            info!(epoch = %fence.epoch, %position, "fenced by {}", fence.owner);
            *self.fence.lock() = Some(fence);
        }
        Ok((self.fence(), position))
    }
}
