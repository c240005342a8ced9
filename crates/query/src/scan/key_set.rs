//! The keys that one side of a join holds, as the scan of the other side tests its rows against them. A key that is no integer
//! is known by its hash.

use std::ops::RangeInclusive;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::datatypes::Int64Type;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_expr::PhysicalExpr;
use tokio::sync::SetOnce;

use crate::kernels::hashes::hash_rows;

/// So many keys may be worth looking up one by one.
const LISTED_MAX: usize = 4096;
/// For each key, or for all if that is more. Keys that span more than that are hashed.
const EXACT_BITS: (usize, usize) = (64, 1 << 23);
/// Lets through about one other value in this many.
const HASHED_BITS_PER_KEY: usize = 16;

/// Set when the join has taken in its left side. `None` if that has too many keys.
pub type JoinKeys = Arc<SetOnce<Option<Arc<KeySet>>>>;

/// No row of a scan matters unless this value of it is one of the keys.
#[derive(Clone, Debug)]
pub struct RequiredKeys {
    pub value: Arc<dyn PhysicalExpr>,
    pub keys: JoinKeys,
    /// Its rows are aggregated on their way to the join. So of the rows with one value, all must be left out or none:
    /// the sum of a part of a group might fail the query, as a divisor of zero, before the join could discard it.
    pub is_grouped: bool,
}

#[derive(Debug)]
pub struct KeySet {
    /// Of the keys or their hashes. Empty if there are none.
    pub bounds: RangeInclusive<i64>,
    /// The keys as they came, with any repeats and NULLs, if they are few.
    pub listed: Option<Vec<ArrayRef>>,
    words: Vec<u64>,
    /// Zero if each value within the bounds has a bit of its own.
    hash_shift: u32,
    _charge: MemoryReservation,
}

/// The keys so far.
pub struct KeySetBuilder {
    keys: Vec<i64>,
    listed: Option<Vec<ArrayRef>>,
    listed_bytes: usize,
    charge: MemoryReservation,
}

/// The values themselves if they are integers, and otherwise their hashes.
fn as_integers(values: &ArrayRef) -> Option<Int64Array> {
    values.as_primitive_opt::<Int64Type>().cloned().or_else(|| {
        let hashes = hash_rows(std::slice::from_ref(values), 0).ok()?;
        Some(Int64Array::new(hashes.into_iter().map(u64::cast_signed).collect(), values.logical_nulls()))
    })
}

impl KeySetBuilder {
    /// With no keys.
    pub fn new(charge: MemoryReservation) -> KeySetBuilder {
        KeySetBuilder { keys: Vec::new(), listed: Some(Vec::new()), listed_bytes: 0, charge }
    }

    /// Adds `values`, and says whether there was room for them within `keys_max`.
    pub fn add(&mut self, values: ArrayRef, keys_max: usize) -> bool {
        let Some(integers) = as_integers(&values) else { return false };
        match integers.null_count() {
            0 => self.keys.extend_from_slice(integers.values()),
            _ => self.keys.extend(integers.iter().flatten()),
        }
        self.listed.take_if(|_| self.keys.len() > LISTED_MAX);
        self.listed_bytes = self.listed.as_ref().map_or(0, |_| self.listed_bytes + values.get_array_memory_size());
        self.listed.iter_mut().for_each(|listed| listed.push(values.clone()));
        let bytes = size_of::<i64>() * self.keys.capacity() + self.listed_bytes;
        self.keys.len() <= keys_max && self.charge.try_resize(bytes).is_ok()
    }

    /// The set, or `None` if there is no room for it.
    pub fn finish(self) -> Option<KeySet> {
        let KeySetBuilder { keys, listed, listed_bytes, charge } = self;
        let (min, max) = keys.iter().fold((i64::MAX, i64::MIN), |(min, max), &key| (min.min(key), max.max(key)));
        let span = if keys.is_empty() { 0 } else { max.abs_diff(min) };
        let (bits, hash_shift) = match (HASHED_BITS_PER_KEY * keys.len().max(1024)).next_power_of_two() {
            _ if span < (EXACT_BITS.0 * keys.len()).max(EXACT_BITS.1) as u64 => (span as usize + 2, 0),
            bits => (bits, u64::BITS - bits.ilog2()),
        };
        charge.try_resize(bits / 8 + listed_bytes).ok()?;
        let words = vec![0; bits.div_ceil(64)];
        let mut set = KeySet { bounds: min..=max, listed, words, hash_shift, _charge: charge };
        for &key in &keys {
            let bit = set.bit_of(key);
            set.words[bit / 64] |= 1 << (bit % 64);
        }
        Some(set)
    }
}

impl KeySet {
    /// True for every key, and for a few other values within the bounds. A NULL is no key.
    pub fn may_hold(&self, values: &ArrayRef) -> Option<BooleanBuffer> {
        let values = as_integers(values)?;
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
        Some(values.nulls().map_or_else(|| held.clone(), |nulls| &held & nulls.inner()))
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
