//! The form in which [partitions are searched](crate::partitions).

use std::sync::OnceLock;

use crate::KeyRange;

/// A partitioned table's bounds in the order in which they are searched, once a query has needed
/// that. It is no part of the definition: all are equal, and a copy begins empty.
#[derive(Debug, Default)]
pub struct SortedBounds(pub(crate) OnceLock<Sorted>);

#[derive(Debug, Default)]
pub(crate) struct Sorted {
    /// Ascending and disjoint.
    pub spans: Vec<Span>,
    /// Ascending by modulus, and then by remainder.
    pub residues: Vec<Residue>,
    pub moduli: Vec<u32>,
    /// The children that take whatever no other does.
    pub defaults: Vec<usize>,
}

#[derive(Debug)]
pub(crate) struct Span {
    pub keys: KeyRange,
    pub child: usize,
    /// How many gaps lie between the first span and this one.
    pub gaps_before: usize,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Residue {
    pub modulus: u32,
    pub remainder: u32,
    pub child: usize,
}

impl Clone for SortedBounds {
    fn clone(&self) -> SortedBounds {
        SortedBounds::default()
    }
}

impl PartialEq for SortedBounds {
    fn eq(&self, _: &SortedBounds) -> bool {
        true
    }
}
