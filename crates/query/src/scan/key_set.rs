//! The integer keys that one side of a join holds, as the scan of the other side tests its rows against them.

use std::ops::RangeInclusive;
use std::sync::Arc;

use datafusion::arrow::array::{Array, Int64Array};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::execution::memory_pool::MemoryReservation;
use tokio::sync::SetOnce;

/// So many keys may be worth looking up one by one.
const LISTED_MAX: usize = 4096;
/// For each key, or for all if that is more. Keys that span more than that are hashed.
const EXACT_BITS: (usize, usize) = (64, 1 << 23);
/// Lets through about one other value in this many.
const HASHED_BITS_PER_KEY: usize = 16;

/// Set when the join has taken in its left side. `None` if that has too many keys.
pub type JoinKeys = Arc<SetOnce<Option<Arc<KeySet>>>>;

/// No row of a scan matters unless it has one of the keys in this column.
#[derive(Clone, Debug)]
pub struct RequiredKeys {
    pub column: usize,
    pub keys: JoinKeys,
    /// Its rows are aggregated on their way to the join. So of the rows with one value, all must be left out or none:
    /// the sum of a part of a group might fail the query, as a divisor of zero, before the join could discard it.
    pub is_grouped: bool,
}

#[derive(Debug)]
pub struct KeySet {
    /// Empty if there are no keys.
    pub bounds: RangeInclusive<i64>,
    /// Ascending, if they are few.
    pub listed: Option<Vec<i64>>,
    words: Vec<u64>,
    /// Zero if each value within the bounds has a bit of its own.
    hash_shift: u32,
    _charge: MemoryReservation,
}

impl KeySet {
    /// `None` if there is no room for it.
    pub fn new(mut keys: Vec<i64>, charge: MemoryReservation) -> Option<KeySet> {
        let (min, max) = keys.iter().fold((i64::MAX, i64::MIN), |(min, max), &key| (min.min(key), max.max(key)));
        let span = if keys.is_empty() { 0 } else { max.abs_diff(min) };
        let (bits, hash_shift) = match (HASHED_BITS_PER_KEY * keys.len().max(1024)).next_power_of_two() {
            _ if span < (EXACT_BITS.0 * keys.len()).max(EXACT_BITS.1) as u64 => (span as usize + 2, 0),
            bits => (bits, u64::BITS - bits.ilog2()),
        };
        charge.try_resize(bits / 8 + size_of::<i64>() * LISTED_MAX.min(keys.len())).ok()?;
        let words = vec![0; bits.div_ceil(64)];
        let mut set = KeySet { bounds: min..=max, listed: None, words, hash_shift, _charge: charge };
        for &key in &keys {
            let bit = set.bit_of(key);
            set.words[bit / 64] |= 1 << (bit % 64);
        }
        if keys.len() <= LISTED_MAX {
            keys.sort_unstable();
            keys.dedup();
            set.listed = Some(keys);
        }
        Some(set)
    }

    /// True for every key, and for a few other values within the bounds. A NULL is no key.
    pub fn may_hold(&self, values: &Int64Array) -> BooleanBuffer {
        let (words, min, max) = (&self.words[..], *self.bounds.start(), *self.bounds.end());
        let last_bit = 64 * words.len() - 1;
        let is_set = |bit: usize| words[bit / 64] >> (bit % 64) & 1;
        let held = match self.hash_shift {
            // The last bit is never set, and stands for all that lies beyond the bounds.
            0 => test_each(values.values(), |value| is_set((value.wrapping_sub(min) as usize).min(last_bit))),
            _ => {
                test_each(values.values(), |value| is_set(self.bit_of(value)) & u64::from(min <= value && value <= max))
            }
        };
        values.nulls().map_or_else(|| held.clone(), |nulls| &held & nulls.inner())
    }

    #[inline(always)]
    fn bit_of(&self, key: i64) -> usize {
        match self.hash_shift {
            0 => key.wrapping_sub(*self.bounds.start()) as usize,
            shift => ((key as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> shift) as usize,
        }
    }
}

/// `test` gives 0 or 1.
#[inline(always)]
fn test_each(values: &[i64], test: impl Fn(i64) -> u64) -> BooleanBuffer {
    let word = |values: &[i64]| values.iter().rev().fold(0, |word, &value| word << 1 | test(value)).to_le();
    BooleanBuffer::new(Vec::from_iter(values.chunks(64).map(word)).into(), 0, values.len())
}
