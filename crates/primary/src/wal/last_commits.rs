//! Where each table was last written, so that a statement on a quiet table need not wait for the applier to
//! finish with busy ones. An answer may be later than the truth, which costs only that wait.

use freshet_types::{Lsn, TableId};

/// Tables share these by their ids. It is prime, since ids are positions and may have any stride.
const SLOTS: usize = 1021;

pub struct LastCommits {
    small: Box<[Lsn]>,
    /// A large transaction is taken to have written every table.
    large: Lsn,
}

impl Default for LastCommits {
    fn default() -> LastCommits {
        LastCommits { small: vec![Lsn::ZERO; SLOTS].into(), large: Lsn::ZERO }
    }
}

impl LastCommits {
    pub fn note_small(&mut self, tables: &[TableId], at: Lsn) {
        tables.iter().for_each(|&table| self.small[slot(table)] = at);
    }

    pub fn note_large(&mut self, at: Lsn) {
        self.large = at;
    }

    pub fn to(&self, table: TableId) -> Lsn {
        self.small[slot(table)].max(self.large)
    }
}

fn slot(table: TableId) -> usize {
    (table.0 % SLOTS as u64) as usize
}
