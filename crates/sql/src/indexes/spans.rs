//! The tokens of a range: one for each end, under the class of its length.
//!
//! ```text
//! range   [100, 130)    shorter than 16², so of class 2    tokens  (2, lower, 100)  (2, upper, 130)
//! query   @> 120        for class 2                        wants   lower in 120 - 16² ..= 120
//!                                                          and     upper in 120 ..= 120 + 16²
//! ```
//!
//! The class bounds how far from the query an end can lie, so the entries that are read are about
//! sixteen for each match at most. An end is held as a float. Rounding may make two ends equal, but
//! never swaps them, so limits that include both their ends lose no row.

use std::ops::RangeInclusive;

use freshet_types::index::{EntryRange, Wanted};
use freshet_types::{KeyRange, SqlResult, Type, Value, key};
use freshet_value::cast::output;
use freshet_value::error::mistyped;
use freshet_value::known::range::{Cut, Range};
use freshet_value::locale::Locale;

/// The class of the ranges that are too long for the others, such as those with no bound.
const LONG: u8 = 16;
const EMPTY: u8 = LONG + 1;
const LOWER: u8 = 0;
const UPPER: u8 = 1;

/// The lower and the upper end of a range. `None` if it is empty.
#[derive(Clone, Copy)]
pub struct Span(pub Option<[f64; 2]>);

impl Span {
    /// That of a stored range whose bounds have the type `ty`.
    pub fn of_range(text: &str, ty: Type) -> SqlResult<Span> {
        let place = |cut: &Cut| match cut {
            Cut::BeforeAll => Ok(f64::NEG_INFINITY),
            Cut::Beside { value, .. } => place_of(value, ty),
            Cut::AfterAll => Ok(f64::INFINITY),
        };
        let Some([lower, upper]) = Range::of(text, ty)?.ends else { return Ok(Span(None)) };
        Ok(Span(Some([place(&lower)?, place(&upper)?])))
    }

    /// That of a range which has just this value.
    pub fn of_element(value: &Value, ty: Type) -> SqlResult<Span> {
        Ok(Span(Some([place_of(value, ty)?; 2])))
    }

    pub(super) fn tokens(self, part: u8, take: &mut dyn FnMut(&[u8])) {
        let Some([lower, upper]) = self.0 else { return take(&[part, EMPTY]) };
        let class = (0..LONG).find(|&class| upper - lower < length_max(class)).unwrap_or(LONG);
        take(&token([part, class, LOWER], lower));
        take(&token([part, class, UPPER], upper));
    }

    /// Wants an empty range in the part with this number.
    pub fn empty(part: u8) -> Wanted {
        Wanted::entry(vec![part, EMPTY])
    }

    /// Wants a range whose ends are within these limits.
    pub fn with_ends(part: u8, lower: RangeInclusive<f64>, upper: RangeInclusive<f64>) -> Option<Wanted> {
        let of_class = |class| {
            let within = |end, from, to| {
                let [start, last] = [from, to].map(|place| token([part, class, end], place));
                let entries = KeyRange { start: start.into(), end: key::successor(&last) };
                Some(Wanted::Within(EntryRange { entries, equal_bytes: 0 }))
            };
            // The sum of two opposite infinities is NaN, which `min` and `max` pass over.
            let length = length_max(class);
            Wanted::all([
                within(LOWER, lower.start().max(upper.start() - length), lower.end().min(*upper.end())),
                within(UPPER, upper.start().max(*lower.start()), upper.end().min(lower.end() + length)),
            ])
        };
        Wanted::any((0..=LONG).map(of_class))
    }
}

fn length_max(class: u8) -> f64 {
    if class == LONG { f64::INFINITY } else { (1_u64 << (4 * class)) as f64 }
}

fn place_of(value: &Value, ty: Type) -> SqlResult<f64> {
    Ok(match value {
        Value::Int(number) | Value::Timestamp(number) => *number as f64,
        Value::Date(days) => (*days).into(),
        // NaN is the greatest numeric.
        _ => output(value, ty, Locale::c())?.parse::<f64>().map_err(|_| mistyped())?.min(f64::INFINITY),
    })
}

/// The float's bytes sort as it does. Adding zero turns -0 into 0.
fn token(start: [u8; 3], place: f64) -> [u8; 11] {
    let (mut token, bits) = ([0; 11], (place + 0.0).to_bits());
    token[..3].copy_from_slice(&start);
    token[3..].copy_from_slice(&(if bits >> 63 == 0 { bits | 1 << 63 } else { !bits }).to_be_bytes());
    token
}
