//! The type that a column of the source has on a replica.
//!
//! It has the source's type if Freshet knows what that means, and a domain has its base type. Any other is
//! [opaque](Type::Opaque). No type stands in for another, since it would compare differently.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use freshet_pgwal::print::{Currency, Form, Part};
use freshet_types::{Declared, EnumType, Interned, OpaqueType, Times, Type, TypeName};
use freshet_value::format::{array_oid, type_modifier, type_of_oid, type_oid, types, with_modifier};
use freshet_value::typing::{array_type, element_type};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::pgoutput::Oid;

/// `regclass` and its kin, and `aclitem`. They print names that can change with no write to their table.
pub const NAMING_OBJECTS: [Oid; 13] = [24, 1033, 2202, 2203, 2204, 2205, 2206, 3734, 3769, 4089, 4096, 4191, 6490];

/// The oids of the types that are built into Freshet, and of their arrays.
pub fn built_in_types() -> impl Iterator<Item = Oid> {
    types().flat_map(|ty| [type_oid(ty), array_oid(ty)])
}

pub(crate) fn is_built_in(oid: Oid) -> bool {
    built_in_types().any(|built_in| built_in == oid)
}

/// A row of `pg_type` for a type that is not built into Freshet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceType {
    pub(crate) name: TypeName,
    pub(crate) kind: Kind,
    /// A domain's base type, an array's element, a range's bounds or a row's fields.
    pub(crate) inner: Vec<Oid>,
    /// What a domain declares of its base type.
    pub(crate) modifier: i32,
    pub(crate) labels: Vec<(Oid, String)>,
    pub(crate) first_labels: Vec<Oid>,
    pub(crate) has_own_cast: bool,
    /// Only if its values are read from the physical WAL, and it is neither a domain nor an enum.
    #[serde(default)]
    pub(crate) storage: Option<TypeStorage>,
    #[serde(skip)]
    pub(crate) as_enum: InternedOnce,
}

/// What the catalog says of how a type's values are stored and printed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TypeStorage {
    Array {
        element: Part,
        delimiter: u8,
    },
    Range(Part),
    Multirange(Part),
    /// Every field that it has ever had.
    Composite(Vec<Part>),
    /// One amount and its negative, as the source prints them.
    Money(String, String),
    /// The C symbol of a base type's output function. Without an extension, that is PostgreSQL's own.
    Output {
        extension: Option<String>,
        symbol: String,
    },
}

/// Interning reads every label. What is kept here follows from the other fields, so it makes no two types differ.
#[derive(Clone, Debug, Default)]
pub(crate) struct InternedOnce(OnceLock<Interned<EnumType>>);

impl PartialEq for InternedOnce {
    fn eq(&self, _: &InternedOnce) -> bool {
        true
    }
}

impl Eq for InternedOnce {}

impl SourceType {
    /// Its own, its schema's, its labels and its currency's.
    pub(super) fn names(&self) -> impl Iterator<Item = &String> {
        let amount = if let Some(TypeStorage::Money(_, negative)) = &self.storage { Some(negative) } else { None };
        [&self.name.schema, &self.name.name].into_iter().chain(self.labels.iter().map(|(_, label)| label)).chain(amount)
    }

    /// Labels that are known to be as `CREATE TYPE` wrote them.
    pub(super) fn first_labels(&self) -> &[Oid] {
        &self.first_labels
    }

    /// Whether each of its values has the same text under a later version of it. The writers of its
    /// catalog rows cannot tell that, since one transaction may have written both versions.
    pub(super) fn prints_as(&self, later: &SourceType) -> bool {
        let labels = FxHashSet::from_iter(&later.labels);
        (self.kind != Kind::Composite || self.storage == later.storage)
            && self.labels.iter().all(|label| labels.contains(label))
    }

    /// Whether values that the source holds for different may have one text. A `tsquery` does not show
    /// how its operators are grouped, and a `seg` shows only six digits.
    pub(super) fn prints_ambiguously(&self) -> bool {
        const TSQUERY: Oid = 3615;
        self.name.oid == TSQUERY || self.kind == Kind::Other && self.name.name == "seg"
    }

    /// How its stored values are printed, if that is known.
    fn form(&self) -> Option<Form> {
        match (self.kind, &self.inner[..], &self.storage) {
            (Kind::Domain, &[base], _) => Some(Form::Domain(base)),
            (Kind::Enum, ..) => Some(Form::Known(self.enum_type())),
            _ if let Some(form) = Form::built_in(self.name.oid) => Some(form),
            (.., storage) => match storage.as_ref()? {
                &TypeStorage::Array { element, delimiter } => Some(Form::Array { element, delimiter }),
                &TypeStorage::Range(bound) => Some(Form::Range(bound)),
                &TypeStorage::Multirange(bound) => Some(Form::Multirange(bound)),
                TypeStorage::Composite(fields) => Some(Form::Composite(fields.clone())),
                TypeStorage::Money(positive, negative) => Currency::learn(positive, negative).map(Form::Money),
                TypeStorage::Output { extension, symbol } => Form::of_output(extension.as_deref(), symbol),
            },
        }
    }

    fn enum_type(&self) -> Type {
        let intern = || Interned::new(EnumType { name: self.name.clone(), labels: self.labels[..].into() });
        Type::Enum(*self.as_enum.0.get_or_init(intern))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Kind {
    Domain,
    Array,
    Enum,
    Composite,
    Citext,
    Other,
}

/// `within` describes the type and all those within it. One that it lacks is text, which only holds what was sent
/// until the catalog has been read.
pub fn column_type(oid: Oid, modifier: i32, within: &[SourceType]) -> Type {
    if let Some(built_in) = type_of_oid(oid) {
        return with_modifier(built_in, modifier);
    }
    let Some(it) = within.iter().find(|it| it.name.oid == oid) else { return Type::Text };
    match (it.kind, &it.inner[..]) {
        (Kind::Domain, &[base]) => column_type(base, it.modifier, within),
        (Kind::Array, &[element]) if let Ok(array) = array_type(column_type(element, -1, within)) => array,
        (Kind::Enum, _) => it.enum_type(),
        (Kind::Citext, _) => Type::Citext(Interned::new(it.name.clone())),
        _ => Type::Opaque(Interned::new(opaque(it, within))),
    }
}

/// How the stored values of each of these types are printed, or else the name of one that the
/// physical WAL cannot be read for.
pub fn forms(within: &[SourceType]) -> Result<BTreeMap<Oid, Form>, &str> {
    within.iter().map(|it| Ok((it.name.oid, it.form().ok_or(&*it.name.spelled)?))).collect()
}

pub fn declared(oid: Oid, within: &[SourceType]) -> Declared {
    let mut domains = within.iter().filter(|it| it.kind == Kind::Domain);
    match domains.clone().any(|it| it.name.oid == oid) {
        true => Declared::Domain(oid),
        false if domains.next().is_some() => Declared::Unknown,
        false => Declared::Base,
    }
}

fn opaque(it: &SourceType, within: &[SourceType]) -> OpaqueType {
    let is_time = |&oid: &Oid| type_of_oid(oid).is_some_and(|ty| element_type(ty).unwrap_or(ty) == Type::TimestampTz);
    let times = match within.iter().flat_map(|it| &it.inner).any(is_time) {
        false => Times::None,
        true if within.iter().any(|it| it.kind == Kind::Composite) => Times::Mixed,
        true => Times::Only,
    };
    OpaqueType {
        name: it.name.clone(),
        is_composite: it.kind == Kind::Composite,
        has_own_cast: it.has_own_cast,
        names_objects: within.iter().any(|it| NAMING_OBJECTS.contains(&it.name.oid)),
        times,
        ..OpaqueType::default()
    }
}

/// Whether the source rounds or cuts values in a way that [`column_type`] does not show, as for a `timestamp(0)`. Stored
/// values have been through that, but one that a replica computes has not.
pub fn loses_modifier(oid: Oid, modifier: i32, within: &[SourceType]) -> bool {
    let kept = type_modifier(column_type(oid, modifier, within));
    within.iter().map(|it| it.modifier).chain([modifier]).any(|declared| declared != -1 && declared != kept)
}

/// The enum of a column that holds labels, or arrays of them.
pub fn enum_of(ty: Type) -> Option<&'static EnumType> {
    if let Type::Enum(it) = element_type(ty).unwrap_or(ty) { Some(it.get()) } else { None }
}

/// A type for reading rows that were written at some time near that of `ty`. An enum also takes the labels that it has
/// in `others`, since a row is sent with the name that its label had then.
pub fn with_labels_of(ty: Type, others: impl Iterator<Item = Type>) -> Type {
    let Some(own) = enum_of(ty) else { return ty };
    let versions = [own].into_iter().chain(others.filter_map(enum_of).filter(|other| other.name.oid == own.name.oid));
    let mut seen = FxHashSet::default();
    let labels: Vec<_> =
        versions.flat_map(|it| it.labels.iter()).filter(|&label| seen.insert(label)).cloned().collect();
    let all = Type::Enum(Interned::new(EnumType { name: own.name.clone(), labels: labels.into() }));
    if element_type(ty).is_some() { Type::array_of(all) } else { all }
}
