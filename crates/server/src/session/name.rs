//! What a client calls a statement or a portal.

use std::fmt;

use freshet_sql::scalar::truncated;
use smallvec::SmallVec;

/// Empty for the unnamed one. Most are short enough to be made and compared with no look at the heap.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Name(SmallVec<[u8; 16]>);

impl Name {
    pub fn new(bytes: &[u8]) -> Name {
        Name(SmallVec::from_slice(truncated(&String::from_utf8_lossy(bytes)).as_bytes()))
    }

    pub fn is_given(&self) -> bool {
        !self.0.is_empty()
    }
}

impl From<Option<String>> for Name {
    fn from(name: Option<String>) -> Name {
        name.map_or_else(Name::default, |name| Name::new(name.as_bytes()))
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{}\"", String::from_utf8_lossy(&self.0))
    }
}
