//! Reading a table by column: what a report asks of a [`View`](crate::database::View), and what it is handed.

use std::ops::RangeInclusive;

use crate::SqlResult;
use crate::cell::{Cell, Content, Kind, Shape};

/// What a scan will be asked for. Columns are named by their places in a [row](crate::row).
#[derive(Clone, Debug, Default)]
pub struct Wanted {
    pub places: Vec<usize>,
    /// What the reader adds to a row that is older than these columns: the [values](crate::Column::missing) that it lacks.
    pub missing_bytes: usize,
    /// A row may be left out if, at one of these places, it has NULL or an integer, date or time beyond the bounds.
    pub bounds: Vec<(usize, RangeInclusive<i64>)>,
    /// If so, the rows need not come in key order, and only `places` may be read. It pays for a large range.
    pub in_any_order: bool,
    /// About how many of the table's bytes the query reads, in this scan and those beside it. `None` stands for all.
    pub query_bytes: Option<u64>,
}

/// Rows, a batch at a time. No column is read until it is asked for, and then only in the rows that are kept.
pub trait ColumnScan: Send {
    /// Moves to the next batch, and says how many rows it has. That may be none, so that no step takes long.
    fn advance(&mut self, rows_max: usize) -> SqlResult<Option<usize>>;

    /// Narrows the batch to these of its rows, which ascend.
    fn keep(&mut self, rows: &[u32]);

    fn read(&mut self, place: usize) -> SqlResult<Values>;
}

/// The values that some rows have at one place. `numbers` and `strings` have an entry for every row, or are empty.
#[derive(Debug)]
pub struct Values {
    pub rows: usize,
    /// How many there will be, so that each vector is allocated once.
    pub rows_expected: usize,
    /// Of every row, if `kinds` is empty.
    pub kind: Kind,
    pub kinds: Vec<Kind>,
    pub numbers: Vec<i64>,
    pub strings: Strings,
    /// If there are codes, `strings` is a dictionary instead, and each row has the index of an entry.
    pub codes: Option<Vec<i64>>,
}

/// Strings, back to back.
#[derive(Debug)]
pub struct Strings {
    /// Where each begins, and where the last ends.
    pub offsets: Vec<i32>,
    pub bytes: Vec<u8>,
}

impl Strings {
    pub fn count(&self) -> usize {
        self.offsets.len() - 1
    }

    pub fn get(&self, index: usize) -> &[u8] {
        &self.bytes[self.offsets[index] as usize..self.offsets[index + 1] as usize]
    }

    #[inline]
    pub fn push(&mut self, string: &[u8]) {
        self.bytes.extend_from_slice(string);
        self.offsets.push(self.bytes.len().try_into().expect("a batch is bounded"));
    }
}

impl Default for Values {
    fn default() -> Values {
        let strings = Strings { offsets: vec![0], bytes: Vec::new() };
        Values {
            rows: 0,
            rows_expected: 0,
            kind: Kind::ABSENT,
            kinds: Vec::new(),
            numbers: Vec::new(),
            strings,
            codes: None,
        }
    }
}

impl Values {
    pub fn cell(&self, row: usize) -> Cell<'_> {
        let kind = self.kinds.get(row).copied().unwrap_or(self.kind);
        let content = match kind.shape() {
            None | Some(Shape::Nothing) => Content::Nothing,
            Some(Shape::Counted | Shape::Fixed(_)) => {
                Content::String(self.strings.get(self.codes.as_ref().map_or(row, |codes| codes[row] as usize)))
            }
            Some(_) => Content::Number(self.numbers[row]),
        };
        Cell { kind, content }
    }

    pub fn push(&mut self, Cell { kind, content }: Cell) {
        match content {
            Content::Nothing => {}
            Content::Number(number) => self.padded_numbers().push(number),
            Content::String(string) => {
                let code = self.strings.count() as i64;
                self.padded_strings().push(string);
                self.codes.iter_mut().for_each(|codes| codes.push(code));
            }
        }
        self.add_rows(kind, 1);
    }

    /// Counts rows whose numbers and strings, if they have any, have been added.
    #[inline]
    pub fn add_rows(&mut self, kind: Kind, rows: usize) {
        if self.rows == 0 {
            self.kind = kind;
        } else if kind != self.kind || !self.kinds.is_empty() {
            self.padded_kinds().extend(std::iter::repeat_n(kind, rows));
        }
        self.rows += rows;
    }

    /// With an entry for each row so far.
    #[inline]
    pub fn padded_kinds(&mut self) -> &mut Vec<Kind> {
        pad(&mut self.kinds, self.rows, self.rows_expected, self.kind)
    }

    #[inline]
    pub fn padded_numbers(&mut self) -> &mut Vec<i64> {
        pad(&mut self.numbers, self.rows, self.rows_expected, 0)
    }

    /// Pads the codes instead, if there are any.
    #[inline]
    pub fn padded_strings(&mut self) -> &mut Strings {
        let Strings { offsets, bytes } = &mut self.strings;
        match &mut self.codes {
            Some(codes) => _ = pad(codes, self.rows, self.rows_expected, 0),
            None => _ = pad(offsets, self.rows + 1, self.rows_expected + 1, bytes.len() as i32),
        }
        &mut self.strings
    }

    /// Its row `i` is row `order[i]` of these, which are finished.
    pub fn reordered(self, order: &[u32]) -> Values {
        fn reorder<T: Copy>(values: Vec<T>, order: &[u32]) -> Vec<T> {
            if values.is_empty() { values } else { order.iter().map(|&row| values[row as usize]).collect() }
        }
        let mut strings = self.strings;
        if self.codes.is_none() && strings.count() > 0 {
            let empty = Strings { offsets: vec![0], bytes: Vec::with_capacity(strings.bytes.len()) };
            let unordered = std::mem::replace(&mut strings, empty);
            order.iter().for_each(|&row| strings.push(unordered.get(row as usize)));
        }
        let (kinds, numbers) = (reorder(self.kinds, order), reorder(self.numbers, order));
        Values { kinds, numbers, strings, codes: self.codes.map(|codes| reorder(codes, order)), ..self }
    }

    /// Comes after the last row.
    pub fn finish(mut self) -> Values {
        if !self.numbers.is_empty() {
            self.padded_numbers();
        }
        if self.strings.count() > 0 {
            self.padded_strings();
        }
        self
    }
}

#[inline]
fn pad<T: Clone>(values: &mut Vec<T>, length: usize, length_expected: usize, filler: T) -> &mut Vec<T> {
    values.reserve_exact(length_expected.saturating_sub(values.len()));
    values.resize(length, filler);
    values
}
