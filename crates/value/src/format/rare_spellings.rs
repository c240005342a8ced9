//! Tells a text that PostgreSQL rejects too from one that only our parsers may lack a form for.
//! A function's handler must not catch the error of the second kind.

use freshet_types::{SqlError, SqlState, Type};

/// The words that PostgreSQL's `DecodeDateTime` or `DecodeTimeOnly` reads with no digit beside them.
const TIME_WORDS: [&str; 7] = ["allballs", "epoch", "infinity", "now", "today", "tomorrow", "yesterday"];
/// Our parser of JSON gives up at about this depth.
const JSON_DEPTH_MAX: usize = 100;

/// Whether PostgreSQL may read `text` as a value of `ty`, although we failed with `error`.
pub(super) fn may_be_valid(text: &str, ty: Type, error: &SqlError) -> bool {
    let text = text.to_ascii_lowercase();
    let has_digit = text.contains(|it: char| it.is_ascii_digit());
    match ty {
        // C's `isspace` takes the vertical tab for a blank, and Rust does not.
        _ if text.contains('\x0b') => true,
        Type::Bool | Type::Int2 | Type::Int4 | Type::Int8 | Type::Uuid | Type::Enum(_) | Type::Bytea => false,
        // Older versions read an exponent with `strtol`, which skips blanks.
        Type::Numeric(_) => text.split_once("e ").is_some_and(|(digits, _)| digits.trim().parse::<f64>().is_ok()),
        // These are left to `strtod`.
        Type::Float4 | Type::Float8 => {
            ["0x", "nan("].iter().any(|start| text.trim_start().trim_start_matches(['+', '-']).starts_with(start))
        }
        Type::Date | Type::Timestamp | Type::TimestampTz | Type::Time => {
            error.state != SqlState::DATETIME_FIELD_OVERFLOW
                && (has_digit
                    || text.split(|it: char| !it.is_ascii_alphabetic()).any(|word| TIME_WORDS.contains(&word)))
        }
        Type::Inet | Type::Cidr => {
            let is_plain = |part: &str| part.parse::<u32>().is_ok_and(|number| number.to_string() == part);
            let is_four_numbers = text.split('.').count() == 4 && text.split('.').all(is_plain);
            has_digit && !is_four_numbers && text.chars().all(|it| it.is_ascii_hexdigit() || "./:x".contains(it))
        }
        Type::Json | Type::Jsonb => text.contains("\\ud") || text.matches(['[', '{']).count() > JSON_DEPTH_MAX,
        // An element's error has been judged by itself. Older versions take ragged braces.
        Type::Array(_) => text.matches('{').count() > 1 || text.contains('='),
        // Its reader marks the errors that are certain.
        Type::Opaque(_) => !error.is_the_sources(),
        _ => true,
    }
}
