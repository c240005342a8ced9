//! Sorts rows by one word of their keys at a time, so that the inner loop compares integers that lie next to each other.
//!
//! All rows are sorted by the first word. Each run of ties is then sorted by the next: seven more bytes of the same text, or the
//! next key. Most rows are in their place after one round or two. Rows whose keys are all equal keep their order.
//!
//! Under a collation, text is sorted by the weights of its letters alone, which are cheap to look up. Only texts that tie on
//! those, as `Role` and `rôle` do, are compared by the library.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BinaryArray, StringArray};
use datafusion::arrow::buffer::{NullBuffer, ScalarBuffer};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use tokio::task::coop::consume_budget;

use crate::collator::Collator;
use crate::engine::begun::spawned;

/// A word has so many bytes of a text, and then how many are left from there, up to one more than this.
const WORD_BYTES: usize = 7;
/// Fewer rows are not worth another thread.
const SHARED_ROWS_MIN: usize = 1 << 15;
const SAMPLE_ROWS: usize = 255;

/// A word of a row's keys, and the row.
pub type Item = (u64, u32);

/// What rows are sorted by, first things first.
#[derive(Default)]
pub struct Keys(Vec<Key>);

struct Key {
    values: Values,
    /// Rows that are NULL have been set apart by the key before, and must tie on this one.
    nulls: Option<NullBuffer>,
    is_descending: bool,
}

enum Values {
    IsValid(NullBuffer),
    Integers(ScalarBuffer<i64>),
    Bytes(BinaryArray),
    Collated(StringArray, Collator),
}

/// Which word is next.
#[derive(Clone, Copy, Default)]
pub struct Round {
    key: usize,
    offset: usize,
}

impl Keys {
    /// Adds a key that sorts as Arrow would sort it.
    pub fn push(&mut self, key: &ArrayRef, options: SortOptions) -> Result<()> {
        let nulls = key.logical_nulls().filter(|nulls| nulls.null_count() > 0);
        let by_validity =
            |nulls| Key { values: Values::IsValid(nulls), nulls: None, is_descending: !options.nulls_first };
        self.0.extend(nulls.clone().map(by_validity));
        let values = match key.data_type() {
            DataType::Int64 => Values::Integers(key.as_primitive::<Int64Type>().values().clone()),
            DataType::Utf8 => Values::Bytes(key.as_string::<i32>().clone().into()),
            DataType::Binary => Values::Bytes(key.as_binary().clone()),
            other => {
                let converter = RowConverter::new(vec![SortField::new(other.clone())])?;
                Values::Bytes(converter.convert_columns(std::slice::from_ref(key))?.try_into_binary()?)
            }
        };
        self.0.push(Key { values, nulls, is_descending: options.descending });
        Ok(())
    }

    /// Breaks the ties of the last key, which holds the [primary weights](Collator::primary_weights) of `texts`.
    pub fn push_collated(&mut self, texts: &ArrayRef, collator: &Collator, options: SortOptions) {
        let values = Values::Collated(texts.as_string().clone(), collator.clone());
        self.0.push(Key { values, nulls: texts.logical_nulls(), is_descending: options.descending });
    }

    /// Sorts `items`, which tie before `round`, on about so many threads.
    pub fn sort(
        self: Arc<Self>,
        mut items: Vec<Item>,
        mut round: Round,
        threads: usize,
    ) -> BoxFuture<'static, Result<Vec<Item>>> {
        let sorting = async move {
            while threads > 1 && items.len() >= SHARED_ROWS_MIN && round.key < self.0.len() {
                self.fill(&mut items, round);
                let mut sample = Vec::from_iter(items.iter().step_by(items.len() / SAMPLE_ROWS).map(|item| item.0));
                let pivot = *sample.select_nth_unstable(SAMPLE_ROWS / 2).1;
                if items.iter().all(|item| item.0 == pivot) {
                    round = self.after(round, pivot);
                    consume_budget().await;
                    continue;
                }
                let (rows, mut parts) =
                    (items.len(), [round, self.after(round, pivot), round].map(|it| (it, Vec::new())));
                items.into_iter().for_each(|item| parts[(item.0.cmp(&pivot) as i8 + 1) as usize].1.push(item));
                // Each part has fewer threads than the whole, so this ends however the words are spread.
                let share = |part: &[Item]| (threads * part.len()).div_ceil(rows).min(threads - 1);
                let parts = parts.map(|(round, part)| (share(&part), part, round));
                let sorted = parts.map(|(threads, part, round)| spawned(self.clone().sort(part, round, threads)));
                return Ok(try_join_all(sorted).await?.concat());
            }
            let mut runs = vec![(0..items.len(), round)];
            while let Some((run, round)) = runs.pop() {
                if round.key < self.0.len() {
                    self.sort_run(&mut items, run, round, &mut runs);
                    consume_budget().await;
                }
            }
            Ok(items)
        };
        sorting.boxed()
    }

    /// Sorts one run by one word, and adds its ties to `runs`.
    fn sort_run(&self, items: &mut [Item], run: Range<usize>, round: Round, runs: &mut Vec<(Range<usize>, Round)>) {
        let (mut start, items) = (run.start, &mut items[run]);
        self.fill(items, round);
        items.sort_by_key(|item| item.0);
        for ties in items.chunk_by(|left, right| left.0 == right.0) {
            if ties.len() > 1 {
                runs.push((start..start + ties.len(), self.after(round, ties[0].0)));
            }
            start += ties.len();
        }
    }

    /// The round for the rows that have `word` in this one.
    fn after(&self, round: Round, word: u64) -> Round {
        let key = &self.0[round.key];
        let bytes_left = usize::from(if key.is_descending { !word } else { word } as u8);
        match key.values {
            Values::Bytes(_) if bytes_left > WORD_BYTES => Round { offset: round.offset + WORD_BYTES, ..round },
            _ => Round { key: round.key + 1, offset: 0 },
        }
    }

    fn fill(&self, items: &mut [Item], round: Round) {
        let key = &self.0[round.key];
        if items.first().zip(key.nulls.as_ref()).is_some_and(|(item, nulls)| nulls.is_null(item.1 as usize)) {
            return key.fill(items, |_| 0);
        }
        match &key.values {
            Values::IsValid(nulls) => key.fill(items, |row| nulls.is_valid(row).into()),
            Values::Integers(integers) => key.fill(items, |row| (integers[row] ^ i64::MIN).cast_unsigned()),
            Values::Bytes(strings) => key.fill(items, |row| word_of(&strings.value(row)[round.offset..])),
            Values::Collated(texts, collator) => {
                let mut distinct = Vec::from_iter(items.iter().map(|item| texts.value(item.1 as usize)));
                distinct.sort_unstable();
                distinct.dedup();
                let compare = |left: &str, right: &str| collator.compare(left, right).expect("it has given weights");
                distinct.sort_by(|left, right| compare(left, right));
                // A text's word is how many of the others come before it.
                key.fill(items, |row| {
                    distinct.partition_point(|it| compare(it, texts.value(row)) == Ordering::Less) as u64
                });
            }
        }
    }
}

impl Key {
    #[inline(always)]
    fn fill(&self, items: &mut [Item], word: impl Fn(usize) -> u64) {
        let flipped = if self.is_descending { u64::MAX } else { 0 };
        items.iter_mut().for_each(|item| item.0 = word(item.1 as usize) ^ flipped);
    }
}

#[inline(always)]
fn word_of(rest: &[u8]) -> u64 {
    match rest.first_chunk() {
        Some(&bytes) => u64::from_be_bytes(bytes) & !0xff | (WORD_BYTES as u64 + 1),
        None => rest
            .iter()
            .zip((8..=56).rev().step_by(8))
            .fold(rest.len() as u64, |word, (&byte, shift)| word | u64::from(byte) << shift),
    }
}
