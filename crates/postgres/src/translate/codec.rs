//! From the source's rows, whose values are text, to changes.

use freshet_types::change::{KEY_BYTES_MAX, ROW_BYTES_MAX};
use freshet_types::row::Field;
use freshet_types::{Change, Malformed, Op, TableId, Type, Value, key};
use freshet_value::format::parse_text;
use freshet_value::locale::Locale;

use super::pgoutput::{Datum, Row};
use super::schema::{Attribute, TableSchema};
use crate::{Interruption, Result};

/// For the rows of one table, with some number of its columns.
pub struct Codec {
    table: String,
    columns: Vec<(String, Type)>,
    key: Vec<usize>,
}

/// Reused from row to row.
#[derive(Default)]
pub struct Scratch {
    key: Vec<u8>,
    old_key: Vec<u8>,
    row: Vec<u8>,
}

impl Codec {
    /// `columns` must include the schema's key.
    pub fn new(definition: &TableSchema, columns: &[Attribute]) -> Codec {
        let typed =
            |(index, column): (usize, &Attribute)| (column.name.clone(), column.ty(definition.key.contains(&index)));
        Codec {
            table: definition.name(),
            columns: columns.iter().enumerate().map(typed).collect(),
            key: definition.key.clone(),
        }
    }

    pub fn insert(&self, table: TableId, new: &Row, scratch: &mut Scratch, out: &mut Vec<u8>) -> Result<()> {
        self.encode_key(new, &mut scratch.key)?;
        self.encode_row(new, &mut scratch.row)?;
        Change { op: Op::Insert, table, key: &scratch.key, row: &scratch.row }.encode(out);
        Ok(())
    }

    pub fn delete(&self, table: TableId, old: &Row, scratch: &mut Scratch, out: &mut Vec<u8>) -> Result<()> {
        self.encode_key(old, &mut scratch.old_key)?;
        Change { op: Op::Delete, table, key: &scratch.old_key, row: &[] }.encode(out);
        Ok(())
    }

    /// A row whose key changes is deleted and inserted.
    pub fn update<'a>(
        &self,
        table: TableId,
        (old, mut new): (Option<Row<'a>>, Row<'a>),
        scratch: &mut Scratch,
        out: &mut Vec<u8>,
    ) -> Result<()> {
        // An old row that is only a key has NULL in the other columns, and a TOASTed value is never NULL.
        for (new, &old) in new.iter_mut().zip(old.iter().flatten()) {
            if *new == Datum::Unchanged && old != Datum::Null {
                *new = old;
            }
        }
        self.encode_key(&new, &mut scratch.key)?;
        self.encode_row(&new, &mut scratch.row)?;
        let mut op = Op::Update;
        if let Some(old) = &old {
            self.encode_key(old, &mut scratch.old_key)?;
            if scratch.old_key != scratch.key {
                Change { op: Op::Delete, table, key: &scratch.old_key, row: &[] }.encode(out);
                op = Op::Insert;
            }
        }
        Change { op, table, key: &scratch.key, row: &scratch.row }.encode(out);
        Ok(())
    }

    fn encode_key(&self, row: &Row, out: &mut Vec<u8>) -> Result<()> {
        if row.len() != self.columns.len() {
            return Err(Malformed("a row does not have its table's columns").into());
        }
        out.clear();
        for &index in &self.key {
            let text = self.text(index, row[index])?.ok_or(Malformed("a primary key is NULL"))?;
            key::encode(&self.value(index, text)?, self.columns[index].1, out);
        }
        self.check_size("key", out, KEY_BYTES_MAX)
    }

    /// NULLs at the end are left out, so a row has the same bytes before and after its table gains a column.
    fn encode_row(&self, row: &Row, out: &mut Vec<u8>) -> Result<()> {
        out.clear();
        let width = row.iter().rposition(|&datum| datum != Datum::Null).map_or(0, |last| last + 1);
        for (index, &datum) in row[..width].iter().enumerate() {
            match self.text(index, datum)? {
                None => Field::Null.encode(out),
                Some(text) if is_text(self.columns[index].1) => Field::Text(text).encode(out),
                Some(text) => Field::from(&self.value(index, text)?).encode(out),
            }
        }
        self.check_size("row", out, ROW_BYTES_MAX)
    }

    fn text<'a>(&self, index: usize, datum: Datum<'a>) -> Result<Option<&'a [u8]>> {
        match datum {
            Datum::Null => Ok(None),
            Datum::Text(text) => Ok(Some(text)),
            Datum::Unchanged => Err(Interruption::Recopy(format!(
                "an update of {table} came without the TOASTed value of its column {}; \
                 run ALTER TABLE {table} REPLICA IDENTITY FULL",
                self.columns[index].0,
                table = self.table
            ))),
        }
    }

    fn value(&self, index: usize, text: &[u8]) -> Result<Value> {
        let ((column, ty), table) = (&self.columns[index], &self.table);
        parse_text(str::from_utf8(text).map_err(|_| Malformed("text is not UTF-8"))?, *ty, Locale::c()).map_err(|why| {
            Interruption::Recopy(format!(
                "column {column} of {table} has a value that a replica cannot hold ({}); \
                 change that value, or leave the table out with --tables",
                why.message
            ))
        })
    }

    fn check_size(&self, what: &str, bytes: &[u8], limit: usize) -> Result<()> {
        match bytes.len() <= limit {
            true => Ok(()),
            false => Err(Interruption::Recopy(format!(
                "a {what} of {} takes {} bytes, and a replica holds at most {limit}; \
                 shorten it, or leave the table out with --tables",
                self.table,
                bytes.len()
            ))),
        }
    }
}

fn is_text(ty: Type) -> bool {
    matches!(ty, Type::Text | Type::Varchar(_) | Type::Char(_) | Type::Json | Type::Jsonb)
}
