//! A batch as the cache keeps it. Integers take as few bits each as the spread of their batch needs.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::datatypes::Int64Type;

use crate::columns::Decoded;

/// A value must lie within one word, wherever in a byte it begins.
const BITS_MAX: usize = 56;
const WORD_BYTES: usize = size_of::<u64>();

pub struct Packed {
    rows: usize,
    /// As it weighed before.
    decoded_bytes: usize,
    columns: Vec<Column>,
}

enum Column {
    Plain(ArrayRef),
    /// Each value's distance from the least.
    Offsets {
        least: i64,
        bits: usize,
        bytes: Vec<u8>,
        nulls: Option<NullBuffer>,
    },
}

impl Packed {
    pub fn new(batch: &Decoded) -> Packed {
        let pack = |array: &ArrayRef| {
            array.as_primitive_opt::<Int64Type>().and_then(offsets).unwrap_or_else(|| Column::Plain(array.clone()))
        };
        Packed { rows: batch.rows, decoded_bytes: batch.bytes, columns: batch.arrays.iter().map(pack).collect() }
    }

    /// The columns at these places.
    pub fn unpack(&self, places: &[usize]) -> Decoded {
        let arrays = places.iter().map(|&place| self.columns[place].unpack(self.rows)).collect();
        Decoded { rows: self.rows, bytes: self.decoded_bytes, arrays }
    }

    pub fn bytes(&self) -> usize {
        let held = |column: &Column| match column {
            Column::Plain(array) => array.get_array_memory_size(),
            Column::Offsets { bytes, nulls, .. } => {
                bytes.capacity() + nulls.as_ref().map_or(0, |nulls| nulls.buffer().capacity())
            }
        };
        size_of::<Packed>() + self.columns.iter().map(|column| size_of::<Column>() + held(column)).sum::<usize>()
    }
}

fn offsets(ints: &Int64Array) -> Option<Column> {
    let (least, greatest) = (*ints.values().iter().min()?, *ints.values().iter().max()?);
    let bits = (u64::BITS - greatest.abs_diff(least).leading_zeros()) as usize;
    if bits > BITS_MAX {
        return None;
    }
    let (mut bytes, mut word) = (vec![0; ints.len() * bits / 8 + WORD_BYTES], 0);
    for (row, value) in ints.values().iter().enumerate() {
        let (byte, bit) = (row * bits / 8, row * bits % 8);
        word |= value.abs_diff(least) << bit;
        bytes[byte..][..WORD_BYTES].copy_from_slice(&word.to_le_bytes());
        word >>= (bit + bits) / 8 * 8;
    }
    Some(Column::Offsets { least, bits, bytes, nulls: ints.nulls().cloned() })
}

impl Column {
    fn unpack(&self, rows: usize) -> ArrayRef {
        match self {
            Column::Plain(array) => array.clone(),
            Column::Offsets { least, bits, bytes, nulls } => {
                let value = |row: usize| {
                    let word = bytes[row * bits / 8..].first_chunk().expect("a word of padding follows");
                    least.wrapping_add_unsigned(u64::from_le_bytes(*word) >> (row * bits % 8) & ((1 << bits) - 1))
                };
                Arc::new(Int64Array::new((0..rows).map(value).collect(), nulls.clone()))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn integers_of_every_spread_come_back_as_they_were() {
        for bits in 0..=u64::BITS {
            let spread = u64::MAX.checked_shr(u64::BITS - bits).unwrap_or(0);
            for least in [i64::MIN, i64::MAX.wrapping_sub_unsigned(spread), -((spread / 2) as i64) - 1] {
                let offsets = (0..37_u64).map(|row| row.wrapping_mul(0x2545_f491_4f6c_dd1d) & spread).chain([spread]);
                let values = offsets.map(|offset| least.wrapping_add_unsigned(offset)).collect();
                let nulls = (0..38).map(|row| row % 5 > 0).collect();
                let arrays: Vec<ArrayRef> = vec![Arc::new(Int64Array::new(values, Some(nulls)))];
                let batch = Decoded { rows: 38, bytes: 0, arrays };
                assert_eq!(Packed::new(&batch).unpack(&[0]).arrays, batch.arrays, "{bits} bits from {least}");
            }
        }
    }
}
