//! How two types meet: which of them an operator, a CASE or a UNION works in.

use freshet_types::{SqlError, SqlResult, SqlState, Type};

use crate::format::type_name;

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
pub enum Category {
    Number,
    String,
    Time,
    Network,
}

pub fn rank(ty: Type) -> Option<(Category, u8)> {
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
        Type::Cidr => (Category::Network, 0),
        Type::Inet => (Category::Network, 1),
        _ => return None,
    })
}

pub fn category(ty: Type) -> Option<Category> {
    rank(ty).map(|(category, _)| category)
}

pub fn is_string(ty: Type) -> bool {
    category(ty) == Some(Category::String)
}

/// Whether its values have a collation.
pub fn is_collatable(ty: Type) -> bool {
    let ty = element_type(ty).unwrap_or(ty);
    // A `name`, or an array of them, keeps its collation when it is cast to text.
    let is_name = matches!(ty, Type::Opaque(it) if [19, 1003].contains(&it.name.oid));
    is_string(ty) || matches!(ty, Type::Citext(_)) || is_name
}

pub fn is_integer(ty: Type) -> bool {
    matches!(ty, Type::Int2 | Type::Int4 | Type::Int8)
}

/// The one type of two results, as of CASE or COALESCE. Among strings, the first wins.
pub fn common(first: Type, second: Type) -> Option<Type> {
    if first == second {
        Some(first)
    } else if is_string(first) && is_string(second) {
        Some(unbounded(first))
    } else if let (Type::Citext(_), other @ (Type::Text | Type::Varchar(_)))
    | (other @ (Type::Text | Type::Varchar(_)), Type::Citext(_)) = (first, second)
    {
        Some(unbounded(other))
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
            if let Err(refusal) = check_known([all, next]) {
                return refusal;
            }
            if matches!((all, next), (Type::Array(_), Type::Array(_))) {
                return SqlError::unsupported(format_args!("{construct} of different types of array"))
                    .with_hint("Cast them.");
            }
            let (all, next) = (type_name(unbounded(all)), type_name(unbounded(next)));
            SqlError::new(SqlState::DATATYPE_MISMATCH, format!("{construct} types {all} and {next} cannot be matched"))
        })
    })
}

/// The type in which an operator takes two operands. A real meets any other number as a float8.
pub fn operand(left: Type, right: Type) -> Option<Type> {
    wider(left, right).map(|ty| if ty == Type::Float4 && left != right { Type::Float8 } else { ty })
}

fn wider(left: Type, right: Type) -> Option<Type> {
    match (rank(left), rank(right)) {
        (Some((a, left_rank)), Some((b, right_rank))) if a == b => {
            Some(unbounded(if left_rank >= right_rank { left } else { right }))
        }
        _ if left == right => Some(left),
        _ => match (left, right) {
            (Type::Oid(_), Type::Oid(_)) => Some(crate::format::oid::OID),
            (oid @ Type::Oid(_), other) | (other, oid @ Type::Oid(_)) if is_integer(other) => Some(oid),
            (Type::Citext(_), other) | (other, Type::Citext(_)) if is_string(other) => Some(Type::Text),
            _ => None,
        },
    }
}

/// Refuses an operation on values of these types, if one of them is opaque.
pub fn check_known(types: impl IntoIterator<Item = Type>) -> SqlResult<()> {
    types.into_iter().find(|ty| matches!(ty, Type::Opaque(_))).map_or(Ok(()), |ty| Err(opaque(ty)))
}

pub fn opaque(ty: Type) -> SqlError {
    let name = type_name(ty);
    SqlError::unsupported(format_args!("this use of type {name}"))
        .with_detail(format!(
            "Type {name} is opaque here: a replica has the text of its values, and not their meaning."
        ))
        .with_hint("Select the value, test it for NULL, or cast it to text.")
}

pub fn element_type(ty: Type) -> Option<Type> {
    if let Type::Array(element) = ty { Some(*element) } else { None }
}

pub fn array_type(element: Type) -> SqlResult<Type> {
    match element {
        Type::Array(_) => Err(SqlError::unsupported("building an array of arrays")),
        _ => check_known([element]).map(|()| Type::array_of(unbounded(element))),
    }
}
