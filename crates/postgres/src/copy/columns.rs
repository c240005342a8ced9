//! What a copy asks for of each row, and in which format.
//!
//! ```text
//! ctid | each column that the stream sends | two items for each generated column that is compared
//!      | one item if the key is doubted
//! ```

use freshet_pgwal::event::Tid;
use freshet_translate::Layout;
use freshet_translate::pgoutput::Datum;
use freshet_translate::schema::{Attribute, ColumnNumber, Obstacle, TableSchema};
use freshet_types::wire::Cursor;
use freshet_types::{Malformed, Type};
use freshet_value::format::type_of_oid;
use postgres_protocol::escape::escape_identifier;

use super::{doubted_key, generated};

/// The select list.
pub(super) fn list(table: &TableSchema) -> String {
    // A value that replicas will not hold is not asked for, since it may be too long for a row.
    let columns = table.columns.iter().map(|column| match column.unreadable_type {
        None => format!(", {}", escape_identifier(&column.name)),
        Some(_) => ", NULL".into(),
    });
    let checks = generated::comparisons(table).chain(doubted_key::probe(table));
    ["ctid".into()].into_iter().chain(columns).chain(checks).collect()
}

/// The column numbers that the source gives for the items which only check a row.
fn numbers_of_checks(table: &TableSchema) -> impl Iterator<Item = ColumnNumber> {
    generated::numbers(table).chain(table.doubted_key().map(|_| 0))
}

/// What keeps a table from being followed, by one row's values of those items.
pub(super) fn obstacle(table: &TableSchema, checks: &[Datum]) -> Option<Obstacle> {
    match table.doubted_key() {
        None => generated::obstacle(table, checks),
        Some(_) => match checks.split_last() {
            Some((Datum::Text(b"t"), compared)) => generated::obstacle(table, compared),
            probed => Some(doubted_key::obstacle(table, probed.map(|(last, _)| last))),
        },
    }
}

/// For each item of the list, whether it is best asked for in binary.
pub(super) fn are_binary(table: &TableSchema) -> Vec<bool> {
    let compared = numbers_of_checks(table).map(|_| false);
    [true].into_iter().chain(table.columns.iter().map(is_binary)).chain(compared).collect()
}

/// These are cheaper at both ends, and give just the value that their text would. A float does not,
/// since its text has only one NaN, and a table with no key finds its rows by their bytes.
fn is_binary(column: &Attribute) -> bool {
    use Type::{Bool, Bytea, Date, Int2, Int4, Int8, Timestamp, TimestampTz, Uuid};
    matches!(
        type_of_oid(column.type_oid),
        Some(Bool | Int2 | Int4 | Int8 | Date | Timestamp | TimestampTz | Uuid | Bytea)
    )
}

/// Whether copied rows end with a NULL in the place of the table's last column, which has been dropped. An update
/// that was streamed before the drop may have left that column "as before", and so takes its value from the copy.
pub(super) fn has_padding(table: &TableSchema) -> bool {
    let has_updates = !table.key.is_empty() || table.is_keyed_by_place();
    has_updates && table.columns.last().is_some_and(|last| last.number < table.columns_numbered)
}

/// The layout of copied rows, with the [padding](has_padding) if there is any.
pub(super) fn layout(table: &TableSchema) -> Layout {
    let mut layout = Layout::of(table);
    if let Some(mut padding) = layout.columns.last().cloned().filter(|_| has_padding(table)) {
        padding.number = table.columns_numbered;
        layout.columns.push(padding);
    }
    layout
}

/// Reads a `ctid`.
pub(super) fn place(bytes: &[u8], is_binary: bool) -> Option<Tid> {
    if !is_binary {
        return Tid::parse(bytes);
    }
    let (page, offset) = bytes.split_first_chunk()?;
    Some(Tid { page: u32::from_be_bytes(*page), offset: u16::from_be_bytes(offset.try_into().ok()?) })
}

/// Whether a RowDescription has the table's columns, and those that come in binary have their types.
pub(super) fn are_described(description: &[u8], table: &TableSchema) -> Result<bool, Malformed> {
    let (mut fields, mut numbers) = (Cursor(description), Vec::new());
    for _ in 0..u16::from_be_bytes(fields.array()?) {
        while fields.byte()? != 0 {}
        let (relation, number) = (u32::from_be_bytes(fields.array()?), u16::from_be_bytes(fields.array()?));
        let (type_oid, _size_and_modifier) = (u32::from_be_bytes(fields.array()?), fields.array::<6>()?);
        let is_binary = fields.array()? != [0, 0];
        let is_retyped = is_binary && table.column(number).is_some_and(|column| column.type_oid != type_oid);
        if ![0, table.oid].contains(&relation) || is_retyped {
            return Ok(false);
        }
        numbers.push(number);
    }
    let sent = table.columns.iter().map(|column| if column.unreadable_type.is_none() { column.number } else { 0 });
    Ok(numbers.into_iter().skip(1).eq(sent.chain(numbers_of_checks(table))))
}
