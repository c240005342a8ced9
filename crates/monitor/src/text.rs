//! Tables and sizes, as every command prints them.

use bytesize::ByteSize;

/// Left-aligned columns, each line ended. A row may be shorter than the header.
pub fn table(header: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let rows: Vec<_> = std::iter::once(header.iter().map(|title| title.to_string()).collect()).chain(rows).collect();
    let width = |column| rows.iter().filter_map(|row| row.get(column)).map(String::len).max().unwrap_or(0);
    let widths: Vec<usize> = (0..header.len()).map(width).collect();
    let line = |row: &Vec<String>| {
        let cells: Vec<_> = row.iter().zip(&widths).map(|(cell, &width)| format!("{cell:width$}")).collect();
        format!("{}\n", cells.join("  ").trim_end())
    };
    rows.iter().map(line).collect()
}

/// In decimal units, as flags take them.
pub fn size(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}
