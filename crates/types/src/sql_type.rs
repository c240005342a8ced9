//! The type of a column or an expression.
//!
//! Behind PostgreSQL a column has the source's type, or else it is [opaque](Type::Opaque). A domain is its base type,
//! but for the few rules that ask how a value was [`Declared`].

use std::cell::Cell;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::intern::{Interned, pooled};
use crate::labels::Labels;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Type {
    Bool,
    Int2,
    Int4,
    Int8,
    Float4,
    Float8,
    /// Precision and scale, if they are declared.
    Numeric(Option<(u16, i16)>),
    Text,
    Varchar(Option<u32>),
    Char(Option<u32>),
    Bytea,
    Date,
    Timestamp,
    TimestampTz,
    Uuid,
    Json,
    Jsonb,
    Time,
    Interval,
    Inet,
    Cidr,
    /// Text that is compared in lower case.
    Citext(Interned<TypeName>),
    Enum(Interned<EnumType>),
    /// The elements are neither arrays nor opaque, and have no declared length or precision.
    Array(#[serde(deserialize_with = "element_type")] Interned<Type>),
    /// A type whose meaning we do not know. A value is the text that the source prints for it. It can be selected,
    /// tested for NULL and cast to text, and anything else is refused.
    Opaque(Interned<OpaqueType>),
    /// Only system tables and expressions have it. It is stored nowhere.
    Oid(OidKind),
}

/// What the source takes for a value's type, where we have only its base type.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Declared {
    #[default]
    Base,
    /// With its oid.
    Domain(u32),
    /// An array whose elements may be of a domain, or what has been made from one.
    Unknown,
    /// A `name` that is held as text. Only expressions have it, and it is stored nowhere.
    Name,
    /// The same for a `"char"`.
    Char,
}

impl Declared {
    /// Of a result that is one of several values, as of CASE or UNION. It is a domain only if all are that one.
    pub fn common(all: impl IntoIterator<Item = Declared>) -> Declared {
        let both = |first, second| match (first, second) {
            _ if first == second => first,
            (Declared::Unknown, _) | (_, Declared::Unknown) => Declared::Unknown,
            _ => Declared::Base,
        };
        all.into_iter().reduce(both).unwrap_or_default()
    }

    /// Of an array that is made from values, or a value that is taken from an array.
    pub fn through_array(all: impl IntoIterator<Item = Declared>) -> Declared {
        if all.into_iter().all(|it| matches!(it, Declared::Base | Declared::Name | Declared::Char)) {
            Declared::Base
        } else {
            Declared::Unknown
        }
    }
}

/// What the source knows of the type of a variable or a field, beyond its [`Type`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct TypeFacts {
    /// The [name](crate::settings::CollationDefinition::name) of its collation. With none, a field
    /// has the database's, and a variable that of its function's arguments.
    pub collation: Option<std::sync::Arc<str>>,
    pub declared: Declared,
    pub limit: Limit,
}

/// How the source cuts or rounds what is assigned to a variable or a field, where its [`Type`] does not say.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum Limit {
    #[default]
    None,
    /// That of the type `name`.
    Name,
    /// That of the type `"char"`.
    Char,
    /// As in `atttypmod`.
    Modifier(i32),
    /// The modifier of a column: its relation's oid, a space, and its name.
    OfColumn(std::sync::Arc<str>),
}

/// What an oid is the number of, where its type says: `Class` is `regclass`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OidKind {
    Plain,
    Class,
    Type,
    Namespace,
    Role,
    Proc,
    Procedure,
    Oper,
    Operator,
    Config,
    Dictionary,
    Collation,
}

/// What the source calls a type that is not built into Freshet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TypeName {
    pub oid: u32,
    /// That of the type of its arrays, or zero.
    pub array_oid: u32,
    pub schema: String,
    pub name: String,
    /// As SQL spells it.
    pub spelled: String,
}

/// A value is stored as its label's oid, which stays when labels are renamed or added.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EnumType {
    pub name: TypeName,
    /// Each label behind its oid, in the enum's order.
    pub labels: Labels,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OpaqueType {
    pub name: TypeName,
    /// A row is NULL when all its fields are.
    pub is_composite: bool,
    /// Its cast to text is a function of its own, which may give something else than what is printed.
    pub has_own_cast: bool,
    pub times: Times,
    /// It prints the names of tables, roles or the like, which may have changed since.
    pub names_objects: bool,
    /// The name and type of each field, if it is composite and a statement has learned them.
    #[serde(skip)]
    pub fields: Vec<(String, Type)>,
    /// What else is known of each of those.
    #[serde(skip)]
    pub field_facts: Vec<TypeFacts>,
    /// Values are held as a statement wrote them, and so cannot be shown.
    #[serde(skip)]
    pub is_as_written: bool,
}

/// Whether an opaque value holds a `timestamptz`. It is stored as it prints in UTC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Times {
    #[default]
    None,
    /// It holds nothing else, like a `tstzrange`.
    Only,
    /// It holds other values too, which might look like times.
    Mixed,
}

impl Type {
    pub fn array_of(element: Type) -> Type {
        assert!(!matches!(element, Type::Array(_) | Type::Opaque(_)), "an array of {element:?}");
        Type::Array(Interned::new(element))
    }

    /// Whether a value is stored as the very text that PostgreSQL prints for it.
    pub fn is_stored_as_text(self) -> bool {
        use Type::*;
        matches!(self, Text | Varchar(_) | Char(_) | Json | Jsonb | Citext(_) | Opaque(_))
    }

    /// Whether equal values have the same [key](crate::key), so that a row can be looked up by one.
    pub fn key_is_exact(self) -> bool {
        !matches!(self, Type::Json | Type::Jsonb | Type::Citext(_) | Type::Array(_) | Type::Opaque(_))
    }

    /// Whether keys sort as the values do. For text, that is in the order of bytes.
    pub fn key_is_ordered(self) -> bool {
        self.key_is_exact() && !matches!(self, Type::Enum(_))
    }
}

/// Refuses an array of arrays before it recurses, since bad bytes could nest them without end.
fn element_type<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Interned<Type>, D::Error> {
    thread_local!(static IS_IN_ARRAY: Cell<bool> = const { Cell::new(false) });
    if IS_IN_ARRAY.replace(true) {
        return Err(D::Error::custom("an array of arrays"));
    }
    let element = Interned::deserialize(deserializer);
    IS_IN_ARRAY.set(false);
    element
}

pooled!(Type, TypeName, EnumType, OpaqueType);
