//! A set of names that only grows, kept in a [control file](crate::control).
//!
//! It is for names that other nodes keep too, so trouble with the file is logged and stops nothing.

use std::collections::BTreeSet;
use std::path::PathBuf;

use freshet_env::Env;
use tracing::warn;

use crate::control;

/// The names in one file, which has no other writer.
pub struct KeptNames {
    env: Env,
    path: PathBuf,
    names: BTreeSet<String>,
}

impl KeptNames {
    /// Reads the file at `path`, which need not exist.
    pub fn open(env: &Env, path: PathBuf) -> KeptNames {
        let stored = control::read(env, &path).inspect_err(|fault| warn!("some kept names are lost: {fault}"));
        KeptNames { env: env.clone(), path, names: stored.ok().flatten().unwrap_or_default() }
    }

    /// Every name that has ever been added.
    pub fn all(&self) -> &BTreeSet<String> {
        &self.names
    }

    /// Adds these names, and returns those that are new.
    pub fn add<'a>(&mut self, names: impl IntoIterator<Item = &'a String>) -> Vec<String> {
        let new: Vec<_> = names.into_iter().filter(|&name| self.names.insert(name.clone())).cloned().collect();
        if !new.is_empty()
            && let Err(fault) = control::write(&self.env, &self.path, &self.names)
        {
            warn!("some names cannot be kept: {fault}");
        }
        new
    }
}
