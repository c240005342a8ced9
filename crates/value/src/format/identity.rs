//! How PostgreSQL names and numbers each type.

use freshet_types::Type;

/// The type, its OID, its size (-1 if it varies), its name in SQL and its name in the catalog.
type Entry = (Type, u32, i16, &'static str, &'static str);

const TYPES: [Entry; 17] = [
    (Type::Int8, 20, 8, "bigint", "int8"),
    (Type::Text, 25, -1, "text", "text"),
    (Type::Int4, 23, 4, "integer", "int4"),
    (Type::Int2, 21, 2, "smallint", "int2"),
    (Type::Bool, 16, 1, "boolean", "bool"),
    (Type::Float4, 700, 4, "real", "float4"),
    (Type::Float8, 701, 8, "double precision", "float8"),
    (Type::Numeric(None), 1700, -1, "numeric", "numeric"),
    (Type::Varchar(None), 1043, -1, "character varying", "varchar"),
    (Type::Char(None), 1042, -1, "character", "bpchar"),
    (Type::Bytea, 17, -1, "bytea", "bytea"),
    (Type::Date, 1082, 4, "date", "date"),
    (Type::Timestamp, 1114, 8, "timestamp without time zone", "timestamp"),
    (Type::TimestampTz, 1184, 8, "timestamp with time zone", "timestamptz"),
    (Type::Uuid, 2950, 16, "uuid", "uuid"),
    (Type::Json, 114, -1, "json", "json"),
    (Type::Jsonb, 3802, -1, "jsonb", "jsonb"),
];

/// A modifier counts the bytes of a length.
const HEADER: i32 = 4;

pub fn types() -> impl Iterator<Item = Type> {
    TYPES.into_iter().map(|entry| entry.0)
}

fn entry(ty: Type) -> Entry {
    let same_kind = |entry: &Entry| std::mem::discriminant(&entry.0) == std::mem::discriminant(&ty);
    TYPES.into_iter().find(same_kind).expect("every type is listed")
}

pub fn type_oid(ty: Type) -> u32 {
    entry(ty).1
}

pub fn type_of_oid(oid: u32) -> Option<Type> {
    TYPES.iter().find(|entry| entry.1 == oid).map(|entry| entry.0)
}

pub fn type_size(ty: Type) -> i16 {
    entry(ty).2
}

/// The declared length, or precision and scale, as `atttypmod` holds it.
pub fn type_modifier(ty: Type) -> i32 {
    match ty {
        Type::Numeric(Some((precision, scale))) => (i32::from(precision) << 16 | i32::from(scale)) + HEADER,
        Type::Varchar(Some(length)) | Type::Char(Some(length)) => (length as i32).saturating_add(HEADER),
        _ => -1,
    }
}

pub fn with_modifier(ty: Type, modifier: i32) -> Type {
    let declared = modifier.checked_sub(HEADER).and_then(|declared| u32::try_from(declared).ok());
    match ty {
        Type::Numeric(_) => Type::Numeric(declared.map(|digits| ((digits >> 16) as u8, digits as u8))),
        Type::Varchar(_) => Type::Varchar(declared),
        Type::Char(_) => Type::Char(declared),
        _ => ty,
    }
}

pub fn catalog_name(ty: Type) -> &'static str {
    entry(ty).4
}

pub(super) fn base_name(ty: Type) -> &'static str {
    entry(ty).3
}

/// For messages: `character varying(10)`.
pub fn type_name(ty: Type) -> String {
    let name = base_name(ty);
    match ty {
        Type::Numeric(Some((precision, scale))) => format!("{name}({precision},{scale})"),
        Type::Varchar(Some(length)) | Type::Char(Some(length)) => format!("{name}({length})"),
        _ => name.to_owned(),
    }
}
