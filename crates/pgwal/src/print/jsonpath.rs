//! `jsonpath`, as `printJsonPathItem` prints it.
//!
//! A stored path is a tree of items. Each has a kind, the offset of the accessor that follows it,
//! and its own data, such as the offsets of its operands. Offsets count from the item's start.

use freshet_types::{Malformed, Type};

use super::text::{MISSHAPEN, Printed, Text};
use crate::fields::Fields;
use crate::tuple::Stored;
use crate::value::{self, jsonb};

/// A kind, and the offset of the next item.
const ITEM_BYTES_MIN: usize = 5;
/// The priority of whatever is not an operator.
const TIGHTEST: u8 = 6;

/// What the kinds of item have in common.
#[derive(Clone, Copy)]
enum Kind {
    Word(&'static str),
    /// One argument, which may be missing, between two texts.
    Around(&'static str, &'static str),
    /// A method with up to two arguments.
    Method(&'static str),
    /// An operator with its priority.
    Infix(&'static str, u8),
    Sign(&'static str),
    /// A string after this text.
    String(&'static str),
    Number,
    Bool,
    AnyKey,
    Key,
    Subscripts,
    Descendants,
    LikeRegex,
}

/// In the order of `JsonPathItemType`, to which each version only appends.
const KINDS: [Option<Kind>; 62] = {
    use Kind::*;
    [
        Some(Word("null")),
        Some(String("")),
        Some(Number),
        Some(Bool),
        Some(Infix(" && ", 1)),
        Some(Infix(" || ", 0)),
        Some(Around("!(", ")")),
        Some(Around("(", ") is unknown")),
        Some(Infix(" == ", 2)),
        Some(Infix(" != ", 2)),
        Some(Infix(" < ", 2)),
        Some(Infix(" > ", 2)),
        Some(Infix(" <= ", 2)),
        Some(Infix(" >= ", 2)),
        Some(Infix(" + ", 3)),
        Some(Infix(" - ", 3)),
        Some(Infix(" * ", 4)),
        Some(Infix(" / ", 4)),
        Some(Infix(" % ", 4)),
        Some(Sign("+")),
        Some(Sign("-")),
        Some(Word("[*]")),
        Some(AnyKey),
        Some(Subscripts),
        Some(Descendants),
        Some(Key),
        Some(Word("@")),
        Some(Word("$")),
        Some(String("$")),
        Some(Around("?(", ")")),
        Some(Around("exists (", ")")),
        Some(Word(".type()")),
        Some(Word(".size()")),
        Some(Word(".abs()")),
        Some(Word(".floor()")),
        Some(Word(".ceiling()")),
        Some(Word(".double()")),
        Some(Around(".datetime(", ")")),
        Some(Word(".keyvalue()")),
        // A subscript, which only the parser has.
        None,
        Some(Word("last")),
        Some(Infix(" starts with ", 2)),
        Some(LikeRegex),
        Some(Word(".bigint()")),
        Some(Word(".boolean()")),
        Some(Word(".date()")),
        Some(Method(".decimal(")),
        Some(Word(".integer()")),
        Some(Word(".number()")),
        Some(Word(".string()")),
        Some(Around(".time(", ")")),
        Some(Around(".time_tz(", ")")),
        Some(Around(".timestamp(", ")")),
        Some(Around(".timestamp_tz(", ")")),
        Some(Method(".replace(")),
        Some(Word(".lower()")),
        Some(Word(".upper()")),
        Some(Around(".ltrim(", ")")),
        Some(Around(".rtrim(", ")")),
        Some(Around(".btrim(", ")")),
        Some(Word(".initcap()")),
        Some(Method(".split_part(")),
    ]
};

impl Kind {
    fn priority(self) -> u8 {
        match self {
            Kind::Infix(_, priority) => priority,
            Kind::Sign(_) => 5,
            _ => TIGHTEST,
        }
    }
}

/// Where an item stands.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    /// The whole path, which is in parentheses if it is an operator.
    Top,
    /// After another item.
    Accessor,
    /// Within brackets or parentheses of its parent's.
    Argument,
    /// Beside an operator with this priority.
    Operand(u8),
}

/// What is left to print. A long chain of conditions is as deep, so nothing recurses.
enum Step<'a> {
    Item(usize, Place),
    Text(&'static str),
    String(&'a [u8]),
}

pub(super) fn print(bytes: &[u8], out: &mut Text) -> Printed {
    const VERSION: u32 = 1;
    const LAX: u32 = 1 << 31;
    let mut fields = Fields(bytes);
    match fields.u32()? {
        VERSION => out.put("strict ")?,
        header if header == VERSION | LAX => {}
        _ => return Err(MISSHAPEN),
    }
    let (mut steps, mut items_left) = (vec![Step::Item(0, Place::Top)], bytes.len() / ITEM_BYTES_MIN);
    while let Some(step) = steps.pop() {
        match step {
            Step::Text(text) => out.put(text)?,
            Step::String(text) => out.append(|bytes| jsonb::write_string(text, bytes))?,
            Step::Item(start, place) => {
                let first = steps.len();
                item(fields.0, start, place, &mut steps, out)?;
                steps[first..].reverse();
                // In a tree no item is met twice.
                let found = steps[first..].iter().filter(|step| matches!(step, Step::Item(..))).count();
                items_left = items_left.checked_sub(found).ok_or(MISSHAPEN)?;
            }
        }
    }
    Ok(())
}

/// Prints how the item at `start` begins, and appends the steps for the rest of it, in order.
fn item<'a>(path: &'a [u8], start: usize, place: Place, steps: &mut Vec<Step<'a>>, out: &mut Text) -> Printed {
    let kind = path.get(start).and_then(|&kind| *KINDS.get(usize::from(kind))?).ok_or(MISSHAPEN)?;
    let mut fields = Fields(path);
    let to_next = fields.skip((start + 1).next_multiple_of(4))?.u32()?;
    let at = |offset: u32, place| (offset != 0).then_some(Step::Item(start + offset as usize, place));
    let is_bracketed = matches!(kind, Kind::Infix(..) | Kind::Sign(_) | Kind::LikeRegex)
        && match place {
            Place::Top | Place::Accessor => true,
            Place::Argument => false,
            Place::Operand(outer) => kind.priority() <= outer,
        }
        || matches!(kind, Kind::Number) && to_next != 0 && out.version.is_at_least(15);
    let (operand, dot) = (Place::Operand(kind.priority()), if place == Place::Accessor { "." } else { "" });
    if is_bracketed {
        out.put("(")?;
    }
    match kind {
        Kind::Word(word) => out.put(word)?,
        Kind::Around(before, after) => {
            out.put(before)?;
            steps.extend(at(fields.u32()?, Place::Argument).into_iter().chain([Step::Text(after)]));
        }
        Kind::Method(name) => {
            out.put(name)?;
            steps.extend(at(fields.u32()?, Place::Argument));
            steps.extend(at(fields.u32()?, Place::Argument).into_iter().flat_map(|it| [Step::Text(","), it]));
            steps.push(Step::Text(")"));
        }
        Kind::Infix(operator, _) => {
            let (left, right) = (at(fields.u32()?, operand), at(fields.u32()?, operand));
            steps.extend([left.ok_or(MISSHAPEN)?, Step::Text(operator), right.ok_or(MISSHAPEN)?]);
        }
        Kind::Sign(sign) => steps.extend([Step::Text(sign), at(fields.u32()?, operand).ok_or(MISSHAPEN)?]),
        Kind::String(before) => steps.extend([Step::Text(before), Step::String(fields.list(1)?)]),
        Kind::Key => steps.extend([Step::Text(dot), Step::String(fields.list(1)?)]),
        Kind::Number => {
            let Stored::Plain(number) = Stored::read(&mut fields)? else { return Err(MISSHAPEN) };
            out.value(&value::read(number, Type::Numeric(None))?, Type::Numeric(None))?;
        }
        Kind::Bool => out.put(if fields.u8()? != 0 { "true" } else { "false" })?,
        Kind::AnyKey => write!(out, "{dot}*")?,
        Kind::Subscripts => {
            out.put("[")?;
            for index in 0..fields.u32()? {
                steps.extend((index > 0).then_some(Step::Text(",")));
                steps.push(at(fields.u32()?, Place::Argument).ok_or(MISSHAPEN)?);
                steps.extend(at(fields.u32()?, Place::Argument).into_iter().flat_map(|it| [Step::Text(" to "), it]));
            }
            steps.push(Step::Text("]"));
        }
        Kind::Descendants => write!(out, "{dot}**{}", levels(&mut fields)?)?,
        Kind::LikeRegex => {
            let (flags, subject) = (fields.u32()?, at(fields.u32()?, operand).ok_or(MISSHAPEN)?);
            steps.extend([subject, Step::Text(" like_regex "), Step::String(fields.list(1)?)]);
            if flags != 0 {
                let letters =
                    ["i", "s", "m", "x", "q"].into_iter().enumerate().filter(|(bit, _)| flags >> bit & 1 != 0);
                steps.extend([" flag \""].into_iter().chain(letters.map(|it| it.1)).chain(["\""]).map(Step::Text));
            }
        }
    }
    steps.extend(is_bracketed.then_some(Step::Text(")")));
    steps.extend(at(to_next, Place::Accessor));
    Ok(())
}

/// The bounds that follow `**`.
fn levels(fields: &mut Fields) -> Result<String, Malformed> {
    const LAST: u32 = u32::MAX;
    let level = |level: u32| if level == LAST { "last".into() } else { level.to_string() };
    Ok(match (fields.u32()?, fields.u32()?) {
        (0, LAST) => String::new(),
        (first, last) if first == last => format!("{{{}}}", level(first)),
        (first, last) => format!("{{{} to {}}}", level(first), level(last)),
    })
}
