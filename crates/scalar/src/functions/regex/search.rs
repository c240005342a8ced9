//! Searching with a compiled expression.
//!
//! PostgreSQL and the regex crate agree on whether there is a match, and on where it starts. But PostgreSQL then takes the
//! longest match (or the shortest, if the first quantifier is lazy) and gives earlier groups the most, where the crate takes
//! the first that it finds. The two are the same for a *plain* expression: one with no alternatives, no repeated group, and
//! quantifiers of one kind. For any other we find PostgreSQL's end, and its groups [piece by piece](super::pieces).
//! Where that cannot be done, we give the groups only if [all the ways](super::ways) to match up to there agree on them.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use freshet_types::{SqlError, SqlResult};
use freshet_value::locale::{CharacterClass, Collation};
use parking_lot::RwLock;
use regex_automata::meta::Regex;
use regex_automata::{Anchored, Input, MatchKind};
use regex_syntax::hir::{Hir, HirKind, Repetition};

use super::pieces::Pieces;
use super::translate::{Flags, Translation, refusal, translate};
use super::ways::only_groups;

const COMPILED_BYTES_MAX: usize = 256 << 10;
/// A class of all Unicode's letters takes about 50 kB.
const COMPILED_WITH_CLASSES_BYTES_MAX: usize = 4 << 20;
const KEPT_MAX: usize = 16;

/// Newest last. A statement may try several patterns on each row, and one with classes takes milliseconds to compile.
static KEPT: RwLock<Vec<Arc<Compiled>>> = RwLock::new(Vec::new());

thread_local! {
    /// Most statements try one pattern on many rows.
    static LAST: RefCell<Option<Arc<Compiled>>> = const { RefCell::new(None) };
}

pub struct Compiled {
    key: (String, Flags, Option<u64>),
    translation: Translation,
    pub tree: Hir,
    regex: Regex,
    /// For an expression that is not plain.
    longest: OnceLock<Option<Regex>>,
    pieces: OnceLock<Option<Pieces>>,
}

impl Compiled {
    /// Fails unless it is sure to treat `text` as the source would.
    pub fn for_text(
        text: &str,
        pattern: &str,
        flags: Flags,
        collation: Option<&Collation>,
    ) -> SqlResult<Arc<Compiled>> {
        let id = collation.map(Collation::id);
        let is_it = |it: &&Arc<Compiled>| (&*it.key.0, it.key.1, it.key.2) == (pattern, flags, id);
        let compiled = match LAST.with_borrow(|last| last.iter().find(is_it).cloned()) {
            Some(last) => last,
            None => {
                let kept = KEPT.read().iter().find(is_it).cloned();
                let compiled = kept.map_or_else(|| Compiled::keep(pattern, flags, collation), Ok)?;
                LAST.set(Some(compiled.clone()));
                compiled
            }
        };
        compiled.check(text, collation).map(|()| compiled)
    }

    fn keep(pattern: &str, flags: Flags, collation: Option<&Collation>) -> SqlResult<Arc<Compiled>> {
        let translation = translate(pattern, flags, collation)?;
        let tree = regex_syntax::parse(&translation.pattern).map_err(|_| refusal(pattern))?;
        let regex = build(&tree, MatchKind::LeftmostFirst, &translation).ok_or_else(|| refusal(pattern))?;
        let key = (pattern.to_owned(), flags, collation.map(Collation::id));
        let (longest, pieces) = Default::default();
        let (compiled, mut kept) =
            (Arc::new(Compiled { key, translation, tree, regex, longest, pieces }), KEPT.write());
        if kept.len() == KEPT_MAX {
            kept.remove(0);
        }
        kept.push(compiled.clone());
        Ok(compiled)
    }

    fn check(&self, text: &str, collation: Option<&Collation>) -> SqlResult<()> {
        let Translation { uses_classes, uses_words, .. } = self.translation;
        if let Some(collation) = collation.filter(|_| uses_classes || uses_words) {
            collation.check_classes(text)?;
        }
        if !uses_words || text.is_ascii() {
            return Ok(());
        }
        let letters = collation.map_or(Ok(&[][..]), |collation| collation.class(CharacterClass::Alnum))?;
        let is_letter = |it| {
            letters.get(letters.partition_point(|range| *range.end() < it)).is_some_and(|range| range.contains(&it))
        };
        match text.chars().find(|it| !it.is_ascii() && is_letter(*it) != regex_syntax::is_word_character(*it)) {
            Some(other) => Err(SqlError::unsupported(format_args!("looking for the ends of words beside \"{other}\""))),
            None => Ok(()),
        }
    }

    pub fn is_match(&self, text: &str) -> bool {
        self.regex.is_match(text)
    }

    /// How many there are, apart from the whole match.
    pub fn group_count(&self) -> usize {
        self.regex.captures_len() - 1
    }

    fn is_plain(&self) -> bool {
        let Translation { has_alternatives, repeats_group, lazy, .. } = &self.translation;
        !has_alternatives && !repeats_group && lazy.iter().all(|it| *it == lazy[0])
    }

    fn pieces(&self) -> Option<&Pieces> {
        let suits = !self.translation.nests_group && !self.translation.lazy.contains(&true);
        let pieces = || Pieces::of(&self.tree, |piece| build(piece, MatchKind::All, &self.translation));
        suits.then(|| self.pieces.get_or_init(pieces))?.as_ref()
    }

    fn ambiguous(&self) -> SqlError {
        refusal(&self.key.0).with_hint("It can match this text in several ways. Make it match in one.")
    }

    /// The first match that starts at `from` or later.
    pub fn find(&self, text: &str, from: usize) -> SqlResult<Option<Range<usize>>> {
        let Some(found) = self.regex.search(&Input::new(text).range(from..)) else { return Ok(None) };
        if self.is_plain() {
            return Ok(Some(found.range()));
        }
        let Translation { has_alternatives, repeats_group, lazy, .. } = &self.translation;
        if lazy.contains(&true) && (*has_alternatives || *repeats_group) {
            return Err(refusal(&self.key.0));
        }
        let longest = |end| {
            let input = Input::new(text).range(found.start()..end).anchored(Anchored::Yes);
            let regex = self.longest.get_or_init(|| build(&self.tree, MatchKind::All, &self.translation));
            regex
                .as_ref()
                .map(|it| it.search_half(&input).map(|half| half.offset()))
                .ok_or_else(|| refusal(&self.key.0))
        };
        let mut end = longest(text.len())?.ok_or_else(|| self.ambiguous())?;
        while lazy.first() == Some(&true)
            && end > found.start()
            && let Some(shorter) = longest(text.floor_char_boundary(end - 1))?
        {
            end = shorter;
        }
        Ok(Some(found.start()..end))
    }

    /// Of a match that [`Compiled::find`] gave. The whole of it comes first.
    pub fn groups<'t>(&self, text: &'t str, found: Range<usize>) -> SqlResult<Vec<Option<&'t str>>> {
        if self.translation.groups != self.tree.properties().explicit_captures_len() {
            return Err(refusal(&self.key.0).with_hint("Leave out the group that is repeated no times."));
        }
        if self.group_count() == 0 {
            return Ok(vec![Some(&text[found])]);
        }
        if self.is_plain() {
            let mut captures = self.regex.create_captures();
            self.regex.search_captures(&Input::new(text).range(found.start..).anchored(Anchored::Yes), &mut captures);
            return Ok(captures.iter().map(|group| group.map(|span| &text[span.range()])).collect());
        }
        if let Some(groups) = self.pieces().and_then(|pieces| pieces.groups(text, found.clone())) {
            return Ok(groups);
        }
        let groups = only_groups(&self.tree, text, found.clone()).filter(|_| !may_keep_old_group(&self.tree));
        let groups = groups
            .ok_or_else(|| self.ambiguous())?
            .into_iter()
            .map(|group| group.map(|(start, end)| &text[start..end]));
        Ok([Some(&text[found])].into_iter().chain(groups).collect())
    }
}

fn build(tree: &Hir, kind: MatchKind, translation: &Translation) -> Option<Regex> {
    let bytes_max = if translation.uses_classes { COMPILED_WITH_CLASSES_BYTES_MAX } else { COMPILED_BYTES_MAX };
    let config = Regex::config().match_kind(kind).nfa_size_limit(Some(bytes_max)).hybrid_cache_capacity(bytes_max);
    Regex::builder().configure(config).build_from_hir(tree).ok()
}

/// PostgreSQL forgets a repeated group's inner groups at each round, and has its own rules for rounds that match nothing.
fn may_keep_old_group(tree: &Hir) -> bool {
    let is_risky = |it: &Repetition| {
        let (groups, may_be_empty) =
            (it.sub.properties().explicit_captures_len(), it.sub.properties().minimum_len() == Some(0));
        let is_one_group = groups == 1 && matches!(it.sub.kind(), HirKind::Capture(_));
        groups > 0 && (may_be_empty || it.max != Some(1) && !is_one_group)
    };
    matches!(tree.kind(), HirKind::Repetition(it) if is_risky(it)) || tree.kind().subs().iter().any(may_keep_old_group)
}
