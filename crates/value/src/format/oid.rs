//! The types of the system tables: `oid`, and those like `regclass` that are an oid but are written as a name.
//!
//! Only a query can look a name up. It does so before a value leaves it, so here those are never read or written.

use freshet_types::{Interned, OidKind, OpaqueType, SqlError, SqlResult, Type, TypeName, Value};

use super::identity::OID_KINDS;
use super::{invalid_text, type_of_oid};

pub const OID: Type = Type::Oid(OidKind::Plain);
pub const INT2VECTOR: u32 = 22;
pub const OIDVECTOR: u32 = 30;
/// `pg_node_tree`, `aclitem` and its arrays. They are held as text, and nothing here can tell whether a text is one.
pub const UNCHECKED_TEXTS: [u32; 3] = [194, 1033, 1034];

pub fn kind_name(kind: OidKind) -> &'static str {
    OID_KINDS.iter().find(|it| it.0 == kind).expect("every kind is listed").1
}

pub fn kind_named(name: &str) -> Option<OidKind> {
    OID_KINDS.iter().find(|it| it.1 == name).map(|it| it.0)
}

/// The kind of a type whose values, or whose elements, are written as names.
pub fn named_kind(ty: Type) -> Option<OidKind> {
    match ty {
        Type::Oid(OidKind::Plain) => None,
        Type::Oid(kind) => Some(kind),
        Type::Array(element) => named_kind(*element),
        _ => None,
    }
}

/// The type that we give a column of a system table that has this one in PostgreSQL. A `name`, a
/// `"char"`, an `aclitem` and a `pg_node_tree` are text, and an `xid` is an oid.
pub fn system_type(oid: u32) -> Option<Type> {
    let of_kind = OID_KINDS.iter().find(|it| it.2 == oid || it.3 == oid);
    Some(match (oid, of_kind) {
        (_, Some(&(kind, _, own, _))) if own == oid => Type::Oid(kind),
        (_, Some(&(kind, ..))) => Type::array_of(Type::Oid(kind)),
        (18 | 19 | 194 | 1033, _) => Type::Text,
        (1002 | 1003 | 1034, _) => Type::array_of(Type::Text),
        (28, _) => OID,
        (INT2VECTOR, _) => opaque(oid, "int2vector"),
        (OIDVECTOR, _) => opaque(oid, "oidvector"),
        _ => return type_of_oid(oid),
    })
}

/// The type of a statement's parameter that is declared with this oid. `None` if it would be plain text here, and so
/// would take values that its own type cuts or rejects.
pub fn parameter_type(oid: u32) -> Option<Type> {
    match oid {
        19 => Some(name_type()),
        18 | 1002 | 1003 => None,
        _ => system_type(oid).filter(|_| !UNCHECKED_TEXTS.contains(&oid)),
    }
}

/// The type of a parameter that stands beside a `name`.
pub fn name_type() -> Type {
    opaque(19, "name")
}

/// A vector is held as it is written, such as `1 2`, and becomes an array when it is used.
fn opaque(oid: u32, name: &str) -> Type {
    let name = TypeName { oid, array_oid: 0, schema: "pg_catalog".into(), name: name.into(), spelled: name.into() };
    Type::Opaque(Interned::new(OpaqueType { name, ..OpaqueType::default() }))
}

/// The type of a vector's elements.
pub fn vector_element(ty: Type) -> Option<Type> {
    match ty {
        Type::Opaque(it) if it.name.oid == INT2VECTOR => Some(Type::Int2),
        Type::Opaque(it) if it.name.oid == OIDVECTOR => Some(OID),
        _ => None,
    }
}

/// A negative integer stands for the oid with the same bits.
pub fn from_integer(value: i64) -> Option<Value> {
    (i64::from(i32::MIN)..=i64::from(u32::MAX)).contains(&value).then(|| Value::Int((value as u32).into()))
}

pub(super) fn parse(text: &str, ty: Type) -> SqlResult<Value> {
    // From PostgreSQL 16, that begins a number in octal or in hexadecimal.
    if matches!(text.trim_ascii().trim_start_matches(['+', '-']).as_bytes(), [b'0', _, ..]) {
        return Err(SqlError::unsupported("an oid that begins with a zero"));
    }
    text.trim_ascii().parse().ok().and_then(from_integer).ok_or_else(|| match named_kind(ty) {
        Some(kind) => needs_names(kind),
        None => invalid_text(text, ty),
    })
}

pub fn needs_names(kind: OidKind) -> SqlError {
    SqlError::unsupported(format_args!("this use of type {}", kind_name(kind))).with_hint("Cast it to text or to oid.")
}
