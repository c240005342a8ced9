//! The range of dates and timestamps, which count days and microseconds since 1970. As in PostgreSQL, the two
//! ends of each integer's range stand for the infinities, which therefore sort where they should.

use std::ops::RangeInclusive;

use freshet_types::{SqlError, SqlResult, SqlState};

pub const MICROS_PER_SECOND: i64 = 1_000_000;
pub const MICROS_PER_DAY: i64 = 86_400 * MICROS_PER_SECOND;
/// 4714-11-24 BC to 5874897-12-31, as in PostgreSQL.
const DAYS: RangeInclusive<i64> = -2_440_588..=2_145_042_905;

pub fn checked_date(days: i64) -> SqlResult<i32> {
    let days = DAYS.contains(&days).then_some(days as i32);
    days.ok_or_else(|| SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, "date out of range").certain())
}

pub fn checked_timestamp(micros: i128) -> SqlResult<i64> {
    let micros = i64::try_from(micros).ok().filter(|micros| (DAYS.start() * MICROS_PER_DAY..i64::MAX).contains(micros));
    // PostgreSQL counts from 2000, and so its timestamps end thirty years later.
    micros.ok_or_else(|| SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, "timestamp out of range").in_doubt())
}

pub fn is_infinite_date(days: i32) -> bool {
    matches!(days, i32::MIN | i32::MAX)
}

pub fn is_infinite_timestamp(micros: i64) -> bool {
    matches!(micros, i64::MIN | i64::MAX)
}

pub fn midnight_of(days: i32) -> SqlResult<i64> {
    match days {
        i32::MIN => Ok(i64::MIN),
        i32::MAX => Ok(i64::MAX),
        _ => checked_timestamp(i128::from(days) * i128::from(MICROS_PER_DAY)),
    }
}

pub fn date_of(micros: i64) -> i32 {
    match micros {
        i64::MIN => i32::MIN,
        i64::MAX => i32::MAX,
        _ => micros.div_euclid(MICROS_PER_DAY) as i32,
    }
}
