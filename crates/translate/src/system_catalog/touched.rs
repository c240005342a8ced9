//! Finds the relations that some changed catalog rows bear on, in time proportional to their number.
//!
//! A table's definition rests on more than its own rows:
//!
//! - on its ancestors', which may choose it, exclude it, publish it or guard it with row security;
//! - on its descendants', which give it children and bounds;
//! - on those of every type within its columns. A row type holds rows of the tables beneath its
//!   own too, so whether it is private rests on those.

use std::collections::BTreeSet;

use super::View;
use super::rows::{PgAttribute, PgClass, PgIndex, PgInherits, PgRange, PgType, Row, SystemTable};
use crate::pgoutput::Oid;

/// The objects whose own rows have changed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Touched {
    /// The catalogs in which any row has changed.
    pub catalogs: BTreeSet<SystemTable>,
    /// Those that have been dropped too.
    pub relations: BTreeSet<Oid>,
    /// The names that a relation has taken or given up, in some schema.
    pub relation_names: BTreeSet<String>,
    /// The relations that have gained or lost a child.
    parents: BTreeSet<Oid>,
    pub types: BTreeSet<Oid>,
    pub schemas: BTreeSet<Oid>,
    /// Something has changed whose users are not tracked, since it hardly ever does.
    pub is_everything: bool,
}

impl Touched {
    /// Whether no row that is kept has changed.
    pub fn is_empty(&self) -> bool {
        self.catalogs.is_empty()
    }

    /// Adds what a later change has touched.
    pub fn extend(&mut self, later: Touched) {
        self.catalogs.extend(later.catalogs);
        self.relations.extend(later.relations);
        self.relation_names.extend(later.relation_names);
        self.parents.extend(later.parents);
        self.types.extend(later.types);
        self.schemas.extend(later.schemas);
        self.is_everything |= later.is_everything;
    }

    /// Notes two versions of a row that differ.
    pub(super) fn note(&mut self, old: Option<&Row>, new: Option<&Row>) {
        let is_update = old.is_some() && new.is_some();
        let keeps_name = matches!((old, new), (Some(Row::PgClass(old)), Some(Row::PgClass(new)))
            if (&old.relname, old.relnamespace, old.relkind) == (&new.relname, new.relnamespace, new.relkind));
        for row in old.into_iter().chain(new) {
            let (table, owner) = (row.key().table, row.key().parts[0]);
            self.catalogs.insert(table);
            self.relations.extend(table.is_of_relations().then_some(owner));
            match row {
                Row::PgClass(class) => {
                    self.types.extend((class.reloftype != 0).then_some(class.reloftype));
                    self.relation_names.extend((!keeps_name && class.relkind != b't').then(|| class.relname.clone()));
                }
                Row::PgInherits(link) => _ = self.parents.insert(link.inhparent),
                Row::PgType(_) | Row::PgEnum(_) | Row::PgRange(_) | Row::PgDepend(_) => _ = self.types.insert(owner),
                Row::PgCast(_) | Row::PgPublication(_) => self.is_everything = true,
                Row::PgNamespace(_) | Row::PgPublicationNamespace(_) => _ = self.schemas.insert(owner),
                // Nothing uses one of these before it is made, or after it is dropped.
                Row::PgProc(_) | Row::PgCollation(_) | Row::PgOpclass(_) | Row::PgAm(_) | Row::PgDatabase(_) => {
                    self.is_everything |= is_update;
                }
                _ => {}
            }
        }
    }

    /// The relations whose definitions may have changed, given the catalog as it is afterwards.
    /// What roles and the operator's flags bear on is not among them.
    pub fn affected(&self, view: View) -> BTreeSet<Oid> {
        let mut affected = self.relations.clone();
        if self.is_everything {
            view.for_each(|class: PgClass| affected.extend(class.has_row_type().then_some(class.oid)));
            return affected;
        }
        let mut types = self.types.clone();
        for &schema in &self.schemas {
            for it in view.mentioning(schema, |it: &PgType| it.typnamespace == schema) {
                types.insert(it.oid);
                affected.extend((it.typrelid != 0).then_some(it.typrelid));
            }
        }
        close(&mut affected, |oid| view.children(oid).into_iter().map(|link| link.inhrelid).collect());
        affected.extend(&self.parents);
        close(&mut affected, |oid| view.of::<PgInherits>(oid).into_iter().map(|link| link.inhparent).collect());

        let mut users = Vec::new();
        for class in affected.iter().filter_map(|&oid| view.get::<PgClass>(oid)) {
            types.extend([class.reltype, class.reloftype]);
            if matches!(class.relkind, b'i' | b'I') {
                let indexes = view.mentioning(class.oid, |index: &PgIndex| index.indexrelid == class.oid);
                users.extend(indexes.iter().map(|index| index.indrelid));
            }
        }
        close(&mut types, |oid| {
            let columns = view.mentioning(oid, |column: &PgAttribute| column.atttypid == oid);
            let relations = BTreeSet::from_iter(columns.iter().map(|column| column.attrelid));
            users.extend(&relations);
            let row_types = relations.into_iter().filter_map(|oid| Some(view.get::<PgClass>(oid)?.reltype));
            let domains = view.mentioning(oid, |it: &PgType| it.typbasetype == oid).into_iter().map(|it| it.oid);
            let ranges = view.mentioning(oid, |range: &PgRange| range.rngsubtype == oid);
            let ranges = ranges.iter().flat_map(|range| [range.rngtypid, range.rngmultitypid]);
            row_types.chain(domains).chain(ranges).chain(view.get::<PgType>(oid).map(|it| it.typarray)).collect()
        });
        affected.extend(users);
        affected
    }
}

impl View<'_> {
    /// The links from a table's children, in the order of their oids.
    pub fn children(self, parent: Oid) -> Vec<PgInherits> {
        self.mentioning(parent, |link: &PgInherits| link.inhparent == parent)
    }
}

/// Adds to `set` all that can be reached from it by steps of `next`.
pub(crate) fn close(set: &mut BTreeSet<Oid>, mut next: impl FnMut(Oid) -> Vec<Oid>) {
    let mut pending = Vec::from_iter(set.iter().copied());
    while let Some(oid) = pending.pop() {
        pending.extend(next(oid).into_iter().filter(|&reached| set.insert(reached)));
    }
}
