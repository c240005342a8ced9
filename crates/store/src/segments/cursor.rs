//! A cursor over the engine and one table's segments, which shows both as the engine would.

use std::cmp::Ordering;
use std::sync::Arc;

use freshet_types::{Change, Fault, KeyRange, Lsn, TableId};

use super::manifest::Manifest;
use super::merge::Merge;
use super::piece::Piece;
use super::set::SegmentSet;
use crate::damage::Damage;
use crate::engine::{Access, Cursor, Entry};
use crate::layout::{self, POSITION_BYTES, Stored, TABLE_BYTES};
use crate::transactions::TransactionTable;

/// A snapshot, and a transaction table that is no older.
#[derive(Clone)]
pub struct Shown(pub Lsn, pub Arc<TransactionTable>);

pub struct MergedCursor {
    rows: Box<dyn Cursor>,
    set: Arc<SegmentSet>,
    /// With none, it ends with the row in which it was sought.
    end: Option<Vec<u8>>,
    shown: Option<Shown>,
    damage: Damage,
    /// Whether the segments are read through the cache of pages.
    is_sharing: bool,
    merge: Merge,
    table: TableId,
    /// Segments' keys from here on are out of bounds.
    last: Limit,
    is_backward: bool,
    /// The merge's version as an engine key, or empty if it has none.
    key: Vec<u8>,
    /// Filled only while that version is the present one, since it means decoding its row.
    value: Vec<u8>,
    /// Where the engine's entry comes against the merge's.
    order: Ordering,
    fault: Option<Fault>,
}

/// How far the merge may go.
enum Limit {
    Row(Vec<u8>),
    Before(Option<Vec<u8>>),
}

impl MergedCursor {
    pub fn new(
        rows: Box<dyn Cursor>,
        set: Arc<SegmentSet>,
        access: Access,
        shown: Option<Shown>,
        manifest: &Manifest,
    ) -> MergedCursor {
        let end = match access {
            Access::Until(end) | Access::Bulk(end) => Some(end.to_vec()),
            Access::Back(span) => Some(span.end.clone()),
            Access::Row | Access::PassingRow | Access::RecentRow => None,
        };
        // A passing row shares too: lists of keys are read that way, and a page that is wanted only once
        // pushes out none that is wanted often.
        let is_sharing = !matches!(access, Access::Bulk(_));
        MergedCursor {
            rows,
            set,
            end,
            shown,
            damage: manifest.damage.clone(),
            is_sharing,
            merge: Merge::new(manifest.pages.clone()).sharing_pages(is_sharing),
            table: layout::SYSTEM,
            last: Limit::Before(None),
            is_backward: false,
            key: Vec::new(),
            value: Vec::new(),
            order: Ordering::Less,
            fault: None,
        }
    }

    /// A test that fails the pieces in which the cursor's snapshot sees nothing.
    fn may_show(&self) -> impl Fn(&Piece) -> bool + use<> {
        let shown = self.shown.clone();
        move |piece| shown.as_ref().is_none_or(|Shown(lsn, all)| piece.may_show(all, *lsn))
    }

    /// Whether the target is further on in the row that the merge is at. The segments then have only steps to take.
    fn is_just_ahead(&self, target: &[u8]) -> bool {
        let is_in_row = target.len() == self.key.len() && layout::prefix_of(target) == layout::prefix_of(&self.key);
        !self.is_backward && is_in_row && self.key[..] <= *target
    }

    fn seek_segments(&mut self, target: &[u8]) -> Result<(), Fault> {
        if !self.is_just_ahead(target) {
            (self.table, self.is_backward) = (layout::table_of(target).unwrap_or(layout::SYSTEM), false);
            let within = target.get(TABLE_BYTES..).unwrap_or_default();
            match self.end.as_deref() {
                None => {
                    let key = layout::prefix_of(within);
                    self.merge.seek(self.pieces_with(key)?.into_iter(), key)?;
                    self.last = Limit::Row(key.to_vec());
                }
                Some(end) => {
                    let end = layout::end_within(self.table, end);
                    let range = KeyRange { start: self.row_around(within)?, end };
                    self.merge.seek(self.set.of(self.table).forward(&range, self.may_show()), &range.start)?;
                    self.last = Limit::Before(range.end);
                }
            }
            self.read_key();
        }
        while !self.key.is_empty() && self.key[..] < *target {
            self.merge.step()?;
            self.read_key();
        }
        Ok(())
    }

    /// The pieces that may show a version of this key.
    fn pieces_with(&self, key: &[u8]) -> Result<Vec<Arc<Piece>>, Fault> {
        let (mut around, may_show) = (self.set.around(self.table, key), self.may_show());
        around.retain(|piece| may_show(piece));
        // A key that is sought mostly exists, so a lone piece's filter would be asked in vain.
        if around.len() < 2 {
            return Ok(around.into_iter().cloned().collect());
        }
        let passing = |piece: Arc<Piece>| piece.segment.may_hold_key(key).map(|may| may.then_some(piece)).transpose();
        around.into_iter().cloned().filter_map(passing).collect()
    }

    /// A target may be any bytes. If they begin with the key of a row that a segment has, that key; and else those bytes.
    fn row_around(&self, within: &[u8]) -> Result<Vec<u8>, Fault> {
        // No key begins with another, so none lies between `within` and a key that it begins with.
        let near = self.set.of(self.table).reaching(within, |last| last >= within || within.starts_with(last));
        let may_show = self.may_show();
        for piece in near.iter().filter(|piece| piece.from[..] < *within && may_show(piece)) {
            let mut cursor = if self.is_sharing { piece.segment.sharing_cursor() } else { piece.segment.cursor() };
            cursor.seek_before(Some(within))?;
            if let Some(head) = cursor.head().filter(|head| within.starts_with(head.key)) {
                return Ok(head.key.to_vec());
            }
        }
        Ok(within.to_vec())
    }

    fn seek_last_of_segments(&mut self) -> Result<(), Fault> {
        let end = self.end.as_deref().expect("a row's cursor does not go backwards");
        let table = layout::table_of(end).unwrap_or(layout::SYSTEM);
        self.table = if end.len() == TABLE_BYTES { TableId(table.0.saturating_sub(1)) } else { table };
        let end = layout::end_within(self.table, end);
        (self.is_backward, self.last) = (true, Limit::Before(None));
        self.merge.seek_before(self.set.of(self.table).backward(end.as_deref(), self.may_show()), end.as_deref())?;
        self.read_key();
        Ok(())
    }

    #[inline]
    fn read_key(&mut self) {
        self.key.clear();
        let Some(head) = self.merge.head() else { return };
        let is_within = match &self.last {
            Limit::Row(key) => head.key == key,
            Limit::Before(end) => end.as_deref().is_none_or(|end| head.key < end),
        };
        if is_within {
            let position: [u8; POSITION_BYTES] = (!head.position.0).to_be_bytes();
            [&self.table.0.to_be_bytes(), head.key, &position].iter().for_each(|part| self.key.extend_from_slice(part));
        }
    }

    fn move_on(&mut self) {
        if self.order.is_le() {
            if self.is_backward { self.rows.step_back() } else { self.rows.step() }
        }
        let moved = if self.order.is_ge() { self.merge.step().map(|()| self.read_key()) } else { Ok(()) };
        self.choose(moved);
    }

    /// Decides whose entry is the present one.
    #[inline]
    fn choose(&mut self, moved: Result<(), Fault>) {
        let chosen = moved.and_then(|()| {
            self.order = match self.rows.entry()? {
                _ if self.key.is_empty() => Ordering::Less,
                None => Ordering::Greater,
                Some((key, _)) if self.is_backward => self.key[..].cmp(key),
                Some((key, _)) => key.cmp(&self.key),
            };
            if let Some(head) = self.merge.head().filter(|_| self.order.is_ge()) {
                let (position, origin, op) = (head.position, head.origin, head.op);
                let change = Change { op, table: self.table, key: &[], row: self.merge.row()? };
                self.value.clear();
                Stored::encode(position, origin, &change, |_, value| {
                    value.iter().for_each(|part| self.value.extend_from_slice(part))
                });
            }
            Ok(())
        });
        self.fault = self.fault.take().or(self.damage.note(chosen).err());
    }
}

impl Cursor for MergedCursor {
    fn seek(&mut self, key: &[u8]) {
        self.rows.seek(key);
        let sought = self.seek_segments(key);
        self.choose(sought);
    }

    fn seek_last(&mut self) {
        self.rows.seek_last();
        let sought = self.seek_last_of_segments();
        self.choose(sought);
    }

    fn step(&mut self) {
        assert!(!self.is_backward, "a cursor steps forward only after a seek");
        self.move_on();
    }

    fn step_back(&mut self) {
        assert!(self.is_backward, "a cursor steps back only from the end");
        self.move_on();
    }

    #[inline]
    fn entry(&self) -> Result<Option<Entry<'_>>, Fault> {
        match &self.fault {
            Some(Fault::DamagedStore(what)) => Err(Fault::DamagedStore(what.clone())),
            Some(Fault::StoreReplaced) => Err(Fault::StoreReplaced),
            Some(Fault::Stopping) => Err(Fault::Stopping),
            Some(other) => Err(Fault::Store(other.to_string())),
            None if self.order.is_lt() => self.rows.entry(),
            None => Ok(Some((&self.key, &self.value))),
        }
    }
}
