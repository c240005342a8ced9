//! `tsvector` and `tsquery`, as `tsvectorout` and `tsqueryout` print them. `ts_type.h` has their layouts.

use super::text::{MISSHAPEN, Printed, Text};
use crate::fields::Fields;

/// A count, an entry for each lexeme, and then the lexemes, each followed by its positions.
pub(super) fn vector(bytes: &[u8], out: &mut Text) -> Printed {
    let mut fields = Fields(bytes);
    let entries = fields.list(4)?.as_chunks().0;
    for (index, entry) in entries.iter().copied().map(u32::from_le_bytes).enumerate() {
        let (has_positions, length, start) = (entry & 1 != 0, (entry >> 1 & 0x7ff) as usize, (entry >> 12) as usize);
        let mut rest = fields;
        out.separate(index, " ")?;
        lexeme(rest.skip(start)?.take(length)?, out)?;
        if has_positions {
            for place in 0..rest.skip((start + length) % 2)?.u16()? {
                let position = rest.u16()?;
                let weight = ["", "C", "B", "A"][usize::from(position >> 14)];
                write!(out, "{}{}{weight}", if place == 0 { ':' } else { ',' }, position & 0x3fff)?;
            }
        }
    }
    Ok(())
}

fn lexeme(text: &[u8], out: &mut Text) -> Printed {
    out.quoted(text, b'\'', |byte| byte)
}

const ITEM_BYTES: usize = 12;
const OPERAND: u8 = 1;
const OPERATOR: u8 = 2;
const NOT: u8 = 1;
const AND: u8 = 2;
const OR: u8 = 3;
const PHRASE: u8 = 4;

/// What is left to print of a query. A list of a thousand alternatives is as deep, so nothing recurses.
enum Step {
    /// The item at `index`, in parentheses if it binds less tightly than `priority_min`.
    Item {
        index: usize,
        priority_min: u8,
    },
    Operator {
        operator: u8,
        distance: i16,
    },
    Closing,
}

/// A count, the items in prefix order with right operands first, and then the lexemes.
pub(super) fn query(bytes: &[u8], out: &mut Text) -> Printed {
    let mut lexemes = Fields(bytes);
    let items = lexemes.list(ITEM_BYTES)?.as_chunks::<ITEM_BYTES>().0;
    let mut steps = Vec::from_iter((!items.is_empty()).then_some(Step::Item { index: 0, priority_min: 0 }));
    // In a tree no item is met twice.
    let mut visits = 0..items.len();
    while let Some(step) = steps.pop() {
        let (index, priority_min) = match step {
            Step::Item { index, priority_min } => (index, priority_min),
            Step::Operator { operator, distance } => {
                match (operator, distance) {
                    (AND, _) => out.put(" & ")?,
                    (OR, _) => out.put(" | ")?,
                    (_, 1) => out.put(" <-> ")?,
                    _ => write!(out, " <{distance}> ")?,
                }
                continue;
            }
            Step::Closing => {
                out.put(" )")?;
                continue;
            }
        };
        let mut item = Fields(visits.next().and(items.get(index)).ok_or(MISSHAPEN)?);
        match item.u8()? {
            OPERAND => operand(item, lexemes, out)?,
            OPERATOR => {
                let (operator, distance, to_left) = (item.u8()?, item.u16()? as i16, item.u32()? as usize);
                let priority = [OR, AND, PHRASE, NOT].iter().position(|&it| it == operator).ok_or(MISSHAPEN)? as u8;
                if priority < priority_min {
                    out.put("( ")?;
                    steps.push(Step::Closing);
                }
                // A phrase to the right of another keeps its parentheses, since the order matters.
                steps.push(Step::Item { index: index + 1, priority_min: priority + u8::from(operator == PHRASE) });
                if operator == NOT {
                    out.put("!")?;
                } else {
                    steps.push(Step::Operator { operator, distance });
                    steps.push(Step::Item { index: index + to_left, priority_min: priority });
                }
            }
            _ => return Err(MISSHAPEN),
        }
    }
    Ok(())
}

fn operand(mut item: Fields, mut lexemes: Fields, out: &mut Text) -> Printed {
    let (weights, is_prefix, place) = (item.u8()?, item.u8()? != 0, item.skip(5)?.u32()? as usize);
    lexeme(lexemes.skip(place >> 12)?.take(place & 0xfff)?, out)?;
    if weights != 0 || is_prefix {
        out.put(if is_prefix { ":*" } else { ":" })?;
    }
    [(8, "A"), (4, "B"), (2, "C"), (1, "D")].iter().filter(|it| weights & it.0 != 0).try_for_each(|it| out.put(it.1))
}
