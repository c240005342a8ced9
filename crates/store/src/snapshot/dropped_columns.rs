//! Puts a row together without the values of its table's dropped columns, if it is too large with them.
//!
//! Dropping a column rewrites no row, and a snapshot from before that may still read the value. So
//! the versions stay as they are, and each reader goes by the definition that its snapshot shows.
//!
//! The cost is a scan of the catalog for each such row, which has no index of tables' ids.

use std::sync::Arc;

use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::database::View;
use freshet_types::partial::{PartialRow, RowAssembler};
use freshet_types::row::Field;
use freshet_types::wire::Cursor;
use freshet_types::{Fault, Malformed, Table, TableState};

use super::Snapshot;
use crate::combine::{Assembled, walk};
use crate::engine::Access;
use crate::layout::{self, Target};

impl Snapshot {
    /// The target's row, with NULL in each place that is no column's. `None` if it is too large even so.
    pub(super) fn without_dropped_columns(&self, target: &mut Target) -> Result<Option<Vec<u8>>, Fault> {
        let Some(table) = self.table_of(target) else { return Ok(None) };
        let places = Vec::from_iter(table.column_numbers().map(|number| number as usize - 1));
        let (mut versions, mut assembler) = (self.read(Access::Row), None::<RowAssembler>);
        target.move_to_position(self.pin.lsn);
        versions.cursor.seek(target.bytes());
        let assembled = walk(&mut versions, self.pin.lsn, true, |partial| {
            match &mut assembler {
                None => assembler = narrowed(&partial, &places)?,
                Some(so_far) if so_far.bytes_with(&partial)? > ROW_BYTES_MAX => assembler = None,
                Some(so_far) => so_far.fill_from(&partial)?,
            }
            if assembler.is_none() {
                return Ok(Some(Assembled::TooLarge));
            }
            Ok(assembler.take_if(|it| it.is_whole()).map(|whole| Assembled::Whole(whole.finish())))
        })?;
        Ok(if let Assembled::Whole(row) = assembled { Some(row) } else { None })
    }

    /// The definition of the target's table. Amid a migration, rows may have columns that it lacks so far.
    fn table_of(&self, target: &Target) -> Option<Arc<Table>> {
        let id = layout::table_of(target.prefix())?;
        self.tables().ok()?.into_iter().find(|table| table.id == id && table.state == TableState::Streaming)
    }
}

/// Begins a row with only these places of its newest version. `None` if it has no others.
fn narrowed(newest: &PartialRow, places: &[usize]) -> Result<Option<RowAssembler>, Malformed> {
    let (mut values, mut fields) = (Cursor(newest.row), Vec::new());
    while !values.is_empty() {
        fields.push(Field::decode(&mut values)?);
    }
    let is_kept = |place: &usize| places.binary_search(place).is_ok();
    if (0..fields.len()).all(|place| is_kept(&place)) {
        return Ok(None);
    }
    let mut row = Vec::new();
    for (place, field) in fields.into_iter().enumerate() {
        let kept = if is_kept(&place) { field } else { Field::Null };
        kept.encode(&mut row);
    }
    let unchanged = newest.unchanged.iter().copied().filter(is_kept).collect();
    Ok(Some(RowAssembler::new(PartialRow { old_key: None, unchanged, row: &row })))
}
