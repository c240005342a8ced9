//! How a numeric is held in an Arrow array.
//!
//! It carries its own scale and may have any size, as in PostgreSQL, which Arrow's decimals cannot. So it is bytes, laid
//! out so that those of one scale sort. Nearly every real array is [`Narrow`], and can be worked on as plain integers.

use std::cell::RefCell;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, BinaryArray, BinaryBuilder};
use datafusion::arrow::buffer::{NullBuffer, OffsetBuffer};
use freshet_types::Numeric;
use freshet_types::row::Field;

// A numeric's first byte. Its digits follow, in 8 bytes or 16, and then its scale. A big one is text.
const WIDE_NEGATIVE: u8 = 0;
const NARROW: u8 = 1;
const WIDE_POSITIVE: u8 = 2;
pub const BIG: u8 = 3;
pub const NARROW_BYTES: usize = 10;

const KEPT_OFFSETS_MAX: usize = 1 << 14;

thread_local! {
    /// Narrow arrays of one length have the same offsets, and most are as long as the one before.
    static LAST_OFFSETS: RefCell<OffsetBuffer<i32>> = RefCell::new(OffsetBuffer::new_empty());
}

/// Numerics that all have one scale, and digits that fit 64 bits.
pub struct Narrow {
    /// Those of a NULL mean nothing.
    pub digits: Vec<i64>,
    pub scale: u8,
    pub nulls: Option<NullBuffer>,
}

impl Narrow {
    pub fn of(array: &BinaryArray) -> Option<Narrow> {
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0).cloned();
        let first = nulls.as_ref().map_or((!array.is_empty()).then_some(0), |nulls| nulls.valid_indices().next())?;
        let scale = *array.value(first).last()?;
        let offsets = array.value_offsets();
        let bytes = &array.values()[offsets[0] as usize..offsets[array.len()] as usize];
        let read = |&[kind, ref digits @ .., own_scale]: &[u8; NARROW_BYTES]| {
            (kind == NARROW && own_scale == scale).then(|| i64::from_be_bytes(*digits) ^ i64::MIN)
        };
        let mut digits = vec![0; array.len()];
        match &nulls {
            // A value that begins as a narrow one does is as long, so the next begins where it is looked for.
            None if bytes.len() == NARROW_BYTES * array.len() => {
                for (digits, bytes) in digits.iter_mut().zip(bytes.as_chunks().0) {
                    *digits = read(bytes)?;
                }
            }
            None => return None,
            Some(nulls) => {
                for row in nulls.valid_indices() {
                    digits[row] = read(array.value(row).try_into().ok()?)?;
                }
            }
        }
        Some(Narrow { digits, scale, nulls })
    }

    pub fn into_array(self) -> ArrayRef {
        let mut bytes = vec![[0; NARROW_BYTES]; self.digits.len()];
        bytes.iter_mut().zip(&self.digits).for_each(|(bytes, &digits)| write_narrow(digits, self.scale, bytes));
        let offsets = LAST_OFFSETS.with_borrow_mut(|last| {
            if last.len() != bytes.len() + 1 {
                let fresh = OffsetBuffer::from_repeated_length(NARROW_BYTES, bytes.len());
                if bytes.len() > KEPT_OFFSETS_MAX {
                    return fresh;
                }
                *last = fresh;
            }
            last.clone()
        });
        Arc::new(BinaryArray::new(offsets, bytes.into_flattened().into(), self.nulls))
    }

    /// The same values with more places, unless one would overflow.
    pub fn rescaled(mut self, scale: u8) -> Option<Narrow> {
        if scale != self.scale {
            let factor = 10_i64.checked_pow(scale.checked_sub(self.scale)?.into())?;
            for digits in &mut self.digits {
                *digits = digits.checked_mul(factor)?;
            }
        }
        Some(Narrow { scale, ..self })
    }
}

#[inline(always)]
fn write_narrow(digits: i64, scale: u8, bytes: &mut [u8; NARROW_BYTES]) {
    bytes[0] = NARROW;
    bytes[1..9].copy_from_slice(&(digits ^ i64::MIN).to_be_bytes());
    bytes[9] = scale;
}

#[inline(always)]
pub fn pack(Numeric { digits, scale }: Numeric, array: &mut BinaryBuilder) {
    if let Ok(digits) = i64::try_from(digits) {
        let mut bytes = [0; NARROW_BYTES];
        write_narrow(digits, scale, &mut bytes);
        array.append_value(bytes);
    } else {
        let mut bytes = [scale; 18];
        bytes[0] = if digits < 0 { WIDE_NEGATIVE } else { WIDE_POSITIVE };
        bytes[1..17].copy_from_slice(&digits.to_be_bytes());
        array.append_value(bytes);
    }
}

#[inline(always)]
pub fn unpack(bytes: &[u8]) -> Field<'_> {
    match *bytes {
        [NARROW, a, b, c, d, e, f, g, h, scale] => {
            Field::Numeric(Numeric { digits: (i64::from_be_bytes([a, b, c, d, e, f, g, h]) ^ i64::MIN).into(), scale })
        }
        [BIG, ref text @ ..] => Field::BigNumeric(text),
        [_, ref digits @ .., scale] => {
            Field::Numeric(Numeric { digits: i128::from_be_bytes(digits.try_into().expect("a packed numeric")), scale })
        }
        _ => panic!("a packed numeric has a kind and a scale"),
    }
}
