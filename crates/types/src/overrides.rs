//! What a PostgreSQL source defines that replicas lack, and that could give a query another meaning there than here.
//!
//! An override only ever makes a replica refuse. So it is safe to have one too early or too long, and never too late.
//! They are rows beside the [settings](crate::settings), and a statement goes by those of its own snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::database::View;
use crate::memo::Memo;
use crate::name_list::NameList;
use crate::routine::RoutineEntry;
use crate::settings::DatabaseSettings;
use crate::{Change, Format, Malformed, Op, SqlResult};

const UNREADABLE: Malformed = Malformed("the source's overrides do not decode");

pub const LARGE_OBJECTS: (&str, &str) = ("pg_catalog", "pg_largeobject_metadata");

/// A type of the source's own that a call by its name could mean a cast to.
#[derive(Clone, Copy)]
pub struct CalledType<'a> {
    pub schema: &'a str,
    /// Whether it is an enum or a range. No built-in type has the same bytes, so only text is cast to it by a call.
    pub is_only_parsed: bool,
}

impl<'a> CalledType<'a> {
    /// What stands for its schema in [`Overrides::types`]. No real schema's name has a NUL, so these sort first.
    pub fn to_place(self) -> String {
        format!("\0{}{}", if self.is_only_parsed { 'p' } else { 'a' }, self.schema)
    }

    /// `None` for the name of a real schema.
    pub fn of_place(place: &'a str) -> Option<CalledType<'a>> {
        let (kind, schema) = place.strip_prefix('\0')?.split_at_checked(1)?;
        Some(CalledType { schema, is_only_parsed: kind == "p" })
    }
}

/// The overrides as a decoder keeps and changes them.
pub type Overrides = OverridesWith<BTreeSet<(String, String)>>;

/// The overrides, with their longest list in the form `Relations`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OverridesWith<Relations> {
    /// The schema and name of each relation that could hide a replicated table along a search path, and of
    /// [`LARGE_OBJECTS`] while that may have a row.
    pub relations: Relations,
    /// The same, of each type that could hide an enum, a domain or a built-in one, and of each that it could hide.
    /// Before those comes the name of each [`CalledType`].
    pub types: BTreeSet<(String, String)>,
    pub overloads: BTreeSet<Overload>,
    pub casts: BTreeSet<Cast>,
    /// The name and oid of each collation of its own. Their definitions come later, with the settings, and by then a
    /// name may have passed to another.
    pub collations: BTreeSet<(String, u32)>,
    /// The schema and name of each view, and a digest of its definition. The definition itself comes later, with the
    /// [mirror](crate::mirror). A view that is changing has two entries.
    pub views: BTreeSet<(String, String, i64)>,
    /// The stream is between two readings of the catalog, and a table may have been made and dropped between them.
    #[serde(default)]
    pub may_lack_tables: bool,
    /// The names of relations in `public` that another schema has too.
    #[serde(default)]
    pub shared_names: BTreeSet<String>,
    /// The database's own functions, by name.
    #[serde(default)]
    pub routines: BTreeMap<String, BTreeSet<RoutineEntry>>,
    /// Format 8 lacks this. It is left out while empty, since that format's catalog patches apply to its bytes.
    #[serde(default, skip_serializing_if = "OtherNames::is_empty")]
    pub other_names: OtherNames,
}

/// The overrides of one snapshot, as statements go by them. The default is for a database that has no source.
#[derive(Debug, Default)]
pub struct StoredOverrides {
    pub listed: OverridesWith<NameList>,
    /// Differs whenever `listed` does.
    pub digest: u64,
    /// The same, of the lists that are not looked up by a name, and so may bear on any statement.
    pub general_digest: u64,
}

impl StoredOverrides {
    /// The overrides of `view`. They are decoded once for all the snapshots that have them.
    pub fn read(view: &dyn View) -> SqlResult<Arc<StoredOverrides>> {
        let (table, key) = (DatabaseSettings::TABLE, DatabaseSettings::OVERRIDES_KEY);
        let read = || view.get(table, key)?.map(|row| StoredOverrides::decode(&row).map(Arc::new)).transpose();
        Ok(Memo::of_row(view.memo(), table, key, read)?.unwrap_or_default())
    }

    fn decode(row: &[u8]) -> SqlResult<StoredOverrides> {
        let listed: OverridesWith<NameList> = Format::OVERRIDES.decode(row).ok_or(UNREADABLE)?;
        // A new list must be named here. It is general unless every use of it is noted as a plan's assumption.
        let OverridesWith {
            relations: _,
            types: _,
            views: _,
            may_lack_tables: _,
            shared_names: _,
            routines: _,
            overloads,
            casts,
            collations,
            other_names: OtherNames { sequences: _, altered_text_search, closed_functions },
        } = &listed;
        let general = Format::OVERRIDES.encode(&(overloads, casts, collations, altered_text_search, closed_functions));
        Ok(StoredOverrides { digest: xxh3_64(row), general_digest: xxh3_64(&general), listed })
    }
}

/// The objects that are known only by their names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OtherNames {
    /// The built-in configurations of text search that have been altered, or whose dictionaries have.
    pub altered_text_search: BTreeSet<String>,
    /// The sequences, but for those that [look like one](looks_like_sequence).
    pub sequences: BTreeSet<String>,
    /// The built-in functions that have been revoked from `PUBLIC`.
    pub closed_functions: BTreeSet<ClosedFunction>,
}

impl OtherNames {
    fn is_empty(&self) -> bool {
        *self == OtherNames::default()
    }
}

/// Whether a name is like those that PostgreSQL gives to sequences. These are not listed, or each new table would change the overrides.
pub fn looks_like_sequence(name: &str) -> bool {
    name.contains("seq")
}

/// The part of a view's or a function's digest that changes only if the object itself is defined anew.
pub fn version_of(digest: i64) -> i64 {
    digest >> 32
}

/// Whether a view with the `earlier` digests has not been defined anew by the time of the `later` ones.
pub fn has_kept_version(earlier: impl Iterator<Item = i64>, later: impl Iterator<Item = i64>) -> bool {
    let (earlier, later) = (Vec::from_iter(earlier), Vec::from_iter(later));
    let [ours] = earlier[..] else { return earlier == later };
    // While a digest changes, both ends of the change are listed, and a zero.
    let known = Vec::from_iter(later.iter().filter(|&&digest| digest != 0));
    known.len() > later.len() - known.len() && known.iter().all(|&&digest| version_of(digest) == version_of(ours))
}

/// A function or operator of the source's own that has the name of a built-in one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Overload {
    pub name: String,
    /// The oids of their types. A domain is given as its base type, and a variadic array as its element.
    pub arguments: Vec<u32>,
    /// How many of them have no default.
    pub required: u16,
    pub is_variadic: bool,
}

/// One way to invoke a built-in function that has been revoked from `PUBLIC`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClosedFunction {
    pub name: String,
    pub invocation: Invocation,
    /// The oids of the types of its arguments.
    pub types: Vec<u32>,
    /// The roles that may still call it.
    pub executors: Vec<u32>,
}

/// How a statement comes to call a function.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Invocation {
    /// By its name, which so many built-in `overloads` have.
    Call {
        overloads: u16,
        has_fixed_arity: bool,
    },
    Operator(String),
    Cast,
}

/// What CREATE CAST has made.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cast {
    /// The oid of a type. An array of a domain is given as `anyarray`.
    pub from: u32,
    pub to: u32,
    pub is_implicit: bool,
    /// It prints a value to a string, or reads one from it, just as PostgreSQL would with no cast.
    pub is_plain: bool,
}

impl<Relations> OverridesWith<Relations> {
    /// The digests of a view's definition: one, or several while it is changing.
    pub fn view_digests(&self, schema: &str, name: &str) -> impl Iterator<Item = i64> {
        let entry = |digest| (schema.to_owned(), name.to_owned(), digest);
        let entries = (!self.views.is_empty()).then(|| self.views.range(entry(i64::MIN)..=entry(i64::MAX)));
        entries.into_iter().flatten().map(|&(.., digest)| digest)
    }

    /// Whether any schema has a view of this name.
    pub fn has_view_named(&self, name: &str) -> bool {
        self.views.iter().any(|(_, listed, _)| listed == name)
    }

    /// The name of each type that could hide another, or be hidden.
    pub fn type_namesakes(&self) -> impl Iterator<Item = &String> {
        self.types.iter().rev().map_while(|(schema, name)| CalledType::of_place(schema).is_none().then_some(name))
    }
}

impl Overrides {
    pub fn extend(&mut self, other: Overrides) {
        self.relations.extend(other.relations);
        self.shared_names.extend(other.shared_names);
        self.other_names.closed_functions.extend(other.other_names.closed_functions);
        self.other_names.sequences.extend(other.other_names.sequences);
        self.other_names.altered_text_search.extend(other.other_names.altered_text_search);
        self.types.extend(other.types);
        self.overloads.extend(other.overloads);
        self.casts.extend(other.casts);
        self.collations.extend(other.collations);
        // No digest is zero. The entry keeps a view that is coming or going from being read meanwhile.
        let changing = self.views.symmetric_difference(&other.views);
        let changing: Vec<_> = changing.map(|(schema, name, _)| (schema.clone(), name.clone(), 0)).collect();
        self.views.extend(other.views.into_iter().chain(changing));

        let (mut theirs, names) = (other.routines, Vec::from_iter(self.routines.keys().cloned()));
        names.into_iter().for_each(|name| _ = theirs.entry(name).or_default());
        for (name, theirs) in theirs {
            let ours = self.routines.entry(name).or_default();
            let changing = ours.symmetric_difference(&theirs);
            let changing =
                Vec::from_iter(changing.map(|it| RoutineEntry { digest: RoutineEntry::CHANGING, ..it.clone() }));
            ours.extend(theirs.into_iter().chain(changing));
        }
    }

    /// Two rows: they themselves, and a digest that is cheap for every statement to read.
    pub fn to_changes(&self) -> Vec<u8> {
        let (row, mut changes) = (Format::OVERRIDES.encode(self), Vec::new());
        let digest = xxh3_64(&row).to_le_bytes();
        for (key, row) in [(DatabaseSettings::OVERRIDES_KEY, &row[..]), (DatabaseSettings::DIGEST_KEY, &digest)] {
            Change { op: Op::Update, table: DatabaseSettings::TABLE, key, row }.encode(&mut changes);
        }
        changes
    }

    /// `None` if the database has no source.
    pub fn read_digest(view: &dyn View) -> SqlResult<Option<Vec<u8>>> {
        let kept = view.memo().map(|memo| &memo.overrides_digest);
        if let Some(digest) = kept.and_then(|kept| kept.get()) {
            return Ok(digest.clone());
        }
        let digest = view.get(DatabaseSettings::TABLE, DatabaseSettings::DIGEST_KEY)?;
        if let Some(kept) = kept {
            kept.get_or_init(|| digest.clone());
        }
        Ok(digest)
    }

    pub fn read(view: &dyn View) -> SqlResult<Overrides> {
        let Some(row) = view.get(DatabaseSettings::TABLE, DatabaseSettings::OVERRIDES_KEY)? else {
            return Ok(Overrides::default());
        };
        Ok(Format::OVERRIDES.decode(&row).ok_or(UNREADABLE)?)
    }
}
