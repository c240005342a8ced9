//! Rows out of the bytes that COPY receives, however those were cut into messages.

use std::ops::Range;

use freshet_sql::statement::OutputColumn;
use freshet_sql::syntax::copy_options::{Header, Layout, Options};
use freshet_types::{SqlError, SqlResult, SqlState, Value};
use freshet_value::format::{Format, parse_binary};
use freshet_value::locale::Locale;

use super::fields::{Field, fields};
use super::{BINARY_SIGNATURE, bad_format};
use crate::client::MESSAGE_BYTES_MAX;

/// A row may be as long here as in any other message.
const LINE_BYTES_MAX: usize = MESSAGE_BYTES_MAX;

pub struct Decoder<'a> {
    options: &'a Options,
    locale: &'a Locale,
    columns: Vec<OutputColumn>,
    force_not_null: Vec<bool>,
    force_null: Vec<bool>,
    buffer: Vec<u8>,
    /// `buffer[..start]` is decoded, and `buffer[start..scanned]` is known to hold no end of a line.
    start: usize,
    scanned: usize,
    /// Whether `scanned` is inside quotes.
    quoted: bool,
    /// How the first line ended. As in PostgreSQL's `CopyReadLineText`, every other must end alike.
    line_ending: Option<&'static str>,
    lines: u64,
    stage: Stage,
    /// No more input will come.
    finished: bool,
}

#[derive(PartialEq)]
enum Stage {
    Header,
    Rows,
    /// The data has said that it is over.
    Ended,
}

impl<'a> Decoder<'a> {
    pub fn new(options: &'a Options, columns: &[OutputColumn], locale: &'a Locale) -> SqlResult<Decoder<'a>> {
        let has_header = options.layout == Layout::Binary || options.header != Header::Absent;
        let names = Vec::from_iter(columns.iter().map(|column| column.name.as_str()));
        Ok(Decoder {
            options,
            locale,
            columns: columns.to_vec(),
            force_not_null: options.force_not_null.among(&names)?,
            force_null: options.force_null.among(&names)?,
            buffer: Vec::new(),
            start: 0,
            scanned: 0,
            quoted: false,
            line_ending: None,
            lines: 0,
            stage: if has_header { Stage::Header } else { Stage::Rows },
            finished: false,
        })
    }

    pub fn push(&mut self, data: &[u8]) {
        self.buffer.drain(..self.start);
        (self.start, self.scanned) = (0, self.scanned - self.start);
        self.buffer.extend_from_slice(data);
    }

    pub fn finish(&mut self) {
        self.finished = true;
    }

    /// The number, from 1, of the line that is being read.
    pub fn line(&self) -> u64 {
        self.lines + 1
    }

    /// `None` until more is pushed.
    pub fn next_row(&mut self) -> SqlResult<Option<Vec<Value>>> {
        let row = if self.options.layout == Layout::Binary { self.binary_row()? } else { self.text_row()? };
        if row.is_none() && self.buffer.len() - self.start > LINE_BYTES_MAX {
            let message = format!("a row of COPY data is longer than {LINE_BYTES_MAX} bytes");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        self.lines += u64::from(row.is_some());
        Ok(row)
    }

    fn consume(&mut self, end: usize) {
        (self.start, self.scanned) = (end, end);
    }

    fn text_row(&mut self) -> SqlResult<Option<Vec<Value>>> {
        let is_csv = self.options.layout == Layout::Csv;
        while self.stage != Stage::Ended {
            let Some(line) = self.next_line()? else { return Ok(None) };
            let has_ending = line.end < self.start;
            match (&self.buffer[line], &self.stage) {
                (b"\\.", _) if !is_csv || has_ending => self.stage = Stage::Ended,
                (line, Stage::Header) => {
                    self.check_header(line)?;
                    (self.stage, self.lines) = (Stage::Rows, 1);
                }
                (line, _) => return self.values(line).map(Some),
            }
        }
        // From 18 PostgreSQL takes that line for a value, but an older psql still ends its data with one.
        if is_csv && !self.buffer[self.start..].trim_ascii().is_empty() {
            return Err(bad_format("received copy data after end-of-copy marker")
                .with_hint("If the line \\. is a value, put it in quotes."));
        }
        self.consume(self.buffer.len());
        Ok(None)
    }

    /// Consumes a line, and returns where it is, less its ending.
    fn next_line(&mut self) -> SqlResult<Option<Range<usize>>> {
        let Options { layout, quote, escape, .. } = *self.options;
        let (csv, start) = (layout == Layout::Csv, self.start);
        loop {
            let escapes = |byte| if csv { self.quoted && byte == escape && escape != quote } else { byte == b'\\' };
            let ending = match self.buffer[self.scanned..] {
                [] if self.finished && self.scanned > start => "",
                [] => return Ok(None),
                [byte] if !self.finished && (byte == b'\r' || escapes(byte)) => return Ok(None),
                [byte, _, ..] if escapes(byte) => {
                    self.scanned += 2;
                    continue;
                }
                [b'\r', b'\n', ..] if !self.quoted => "\r\n",
                [b'\n', ..] if !self.quoted => "\n",
                [b'\r', ..] if !self.quoted => "\r",
                [byte, ..] => {
                    self.quoted ^= csv && byte == quote;
                    self.scanned += 1;
                    continue;
                }
            };
            if !ending.is_empty() && *self.line_ending.get_or_insert(ending) != ending {
                let is_newline = ending == "\n" || self.line_ending == Some("\r");
                let stray = if is_newline { "newline" } else { "carriage return" };
                return Err(bad_format(format!("literal {stray} found in data"))
                    .with_hint("End every line as the first ends, and escape or quote what belongs to a value."));
            }
            let line = start..self.scanned;
            self.consume(line.end + ending.len());
            return Ok(Some(line));
        }
    }

    fn check_header(&self, line: &[u8]) -> SqlResult<()> {
        if self.options.header != Header::Match {
            return Ok(());
        }
        let names = fields(line, self.options).take(self.columns.len() + 1).collect::<SqlResult<Vec<_>>>()?;
        let matches = names.iter().map(|name| &*name.text).eq(self.columns.iter().map(|column| column.name.as_bytes()));
        if matches { Ok(()) } else { Err(bad_format("the header line does not name the columns")) }
    }

    fn values(&self, line: &[u8]) -> SqlResult<Vec<Value>> {
        let (mut fields, mut row) = (fields(line, self.options), Vec::with_capacity(self.columns.len()));
        for (index, OutputColumn { name, ty }) in self.columns.iter().enumerate() {
            let Field { text, null } =
                fields.next().ok_or_else(|| bad_format(format!("missing data for column \"{name}\"")))??;
            let null = match null {
                true => !self.force_not_null[index],
                false => self.force_null[index] && *text == *self.options.null.as_bytes(),
            };
            row.push(if null { Value::Null } else { Format::Text.parse(&text, *ty, self.locale)? });
        }
        if fields.next().is_some() && !(row.is_empty() && line.is_empty()) {
            return Err(bad_format("extra data after last expected column"));
        }
        Ok(row)
    }

    fn binary_row(&mut self) -> SqlResult<Option<Vec<Value>>> {
        let mut rest = &self.buffer[self.start..];
        match self.stage {
            Stage::Header if binary_header(&mut rest)? => self.stage = Stage::Rows,
            Stage::Header if self.finished => return Err(bad_format("COPY file signature not recognized")),
            Stage::Header => return Ok(None),
            Stage::Rows if rest.starts_with(&(-1i16).to_be_bytes()) => (self.stage, rest) = (Stage::Ended, &rest[2..]),
            _ if rest.is_empty() => return Ok(None),
            Stage::Ended => return Err(bad_format("received copy data after EOF marker")),
            Stage::Rows => {
                let Some(fields) = binary_fields(&mut rest, self.columns.len())? else {
                    return if self.finished { Err(bad_format("unexpected EOF in COPY data")) } else { Ok(None) };
                };
                let value = |(field, column): (Option<&[u8]>, &OutputColumn)| {
                    field.map_or(Ok(Value::Null), |bytes| parse_binary(bytes, column.ty))
                };
                let row = fields.into_iter().zip(&self.columns).map(value).collect::<SqlResult<_>>()?;
                self.consume(self.buffer.len() - rest.len());
                return Ok(Some(row));
            }
        }
        self.consume(self.buffer.len() - rest.len());
        self.binary_row()
    }
}

fn take<const N: usize>(rest: &mut &[u8]) -> Option<[u8; N]> {
    rest.split_off(..N)?.try_into().ok()
}

/// Takes the header, if it is all there.
fn binary_header(rest: &mut &[u8]) -> SqlResult<bool> {
    let (Some(signature), Some(flags), Some(extension)) = (take(rest), take(rest), take(rest)) else {
        return Ok(false);
    };
    // The upper half of the flags marks features that a reader must not ignore.
    if signature != *BINARY_SIGNATURE || u32::from_be_bytes(flags) >> 16 != 0 {
        return Err(bad_format("COPY file signature not recognized"));
    }
    Ok(rest.split_off(..u32::from_be_bytes(extension) as usize).is_some())
}

/// Takes a row, if it is all there. A field of `None` is NULL.
fn binary_fields<'a>(rest: &mut &'a [u8], expected: usize) -> SqlResult<Option<Vec<Option<&'a [u8]>>>> {
    let Some(count) = take(rest).map(i16::from_be_bytes) else { return Ok(None) };
    if usize::try_from(count) != Ok(expected) {
        return Err(bad_format(format!("row field count is {count}, expected {expected}")));
    }
    let mut fields = Vec::with_capacity(expected);
    for _ in 0..expected {
        let field = match take(rest).map(i32::from_be_bytes) {
            Some(..-1) => return Err(bad_format("invalid field size")),
            Some(-1) => Some(None),
            length => length.and_then(|length| rest.split_off(..length as usize)).map(Some),
        };
        let Some(field) = field else { return Ok(None) };
        fields.push(field);
    }
    Ok(Some(fields))
}
