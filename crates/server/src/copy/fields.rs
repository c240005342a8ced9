//! The fields of one line of text or CSV, with quotes and escapes undone.

use std::borrow::Cow;

use freshet_sql::syntax::copy_options::{Layout, Options};
use freshet_types::SqlResult;

use super::bad_format;

/// Each letter that may follow a backslash in the text format, and the byte that it means.
pub const ESCAPES: [(u8, u8); 6] = [(b'b', 8), (b't', b'\t'), (b'n', b'\n'), (b'v', 11), (b'f', 12), (b'r', b'\r')];

pub struct Field<'a> {
    pub text: Cow<'a, [u8]>,
    /// It is written exactly as NULL is.
    pub null: bool,
}

/// A line has at least one.
pub fn fields<'a>(line: &'a [u8], options: &Options) -> impl Iterator<Item = SqlResult<Field<'a>>> {
    let (csv, mut rest) = (options.layout == Layout::Csv, Some(line));
    let special = if csv { options.quote } else { b'\\' };
    std::iter::from_fn(move || {
        let line = rest.take()?;
        let plain = line.iter().position(|&byte| byte == options.delimiter || byte == special).unwrap_or(line.len());
        let unescaped = match line.get(plain) == Some(&special) {
            false => Ok((Cow::from(&line[..plain]), plain)),
            true if csv => unquote(line, options),
            true => unescape(line, options.delimiter),
        };
        Some(unescaped.map(|(text, length)| {
            rest = line.get(length + 1..);
            Field { text, null: line[..length] == *options.null.as_bytes() }
        }))
    })
}

/// The first field of a line of text, and how much of the line it takes.
fn unescape(line: &[u8], delimiter: u8) -> SqlResult<(Cow<'_, [u8]>, usize)> {
    let (mut text, mut rest) = (Vec::new(), line);
    loop {
        let (byte, length) = match *rest {
            [b'\\', b'0'..=b'7', ..] => number(rest, 1, 8),
            [b'\\', b'x', digit, ..] if digit.is_ascii_hexdigit() => number(rest, 2, 16),
            [b'\\', b'.', ..] => return Err(bad_format("end-of-copy marker is not alone on its line")),
            [b'\\'] => return Err(bad_format("the data ends with a backslash")),
            [b'\\', other, ..] => (ESCAPES.iter().find(|escape| escape.0 == other).map_or(other, |escape| escape.1), 2),
            [byte, ..] if byte != delimiter => (byte, 1),
            _ => return Ok((text.into(), line.len() - rest.len())),
        };
        text.push(byte);
        rest = &rest[length..];
    }
}

/// The byte whose digits follow a prefix, and the length of the whole escape, which is four at most.
fn number(escape: &[u8], prefix: usize, radix: u32) -> (u8, usize) {
    let digits = escape.iter().take(4).skip(prefix).map_while(|&digit| char::from(digit).to_digit(radix));
    let (value, length) = digits.fold((0, prefix), |(value, length), digit| (value * radix + digit, length + 1));
    (value as u8, length)
}

/// The first field of a line of CSV, and how much of the line it takes.
fn unquote<'a>(line: &[u8], options: &Options) -> SqlResult<(Cow<'a, [u8]>, usize)> {
    let Options { delimiter, quote, escape, .. } = *options;
    let (mut text, mut at, mut quoted) = (Vec::new(), 0, false);
    loop {
        match line[at..] {
            [first, next, ..] if quoted && first == escape && (next == quote || next == escape) => {
                text.push(next);
                at += 1;
            }
            [byte, ..] if byte == quote => quoted = !quoted,
            [byte, ..] if quoted || byte != delimiter => text.push(byte),
            [] if quoted => return Err(bad_format("unterminated CSV quoted field")),
            _ => return Ok((text.into(), at)),
        }
        at += 1;
    }
}
