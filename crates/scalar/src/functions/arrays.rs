//! Functions that build and search arrays.

use freshet_types::row::Field;
use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::array::{Array, DIMENSIONS_MAX, Dimension, check_elements};
use freshet_value::cast::{Coercion, cast, output};
use freshet_value::error::{check_length, mistyped};
use freshet_value::format::with_modifier;
use freshet_value::typing::element_type;

use super::polymorphic::CollationUse::{Characters, Equality, Order};
use super::polymorphic::Slot::{self, Any, ArrayOf, Element};
use super::polymorphic::{INT, Polymorphic, TEXT, TEXTS, function};
use super::system::cardinal_number;
use super::{Arguments, list, text};

const ARRAY: Slot = Slot::Array;

pub(super) static FUNCTIONS: &[Polymorphic] = &[
    function("||", &[ARRAY, ARRAY], ARRAY, concatenate).taking_nulls(),
    function("||", &[ARRAY, Element], ARRAY, |a| add(a, 0, 1)).taking_nulls(),
    function("||", &[Element, ARRAY], ARRAY, |a| add(a, 1, 0)).taking_nulls(),
    function("array_cat", &[ARRAY, ARRAY], ARRAY, concatenate).taking_nulls(),
    function("array_append", &[ARRAY, Element], ARRAY, |a| add(a, 0, 1)).taking_nulls(),
    function("array_prepend", &[Element, ARRAY], ARRAY, |a| add(a, 1, 0)).taking_nulls(),
    function("array_remove", &[ARRAY, Element], ARRAY, |a| unless_null(a, remove)).taking_nulls().using(Equality),
    function("array_replace", &[ARRAY, Element, Element], ARRAY, |a| unless_null(a, replace))
        .taking_nulls()
        .using(Equality),
    function("array_position", &[ARRAY, Element, INT], INT, |a| unless_null(a, position))
        .optional(1)
        .taking_nulls()
        .using(Equality),
    function("array_positions", &[ARRAY, Element], ArrayOf(Type::Int4), |a| {
        unless_null(a, |a| list(positions(a)?.into_iter().map(|it| Ok(Value::Int(it)))))
    })
    .taking_nulls()
    .using(Equality),
    function("array_dims", &[ARRAY], TEXT, |a| {
        let bounds =
            a.array(0)?.dimensions.iter().map(|it| format!("[{}:{}]", it.lower, it.upper())).collect::<String>();
        if bounds.is_empty() { Ok(Value::Null) } else { text(bounds) }
    }),
    function("array_to_string", &[ARRAY, TEXT, TEXT], TEXT, join).taking_nulls(),
    function("string_to_array", &[TEXT, TEXT, TEXT], TEXTS, |a| unless_null(a, split))
        .optional(1)
        .taking_nulls()
        .using(Characters),
    function("enum_range", &[Element], ARRAY, |a| match a.types[0] {
        Type::Enum(ty) => list(ty.labels.iter().map(|label| Ok(Value::Int(label.0.into())))),
        _ => Err(SqlError::new(SqlState::UNDEFINED_FUNCTION, "enum_range takes an enum")),
    })
    .taking_nulls(),
    // The bounds come in pairs.
    function("slice of", &[ARRAY, INT], ARRAY, slice).variadic(),
    // `ARRAY[a, b]` of arrays, and `array_agg` of them, whose elements are the stored forms.
    function("array of arrays", &[ARRAY], ARRAY, |a| stack(a.values.iter().map(Field::from))).variadic().taking_nulls(),
    function("stacked arrays", &[Any], Slot::Is(Type::Bytea), |a| match stack(a.array(0)?.elements.into_iter())? {
        stacked if Array::decode(&stacked)?.elements.is_empty() => {
            Err(bad_shape("cannot accumulate empty or null arrays"))
        }
        stacked => Ok(stacked),
    }),
    function("width_bucket", &[Element, ARRAY], INT, bucket).using(Order),
    function("array_fill", &[Element, ArrayOf(Type::Int4)], ARRAY, |a| {
        match a.array(1).map(|it| it.elements).as_deref() {
            Ok(&[Field::Int(length @ 0..)]) => list((0..length).map(|_| Ok(a.values[0].clone()))),
            _ => Err(SqlError::unsupported("array_fill of anything but one dimension")),
        }
    })
    .taking_nulls(),
    function("array of one", &[Element], ARRAY, |a| list([Ok(a.values[0].clone())])).taking_nulls(),
    function("checked array", &[ARRAY], ARRAY, |a| a.array(0)?.to_value()),
    function("array of names", &[ARRAY, INT], ARRAY, names),
    function("fit elements", &[ARRAY, INT], ARRAY, fit_elements),
    function("cardinal numbers", &[ARRAY], ARRAY, |a| a.array(0)?.map(cardinal_number)),
    function("cut to names", &[ARRAY], ARRAY, cut_to_names),
    function("array or empty", &[ARRAY], ARRAY, |a| or_empty(a, 0)?.to_value()).taking_nulls(),
];

fn cut_to_names(a: Arguments<'_>) -> SqlResult<Value> {
    a.array(0)?.map(|element| match element {
        Value::Text(name) => Ok(Value::Text(crate::names::truncated(&name).to_owned())),
        null => Ok(null),
    })
}

fn names(a: Arguments<'_>) -> SqlResult<Value> {
    let bytes_max = a.integer(1)? as usize;
    a.array(0)?.map(|element| match &element {
        Value::Text(name) if name.len() > bytes_max => Err(SqlError::unsupported("cutting the elements of an array")),
        _ => Ok(element),
    })
}

/// Gives each element the length or the precision that a type modifier stands for, as an explicit cast does.
fn fit_elements(a: Arguments<'_>) -> SqlResult<Value> {
    let from = element_type(a.types[0]).ok_or_else(mistyped)?;
    let to = with_modifier(from, a.integer(1)? as i32);
    a.array(0)?.map(|element| cast(element, from, to, Coercion::Explicit, &a.context.locale))
}

fn unless_null(a: Arguments<'_>, body: fn(Arguments<'_>) -> SqlResult<Value>) -> SqlResult<Value> {
    if a.values[0].is_null() { Ok(Value::Null) } else { body(a) }
}

fn or_empty(a: Arguments<'_>, index: usize) -> SqlResult<Array<'_>> {
    if a.values[index].is_null() { Ok(Array::list(Vec::new())) } else { a.array(index) }
}

fn bad_shape(message: &str) -> SqlError {
    SqlError::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message)
}

/// The first subscript.
fn lower_of_list(array: &Array<'_>) -> SqlResult<i32> {
    match array.dimensions[..] {
        [] => Ok(1),
        [only] => Ok(only.lower),
        _ => Err(SqlError::unsupported("this operation on an array of several dimensions")),
    }
}

fn list_from(lower: i32, elements: Vec<Field<'_>>) -> SqlResult<Value> {
    let mut array = Array::list(elements);
    array.dimensions.iter_mut().for_each(|dimension| dimension.lower = lower);
    array.to_value()
}

fn add(a: Arguments<'_>, array: usize, element: usize) -> SqlResult<Value> {
    let array = or_empty(a, array)?;
    let (lower, mut elements) = (lower_of_list(&array)?, array.elements);
    elements.insert(if element == 0 { 0 } else { elements.len() }, (&a.values[element]).into());
    list_from(lower, elements)
}

fn concatenate(a: Arguments<'_>) -> SqlResult<Value> {
    let (left, right) = (or_empty(a, 0)?, or_empty(a, 1)?);
    let (mut dimensions, added) = match (&left.dimensions[..], &right.dimensions[..]) {
        _ if a.values[1].is_null() => return Ok(a.values[0].clone()),
        ([], _) => return Ok(a.values[1].clone()),
        (_, []) => return Ok(a.values[0].clone()),
        ([_, ours @ ..], [first, theirs @ ..]) if ours == theirs => (left.dimensions.clone(), first.length),
        ([_, ours @ ..], theirs) if ours == theirs => (left.dimensions.clone(), 1),
        (ours, [_, theirs @ ..]) if ours == theirs => (right.dimensions.clone(), 1),
        _ => return Err(bad_shape("cannot concatenate incompatible arrays")),
    };
    dimensions[0].length += added;
    Array { dimensions, elements: [left.elements, right.elements].concat() }.to_value()
}

/// For each element, whether it is not distinct from the second argument.
fn matches(a: Arguments<'_>, array: &Array<'_>) -> SqlResult<Vec<bool>> {
    let key = |value: Field<'_>| (value != Field::Null).then(|| a.keys().of(value, a.types[1])).transpose();
    let wanted = key((&a.values[1]).into())?;
    array.elements.iter().map(|&element| Ok(key(element)? == wanted)).collect()
}

fn remove(a: Arguments<'_>) -> SqlResult<Value> {
    let array = a.array(0)?;
    let kept = array.elements.iter().zip(matches(a, &array)?).filter(|(_, found)| !found);
    list_from(lower_of_list(&array)?, kept.map(|(element, _)| *element).collect())
}

fn replace(a: Arguments<'_>) -> SqlResult<Value> {
    let mut array = a.array(0)?;
    for (found, element) in matches(a, &array)?.into_iter().zip(&mut array.elements) {
        *element = if found { (&a.values[2]).into() } else { *element };
    }
    array.to_value()
}

fn positions(a: Arguments<'_>) -> SqlResult<Vec<i64>> {
    let array = a.array(0)?;
    let subscripts = matches(a, &array)?.into_iter().zip(i64::from(lower_of_list(&array)?)..);
    Ok(subscripts.filter_map(|(found, subscript)| found.then_some(subscript)).collect())
}

fn position(a: Arguments<'_>) -> SqlResult<Value> {
    let start = match a.values.get(2) {
        Some(Value::Null) => return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "the start must not be null")),
        Some(_) => a.integer(2)?,
        None => i64::MIN,
    };
    Ok(positions(a)?.into_iter().find(|&it| it >= start).map_or(Value::Null, Value::Int))
}

/// The third argument stands for NULL.
fn join(a: Arguments<'_>) -> SqlResult<Value> {
    let (Type::Array(ty), Value::Bytes(_), Value::Text(separator)) = (a.types[0], &a.values[0], &a.values[1]) else {
        return Ok(Value::Null);
    };
    let (mut parts, mut bytes) = (Vec::new(), 0);
    for element in a.array(0)?.elements {
        parts.extend(match element {
            Field::Null => a.text(2).ok().map(str::to_owned),
            _ => Some(output(&element.to_value()?, *ty, &a.context.locale)?),
        });
        bytes += separator.len() + parts.last().map_or(0, String::len);
        check_length(bytes)?;
    }
    text(parts.join(separator))
}

/// With no separator, each character is an element. The third argument stands for NULL.
fn split(a: Arguments<'_>) -> SqlResult<Value> {
    let (source, null) = (a.text(0)?, a.values.get(2).and_then(|_| a.text(2).ok()));
    let element = |part: &str| if Some(part) == null { Ok(Value::Null) } else { text(part) };
    match a.text(1).ok() {
        _ if source.is_empty() => list([]),
        None => list(source.split_inclusive(|_| true).map(element)),
        Some("") => list([element(source)]),
        Some(separator) => list(source.split(separator).map(element)),
    }
}

/// How many of the thresholds, which must be sorted, the value has reached.
fn bucket(a: Arguments<'_>) -> SqlResult<Value> {
    let thresholds = a.array(1)?;
    lower_of_list(&thresholds)?;
    let key = |value| match value {
        Field::Null => Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "thresholds array must not contain NULLs")),
        _ => a.keys().of(value, a.types[0]),
    };
    let (value, keys) = (key(a.field(0))?, thresholds.elements.into_iter().map(key).collect::<SqlResult<Vec<_>>>()?);
    match keys.is_sorted() {
        true => Ok(Value::Int(keys.partition_point(|threshold| *threshold <= value) as i64)),
        false => Err(SqlError::unsupported("width_bucket with thresholds that are not sorted")),
    }
}

fn slice(a: Arguments<'_>) -> SqlResult<Value> {
    let array = a.array(0)?;
    if array.dimensions.len() < a.values.len() / 2 {
        return list([]);
    }
    let (mut offsets, mut dimensions) = (vec![0], Vec::new());
    for (index, dimension) in array.dimensions.iter().enumerate() {
        let bound = |at: usize| a.values.get(at).map(|_| a.integer(at)).transpose();
        let first = bound(2 * index + 1)?.unwrap_or(i64::MIN).max(dimension.lower.into());
        let last = bound(2 * index + 2)?.unwrap_or(i64::MAX).min(dimension.upper());
        if first > last {
            return list([]);
        }
        let start = |outer: i64| outer * i64::from(dimension.length) - i64::from(dimension.lower);
        offsets = offsets.into_iter().flat_map(|outer| start(outer) + first..=start(outer) + last).collect();
        dimensions.push(Dimension { length: (last - first + 1) as i32, lower: 1 });
    }
    let elements = offsets.into_iter().map(|offset| array.elements.get(offset as usize).copied().ok_or_else(mistyped));
    Array { dimensions, elements: elements.collect::<SqlResult<_>>()? }.to_value()
}

fn stack<'a>(parts: impl Iterator<Item = Field<'a>>) -> SqlResult<Value> {
    let (mut inner, mut elements, mut length) = (None, Vec::new(), 0);
    for part in parts {
        let part = if part == Field::Null { Array::list(Vec::new()) } else { Array::decode(part)? };
        if *inner.get_or_insert_with(|| part.dimensions.clone()) != part.dimensions {
            return Err(bad_shape("the parts of an array must have matching dimensions"));
        }
        check_elements(elements.len() + part.elements.len())?;
        elements.extend(part.elements);
        length += 1;
    }
    match inner.unwrap_or_default() {
        inner if inner.is_empty() => list([]),
        inner if inner.len() == DIMENSIONS_MAX => Err(bad_shape("an array has too many dimensions")),
        inner => Array { dimensions: [vec![Dimension { length, lower: 1 }], inner].concat(), elements }.to_value(),
    }
}
