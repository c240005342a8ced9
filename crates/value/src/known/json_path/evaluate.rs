//! Finds the items that a path leads to. They are handed on one at a time, as in PostgreSQL, since a
//! caller that suppresses errors keeps those that came before one.

use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};

use super::parse::{Node, Path, Predicate, Step};
use crate::cast::{Coercion, cast};
use crate::compare::Comparison;
use crate::error::check_length;
use crate::jsonb::Jsonb;
use crate::locale::Locale;
use crate::numeric::{self, NUMERIC, Rounding};

/// The items that a path has led to, and the error in the data that stopped it, if one did.
pub struct Outcome {
    pub items: Vec<Jsonb>,
    pub error: Option<SqlError>,
}

/// Takes an item, and says whether it wants more.
type Take<'a> = &'a mut dyn FnMut(&Jsonb) -> SqlResult<bool>;

#[derive(Clone, Copy)]
struct Place<'a> {
    is_lax: bool,
    document: &'a Jsonb,
    variables: &'a Jsonb,
    current: &'a Jsonb,
    /// The last subscript of the innermost array.
    last: i64,
    /// Fails if the statement is to stop.
    check: &'a dyn Fn() -> SqlResult<()>,
}

impl Path {
    /// Follows the path through `document`. If `wants_one`, a lax path stops at its first item.
    pub fn evaluate(
        &self,
        document: &Jsonb,
        variables: &Jsonb,
        wants_one: bool,
        check: &dyn Fn() -> SqlResult<()>,
    ) -> SqlResult<Outcome> {
        Place { is_lax: self.is_lax, document, variables, current: document, last: 0, check }
            .outcome(&self.root, wants_one)
    }
}

fn failure<T>(code: &str, message: &str) -> SqlResult<T> {
    Err(SqlError::new(SqlState::of_code(code).expect("a code has five characters"), message))
}

/// Tells an error in the data, which a caller may suppress, from any other.
fn suppressible<T>(result: SqlResult<T>) -> SqlResult<SqlResult<T>> {
    match result {
        Err(error) if !error.state.code().starts_with("22") => Err(error),
        other => Ok(other),
    }
}

fn each<'a>(
    items: impl IntoIterator<Item = &'a Jsonb>,
    mut take: impl FnMut(&Jsonb) -> SqlResult<bool>,
) -> SqlResult<bool> {
    items.into_iter().map(&mut take).find(|wants_more| *wants_more != Ok(true)).unwrap_or(Ok(true))
}

fn elements(item: &Jsonb) -> &[Jsonb] {
    if let Jsonb::Array(items) = item { items } else { std::slice::from_ref(item) }
}

fn integer(number: i64) -> Jsonb {
    Jsonb::Number(numeric::from_integer(number))
}

impl Place<'_> {
    fn outcome(self, node: &Node, wants_one: bool) -> SqlResult<Outcome> {
        let (mut items, mut bytes) = (Vec::new(), 0);
        let ended = self.items(node, &mut |item| {
            bytes += size_of::<Jsonb>() + item.to_text().len();
            items.push(item.clone());
            check_length(bytes).map(|()| !(wants_one && self.is_lax))
        });
        Ok(Outcome { items, error: suppressible(ended)?.err() })
    }

    /// The items of an operand. In a lax path an array stands for its elements.
    fn operand(self, node: &Node) -> SqlResult<Vec<Jsonb>> {
        let Outcome { items, error } = self.outcome(node, false)?;
        error.map_or_else(
            || Ok(if self.is_lax { items.iter().flat_map(elements).cloned().collect() } else { items }),
            Err,
        )
    }

    fn items(self, node: &Node, take: Take<'_>) -> SqlResult<bool> {
        match node {
            Node::Document => take(self.document),
            Node::Current => take(self.current),
            Node::Last => take(&integer(self.last)),
            Node::Literal(item) => take(item),
            Node::Variable(name) => self
                .variables
                .member(name)
                .map_or_else(|| failure("42704", &format!("could not find jsonpath variable \"{name}\"")), take),
            Node::Steps(start, steps) => self.items(start, &mut |item| self.follow(item, steps, true, take)),
            Node::Signed { is_negated, operand } => each(&self.operand(operand)?, |item| match item {
                Jsonb::Number(number) if *is_negated => take(&Jsonb::Number(numeric::negate(number.into())?)),
                Jsonb::Number(_) => take(item),
                // PostgreSQL fails or passes over it, according to who asks.
                _ => Err(SqlError::unsupported("a sign before what is no number, in a JSON path,")),
            }),
            Node::Arithmetic(operator, sides) => match (&self.operand(&sides[0])?[..], &self.operand(&sides[1])?[..]) {
                ([Jsonb::Number(left)], [Jsonb::Number(right)]) => {
                    take(&Jsonb::Number(operator.apply(left, right, NUMERIC)?))
                }
                _ => failure("22038", "operand of jsonpath operator is not a single numeric value"),
            },
            Node::Predicate(predicate) => take(&self.truth(predicate)?.map_or(Jsonb::Null, Jsonb::Bool)),
        }
    }

    /// Takes `steps` from `item`. A lax path takes most steps from each element of an array, if `may_unwrap`.
    fn follow(self, item: &Jsonb, steps: &[Step], may_unwrap: bool, take: Take<'_>) -> SqlResult<bool> {
        (self.check)()?;
        let Some((step, later)) = steps.split_first() else { return take(item) };
        let keeps_arrays = matches!(step, Step::AnyIndex | Step::Indexes(_) | Step::Method("size" | "type"));
        if let (Jsonb::Array(items), true) = (item, self.is_lax && may_unwrap && !keeps_arrays) {
            return each(items, |item| self.follow(item, steps, false, take));
        }
        let mut next = |item: &Jsonb| self.follow(item, later, true, take);
        let misfit = |code, message| if self.is_lax { Ok(true) } else { failure(code, message) };
        match (step, item) {
            (Step::Key(name), _) => {
                item.member(name).map_or_else(|| misfit("2203A", "JSON item does not contain the key"), next)
            }
            (Step::AnyKey, Jsonb::Object(pairs)) => each(pairs.iter().map(|(_, item)| item), next),
            (Step::AnyKey, _) => misfit("2203C", "jsonpath wildcard member accessor can only be applied to an object"),
            (Step::Filter(predicate), _) if (Place { current: item, ..self }).truth(predicate)? == Some(true) => {
                next(item)
            }
            (Step::Filter(_), _) => Ok(true),
            (Step::Method("type"), _) => next(&Jsonb::String(type_of(item).into())),
            _ if keeps_arrays && !self.is_lax && !matches!(item, Jsonb::Array(_)) => {
                failure("22039", "jsonpath array accessor or method can only be applied to an array")
            }
            (Step::AnyIndex, _) => each(elements(item), next),
            (Step::Indexes(ranges), _) => self.subscripted(elements(item), ranges, &mut next),
            (Step::Method("size"), _) => next(&integer(elements(item).len() as i64)),
            (Step::Method(name), Jsonb::Number(number)) => next(&Jsonb::Number(match *name {
                "abs" if numeric::signum(number.into()) < 0 => numeric::negate(number.into())?,
                "abs" => number.clone(),
                _ => numeric::round(number.into(), 0, if *name == "floor" { Rounding::Down } else { Rounding::Up })?,
            })),
            (Step::Method(_), _) => failure("22036", "jsonpath item method can only be applied to a numeric value"),
        }
    }

    fn subscripted(self, items: &[Jsonb], ranges: &[(Node, Option<Node>)], take: Take<'_>) -> SqlResult<bool> {
        let within = Place { last: items.len() as i64 - 1, ..self };
        for (from, to) in ranges {
            let from = within.subscript(from)?;
            let to = to.as_ref().map_or(Ok(from), |to| within.subscript(to))?;
            if !self.is_lax && (from < 0 || from > to || to > within.last) {
                return failure("22033", "jsonpath array subscript is out of bounds");
            }
            if !each((from.max(0)..=to.min(within.last)).map(|at| &items[at as usize]), &mut *take)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn subscript(self, node: &Node) -> SqlResult<i64> {
        let Outcome { items, error } = self.outcome(node, false)?;
        error.map_or(Ok(()), Err)?;
        if let [Jsonb::Number(number)] = &items[..]
            && let whole = numeric::round(number.into(), 0, Rounding::TowardZero)?
            && let Ok(Value::Int(subscript)) = cast(whole, NUMERIC, Type::Int4, Coercion::Explicit, Locale::c())
        {
            return Ok(subscript);
        }
        failure("22033", "jsonpath array subscript is not a single integer")
    }

    /// `None` is unknown, which an error in the data is too.
    fn truth(self, predicate: &Predicate) -> SqlResult<Option<bool>> {
        Ok(match predicate {
            Predicate::Compare(comparison, sides) => {
                self.any_pair(sides, true, |left, right| compare(left, *comparison, right))?
            }
            Predicate::StartsWith(sides) => self.any_pair(sides, false, |left, right| match (left, right) {
                (Jsonb::String(whole), Jsonb::String(start)) => Some(whole.starts_with(start)),
                _ => None,
            })?,
            Predicate::Exists(node) => {
                Some(self.outcome(node, true)?).filter(|it| it.error.is_none()).map(|it| !it.items.is_empty())
            }
            Predicate::Either { decisive, sides } => match self.truth(&sides[0])? {
                Some(left) if left == *decisive => Some(left),
                left => self.truth(&sides[1])?.filter(|right| right == decisive || left.is_some()),
            },
            Predicate::Not(inner) => self.truth(inner)?.map(|truth| !truth),
            Predicate::IsUnknown(inner) => Some(self.truth(inner)?.is_none()),
        })
    }

    /// Whether `test` holds for any pair of the two sides' items. In a strict path an unknown pair decides.
    fn any_pair(
        self,
        sides: &[Node; 2],
        unwraps_right: bool,
        test: impl Fn(&Jsonb, &Jsonb) -> Option<bool>,
    ) -> SqlResult<Option<bool>> {
        let Ok(left) = suppressible(self.operand(&sides[0]))? else { return Ok(None) };
        let Ok(right) = suppressible(Place { is_lax: self.is_lax && unwraps_right, ..self }.operand(&sides[1]))? else {
            return Ok(None);
        };
        let (mut has_true, mut has_unknown) = (false, false);
        for left in &left {
            (self.check)()?;
            for truth in right.iter().map(|right| test(left, right)) {
                (has_true, has_unknown) = (has_true || truth == Some(true), has_unknown || truth.is_none());
            }
        }
        Ok(Some(has_true).filter(|_| !has_unknown || has_true && self.is_lax))
    }
}

fn compare(left: &Jsonb, comparison: Comparison, right: &Jsonb) -> Option<bool> {
    let order = match (left, right) {
        (Jsonb::Null, Jsonb::Null) => std::cmp::Ordering::Equal,
        (Jsonb::Null, _) | (_, Jsonb::Null) => return Some(comparison == Comparison::NotEqual),
        (Jsonb::Bool(left), Jsonb::Bool(right)) => left.cmp(right),
        (Jsonb::String(left), Jsonb::String(right)) => left.cmp(right),
        (Jsonb::Number(left), Jsonb::Number(right)) => numeric::compare(left.into(), right.into()),
        _ => return None,
    };
    Some(comparison.holds(order))
}

fn type_of(item: &Jsonb) -> &'static str {
    match item {
        Jsonb::Null => "null",
        Jsonb::String(_) => "string",
        Jsonb::Number(_) => "number",
        Jsonb::Bool(_) => "boolean",
        Jsonb::Array(_) => "array",
        Jsonb::Object(_) => "object",
    }
}
