//! A time zone: from an instant to the time on a clock there, and back.
//!
//! Times are microseconds since 1970, and an infinite one stays as it is. Offsets are seconds east of UTC.

use std::fmt;
use std::sync::Arc;

use freshet_types::SqlResult;
use freshet_types::settings::ZoneHistory;

use crate::calendar::{MICROS_PER_SECOND, checked_timestamp, is_infinite_timestamp};

const SECONDS_PER_DAY: i64 = 86_400;
/// The calendar repeats every 400 years, weekdays included, and so does a zone's last rule.
const SECONDS_PER_CYCLE: i64 = 146_097 * SECONDS_PER_DAY;
/// Within jiff's years, before any zone's first change and after any zone's last change of rules.
const FAR_SECONDS: i64 = 10 * SECONDS_PER_CYCLE;

/// The default is UTC.
#[derive(Clone, Default)]
pub struct TimeZone(Option<Arc<Named>>);

struct Named {
    name: String,
    rules: Rules,
    /// Overrules `rules` for as far as it goes.
    history: Option<ZoneHistory>,
}

#[derive(Clone)]
pub(super) enum Rules {
    Fixed(i32),
    Changing(jiff::tz::TimeZone),
}

impl TimeZone {
    pub(super) fn new(name: String, rules: Rules) -> TimeZone {
        let is_default = name == "UTC";
        TimeZone((!is_default).then(|| Arc::new(Named { name, rules, history: None })))
    }

    /// The source's default zone. Its history is the source's own, so the two machines' rules need not be the same.
    pub fn of_source(name: &str, history: &ZoneHistory) -> Option<TimeZone> {
        let rules = match history.offsets[..] {
            [] => return None,
            [(_, offset)] => return Some(TimeZone::new(name.to_owned(), Rules::Fixed(offset))),
            [.., (_, last)] => {
                TimeZone::for_session(name).ok().and_then(|zone| zone.rules()).unwrap_or(Rules::Fixed(last))
            }
        };
        Some(TimeZone(Some(Arc::new(Named { name: name.to_owned(), rules, history: Some(history.clone()) }))))
    }

    /// As SHOW prints it.
    pub fn name(&self) -> &str {
        self.0.as_ref().map_or("UTC", |zone| &zone.name)
    }

    pub(super) fn rules(&self) -> Option<Rules> {
        self.0.as_ref().map(|zone| zone.rules.clone())
    }

    /// Whether its clocks always show UTC, under whatever name.
    pub fn is_utc(&self) -> bool {
        self.0.as_ref().is_none_or(|zone| zone.history.is_none() && matches!(zone.rules, Rules::Fixed(0)))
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
        let Some(zone) = &self.0 else { return 0 };
        match (&zone.history, &zone.rules) {
            (Some(ZoneHistory { offsets, end }), _) if second < *end => {
                offsets[offsets.partition_point(|&(since, _)| since <= second).saturating_sub(1)].1
            }
            (_, Rules::Fixed(offset)) => *offset,
            (_, Rules::Changing(rules)) => {
                let near = if second > FAR_SECONDS { FAR_SECONDS + second % SECONDS_PER_CYCLE } else { second };
                let near = jiff::Timestamp::from_second(near.max(-FAR_SECONDS)).expect("it is within jiff's years");
                rules.to_offset(near).seconds()
            }
        }
    }
}

fn shifted(micros: i64, seconds: i32) -> SqlResult<i64> {
    if seconds == 0 || is_infinite_timestamp(micros) {
        return Ok(micros);
    }
    checked_timestamp(i128::from(micros) + i128::from(i64::from(seconds) * MICROS_PER_SECOND))
}

impl PartialEq for TimeZone {
    fn eq(&self, other: &TimeZone) -> bool {
        match (&self.0, &other.0) {
            (Some(ours), Some(theirs)) => {
                Arc::ptr_eq(ours, theirs) || (ours.name == theirs.name && ours.history == theirs.history)
            }
            (ours, theirs) => ours.is_none() && theirs.is_none(),
        }
    }
}

impl fmt::Debug for TimeZone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
