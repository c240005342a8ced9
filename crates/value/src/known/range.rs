//! PostgreSQL's six range types. See its `rangetypes.c`.

use std::cmp::Ordering;

use freshet_types::{SqlError, SqlResult, SqlState, Type, Value, key};

use crate::arithmetic::fit_integer;
use crate::cast::output;
use crate::compare::compare;
use crate::composite::{push_quoted, split};
use crate::format::{checked_date, is_infinite_date, parse_text};
use crate::locale::Locale;

/// A set of adjacent values. One of integers or dates always includes its lower bound, and never its upper.
#[derive(Clone)]
pub struct Range {
    /// The type of the bounds.
    ty: Type,
    /// `None` if it is empty.
    pub ends: Option<[Cut; 2]>,
}

/// A place between values. `[1,2)` reaches from just before 1 to just before 2.
#[derive(Clone)]
pub enum Cut {
    BeforeAll,
    Beside { value: Value, is_after: bool },
    AfterAll,
}

impl Cut {
    /// The bound's value, which is NULL if there is no bound.
    pub fn value(&self) -> Value {
        if let Cut::Beside { value, .. } = self { value.clone() } else { Value::Null }
    }

    fn rank(&self) -> u8 {
        match self {
            Cut::BeforeAll => 1,
            Cut::Beside { .. } => 2,
            Cut::AfterAll => 3,
        }
    }

    /// Among integers and dates, just after one is just before the next.
    fn canonical(self, ty: Type) -> SqlResult<Cut> {
        let value = match self {
            Cut::Beside { value: Value::Int(number), is_after: true } => {
                Value::Int(fit_integer(number.checked_add(1), ty)?)
            }
            Cut::Beside { value: Value::Date(days), is_after: true } if !is_infinite_date(days) => {
                Value::Date(checked_date(i64::from(days) + 1)?)
            }
            other => return Ok(other),
        };
        Ok(Cut::Beside { value, is_after: false })
    }
}

impl Ord for Cut {
    fn cmp(&self, other: &Cut) -> Ordering {
        match (self, other) {
            (Cut::Beside { value: ours, is_after }, Cut::Beside { value: theirs, is_after: is_other_after }) => {
                compare(ours.into(), theirs.into()).then(is_after.cmp(is_other_after))
            }
            _ => self.rank().cmp(&other.rank()),
        }
    }
}

impl PartialOrd for Cut {
    fn partial_cmp(&self, other: &Cut) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Cut {
    fn eq(&self, other: &Cut) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Cut {}

fn data_error(message: &str) -> SqlError {
    SqlError::new(SqlState::DATA_EXCEPTION, message).certain()
}

impl Range {
    /// A NULL is no bound. `brackets` are as in `[)`.
    pub fn new(lower: Value, upper: Value, brackets: &str, ty: Type) -> SqlResult<Range> {
        let &[opening @ (b'[' | b'('), closing @ (b']' | b')')] = brackets.as_bytes() else {
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, "invalid range bound flags"));
        };
        if !lower.is_null() && !upper.is_null() && compare((&lower).into(), (&upper).into()).is_gt() {
            return Err(data_error("range lower bound must be less than or equal to range upper bound"));
        }
        let cut = |value: Value, is_after, none| if value.is_null() { none } else { Cut::Beside { value, is_after } };
        let range =
            Range::between(cut(lower, opening == b'(', Cut::BeforeAll), cut(upper, closing == b']', Cut::AfterAll), ty);
        let Some([lower, upper]) = range.ends else { return Ok(range) };
        Ok(Range::between(lower.canonical(ty)?, upper.canonical(ty)?, ty))
    }

    fn between(lower: Cut, upper: Cut, ty: Type) -> Range {
        Range { ty, ends: (lower < upper).then_some([lower, upper]) }
    }

    /// Reads a literal whose bounds have the type `ty`.
    pub fn parse(text: &str, ty: Type, locale: &Locale) -> SqlResult<Range> {
        let malformed =
            || SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, format!("malformed range literal: \"{text}\""));
        let text = text.trim_ascii();
        if text.eq_ignore_ascii_case("empty") {
            return Ok(Range { ty, ends: None });
        }
        let parts = text.strip_prefix(['[', '(']).and_then(|it| it.strip_suffix([']', ')'])).and_then(split);
        let parts: [_; 2] = parts.and_then(|parts| parts.try_into().ok()).ok_or_else(malformed)?;
        let [lower, upper] = parts.map(|part| part.map_or(Ok(Value::Null), |text| parse_text(&text, ty, locale)));
        Range::new(lower?, upper?, &[&text[..1], &text[text.len() - 1..]].concat(), ty)
    }

    /// Reads a stored value.
    pub fn of(text: &str, ty: Type) -> SqlResult<Range> {
        Range::parse(text, ty, Locale::c())
    }

    /// The stored value.
    pub fn to_value(&self) -> SqlResult<Value> {
        let Some(ends) = &self.ends else { return Ok(Value::Text("empty".into())) };
        let mut text = String::from(if self.includes_bound(0) { '[' } else { '(' });
        for (end, next) in ends.iter().zip([',', if self.includes_bound(1) { ']' } else { ')' }]) {
            if let Cut::Beside { value, .. } = end {
                push_quoted(&mut text, &output(value, self.ty, Locale::c())?, "[]");
            }
            text.push(next);
        }
        Ok(Value::Text(text))
    }

    pub(super) fn append_key(&self, out: &mut Vec<u8>) {
        out.extend(self.ends.is_none().then_some(0));
        for end in self.ends.iter().flatten() {
            out.push(end.rank());
            if let Cut::Beside { value, is_after } = end {
                key::encode(value, self.ty, out);
                out.push((*is_after).into());
            }
        }
    }

    /// Whether the lower bound, which is `0`, or the upper, which is `1`, is in the range.
    pub fn includes_bound(&self, end: usize) -> bool {
        matches!(&self.ends, Some(ends) if matches!(ends[end], Cut::Beside { is_after, .. } if is_after == (end == 1)))
    }

    /// Whether a value is in the range.
    pub fn has(&self, value: &Value) -> bool {
        let before = Cut::Beside { value: value.clone(), is_after: false };
        self.ends.as_ref().is_some_and(|[lower, upper]| *lower <= before && before < *upper)
    }

    /// Whether neither range is empty, and their ends pass `test`.
    pub fn relates(&self, other: &Range, test: impl Fn(&[Cut; 2], &[Cut; 2]) -> bool) -> bool {
        self.ends.as_ref().zip(other.ends.as_ref()).is_some_and(|(ours, theirs)| test(ours, theirs))
    }

    /// The operator `@>`.
    pub fn contains(&self, other: &Range) -> bool {
        other.ends.is_none() || self.relates(other, |ours, theirs| ours[0] <= theirs[0] && theirs[1] <= ours[1])
    }

    /// The operator `*`. Of two equal bounds it keeps its own, as PostgreSQL does.
    pub fn intersection(self, other: Range) -> Range {
        match self.ends.zip(other.ends) {
            Some(([lower, upper], [other_lower, other_upper])) => {
                Range::between(other_lower.max(lower), upper.min(other_upper), self.ty)
            }
            None => Range { ty: self.ty, ends: None },
        }
    }

    /// The least range that holds both.
    pub fn merged(self, other: Range) -> Range {
        match (self.ends, other.ends) {
            (Some([lower, upper]), Some([other_lower, other_upper])) => {
                Range::between(other_lower.min(lower), upper.max(other_upper), self.ty)
            }
            (ours, theirs) => Range { ty: self.ty, ends: ours.or(theirs) },
        }
    }

    /// The operator `+`.
    pub fn union(self, other: Range) -> SqlResult<Range> {
        if self.relates(&other, |ours, theirs| ours[1] < theirs[0] || theirs[1] < ours[0]) {
            return Err(data_error("result of range union would not be contiguous"));
        }
        Ok(self.merged(other))
    }

    /// The operator `-`.
    pub fn difference(self, other: Range) -> SqlResult<Range> {
        let Some(([lower, upper], [cut_from, cut_to])) = self.ends.clone().zip(other.ends) else { return Ok(self) };
        match (lower < cut_from, cut_to < upper) {
            _ if upper <= cut_from || cut_to <= lower => Ok(self),
            (true, true) => Err(data_error("result of range difference would not be contiguous")),
            (true, false) => Ok(Range::between(lower, cut_from, self.ty)),
            (false, _) => Ok(Range::between(cut_to, upper, self.ty)),
        }
    }
}
