//! Whether a query holds of a document, and where. See PostgreSQL's `TS_execute` and `TS_phrase_execute`.

use super::query::{Connective, Node, Query, Word};
use super::vector::{POSITION_MAX, Vector};

/// A vector, or a stretch of one or of a text.
pub(super) trait Document {
    fn has(&self, word: &Word) -> bool;

    /// The word's positions, ascending. `None` if it is there with none, as in a stripped vector.
    fn positions(&self, word: &Word) -> Option<Vec<u32>>;
}

/// Where a part of a phrase matches.
#[derive(Clone, Default)]
pub(super) struct Matches {
    /// The positions of its last lexeme, ascending.
    pub ends: Vec<u32>,
    /// From its first lexeme to its last.
    pub width: u32,
    /// If so, it matches everywhere but at `ends`.
    pub is_negated: bool,
}

impl Matches {
    pub fn are_any(&self) -> bool {
        self.is_negated || !self.ends.is_empty()
    }

    /// Moves the ends of each side by its shift, and keeps the places at which `joins` holds of the two sides' truths.
    pub fn joined(sides: [&Matches; 2], shifts: [u32; 2], width: u32, joins: fn(bool, bool) -> bool) -> Matches {
        let is_negated = joins(sides[0].is_negated, sides[1].is_negated);
        let has = |side: usize, end: u32| {
            let is_listed = end.checked_sub(shifts[side]).is_some_and(|it| sides[side].ends.binary_search(&it).is_ok());
            is_listed != sides[side].is_negated
        };
        let all = (0..2).flat_map(|side| sides[side].ends.iter().map(move |end| end + shifts[side]));
        let mut ends = Vec::from_iter(all.filter(|&end| joins(has(0, end), has(1, end)) != is_negated));
        ends.iter_mut().for_each(|end| *end = POSITION_MAX.min(*end));
        ends.sort();
        ends.dedup();
        Matches { ends, width, is_negated }
    }
}

impl Query {
    /// The operator `@@`.
    pub fn matches(&self, vector: &Vector) -> bool {
        self.0.as_ref().is_some_and(|root| root.holds(vector))
    }
}

impl Node {
    pub(super) fn holds(&self, document: &dyn Document) -> bool {
        match self {
            Node::Word(word) => document.has(word),
            Node::Not(inner) => !inner.holds(document),
            Node::Both(Connective::Or, sides) => sides[0].holds(document) || sides[1].holds(document),
            Node::Both(Connective::And, sides) => sides[0].holds(document) && sides[1].holds(document),
            Node::Both(..) | Node::Stop => self.places(document).is_some_and(|it| it.are_any()),
        }
    }

    /// `None` if that hangs on a word with no positions.
    pub(super) fn places(&self, document: &dyn Document) -> Option<Matches> {
        let (connective, sides) = match self {
            Node::Word(word) => return Some(Matches { ends: document.positions(word)?, ..Matches::default() }),
            Node::Not(inner) => return inner.places(document).map(|it| Matches { is_negated: !it.is_negated, ..it }),
            Node::Stop => return Some(Matches::default()),
            Node::Both(connective, sides) => (*connective, sides),
        };
        let (left, right) = (sides[0].places(document), sides[1].places(document));
        let [lacks_left, lacks_right] = [&left, &right].map(|side| side.as_ref().is_some_and(|it| !it.are_any()));
        if if connective == Connective::Or { lacks_left && lacks_right } else { lacks_left || lacks_right } {
            return Some(Matches::default());
        }
        let sides = [&left?, &right?];
        let [left, right] = sides.map(|side| if side.are_any() { side.width } else { 0 });
        let widest = left.max(right);
        Some(match connective {
            Connective::Phrase(distance) => {
                Matches::joined(sides, [distance + right, 0], left + distance + right, |a, b| a && b)
            }
            Connective::And => Matches::joined(sides, [widest - left, widest - right], widest, |a, b| a && b),
            Connective::Or => Matches::joined(sides, [widest - left, widest - right], widest, |a, b| a || b),
        })
    }
}

impl Document for Vector {
    fn has(&self, word: &Word) -> bool {
        self.find(&word.lexeme, word.is_prefix).any(|it| it.is_empty() || it.values().any(|&weight| word.takes(weight)))
    }

    fn positions(&self, word: &Word) -> Option<Vec<u32>> {
        let mut all = Vec::new();
        for positions in self.find(&word.lexeme, word.is_prefix) {
            positions.first_key_value()?;
            all.extend(positions.iter().filter(|(_, weight)| word.takes(**weight)).map(|(&at, _)| at));
        }
        all.sort();
        all.dedup();
        Some(all)
    }
}

/// Where each of a query's words occurs in a list of a document's entries.
pub(super) struct Occurrences<'q> {
    pub words: Vec<&'q Word>,
    /// For each word, the index and the position of each of its entries, ascending.
    pub entries: Vec<Vec<(usize, u32)>>,
}

/// The entries from one index up to and including another.
pub(super) struct Stretch<'o>(pub &'o Occurrences<'o>, pub usize, pub usize);

impl Stretch<'_> {
    fn entries_of(&self, word: &Word) -> &[(usize, u32)] {
        let Stretch(Occurrences { words, entries }, first, last) = self;
        let own = &entries[words.iter().position(|it| std::ptr::eq(*it, word)).expect("it is one of the query's")];
        &own[own.partition_point(|(index, _)| index < first)..own.partition_point(|(index, _)| index <= last)]
    }
}

impl Document for Stretch<'_> {
    fn has(&self, word: &Word) -> bool {
        !self.entries_of(word).is_empty()
    }

    fn positions(&self, word: &Word) -> Option<Vec<u32>> {
        let mut all = Vec::from_iter(self.entries_of(word).iter().map(|(_, position)| *position));
        all.dedup();
        Some(all)
    }
}
