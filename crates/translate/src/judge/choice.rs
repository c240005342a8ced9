//! Decides which tables are chosen, and what else a table has from the tables above it.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_types::TableName;
use tracing::warn;
use xxhash_rust::xxh3::xxh3_64;

use super::{Judge, Judging};
use crate::choices::ColumnName;
use crate::pgoutput::Oid;
use crate::protections::{Marks, tenure_mark};
use crate::schema::{ALL_TABLES, ColumnNumber, LISTING, SCHEMA_LISTING};
use crate::system_catalog::View;
use crate::system_catalog::rows::{
    PgAttribute, PgClass, PgInherits, PgNamespace, PgPublicationNamespace, PgPublicationRel, PgType,
};

pub(super) const REPACK_SCHEMA: &str = "repack";
/// Only parents are looked at again and again, and they are soon found anew.
const CANDIDATES_CACHED_MAX: usize = 1024;

/// A table outside the system's schemas that is not temporary.
pub(super) struct Candidate {
    pub class: PgClass,
    pub schema: PgNamespace,
    pub is_chosen: bool,
    /// `--exclude` names it or a partitioned table above it, or once did.
    pub is_excluded: bool,
    /// That entry of the flag.
    excluded_as: Option<String>,
    /// `--lift` names it, or a partitioned table above it.
    is_lifted: bool,
    /// The name of a table above it that has row security. That one's policies cover its rows too.
    pub guard: Option<String>,
    pub membership: Membership,
    pub columns: ColumnNames,
}

/// How the publication includes a table.
#[derive(Default)]
pub(super) struct Membership {
    /// Each names the catalog rows that it rests on, and so never comes back once one of those has gone. A listing that
    /// comes and goes may yet [override](crate::Circumstances::may_be_overridden) it.
    pub ways: Vec<String>,
    /// The publication names the table itself.
    pub is_listed: bool,
    /// It leaves out some of the table's rows or columns.
    pub is_filtered: bool,
}

/// What is said of some columns, by name, for a table or for any table above it.
#[derive(Default)]
pub(super) struct ColumnNames {
    pub excluded: BTreeSet<String>,
    pub lifted: BTreeSet<String>,
    /// Replicated so far, although another table's column of that name is excluded.
    pub old_namesakes: BTreeSet<String>,
}

pub(super) fn is_table(class: &PgClass) -> bool {
    b"rpfm".contains(&class.relkind)
}

/// Whether a relation is an ordinary table or a materialized view.
pub(super) fn has_rows(class: &PgClass) -> bool {
    b"rm".contains(&class.relkind)
}

/// The schema of a relation, if that is a [`Candidate`].
pub(super) fn schema_of_candidate(view: View, class: &PgClass) -> Option<PgNamespace> {
    let schema = is_table(class).then(|| view.get::<PgNamespace>(class.relnamespace))??;
    (!matches!(&*schema.nspname, "pg_catalog" | "information_schema")).then_some(schema)
}

fn marks(view: View, class: &PgClass) -> Marks {
    let first = view.of::<PgAttribute>(class.oid).into_iter().next().unwrap_or_default();
    let column = format!("{} {} {} {}", first.xmin, first.atttypid, first.attnotnull, first.attname);
    let [name, column] =
        [format!("{} {}", class.relnamespace, class.relname), column].map(|text| xxh3_64(text.as_bytes()) as u32);
    let row_type = view.get::<PgType>(class.reltype).unwrap_or_default();
    [name, column, tenure_mark(class.relnamespace, &class.relname, row_type.xmin)]
}

impl Judge {
    /// Notes which of these relations are excluded in the committed catalog, so that they stay so.
    pub(super) fn remember_exclusions(&self, view: View, relations: &BTreeSet<Oid>) {
        if self.rules.excluded.is_empty() {
            return self.rules.once_excluded.clear();
        }
        let mut judging = self.at(view);
        for &oid in relations {
            let table = judging.candidate(oid);
            let Some((table, flag)) = table.as_ref().and_then(|it| Some((it, it.excluded_as.as_ref()?))) else {
                self.rules.once_excluded.note_absence(oid, view.get::<PgClass>(oid).is_some());
                continue;
            };
            let name = TableName::new(table.schema.nspname.clone(), table.class.relname.clone()).to_string();
            let is_renamed = self.rules.once_excluded.note(oid, flag, marks(view, &table.class));
            if is_renamed && name != *flag && !table.class.relispartition {
                warn!(
                    "table {name} is kept off the replicas, because it was, or may have been, excluded as {flag}; \
                     if they may show it, give the decoder --lift exclude={name}"
                );
            }
        }
        self.rules.once_excluded.note_judged(relations.last().copied());
    }
}

impl Judging<'_> {
    /// Whether a relation is a chosen table.
    pub fn is_chosen(&mut self, oid: Oid) -> bool {
        self.candidate(oid).is_some_and(|table| table.is_chosen)
    }

    pub(super) fn candidate(&mut self, oid: Oid) -> Option<Arc<Candidate>> {
        if let Some(known) = self.candidates.get(&oid) {
            return known.clone();
        }
        let found = self.find_candidate(oid).map(Arc::new);
        if self.candidates.len() >= CANDIDATES_CACHED_MAX {
            self.candidates.clear();
        }
        self.candidates.insert(oid, found.clone());
        found
    }

    /// The links from a table's children, but for one that is being detached.
    pub(super) fn children(&self, parent: Oid) -> Vec<PgInherits> {
        let mut links = self.view.children(parent);
        links.retain(|link| !link.inhdetachpending);
        links
    }

    fn parents(&self, child: Oid) -> impl Iterator<Item = PgInherits> + use<> {
        self.view.of::<PgInherits>(child).into_iter().filter(|link| !link.inhdetachpending)
    }

    fn find_candidate(&mut self, oid: Oid) -> Option<Candidate> {
        let (rules, class) = (&self.judge.rules, self.view.get::<PgClass>(oid)?);
        let schema = schema_of_candidate(self.view, &class)?;
        let parents: Vec<_> = self.parents(oid).filter_map(|link| self.candidate(link.inhparent)).collect();
        let name = TableName::new(schema.nspname.clone(), class.relname.clone());
        let membership = self.membership(&class);

        let mut above = parents.iter().filter(|_| class.relispartition);
        let is_lifted = rules.lifted_tables.contains(&name) || above.clone().any(|it| it.is_lifted);
        let is_in_force = |flag: &String| TableName::parse(flag).is_some_and(|it| rules.excluded.contains(&it));
        let excluded_as = (rules.excluded.get(&name).map(TableName::to_string))
            .or_else(|| above.find_map(|it| it.excluded_as.clone()))
            .or_else(|| {
                rules
                    .once_excluded
                    .flag_of(oid, || marks(self.view, &class))
                    .filter(|flag| !is_lifted && is_in_force(flag))
            });
        let is_excluded = excluded_as.is_some();
        let is_selected = match &rules.tables {
            Some(tables) => tables.contains(&name),
            None => !rules.is_given_publication() || !membership.ways.is_empty(),
        };
        let is_fit = class.relkind != b'f' && class.relpersistence == b'p' && !self.is_work_table(&name);
        let is_chosen = !is_excluded && (is_selected && is_fit || parents.iter().any(|it| it.is_chosen));

        let with_policies = parents.iter().filter(|it| it.class.relrowsecurity).map(|it| self.name_of(&it.class));
        let guard = with_policies.chain(parents.iter().filter_map(|it| it.guard.clone())).min();
        let mut columns = self.column_names(oid, &name);
        for parent in &parents {
            columns.excluded.extend(parent.columns.excluded.iter().cloned());
            columns.lifted.extend(parent.columns.lifted.iter().cloned());
            columns.old_namesakes.extend(parent.columns.old_namesakes.iter().cloned());
        }
        Some(Candidate { class, schema, is_chosen, is_excluded, excluded_as, is_lifted, guard, membership, columns })
    }

    /// A relation's name as SQL.
    pub(super) fn name_of(&self, class: &PgClass) -> String {
        self.qualified(class.relnamespace, &class.relname)
    }

    /// Whether a table is pg_repack's log or its new copy of another, which hold all that one's columns.
    fn is_work_table(&self, name: &TableName) -> bool {
        let number = name.table.strip_prefix("log_").or(name.table.strip_prefix("table_")).unwrap_or_default();
        if name.schema != REPACK_SCHEMA || number.is_empty() || !number.bytes().all(|byte| byte.is_ascii_digit()) {
            return false;
        }
        self.view.has_extension("pg_repack")
            || number.parse().ok().and_then(|oid| self.view.get(oid)).is_some_and(|class| is_table(&class))
    }

    fn column_names(&self, oid: Oid, table: &TableName) -> ColumnNames {
        let among = |columns: &[ColumnName]| {
            let of_table = columns.iter().filter(|it| it.schema == table.schema && it.table == table.table);
            of_table.map(|it| it.column.clone()).collect()
        };
        let earlier = self.judge.precedent.columns.0.range((oid, 0)..=(oid, ColumnNumber::MAX));
        let numbers: Vec<_> = earlier.filter(|(_, name)| name.is_empty()).map(|(key, _)| key.1 as i16).collect();
        let columns = if numbers.is_empty() { Vec::new() } else { self.view.of::<PgAttribute>(oid) };
        ColumnNames {
            excluded: among(&self.judge.rules.excluded_columns),
            lifted: among(&self.judge.rules.lifted_columns),
            old_namesakes: columns.into_iter().filter(|it| numbers.contains(&it.attnum)).map(|it| it.attname).collect(),
        }
    }

    /// Whether a publication names the table or a partitioned one above it. The sender heeds an excepted
    /// parent until a concurrent detachment has ended.
    fn is_named(&self, table: &PgClass, publication: Oid) -> bool {
        let parent = |class: &PgClass| {
            self.view.get(self.view.of::<PgInherits>(class.oid).first().filter(|_| class.relispartition)?.inhparent)
        };
        let is_listed =
            |class: PgClass| self.view.of::<PgPublicationRel>(class.oid).iter().any(|it| it.prpubid == publication);
        std::iter::successors(Some(table.clone()), parent).any(is_listed)
    }

    /// A publication includes a table by way of itself, or of any partitioned table above it.
    fn membership(&self, table: &PgClass) -> Membership {
        let (view, mut membership) = (self.view, Membership::default());
        let Some(publication) = &self.publication else { return membership };
        let (mut next, mut links) = (Some(table.clone()), String::new());
        while let Some(class) = next {
            for listing in view.of::<PgPublicationRel>(class.oid).iter().filter(|it| it.prpubid == publication.oid) {
                if !listing.prexcept {
                    membership.ways.push(format!("{LISTING}{}{links}", listing.oid));
                    membership.is_listed |= links.is_empty();
                    membership.is_filtered |= listing.prqual.0 || listing.prattrs.0;
                }
            }
            let schemas = view.of::<PgPublicationNamespace>(class.relnamespace);
            for listing in schemas.iter().filter(|it| it.pnpubid == publication.oid) {
                // Moving a table to another schema writes the row of its type.
                let moved_by = view.get::<PgType>(class.reltype).unwrap_or_default().xmin;
                membership.ways.push(format!("{SCHEMA_LISTING}{} {moved_by}{links}", listing.oid));
            }
            let link = class.relispartition.then(|| self.parents(class.oid).next()).flatten();
            links.extend(link.iter().map(|link| format!(" {}", link.xmin)));
            next = link.and_then(|link| view.get(link.inhparent));
        }
        membership
            .ways
            .extend((publication.puballtables && !self.is_named(table, publication.oid)).then(|| ALL_TABLES.into()));
        membership.ways.sort();
        membership.ways.iter_mut().for_each(|way| *way += &format!(" of {}", publication.xmin));
        membership
    }
}
