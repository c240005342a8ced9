//! A stored `jsonb`. A container is a count, an entry for each child, and then the children's bytes. An object has all
//! its keys first, in the order in which they print, and then its values.

use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::{Malformed, Value};
use freshet_value::jsonb::Jsonb;

use crate::fields::Fields;
use crate::tuple::Stored;

const MISSHAPEN: Malformed = Malformed("a stored jsonb is misshapen, too deep or too large");
/// Reading recurses, and must fit a thread's stack.
const DEPTH_MAX: usize = 200;
/// The low bits of a container's header or of an entry, which hold a count, a length or an offset.
const NUMBER: u32 = 0x0fff_ffff;

type ReadNumeric = fn(&[u8]) -> Result<Value, Malformed>;

pub(super) fn read(bytes: &[u8], read_numeric: ReadNumeric) -> Result<Value, Malformed> {
    Ok(Reader { read_numeric, digits: 0 }.container(bytes, 0)?.to_value())
}

/// Writes a JSON string, as PostgreSQL's `escape_json` does.
pub(crate) fn write_string(text: &[u8], out: &mut Vec<u8>) {
    out.push(b'"');
    for &byte in text {
        match byte {
            b'"' | b'\\' => out.extend([b'\\', byte]),
            8 | 9 | 10 | 12 | 13 => out.extend([b'\\', b"btn fr"[usize::from(byte - 8)]]),
            ..b' ' => out.extend(format!("\\u{byte:04x}").bytes()),
            _ => out.push(byte),
        }
    }
    out.push(b'"');
}

struct Reader {
    read_numeric: ReadNumeric,
    /// Of long numbers so far. A few stored bytes can make many.
    digits: usize,
}

impl Reader {
    fn container(&mut self, bytes: &[u8], depth: usize) -> Result<Jsonb, Malformed> {
        const IS_SCALAR: u32 = 1 << 28;
        const IS_OBJECT: u32 = 1 << 29;
        /// The entry gives the child's end, and not its length.
        const HAS_END: u32 = 1 << 31;
        let mut fields = Fields(bytes);
        let header = fields.u32().ok().filter(|_| depth <= DEPTH_MAX).ok_or(MISSHAPEN)?;
        let (count, is_object) = ((header & NUMBER) as usize, header & IS_OBJECT != 0);
        let entries = fields.take(count * if is_object { 8 } else { 4 })?;

        let (mut children, mut start) = (Vec::with_capacity(entries.len() / 4), 0);
        for entry in entries.as_chunks().0.iter().copied().map(u32::from_le_bytes) {
            let end = (entry & NUMBER) as usize + if entry & HAS_END == 0 { start } else { 0 };
            let from = |start: usize| fields.0.get(start..end).ok_or(MISSHAPEN);
            from(start)?;
            children.push(match entry >> 28 & 7 {
                0 => Jsonb::String(str::from_utf8(from(start)?).map_err(|_| MISSHAPEN)?.to_owned()),
                1 => self.number(from(start.next_multiple_of(4))?)?,
                2 => Jsonb::Bool(false),
                3 => Jsonb::Bool(true),
                4 => Jsonb::Null,
                5 => self.container(from(start.next_multiple_of(4))?, depth + 1)?,
                _ => return Err(MISSHAPEN),
            });
            start = end;
        }
        if header & IS_SCALAR != 0 {
            return children.pop().ok_or(MISSHAPEN);
        }
        if !is_object {
            return Ok(Jsonb::Array(children));
        }
        let values = children.split_off(count);
        let member = |pair| if let (Jsonb::String(key), value) = pair { Ok((key, value)) } else { Err(MISSHAPEN) };
        children.into_iter().zip(values).map(member).collect::<Result<_, _>>().map(Jsonb::Object)
    }

    fn number(&mut self, bytes: &[u8]) -> Result<Jsonb, Malformed> {
        let Stored::Plain(bytes) = Stored::read(&mut Fields(bytes))? else { return Err(MISSHAPEN) };
        let number = (self.read_numeric)(bytes)?;
        self.digits += if let Value::BigNumeric(digits) = &number { digits.len() } else { 0 };
        if self.digits <= ROW_BYTES_MAX { Ok(Jsonb::Number(number)) } else { Err(MISSHAPEN) }
    }
}
