//! Results as RowDescription and DataRow messages.

use std::borrow::Cow;
use std::fmt;

use async_trait::async_trait;
use freshet_sql::plan::Tag;
use freshet_sql::statement::{OutputColumn, RowSink, Signature};
use freshet_types::row::Field;
use freshet_types::{Lsn, SqlError, SqlResult, SqlState, Value};
use freshet_value::format::{Format, type_modifier, type_oid, type_size};
use freshet_value::locale::Locale;

use crate::client::{Replies, Severity, protocol_violation, put_message};

#[derive(Clone, Copy)]
pub enum Call<'a> {
    /// `alone` if the query has no other statement.
    Simple { alone: bool },
    /// The client knows the columns already.
    Extended { formats: &'a Formats, signature: &'a Signature, parameters: &'a [Value] },
}

/// A command's tag.
pub enum Outcome {
    Data(Tag),
    Copied(u64),
    Done(&'static str),
}

impl Outcome {
    /// How many rows the command has given or changed.
    pub fn rows(&self) -> u64 {
        match *self {
            Outcome::Data(tag) => tag.rows(),
            Outcome::Copied(rows) => rows,
            Outcome::Done(_) => 0,
        }
    }

    /// The tag with which a portal that has given all its rows answers a further Execute.
    pub fn without_rows(&self) -> Tag {
        match *self {
            Outcome::Data(tag) => tag.with_rows(0),
            Outcome::Copied(_) => Tag::counted("COPY", 0),
            Outcome::Done(command) => Tag::plain(command),
        }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Outcome::Data(tag) => tag.fmt(f),
            Outcome::Copied(rows) => write!(f, "COPY {rows}"),
            Outcome::Done(tag) => f.write_str(tag),
        }
    }
}

/// What Bind's format codes say: there are none for text throughout, one for all values, or one for each.
pub enum Formats {
    All(Format),
    Each(Vec<Format>),
}

impl Formats {
    pub fn new(codes: &[[u8; 2]], values: usize, what: &str) -> SqlResult<Formats> {
        if codes.len() > 1 && codes.len() != values {
            let message = format!("bind message has {} {what} formats but needs {values}", codes.len());
            return Err(protocol_violation(message));
        }
        let format = |code: &[u8; 2]| match i16::from_be_bytes(*code) {
            0 => Ok(Format::Text),
            1 => Ok(Format::Binary),
            code => Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("unsupported format code: {code}"))),
        };
        match codes {
            [] => Ok(Formats::All(Format::Text)),
            [first, rest @ ..] if rest.iter().all(|code| code == first) => format(first).map(Formats::All),
            _ => codes.iter().map(format).collect::<SqlResult<_>>().map(Formats::Each),
        }
    }

    pub fn text() -> &'static Formats {
        &Formats::All(Format::Text)
    }

    pub fn of(&self, index: usize) -> Format {
        match self {
            Formats::All(format) => *format,
            Formats::Each(formats) => formats[index],
        }
    }
}

/// Appends a RowDescription. It is written in place, since libpq asks for one with every execution.
pub fn put_description(out: &mut Vec<u8>, columns: &[OutputColumn], formats: &Formats) {
    put_message(out, b'T', |out| {
        out.extend((columns.len() as u16).to_be_bytes());
        for (index, OutputColumn { name, ty }) in columns.iter().enumerate() {
            out.extend_from_slice(name.as_bytes());
            // The name's end, and no table's oid or column.
            out.extend([0; 7]);
            out.extend(type_oid(*ty).to_be_bytes());
            out.extend(type_size(*ty).to_be_bytes());
            out.extend(type_modifier(*ty).to_be_bytes());
            out.extend(i16::from(formats.of(index) == Format::Binary).to_be_bytes());
        }
    });
}

fn put_row(out: &mut Vec<u8>, row: &[Value], columns: &[OutputColumn], formats: &Formats, locale: &Locale) {
    assert_eq!(row.len(), columns.len(), "a row has the columns that were described");
    put_message(out, b'D', |out| {
        out.extend((row.len() as u16).to_be_bytes());
        for (index, (value, column)) in row.iter().zip(columns).enumerate() {
            formats.of(index).write_counted(value, column.ty, out, locale);
        }
    });
}

pub struct RowWriter<'a> {
    replies: &'a Replies,
    columns: Cow<'a, [OutputColumn]>,
    formats: &'a Formats,
    locale: &'a Locale,
    announces: bool,
    notices: bool,
}

impl<'a> RowWriter<'a> {
    /// For a client that learns the columns along with the rows.
    pub fn announcing(replies: &'a Replies, notices: bool, locale: &'a Locale) -> RowWriter<'a> {
        RowWriter { replies, columns: Cow::default(), formats: Formats::text(), announces: true, notices, locale }
    }

    pub fn described(
        replies: &'a Replies,
        columns: &'a [OutputColumn],
        formats: &'a Formats,
        notices: bool,
        locale: &'a Locale,
    ) -> Self {
        RowWriter { replies, columns: columns.into(), formats, announces: false, notices, locale }
    }

    fn begin_rows(&self, rests_on: Lsn) -> SqlResult<()> {
        for (index, column) in self.columns.iter().enumerate() {
            self.formats.of(index).check_writable(column.ty, self.locale)?;
        }
        self.replies.rest_on(rests_on);
        Ok(())
    }

    /// Appends a row whose values still lie where they were read. After an error nothing has been appended.
    fn put_fields(&self, out: &mut Vec<u8>, row: &[Field<'_>]) -> SqlResult<()> {
        assert_eq!(row.len(), self.columns.len(), "a row has the columns that were described");
        let (start, mut outcome) = (out.len(), Ok(()));
        put_message(out, b'D', |out| {
            out.extend((row.len() as u16).to_be_bytes());
            outcome = row.iter().zip(&*self.columns).enumerate().try_for_each(|(index, (field, column))| {
                self.formats.of(index).write_field(*field, column.ty, out, self.locale)
            });
        });
        Ok(outcome.inspect_err(|_| out.truncate(start))?)
    }
}

#[async_trait]
impl RowSink for RowWriter<'_> {
    fn describe(&mut self, columns: &[OutputColumn]) {
        if std::mem::take(&mut self.announces) {
            self.replies.withhold();
            self.replies.append(|out| put_description(out, columns, self.formats));
            self.columns = columns.to_vec().into();
        }
    }

    async fn rows(&mut self, rows: &[Vec<Value>], rests_on: Lsn) -> SqlResult<()> {
        self.begin_rows(rests_on)?;
        for row in rows {
            if self.replies.append(|out| put_row(out, row, &self.columns, self.formats, self.locale)) {
                self.replies.flush().await?;
            }
        }
        Ok(())
    }

    fn take_answer(&mut self, columns: &[OutputColumn], rows: &[&[Field<'_>]], rests_on: Lsn) -> Option<SqlResult<()>> {
        self.describe(columns);
        let mut outcome = if rows.is_empty() { Ok(()) } else { self.begin_rows(rests_on) };
        if outcome.is_ok() {
            self.replies.append(|out| outcome = rows.iter().try_for_each(|row| self.put_fields(out, row)));
        }
        Some(outcome)
    }

    fn is_client(&self) -> bool {
        true
    }

    fn notice(&mut self, message: String) {
        if self.notices {
            self.replies.withhold();
            self.replies.report(Severity::Notice, &SqlError::new(SqlState::SUCCESSFUL_COMPLETION, message));
        }
    }
}
