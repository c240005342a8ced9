//! A sum for each group, in 64 bits. It takes numbers of the first scale that it meets, while they fit, and leaves any
//! other to its caller.

use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::logical_expr::EmitTo;
use freshet_types::Numeric;

use crate::numerics::Narrow;

/// The sum of a group that has had no number. No other sum is allowed to reach it.
const EMPTY: i64 = i64::MIN;

#[derive(Default)]
pub struct Sums {
    digits: Vec<i64>,
    scale: Option<u8>,
}

impl Sums {
    pub fn resize(&mut self, groups: usize) {
        self.digits.resize(groups, EMPTY);
    }

    /// Whether it took the number.
    #[inline(always)]
    pub fn add(&mut self, group: usize, number: Numeric) -> bool {
        i64::try_from(number.digits).is_ok_and(|digits| {
            *self.scale.get_or_insert(number.scale) == number.scale && add(&mut self.digits[group], digits)
        })
    }

    /// Returns the numbers that it did not take, with their groups.
    pub fn add_all(&mut self, numbers: &Narrow, groups: &[usize]) -> Vec<(usize, Numeric)> {
        let (is_same_scale, mut left_over) = (*self.scale.get_or_insert(numbers.scale) == numbers.scale, Vec::new());
        let sums = &mut self.digits[..];
        let mut taken = 0;
        if is_same_scale && numbers.nulls.is_none() {
            taken = add_while_they_fit(sums, groups, &numbers.digits);
        }
        let mut take = |group: usize, digits: i64| {
            if !(is_same_scale && add(&mut sums[group], digits)) {
                left_over.push((group, Numeric { digits: digits.into(), scale: numbers.scale }));
            }
        };
        match &numbers.nulls {
            None => groups.iter().zip(&numbers.digits).skip(taken).for_each(|(&group, &digits)| take(group, digits)),
            Some(nulls) => nulls.valid_indices().for_each(|row| take(groups[row], numbers.digits[row])),
        }
        left_over
    }

    pub fn take(&mut self, emit: EmitTo) -> Narrow {
        let digits = emit.take_needed(&mut self.digits);
        let nulls = NullBuffer::new(BooleanBuffer::collect_bool(digits.len(), |group| digits[group] != EMPTY));
        Narrow { digits, scale: self.scale.unwrap_or(0), nulls: Some(nulls).filter(|nulls| nulls.null_count() > 0) }
    }

    pub fn bytes(&self) -> usize {
        self.digits.capacity() * size_of::<i64>()
    }
}

/// Returns how many it added.
#[inline(never)]
fn add_while_they_fit(sums: &mut [i64], groups: &[usize], digits: &[i64]) -> usize {
    groups.iter().zip(digits).position(|(&group, &digits)| !add(&mut sums[group], digits)).unwrap_or(digits.len())
}

#[inline(always)]
fn add(sum: &mut i64, digits: i64) -> bool {
    let next = if *sum == EMPTY { 0 } else { *sum }.checked_add(digits);
    next.filter(|&next| next != EMPTY).map(|next| *sum = next).is_some()
}
