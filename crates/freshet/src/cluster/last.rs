//! A note of the cluster that this user started last, so that `status` and `verify` need no `--dir`.

use std::fs;
use std::path::{Path, PathBuf};

/// Notes the directory for [`last_started`]. That is only a convenience, so it may fail.
pub fn remember(dir: &Path) {
    let (Some(note), Ok(dir)) = (last_started_note(), dir.canonicalize()) else { return };
    let _ = fs::create_dir_all(note.parent().expect("the note is in a directory"));
    let _ = fs::write(note, dir.as_os_str().as_encoded_bytes());
}

pub fn last_started() -> Option<PathBuf> {
    fs::read_to_string(last_started_note()?).ok().map(PathBuf::from)
}

fn last_started_note() -> Option<PathBuf> {
    let default = || Some(std::env::home_dir()?.join(".local/state"));
    Some(std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).or_else(default)?.join("freshet/last-cluster"))
}
