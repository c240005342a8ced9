//! Encoded rows: looking into them, building them, and the constraints that they must meet.

pub use freshet_context::helpers::BATCH_ROWS_MAX;
use freshet_types::change::{KEY_BYTES_MAX, ROW_BYTES_MAX};
use freshet_types::database::KeyedRow;
use freshet_types::row::Field;
use freshet_types::wire::Cursor;
use freshet_types::{Column, SqlError, SqlResult, SqlState, Table, key};
use freshet_value::format::write_text;
use freshet_value::locale::Locale;

use crate::memory::footprint;
use crate::scalar::{Expr, Scope};

/// A batch closes at this size, or at [`BATCH_ROWS_MAX`].
pub const BATCH_BYTES_MAX: usize = 1 << 20;
/// A statement that has no permit needs room for a longer row of its own making.
pub const UNCLAIMED_ROW_BYTES_MAX: usize = 32 << 10;

/// One field for each column. Nothing is copied.
pub fn fields<'a>(columns: &'a [Column], row: &'a [u8]) -> SqlResult<Vec<Field<'a>>> {
    let (mut cursor, mut fields) = (Cursor(row), Vec::with_capacity(columns.len()));
    for column in columns {
        fields.push(column.read(&mut cursor)?);
    }
    Ok(fields)
}

/// The primary key of a row that has all of its table's columns.
pub fn key_of(table: &Table, row: &[u8]) -> SqlResult<Vec<u8>> {
    let mut bytes = Vec::with_capacity(8 * table.primary_key.len());
    for &index in &table.primary_key {
        let mut cursor = Cursor(row);
        (0..index).try_for_each(|_| Field::decode(&mut cursor).map(drop))?;
        key::encode(&Field::decode(&mut cursor)?.to_value()?, table.columns[index].ty, &mut bytes);
    }
    check_size("key", bytes.len(), KEY_BYTES_MAX)?;
    Ok(bytes)
}

fn check_size(what: &str, bytes: usize, bytes_max: usize) -> SqlResult<()> {
    if bytes <= bytes_max {
        return Ok(());
    }
    let message = format!("{what} is too big: size {bytes}, maximum size {bytes_max}");
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}

#[derive(Default)]
pub struct RowBuilder {
    scratch: Vec<u8>,
    /// The next row is probably about as long as the last.
    last_bytes: usize,
}

impl RowBuilder {
    /// `values` has an expression for each of the table's columns.
    pub fn build(&mut self, table: &Table, values: &[Expr], scope: &Scope<'_>) -> SqlResult<Vec<u8>> {
        let (mut row, mut null_column) = (Vec::with_capacity(self.last_bytes.clamp(160, 4096) + 32), None);
        for (value, column) in values.iter().zip(&table.columns) {
            if !value.encode(scope, &mut self.scratch, &mut row)? && column.not_null {
                null_column = null_column.or(Some(&column.name));
            }
            check_size("row", row.len(), ROW_BYTES_MAX)?;
        }
        if let Some(name) = null_column {
            let message = format!(
                "null value in column \"{name}\" of relation \"{}\" violates not-null constraint",
                table.names().table
            );
            return Err(SqlError::new(SqlState::NOT_NULL_VIOLATION, message));
        }
        self.last_bytes = row.len();
        Ok(row)
    }
}

/// Whether much of a row that `values` have made was computed. What they only pass on is counted where it came from.
pub fn is_much_computed(row: &[u8], values: &[Expr], scope: &Scope<'_>) -> bool {
    fn given_bytes(value: &Expr, scope: &Scope<'_>) -> usize {
        match value {
            Expr::Cast { value, .. } => given_bytes(value, scope),
            Expr::Constant(_) | Expr::Parameter(_) | Expr::Column(_) => {
                value.value(scope).map_or(0, |it| footprint(&it))
            }
            _ => 0,
        }
    }
    row.len() > UNCLAIMED_ROW_BYTES_MAX
        && row.len() > UNCLAIMED_ROW_BYTES_MAX + values.iter().map(|value| given_bytes(value, scope)).sum::<usize>()
}

/// Rows on their way to or from the store.
#[derive(Default)]
pub struct Batch {
    pub rows: Vec<KeyedRow>,
    pub bytes: usize,
}

impl Batch {
    pub fn push(&mut self, row: KeyedRow) {
        self.bytes += row.key.len() + row.row.len();
        self.rows.push(row);
    }

    pub fn is_full(&self) -> bool {
        self.rows.len() >= BATCH_ROWS_MAX || self.bytes >= BATCH_BYTES_MAX
    }

    pub fn clear(&mut self) {
        self.rows.clear();
        self.bytes = 0;
    }
}

pub fn duplicate_key(table: &Table, row: &[u8]) -> SqlError {
    let values = table.decode_row(row).expect("we built the row");
    let (mut names, mut texts) = (Vec::new(), Vec::new());
    for &index in &table.primary_key {
        let mut text = Vec::new();
        write_text(&values[index], table.columns[index].ty, &mut text, Locale::c());
        names.push(table.columns[index].name.as_str());
        texts.push(String::from_utf8_lossy(&text).into_owned());
    }
    let message = format!("duplicate key value violates unique constraint \"{}_pkey\"", table.names().table);
    SqlError::new(SqlState::UNIQUE_VIOLATION, message).with_detail(format!(
        "Key ({})=({}) already exists.",
        names.join(", "),
        texts.join(", ")
    ))
}
