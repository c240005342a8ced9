//! A table as the stream last described it, and the means to read its rows.
//!
//! Every table that is written has these, for as long as the connection lasts and again in each open job. So they are kept
//! compressed, at a few bytes a column, and only the [`Codecs`] that have been used lately are not.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use freshet_types::Type;
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::catalog::Replicated;
use super::codec::Codec;
use super::layout::{Caution, Layout, SentColumn};
use super::pgoutput::{Description, Oid};
use super::schema::{ColumnNumber, TableSchema};

/// About what a codec takes for each column.
pub(super) const COLUMN_BYTES: usize = 80;

pub(super) struct Relation {
    description: Packed,
    /// Made for the first row that is wanted, and again whenever the table's schema changes.
    pub reader: Option<Arc<RowReader>>,
}

pub(super) struct RowReader {
    pub oid: Oid,
    description: Packed,
    /// Of the table's schema when it was made.
    pub version: u64,
    /// A [`BareLayout`].
    layout: Packed,
    types: Vec<Type>,
    /// Its layout has been proved while the table's schema stood still. It then holds for as long as the
    /// description does, since the sender describes a table anew after any DDL.
    is_confirmed: AtomicBool,
}

/// The columns and the key of a [`Layout`]. Names are those of the description, and a type is an index into the reader's.
type BareLayout = (Vec<(ColumnNumber, usize, bool, bool)>, Vec<usize>);

/// Within one process, these are equal if their values are.
#[derive(Clone, PartialEq, Eq)]
struct Packed {
    plain_bytes: usize,
    compressed: Arc<[u8]>,
}

/// For each table, that of the reader which was used last.
#[derive(Default)]
pub(super) struct Codecs {
    known: FxHashMap<Oid, (Arc<RowReader>, Codec)>,
    /// No fewer than those have together.
    columns: usize,
}

impl Relation {
    /// It keeps the `earlier` reader if that was made for the same description, and has yet to be proved.
    pub fn new(description: &Description, earlier: Option<&Arc<RowReader>>) -> Relation {
        let description = Packed::of(description);
        let reader = earlier.filter(|it| it.description == description && !it.is_confirmed()).cloned();
        Relation { description, reader }
    }

    /// Makes a reader, unless the rows lack the table's key. `earlier` is the transaction's last for the table.
    pub fn renew_reader(
        &mut self,
        version: u64,
        schemas: &[&TableSchema],
        caution: Caution<'_>,
        earlier: Option<&RowReader>,
    ) {
        let description: Description = self.description.unpack();
        let confirmed = self.reader.take().filter(|reader| reader.is_confirmed());
        let numbers = match &confirmed {
            Some(reader) => reader.layout().numbers(),
            None => Layout::guess(&description, schemas, earlier.map(RowReader::layout).as_ref()),
        };
        self.reader = Layout::new(&description, &numbers, schemas, caution).map(|Layout { columns, key }| {
            let mut types = Vec::new();
            let bare = |SentColumn { name: _, number, ty, is_excluded, has_own_type }| {
                let index = types.iter().position(|known| *known == ty).unwrap_or(types.len());
                types.extend((index == types.len()).then_some(ty));
                (number, index, is_excluded, has_own_type)
            };
            let layout = Packed::of::<BareLayout>(&(columns.into_iter().map(bare).collect(), key));
            let (oid, description) = (description.oid, self.description.clone());
            Arc::new(RowReader { oid, description, version, layout, types, is_confirmed: confirmed.is_some().into() })
        });
    }
}

impl RowReader {
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed.load(Relaxed)
    }

    /// Whether the rows that it has read, for a transaction that is now committing, are right for the table.
    pub fn prove(&self, table: &Replicated) -> bool {
        let before = table.transition.as_ref().and_then(|transition| transition.from.as_ref()).unwrap_or(&table.schema);
        // Older versions of the catalog share the schemas, and would hold their unpacked columns until the commit ends.
        let is_proved = self.layout().is_proved(&self.description.unpack(), &before.clone(), &table.schema.clone());
        self.is_confirmed.fetch_or(is_proved && table.transition.is_none(), Relaxed);
        is_proved
    }

    /// Whether its rows have a value for each column of this schema.
    pub fn has_all_columns(&self, schema: &TableSchema) -> bool {
        let numbers = self.layout().numbers();
        schema.clone().columns.iter().all(|column| numbers.binary_search(&column.number).is_ok())
    }

    fn layout(&self) -> Layout {
        let ((bare, key), description): (BareLayout, Description) = (self.layout.unpack(), self.description.unpack());
        let columns = bare.into_iter().zip(description.columns).map(|((number, ty, is_excluded, has_own_type), it)| {
            SentColumn { name: it.name, number, ty: self.types[ty], is_excluded, has_own_type }
        });
        Layout { columns: columns.collect(), key }
    }
}

impl Packed {
    fn of<T: Serialize>(value: &T) -> Packed {
        let plain = postcard::to_stdvec(value).expect("it is plain data");
        let compressed = freshet_types::compression::compress(&plain).into();
        Packed { plain_bytes: plain.len(), compressed }
    }

    fn unpack<T: DeserializeOwned>(&self) -> T {
        let plain =
            freshet_types::compression::decompress(&self.compressed, self.plain_bytes).expect("it was packed here");
        postcard::from_bytes(&plain).expect("it was packed here")
    }
}

impl Codecs {
    pub fn of(&mut self, reader: &Arc<RowReader>, share_bytes: usize) -> &Codec {
        if !self.known.get(&reader.oid).is_some_and(|(known, _)| Arc::ptr_eq(known, reader)) {
            if self.columns * COLUMN_BYTES > share_bytes {
                *self = Codecs::default();
            }
            let layout = reader.layout();
            self.columns += layout.columns.len();
            self.known.insert(reader.oid, (reader.clone(), Codec::new(&layout)));
        }
        &self.known[&reader.oid].1
    }
}
