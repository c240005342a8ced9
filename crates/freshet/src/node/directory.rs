//! A data directory belongs to one process at a time, and to one role and one user for good.
//! It is closed to other users, and so is all that the process makes in it.
//!
//! The lock is the kernel's, so it goes with its process however that ends, and the kernel can say
//! who holds it. A process id from here is never a stale one that something else has since taken.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use freshet_env::Env;
use freshet_log::control;
use freshet_net::peer::FULL_DISK_PAUSE;
use freshet_net::status::Role;
use freshet_stream::{Trouble, role_names};
use rustix::fs::{FlockOperation, Mode, fcntl_lock};
use rustix::io::Errno;
use rustix::process::{FlockType, Pid, fcntl_getlk, geteuid, umask};
use tracing::warn;

const LOCK: &str = "lock";
const ROLE: &str = "role";
/// An empty file, there if the node last ran with credentials.
const CLOSED: &str = "closed";
/// An empty file, there if the voter was last started with `--trust-disk`.
const TRUSTED: &str = "trusted";
/// What makes a copy of a node's files a data directory of the same role, and no easier to read.
pub const INHERITED_FILES: &[&str] = &[ROLE, CLOSED, role_names::FILE];
/// In place of a role, while `freshet restore` fills the directory.
const RESTORING: &str = "restoring";
const ROLES: [Role; 3] = [Role::Primary, Role::Decoder, Role::Replica];
/// The control files that a voter, a replica and a decoder read before anything else.
const READ_FIRST: [&str; 4] = ["voter", "copy", "stream/checkpoint", "protections"];
const OWNER_ONLY: u32 = 0o700;

/// A killed process keeps its lock until its memory has been freed.
const LOCK_WAIT: Duration = Duration::from_secs(2);
const LOCK_POLL: Duration = Duration::from_millis(20);

/// Makes the directory this process's until it exits.
pub fn claim(data: &Path, role: Role) -> anyhow::Result<()> {
    claim_as(data, &role.to_string())
}

/// For root, starts this command again as the user whose node the directory is, if that is another.
pub fn become_owner(data: &Path) -> anyhow::Result<()> {
    let Some(role) = fs::metadata(data.join(ROLE)).ok().filter(|role| geteuid().is_root() && role.uid() != 0) else {
        return Ok(());
    };
    let mut words = std::env::args_os();
    // By this name the program can be run even where that user may not look into its directory.
    let mut command = Command::new("/proc/self/exe");
    let failure = command.arg0(words.next().unwrap_or_default()).args(words).uid(role.uid()).gid(role.gid()).exec();
    Err(failure).with_context(|| format!("cannot run as user {}, who owns {}", role.uid(), data.display()))
}

/// Makes older builds refuse the directory. It must precede any write that they could misread.
///
/// This is all of an upgrade, since old files are read as they are. Each step is one rename, and the
/// next start repeats whatever a crash has left undone.
pub fn raise_version(env: &Env, data: &Path) -> anyhow::Result<()> {
    let raise = || match READ_FIRST.iter().try_for_each(|name| control::raise_version(env, &data.join(name))) {
        Err(fault) if fault.is_full_disk() => Err(io::ErrorKind::StorageFull.into()),
        raised => Ok(raised),
    };
    Ok(once_there_is_room(data, raise)??)
}

/// A forgotten flag must not open a node that has had credentials.
pub fn stay_closed(data: &Path, has_credentials: bool, is_insecure: bool) -> anyhow::Result<()> {
    let (mark, directory) = (data.join(CLOSED), data.display());
    let marked = match (mark.exists(), has_credentials) {
        (false, true) => once_there_is_room(data, || File::create(&mark)).and_then(|_| File::open(data)?.sync_all()),
        (true, false) if is_insecure => fs::remove_file(&mark),
        (true, false) => bail!(
            "{directory} has been used with --credentials; pass them again, or --insecure to open it to anyone who can connect"
        ),
        _ => Ok(()),
    };
    marked.with_context(|| format!("cannot write in {directory}; give --data a directory that this user may write"))
}

/// Whether `--trust-disk` counts. It is the operator's word for one start, so a flag that has stayed in a file does not.
pub fn may_trust(data: &Path, is_asked: bool) -> anyhow::Result<bool> {
    let (mark, directory) = (data.join(TRUSTED), data.display());
    let was_asked = mark.exists();
    let marked = match (was_asked, is_asked) {
        (false, true) => once_there_is_room(data, || File::create(&mark)).and_then(|_| File::open(data)?.sync_all()),
        (true, false) => fs::remove_file(&mark),
        _ => Ok(()),
    };
    if was_asked && is_asked {
        warn!("--trust-disk is ignored, since the last start had it too; to use it again, start once without");
    }
    marked.map(|()| is_asked && !was_asked).with_context(|| format!("cannot write in {directory}"))
}

/// For a copy of its data, which must be no easier to read.
pub fn close_like(data: &Path, original: &Path) -> anyhow::Result<()> {
    stay_closed(data, original.join(CLOSED).exists(), false)
}

/// Claims a new or empty directory. No node starts on it until [`finish_restoring`].
pub fn begin_restoring(data: &Path) -> anyhow::Result<()> {
    let mut entries = fs::read_dir(data).into_iter().flatten().flatten();
    let is_empty = entries.all(|entry| entry.file_name().to_str().is_some_and(is_of_the_file_system));
    ensure!(is_empty, "{} is not empty; give --data a directory that is new or empty", data.display());
    claim_as(data, RESTORING)
}

pub fn finish_restoring(data: &Path) -> io::Result<()> {
    record(data, &Role::Primary.to_string())
}

/// Keeps any node from starting on the directory until this process exits, and returns whose it is. It changes nothing
/// there, so the directory may be read-only.
pub fn hold_stopped(data: &Path) -> anyhow::Result<Role> {
    let directory = data.display();
    let role = ROLES.into_iter().find(|role| Some(role.to_string()) == recorded_role(data));
    let role =
        role.with_context(|| format!("{directory} is no node's data directory; give the --data of a stopped node"))?;
    if let Ok(lock) = File::open(data.join(LOCK)) {
        ensure!(acquire(&lock, FlockOperation::NonBlockingLockShared)?, "{directory} is in use; stop that node first");
        std::mem::forget(lock);
    }
    Ok(role)
}

/// Whether the entry of a data directory is this module's, or the file system's, and not the role's.
pub fn is_bookkeeping(name: &str) -> bool {
    [LOCK, ROLE, CLOSED, TRUSTED].contains(&name) || is_of_the_file_system(name)
}

fn is_of_the_file_system(name: &str) -> bool {
    name == "lost+found" || name.starts_with('.')
}

fn claim_as(data: &Path, role: &str) -> anyhow::Result<()> {
    let directory = data.display();
    let unwritable = || format!("cannot write in {directory}; give --data a directory that this user may write");
    umask(Mode::RWXG | Mode::RWXO);
    once_there_is_room(data, || DirBuilder::new().recursive(true).mode(OWNER_ONLY).create(data))
        .with_context(unwritable)?;

    // Root may write anywhere, and would leave files that the directory's own node cannot open.
    if let Some(owner) = fs::metadata(data.join(ROLE)).ok().map(|role| role.uid()) {
        ensure!(
            owner == geteuid().as_raw(),
            "{directory} belongs to another user; run this as that one, as with `sudo -u '#{owner}'`, or `chown -R` it"
        );
    }
    ensure!(
        !is_someone_elses(data).with_context(unwritable)?,
        "{directory} holds other directories, and no node has used it; give --data a directory that is new or empty"
    );
    let lock = once_there_is_room(data, || File::create(data.join(LOCK))).with_context(unwritable)?;
    if !acquire(&lock, FlockOperation::NonBlockingLockExclusive).with_context(unwritable)? {
        let holder = holder(data).map_or("another process".into(), |pid| format!("process {pid}"));
        bail!("{directory} is in use by {holder}; stop that node, or give --data another directory");
    }
    std::mem::forget(lock);

    match recorded_role(data).as_deref() {
        None => once_there_is_room(data, || record(data, role)).with_context(unwritable)?,
        Some(RESTORING) => bail!("`freshet restore` did not finish {directory}; empty it, and run that again"),
        Some(other) => ensure!(
            other == role,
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
    let mut entries = fs::read_dir(data)?.flatten();
    let has_directories =
        entries.any(|it| it.path().is_dir() && !it.file_name().to_str().is_some_and(is_of_the_file_system));
    Ok(has_directories && !data.join(LOCK).exists() && recorded_role(data).is_none())
}

/// `None` if the file is missing or damaged.
fn recorded_role(data: &Path) -> Option<String> {
    let recorded = fs::read_to_string(data.join(ROLE)).ok()?.trim().to_owned();
    (recorded == RESTORING || ROLES.iter().any(|role| role.to_string() == recorded)).then_some(recorded)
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

fn acquire(lock: &File, how: FlockOperation) -> io::Result<bool> {
    let deadline = Instant::now() + LOCK_WAIT;
    loop {
        match fcntl_lock(lock, how) {
            Ok(()) => return Ok(true),
            Err(Errno::AGAIN | Errno::ACCESS) if Instant::now() < deadline => std::thread::sleep(LOCK_POLL),
            Err(Errno::AGAIN | Errno::ACCESS) => return Ok(false),
            Err(cause) => return Err(cause.into()),
        }
    }
}

/// The directory may be new, so its own name is made durable too.
fn record(data: &Path, role: &str) -> io::Result<()> {
    let mut file = File::create(data.join(ROLE))?;
    file.write_all(format!("{role}\n").as_bytes())?;
    file.sync_all()?;
    let data = data.canonicalize()?;
    data.ancestors()
        .filter_map(|directory| File::open(directory).ok())
        .take(2)
        .try_for_each(|directory| directory.sync_all())
}
