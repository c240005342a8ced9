//! Names for places in the primary's log, and for the things that are named after such places.
//!
//! Transactions and tables take their ids from the log. A position is never used twice, so
//! neither is an id, and no counter has to be kept or recovered.

use std::fmt;
use std::ops::{Add, Sub};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Malformed;

/// A place in the primary's log, counted in bytes of uncompressed changes.
///
/// Every change has its own, which is the same on every node however the change got there. A record
/// occupies `start..end`; "at" or "through" an LSN means every record with `end <= lsn`.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lsn(pub u64);

impl Lsn {
    pub const ZERO: Lsn = Lsn(0);
    /// Where a new database's log starts. Lower values are left for reserved ids.
    pub const FIRST: Lsn = Lsn(0x1_0000);
    pub const MAX: Lsn = Lsn(u64::MAX);
}

impl Add<u64> for Lsn {
    type Output = Lsn;

    fn add(self, bytes: u64) -> Lsn {
        Lsn(self.0 + bytes)
    }
}

impl Sub for Lsn {
    type Output = u64;

    /// How far `self` is ahead of `earlier`; zero if it is behind.
    fn sub(self, earlier: Lsn) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

impl fmt::Debug for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for Lsn {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Lsn, Malformed> {
        let half = |hex| u32::from_str_radix(hex, 16).ok().map(u64::from);
        let lsn = text.split_once('/').and_then(|(high, low)| Some(Lsn(half(high)? << 32 | half(low)?)));
        lsn.ok_or(Malformed("an LSN looks like 16/B374D848"))
    }
}

/// Behind PostgreSQL, the positions that a decoder gives out from one start until the next. Epoch `n` begins at
/// position `n/0`, beyond all that an earlier one may have sent out. So a position names one record for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch(pub u32);

impl Epoch {
    /// More than chunks can ever be ahead of the commit log of the decoder that sent them.
    const MARGIN_BYTES: u64 = 1 << 30;

    /// The first epoch that may follow a log which ends at `end`.
    pub fn after(end: Lsn) -> Epoch {
        let passed = (end.0.saturating_add(Epoch::MARGIN_BYTES) >> 32) as u32;
        Epoch(passed.saturating_add(1))
    }

    pub fn first(self) -> Lsn {
        Lsn(u64::from(self.0) << 32)
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.first())
    }
}

/// A large transaction, named by the start of its `Begin` record. Small transactions have no id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Xid(pub Lsn);

impl fmt::Display for Xid {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.0.0)
    }
}

/// One incarnation of a table. TRUNCATE and ADD PRIMARY KEY give the table a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(pub u64);

impl TableId {
    /// The table of tables: the key is a table's name, the row its encoded [`Table`](crate::Table).
    pub const CATALOG: TableId = TableId(1);
    /// The tables that are [being copied](crate::copy).
    pub const COPIES: TableId = TableId(4);
    /// The source's [settings](crate::settings) and roles.
    pub const SETTINGS: TableId = TableId(3);
    /// The [mirror](crate::mirror) of the source's catalog.
    pub const MIRROR: TableId = TableId(5);

    /// Whether its rows describe the database, and so are [kept decoded](crate::memo) until one changes.
    pub fn is_catalog(self) -> bool {
        [TableId::CATALOG, TableId::COPIES, TableId::SETTINGS, TableId::MIRROR].contains(&self)
    }
}

/// Drawn at random when a database is made, so that nodes of different databases refuse each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseId(pub u64);

impl fmt::Display for DatabaseId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// Wall-clock time, in microseconds since 1970. It is reported to people and never decides anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

impl std::ops::Add<std::time::Duration> for Timestamp {
    type Output = Timestamp;

    fn add(self, duration: std::time::Duration) -> Timestamp {
        Timestamp(self.0.saturating_add(duration.as_micros() as u64))
    }
}

impl Timestamp {
    /// The start of 2000, from which PostgreSQL counts.
    pub const POSTGRES_EPOCH: Timestamp = Timestamp(946_684_800_000_000);

    pub fn seconds_since(self, earlier: Timestamp) -> f64 {
        self.0.saturating_sub(earlier.0) as f64 / 1e6
    }
}
