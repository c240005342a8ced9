//! `tsquery`: a condition on a document's lexemes, as in `'fat' & ( 'cat':* | !'rat' )`.

use std::collections::BTreeSet;

use freshet_types::index::Wanted;
use freshet_types::{SqlError, SqlResult, Value};

use super::vector::{Vector, quoted};

/// `None` is the empty query, which nothing matches.
pub struct Query(pub(super) Option<Node>);

pub(super) enum Node {
    Word(Word),
    Not(Box<Node>),
    Both(Connective, Box<[Node; 2]>),
    /// A stop word, which is taken out once the whole query has been read.
    Stop,
}

#[derive(Clone)]
pub(super) struct Word {
    pub lexeme: String,
    pub is_prefix: bool,
    /// A bit for each weight that counts. With none, all do.
    pub weights: u8,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Connective {
    Or,
    And,
    /// With the distance.
    Phrase(u32),
}

/// Where a part of a phrase matches.
struct Matches {
    ends: BTreeSet<u32>,
    /// From its first lexeme to its last.
    width: u32,
}

impl Connective {
    pub(super) fn priority(self) -> u8 {
        match self {
            Connective::Or => 1,
            Connective::And => 2,
            Connective::Phrase(_) => 3,
        }
    }

    pub(super) fn of(self, left: Node, right: Node) -> Node {
        Node::Both(self, Box::new([left, right]))
    }
}

impl Query {
    /// The stored value.
    pub fn to_value(&self) -> Value {
        Value::Text(self.0.as_ref().map(|node| node.printed(0)).unwrap_or_default())
    }

    /// The operator `@@`.
    pub fn matches(&self, vector: &Vector) -> SqlResult<bool> {
        self.0.as_ref().map_or(Ok(false), |node| node.holds(vector))
    }

    /// The part of a stored vector that has the query's words.
    pub fn relevant_part(&self, stored: &str) -> SqlResult<Vector> {
        let mut words = Vec::new();
        self.0.iter().for_each(|root| root.words(&mut words));
        Vector::part_of(stored, |lexeme| words.iter().any(|word| word.stands_for(lexeme)))
    }

    /// What every matching vector has. `of_word` is given a lexeme, and whether it is a prefix.
    /// `None` if a vector may match with none of the query's words.
    pub fn wanted(&self, of_word: &dyn Fn(&str, bool) -> Wanted) -> Option<Wanted> {
        self.0.as_ref().map_or(Some(Wanted::NOTHING), |root| root.wanted(of_word))
    }

    /// The operator `&&`, or else `||`.
    pub fn joined(self, is_and: bool, other: Query) -> Query {
        let connective = if is_and { Connective::And } else { Connective::Or };
        Query(self.0.into_iter().chain(other.0).reduce(|left, right| connective.of(left, right)))
    }
}

impl Word {
    pub(super) fn stands_for(&self, lexeme: &str) -> bool {
        if self.is_prefix { lexeme.starts_with(&self.lexeme) } else { lexeme == self.lexeme }
    }

    fn takes(&self, weight: u8) -> bool {
        self.weights == 0 || self.weights & 1 << weight != 0
    }
}

impl Node {
    /// It is put in parentheses if its operator has a lower priority than `least`.
    fn printed(&self, least: u8) -> String {
        match self {
            Node::Word(Word { lexeme, is_prefix, weights }) => {
                let letters =
                    "ABCD".chars().zip([8, 4, 2, 1]).filter(|(_, bit)| weights & bit != 0).map(|(letter, _)| letter);
                let marks = String::from_iter(is_prefix.then_some('*').into_iter().chain(letters));
                format!("{}{}{marks}", quoted(lexeme), if marks.is_empty() { "" } else { ":" })
            }
            Node::Not(inner) => format!("!{}", inner.printed(4)),
            Node::Both(connective, sides) => {
                let priority = connective.priority();
                let (symbol, right) = match connective {
                    Connective::Or => ("|".into(), priority),
                    Connective::And => ("&".into(), priority),
                    Connective::Phrase(1) => ("<->".into(), priority + 1),
                    Connective::Phrase(distance) => (format!("<{distance}>"), priority + 1),
                };
                let text = format!("{} {symbol} {}", sides[0].printed(priority), sides[1].printed(right));
                if priority < least { format!("( {text} )") } else { text }
            }
            Node::Stop => String::new(),
        }
    }

    fn wanted(&self, of_word: &dyn Fn(&str, bool) -> Wanted) -> Option<Wanted> {
        match self {
            Node::Word(word) => Some(of_word(&word.lexeme, word.is_prefix)),
            Node::Both(Connective::Or, sides) => Wanted::any([sides[0].wanted(of_word), sides[1].wanted(of_word)]),
            Node::Both(_, sides) => Wanted::all([sides[0].wanted(of_word), sides[1].wanted(of_word)]),
            Node::Not(_) | Node::Stop => None,
        }
    }

    fn holds(&self, vector: &Vector) -> SqlResult<bool> {
        Ok(match self {
            Node::Word(word) => vector
                .find(&word.lexeme, word.is_prefix)
                .any(|it| it.is_empty() || it.values().any(|&it| word.takes(it))),
            Node::Not(inner) => !inner.holds(vector)?,
            Node::Both(Connective::Or, sides) => sides[0].holds(vector)? || sides[1].holds(vector)?,
            Node::Both(Connective::And, sides) => sides[0].holds(vector)? && sides[1].holds(vector)?,
            Node::Both(..) | Node::Stop => !self.places(vector)?.ends.is_empty(),
        })
    }

    /// See PostgreSQL's `TS_phrase_execute`, of which this is the part that needs no special rule.
    fn places(&self, vector: &Vector) -> SqlResult<Matches> {
        let refusal =
            || SqlError::unsupported("a phrase of anything but words and choices of words, or in a stripped tsvector,");
        let (connective, left, right) = match self {
            Node::Word(word) if vector.find(&word.lexeme, word.is_prefix).all(|positions| !positions.is_empty()) => {
                let found =
                    vector.find(&word.lexeme, word.is_prefix).flatten().filter(|(_, weight)| word.takes(**weight));
                return Ok(Matches { ends: found.map(|(&at, _)| at).collect(), width: 0 });
            }
            Node::Both(connective, sides) => (connective, sides[0].places(vector)?, sides[1].places(vector)?),
            _ => return Err(refusal()),
        };
        match connective {
            Connective::Or if left.width == right.width => Ok(Matches { ends: &left.ends | &right.ends, ..left }),
            Connective::Phrase(distance) => {
                let ends =
                    left.ends.iter().map(|end| end + distance + right.width).filter(|end| right.ends.contains(end));
                Ok(Matches { ends: ends.collect(), width: left.width + distance + right.width })
            }
            _ => Err(refusal()),
        }
    }

    /// Adds every word within the node to `all`.
    pub(super) fn words<'a>(&'a self, all: &mut Vec<&'a Word>) {
        match self {
            Node::Word(word) => all.push(word),
            Node::Not(inner) => inner.words(all),
            Node::Both(_, sides) => sides.iter().for_each(|side| side.words(all)),
            Node::Stop => {}
        }
    }
}
