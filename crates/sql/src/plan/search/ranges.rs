//! From a planned search and one execution's values to the probes that the store is asked.

use freshet_types::index::{EntryRange, Order, Probe, Wanted};
use freshet_types::row::Field;
use freshet_types::{KeyRange, SqlResult, Type, Value, key};
use freshet_value::cast::{Coercion, cast};
use freshet_value::compare::Comparison;
use freshet_value::locale::Locale;

use super::patterns::like_pieces;
use super::terms::{Bound, Question, Side, Test};
use super::{Branch, Ordered, Search, Sought, wanted};
use crate::indexes::{Appended, Part, Tokenizer};
use crate::scalar::Scope;

/// Lists on several parts multiply. Past this, the later part is left to the filter.
const RANGES_MAX: usize = 4096;
const DAY_MICROS: i64 = 86_400_000_000;

/// What a search may ask of an index's entries before it has its probe.
pub trait Contents {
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
            Sought::Tokens(questions) => {
                let mut all = questions.iter().map(|it| self.wanted(it, scope)).collect::<SqlResult<Vec<_>>>()?;
                all.retain(|wanted| wanted.as_ref().is_some_and(|it| it.range_count() <= RANGES_MAX));
                return Ok(Wanted::all(all).map(Probe::of_tokens));
            }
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
        for prefix in prefixes {
            if bounds.is_empty() {
                ranges.push(EntryRange::equal_to(prefix));
            } else if let Some(entries) = self.within(bounds, &self.index.parts[parts], &prefix, scope)? {
                ranges.push(EntryRange { entries, equal_bytes: prefix.len() });
            }
        }
        Ok(())
    }

    /// The entries that all the bounds admit, among those that begin with `prefix`. `None` if they admit none.
    fn within(&self, bounds: &[Bound], part: &Part, prefix: &[u8], scope: &Scope<'_>) -> SqlResult<Option<KeyRange>> {
        let mut entries = part.all_values(prefix);
        for bound in bounds {
            let Some(limits) = self.limits(bound, part, prefix, scope)? else { return Ok(None) };
            intersect(&mut entries, limits);
        }
        Ok(Some(entries).filter(|entries| !entries.is_empty()))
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
                return Ok(Some(part.starting_with(prefix, &like_pieces(&pattern, *escape)[0])));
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

    /// What an inverted index is asked. `None` if any row may meet the question.
    fn wanted(&self, Question { part: number, test }: &Question, scope: &Scope<'_>) -> SqlResult<Option<Wanted>> {
        let (part, tokenizer) = (&self.index.parts[*number], Tokenizer::of(self.index.locale(), *number));
        let mut ranges = Vec::new();
        match test {
            Test::Operator(operator, arguments) => {
                return wanted::by_operator(*operator, arguments, part, tokenizer, scope);
            }
            Test::Within(bounds) => {
                let entries = self.within(bounds, part, &[tokenizer.part], scope)?;
                ranges.extend(entries.map(|entries| EntryRange { entries, equal_bytes: 0 }));
            }
            Test::Among(needles) => {
                for needle in needles {
                    needle.each_value(scope, &mut |value| {
                        let mut token = vec![tokenizer.part];
                        if ranges.len() <= RANGES_MAX && self.append(part, needle.side, value, &mut token)?.is_some() {
                            ranges.push(EntryRange::equal_to(token));
                        }
                        Ok(())
                    })?;
                }
            }
        }
        Ok(Wanted::any(ranges.into_iter().map(|range| Some(Wanted::Within(range)))))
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
