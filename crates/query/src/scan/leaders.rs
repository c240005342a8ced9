//! The best values that an `ORDER BY … LIMIT n` has seen of its first key. A row whose value is worse than the nth of those
//! cannot be in the answer, so its other keys need not be computed, nor its other columns read.
//!
//! Invariant: n rows that reach the sort are at least as good as the bound. Not offering a value is therefore always safe.

use std::ops::RangeInclusive;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Scalar, UInt32Array};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::kernels::cmp::{gt_eq, lt_eq};
use datafusion::arrow::compute::{SortOptions, concat, filter, sort_to_indices, take};
use datafusion::arrow::datatypes::Int64Type;
use datafusion::physical_expr::{PhysicalExpr, PhysicalSortExpr};
use parking_lot::{Mutex, RwLock};

use crate::functions::comparable::comparable_array;
use crate::functions::key_order::KeyOrder;
use crate::numerics::Narrow;

/// The pool does not see the values that are kept, so heavier ones are not.
const KEPT_BYTES_MAX: usize = 1 << 20;

/// All partitions of one sort share it, with the scans that feed them.
#[derive(Debug)]
pub struct Leaders {
    rows: usize,
    pub options: SortOptions,
    order: KeyOrder,
    /// The last bound's leaders, and the values that have been offered since.
    kept: Mutex<Vec<ArrayRef>>,
    /// An array of one.
    bound: RwLock<Option<ArrayRef>>,
}

impl Leaders {
    /// The leaders for the first `rows` rows by `key`, and the expression whose values they are.
    pub fn new(key: &PhysicalSortExpr, rows: usize) -> (Arc<Leaders>, Arc<dyn PhysicalExpr>) {
        let (order, value) = KeyOrder::of(&key.expr);
        let leaders = Leaders { rows, options: key.options, order, kept: Mutex::default(), bound: RwLock::default() };
        (Arc::new(leaders), value.clone())
    }

    /// The worst value that can still be in the answer, as an array of one.
    pub fn bound(&self) -> Option<ArrayRef> {
        self.bound.read().clone()
    }

    /// The integers, dates or times that can still be in the answer.
    pub fn integers(&self) -> Option<RangeInclusive<i64>> {
        let bound = self.bound()?.as_primitive_opt::<Int64Type>()?.iter().next()??;
        Some(if self.options.descending { bound..=i64::MAX } else { i64::MIN..=bound })
    }

    /// Which of `values` may be in the answer. `None` if any may.
    pub fn contenders(&self, values: &ArrayRef) -> Option<BooleanBuffer> {
        self.within(values, &self.bound()?)
    }

    /// The same, for rows that will all reach the sort unless this leaves them out, and so compete with each other too.
    pub fn contenders_among(&self, values: &ArrayRef) -> Option<BooleanBuffer> {
        let contenders = self.contenders(values);
        if contenders.as_ref().map_or(values.len(), BooleanBuffer::count_set_bits) <= 2 * self.rows {
            return contenders;
        }
        let rivals = contenders.map_or(Ok(values.clone()), |kept| filter(values, &kept.into())).ok()?;
        self.within(values, &self.best(&rivals)?.slice(self.rows - 1, 1))
    }

    /// Notes the values of rows that have reached the sort. No row may be offered twice.
    pub fn offer(&self, values: ArrayRef) {
        let values = if values.len() > self.rows { self.best(&values) } else { Some(values) };
        let mut kept = self.kept.lock();
        kept.extend(values.filter(|values| !values.is_empty()));
        // Waiting for an eighth more keeps the cost linear under a large limit.
        if kept.iter().map(|values| values.len()).sum::<usize>() >= self.rows + self.rows / 8
            && let Ok(all) = concat(&Vec::from_iter(kept.iter().map(AsRef::as_ref)))
            && let Some(best) = self.best(&all)
        {
            *self.bound.write() = take(&best, &UInt32Array::from(vec![self.rows as u32 - 1]), None).ok();
            *kept = vec![best];
        }
        if kept.iter().map(|values| values.get_array_memory_size()).sum::<usize>() > KEPT_BYTES_MAX {
            kept.clear();
        }
    }

    /// The best of `values`, as many as the limit, with the worst of those last. There must be that many.
    fn best(&self, values: &ArrayRef) -> Option<ArrayRef> {
        let first_by = |keys: &dyn Array| sort_to_indices(keys, Some(self.options), Some(self.rows)).ok();
        let rows = match &self.order {
            KeyOrder::Stored => first_by(values)?,
            KeyOrder::Comparable => first_by(&comparable_array(values.clone()))?,
            KeyOrder::Collated(collator) => {
                let mut texts = Vec::from_iter(values.as_string::<i32>().iter().zip(0_u32..));
                // A collation fails for all texts or for none.
                collator.compare("a", "b").ok()?;
                texts.select_nth_unstable_by(self.rows - 1, |(left, _), (right, _)| {
                    let (order, is_reversed) = match left.zip(*right) {
                        Some((left, right)) => {
                            (collator.compare(left, right).expect("it works"), self.options.descending)
                        }
                        None => (left.cmp(right), !self.options.nulls_first),
                    };
                    if is_reversed { order.reverse() } else { order }
                });
                UInt32Array::from_iter_values(texts[..self.rows].iter().map(|(_, row)| *row))
            }
        };
        take(values, &rows, None).ok()
    }

    /// Which of `values` are at least as good as `bound`.
    fn within(&self, values: &ArrayRef, bound: &ArrayRef) -> Option<BooleanBuffer> {
        let SortOptions { descending, nulls_first } = self.options;
        let compare = |values: &ArrayRef, bound: &ArrayRef| {
            let compare = if descending { gt_eq } else { lt_eq };
            Some(compare(values, &Scalar::new(bound)).ok()?.into_parts().0)
        };
        let narrow = |values: &ArrayRef| Narrow::of(values.as_binary_opt()?);
        let within = match &self.order {
            _ if bound.is_null(0) => nulls_first.then(|| BooleanBuffer::new_unset(values.len()))?,
            KeyOrder::Stored => compare(values, bound)?,
            KeyOrder::Comparable => match narrow(values).zip(narrow(bound)).filter(|(all, one)| all.scale == one.scale)
            {
                Some((all, one)) => BooleanBuffer::collect_bool(values.len(), |row| {
                    if descending { all.digits[row] >= one.digits[0] } else { all.digits[row] <= one.digits[0] }
                }),
                None => compare(&comparable_array(values.clone()), &comparable_array(bound.clone()))?,
            },
            KeyOrder::Collated(collator) => {
                let (texts, bound) = (values.as_string::<i32>(), bound.as_string::<i32>().value(0));
                BooleanBuffer::collect_bool(texts.len(), |row| {
                    let order = collator.compare(texts.value(row), bound);
                    order.map_or(true, |order| if descending { order.is_ge() } else { order.is_le() })
                })
            }
        };
        Some(match values.nulls() {
            Some(valid) if nulls_first => &within | &!valid.inner(),
            Some(valid) => &within & valid.inner(),
            None => within,
        })
    }
}
