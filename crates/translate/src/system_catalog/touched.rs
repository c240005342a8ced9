//! Finds the relations that some changed catalog rows bear on, in time proportional to their number.
//!
//! A table's definition rests on more than its own rows:
//!
//! - on its ancestors', which may choose it, exclude it, publish it or guard it with row security;
//! - on its descendants', which give it children and bounds;
//! - on those of every type within its columns. A row type holds rows of the tables beneath its
//!   own too, so whether it is private rests on those.

use std::collections::BTreeSet;

use super::rows::{PgClass, PgIndex, PgInherits, Row, SystemTable};
use super::view::{View, close};
use crate::pgoutput::Oid;

/// The objects whose own rows have changed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Touched {
    /// The catalogs in which any row has changed.
    pub catalogs: BTreeSet<SystemTable>,
    /// Those that have been dropped too.
    pub relations: BTreeSet<Oid>,
    /// The tables that have been made.
    pub new_tables: BTreeSet<Oid>,
    /// The names that a relation has taken or given up, in some schema.
    pub relation_names: BTreeSet<String>,
    /// The relations that have gained or lost a child.
    parents: BTreeSet<Oid>,
    pub types: BTreeSet<Oid>,
    /// The names that a type has taken or given up, in some schema.
    pub type_names: BTreeSet<String>,
    pub schemas: BTreeSet<Oid>,
    /// The relations that a publication has begun or ceased to list.
    pub published: BTreeSet<Oid>,
    /// The relations that have lost a constraint, and so may get rows which an earlier mirror forbids.
    pub loosened: BTreeSet<Oid>,
    /// A domain or an enum may allow other values than an earlier mirror does. The rows of domains' checks are not kept,
    /// so a feeder sets this for those.
    pub has_loosened_type: bool,
    pub has_renamed_schema: bool,
    /// A type or a label that was there before has changed.
    pub has_altered_type: bool,
    /// A function or an operator has changed. Few of those are kept, so a feeder that knows sets this.
    pub has_changed_routine: bool,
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
        self.new_tables.extend(later.new_tables);
        self.relation_names.extend(later.relation_names);
        self.parents.extend(later.parents);
        self.types.extend(later.types);
        self.schemas.extend(later.schemas);
        self.type_names.extend(later.type_names);
        self.published.extend(later.published);
        self.loosened.extend(later.loosened);
        self.has_loosened_type |= later.has_loosened_type;
        self.has_renamed_schema |= later.has_renamed_schema;
        self.has_altered_type |= later.has_altered_type;
        self.has_changed_routine |= later.has_changed_routine;
        self.is_everything |= later.is_everything;
    }

    /// Notes two versions of a row that differ.
    pub(super) fn note(&mut self, old: Option<&Row>, new: Option<&Row>) {
        let is_update = old.is_some() && new.is_some();
        let keeps_name = match (old, new) {
            (Some(Row::PgClass(old)), Some(Row::PgClass(new))) => {
                (&old.relname, old.relnamespace, old.relkind) == (&new.relname, new.relnamespace, new.relkind)
            }
            (Some(Row::PgType(old)), Some(Row::PgType(new))) => {
                (&old.typname, old.typnamespace, old.typtype) == (&new.typname, new.typnamespace, new.typtype)
            }
            (Some(Row::PgNamespace(old)), Some(Row::PgNamespace(new))) => old.nspname == new.nspname,
            _ => false,
        };
        self.loosened.extend(match (old, new) {
            (Some(Row::PgConstraint(old)), None) => Some(old.conrelid),
            // As by NOT ENFORCED.
            (Some(Row::PgConstraint(old)), Some(Row::PgConstraint(new))) if old.convalidated && !new.convalidated => {
                Some(old.conrelid)
            }
            // Any index forbids some rows: a plain B-tree those whose entry takes over a third of a page.
            (Some(Row::PgIndex(old)), new) => {
                let is_kept_up = matches!(new, Some(Row::PgIndex(new)) if new.indisready || !old.indisready);
                (!is_kept_up).then_some(old.indrelid)
            }
            (Some(Row::PgAttribute(old)), Some(Row::PgAttribute(new))) if old.attnotnull && !new.attnotnull => {
                Some(old.attrelid)
            }
            _ => None,
        });
        self.has_loosened_type |=
            matches!(old.or(new), Some(Row::PgType(it)) if it.typtype == b'd') || matches!(new, Some(Row::PgEnum(_)));
        for row in old.into_iter().chain(new) {
            let (table, owner) = (row.key().table, row.key().parts[0]);
            self.catalogs.insert(table);
            self.relations.extend(table.is_of_relations().then_some(owner));
            match row {
                Row::PgClass(class) => {
                    self.new_tables.extend((old.is_none() && b"rp".contains(&class.relkind)).then_some(class.oid));
                    self.types.extend((class.reloftype != 0).then_some(class.reloftype));
                    self.relation_names.extend((!keeps_name && class.relkind != b't').then(|| class.relname.clone()));
                }
                Row::PgDistPartition(_) | Row::CompressionSettings(_) => _ = self.relations.insert(owner),
                Row::PgInherits(link) => _ = self.parents.insert(link.inhparent),
                Row::PgPublicationRel(_) => _ = self.published.insert(owner),
                Row::PgType(_) | Row::PgEnum(_) | Row::PgRange(_) | Row::PgDepend(_) => {
                    self.types.insert(owner);
                    self.has_altered_type |= is_update;
                    if let (Row::PgType(it), false) = (row, keeps_name) {
                        self.type_names.insert(it.typname.clone());
                    }
                }
                Row::PgCast(_) | Row::PgPublication(_) => self.is_everything = true,
                Row::PgNamespace(_) | Row::PgPublicationNamespace(_) => {
                    self.schemas.insert(owner);
                    self.has_renamed_schema |= is_update && !keeps_name;
                }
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
            for it in view.types_in(schema) {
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
        affected.extend(view.columns_holding(types).iter().map(|column| column.attrelid));
        affected.extend(users);
        affected
    }
}
