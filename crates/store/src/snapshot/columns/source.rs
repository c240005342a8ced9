//! A segment as one scan reads it, and which of its versions that scan's snapshot sees.

use std::ops::Range;
use std::sync::Arc;

use freshet_segments::{Columns, Cursor, Head, Origin, is_whole_row};
use freshet_types::columnar::Wanted;
use freshet_types::{Fault, KeyRange, Lsn, Op};

use crate::cuts::is_among;
use crate::segments::Piece;
use crate::transactions::TransactionTable;

pub struct Source {
    pub piece: Arc<Piece>,
    pub heads: Cursor,
    pub columns: Columns,
    /// The scan wants none of its rows. Its versions still hide older ones.
    pub is_unwanted: bool,
    /// About what the wanted strings of a row weigh.
    pub row_bytes: usize,
    lsn: Lsn,
    /// Those that fall among its positions, ascending.
    cuts: Vec<Range<Lsn>>,
}

/// Whether a segment's bounds show that the scan wants none of its rows.
pub fn is_unwanted(columns: &Columns, wanted: &Wanted) -> bool {
    columns.has_whole_rows() && wanted.bounds.iter().any(|(place, bounds)| !columns.may_hold(*place, bounds))
}

/// About what the wanted strings of one of a segment's rows weigh.
pub fn string_bytes(columns: &Columns, wanted: &Wanted) -> usize {
    wanted.places.iter().map(|&place| columns.string_bytes(place)).sum()
}

impl Source {
    /// If the piece is staged, its transaction has committed by `lsn`, so no more of it will be cut.
    pub fn open(
        piece: &Arc<Piece>,
        transactions: &TransactionTable,
        lsn: Lsn,
        wanted: &Wanted,
        ahead_bytes_max: usize,
    ) -> Result<Source, Fault> {
        let columns = piece.segment.columns(ahead_bytes_max)?;
        let transaction = piece.summary().staged_by.and_then(|xid| transactions.get(xid));
        Ok(Source {
            piece: piece.clone(),
            heads: piece.segment.cursor(),
            is_unwanted: is_unwanted(&columns, wanted),
            row_bytes: string_bytes(&columns, wanted),
            columns,
            lsn,
            cuts: transaction.map_or_else(Vec::new, |it| it.cuts.among(&piece.summary().positions)),
        })
    }

    /// Then every later snapshot sees just what this one does of it.
    pub fn has_all_committed(&self) -> bool {
        self.piece.summary().committed_by <= self.lsn
    }

    /// Each of its versions is the whole of a different row, and the snapshot sees it unless it is cut.
    pub fn is_plain(&self) -> bool {
        self.piece.summary().is_plain && self.columns.has_whole_rows() && self.has_all_committed()
    }

    pub fn shows_all(&self) -> bool {
        self.is_plain() && self.cuts.is_empty()
    }

    /// The first of `numbers` whose version is cut, or their end.
    pub fn first_cut(&mut self, numbers: Range<u32>) -> Result<u32, Fault> {
        for number in numbers.clone().take_while(|_| !self.cuts.is_empty()) {
            if is_among(&self.cuts, self.heads.position_of(number)?) {
                return Ok(number);
            }
        }
        Ok(numbers.end)
    }

    #[inline]
    pub fn shows(&self, head: &Head) -> bool {
        match head.origin {
            Origin::Committed(at) => at <= self.lsn,
            Origin::Staged(_) => !self.has_cut(head.position),
        }
    }

    /// Whether a version with this operation has its whole row in the columns.
    #[inline]
    pub fn has_in_columns(&self, op: Op) -> bool {
        is_whole_row(op) && self.columns.has_whole_rows()
    }

    #[inline]
    pub fn has_cut(&self, position: Lsn) -> bool {
        is_among(&self.cuts, position)
    }

    /// The numbers of its versions in `stretch`.
    pub fn numbers_in(&mut self, stretch: &KeyRange) -> Result<Range<u32>, Fault> {
        let versions = self.piece.summary().versions as u32;
        let end = stretch.end.as_ref().map_or(Ok(versions), |end| self.heads.count_below(end))?;
        Ok(self.heads.count_below(&stretch.start)?..end)
    }
}
