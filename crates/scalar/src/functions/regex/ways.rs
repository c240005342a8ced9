//! Every way in which an expression can match a piece of text, as far as its groups can tell them apart.

use std::collections::BTreeSet;
use std::ops::Range;

use regex_automata::util::look::{Look, LookMatcher};
use regex_syntax::hir::{Class, Hir, HirKind};

/// Beyond this many, we give up.
const STEPS_MAX: usize = 200_000;

/// Where each group starts and ends, apart from the whole match.
pub type Groups = Vec<Option<(usize, usize)>>;

/// How far each way has come, and its groups so far.
type Ways = BTreeSet<(usize, Groups)>;

struct Walk<'a> {
    text: &'a str,
    end: usize,
    steps: usize,
}

/// The groups of a match, if all the ways to make it agree on them.
pub fn only_groups(tree: &Hir, text: &str, found: Range<usize>) -> Option<Groups> {
    let start = (found.start, vec![None; tree.properties().explicit_captures_len()]);
    let ways = Walk { text, end: found.end, steps: 0 }.through(tree, [start].into())?;
    let mut whole = ways.into_iter().filter(|(end, _)| *end == found.end);
    whole.next().filter(|_| whole.next().is_none()).map(|(_, groups)| groups)
}

impl Walk<'_> {
    fn through(&mut self, tree: &Hir, ways: Ways) -> Option<Ways> {
        self.steps = Some(self.steps + ways.len()).filter(|steps| *steps <= STEPS_MAX)?;
        match tree.kind() {
            HirKind::Concat(parts) => parts.iter().try_fold(ways, |ways, part| self.through(part, ways)),
            HirKind::Alternation(choices) => {
                choices.iter().try_fold(Ways::new(), |all, choice| Some(&all | &self.through(choice, ways.clone())?))
            }
            HirKind::Capture(group) => {
                let index = group.index as usize - 1;
                let mark = |(at, mut groups): (usize, Groups), is_start: bool| {
                    let (start, _) = groups.get(index)?.filter(|_| !is_start).unwrap_or((at, at));
                    groups[index] = Some((start, at));
                    Some((at, groups))
                };
                let started = ways.into_iter().map(|way| mark(way, true)).collect::<Option<_>>()?;
                self.through(&group.sub, started)?.into_iter().map(|way| mark(way, false)).collect()
            }
            HirKind::Repetition(repeat) => {
                let mut newest = (0..repeat.min).try_fold(ways, |ways, _| self.through(&repeat.sub, ways))?;
                let (mut all, mut rounds) = (newest.clone(), repeat.min);
                while !newest.is_empty() && repeat.max != Some(rounds) {
                    newest = self.through(&repeat.sub, newest)?;
                    newest.retain(|way| all.insert(way.clone()));
                    rounds += 1;
                }
                Some(all)
            }
            leaf => {
                Some(ways.into_iter().filter_map(|(at, groups)| Some((at + self.length(leaf, at)?, groups))).collect())
            }
        }
    }

    /// Of what the leaf matches at this place.
    fn length(&self, leaf: &HirKind, at: usize) -> Option<usize> {
        let rest = &self.text[at..self.end];
        match leaf {
            HirKind::Literal(literal) => rest.as_bytes().starts_with(&literal.0).then_some(literal.0.len()),
            HirKind::Class(Class::Unicode(class)) => {
                let next = rest.chars().next()?;
                let range = class.ranges().get(class.ranges().partition_point(|range| range.end() < next))?;
                (range.start() <= next).then_some(next.len_utf8())
            }
            HirKind::Class(Class::Bytes(class)) => {
                let next = rest.bytes().next()?;
                class.iter().any(|range| (range.start()..=range.end()).contains(&next)).then_some(1)
            }
            HirKind::Look(look) => {
                LookMatcher::new().matches(Look::from_repr(look.as_repr())?, self.text.as_bytes(), at).then_some(0)
            }
            _ => Some(0),
        }
    }
}
