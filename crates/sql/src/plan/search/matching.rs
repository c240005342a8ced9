//! What one condition of a query says of one part of an index.

use freshet_types::{Type, Value};
use freshet_value::compare::Comparison;
use freshet_value::generic::Generic;

use super::guard::Guard;
use super::terms::{Bound, Needle, Operator, Side, Test, Values};
use crate::indexes::{Form, KeptIndex, Part, Tokens};
use crate::plan::access::IsKnown;
use crate::plan::walk::{is_same_node, operands};
use crate::scalar::{Expr, Threshold};

/// Compares a query's expressions with an index's.
pub struct Matcher<'a> {
    pub index: &'a KeptIndex,
    /// The slot of the table's first column.
    pub first: usize,
    pub is_known: IsKnown<'a>,
    /// What the matches so far have assumed of the parameters.
    pub guards: Vec<Guard>,
}

impl Matcher<'_> {
    /// Whether the query's expression computes what the index's does. A parameter may stand where the
    /// index has a constant, since literals are lifted out of statements. That adds a guard.
    pub fn is_same(&mut self, own: &Expr, asked: &Expr) -> bool {
        let guards = self.guards.len();
        let is_same = match (own, asked) {
            (Expr::Column(input), Expr::Column(slot)) => self.first + self.index.columns[*input] == *slot,
            (Expr::Constant(_), Expr::Constant(_)) => is_same_node(own, asked),
            (Expr::Constant(constant), _) if asked.is_fixed() => {
                self.guards.push(Guard::Is { value: asked.clone(), constant: constant.clone() });
                true
            }
            // The two number their sets apart.
            (Expr::In { value: own, set: own_set }, Expr::In { value, set }) => {
                self.guards.push(Guard::SameSet { own: *own_set, asked: *set });
                self.is_same(own, value)
            }
            _ if is_same_node(own, asked) => {
                let (own, asked) = (operands(own), operands(asked));
                own.len() == asked.len() && own.into_iter().zip(asked).all(|(own, asked)| self.is_same(own, asked))
            }
            _ => false,
        };
        if !is_same {
            self.guards.truncate(guards);
        }
        is_same
    }

    fn side(&mut self, part: &Part, operand: &Expr) -> Option<Side> {
        if self.is_same(&part.key, operand) {
            return Some(Side::Key);
        }
        if self.is_same(&part.value, operand) {
            return Some(Side::Value);
        }
        let Expr::Cast { value, from, to, .. } = operand else { return None };
        let side = match (from, to) {
            (Type::Int2 | Type::Int4 | Type::Int8, Type::Numeric(None)) | (Type::Date, Type::Timestamp) => {
                Side::Widened(*to)
            }
            (Type::Date | Type::Timestamp, Type::TimestampTz) => Side::Zoned,
            (Type::Char(_), Type::Text) => Side::Value,
            _ => return None,
        };
        self.is_same(&part.value, value).then_some(side)
    }

    /// Two operands as `part <comparison> value`.
    fn compared<'e>(
        &mut self,
        part: &Part,
        comparison: Comparison,
        [left, right]: [&'e Expr; 2],
    ) -> Option<(Side, Comparison, &'e Expr)> {
        [(left, comparison, right), (right, comparison.mirrored(), left)].into_iter().find_map(
            |(own, comparison, value)| {
                let side = self.side(part, own)?;
                (self.is_known)(value).then_some((side, comparison, value))
            },
        )
    }

    /// The values to which the condition confines the part, if it does.
    pub fn needles(&mut self, part: &Part, condition: &Expr) -> Option<Vec<Needle>> {
        let truth = |truth| (Side::Value, Values::One(Expr::Constant(Value::Bool(truth))));
        let (side, values) = match condition {
            _ if part.ty == Type::Bool && self.is_same(&part.value, condition) => truth(true),
            Expr::Not(value) if part.ty == Type::Bool && self.is_same(&part.value, value) => truth(false),
            Expr::Compare { comparison: Comparison::Equal, operands } => {
                let (side, _, value) = self.compared(part, Comparison::Equal, operands.each_ref())?;
                (side, Values::One(value.clone()))
            }
            Expr::Not(negated) if let Expr::IsDistinct(operands) = &**negated => {
                let (side, _, value) = self.compared(part, Comparison::Equal, operands.each_ref())?;
                (side, Values::NotDistinct(value.clone()))
            }
            Expr::IsNull(value) => (self.side(part, value)?, Values::NotDistinct(Expr::Constant(Value::Null))),
            Expr::In { value, set } => (self.side(part, value)?, Values::Set(*set)),
            Expr::Generic(call, arguments)
                if call.function == (Generic::Quantified { comparison: Comparison::Equal, is_all: false })
                    && call.collation.is_none()
                    && (self.is_known)(&arguments[1]) =>
            {
                (self.side(part, &arguments[0])?, Values::Elements(arguments[1].clone()))
            }
            Expr::Or(options) => {
                let lists: Option<Vec<_>> = options.iter().map(|option| self.needles(part, option)).collect();
                return Some(lists?.concat());
            }
            _ => return None,
        };
        (side != Side::Zoned).then(|| vec![Needle { side, values }])
    }

    /// The limit that the condition puts on the part, if any.
    pub fn bound(&mut self, part: &Part, condition: &Expr) -> Option<Bound> {
        match condition {
            Expr::Compare { comparison: Comparison::Equal | Comparison::NotEqual, .. } => None,
            // Under a collation, `a < b` is bound as `order(a, b, collation) < 0`.
            Expr::Compare { comparison, operands }
                if let [Expr::Call(function, arguments), Expr::Constant(Value::Int(0))] = &**operands
                    && let ("collated order", [left, right, Expr::Constant(Value::Int(collation))]) =
                        (function.name, &arguments[..]) =>
            {
                let (_, comparison, value) = self.compared(part, *comparison, [left, right])?;
                let (Expr::Call(key_of, own), true) = (&part.key, part.form == Form::Collated(*collation as usize))
                else {
                    return None;
                };
                let value = Expr::Call(key_of, vec![value.clone(), own[1].clone()]);
                Some(Bound::Compare { comparison, side: Side::Key, value })
            }
            Expr::Compare { comparison, operands } => {
                let (side, comparison, value) = self.compared(part, *comparison, operands.each_ref())?;
                // Where the value is not the key, its own order is not the index's.
                (side != Side::Value).then(|| Bound::Compare { comparison, side, value: value.clone() })
            }
            Expr::Not(negated) if let Expr::IsNull(value) = &**negated => {
                self.side(part, value).map(|_| Bound::NotNull)
            }
            Expr::Not(negated) if let Expr::Compare { comparison, operands } = &**negated => {
                let comparison = match comparison {
                    Comparison::Less => Comparison::GreaterOrEqual,
                    Comparison::LessOrEqual => Comparison::Greater,
                    Comparison::Greater => Comparison::LessOrEqual,
                    Comparison::GreaterOrEqual => Comparison::Less,
                    Comparison::Equal | Comparison::NotEqual => return None,
                };
                self.bound(part, &Expr::Compare { comparison, operands: operands.clone() })
            }
            Expr::Call(function, arguments) if part.form == Form::Plain => {
                let bound = match (function.name, &arguments[..]) {
                    ("~~", [_, Expr::Constant(Value::Text(pattern)), _]) if pattern.starts_with(['%', '_']) => {
                        return None;
                    }
                    ("~~", [_, pattern, Expr::Constant(Value::Text(escape))]) if escape.len() <= 1 => {
                        Bound::Like { pattern: pattern.clone(), escape: escape.chars().next() }
                    }
                    ("starts_with", [_, start]) => Bound::StartsWith(start.clone()),
                    _ => return None,
                };
                ((self.is_known)(&arguments[1]) && self.is_same(&part.value, &arguments[0])).then_some(bound)
            }
            _ => None,
        }
    }

    /// What the condition asks of a part that has `tokens`, if those can serve it.
    pub fn operator(&mut self, part: &Part, tokens: Tokens, condition: &Expr) -> Option<Test> {
        let (name, arguments, collation) = match condition {
            Expr::Call(function, arguments) => (function.name, &arguments[..], None),
            Expr::Polymorphic(call, arguments) => (call.function.name, &arguments[..], call.collation),
            Expr::Generic(call, arguments) if call.collation.is_none() => match call.function {
                Generic::Contains => ("@>", &arguments[..], None),
                Generic::Overlaps => ("&&", &arguments[..], None),
                _ => return None,
            },
            Expr::Compare { comparison: Comparison::Equal, operands } => ("=", &operands[..], None),
            _ => return None,
        };
        (0..arguments.len().min(2)).find_map(|own| {
            let operator = operator_named(if own == 0 { name } else { commuted(name)? }, tokens, collation)?;
            let others = || arguments.iter().enumerate().filter(|(at, _)| *at != own).map(|(_, it)| it);
            let fits = others().all(self.is_known) && self.is_same(&part.value, &arguments[own]);
            fits.then(|| Test::Operator(operator, others().cloned().collect()))
        })
    }
}

/// The function that gives the same result for exchanged operands, where that is known.
fn commuted(name: &str) -> Option<&str> {
    const PAIRS: [[&str; 2]; 5] = [
        ["@>", "<@"],
        ["<<", ">>"],
        ["<<=", ">>="],
        ["hstore hstore_contains", "hstore hstore_contained"],
        ["ltree ltree_isparent", "ltree ltree_risparent"],
    ];
    let is_symmetric = matches!(name, "=" | "&&" | "@@" | "-|-" | "pg_trgm similarity_op");
    let other = |pair: &[&'static str; 2]| pair.iter().position(|&it| it == name).map(|at| pair[1 - at]);
    PAIRS.iter().find_map(other).or(is_symmetric.then_some(name))
}

fn operator_named(name: &str, tokens: Tokens, collation: Option<usize>) -> Option<Operator> {
    use Tokens::*;
    Some(match (tokens, name) {
        (Elements | Document { .. } | Ends(_), "@>")
        | (Pairs, "hstore hstore_contains")
        | (Path, "ltree ltree_isparent")
        | (Network, ">>" | ">>=") => Operator::Contains,
        (Ends(_), "<@") | (Path, "ltree ltree_risparent") | (Network, "<<" | "<<=" | "=") => Operator::IsContained,
        (Elements | Ends(_) | Network, "&&") => Operator::Overlaps,
        (Ends(_), "<<") => Operator::IsBefore,
        (Ends(_), ">>") => Operator::IsAfter,
        (Ends(_), "-|-") => Operator::Adjoins,
        (Document { has_names: true }, "?" | "?|") | (Pairs, "hstore hstore_exists" | "hstore hstore_exists_any") => {
            Operator::HasNames { needs_all: false }
        }
        (Document { has_names: true }, "?&") | (Pairs, "hstore hstore_exists_all") => {
            Operator::HasNames { needs_all: true }
        }
        (Lexemes, "@@") => Operator::Matches,
        (Trigrams, "=") => Operator::Equals,
        (Trigrams, "starts_with") => Operator::StartsWith,
        (Trigrams, "~~" | "~~*" | "collated ~~*") => Operator::Like,
        (Trigrams, "~") => Operator::Regex { flags: "", collation },
        (Trigrams, "~*") => Operator::Regex { flags: "i", collation },
        (Trigrams, "matches each") => Operator::EachPattern { collation },
        (Trigrams, "pg_trgm similarity_op") => Operator::Resembles(Threshold::SIMILARITY),
        _ => return None,
    })
}
