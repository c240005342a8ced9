//! Values of opaque types, of which we have only the text that the source printed in UTC.

use std::ops::Range;
use std::sync::LazyLock;

use freshet_types::{Interned, OpaqueType, SqlError, SqlResult, Times, Type, TypeName};
use regex::Regex;

use super::{Format, has_binary_form, time};
use crate::locale::{Locale, TimeZone};

/// The oids of the system's views, some of which have intervals. `postgres --single` gives users such oids too.
const INITDB_OIDS: Range<u32> = 12_000..16_384;
/// Of the types with lower oids, only these catalogs' rows hold a bytea.
const HOLD_BYTEA: [&str; 2] = ["pg_largeobject", "pg_trigger"];

/// The types of common extensions.
const HOLD_NO_INTERVAL: [&str; 10] =
    ["hstore", "ltree", "lquery", "ltxtquery", "cube", "vector", "halfvec", "sparsevec", "geometry", "geography"];

/// The geometric types and their arrays.
const HOLD_FLOATS: [u32; 14] = [600, 601, 602, 603, 604, 628, 718, 629, 719, 1017, 1018, 1019, 1020, 1027];

static TIME: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"\d{4,}-\d\d-\d\d \d\d:\d\d:[\d.]+\+00( BC)?").expect("a valid pattern"));

pub fn check_writable(ty: Interned<OpaqueType>, format: Format, locale: &Locale) -> SqlResult<()> {
    let (name, zone) = (&ty.name.spelled, &locale.zone);
    if format == Format::Binary && !has_binary_form(Type::Opaque(ty)) {
        return Err(SqlError::unsupported(format_args!("the binary format of type {name}"))
            .with_hint("A replica has only the text of its values. Ask for the text format, or cast them to text."));
    }
    if ty.is_as_written {
        return Err(SqlError::unsupported(format_args!("showing a literal of type {name}")));
    }
    if ty.names_objects {
        return Err(SqlError::unsupported(format_args!("showing type {name}"))
            .with_detail("Its values are printed as the names of objects, and a replica does not follow those.")
            .with_hint("Leave the column out of the query."));
    }
    if ty.times == Times::Mixed && !zone.is_utc() {
        return Err(SqlError::unsupported(format_args!("showing type {name} in the time zone {}", zone.name()))
            .with_hint("A replica has only the text of its values, in UTC. Run SET TIME ZONE 'UTC' first."));
    }
    if locale.conventions.has_iso_intervals
        && may_hold_anything(&ty.name)
        && ty.fields.is_empty()
        && !HOLD_NO_INTERVAL.contains(&ty.name.name.trim_start_matches('_'))
    {
        return Err(SqlError::unsupported(format_args!("showing type {name} while IntervalStyle is iso_8601"))
.with_hint("It may hold an interval, which a replica has in another style. Run SET IntervalStyle = postgres first."));
    }
    if locale.escapes_bytea
        && (may_hold_anything(&ty.name) || HOLD_BYTEA.contains(&ty.name.name.trim_start_matches('_')))
    {
        return Err(SqlError::unsupported(format_args!("showing type {name} while bytea_output is escape"))
            .with_hint("It may hold a bytea, which a replica has in hex. Run SET bytea_output = hex first."));
    }
    if locale.conventions.rounds_floats.is_some() && format == Format::Text && may_round_floats(Type::Opaque(ty)) {
        return Err(SqlError::unsupported(format_args!("showing type {name} while extra_float_digits is under 1"))
            .with_hint(
                "It may hold a float, which a replica has with all its digits. Run SET extra_float_digits = 1 first.",
            ));
    }
    Ok(())
}

/// Whether `extra_float_digits` may bear on how values of the type are printed.
fn may_round_floats(ty: Type) -> bool {
    match ty {
        Type::Float4 | Type::Float8 => true,
        Type::Array(element) => may_round_floats(*element),
        Type::Opaque(it) if !it.fields.is_empty() => it.fields.iter().any(|&(_, field)| may_round_floats(field)),
        Type::Opaque(it) => {
            // pgvector prints the shortest digits, and PostGIS bytes, whatever the setting.
            let name = it.name.name.trim_start_matches('_');
            let is_unaffected = name != "cube" && HOLD_NO_INTERVAL.contains(&name);
            it.is_composite || HOLD_FLOATS.contains(&it.name.oid) || may_hold_anything(&it.name) && !is_unaffected
        }
        _ => false,
    }
}

/// The information schema's own types have only names, texts, numbers and times.
fn may_hold_anything(ty: &TypeName) -> bool {
    ty.oid >= INITDB_OIDS.end || INITDB_OIDS.contains(&ty.oid) && ty.schema != "information_schema"
}

pub fn write(text: &str, ty: &OpaqueType, zone: &TimeZone, out: &mut Vec<u8>) {
    let mut written = 0;
    if ty.times == Times::Only && !zone.is_utc() {
        for found in TIME.find_iter(text) {
            if let Ok(instant) = time::parse_timestamp(found.as_str(), Type::TimestampTz, zone) {
                out.extend_from_slice(&text.as_bytes()[written..found.start()]);
                time::write_timestamp(instant, Some(zone), out);
                written = found.end();
            }
        }
    }
    out.extend_from_slice(&text.as_bytes()[written..]);
}
