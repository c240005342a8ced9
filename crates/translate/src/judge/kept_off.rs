//! Decides which columns are kept off the replicas, beyond those that `--exclude-columns` names.
//!
//! A flag names a table, but data outlives names. A migration builds `users_new` and swaps it in,
//! and an audit trigger copies whole rows of `users` into a column of that table's row type. So:
//!
//! - A column that has been excluded stays so, whatever its table is called now.
//! - A *namesake*, which has the name of another table's excluded column, is excluded if it is
//!   newer than that flag. An older one stays on the replicas, with its table's later partitions.
//! - A column is excluded if its type has within it the row type of a table that is excluded, has
//!   row security, has an excluded column or is not in `--tables` or the given publication. Its table is
//!   set aside until the flag names it too.
//!
//! `--lift exclude-columns=TABLE.COLUMN` overrides all three.

use std::collections::{BTreeMap, BTreeSet};

use super::Judging;
use super::choice::{Candidate, schema_of_candidate};
use super::lapses::FormerKey;
use super::rules::Rules;
use crate::Catalog;
use crate::pgoutput::Oid;
use crate::protections::KeptOff;
use crate::schema::ColumnNumber;
use crate::system_catalog::rows::{PgAttribute, PgClass};
use crate::system_catalog::{View, close};

/// What earlier judgements have decided. The default is that of a first start.
#[derive(Clone, Default)]
pub struct Precedent {
    pub columns: KeptOff,
    /// Whether `columns` was derived from all the followed tables under the present flags. If not,
    /// a namesake can be told for new only if some column of its name has been excluded before.
    pub is_complete: bool,
    /// By table.
    pub keys: BTreeMap<Oid, FormerKey>,
}

impl Precedent {
    /// The precedent for a copy of all tables, which may follow a stream that has been lost.
    pub fn of(catalog: &Catalog) -> Precedent {
        Precedent {
            columns: catalog.protections().kept_off.without_tables(),
            is_complete: !catalog.is_before_first_copy(),
            keys: catalog.tables.iter().map(|(&oid, it)| (oid, FormerKey::before_a_fresh_copy(&it.schema))).collect(),
        }
    }
}

/// Why a column is excluded, if not for its type.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Withheld<'a> {
    /// `--exclude-columns` names it.
    Named,
    /// It has been excluded before, under this name.
    Formerly(&'a str),
    NewNamesake,
}

/// The columns that `--exclude-columns` names with a table that does not exist.
pub(super) fn unplaced_names<'a>(view: View, rules: &'a Rules) -> BTreeSet<&'a str> {
    let exists = |schema: &str, table: &str| {
        let class = view.schema_named(schema).and_then(|schema| view.relation_named(schema.oid, table));
        class.is_some_and(|class| schema_of_candidate(view, &class).is_some())
    };
    let unplaced = rules.excluded_columns.iter().filter(|it| !it.table.is_empty() && !exists(&it.schema, &it.table));
    unplaced.map(|it| it.column.as_str()).collect()
}

impl<'a> Judging<'a> {
    /// Whether a column is excluded for its name or its past. `table` is `None` for a relation
    /// that is no candidate, such as a view.
    pub(super) fn withheld(
        &self,
        class: &PgClass,
        table: Option<&Candidate>,
        column: &PgAttribute,
    ) -> Option<Withheld<'a>> {
        let (flags, precedent, name) = (&self.judge.rules.excluded_columns, &self.judge.precedent, &column.attname);
        let is_flagged = |name: &String| flags.iter().any(|flag| flag.column == *name);
        let is_named_everywhere = flags.iter().any(|flag| flag.table.is_empty() && flag.column == *name);
        if is_named_everywhere || table.is_some_and(|table| table.columns.excluded.contains(name)) {
            return Some(Withheld::Named);
        }
        if table.is_some_and(|table| table.columns.lifted.contains(name)) {
            return None;
        }
        // It stays excluded for as long as any column of its former name is.
        let former = precedent.columns.0.get(&(class.oid, column.attnum as ColumnNumber));
        if let Some(former) = former.filter(|former| is_flagged(former)) {
            return Some(Withheld::Formerly(former));
        }
        let is_new = || match table.filter(|table| table.is_chosen) {
            Some(table) => {
                !table.columns.old_namesakes.contains(name)
                    && (precedent.is_complete || precedent.columns.0.values().any(|former| former == name))
            }
            // Nothing is remembered of a view, or of a table that is not followed. A mere type has no rows.
            None => class.relkind != b'c',
        };
        (is_flagged(name) && is_new()).then_some(Withheld::NewNamesake)
    }

    /// If the row type of this relation can hold rows that are kept off the replicas: whose, and why.
    pub(super) fn private_rows_in(&mut self, relation: Oid) -> Option<String> {
        // It holds rows of the tables beneath its own too, and of those that were made OF it.
        let (view, mut kin) = (self.view, BTreeSet::from([relation]));
        close(&mut kin, |oid| {
            let row_type = view.get::<PgClass>(oid).unwrap_or_default().reltype;
            let typed = view.mentioning(row_type, |class: &PgClass| class.reloftype == row_type);
            self.children(oid).iter().map(|link| link.inhrelid).chain(typed.iter().map(|class| class.oid)).collect()
        });
        let reason = |oid| {
            let (class, table) = (view.get::<PgClass>(oid)?, self.candidate(oid));
            Some(format!("{}, which {}", self.name_of(&class), self.why_private(&class, table.as_deref())?))
        };
        kin.into_iter().filter_map(reason).min()
    }

    fn why_private(&self, class: &PgClass, table: Option<&Candidate>) -> Option<&'static str> {
        let rules = &self.judge.rules;
        let is_withheld = |column: &PgAttribute| !column.attisdropped && self.withheld(class, table, column).is_some();
        if self.view.of(class.oid).iter().any(is_withheld) {
            return Some("has an excluded column");
        }
        let table = table?;
        if rules.choices.heeds_row_security && (class.relrowsecurity || table.guard.is_some()) {
            Some("has row security")
        } else if table.is_excluded {
            Some("is excluded")
        } else {
            let is_left_out = class.relkind != b'p' && !table.is_chosen;
            let lists = [
                (rules.is_given_publication(), "is not in the publication"),
                (rules.tables.is_some(), "is not in --tables"),
            ];
            lists.into_iter().find_map(|(is_given, why)| (is_given && is_left_out).then_some(why))
        }
    }
}
