//! The functions and operators of [ranges](freshet_value::known::range).

use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::array::Array;
use freshet_value::error::mistyped;
use freshet_value::format::parse_printed;
use freshet_value::known::range::{Cut, Range};
use freshet_value::known::{Known, range_in_array};

use super::polymorphic::Slot::{self, Is, Opaque};
use super::polymorphic::{BOOL, Polymorphic, TEXT, function};
use super::{Arguments, NUMERIC};

/// All the functions of one type of range.
macro_rules! of_range {
    ($name:literal, $oid:literal, $bound:expr) => {{
        const RANGE: Slot = Opaque($oid);
        const BOUND: Slot = Is($bound);
        [
            function($name, &[BOUND, BOUND, TEXT], RANGE, construct).optional(1).taking_nulls(),
            function("lower", &[RANGE], BOUND, |a| bound(a, 0)),
            function("upper", &[RANGE], BOUND, |a| bound(a, 1)),
            function("isempty", &[RANGE], BOOL, |a| test(a, |it| it.ends.is_none())),
            function("lower_inc", &[RANGE], BOOL, |a| test(a, |it| it.includes_bound(0))),
            function("upper_inc", &[RANGE], BOOL, |a| test(a, |it| it.includes_bound(1))),
            function("lower_inf", &[RANGE], BOOL, |a| test(a, |it| matches!(it.ends, Some([Cut::BeforeAll, _])))),
            function("upper_inf", &[RANGE], BOOL, |a| test(a, |it| matches!(it.ends, Some([_, Cut::AfterAll])))),
            function("@>", &[RANGE, RANGE], BOOL, |a| Ok(Value::Bool(range(a, 0)?.contains(&range(a, 1)?)))),
            function("<@", &[RANGE, RANGE], BOOL, |a| Ok(Value::Bool(range(a, 1)?.contains(&range(a, 0)?)))),
            function("@>", &[RANGE, BOUND], BOOL, |a| Ok(Value::Bool(range(a, 0)?.has(&a.values[1])))),
            function("<@", &[BOUND, RANGE], BOOL, |a| Ok(Value::Bool(range(a, 1)?.has(&a.values[0])))),
            function("&&", &[RANGE, RANGE], BOOL, |a| relate(a, overlap)),
            function("<<", &[RANGE, RANGE], BOOL, |a| relate(a, |x, y| x[1] <= y[0])),
            function(">>", &[RANGE, RANGE], BOOL, |a| relate(a, |x, y| y[1] <= x[0])),
            function("&<", &[RANGE, RANGE], BOOL, |a| relate(a, |x, y| x[1] <= y[1])),
            function("&>", &[RANGE, RANGE], BOOL, |a| relate(a, |x, y| x[0] >= y[0])),
            function("-|-", &[RANGE, RANGE], BOOL, |a| relate(a, |x, y| x[1] == y[0] || y[1] == x[0])),
            function("*", &[RANGE, RANGE], RANGE, |a| range(a, 0)?.intersection(range(a, 1)?).to_value()),
            function("+", &[RANGE, RANGE], RANGE, |a| range(a, 0)?.union(range(a, 1)?)?.to_value()),
            function("-", &[RANGE, RANGE], RANGE, |a| range(a, 0)?.difference(range(a, 1)?)?.to_value()),
            function("range_merge", &[RANGE, RANGE], RANGE, |a| range(a, 0)?.merged(range(a, 1)?).to_value()),
        ]
    }};
}

pub(super) static FUNCTIONS: &[Polymorphic] = [
    of_range!("int4range", 3904, Type::Int4),
    of_range!("int8range", 3926, Type::Int8),
    of_range!("numrange", 3906, NUMERIC),
    of_range!("daterange", 3912, Type::Date),
    of_range!("tsrange", 3908, Type::Timestamp),
    of_range!("tstzrange", 3910, Type::TimestampTz),
]
.as_flattened();

/// The operators, with `ANY` or `ALL` of an array of ranges. The last two arguments are the symbol, and whether it is `ALL`.
pub(super) static OF_ARRAYS: &[Polymorphic] =
    &[function("against each range", &[Slot::Any, Slot::Any, TEXT, BOOL], BOOL, against_each).taking_nulls()];

fn against_each(a: Arguments<'_>) -> SqlResult<Value> {
    let (Value::Text(ranges), symbol, is_all) = (&a.values[1], a.text(2)?, a.values[3] == Value::Bool(true)) else {
        return Ok(Value::Null);
    };
    let (ranges, mut is_unknown) = (parse_printed(ranges, Type::array_of(Type::Text))?, false);
    let bounds = bound_type(range_in_array(a.types[1]).ok_or_else(mistyped)?)?;
    let own = (Known::of(a.types[0]).is_some() && !a.values[0].is_null()).then(|| range(a, 0)).transpose()?;
    for element in Array::decode(&ranges)?.elements {
        let (Value::Text(element), false) = (element.to_value()?, a.values[0].is_null()) else {
            is_unknown = true;
            continue;
        };
        let other = Range::of(&element, bounds)?;
        let holds = match (&own, symbol) {
            (None, _) => other.has(&a.values[0]),
            (Some(own), "<@") => other.contains(own),
            (Some(own), "@>") => own.contains(&other),
            (Some(own), _) => own.relates(&other, overlap),
        };
        if holds != is_all {
            return Ok(Value::Bool(holds));
        }
    }
    Ok(if is_unknown { Value::Null } else { Value::Bool(is_all) })
}

fn overlap(x: &[Cut; 2], y: &[Cut; 2]) -> bool {
    x[0] < y[1] && y[0] < x[1]
}

fn bound_type(range: Type) -> SqlResult<Type> {
    if let Some(Known::Range(ty)) = Known::of(range) { Ok(ty) } else { Err(mistyped()) }
}

fn range(a: Arguments<'_>, index: usize) -> SqlResult<Range> {
    Range::of(a.text(index)?, bound_type(a.types[index])?)
}

fn construct(a: Arguments<'_>) -> SqlResult<Value> {
    if a.values.get(2).is_some_and(Value::is_null) {
        return Err(SqlError::new(SqlState::DATA_EXCEPTION, "range constructor flags argument must not be null"));
    }
    Range::new(a.values[0].clone(), a.values[1].clone(), a.text_or(2, "[)")?, bound_type(a.returns)?)?.to_value()
}

fn bound(a: Arguments<'_>, end: usize) -> SqlResult<Value> {
    Ok(range(a, 0)?.ends.map_or(Value::Null, |ends| ends[end].value()))
}

fn test(a: Arguments<'_>, test: fn(&Range) -> bool) -> SqlResult<Value> {
    Ok(Value::Bool(test(&range(a, 0)?)))
}

fn relate(a: Arguments<'_>, test: fn(&[Cut; 2], &[Cut; 2]) -> bool) -> SqlResult<Value> {
    Ok(Value::Bool(range(a, 0)?.relates(&range(a, 1)?, test)))
}
