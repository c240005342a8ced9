//! Rows as COPY writes them.

use freshet_sql::statement::OutputColumn;
use freshet_sql::syntax::copy_options::{Header, Layout, Options};
use freshet_types::{SqlResult, Value};
use freshet_value::format::{Format, write_text};
use freshet_value::locale::Locale;

use super::BINARY_SIGNATURE;
use super::fields::ESCAPES;

pub struct Encoder<'a> {
    options: &'a Options,
    locale: &'a Locale,
    columns: Vec<OutputColumn>,
    force_quote: Vec<bool>,
    /// One value, before it is escaped.
    text: Vec<u8>,
}

impl<'a> Encoder<'a> {
    pub fn new(options: &'a Options, columns: &[OutputColumn], locale: &'a Locale) -> SqlResult<Encoder<'a>> {
        let format = if options.layout == Layout::Binary { Format::Binary } else { Format::Text };
        columns.iter().try_for_each(|column| format.check_writable(column.ty, locale))?;
        let force_quote =
            options.force_quote.among(&Vec::from_iter(columns.iter().map(|column| column.name.as_str())))?;
        Ok(Encoder { options, locale, columns: columns.to_vec(), force_quote, text: Vec::new() })
    }

    pub fn has_header(&self) -> bool {
        self.options.layout == Layout::Binary || self.options.header != Header::Absent
    }

    pub fn header(&self, out: &mut Vec<u8>) {
        if self.options.layout == Layout::Binary {
            // No flags, and no extension.
            return out.extend(BINARY_SIGNATURE.iter().chain(&[0; 8]));
        }
        for (index, column) in self.columns.iter().enumerate() {
            out.extend((index > 0).then_some(self.options.delimiter));
            self.field(column.name.as_bytes(), false, out);
        }
        out.push(b'\n');
    }

    pub fn row(&mut self, row: &[Value], out: &mut Vec<u8>) {
        if self.options.layout == Layout::Binary {
            out.extend((row.len() as u16).to_be_bytes());
            let values = row.iter().zip(&self.columns);
            return values.for_each(|(value, column)| Format::Binary.write_counted(value, column.ty, out, self.locale));
        }
        for (index, value) in row.iter().enumerate() {
            out.extend((index > 0).then_some(self.options.delimiter));
            if value.is_null() {
                out.extend_from_slice(self.options.null.as_bytes());
                continue;
            }
            self.text.clear();
            write_text(value, self.columns[index].ty, &mut self.text, self.locale);
            self.field(&self.text, self.force_quote[index], out);
        }
        out.push(b'\n');
    }

    fn field(&self, text: &[u8], force_quote: bool, out: &mut Vec<u8>) {
        let Options { layout, delimiter, quote, escape, .. } = *self.options;
        if layout == Layout::Text {
            for &byte in text {
                match ESCAPES.iter().find(|(_, meaning)| byte < b' ' && *meaning == byte) {
                    Some(&(letter, _)) => out.extend([b'\\', letter]),
                    None if byte == b'\\' || byte == delimiter => out.extend([b'\\', byte]),
                    None => out.push(byte),
                }
            }
            return;
        }
        let ambiguous = text == self.options.null.as_bytes() || (self.columns.len() == 1 && text == b"\\.");
        if !force_quote && !ambiguous && !text.iter().any(|byte| [delimiter, quote, b'\n', b'\r'].contains(byte)) {
            return out.extend_from_slice(text);
        }
        out.push(quote);
        for &byte in text {
            out.extend((byte == quote || byte == escape).then_some(escape));
            out.push(byte);
        }
        out.push(quote);
    }
}

pub fn binary_trailer(out: &mut Vec<u8>) {
    out.extend((-1i16).to_be_bytes());
}
