//! A table's columns, which are most of a large catalog. Thousands of tables may have hundreds each, in several versions of
//! the catalog at once. So they are kept, stored and sent compressed, at a few bytes each.
//!
//! They are unpacked when they are first looked at, and stay so until they are [put away](Columns::put_away). A clone begins
//! packed. So whoever walks through all tables looks at clones.

use std::fmt;
use std::ops::Deref;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, OnceLock, Weak};

use freshet_types::{Format, compression};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_128;

use super::attribute::Attribute;
use super::pgoutput::SourceXid;
use super::types::SourceType;

/// Far more than 1,600 columns take, each with the longest default that is read.
const PLAIN_BYTES_MAX: usize = 256 << 20;

/// How many columns this process has unpacked.
static UNPACKED: AtomicUsize = AtomicUsize::new(0);
/// By a digest, since a thousand partitions may have an enum of a thousand labels.
static SHARED: LazyLock<Mutex<FxHashMap<u128, Weak<Typing>>>> = LazyLock::new(Mutex::default);

/// A column's [`Attribute::types`] and [`Attribute::type_parts`].
type Typing = (Arc<[SourceType]>, Arc<[(String, SourceXid)]>);
/// The columns without those, each with the index of its own.
type Plain = Vec<(usize, Attribute)>;

pub struct Columns {
    packed: Arc<Packed>,
    unpacked: OnceLock<Vec<Attribute>>,
}

#[derive(Serialize, Deserialize)]
struct Packed {
    plain_bytes: usize,
    #[serde(with = "serde_bytes")]
    compressed: Box<[u8]>,
    typings: Vec<Arc<Typing>>,
    has_excluded: bool,
}

impl Columns {
    /// It grows whenever any are unpacked, and may wrap.
    pub fn unpacked_so_far() -> usize {
        UNPACKED.load(Relaxed)
    }

    /// Whether [`Columns::put_away`] would free anything.
    pub fn is_unpacked(&self) -> bool {
        self.unpacked.get().is_some()
    }

    pub fn put_away(&mut self) {
        self.unpacked.take();
    }

    pub fn edit(&mut self, change: impl FnOnce(&mut Vec<Attribute>)) {
        let mut columns = self.unpacked.take().unwrap_or_else(|| self.unpack());
        change(&mut columns);
        *self = columns.into();
    }

    /// This and the next two unpack nothing.
    pub fn has_excluded(&self) -> bool {
        self.packed.has_excluded
    }

    /// Those of all their types.
    pub fn type_parts(&self) -> impl Iterator<Item = &(String, SourceXid)> {
        self.packed.typings.iter().flat_map(|it| it.1.iter())
    }

    /// Roughly, as they are stored.
    pub fn packed_bytes(&self) -> usize {
        const PART_BYTES: usize = 64;
        self.packed.compressed.len() + PART_BYTES * self.type_parts().count()
    }

    fn unpack(&self) -> Vec<Attribute> {
        self.packed.unpack().expect("they were packed here, or checked as they were read")
    }
}

impl Packed {
    fn untyped(&self) -> Option<Plain> {
        let plain = compression::decompress(&self.compressed, self.plain_bytes.min(PLAIN_BYTES_MAX))?;
        Format::CATALOG_COLUMNS.decode(&plain)
    }

    fn unpack(&self) -> Option<Vec<Attribute>> {
        let typed = |(index, column): (usize, Attribute)| {
            let (types, type_parts) = Typing::clone(self.typings.get(index)?);
            Some(Attribute { types, type_parts, ..column })
        };
        self.untyped()?.into_iter().map(typed).collect()
    }

    fn shared(mut self) -> Columns {
        let mut shared = SHARED.lock();
        for typing in &mut self.typings {
            if shared.len() == shared.capacity() {
                shared.retain(|_, it| it.strong_count() > 0);
                let living = shared.len();
                shared.reserve(living);
            }
            let known = shared.entry(xxh3_128(&postcard::to_stdvec(typing).expect("it is plain data"))).or_default();
            match known.upgrade() {
                Some(same) => *typing = same,
                None => *known = Arc::downgrade(typing),
            }
        }
        Columns { packed: self.into(), unpacked: OnceLock::new() }
    }
}

impl From<Vec<Attribute>> for Columns {
    fn from(columns: Vec<Attribute>) -> Columns {
        let (mut typings, has_excluded) = (Vec::<Arc<Typing>>::new(), columns.iter().any(|it| it.is_excluded));
        let untyped = |mut column: Attribute| {
            let typing = (std::mem::take(&mut column.types), std::mem::take(&mut column.type_parts));
            let is_same = |it: &Typing| Arc::ptr_eq(&it.0, &typing.0) && Arc::ptr_eq(&it.1, &typing.1) || *it == typing;
            let index = typings.iter().position(|it| is_same(it)).unwrap_or(typings.len());
            typings.extend((index == typings.len()).then(|| typing.into()));
            (index, column)
        };
        let plain = Format::CATALOG_COLUMNS.encode(&Plain::from_iter(columns.into_iter().map(untyped)));
        let compressed = compression::compress(&plain)[..].into();
        Packed { plain_bytes: plain.len(), compressed, typings, has_excluded }.shared()
    }
}

impl Deref for Columns {
    type Target = [Attribute];

    fn deref(&self) -> &[Attribute] {
        self.unpacked.get_or_init(|| {
            let columns = self.unpack();
            UNPACKED.fetch_add(columns.len(), Relaxed);
            columns
        })
    }
}

impl Clone for Columns {
    fn clone(&self) -> Columns {
        Columns { packed: self.packed.clone(), unpacked: OnceLock::new() }
    }
}

impl Default for Columns {
    fn default() -> Columns {
        Vec::new().into()
    }
}

impl PartialEq for Columns {
    /// Another release of Freshet or of zstd may pack the same columns differently.
    fn eq(&self, other: &Columns) -> bool {
        let (ours, theirs) = (&self.packed, &other.packed);
        Arc::ptr_eq(ours, theirs)
            || ours.typings == theirs.typings
                && (ours.compressed == theirs.compressed || ours.untyped() == theirs.untyped())
    }
}

impl Eq for Columns {}

impl fmt::Debug for Columns {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.unpack().fmt(f)
    }
}

/// The source gives them as a list, in JSON.
impl Serialize for Columns {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() { self.unpack().serialize(out) } else { self.packed.serialize(out) }
    }
}

impl<'de> Deserialize<'de> for Columns {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Columns, D::Error> {
        if input.is_human_readable() {
            return Vec::deserialize(input).map(Columns::from);
        }
        let packed = Packed::deserialize(input)?;
        packed.unpack().ok_or_else(|| D::Error::custom("the columns do not unpack")).map(|_| packed.shared())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_come_back_as_they_were_and_take_a_few_bytes_each() {
        let column = |number| Attribute {
            number,
            name: format!("measure_{number}"),
            type_parts: Vec::from_iter((number % 3 == 0).then(|| ("label".into(), u32::from(number % 2)))).into(),
            ..Attribute::default()
        };
        let list = Vec::from_iter((1..=1000).map(column));
        let stored = Format::CATALOG.encode(&Columns::from(list.clone()));
        assert!(stored.len() < 8 * list.len(), "{} bytes", stored.len());

        let mut columns: Columns = Format::CATALOG.decode(&stored).unwrap();
        assert!(*columns == list && columns == list.into() && !columns.has_excluded());
        let before = columns.clone();
        columns.edit(|columns| columns[7].is_excluded = true);
        assert!(columns != before && columns.has_excluded() && columns[7].is_excluded && !before[7].is_excluded);
    }
}
