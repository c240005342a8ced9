//! The ways in which a statement names a time zone: `Europe/London`, an abbreviation such as `CET`, or a rule in POSIX's
//! form such as `UTC+3` and `EST5EDT`. In POSIX's form a positive offset is *west* of Greenwich.
//!
//! Named zones come from the machine's own database, or from a copy in the binary if it has none.

use freshet_types::{SqlError, SqlResult, SqlState};

use super::zone::{Rules, TimeZone};

const HOURS_MAX: i32 = 167;
/// What a rule that gives no dates for summer time has.
const DEFAULT_DATES: &str = ",M3.2.0,M11.1.0";

/// Minutes east of UTC. PostgreSQL knows more, but these have one meaning and have always had it.
#[rustfmt::skip]
const ABBREVIATIONS: &[(&str, i32)] = &[
    ("UTC", 0), ("UT", 0), ("UCT", 0), ("GMT", 0), ("Z", 0), ("ZULU", 0),
    ("WET", 0), ("BST", 60), ("CET", 60), ("CEST", 120), ("MET", 60), ("MEST", 120), ("EET", 120), ("EEST", 180),
    ("NST", -210), ("NDT", -150), ("AST", -240), ("ADT", -180), ("EST", -300), ("EDT", -240), ("CST", -360), ("CDT", -300),
    ("MST", -420), ("MDT", -360), ("PST", -480), ("PDT", -420), ("AKST", -540), ("AKDT", -480), ("HST", -600),
    ("SAST", 120), ("EAT", 180), ("WAT", 60), ("HKT", 480), ("JST", 540), ("KST", 540), ("AWST", 480), ("ACST", 570),
    ("ACDT", 630), ("AEST", 600), ("AEDT", 660), ("NZST", 720), ("NZDT", 780),
];

impl TimeZone {
    /// As `SET TIME ZONE` reads it, where a bare number is hours east of UTC.
    pub fn for_session(text: &str) -> SqlResult<TimeZone> {
        let hours = text.trim_start().parse::<f64>().ok().filter(|hours| hours.abs() <= HOURS_MAX.into());
        hours.map(|hours| TimeZone::fixed((hours * 3600.0) as i32)).or_else(|| look_up(text)).ok_or_else(|| {
            SqlError::new(
                SqlState::INVALID_PARAMETER_VALUE,
                format!("invalid value for parameter \"TimeZone\": \"{text}\""),
            )
        })
    }

    /// As `AT TIME ZONE` and a timestamp's text read it, in a session that is in this zone.
    pub fn named(&self, text: &str) -> SqlResult<TimeZone> {
        if text.eq_ignore_ascii_case(self.name()) && text.contains('/') {
            return Ok(self.clone());
        }
        if let Some(&(name, minutes)) = ABBREVIATIONS.iter().find(|(name, _)| name.eq_ignore_ascii_case(text)) {
            self.check_abbreviation(name, minutes * 60)?;
            return Ok(TimeZone::new(name.to_owned(), Rules::Fixed(minutes * 60)));
        }
        look_up(text).ok_or_else(|| match text.len() <= 6 && text.bytes().all(|byte| byte.is_ascii_alphabetic()) {
            true => SqlError::unsupported(format_args!("the time zone abbreviation \"{text}\""))
                .with_hint("Name the zone, as in Asia/Kolkata."),
            false => SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("time zone \"{text}\" not recognized")),
        })
    }

    pub fn fixed(offset: i32) -> TimeZone {
        let (hours, minutes, seconds) = (offset.abs() / 3600, offset.abs() / 60 % 60, offset.abs() % 60);
        let size = match (minutes, seconds) {
            (0, 0) => format!("{hours:02}"),
            (_, 0) => format!("{hours:02}:{minutes:02}"),
            _ => format!("{hours:02}:{minutes:02}:{seconds:02}"),
        };
        let name = if offset < 0 { format!("<-{size}>+{size}") } else { format!("<+{size}>-{size}") };
        TimeZone::new(name, Rules::Fixed(offset))
    }

    /// Since version 18, PostgreSQL prefers what an abbreviation means in the session's zone: `CST` in Shanghai.
    fn check_abbreviation(&self, name: &str, offset: i32) -> SqlResult<()> {
        const CHANGES_MAX: usize = 500;
        let Some(Rules::Changing(rules)) = self.rules() else { return Ok(()) };
        let mut changes = rules.following(jiff::Timestamp::MIN).take(CHANGES_MAX);
        if changes.any(|change| change.abbreviation() == name && change.offset().seconds() != offset) {
            return Err(SqlError::unsupported(format_args!("the abbreviation {name} in a session in {}", self.name()))
                .with_hint("It has two meanings. Name the zone, or give its offset."));
        }
        Ok(())
    }
}

fn look_up(text: &str) -> Option<TimeZone> {
    let Some(zone) = jiff::tz::db().get(text).ok().filter(|zone| !zone.is_unknown()) else {
        let name = text.to_ascii_uppercase();
        return posix_rule(&name).map(|rules| TimeZone::new(name, rules));
    };
    let name = zone.iana_name().unwrap_or(text).to_owned();
    let is_fixed = zone.following(jiff::Timestamp::MIN).next().is_none();
    let offset = zone.to_offset(jiff::Timestamp::UNIX_EPOCH).seconds();
    Some(TimeZone::new(name, if is_fixed { Rules::Fixed(offset) } else { Rules::Changing(zone) }))
}

fn posix_rule(text: &str) -> Option<Rules> {
    let offset = match text.strip_prefix('<') {
        Some(quoted) => quoted.split_once('>')?.1,
        None => text.trim_start_matches(|letter: char| letter.is_ascii_alphabetic()),
    };
    let (sign, size) = offset.strip_prefix('-').map_or((-1, offset.strip_prefix('+').unwrap_or(offset)), |it| (1, it));
    if !size.bytes().all(|byte| byte.is_ascii_digit() || byte == b':') {
        let dates = if text.contains(',') { "" } else { DEFAULT_DATES };
        return jiff::tz::TimeZone::posix(&format!("{text}{dates}")).ok().map(Rules::Changing);
    }
    let mut parts = size.splitn(3, ':').map(|part| part.parse::<i32>().ok());
    match (parts.next()??, parts.next().unwrap_or(Some(0))?, parts.next().unwrap_or(Some(0))?) {
        (hours @ ..=HOURS_MAX, minutes @ ..60, seconds @ ..60) => {
            Some(Rules::Fixed(sign * ((hours * 60 + minutes) * 60 + seconds)))
        }
        _ => None,
    }
}
