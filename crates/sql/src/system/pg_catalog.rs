//! PostgreSQL's own description of a database, which psql's `\d` reads.

use freshet_types::Type::{self, Enum};
use freshet_types::Value::{self, Null};
use freshet_types::settings::{CollationDefinition, CollationProvider};
use freshet_types::{SqlResult, crc32c};
use freshet_value::format::oid::name_type;
use freshet_value::format::{array_oid, catalog_name, type_modifier, type_oid, type_size};
use freshet_value::locale::Derivation;
use freshet_value::typing::{Category, category, element_type, is_collatable};

use super::type_schema;
use super::{ARRAY_INPUT, ARRAY_RECEIVE, DATABASE, Kind, OWNER, Relation, SystemTable};
use crate::statement::Context;

const PG_CATALOG: i64 = 11;
/// A table's rows are kept in its key's order, and an index is that order.
const ACCESS_METHODS: [(i64, &str, &str); 2] = [(2, "lsm", "t"), (403, "btree", "i")];
const COLLATIONS: [(i64, &str); 3] = [(100, "default"), (950, "C"), (951, "POSIX")];

pub static TABLES: &[SystemTable] = &[
    table!(pg_catalog.pg_database with default_collation, |collation| for (name, collation) in [(DATABASE, collation)] => {
        oid: Oid = 1,
        datname: Text = name,
        datdba: Oid = OWNER.0,
        encoding: Int4 = 6,
        datlocprovider: Text = if collation.provider == CollationProvider::Icu { "i" } else { "c" },
        datistemplate: Bool = false,
        datallowconn: Bool = true,
        datcollate: Text = collation.locale.as_str(),
        datctype: Text = collation.ctype.as_str(),
        daticulocale: Text = (collation.provider == CollationProvider::Icu).then_some(collation.locale.as_str()),
        datacl: TextArray = Null,
    }),
    table!(pg_catalog.pg_namespace, |catalog| for (name, oid) in &catalog.schemas => {
        oid: Oid = *oid,
        nspname: Text = name.as_str(),
        nspowner: Oid = OWNER.0,
        nspacl: TextArray = Null,
    }),
    table!(pg_catalog.pg_class, |catalog| for it in catalog.relations() => {
        oid: Oid = it.oid,
        relname: Text = it.name(),
        relnamespace: Oid = catalog.schema_oid(it),
        reloftype: Oid = 0,
        relowner: Oid = OWNER.0,
        relam: Oid = by_kind(it, [ACCESS_METHODS[0].0, ACCESS_METHODS[1].0, 0]),
        reltablespace: Oid = 0,
        relpages: Int4 = 0,
        reltuples: Float4 = Value::Float(-1.0),
        reltoastrelid: Oid = 0,
        relhasindex: Bool = has_index(it),
        relpersistence: Text = "p",
        relkind: Text = by_kind(it, ["r", "i", "v"]),
        relnatts: Int2 = it.columns().len() as i64,
        relchecks: Int2 = 0,
        relhasrules: Bool = it.definition.view.is_some(),
        relhastriggers: Bool = false,
        relhassubclass: Bool = false,
        relrowsecurity: Bool = false,
        relforcerowsecurity: Bool = false,
        relreplident: Text = by_kind(it, ["d", "n", "n"]),
        relispartition: Bool = false,
        relacl: TextArray = Null,
        reloptions: TextArray = Null,
        relpartbound: Text = Null,
    }),
    table!(pg_catalog.pg_attribute, |catalog| for (it, number, column) in catalog.columns() => {
        attrelid: Oid = it.oid,
        attname: Text = column.name.as_str(),
        atttypid: Oid = i64::from(type_oid(column.ty)),
        attlen: Int2 = i64::from(type_size(column.ty)),
        attnum: Int2 = number,
        attndims: Int4 = 0,
        atttypmod: Int4 = i64::from(type_modifier(column.ty)),
        attstattarget: Int4 = -1,
        attstorage: Text = "p",
        attcompression: Text = "",
        attnotnull: Bool = column.not_null && it.kind == Kind::Table,
        atthasdef: Bool = it.default_of(column).is_some(),
        attidentity: Text = "",
        attgenerated: Text = "",
        attisdropped: Bool = false,
        attcollation: Oid = collation(column.ty, column.collation.as_deref()),
    }),
    table!(pg_catalog.pg_attrdef, |catalog| for (it, number, sql) in
        catalog.columns().filter_map(|(it, number, column)| Some((it, number, it.default_of(column)?))) => {
        adrelid: Oid = it.oid,
        adnum: Int2 = number,
        adbin: Text = sql,
    }),
    table!(pg_catalog.pg_index, |catalog| for it in catalog.of_kind(Kind::Index) => {
        indexrelid: Oid = it.oid,
        indrelid: Oid = it.table_oid(),
        indnatts: Int2 = it.columns().len() as i64,
        indnkeyatts: Int2 = it.columns().len() as i64,
        indisunique: Bool = true,
        indnullsnotdistinct: Bool = false,
        indisprimary: Bool = true,
        indimmediate: Bool = true,
        indisclustered: Bool = false,
        indisvalid: Bool = true,
        indisreplident: Bool = false,
        indkey: Int2Vector = key_numbers(it).join(" "),
        indclass: OidVector = vec!["0"; it.columns().len()].join(" "),
        indoption: Int2Vector = vec!["0"; it.columns().len()].join(" "),
        indexprs: Text = Null,
        indpred: Text = Null,
    }),
    table!(pg_catalog.pg_constraint, |catalog| for it in catalog.of_kind(Kind::Index) => {
        oid: Oid = it.constraint_oid(),
        conname: Text = it.name(),
        connamespace: Oid = catalog.schema_oid(it),
        contype: Text = "p",
        condeferrable: Bool = false,
        condeferred: Bool = false,
        convalidated: Bool = true,
        conrelid: Oid = it.table_oid(),
        conindid: Oid = it.oid,
        conparentid: Oid = 0,
        confrelid: Oid = 0,
        confupdtype: Text = " ",
        confdeltype: Text = " ",
        conkey: Int2Array = format!("{{{}}}", key_numbers(it).join(",")),
        confkey: Int2Array = Null,
    }),
    table!(pg_catalog.pg_type, |catalog| for ty in catalog.types() => {
        oid: Oid = i64::from(type_oid(ty)),
        typname: Text = catalog_name(ty),
        typnamespace: Oid = catalog.schemas[type_schema(ty)],
        typlen: Int2 = if ty == name_type() { 64 } else { i64::from(type_size(ty)) },
        typtype: Text = kind_of_type(ty),
        typcategory: Text = category_of_type(ty),
        typisdefined: Bool = true,
        typdelim: Text = if catalog_name(ty) == "box" { ";" } else { "," },
        typrelid: Oid = 0,
        typelem: Oid = i64::from(element_type(ty).map_or(0, type_oid)),
        typarray: Oid = i64::from(array_oid(ty)),
        typinput: RegProc = element_type(ty).map(|_| ARRAY_INPUT.0),
        typreceive: RegProc = element_type(ty).map(|_| ARRAY_RECEIVE.0),
        typdefault: Text = Null,
        typnotnull: Bool = false,
        typbasetype: Oid = 0,
        typtypmod: Int4 = -1,
        typcollation: Oid = collation(ty, None),
    }),
    table!(pg_catalog.pg_enum, |catalog| for (ty, place, (oid, label)) in catalog.types().flat_map(labels) => {
        oid: Oid = i64::from(*oid),
        enumtypid: Oid = i64::from(type_oid(ty)),
        enumsortorder: Float4 = f64::from(place),
        enumlabel: Text = label.as_str(),
    }),
    table!(pg_catalog.pg_proc, |_| for (oid, name) in [ARRAY_INPUT, ARRAY_RECEIVE] => {
        oid: Oid = oid,
        proname: Text = name,
        pronamespace: Oid = PG_CATALOG,
    }),
    table!(pg_catalog.pg_stat_user_tables, |catalog| for it in catalog.of_kind(Kind::Table) => {
        relid: Oid = it.oid,
        schemaname: Text = it.schema(),
        relname: Text = it.name(),
        n_live_tup: Int8 = Null,
    }),
    table!(pg_catalog.pg_am, |_| for (oid, name, kind) in ACCESS_METHODS => {
        oid: Oid = oid,
        amname: Text = name,
        amtype: Text = kind,
    }),
    table!(pg_catalog.pg_collation with collations, |all| for (oid, name, schema) in all => {
        oid: Oid = oid,
        collname: Text = name,
        collnamespace: Oid = schema,
    }),
    table!(pg_catalog.pg_views, |catalog| for it in catalog.of_kind(Kind::View) => {
        schemaname: Text = it.schema(),
        viewname: Text = it.name(),
        viewowner: Text = OWNER.1,
        definition: Text = it.view_definition(),
    }),
    table!(pg_catalog.pg_tables, |catalog| for it in catalog.of_kind(Kind::Table) => {
        schemaname: Text = it.schema(),
        tablename: Text = it.name(),
        tableowner: Text = OWNER.1,
        tablespace: Text = Null,
        hasindexes: Bool = has_index(it),
        hasrules: Bool = false,
        hastriggers: Bool = false,
        rowsecurity: Bool = false,
    }),
];

fn by_kind<T>(relation: &Relation, [table, index, view]: [T; 3]) -> T {
    match relation.kind {
        Kind::Table => table,
        Kind::Index => index,
        Kind::View => view,
    }
}

fn kind_of_type(ty: Type) -> &'static str {
    match ty {
        Enum(_) => "e",
        Type::Opaque(it) if it.is_composite => "c",
        _ => "b",
    }
}

fn category_of_type(ty: Type) -> &'static str {
    match (ty, category(ty)) {
        (Type::Array(_), _) => "A",
        (Type::Bool, _) => "B",
        (Type::Interval, _) => "T",
        (Type::Time, _) | (_, Some(Category::Time)) => "D",
        (Type::Oid(_), _) | (_, Some(Category::Number)) => "N",
        (_, Some(Category::String)) => "S",
        (_, Some(Category::Network)) => "I",
        _ => "U",
    }
}

fn has_index(relation: &Relation) -> bool {
    relation.kind == Kind::Table && !relation.definition.primary_key.is_empty()
}

fn key_numbers(index: &Relation) -> Vec<String> {
    index.definition.primary_key.iter().map(|index| (index + 1).to_string()).collect()
}

fn labels(ty: Type) -> impl Iterator<Item = (Type, u32, &'static (u32, String))> {
    let labels = if let Enum(it) = ty { Some(it.get().labels.iter()) } else { None };
    labels.into_iter().flatten().zip(1..).map(move |(label, place)| (ty, place, label))
}

/// The collation is the database's unless it is named.
fn collation(ty: Type, name: Option<&str>) -> i64 {
    if is_collatable(ty) { collation_oid(name.unwrap_or(CollationDefinition::DEFAULT)) } else { 0 }
}

fn collation_oid(name: &str) -> i64 {
    let fixed = COLLATIONS.into_iter().find(|&(_, known)| known == name);
    fixed.map_or_else(|| i64::from(crc32c(&[name.as_bytes()]) | 1 << 31), |(oid, _)| oid)
}

fn default_collation(context: &Context) -> SqlResult<&CollationDefinition> {
    Ok(context.locale.collations.get(&Derivation::Default)?.definition())
}

/// Each one's oid, its name, and its schema's oid.
fn collations(context: &Context) -> SqlResult<Vec<(i64, &str, i64)>> {
    let schemas = &context.relations()?.schemas;
    let described = context.locale.collations.iter().map(|collation| {
        let name = collation.definition().name.as_str();
        let in_schema = name.split_once('.').and_then(|(schema, bare)| Some((bare, *schemas.get(schema)?)));
        let (bare, schema) = in_schema.unwrap_or((name, PG_CATALOG));
        (collation_oid(name), bare, schema)
    });
    Ok(described.collect())
}
