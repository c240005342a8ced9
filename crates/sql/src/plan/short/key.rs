//! Rows of values, as a run groups them and looks them up.

use std::cmp::Ordering;

use freshet_types::row::Field;
use freshet_value::compare::compare;

pub type Fields<'a> = &'a [Field<'a>];

/// Values in the form in which they are compared. NULLs are equal, as for GROUP BY and DISTINCT.
pub struct Key<'a>(pub Fields<'a>);

impl Ord for Key<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        let mut orders = self.0.iter().zip(other.0).map(|(left, right)| compare(*left, *right));
        orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    }
}

impl PartialOrd for Key<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Key<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Key<'_> {}
