//! The catalogs that are followed, each with only the columns that are needed.
//!
//! A field has the name of its column, by which both SQL and the WAL's tuples are read. So no code
//! tests PostgreSQL's version: a column that a version lacks reads as NULL, and NULL as the default.

use freshet_pgwal::tuple::Shape;
use freshet_types::Malformed;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::declare::{SystemColumn, pack, system_tables, unpack};
use super::field::{Cell, ColumnList, Field, Function, IsSet, MissingValue, Readers, SortOrder, Users};
use crate::characters::Encoding;
use crate::pgoutput::{Oid, SourceXid};

/// Objects with lower oids are built in. Any other may be a user's, since `postgres --single` gives out oids below 16384.
pub const FIRST_UNPINNED_OID: Oid = 12000;
pub const PG_CATALOG: Oid = 11;
pub(crate) const INTERNAL_LANGUAGE: Oid = 12;
const C_LANGUAGE: Oid = 13;
const PG_TOAST: Oid = 99;
const CSTRING: Oid = 2275;
/// What a table with row security mentions, and a column whose missing value is outdated.
pub(super) const FLAGGED: u32 = 1;

/// The row type of one followed catalog.
pub trait SystemRow: Serialize + DeserializeOwned {
    const TABLE: SystemTable;
}

system_tables! {
    /// A schema that is not temporary.
    PgNamespace = "pg_namespace", oid 2615, key (oid) {
        oid: Oid,
        xmin: SourceXid,
        nspname: String,
        nspowner: Oid,
        nspacl: Option<Users>,
    }

    /// A relation that is neither temporary nor the index of a TOAST table.
    PgClass = "pg_class", oid 1259, key (oid) {
        oid: Oid,
        xmin: SourceXid,
        /// The WAL lacks this, and only a catalog that is polled needs it.
        cmin: u32,
        relname: String,
        relnamespace: Oid,
        reltype: Oid,
        reloftype: Oid,
        relowner: Oid,
        relam: Oid,
        relfilenode: u32,
        reltablespace: Oid,
        reltoastrelid: Oid,
        relpersistence: u8,
        relkind: u8,
        relnatts: i16,
        relhassubclass: bool,
        relrowsecurity: bool,
        relforcerowsecurity: bool,
        relispopulated: bool,
        relreplident: u8,
        relispartition: bool,
        /// For the transient relation of a rewrite, the one that it is to replace.
        relrewrite: Oid,
        relacl: Option<Readers>,
        /// The stored tree.
        relpartbound: Option<String>,
    }

    /// A type that is not temporary.
    PgType = "pg_type", oid 1247, key (oid) {
        oid: Oid,
        xmin: SourceXid,
        /// The WAL lacks this, and only `pgoutput` needs it.
        cmin: u32,
        typname: String,
        typnamespace: Oid,
        typlen: i16,
        typtype: u8,
        typcategory: u8,
        typdelim: u8,
        typrelid: Oid,
        typelem: Oid,
        typarray: Oid,
        typinput: Function,
        typoutput: Function,
        typalign: u8,
        typbasetype: Oid,
        typtypmod: i32,
    }

    /// A column, even a dropped one, of a relation that [has a row type](PgClass::has_row_type).
    PgAttribute = "pg_attribute", oid 1249, key (attrelid, attnum) {
        attrelid: Oid,
        attnum: i16,
        attname: String,
        xmin: SourceXid,
        atttypid: Oid,
        attlen: i16,
        atttypmod: i32,
        attalign: u8,
        attnotnull: bool,
        atthasdef: bool,
        atthasmissing: bool,
        attgenerated: u8,
        attisdropped: bool,
        attcollation: Oid,
        attacl: Option<Readers>,
        attmissingval: MissingValue,
    }

    /// A column's default, or the expression of a generated column.
    PgAttrdef = "pg_attrdef", oid 2604, key (adrelid, oid) {
        adrelid: Oid,
        oid: Oid,
        adnum: i16,
    }

    /// An index.
    PgIndex = "pg_index", oid 2610, key (indrelid, indexrelid) {
        indrelid: Oid,
        indexrelid: Oid,
        xmin: SourceXid,
        /// The WAL lacks this, and only a catalog that is polled needs it.
        cmin: u32,
        indnkeyatts: i16,
        indisunique: bool,
        indisprimary: bool,
        indimmediate: bool,
        indisvalid: bool,
        /// Loaders switch this off by hand, and nothing then keeps a valid index unique.
        indisready: bool,
        indisreplident: bool,
        indisclustered: bool,
        indcheckxmin: bool,
        indkey: Vec<i16>,
        indcollation: Vec<Oid>,
        indclass: Vec<Oid>,
        indoption: Vec<i16>,
        indpred: IsSet,
    }

    /// A table's constraint. A `NOT NULL` is kept only while it is not valid.
    PgConstraint = "pg_constraint", oid 2606, key (conrelid, oid) {
        conrelid: Oid,
        oid: Oid,
        contype: u8,
        convalidated: bool,
        conindid: Oid,
        conkey: ColumnList,
    }

    /// The link from a table to one of its parents.
    PgInherits = "pg_inherits", oid 2611, key (inhrelid, inhparent) {
        inhrelid: Oid,
        inhparent: Oid,
        xmin: SourceXid,
        inhdetachpending: bool,
    }

    /// The key of a partitioned table.
    PgPartitionedTable = "pg_partitioned_table", oid 3350, key (partrelid) {
        partrelid: Oid,
        partstrat: u8,
        partattrs: Vec<i16>,
        partclass: Vec<Oid>,
        partcollation: Vec<Oid>,
    }

    /// A table that a publication lists.
    PgPublicationRel = "pg_publication_rel", oid 6106, key (prrelid, oid) {
        prrelid: Oid,
        oid: Oid,
        prpubid: Oid,
        /// From 19.
        prexcept: bool,
        /// This and the next are from 15.
        prqual: IsSet,
        prattrs: IsSet,
    }

    /// A schema that a publication lists. PostgreSQL 14 lacks this catalog.
    PgPublicationNamespace = "pg_publication_namespace", oid 6237, key (pnnspid, oid) {
        pnnspid: Oid,
        oid: Oid,
        pnpubid: Oid,
    }

    /// A publication.
    PgPublication = "pg_publication", oid 6104, key (oid) {
        oid: Oid,
        xmin: SourceXid,
        pubname: String,
        puballtables: bool,
        pubinsert: bool,
        pubupdate: bool,
        pubdelete: bool,
        pubtruncate: bool,
        pubviaroot: bool,
        /// From 18.
        pubgencols: u8,
    }

    /// A label of an enum.
    PgEnum = "pg_enum", oid 3501, key (enumtypid, oid) {
        enumtypid: Oid,
        oid: Oid,
        xmin: SourceXid,
        /// The WAL lacks this, and only `pgoutput` needs it.
        cmin: u32,
        enumsortorder: SortOrder,
        enumlabel: String,
    }

    /// A range type, with its multirange type.
    PgRange = "pg_range", oid 3541, key (rngtypid) {
        rngtypid: Oid,
        rngsubtype: Oid,
        rngmultitypid: Oid,
    }

    /// A cast.
    PgCast = "pg_cast", oid 2605, key (castsource, oid) {
        castsource: Oid,
        oid: Oid,
        casttarget: Oid,
        castmethod: u8,
    }

    /// A function in C that prints a type, or the one that reads a `citext`.
    PgProc = "pg_proc", oid 1255, key (oid) {
        oid: Oid,
        proname: String,
        prolang: Oid,
        prorettype: Oid,
        prosrc: String,
    }

    /// That a type belongs to an extension.
    PgDepend = "pg_depend", oid 2608, key (objid, refobjid) {
        objid: Oid,
        refobjid: Oid,
        classid: Oid,
        deptype: u8,
    }

    /// An extension.
    PgExtension = "pg_extension", oid 3079, key (oid) {
        oid: Oid,
        extname: String,
    }

    /// A collation.
    PgCollation = "pg_collation", oid 3456, key (oid) {
        oid: Oid,
        collname: String,
        collnamespace: Oid,
    }

    /// An operator class.
    PgOpclass = "pg_opclass", oid 2616, key (oid) {
        oid: Oid,
        opcname: String,
        opcnamespace: Oid,
        opcintype: Oid,
    }

    /// An access method.
    PgAm = "pg_am", oid 2601, key (oid) {
        oid: Oid,
        amname: String,
    }

    /// A role. SQL reads these from `pg_roles`, which needs no superuser. No password is ever read.
    PgAuthid = "pg_authid", oid 1260, key (oid) {
        oid: Oid,
        rolname: String,
        rolsuper: bool,
        rolinherit: bool,
        rolbypassrls: bool,
    }

    /// A role's membership of another.
    PgAuthMembers = "pg_auth_members", oid 1261, key (member, roleid, grantor) {
        member: Oid,
        roleid: Oid,
        grantor: Oid,
        admin_option: bool,
        /// From 16. Before that, the member's `rolinherit` decides.
        inherit_option: Option<bool>,
        /// From 16. Before that, every member may `SET ROLE`.
        set_option: Option<bool>,
    }

    /// A database.
    PgDatabase = "pg_database", oid 1262, key (oid) {
        oid: Oid,
        datdba: Oid,
        dattablespace: Oid,
    }

    /// A table whose rows Citus keeps in shards. This is a [registry](REGISTRIES).
    PgDistPartition = "pg_dist_partition", oid 0, key (logicalrelid) {
        logicalrelid: Oid,
    }

    /// A hypertable that TimescaleDB may compress, or a chunk that it has. This is a [registry](REGISTRIES).
    CompressionSettings = "compression_settings", oid 0, key (relid) {
        relid: Oid,
    }
}

/// The tables in which extensions list the relations whose rows they keep elsewhere, each with its schema. They are
/// followed as the source's own catalogs are, but have no fixed oid, and exist only beside their extensions.
pub const REGISTRIES: [(SystemTable, &str); 2] =
    [(SystemTable::PgDistPartition, "pg_catalog"), (SystemTable::CompressionSettings, "_timescaledb_catalog")];

/// What tells a catalog row from all others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowKey {
    pub table: SystemTable,
    /// The first is the oid of the object that the row belongs to. Those that are not needed are zero.
    pub parts: [u32; 3],
}

impl RowKey {
    pub(super) fn new(table: SystemTable, given: &[u32]) -> RowKey {
        let mut parts = [0; 3];
        parts[..given.len()].copy_from_slice(given);
        RowKey { table, parts }
    }
}

impl SystemTable {
    /// Whether all databases share the catalog.
    pub fn is_shared(self) -> bool {
        matches!(self, SystemTable::PgAuthid | SystemTable::PgAuthMembers | SystemTable::PgDatabase)
    }

    /// All but the [`REGISTRIES`], which come last.
    pub fn built_in() -> &'static [SystemTable] {
        &SystemTable::ALL[..SystemTable::ALL.len() - REGISTRIES.len()]
    }

    /// The one among the [`REGISTRIES`] that has this name.
    pub fn registry_named(name: &str) -> Option<SystemTable> {
        REGISTRIES.into_iter().map(|(table, _)| table).find(|table| table.name() == name)
    }

    /// Whether each of the catalog's rows belongs to a relation.
    pub fn is_of_relations(self) -> bool {
        use SystemTable::*;
        matches!(
            self,
            PgClass
                | PgAttribute
                | PgAttrdef
                | PgIndex
                | PgConstraint
                | PgInherits
                | PgPartitionedTable
                | PgPublicationRel
        )
    }
}

impl Row {
    /// Whether the row can be of interest, as far as it tells by itself.
    pub fn is_kept(&self) -> bool {
        match self {
            Row::PgNamespace(it) => !it.nspname.starts_with("pg_temp_") && !it.nspname.starts_with("pg_toast_temp_"),
            Row::PgClass(it) => it.relpersistence != b't' && (it.relnamespace != PG_TOAST || it.relkind != b'i'),
            Row::PgAttribute(it) => it.attnum > 0,
            Row::PgConstraint(it) => {
                it.conrelid != 0
                    && matches!((it.contype, it.convalidated), (b'p' | b'u' | b'c' | b'f' | b'x', _) | (b'n', false))
            }
            Row::PgProc(it) => {
                matches!(it.prolang, INTERNAL_LANGUAGE | C_LANGUAGE)
                    && (it.prorettype == CSTRING || it.proname == "citextin")
            }
            Row::PgDepend(it) => it.classid == SystemTable::PgType.oid() && it.deptype == b'e',
            _ => true,
        }
    }

    /// The numbers by which [`View::mentioning`](super::View::mentioning) finds the row. Zero is none.
    pub(super) fn mentions(&self) -> impl Iterator<Item = u32> + use<> {
        let own = |oid| if oid >= FIRST_UNPINNED_OID { oid } else { 0 };
        let numbers: &[u32] = match self {
            Row::PgNamespace(it) => &[name_hash(&it.nspname)],
            Row::PgClass(it) if it.relkind == b't' => &[it.relfilenode],
            Row::PgClass(it) => {
                let name = name_hash(&it.relname);
                &[it.relfilenode, name, name ^ it.relnamespace, it.reloftype, FLAGGED * u32::from(it.relrowsecurity)]
            }
            // An array is found by way of its element, and a schema's relations by way of their row types.
            Row::PgType(it) if it.is_array() => &[name_hash(&it.typname)],
            Row::PgType(it) => &[name_hash(&it.typname), it.typnamespace, own(it.typbasetype)],
            Row::PgAttribute(it) => {
                &[own(it.atttypid), FLAGGED * u32::from(it.attmissingval == MissingValue::Outdated)]
            }
            Row::PgIndex(it) => &[it.indexrelid],
            Row::PgInherits(it) => &[it.inhparent],
            Row::PgRange(it) => &[own(it.rngsubtype), it.rngmultitypid],
            _ => &[],
        };
        SmallVec::<[u32; 5]>::from_slice(numbers).into_iter().filter(|&number| number != 0)
    }
}

pub(super) fn name_hash(name: &str) -> u32 {
    xxh3_64(name.as_bytes()) as u32 | 1 << 31
}

impl PgClass {
    /// Whether the relation is a table of any kind, a view or a composite type.
    pub fn has_row_type(&self) -> bool {
        b"rpfmvc".contains(&self.relkind)
    }
}

impl PgAttribute {
    /// How the column's values lie in a row.
    pub fn shape(&self) -> Shape {
        shape(self.attlen, self.attalign)
    }
}

impl PgIndex {
    /// Whether the index has been switched off by hand. No command leaves a valid one unready.
    pub fn is_switched_off(&self) -> bool {
        self.indisvalid && !self.indisready
    }

    /// The numbers of the index's columns, without those of `INCLUDE`.
    pub fn key_columns(&self) -> &[i16] {
        self.indkey.get(..self.indnkeyatts as usize).unwrap_or(&self.indkey)
    }
}

fn shape(bytes: i16, alignment: u8) -> Shape {
    let alignment = match alignment {
        b'c' => 1,
        b's' => 2,
        b'i' => 4,
        _ => 8,
    };
    Shape { bytes, alignment }
}

impl PgType {
    /// How the type's values lie in a row.
    pub fn shape(&self) -> Shape {
        shape(self.typlen, self.typalign)
    }

    /// Whether the type is a true array. `name` and `point` have elements too.
    pub fn is_array(&self) -> bool {
        const ARRAY_IN: Oid = 750;
        self.typinput.0 == ARRAY_IN
    }
}
