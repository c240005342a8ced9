//! The types of the extension `ltree`, whose layouts are in its `ltree.h`.

use super::text::{MISSHAPEN, Printed, Text};
use crate::fields::Fields;

/// An `ltree`: a count, and then each label behind its length, padded to eight bytes.
pub(super) fn path(bytes: &[u8], out: &mut Text) -> Printed {
    let mut fields = Fields(bytes);
    let (count, mut padding) = (fields.u16()?, 2);
    for index in 0..count.into() {
        let length = usize::from(fields.skip(padding)?.u16()?);
        out.separate(index, ".")?;
        out.put(fields.take(length)?)?;
        padding = (2 + length).next_multiple_of(8) - (2 + length);
    }
    Ok(())
}

/// An `lquery`: a count, and then each level with its alternatives, as `deparse_lquery` prints them.
pub(super) fn pattern(bytes: &[u8], out: &mut Text) -> Printed {
    const IS_NEGATED: u16 = 0x10;
    const HAS_BOUNDS: u16 = 0x20;
    let mut levels = Fields(bytes);
    let (count, mut step) = (levels.u16()?, 10);
    for index in 0..count.into() {
        let mut level = *levels.skip(step)?;
        step = usize::from(level.u16()?).next_multiple_of(8);
        let (flags, alternatives, least, most) = (level.u16()?, level.u16()?, level.u16()?, level.u16()?);
        out.separate(index, ".")?;
        out.put(if alternatives == 0 {
            "*"
        } else if flags & IS_NEGATED != 0 {
            "!"
        } else {
            ""
        })?;
        let mut padding = 6;
        for index in 0..alternatives.into() {
            let (_checksum, length, flags) = (level.skip(padding)?.u32()?, usize::from(level.u16()?), level.u8()?);
            out.separate(index, "|")?;
            word(level.take(length)?, flags, out)?;
            padding = length.next_multiple_of(8) - length + 1;
        }
        match (least, most) {
            _ if alternatives > 0 && flags & HAS_BOUNDS == 0 => {}
            _ if least == most => write!(out, "{{{least}}}")?,
            (0, u16::MAX) => out.put(if alternatives == 0 { "" } else { "{,}" })?,
            (0, _) => write!(out, "{{,{most}}}")?,
            (_, u16::MAX) => write!(out, "{{{least},}}")?,
            _ => write!(out, "{{{least},{most}}}")?,
        }
    }
    Ok(())
}

/// What is left to print of an `ltxtquery`.
enum Step {
    /// The item at `index`. An `|` that is not bare has parentheses.
    Item {
        index: usize,
        is_bare: bool,
    },
    Text(&'static str),
}

/// An `ltxtquery`: a count, the items in prefix order with right operands first, and then the words.
pub(super) fn query(bytes: &[u8], out: &mut Text) -> Printed {
    const ITEM_BYTES: usize = 12;
    const WORD: u16 = 2;
    const OPERATOR: u16 = 3;
    let mut words = Fields(bytes);
    let items = words.list(ITEM_BYTES)?.as_chunks::<ITEM_BYTES>().0;
    let mut steps = vec![Step::Item { index: 0, is_bare: true }];
    // In a tree no item is met twice.
    let mut visits = 0..items.len();
    while let Some(step) = steps.pop() {
        let (index, is_bare) = match step {
            Step::Item { index, is_bare } => (index, is_bare),
            Step::Text(text) => {
                out.put(text)?;
                continue;
            }
        };
        let mut item = Fields(visits.next().and(items.get(index)).ok_or(MISSHAPEN)?);
        let (kind, to_left, operator) = (item.u16()?, usize::from(item.u16()?), char::from_u32(item.u32()?));
        match (kind, operator) {
            (OPERATOR, Some('!')) => {
                let is_of_operator = Fields(items.get(index + 1).ok_or(MISSHAPEN)?).u16()? == OPERATOR;
                steps.extend(is_of_operator.then_some(Step::Text(" )")));
                steps.push(Step::Item { index: index + 1, is_bare: true });
                out.put(if is_of_operator { "!( " } else { "!" })?;
            }
            (OPERATOR, Some(operator @ ('&' | '|'))) => {
                if operator == '|' && !is_bare {
                    out.put("( ")?;
                    steps.push(Step::Text(" )"));
                }
                let [right, left] = [1, to_left].map(|offset| Step::Item { index: index + offset, is_bare: false });
                steps.extend([right, Step::Text(if operator == '|' { " | " } else { " & " }), left]);
            }
            (WORD, _) => {
                let (flags, _length, start) = (item.u8()?, item.u8()?, item.u16()?);
                let text = { words }.skip(start.into())?.0.split(|&byte| byte == 0).next();
                word(text.unwrap_or_default(), flags, out)?;
            }
            _ => return Err(MISSHAPEN),
        }
    }
    Ok(())
}

/// Prints a word of a query, and how it is matched.
fn word(text: &[u8], flags: u8, out: &mut Text) -> Printed {
    out.put(text)?;
    [(4, "%"), (2, "@"), (1, "*")].iter().filter(|it| flags & it.0 != 0).try_for_each(|it| out.put(it.1))
}
