//! Cuts rows into the mirror's pages. A row's own digest says whether a page ends with it, so a row that comes or goes
//! changes one page, and moves none of the others.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::mirror::{Mirror, MirroredColumn, MirroredRelation, PageId, encode_row};
use xxhash_rust::xxh3::xxh3_64;

const ROWS_OF_A_PAGE: u64 = 128;
const PAGE_BYTES_MAX: usize = 128 << 10;
const TEXT: u32 = 25;

pub struct Pages {
    pub mirror: Mirror,
    /// The changes that store the pages which replicas lack.
    pub unsent: VecDeque<Vec<u8>>,
    /// Those that replicas have, or will have once `unsent` has gone.
    pub held: BTreeSet<PageId>,
    /// The last rows of each relation.
    open: BTreeMap<String, Vec<u8>>,
}

impl Pages {
    pub fn beside(held: BTreeSet<PageId>) -> Pages {
        Pages { mirror: Mirror::default(), unsent: VecDeque::new(), held, open: BTreeMap::new() }
    }

    /// Begins a relation whose columns are all text, unless it has begun.
    pub fn declare(&mut self, relation: &str, columns: &[&str]) {
        let column = |&name: &&str| MirroredColumn { name: name.into(), type_oid: TEXT, is_withheld: false };
        let declared = || MirroredRelation { columns: columns.iter().map(column).collect(), ..Default::default() };
        self.mirror.relations.entry(relation.to_owned()).or_insert_with(declared);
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
        self.mirror.relations.remove(relation);
    }

    pub fn close_all(&mut self) {
        while let Some(relation) = self.open.keys().next().cloned() {
            self.close(&relation);
        }
    }

    fn close(&mut self, relation: &str) {
        let page = self.open.remove(relation).expect("only an open page is closed");
        let id = xxh3_64(&page);
        self.mirror.relations.get_mut(relation).expect("a relation is declared before its rows").pages.push(id);
        if self.held.insert(id) {
            self.unsent.push_back(Mirror::store_page(id, &page));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn paged(numbers: impl Iterator<Item = u32>, held: BTreeSet<PageId>) -> Pages {
        let mut pages = Pages::beside(held);
        pages.declare("numbers", &["number"]);
        numbers.for_each(|number| assert!(pages.add("numbers", &[Some(&number.to_string())])));
        pages.close_all();
        pages
    }

    #[test]
    fn a_row_that_goes_costs_one_page() {
        let first = paged(0..100_000, BTreeSet::new());
        let second = paged((0..100_000).filter(|&number| number != 7), first.mirror.pages());
        assert!(first.unsent.len() > 500);
        assert_eq!(second.unsent.len(), 1);
    }
}
