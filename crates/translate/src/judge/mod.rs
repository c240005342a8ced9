//! The rules that judge the source's tables, over the [rows of its catalog](crate::system_catalog):
//! which tables are chosen, what their schemas and access paths are, what is kept off the replicas,
//! and what keeps a table from being followed. Both front ends use them.
//!
//! After a committed change, a feeder takes these steps:
//!
//! 1. [`Judge::affected`] names the tables that must be judged again.
//! 2. [`Judging::wanted_texts`] names what only the server can print of those, which is usually
//!    nothing. [`Judge::learn`] takes the answers.
//! 3. [`Judging::table`] and [`Judging::access_paths`] describe each table.
//! 4. [`Judge::remember`] notes the outcome, since a column that has been excluded stays so, and
//!    an index that has [lapsed](lapses) too.

mod bounds;
mod choice;
mod digest;
mod extensions;
mod grants;
mod kept_off;
mod lapses;
pub mod namesakes;
mod obstacle;
mod paths;
mod rights;
mod rules;
mod table;
mod texts;
mod typing;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use choice::Candidate;
use extensions::Extensions;
pub use grants::RightsWatch;
pub use kept_off::Precedent;
pub use lapses::FormerKey;
use rights::Rights;
pub use rules::{Rules, ServerFacts};
use rustc_hash::FxHashMap;
pub(crate) use texts::Texts;
pub use texts::{Expressions, TextKey, TextKind};
use typing::Typing;

use crate::pgoutput::Oid;
use crate::protections::{kept_off_among, replace_columns};
use crate::schema::TableSchema;
use crate::system_catalog::rows::{PgClass, PgNamespace, PgPublication};
use crate::system_catalog::{SystemTable, Touched, View};

/// What judging a table needs beside the catalog's rows.
pub struct Judge {
    rules: Rules,
    facts: ServerFacts,
    precedent: Precedent,
    texts: BTreeMap<TextKey, Expressions>,
    /// As of the last change. `None` before the first.
    rights: Option<Rights>,
    /// Whether any table had it at the last commit.
    has_row_security: bool,
    /// As of the last change.
    extensions: Extensions,
    /// The tables that have an obstacle. Their remedies may name any role.
    set_aside: BTreeSet<Oid>,
}

/// A [`Judge`] at one state of the catalog. It caches what tables share, so use one for many.
pub struct Judging<'a> {
    judge: &'a Judge,
    view: View<'a>,
    rights: Rights,
    /// The one that the stream is read through, or that chooses the tables.
    publication: Option<PgPublication>,
    /// The columns that `--exclude-columns` names with a table that does not exist.
    unplaced_names: BTreeSet<&'a str>,
    extensions: OnceLock<Extensions>,
    candidates: FxHashMap<Oid, Option<Arc<Candidate>>>,
    typings: FxHashMap<Oid, Arc<Typing>>,
}

impl Judge {
    /// A judge that knows no text yet.
    pub fn new(rules: Rules, facts: ServerFacts, precedent: Precedent) -> Judge {
        Judge {
            rules,
            facts,
            precedent,
            texts: BTreeMap::new(),
            rights: None,
            has_row_security: false,
            extensions: Extensions::default(),
            set_aside: BTreeSet::new(),
        }
    }

    /// Prepares to judge tables as this view shows them.
    pub fn at<'a>(&'a self, view: View<'a>) -> Judging<'a> {
        let mut publication = None;
        view.for_each(|it: PgPublication| {
            if Some(&it.pubname) == self.rules.publication.as_ref() {
                publication = Some(it);
            }
        });
        let (rights, unplaced_names) = (Rights::of(view, &self.facts), kept_off::unplaced_names(view, &self.rules));
        let (extensions, candidates, typings) = Default::default();
        Judging { judge: self, view, rights, publication, unplaced_names, extensions, candidates, typings }
    }

    /// Every table that may be chosen. This takes the place of [`Judge::affected`] at the start.
    pub fn all(&mut self, view: View) -> BTreeSet<Oid> {
        self.rights = Some(Rights::of(view, &self.facts));
        (self.has_row_security, self.extensions) = (view.has_row_security(), Extensions::of(view));
        let mut tables = BTreeSet::new();
        view.for_each(|class: PgClass| tables.extend(choice::is_table(&class).then_some(class.oid)));
        self.remember_exclusions(view, &tables);
        tables
    }

    /// The relations that may be judged otherwise after a commit, among them those that it has
    /// dropped. `view` shows the committed catalog.
    pub fn affected(&mut self, view: View, touched: &Touched) -> BTreeSet<Oid> {
        use SystemTable::{PgAuthMembers, PgAuthid, PgExtension};
        let mut affected = touched.affected(view);
        if touched.catalogs.contains(&PgAuthid) || touched.catalogs.contains(&PgAuthMembers) {
            affected.extend(&self.set_aside);
            if self.rights != Some(Rights::of(view, &self.facts)) {
                affected.extend(self.all(view));
            }
        }
        // This bears on every materialized view.
        if self.has_row_security != view.has_row_security() {
            affected.extend(self.all(view));
        }
        let is_renamed = |name: &String| touched.has_renamed_schema || touched.relation_names.contains(name);
        if self.rules.excluded_columns.iter().any(|column| is_renamed(&column.table)) {
            // Every chosen table with a column of a name that is excluded anywhere is in the precedent.
            affected.extend(self.precedent.columns.0.keys().map(|&(oid, _)| oid));
        }
        if !touched.relation_names.is_empty() || touched.catalogs.contains(&PgExtension) {
            let schema = view.schema_named(choice::REPACK_SCHEMA);
            affected.extend(schema.iter().flat_map(|schema| view.types_in(schema.oid)).map(|it| it.typrelid));
            if self.extensions != Extensions::of(view) {
                affected.extend(self.all(view));
            }
        }
        self.remember_exclusions(view, &affected);
        self.forget_outdated_texts(view, touched, &mut affected);
        affected
    }

    /// Notes what a table has been judged to be at a commit. `None` if it is not chosen.
    pub fn remember(&mut self, oid: Oid, schema: Option<&TableSchema>) {
        let columns = kept_off_among(schema.into_iter(), &self.rules.choices);
        replace_columns(&mut self.precedent.columns, oid, &columns);
        self.rules.judged_columns.note(oid, &columns);
        match schema {
            Some(schema) => self.precedent.keys.insert(oid, FormerKey::of(schema)),
            None => self.precedent.keys.remove(&oid),
        };
        if schema.is_some_and(|schema| schema.obstacle.is_some()) {
            self.set_aside.insert(oid);
        } else {
            self.set_aside.remove(&oid);
        }
    }
}

impl Judging<'_> {
    /// Whether any row type of the source may hold what is kept off the replicas.
    pub fn may_have_private_rows(&self) -> bool {
        self.may_hide_rows() || self.judge.rules.tables.is_some()
    }

    /// Whether a later statement, such as a rename, may turn rows that are sent now into private ones.
    pub fn may_hide_rows(&self) -> bool {
        self.keeps_anything_off() || self.judge.rules.choices.heeds_row_security && self.view.has_row_security()
    }

    /// Whether the operator keeps any table or column off the replicas.
    pub(crate) fn keeps_anything_off(&self) -> bool {
        let Rules { choices, excluded, excluded_columns, .. } = &self.judge.rules;
        choices.publication.is_some()
            || !excluded.is_empty()
            || !excluded_columns.is_empty()
            || choices.keeps_guarded_tables_off() && self.view.has_row_security()
    }

    /// An object's name after its schema's, unless that is `pg_catalog`. Neither is quoted.
    fn dotted(&self, schema: Oid, name: &str) -> String {
        match self.schema_name(schema).as_str() {
            "pg_catalog" => name.into(),
            schema => format!("{schema}.{name}"),
        }
    }

    /// The same as SQL, as a `regclass` prints under our search path.
    fn qualified(&self, schema: Oid, name: &str) -> String {
        let facts = &self.judge.facts;
        match self.schema_name(schema).as_str() {
            "pg_catalog" => facts.quote(name),
            schema => format!("{}.{}", facts.quote(schema), facts.quote(name)),
        }
    }

    /// The rows lack only the temporary schemas.
    fn schema_name(&self, schema: Oid) -> String {
        self.view.get::<PgNamespace>(schema).map_or("pg_temp".into(), |schema| schema.nspname)
    }
}
