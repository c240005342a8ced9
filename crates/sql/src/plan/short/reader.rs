//! Reads one table by its [way](super::way), a row at a time, and charges the run's budget for that.

use std::sync::Arc;

use bumpalo::Bump;
use freshet_types::database::View;
use freshet_types::row::Field;
use freshet_types::{SqlResult, WideRows};

use super::budget::{Budget, too_long};
use super::way::Way;
use crate::memory::Tally;
use crate::plan::cursor::{Fed, Feed};
use crate::plan::filter::Filter;
use crate::scalar::Scope;

/// What all the readers of one run share.
pub struct Store<'a> {
    view: &'a Arc<dyn View>,
    wide_rows: Option<Arc<WideRows>>,
    /// All but the row.
    scope: Scope<'a>,
    arena: &'a Bump,
}

impl<'a> Store<'a> {
    /// Rows that are read from `view` are copied to `arena`.
    pub fn new(view: &'a Arc<dyn View>, scope: Scope<'a>, arena: &'a Bump) -> Store<'a> {
        Store { view, wide_rows: view.wide_rows(), scope, arena }
    }
}

/// One pass over the rows that a way finds.
pub struct Reader<'a> {
    _way: &'a Way,
    /// `None` at the end.
    feed: Option<Feed>,
}

impl<'a> Reader<'a> {
    /// `row` has the slots that the way's [values](Way::values) read.
    pub fn open(way: &'a Way, row: &[Field<'_>], store: &mut Store<'a>, budget: &mut Budget) -> SqlResult<Reader<'a>> {
        let keys = way.access.keys(&Scope { row, ..store.scope }, &mut Tally::default())?;
        budget.lookups.spend(keys.count().max(1))?;
        // A wide row may be read only with memory that has to be waited for.
        if store.wide_rows.as_ref().is_some_and(|wide| keys.widest_row(way.table.id, wide) > 0) {
            return Err(too_long());
        }
        Ok(Reader {
            _way: way,
            feed: Some(Feed::of_keys(store.view.clone(), way.table.id, keys, way.access.descending)),
        })
    }

    /// The next encoded row, which lasts as long as the run.
    pub fn next(&mut self, store: &mut Store<'a>, budget: &mut Budget) -> SqlResult<Option<&'a [u8]>> {
        let every_row = Filter { columns: &[], condition: None, scope: store.scope };
        while let Some(rows) = &mut self.feed {
            store.scope.context.interrupt.check()?;
            match rows.step(&every_row)? {
                Fed::Found(found) => {
                    budget.rows.spend(1)?;
                    budget.bytes.spend(found.row.len())?;
                    return Ok(Some(store.arena.alloc_slice_copy(&found.row)));
                }
                Fed::Skipped => {}
                Fed::End => self.feed = None,
            }
        }
        Ok(None)
    }
}
