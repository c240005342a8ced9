//! The queries with which drivers look up a type that they do not know, where those are beyond our SQL or insist on
//! the catalog's own types. Each is recognized by its wording, and an equivalent is run in its place.
//!
//! An equivalent takes and gives an `oid`, an array of them or a `"char"` as text, which is how an opaque value is held.

use freshet_types::Type;
use freshet_value::format::CatalogType::{self, Char, Oid, OidArray};

use crate::statement::Signature;

pub struct TypeLookup {
    /// The driver's query begins with the first and holds the others, in this order, apart from white space.
    phrases: &'static [&'static str],
    pub equivalent: &'static str,
    parameter: Option<CatalogType>,
    /// Those that the driver does not expect as text.
    columns: &'static [(&'static str, CatalogType)],
}

const SCALAR_LOOKUP: &str = "SELECT t.oid, t.typelem AS elemtype, t.typtype AS kind FROM pg_catalog.pg_type AS t";

static LOOKUPS: [TypeLookup; 6] = [
    // tokio-postgres.
    TypeLookup {
        phrases: &[
            "SELECT t.typname, t.typtype, t.typelem, r.rngsubtype, t.typbasetype, n.nspname, t.typrelid FROM",
            "pg_catalog.pg_type t LEFT OUTER JOIN pg_catalog.pg_range r ON",
            "INNER JOIN pg_catalog.pg_namespace n ON",
            "WHERE t.oid",
            "$1",
        ],
        equivalent: "SELECT typname, typtype, typelem::text, NULL AS rngsubtype, typbasetype::text, nspname, typrelid::text
                     FROM pg_catalog.pg_type t JOIN pg_catalog.pg_namespace n ON n.oid = typnamespace
                     WHERE t.oid = $1::text::oid",
        parameter: Some(Oid),
        columns: &[("typtype", Char), ("typelem", Oid), ("rngsubtype", Oid), ("typbasetype", Oid), ("typrelid", Oid)],
    },
    TypeLookup {
        phrases: &["SELECT enumlabel FROM pg_catalog.pg_enum WHERE enumtypid", "$1 ORDER BY enumsortorder"],
        equivalent: "SELECT enumlabel FROM pg_catalog.pg_enum WHERE enumtypid = $1::text::oid ORDER BY enumsortorder",
        parameter: Some(Oid),
        columns: &[],
    },
    // asyncpg first turns off just-in-time compilation, unless it is off.
    TypeLookup {
        phrases: &["SELECT current_setting('jit') AS cur,", "set_config('jit', 'off', false) AS new"],
        equivalent: "SELECT 'off' AS cur, 'off' AS new",
        parameter: None,
        columns: &[],
    },
    // Before it takes a codec, it asks whether the type is a scalar.
    TypeLookup {
        phrases: &[SCALAR_LOOKUP, "WHERE t.oid = $1"],
        equivalent: "SELECT oid, typelem AS elemtype, typtype::text AS kind FROM pg_catalog.pg_type WHERE oid = $1::text::oid",
        parameter: Some(Oid),
        columns: &[("kind", Char)],
    },
    TypeLookup {
        phrases: &[SCALAR_LOOKUP, "INNER JOIN pg_catalog.pg_namespace ns", "WHERE t.typname = $1 AND ns.nspname = $2"],
        equivalent: "SELECT t.oid, typelem AS elemtype, typtype::text AS kind
                     FROM pg_catalog.pg_type t JOIN pg_catalog.pg_namespace n ON n.oid = typnamespace
                     WHERE typname = $1::text AND nspname = $2::text",
        parameter: None,
        columns: &[("kind", Char)],
    },
    // It is told of no domain or composite type, so only an array or a range leads to another type.
    TypeLookup {
        phrases: &[
            "WITH RECURSIVE typeinfo_tree( oid, ns, name, kind, basetype, elemtype, elemdelim, range_subtype,",
            "attrtypoids, attrnames, depth)",
            "any($1::oid[])",
            "FROM typeinfo_tree ORDER BY depth DESC",
        ],
        equivalent: "SELECT DISTINCT t.oid::text AS oid, nspname AS ns, t.typname AS name, t.typtype AS kind, NULL AS basetype,
                         t.typelem::text AS elemtype, element.typdelim AS elemdelim, own.rngsubtype::text AS range_subtype,
                         NULL AS attrtypoids, NULL AS attrnames, (t.oid <> asked.oid)::int AS depth, NULL AS basetype_name,
                         t.typelem::regtype::text AS elemtype_name, own.rngsubtype::regtype::text AS range_subtype_name
                     FROM pg_catalog.pg_type asked
                         LEFT JOIN pg_catalog.pg_range r ON r.rngtypid = asked.oid
                         JOIN pg_catalog.pg_type t ON t.oid = asked.oid OR t.oid = asked.typelem OR t.oid = r.rngsubtype
                         LEFT JOIN pg_catalog.pg_range own ON own.rngtypid = t.oid
                         JOIN pg_catalog.pg_namespace n ON n.oid = t.typnamespace
                         LEFT JOIN pg_catalog.pg_type element ON element.oid = t.typelem
                     WHERE asked.oid = ANY ($1::text::oid[]) ORDER BY depth DESC",
        parameter: Some(OidArray),
        columns: &[
            ("oid", Oid),
            ("kind", Char),
            ("basetype", Oid),
            ("elemtype", Oid),
            ("elemdelim", Char),
            ("range_subtype", Oid),
            ("attrtypoids", OidArray),
        ],
    },
];

impl TypeLookup {
    /// Of any other statement, this seldom reads more than a few bytes.
    pub fn recognize(text: &str) -> Option<&'static TypeLookup> {
        LOOKUPS.iter().find(|lookup| {
            let mut given = visible(text);
            visible(lookup.phrases[0]).all(|wanted| given.next() == Some(wanted))
                && lookup.phrases[1..]
                    .iter()
                    .try_fold(&*given.collect::<String>(), |rest, phrase| {
                        Some(rest.split_once(&visible(phrase).collect::<String>())?.1)
                    })
                    .is_some_and(str::is_empty)
        })
    }

    /// What the driver is told, given the equivalent's own signature.
    pub fn signature(&self, of_equivalent: &Signature) -> Signature {
        let mut columns = of_equivalent.columns.clone();
        for column in columns.iter_mut().flatten() {
            if let Some(&(_, ty)) = self.columns.iter().find(|(name, _)| *name == column.name) {
                assert_eq!(column.ty, Type::Text, "an opaque value is held as text");
                column.ty = ty.into();
            }
        }
        Signature {
            parameters: self.parameter.map_or_else(|| of_equivalent.parameters.clone(), |ty| vec![ty.into()]),
            columns,
        }
    }
}

fn visible(text: &str) -> impl Iterator<Item = char> {
    text.chars().filter(|character| !character.is_ascii_whitespace())
}
