//! What a `SELECT FOR UPDATE` keeps between its portal's Executes, if it locks each row only as it gives it.
//!
//! The first chooses all the keys, in the view of the Bind. A rollback then frees no lock that a later row relies on.

use std::collections::VecDeque;

use parking_lot::Mutex;

use crate::memory::Tally;

#[derive(Default)]
pub struct Stepping {
    /// How many rows this Execute may give.
    pub rows_max: usize,
    /// `None` before the first.
    pub rest: Mutex<Option<Rest>>,
}

pub struct Rest {
    pub keys: VecDeque<Vec<u8>>,
    pub _tally: Tally,
    /// What is left of OFFSET.
    pub skip: usize,
    /// And of LIMIT.
    pub take: usize,
}
