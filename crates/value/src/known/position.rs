//! `pg_lsn`: a position in the log. It is held as it is printed, and sorts as its number does.

use freshet_types::{Lsn, SqlError, SqlResult, SqlState, Value};

/// The type's oid.
pub const PG_LSN: u32 = 3220;

/// Reads what `pg_lsn_in` does: two runs of one to eight hexadecimal digits.
pub fn parse(text: &str) -> SqlResult<Lsn> {
    let is_half = |half: &str| half.len() <= 8 && half.bytes().all(|byte| byte.is_ascii_hexdigit());
    text.parse().ok().filter(|_| text.split('/').all(is_half)).ok_or_else(|| {
        SqlError::new(
            SqlState::INVALID_TEXT_REPRESENTATION,
            format!("invalid input syntax for type pg_lsn: \"{text}\""),
        )
    })
}

/// The value as this version of PostgreSQL prints it. From 19 on, the second half has all its digits.
pub fn to_value(position: Lsn, major_version: u32) -> Value {
    Value::Text(match major_version {
        19.. => format!("{:X}/{:08X}", position.0 >> 32, position.0 as u32),
        _ => position.to_string(),
    })
}
