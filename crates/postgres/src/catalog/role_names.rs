//! Every name that a role of the source has had, so that replicas can refuse a login whose role has gone.
//!
//! Replicas keep [a row for each name](freshet_types::roles). The decoder keeps the names in a file too, for
//! replicas that start from a later copy of all tables. So neither the loss of a decoder nor a new copy forgets one.

use std::collections::BTreeSet;
use std::path::PathBuf;

use freshet_env::Env;
use freshet_log::control;
use tracing::warn;

/// The names that one connection to the source knows of.
pub(crate) struct RoleNames {
    env: Env,
    path: PathBuf,
    /// `None` until the file has been read.
    known: Option<BTreeSet<String>>,
}

impl RoleNames {
    /// The file at `path` need not exist.
    pub fn kept_at(env: &Env, path: PathBuf) -> RoleNames {
        RoleNames { env: env.clone(), path, known: None }
    }

    /// Adds the names that roles have now, and returns those that no earlier call has returned.
    ///
    /// Trouble with the file stops nothing, since the replicas have the names too.
    pub fn add<'a>(&mut self, present: impl Iterator<Item = &'a String>) -> Vec<String> {
        let is_first = self.known.is_none();
        let known = self.known.get_or_insert_with(|| {
            let stored = control::read(&self.env, &self.path);
            stored
                .inspect_err(|fault| warn!("the names of former roles are lost: {fault}"))
                .ok()
                .flatten()
                .unwrap_or_default()
        });
        let new: Vec<_> = present.filter(|&name| known.insert(name.clone())).cloned().collect();
        if !new.is_empty()
            && let Err(fault) = control::write(&self.env, &self.path, known)
        {
            warn!("the names of the source's roles cannot be kept: {fault}");
        }
        if is_first { known.iter().cloned().collect() } else { new }
    }
}
