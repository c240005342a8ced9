//! A poor or faulty machine for one node, with no need for root. A preloaded library, `machine.c`, imitates it.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;

use tempfile::TempDir;

use super::{Node, output_of};

/// Zero leaves the real machine as it is. The first three must be set before the node starts.
#[derive(Clone, Copy)]
pub enum Setting {
    Processors,
    OpenFiles,
    /// What the disk says of itself. No write fails for it.
    DiskBytes,
    /// While this is 1, no file can be made.
    NoInodes,
    /// While this is 1, no thread can be started.
    NoThreads,
    RefusedThreads,
    /// Taken out of the monotonic clock, as Linux does for a suspend. The other clocks run on.
    SuspendedNanoseconds,
    /// While this is 1, no file can be made either, but the disk shows no sign of it.
    OverQuota,
    /// How many the node may have at once.
    Threads,
    /// The time of day stands still, so many seconds after 1970.
    StoppedClock,
    /// These [`Syncs`] do not begin for as long as it is set.
    HeldSyncs,
    /// How many syncs have been held, and have not begun.
    WaitingSyncs,
    /// Each write to a commit log takes so many microseconds for each byte.
    SlowLogWrites,
}

/// A kind of sync, by its file.
#[derive(Clone, Copy)]
pub enum Syncs {
    /// The segments that are in use, and their directory.
    CommitLog = 1,
    /// The spools' segments, and their directory.
    Chunks,
    Others,
}

pub struct Machine {
    settings: File,
    _directory: TempDir,
}

impl Machine {
    /// The node is on it from its next start.
    pub fn under(node: &mut Node, settings: &[(Setting, u64)]) -> Machine {
        let directory = TempDir::with_prefix("freshet-machine-").unwrap();
        let [source, library, file] = ["machine.c", "machine.so", "settings"].map(|name| directory.path().join(name));
        fs::write(&source, include_str!("machine.c")).unwrap();
        output_of(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).arg("-ldl"));
        node.variables.extend([("LD_PRELOAD", library.display().to_string()), ("MACHINE", file.display().to_string())]);
        let machine = Machine { settings: File::create_new(file).unwrap(), _directory: directory };
        machine.settings.set_len(4096).unwrap();
        settings.iter().for_each(|&(setting, value)| machine.set(setting, value));
        machine
    }

    pub fn set(&self, setting: Setting, value: u64) {
        self.settings.write_all_at(&value.to_ne_bytes(), setting as u64 * 8).unwrap();
    }

    pub fn get(&self, setting: Setting) -> u64 {
        let mut value = [0; 8];
        self.settings.read_exact_at(&mut value, setting as u64 * 8).unwrap();
        u64::from_ne_bytes(value)
    }
}
