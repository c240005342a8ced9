//! Types, by the names that a statement gives them.

use freshet_types::{SqlError, SqlResult, SqlState, Type};
use freshet_value::format::oid::{OID, kind_named, name_type};
use freshet_value::format::{catalog_name, types};
use freshet_value::known::find_built_in;
use freshet_value::typing::{array_type, element_type, is_string, unbounded};
use sqlparser::ast::{ArrayElemTypeDef, CharacterLength, DataType, ExactNumberInfo, Ident, ObjectName, TimezoneInfo};

use crate::names::{INFORMATION_SCHEMA, PG_CATALOG, name_in_schema, system_type_name};

const CHARACTERS_MAX: u64 = 10 << 20;

/// PostgreSQL has these, and the parser does not know them by name.
const UNSUPPORTED: &str = "serial serial2 serial4 serial8 smallserial bigserial money macaddr xml oid name \
    point line box circle polygon path pg_lsn regtype regproc regnamespace regrole timetz xid tid jsonpath \
    int4range int8range numrange daterange tsrange tstzrange";

/// One that no table of ours can have. Domains that limit their values are left to the binder, which checks them.
pub fn system_type(data_type: &DataType) -> Option<Type> {
    if let DataType::Array(ArrayElemTypeDef::SquareBracket(element, _)) = data_type {
        return system_type(element).filter(|ty| !matches!(ty, Type::Array(_) | Type::Opaque(_))).map(Type::array_of);
    }
    Some(match &*type_name(data_type)? {
        "name" | "char" | "aclitem" | "pg_node_tree" | "sql_identifier" => Type::Text,
        "character_data" => Type::Varchar(None),
        "xid" => OID,
        name if let Some(ty) = find_built_in(|_, known| known == name) => ty,
        name => Type::Oid(kind_named(name)?),
    })
}

/// The type of a parameter of `PREPARE`. One that would be plain text here, without its own limits, is refused.
pub fn parameter_type(data_type: &DataType) -> SqlResult<Type> {
    match system_type(data_type) {
        _ if matches!(type_name(data_type).as_deref(), Some("name" | "sql_identifier")) => Ok(name_type()),
        Some(ty) if is_string(element_type(ty).unwrap_or(ty)) => {
            Err(SqlError::unsupported(format_args!("a parameter of type {data_type}")).with_hint("Declare it as text."))
        }
        Some(ty) => Ok(ty),
        None => type_of(data_type).map(unbounded),
    }
}

/// The name of one of the system's types. A domain of `information_schema` counts only with that schema.
pub fn type_name(data_type: &DataType) -> Option<std::borrow::Cow<'_, str>> {
    const DOMAINS: [&str; 5] = ["sql_identifier", "character_data", "yes_or_no", "cardinal_number", "time_stamp"];
    match data_type {
        DataType::Custom(name, _)
            if name.0.len() == 2
                && let Some(domain) = name_in_schema(name, INFORMATION_SCHEMA) =>
        {
            Some(domain).filter(|domain| DOMAINS.contains(&&**domain))
        }
        _ => system_type_name(data_type).filter(|name| !DOMAINS.contains(&&**name)),
    }
}

pub fn type_of(data_type: &DataType) -> SqlResult<Type> {
    use DataType::*;
    Ok(match data_type {
        Bool | Boolean => Type::Bool,
        SmallInt(None) | Int2(None) => Type::Int2,
        Int(None) | Integer(None) | Int4(None) => Type::Int4,
        BigInt(None) | Int8(None) => Type::Int8,
        Real | Float4 | Float(ExactNumberInfo::Precision(1..=24)) => Type::Float4,
        DoublePrecision | Float8 | Float(ExactNumberInfo::None | ExactNumberInfo::Precision(25..=53)) => Type::Float8,
        Numeric(digits) | Decimal(digits) | Dec(digits) => Type::Numeric(precision_and_scale(digits)?),
        Text => Type::Text,
        Varchar(length) | CharacterVarying(length) | CharVarying(length) => Type::Varchar(characters(length)?),
        Char(length) | Character(length) => Type::Char(characters(length)?.or(Some(1))),
        Bytea => Type::Bytea,
        Date => Type::Date,
        Timestamp(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => Type::Timestamp,
        Timestamp(None | Some(6), TimezoneInfo::Tz | TimezoneInfo::WithTimeZone) => Type::TimestampTz,
        Time(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => Type::Time,
        Interval { fields: None, precision: None } => Type::Interval,
        Array(ArrayElemTypeDef::SquareBracket(element, _)) => match type_of(element)? {
            array @ Type::Array(_) => array,
            ty if ty == unbounded(ty) => array_type(ty)?,
            _ => return Err(SqlError::unsupported("an array whose elements have a length or a precision")),
        },
        Uuid => Type::Uuid,
        JSON => Type::Json,
        JSONB => Type::Jsonb,
        Custom(name, modifiers) if modifiers.is_empty() => {
            by_catalog_name(&name_in_schema(name, PG_CATALOG).unwrap_or_else(|| name.to_string().into()))?
        }
        other => return Err(SqlError::unsupported(format_args!("type {}", other.to_string().to_lowercase()))),
    })
}

/// For an array whose elements have a length or a precision: the type of those, and the array's type without it.
pub fn bounded_elements(data_type: &DataType) -> Option<(Type, DataType)> {
    let DataType::Array(ArrayElemTypeDef::SquareBracket(element, _)) = data_type else { return None };
    let ty = type_of(element).ok().filter(|&ty| ty != unbounded(ty))?;
    let name = ObjectName::from(vec![Ident::new(PG_CATALOG), Ident::new(catalog_name(ty))]);
    Some((ty, DataType::Array(ArrayElemTypeDef::SquareBracket(Box::new(DataType::Custom(name, Vec::new())), None))))
}

fn by_catalog_name(name: &str) -> SqlResult<Type> {
    types().find(|&ty| catalog_name(ty) == name).ok_or_else(|| {
        if name == "char" || UNSUPPORTED.split(' ').any(|known| known == name) {
            return SqlError::unsupported(format_args!("type {name}"));
        }
        SqlError::new(SqlState::UNDEFINED_OBJECT, format!("type \"{name}\" does not exist"))
    })
}

fn precision_and_scale(digits: &ExactNumberInfo) -> SqlResult<Option<(u16, i16)>> {
    let (precision, scale) = match *digits {
        ExactNumberInfo::None => return Ok(None),
        ExactNumberInfo::Precision(precision) => (precision, 0),
        ExactNumberInfo::PrecisionAndScale(precision, scale) => (precision, scale),
    };
    match (precision, scale) {
        (1..=1000, -1000..=1000) => Ok(Some((precision as u16, scale as i16))),
        _ => Err(SqlError::new(
            SqlState::INVALID_PARAMETER_VALUE,
            "a numeric's precision must be from 1 to 1000, and its scale from -1000 to 1000",
        )),
    }
}

fn characters(length: &Option<CharacterLength>) -> SqlResult<Option<u32>> {
    match *length {
        None => Ok(None),
        Some(CharacterLength::IntegerLength { length: length @ 1..=CHARACTERS_MAX, unit: None }) => {
            Ok(Some(length as u32))
        }
        Some(_) => Err(SqlError::new(
            SqlState::INVALID_PARAMETER_VALUE,
            format!("the length of a character type must be from 1 to {CHARACTERS_MAX}"),
        )),
    }
}
