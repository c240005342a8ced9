//! The layouts of format 7, which stored values by position, with `postcard`.
//!
//! These types are frozen copies, and refer to nothing that may still change. A migration reads one
//! of them, and writes it as MessagePack *with its fields' names*. The present type is then read
//! from that, so it may have gained fields that have defaults, lost fields, or reordered them. If it
//! renames one, `#[serde(rename)]` goes here. Nothing else here may ever change.
//!
//! A set is a `Vec`, and a newtype is its content, since the bytes are the same.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{Migration, split_version};

pub const VERSION: u8 = 7;

type Lsn = u64;
type Oid = u32;
type SourceXid = u32;
type ColumnNumber = u16;

/// The migration for a value whose layout is `Old`.
pub fn convert<Old: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<Vec<u8>> {
    rmp_serde::to_vec_named(&postcard::from_bytes::<Old>(bytes).ok()?).ok()
}

/// The migration for the control file that has this name, if format 7 had one.
pub fn control_file(name: &str) -> Option<Migration> {
    Some(match name {
        "behind" => convert::<(String, Option<Lsn>)>,
        "catalog" => convert::<Vec<(Lsn, Catalog)>>,
        "checkpoint" => convert::<Checkpoint>,
        "copy" => convert::<CurrentStore>,
        "making" => convert::<u64>,
        "protections" => convert::<Protections>,
        "voter" => convert::<VoterControl>,
        _ => return None,
    })
}

/// If `patch` is of format 7, the bytes to which it applies: those that `catalog` had in that format.
///
/// A decoder that was behind when it was upgraded still takes such patches from its partner or from
/// a replica. Its catalog is then one that format 7 wrote, so nothing is lost on the way back.
pub fn catalog_patch_base(patch: &[u8], catalog: &impl Serialize) -> Option<Vec<u8>> {
    if split_version(patch).0 != VERSION {
        return None;
    }
    let catalog: Catalog = rmp_serde::from_slice(&rmp_serde::to_vec_named(catalog).ok()?).ok()?;
    postcard::to_stdvec(&catalog).ok()
}

// Catalog rows.

#[derive(Serialize, Deserialize)]
pub struct Table {
    id: u64,
    name: String,
    columns: Vec<Column>,
    primary_key: Vec<usize>,
    children: Vec<String>,
    state: TableState,
    view: Option<ViewQuery>,
}

#[derive(Serialize, Deserialize)]
struct Column {
    name: String,
    ty: Type<Type<NoType>>,
    not_null: bool,
    default: Option<String>,
    missing: Value,
    gap: u16,
    is_generated: bool,
    computed: Option<String>,
    collation: Option<String>,
    declared: Declared,
}

#[derive(Serialize, Deserialize)]
enum TableState {
    Streaming,
    Altering,
    Copying { reason: String },
    SetAside { reason: String, remedy: String },
}

#[derive(Serialize, Deserialize)]
struct ViewQuery {
    sql: String,
    search_path: Vec<String>,
    reads: Vec<(String, usize)>,
    is_security_invoker: bool,
    is_security_barrier: bool,
    /// No part of the stored bytes. It tells the present type where they came from.
    #[serde(skip_deserializing, default = "yes")]
    is_of_format_7: bool,
}

fn yes() -> bool {
    true
}

/// The parameter keeps bad bytes from nesting arrays without end.
#[derive(Serialize, Deserialize)]
enum Type<Element> {
    Bool,
    Int2,
    Int4,
    Int8,
    Float4,
    Float8,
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
    Citext(TypeName),
    Enum(EnumType),
    Array(Element),
    Opaque(OpaqueType),
    Oid(OidKind),
}

#[derive(Serialize, Deserialize)]
enum NoType {}

#[derive(Serialize, Deserialize)]
enum Declared {
    Base,
    Domain(Oid),
    Unknown,
}

#[derive(Serialize, Deserialize)]
enum OidKind {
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

#[derive(Serialize, Deserialize)]
struct TypeName {
    oid: Oid,
    array_oid: Oid,
    schema: String,
    name: String,
    spelled: String,
}

#[derive(Serialize, Deserialize)]
struct EnumType {
    name: TypeName,
    labels: Vec<(Oid, String)>,
}

#[derive(Serialize, Deserialize)]
struct OpaqueType {
    name: TypeName,
    is_composite: bool,
    has_own_cast: bool,
    times: Times,
    names_objects: bool,
}

#[derive(Serialize, Deserialize)]
enum Times {
    None,
    Only,
    Mixed,
}

#[derive(Serialize, Deserialize)]
enum Value {
    Null,
    Bool(bool),
    Int(i64),
    Float(f64),
    Numeric(Numeric),
    Text(String),
    Bytes(ByteBuf),
    Date(i32),
    Timestamp(i64),
    Uuid([u8; 16]),
    Interval(Interval),
    BigNumeric(String),
}

#[derive(Serialize, Deserialize)]
struct Numeric {
    digits: i128,
    scale: u8,
}

#[derive(Serialize, Deserialize)]
struct Interval {
    months: i32,
    days: i32,
    micros: i64,
}

// Reserved rows, behind PostgreSQL.

#[derive(Serialize, Deserialize)]
pub struct DatabaseSettings {
    defaults: BTreeMap<String, Option<String>>,
    collations: Vec<CollationDefinition>,
    identity: SourceIdentity,
}

#[derive(Serialize, Deserialize)]
struct SourceIdentity {
    database: String,
    version: u32,
}

pub type ZoneHistory = Vec<(i64, i32)>;

#[derive(Serialize, Deserialize)]
struct CollationDefinition {
    name: String,
    oid: Oid,
    provider: CollationProvider,
    locale: String,
    ctype: String,
    rules: Option<String>,
    is_nondeterministic: bool,
    version: Option<String>,
    probe: Option<CollationProbe>,
    stand_in: Option<String>,
}

#[derive(Serialize, Deserialize)]
enum CollationProvider {
    Libc,
    Icu,
    Builtin,
}

#[derive(Serialize, Deserialize)]
struct CollationProbe {
    order: u32,
    case: Vec<u32>,
    letters: Option<u32>,
}

#[derive(Serialize, Deserialize)]
pub struct Overrides {
    relations: Vec<(String, String)>,
    types: Vec<(String, String)>,
    overloads: Vec<Overload>,
    casts: Vec<Cast>,
    collations: Vec<(String, Oid)>,
    views: Vec<(String, String, i64)>,
    may_lack_tables: bool,
}

#[derive(Serialize, Deserialize)]
struct Overload {
    name: String,
    arguments: Vec<Oid>,
    required: u16,
    is_variadic: bool,
}

#[derive(Serialize, Deserialize)]
struct Cast {
    from: Oid,
    to: Oid,
    is_implicit: bool,
    is_plain: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Mirror {
    covers: Lsn,
    has_gaps: bool,
    relations: BTreeMap<String, MirroredRelation>,
}

#[derive(Serialize, Deserialize)]
struct MirroredRelation {
    oid: Oid,
    columns: Vec<MirroredColumn>,
    pages: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
struct MirroredColumn {
    name: String,
    type_oid: Oid,
    is_withheld: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Protections {
    choices: Choices,
    kept_off: KeptOff,
    server_start: Option<String>,
}

type KeptOff = BTreeMap<(Oid, ColumnNumber), String>;

#[derive(Serialize, Deserialize)]
struct Choices {
    tables: Option<Vec<String>>,
    publication: Option<String>,
    excluded: Vec<String>,
    excluded_columns: Vec<ColumnName>,
    heeds_row_security: bool,
    reads_wal: bool,
}

#[derive(Serialize, Deserialize)]
struct ColumnName {
    schema: String,
    table: String,
    column: String,
}

// A decoder's catalog of its source.

#[derive(Serialize, Deserialize)]
pub struct Catalog {
    origin: Option<Lsn>,
    is_whole: bool,
    lineage: Option<Lineage>,
    disowned_after: Option<Lsn>,
    publication: Oid,
    choices: Choices,
    whereabouts: Whereabouts,
    kept_off_before: KeptOff,
    settings_digest: u64,
    overrides: Overrides,
    tables: BTreeMap<Oid, Replicated>,
    mirror_pages: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
struct Lineage {
    database: Oid,
    server_start: String,
    landmark: Landmark,
    spare_landmark: Option<Landmark>,
    coming_landmarks: Vec<Landmark>,
    waymark: Option<Waymark>,
}

#[derive(Serialize, Deserialize)]
struct Landmark {
    lsn: Lsn,
    fates: Vec<(u64, bool)>,
}

#[derive(Serialize, Deserialize)]
struct Waymark {
    start: Lsn,
    end: Lsn,
    time: u64,
}

#[derive(Serialize, Deserialize)]
struct Whereabouts {
    database: Option<Oid>,
    former_databases: BTreeMap<Oid, Lsn>,
    servers: BTreeMap<String, u32>,
}

#[derive(Serialize, Deserialize)]
struct Replicated {
    id: u64,
    schema: TableSchema,
    version: u64,
    missing: BTreeMap<ColumnNumber, Value>,
    former_labels: Vec<String>,
    written_parts: BTreeMap<String, Lsn>,
    rows: Rows,
    transition: Option<Transition>,
}

#[derive(Serialize, Deserialize)]
enum Rows {
    Current,
    Stale(String),
    Unfit(Obstacle),
}

#[derive(Serialize, Deserialize)]
struct Transition {
    from: Option<TableSchema>,
    until: Lsn,
    is_drop: bool,
    alterations: Alterations,
}

#[derive(Serialize, Deserialize)]
enum Alterations {
    NoneYet,
    Committed,
    FollowedByUpdates,
}

#[derive(Serialize, Deserialize)]
struct TableSchema {
    oid: Oid,
    schema: String,
    table: String,
    altered_by: SourceXid,
    schema_altered_by: SourceXid,
    file: Option<u32>,
    columns: PackedColumns,
    computed: Vec<(Attribute, Option<String>)>,
    columns_numbered: ColumnNumber,
    key: Vec<ColumnNumber>,
    key_oid: Oid,
    logs_whole_rows: bool,
    children: Vec<(Oid, SourceXid)>,
    memberships: Vec<String>,
    is_listed: bool,
    is_owned: bool,
    obstacle: Option<Obstacle>,
    storage: Option<Storage>,
}

#[derive(Serialize, Deserialize)]
struct Obstacle {
    reason: String,
    remedy: String,
}

#[derive(Serialize, Deserialize)]
struct Storage {
    tablespace: Oid,
    shapes: Vec<Shape>,
    key_altered_by: SourceXid,
}

#[derive(Serialize, Deserialize)]
struct Shape {
    bytes: i16,
    alignment: u8,
}

/// What is compressed is a value of its own, and is converted when it is unpacked.
#[derive(Serialize, Deserialize)]
struct PackedColumns {
    plain_bytes: usize,
    compressed: ByteBuf,
    typings: Vec<(Vec<SourceType>, TypeParts)>,
    has_excluded: bool,
}

type TypeParts = Vec<(String, SourceXid)>;

#[derive(Serialize, Deserialize)]
pub struct Attribute {
    number: ColumnNumber,
    name: String,
    type_oid: Oid,
    type_modifier: i32,
    collation: Option<String>,
    altered_by: SourceXid,
    default_oid: Option<Oid>,
    is_generated: bool,
    is_excluded: bool,
    missing: Option<String>,
    may_toast_missing: bool,
    types: Vec<SourceType>,
    type_parts: TypeParts,
}

#[derive(Serialize, Deserialize)]
struct SourceType {
    name: TypeName,
    kind: TypeKind,
    inner: Vec<Oid>,
    modifier: i32,
    labels: Vec<(Oid, String)>,
    first_labels: Vec<Oid>,
    has_own_cast: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum TypeKind {
    Domain,
    Array,
    Enum,
    Composite,
    Citext,
    Other,
}

#[derive(Serialize, Deserialize)]
pub struct Patch {
    kept_start: usize,
    kept_end: usize,
    between: Vec<Block>,
    checksum: u64,
}

#[derive(Serialize, Deserialize)]
struct Block {
    bytes: usize,
    packed: ByteBuf,
}

// Streams, stores and voters.

#[derive(Serialize, Deserialize)]
struct Checkpoint {
    database: u64,
    received: Lsn,
    history: Vec<Term>,
    floor: Lsn,
    resume: Lsn,
    spools: Vec<ListedSpool>,
}

#[derive(Serialize, Deserialize)]
struct Term {
    start: Lsn,
    id: u64,
}

#[derive(Serialize, Deserialize)]
struct ListedSpool {
    xid: Lsn,
    origin: Progress,
    synced: Lsn,
    committed: Option<(Lsn, Progress)>,
}

#[derive(Serialize, Deserialize)]
struct Progress {
    through: Lsn,
    checksum: u64,
}

#[derive(Serialize, Deserialize)]
struct CurrentStore {
    database: u64,
    store: String,
}

#[derive(Serialize, Deserialize)]
pub struct SegmentName {
    table: u64,
    run: u64,
    from: Vec<u8>,
    is_final: bool,
    summary: SegmentSummary,
}

#[derive(Serialize, Deserialize)]
struct SegmentSummary {
    versions: u64,
    file_bytes: u64,
    row_bytes: u64,
    keys: Vec<Vec<u8>>,
    staged_by: Option<Lsn>,
    committed_by: Lsn,
    positions: RangeInclusive<Lsn>,
    is_plain: bool,
}

#[derive(Serialize, Deserialize)]
struct VoterControl {
    database: u64,
    generation: u64,
    me: Option<u64>,
    term: u64,
    vote: Option<u64>,
    floor: Point,
    base: Point,
    outline: Outline,
}

#[derive(Serialize, Deserialize)]
struct Point {
    term: u64,
    index: u64,
    lsn: Lsn,
}

#[derive(Serialize, Deserialize)]
struct Outline {
    terms: Vec<TermStart>,
    members: Vec<(u64, Vec<Member>)>,
}

#[derive(Serialize, Deserialize)]
struct TermStart {
    index: u64,
    term: u64,
    id: u64,
}

#[derive(Serialize, Deserialize)]
struct Member {
    id: u64,
    address: String,
    is_learner: bool,
}
