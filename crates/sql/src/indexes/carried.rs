//! The columns that an index with `INCLUDE` carries, so that a query can read them without its rows.
//!
//! ```text
//! index   (shop) INCLUDE (fee)      entry   7 | length, the fee as a row has it, length |
//! ```
//!
//! They are the entry's last column, and are read from its end. Values that are too long are left
//! out, with a length of zero, and their rows are fetched.

use freshet_types::row::Field;
use freshet_types::wire::Cursor;
use freshet_types::{SqlResult, Value};

const CARRIED_BYTES_MAX: usize = 200;

/// For each carried column, in the order of a row: its place there, and its value in a row that ends before that.
#[derive(Debug, Default)]
pub struct Carried(pub Vec<(usize, Value)>);

impl Carried {
    /// Whether the column at this place is carried.
    pub fn has(&self, place: usize) -> bool {
        self.0.iter().any(|(own, _)| *own == place)
    }

    /// Appends the last column of a row's entry.
    pub fn write(&self, row: &[u8], out: &mut Vec<u8>) -> SqlResult<()> {
        let (mut row, mut next_place, start) = (Cursor(row), 0, out.len());
        out.push(0);
        for (place, missing) in &self.0 {
            let mut value = Field::Null;
            for _ in std::mem::replace(&mut next_place, place + 1)..=*place {
                value = if row.is_empty() { missing.into() } else { Field::decode(&mut row)? };
            }
            let is_long = matches!(value, Field::Text(bytes) | Field::Bytes(bytes) if bytes.len() > CARRIED_BYTES_MAX);
            if !is_long {
                value.encode(out);
            }
            if is_long || out.len() - start > CARRIED_BYTES_MAX {
                out.truncate(start + 1);
                return Ok(());
            }
        }
        out[start] = (out.len() - start - 1) as u8;
        out.push(out[start]);
        Ok(())
    }

    /// Appends the value at `place` to a row. `None` if the entry lacks it.
    #[inline]
    pub fn restore(&self, entry: &[u8], place: usize, row: &mut Vec<u8>) -> Option<()> {
        let (&length, rest) = entry.split_last()?;
        let mut values = Cursor(&rest[rest.len().checked_sub(length.into())?..]);
        let number = self.0.iter().position(|(own, _)| *own == place)?;
        std::iter::from_fn(|| Field::decode(&mut values).ok()).nth(number).map(|value| value.encode(row))
    }
}
