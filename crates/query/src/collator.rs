//! A collation that a plan can own.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, BinaryBuilder, StringArray};
use datafusion::common::Result;
use freshet_types::SqlResult;
use freshet_value::locale::{Collation, Collations, Locale};

use crate::error::external;

/// One of a statement's collations.
#[derive(Clone)]
pub struct Collator {
    all: Arc<Collations>,
    number: usize,
}

impl Collator {
    /// The collation that has this [number](Collation::number) in `locale`.
    pub fn new(locale: &Locale, number: usize) -> Collator {
        Collator { all: locale.collations.clone(), number }
    }

    /// The collation itself.
    pub fn collation(&self) -> &Collation {
        self.all.numbered(self.number).expect("the binder has found it")
    }

    /// The [primary weights](Collation::primary_weights) of each text.
    pub fn primary_weights(&self, texts: &StringArray) -> Result<ArrayRef> {
        let (mut all, mut weights) = (BinaryBuilder::with_capacity(texts.len(), texts.len()), Vec::new());
        for text in texts {
            weights.clear();
            self.collation().primary_weights(text.unwrap_or_default(), &mut weights).map_err(external)?;
            all.append_option(text.map(|_| &weights));
        }
        Ok(Arc::new(all.finish()))
    }

    /// The order of two texts.
    #[inline]
    pub fn compare(&self, left: &str, right: &str) -> SqlResult<Ordering> {
        // Equal texts are the slowest case for the libraries, which go through them once for each level.
        if left == right { Ok(Ordering::Equal) } else { self.collation().compare(left, right) }
    }
}

impl PartialEq for Collator {
    fn eq(&self, other: &Collator) -> bool {
        self.collation().id() == other.collation().id()
    }
}

impl Eq for Collator {}

impl Hash for Collator {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.collation().id().hash(state);
    }
}

impl fmt::Debug for Collator {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.collation().definition().name)
    }
}
