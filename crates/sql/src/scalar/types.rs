//! Type names, and how two types meet.

use datafusion::sql::sqlparser::ast::{CharacterLength, DataType, ExactNumberInfo, TimezoneInfo};
use freshet_types::{Numeric, SqlError, SqlResult, SqlState, Type};

use super::name_in_schema;
use crate::format::{catalog_name, type_name, types};
use crate::system::PG_CATALOG;

const CHARACTERS_MAX: u64 = 10 << 20;

/// PostgreSQL has these, and the parser does not know them by name.
const UNSUPPORTED: &str = "serial serial2 serial4 serial8 smallserial bigserial money inet cidr macaddr xml oid name \
    point line box circle polygon path pg_lsn regtype regproc regnamespace regrole timetz xid tid jsonpath \
    int4range int8range numrange daterange tsrange tstzrange";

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
        Uuid => Type::Uuid,
        JSON => Type::Json,
        JSONB => Type::Jsonb,
        Custom(name, modifiers) if modifiers.is_empty() => {
            by_catalog_name(&name_in_schema(name, PG_CATALOG).unwrap_or_else(|| name.to_string().into()))?
        }
        other => return Err(SqlError::unsupported(format_args!("type {}", other.to_string().to_lowercase()))),
    })
}

fn by_catalog_name(name: &str) -> SqlResult<Type> {
    types().find(|&ty| catalog_name(ty) == name).ok_or_else(|| {
        if name == "char" || UNSUPPORTED.split(' ').any(|known| known == name) {
            return SqlError::unsupported(format_args!("type {name}"));
        }
        SqlError::new(SqlState::UNDEFINED_OBJECT, format!("type \"{name}\" does not exist"))
    })
}

fn precision_and_scale(digits: &ExactNumberInfo) -> SqlResult<Option<(u8, u8)>> {
    let (precision, scale) = match *digits {
        ExactNumberInfo::None => return Ok(None),
        ExactNumberInfo::Precision(precision) => (precision, 0),
        ExactNumberInfo::PrecisionAndScale(precision, scale) => (precision, scale),
    };
    match (u8::try_from(precision), u8::try_from(scale)) {
        (Ok(0), _) => Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "numeric precision must be at least 1")),
        (Ok(precision @ ..=Numeric::PRECISION_MAX), Ok(scale)) if scale <= precision => Ok(Some((precision, scale))),
        _ => Err(SqlError::unsupported(format_args!("numeric({precision},{scale})"))
            .with_hint("Use a precision of at most 38, and a scale from 0 to the precision.")),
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

/// The type without its length, precision or scale.
pub fn unbounded(ty: Type) -> Type {
    match ty {
        Type::Numeric(_) => Type::Numeric(None),
        Type::Varchar(_) => Type::Varchar(None),
        Type::Char(_) => Type::Char(None),
        other => other,
    }
}

/// Types that convert among themselves. Within a category, a lower rank becomes a higher one unasked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Category {
    Number,
    String,
    Time,
}

pub(super) fn rank(ty: Type) -> Option<(Category, u8)> {
    Some(match ty {
        Type::Int2 => (Category::Number, 0),
        Type::Int4 => (Category::Number, 1),
        Type::Int8 => (Category::Number, 2),
        Type::Numeric(_) => (Category::Number, 3),
        Type::Float4 => (Category::Number, 4),
        Type::Float8 => (Category::Number, 5),
        Type::Varchar(_) => (Category::String, 0),
        Type::Char(_) => (Category::String, 1),
        Type::Text => (Category::String, 2),
        Type::Date => (Category::Time, 0),
        Type::Timestamp => (Category::Time, 1),
        Type::TimestampTz => (Category::Time, 2),
        Type::Bool | Type::Bytea | Type::Uuid | Type::Json | Type::Jsonb => return None,
    })
}

pub(super) fn category(ty: Type) -> Option<Category> {
    rank(ty).map(|(category, _)| category)
}

pub(super) fn is_string(ty: Type) -> bool {
    category(ty) == Some(Category::String)
}

pub(super) fn is_integer(ty: Type) -> bool {
    matches!(ty, Type::Int2 | Type::Int4 | Type::Int8)
}

/// The one type of two results, as of CASE or COALESCE. Among strings, the first wins.
pub(super) fn common(first: Type, second: Type) -> Option<Type> {
    if first == second {
        Some(first)
    } else if is_string(first) && is_string(second) {
        Some(unbounded(first))
    } else {
        wider(first, second)
    }
}

/// The type that all of `types` can be given. Of none, it is text.
pub fn common_type(types: impl IntoIterator<Item = Type>, construct: &str) -> SqlResult<Type> {
    let mut types = types.into_iter();
    let first = types.next().unwrap_or(Type::Text);
    types.try_fold(first, |all, next| {
        common(all, next).ok_or_else(|| {
            let (all, next) = (type_name(unbounded(all)), type_name(unbounded(next)));
            SqlError::new(SqlState::DATATYPE_MISMATCH, format!("{construct} types {all} and {next} cannot be matched"))
        })
    })
}

/// The type in which an operator takes two operands. A real meets any other number as a float8.
pub(super) fn operand(left: Type, right: Type) -> Option<Type> {
    wider(left, right).map(|ty| if ty == Type::Float4 && left != right { Type::Float8 } else { ty })
}

fn wider(left: Type, right: Type) -> Option<Type> {
    match (rank(left), rank(right)) {
        (Some((a, left_rank)), Some((b, right_rank))) if a == b => {
            Some(unbounded(if left_rank >= right_rank { left } else { right }))
        }
        _ => (left == right).then_some(left),
    }
}
