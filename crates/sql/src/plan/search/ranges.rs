//! From a planned search and one execution's values to the probes that the store is asked.

use freshet_types::index::{EntryRange, Order, Probe};
use freshet_types::row::Field;
use freshet_types::{KeyRange, SqlResult, Type, Value, key};
use freshet_value::array::Array;
use freshet_value::cast::{Coercion, cast};
use freshet_value::compare::Comparison;
use freshet_value::locale::Locale;

use super::terms::{Bound, Containment, Side};
use super::{Branch, Ordered, Search, Sought};
use crate::indexes::{Appended, Kind, Part, Tokenizer};
use crate::scalar::Scope;

/// Lists on several parts multiply. Past this, the later part is left to the filter.
const RANGES_MAX: usize = 4096;
/// Of the tokens that a row must have, so many are weighed, and the others left to the filter.
const TOKENS_MAX: usize = 8;
const DAY_MICROS: i64 = 86_400_000_000;

/// What a search may ask of an index's entries before it has its probe.
pub trait Contents {
    /// About how many entries the ranges have.
    fn entries_within(&self, search: &Search, ranges: &[EntryRange]) -> f64;

    /// The distinct starts, up to and including the part with this number, of the entries in `ranges`.
    /// `None` if they are many.
    fn starts(&self, search: &Search, ranges: Vec<EntryRange>, part: usize) -> SqlResult<Option<Vec<Vec<u8>>>>;
}

/// The starts of entries, each of so many whole parts.
struct Prefixes {
    all: Vec<Vec<u8>>,
    parts: usize,
}

impl Search {
    /// The probe for the values in `scope`, in no order. `None` if the index cannot serve those.
    pub fn probe(&self, scope: &Scope<'_>, contents: &dyn Contents) -> SqlResult<Option<Probe>> {
        for guard in &self.guards {
            if !guard.holds(&self.index, scope)? {
                return Ok(None);
            }
        }
        let branches = match &self.sought {
            Sought::Branches(branches) => branches,
            Sought::Tokens(containment) => return self.probe_of_tokens(containment, scope, contents),
        };
        let mut ranges = Vec::new();
        for branch in branches {
            let Some(prefixes) = self.prefixes(branch, branch.leading.len(), scope, Some(contents))? else {
                return Ok(None);
            };
            self.add_ranges(branch, prefixes, scope, &mut ranges)?;
            if ranges.len() > RANGES_MAX {
                return Ok(None);
            }
        }
        Ok(Some(Probe { ranges: disjoint(ranges), ..Probe::default() }))
    }

    /// Makes `probe` give its rows in order. If NULLs have to be moved, returns a probe to follow it.
    pub fn direct(&self, probe: &mut Probe, ordered: &Ordered, scope: &Scope<'_>) -> SqlResult<Option<Probe>> {
        probe.order = if ordered.is_backward { Order::Descending } else { Order::Ascending };
        let (Sought::Branches(branches), true) = (&self.sought, ordered.moves_nulls) else { return Ok(None) };
        let constants = self.prefixes(&branches[0], self.constant_parts, scope, None)?;
        let Some(constants) = constants.as_ref().and_then(|it| it.all.first()) else { return Ok(None) };
        let boundary = self.index.parts[self.constant_parts].null_boundary(constants);
        let within = |limits: KeyRange| {
            let mut ranges = probe.ranges.clone();
            ranges.iter_mut().for_each(|range| intersect(&mut range.entries, limits.clone()));
            ranges.retain(|range| !range.entries.is_empty());
            ranges
        };
        let low = within(KeyRange { start: Vec::new(), end: Some(boundary.clone()) });
        let high = within(KeyRange { start: boundary, end: None });
        let (first, second) = if ordered.is_backward { (low, high) } else { (high, low) };
        probe.ranges = first;
        Ok((!second.is_empty()).then(|| Probe { ranges: second, order: probe.order, ..Probe::default() }))
    }

    fn add_ranges(
        &self,
        branch: &Branch,
        prefixes: Prefixes,
        scope: &Scope<'_>,
        ranges: &mut Vec<EntryRange>,
    ) -> SqlResult<()> {
        let Prefixes { all: prefixes, parts } = prefixes;
        let bounds = if parts == branch.leading.len() { &branch.bounds[..] } else { &[] };
        'prefixes: for prefix in prefixes {
            if bounds.is_empty() {
                ranges.push(EntryRange::equal_to(prefix));
                continue;
            }
            let part = &self.index.parts[parts];
            let mut entries = part.all_values(&prefix);
            for bound in bounds {
                let Some(limits) = self.limits(bound, part, &prefix, scope)? else { continue 'prefixes };
                intersect(&mut entries, limits);
            }
            if !entries.is_empty() {
                ranges.push(EntryRange { entries, equal_bytes: prefix.len() });
            }
        }
        Ok(())
    }

    /// Every combination of the values of the branch's first `parts` parts, or of fewer if those are
    /// too many. `None` if a skipped part's values cannot be listed.
    fn prefixes(
        &self,
        branch: &Branch,
        parts: usize,
        scope: &Scope<'_>,
        contents: Option<&dyn Contents>,
    ) -> SqlResult<Option<Prefixes>> {
        let mut prefixes = vec![Vec::new()];
        for (number, (needles, part)) in branch.leading[..parts].iter().zip(&self.index.parts).enumerate() {
            if branch.skipped == Some(number) {
                let ranges = disjoint(prefixes.into_iter().map(EntryRange::equal_to).collect());
                let Some(starts) = contents.map_or(Ok(None), |it| it.starts(self, ranges, number))? else {
                    return Ok(None);
                };
                prefixes = starts;
                continue;
            }
            let mut longer = Vec::new();
            for needle in needles {
                needle.each_value(scope, &mut |value| {
                    for prefix in prefixes.iter().take(RANGES_MAX + 1 - longer.len()) {
                        let mut bytes = Vec::with_capacity(prefix.len() + 24);
                        bytes.extend_from_slice(prefix);
                        if self.append(part, needle.side, value, &mut bytes)?.is_some() {
                            longer.push(bytes);
                        }
                    }
                    Ok(())
                })?;
            }
            if longer.len() > RANGES_MAX {
                return Ok(Some(Prefixes { all: prefixes, parts: number }));
            }
            prefixes = longer;
        }
        Ok(Some(Prefixes { all: prefixes, parts }))
    }

    /// The entries that a bound admits, among those that begin with `prefix`. `None` if it admits none.
    fn limits(&self, bound: &Bound, part: &Part, prefix: &[u8], scope: &Scope<'_>) -> SqlResult<Option<KeyRange>> {
        let Some(value) = bound.value() else { return Ok(Some(KeyRange::default())) };
        let (comparison, side, mut value) = match (bound, value.value(scope)?) {
            (_, Value::Null) => return Ok(None),
            (Bound::Compare { comparison, side, .. }, value) => (*comparison, *side, value),
            (Bound::Like { escape, .. }, Value::Text(pattern)) => {
                return Ok(Some(part.starting_with(prefix, &fixed_start(&pattern, *escape))));
            }
            (Bound::StartsWith(_), Value::Text(start)) => return Ok(Some(part.starting_with(prefix, &start))),
            _ => return Ok(Some(KeyRange::default())),
        };
        let is_lower = matches!(comparison, Comparison::Greater | Comparison::GreaterOrEqual);
        if let (Side::Zoned, Value::Timestamp(micros)) = (side, &mut value) {
            *micros = micros.saturating_add(if is_lower { -DAY_MICROS } else { DAY_MICROS });
        }
        let mut at = prefix.to_vec();
        let Some(appended) = self.append(part, side, (&value).into(), &mut at)? else {
            return Ok(Some(KeyRange::default()));
        };
        at.truncate(appended.ordered_end);
        let is_strict = appended.is_whole && matches!(comparison, Comparison::Less | Comparison::Greater);
        let after = |at: &[u8]| key::successor(at).expect("a value begins with a small byte");
        Ok(Some(match is_lower != part.is_descending {
            true => KeyRange { start: if is_strict { after(&at) } else { at }, end: None },
            false => KeyRange { start: Vec::new(), end: Some(if is_strict { at } else { after(&at) }) },
        }))
    }

    /// Appends what a part is compared with. `None` if that is beyond the range of the part's type.
    fn append(&self, part: &Part, side: Side, value: Field<'_>, out: &mut Vec<u8>) -> SqlResult<Option<Appended>> {
        let compared_as = match side {
            Side::Key => return Ok(Some(part.append_key(value, out))),
            Side::Value => return part.append_value(value, self.index.locale(), out).map(Some),
            Side::Widened(ty) => ty,
            Side::Zoned => Type::Timestamp,
        };
        // No value of the part lies between the one that is asked for and the rounded one.
        let rounded = cast(value.to_value()?, compared_as, part.ty, Coercion::Assignment, Locale::c()).ok();
        Ok(rounded.map(|rounded| Appended { is_whole: false, ..part.append_key((&rounded).into(), out) }))
    }

    fn probe_of_tokens(
        &self,
        asked: &Containment,
        scope: &Scope<'_>,
        contents: &dyn Contents,
    ) -> SqlResult<Option<Probe>> {
        let (value, mut tokens) = (asked.value.value(scope)?, Vec::new());
        let take = &mut |token: &[u8]| tokens.extend((tokens.len() <= RANGES_MAX).then(|| token.to_vec()));
        let mut tokenizer = Tokenizer { part: asked.part as u8, locale: self.index.locale(), take };
        match &value {
            Value::Null => return Ok(Some(Probe::default())),
            _ if !asked.is_names => {
                let has_names = self.index.kind == Kind::Inverted { has_names: true };
                tokenizer.value((&value).into(), self.index.parts[asked.part].ty, has_names)?;
            }
            Value::Text(name) => tokenizer.name(name.as_bytes()),
            names => {
                for name in Array::decode(names)?.elements {
                    if let Field::Text(name) = name {
                        tokenizer.name(name);
                    }
                }
            }
        }
        if !asked.needs_all {
            let has_all = tokens.len() <= RANGES_MAX;
            let ranges = disjoint(tokens.into_iter().map(EntryRange::equal_to).collect());
            return Ok(has_all.then(|| Probe { ranges, ..Probe::default() }));
        }
        tokens.truncate(TOKENS_MAX);
        if tokens.len() > 1 {
            let rows = |token: &Vec<u8>| contents.entries_within(self, &[EntryRange::equal_to(token.clone())]) as u64;
            tokens.sort_by_cached_key(|token| std::cmp::Reverse(rows(token)));
        }
        // Rows with no entry contain an empty value too.
        Ok(tokens.pop().map(|rarest| Probe {
            ranges: vec![EntryRange::equal_to(rarest)],
            also: tokens,
            ..Probe::default()
        }))
    }
}

fn intersect(range: &mut KeyRange, limits: KeyRange) {
    if limits.start > range.start {
        range.start = limits.start;
    }
    range.end = range.end.take().into_iter().chain(limits.end).min();
}

/// Sorts ranges, and joins those that overlap or touch.
fn disjoint(mut ranges: Vec<EntryRange>) -> Vec<EntryRange> {
    ranges.sort_unstable_by(|left, right| left.entries.start.cmp(&right.entries.start));
    ranges.dedup_by(|later, earlier| {
        let equal_bytes = earlier.equal_bytes.min(later.equal_bytes);
        let is_alike = earlier.entries.start[..equal_bytes] == later.entries.start[..equal_bytes];
        // Neighbouring values, such as 7 and 8, stay apart, so that filters can be asked for each.
        let reaches = |end: &Vec<u8>| *end > later.entries.start || is_alike && *end == later.entries.start;
        let joins = earlier.entries.end.as_ref().is_none_or(reaches);
        if joins {
            earlier.equal_bytes = if is_alike { equal_bytes } else { 0 };
            earlier.entries.end = earlier.entries.end.take().zip(later.entries.end.take()).map(|(a, b)| a.max(b));
        }
        joins
    });
    ranges
}

/// What every text that is LIKE the pattern begins with.
fn fixed_start(pattern: &str, escape: Option<char>) -> String {
    let (mut start, mut characters) = (String::new(), pattern.chars());
    while let Some(character) = characters.next() {
        match character {
            _ if Some(character) == escape => start.extend(characters.next()),
            '%' | '_' => break,
            _ => start.push(character),
        }
    }
    start
}
