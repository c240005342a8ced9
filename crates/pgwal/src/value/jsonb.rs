//! Prints a stored `jsonb`, in one pass and with no tree.
//!
//! A container is a count, an entry for each child, and then the children's bytes. An entry has the
//! child's kind, and its length or else its end. An object has all its keys first, in the order in
//! which they print, and then its values. So two cursors walk it side by side:
//!
//! ```text
//! {"a": 1, "bb": null}      object of 2 | string 1, string 2, number 9, null 0 | a bb ·1
//!                                         ^ keys              ^ values
//! ```

use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::{Malformed, Value};
use smallvec::SmallVec;

use super::numeric::StoredNumeric;
use crate::fields::Fields;
use crate::tuple::Stored;

const MISSHAPEN: Malformed = Malformed("a stored jsonb is misshapen, too deep or too large");
/// More than PostgreSQL's parser reaches with a stack of 8 MB. It bounds the list of open containers.
const DEPTH_MAX: usize = 1 << 16;

/// The low bits of a container's header or of an entry, which hold a count, a length or an end.
const NUMBER: u32 = 0x0fff_ffff;
const IS_SCALAR: u32 = 1 << 28;
const IS_OBJECT: u32 = 1 << 29;
/// The entry gives the child's end, and not its length.
const HAS_END: u32 = 1 << 31;

const STRING: u32 = 0;
const NUMERIC: u32 = 1;
const FALSE: u32 = 2;
const TRUE: u32 = 3;
const NULL: u32 = 4;
const CONTAINER: u32 = 5;

pub(super) fn read(bytes: &[u8]) -> Result<Value, Malformed> {
    let mut out = Vec::with_capacity(bytes.len() + bytes.len() / 4);
    let mut outer = SmallVec::<[Container; 8]>::new();
    let mut container = Container::open(bytes, &mut out)?;
    loop {
        if out.len() > ROW_BYTES_MAX || outer.len() > DEPTH_MAX {
            return Err(MISSHAPEN);
        }
        if container.values.entries.is_empty() {
            out.extend(container.closing);
            match outer.pop() {
                Some(parent) => container = parent,
                None => return String::from_utf8(out).map(Value::Text).map_err(|_| MISSHAPEN),
            }
            continue;
        }
        if std::mem::replace(&mut container.has_begun, true) {
            out.extend_from_slice(b", ");
        }
        if !container.keys.entries.is_empty() {
            write_string(container.keys.next(container.data)?.1, &mut out);
            out.extend_from_slice(b": ");
        }
        match container.values.next(container.data)? {
            (STRING, text) => write_string(text, &mut out),
            (NUMERIC, bytes) => match Stored::read(&mut Fields(bytes))? {
                Stored::Plain(bytes) => StoredNumeric::of(bytes)?.write(&mut out)?,
                _ => return Err(MISSHAPEN),
            },
            (FALSE, _) => out.extend_from_slice(b"false"),
            (TRUE, _) => out.extend_from_slice(b"true"),
            (NULL, _) => out.extend_from_slice(b"null"),
            (CONTAINER, bytes) => outer.push(std::mem::replace(&mut container, Container::open(bytes, &mut out)?)),
            _ => return Err(MISSHAPEN),
        }
    }
}

/// An array or an object whose closing has yet to be printed.
struct Container<'a> {
    /// An array has none.
    keys: Children<'a>,
    values: Children<'a>,
    data: &'a [u8],
    has_begun: bool,
    /// A lone scalar is stored as an array, and has no brackets.
    closing: Option<u8>,
}

impl<'a> Container<'a> {
    /// Reads a container's header, and prints its opening.
    #[inline]
    fn open(bytes: &'a [u8], out: &mut Vec<u8>) -> Result<Container<'a>, Malformed> {
        let mut fields = Fields(bytes);
        let header = fields.u32()?;
        let (entries_bytes, is_object) = (4 * (header & NUMBER) as usize, header & IS_OBJECT != 0);
        let keys = fields.take(if is_object { entries_bytes } else { 0 })?.as_chunks().0;
        let values = fields.take(entries_bytes)?.as_chunks().0;
        let keys_end = keys.iter().fold(0, |start, &entry| end_of(u32::from_le_bytes(entry), start));
        let brackets = (header & IS_SCALAR == 0).then_some(if is_object { b"{}" } else { b"[]" });
        out.extend(brackets.map(|brackets| brackets[0]));
        Ok(Container {
            keys: Children { entries: keys, start: 0 },
            values: Children { entries: values, start: keys_end },
            data: fields.0,
            has_begun: false,
            closing: brackets.map(|brackets| brackets[1]),
        })
    }
}

/// Those of a container's keys, or of its values, that are left.
struct Children<'a> {
    entries: &'a [[u8; 4]],
    /// Of the first one's bytes.
    start: usize,
}

impl Children<'_> {
    /// The next child's kind and bytes.
    #[inline(always)]
    fn next<'d>(&mut self, data: &'d [u8]) -> Result<(u32, &'d [u8]), Malformed> {
        let entry = u32::from_le_bytes(*self.entries.split_off_first().ok_or(MISSHAPEN)?);
        let (kind, end) = (entry >> 28 & 7, end_of(entry, self.start));
        let start = if matches!(kind, NUMERIC | CONTAINER) { self.start.next_multiple_of(4) } else { self.start };
        self.start = end;
        Ok((kind, data.get(start..end).ok_or(MISSHAPEN)?))
    }
}

#[inline(always)]
fn end_of(entry: u32, start: usize) -> usize {
    (entry & NUMBER) as usize + if entry & HAS_END == 0 { start } else { 0 }
}

/// Writes a JSON string, as PostgreSQL's `escape_json` does. It stops early once `out` is too long for a row.
#[inline(always)]
pub(crate) fn write_string(text: &[u8], out: &mut Vec<u8>) {
    out.push(b'"');
    if has_escapes(text) {
        write_escaped(text, out)
    } else {
        out.extend_from_slice(text)
    }
    out.push(b'"');
}

#[inline(always)]
fn is_escaped(byte: u8) -> bool {
    (byte < b' ') | (byte == b'"') | (byte == b'\\')
}

/// Looks at 16 bytes at a time, which the compiler does with one vector. The last window overlaps the one before.
#[inline(always)]
fn has_escapes(text: &[u8]) -> bool {
    let in_window = |window: &[u8; 16]| window.iter().fold(false, |found, &byte| found | is_escaped(byte));
    match text.last_chunk() {
        Some(last) => text.as_chunks().0.iter().any(in_window) || in_window(last),
        None => text.iter().copied().any(is_escaped),
    }
}

fn write_escaped(mut text: &[u8], out: &mut Vec<u8>) {
    while let Some(place) = text.iter().copied().position(is_escaped).filter(|_| out.len() <= ROW_BYTES_MAX) {
        out.extend_from_slice(&text[..place]);
        match text[place] {
            byte @ (b'"' | b'\\') => out.extend([b'\\', byte]),
            byte @ (8 | 9 | 10 | 12 | 13) => out.extend([b'\\', b"btn fr"[usize::from(byte - 8)]]),
            byte => {
                out.extend(b"\\u00".iter().chain(&[b'0' + (byte >> 4), b"0123456789abcdef"[usize::from(byte & 15)]]))
            }
        }
        text = &text[place + 1..];
    }
    out.extend_from_slice(text);
}
