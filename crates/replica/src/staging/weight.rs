//! Bytes alone do not tell what staging will cost, in time or in memory. A megabyte of narrow rows has ten times as
//! many to sort, and rows that no segment takes must go through the memtable. So a batch is measured by the bytes of
//! ordinary rows that would be as much work. That is known only once it is unpacked, so each transaction's next batch
//! is guessed from its last.

use std::collections::BTreeMap;

use freshet_store::fits_in_segment;
use freshet_types::change::positioned;
use freshet_types::{Lsn, Malformed, Xid};

/// No row counts for less than this,
const ROW_BYTES_MIN: u64 = 128;
/// or than this, if it goes through the memtable.
const MEMTABLE_ROW_BYTES_MIN: u64 = 2048;

#[derive(Clone, Copy, Default)]
pub struct Weight {
    bytes: u64,
    ordinary_bytes: u64,
}

impl Weight {
    pub fn add(&mut self, changes: &[u8]) -> Result<(), Malformed> {
        let mut least = 0;
        for change in positioned(Lsn::ZERO, changes) {
            let (_, it) = change?;
            least += if fits_in_segment(it.table, it.op, it.row) { ROW_BYTES_MIN } else { MEMTABLE_ROW_BYTES_MIN };
        }
        self.bytes += changes.len() as u64;
        self.ordinary_bytes += least.max(changes.len() as u64);
        Ok(())
    }

    pub fn ordinary_bytes(self) -> u64 {
        self.ordinary_bytes
    }
}

/// The last batch of each transaction whose rows were not ordinary.
#[derive(Default)]
pub struct Weights(BTreeMap<Xid, Weight>);

impl Weights {
    pub fn guess(&self, xid: Xid, bytes: u64) -> u64 {
        self.0.get(&xid).map_or(bytes, |last| bytes * last.ordinary_bytes / last.bytes)
    }

    /// Now and then it forgets the transactions that the store has retired.
    pub fn learn(&mut self, xid: Xid, weight: Weight, is_in_store: impl Fn(Xid) -> bool) {
        if weight.ordinary_bytes == weight.bytes {
            self.0.remove(&xid);
        } else if self.0.insert(xid, weight).is_none() && self.0.len().is_power_of_two() {
            self.0.retain(|&xid, _| is_in_store(xid));
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_types::{Change, Op, TableId};

    use super::*;

    fn weight_of(op: Op, row_bytes: usize) -> Weight {
        let (mut changes, mut weight) = (Vec::new(), Weight::default());
        (0..100)
            .for_each(|_| Change { op, table: TableId(20), key: &[1], row: &vec![0; row_bytes] }.encode(&mut changes));
        weight.add(&changes).unwrap();
        weight
    }

    #[test]
    fn narrow_rows_and_those_of_a_table_with_no_key_fill_a_batch_sooner() {
        let (job, mut weights) = (Xid(Lsn(1)), Weights::default());
        let mut guess_after = |op, row_bytes| {
            weights.learn(job, weight_of(op, row_bytes), |_| true);
            weights.guess(job, 1000) / 1000
        };
        assert_eq!(
            [guess_after(Op::Insert, 20), guess_after(Op::Increment, 300), guess_after(Op::Insert, 300)],
            [5, 6, 1]
        );
    }
}
