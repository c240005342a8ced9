//! `to_char` of numbers, and `to_number`. A template has a *cell* for each digit and for the point. Those before the first
//! digit are blank, and the sign goes right before the first that is not.

use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::cast::output;
use freshet_value::format::parse_text;
use freshet_value::locale::{Conventions, Locale};
use freshet_value::numeric::{self, Rounding};

use super::template::{self, Piece, ordinal_suffix, refusal};
use crate::functions::{Arguments, NUMERIC, text};

struct Layout<'a> {
    pieces: Vec<Piece<'a>>,
    /// The cells before the point, and those after it. Each is true if it shows a zero that could be left out.
    whole: Vec<bool>,
    fraction: Vec<bool>,
    has_point: bool,
    /// How many cells come before an `S`.
    sign_after: Option<usize>,
}

impl<'a> Layout<'a> {
    fn of(template: &'a str, conventions: Conventions) -> Option<Layout<'a>> {
        let pieces = template::of_number(template).ok()?;
        let mut layout = Layout { pieces, whole: Vec::new(), fraction: Vec::new(), has_point: false, sign_after: None };
        for piece in &layout.pieces {
            let Piece::Field(name, _) = *piece else { continue };
            match name {
                "D" | "G" if !conventions.has_english_numbers => return None,
                "9" | "0" if layout.has_point => layout.fraction.push(name == "0"),
                "9" | "0" => layout.whole.push(name == "0"),
                "." | "D" if !layout.has_point => layout.has_point = true,
                "S" => layout.sign_after = Some(layout.whole.len() + usize::from(layout.has_point)),
                "," | "G" | "FM" | "L" | "MI" | "PL" | "SG" | "PR" | "TH" => {}
                _ => return None,
            }
        }
        let signs = layout.pieces.iter().filter(|it| matches!(it, Piece::Field("S" | "MI" | "PL" | "SG" | "PR", _)));
        let is_whole = !layout.whole.is_empty() && layout.has_point != layout.fraction.is_empty();
        (signs.count() <= 1 && is_whole).then_some(layout)
    }

    fn has(&self, wanted: &str) -> bool {
        self.pieces.iter().any(|piece| matches!(piece, Piece::Field(name, _) if *name == wanted))
    }

    /// What each cell shows, if anything. A number that does not fit is all `#`.
    fn cells(&self, whole: &str, fraction: &str) -> Vec<Option<char>> {
        let point = self.has_point.then_some(Some('.'));
        let Some(padding) = self.whole.len().checked_sub(whole.len()) else {
            let hashes = |cells: &[bool]| vec![Some('#'); cells.len()];
            return hashes(&self.whole).into_iter().chain(point).chain(hashes(&self.fraction)).collect();
        };
        let forced = self.fraction.iter().rposition(|&is_zero| is_zero).map_or(0, |index| index + 1);
        let places = if self.has("FM") { fraction.trim_end_matches('0').len().max(forced) } else { fraction.len() };
        let first = match self.whole.iter().position(|&is_zero| is_zero) {
            Some(zero) => zero.min(padding),
            None => padding + usize::from(whole == "0" && places > 0),
        };
        let digits = std::iter::repeat_n('0', padding).chain(whole.chars());
        let before = digits.enumerate().map(|(index, digit)| (index >= first).then_some(digit));
        before
            .chain(point)
            .chain(fraction.chars().enumerate().map(|(index, it)| (index < places).then_some(it)))
            .collect()
    }
}

/// With exactly so many places. `None` if PostgreSQL would not show them all.
fn rounded(a: Arguments<'_>, places: usize) -> SqlResult<Option<String>> {
    let number = match a.values[0] {
        Value::Float(value) => {
            let digits_max = if a.types[0] == Type::Float4 { f32::DIGITS } else { f64::DIGITS } as usize;
            let is_shown =
                value.is_finite() && (places == 0 || format!("{:.0}", value.abs()).len() + places <= digits_max);
            return Ok(is_shown.then(|| format!("{value:.places$}")));
        }
        Value::Int(value) => numeric::from_integer(value),
        ref number if numeric::special(number.into()).is_some() => return Ok(None),
        ref number => number.clone(),
    };
    output(&numeric::round((&number).into(), places as i64, Rounding::Nearest)?, NUMERIC, Locale::c()).map(Some)
}

pub fn write(a: Arguments<'_>) -> SqlResult<Value> {
    let (template, conventions) = (a.text(1)?, a.context.locale.conventions);
    let layout = Layout::of(template, conventions).ok_or_else(|| refusal(template))?;
    let number = rounded(a, layout.fraction.len())?.ok_or_else(|| refusal(template))?;
    let (is_negative, size) = (number.starts_with('-'), number.trim_start_matches('-'));
    let (whole, fraction) = size.split_once('.').unwrap_or((size, ""));
    let (blank, sign) = (if layout.has("FM") { "" } else { " " }, if is_negative { "-" } else { "+" });
    let (mut before, after) = match layout.sign_after {
        Some(cells) if cells < layout.whole.len() => (sign, ""),
        Some(_) => ("", sign),
        None if layout.has("MI") || layout.has("SG") => ("", ""),
        None if layout.has("PR") => {
            if is_negative {
                ("<", ">")
            } else {
                (blank, blank)
            }
        }
        None => (if is_negative { "-" } else { blank }, ""),
    };
    let (mut out, mut cells, mut follows_digit) = (String::new(), layout.cells(whole, fraction).into_iter(), false);
    let is_bare_zero = whole == "0" && layout.has_point && !layout.whole.contains(&true);
    for piece in &layout.pieces {
        match *piece {
            Piece::Plain(next) | Piece::Quoted(next) => out.push(next),
            Piece::Field("9" | "0" | "." | "D", _) => {
                let cell = cells.next().flatten();
                match cell {
                    Some(shown) => out.extend(std::mem::take(&mut before).chars().chain([shown])),
                    None => out += blank,
                }
                out += if cells.len() == 0 { after } else { "" };
                follows_digit = cell.is_some_and(|it| it != '.') && !(is_bare_zero && cells.len() > fraction.len());
            }
            Piece::Field("," | "G", _) => out += if follows_digit { "," } else { blank },
            Piece::Field("L", _) => out += conventions.currency.ok_or_else(|| refusal(template))?,
            Piece::Field("MI", _) => out += if is_negative { sign } else { blank },
            Piece::Field("PL", _) => out += if is_negative { blank } else { sign },
            Piece::Field("SG", _) => out += sign,
            Piece::Field("TH", spelled) if !is_negative && !layout.has_point && whole.len() <= layout.whole.len() => {
                out += &ordinal_suffix(whole, spelled);
            }
            Piece::Field(..) => {}
        }
    }
    text(out)
}

/// Each cell takes one character, and so may a comma. PostgreSQL drops whatever is then left, and we refuse it.
pub fn read(a: Arguments<'_>) -> SqlResult<Value> {
    let (source, template) = (a.text(0)?, a.text(1)?);
    let layout = Layout::of(template, a.context.locale.conventions).ok_or_else(|| refusal(template))?;
    let mut rest = source.strip_prefix('-').unwrap_or(source).chars().peekable();
    for piece in &layout.pieces {
        match piece {
            Piece::Field("9" | "0" | "." | "D", _) => rest.next_if(|it| it.is_ascii_digit() || matches!(it, ',' | '.')),
            Piece::Field("," | "G", _) => rest.next_if_eq(&','),
            _ => return Err(refusal(template)),
        };
    }
    let digits = source.replace(',', "");
    let (whole, fraction) =
        digits.trim_start_matches('-').split_once('.').unwrap_or((digits.trim_start_matches('-'), ""));
    let fits = whole.len() <= layout.whole.len() && fraction.len() <= layout.fraction.len() && !source.ends_with('.');
    if rest.next().is_some() || !fits {
        let message = format!("\"{source:.80}\" does not fit the template '{template:.80}'");
        return Err(SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message).in_doubt());
    }
    parse_text(&digits, NUMERIC, Locale::c())
}
