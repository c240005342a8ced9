//! The directory's files are replaced whole, and its secrets are their owner's alone.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;

pub const PRIVATE: u32 = 0o600;
pub const PUBLIC: u32 = 0o644;

pub fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_private(path: &Path) -> Result<String> {
    let (text, name) = (read(path)?, path.display());
    let is_private = fs::metadata(path)?.permissions().mode() & 0o077 == 0;
    ensure!(is_private, "{name} is open to other users; run `chmod 600 {name}`");
    Ok(text)
}

pub fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(read(path)?.as_bytes()).flatten().collect();
    ensure!(!certificates.is_empty(), "{} holds no certificate", path.display());
    Ok(certificates)
}

/// Makes `dir` if it is missing, and keeps other commands from changing it until the result is dropped.
pub fn lock(dir: &Path) -> Result<File> {
    let lock = || -> io::Result<File> {
        DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        let directory = File::open(dir)?;
        directory.lock().map(|()| directory)
    };
    lock().with_context(|| format!("cannot lock {}; check that this user may write there", dir.display()))
}

/// Replaces a file in a [locked](lock) directory. A reader, or a crash, finds the old file or the new one.
pub fn write(dir: &Path, name: &str, mode: u32, text: &str) -> Result<()> {
    let write = || -> io::Result<()> {
        let mut draft = NamedTempFile::new_in(dir)?;
        // The nodes run as a user of their own, who could not read a secret of root's.
        if rustix::process::geteuid().is_root() {
            let owner = fs::metadata(dir.join(name)).or_else(|_| fs::metadata(dir))?;
            fchown(draft.as_file(), Some(owner.uid()), Some(owner.gid()))?;
        }
        draft.write_all(text.as_bytes())?;
        draft.as_file().set_permissions(Permissions::from_mode(mode))?;
        draft.as_file().sync_all()?;
        draft.persist(dir.join(name))?;
        File::open(dir)?.sync_all()
    };
    write().with_context(|| format!("cannot write {name} in {}; check that this user may write there", dir.display()))
}
