//! The ways from a text to a `tsquery`: as a literal, and by `to_tsquery` and its kin.

use freshet_types::{SqlError, SqlResult, SqlState};

use super::query::{Connective, Node, Query, Word};
use super::vector::{LEXEME_BYTES_MAX, POSITION_MAX, take_lexeme, weight_of};
use super::words::Configuration;
use crate::known::letters::Letters;

/// A query's tree is walked by recursion, and may be as deep as its text is long.
const TEXT_BYTES_MAX: usize = 4096;
/// PostgreSQL fails with not many more.
const NEGATIONS_MAX: usize = 28;

struct Reader<'a> {
    text: &'a str,
    rest: &'a str,
    /// With none, each word is a lexeme as it stands.
    configuration: Option<Configuration<'a>>,
}

/// A tree from which the stop words have been taken, and how many positions those had at each end of it.
struct Cleaned {
    node: Option<Node>,
    gaps: [u32; 2],
}

impl Query {
    /// Reads a literal, or a stored value.
    pub fn parse(text: &str) -> SqlResult<Query> {
        Query::read(text, None)
    }

    /// With a configuration, this is `to_tsquery`.
    pub fn read(text: &str, configuration: Option<Configuration<'_>>) -> SqlResult<Query> {
        let mut reader = Reader { text, rest: checked(text)?.trim_ascii(), configuration };
        let node = if reader.rest.is_empty() { Node::Stop } else { reader.expression(0)? };
        if reader.rest.is_empty() { Ok(Query(clean(node).node)) } else { Err(reader.syntax_error()) }
    }

    /// `phraseto_tsquery`, or else `plainto_tsquery`.
    pub fn of_plain(text: &str, is_phrase: bool, configuration: Configuration<'_>) -> SqlResult<Query> {
        Ok(Query(clean(lexemes_of(&plain(checked(text)?), is_phrase, configuration)?).node))
    }

    /// `websearch_to_tsquery`, which knows quotes, `or` and a leading minus. See `gettoken_query_websearch`.
    pub fn of_web_search(text: &str, configuration: Configuration<'_>) -> SqlResult<Query> {
        let letters = Letters::of(checked(text)?, configuration.locale)?;
        let has_wide_spaces = configuration.locale.conventions.major_version < 18;
        let is_space = |it: char| letters.is_space(it) && (it.is_ascii() || has_wide_spaces);
        let is_ignored = |it: char| is_space(it) || "!&|()<".contains(it);
        let (mut rest, mut choices, mut terms) = (text, Vec::new(), Vec::new());
        loop {
            let operand = rest.trim_start_matches(|it| it == '-' || is_ignored(it));
            let negations = rest[..rest.len() - operand.len()].matches('-').count();
            let term;
            (term, rest) = match operand.strip_prefix('"') {
                Some(quoted) => quoted.split_once('"').unwrap_or((quoted, "")),
                None => {
                    let end = operand.char_indices().skip(1).find(|&(_, it)| is_ignored(it) || matches!(it, '"' | ':'));
                    operand.split_at(end.map_or(operand.len(), |(at, _)| at))
                }
            };
            if negations > NEGATIONS_MAX {
                return Err(SqlError::unsupported("a search with so many minus signs in a row"));
            }
            terms.push(
                (0..negations).fold(lexemes_of(&plain(term), true, configuration)?, |node, _| Node::Not(node.into())),
            );
            rest = rest.trim_start_matches(is_ignored);
            // `or` needs something after the character that ends it.
            let mut after_or =
                rest.get(2..).filter(|_| rest[..2].eq_ignore_ascii_case("or")).unwrap_or_default().chars();
            let is_or = match after_or.next() {
                Some(end) => !"-_".contains(end) && !letters.is_in_word(end)? && !after_or.all(is_space),
                None => false,
            };
            if is_or || rest.is_empty() {
                choices.extend(terms.drain(..).reduce(|left, right| Connective::And.of(left, right)));
            }
            if rest.is_empty() {
                let whole = choices.into_iter().reduce(|left, right| Connective::Or.of(left, right));
                return Ok(Query(whole.and_then(|node| clean(node).node)));
            }
            rest = if is_or { &rest[2..] } else { rest };
        }
    }
}

fn checked(text: &str) -> SqlResult<&str> {
    if text.len() <= TEXT_BYTES_MAX {
        Ok(text)
    } else {
        Err(SqlError::unsupported(format_args!("a tsquery of over {TEXT_BYTES_MAX} bytes")))
    }
}

fn plain(text: &str) -> Word {
    Word { lexeme: text.to_owned(), is_prefix: false, weights: 0 }
}

/// What a word of a query stands for: its lexemes, as a phrase or else all in any order.
fn lexemes_of(word: &Word, is_phrase: bool, configuration: Configuration<'_>) -> SqlResult<Node> {
    let nodes = configuration
        .lexemes(&word.lexeme)?
        .into_iter()
        .map(|(lexeme, at)| (Node::Word(Word { lexeme: lexeme.into(), ..*word }), at));
    let join = |(left, before), (right, at)| {
        (if is_phrase { Connective::Phrase(at - before) } else { Connective::And }.of(left, right), at)
    };
    Ok(nodes.reduce(join).map_or(Node::Stop, |(node, _)| node))
}

/// See PostgreSQL's `clean_stopword_intree`.
fn clean(node: Node) -> Cleaned {
    let (connective, [left, right]) = match node {
        Node::Word(_) | Node::Stop => {
            return Cleaned { node: Some(node).filter(|it| !matches!(it, Node::Stop)), gaps: [0; 2] };
        }
        Node::Not(inner) => {
            let Cleaned { node, gaps } = clean(*inner);
            return Cleaned { node: node.map(|inner| Node::Not(inner.into())), gaps };
        }
        Node::Both(connective, sides) => (connective, sides.map(clean)),
    };
    let (node, gaps) = match (connective, left.node, right.node) {
        (Connective::Phrase(distance), Some(first), Some(second)) => (
            Some(Connective::Phrase(left.gaps[1] + distance + right.gaps[0]).of(first, second)),
            [left.gaps[0], right.gaps[1]],
        ),
        (Connective::Phrase(distance), None, None) => (None, [left.gaps[0] + distance + right.gaps[0]; 2]),
        (Connective::Phrase(distance), None, node) => (node, [left.gaps[0] + distance + right.gaps[0], right.gaps[1]]),
        (Connective::Phrase(distance), node, None) => (node, [left.gaps[0], left.gaps[1] + distance + right.gaps[1]]),
        (_, Some(first), Some(second)) => (Some(connective.of(first, second)), [0; 2]),
        (_, None, None) => (None, [left.gaps[0].max(right.gaps[0]); 2]),
        (_, None, node) => (node, right.gaps),
        (_, node, None) => (node, left.gaps),
    };
    Cleaned { node, gaps }
}

impl Reader<'_> {
    fn syntax_error(&self) -> SqlError {
        if self.text.contains(|it: char| it.is_whitespace() && !it.is_ascii_whitespace()) {
            return SqlError::unsupported("a tsquery with an unusual space");
        }
        let error = SqlError::new(SqlState::SYNTAX_ERROR, format!("syntax error in tsquery: \"{}\"", self.text));
        // PostgreSQL has other codes for a distance or a word that is too long.
        let has_distance = self.text.split('<').skip(1).any(|it| it.starts_with(|next: char| next.is_ascii_digit()));
        if has_distance || self.text.len() > LEXEME_BYTES_MAX { error } else { error.certain() }
    }

    fn take(&mut self, symbol: char) -> bool {
        self.rest.strip_prefix(symbol).map(|after| self.rest = after.trim_ascii_start()).is_some()
    }

    /// Operands that are joined by operators of a priority above `above`.
    fn expression(&mut self, above: u8) -> SqlResult<Node> {
        let mut node = self.operand()?;
        while let Some((connective, after)) = connective(self.rest).filter(|(it, _)| it.priority() > above) {
            self.rest = after.trim_ascii_start();
            node = connective.of(node, self.expression(connective.priority())?);
        }
        Ok(node)
    }

    fn operand(&mut self) -> SqlResult<Node> {
        if self.take('!') {
            return Ok(Node::Not(self.operand()?.into()));
        }
        if self.take('(') {
            return Some(self.expression(0)?).filter(|_| self.take(')')).ok_or_else(|| self.syntax_error());
        }
        let mut word = plain(&take_lexeme(&mut self.rest, ":!&|()<").ok_or_else(|| self.syntax_error())?);
        if let Some(marks) = self.rest.strip_prefix(':') {
            self.rest = marks.trim_start_matches(|it| it == '*' || weight_of(it).is_some());
            let marks = &marks[..marks.len() - self.rest.len()];
            (word.is_prefix, word.weights) =
                (marks.contains('*'), marks.chars().filter_map(weight_of).fold(0, |all, it| all | 1 << it));
        }
        self.rest = self.rest.trim_ascii_start();
        self.configuration
            .map_or_else(|| Ok(Node::Word(word.clone())), |configuration| lexemes_of(&word, true, configuration))
    }
}

/// The operator that `text` begins with, and what follows it.
fn connective(text: &str) -> Option<(Connective, &str)> {
    match text.split_at_checked(1)? {
        ("|", after) => Some((Connective::Or, after)),
        ("&", after) => Some((Connective::And, after)),
        ("<", after) => {
            let (distance, after) = after.split_once('>')?;
            let distance =
                if distance == "-" { 1 } else { distance.parse().ok().filter(|&it| it <= POSITION_MAX + 1)? };
            Some((Connective::Phrase(distance), after))
        }
        _ => None,
    }
}
