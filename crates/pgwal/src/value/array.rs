//! A stored array: its dimensions, a bitmap of its NULLs if it has any, and then its elements, laid out as in a row.

use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::row::Field;
use freshet_types::{Malformed, Type, Value};
use freshet_value::array::{Array, DIMENSIONS_MAX, Dimension};
use freshet_value::format::type_size;

use crate::fields::Fields;
use crate::tuple::{Shape, Stored, Values};

const MISSHAPEN: Malformed = Malformed("a stored array does not fit its dimensions");
/// Offsets count from the start of a header of this size, even if the array was stored with a shorter one.
const HEADER_BYTES: usize = 4;

/// A stored array whose header has been read.
pub struct Elements<'a> {
    /// None if it is empty.
    pub dimensions: Vec<Dimension>,
    pub values: Values<'a>,
}

impl<'a> Elements<'a> {
    /// Reads the header of an array. `bytes` lack its length, and are not compressed.
    pub fn of(bytes: &'a [u8]) -> Result<Elements<'a>, Malformed> {
        let mut fields = Fields(bytes);
        let (rank, offset_past_bitmap, _element_oid) = (fields.u32()? as usize, fields.u32()? as usize, fields.u32()?);
        if rank > DIMENSIONS_MAX {
            return Err(MISSHAPEN);
        }
        let (mut lengths, mut lowers) = (Fields(fields.take(4 * rank)?), Fields(fields.take(4 * rank)?));
        let dimensions =
            (0..rank).map(|_| Ok(Dimension { length: lengths.u32()? as i32, lower: lowers.u32()? as i32 }));
        let mut dimensions = dimensions.collect::<Result<Vec<_>, Malformed>>()?;
        let product = |count: usize, it: &Dimension| count.checked_mul(it.length.try_into().ok()?);
        let count = dimensions.iter().try_fold(usize::from(rank > 0), product);
        let count = count.filter(|&count| count <= ROW_BYTES_MAX).ok_or(MISSHAPEN)?;
        if count == 0 {
            dimensions.clear();
        }
        let values = match offset_past_bitmap.checked_sub(HEADER_BYTES) {
            None => Values::new(count, &[], fields.0),
            Some(start) => Values::new(count, fields.take(count.div_ceil(8))?, Fields(bytes).skip(start)?.0),
        };
        Ok(Elements { dimensions, values })
    }
}

pub(super) fn read(
    bytes: &[u8],
    element: Type,
    read_element: impl Fn(&[u8]) -> Result<Value, Malformed>,
) -> Result<Value, Malformed> {
    let Elements { dimensions, mut values } = Elements::of(bytes)?;
    let Ok(Value::Bytes(mut ours)) = (Array { dimensions, elements: Vec::new() }).to_value() else {
        return Err(MISSHAPEN);
    };
    let shape = shape_of(element);
    for _ in 0..values.count {
        match values.next(shape)? {
            None => Field::Null.encode(&mut ours),
            Some(Stored::Plain(bytes)) if ours.len() <= ROW_BYTES_MAX => {
                Field::from(&read_element(bytes)?).encode(&mut ours);
            }
            Some(_) => return Err(MISSHAPEN),
        }
    }
    Ok(Value::Bytes(ours))
}

/// The shape of an element of a type that replicas know. Elements of a fixed size need no padding, since each size is a multiple of its alignment.
pub(crate) fn shape_of(element: Type) -> Shape {
    let bytes = type_size(element);
    Shape { bytes, alignment: if bytes < 0 { 4 } else { 1 } }
}
