//! A time of day as text, from `00:00:00` to `24:00:00`.

use freshet_types::{SqlError, SqlResult, SqlState};

use super::{MICROS_PER_DAY, put};
use crate::interval::MICROS_PER_SECOND;

/// Reads `HH:MM[:SS[.fraction]]`, which `AM` or `PM` may follow. As in PostgreSQL, an offset from UTC after that is dropped.
pub fn parse(text: &str) -> SqlResult<i64> {
    let lowercase = without_offset(text.trim_ascii()).trim_ascii_end().to_ascii_lowercase();
    let halves =
        [("am", 0), ("pm", 12)].into_iter().find_map(|(word, hours)| Some((lowercase.strip_suffix(word)?, hours)));
    let clock = halves.map_or(&*lowercase, |(clock, _)| clock.trim_ascii_end());
    let Some((hours, minutes, seconds, fraction)) = read_clock(clock) else {
        let message = format!("invalid input syntax for type time: \"{text}\"");
        return Err(SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message).with_hint("Write it as in 23:59:00."));
    };
    let is_valid = minutes < 60 && seconds <= 60 && (halves.is_none() || hours <= 12);
    let hours = halves.map_or(hours, |(_, half)| hours % 12 + half);
    let whole = ((hours * 60 + minutes) * 60 + seconds) * MICROS_PER_SECOND;
    let micros = whole + (fraction * MICROS_PER_SECOND as f64).round_ties_even() as i64;
    (is_valid && micros <= MICROS_PER_DAY).then_some(micros).ok_or_else(|| {
        SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, format!("date/time field value out of range: \"{text}\""))
    })
}

/// Takes `Z`, `+02`, `-0330` or `+05:45:00` off the end.
fn without_offset(text: &str) -> &str {
    let is_below = |digits: &str, limit| digits.len() <= 2 && digits.parse::<u8>().is_ok_and(|number| number < limit);
    let is_offset =
        |offset: &str| match offset.split_once(':').or(offset.split_at_checked(2).filter(|_| offset.len() == 4)) {
            Some((hours, rest)) => is_below(hours, 16) && rest.splitn(2, ':').all(|part| is_below(part, 60)),
            None => is_below(offset, 16),
        };
    match text.rsplit_once(['+', '-']) {
        Some((clock, offset)) if is_offset(offset) => clock,
        _ => text.strip_suffix(['Z', 'z']).unwrap_or(text),
    }
}

fn read_clock(text: &str) -> Option<(i64, i64, i64, f64)> {
    text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b':' | b'.')).then_some(())?;
    let number = |digits: &str| digits.parse::<u16>().ok().map(i64::from);
    let mut parts = text.splitn(3, ':');
    let (hours, minutes, seconds) = (parts.next()?, parts.next()?, parts.next().unwrap_or("0"));
    let (seconds, fraction) = seconds.split_at(seconds.find('.').unwrap_or(seconds.len()));
    let fraction = if fraction.is_empty() { 0.0 } else { fraction.parse().ok()? };
    Some((number(hours)?, number(minutes)?, number(seconds)?, fraction))
}

/// The hours have no limit, and the fraction no trailing zeros.
pub fn write_clock(micros: u64, out: &mut Vec<u8>) {
    let (seconds, fraction) = (micros / MICROS_PER_SECOND as u64, micros % MICROS_PER_SECOND as u64);
    put(out, format_args!("{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60));
    if fraction > 0 {
        put(out, format_args!(".{fraction:06}"));
        while out.pop_if(|digit| *digit == b'0').is_some() {}
    }
}
