//! The usual record, as a worker has parsed it: one that changes a row of an ordinary table, or that
//! means nothing unless its page is a catalog's. The cursor takes it without reading the record again.

use freshet_pgwal::checked::{CheckedRecords, Part};
use freshet_pgwal::event::{Edit, Event, Old, Tids};
use freshet_pgwal::record::{File, Record};
use freshet_pgwal::tuple::Tuple;

use crate::pgoutput::{Oid, SourceXid};

/// Files with lower numbers are catalogs, or tables that `postgres --single` has made after `initdb`.
pub(super) const FIRST_OWN_FILE: u32 = 16384;

/// All that a record tells, unless its file is a catalog's.
pub(super) struct Summary {
    pub file: File,
    pub xid: SourceXid,
    pub tids: Tids,
    form: Form,
}

/// An [`Edit`] whose tuples lie among checked records. An old one comes with whether it is whole.
#[derive(Clone, Copy)]
enum Form {
    Nothing,
    Insert(Part),
    InsertChunk(Part),
    Update { old: Option<(Part, bool)>, new: Part, is_heap_only: bool },
    Delete(Option<(Part, bool)>),
}

impl Summary {
    /// Of the record that was last pushed to `checked`, for the followed `database`. `None` if it tells more.
    #[inline(always)]
    pub fn of(record: &Record, event: Option<&Event>, database: Oid, checked: &CheckedRecords) -> Option<Summary> {
        let file = record.file().filter(|_| record.top_xid.is_none())?;
        let part = |tuple: Tuple| checked.part_of_last(record, tuple.0);
        let old_part = |old: Option<Old>| old.map(|old| (part(old.tuple), old.is_whole));
        let (form, tids) = match event {
            None => (Form::Nothing, Tids::default()),
            Some(Event::Edit(..)) if file.database != database => (Form::Nothing, Tids::default()),
            Some(Event::Edit(_, edit, tids)) if file.number >= FIRST_OWN_FILE => match *edit {
                Edit::Insert(new) => (Form::Insert(part(new)), *tids),
                Edit::InsertChunk(chunk) => (Form::InsertChunk(part(chunk)), *tids),
                Edit::Update { old, new, is_heap_only } => {
                    (Form::Update { old: old_part(old), new: part(new), is_heap_only }, *tids)
                }
                Edit::Delete(old) => (Form::Delete(old_part(old)), *tids),
                _ => return None,
            },
            Some(_) => return None,
        };
        Some(Summary { file, xid: record.xid, tids, form })
    }

    /// What the record does to a table of the followed database.
    #[inline(always)]
    pub fn edit<'a>(&self, checked: &'a CheckedRecords) -> Option<Edit<'a>> {
        let tuple = |part| Tuple(checked.part(part));
        let old_row = |old: Option<(Part, bool)>| old.map(|(part, is_whole)| Old { tuple: tuple(part), is_whole });
        Some(match self.form {
            Form::Nothing => return None,
            Form::Insert(new) => Edit::Insert(tuple(new)),
            Form::InsertChunk(chunk) => Edit::InsertChunk(tuple(chunk)),
            Form::Update { old, new, is_heap_only } => {
                Edit::Update { old: old_row(old), new: tuple(new), is_heap_only }
            }
            Form::Delete(old) => Edit::Delete(old_row(old)),
        })
    }
}
