//! The modifiers and the domains of the source's columns, such as the precision of a `timestamp(0)`.
//!
//! Stored values need neither, so tables' definitions lack them. A variable that is declared by `%TYPE`
//! or by a domain's name does, and finds them in the mirror of the catalog. They are read once after each migration.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshet_types::mirror::{Mirror, MirroredRelation};
use freshet_types::{Lsn, SqlError, SqlResult, Type};
use freshet_value::format::oid::{UNCHECKED_TEXTS, system_type};
use freshet_value::format::type_oid;
use parking_lot::RwLock;
use rustc_hash::{FxHashMap, FxHashSet};

use super::types::NAMES_AND_CHARS;
use crate::Context;
use crate::namespace::Reference;
use crate::system::{Age, Catalog, Index};

/// How a domain's `NOT NULL` is written. The source prints any `CHECK` in parentheses.
pub const NOT_NULL: &str = "VALUE IS NOT NULL";

/// The oid of the database's collation.
const DEFAULT_COLLATION: &str = "100";

/// What has been read from the mirror, with the [mark](Mirror::last_mark) of the last migration before that.
type Marked<T> = RwLock<Option<(Lsn, Arc<T>)>>;

/// What a node has last read of them.
#[derive(Default)]
pub struct ColumnTypes {
    modifiers: Marked<FxHashMap<String, i32>>,
    domains: Marked<MirroredDomains>,
}

struct MirroredDomains {
    /// The relations that they were read from, which can change with no new mark.
    sources: [Option<MirroredRelation>; 3],
    by_oid: FxHashMap<u32, Arc<MirroredDomain>>,
    /// The oids of the domains, and of the other types that have the name of one, by their schemas and names.
    by_name: FxHashMap<(String, String), u32>,
}

/// A domain, together with those beneath it.
pub struct MirroredDomain {
    pub name: String,
    /// The type beneath them all. `None` if a variable cannot be given it, or the domain has a collation of its own.
    pub base: Option<Type>,
    pub modifier: Option<i32>,
    /// Its constraints, as conditions on `VALUE`.
    pub conditions: Vec<String>,
}

impl ColumnTypes {
    /// The modifier of a [column](freshet_types::Limit::OfColumn), if it has one.
    pub fn modifier(&self, column: &str, context: &Context) -> SqlResult<Option<i32>> {
        let read = |catalog: &Catalog| {
            let all = catalog.entries(Index::of("pg_attribute", &["attrelid", "attname"], "atttypmod"), context)?;
            Ok(all.iter().filter_map(|(column, text)| Some((column.clone(), modifier(text.as_ref()?)?))).collect())
        };
        Ok(current(&self.modifiers, context, read)?.get(column).copied())
    }

    /// The domain with this oid.
    pub fn domain(&self, oid: u32, context: &Context) -> SqlResult<Arc<MirroredDomain>> {
        let found = self.domains(context)?.by_oid.get(&oid).cloned();
        found.ok_or_else(|| SqlError::unsupported("assigning to a domain whose constraints the source has not printed"))
    }

    /// The domain that a type's name means, if it means one, with its oid.
    pub fn domain_named(
        &self,
        name: &Reference<'_>,
        context: &Context,
    ) -> SqlResult<Option<(u32, Arc<MirroredDomain>)>> {
        name.check_independent_of_path(context)?;
        let all = self.domains(context)?;
        let mut candidates = name.candidates(&context.session.search_path);
        let oid = candidates.find_map(|it| all.by_name.get(&(it.schema.into_owned(), it.table.into_owned())));
        Ok(oid.and_then(|oid| Some((*oid, all.by_oid.get(oid)?.clone()))))
    }

    fn domains(&self, context: &Context) -> SqlResult<Arc<MirroredDomains>> {
        let sources = || -> SqlResult<_> {
            let mut mirror = context.frame.view().map(Mirror::read).transpose()?.flatten().unwrap_or_default();
            let names = ["pg_catalog.pg_constraint", "pg_catalog.pg_namespace", "pg_catalog.pg_type"];
            Ok(names.map(|name| mirror.relations.remove(name)))
        };
        if context.frame.calls.as_ref().is_some_and(|calls| !calls.has_checked_domains.swap(true, Relaxed)) {
            let now = sources()?;
            self.domains.write().take_if(|(_, kept)| kept.sources != now);
        }
        let read = |catalog: &Catalog| {
            let by_oid = read_domains(catalog, context)?;
            Ok(MirroredDomains { sources: sources()?, by_name: read_namesakes(&by_oid, catalog, context)?, by_oid })
        };
        current(&self.domains, context, read)
    }
}

fn current<T>(kept: &Marked<T>, context: &Context, read: impl FnOnce(&Catalog) -> SqlResult<T>) -> SqlResult<Arc<T>> {
    let calls = context.frame.calls.as_ref().ok_or_else(|| SqlError::unsupported("a column's type here"))?;
    let mark = Mirror::last_mark(&*calls.view)?;
    if let Some((_, known)) = kept.read().as_ref().filter(|(since, _)| *since == mark) {
        return Ok(known.clone());
    }
    let catalog = Catalog::new(calls.view.clone());
    catalog.note_reading(Age::Tables)?;
    let known = Arc::new(read(&catalog)?);
    *kept.write() = Some((mark, known.clone()));
    Ok(known)
}

fn modifier(text: &str) -> Option<i32> {
    text.parse().ok().filter(|&it| it >= 0)
}

/// The domains of which the mirror has every constraint.
fn read_domains(catalog: &Catalog, context: &Context) -> SqlResult<FxHashMap<u32, Arc<MirroredDomain>>> {
    let column = |name| catalog.entries(Index::of("pg_type", &["oid"], name), context);
    let (names, bases) = (column("typname")?, column("typbasetype")?);
    let (modifiers, not_null) = (column("typtypmod")?, column("typnotnull")?);
    let (texts, mut checks) =
        (catalog.entries(Index::of_answers("pg_get_constraintdef"), context)?, FxHashMap::<_, Vec<_>>::default());
    for (constraint, domain) in catalog.entries(Index::of("pg_constraint", &["oid"], "contypid"), context)?.iter() {
        let text = texts.get(&format!("{constraint} f")).and_then(Option::as_deref);
        checks.entry(domain.clone().unwrap_or_default()).or_default().push(text);
    }
    let base_of = |oid: &str| bases.get(oid)?.as_deref().filter(|&base| base != "0");
    let collations = column("typcollation")?;
    let citext =
        catalog.relations(context.runtime.planner.system_tables())?.types().find(|ty| matches!(ty, Type::Citext(_)));
    let type_of = |oid: &str| {
        let oid = oid.parse().ok().filter(|oid| !NAMES_AND_CHARS.contains(oid) && !UNCHECKED_TEXTS.contains(oid))?;
        system_type(oid).or(citext.filter(|&ty| type_oid(ty) == oid))
    };
    let describe = |outermost: &String| {
        let name = names.get(outermost)?.clone()?;
        let mut domain = MirroredDomain { name, base: None, modifier: None, conditions: Vec::new() };
        let is_collated = !matches!(collations.get(outermost)?.as_deref()?, "0" | DEFAULT_COLLATION);
        for oid in std::iter::successors(Some(&**outermost), |oid| base_of(oid)) {
            domain.base = type_of(oid).filter(|_| !is_collated);
            domain.modifier = domain.modifier.or(modifier(modifiers.get(oid)?.as_ref()?));
            domain.conditions.extend((not_null.get(oid)?.as_ref()? == "t").then(|| NOT_NULL.to_owned()));
            for &text in checks.get(oid).into_iter().flatten() {
                let condition = text?.trim_end_matches(" NOT VALID").strip_prefix("CHECK ");
                domain.conditions.extend(condition.map(str::to_owned));
            }
        }
        Some((outermost.parse().ok()?, Arc::new(domain)))
    };
    Ok(bases.keys().filter(|oid| base_of(oid).is_some()).filter_map(describe).collect())
}

/// The oids of all the types that have the name of one of `domains`, by their schemas and names.
fn read_namesakes(
    domains: &FxHashMap<u32, Arc<MirroredDomain>>,
    catalog: &Catalog,
    context: &Context,
) -> SqlResult<FxHashMap<(String, String), u32>> {
    let column = |table, name| catalog.entries(Index::of(table, &["oid"], name), context);
    let (names, places) = (column("pg_type", "typname")?, column("pg_type", "typnamespace")?);
    let (schemas, wanted) =
        (column("pg_namespace", "nspname")?, FxHashSet::from_iter(domains.values().map(|it| &it.name)));
    let namesake = |(oid, name): (&String, &Option<String>)| {
        let name = name.as_ref().filter(|name| wanted.contains(name))?;
        let schema = schemas.get(places.get(oid)?.as_ref()?)?.clone()?;
        Some(((schema, name.clone()), oid.parse().ok()?))
    };
    Ok(names.iter().filter_map(namesake).collect())
}
