//! How PostgreSQL names and numbers each type.

use freshet_types::Type;

/// The type, its OID, its size (-1 if it varies) and its name.
const TYPES: [(Type, u32, i16, &str); 17] = [
    (Type::Int8, 20, 8, "bigint"),
    (Type::Text, 25, -1, "text"),
    (Type::Int4, 23, 4, "integer"),
    (Type::Int2, 21, 2, "smallint"),
    (Type::Bool, 16, 1, "boolean"),
    (Type::Float4, 700, 4, "real"),
    (Type::Float8, 701, 8, "double precision"),
    (Type::Numeric(None), 1700, -1, "numeric"),
    (Type::Varchar(None), 1043, -1, "character varying"),
    (Type::Char(None), 1042, -1, "character"),
    (Type::Bytea, 17, -1, "bytea"),
    (Type::Date, 1082, 4, "date"),
    (Type::Timestamp, 1114, 8, "timestamp without time zone"),
    (Type::TimestampTz, 1184, 8, "timestamp with time zone"),
    (Type::Uuid, 2950, 16, "uuid"),
    (Type::Json, 114, -1, "json"),
    (Type::Jsonb, 3802, -1, "jsonb"),
];

fn entry(ty: Type) -> (Type, u32, i16, &'static str) {
    let same_kind = |entry: &(Type, u32, i16, &str)| std::mem::discriminant(&entry.0) == std::mem::discriminant(&ty);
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
    const HEADER: i32 = 4;
    match ty {
        Type::Numeric(Some((precision, scale))) => (i32::from(precision) << 16 | i32::from(scale)) + HEADER,
        Type::Varchar(Some(length)) | Type::Char(Some(length)) => (length as i32).saturating_add(HEADER),
        _ => -1,
    }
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
