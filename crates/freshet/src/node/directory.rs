//! A data directory belongs to one process at a time, and is for good either a decoder's or not.
//! It is closed to other users, and so is all that the process makes in it.
//!
//! The lock is the kernel's, so it goes with its process however that ends, and the kernel can say
//! who holds it. A process id from here is never a stale one that something else has since taken.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use freshet_net::peer::FULL_DISK_PAUSE;
use freshet_net::status::Role;
use freshet_stream::Trouble;
use rustix::fs::{FlockOperation, Mode, fcntl_lock};
use rustix::io::Errno;
use rustix::process::{FlockType, Pid, fcntl_getlk, umask};

const LOCK: &str = "lock";
const ROLE: &str = "role";
const OWNER_ONLY: u32 = 0o700;

/// A killed process keeps its lock until its memory has been freed.
const LOCK_WAIT: Duration = Duration::from_secs(2);
const LOCK_POLL: Duration = Duration::from_millis(20);

/// Makes the directory this process's until it exits.
pub fn claim(data: &Path, role: Role) -> anyhow::Result<()> {
    let directory = data.display();
    let unwritable = || format!("cannot write in {directory}; give --data a directory that this user may write");
    umask(Mode::RWXG | Mode::RWXO);
    once_there_is_room(data, || DirBuilder::new().recursive(true).mode(OWNER_ONLY).create(data))
        .with_context(unwritable)?;

    ensure!(
        !is_someone_elses(data).with_context(unwritable)?,
        "{directory} holds other directories, and no node has used it; give --data a directory that is new or empty"
    );
    let lock = once_there_is_room(data, || File::create(data.join(LOCK))).with_context(unwritable)?;
    if !acquire(&lock).with_context(unwritable)? {
        let holder = holder(data).map_or("another process".into(), |pid| format!("process {pid}"));
        bail!("{directory} is in use by {holder}; stop that node, or give --data another directory");
    }
    std::mem::forget(lock);

    let recorded = fs::read_to_string(data.join(ROLE)).unwrap_or_default();
    match recorded.trim() {
        "" => once_there_is_room(data, || record(data, role)).with_context(unwritable)?,
        other => ensure!(
            (other == Role::Decoder.to_string()) == (role == Role::Decoder),
            "{directory} belongs to a {other}; start `freshet {other}` on it, or give --data another directory"
        ),
    }
    if fs::metadata(data)?.permissions().mode() & 0o777 != OWNER_ONLY {
        let advice = || format!("cannot close {directory} to other users; give --data a directory that this user owns");
        fs::set_permissions(data, Permissions::from_mode(OWNER_ONLY)).with_context(advice)?;
    }
    Ok(())
}

/// The process that is using the directory. Never ask about this process's own: closing any handle on
/// the lock file would release its lock.
pub fn holder(data: &Path) -> Option<Pid> {
    let lock = File::open(data.join(LOCK)).ok()?;
    fcntl_getlk(&lock, &FlockType::WriteLock.into()).ok()??.pid
}

/// A node empties `store`, `stream` and the like without a look, and closes its directory to other users.
fn is_someone_elses(data: &Path) -> io::Result<bool> {
    let is_of_the_file_system = |name: &str| name == "lost+found" || name.starts_with('.');
    let mut entries = fs::read_dir(data)?.flatten();
    let has_directories =
        entries.any(|it| it.path().is_dir() && !it.file_name().to_str().is_some_and(is_of_the_file_system));
    Ok(has_directories && !data.join(LOCK).exists() && !data.join(ROLE).exists())
}

fn once_there_is_room<T>(data: &Path, write: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let trouble = Trouble::default();
    loop {
        match write() {
            Err(cause) if matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
                trouble.alarm(format!("the disk of {} is full; the node starts once there is room", data.display()));
                std::thread::sleep(FULL_DISK_PAUSE);
            }
            outcome => return outcome,
        }
    }
}

fn acquire(lock: &File) -> io::Result<bool> {
    let deadline = Instant::now() + LOCK_WAIT;
    loop {
        match fcntl_lock(lock, FlockOperation::NonBlockingLockExclusive) {
            Ok(()) => return Ok(true),
            Err(Errno::AGAIN | Errno::ACCESS) if Instant::now() < deadline => std::thread::sleep(LOCK_POLL),
            Err(Errno::AGAIN | Errno::ACCESS) => return Ok(false),
            Err(cause) => return Err(cause.into()),
        }
    }
}

/// The directory may be new, so its own name is made durable too.
fn record(data: &Path, role: Role) -> io::Result<()> {
    let mut file = File::create(data.join(ROLE))?;
    file.write_all(format!("{role}\n").as_bytes())?;
    file.sync_all()?;
    let data = data.canonicalize()?;
    data.ancestors()
        .filter_map(|directory| File::open(directory).ok())
        .take(2)
        .try_for_each(|directory| directory.sync_all())
}
