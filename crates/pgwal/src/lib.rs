//! Parses PostgreSQL's physical WAL, as versions 14 to 19 write it on a little-endian 64-bit machine. It does no I/O,
//! and knows nothing of any catalog.
//!
//! ```text
//! bytes ─ pages ─→ records ─ event ─→ rows, commits and aborts
//!                                       └─ tuple, toast ─→ each column's bytes ─ value ─→ values
//!                                                                               └─ print ─→ text
//! ```
//!
//! Whatever it does not know is an error, and never a guess. The WAL holds other databases' rows and the verifiers of
//! passwords, so no error quotes it, and nothing here that holds its bytes can be printed.

pub mod checked;
pub mod event;
mod fields;
pub mod pages;
pub mod print;
pub mod record;
pub mod redo;
pub mod toast;
pub mod tuple;
pub mod value;

use freshet_types::Malformed;

/// A transaction or a subtransaction. The WAL has only the low half of its id.
pub type Xid = u32;
pub type Oid = u32;

/// A major version of PostgreSQL whose WAL is known here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version(u8);

impl Version {
    /// Each with the number that begins its pages. PostgreSQL changes that whenever it changes the format.
    const KNOWN: [(u8, u16); 6] = [(14, 0xd10d), (15, 0xd110), (16, 0xd113), (17, 0xd116), (18, 0xd118), (19, 0xd122)];

    pub fn new(major: u32) -> Option<Version> {
        Version::KNOWN.iter().find(|known| u32::from(known.0) == major).map(|known| Version(known.0))
    }

    pub fn page_magic(self) -> u16 {
        Version::KNOWN.iter().find(|known| known.0 == self.0).expect("only known versions are made").1
    }

    fn is_at_least(self, major: u8) -> bool {
        self.0 >= major
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// These are not the bytes that PostgreSQL wrote there, or we are not where we think.
    #[error("{0}")]
    Damaged(#[from] Malformed),
    /// They are whole, and may change rows in a way that is not known here.
    #[error("{0}")]
    Unknown(&'static str),
}
