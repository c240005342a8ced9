//! Keeps a materialized view from carrying to the replicas what is kept off them.
//!
//! It is followed like a table with no key. But if anything is excluded, then only if all that it
//! reads is known, and none of that is excluded. `--lift exclude-columns=VIEW.*` overrides this.

use std::collections::BTreeSet;

use super::choice::Candidate;
use super::texts::{TextKey, TextKind};
use super::{Judge, Judging};
use crate::pgoutput::Oid;
use crate::system_catalog::close;
use crate::system_catalog::rows::PgAttribute;

impl Judge {
    /// Adds the materialized views that read any of the `affected` relations.
    pub(super) fn add_materialized_views_over(&self, affected: &mut BTreeSet<Oid>) {
        let over =
            self.texts.iter().filter(|(_, text)| text.reads.iter().flatten().any(|read| affected.contains(&read.0)));
        affected.extend(Vec::from_iter(over.map(|(key, _)| key.table)));
    }
}

impl Judging<'_> {
    /// Why `table` may hold what is kept off the replicas, if it is a materialized view that may.
    pub(super) fn private_source_of(&mut self, table: &Candidate) -> Option<String> {
        if table.class.relkind != b'm' || !self.may_have_private_rows() || table.columns.lifted.contains("*") {
            return None;
        }
        let key = TextKey { table: table.class.oid, kind: TextKind::MaterializedView, oid: table.class.oid };
        let Some(reads) = self.judge.texts.get(&key).and_then(|text| text.reads.as_ref()) else {
            return Some(
                "it uses a function that could read anything, or a view that has changed since its refresh".into(),
            );
        };
        reads.iter().find_map(|&(relation, column)| self.why_read_is_private(relation, column))
    }

    fn why_read_is_private(&mut self, relation: Oid, number: Option<i16>) -> Option<String> {
        let view = self.view;
        let read =
            view.of::<PgAttribute>(relation).into_iter().filter(|it| number.is_none_or(|number| number == it.attnum));
        let names = BTreeSet::from_iter(read.filter(|it| !it.attisdropped).map(|it| it.attname));
        // A query of a table reads the tables beneath it too.
        let mut tables = BTreeSet::from([relation]);
        close(&mut tables, |oid| self.children(oid).iter().map(|link| link.inhrelid).collect());
        tables.into_iter().find_map(|oid| {
            let table = self.candidate(oid)?;
            let name = self.name_of(&table.class);
            if let Some(why) = self.why_rows_are_private(&table) {
                return Some(format!("it reads {name}, which {why}"));
            }
            let mut columns = view.of::<PgAttribute>(oid).into_iter().filter(|it| names.contains(&it.attname));
            let private = columns.find(|it| {
                self.withheld(&table.class, Some(&table), it).is_some()
                    || self.typing(it.atttypid).private_rows.is_some()
            })?;
            Some(format!("it reads the excluded column {name}.{}", private.attname))
        })
    }
}
