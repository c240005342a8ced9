//! Functions that take values of many types, and so are told which: those of arrays, and those that compare by
//! [sort keys](crate::sort_key).

use freshet_types::row::Field;
use freshet_types::wire::Cursor;
use freshet_types::{SqlResult, Type, Value};

use crate::array::{Array, open};
use crate::cast::output;
use crate::compare::Comparison;
use crate::error::{check_length, mistyped};
use crate::sort_key::SortKeys;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Generic {
    SortKey,
    /// A value behind its sort key, as bytes. The least of these holds the least value.
    BehindKey,
    /// Undoes [`Generic::BehindKey`].
    WithoutKey,
    /// A citext as text, for an operator that the extension defines.
    CitextOperand,
    /// GREATEST and LEAST: the first value that no other beats.
    Extreme(Comparison),
    NullIf,
    /// Whether all the fields of an opaque row are NULL, or whether none is.
    AllFieldsNull,
    NoFieldNull,
    /// `ARRAY[a, b]`
    MakeArray,
    /// `array[i][j]`
    Subscript,
    /// `value = ANY (array)`, or `ALL`.
    Quantified {
        comparison: Comparison,
        is_all: bool,
    },
    /// `@>`
    Contains,
    /// `&&`
    Overlaps,
    Cardinality,
    ArrayDimensions,
    ArrayLength,
    ArrayLower,
    ArrayUpper,
    ArrayToString,
}

/// The values have the types, which the binder has checked.
#[derive(Clone, Copy)]
pub struct Operands<'a> {
    pub values: &'a [Value],
    pub types: &'a [Type],
    pub keys: SortKeys<'a>,
}

impl Generic {
    /// For EXPLAIN.
    pub fn name(self) -> String {
        format!("{self:?}").chars().take_while(char::is_ascii_alphabetic).collect::<String>().to_lowercase()
    }

    pub fn apply(self, operands: Operands<'_>) -> SqlResult<Value> {
        let Operands { values, types, .. } = operands;
        let array = |index: usize| Array::decode(&values[index]);
        let key = || operands.keys.of((&values[0]).into(), types[0]);
        Ok(match (self, values) {
            (Generic::MakeArray, _) => Array::list(values.iter().map(Field::from).collect()).to_value()?,
            (Generic::Extreme(beats), _) => extreme(beats, operands)?,
            (Generic::AllFieldsNull | Generic::NoFieldNull, [Value::Null]) => {
                Value::Bool(self == Generic::AllFieldsNull)
            }
            (Generic::Quantified { comparison, is_all }, [_, Value::Bytes(_)]) => {
                quantified(comparison, is_all, &array(1)?, operands)?.map_or(Value::Null, Value::Bool)
            }
            (Generic::NullIf, [value, Value::Null]) => value.clone(),
            _ if values.iter().any(Value::is_null) => Value::Null,

            (Generic::SortKey, _) => Value::Bytes(key()?),
            (Generic::CitextOperand, [value]) => value.clone(),
            (Generic::BehindKey, [value]) => {
                let mut bytes = key()?;
                let key_length = bytes.len() as u32;
                Field::from(value).encode(&mut bytes);
                bytes.extend(key_length.to_be_bytes());
                Value::Bytes(bytes)
            }
            (Generic::WithoutKey, [Value::Bytes(bytes)]) => {
                let value = bytes.last_chunk().and_then(|&length| bytes.get(u32::from_be_bytes(length) as usize..));
                Field::decode(&mut Cursor(value.ok_or_else(mistyped)?))?.to_value()?
            }
            (Generic::NullIf, [value, other]) => {
                let is_equal = key()? == operands.keys.of(other.into(), types[1])?;
                if is_equal { Value::Null } else { value.clone() }
            }
            (Generic::AllFieldsNull, [Value::Text(row)]) => Value::Bool(fields(row).all(str::is_empty)),
            (Generic::NoFieldNull, [Value::Text(row)]) => Value::Bool(!fields(row).any(str::is_empty)),
            (Generic::Subscript, [_, subscripts @ ..]) => {
                let subscripts = subscripts.iter().map(integer).collect::<SqlResult<Vec<_>>>()?;
                array(0)?.get(&subscripts).unwrap_or(Field::Null).to_value()?
            }
            (Generic::Contains | Generic::Overlaps, _) => {
                let (mut held, wanted) = (operands.element_keys(0)?, operands.element_keys(1)?);
                held.sort_unstable();
                let is_held = |key: &Option<_>| key.is_some() && held.binary_search(key).is_ok();
                Value::Bool(if self == Generic::Contains {
                    wanted.iter().all(is_held)
                } else {
                    wanted.iter().any(is_held)
                })
            }
            (Generic::Cardinality, _) => {
                let lengths = open(&values[0])?.0.into_iter().map(|it| i64::from(it.length));
                Value::Int(lengths.reduce(|product, length| product * length).unwrap_or(0))
            }
            (Generic::ArrayDimensions, _) => match open(&values[0])?.0.len() {
                0 => Value::Null,
                count => Value::Int(count as i64),
            },
            (Generic::ArrayLength | Generic::ArrayLower | Generic::ArrayUpper, [_, Value::Int(number)]) => {
                match (open(&values[0])?.0.get((number - 1) as usize), self) {
                    (None, _) => Value::Null,
                    (Some(dimension), Generic::ArrayLength) => Value::Int(dimension.length.into()),
                    (Some(dimension), Generic::ArrayLower) => Value::Int(dimension.lower.into()),
                    (Some(dimension), _) => Value::Int(dimension.upper()),
                }
            }
            (Generic::ArrayToString, [_, Value::Text(separator)]) => joined(&array(0)?, separator, operands)?,
            _ => return Err(mistyped()),
        })
    }
}

impl Operands<'_> {
    fn element_type(self, index: usize) -> SqlResult<Type> {
        if let Type::Array(element) = self.types[index] { Ok(*element) } else { Err(mistyped()) }
    }

    /// `None` for a NULL, which equals nothing.
    fn element_keys(self, index: usize) -> SqlResult<Vec<Option<Vec<u8>>>> {
        let (ty, keys) = (self.element_type(index)?, self.keys);
        let key = |element| (element != Field::Null).then(|| keys.of(element, ty)).transpose();
        Array::decode(&self.values[index])?.elements.into_iter().map(key).collect()
    }
}

fn integer(value: &Value) -> SqlResult<i64> {
    if let Value::Int(value) = value { Ok(*value) } else { Err(mistyped()) }
}

fn extreme(beats: Comparison, operands: Operands<'_>) -> SqlResult<Value> {
    let mut best: Option<(Vec<u8>, &Value)> = None;
    for value in operands.values.iter().filter(|value| !value.is_null()) {
        let key = operands.keys.of(value.into(), operands.types[0])?;
        if best.as_ref().is_none_or(|best| beats.holds(key.cmp(&best.0))) {
            best = Some((key, value));
        }
    }
    Ok(best.map_or(Value::Null, |(_, value)| value.clone()))
}

/// `None` is unknown.
fn quantified(
    comparison: Comparison,
    is_all: bool,
    array: &Array<'_>,
    operands: Operands<'_>,
) -> SqlResult<Option<bool>> {
    let (value, ty, keys) = (&operands.values[0], operands.types[0], operands.keys);
    if value.is_null() {
        return Ok(array.elements.is_empty().then_some(is_all));
    }
    let (key, mut result) = (keys.of(value.into(), ty)?, Some(is_all));
    for &element in &array.elements {
        if element == Field::Null {
            result = None;
        } else if comparison.holds(key.cmp(&keys.of(element, ty)?)) != is_all {
            return Ok(Some(!is_all));
        }
    }
    Ok(result)
}

fn joined(array: &Array<'_>, separator: &str, operands: Operands<'_>) -> SqlResult<Value> {
    let mut text = String::new();
    for (index, element) in array.elements.iter().filter(|element| **element != Field::Null).enumerate() {
        text += if index > 0 { separator } else { "" };
        text += &output(&element.to_value()?, operands.element_type(0)?, operands.keys.locale)?;
        check_length(text.len())?;
    }
    Ok(Value::Text(text))
}

/// The fields of a row as it is printed, such as `(1,,"a,b")`. A NULL is empty, and a quote within quotes is doubled.
fn fields(row: &str) -> impl Iterator<Item = &str> {
    let mut is_quoted = false;
    row.get(1..row.len().saturating_sub(1)).unwrap_or_default().split(move |character| {
        is_quoted ^= character == '"';
        character == ',' && !is_quoted
    })
}
