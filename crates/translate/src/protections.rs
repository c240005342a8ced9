//! Works out a stream's [`Protections`]: the tables and columns that exclusions have named, whatever they are called now.

use std::collections::{BTreeMap, BTreeSet};

use freshet_types::protections::WHOLE_TABLE;
pub use freshet_types::protections::{KeptOff, Protections};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::choices::Choices;
use super::pgoutput::{Oid, SourceXid};
use super::schema::TableSchema;

/// The tables that `--exclude` has named, whatever they are called now, each with that entry of the flag.
///
/// All judges of a decoder share one, since each may be the only one to see a table under that name. It is safe to
/// know of a table too early, so a session saves this with its stream at once, and not in commit order.
#[derive(Default)]
pub struct ExcludedTables(Mutex<Remembered>);

#[derive(Default)]
struct Remembered {
    tables: BTreeMap<Oid, Exclusion>,
    is_saved: bool,
    newest_judged: Option<Oid>,
}

/// What the judge that feeds the stream has decided about columns so far. The catalog's mirror goes by this.
#[derive(Default)]
pub struct ExcludedColumns(Mutex<KeptOff>);

impl ExcludedColumns {
    /// The columns as of the last judgement.
    pub fn latest(&self) -> KeptOff {
        self.0.lock().clone()
    }

    pub(crate) fn note(&self, table: Oid, columns: &KeptOff) {
        replace_columns(&mut self.0.lock(), table, columns);
    }
}

/// Digests of a table's name, of its first column's row, and of its [tenure](tenure_mark). One migration seldom changes all.
pub(crate) type Marks = [u32; 3];

/// A digest that stays the same only while a table keeps its name all the time. A rename or a move writes the table's
/// row type, and so does a new owner.
pub fn tenure_mark(schema: Oid, table: &str, row_type_writer: SourceXid) -> u32 {
    xxh3_64(format!("{schema} {row_type_writer} {table}").as_bytes()) as u32
}

/// So many of a table's latest marks are kept.
const MARKS_MAX: usize = 24;
/// A restore may bring a dropped table back, so the latest of those are remembered too.
const DROPPED_MAX: usize = 1000;

/// What is remembered of one excluded table.
#[derive(Clone, PartialEq)]
struct Exclusion {
    /// The entry of `--exclude` that has named it.
    flag: String,
    /// The latest [`Marks`] that it has been seen with.
    marks: Vec<u32>,
    /// It has been dropped, or the source has lost commits. Its oid may now be a stranger's, which has none of the marks.
    is_in_doubt: bool,
}

impl Exclusion {
    /// The flag, a NUL, which no name has, and then the marks, after a question mark if it is in doubt.
    fn to_text(&self) -> String {
        let marks = String::from_iter(self.marks.iter().map(|mark| format!(" {mark}")));
        format!("{}\0{}{marks}", self.flag, if self.is_in_doubt { "?" } else { "" })
    }

    fn from_text(text: &str) -> Exclusion {
        let (flag, rest) = text.split_once('\0').unwrap_or((text, ""));
        let marks = rest.split(' ').filter_map(|mark| mark.parse().ok()).collect();
        Exclusion { flag: flag.into(), marks, is_in_doubt: rest.starts_with('?') }
    }
}

impl ExcludedTables {
    /// Goes back to what a stream has saved.
    pub fn restore(&self, saved: &KeptOff) {
        let tables = saved.0.iter().filter(|((_, column), _)| *column == WHOLE_TABLE);
        let tables = tables.map(|(&(oid, _), text)| (oid, Exclusion::from_text(text))).collect();
        *self.0.lock() = Remembered { tables, is_saved: true, newest_judged: None };
    }

    /// Whether anything has changed since they were last restored or saved.
    pub fn has_news(&self) -> bool {
        !self.0.lock().is_saved
    }

    /// Replaces the tables in `kept_off`, and leaves its columns.
    pub fn save_in(&self, kept_off: &mut KeptOff) {
        let mut remembered = self.0.lock();
        // A judge has ended the doubt of every table that exists.
        let dropped = remembered.tables.iter().filter(|(_, it)| it.is_in_doubt).map(|(&oid, _)| oid);
        if let Some(newest_forgotten) = dropped.rev().nth(DROPPED_MAX) {
            remembered.tables.retain(|&oid, it| !it.is_in_doubt || oid > newest_forgotten);
        }
        kept_off.0.retain(|&(_, column), _| column != WHOLE_TABLE);
        kept_off.0.extend(remembered.tables.iter().map(|(&oid, it)| ((oid, WHOLE_TABLE), it.to_text())));
        remembered.is_saved = true;
    }

    /// Retains trust in only some oids. The others may have been given out again, so their tables must show a mark too.
    pub fn retain(&self, is_trusted: impl Fn(Oid) -> bool) {
        let Remembered { tables, is_saved, newest_judged } = &mut *self.0.lock();
        newest_judged.take_if(|oid| !is_trusted(*oid));
        for (_, table) in tables.iter_mut().filter(|(oid, it)| !it.is_in_doubt && !is_trusted(**oid)) {
            (table.is_in_doubt, *is_saved) = (true, false);
        }
    }

    /// The tables that this entry of `--exclude` has named, and that are known to be the same still.
    pub fn named_by(&self, flag: &str) -> Vec<Oid> {
        self.0.lock().tables.iter().filter(|(_, it)| it.flag == flag && !it.is_in_doubt).map(|(&oid, _)| oid).collect()
    }

    /// Whether an excluded table has been seen with this mark.
    pub fn has_mark(&self, table: Oid, mark: u32) -> bool {
        self.0.lock().tables.get(&table).is_some_and(|known| known.marks.contains(&mark))
    }

    /// The highest oid that a judge has looked at since the source's oids were last [in doubt](ExcludedTables::retain).
    pub fn newest_judged(&self) -> Option<Oid> {
        self.0.lock().newest_judged
    }

    pub(crate) fn note_judged(&self, newest: Option<Oid>) {
        let mut remembered = self.0.lock();
        remembered.newest_judged = remembered.newest_judged.max(newest);
    }

    /// Notes that this entry of `--exclude` may have named a table while no judge looked.
    pub fn suspect(&self, table: Oid, flag: &str) {
        let exclusion = || Exclusion { flag: flag.into(), marks: Vec::new(), is_in_doubt: false };
        let Remembered { tables, is_saved, .. } = &mut *self.0.lock();
        *is_saved &= tables.contains_key(&table);
        tables.entry(table).or_insert_with(exclusion);
    }

    /// The entry of `--exclude` that has once named the table with this oid and these marks.
    pub(crate) fn flag_of(&self, table: Oid, marks: impl FnOnce() -> Marks) -> Option<String> {
        let known = self.0.lock().tables.get(&table).cloned()?;
        // One with no marks has only just come under suspicion, on the source as it is now.
        (!known.is_in_doubt || known.marks.is_empty() || marks().iter().any(|mark| known.marks.contains(mark)))
            .then_some(known.flag)
    }

    /// Notes that a table is excluded. Returns whether its first mark is new.
    pub(crate) fn note(&self, table: Oid, flag: &str, marks: Marks) -> bool {
        let mut remembered = self.0.lock();
        let former = remembered.tables.remove(&table);
        let mut all = former.as_ref().map(|it| it.marks.clone()).unwrap_or_default();
        let is_new = !all.contains(&marks[0]);
        all.retain(|mark| !marks.contains(mark));
        all.extend(marks);
        all.drain(..all.len().saturating_sub(MARKS_MAX));
        let now = Exclusion { flag: flag.into(), marks: all, is_in_doubt: false };
        remembered.is_saved &= former.as_ref() == Some(&now);
        remembered.tables.insert(table, now);
        is_new
    }

    /// Notes that a relation is not excluded, or no longer exists.
    pub(crate) fn note_absence(&self, relation: Oid, exists: bool) {
        let Remembered { tables, is_saved, .. } = &mut *self.0.lock();
        if exists {
            *is_saved &= tables.remove(&relation).is_none();
        } else if let Some(table) = tables.get_mut(&relation) {
            *is_saved &= std::mem::replace(&mut table.is_in_doubt, true);
        }
    }

    pub(crate) fn clear(&self) {
        let Remembered { tables, is_saved, .. } = &mut *self.0.lock();
        *is_saved &= std::mem::take(tables).is_empty();
    }
}

/// The columns that these schemas keep off. `choices` says which names are of interest in columns that are not excluded.
pub fn kept_off_among<'a>(tables: impl Iterator<Item = &'a TableSchema>, choices: &Choices) -> KeptOff {
    let named_with_table = choices.excluded_columns.iter().filter(|it| !it.table.is_empty());
    let names: BTreeSet<&String> = named_with_table.map(|it| &it.column).collect();
    let mut kept_off = KeptOff::default();
    for table in tables {
        // The clone is unpacked, so the catalog's own columns stay small.
        let sent = (table.columns.has_excluded() || !names.is_empty()).then(|| table.columns.clone());
        let computed = table.computed.iter().map(|(column, _)| column);
        for column in sent.iter().flat_map(|it| it.iter()).chain(computed) {
            if column.is_excluded {
                kept_off.0.insert((table.oid, column.number), column.name.clone());
            } else if names.contains(&column.name) {
                kept_off.0.insert((table.oid, column.number), String::new());
            }
        }
    }
    kept_off
}

/// Puts a new account of one table's columns in the place of the last.
pub(crate) fn replace_columns(all: &mut KeptOff, table: Oid, columns: &KeptOff) {
    all.0.extract_if((table, 0)..=(table, u16::MAX), |_, _| true).for_each(drop);
    all.0.extend(columns.0.clone());
}
