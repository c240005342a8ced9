//! Texts repeat: a batch of thousands of rows may have a dozen countries. So a function of one text that has no kernel, such
//! as a regular expression or a collation's sort key, is computed once for each distinct value of a batch.
//!
//! Finding those costs about 15 ns a row. After a batch in which that did not pay, it rests.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use datafusion::arrow::compute::take;
use rustc_hash::{FxBuildHasher, FxHashMap};

const BATCH_ROWS_MIN: usize = 256;
const BATCHES_OF_REST: usize = 16;
/// Longer results are left to the evaluator, which counts them as it goes.
const RESULT_BYTES_MAX: usize = 8 << 20;

/// For one expression: how many more batches it rests for.
#[derive(Default)]
pub struct Repeats(AtomicUsize);

/// The distinct values of a batch, in the order of their first rows.
pub struct Distinct {
    pub values: ArrayRef,
    /// For each row, the index of its value.
    codes: UInt32Array,
}

impl Repeats {
    /// `None` unless `operand` is text, and at most half of its rows differ.
    pub fn find(&self, operand: &ArrayRef) -> Option<Distinct> {
        let texts = operand.as_string_opt::<i32>().filter(|texts| texts.len() >= BATCH_ROWS_MIN)?;
        self.0.try_update(Relaxed, Relaxed, |rests_for| rests_for.checked_sub(1)).err()?;
        let mut known = FxHashMap::with_capacity_and_hasher(texts.len() / 2, FxBuildHasher);
        let (mut first_rows, mut codes) = (Vec::new(), Vec::with_capacity(texts.len()));
        for (text, row) in texts.iter().zip(0_u32..) {
            codes.push(*known.entry(text).or_insert_with(|| {
                first_rows.push(row);
                first_rows.len() as u32 - 1
            }));
            if first_rows.len() > texts.len() / 2 {
                self.0.store(BATCHES_OF_REST, Relaxed);
                return None;
            }
        }
        Some(Distinct { values: take(texts, &UInt32Array::from(first_rows), None).ok()?, codes: codes.into() })
    }
}

impl Distinct {
    /// A result for each row, given one for each distinct value.
    pub fn spread(&self, results: &ArrayRef) -> Option<ArrayRef> {
        let of_text = results.as_string_opt::<i32>().map(|texts| texts.offsets());
        let offsets = of_text.or_else(|| results.as_binary_opt::<i32>().map(|bytes| bytes.offsets()));
        let longest = offsets.and_then(|offsets| offsets.lengths().max()).unwrap_or(0);
        (longest * self.codes.len() <= RESULT_BYTES_MAX).then(|| take(results, &self.codes, None).ok())?
    }
}
