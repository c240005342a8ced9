//! An index that this node keeps, and the entries that it gives a row.

use std::sync::Arc;

use freshet_types::index::{CannotTell, Entries, Index, IndexId};
use freshet_types::row::Field;
use freshet_types::wire::Cursor;
use freshet_types::{SqlError, SqlResult, Value};
use freshet_value::compare::ValueSet;
use freshet_value::locale::Locale;
use rustc_hash::FxHashSet;

use super::part::Part;
use super::restore::{Origin, append_nulls};
use super::statistics::Statistics;
use super::tokens::Tokenizer;
use crate::scalar::{Expr, Scope};
use crate::statement::Context;

/// An index with no more inputs than this reads them without allocating.
const INLINE_INPUTS: usize = 6;
/// A value's first tokens are not looked at for repeats, which the store drops anyway.
const TOKENS_WITH_REPEATS: usize = 2048;
/// A value with more distinct tokens gets none, and its row is a candidate for every probe.
const TOKENS_MAX: usize = 100_000;

/// An index whose definition has been bound to one definition of its table.
pub struct KeptIndex {
    pub name: String,
    pub kind: Kind,
    pub is_unique: bool,
    pub parts: Vec<Part>,
    /// A row has entries only if it meets all of these.
    pub predicate: Vec<Expr>,
    /// The table's columns that the expressions read, ascending. [`Expr::Column`] indexes this.
    pub columns: Vec<usize>,
    /// For each of `columns`, its place in a stored row, and its value in a row that ends before that.
    pub(super) places: Vec<usize>,
    pub(super) missing: Vec<Value>,
    /// For each of `columns`, how an entry tells its value, if it does.
    pub(super) origins: Vec<Option<Origin>>,
    pub(super) sets: Vec<ValueSet>,
    pub(super) context: Arc<Context>,
    pub(super) id: IndexId,
    pub statistics: Arc<Statistics>,
}

/// How an index's parts become entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// One entry, with each [part](super::part) in turn.
    Sorted,
    /// An entry for each [token](super::tokens) of each part.
    Inverted,
}

impl KeptIndex {
    /// The scope of the index's own expressions, for a row that has these inputs.
    pub fn scope<'s>(&'s self, inputs: &'s [Field<'s>]) -> Scope<'s> {
        Scope { row: inputs, parameters: &[], sets: &self.sets, context: &self.context }
    }

    /// The locale in which entries are made.
    pub fn locale(&self) -> &Locale {
        &self.context.locale
    }

    /// Whether the predicate leaves one of the table's columns a single value.
    pub fn fixes(&self, column: usize) -> bool {
        self.columns.binary_search(&column).is_ok_and(|input| matches!(self.origins[input], Some(Origin::Constant(_))))
    }

    fn origin_at(&self, place: usize) -> Option<&Origin> {
        self.origins[self.places.iter().position(|&input| input == place)?].as_ref()
    }

    fn write_entries(&self, row: &[u8], out: &mut Entries) -> SqlResult<()> {
        let (mut inline, mut spilled) = ([Field::Null; INLINE_INPUTS], Vec::new());
        let inputs = inline.get_mut(..self.places.len()).unwrap_or_else(|| {
            spilled.resize(self.places.len(), Field::Null);
            &mut spilled
        });
        self.read_inputs(row, inputs)?;
        let scope = self.scope(inputs);
        for condition in &self.predicate {
            if !condition.holds(&scope)? {
                return Ok(());
            }
        }
        for (number, part) in self.parts.iter().enumerate() {
            part.value.inspect(&scope, |value| self.write_part(number, value, out))??;
        }
        Ok(())
    }

    fn read_inputs<'r>(&'r self, row: &'r [u8], inputs: &mut [Field<'r>]) -> SqlResult<()> {
        let (mut row, mut next_place) = (Cursor(row), 0);
        for ((input, &place), missing) in inputs.iter_mut().zip(&self.places).zip(&self.missing) {
            for _ in next_place..=place {
                *input = if row.is_empty() { missing.into() } else { Field::decode(&mut row)? };
            }
            next_place = place + 1;
        }
        Ok(())
    }

    fn write_part(&self, number: usize, value: Field<'_>, out: &mut Entries) -> SqlResult<()> {
        let part = &self.parts[number];
        if self.kind == Kind::Inverted {
            return self.write_tokens(number, value, out);
        }
        part.append_value(value, self.locale(), out.bytes())?;
        if number + 1 < self.parts.len() {
            out.end_column();
        } else {
            out.end_entry();
        }
        Ok(())
    }

    /// Drops repeats as they are met, since a long document may have millions.
    fn write_tokens(&self, number: usize, value: Field<'_>, out: &mut Entries) -> SqlResult<()> {
        let (mut count, mut seen) = (0, FxHashSet::<Box<[u8]>>::default());
        let mut take = |token: &[u8]| {
            count += 1;
            if count <= TOKENS_WITH_REPEATS
                || seen.len() <= TOKENS_MAX && !seen.contains(token) && seen.insert(token.into())
            {
                out.bytes().extend_from_slice(token);
                out.end_entry();
            }
        };
        Tokenizer::of(self.locale(), number).value(value, &self.parts[number], &mut take)?;
        if seen.len() > TOKENS_MAX {
            Err(SqlError::unsupported("indexing a value with so many tokens"))
        } else {
            Ok(())
        }
    }
}

impl Index for KeptIndex {
    fn id(&self) -> IndexId {
        self.id
    }

    fn inputs(&self) -> &[usize] {
        &self.places
    }

    fn entries(&self, row: &[u8], out: &mut Entries) -> Result<(), CannotTell> {
        self.write_entries(row, out).map_err(|_| CannotTell)
    }

    fn can_restore(&self, places: &[usize]) -> bool {
        places.iter().all(|&place| self.origin_at(place).is_some())
    }

    fn restore(&self, entry: &[u8], places: &[usize], row: &mut Vec<u8>) -> bool {
        row.clear();
        let mut next_place = 0;
        places.iter().all(|&place| {
            append_nulls(place - std::mem::replace(&mut next_place, place + 1), row);
            self.origin_at(place).and_then(|origin| origin.append(&self.parts, entry, row)).is_some()
        })
    }
}
