//! Calls that take or give a `timetz`. The table of functions has no opaque types, so there such a value is text.

use freshet_types::{Interned, OpaqueType, SqlResult, Type, TypeName};
use freshet_value::composite::built_in_name;
use freshet_value::typing::is_string;

use super::{Binder, Typed};

const TIMETZ: u32 = 1266;
const TIMETZ_ARRAY: u32 = 1270;

pub(super) fn is_zoned_time(value: &Typed) -> bool {
    matches!(value.ty, Some(Type::Opaque(it)) if it.name.oid == TIMETZ)
}

fn as_zoned_time(text: Typed) -> Typed {
    let spelled = "time with time zone".into();
    let name = TypeName { array_oid: TIMETZ_ARRAY, spelled, ..built_in_name(TIMETZ, "timetz") };
    Typed::new(text.expr, Type::Opaque(Interned::new(OpaqueType { name, ..OpaqueType::default() })))
}

fn as_text(time: &Typed) -> Typed {
    Typed::new(time.expr.clone(), Type::Text)
}

impl Binder<'_> {
    /// `current_time`, with or without its precision.
    pub(super) fn current_time(&mut self, arguments: Vec<Typed>) -> SqlResult<Typed> {
        self.call("current_time", arguments).map(as_zoned_time)
    }

    /// A `timetz` without its offset.
    pub(super) fn without_zone(&mut self, time: &Typed) -> SqlResult<Typed> {
        self.call("time of timetz", vec![as_text(time)])
    }

    /// `None` unless the function is one that replicas have for a `timetz`, and is given one.
    pub(super) fn zoned_time_call(&mut self, name: &str, arguments: &[Typed]) -> SqlResult<Option<Typed>> {
        let [first, time] = arguments else { return Ok(None) };
        Ok(match name {
            _ if !is_zoned_time(time) || !first.ty.is_none_or(is_string) => None,
            "timezone" => Some(as_zoned_time(self.call("timezone of timetz", vec![first.clone(), as_text(time)])?)),
            "extract" | "date_part" => {
                let arguments = vec![self.call("field of timetz", vec![first.clone()])?, self.without_zone(time)?];
                Some(self.call(name, arguments)?)
            }
            _ => None,
        })
    }
}
