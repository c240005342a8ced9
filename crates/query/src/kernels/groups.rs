//! Numbers the groups of rows, as long as there are few.
//!
//! A key's value becomes one word of 128 bits, so short text is neither hashed byte by byte nor compared by a call. There is
//! a table for each key, which numbers pairs of a word and the row's number by the keys before it.

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use rustc_hash::FxHashMap;

const SLOT_BITS: u32 = 13;
const GROUPS_MAX: usize = 1 << (SLOT_BITS - 1);
const LONG_BYTES_MAX: usize = 64;

// A word's top byte is the length of the text in the other bytes, or one of these.
const SHORT_BYTES_MAX: usize = 15;
const LONG: u128 = 0xfe << 120;
const NULL: u128 = 0xff << 120;

/// For each length, the bits that the text takes.
const MASKS: [u128; SHORT_BYTES_MAX + 1] = {
    let (mut masks, mut length) = ([0; _], 0);
    while length < masks.len() {
        masks[length] = (1 << (8 * length)) - 1;
        length += 1;
    }
    masks
};

pub struct Groups(Vec<Table>);

struct Table {
    /// A word, the number by the keys before, and one more than its own number. A free slot is all zeros.
    slots: Vec<([u64; 2], u32, u32)>,
    count: usize,
    /// A number for each text that is too long for a word.
    long: FxHashMap<Box<[u8]>, usize>,
}

impl Groups {
    pub fn suit(ty: &DataType) -> bool {
        matches!(ty, DataType::Int64 | DataType::Utf8 | DataType::Binary | DataType::Boolean)
    }

    pub fn new(keys: usize) -> Groups {
        let table = |_| Table { slots: vec![([0; 2], 0, 0); 1 << SLOT_BITS], count: 0, long: FxHashMap::default() };
        Groups((0..keys).map(table).collect())
    }

    pub fn count(&self) -> usize {
        self.0.last().map_or(0, |table| table.count)
    }

    /// With room for a copy of each group's keys.
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|table| size_of_val(&table.slots[..]) + 2 * LONG_BYTES_MAX * self.count()).sum()
    }

    /// Each row's group. Groups are numbered in the order in which they first appear. After `None`, which means that there
    /// are too many or that a key is too long, it must not be asked again.
    pub fn number(&mut self, keys: &[ArrayRef]) -> Option<Vec<usize>> {
        let (mut numbers, mut words) = (vec![0; keys[0].len()], Vec::with_capacity(keys[0].len()));
        for (table, key) in self.0.iter_mut().zip(keys) {
            words.clear();
            table.words(key, &mut words)?;
            for (number, &word) in numbers.iter_mut().zip(&words) {
                *number = table.number([word as u64, (word >> 64) as u64], *number as u32)?;
            }
        }
        Some(numbers)
    }
}

impl Table {
    fn words(&mut self, key: &ArrayRef, words: &mut Vec<u128>) -> Option<()> {
        match key.data_type() {
            DataType::Int64 => {
                words.extend(key.as_primitive::<Int64Type>().values().iter().map(|&it| u128::from(it as u64)))
            }
            DataType::Boolean => words.extend(key.as_boolean().values().iter().map(u128::from)),
            DataType::Utf8 => {
                self.texts(key.as_string::<i32>().value_offsets(), key.as_string::<i32>().values(), words)?
            }
            _ => self.texts(key.as_binary::<i32>().value_offsets(), key.as_binary::<i32>().values(), words)?,
        }
        key.nulls().into_iter().for_each(|nulls| (!nulls.inner()).set_indices().for_each(|row| words[row] = NULL));
        Some(())
    }

    fn texts(&mut self, offsets: &[i32], bytes: &[u8], words: &mut Vec<u128>) -> Option<()> {
        words.resize(offsets.len() - 1, 0);
        for (word, (&start, &end)) in words.iter_mut().zip(offsets.iter().zip(&offsets[1..])) {
            let (start, length) = (start as usize, end.wrapping_sub(start) as usize);
            *word = match (bytes[start..].first_chunk(), MASKS.get(length)) {
                (Some(&with_more), Some(mask)) => u128::from_le_bytes(with_more) & mask | (length as u128) << 120,
                _ => self.word_of(&bytes[start..][..length])?,
            };
        }
        Some(())
    }

    #[inline(never)]
    fn word_of(&mut self, text: &[u8]) -> Option<u128> {
        if text.len() <= SHORT_BYTES_MAX {
            return Some(
                text.iter().rfold(0, |word, &byte| word << 8 | u128::from(byte)) | (text.len() as u128) << 120,
            );
        }
        let next = self.long.len();
        let number = match self.long.get(text) {
            Some(&number) => number,
            None if next == GROUPS_MAX || text.len() > LONG_BYTES_MAX => return None,
            None => *self.long.entry(text.into()).or_insert(next),
        };
        Some(LONG | number as u128)
    }

    #[inline(always)]
    fn number(&mut self, word: [u64; 2], before: u32) -> Option<usize> {
        let mixed = (word[0] ^ u64::from(before).rotate_left(40)).wrapping_mul(0x9e37_79b9_7f4a_7c15)
            ^ word[1].rotate_left(8).wrapping_mul(0xc2b2_ae3d_27d4_eb4f);
        let mut index = (mixed >> (u64::BITS - SLOT_BITS)) as usize;
        loop {
            match &mut self.slots[index] {
                (_, _, 0) if self.count == GROUPS_MAX => return None,
                free @ (_, _, 0) => {
                    self.count += 1;
                    *free = (word, before, self.count as u32);
                }
                &mut (found, found_before, number) if found == word && found_before == before => {
                    return Some(number as usize - 1);
                }
                _ => index = (index + 1) % (1 << SLOT_BITS),
            }
        }
    }
}
