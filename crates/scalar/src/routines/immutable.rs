//! What an index may compute. Its entries are made with no session, and so must not depend on one.
//!
//! The source takes a function's word that it is `IMMUTABLE`. Here each statement of its body is
//! judged when it is reached, and a row for which that fails is a candidate for every probe.

use freshet_types::{SqlError, Type, Value};
use freshet_value::locale::Locale;
use freshet_value::typing::{element_type, is_string};

use super::definitions::{may_reach_further, names_built_in};
use crate::{Expr, Volatility};

/// The error for what is not [the same everywhere](is_same_everywhere).
pub fn depends_on_session() -> SqlError {
    SqlError::unsupported("an index that depends on the time, a time zone or a setting")
}

/// Whether a node gives every session the same result, for good. PostgreSQL calls a conversion to a
/// named zone immutable, but the zone's rules change. And nobody has checked an operator's own index.
pub fn is_same_everywhere(node: &Expr, locale: &Locale) -> bool {
    match node {
        Expr::Parameter(_) => false,
        Expr::Call(function, arguments) if function.name == "timezone" => {
            matches!(&arguments[0], Expr::Constant(Value::Text(zone)) if zone.eq_ignore_ascii_case("utc"))
        }
        Expr::Call(function, _) => {
            let mut types = function.arguments.iter().chain([&function.returns]);
            function.volatility == Volatility::Immutable && !function.reads_catalog() && !types.any(varies)
        }
        // Entries are made with no snapshot, in which another function could be found.
        Expr::Routine(call, _) => {
            let is_self_contained = call.routine.volatility == 'i'
                && !may_reach_further(&call.routine, locale)
                && !names_built_in(&call.routine, Volatility::Stable);
            is_self_contained && call.types.iter().all(prints_alike) && !varies(&call.returns())
        }
        Expr::Cast { from, to, .. } => converts_alike_everywhere(*from, *to),
        Expr::Output(_, ty) => prints_alike(ty) && !has_floats(ty),
        Expr::Generic(call, _) if may_print_floats(&call.types, call.returns) => false,
        Expr::Polymorphic(call, _) if may_print_floats(&call.types, call.returns) => false,
        Expr::Generic(call, _) => call.returns != Type::Text || call.types.iter().all(prints_alike),
        // A range is held in UTC.
        Expr::Polymorphic(call, _) if call.function.name == "tstzrange" => true,
        Expr::Polymorphic(call, _) if call.function.name.starts_with("unaccent") => false,
        // With one argument, these take the session's configuration.
        Expr::Polymorphic(call, _) if call.function.name.contains("to_ts") && call.types.len() == 1 => false,
        Expr::Polymorphic(call, _) => call.types.iter().all(prints_alike) && !varies(&call.returns),
        _ => true,
    }
}

/// Whether a cast is the same under any time zone, `IntervalStyle`, `bytea_output` and `extra_float_digits`.
/// A date that depends on `DateStyle` is not read in an index's locale at all.
pub fn converts_alike_everywhere(from: Type, to: Type) -> bool {
    let [inner_from, inner_to] = [from, to].map(|ty| element_type(ty).unwrap_or(ty));
    let prints_interval = inner_from == Type::Interval && is_string(inner_to);
    prints_alike(&from) && !varies(&to) && !prints_interval && !may_print_floats(&[from], to)
}

/// Whether a result of this type may have the text of a float among the arguments.
fn may_print_floats(arguments: &[Type], result: Type) -> bool {
    let result = element_type(result).unwrap_or(result);
    (is_string(result) || matches!(result, Type::Json | Type::Jsonb)) && arguments.iter().any(has_floats)
}

fn has_floats(ty: &Type) -> bool {
    matches!(element_type(*ty).unwrap_or(*ty), Type::Float4 | Type::Float8)
}

fn varies(ty: &Type) -> bool {
    matches!(element_type(*ty).unwrap_or(*ty), Type::TimestampTz | Type::Enum(_))
}

fn prints_alike(ty: &Type) -> bool {
    !varies(ty) && element_type(*ty).unwrap_or(*ty) != Type::Bytea
}
