//! Finds which versions show in a range, for an [image](crate::snapshot::marks) of it.
//!
//! Usually that is a scan in key order that reads no column. But a load with random keys leaves hundreds of segments
//! over one another, with hardly a key in common. There the keys are hashed, one segment at a time, and only those
//! versions whose hashes repeat are compared.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use freshet_segments::is_whole_row;
use freshet_types::columnar::Wanted;
use freshet_types::{KeyRange, Lsn, Op, TableId};
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64;

use super::delta::walk_engine;
use super::source::Source;
use super::{REMEMBERED_SOURCES_MAX, SnapshotColumns};
use crate::engine::Access;
use crate::layout::{self, Target};
use crate::segments::Piece;
use crate::snapshot::Snapshot;
use crate::snapshot::marks::{ImageBuilder, KeyedRows, Refused};

const STEP_ROWS: usize = 8192;
/// In the table of hashes that have been seen. One version in about this many needs a second look.
const BITS_FOR_A_VERSION: usize = 8;
/// Its hash, its bits in two tables, and its share of the contested versions.
const BYTES_FOR_A_VERSION: usize = 12;
/// Where more than this part of the versions share their keys, or are in the engine, merging is as fast.
const CONTESTED_SHARE: usize = 8;
const ENGINE_BYTES_MAX: usize = 4 << 20;

/// A piece's versions in the range.
struct Hashed {
    piece: Arc<Piece>,
    numbers: Range<u32>,
    /// Those that do not show, in any order.
    marked: Vec<u32>,
    /// Those that show, but are not whole rows in the columns. They ascend.
    odd: Vec<u32>,
}

/// A version that the snapshot sees, and whose key may have others.
#[derive(Clone, Copy)]
struct Contender {
    position: Lsn,
    op: Op,
    /// The index of its piece, or one beyond them for the engine.
    input: usize,
    number: u32,
}

impl Snapshot {
    /// Gives `builder` each row that shows in the range.
    pub(crate) fn survey(&self, table: TableId, range: &KeyRange, builder: &mut ImageBuilder) -> Result<(), Refused> {
        if self.survey_by_hash(table, range, builder)? {
            return Ok(());
        }
        let mut scan = SnapshotColumns::new(self.clone(), table, range.clone(), Wanted::default());
        while scan.pick(STEP_ROWS)?.is_some() {
            scan.batch.show_to(builder, &scan.sources)?;
        }
        Ok(())
    }

    /// Returns false, having given the builder nothing, if merging is the better way.
    fn survey_by_hash(&self, table: TableId, range: &KeyRange, builder: &mut ImageBuilder) -> Result<bool, Refused> {
        let (engine, transactions, lsn) =
            (&self.shared.engine, self.shared.visibility.transactions.load(), self.pin.lsn);
        let (cursor, set) = engine.capture(Access::Until(&layout::span(table, range).end));
        let pieces = Vec::from_iter(set.of(table).forward(range, |piece| piece.may_show(&transactions, lsn)));
        let depth = pieces.last().map_or(0, |last| pieces.iter().filter(|it| it.last_key() >= &last.from[..]).count());
        if depth <= REMEMBERED_SOURCES_MAX / 2 {
            return Ok(false);
        }
        let (mut in_engine, mut walked) = (KeyedRows::default(), range.clone());
        walk_engine(self, table, (transactions.clone(), cursor), &mut walked, u64::MAX, |version| {
            let row = if is_whole_row(version.op) { version.row } else { &[] };
            in_engine.push_places(version.key(), row, builder.places(), (version.position, version.op));
            in_engine.memory_bytes() <= ENGINE_BYTES_MAX
        })?;
        if walked != *range {
            return Ok(false);
        }

        let (mut inputs, mut hashes, mut grants) = (Vec::new(), Vec::new(), Vec::new());
        for piece in pieces {
            let source = Source::open(&piece, &transactions, lsn, &Wanted::default(), 0)?;
            // A row page is far smaller than a page of keys.
            let (mut finder, all) = (piece.segment.sharing_cursor(), piece.summary().versions as u32);
            let start = finder.count_below((&range.start).max(&piece.from))?;
            let numbers = start..range.end.as_ref().map_or(Ok(all), |end| finder.count_below(end))?;
            let Some(grant) = engine.manifest.pages.take(numbers.len() * BYTES_FOR_A_VERSION) else { return Ok(false) };
            grants.push(grant);
            inputs.push(Hashed::read(source, numbers, &mut hashes)?);
        }
        hashes.extend(in_engine.iter().map(|(key, ..)| hash_of(key)));
        let (repeated, odd) = (Repeated::among(&hashes), inputs.iter().map(|input| input.odd.len()).sum::<usize>());
        if repeated.hashes.len() + odd > STEP_ROWS.max(hashes.len() / CONTESTED_SHARE) {
            return Ok(false);
        }

        let (mut contenders, mut hashes) = (KeyedRows::default(), hashes.into_iter());
        for (index, input) in inputs.iter().enumerate() {
            let mut heads = input.piece.segment.cursor();
            for (number, hash) in input.numbers.clone().zip(&mut hashes) {
                if (repeated.contains(hash) || input.is_odd(number)) && input.marked.binary_search(&number).is_err() {
                    heads.go_to(number)?;
                    let head = heads.head().expect("the segment has this version");
                    contenders.push(
                        head.key,
                        &[],
                        Contender { position: head.position, op: head.op, input: index, number },
                    );
                }
            }
        }
        for (key, row, (position, op)) in in_engine.iter() {
            contenders.push(key, row, Contender { position, op, input: inputs.len(), number: 0 });
        }
        self.settle(table, &contenders, &mut inputs, builder)?;
        inputs.into_iter().for_each(|input| input.show_to(builder));
        Ok(true)
    }

    /// Marks all contenders but the newest of each key. That one too is marked, and held, unless the columns have it.
    fn settle(
        &self,
        table: TableId,
        contenders: &KeyedRows<Contender>,
        inputs: &mut [Hashed],
        builder: &mut ImageBuilder,
    ) -> Result<(), Refused> {
        let (mut sorted, mut last_key, mut versions) = (Vec::from_iter(contenders.iter()), None, None);
        // The sort is stable, so of one version in two places, a segment's comes first.
        sorted.sort_by_key(|&(key, _, contender)| (key, Reverse(contender.position)));
        for (key, row, Contender { op, input, number, .. }) in sorted {
            let is_newest = last_key.replace(key) != Some(key);
            match inputs.get_mut(input) {
                Some(input) if is_newest && !input.is_odd(number) => continue,
                Some(input) => input.marked.push(number),
                None if is_newest && is_whole_row(op) => {
                    builder.hold(key, row)?;
                    continue;
                }
                None => {}
            }
            if is_newest && op != Op::Delete {
                let versions = versions.get_or_insert_with(|| self.read(Access::PassingRow));
                let (row, times) = self.rows_through(versions, &mut Target::new(table, key, Lsn::MAX))?;
                (0..times).try_for_each(|_| builder.hold(key, &row))?;
            }
        }
        Ok(())
    }
}

impl Hashed {
    /// Appends the hash of each version's key to `hashes`.
    fn read(mut source: Source, numbers: Range<u32>, hashes: &mut Vec<u32>) -> Result<Hashed, Refused> {
        let (mut marked, mut odd) = (Vec::new(), Vec::new());
        source.heads.for_each_key(numbers.clone(), |key| hashes.push(hash_of(key)))?;
        for number in if source.shows_all() { 0..0 } else { numbers.clone() } {
            source.heads.go_to(number)?;
            let head = source.heads.head().expect("the segment has this version");
            if !source.shows(&head) {
                marked.push(number);
            } else if !source.has_in_columns(head.op) {
                odd.push(number);
            }
        }
        Ok(Hashed { piece: source.piece, numbers, marked, odd })
    }

    #[inline]
    fn is_odd(&self, number: u32) -> bool {
        self.odd.binary_search(&number).is_ok()
    }

    fn show_to(mut self, builder: &mut ImageBuilder) {
        self.marked.sort_unstable();
        let mut marked = self.marked.into_iter().peekable();
        builder.show(&self.piece, &Vec::from_iter(self.numbers.filter(|number| marked.next_if_eq(number).is_none())));
    }
}

#[inline]
fn hash_of(key: &[u8]) -> u32 {
    xxh3_64(key) as u32
}

/// The hashes that occur more than once.
struct Repeated {
    /// By the hashes' low bits. It fits the processor's cache, where a set of all hashes would not.
    filter: FixedBitSet,
    hashes: FxHashSet<u32>,
}

impl Repeated {
    fn among(hashes: &[u32]) -> Repeated {
        let bits = (hashes.len() * BITS_FOR_A_VERSION).next_power_of_two();
        let (mut seen, mut filter) = (FixedBitSet::with_capacity(bits), FixedBitSet::with_capacity(bits));
        let bit = |hash: u32| hash as usize & (bits - 1);
        filter.extend(hashes.iter().map(|&hash| bit(hash)).filter(|&bit| seen.put(bit)));
        let mut suspects = FxHashSet::default();
        let is_repeat = |&hash: &u32| filter.contains(bit(hash)) && !suspects.insert(hash);
        Repeated { hashes: hashes.iter().copied().filter(is_repeat).collect(), filter }
    }

    #[inline]
    fn contains(&self, hash: u32) -> bool {
        self.filter.contains(hash as usize & (self.filter.len() - 1)) && self.hashes.contains(&hash)
    }
}
