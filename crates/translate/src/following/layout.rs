//! Where the source keeps its catalogs, and how their tuples are read.
//!
//! Columns are found by name in the server's own `pg_attribute`, so nothing here tests its version.

use freshet_pgwal::record::File;
use freshet_pgwal::toast;
use freshet_pgwal::tuple::{Shape, Stored, Tuple};
use freshet_types::Malformed;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::characters::Encoding;
use crate::pgoutput::{Oid, SourceXid};
use crate::system_catalog::rows::{PgAttribute, PgClass, REGISTRIES};
use crate::system_catalog::{Cell, MissingValue, Row, SystemTable};
use crate::wal::chunks::Chunks;

const GLOBAL_TABLESPACE: Oid = 1664;
const PG_OPERATOR: Oid = 2617;
const PG_REWRITE: Oid = 2618;
const PG_POLICY: Oid = 3256;
const PG_TS_DICT: Oid = 3600;
const PG_TS_CONFIG: Oid = 3602;
const PG_TS_CONFIG_MAP: Oid = 3603;
const PG_LARGEOBJECT_METADATA: Oid = 2995;

/// What must be known of a server to follow its catalogs. [`CatalogLayout::query`] answers with one.
#[derive(Clone, Serialize, Deserialize)]
pub struct CatalogLayout {
    /// The redo point of the last checkpoint. `None` without `full_page_writes`.
    pub redo: Option<u64>,
    database: Oid,
    /// The database's default.
    pub(super) tablespace: Oid,
    relations: Vec<Relation>,
    /// From this one on, transactions began after the redo point, and after the files were looked up.
    pub next_xid: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Relation {
    oid: Oid,
    is_shared: bool,
    is_toast: bool,
    /// The name of an extension's [registry](REGISTRIES), if it is one.
    #[serde(default)]
    registry: Option<String>,
    /// Zero for the database's default.
    #[serde(default)]
    tablespace: Oid,
    file: u32,
    columns: Vec<Column>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Column {
    name: String,
    shape: Shape,
}

impl CatalogLayout {
    /// SQL for one value of JSON. It must run in a transaction of its own.
    pub fn query() -> String {
        let followed = SystemTable::built_in().iter().map(|table| table.oid());
        let definitions = [PG_OPERATOR, PG_REWRITE, PG_POLICY, PG_TS_DICT, PG_TS_CONFIG, PG_TS_CONFIG_MAP];
        let oids = Vec::from_iter(followed.chain(definitions).chain([PG_LARGEOBJECT_METADATA]));
        let registries = REGISTRIES.map(|(table, schema)| format!("('{schema}', '{}')", table.name()));
        include_str!("layout.sql")
            .replace("$CATALOGS", &format!("ARRAY{oids:?}::oid[]"))
            .replace("$REGISTRIES", &registries.join(", "))
    }

    /// Whether no catalog has been rewritten between the two.
    pub fn has_files_of(&self, other: &CatalogLayout) -> bool {
        self.relations == other.relations
    }
}

/// What a followed file holds.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Contents {
    Rows(SystemTable),
    /// The long values of a catalog.
    Chunks,
    /// Operators, rules or policies. It matters only that one has changed.
    Definitions,
    LargeObjects,
}

/// The files of the followed catalogs. During a rewrite, a catalog has two.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct CatalogFiles {
    /// By oid: what the relation holds, and any one of its files.
    relations: FxHashMap<Oid, (Contents, File)>,
    files: FxHashMap<File, Contents>,
}

impl CatalogFiles {
    pub fn new(layout: &CatalogLayout) -> CatalogFiles {
        let describe = |relation: &Relation| {
            let contents = match relation.system_table() {
                Some(table) => Contents::Rows(table),
                None if relation.is_toast => Contents::Chunks,
                None if relation.oid == PG_LARGEOBJECT_METADATA => Contents::LargeObjects,
                None => Contents::Definitions,
            };
            let (tablespace, database) = match relation.tablespace {
                _ if relation.is_shared => (GLOBAL_TABLESPACE, 0),
                0 => (layout.tablespace, layout.database),
                own => (own, layout.database),
            };
            (relation.oid, (contents, File { tablespace, database, number: relation.file }))
        };
        let relations = FxHashMap::from_iter(layout.relations.iter().map(describe));
        CatalogFiles { files: relations.values().map(|&(contents, file)| (file, contents)).collect(), relations }
    }

    #[inline]
    pub fn contents(&self, file: File) -> Option<Contents> {
        self.files.get(&file).copied()
    }

    /// Learns a catalog's next file from a row of `pg_class`. A rewrite fills that file before the
    /// catalog's own row names it, but after it has made a transient relation that does.
    pub fn note_class(&mut self, class: &PgClass) {
        if class.relfilenode != 0 {
            self.add(class.oid, class.relfilenode);
        }
        if class.relkind == b'r' && class.relrewrite != 0 {
            // A relation that is in the map begins in the file of its own oid.
            self.add(class.relrewrite, if class.relfilenode == 0 { class.oid } else { class.relfilenode });
        }
    }

    /// Notes an entry of a database's relation map.
    pub fn note_mapping(&mut self, database: Oid, oid: Oid, number: u32) {
        if self.relations.get(&oid).is_some_and(|(_, file)| file.database == database) {
            self.add(oid, number);
        }
    }

    fn add(&mut self, oid: Oid, number: u32) {
        self.files.extend(self.relations.get(&oid).map(|&(contents, file)| (File { number, ..file }, contents)));
    }

    /// Forgets a file that has been dropped, and tells whether it was followed.
    pub fn remove(&mut self, file: File) -> bool {
        self.files.remove(&file).is_some()
    }
}

impl Relation {
    fn system_table(&self) -> Option<SystemTable> {
        match &self.registry {
            Some(name) => SystemTable::registry_named(name),
            None => SystemTable::ALL.iter().copied().find(|table| table.oid() == self.oid),
        }
    }
}

/// Reads the tuples of one catalog.
#[derive(Clone)]
pub(super) struct TupleReader {
    table: SystemTable,
    /// The stored columns up to the last that is wanted, each with its place among the wanted ones.
    columns: Vec<(Shape, Option<usize>)>,
    xmin_place: Option<usize>,
    encoding: Encoding,
}

/// A row, as far as its tuple tells.
pub(super) struct ReadRow {
    pub row: Row,
    /// A value is TOASTed, and its chunks are not at hand.
    pub lacks_value: bool,
}

impl TupleReader {
    /// One for each followed catalog that the server has.
    pub fn all(layout: &CatalogLayout, encoding: &Encoding) -> FxHashMap<SystemTable, TupleReader> {
        let reader = |relation: &Relation| {
            let table = relation.system_table()?;
            let place = |name: &str| table.columns().iter().position(|wanted| wanted.name == name);
            let mut columns = Vec::from_iter(relation.columns.iter().map(|it| (it.shape, place(&it.name))));
            while columns.pop_if(|(_, place)| place.is_none()).is_some() {}
            Some((table, TupleReader { table, columns, xmin_place: place("xmin"), encoding: encoding.clone() }))
        };
        layout.relations.iter().filter_map(reader).collect()
    }

    /// `earlier` supplies the TOASTed values that are not among `chunks`.
    pub fn read(
        &self,
        xmin: SourceXid,
        tuple: Tuple,
        chunks: &Chunks,
        earlier: Option<&Row>,
    ) -> Result<ReadRow, Malformed> {
        let (mut values, mut expanded, xmin) = (tuple.values()?, Vec::new(), xmin.to_le_bytes());
        let mut cells = vec![Cell::Null; self.table.columns().len()];
        for &(shape, place) in self.columns.iter().take(values.count) {
            match place.zip(values.next(shape)?) {
                None => {}
                Some((place, Stored::Plain(bytes))) => cells[place] = Cell::Stored(bytes),
                Some((place, Stored::Compressed(bytes))) => expanded.push((place, Some(toast::decompress(bytes)?))),
                Some((place, Stored::External(pointer))) => expanded.push((place, chunks.value(pointer)?)),
            }
        }
        for (place, bytes) in &expanded {
            cells[*place] = bytes.as_deref().map_or(Cell::Unchanged, Cell::Stored);
        }
        if let Some(place) = self.xmin_place {
            cells[place] = Cell::Stored(&xmin);
        }
        let lacks_value = expanded.iter().any(|(_, bytes)| bytes.is_none());
        Ok(ReadRow { row: Row::read(self.table, &cells, earlier, &self.encoding)?, lacks_value })
    }

    /// How many of a tuple's last bytes must not be kept. The columns that are wanted are followed
    /// by the password in `pg_authid`, and in `pg_attrdef` by a default that may be an excluded column's.
    pub fn secret_bytes(&self, tuple: Tuple) -> Result<usize, Malformed> {
        if !matches!(self.table, SystemTable::PgAuthid | SystemTable::PgAttrdef) {
            return Ok(0);
        }
        let mut values = tuple.values()?;
        for &(shape, _) in self.columns.iter().take(values.count) {
            values.next(shape)?;
        }
        Ok(values.unread().len())
    }
}

/// Finds the stored defaults among kept tuples.
#[derive(Clone)]
pub(super) struct ColumnTuples {
    pub files: CatalogFiles,
    /// That of `pg_attribute`.
    pub reader: Option<TupleReader>,
}

impl ColumnTuples {
    /// Whether a tuple of this file may have the stored default of a column for which `is_meant` holds.
    pub fn has_default(&self, file: File, tuple: &[u8], is_meant: impl Fn(&PgAttribute) -> bool) -> bool {
        if self.files.contents(file) != Some(Contents::Rows(SystemTable::PgAttribute)) {
            return false;
        }
        match self.reader.as_ref().map(|reader| reader.read(0, Tuple(tuple), &Chunks::default(), None)) {
            Some(Ok(ReadRow { row: Row::PgAttribute(it), .. })) => {
                it.attmissingval != MissingValue::None && is_meant(&it)
            }
            _ => true,
        }
    }
}
