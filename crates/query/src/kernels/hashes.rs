//! A hash for each row of some columns.

use datafusion::arrow::array::ArrayRef;
use datafusion::common::Result;
use datafusion::common::hash_utils::{RandomState, create_hashes};

/// Rows that are stored alike have the same hash. Its upper bits are the best.
pub fn hash_rows(columns: &[ArrayRef], seed: u64) -> Result<Vec<u64>> {
    let mut hashes = vec![0; columns[0].len()];
    create_hashes(columns, &RandomState::with_seed(seed), &mut hashes)?;
    // DataFusion combines the columns' hashes by little more than a sum.
    hashes.iter_mut().for_each(|hash| *hash = (*hash ^ *hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    Ok(hashes)
}
