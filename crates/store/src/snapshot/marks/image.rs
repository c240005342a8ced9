//! A region's rows at one commit: which versions of which segments, and the rest in memory.
//!
//! An image is immutable. Advancing it makes another, which shares all that the changes leave alone.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use freshet_types::database::View;
use freshet_types::{Lsn, Op};

use super::rows::{HeldRows, KeyedRows};
use super::{Refused, TableMarks};
use crate::Snapshot;
use crate::engine::Access;
use crate::layout::Target;
use crate::segments::{Allowance, Grant, Piece};

/// A region that would hold more in memory gets no image. Its scans then pay for a fold.
pub const HELD_BYTES_MAX: usize = 32 << 20;

/// For each byte, which of its bits are set, and how many those are.
static ONES_OF_A_BYTE: [([u32; 8], usize); 256] = {
    let (mut table, mut byte) = ([([0; 8], 0); 256], 0_usize);
    while byte < table.len() {
        let ((offsets, count), mut rest) = (&mut table[byte], byte);
        while rest > 0 {
            offsets[*count] = rest.trailing_zeros();
            (*count, rest) = (*count + 1, rest & (rest - 1));
        }
        byte += 1;
    }
    table
};

#[derive(Clone)]
pub struct Image {
    pub lsn: Lsn,
    /// In the order of their numbers. Each version that shows is a whole row, all of which is in the columns.
    pub pieces: Vec<(Arc<Piece>, Shown)>,
    /// Each shows over twice as many rows as the next had when it was made.
    pub held: Vec<(Arc<HeldRows>, Shown)>,
}

/// Which of a segment's versions, or of some held rows, are part of an image.
#[derive(Clone)]
pub struct Shown {
    pub numbers: Range<u32>,
    count: u32,
    /// One bit for each of `numbers`, which is cleared to mark it. `None` if none is marked.
    unmarked: Option<Arc<(FixedBitSet, Grant)>>,
}

/// What a log knows of a change, beside its key and row.
#[derive(Clone, Copy)]
pub struct Logged {
    pub at: Lsn,
    pub position: Lsn,
    pub op: Op,
}

impl Shown {
    fn new(start: u32, unmarked: FixedBitSet, memory: &Allowance) -> Result<Shown, Refused> {
        let (numbers, count) = (start..start + unmarked.len() as u32, unmarked.count_ones(..) as u32);
        if count as usize == numbers.len() {
            return Ok(Shown { numbers, count, unmarked: None });
        }
        let grant = memory.take(size_of_val(unmarked.as_slice())).ok_or(Refused)?;
        Ok(Shown { numbers, count, unmarked: Some(Arc::new((unmarked, grant))) })
    }

    /// Whether the version or row with this number shows.
    #[inline]
    pub fn contains(&self, number: u32) -> bool {
        self.numbers.contains(&number)
            && self.unmarked.as_ref().is_none_or(|bits| bits.0.contains((number - self.numbers.start) as usize))
    }

    /// Appends those of `numbers` that show. They are all among [`Shown::numbers`].
    pub fn list(&self, numbers: Range<u32>, out: &mut Vec<u32>) {
        let Some(unmarked) = &self.unmarked else { return out.extend(numbers) };
        let (words, mut end, mut first) = (unmarked.0.as_slice(), out.len(), numbers.start);
        out.resize(end + numbers.len() + 8, 0);
        // Marks fall at random, so no branch depends on them. Each step takes the rest of one byte.
        while first < numbers.end {
            let bit = first - self.numbers.start;
            let count = (8 - bit % 8).min(numbers.end - first);
            let byte = words[(bit / usize::BITS) as usize] >> (bit % usize::BITS) & ((1 << count) - 1);
            let (offsets, ones) = &ONES_OF_A_BYTE[byte];
            out[end..end + 8].copy_from_slice(&offsets.map(|offset| first + offset));
            (end, first) = (end + ones, first + count);
        }
        out.truncate(end);
    }

    fn mark(&mut self, numbers: &[u32], memory: &Allowance) -> Result<(), Refused> {
        if numbers.is_empty() {
            return Ok(());
        }
        let mut unmarked = match &self.unmarked {
            Some(unmarked) => unmarked.0.clone(),
            None => all_of(self.numbers.len()),
        };
        numbers.iter().for_each(|number| unmarked.remove((number - self.numbers.start) as usize));
        *self = Shown::new(self.numbers.start, unmarked, memory)?;
        Ok(())
    }
}

fn all_of(count: usize) -> FixedBitSet {
    let mut bits = FixedBitSet::with_capacity(count);
    bits.insert_range(..);
    bits
}

impl Image {
    /// Whether its held rows have their values at all of these places.
    pub fn has_places(&self, places: &[usize]) -> bool {
        self.held.iter().all(|(held, _)| places.iter().all(|place| held.places.binary_search(place).is_ok()))
    }

    /// The image at `snapshot`. `changes` has all of the region's that were committed in between, and maybe others.
    pub fn advance(
        &self,
        marks: &TableMarks,
        snapshot: &Snapshot,
        changes: &KeyedRows<Logged>,
    ) -> Result<Image, Refused> {
        let lsn = snapshot.lsn();
        let mut newest = Vec::from_iter(changes.iter().filter(|(.., logged)| self.lsn < logged.at && logged.at <= lsn));
        newest.sort_unstable_by(|a, b| a.0.cmp(b.0).then(b.2.position.cmp(&a.2.position)));
        newest.dedup_by_key(|(key, ..)| *key);

        let mut image = Image { lsn, ..self.clone() };
        image.mark(newest.iter().map(|(key, ..)| *key).collect(), &marks.memory)?;
        let (places, mut rows, mut versions) = (marks.places.lock().clone(), KeyedRows::default(), None);
        for (key, row, Logged { op, .. }) in newest {
            match op {
                Op::Insert | Op::Update => rows.push_places(key, row, &places, ()),
                Op::Delete => {}
                _ => {
                    let versions = versions.get_or_insert_with(|| snapshot.read(Access::PassingRow));
                    let (row, times) = snapshot.rows_through(versions, &mut Target::new(marks.table, key, Lsn::MAX))?;
                    if times.saturating_mul((key.len() + row.len()) as u64) > HELD_BYTES_MAX as u64 {
                        return Err(Refused);
                    }
                    (0..times).for_each(|_| rows.push_places(key, &row, &places, ()));
                }
            }
            if rows.memory_bytes() > HELD_BYTES_MAX {
                return Err(Refused);
            }
        }
        image.hold(rows, places, &marks.memory)?;
        Ok(image)
    }

    /// Marks the rows that have these keys, which ascend. Each shows in one segment, or among one set of held rows, or nowhere.
    fn mark(&mut self, mut keys: Vec<&[u8]>, memory: &Allowance) -> Result<(), Refused> {
        for (held, shown) in self.held.iter_mut().rev() {
            let mut found = Vec::new();
            keys.retain(|key| {
                let before = found.len();
                found.extend(held.rows.find(key).filter(|&number| shown.contains(number)));
                found.len() == before
            });
            shown.mark(&found, memory)?;
        }
        for (piece, shown) in &mut self.pieces {
            let within = &keys[keys.partition_point(|key| **key < piece.from[..])..];
            let (mut cursor, mut found) = (None, Vec::new());
            for &key in within.iter().take_while(|key| **key <= piece.last_key()) {
                if !piece.segment.may_hold_key(key)? {
                    continue;
                }
                let cursor = cursor.get_or_insert_with(|| piece.segment.sharing_cursor());
                cursor.seek(key)?;
                while cursor.head().is_some_and(|head| head.key == key) {
                    found.extend(cursor.number().filter(|&number| shown.contains(number)));
                    if piece.summary().is_plain {
                        break;
                    }
                    cursor.step()?;
                }
            }
            shown.mark(&found, memory)?;
        }
        self.held.retain(|(_, shown)| shown.count > 0);
        self.pieces.retain(|(_, shown)| shown.count > 0);
        Ok(())
    }

    /// Adds rows whose keys show nowhere else, and merges them with held rows that are not many more.
    fn hold(&mut self, mut rows: KeyedRows<()>, mut places: Arc<[usize]>, memory: &Allowance) -> Result<(), Refused> {
        while let Some((held, shown)) = self.held.pop_if(|(_, shown)| shown.count <= 2 * rows.count()) {
            let earlier = shown.numbers.clone().filter(|&number| shown.contains(number));
            let mut both = Vec::from_iter(earlier.map(|number| held.rows.get(number)).chain(rows.iter()));
            // A stable sort finds the two runs, and merges them.
            both.sort_by_key(|(key, ..)| *key);
            let mut merged = KeyedRows::default();
            both.into_iter().for_each(|(key, row, ())| merged.push(key, row, ()));
            (rows, places) = (merged, held.places.clone());
        }
        rows.shrink();
        let earlier_bytes: usize = self.held.iter().map(|(held, _)| held.rows.memory_bytes()).sum();
        if earlier_bytes + rows.memory_bytes() > HELD_BYTES_MAX {
            return Err(Refused);
        } else if rows.count() > 0 {
            let shown = Shown { numbers: 0..rows.count(), count: rows.count(), unmarked: None };
            let _memory = memory.take(rows.memory_bytes()).ok_or(Refused)?;
            self.held.push((Arc::new(HeldRows { rows, places, _memory }), shown));
        }
        Ok(())
    }
}

/// Makes an image from the rows that show. Those of each piece come in their order, and so do the held ones.
pub struct ImageBuilder<'a> {
    marks: &'a TableMarks,
    places: Arc<[usize]>,
    pieces: BTreeMap<u64, ShownSoFar>,
    held: KeyedRows<()>,
}

struct ShownSoFar {
    piece: Arc<Piece>,
    start: u32,
    unmarked: FixedBitSet,
}

impl<'a> ImageBuilder<'a> {
    /// Begins an image of one of the table's regions.
    pub fn new(marks: &'a TableMarks) -> ImageBuilder<'a> {
        ImageBuilder { marks, places: marks.places.lock().clone(), pieces: BTreeMap::new(), held: KeyedRows::default() }
    }

    /// The places whose values held rows keep.
    pub fn places(&self) -> &[usize] {
        &self.places
    }

    /// Adds the piece's versions with these numbers, which ascend.
    pub fn show(&mut self, piece: &Arc<Piece>, numbers: &[u32]) {
        let Some((&first, &last)) = numbers.first().zip(numbers.last()) else { return };
        let begin = || ShownSoFar { piece: piece.clone(), start: first, unmarked: FixedBitSet::new() };
        let ShownSoFar { start, unmarked, .. } = self.pieces.entry(piece.number).or_insert_with(begin);
        let bit = |number: u32| (number - *start) as usize;
        unmarked.grow(bit(last) + 1);
        if (last - first) as usize == numbers.len() - 1 {
            unmarked.insert_range(bit(first)..);
        } else {
            numbers.iter().for_each(|&number| unmarked.insert(bit(number)));
        }
    }

    /// Adds a whole row that is in no segment's columns.
    pub fn hold(&mut self, key: &[u8], row: &[u8]) -> Result<(), Refused> {
        self.held.push_places(key, row, &self.places, ());
        let bytes_max = HELD_BYTES_MAX.min(self.marks.memory.bytes_max);
        if self.held.memory_bytes() > bytes_max { Err(Refused) } else { Ok(()) }
    }

    /// The image, which is at `lsn`.
    pub fn finish(self, lsn: Lsn) -> Result<Image, Refused> {
        let memory = &self.marks.memory;
        let shown = |ShownSoFar { piece, start, unmarked }| Ok((piece, Shown::new(start, unmarked, memory)?));
        let pieces = self.pieces.into_values().map(shown).collect::<Result<_, Refused>>()?;
        let mut image = Image { lsn, pieces, held: Vec::new() };
        image.hold(self.held, self.places, memory)?;
        Ok(image)
    }
}
