//! From the text of a path to its tree.

use freshet_types::{SqlError, SqlResult};

use crate::arithmetic::Arithmetic;
use crate::compare::Comparison;
use crate::jsonb::{Jsonb, string_of};

/// A path's tree is walked by recursion, and may be as deep as its text is long.
const TEXT_BYTES_MAX: usize = 1024;
const COMPARISONS: [(&str, Comparison); 7] = [
    ("==", Comparison::Equal),
    ("!=", Comparison::NotEqual),
    ("<>", Comparison::NotEqual),
    ("<=", Comparison::LessOrEqual),
    (">=", Comparison::GreaterOrEqual),
    ("<", Comparison::Less),
    (">", Comparison::Greater),
];

/// A parsed `jsonpath`.
pub struct Path {
    pub(super) is_lax: bool,
    pub(super) root: Node,
}

/// An expression, which gives a sequence of items.
pub(super) enum Node {
    Document,
    /// `@`.
    Current,
    Last,
    Variable(String),
    Literal(Jsonb),
    Steps(Box<Node>, Vec<Step>),
    Signed {
        is_negated: bool,
        operand: Box<Node>,
    },
    Arithmetic(Arithmetic, Box<[Node; 2]>),
    Predicate(Box<Predicate>),
}

pub(super) enum Predicate {
    Compare(Comparison, [Node; 2]),
    StartsWith([Node; 2]),
    Exists(Node),
    /// `||`, which a true side decides, or `&&`, which a false one does.
    Either {
        decisive: bool,
        sides: Box<[Predicate; 2]>,
    },
    Not(Box<Predicate>),
    IsUnknown(Box<Predicate>),
}

pub(super) enum Step {
    Key(String),
    AnyKey,
    AnyIndex,
    /// Each from one subscript to another, if it has that.
    Indexes(Vec<(Node, Option<Node>)>),
    Filter(Box<Predicate>),
    Method(&'static str),
}

struct Parser<'a> {
    rest: &'a str,
    /// How many filters, and how many subscripts, enclose this place.
    filters: usize,
    subscripts: usize,
}

impl Path {
    /// Reads a literal, or a stored value. We cannot tell a mistake from a form that we lack.
    pub fn parse(text: &str) -> SqlResult<Path> {
        let mut parser = Parser { rest: text.trim_ascii(), filters: 0, subscripts: 0 };
        let is_lax = parser.take("lax") || !parser.take("strict");
        let root =
            (text.len() <= TEXT_BYTES_MAX).then(|| parser.either(true)).flatten().filter(|_| parser.rest.is_empty());
        root.map(|root| Path { is_lax, root })
            .ok_or_else(|| SqlError::unsupported(format_args!("the JSON path '{text:.80}'")))
    }
}

fn is_word_part(character: char) -> bool {
    character.is_alphanumeric() || character == '_'
}

impl Node {
    fn into_predicate(self) -> Option<Predicate> {
        if let Node::Predicate(predicate) = self { Some(*predicate) } else { None }
    }

    fn into_operand(self) -> Option<Node> {
        Some(self).filter(|node| !matches!(node, Node::Predicate(_)))
    }
}

impl From<Predicate> for Option<Node> {
    fn from(predicate: Predicate) -> Option<Node> {
        Some(Node::Predicate(predicate.into()))
    }
}

impl<'a> Parser<'a> {
    fn advance(&mut self, bytes: usize) -> &'a str {
        let (taken, rest) = self.rest.split_at(bytes);
        self.rest = rest.trim_ascii_start();
        taken
    }

    fn take(&mut self, token: &str) -> bool {
        let is_next = self
            .rest
            .strip_prefix(token)
            .is_some_and(|after| !token.starts_with(is_word_part) || !after.starts_with(is_word_part));
        if is_next {
            self.advance(token.len());
        }
        is_next
    }

    fn expect(&mut self, token: &str) -> Option<()> {
        self.take(token).then_some(())
    }

    /// A word, or a string in double quotes.
    fn name(&mut self) -> Option<String> {
        let Some(quoted) = self.rest.strip_prefix('"') else {
            let length = self.rest.find(|it| !is_word_part(it)).unwrap_or(self.rest.len());
            return Some(self.advance(length).to_owned())
                .filter(|word| word.starts_with(|it: char| !it.is_ascii_digit()));
        };
        let mut is_escaped = false;
        let end = quoted.find(|it| {
            let was_escaped = is_escaped;
            is_escaped = it == '\\' && !was_escaped;
            it == '"' && !was_escaped
        })?;
        string_of(self.advance(end + 2)).ok()
    }

    /// Conditions that are joined by `||` if `decisive`, and otherwise by `&&`.
    fn either(&mut self, decisive: bool) -> Option<Node> {
        let side = |parser: &mut Self| if decisive { parser.either(false) } else { parser.condition() };
        let mut node = side(self)?;
        while self.take(if decisive { "||" } else { "&&" }) {
            let sides = [node.into_predicate()?, side(self)?.into_predicate()?].into();
            node = Option::from(Predicate::Either { decisive, sides })?;
        }
        Some(node)
    }

    fn condition(&mut self) -> Option<Node> {
        if self.take("!") {
            return Predicate::Not(self.primary()?.into_predicate()?.into()).into();
        }
        let left = self.sum()?;
        if let Some((_, comparison)) = COMPARISONS.into_iter().find(|(symbol, _)| self.take(symbol)) {
            Predicate::Compare(comparison, [left.into_operand()?, self.sum()?.into_operand()?]).into()
        } else if self.take("starts") {
            let start = self.expect("with").and_then(|()| self.primary());
            Predicate::StartsWith([
                left.into_operand()?,
                start.filter(|it| matches!(it, Node::Literal(Jsonb::String(_)) | Node::Variable(_)))?,
            ])
            .into()
        } else if self.take("is") {
            self.expect("unknown").and(Predicate::IsUnknown(left.into_predicate()?.into()).into())
        } else {
            Some(left)
        }
    }

    fn sum(&mut self) -> Option<Node> {
        let product = |parser: &mut Self| {
            parser.chain(
                &[("*", Arithmetic::Multiply), ("/", Arithmetic::Divide), ("%", Arithmetic::Modulo)],
                Parser::signed,
            )
        };
        self.chain(&[("+", Arithmetic::Add), ("-", Arithmetic::Subtract)], product)
    }

    fn chain(&mut self, operators: &[(&str, Arithmetic)], operand: impl Fn(&mut Self) -> Option<Node>) -> Option<Node> {
        let mut node = operand(self)?;
        while let Some(&(_, operator)) = operators.iter().find(|(symbol, _)| self.take(symbol)) {
            node = Node::Arithmetic(operator, [node.into_operand()?, operand(self)?.into_operand()?].into());
        }
        Some(node)
    }

    fn signed(&mut self) -> Option<Node> {
        if let Some(sign) = ["-", "+"].into_iter().find(|sign| self.take(sign)) {
            return Some(Node::Signed { is_negated: sign == "-", operand: self.signed()?.into_operand()?.into() });
        }
        let (start, mut steps) = (self.primary()?, Vec::new());
        while self.rest.starts_with(['.', '[', '?']) {
            steps.push(self.step()?);
        }
        Some(if steps.is_empty() { start } else { Node::Steps(start.into(), steps) })
    }

    fn parenthesized(&mut self) -> Option<Node> {
        self.expect("(").and_then(|()| self.either(true)).filter(|_| self.take(")"))
    }

    fn primary(&mut self) -> Option<Node> {
        match self.rest.as_bytes() {
            [b'(', ..] => self.parenthesized(),
            [b'$', ..] if self.rest[1..].starts_with(|it| it == '"' || is_word_part(it)) => {
                self.expect("$").and_then(|()| self.name()).map(Node::Variable)
            }
            [b'$', ..] => self.expect("$").map(|()| Node::Document),
            [b'@', ..] if self.filters > 0 => self.expect("@").map(|()| Node::Current),
            [b'"', ..] => self.name().map(Jsonb::String).map(Node::Literal),
            [b'0'..=b'9', ..] => {
                let length = self.rest.find(|it| it != '.' && !is_word_part(it)).unwrap_or(self.rest.len());
                Jsonb::parse(self.advance(length)).ok().map(Node::Literal)
            }
            _ => match &*self.name()? {
                "last" if self.subscripts > 0 => Some(Node::Last),
                "exists" => Predicate::Exists(self.parenthesized()?.into_operand()?).into(),
                word => Jsonb::parse(word).ok().map(Node::Literal),
            },
        }
    }

    fn step(&mut self) -> Option<Step> {
        match self.advance(1) {
            "?" => {
                self.filters += 1;
                let predicate = self.parenthesized()?.into_predicate()?;
                self.filters -= 1;
                Some(Step::Filter(predicate.into()))
            }
            "[" if self.take("*") => self.expect("]").map(|()| Step::AnyIndex),
            "[" => {
                self.subscripts += 1;
                let mut ranges = Vec::new();
                while ranges.is_empty() || self.take(",") {
                    ranges.push((self.sum()?, if self.take("to") { Some(self.sum()?) } else { None }));
                }
                self.subscripts -= 1;
                self.expect("]").map(|()| Step::Indexes(ranges))
            }
            _ if self.rest.starts_with("**") => None,
            _ if self.take("*") => Some(Step::AnyKey),
            _ => match self.name()? {
                name if self.take("(") => self
                    .expect(")")
                    .and(["size", "type", "abs", "floor", "ceiling"].into_iter().find(|it| *it == name))
                    .map(Step::Method),
                name => Some(Step::Key(name)),
            },
        }
    }
}
