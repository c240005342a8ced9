//! A set of names with their schemas, which is quick to decode and cannot be changed.
//!
//! A source with a schema for each tenant lists nearly all its tables in its overrides, and each new table has the list
//! decoded again while statements wait. So all the names share one string.

use std::fmt;

use serde::de::{Deserialize, Deserializer, Error, SeqAccess, Visitor};

/// Decodes what a `BTreeSet<(String, String)>` was encoded as, from bytes in memory.
#[derive(Debug, Default)]
pub struct NameList {
    text: String,
    /// Where each schema begins in `text`, where its name does, and where that ends. They are in the names' order.
    bounds: Vec<[usize; 3]>,
}

impl NameList {
    /// Whether the list has this name in this schema.
    pub fn contains(&self, schema: &str, name: &str) -> bool {
        self.bounds.binary_search_by(|bounds| self.entry(bounds).cmp(&(schema, name))).is_ok()
    }

    fn entry(&self, &[start, middle, end]: &[usize; 3]) -> (&str, &str) {
        (&self.text[start..middle], &self.text[middle..end])
    }
}

impl<'de> Deserialize<'de> for NameList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<NameList, D::Error> {
        deserializer.deserialize_seq(NameList::default())
    }
}

impl<'de> Visitor<'de> for NameList {
    type Value = NameList;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("pairs of a schema and a name, in order")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut entries: A) -> Result<NameList, A::Error> {
        let mut last = None;
        while let Some(entry @ (schema, name)) = entries.next_element::<(&str, &str)>()? {
            // A search of a list that is out of order would miss names.
            if last.replace(entry) > Some(entry) {
                return Err(A::Error::custom("names are out of order"));
            }
            let start = self.text.len();
            self.text.extend([schema, name]);
            self.bounds.push([start, start + schema.len(), self.text.len()]);
        }
        Ok(self)
    }
}
