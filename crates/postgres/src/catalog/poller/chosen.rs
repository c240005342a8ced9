//! The chosen tables as the last reading has shown them, and how they differ from what the stream
//! has been told.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_translate::Catalog;
use freshet_translate::access_paths::AccessPaths;
use freshet_translate::judge::Judge;
use freshet_translate::pgoutput::Oid;
use freshet_translate::schema::TableSchema;
use freshet_translate::system_catalog::View;
use freshet_translate::system_catalog::rows::PgClass;
use tokio::sync::watch;

use crate::publication::identities::is_mendable;

/// Judging this many takes some milliseconds, after which the rest of the session gets its turn.
const TABLES_AT_ONCE: usize = 256;

pub(super) struct ChosenTables {
    /// Its receivers are woken only when the publication may have to change.
    pub schemas: watch::Sender<BTreeMap<Oid, TableSchema>>,
    /// Of the tables that have any.
    paths: BTreeMap<Oid, Arc<AccessPaths>>,
    /// The tables that have had a child.
    pub parents: BTreeSet<Oid>,
    /// The changes that the mailbox has yet to get. They outlast a reading that is cut short.
    pub undelivered: BTreeMap<Oid, Option<TableSchema>>,
    pub undelivered_paths: BTreeMap<Oid, Arc<AccessPaths>>,
    /// Those of a publication of all tables that may have had another parent since the last change was delivered.
    pub reattached: BTreeSet<Oid>,
    /// As `--set-replica-identity` says.
    gives_identities: bool,
}

impl ChosenTables {
    /// The tables as a stream has them.
    pub fn of(known: &Catalog, gives_identities: bool) -> ChosenTables {
        let kept = known.tables.iter().filter(|(_, table)| table.transition.as_ref().is_none_or(|it| !it.is_drop));
        let paths = known.tables.iter().map(|(&oid, table)| (oid, table.access_paths.clone()));
        ChosenTables {
            schemas: watch::Sender::new(kept.map(|(&oid, table)| (oid, table.schema.clone())).collect()),
            paths: paths.filter(|(_, paths)| **paths != AccessPaths::default()).collect(),
            parents: BTreeSet::new(),
            undelivered: BTreeMap::new(),
            undelivered_paths: BTreeMap::new(),
            reattached: BTreeSet::new(),
            gives_identities,
        }
    }

    /// Every table that anything is known of.
    pub fn oids(&self) -> Vec<Oid> {
        self.schemas.borrow().keys().chain(self.paths.keys()).copied().collect()
    }

    /// Judges these relations again, all by the same precedent. The receivers of `schemas` see the
    /// outcome all at once, and are woken in any case if `has_new_listings`.
    pub async fn judge(&mut self, judge: &mut Judge, view: View<'_>, relations: &[Oid], has_new_listings: bool) {
        let (mut judging, mut changed) = (judge.at(view), Vec::new());
        for relations in relations.chunks(TABLES_AT_ONCE) {
            for &oid in relations {
                let mut schema = judging.table(oid);
                schema.iter_mut().for_each(|it| it.awaits_identity = self.gives_identities && is_mendable(it));
                self.note_paths(oid, schema.as_ref().map(|schema| judging.access_paths(schema)).unwrap_or_default());
                if schema.is_some() && view.get::<PgClass>(oid).is_some_and(|class| class.relhassubclass) {
                    self.parents.insert(oid);
                } else {
                    self.parents.remove(&oid);
                }
                if self.schemas.borrow().get(&oid) != schema.as_ref() {
                    changed.push(oid);
                    self.undelivered.insert(oid, schema);
                }
            }
            tokio::task::yield_now().await;
        }
        self.schemas.send_if_modified(|schemas| {
            let mut bears_on_publication = has_new_listings;
            for oid in changed {
                let (old, new) = (schemas.remove(&oid), &self.undelivered[&oid]);
                let both = old.as_ref().zip(new.as_ref());
                if both.is_some_and(|(old, new)| new.is_among_all_tables() && old.may_be_reattached_until(new)) {
                    self.reattached.insert(oid);
                }
                bears_on_publication |= old.zip(new.as_ref()).is_none_or(|(old, new)| !is_published_alike(&old, new));
                schemas.extend(new.clone().map(|new| (oid, new)));
            }
            relations.iter().for_each(|oid| judge.remember(*oid, schemas.get(oid)));
            bears_on_publication
        });
    }

    /// Has these tables count as changed, though their schemas may be the same.
    pub fn deliver_again(&mut self, tables: &BTreeSet<Oid>) {
        let schemas = self.schemas.borrow();
        self.undelivered.extend(tables.iter().filter_map(|&oid| Some((oid, Some(schemas.get(&oid)?.clone())))));
    }

    fn note_paths(&mut self, oid: Oid, paths: AccessPaths) {
        let is_empty = paths == AccessPaths::default();
        if self.paths.get(&oid).map_or(is_empty, |known| **known == paths) {
            return;
        }
        let paths = Arc::new(paths);
        if is_empty {
            self.paths.remove(&oid);
        } else {
            self.paths.insert(oid, paths.clone());
        }
        self.undelivered_paths.insert(oid, paths);
    }
}

/// Whether two schemas of a table agree in all that the [upkeep](crate::publication::maintain) of
/// the publication looks at.
fn is_published_alike(old: &TableSchema, new: &TableSchema) -> bool {
    (&old.schema, &old.table, &old.children, &old.obstacle, old.is_owned, old.key.is_empty())
        == (&new.schema, &new.table, &new.children, &new.obstacle, new.is_owned, new.key.is_empty())
}
