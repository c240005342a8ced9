//! Arrays of any number of dimensions. The stored form is the dimensions, and then the elements as a row holds them.

use freshet_types::row::Field;
use freshet_types::wire::{Cursor, put_signed};
use freshet_types::{Malformed, SqlError, SqlResult, SqlState, Value};

use crate::error::{check_length, mistyped};

/// PostgreSQL's limit.
pub const DIMENSIONS_MAX: usize = 6;
/// Unpacked, so many take about as much memory as the longest value. A stored array may have more, and can still be shown.
const ELEMENTS_MAX: usize = 1 << 21;

pub fn check_elements(count: usize) -> SqlResult<()> {
    if count <= ELEMENTS_MAX {
        return Ok(());
    }
    let message = format!("array size exceeds the maximum allowed ({ELEMENTS_MAX})");
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}

/// The dimensions, and a cursor on the elements.
pub(crate) fn open<'a>(value: impl Into<Field<'a>>) -> SqlResult<(Vec<Dimension>, Cursor<'a>)> {
    let Field::Bytes(stored) = value.into() else { return Err(mistyped()) };
    let mut cursor = Cursor(stored);
    let dimensions = (0..cursor.byte()?)
        .map(|_| Ok(Dimension { length: cursor.signed()? as i32, lower: cursor.signed()? as i32 }))
        .collect::<Result<_, Malformed>>()?;
    Ok((dimensions, cursor))
}

/// Goes through the elements of a stored array of any length, and holds none of them.
pub fn each_element<'a>(array: Field<'a>, mut visit: impl FnMut(Field<'a>) -> SqlResult<()>) -> SqlResult<()> {
    let (_, mut cursor) = open(array)?;
    while !cursor.is_empty() {
        visit(Field::decode(&mut cursor)?)?;
    }
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dimension {
    pub length: i32,
    /// The first subscript, which is 1 unless it was given.
    pub lower: i32,
}

impl Dimension {
    pub fn upper(self) -> i64 {
        i64::from(self.lower) + i64::from(self.length) - 1
    }
}

pub struct Array<'a> {
    /// An empty array has none.
    pub dimensions: Vec<Dimension>,
    /// The last subscript varies fastest.
    pub elements: Vec<Field<'a>>,
}

impl<'a> Array<'a> {
    pub fn list(elements: Vec<Field<'a>>) -> Array<'a> {
        let dimension = Dimension { length: elements.len() as i32, lower: 1 };
        Array { dimensions: if elements.is_empty() { Vec::new() } else { vec![dimension] }, elements }
    }

    /// A stored array of one dimension, whose elements are all NULL.
    pub fn of_nulls(dimension: Dimension) -> Value {
        let mut null = Vec::new();
        Field::Null.encode(&mut null);
        let length = dimension.length as usize;
        Value::Bytes([header(&[dimension][..length.min(1)]), null.repeat(length)].concat())
    }

    pub fn decode(value: impl Into<Field<'a>>) -> SqlResult<Array<'a>> {
        let (dimensions, mut cursor) = open(value)?;
        check_elements(dimensions.iter().fold(1, |count, it| count.saturating_mul(it.length as usize)))?;
        let mut elements = Vec::new();
        while !cursor.is_empty() {
            elements.push(Field::decode(&mut cursor)?);
        }
        Ok(Array { dimensions, elements })
    }

    pub fn to_value(&self) -> SqlResult<Value> {
        let mut stored = header(&self.dimensions);
        for element in &self.elements {
            element.encode(&mut stored);
            check_length(stored.len())?;
        }
        Ok(Value::Bytes(stored))
    }

    /// An array of the same shape, with each element converted.
    pub fn map(&self, mut convert: impl FnMut(Value) -> SqlResult<Value>) -> SqlResult<Value> {
        let mut stored = header(&self.dimensions);
        for element in &self.elements {
            Field::from(&convert(element.to_value()?)?).encode(&mut stored);
            check_length(stored.len())?;
        }
        Ok(Value::Bytes(stored))
    }

    /// `None` unless there is a subscript within the bounds for each dimension.
    pub fn get(&self, subscripts: &[i64]) -> Option<Field<'a>> {
        let step = |offset: i64, (dimension, &subscript): (&Dimension, &i64)| {
            let within = subscript - i64::from(dimension.lower);
            (0..dimension.length.into()).contains(&within).then(|| offset * i64::from(dimension.length) + within)
        };
        let offset = self.dimensions.iter().zip(subscripts).try_fold(0, step)?;
        self.elements.get(offset as usize).copied().filter(|_| subscripts.len() == self.dimensions.len())
    }
}

/// The stored form of a list, given its elements as a row holds them.
pub fn stored_list(count: usize, elements: &[u8]) -> Vec<u8> {
    let dimension = [Dimension { length: count as i32, lower: 1 }];
    [&header(&dimension[..count.min(1)]), elements].concat()
}

/// The stored form, up to the elements.
pub(crate) fn header(dimensions: &[Dimension]) -> Vec<u8> {
    let mut stored = vec![dimensions.len() as u8];
    for dimension in dimensions {
        put_signed(&mut stored, dimension.length.into());
        put_signed(&mut stored, dimension.lower.into());
    }
    stored
}
