//! Finds the parents that may have had, between two readings of the catalog, a child that neither reading shows.
//!
//! A partition that is attached and then detached or dropped leaves no trace in its parent's catalog rows, nor in the
//! stream. But PostgreSQL tells every session to forget what it has cached about the parent. A prepared statement that
//! has the parent as a `regclass` constant is then parsed anew, and with it the constant `'now'`. So such a statement
//! answers with a later time whenever the parent has been touched, and takes no lock on it. Other things have that effect
//! too, such as `ANALYZE`, which only costs a moment's doubt.
//!
//! Sessions are told after the commit shows and before its locks go. So by the time that a snapshot shows a child gone,
//! they have been told that it came. That may have been just after the snapshot before, and then the word has reached the
//! earlier reading.
//!
//! Invariant: a parent is in doubt at the reading that finds it touched and at the next. One that has not been watched
//! so far, as all are in a new session, counts as touched.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};

use freshet_translate::pgoutput::Oid;

use crate::Result;
use crate::connection::Connection;

/// The name of the watch of parents.
pub(crate) const PARENTS: &str = "parents";
/// Answers with a [`ParsedAt`] for all parents together. It must run in a transaction that began after the snapshot.
pub(crate) const PROBE: &str = "EXECUTE parents";

/// A prepared statement keeps all the text of the message that it came in.
const STATEMENTS_AT_ONCE: usize = 32;

/// When the source last parsed a statement.
pub(crate) type ParsedAt = String;

#[derive(Default)]
pub(crate) struct ParentWatch {
    /// Of the statement for all the tables. That for each begins with it.
    name: &'static str,
    all: ParsedAt,
    each: BTreeMap<Oid, ParsedAt>,
    touched_at_last_reading: BTreeSet<Oid>,
}

impl ParentWatch {
    pub async fn start(sql: &mut Connection, name: &'static str) -> Result<ParentWatch> {
        sql.execute(&prepare(name, [])).await?;
        Ok(ParentWatch { name, ..ParentWatch::default() })
    }

    /// Watches these tables from now on. A table's first child does leave a trace: it sets `relhassubclass`.
    pub async fn choose(&mut self, sql: &mut Connection, parents: &BTreeSet<Oid>) -> Result<()> {
        if parents.iter().eq(self.each.keys()) {
            return Ok(());
        }
        let name = self.name;
        sql.execute(&format!("DEALLOCATE {name}; {}", prepare(name, parents.iter().copied()))).await?;
        let gone = self.each.extract_if(.., |oid, _| !parents.contains(oid));
        let mut statements: Vec<_> = gone.map(|(oid, _)| format!("DEALLOCATE {name}_{oid}")).collect();
        for &oid in parents {
            self.each.entry(oid).or_insert_with(|| {
                statements.push(prepare(&format!("{name}_{oid}"), [oid]));
                ParsedAt::new()
            });
        }
        for statements in statements.chunks(STATEMENTS_AT_ONCE) {
            sql.execute(&statements.join("; ")).await?;
        }
        Ok(())
    }

    /// As [`ParentWatch::in_doubt`], with a round trip of its own unless no table is watched.
    pub async fn probe_if_any(&mut self, sql: &mut Connection) -> Result<BTreeSet<Oid>> {
        if self.each.is_empty() {
            self.touched_at_last_reading.clear();
            return Ok(BTreeSet::new());
        }
        let probed = sql.ask(&format!("EXECUTE {}", self.name)).await?;
        self.in_doubt(sql, probed).await
    }

    /// Call this once for each reading, after its snapshot, with the answer to [`PROBE`].
    pub async fn in_doubt(&mut self, sql: &mut Connection, probed: ParsedAt) -> Result<BTreeSet<Oid>> {
        if probed == self.all {
            return Ok(take(&mut self.touched_at_last_reading));
        }
        let each: String = self.each.keys().map(|oid| format!("; EXECUTE {}_{oid}", self.name)).collect();
        let mut answers = sql.ask_each::<Vec<ParsedAt>>(&format!("EXECUTE {}{each}", self.name)).await?.into_iter();
        self.all = answers.next().unwrap_or_default();
        let mut touched = BTreeSet::new();
        for ((&oid, known), parsed_at) in self.each.iter_mut().zip(answers) {
            if replace(known, parsed_at) != *known {
                touched.insert(oid);
            }
        }
        Ok(&replace(&mut self.touched_at_last_reading, touched) | &self.touched_at_last_reading)
    }
}

/// A statement that prepares another, which answers with a [`ParsedAt`].
pub(super) fn prepare(name: &str, tables: impl IntoIterator<Item = Oid>) -> String {
    let constants: String = tables.into_iter().map(|oid| format!(", '{oid}'::regclass")).collect();
    format!("PREPARE {name} AS SELECT to_json('now'::timestamptz) WHERE ARRAY[NULL::regclass{constants}] IS NOT NULL")
}
