//! A set of names that only grows, kept in a [control file](crate::control).
//!
//! It is for names that other nodes keep too, so trouble with the file is logged and stops nothing.

use std::collections::BTreeSet;
use std::path::PathBuf;

use freshet_env::Env;
use parking_lot::Mutex;
use tracing::warn;

use crate::control;

/// The names in one file, which has no other writer. The default has no file.
#[derive(Default)]
pub struct KeptNames {
    file: Option<(Env, PathBuf)>,
    names: Mutex<Names>,
    /// Held while the file is written.
    writing: Mutex<()>,
}

#[derive(Default)]
struct Names {
    sorted: BTreeSet<String>,
    /// The same names, in the order in which this process came to know them.
    arrived: Vec<String>,
}

impl KeptNames {
    /// Reads the file at `path`, which need not exist.
    pub fn open(env: &Env, path: PathBuf) -> KeptNames {
        let stored = control::read(env, &path).inspect_err(|fault| warn!("some kept names are lost: {fault}"));
        let sorted: BTreeSet<String> = stored.ok().flatten().unwrap_or_default();
        let names = Names { arrived: sorted.iter().cloned().collect(), sorted };
        KeptNames { file: Some((env.clone(), path)), names: Mutex::new(names), writing: Mutex::default() }
    }

    /// Whether `name` has ever been added.
    pub fn contains(&self, name: &str) -> bool {
        self.names.lock().sorted.contains(name)
    }

    /// Whether no name has ever been added.
    pub fn is_empty(&self) -> bool {
        self.names.lock().sorted.is_empty()
    }

    /// The names that a caller lacks, which has had `told` of them from earlier calls. Advances `told`.
    pub fn untold(&self, told: &mut usize) -> Vec<String> {
        let names = self.names.lock();
        names.arrived[std::mem::replace(told, names.arrived.len())..].to_vec()
    }

    /// Adds these names. If any is new, this blocks while the file is written, which holds up no reader.
    pub fn add<'a>(&self, added: impl IntoIterator<Item = &'a String>) {
        {
            let Names { sorted, arrived } = &mut *self.names.lock();
            let known = arrived.len();
            arrived.extend(added.into_iter().filter(|&name| sorted.insert(name.clone())).cloned());
            if arrived.len() == known {
                return;
            }
        }
        let Some((env, path)) = &self.file else { return };
        // The names are taken within the turn, so that no writer puts fewer in place of more.
        let _turn = self.writing.lock();
        let all = self.names.lock().sorted.clone();
        if let Err(fault) = control::write(env, path, &all) {
            warn!("some names cannot be kept: {fault}");
        }
    }
}
