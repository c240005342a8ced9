//! Functions that build rows and take them apart. The binder gives each call the type of its result.

use freshet_types::row::Field;
use freshet_types::wire::Cursor;
use freshet_types::{SqlResult, Value};
use freshet_value::composite::{compose, field_texts, field_value};
use freshet_value::error::mistyped;

use super::Arguments;
use super::polymorphic::Slot::Any;
use super::polymorphic::{INT, Polymorphic, function};

pub(super) static FUNCTIONS: &[Polymorphic] = &[
    function("row of", &[Any], Any, |a| compose(a.values.iter().zip(a.types.iter().copied()), &a.context.locale))
        .variadic()
        .taking_nulls(),
    function("field of row", &[Any, INT], Any, |a| {
        field_value(field_texts(a.text(0)?)?.get(a.integer(1)? as usize).ok_or_else(mistyped)?.as_deref(), a.returns)
    }),
    function("field of encoded row", &[Any, INT], Any, field_of_encoded_row),
];

fn field_of_encoded_row(a: Arguments<'_>) -> SqlResult<Value> {
    let mut row = Cursor(a.bytes(0)?);
    (0..a.integer(1)?).try_for_each(|_| Field::decode(&mut row).map(drop))?;
    Ok(Field::decode(&mut row)?.to_value()?)
}
