//! The opaque types whose meaning we know after all. A value is still held as the text that PostgreSQL
//! prints for it, in UTC, and each operation parses that.

pub mod hstore;
pub mod json_path;
pub mod letters;
pub mod ltree;
mod mac_address;
pub mod position;
pub mod range;
pub mod text_search;
pub mod trigrams;

use freshet_types::row::Field;
use freshet_types::{Interned, OpaqueType, SqlResult, Times, Type, TypeName, Value, key};

use self::hstore::Hstore;
use self::position::PG_LSN;
use self::range::Range;
use self::text_search::{Query, Vector};
use crate::composite::built_in_name;
use crate::error::mistyped;
use crate::locale::Locale;
use crate::typing;

pub const TSVECTOR: u32 = 3614;
pub const TSQUERY: u32 = 3615;
pub const JSONPATH: u32 = 4072;
/// `postgres --single` gives users oids below 16384.
const NAME_BYTES_MAX: usize = 63;
const FIRST_USER_OID: u32 = 12_000;

/// Those that a statement can name: the oid, that of its arrays, the name, and what it is.
const BUILT_IN: [(u32, u32, &str, Known); 11] = [
    (3904, 3905, "int4range", Known::Range(Type::Int4)),
    (3926, 3927, "int8range", Known::Range(Type::Int8)),
    (3906, 3907, "numrange", Known::Range(Type::Numeric(None))),
    (3912, 3913, "daterange", Known::Range(Type::Date)),
    (3908, 3909, "tsrange", Known::Range(Type::Timestamp)),
    (3910, 3911, "tstzrange", Known::Range(Type::TimestampTz)),
    (TSVECTOR, 3643, "tsvector", Known::TsVector),
    (TSQUERY, 3645, "tsquery", Known::TsQuery),
    (JSONPATH, 4073, "jsonpath", Known::JsonPath),
    (829, 1040, "macaddr", Known::MacAddress),
    (PG_LSN, 3221, "pg_lsn", Known::Position),
];

/// What an opaque type is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Known {
    /// With the type of its bounds.
    Range(Type),
    TsVector,
    TsQuery,
    JsonPath,
    Hstore,
    Ltree,
    Lquery,
    Position,
    MacAddress,
    /// It is compared as the text that it becomes unasked.
    Name,
    /// Its values sort as their texts do: `bit`, `varbit` and `macaddr8`.
    SortedAsText,
    /// Its values sort by the digits in their texts: `oid` and `xid8`.
    Unsigned,
    /// Equal values print alike, and that is all that we know.
    PrintedOneWay,
}

/// What can be told of two values of a type.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Comparable {
    No,
    Equality,
    Order,
}

impl Known {
    /// `None` unless `ty` is opaque, and one of these.
    pub fn of(ty: Type) -> Option<Known> {
        let Type::Opaque(it) = ty else { return None };
        Some(match (it.name.oid, it.name.name.as_str()) {
            (774 | 1560 | 1562, _) => Known::SortedAsText,
            (19, _) => Known::Name,
            (26 | 5069, _) => Known::Unsigned,
            // "char", tid, money, timetz, the multiranges but that of numerics, and some arrays.
            (18 | 27 | 790 | 1266 | 4451 | 4533..=4536, _) => Known::PrintedOneWay,
            (775 | 791 | 1028 | 1040 | 1270 | 1561 | 1563 | 3643 | 3905 | 3909 | 3911 | 3913 | 3927, _) => {
                Known::PrintedOneWay
            }
            // int2vector and oidvector.
            (22 | 30, _) => Known::PrintedOneWay,
            _ if it.is_composite => return None,
            // Only a superuser can make a base type.
            (FIRST_USER_OID.., "hstore") => Known::Hstore,
            (FIRST_USER_OID.., "ltree") => Known::Ltree,
            (FIRST_USER_OID.., "lquery") => Known::Lquery,
            (oid, _) => BUILT_IN.iter().find(|entry| entry.0 == oid)?.3,
        })
    }
}

/// The built-in type with this oid, which must be one that a statement can name.
pub fn built_in(oid: u32) -> Type {
    let &(_, array_oid, name, known) = BUILT_IN.iter().find(|entry| entry.0 == oid).expect("the type is listed");
    let times = if known == Known::Range(Type::TimestampTz) { Times::Only } else { Times::None };
    // A statement's path is held as it was written, which is not how PostgreSQL would print it.
    let (name, is_as_written) = (TypeName { array_oid, ..built_in_name(oid, name) }, known == Known::JsonPath);
    Type::Opaque(Interned::new(OpaqueType { name, times, is_as_written, ..OpaqueType::default() }))
}

/// [`built_in`], for the type that `is_meant` accepts by its oid and name.
pub fn find_built_in(is_meant: impl Fn(u32, &str) -> bool) -> Option<Type> {
    BUILT_IN.iter().find(|entry| is_meant(entry.0, entry.2)).map(|entry| built_in(entry.0))
}

/// The type of the elements, if `ty` is an array of a built-in range.
pub fn range_in_array(ty: Type) -> Option<Type> {
    let Type::Opaque(it) = ty else { return None };
    let entry = BUILT_IN.iter().find(|entry| entry.1 == it.name.oid && matches!(entry.3, Known::Range(_)))?;
    Some(built_in(entry.0))
}

/// What can be told of two values of an opaque type.
pub fn comparable(ty: Type) -> Comparable {
    match Known::of(ty) {
        Some(
            Known::Range(_)
            | Known::Ltree
            | Known::Position
            | Known::MacAddress
            | Known::SortedAsText
            | Known::Unsigned,
        ) => Comparable::Order,
        Some(Known::TsVector | Known::Hstore | Known::PrintedOneWay) => Comparable::Equality,
        Some(Known::TsQuery | Known::JsonPath | Known::Lquery | Known::Name) | None => Comparable::No,
    }
}

/// Appends the [sort key](crate::sort_key) of a value of a [comparable] type.
pub(crate) fn append_key(text: &str, ty: Type, out: &mut Vec<u8>) -> SqlResult<()> {
    let mut append = |text: &str| key::encode(Field::Text(text.as_bytes()), Type::Text, out);
    match Known::of(ty) {
        Some(Known::Range(bounds)) => Range::of(text, bounds)?.append_key(out),
        // A dot would sort after the hyphen of a longer label.
        Some(Known::Ltree) => append(&text.replace('.', " ")),
        Some(Known::Unsigned) => out.extend(text.parse::<u64>().map_err(|_| mistyped())?.to_be_bytes()),
        Some(Known::Position) => out.extend(position::parse(text)?.0.to_be_bytes()),
        _ => append(text),
    }
    Ok(())
}

/// Whether [`parse`] reads values of an opaque type.
pub fn can_parse(ty: Type) -> bool {
    !matches!(Known::of(ty), None | Some(Known::SortedAsText | Known::Unsigned | Known::PrintedOneWay))
}

/// Reads a value of an opaque type as PostgreSQL would.
pub(crate) fn parse(text: &str, ty: Type, locale: &Locale) -> SqlResult<Value> {
    Ok(match Known::of(ty) {
        Some(Known::Range(bounds)) => Range::parse(text, bounds, locale)?.to_value()?,
        Some(Known::TsVector) => Vector::parse(in_known_order(text, locale)?)?.to_value(),
        Some(Known::TsQuery) => Query::parse(text)?.to_value(),
        Some(Known::Hstore) => Hstore::parse(in_known_order(text, locale)?)?.to_value(),
        Some(Known::JsonPath) => json_path::Path::parse(text).map(|_| Value::Text(text.to_owned()))?,
        Some(Known::Ltree) => ltree::check_path(text, locale).map(|()| Value::Text(text.to_owned()))?,
        Some(Known::Lquery) => ltree::check_pattern(text, locale).map(|()| Value::Text(text.to_owned()))?,
        Some(Known::Position) => position::to_value(position::parse(text)?, locale.conventions.major_version),
        Some(Known::MacAddress) => mac_address::parse(text)?,
        Some(Known::Name) => Value::Text(text[..text.floor_char_boundary(NAME_BYTES_MAX)].to_owned()),
        _ => return Err(typing::opaque(ty)),
    })
}

/// Refuses a text whose parts the source would sort by other bytes than ours.
pub fn in_known_order<'a>(text: &'a str, locale: &Locale) -> SqlResult<&'a str> {
    use crate::locale::Encoding;
    if text.is_ascii() || locale.conventions.encoding == Encoding::Utf8 {
        Ok(text)
    } else {
        Err(Encoding::refusal("the order of keys"))
    }
}
