//! From rows as the source stores them to the [`Codec`], by the schemas that the tables have at this place in the stream.

use freshet_pgwal::print::Printer;
use freshet_pgwal::record::File;
use freshet_pgwal::tuple::{Shape, Stored, Tuple};
use freshet_pgwal::value::is_plain_text;
use freshet_pgwal::{Version, toast};
use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::{Malformed, TableId, Type};
use rustc_hash::FxHashMap;

use super::buffer::{Buffered, Kind};
use super::chunks::Chunks;
use super::open::Open;
use crate::pgoutput::{Datum, Oid, Row};
use crate::relation::COLUMN_BYTES;
use crate::schema::{Attribute, MISSING_BYTES_MAX, TableSchema};
use crate::types::forms;
use crate::{Codec, Layout, Scratch, Sequencer, Translator};
use crate::{Interruption, Result};

pub(super) struct RowReaders {
    version: Version,
    /// Of the catalog that the rest was made from.
    catalog_version: Option<u64>,
    /// By tablespace and number. A table's reader is made for its first row.
    files: FxHashMap<(Oid, u32), (Oid, Option<RowReader>)>,
    /// Of the readers that have been made.
    columns: usize,
}

struct RowReader {
    /// One for each column that the table has ever had.
    columns: Vec<(Shape, Treatment)>,
    /// For each column that is sent, what a row holds that ends before it.
    missing: Vec<Option<String>>,
    has_key: bool,
    is_keyed_by_place: bool,
    codec: Codec,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Treatment {
    /// Dropped, or virtual.
    Skipped,
    /// Excluded, or of a type that cannot be read.
    LeftOut,
    Text,
    Stored,
}

/// Values that were compressed or in chunks, each with its place in the row.
type Expanded = Vec<(usize, Treatment, Vec<u8>)>;

impl RowReaders {
    pub fn new(version: Version) -> RowReaders {
        RowReaders { version, catalog_version: None, files: FxHashMap::default(), columns: 0 }
    }

    fn refresh(&mut self, log: &Sequencer) {
        if self.catalog_version.replace(log.catalog_version()) != Some(log.catalog_version()) {
            let schemas = log.catalog().tables.values().map(|table| &table.schema);
            self.files = schemas.filter_map(|schema| Some((schema.place()?, (schema.oid, None)))).collect();
            self.columns = 0;
        }
    }

    /// Empties the buffer into the translator's current transaction. Returns false if the frame has filled first.
    pub fn translate(&mut self, open: &mut Open, translator: &mut Translator) -> Result<bool> {
        self.refresh(&translator.log);
        let Open { buffer, chunks, updated_without_key, .. } = open;
        let (mut rest, mut stopped_after) = (std::mem::take(buffer), None);
        for (index, change) in rest.iter().enumerate().skip(rest.translated) {
            if change.kind == Kind::Chunk {
                translator.note_long_value(change.xid);
                chunks.add(change.new);
                continue;
            }
            if self.columns * 2 * COLUMN_BYTES > translator.budget.share_bytes {
                self.files.values_mut().for_each(|(_, reader)| *reader = None);
                self.columns = 0;
            }
            let named = self.files.get_mut(&(change.file.tablespace, change.file.number));
            if let Some((oid, reader)) =
                named.filter(|_| !matches!(change.kind, Kind::Withdrawal | Kind::Creation | Kind::Pages))
            {
                translator.change_stored(change.xid, *oid, |schema, id, scratch, out| {
                    if change.kind == Kind::Update && change.old.is_none() && !schema.is_keyed_by_place() {
                        updated_without_key.insert(schema.oid);
                    }
                    let reader = reader.get_or_insert_with(|| {
                        self.columns += usize::from(schema.columns_numbered);
                        RowReader::new(schema, self.version)
                    });
                    reader.encode(&change, chunks, id, scratch, out)
                })?;
            }
            // An update deletes the chunks of its old values after it has inserted the new.
            if !matches!(change.kind, Kind::InsertOfBatch | Kind::Delete | Kind::Pages) {
                chunks.clear();
            }
            if translator.log.is_frame_full() {
                stopped_after = Some(index);
                break;
            }
        }
        if let Some(index) = stopped_after {
            rest.translated = index + 1;
            *buffer = rest;
        }
        Ok(stopped_after.is_none())
    }

    /// The tables that have one of these files, although a reading from after they were dropped has been taken in.
    pub fn still_named(&mut self, dropped: &[File], log: &Sequencer) -> Vec<Oid> {
        self.refresh(log);
        let named = dropped.iter().filter_map(|file| Some(self.files.get(&(file.tablespace, file.number))?.0));
        named.filter(|oid| log.catalog().tables[oid].transition.as_ref().is_none_or(|it| !it.is_drop)).collect()
    }
}

impl RowReader {
    fn new(schema: &TableSchema, version: Version) -> RowReader {
        let printer = |column: &Attribute| match column.ty() {
            Type::Opaque(_) => Some(Printer::new(version, column.type_oid, forms(&column.types).ok()?)),
            _ => None,
        };
        let treatment = |number| match schema.column(number) {
            None => Treatment::Skipped,
            Some(column) if column.is_left_out() => Treatment::LeftOut,
            Some(column) if is_plain_text(column.ty()) => Treatment::Text,
            Some(_) => Treatment::Stored,
        };
        let shapes = schema.storage.iter().flat_map(|storage| &storage.shapes);
        RowReader {
            columns: shapes.copied().zip((1..).map(treatment)).collect(),
            missing: schema.columns.iter().map(|it| it.missing.clone().filter(|_| !it.is_excluded)).collect(),
            has_key: !schema.key.is_empty(),
            is_keyed_by_place: schema.is_keyed_by_place(),
            codec: Codec::with_printers(&Layout::of(schema), schema.columns.iter().map(printer).collect()),
        }
    }

    fn encode(
        &self,
        change: &Buffered,
        chunks: &Chunks,
        table: TableId,
        scratch: &mut Scratch,
        out: &mut Vec<u8>,
    ) -> Result<()> {
        let (mut old_values, mut new_values) = (Expanded::new(), Expanded::new());
        let old = change.old.filter(|old| !self.is_keyed_by_place && (old.is_whole || self.has_key));
        let old = old.map(|old| self.row(old.tuple, None, &mut old_values)).transpose()?;
        let new = |values| self.row(change.new, Some(chunks), values);
        match (change.kind, old) {
            (Kind::Insert | Kind::InsertOfBatch, _) if self.is_keyed_by_place => {
                self.codec.insert_at(table, change.tids.new, &new(&mut new_values)?, scratch, out)
            }
            (Kind::Update | Kind::HeapOnlyUpdate, _) if self.is_keyed_by_place => {
                self.codec.update_at(table, change.tids, &new(&mut new_values)?, scratch, out)
            }
            (Kind::Delete, _) if self.is_keyed_by_place => {
                Codec::delete_at(table, change.tids.old, out);
                Ok(())
            }
            (Kind::Insert | Kind::InsertOfBatch, _) => self.codec.insert(table, &new(&mut new_values)?, scratch, out),
            (Kind::Update | Kind::HeapOnlyUpdate, old) => {
                self.codec.update(table, (old, new(&mut new_values)?), scratch, out)
            }
            (Kind::Delete, Some(old)) => self.codec.delete(table, &old, scratch, out),
            (Kind::Delete, None) => Err(unreadable(Malformed("a row was deleted, and its key was not logged"))),
            _ => {
                Err(unreadable(Malformed("a change was too large, or was not logged whole, as when wal_level is low")))
            }
        }
    }

    /// Only a new row has `chunks`. A value of an old one that cannot be had is [`Datum::Unchanged`].
    fn row<'a>(&'a self, tuple: Tuple<'a>, chunks: Option<&Chunks>, expanded: &'a mut Expanded) -> Result<Row<'a>> {
        let mut row = self.split(tuple, chunks, expanded).map_err(unreadable)?;
        for (place, treatment, bytes) in expanded {
            row[*place] = treatment.datum(bytes);
        }
        for missing in &self.missing[row.len()..] {
            row.push(match missing {
                None => Datum::Null,
                Some(text) if text.len() <= MISSING_BYTES_MAX => Datum::Text(text.as_bytes()),
                Some(_) if chunks.is_none() => Datum::Unchanged,
                Some(_) => return Err(unreadable(Malformed("a row has a column's long default"))),
            });
        }
        Ok(row)
    }

    fn split<'a>(
        &self,
        tuple: Tuple<'a>,
        chunks: Option<&Chunks>,
        expanded: &mut Expanded,
    ) -> Result<Row<'a>, Malformed> {
        let (mut values, mut row, mut expanded_bytes) = (tuple.values()?, Row::new(), 0);
        let columns = self.columns.get(..values.count).ok_or(Malformed("a job has added a column, and written it"))?;
        for &(shape, treatment) in columns {
            let bytes = match (values.next(shape)?, treatment) {
                (_, Treatment::Skipped) => continue,
                (None, _) | (_, Treatment::LeftOut) => {
                    row.push(Datum::Null);
                    continue;
                }
                (Some(Stored::Plain(bytes)), _) => {
                    row.push(treatment.datum(bytes));
                    continue;
                }
                (Some(Stored::Compressed(bytes)), _) => Some(toast::decompress(bytes)?),
                (Some(Stored::External(pointer)), _) => chunks.map_or(Ok(None), |chunks| chunks.value(pointer))?,
            };
            expanded_bytes += bytes.as_ref().map_or(0, Vec::len);
            if expanded_bytes > ROW_BYTES_MAX {
                return Err(Malformed("one row is larger than a replica can hold"));
            }
            expanded.extend(bytes.map(|bytes| (row.len(), treatment, bytes)));
            row.push(Datum::Unchanged);
        }
        if values.is_spent() { Ok(row) } else { Err(Malformed("a row came with other columns")) }
    }
}

impl Treatment {
    fn datum(self, bytes: &[u8]) -> Datum<'_> {
        if self == Treatment::Text { Datum::Text(bytes) } else { Datum::Stored(bytes) }
    }
}

fn unreadable(why: Malformed) -> Interruption {
    Interruption::Recopy(why.to_string())
}
