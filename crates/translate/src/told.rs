//! The tables as replicas have been told of them, and so what they must be told next.
//!
//! Only the tables that have changed are compared, with those whose rows in the replicas' catalog
//! can depend on them: their parents, and any table that has one of their names. Indexes find
//! those, so a change costs the same among any number of tables.

use std::collections::BTreeSet;
use std::hash::BuildHasher;

use freshet_types::Table;
use rustc_hash::FxBuildHasher;

use super::catalog::{Replicated, Rows, by_name};
use super::pgoutput::Oid;
use super::table_map::{Difference, TableMap};

#[derive(Default)]
pub(super) struct Told {
    pub tables: TableMap<Replicated>,
    /// A hash of each name that a table has, and that table.
    names: BTreeSet<(u64, Oid)>,
    /// Each child, and its parent.
    parents: BTreeSet<(Oid, Oid)>,
    /// The tables that are in transition, or await a copy or a new definition.
    pub unsettled: BTreeSet<Oid>,
}

impl Told {
    /// Replicas now have the tables like this.
    pub fn update(&mut self, now: &TableMap<Replicated>) {
        for Difference { oid, old, new } in now.since(&self.tables) {
            if let Some(old) = old {
                names(old).for_each(|name| _ = self.names.remove(&(name, oid)));
                old.schema.children.iter().for_each(|&(child, _)| _ = self.parents.remove(&(child, oid)));
                self.unsettled.remove(&oid);
            }
            if let Some(new) = new {
                self.names.extend(names(new).map(|name| (name, oid)));
                self.parents.extend(new.schema.children.iter().map(|&(child, _)| (child, oid)));
                let is_settled = new.transition.is_none() && new.rows == Rows::Current && new.names_excluded_columns;
                self.unsettled.extend((!is_settled).then_some(oid));
            }
        }
        self.tables = now.clone();
    }

    /// The tables that may have one of this one's names.
    pub fn namesakes(&self, table: &Replicated) -> impl Iterator<Item = Oid> {
        names(table).flat_map(|name| self.names.range((name, 0)..=(name, Oid::MAX))).map(|&(_, oid)| oid)
    }

    /// Visits the names that the replicas' catalog has lost, and then its rows that are new or have
    /// changed. Only one row is made at a time.
    pub fn compare_definitions(&self, tables: &TableMap<Replicated>, mut visit: impl FnMut(&str, Option<&Table>)) {
        let (before, now) = (|oid| self.tables.get(&oid), |oid| tables.get(&oid));
        let mut oids = BTreeSet::from_iter(tables.since(&self.tables).map(|difference| difference.oid));
        let parents = oids.iter().flat_map(|&child| self.parents.range((child, 0)..=(child, Oid::MAX)));
        oids.extend(Vec::from_iter(parents.map(|&(_, parent)| parent)));
        let versions = oids.iter().flat_map(|&oid| [before(oid), now(oid)]).flatten();
        oids.extend(Vec::from_iter(versions.flat_map(|table| self.namesakes(table))));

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

/// Hashes of the table's name as it is, and as it was before its transition.
fn names(table: &Replicated) -> impl Iterator<Item = u64> {
    let earlier = table.transition.as_ref().and_then(|transition| transition.from.as_ref());
    [&table.schema].into_iter().chain(earlier).map(|schema| FxBuildHasher.hash_one((&schema.schema, &schema.table)))
}
