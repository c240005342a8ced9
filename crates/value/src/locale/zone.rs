//! A time zone: from an instant to the time on a clock there, and back.
//!
//! Times are microseconds since 1970, and an infinite one stays as it is. Offsets are seconds east of UTC.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::sync::Arc;

use chrono::{DateTime, Datelike, NaiveDate};
use freshet_types::SqlResult;
use freshet_types::settings::ZoneHistory;

use crate::calendar::{MICROS_PER_SECOND, checked_timestamp, is_infinite_timestamp};

const SECONDS_PER_DAY: i64 = 86_400;
/// The calendar repeats every 400 years, weekdays included, and so does a zone's last rule.
const SECONDS_PER_CYCLE: i64 = 146_097 * SECONDS_PER_DAY;
/// Within jiff's years, before any zone's first change and after any zone's last change of rules.
const FAR_SECONDS: i64 = 10 * SECONDS_PER_CYCLE;

/// It also knows where other zones are looked up: among a source's, or else among this machine's. The default is UTC.
#[derive(Clone, Default)]
pub struct TimeZone(Option<Arc<Named>>);

struct Named {
    name: String,
    rules: Rules,
    source_zones: Option<Arc<SourceZones>>,
}

/// By their names in lower case: the name as the source spells it, and the rules.
pub(super) type SourceZones = HashMap<String, (String, Rules)>;

#[derive(Clone)]
pub(super) enum Rules {
    Fixed(i32),
    OfMachine(jiff::tz::TimeZone),
    OfSource(Arc<ZoneHistory>),
}

impl TimeZone {
    /// UTC, from which the source's zones are found.
    pub fn utc_among(zones: BTreeMap<String, ZoneHistory>) -> TimeZone {
        let entry = |(name, history): (String, ZoneHistory)| {
            let rules = match history.offsets[..] {
                [] => return None,
                [(_, offset)] => Rules::Fixed(offset),
                _ => Rules::OfSource(Arc::new(history)),
            };
            Some((name.to_ascii_lowercase(), (name, rules)))
        };
        let source_zones = Some(Arc::new(zones.into_iter().filter_map(entry).collect()));
        TimeZone(Some(Arc::new(Named { name: "UTC".to_owned(), rules: Rules::Fixed(0), source_zones })))
    }

    /// Another zone of the same database.
    pub(super) fn sibling(&self, name: String, rules: Rules) -> TimeZone {
        let source_zones = self.source_zones().cloned();
        let is_default = name == "UTC" && source_zones.is_none();
        TimeZone((!is_default).then(|| Arc::new(Named { name, rules, source_zones })))
    }

    pub(super) fn source_zones(&self) -> Option<&Arc<SourceZones>> {
        self.0.as_ref()?.source_zones.as_ref()
    }

    /// As SHOW prints it.
    pub fn name(&self) -> &str {
        self.0.as_ref().map_or("UTC", |zone| &zone.name)
    }

    /// Whether its clocks always show UTC, under whatever name.
    pub fn is_utc(&self) -> bool {
        self.0.as_ref().is_none_or(|zone| matches!(zone.rules, Rules::Fixed(0)))
    }

    pub fn offset_at(&self, instant: i64) -> i32 {
        self.offset_at_second(instant.div_euclid(MICROS_PER_SECOND))
    }

    pub fn to_local(&self, instant: i64) -> SqlResult<i64> {
        shifted(instant, self.offset_at(instant))
    }

    /// As in PostgreSQL, a time that the clocks skip is read with the offset before the change, and one that they show
    /// twice with the offset after it.
    pub fn to_utc(&self, local: i64) -> SqlResult<i64> {
        shifted(local, -self.offset_of_local(local.div_euclid(MICROS_PER_SECOND)))
    }

    /// No zone changes its offset twice in two days.
    pub(crate) fn offset_of_local(&self, second: i64) -> i32 {
        let after = self.offset_at_second(second + SECONDS_PER_DAY);
        let has_changed = self.offset_at_second(second - i64::from(after)) == after;
        if has_changed { after } else { self.offset_at_second(second - SECONDS_PER_DAY) }
    }

    fn offset_at_second(&self, second: i64) -> i32 {
        let near =
            if second > FAR_SECONDS { FAR_SECONDS + second % SECONDS_PER_CYCLE } else { second.max(-FAR_SECONDS) };
        match self.0.as_ref().map_or(&Rules::Fixed(0), |zone| &zone.rules) {
            Rules::Fixed(offset) => *offset,
            Rules::OfMachine(rules) => {
                rules.to_offset(jiff::Timestamp::from_second(near).expect("it is within jiff's years")).seconds()
            }
            Rules::OfSource(history) => {
                let known = if near < ZoneHistory::END { near } else { in_a_like_year(near).expect("there is one") };
                history.offsets[history.offsets.partition_point(|&(since, _)| since <= known).saturating_sub(1)].1
            }
        }
    }
}

/// The same day and time in one of a history's last years whose weekdays are the same. Years begin with March here,
/// so that leap days make no difference.
fn in_a_like_year(second: i64) -> Option<i64> {
    let march = |year| NaiveDate::from_ymd_opt(year, 3, 1).map(|first| i64::from(first.to_epoch_days()));
    let date = DateTime::from_timestamp(second, 0)?;
    let start = march(date.year() - i32::from(date.month() < 3))?;
    let like = (2088..2100).filter_map(march).rfind(|like| (start - like) % 7 == 0)?;
    Some(second - (start - like) * SECONDS_PER_DAY)
}

fn shifted(micros: i64, seconds: i32) -> SqlResult<i64> {
    if seconds == 0 || is_infinite_timestamp(micros) {
        return Ok(micros);
    }
    checked_timestamp(i128::from(micros) + i128::from(i64::from(seconds) * MICROS_PER_SECOND))
}

impl PartialEq for TimeZone {
    fn eq(&self, other: &TimeZone) -> bool {
        self.source_zones().map(Arc::as_ptr) == other.source_zones().map(Arc::as_ptr) && self.name() == other.name()
    }
}

impl fmt::Debug for TimeZone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
