//! The pieces of a template such as `FMDD "of" Month`.

use freshet_types::{SqlError, SqlResult};

pub use freshet_value::format::MONTHS;

pub const WEEKDAYS: [&str; 7] = ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

/// Each byte may become a piece, of forty.
const TEMPLATE_BYTES_MAX: usize = 64 << 10;

/// Of two that begin alike, the longer comes first.
const TIME_FIELDS: &[&str] = &[
    "YYYY", "MM", "DDD", "DD", "HH24", "HH12", "HH", "MI", "SSSSS", "SSSS", "SS", "MS", "US", "MONTH", "MON", "DAY",
    "DY", "D", "Y,YYY", "YYY", "YY", "Y", "IYYY", "IYY", "IY", "IDDD", "ID", "IW", "I", "WW", "W", "Q", "CC", "J",
    "RM", "AM", "PM", "A.M.", "P.M.", "AD", "BC", "A.D.", "B.C.", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6", "TZH",
    "TZM", "TZ", "OF", "FM", "FX", "TM",
];
const NUMBER_FIELDS: &[&str] =
    &["9", "0", ",", ".", "B", "C", "D", "EEEE", "FM", "G", "L", "MI", "PL", "PR", "RN", "SG", "SP", "S", "TH", "V"];

#[derive(Clone, Copy, PartialEq)]
pub enum Piece<'a> {
    /// Its name in capitals, and as it is spelled.
    Field(&'static str, &'a str),
    Plain(char),
    Quoted(char),
}

pub fn of_time(template: &str, major_version: u32) -> SqlResult<Vec<Piece<'_>>> {
    let pieces = pieces(template, TIME_FIELDS)?;
    // Version 14 knows these fields only in capitals.
    let is_later = |piece: &Piece<'_>| matches!(piece, Piece::Field(_, "of" | "tzh" | "tzm"));
    if major_version == 14 && pieces.iter().any(is_later) { Err(refusal(template)) } else { Ok(pieces) }
}

pub fn of_number(template: &str) -> SqlResult<Vec<Piece<'_>>> {
    pieces(template, NUMBER_FIELDS)
}

pub fn refusal(template: &str) -> SqlError {
    SqlError::unsupported(format_args!("the template '{template:.80}' for this value"))
}

/// A field is all in one case, but that a name of a month or a day may have just a capital.
fn spells(field: &str, spelled: &str) -> bool {
    let is_lower = |text: &str| !text.bytes().any(|byte| byte.is_ascii_uppercase());
    let may_have_capital = matches!(field, "MONTH" | "MON" | "DAY" | "DY");
    field == spelled || field.eq_ignore_ascii_case(spelled) && is_lower(&spelled[usize::from(may_have_capital)..])
}

fn pieces<'a>(template: &'a str, fields: &[&'static str]) -> SqlResult<Vec<Piece<'a>>> {
    if template.len() > TEMPLATE_BYTES_MAX {
        return Err(SqlError::unsupported(format_args!("a template of over {TEMPLATE_BYTES_MAX} bytes")));
    }
    let (mut pieces, mut rest, mut is_quoted) = (Vec::new(), template.chars(), false);
    loop {
        let text = rest.as_str();
        // After a field of a time, TH asks for an ordinal and SP for nothing.
        let follows_field =
            matches!(pieces.last(), Some(Piece::Field(name, _)) if !matches!(*name, "TH" | "SP" | "FM"));
        let suffixes = ["TH", "SP"].iter().filter(|_| follows_field);
        let found = |field: &&'static str| Some((*field, text.get(..field.len()).filter(|it| spells(field, it))?));
        if !is_quoted && let Some((field, spelled)) = suffixes.chain(fields).find_map(found) {
            pieces.push(Piece::Field(field, spelled));
            rest = text[field.len()..].chars();
            continue;
        }
        match rest.next() {
            None => return Ok(pieces),
            Some('"') => is_quoted = !is_quoted,
            Some('\\') if is_quoted || text.starts_with("\\\"") => {
                pieces.push(Piece::Quoted(rest.next().unwrap_or('\\')))
            }
            Some(next) => pieces.push(if is_quoted { Piece::Quoted(next) } else { Piece::Plain(next) }),
        }
    }
}

/// What follows these digits in English, in the case of `spelled`.
pub fn ordinal_suffix(digits: &str, spelled: &str) -> String {
    let suffix = match digits.as_bytes() {
        [.., b'1', _] => "th",
        [.., b'1'] => "st",
        [.., b'2'] => "nd",
        [.., b'3'] => "rd",
        _ => "th",
    };
    if spelled == "TH" { suffix.to_ascii_uppercase() } else { suffix.to_owned() }
}
