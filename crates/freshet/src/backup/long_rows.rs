//! Saves a row whose line is longer than COPY takes.
//!
//! A row within the primary's limit can print at several times its size: an array doubles each backslash,
//! and COPY doubles it again. Such a row is loaded in pieces into a table of its own, and put together by SQL.

use std::io::{self, Write};

use super::catalog::Relation;

/// Every release loads a line of this length.
pub const LINE_BYTES_MAX: usize = 32 << 20;
const PIECE_BYTES: usize = 1 << 20;

/// Writes statements that add the row to the table. `line` is in COPY's text format.
pub fn save(table: &Relation, line: &[u8], out: &mut impl Write) -> io::Result<()> {
    let schema = "\"freshet backup\"";
    writeln!(out, "CREATE SCHEMA {schema}; CREATE TABLE {schema}.pieces (field int, place int, piece text);")?;
    writeln!(out, "COPY {schema}.pieces FROM STDIN;")?;
    for (field, mut rest) in line.strip_suffix(b"\n").unwrap_or(line).split(|&byte| byte == b'\t').enumerate() {
        for place in 0.. {
            let piece;
            (piece, rest) = rest.split_at(end_of_piece(rest));
            out.write_all(&[format!("{field}\t{place}\t").as_bytes(), piece, b"\n"].concat())?;
            if rest.is_empty() {
                break;
            }
        }
    }
    let values = table.columns.iter().enumerate().map(|(field, column)| {
        let text = format!("SELECT string_agg(piece, '' ORDER BY place) FROM {schema}.pieces WHERE field = {field}");
        format!("({text})::{}", column.type_name)
    });
    writeln!(out, "\\.\nINSERT INTO {table} SELECT {};", Vec::from_iter(values).join(", "))?;
    writeln!(out, "DROP TABLE {schema}.pieces; DROP SCHEMA {schema};")
}

/// A piece ends neither within a character, nor between a backslash and the byte that it escapes.
fn end_of_piece(field: &[u8]) -> usize {
    let (mut end, is_continuation) = (0, |byte: u8| byte >> 6 == 0b10);
    while let Some(&byte) = field.get(end).filter(|&&byte| end < PIECE_BYTES || is_continuation(byte)) {
        end += if byte == b'\\' { 2 } else { 1 };
    }
    end.min(field.len())
}
