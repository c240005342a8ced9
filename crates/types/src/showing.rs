//! Behind PostgreSQL the stream has stretches of commits at which nobody knows what the source's catalog was. Replicas
//! apply those commits and show none of them alone: readers stay at the last place whose catalog is proved.
//!
//! Each mark is a commit of its own. It leaves a row, by which a store that is opened knows that it is within a stretch.

use std::sync::LazyLock;

use crate::database::View;
use crate::mirror::Mirror;
use crate::{Change, Op, SqlResult};

const KEY: &[u8] = &[3];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Showing {
    /// A stretch begins, and readers stay here. Within one, this is a place that may yet be proved.
    Hold,
    /// Readers move up to the last `Hold`.
    Prove,
    /// The stretch ends.
    Resume,
}

impl Showing {
    pub fn to_change(self) -> Vec<u8> {
        let mut bytes = Vec::new();
        Change { op: Op::Update, table: Mirror::TABLE, key: KEY, row: &[self as u8] }.encode(&mut bytes);
        bytes
    }

    /// The mark that a commit with these changes is, if it is one.
    #[inline]
    pub fn of(changes: &[u8]) -> Option<Showing> {
        static MARKS: LazyLock<[(Showing, Vec<u8>); 3]> =
            LazyLock::new(|| [Showing::Hold, Showing::Prove, Showing::Resume].map(|mark| (mark, mark.to_change())));
        MARKS.iter().find(|(_, change)| change == changes).map(|&(mark, _)| mark)
    }

    pub fn is_within_stretch(view: &dyn View) -> SqlResult<bool> {
        Ok(view.get(Mirror::TABLE, KEY)?.is_some_and(|row| row != [Showing::Resume as u8]))
    }
}
