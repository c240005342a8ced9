//! Finds the tables that [the rule for rolled-back savepoints](super::doubts) would never let answer.
//!
//! A doubted table's copy waits for the jobs that are writing it. If it has been migrated again by the time that they
//! commit, they put it in doubt again. Only transactions that are sent whole end that, since the sender then meets
//! no savepoint that aborts under it.
//!
//! One migration beside any number of jobs starves nothing. Partitions count as their root, whose readers need them all.

use std::collections::{BTreeMap, BTreeSet};

use freshet_types::Lsn;
use rustc_hash::FxHashMap;

use crate::catalog::Catalog;
use crate::pgoutput::Oid;

#[derive(Default)]
pub struct Starving {
    /// The tables that have not been whole since a job's commit put them in doubt, each with the place of that commit.
    doubted_at: BTreeMap<Oid, Lsn>,
    /// Those that starve, and their roots.
    pub tables: BTreeSet<Oid>,
}

impl Starving {
    /// The job that commits `at` this place puts these tables in doubt.
    pub(super) fn note_doubts(&mut self, catalog: &Catalog, doubted: &[Oid], at: Lsn) {
        self.doubted_at.retain(|oid, _| catalog.tables.contains_key(oid));
        if !self.doubted_at.is_empty() && !doubted.is_empty() {
            let mut parents = FxHashMap::default();
            for (&parent, table) in catalog.tables.iter() {
                parents.extend(table.schema.children.iter().map(|&(child, _)| (child, parent)));
            }
            // Schemas of different moments can form a cycle.
            let ancestors =
                |oid| std::iter::successors(Some(oid), |it| parents.get(it).copied()).take(parents.len() + 1);
            let root = |oid| ancestors(oid).last().expect("a table is the first of its line");
            let mut lacking_since = FxHashMap::<Oid, Lsn>::default();
            for (&oid, &at) in &self.doubted_at {
                lacking_since.entry(root(oid)).and_modify(|first| *first = at.min(*first)).or_insert(at);
            }
            for &oid in doubted {
                let migrated = catalog.tables[&oid].migrations.as_ref().map(|it| it.until());
                if lacking_since.get(&root(oid)).is_some_and(|&since| Some(since) < migrated) {
                    self.tables.extend([oid, root(oid)]);
                }
            }
        }
        doubted.iter().for_each(|&oid| _ = self.doubted_at.entry(oid).or_insert(at));
    }

    /// The table's copy has ended.
    pub(crate) fn note_whole(&mut self, oid: Oid) {
        self.doubted_at.remove(&oid);
    }
}
