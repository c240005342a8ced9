//! Works out the [rights](freshet_types::rights) that replicas hold their logins to, and how each change
//! of the catalog's rows alters them. A change costs time for the relations that it bears on, and for
//! all roles or all schemas only if one of those has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_types::rights::{
    DATABASE_OWNER, Membership, RelationRights, RightsChange, Role, Roles, RowSecurity, SchemaUsers,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Judge;
use super::rules::ServerFacts;
use crate::pgoutput::Oid;
use crate::system_catalog::rows::{PgAttribute, PgAuthMembers, PgAuthid, PgClass, PgDatabase, PgInherits, PgNamespace};
use crate::system_catalog::{SystemTable, Touched, View, close};

/// The rights that a feeder has told of so far.
#[derive(Default)]
pub struct RightsWatch {
    /// `None` until it has told of any.
    roles: Option<Roles>,
    schemas: SchemaUsers,
    relations: FxHashMap<Oid, Arc<RelationRights>>,
}

impl RightsWatch {
    /// All that differs in this view. The first call gives every right, and lists none as changing: replicas show
    /// no commit from before a session's first reading.
    pub fn compare_all(&mut self, judge: &Judge, view: View) -> RightsChange {
        let (is_first, mut change) = (self.roles.is_none(), RightsChange::default());
        let mut relations = BTreeSet::from_iter(self.relations.keys().copied());
        view.for_each(|class: PgClass| relations.extend(can_be_read(&class).then_some(class.oid)));
        self.compare_roles(judge, view, &mut change);
        self.compare_schemas(view, &mut change);
        self.compare_relations(judge, view, &relations, &mut change);
        if is_first { RightsChange { changed: Default::default(), ..change } } else { change }
    }

    /// What differs after a change of the rows. `affected` are the relations that it [bears on](Touched::affected).
    pub fn compare(&mut self, judge: &Judge, view: View, touched: &Touched, affected: &BTreeSet<Oid>) -> RightsChange {
        let mut change = RightsChange::default();
        if touched.catalogs.iter().any(|catalog| catalog.is_shared()) {
            self.compare_roles(judge, view, &mut change);
        }
        if touched.catalogs.contains(&SystemTable::PgNamespace) {
            self.compare_schemas(view, &mut change);
        }
        self.compare_relations(judge, view, affected, &mut change);
        change
    }

    fn compare_roles(&mut self, judge: &Judge, view: View, change: &mut RightsChange) {
        let now = roles(view, &judge.facts);
        let before = self.roles.replace(now.clone()).unwrap_or_default();
        change.changed.roles = differing(before.by_oid(), now.by_oid());
        change.roles = (!change.changed.roles.is_empty()).then_some(now);
    }

    fn compare_schemas(&mut self, view: View, change: &mut RightsChange) {
        let mut now = SchemaUsers::new();
        view.for_each(|schema: PgNamespace| {
            now.insert(schema.nspname, schema.nspacl.map_or(vec![schema.nspowner], |users| users.0));
        });
        change.changed.schemas = differing(&self.schemas, &now);
        change.schemas = (!change.changed.schemas.is_empty()).then(|| now.clone());
        self.schemas = now;
    }

    fn compare_relations(&mut self, judge: &Judge, view: View, oids: &BTreeSet<Oid>, change: &mut RightsChange) {
        let heeds_policies = !oids.is_empty() && judge.rules.choices.heeds_row_security && view.has_row_security();
        // Most relations have the same rights as many others, and share their memory.
        let mut distinct = FxHashSet::<Arc<RelationRights>>::default();
        for &oid in oids {
            let now = view.get(oid).filter(can_be_read).map(|class| {
                let rights = Arc::new(relation(class, view, heeds_policies));
                distinct.insert(rights.clone());
                distinct.get(&rights).map_or(rights, Arc::clone)
            });
            let before = match &now {
                Some(now) => self.relations.insert(oid, now.clone()),
                None => self.relations.remove(&oid),
            };
            if before == now {
                continue;
            }
            // A relation that comes or goes cannot be read meanwhile anyway.
            if let Some((before, now)) = before.zip(now.as_ref()) {
                change.changed.relations.insert(oid);
                change.changed.guards.extend((before.is_guarded != now.is_guarded).then_some(oid));
            }
            change.relations.insert(oid, now);
        }
    }
}

/// All of the source's roles, with their memberships in the followed database.
fn roles(view: View, facts: &ServerFacts) -> Roles {
    let mut roles = Roles::default();
    view.for_each(|it: PgAuthid| roles.add(it.oid, Role::new(it.rolname, it.rolsuper, it.rolinherit, it.rolbypassrls)));
    view.for_each(|it: PgAuthMembers| {
        let (is_admin, inherits, may_set) = (it.admin_option, it.inherit_option, it.set_option.unwrap_or(true));
        roles.add_membership(it.member, Membership { role: it.roleid, is_admin, inherits, may_set });
    });
    if let Some(database) = view.get::<PgDatabase>(facts.database) {
        let inherits = (facts.major_version >= 16).then_some(true);
        let membership = Membership { role: DATABASE_OWNER, is_admin: false, inherits, may_set: true };
        roles.add_membership(database.datdba, membership);
    }
    roles
}

fn can_be_read(class: &PgClass) -> bool {
    b"rpfmvS".contains(&class.relkind)
}

fn relation(class: PgClass, view: View, heeds_policies: bool) -> RelationRights {
    let columns = view.of::<PgAttribute>(class.oid).into_iter().filter(|column| !column.attisdropped);
    RelationRights {
        owner: class.relowner,
        column_readers: columns.filter_map(|column| Some((column.attnum, column.attacl?.0))).collect(),
        row_security: match (heeds_policies && class.relrowsecurity, class.relforcerowsecurity) {
            (false, _) => RowSecurity::Off,
            (true, false) => RowSecurity::On,
            (true, true) => RowSecurity::Forced,
        },
        // A materialized view may hold rows of any table.
        is_guarded: heeds_policies && (class.relkind == b'm' || is_guarded(class.oid, view)),
        readers: class.relacl.map_or(vec![class.relowner], |readers| readers.0),
    }
}

/// A table shows the rows of those beneath it, and each of those rows is shown by all the tables above its own.
fn is_guarded(table: Oid, view: View) -> bool {
    let mut kin = BTreeSet::from([table]);
    close(&mut kin, |oid| view.children(oid).iter().map(|link| link.inhrelid).collect());
    close(&mut kin, |oid| view.of::<PgInherits>(oid).iter().map(|link| link.inhparent).collect());
    kin.into_iter().any(|oid| view.get::<PgClass>(oid).is_some_and(|class| class.relrowsecurity))
}

/// The keys whose values have come, gone or changed.
fn differing<K: Clone + Ord, V: PartialEq>(old: &BTreeMap<K, V>, new: &BTreeMap<K, V>) -> BTreeSet<K> {
    old.keys().chain(new.keys()).filter(|key| old.get(key) != new.get(key)).cloned().collect()
}
