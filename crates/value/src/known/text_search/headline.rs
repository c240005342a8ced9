//! `ts_headline`: the part of a text that best shows a query's words, with those marked.
//!
//! The text becomes a list of entries, one for each token. A *cover* is a stretch of those that meets the
//! query. The best covers are widened or cut to the wanted length. The choices are those of `prsd_headline`
//! in PostgreSQL's `wparser_def.c`, which finds covers in another way from 16 on.

use std::cmp::Reverse;

use freshet_types::{SqlError, SqlResult};

use super::headline_options::Options;
use super::matching::{Matches, Occurrences, Stretch};
use super::parser::{Kind, Token};
use super::query::{Connective, Node, Query};
use super::vector::POSITION_MAX;
use super::words::Configuration;
use crate::error::check_length;

/// An OR of two ANDs has a list of places for each pair of their parts.
const LOCATIONS_MAX: usize = 4096;

/// The first and the last index of some entries.
type Cover = (usize, usize);

#[derive(Clone, Copy)]
struct Entry<'t> {
    token: Token<'t>,
    /// Its position, if it is one of the query's words.
    hit: Option<u32>,
    /// A token has one more entry for each further word of the query that it is.
    is_repeat: bool,
    is_shown: bool,
}

struct Headline<'t> {
    entries: Vec<Entry<'t>>,
    options: Options,
}

/// Some entries, with how many of them are words, and how many are hits.
#[derive(Clone, Copy)]
struct Fragment {
    first: usize,
    last: usize,
    words: i32,
    hits: i32,
}

/// The headline of `text`. `check` is asked now and then whether to go on.
pub fn headline(
    configuration: Configuration<'_>,
    text: &str,
    query: &Query,
    options: &str,
    check: &dyn Fn() -> SqlResult<()>,
) -> SqlResult<String> {
    let mut words = query.words();
    words.reverse();
    let mut occurrences = Occurrences { entries: vec![Vec::new(); words.len()], words };
    let (mut entries, mut fits) = (Vec::new(), Ok(()));
    configuration.each_token(text, |token, lexeme| {
        fits = fits.clone().and_then(|()| check_length(size_of_val(&entries[..]) / 4));
        if fits.is_err() {
            return;
        }
        let (first, entry) = (entries.len(), Entry { token, hit: None, is_repeat: false, is_shown: false });
        for (word, own) in occurrences.words.iter().zip(&mut occurrences.entries) {
            if let Some((_, position)) = lexeme.as_ref().filter(|(lexeme, _)| word.stands_for(lexeme)) {
                own.push((entries.len(), POSITION_MAX.min(*position)));
                entries.push(Entry {
                    hit: Some(POSITION_MAX.min(*position)),
                    is_repeat: entries.len() > first,
                    ..entry
                });
            }
        }
        entries.extend((entries.len() == first).then_some(entry));
    })?;
    fits?;
    let mut headline = Headline { entries, options: Options::parse(options)? };
    let Options { highlights_all, fragments_max, .. } = headline.options;
    let covers = match &query.0 {
        Some(_) if highlights_all && fragments_max == 0 => Vec::new(),
        Some(root) if configuration.locale.conventions.major_version < 16 => {
            headline.tried_covers(root, &occurrences, check)?
        }
        Some(root) => headline.located_covers(root, &occurrences, check)?,
        None => Vec::new(),
    };
    let has_shown = match fragments_max {
        0 if highlights_all => headline.show(0..headline.entries.len()),
        0 => headline.show_best(&covers),
        _ => headline.show_fragments(&covers, check)?,
    };
    if !has_shown {
        let (mut words, mut end) = (0, 0);
        while end < headline.entries.len() && words < headline.options.words_min {
            (words, end) = (words + headline.words_at(end), end + 1);
        }
        headline.show(0..end);
    }
    headline.written()
}

/// For each of the parts that the query needs together, where it matches. `None` if the query does not hold.
/// See `TS_execute_locations`.
fn locations(node: &Node, whole: &Stretch<'_>) -> SqlResult<Option<Vec<Matches>>> {
    Ok(match node {
        Node::Not(inner) => locations(inner, whole)?.is_none().then(Vec::new),
        Node::Both(Connective::And, sides) => {
            locations(&sides[0], whole)?.zip(locations(&sides[1], whole)?).map(|(left, right)| [left, right].concat())
        }
        Node::Both(Connective::Or, sides) => match (locations(&sides[0], whole)?, locations(&sides[1], whole)?) {
            (Some(left), Some(right)) if left.len() * right.len() > LOCATIONS_MAX => {
                return Err(SqlError::unsupported("a headline for a query with so many choices"));
            }
            (Some(left), Some(right)) if !left.is_empty() && !right.is_empty() => {
                let either =
                    |a: &Matches, b: &Matches| Matches::joined([a, b], [0; 2], a.width.max(b.width), |a, b| a || b);
                Some(left.iter().flat_map(|a| right.iter().map(move |b| either(a, b))).collect())
            }
            (left, right) => left.into_iter().chain(right).reduce(|left, right| [left, right].concat()),
        },
        _ => node.places(whole).filter(Matches::are_any).map(|it| Vec::from_iter((!it.is_negated).then_some(it))),
    })
}

impl Headline<'_> {
    /// 1 for an entry that counts towards a headline's length, and else 0.
    fn words_at(&self, at: usize) -> i32 {
        i32::from(!matches!(self.entries[at].token.kind, Kind::Blank | Kind::Tag | Kind::Url | Kind::Compound(_)))
    }

    fn hits_at(&self, at: usize) -> i32 {
        i32::from(self.entries[at].hit.is_some() && !self.entries[at].is_repeat)
    }

    fn is_bad_end(&self, at: usize) -> bool {
        let Token { kind, text } = self.entries[at].token;
        let is_poor = self.words_at(at) == 0 || matches!(kind, Kind::Number | Kind::Markup);
        (is_poor || text.len() as i64 <= self.options.short_word.into()) && self.hits_at(at) == 0
    }

    fn hit_indexes(&self) -> Vec<usize> {
        (0..self.entries.len()).filter(|&at| self.entries[at].hit.is_some()).collect()
    }

    /// Before PostgreSQL 16: from each hit, the shortest stretch that meets the query, within a bound.
    fn tried_covers(
        &self,
        root: &Node,
        occurrences: &Occurrences<'_>,
        check: &dyn Fn() -> SqlResult<()>,
    ) -> SqlResult<Vec<Cover>> {
        let Options { words_max, fragments_max, .. } = self.options;
        let length_max = words_max.wrapping_mul(10).max(100).wrapping_mul(fragments_max.max(1)).max(1) as usize;
        let (hits, mut covers) = (self.hit_indexes(), Vec::new());
        for (number, &first) in hits.iter().enumerate() {
            check()?;
            let mut near = hits[number..].iter().take_while(|&&last| last - first < length_max);
            covers
                .extend(near.find(|&&last| root.holds(&Stretch(occurrences, first, last))).map(|&last| (first, last)));
        }
        Ok(covers)
    }

    /// From PostgreSQL 16: the stretches that reach to the next place of each part of the query.
    fn located_covers(
        &self,
        root: &Node,
        occurrences: &Occurrences<'_>,
        check: &dyn Fn() -> SqlResult<()>,
    ) -> SqlResult<Vec<Cover>> {
        let parts = locations(root, &Stretch(occurrences, 0, usize::MAX))?.unwrap_or_default();
        let (hits, mut covers, mut from) = (self.hit_indexes(), Vec::new(), 0);
        let next_end = |part: &Matches, from: u32| part.ends.get(part.ends.partition_point(|&end| end < from)).copied();
        while let Some(end) =
            parts.iter().try_fold(None, |end, part| Some(end.max(Some(next_end(part, from)?)))).flatten()
        {
            check()?;
            let last_start = |part: &Matches| {
                let ends = &part.ends[..part.ends.partition_point(|&it| it <= end + part.width)];
                ends.last().map_or(0, |it| it.saturating_sub(part.width))
            };
            let start = parts.iter().map(last_start).min().unwrap_or(0).max(from);
            let hits_before = |position| hits.partition_point(|&at| self.entries[at].hit < Some(position));
            let within = &hits[hits_before(start)..hits_before(end + 1)];
            let cover = within.first().copied().zip(within.last().copied());
            covers.extend(cover.filter(|&(first, last)| root.holds(&Stretch(occurrences, first, last))));
            from = start + 1;
        }
        Ok(covers)
    }

    fn show(&mut self, entries: std::ops::Range<usize>) -> bool {
        self.entries[entries].iter_mut().for_each(|entry| entry.is_shown = !entry.is_repeat);
        true
    }

    /// The start of a cover, as far as a headline's length allows.
    fn counted(&self, (first, last): Cover) -> Fragment {
        let mut fragment = Fragment { first, last: first, words: 0, hits: 0 };
        for at in first..=last {
            if fragment.words >= self.options.words_max {
                break;
            }
            fragment = self.with(Fragment { last: at, ..fragment }, at, 1);
        }
        fragment
    }

    /// Counts the entry at `at` so many more times.
    fn with(&self, fragment: Fragment, at: usize, times: i32) -> Fragment {
        Fragment {
            words: fragment.words + times * self.words_at(at),
            hits: fragment.hits + times * self.hits_at(at),
            ..fragment
        }
    }

    /// The one headline for a cover.
    fn around(&self, cover: Cover) -> Fragment {
        let (Options { words_min, words_max, .. }, mut it) = (&self.options, self.counted(cover));
        let is_done = |it: Fragment, at| it.words >= *words_max || it.words >= *words_min && !self.is_bad_end(at);
        if it.words >= *words_max {
            // If the cover was cut, PostgreSQL begins with the entry after the cut, and uncounts that too.
            let mut at = cover.1.min(it.last + 1);
            while it.words > *words_min && self.is_bad_end(at) {
                it = self.with(Fragment { last: at - 1, ..it }, at, -1);
                at -= 1;
            }
            return it;
        }
        while !is_done(it, it.last) && it.last + 1 < self.entries.len() {
            it = self.with(Fragment { last: it.last + 1, ..it }, it.last + 1, 1);
        }
        if it.words < *words_min {
            while it.first > 0 {
                it = self.with(Fragment { first: it.first - 1, ..it }, it.first - 1, 1);
                if is_done(it, it.first) {
                    break;
                }
            }
        }
        it
    }

    /// Returns whether there was any cover.
    fn show_best(&mut self, covers: &[Cover]) -> bool {
        let headlines = covers.iter().map(|&cover| (cover, self.around(cover)));
        let best =
            headlines.min_by_key(|&(cover, it)| Reverse((it.last >= cover.1, it.hits, !self.is_bad_end(it.last))));
        best.is_some_and(|(_, best)| self.show(best.first..best.last + 1))
    }

    /// The first piece of what is left of a cover: at most a headline's length, from a hit to a hit.
    fn next_fragment(&self, (from, last): Cover) -> Fragment {
        let first = (from..=last).find(|&at| self.hits_at(at) > 0).unwrap_or(last);
        let mut it = self.counted((first, last));
        if it.last + 1 >= last {
            return Fragment { last, ..it };
        }
        for at in (first..=it.last + 1).rev() {
            it.last = at;
            if self.hits_at(at) > 0 {
                break;
            }
            it.words -= self.words_at(at);
        }
        it
    }

    /// Widens a fragment on both sides, up to a headline's length or to what is shown already.
    fn widened(&self, fragment: Fragment) -> Fragment {
        let (words_max, mut it) = (self.options.words_max, fragment);
        if it.words >= words_max {
            return it;
        }
        let leftwards = it.words + (words_max - it.words) / 2;
        while it.first > 0 && it.words < leftwards && !self.entries[it.first - 1].is_shown {
            it = self.with(Fragment { first: it.first - 1, ..it }, it.first - 1, 1);
        }
        while it.first < fragment.first && self.is_bad_end(it.first) {
            it = self.with(Fragment { first: it.first + 1, ..it }, it.first, -1);
        }
        while it.words < words_max && self.entries.get(it.last + 1).is_some_and(|next| !next.is_shown) {
            it = self.with(Fragment { last: it.last + 1, ..it }, it.last + 1, 1);
        }
        while it.last > fragment.last && self.is_bad_end(it.last) {
            it.last -= 1;
        }
        it
    }

    /// Returns whether there was any fragment.
    fn show_fragments(&mut self, covers: &[Cover], check: &dyn Fn() -> SqlResult<()>) -> SqlResult<bool> {
        if self.options.words_max <= 0 {
            return Err(SqlError::unsupported("fragments of no words"));
        }
        let (mut fragments, mut has_shown) = (Vec::new(), false);
        for &(mut from, last) in covers {
            check().and_then(|()| check_length(size_of_val(&fragments[..])))?;
            while from <= last {
                fragments.push(self.next_fragment((from, last)));
                from = fragments[fragments.len() - 1].last + 1;
            }
        }
        for _ in 0..self.options.fragments_max {
            check()?;
            let Some(&best) = fragments.iter().min_by_key(|it| (Reverse(it.hits), it.words)) else { break };
            let Fragment { first, last, .. } = self.widened(best);
            has_shown = self.show(first..last + 1);
            fragments.retain(|other| other.last < first || last < other.first);
        }
        Ok(has_shown)
    }

    fn written(&self) -> SqlResult<String> {
        let Options { highlights_all, start_mark, stop_mark, delimiter, .. } = &self.options;
        let (mut text, mut has_begun, mut was_shown) = (String::new(), false, false);
        for &Entry { token, hit, is_shown, .. } in self.entries.iter().filter(|entry| !entry.is_repeat) {
            if is_shown && !was_shown && std::mem::replace(&mut has_begun, true) {
                text += delimiter;
            }
            was_shown = is_shown;
            match token.kind {
                _ if !is_shown => {}
                Kind::Url | Kind::Compound(_) => {}
                Kind::Tag if !highlights_all => text.push(' '),
                _ if hit.is_some() => text.extend([start_mark, token.text, stop_mark]),
                _ => text += token.text,
            }
            check_length(text.len())?;
        }
        Ok(text)
    }
}
