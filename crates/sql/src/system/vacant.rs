//! PostgreSQL's catalogs of what Freshet does not have. They are always empty, and clients ask anyway.

use super::ColumnType::{self, *};
use super::{PG_CATALOG, SystemTable};

pub(super) const fn vacant(name: &'static str, columns: &'static [(&'static str, ColumnType)]) -> SystemTable {
    SystemTable { schema: PG_CATALOG, name, columns, rows: |_| Ok(Vec::new()) }
}

pub static TABLES: &[SystemTable] = &[
    vacant("pg_auth_members", &[("roleid", Oid), ("member", Oid), ("grantor", Oid), ("admin_option", Bool)]),
    vacant(
        "pg_depend",
        &[
            ("classid", Oid),
            ("objid", Oid),
            ("objsubid", Int4),
            ("refclassid", Oid),
            ("refobjid", Oid),
            ("refobjsubid", Int4),
            ("deptype", Text),
        ],
    ),
    vacant("pg_extension", &[("oid", Oid), ("extname", Text), ("extnamespace", Oid), ("extversion", Text)]),
    vacant("pg_matviews", &[("schemaname", Text), ("matviewname", Text), ("definition", Text)]),
    vacant(
        "pg_opclass",
        &[
            ("oid", Oid),
            ("opcname", Text),
            ("opcnamespace", Oid),
            ("opcmethod", Oid),
            ("opcintype", Oid),
            ("opcdefault", Bool),
        ],
    ),
    vacant("pg_range", &[("rngtypid", Oid), ("rngsubtype", Oid), ("rngmultitypid", Oid)]),
    vacant(
        "pg_sequence",
        &[
            ("seqrelid", Oid),
            ("seqtypid", Oid),
            ("seqstart", Int8),
            ("seqincrement", Int8),
            ("seqmax", Int8),
            ("seqmin", Int8),
            ("seqcache", Int8),
            ("seqcycle", Bool),
        ],
    ),
    vacant("pg_shdescription", &[("objoid", Oid), ("classoid", Oid), ("description", Text)]),
    vacant("pg_tablespace", &[("oid", Oid), ("spcname", Text)]),
    vacant("pg_description", &[("objoid", Oid), ("classoid", Oid), ("objsubid", Int4), ("description", Text)]),
    vacant("pg_inherits", &[("inhrelid", Oid), ("inhparent", Oid), ("inhseqno", Int4), ("inhdetachpending", Bool)]),
    vacant(
        "pg_policy",
        &[
            ("oid", Oid),
            ("polname", Text),
            ("polrelid", Oid),
            ("polcmd", Text),
            ("polpermissive", Bool),
            ("polroles", OidArray),
            ("polqual", Text),
            ("polwithcheck", Text),
        ],
    ),
    vacant("pg_publication", &[("oid", Oid), ("pubname", Text), ("puballtables", Bool)]),
    vacant("pg_publication_namespace", &[("oid", Oid), ("pnpubid", Oid), ("pnnspid", Oid)]),
    vacant(
        "pg_publication_rel",
        &[("oid", Oid), ("prpubid", Oid), ("prrelid", Oid), ("prqual", Text), ("prattrs", Int2Vector)],
    ),
    vacant(
        "pg_statistic_ext",
        &[
            ("oid", Oid),
            ("stxrelid", Oid),
            ("stxname", Text),
            ("stxnamespace", Oid),
            ("stxstattarget", Int4),
            ("stxkind", TextArray),
        ],
    ),
];
