//! COPY's options, checked against each other.

use std::collections::BTreeMap;

use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::format::parse_text;
use freshet_value::locale::Locale;

use crate::error::syntax_error;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    From,
    To,
}

/// What follows an option's name.
pub enum Argument {
    None,
    Text(String),
    Columns(Columns),
}

#[derive(Debug)]
pub enum Columns {
    All,
    Named(Vec<String>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Header {
    Absent,
    Present,
    /// Present, and it must name the columns.
    Match,
}

#[derive(Debug)]
pub struct Options {
    pub layout: Layout,
    pub header: Header,
    pub delimiter: u8,
    pub null: String,
    pub quote: u8,
    pub escape: u8,
    pub force_quote: Columns,
    pub force_not_null: Columns,
    pub force_null: Columns,
}

impl Options {
    pub fn new(list: Vec<(String, Argument)>, direction: Direction) -> SqlResult<Options> {
        let count = list.len();
        let mut given = Given(list.into_iter().collect());
        if given.0.len() < count {
            return Err(syntax_error("conflicting or redundant options"));
        }
        let layout = match given.text("format")?.as_deref() {
            None | Some("text") => Layout::Text,
            Some("csv") => Layout::Csv,
            Some("binary") => Layout::Binary,
            Some(other) => return Err(invalid(format!("COPY format \"{other}\" not recognized"))),
        };
        given.check_fit(layout, direction)?;
        // Nothing is left to freeze later, so every COPY is as good as frozen.
        given.switch("freeze")?;
        if let Some(name) = given.text("encoding")?.filter(|name| !name.replace('-', "").eq_ignore_ascii_case("utf8")) {
            return Err(SqlError::unsupported(format_args!("the encoding \"{name}\"")));
        }
        let (csv, quote) = (layout == Layout::Csv, given.byte("quote")?.unwrap_or(b'"'));
        let options = Options {
            layout,
            header: given.header(direction)?,
            delimiter: given.byte("delimiter")?.unwrap_or(if csv { b',' } else { b'\t' }),
            null: given.text("null")?.unwrap_or_else(|| if csv { "" } else { "\\N" }.to_owned()),
            quote,
            escape: given.byte("escape")?.unwrap_or(quote),
            force_quote: given.columns("force_quote")?,
            force_not_null: given.columns("force_not_null")?,
            force_null: given.columns("force_null")?,
        };
        match given.0.keys().next() {
            Some(name) => Err(syntax_error(format!("option \"{name}\" not recognized"))),
            None => options.check_unambiguous().map(|()| options),
        }
    }

    fn check_unambiguous(&self) -> SqlResult<()> {
        let Options { layout, delimiter, quote, .. } = *self;
        let (csv, null) = (layout == Layout::Csv, self.null.as_bytes());
        let taken =
            if csv { delimiter == quote } else { matches!(delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9') };
        if taken || matches!(delimiter, b'\r' | b'\n') {
            return Err(invalid(format!("COPY delimiter cannot be {:?}", char::from(delimiter))));
        }
        if null.iter().any(|&byte| matches!(byte, b'\r' | b'\n') || byte == delimiter || (csv && byte == quote)) {
            return Err(invalid("COPY null representation cannot hold a line break, the delimiter or the quote"));
        }
        Ok(())
    }
}

impl Columns {
    /// Whether each of the columns that have these names is meant.
    pub fn among(&self, columns: &[&str]) -> SqlResult<Vec<bool>> {
        let Columns::Named(names) = self else { return Ok(vec![true; columns.len()]) };
        if let Some(name) = names.iter().find(|&name| !columns.contains(&name.as_str())) {
            let message = format!("column \"{name}\" is not referenced by COPY");
            return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        Ok(columns.iter().map(|column| names.iter().any(|name| name == column)).collect())
    }
}

/// The options that have not been read yet.
struct Given(BTreeMap<String, Argument>);

impl Given {
    fn check_fit(&self, layout: Layout, direction: Direction) -> SqlResult<()> {
        let fits = |name: &str| match name {
            "delimiter" | "null" | "header" => layout != Layout::Binary,
            "quote" | "escape" => layout == Layout::Csv,
            "force_quote" => layout == Layout::Csv && direction == Direction::To,
            "force_not_null" | "force_null" => layout == Layout::Csv && direction == Direction::From,
            _ => true,
        };
        let misfit = self.0.keys().find(|name| !fits(name));
        misfit.map_or(Ok(()), |name| {
            Err(SqlError::unsupported(format_args!("{name} in this format or direction of COPY")))
        })
    }

    fn text(&mut self, name: &str) -> SqlResult<Option<String>> {
        match self.0.remove(name) {
            None => Ok(None),
            Some(Argument::Text(text)) => Ok(Some(text)),
            Some(_) => Err(syntax_error(format!("{name} requires a parameter"))),
        }
    }

    fn byte(&mut self, name: &str) -> SqlResult<Option<u8>> {
        match self.text(name)?.as_deref().map(str::as_bytes) {
            None => Ok(None),
            Some(&[byte]) => Ok(Some(byte)),
            Some(_) => Err(SqlError::unsupported(format_args!("a COPY {name} that is not a single byte"))),
        }
    }

    fn switch(&mut self, name: &str) -> SqlResult<bool> {
        if matches!(self.0.get(name), Some(Argument::None)) {
            return Ok(self.0.remove(name).is_some());
        }
        let value = self.text(name)?.map(|text| parse_text(&text, Type::Bool, Locale::c())).transpose();
        let value = value.map_err(|_| syntax_error(format!("{name} requires a Boolean value")))?;
        Ok(value == Some(Value::Bool(true)))
    }

    fn header(&mut self, direction: Direction) -> SqlResult<Header> {
        if direction == Direction::From && matches!(self.0.get("header"), Some(Argument::Text(text)) if text == "match")
        {
            self.0.remove("header");
            return Ok(Header::Match);
        }
        Ok(if self.switch("header")? { Header::Present } else { Header::Absent })
    }

    fn columns(&mut self, name: &str) -> SqlResult<Columns> {
        match self.0.remove(name) {
            None => Ok(Columns::Named(Vec::new())),
            Some(Argument::Columns(columns)) => Ok(columns),
            Some(_) => Err(invalid(format!("argument to option \"{name}\" must be a list of column names"))),
        }
    }
}

fn invalid(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
}
