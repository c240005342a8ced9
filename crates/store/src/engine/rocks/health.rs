//! What RocksDB's errors mean to a node, whether a call returns them or a background job meets them.
//!
//! Damage is announced, so that the store's owner hears of it whoever found it.
//!
//! A flush that finds the disk full is forgiven. RocksDB would refuse every write until there is room,
//! and a primary could then not show commits that it has acknowledged. The memtable stays, and the
//! store's next flush takes it along.

use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use freshet_env::Disk;
use freshet_types::Fault;
use rust_rocksdb::event_listener::{DBBackgroundErrorReason, EventListener, FlushJobInfo, MutableStatus};
use rust_rocksdb::{Error, ErrorKind};
use tokio::sync::watch;

use crate::damage::Damage;
use crate::flush_boundary::FlushBoundary;

pub struct Health {
    pub dir: PathBuf,
    damage: Damage,
    /// The last flush found the disk full.
    pub is_starved: AtomicBool,
    /// RocksDB's number for the last write that is in a file.
    pub flushed_sequence: AtomicU64,
}

impl Health {
    pub fn new(dir: &Path, damage: watch::Sender<Option<String>>) -> Health {
        Health {
            dir: dir.to_owned(),
            damage: Damage(damage),
            is_starved: AtomicBool::new(false),
            flushed_sequence: AtomicU64::new(0),
        }
    }

    pub fn fault(&self, error: Error) -> Fault {
        match error.kind() {
            _ if is_full(&error) => self.full(),
            ErrorKind::Corruption => self.damaged(error),
            ErrorKind::ShutdownInProgress => Fault::Stopping,
            _ => Fault::Store(error.into_string()),
        }
    }

    /// The files that name the others have fields with no checksum, so damage takes many forms here. An error of the
    /// operating system is none. RocksDB wraps those in errors of any kind, and calls a file missing that it may not open.
    pub fn fault_at_open(&self, disk: &dyn Disk, error: Error) -> Fault {
        let is_the_systems = error.as_ref().contains("IO error") && !error.as_ref().contains("No such file");
        if is_full(&error) || is_over_quota(&error) {
            self.full()
        } else if let Err(refused) = self.check_access(disk) {
            refused
        } else if is_the_systems {
            Fault::Store(error.into_string())
        } else {
            self.damaged(error)
        }
    }

    /// Fails if the system refuses to open some file of the store.
    fn check_access(&self, disk: &dyn Disk) -> Result<(), Fault> {
        let unless_absent = |path: &Path, cause: io::Error| match cause.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::IsADirectory => Ok(()),
            _ => Err(Fault::disk(path)(cause)),
        };
        let names = disk.list(&self.dir).or_else(|cause| unless_absent(&self.dir, cause).map(|()| Vec::new()))?;
        let mut paths = names.iter().map(|name| self.dir.join(name));
        paths.try_for_each(|path| disk.open(&path).map(drop).or_else(|cause| unless_absent(&path, cause)))
    }

    pub fn full(&self) -> Fault {
        Fault::disk(&self.dir)(io::ErrorKind::StorageFull.into())
    }

    pub fn damaged(&self, error: impl Display) -> Fault {
        let what = format!("{}: {error}", self.dir.display());
        self.damage.announce(&what);
        Fault::DamagedStore(what)
    }
}

/// The cause may be quoted within another error, as when there is no room for the options file.
pub fn is_full(error: &Error) -> bool {
    error.as_ref().contains("No space left on device")
}

/// RocksDB does not resume after this by itself, so it is forgiven only in a flush, and in opening.
fn is_over_quota(error: &Error) -> bool {
    error.as_ref().contains("uota exceeded")
}

pub struct Events {
    pub health: Arc<Health>,
    pub flush_boundary: Arc<FlushBoundary>,
}

impl EventListener for Events {
    fn on_flush_begin(&self, _: &FlushJobInfo) {
        self.flush_boundary.before_flush();
    }

    fn on_flush_completed(&self, flush: &FlushJobInfo) {
        self.health.flushed_sequence.fetch_max(flush.largest_seqno(), SeqCst);
        self.health.is_starved.store(false, SeqCst);
    }

    fn on_background_error(&self, reason: DBBackgroundErrorReason, status: MutableStatus) {
        let is_flush = matches!(reason, DBBackgroundErrorReason::KFlush | DBBackgroundErrorReason::KFlushNoWAL);
        match status.result() {
            Err(error) if is_flush && (is_full(error) || is_over_quota(error)) => {
                self.health.is_starved.store(true, SeqCst);
                status.reset();
            }
            Err(error) => drop(self.health.fault(error.clone())),
            Ok(()) => {}
        }
    }
}
