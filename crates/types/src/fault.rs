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

    #[error("{} is damaged at offset {offset}: {cause}; restore the folder from another copy", path.display())]
    Damaged { path: PathBuf, offset: u64, cause: Malformed },

    #[error("the store failed: {0}; check the disk and its free space, then start the node again")]
    Store(String),

    /// Data that passed its checksums contradicts itself.
    #[error("inconsistent data: {0}")]
    Inconsistent(String),

    #[error("connection lost: {0}")]
    Network(io::Error),

    /// A peer will not or cannot serve us, or we it. The message names the next step.
    #[error("{0}")]
    Refused(String),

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
