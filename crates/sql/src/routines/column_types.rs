//! The modifiers and the domains of the source's columns, such as the precision of a `timestamp(0)`.
//!
//! Stored values need neither, so tables' definitions lack them. A variable that is declared by `%TYPE`
//! does, and finds them in the mirror of the catalog. They are read once after each migration.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshet_types::mirror::{Mirror, MirroredRelation};
use freshet_types::{Lsn, SqlError, SqlResult};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use crate::statement::Context;
use crate::system::{Age, Catalog, Index};

/// How a domain's `NOT NULL` is written. The source prints any `CHECK` in parentheses.
pub const NOT_NULL: &str = "VALUE IS NOT NULL";

/// What has been read from the mirror, with the [mark](Mirror::last_mark) of the last migration before that.
type Marked<T> = RwLock<Option<(Lsn, Arc<T>)>>;

/// What a node has last read of them.
#[derive(Default)]
pub struct ColumnTypes {
    modifiers: Marked<FxHashMap<String, i32>>,
    domains: Marked<MirroredDomains>,
}

struct MirroredDomains {
    /// The mirror's `pg_constraint`, which can change with no new mark.
    constraints: Option<MirroredRelation>,
    by_oid: FxHashMap<u32, Arc<MirroredDomain>>,
}

/// A domain, together with those beneath it.
pub struct MirroredDomain {
    pub name: String,
    pub modifier: Option<i32>,
    /// Its constraints, as conditions on `VALUE`.
    pub conditions: Vec<String>,
}

impl ColumnTypes {
    /// The modifier of a [column](freshet_types::Limit::OfColumn), if it has one.
    pub(super) fn modifier(&self, column: &str, context: &Context) -> SqlResult<Option<i32>> {
        let read = |catalog: &Catalog| {
            let all = catalog.entries(Index::of("pg_attribute", &["attrelid", "attname"], "atttypmod"), context)?;
            Ok(all.iter().filter_map(|(column, text)| Some((column.clone(), modifier(text.as_ref()?)?))).collect())
        };
        Ok(current(&self.modifiers, context, read)?.get(column).copied())
    }

    /// The domain with this oid.
    pub(super) fn domain(&self, oid: u32, context: &Context) -> SqlResult<Arc<MirroredDomain>> {
        let constraints = || -> SqlResult<_> {
            let mirror = context.frame.view().map(Mirror::read).transpose()?.flatten();
            Ok(mirror.and_then(|mut it| it.relations.remove("pg_catalog.pg_constraint")))
        };
        if context.frame.calls.as_ref().is_some_and(|calls| !calls.has_checked_domains.swap(true, Relaxed)) {
            let now = constraints()?;
            self.domains.write().take_if(|(_, kept)| kept.constraints != now);
        }
        let read = |catalog: &Catalog| {
            Ok(MirroredDomains { constraints: constraints()?, by_oid: read_domains(catalog, context)? })
        };
        let found = current(&self.domains, context, read)?.by_oid.get(&oid).cloned();
        found.ok_or_else(|| SqlError::unsupported("assigning to a domain whose constraints the source has not printed"))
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
    let describe = |outermost: &String| {
        let mut domain =
            MirroredDomain { name: names.get(outermost)?.clone()?, modifier: None, conditions: Vec::new() };
        for oid in std::iter::successors(Some(&**outermost), |oid| base_of(oid)) {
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
