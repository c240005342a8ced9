//! From an entry back to some values of its row, for a query that reads the index alone.
//!
//! ```text
//! index   (shop, placed) WHERE state = 'open'      entry   7 | noon
//! row     shop 7, placed noon, state 'open'
//! ```
//!
//! Only a type whose equal values are the same is restored. An entry has lost a numeric's scale, the
//! sign of a zero, and all of a collated text.

use std::borrow::Cow;

use freshet_types::row::{Field, tag};
use freshet_types::wire::Cursor;
use freshet_types::{Type, Value, key};
use freshet_value::compare::Comparison;

use super::part::{Form, NOT_NULL, Part};
use crate::scalar::{Expr, Scope};

/// How one of an index's inputs is known from an entry.
pub enum Origin {
    /// It is the part with this number.
    Part(usize),
    /// The predicate holds only for this value.
    Constant(Value),
}

impl Origin {
    /// The origin of the input with this number, whose type is `ty`. `scope` is the index's own.
    pub fn of(input: usize, ty: Type, parts: &[Part], predicate: &[Expr], scope: &Scope<'_>) -> Option<Origin> {
        let is_input = |value: &Expr| matches!(value, Expr::Column(number) if *number == input);
        let constant = predicate.iter().find_map(|condition| match condition {
            Expr::IsNull(value) if is_input(value) => Some(Value::Null),
            Expr::Not(value) if is_input(value) => Some(Value::Bool(false)),
            value if is_input(value) => Some(Value::Bool(true)),
            Expr::Compare { comparison: Comparison::Equal, operands }
                if is_exact(ty) && is_input(&operands[0]) && operands[1].is_fixed() =>
            {
                operands[1].value(scope).ok()
            }
            _ => None,
        });
        let mut readable = parts.iter().take_while(|part| stored_type(part).is_some());
        let part = readable.position(|part| is_input(&part.value) && part.form == Form::Plain && is_exact(part.ty));
        constant.map(Origin::Constant).or(part.filter(|_| is_exact(ty)).map(Origin::Part))
    }

    /// Appends the value to a row. `None` if it, or one before it in the entry, has been cut.
    #[inline]
    pub fn append(&self, parts: &[Part], entry: &[u8], row: &mut Vec<u8>) -> Option<()> {
        match self {
            Origin::Constant(value) => Field::from(value).encode(row),
            Origin::Part(number) => {
                let mut rest = entry;
                parts[..*number].iter().try_for_each(|part| take_value(part, &mut rest).map(drop))?;
                Field::from(&take_value(&parts[*number], &mut rest)?).encode(row);
            }
        }
        Some(())
    }
}

/// Appends so many NULLs to a row.
#[inline]
pub fn append_nulls(count: usize, row: &mut Vec<u8>) {
    row.extend(std::iter::repeat_n(tag::NULL, count));
}

/// Whether a key of this type gives back the very value that it was made of.
pub fn is_exact(ty: Type) -> bool {
    use Type::*;
    matches!(ty, Bool | Int2 | Int4 | Int8 | Text | Varchar(_) | Uuid | Date | Time | Timestamp | TimestampTz | Enum(_))
}

/// The type as whose key a part's bytes can be read, if only to find their end.
#[inline]
fn stored_type(part: &Part) -> Option<Type> {
    if part.form == Form::Plain { is_exact(part.ty).then_some(part.ty) } else { Some(Type::Bytea) }
}

/// Takes one part off the start of an entry.
#[inline]
fn take_value(part: &Part, entry: &mut &[u8]) -> Option<Value> {
    if *entry.split_off_first()? != NOT_NULL {
        return Some(Value::Null);
    }
    let bytes: Cow<[u8]> = if part.is_descending { entry.iter().map(|byte| !byte).collect() } else { (*entry).into() };
    let mut rest = Cursor(&bytes);
    let value = key::decode(&mut rest, stored_type(part)?).ok()?;
    *entry = &entry[entry.len() - rest.0.len()..];
    Some(value)
}
