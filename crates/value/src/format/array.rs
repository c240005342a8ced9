//! Arrays as text, such as `[0:1][1:2]={{a,"b c"},{NULL,d}}`, and in binary. The caller reads and writes the elements.

use freshet_types::row::Field;
use freshet_types::wire::Cursor;
use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};

use super::identity::type_oid;
use super::{invalid_binary, put};
use crate::array::{DIMENSIONS_MAX, Dimension, header, open};
use crate::error::check_length;

pub fn parse(text: &str, element: &dyn Fn(&str) -> SqlResult<Value>) -> SqlResult<Value> {
    let mut parser = Parser { text, rest: text, element, lengths: Vec::new(), depth: None, stored: Vec::new() };
    let declared = parser.bounds().ok_or_else(|| parser.malformed())?;
    parser.list(0)?;
    let lengths = parser.lengths.iter().copied().filter(|_| parser.depth.is_some());
    let found: Vec<_> = lengths.map(|length| Dimension { length, lower: 1 }).collect();
    let agrees = declared.iter().map(|it| it.length).eq(found.iter().map(|it| it.length));
    if !parser.rest.trim_start_matches(is_space).is_empty() || !(declared.is_empty() || agrees) {
        return Err(parser.malformed());
    }
    Ok(Value::Bytes([header(if declared.is_empty() { &found } else { &declared }), parser.stored].concat()))
}

struct Parser<'a> {
    text: &'a str,
    rest: &'a str,
    element: &'a dyn Fn(&str) -> SqlResult<Value>,
    /// Of the lists at each depth, or zero until one has ended.
    lengths: Vec<i32>,
    /// That at which the elements are, once one has been met.
    depth: Option<usize>,
    stored: Vec<u8>,
}

impl Parser<'_> {
    fn malformed(&self) -> SqlError {
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, format!("malformed array literal: \"{}\"", self.text))
    }

    fn eat(&mut self, mark: char) -> bool {
        self.rest = self.rest.trim_start_matches(is_space);
        self.rest.strip_prefix(mark).map(|rest| self.rest = rest).is_some()
    }

    fn bounds(&mut self) -> Option<Vec<Dimension>> {
        let mut dimensions = Vec::new();
        while self.eat('[') {
            let (bounds, rest) = self.rest.split_once(']')?;
            let (lower, upper) = bounds.split_once(':').unwrap_or(("1", bounds));
            let (lower, upper): (i32, i32) = (lower.parse().ok()?, upper.parse().ok()?);
            dimensions.push(Dimension { length: upper.checked_sub(lower)?.checked_add(1)?, lower });
            self.rest = rest;
        }
        (dimensions.is_empty() || self.eat('=')).then_some(dimensions)
    }

    /// All lists at one depth must have one length, and all elements one depth.
    fn list(&mut self, depth: usize) -> SqlResult<()> {
        if depth == DIMENSIONS_MAX || !self.eat('{') {
            return Err(self.malformed());
        }
        if depth == 0 && self.eat('}') {
            return Ok(());
        }
        self.lengths.resize(self.lengths.len().max(depth + 1), 0);
        let mut length = 0;
        while length == 0 || self.eat(',') {
            self.rest = self.rest.trim_start_matches(is_space);
            if self.rest.starts_with('{') {
                self.list(depth + 1)?;
            } else if *self.depth.get_or_insert(depth) == depth {
                self.item()?;
            } else {
                return Err(self.malformed());
            }
            length += 1;
        }
        let known = std::mem::replace(&mut self.lengths[depth], length);
        if self.eat('}') && (known == 0 || known == length) { Ok(()) } else { Err(self.malformed()) }
    }

    fn item(&mut self) -> SqlResult<()> {
        let (text, is_plain) = self.item_text().ok_or_else(|| self.malformed())?;
        let value = if is_plain && text.eq_ignore_ascii_case("null") { Value::Null } else { (self.element)(&text)? };
        Field::from(&value).encode(&mut self.stored);
        check_length(self.stored.len())
    }

    /// The text, and whether it had neither quotes nor backslashes.
    fn item_text(&mut self) -> Option<(String, bool)> {
        let (is_quoted, mut text) = (self.eat('"'), String::new());
        // Spaces at the end are dropped, unless they are within this length.
        let (mut characters, mut escaped) = (self.rest.chars(), 0);
        loop {
            self.rest = characters.as_str();
            match characters.next()? {
                '\\' => {
                    text.push(characters.next()?);
                    escaped = text.len();
                }
                '"' if is_quoted => return self.eat('"').then_some((text, false)),
                '"' | '{' if !is_quoted => return None,
                ',' | '}' if !is_quoted => break,
                other => text.push(other),
            }
        }
        text.truncate(text.trim_end_matches(is_space).len().max(escaped));
        (!text.is_empty()).then_some((text, escaped == 0))
    }
}

fn is_space(character: char) -> bool {
    matches!(character, ' ' | '\t'..='\r')
}

pub fn write(value: &Value, element: &dyn Fn(&Value, &mut Vec<u8>), out: &mut Vec<u8>) {
    let (dimensions, mut elements) = decode(value);
    if dimensions.iter().any(|dimension| dimension.lower != 1) {
        dimensions.iter().for_each(|it| put(out, format_args!("[{}:{}]", it.lower, it.upper())));
        out.push(b'=');
    }
    write_list(&dimensions, &mut elements, element, out);
}

fn write_list(
    dimensions: &[Dimension],
    elements: &mut impl Iterator<Item = Value>,
    element: &dyn Fn(&Value, &mut Vec<u8>),
    out: &mut Vec<u8>,
) {
    out.push(b'{');
    if let [outer, inner @ ..] = dimensions {
        for index in 0..outer.length {
            out.extend((index > 0).then_some(b','));
            match inner.is_empty().then(|| elements.next().expect("an array has as many elements as it says")) {
                None => write_list(inner, elements, element, out),
                Some(Value::Null) => out.extend(b"NULL"),
                Some(value) => {
                    let start = out.len();
                    element(&value, out);
                    quote(out, start);
                }
            }
        }
    }
    out.push(b'}');
}

/// Puts quotes around what has been written since `start`, if it needs them.
fn quote(out: &mut Vec<u8>, start: usize) {
    let is_special = |&byte: &u8| b"\"\\{},".contains(&byte) || is_space(byte.into());
    let text = &out[start..];
    if text.is_empty() || text.eq_ignore_ascii_case(b"null") || text.iter().any(is_special) {
        let text = out.split_off(start);
        out.push(b'"');
        for byte in text {
            out.extend(matches!(byte, b'"' | b'\\').then_some(b'\\').into_iter().chain([byte]));
        }
        out.push(b'"');
    }
}

pub fn parse_binary(bytes: &[u8], ty: Type, element: &dyn Fn(&[u8]) -> SqlResult<Value>) -> SqlResult<Value> {
    let (mut cursor, invalid) = (Cursor(bytes), || invalid_binary(Type::array_of(ty)));
    let word = |cursor: &mut Cursor<'_>| cursor.array().map(i32::from_be_bytes).map_err(|_| invalid());
    let (count, _has_nulls, oid) = (word(&mut cursor)?, word(&mut cursor)?, word(&mut cursor)?);
    if count as usize > DIMENSIONS_MAX || oid as u32 != type_oid(ty) {
        return Err(invalid());
    }
    let dimensions = (0..count).map(|_| Ok(Dimension { length: word(&mut cursor)?, lower: word(&mut cursor)? }));
    let dimensions = dimensions.collect::<SqlResult<Vec<_>>>()?;
    let product =
        |total: u32, it: &Dimension| it.lower.checked_add(it.length).and(total.checked_mul(it.length.try_into().ok()?));
    let total = dimensions.iter().try_fold(u32::from(count > 0), product).ok_or_else(invalid)?;
    let mut stored = header(if total == 0 { &[] } else { &dimensions });
    for _ in 0..total {
        let value = match word(&mut cursor)? {
            -1 => Value::Null,
            length => element(cursor.0.split_off(..length as u32 as usize).ok_or_else(invalid)?)?,
        };
        Field::from(&value).encode(&mut stored);
        check_length(stored.len())?;
    }
    if cursor.is_empty() { Ok(Value::Bytes(stored)) } else { Err(invalid()) }
}

/// `counted` writes an element behind its length.
pub fn write_binary(value: &Value, ty: Type, counted: &dyn Fn(&Value, &mut Vec<u8>), out: &mut Vec<u8>) {
    let (dimensions, elements) = decode(value);
    let head = [dimensions.len() as i32, decode(value).1.any(|element| element.is_null()).into(), type_oid(ty) as i32];
    let bounds = dimensions.iter().flat_map(|dimension| [dimension.length, dimension.lower]);
    out.extend(head.into_iter().chain(bounds).flat_map(i32::to_be_bytes));
    elements.for_each(|element| counted(&element, out));
}

/// The elements are unpacked one at a time.
fn decode(value: &Value) -> (Vec<Dimension>, impl Iterator<Item = Value>) {
    const TYPED: &str = "a value has the type of its column";
    let (dimensions, mut cursor) = open(value).expect(TYPED);
    let next = move || (!cursor.is_empty()).then(|| Field::decode(&mut cursor).and_then(Field::to_value).expect(TYPED));
    (dimensions, std::iter::from_fn(next))
}
