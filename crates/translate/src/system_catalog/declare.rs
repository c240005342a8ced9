//! Makes all that is needed of a followed catalog from its one declaration in [`rows`](super::rows).

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A column that is read of a followed catalog.
pub struct SystemColumn {
    /// As `pg_attribute` has it. `xmin` and `cmin` are the system columns, of four bytes each.
    pub name: &'static str,
    pub(super) template: &'static str,
}

impl SystemColumn {
    /// The expression that selects the column as a [`Cell::Text`](super::Cell::Text).
    pub fn sql(&self) -> String {
        self.template.replace('$', self.name)
    }
}

macro_rules! system_tables {
    ($(
        $(#[$doc:meta])*
        $row:ident = $name:literal, oid $oid:literal, key ($owner:ident $(, $key:ident)*) {
            $($(#[$field_doc:meta])* $field:ident: $ty:ty,)*
        }
    )*) => {
        /// One of the catalogs that are followed.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum SystemTable {
            $($row,)*
        }

        impl SystemTable {
            /// Every followed catalog. One comes after those that say whether its rows are kept.
            pub const ALL: &[SystemTable] = &[$(SystemTable::$row,)*];

            /// The catalog's name in `pg_catalog`.
            pub fn name(self) -> &'static str {
                match self {
                    $(SystemTable::$row => $name,)*
                }
            }

            /// The catalog's oid, which is the same in every version that has it. An extension's has zero.
            pub fn oid(self) -> Oid {
                match self {
                    $(SystemTable::$row => $oid,)*
                }
            }

            /// The column with the oid of the object that a row belongs to.
            pub fn owner_column(self) -> &'static str {
                match self {
                    $(SystemTable::$row => stringify!($owner),)*
                }
            }

            /// The columns that are read, in the order that [`Row::read`] takes them.
            pub fn columns(self) -> &'static [SystemColumn] {
                match self {
                    $(SystemTable::$row => {
                        &[$(SystemColumn { name: stringify!($field), template: <$ty as Field>::SQL },)*]
                    })*
                }
            }
        }

        /// A row of any followed catalog.
        #[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub enum Row {
            $($row($row),)*
        }

        impl Row {
            /// Makes a row from one cell for each of the catalog's [columns](SystemTable::columns).
            /// `old` is the version that an update replaces, and supplies [`Cell::Unchanged`].
            pub fn read(
                table: SystemTable,
                cells: &[Cell],
                old: Option<&Row>,
                encoding: &Encoding,
            ) -> Result<Row, Malformed> {
                let mut cells = cells.iter();
                Ok(match table {
                    $(SystemTable::$row => {
                        const MISREAD: Malformed = Malformed(concat!("a row of ", $name, " has other columns"));
                        let old = if let Some(Row::$row(old)) = old { Some(old) } else { None };
                        Row::$row($row {
                            $($field: Field::read(*cells.next().ok_or(MISREAD)?, old.map(|old| &old.$field), encoding)
                                .ok_or(MISREAD)?,)*
                        })
                    })*
                })
            }

            /// What tells the row from all others, in every version of it.
            pub fn key(&self) -> RowKey {
                match self {
                    $(Row::$row(row) => RowKey::new(SystemTable::$row, &[row.$owner $(, row.$key as u32)*]),)*
                }
            }

            pub(super) fn pack(&self) -> Vec<u8> {
                match self {
                    $(Row::$row(row) => pack(row),)*
                }
            }

            pub(super) fn unpack(table: SystemTable, bytes: &[u8]) -> Row {
                match table {
                    $(SystemTable::$row => Row::$row(unpack(bytes)),)*
                }
            }
        }

        $(
            $(#[$doc])*
            #[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
            pub struct $row {
                $($(#[$field_doc])* pub $field: $ty,)*
            }

            impl SystemRow for $row {
                const TABLE: SystemTable = SystemTable::$row;
            }
        )*
    };
}

pub(super) use system_tables;

pub(super) fn pack(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("rows are plain data")
}

pub(super) fn unpack<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).expect("it was packed here")
}
