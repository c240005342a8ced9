//! The changes of the [`Catalog`] that replicas have yet to be told of.
//!
//! Only the tables that a change touches are cloned and compared, with those whose rows in the
//! replicas' catalog can depend on them: their parents, and any table that has one of their names.

use std::collections::BTreeMap;

use freshet_types::Table;
use rustc_hash::FxHashSet;

use super::catalog::{Catalog, Replicated, by_name};
use super::pgoutput::Oid;

#[derive(Default)]
pub(super) struct Untold {
    /// Each table that may have changed, as replicas know it. `None` for one that they do not know.
    told: BTreeMap<Oid, Option<Replicated>>,
    /// `told` has all the tables that replicas know, so any other is new.
    is_complete: bool,
}

impl Untold {
    /// Call this before the table is changed, added or removed.
    pub fn touch(&mut self, catalog: &Catalog, oid: Oid) {
        if !self.is_complete {
            self.told.entry(oid).or_insert_with(|| catalog.tables.get(&oid).cloned());
        }
    }

    /// Call this before a change that may be of any tables.
    pub fn touch_all(&mut self, catalog: &Catalog) {
        catalog.tables.keys().for_each(|&oid| self.touch(catalog, oid));
        self.is_complete = true;
    }

    /// The table as replicas know it.
    pub fn told<'a>(&'a self, catalog: &'a Catalog, oid: Oid) -> Option<&'a Replicated> {
        match self.told.get(&oid) {
            Some(told) => told.as_ref(),
            None => catalog.tables.get(&oid).filter(|_| !self.is_complete),
        }
    }

    /// The tables that may have changed, in order.
    pub fn touched(&self, catalog: &Catalog) -> Vec<Oid> {
        let mut oids = Vec::from_iter(self.told.keys().copied());
        if self.is_complete {
            oids.extend(catalog.tables.keys().filter(|oid| !self.told.contains_key(oid)));
            oids.sort_unstable();
        }
        oids
    }

    /// Visits the names that the replicas' catalog has lost, and then its rows that are new or have
    /// changed. Only one row is made at a time.
    pub fn compare_definitions(&self, catalog: &Catalog, mut visit: impl FnMut(&str, Option<&Table>)) {
        let mut oids = self.touched(catalog);
        if oids.is_empty() {
            return;
        }
        let (before, now) = (|oid| self.told(catalog, oid), |oid| catalog.tables.get(&oid));
        let is_parent = |it: &&Replicated| it.schema.children.iter().any(|(child, _)| self.told.contains_key(child));
        oids.extend(catalog.tables.values().filter(is_parent).map(|parent| parent.schema.oid));
        let versions = oids.iter().flat_map(|&oid| [before(oid), now(oid)]).flatten();
        let doubted: FxHashSet<_> = versions.flat_map(names).collect();
        let namesakes = catalog.tables.values().filter(|table| names(table).any(|name| doubted.contains(&name)));
        oids.extend(namesakes.map(|table| table.schema.oid));
        oids.sort_unstable();
        oids.dedup();

        // A namesake may have a second name, which a table that is not among these can contest. But
        // no holder of that name has changed, so it comes out the same on both sides.
        let old = by_name(oids.iter().filter_map(|&oid| before(oid)));
        let new = by_name(oids.iter().filter_map(|&oid| now(oid)));
        old.keys().filter(|&name| !new.contains_key(name)).for_each(|name| visit(name, None));
        for (name, table) in new {
            let former = old.get(&name).copied();
            if former == Some(table) && table.schema.children.is_empty() {
                continue;
            }
            let row = table.definition(name.clone(), now);
            if former.is_none_or(|former| former.definition(name.clone(), before) != row) {
                visit(&name, Some(&row));
            }
        }
    }
}

/// The schema and the name of the table as it is, and as it was before its transition.
fn names(table: &Replicated) -> impl Iterator<Item = (&str, &str)> {
    let earlier = table.transition.as_ref().and_then(|transition| transition.from.as_ref());
    [&table.schema].into_iter().chain(earlier).map(|schema| (schema.schema.as_str(), schema.table.as_str()))
}
