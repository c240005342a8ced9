//! How PostgreSQL names and numbers each type.

use freshet_types::{OidKind, Type, TypeName};

/// The type, its OID, that of its arrays, its size (-1 if it varies), its name in SQL and its name in the catalog.
type Entry = (Type, u32, u32, i16, &'static str, &'static str);

const TYPES: [Entry; 21] = [
    (Type::Int8, 20, 1016, 8, "bigint", "int8"),
    (Type::Text, 25, 1009, -1, "text", "text"),
    (Type::Int4, 23, 1007, 4, "integer", "int4"),
    (Type::Int2, 21, 1005, 2, "smallint", "int2"),
    (Type::Bool, 16, 1000, 1, "boolean", "bool"),
    (Type::Float4, 700, 1021, 4, "real", "float4"),
    (Type::Float8, 701, 1022, 8, "double precision", "float8"),
    (Type::Numeric(None), 1700, 1231, -1, "numeric", "numeric"),
    (Type::Varchar(None), 1043, 1015, -1, "character varying", "varchar"),
    (Type::Char(None), 1042, 1014, -1, "character", "bpchar"),
    (Type::Bytea, 17, 1001, -1, "bytea", "bytea"),
    (Type::Date, 1082, 1182, 4, "date", "date"),
    (Type::Timestamp, 1114, 1115, 8, "timestamp without time zone", "timestamp"),
    (Type::TimestampTz, 1184, 1185, 8, "timestamp with time zone", "timestamptz"),
    (Type::Uuid, 2950, 2951, 16, "uuid", "uuid"),
    (Type::Json, 114, 199, -1, "json", "json"),
    (Type::Jsonb, 3802, 3807, -1, "jsonb", "jsonb"),
    (Type::Time, 1083, 1183, 8, "time without time zone", "time"),
    (Type::Interval, 1186, 1187, 16, "interval", "interval"),
    (Type::Inet, 869, 1041, -1, "inet", "inet"),
    (Type::Cidr, 650, 651, -1, "cidr", "cidr"),
];

/// Each kind of oid with its name, its own oid, and that of its arrays.
pub(super) const OID_KINDS: [(OidKind, &str, u32, u32); 12] = [
    (OidKind::Plain, "oid", 26, 1028),
    (OidKind::Class, "regclass", 2205, 2210),
    (OidKind::Type, "regtype", 2206, 2211),
    (OidKind::Namespace, "regnamespace", 4089, 4090),
    (OidKind::Role, "regrole", 4096, 4097),
    (OidKind::Proc, "regproc", 24, 1008),
    (OidKind::Procedure, "regprocedure", 2202, 2207),
    (OidKind::Oper, "regoper", 2203, 2208),
    (OidKind::Operator, "regoperator", 2204, 2209),
    (OidKind::Config, "regconfig", 3734, 3735),
    (OidKind::Dictionary, "regdictionary", 3769, 3770),
    (OidKind::Collation, "regcollation", 4191, 4192),
];

/// A modifier counts the bytes of a length.
const HEADER: i32 = 4;
/// A numeric's scale is a signed number of this many bits.
const SCALE_BITS: u32 = 11;

/// Those that are built in, without their arrays.
pub fn types() -> impl Iterator<Item = Type> {
    TYPES.into_iter().map(|entry| entry.0)
}

/// `None` for a type that is built in, and for an array that is not opaque.
pub fn source_name(ty: Type) -> Option<&'static TypeName> {
    match ty {
        Type::Citext(name) => Some(name.get()),
        Type::Enum(it) => Some(&it.get().name),
        Type::Opaque(it) => Some(&it.get().name),
        _ => None,
    }
}

/// Of anything but an array.
fn entry(ty: Type) -> Entry {
    if let Some(name) = source_name(ty) {
        let size = if matches!(ty, Type::Enum(_)) { 4 } else { -1 };
        return (ty, name.oid, name.array_oid, size, &name.spelled, &name.name);
    }
    if let Type::Oid(kind) = ty {
        let &(_, name, oid, array_oid) = OID_KINDS.iter().find(|it| it.0 == kind).expect("every kind is listed");
        return (ty, oid, array_oid, 4, name, name);
    }
    let same_kind = |entry: &&Entry| std::mem::discriminant(&entry.0) == std::mem::discriminant(&ty);
    *TYPES.iter().find(same_kind).expect("every type is listed")
}

pub fn type_oid(ty: Type) -> u32 {
    if let Type::Array(element) = ty { array_oid(*element) } else { entry(ty).1 }
}

/// That of the arrays of this type, or zero.
pub fn array_oid(ty: Type) -> u32 {
    if let Type::Array(_) = ty { 0 } else { entry(ty).2 }
}

/// Only of the types that are built in, and their arrays.
pub fn type_of_oid(oid: u32) -> Option<Type> {
    let entry = TYPES.iter().find(|entry| entry.1 == oid || entry.2 == oid)?;
    Some(if entry.1 == oid { entry.0 } else { Type::array_of(entry.0) })
}

pub fn type_size(ty: Type) -> i16 {
    if let Type::Array(_) = ty { -1 } else { entry(ty).3 }
}

/// The declared length, or precision and scale, as `atttypmod` holds it.
pub fn type_modifier(ty: Type) -> i32 {
    match ty {
        Type::Numeric(Some((precision, scale))) => {
            (i32::from(precision) << 16 | i32::from(scale) & ((1 << SCALE_BITS) - 1)) + HEADER
        }
        Type::Varchar(Some(length)) | Type::Char(Some(length)) => (length as i32).saturating_add(HEADER),
        _ => -1,
    }
}

pub fn with_modifier(ty: Type, modifier: i32) -> Type {
    let declared = modifier.checked_sub(HEADER).and_then(|declared| u32::try_from(declared).ok());
    let scale = |both: u32| (both as i16) << (16 - SCALE_BITS) >> (16 - SCALE_BITS);
    match ty {
        Type::Numeric(_) => Type::Numeric(declared.map(|both| ((both >> 16) as u16, scale(both)))),
        Type::Varchar(_) => Type::Varchar(declared),
        Type::Char(_) => Type::Char(declared),
        _ => ty,
    }
}

pub fn catalog_name(ty: Type) -> String {
    if let Type::Array(element) = ty { format!("_{}", entry(*element).5) } else { entry(ty).5.to_owned() }
}

pub(super) fn base_name(ty: Type) -> String {
    if let Type::Array(element) = ty { format!("{}[]", entry(*element).4) } else { entry(ty).4.to_owned() }
}

/// For messages: `character varying(10)`.
pub fn type_name(ty: Type) -> String {
    let name = base_name(ty);
    match ty {
        Type::Numeric(Some((precision, scale))) => format!("{name}({precision},{scale})"),
        Type::Varchar(Some(length)) | Type::Char(Some(length)) => format!("{name}({length})"),
        _ => name,
    }
}
