//! A statement with its literals lifted out as parameters, so that all which differ only in those can share a plan.
//!
//! A template must mean just what its statement does. A number has a type of its own, and so is like a parameter
//! of that type wherever it is a value. A string takes its type from where it stands, so it is lifted only from
//! places where that is plain: after `=`, and as a whole item of VALUES. In a query's conditions it is also lifted after any
//! comparison, from an IN list or a row, and before a cast. In doubt, there is no template.

use std::fmt::Write;

use freshet_types::{Type, Value};
use freshet_value::cast::bounded;
use freshet_value::format::parse_text;
use freshet_value::locale::Locale;

use super::split::{Lexeme, lexeme};

const WRITES: [&str; 3] = ["insert", "update", "delete"];
/// How a query may begin.
const QUERY_STARTS: [&str; 3] = ["select", "with", "("];
/// The operators and words whose operand may be lifted from a query's condition.
const COMPARISONS: [&str; 14] =
    ["=", "<", ">", "<=", ">=", "<>", "!=", "@>", "<@", "&&", "like", "ilike", "between", "and"];
/// The words after which each item within the brackets may be. An index's expression has other functions' arguments.
const LIST_STARTS: [&str; 5] = ["in", "any", "array", "lower", "upper"];
/// The same for operators, as in `(at, id) < ('2025-01-01', 7)`.
const ROW_COMPARISONS: [&str; 4] = ["<", ">", "<=", ">="];
/// What may follow a string that is a whole operand.
const OPERAND_ENDS: [&str; 15] =
    ["", ",", ")", "]", "union", "and", "or", "where", "returning", "group", "order", "limit", "join", "inner", "left"];
/// A minus is part of its literal, and changes the type of these.
const AT_THE_EDGE: [&str; 2] = ["2147483648", "9223372036854775808"];

/// All that a client says about a statement with parameters. `None` leaves a type to be inferred.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Wording {
    pub text: String,
    pub declared: Vec<Option<Type>>,
}

pub struct Template {
    pub wording: Wording,
    literals: Vec<Value>,
}

/// What is known of the text within one pair of brackets, or outside all.
#[derive(Clone, Copy, Default)]
struct Place {
    clause: Clause,
    /// Whether it follows one of [`LIST_STARTS`] or [`ROW_COMPARISONS`].
    is_list: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Clause {
    #[default]
    Other,
    /// WHERE or ON.
    Condition,
    /// ORDER BY, GROUP BY or DISTINCT ON, where a number may name a column.
    Keys,
}

impl Template {
    /// Whether `statement` begins as a query does.
    pub fn is_query(statement: &str) -> bool {
        next_part(statement).is_some_and(|(first, _)| is_any(first, &QUERY_STARTS))
    }

    /// `statement` must begin with its first word.
    pub fn of(statement: &str) -> Option<Template> {
        let (verb, mut rest) = next_part(statement)?;
        let is_query = is_any(verb, &QUERY_STARTS);
        if !is_query && !is_any(verb, &WRITES) {
            return None;
        }
        let mut text = String::with_capacity(2 * statement.len());
        let (mut declared, mut literals) = (Vec::with_capacity(8), Vec::with_capacity(8));
        let (mut last, mut operator, mut in_values) = (verb, String::new(), false);
        let (mut place, mut outer) = (Place::default(), Vec::new());
        text.push_str(verb);
        while let Some((part, after)) = next_part(rest) {
            text.push_str(&rest[..rest.len() - after.len() - part.len()]);
            let stands_alone = || {
                let next = next_part(after).map_or("", |(next, _)| next);
                let is_plain = last == "=" || (in_values && outer.len() == 1 && matches!(last, "(" | ","));
                let is_operand = is_any(if operator.is_empty() { last } else { &operator }, &COMPARISONS)
                    || place.is_list && matches!(last, "(" | "[" | ",");
                let is_compared = is_query && place.clause == Clause::Condition && is_operand;
                (is_plain || is_compared) && is_any(next, &OPERAND_ENDS) || is_compared && after.starts_with("::")
            };
            let mut lifted = None;
            match part.as_bytes()[0] {
                b'$' => return None,
                b'(' | b'[' => {
                    outer.push(place);
                    place.is_list = is_any(last, &LIST_STARTS) || is_any(&operator, &ROW_COMPARISONS);
                }
                b')' | b']' => place = outer.pop().unwrap_or_default(),
                b'0'..=b'9' | b'\'' if place.clause == Clause::Keys && !is_any(last, &["limit", "offset"]) => {}
                b'0'..=b'9' if last == "." => return None,
                // A plan can make more of `LIMIT 1` in a subquery than of a parameter.
                b'1' if part == "1" && !outer.is_empty() && is_any(last, &["limit"]) => {}
                b'0'..=b'9' => lifted = Some(number(part)?),
                b'\'' if stands_alone() => lifted = Some(string(part)?),
                b'\'' | b'"' | b'.' | b',' => {}
                // There even a reserved word is a name.
                _ if last == "." => {}
                _ if is_any(part, &["select"]) && !is_query => return None,
                _ => {
                    place.clause = clause_begun_by(part, last).unwrap_or(place.clause);
                    in_values = if outer.is_empty() { is_any(part, &["values"]) } else { in_values };
                }
            }
            match part.as_bytes() {
                [sign] if b"+-*/<>=~!@#%^&|?".contains(sign) => operator.push_str(part),
                _ => operator.clear(),
            }
            match lifted {
                Some((value, ty)) => {
                    literals.push(value);
                    declared.push(ty);
                    write!(text, " ${}", literals.len()).expect("writing to memory");
                }
                None => text.push_str(part),
            }
            (last, rest) = (part, after);
        }
        Some(Template { wording: Wording { text, declared }, literals })
    }

    /// The literals, in the types that a plan has settled on. `None` if a string may be no value of its type.
    pub fn into_parameters(mut self, types: &[Type], locale: &Locale) -> Option<Vec<Value>> {
        for (literal, &ty) in self.literals.iter_mut().zip(types) {
            match (&*literal, ty) {
                // As a literal it would be held to its column's precision, even if no row is written.
                (Value::Text(_), Type::Numeric(_)) => return None,
                (Value::Text(text), _) if ty != Type::Text => {
                    *literal = parse_text(text, ty, locale).and_then(|value| bounded(value, ty, locale)).ok()?
                }
                _ => {}
            }
        }
        (self.literals.len() == types.len()).then_some(self.literals)
    }
}

/// The clause that `word` begins after the word `last`, if it begins one.
fn clause_begun_by(word: &str, last: &str) -> Option<Clause> {
    if is_any(word, &["order", "group"]) || is_any(word, &["on"]) && is_any(last, &["distinct"]) {
        Some(Clause::Keys)
    } else if is_any(word, &["where", "on"]) {
        Some(Clause::Condition)
    } else {
        is_any(word, &["select"]).then_some(Clause::Other)
    }
}

/// The next word, literal or sign, and what follows it. A number takes in all that touches it.
fn next_part(mut text: &str) -> Option<(&str, &str)> {
    loop {
        let length = match text.as_bytes().first()? {
            b'0'..=b'9' => text.find(|it: char| !it.is_alphanumeric() && it != '.' && it != '_').unwrap_or(text.len()),
            _ => match lexeme(text.as_bytes()) {
                (length, Lexeme::Blank) => {
                    text = &text[length..];
                    continue;
                }
                (length, _) => length,
            },
        };
        return Some(text.split_at(length));
    }
}

fn is_any(part: &str, words: &[&str]) -> bool {
    words.iter().any(|word| part.eq_ignore_ascii_case(word))
}

fn number(digits: &str) -> Option<(Value, Option<Type>)> {
    if !digits.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'.')) {
        return None;
    }
    let (value, ty) = match digits.parse::<i64>() {
        _ if AT_THE_EDGE.contains(&digits.trim_start_matches('0')) => return None,
        Ok(value) => (Value::Int(value), if i32::try_from(value).is_ok() { Type::Int4 } else { Type::Int8 }),
        Err(_) => (parse_text(digits, Type::Numeric(None), Locale::c()).ok()?, Type::Numeric(None)),
    };
    Some((value, Some(ty)))
}

fn string(quoted: &str) -> Option<(Value, Option<Type>)> {
    let inside = quoted.strip_prefix('\'')?.strip_suffix('\'')?;
    let is_closed = inside.bytes().filter(|&byte| byte == b'\'').count() % 2 == 0;
    is_closed.then(|| (Value::Text(inside.replace("''", "'")), None))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lifted(statement: &str) -> Option<String> {
        Template::of(statement).map(|template| template.wording.text.replace(" $", "$"))
    }

    #[test]
    fn only_what_is_plainly_a_value_is_lifted() {
        for (statement, template) in [
            (
                "INSERT INTO t (a, b) VALUES (1, 'it''s'), (-2.5, f('x'))",
                "INSERT INTO t (a, b) VALUES ($1, $2), (-$3, f('x'))",
            ),
            (
                "SELECT a FROM t WHERE (a, b) <= ('x', 2) AND c < ('y' || d) AND e > (SELECT 'z')",
                "SELECT a FROM t WHERE (a, b) <= ($1, $2) AND c < ('y' || d) AND e > (SELECT 'z')",
            ),
            ("update t1 set v = 'a', w = 'b' || v where k = 7", "update t1 set v = $1, w = 'b' || v where k = $2"),
            (
                "SELECT 1, date '2020-01-01' /* 2 */ FROM t ORDER BY a, 1",
                "SELECT $1, date '2020-01-01' /* 2 */ FROM t ORDER BY a, 1",
            ),
            (
                "SELECT a, (SELECT 1) FROM t WHERE b = 'x' GROUP BY 1 ORDER BY 2 LIMIT 3 OFFSET 4",
                "SELECT a, (SELECT $1) FROM t WHERE b = $2 GROUP BY 1 ORDER BY 2 LIMIT $3 OFFSET $4",
            ),
            (
                "WITH w AS (SELECT 'a'::text FROM t ORDER BY 1 LIMIT 1) SELECT DISTINCT ON (1) a FROM w WHERE b IN ('c', 'd') \
                 AND e >= 'f'::date AND g->>'h' LIKE upper('i') AND j < date 'k' AND coalesce(l, 'm') > 7",
                "WITH w AS (SELECT 'a'::text FROM t ORDER BY 1 LIMIT 1) SELECT DISTINCT ON (1) a FROM w WHERE b IN ($1, $2) \
                 AND e >= $3::date AND g->>'h' LIKE upper($4) AND j < date 'k' AND coalesce(l, 'm') > $5",
            ),
        ] {
            assert_eq!(lifted(statement).as_deref(), Some(template));
        }
        let doubtful = [
            "SELECT 1e+5",
            "SELECT .5",
            "SELECT -2147483648",
            "SELECT $1",
            "SELECT a = 'x''",
            "DELETE FROM t WHERE k = (SELECT 1)",
        ];
        for statement in doubtful.into_iter().chain(["CREATE TABLE t (v varchar(3))"]) {
            assert_eq!(lifted(statement), None, "{statement}");
        }
    }
}
