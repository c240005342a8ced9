//! The labels of one version of an enum. Every version that a node has seen is [kept](crate::intern), so versions share
//! the labels that they have in common, and a new one costs only the stretch in which it differs.
//!
//! Labels are divided into leaves, and leaves into branches. Where each ends depends only on its last label's oid, so a
//! label that is added or renamed moves no border elsewhere.

use std::fmt;

use serde::ser::SerializeSeq;
use serde::{Deserialize, Serialize, Serializer};

use crate::intern::{Interned, pooled};

/// Its oid and its name.
type Label = (u32, String);
type Leaf = Vec<Label>;
type Branch = Vec<Interned<Leaf>>;

/// About one label in 16 ends a leaf, and one in 512 a branch.
const LEAF_BITS: u32 = 4;
const BRANCH_BITS: u32 = 9;

pooled!(Leaf, Branch);

#[derive(Clone, PartialEq, Eq, Hash, Deserialize)]
#[serde(from = "Vec<Label>")]
pub struct Labels(Vec<Interned<Branch>>);

impl Labels {
    /// In the enum's order.
    pub fn iter(&self) -> impl Iterator<Item = &'static Label> {
        self.0.iter().flat_map(|branch| branch.get()).flat_map(|leaf| leaf.get())
    }
}

/// The product spreads oids evenly, whatever their stride.
fn is_border(&(oid, _): &Label, bits: u32) -> bool {
    oid.wrapping_mul(0x9e37_79b1).leading_zeros() >= bits
}

impl From<&[Label]> for Labels {
    fn from(labels: &[Label]) -> Labels {
        let branch = |labels: &[Label]| {
            let leaves = labels.split_inclusive(|label| is_border(label, LEAF_BITS));
            Interned::new(leaves.map(|leaf| Interned::new(leaf.to_vec())).collect())
        };
        Labels(labels.split_inclusive(|label| is_border(label, BRANCH_BITS)).map(branch).collect())
    }
}

impl From<Vec<Label>> for Labels {
    fn from(labels: Vec<Label>) -> Labels {
        labels.as_slice().into()
    }
}

impl Serialize for Labels {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(Some(self.iter().count()))?;
        self.iter().try_for_each(|label| list.serialize_element(label))?;
        list.end()
    }
}

impl fmt::Debug for Labels {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_with_one_more_label_shares_nearly_all_the_others() {
        let mut list = Vec::from_iter((0..10_000).map(|n| (20_000 + 2 * n, format!("label {n}"))));
        let before = Labels::from(&list[..]);
        list.insert(5000, (70_001, "new".into()));
        let after = Labels::from(&list[..]);
        assert!(after.iter().eq(&list));
        let old = after.iter().filter(|label| label.0 != 70_001);
        assert!(old.zip(before.iter()).filter(|&(a, b)| !std::ptr::eq(a, b)).count() < 64);
    }
}
