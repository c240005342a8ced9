//! The types of the followed catalogs' columns. Each says how SQL selects it, how that text is
//! parsed, and how its stored bytes are read.

use freshet_pgwal::value::Elements;
use serde::{Deserialize, Serialize};

use crate::characters::Encoding;
use crate::pgoutput::Oid;
use crate::schema::MISSING_BYTES_MAX;

/// One column of one catalog row, as it arrives.
#[derive(Clone, Copy)]
pub enum Cell<'a> {
    /// NULL, or a column that this version of PostgreSQL lacks.
    Null,
    /// What the server answers for the column's [SQL](super::SystemColumn::sql), in its encoding.
    Text(&'a [u8]),
    /// The stored bytes, without a header and not compressed.
    Stored(&'a [u8]),
    /// A TOASTed value that an update has left alone.
    Unchanged,
}

/// A type that a column of a catalog is read as. NULL is its default.
pub(super) trait Field: Sized + Clone + Default {
    /// SQL for the column named `$`.
    const SQL: &str = "$";

    fn from_text(text: &[u8], encoding: &Encoding) -> Option<Self>;

    fn from_stored(bytes: &[u8], encoding: &Encoding) -> Option<Self>;

    /// `old` is the value before an update. `None` if the cell is not of this type.
    fn read(cell: Cell, old: Option<&Self>, encoding: &Encoding) -> Option<Self> {
        match cell {
            Cell::Null => Some(Self::default()),
            Cell::Text(text) => Self::from_text(text, encoding),
            Cell::Stored(bytes) => Self::from_stored(bytes, encoding),
            Cell::Unchanged => Some(old.cloned().unwrap_or_default()),
        }
    }
}

macro_rules! integer_fields {
    ($($integer:ty),*) => {$(
        impl Field for $integer {
            fn from_text(text: &[u8], _: &Encoding) -> Option<Self> {
                str::from_utf8(text).ok()?.parse().ok()
            }

            fn from_stored(bytes: &[u8], _: &Encoding) -> Option<Self> {
                bytes.try_into().ok().map(Self::from_le_bytes)
            }
        }

        /// An `int2vector` or an `oidvector`.
        impl Field for Vec<$integer> {
            fn from_text(text: &[u8], _: &Encoding) -> Option<Self> {
                str::from_utf8(text).ok()?.split_whitespace().map(|word| word.parse().ok()).collect()
            }

            fn from_stored(bytes: &[u8], encoding: &Encoding) -> Option<Self> {
                fixed_elements(bytes)?.map(|element| Field::from_stored(element, encoding)).collect()
            }
        }
    )*};
}

integer_fields!(i16, i32, u32);

/// The elements of a stored array that has no NULLs, and whose elements are all of one size.
fn fixed_elements(array: &[u8]) -> Option<impl Iterator<Item = &[u8]>> {
    let values = Elements::of(array).ok()?.values;
    let element_bytes = values.unread().len().checked_div(values.count).unwrap_or(0);
    Some(values.unread().chunks_exact(element_bytes.max(1)).take(values.count))
}

impl Field for bool {
    fn from_text(text: &[u8], _: &Encoding) -> Option<bool> {
        Some(text == b"t")
    }

    fn from_stored(bytes: &[u8], _: &Encoding) -> Option<bool> {
        Some(bytes != [0])
    }
}

/// A `"char"`.
impl Field for u8 {
    const SQL: &str = "$::int & 255";

    fn from_text(text: &[u8], _: &Encoding) -> Option<u8> {
        str::from_utf8(text).ok()?.parse().ok()
    }

    fn from_stored(bytes: &[u8], _: &Encoding) -> Option<u8> {
        bytes.first().copied()
    }
}

/// A `name`, which is padded with zeros, or a `text`.
impl Field for String {
    fn from_text(text: &[u8], encoding: &Encoding) -> Option<String> {
        Some(encoding.to_marked(text))
    }

    fn from_stored(bytes: &[u8], encoding: &Encoding) -> Option<String> {
        bytes.split(|&byte| byte == 0).next().map(|name| encoding.to_marked(name))
    }
}

impl<T: Field> Field for Option<T> {
    const SQL: &str = T::SQL;

    fn from_text(text: &[u8], encoding: &Encoding) -> Option<Self> {
        T::from_text(text, encoding).map(Some)
    }

    fn from_stored(bytes: &[u8], encoding: &Encoding) -> Option<Self> {
        T::from_stored(bytes, encoding).map(Some)
    }
}

/// Whether a column is other than NULL. Its value is not kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IsSet(pub bool);

impl Field for IsSet {
    const SQL: &str = "$ IS NOT NULL";

    fn from_text(text: &[u8], encoding: &Encoding) -> Option<IsSet> {
        bool::from_text(text, encoding).map(IsSet)
    }

    fn from_stored(_: &[u8], _: &Encoding) -> Option<IsSet> {
        Some(IsSet(true))
    }
}

/// A `regproc`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Function(pub Oid);

impl Field for Function {
    const SQL: &str = "$::oid";

    fn from_text(text: &[u8], encoding: &Encoding) -> Option<Function> {
        Oid::from_text(text, encoding).map(Function)
    }

    fn from_stored(bytes: &[u8], encoding: &Encoding) -> Option<Function> {
        Oid::from_stored(bytes, encoding).map(Function)
    }
}

/// An `int2[]` of columns' numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnList(pub Vec<i16>);

impl Field for ColumnList {
    const SQL: &str = "array_to_string($, ' ')";

    fn from_text(text: &[u8], encoding: &Encoding) -> Option<ColumnList> {
        Field::from_text(text, encoding).map(ColumnList)
    }

    fn from_stored(bytes: &[u8], encoding: &Encoding) -> Option<ColumnList> {
        Field::from_stored(bytes, encoding).map(ColumnList)
    }
}

/// The bits of the `float4` by which an enum's labels are ordered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortOrder(pub u32);

impl Field for SortOrder {
    fn from_text(text: &[u8], _: &Encoding) -> Option<SortOrder> {
        Some(SortOrder(str::from_utf8(text).ok()?.parse::<f32>().ok()?.to_bits()))
    }

    fn from_stored(bytes: &[u8], encoding: &Encoding) -> Option<SortOrder> {
        u32::from_stored(bytes, encoding).map(SortOrder)
    }
}

/// The bits of two privileges in an `aclitem`.
const SELECT: u32 = 1 << 1;
const USAGE: u32 = 1 << 8;

/// The roles to which an ACL grants one privilege. Zero is `PUBLIC`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grantees<const PRIVILEGE: u32>(pub Vec<Oid>);

/// The roles that have been granted `SELECT` on a relation or a column.
pub type Readers = Grantees<SELECT>;
/// The roles that have been granted `USAGE` on a schema.
pub type Users = Grantees<USAGE>;

macro_rules! grantees_of {
    ($privilege:literal) => {
        concat!(
            "CASE WHEN cardinality($) = 0 THEN '' WHEN $ IS NOT NULL THEN array_to_string(ARRAY(",
            "SELECT grantee FROM aclexplode($) WHERE privilege_type = '",
            $privilege,
            "'), ' ') END"
        )
    };
}

impl<const PRIVILEGE: u32> Field for Grantees<PRIVILEGE> {
    const SQL: &str = if PRIVILEGE == SELECT { grantees_of!("SELECT") } else { grantees_of!("USAGE") };

    fn from_text(text: &[u8], encoding: &Encoding) -> Option<Self> {
        Field::from_text(text, encoding).map(Grantees)
    }

    /// An `aclitem` is a grantee, a grantor and a set of rights, which grew to 64 bits in 16.
    fn from_stored(bytes: &[u8], encoding: &Encoding) -> Option<Self> {
        let mut grantees = Vec::new();
        for item in fixed_elements(bytes)? {
            let word = |at| u32::from_stored(item.get(at..at + 4)?, encoding);
            grantees.extend((word(8)? & PRIVILEGE != 0).then_some(word(0)?));
        }
        Some(Grantees(grantees))
    }
}

/// `pg_attribute.attmissingval`: what the rows from before a column was added hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum MissingValue {
    #[default]
    None,
    /// SQL has no way to the stored bytes. The text is cut short beyond [`MISSING_BYTES_MAX`].
    Printed { text: String, is_long: bool },
    /// An array of one element.
    Stored(#[serde(with = "serde_bytes")] Vec<u8>),
    /// It was printed before its type was altered, and must be read again.
    Outdated,
}

impl MissingValue {
    /// Whether a value of variable length may be moved out of line by a rewrite.
    pub fn is_long(&self) -> bool {
        match self {
            MissingValue::None => false,
            MissingValue::Printed { is_long, .. } => *is_long,
            MissingValue::Stored(array) => array.len() >= 44,
            MissingValue::Outdated => true,
        }
    }
}

impl Field for MissingValue {
    // A value of under 24 bytes always stays in its row. The array around it takes 21 more.
    const SQL: &str = "(pg_column_size($) > 44 OR pg_column_compression($) IS NOT NULL)::int \
        || left(array_to_string($, ''), 8193)";

    fn from_text(text: &[u8], encoding: &Encoding) -> Option<MissingValue> {
        const { assert!(MISSING_BYTES_MAX + 1 == 8193) };
        let (&is_long, text) = text.split_first()?;
        Some(MissingValue::Printed { text: encoding.to_marked(text), is_long: is_long == b'1' })
    }

    fn from_stored(bytes: &[u8], _: &Encoding) -> Option<MissingValue> {
        Some(MissingValue::Stored(bytes.into()))
    }
}
