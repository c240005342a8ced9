//! The last argument of `ts_headline`, as in `MaxWords=7, StartSel="<em class='hit'>"`.

use freshet_types::{SqlError, SqlResult, SqlState};

/// PostgreSQL holds the length of a mark in 16 bits.
const MARK_BYTES_MAX: usize = i16::MAX as usize;

pub(super) struct Options {
    pub words_min: i32,
    pub words_max: i32,
    /// A headline does not end with a word of so few bytes.
    pub short_word: i32,
    pub fragments_max: i32,
    pub highlights_all: bool,
    pub start_mark: String,
    pub stop_mark: String,
    pub delimiter: String,
}

fn invalid(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

impl Options {
    pub fn parse(text: &str) -> SqlResult<Options> {
        let mut options = Options {
            words_min: 15,
            words_max: 35,
            short_word: 3,
            fragments_max: 0,
            highlights_all: false,
            start_mark: "<b>".into(),
            stop_mark: "</b>".into(),
            delimiter: " ... ".into(),
        };
        let refusal = || SqlError::unsupported(format_args!("the headline options \"{text:.80}\""));
        let mut rest = text;
        loop {
            rest = rest.trim_start_matches(|it: char| it.is_ascii_whitespace() || it == ',');
            if rest.is_empty() {
                return options.checked();
            }
            let (name, after) = rest.split_once('=').ok_or_else(refusal)?;
            rest = after.trim_ascii_start();
            let (value, name) = (take_value(&mut rest).ok_or_else(refusal)?, name.trim_ascii_end());
            let number = || value.parse::<i32>().map_err(|_| refusal());
            // PostgreSQL prints a bare number anew.
            let mark = || {
                let is_kept =
                    value.len() <= MARK_BYTES_MAX && value.parse::<i32>().ok().is_none_or(|it| it.to_string() == value);
                is_kept.then(|| value.clone()).ok_or_else(refusal)
            };
            match &*name.to_ascii_lowercase() {
                "minwords" => options.words_min = number()?,
                "maxwords" => options.words_max = number()?,
                "shortword" => options.short_word = number()?,
                "maxfragments" => options.fragments_max = number()?,
                "highlightall" => {
                    options.highlights_all =
                        ["1", "on", "true", "t", "y", "yes"].contains(&&*mark()?.to_ascii_lowercase());
                }
                "startsel" => options.start_mark = mark()?,
                "stopsel" => options.stop_mark = mark()?,
                "fragmentdelimiter" => options.delimiter = mark()?,
                other if other.contains(|it: char| !it.is_ascii_alphanumeric()) => return Err(refusal()),
                _ => return Err(invalid(format!("unrecognized headline parameter: \"{name}\""))),
            }
        }
    }

    fn checked(self) -> SqlResult<Options> {
        match self {
            Options { highlights_all: true, .. } => Ok(self),
            _ if self.words_min >= self.words_max => Err(invalid("MinWords must be less than MaxWords")),
            Options { words_min: ..=0, .. } => Err(invalid("MinWords must be positive")),
            Options { short_word: ..0, .. } => Err(invalid("ShortWord must be >= 0")),
            Options { fragments_max: ..0, .. } => Err(invalid("MaxFragments must be >= 0")),
            _ => Ok(self),
        }
    }
}

/// Takes a value, which may be quoted. See PostgreSQL's `deserialize_deflist`.
fn take_value(rest: &mut &str) -> Option<String> {
    let text = rest.strip_prefix('E').filter(|after| after.starts_with('\'')).unwrap_or(rest);
    let mut characters = text.chars();
    let quote = characters.next()?;
    if !matches!(quote, '\'' | '"') {
        let length = characters.as_str().find(|it: char| it.is_ascii_whitespace() || it == ',');
        let value;
        (value, *rest) = text.split_at(length.map_or(text.len(), |length| quote.len_utf8() + length));
        return Some(value.to_owned());
    }
    let mut value = String::new();
    loop {
        let character = characters.next()?;
        if (character == quote || character == '\\' && quote == '\'') && characters.as_str().starts_with(character) {
            characters.next();
        } else if character == quote {
            *rest = characters.as_str();
            return Some(value);
        }
        value.push(character);
    }
}
