//! `roles.txt`: the users who may log in only while the PostgreSQL source has a role of their name, even if `users.toml`
//! lets them do without. It has one on each line.
//!
//! Nodes remember dropped roles in their data directories. This file still refuses such a user once all of those
//! are lost. Replicas add to it where they may write, and so may an operator. It is apart from `users.toml`,
//! which operators overwrite, and is only appended to, since several nodes may share one directory.

use std::collections::BTreeSet;
use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::credentials::files;

const FILE: &str = "roles.txt";

/// What the file listed when it was read.
pub struct BoundUsers {
    path: PathBuf,
    lines: BTreeSet<String>,
}

impl BoundUsers {
    /// Reads the file in `dir`, which need not exist.
    pub(super) fn read(dir: &Path) -> Result<BoundUsers> {
        let path = dir.join(FILE);
        let bytes = match fs::read(&path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Vec::new(),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let text = str::from_utf8(&bytes).ok().filter(|text| !text.contains('\0'));
        let text = text.with_context(|| format!("{} is not in UTF-8; save it so", path.display()))?;
        let lines = text.trim_start_matches('\u{feff}').lines().map(line_of).collect();
        Ok(BoundUsers { path, lines })
    }

    /// Whether the file lists this user.
    pub fn contains(&self, name: &str) -> bool {
        self.lines.contains(&line_of(name))
    }

    /// Appends those of `names` that the file lacks. Durable on return.
    pub fn append<'a>(self, names: impl Iterator<Item = &'a str>) -> Result<()> {
        let lacking: Vec<_> = names.filter(|name| !self.contains(name)).map(line_of).collect();
        if lacking.is_empty() {
            return Ok(());
        }
        let write = || -> io::Result<()> {
            let mut file = OpenOptions::new().append(true).create(true).mode(files::PUBLIC).open(&self.path)?;
            // A person or a crash may have left the last line unfinished.
            file.write_all(format!("\n{}\n", lacking.join("\n")).as_bytes())?;
            file.sync_all()?;
            fs::File::open(freshet_env::directory_of(&self.path))?.sync_all()
        };
        write().with_context(|| format!("cannot add {} to {}", lacking.join(", "), self.path.display()))
    }
}

fn line_of(name: &str) -> String {
    name.trim().replace('\n', "\\n")
}
