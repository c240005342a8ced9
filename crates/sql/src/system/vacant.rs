//! PostgreSQL's catalogs of what Freshet does not have. They are always empty, and clients ask anyway.

use freshet_types::Type::{self, Bool, Int4, Int8, Text};

use super::{PG_CATALOG, SystemTable};
use crate::namespace::Reference;

const fn vacant(name: &'static str, columns: &'static [(&'static str, Type)]) -> SystemTable {
    SystemTable { schema: PG_CATALOG, name, columns, rows: |_| Ok(Vec::new()) }
}

pub static TABLES: &[SystemTable] = &[
    vacant("pg_auth_members", &[("roleid", Int8), ("member", Int8), ("grantor", Int8), ("admin_option", Bool)]),
    vacant("pg_description", &[("objoid", Int8), ("classoid", Int8), ("objsubid", Int4), ("description", Text)]),
    vacant("pg_inherits", &[("inhrelid", Int8), ("inhparent", Int8), ("inhseqno", Int4), ("inhdetachpending", Bool)]),
    vacant(
        "pg_policy",
        &[
            ("oid", Int8),
            ("polname", Text),
            ("polrelid", Int8),
            ("polcmd", Text),
            ("polpermissive", Bool),
            ("polroles", Text),
            ("polqual", Text),
            ("polwithcheck", Text),
        ],
    ),
    vacant("pg_publication", &[("oid", Int8), ("pubname", Text), ("puballtables", Bool)]),
    vacant("pg_publication_namespace", &[("oid", Int8), ("pnpubid", Int8), ("pnnspid", Int8)]),
    vacant(
        "pg_publication_rel",
        &[("oid", Int8), ("prpubid", Int8), ("prrelid", Int8), ("prqual", Text), ("prattrs", Text)],
    ),
    vacant(
        "pg_statistic_ext",
        &[
            ("oid", Int8),
            ("stxrelid", Int8),
            ("stxname", Text),
            ("stxnamespace", Int8),
            ("stxstattarget", Int4),
            ("stxkind", Text),
        ],
    ),
];

pub fn is_vacant(table: &Reference<'_>) -> bool {
    table.schema.as_deref() == Some(PG_CATALOG) && TABLES.iter().any(|vacant| vacant.name == table.table)
}
