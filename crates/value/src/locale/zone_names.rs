//! The ways in which a statement names a time zone: `Europe/London`, an abbreviation such as `CET`, or a rule in POSIX's
//! form such as `UTC+3` and `EST5EDT`. In POSIX's form a positive offset is *west* of Greenwich.
//!
//! Behind PostgreSQL, named zones are the source's. Otherwise they come from the machine's own database, or from a copy
//! in the binary if it has none.

use std::collections::BTreeSet;

use freshet_types::settings::ZoneHistory;
use freshet_types::{SqlError, SqlResult, SqlState};
use jiff::Timestamp;
use jiff::tz::TimeZoneDatabase;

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
    /// Another zone, as `SET TIME ZONE` reads it, where a bare number is hours east of UTC.
    pub fn for_session(&self, text: &str) -> SqlResult<TimeZone> {
        let hours = text.trim_start().parse::<f64>().ok().filter(|hours| hours.abs() <= HOURS_MAX.into());
        hours.map(|hours| self.fixed((hours * 3600.0) as i32)).or_else(|| self.look_up(text)).ok_or_else(|| {
            SqlError::new(
                SqlState::INVALID_PARAMETER_VALUE,
                format!("invalid value for parameter \"TimeZone\": \"{text}\""),
            )
        })
    }

    /// Another zone, as `AT TIME ZONE` and a timestamp's text read it in a session that is in this one.
    pub fn named(&self, text: &str) -> SqlResult<TimeZone> {
        if let Some(&(name, minutes)) = ABBREVIATIONS.iter().find(|(name, _)| name.eq_ignore_ascii_case(text)) {
            self.check_abbreviation(name, minutes * 60)?;
            return Ok(self.sibling(name.to_owned(), Rules::Fixed(minutes * 60)));
        }
        self.look_up(text).ok_or_else(|| match text.len() <= 6 && text.bytes().all(|byte| byte.is_ascii_alphabetic()) {
            true => SqlError::unsupported(format_args!("the time zone abbreviation \"{text}\""))
                .with_hint("Name the zone, as in Asia/Kolkata."),
            false => {
                let error =
                    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("time zone \"{text}\" not recognized"));
                // PostgreSQL may read a rule, which has a number, or a file that it does not list.
                let lowercase = text.to_ascii_lowercase();
                let is_unlisted =
                    ["posix", "right/", "localtime", ":"].iter().any(|start| lowercase.starts_with(start));
                if is_unlisted || text.contains(|it: char| it.is_ascii_digit()) { error } else { error.certain() }
            }
        })
    }

    /// Another zone, whose offset never changes.
    pub fn fixed(&self, offset: i32) -> TimeZone {
        let (hours, minutes, seconds) = (offset.abs() / 3600, offset.abs() / 60 % 60, offset.abs() % 60);
        let size = match (minutes, seconds) {
            (0, 0) => format!("{hours:02}"),
            (_, 0) => format!("{hours:02}:{minutes:02}"),
            _ => format!("{hours:02}:{minutes:02}:{seconds:02}"),
        };
        let name = if offset < 0 { format!("<-{size}>+{size}") } else { format!("<+{size}>-{size}") };
        self.sibling(name, Rules::Fixed(offset))
    }

    fn look_up(&self, text: &str) -> Option<TimeZone> {
        let listed = match self.source_zones() {
            Some(zones) => zones.get(&text.to_ascii_lowercase()).cloned(),
            None if text == "UTC" => return Some(TimeZone::default()),
            None => of_machine(text),
        };
        let as_rule = || Some(text.to_ascii_uppercase()).and_then(|name| posix_rule(&name).map(|rules| (name, rules)));
        listed.or_else(as_rule).map(|(name, rules)| self.sibling(name, rules))
    }

    /// Since version 18, PostgreSQL prefers what an abbreviation means in the session's zone: `CST` in Shanghai.
    fn check_abbreviation(&self, name: &str, offset: i32) -> SqlResult<()> {
        if offset == 0 {
            return Ok(());
        }
        let rules = match jiff::tz::db().get(self.name()) {
            Ok(rules) => rules,
            Err(_) if let Some(Rules::OfMachine(rules)) = posix_rule(self.name()) => rules,
            Err(_) => return Ok(()),
        };
        let mut changes =
            rules.following(Timestamp::MIN).take_while(|it| it.timestamp().as_second() < ZoneHistory::END);
        if changes.any(|change| change.abbreviation() == name && change.offset().seconds() != offset) {
            return Err(SqlError::unsupported(format_args!("the abbreviation {name} in a session in {}", self.name()))
                .with_hint("It has two meanings. Name the zone, or give its offset."));
        }
        Ok(())
    }
}

/// The seconds at which a zone's clocks change, by this machine's rules or by those in the binary.
pub fn known_changes(name: &str) -> BTreeSet<i64> {
    let zones = [jiff::tz::db().get(name), TimeZoneDatabase::bundled().get(name)];
    let changes =
        zones.iter().flatten().map(|zone| zone.following(Timestamp::MIN).map(|it| it.timestamp().as_second()));
    changes.flat_map(|seconds| seconds.take_while(|&second| second < ZoneHistory::END)).collect()
}

fn of_machine(name: &str) -> Option<(String, Rules)> {
    let zone = jiff::tz::db().get(name).ok().filter(|zone| !zone.is_unknown())?;
    let name = zone.iana_name().unwrap_or(name).to_owned();
    let is_fixed = zone.following(Timestamp::MIN).next().is_none();
    Some((
        name,
        if is_fixed { Rules::Fixed(zone.to_offset(Timestamp::UNIX_EPOCH).seconds()) } else { Rules::OfMachine(zone) },
    ))
}

fn posix_rule(text: &str) -> Option<Rules> {
    let offset = match text.strip_prefix('<') {
        Some(quoted) => quoted.split_once('>')?.1,
        None => text.trim_start_matches(|letter: char| letter.is_ascii_alphabetic()),
    };
    let (sign, size) = offset.strip_prefix('-').map_or((-1, offset.strip_prefix('+').unwrap_or(offset)), |it| (1, it));
    if !size.bytes().all(|byte| byte.is_ascii_digit() || byte == b':') {
        let dates = if text.contains(',') { "" } else { DEFAULT_DATES };
        return jiff::tz::TimeZone::posix(&format!("{text}{dates}")).ok().map(Rules::OfMachine);
    }
    let mut parts = size.splitn(3, ':').map(|part| part.parse::<i32>().ok());
    match (parts.next()??, parts.next().unwrap_or(Some(0))?, parts.next().unwrap_or(Some(0))?) {
        (hours @ ..=HOURS_MAX, minutes @ ..60, seconds @ ..60) => {
            Some(Rules::Fixed(sign * ((hours * 60 + minutes) * 60 + seconds)))
        }
        _ => None,
    }
}
