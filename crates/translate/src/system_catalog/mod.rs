//! The rows of the source's own catalogs, such as `pg_class`, as far as tables are judged by them.
//!
//! Both front ends keep a [`SystemCatalog`]. One fills it by SQL, and the other from the WAL's tuples.
//!
//! ```text
//! cells ─ Row::read ─→ rows ─→ an Overlay ─ SystemCatalog::commit ─→ Touched ─→ the affected tables
//! ```
//!
//! Invariant: it holds nothing temporary, and no statistic. So temporary tables and `ANALYZE` touch nothing.

mod declare;
mod field;
mod keys;
mod overlay;
mod packed_map;
mod printed_defaults;
pub mod rows;
mod touched;
mod view;

use std::collections::BTreeMap;
use std::mem::take;

pub use declare::SystemColumn;
pub use field::{Cell, ColumnList, Function, IsSet, MissingValue, Readers, SortOrder, Users};
pub use overlay::Overlay;
use packed_map::{Key, PackedMap, Piece};
use printed_defaults::Reprinting;
use rows::{PgAttribute, PgClass, PgNamespace, PgType};
pub use rows::{Row, RowKey, SystemRow, SystemTable};
use serde::{Deserialize, Serialize};
pub use touched::Touched;
pub use view::View;
pub(crate) use view::close;

use crate::pgoutput::Oid;

/// A commit holds at most about so many entries uncompressed.
const EDITS_MAX: usize = 2048;

/// The committed rows of the followed catalogs. Clones share their memory.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SystemCatalog {
    entries: PackedMap,
}

impl SystemCatalog {
    /// The memory that the rows take.
    pub fn bytes(&self) -> usize {
        self.entries.bytes()
    }

    /// The catalog as it is committed.
    pub fn view(&self) -> View<'_> {
        View { committed: self, overlay: None }
    }

    /// The catalog as an open transaction sees it.
    pub fn view_with<'a>(&'a self, overlay: &'a Overlay) -> View<'a> {
        View { committed: self, overlay: Some(overlay) }
    }

    /// Adds rows that the catalog has never had. They must come in the order of [`SystemTable::ALL`].
    pub fn load(&mut self, rows: &[Row]) {
        for rows in rows.chunk_by(|one, next| one.key().table == next.key().table) {
            let (mut edits, mut last_holder) = (BTreeMap::new(), None);
            for row in rows.iter().filter(|row| row.is_kept() && self.has_holder_of(row, &mut last_holder)) {
                replace(&mut edits, None, Some(row));
            }
            self.entries.edit(edits);
        }
    }

    /// Takes over a transaction's rows, and tells what they have changed.
    pub fn commit(&mut self, overlay: &Overlay) -> Touched {
        let (mut touched, mut reprinting) = (Touched::default(), Reprinting::default());
        for &table in SystemTable::ALL {
            let (mut edits, mut last_holder) = (BTreeMap::new(), None);
            overlay.scan(keys::of_owners(table, 0..=Oid::MAX), |key, packed| {
                let row_key = keys::to_row_key(key);
                let new = packed.as_ref().map(|packed| Row::unpack(table, packed));
                let new = new.filter(|row| self.has_holder_of(row, &mut last_holder));
                let old = self.view().row(row_key);
                if old == new {
                    return;
                }
                touched.note(old.as_ref(), new.as_ref());
                reprinting.note(old.as_ref(), new.as_ref());
                replace(&mut edits, old.as_ref(), new.as_ref());
                if edits.len() >= EDITS_MAX {
                    self.entries.edit(take(&mut edits));
                }
            });
            self.entries.edit(edits);
        }
        let mut edits = BTreeMap::new();
        for new in reprinting.columns(self.view()).into_iter().map(Row::PgAttribute) {
            let (key, mut is_fresh) = (keys::of_row(new.key()), false);
            overlay.scan(key..=key, |_, _| is_fresh = true);
            if !is_fresh {
                replace(&mut edits, self.view().row(new.key()).as_ref(), Some(&new));
            }
        }
        self.entries.edit(edits);
        touched
    }

    /// Gives `take` all rows, in pieces that stay the same unless their own rows change.
    pub(crate) fn each_piece<E>(&self, take: impl FnMut(Piece) -> Result<(), E>) -> Result<(), E> {
        self.entries.each_piece(take)
    }

    /// Takes in one of the pieces that another catalog has [given](SystemCatalog::each_piece).
    pub(crate) fn add_piece(&mut self, piece: Piece) {
        self.entries.add_piece(piece);
    }

    /// Lets `edit` change the row of every column. It says whether it has.
    pub(crate) fn edit_columns(&mut self, edit: &mut impl FnMut(&mut Row) -> bool) {
        let mut edits = BTreeMap::new();
        self.view().for_each(|column: PgAttribute| {
            let mut row = Row::PgAttribute(column);
            if edit(&mut row) {
                replace(&mut edits, self.view().row(row.key()).as_ref(), Some(&row));
            }
        });
        self.entries.edit(edits);
    }

    /// Whether the object that a row is a part of is kept. `last` is the answer for the row before.
    fn has_holder_of(&self, row: &Row, last: &mut Option<(Oid, bool)>) -> bool {
        let (view, RowKey { table, parts: [owner, ..] }) = (self.view(), row.key());
        let holder = if let Row::PgType(it) = row { it.typnamespace } else { owner };
        last.take_if(|(known, _)| *known != holder);
        let look_up = || match table {
            SystemTable::PgClass => true,
            SystemTable::PgType => view.get::<PgNamespace>(holder).is_some(),
            SystemTable::PgEnum | SystemTable::PgRange => view.get::<PgType>(holder).is_some(),
            // A sequence's columns may have grants.
            SystemTable::PgAttribute if view.get::<PgClass>(holder).is_some_and(|class| class.relkind == b'S') => true,
            _ => !table.is_of_relations() || view.get::<PgClass>(holder).is_some_and(|class| class.has_row_type()),
        };
        last.get_or_insert_with(|| (holder, look_up())).1
    }
}

/// Adds the edits that put one version of a row, with what it mentions, in the place of another.
fn replace(edits: &mut BTreeMap<Key, Option<Vec<u8>>>, old: Option<&Row>, new: Option<&Row>) {
    for (row, is_new) in old.map(|row| (row, false)).into_iter().chain(new.map(|row| (row, true))) {
        edits.extend(row.mentions().map(|number| (keys::of_mention(number, row.key()), is_new.then(Vec::new))));
        edits.insert(keys::of_row(row.key()), is_new.then(|| row.pack()));
    }
}
