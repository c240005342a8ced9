//! What can go wrong between a node and its disk or its peers. Errors that are a SQL client's own
//! business are [`SqlError`](crate::SqlError)s instead.

use std::io;
use std::path::{Path, PathBuf};

/// Bytes that do not decode. The caller knows where they came from, and turns this into a [`Fault`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(pub &'static str);

#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error("{}: {cause}; check the disk and its free space, then start the node again", path.display())]
    Disk { path: PathBuf, cause: io::Error },

    #[error(
        "the disk that holds {} is full; the node goes on by itself once {} MB are free there",
        path.display(),
        needed_bytes.div_ceil(1_000_000)
    )]
    DiskFull { path: PathBuf, needed_bytes: u64 },

    #[error("{} is damaged at offset {offset}: {cause}; restore the directory from another copy", path.display())]
    Damaged { path: PathBuf, offset: u64, cause: Malformed },

    #[error("the store failed: {0}; check the disk and its free space, then start the node again")]
    Store(String),

    /// The engine's own words, which name the file.
    #[error("the store is damaged in {0}; a replica copies it again by itself, and a primary must be restored")]
    DamagedStore(String),

    /// A snapshot has outlasted its store, and needs a file that has gone with that. Only its readers fail.
    #[error("this snapshot is of a store that a base backup has replaced")]
    StoreReplaced,

    /// Data that passed its checksums contradicts itself.
    #[error("inconsistent data: {0}")]
    Inconsistent(String),

    /// Only its readers fail. Each of its versions is within the limit, and together they are not.
    #[error("updates have grown a row to over {} MB, which is more than a replica reads", bytes_max >> 20)]
    RowTooLarge { bytes_max: usize },

    /// A peer will not or cannot serve us, or we it. The message names the next step.
    #[error("{0}")]
    Refused(String),

    /// The node holds commits that its upstream's log does without. It must erase its data, and be filled again.
    #[error("{0}")]
    Diverged(String),

    /// No upstream's log goes back to where the node stands. It must erase its data, and be filled again.
    #[error("{0}")]
    TooFarBehind(String),

    /// The node cannot start as it is set up. The message names the next step.
    #[error("{0}")]
    Setup(String),

    #[error("the node is stopping")]
    Stopping,
}

impl Fault {
    /// For `map_err` on a file operation.
    pub fn disk(path: &Path) -> impl FnOnce(io::Error) -> Fault {
        move |cause| Fault::Disk { path: path.to_owned(), cause }
    }

    /// For `map_err` on opening a file or a directory that other files name. Its absence is damage, and no other error is.
    pub fn needed(path: &Path) -> impl FnOnce(io::Error) -> Fault {
        move |cause| {
            if cause.kind() == io::ErrorKind::NotFound { Fault::missing(path) } else { Fault::disk(path)(cause) }
        }
    }

    /// The damage of a directory that has lost this part.
    pub fn missing(path: &Path) -> Fault {
        Fault::damaged(path, 0)(Malformed("it is missing"))
    }

    /// Nothing is lost, and the same may succeed once there is room. A failed sync never counts.
    pub fn is_full_disk(&self) -> bool {
        match self {
            Fault::Disk { cause, .. } => {
                matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
            }
            other => matches!(other, Fault::DiskFull { .. }),
        }
    }

    /// For `or_else` on work that can be left for another time.
    pub fn unless_full_disk(self) -> Result<(), Fault> {
        if self.is_full_disk() { Ok(()) } else { Err(self) }
    }

    /// For `map_err` on decoding what was read from a file.
    pub fn damaged(path: &Path, offset: u64) -> impl FnOnce(Malformed) -> Fault {
        move |cause| Fault::Damaged { path: path.to_owned(), offset, cause }
    }
}

impl From<Malformed> for Fault {
    fn from(cause: Malformed) -> Fault {
        Fault::Inconsistent(cause.0.to_owned())
    }
}
