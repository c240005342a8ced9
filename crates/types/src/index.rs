//! Secondary indexes, as SQL and the store speak of them. SQL says what an index means, by turning
//! a row into *entries*: byte strings that sort as the index does. The store keeps the entries.
//!
//! ```text
//! index on (customer, placed DESC)    row (7, 42, noon)     one entry      42 | !noon |
//! the same, WHERE NOT is_paid         a row that is paid    no entry
//! GIN on tags                         row (7, {red, new})   two entries    red |    new |
//! ```
//!
//! Invariant: an index changes only what a read costs. A stored entry is merely a candidate, and the
//! store gives a row only if the version that the snapshot shows has that entry.

use std::sync::Arc;

use crate::wide::RowMemory;
use crate::{KeyRange, SqlResult};

/// A digest of all that decides an index's entries: its definition, its inputs' places, types and
/// values in older rows, its collations' versions, and the version of the encoding. Files are found
/// by it after a restart. It need not differ between tables, and should survive a rename.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct IndexId(pub u128);

/// The meaning of one index. Two with the same id give the same entries for every row.
pub trait Index: Send + Sync {
    /// The index's identity. Every read asks for it, so it must be cheap.
    fn id(&self) -> IndexId;

    /// The places in a stored row that the entries depend on, a predicate's too. Ascending. Dropped
    /// columns count, so a place is a [column number](crate::Table::column_numbers) less one.
    fn inputs(&self) -> &[usize];

    /// Adds the entries of a stored row to `out`, which is empty. They may repeat, in any order.
    ///
    /// Places that are not inputs may hold NULL instead of their values. The row may end early, if
    /// it is older than a column, and may have more places than the index's table had.
    fn entries(&self, row: &[u8], out: &mut Entries) -> Result<(), CannotTell>;

    /// Whether an entry usually tells a row's exact values at all of these places.
    fn can_restore(&self, _places: &[usize]) -> bool {
        false
    }

    /// Replaces `row` with one that has the entry's values at `places`, which can be restored, and
    /// anything at the others. Returns false if this entry does not tell them, as when a value was cut.
    fn restore(&self, _entry: &[u8], _places: &[usize], _row: &mut Vec<u8>) -> bool {
        false
    }
}

/// A row's entries cannot be computed, as when an expression fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CannotTell;

/// The entries of one row. Write each column to [`Entries::bytes`], and end it. No column's bytes
/// may be a prefix of those of another value of that column.
#[derive(Clone, Debug, Default)]
pub struct Entries {
    bytes: Vec<u8>,
    /// Offsets into `bytes`.
    column_ends: Vec<usize>,
    /// Offsets into `column_ends`.
    entry_ends: Vec<usize>,
}

/// One of a row's [`Entries`].
#[derive(Clone, Copy, Debug)]
pub struct Entry<'a> {
    pub bytes: &'a [u8],
    start: usize,
    column_ends: &'a [usize],
}

impl Entries {
    /// The buffer to which the present column is appended. What it has already must stay.
    #[inline]
    pub fn bytes(&mut self) -> &mut Vec<u8> {
        &mut self.bytes
    }

    /// Ends a column that is not its entry's last.
    #[inline]
    pub fn end_column(&mut self) {
        self.column_ends.push(self.bytes.len());
    }

    /// Ends an entry, and its last column.
    #[inline]
    pub fn end_entry(&mut self) {
        self.end_column();
        self.entry_ends.push(self.column_ends.len());
    }

    /// Forgets every entry, and keeps the memory.
    #[inline]
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.column_ends.clear();
        self.entry_ends.clear();
    }

    /// The entries that have been ended, in the order in which they were written.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Entry<'_>> {
        let (mut start, mut first_column) = (0, 0);
        self.entry_ends.iter().map(move |&columns| {
            let (column_ends, end) = (&self.column_ends[first_column..columns], self.column_ends[columns - 1]);
            let entry = Entry { bytes: &self.bytes[start..end], start, column_ends };
            (start, first_column) = (end, columns);
            entry
        })
    }
}

impl<'a> Entry<'a> {
    /// The entry's first column, then its first two, and so on up to all of it.
    #[inline]
    pub fn prefixes(self) -> impl Iterator<Item = &'a [u8]> {
        self.column_ends.iter().map(move |end| &self.bytes[..end - self.start])
    }
}

/// A range of an index's entries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EntryRange {
    pub entries: KeyRange,
    /// So many bytes at the start of `entries.start` are whole columns, with which every entry in
    /// the range begins. Filters then pass over most segments. Zero is always right.
    pub equal_bytes: usize,
}

impl EntryRange {
    /// The entries that begin with these whole columns.
    pub fn equal_to(columns: Vec<u8>) -> EntryRange {
        EntryRange { equal_bytes: columns.len(), entries: KeyRange::with_prefix(columns) }
    }
}

/// The order in which a [`Probe`] wants its rows. Rows with equal entries come in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Order {
    /// The cheapest. Rows whose entries [cannot be told](CannotTell) are given too, so the reader
    /// must test its condition again. An ordered probe that meets such a row gives up.
    #[default]
    Any,
    Ascending,
    Descending,
}

/// One question to an index. Each row comes once, at the first of its entries that is in a range.
/// Equal rows of a table with no key come once each.
#[derive(Clone, Debug, Default)]
pub struct Probe {
    /// Ascending and disjoint, whatever the order.
    pub ranges: Vec<EntryRange>,
    pub order: Order,
    /// What the entries of a row must meet together. Only [`Probe::of_tokens`] sets it.
    pub wanted: Option<Wanted>,
    /// Rows that fail this may be left out, so that they need not be fetched.
    pub sieve: Option<Sieve>,
    /// If so, a row may come with an empty key, [restored](Index::restore) from its entry alone.
    pub needs_no_keys: bool,
}

impl Probe {
    /// Asks an inverted index for the rows whose entries meet `wanted`, in no order.
    pub fn of_tokens(wanted: Wanted) -> Probe {
        Probe { ranges: vec![EntryRange::default()], wanted: Some(wanted), ..Probe::default() }
    }
}

/// A condition on another index of the same table, which the reader asks of each row anyway.
#[derive(Clone)]
pub struct Sieve {
    pub index: Arc<dyn Index>,
    pub wanted: Wanted,
}

impl std::fmt::Debug for Sieve {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Sieve").field(&self.index.id()).field(&self.wanted).finish()
    }
}

/// A condition on all the entries of one row. No row meets it by lacking an entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Wanted {
    /// The row has an entry in this range.
    Within(EntryRange),
    /// The row meets so many of these, and the number is not zero.
    AtLeast(usize, Vec<Wanted>),
}

impl Wanted {
    /// No row meets this.
    pub const NOTHING: Wanted = Wanted::AtLeast(1, Vec::new());

    /// The row has this whole entry.
    pub fn entry(entry: Vec<u8>) -> Wanted {
        Wanted::Within(EntryRange::equal_to(entry))
    }

    /// The conjunction. Here and in the result, `None` is a condition that any row may meet.
    pub fn all(parts: impl IntoIterator<Item = Option<Wanted>>) -> Option<Wanted> {
        let mut all = Vec::new();
        for part in parts.into_iter().flatten() {
            match part {
                Wanted::AtLeast(needed, inner) if needed == inner.len() => all.extend(inner),
                part => all.push(part),
            }
        }
        if all.len() > 1 { Some(Wanted::AtLeast(all.len(), all)) } else { all.pop() }
    }

    /// The disjunction, with `None` as in [`Wanted::all`].
    pub fn any(parts: impl IntoIterator<Item = Option<Wanted>>) -> Option<Wanted> {
        let mut any = Vec::new();
        for part in parts {
            match part? {
                Wanted::AtLeast(1, inner) => any.extend(inner),
                part => any.push(part),
            }
        }
        if any.len() == 1 { any.pop() } else { Some(Wanted::AtLeast(1, any)) }
    }

    /// Whether a row that has these entries meets the condition.
    pub fn is_met_by(&self, entries: &Entries) -> bool {
        match self {
            Wanted::Within(range) => entries.iter().any(|entry| range.entries.contains(entry.bytes)),
            Wanted::AtLeast(needed, parts) => parts.iter().filter(|it| it.is_met_by(entries)).nth(needed - 1).is_some(),
        }
    }

    /// How many ranges the condition has.
    pub fn range_count(&self) -> usize {
        match self {
            Wanted::Within(_) => 1,
            Wanted::AtLeast(_, parts) => parts.iter().map(Wanted::range_count).sum(),
        }
    }
}

/// What an [`IndexScan`] found next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found<'a> {
    Row {
        key: &'a [u8],
        row: &'a [u8],
    },
    /// The probe has no more rows.
    End,
    /// The index is not ready, the probe has wasted all that it may, a row's order cannot be told, or
    /// the next row may be [wide](crate::wide) and there is no memory for it. The reader must start again in another way.
    GaveUp,
}

/// How an [`IndexScan`] reads.
#[derive(Clone)]
pub struct IndexRead {
    /// It need not be one that the store has heard of: a store builds whatever it is asked for.
    pub index: Arc<dyn Index>,
    /// The places that the reader uses, ascending. The others may come as NULL. `None` is all.
    pub places: Option<Arc<[usize]>>,
    /// How many versions one probe may look at in vain, as stale candidates or as rows that are not
    /// indexed yet, before it gives up. `u64::MAX` is no bound.
    pub waste_max: u64,
    /// Once this is raised, a probe that has entries to compute gives up.
    pub interrupt: Arc<dyn Interruptible>,
    /// Asked before a wide row is read. With none, a probe gives up at such a row.
    pub memory: Option<Arc<dyn RowMemory>>,
}

/// Whoever has asked for a probe or an estimate. One that finds rows unindexed computes their entries on the asker's own
/// thread, which can take seconds, so it looks at this before each.
pub trait Interruptible: Send + Sync {
    /// Whether the asker has been cancelled, or has run out of time.
    fn is_interrupted(&self) -> bool;
}

/// Work that nobody can cancel.
impl Interruptible for () {
    fn is_interrupted(&self) -> bool {
        false
    }
}

/// Reads one table through one index, at one snapshot, which it keeps alive by itself. A nested
/// loop should keep one, and seek it for each outer row.
pub trait IndexScan: Send {
    /// Begins a probe, and drops what is left of the last.
    fn seek(&mut self, probe: Probe);

    /// The probe's next row.
    fn next(&mut self) -> SqlResult<Found<'_>>;

    /// For a reader that only counts. If the last row was [restored](Index::restore), this passes over
    /// some later ones of its range that could be too, and returns how many. It looks at no more than
    /// `entries_max` entries.
    fn count_ahead(&mut self, _entries_max: u64) -> SqlResult<u64> {
        Ok(0)
    }

    /// Lets go of the store's cursors, since the reader may have long to wait. It keeps its place.
    fn rest(&mut self) {}
}

/// Roughly what a probe would find, for planning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IndexEstimate {
    /// The entries in the ranges, stale ones included.
    pub candidates: u64,
    /// The versions that are not indexed yet, which every probe has to look at.
    pub unindexed: u64,
}
