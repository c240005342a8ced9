//! Cuts rows into the mirror's pages. A row's own digest says whether a page ends with it, so a row that comes or goes
//! changes one page, and moves none of the others.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use freshet_translate::{Budget, Spill, Spilled};
use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::mirror::{Mirror, MirroredColumn, MirroredRelation, PageId, encode_row};
use xxhash_rust::xxh3::xxh3_64;

use crate::Result;

const ROWS_OF_A_PAGE: u64 = 128;
const PAGE_BYTES_MAX: usize = 128 << 10;
const TEXT: u32 = 25;
/// The stream takes one batch of pages for each round of its own work. A batch stays a small commit.
const BATCH_BYTES_MAX: usize = 192 << 10;

#[derive(Default)]
pub struct Pages {
    /// The relations that are no catalogs, without their pages.
    pub declared: BTreeMap<String, MirroredRelation>,
    /// Those that replicas have, or will have once `unsent` has gone.
    pub held: BTreeSet<PageId>,
    /// The changes that store the pages which replicas lack, each after its length. Beyond a share they are on disk.
    unsent: VecDeque<(usize, Spilled)>,
    budget: Budget,
    /// The pages of each relation in the present shard, unless it has been given up.
    closed: BTreeMap<String, Option<Vec<PageId>>>,
    /// The rows that follow those.
    open: BTreeMap<String, Vec<u8>>,
}

impl Pages {
    pub fn beside(held: BTreeSet<PageId>, budget: Budget) -> Pages {
        Pages { held, budget, ..Pages::default() }
    }

    /// Drops what is left of a shard whose reading was cut short.
    pub fn begin_shard(&mut self) {
        (self.closed, self.open) = Default::default();
    }

    /// The pages of each relation that has had a row since the shard began.
    pub fn finish_shard(&mut self) -> BTreeMap<String, Option<Vec<PageId>>> {
        while let Some(relation) = self.open.keys().next().cloned() {
            self.close(&relation);
        }
        std::mem::take(&mut self.closed)
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent.iter().map(|(bytes, _)| bytes).sum()
    }

    /// The changes that store the next unsent pages. If it fails, they all stay unsent.
    pub fn take_batch(&mut self) -> Result<Option<Vec<u8>>> {
        let (mut batch, mut count) = (Vec::new(), 0);
        for (bytes, change) in &self.unsent {
            if count > 0 && batch.len() + bytes > BATCH_BYTES_MAX {
                break;
            }
            change.append_to(&mut batch)?;
            count += 1;
        }
        self.unsent.drain(..count);
        Ok((count > 0).then_some(batch))
    }

    /// Begins a relation whose columns are all text, unless it has begun.
    pub fn declare(&mut self, relation: &str, columns: &[&str]) {
        let column = |&name: &&str| MirroredColumn { name: name.into(), type_oid: TEXT, is_withheld: false };
        let declared = || MirroredRelation { columns: columns.iter().map(column).collect(), ..Default::default() };
        self.declared.entry(relation.to_owned()).or_insert_with(declared);
    }

    /// Returns false if the row is too large to carry.
    pub fn add(&mut self, relation: &str, row: &[Option<&str>]) -> bool {
        let row = encode_row(row);
        if row.len() > ROW_BYTES_MAX / 2 {
            return false;
        }
        let page = self.open.entry(relation.to_owned()).or_default();
        page.extend(&row);
        if xxh3_64(&row).is_multiple_of(ROWS_OF_A_PAGE) || page.len() >= PAGE_BYTES_MAX {
            self.close(relation);
        }
        true
    }

    pub fn give_up(&mut self, relation: &str) {
        self.open.remove(relation);
        self.closed.insert(relation.to_owned(), None);
    }

    fn close(&mut self, relation: &str) {
        let page = self.open.remove(relation).expect("only an open page is closed");
        let id = xxh3_64(&page);
        if let Some(pages) = self.closed.entry(relation.to_owned()).or_insert(Some(Vec::new())) {
            pages.push(id);
        }
        if self.held.insert(id) {
            let (change, in_memory) = (Mirror::store_page(id, &page), Spill::default());
            let spill = if self.unsent_bytes() < self.budget.share_bytes { &in_memory } else { &self.budget.spill };
            self.unsent.push_back((change.len(), spill.put(change)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn paged(numbers: impl Iterator<Item = u32>, held: BTreeSet<PageId>) -> Pages {
        let mut pages = Pages::beside(held, Budget::default());
        pages.declare("numbers", &["number"]);
        numbers.for_each(|number| assert!(pages.add("numbers", &[Some(&number.to_string())])));
        pages.finish_shard();
        pages
    }

    #[test]
    fn a_row_that_goes_costs_one_page() {
        let first = paged(0..100_000, BTreeSet::new());
        let second = paged((0..100_000).filter(|&number| number != 7), first.held.clone());
        assert!(first.unsent.len() > 500);
        assert_eq!(second.unsent.len(), 1);
    }
}
