//! A statement with its literals lifted out as parameters, so that all which differ only in those can share a plan.
//!
//! A template must mean just what its statement does. A number has a type of its own, and so is like a parameter
//! of that type wherever it is a value. A string takes its type from where it stands, so it is lifted only from
//! two places where that is plain: after `=`, and as a whole item of an INSERT's VALUES. In doubt, there is no template.

use std::fmt::Write;

use freshet_types::{Type, Value};
use freshet_value::format::parse_text;
use freshet_value::locale::Locale;

use super::split::{Lexeme, lexeme};

const VERBS: [&str; 4] = ["insert", "update", "delete", "select"];
/// What may follow a string that is a whole operand.
const OPERAND_ENDS: [&str; 13] =
    ["", ",", ")", "and", "or", "where", "returning", "group", "order", "limit", "join", "inner", "left"];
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

impl Template {
    /// `statement` must begin with its first word.
    pub fn of(statement: &str) -> Option<Template> {
        let (verb, mut rest) = next_part(statement)?;
        if !is_any(verb, &VERBS) {
            return None;
        }
        let mut text = String::with_capacity(2 * statement.len());
        let (mut declared, mut literals) = (Vec::with_capacity(8), Vec::with_capacity(8));
        let (mut last, mut depth, mut in_values, mut in_order) = (verb, 0, false, false);
        text.push_str(verb);
        while let Some((part, after)) = next_part(rest) {
            text.push_str(&rest[..rest.len() - after.len() - part.len()]);
            let stands_alone = || {
                let opens = last == "=" || (in_values && depth == 1 && matches!(last, "(" | ","));
                opens && is_any(next_part(after).map_or("", |(next, _)| next), &OPERAND_ENDS)
            };
            let mut lifted = None;
            match part.as_bytes()[0] {
                b'$' => return None,
                b'(' => depth += 1,
                b')' => depth -= 1,
                // There a number may name a column.
                _ if in_order && !is_any(last, &["limit", "offset"]) => {}
                b'0'..=b'9' if last == "." => return None,
                b'0'..=b'9' => lifted = Some(number(part)?),
                b'\'' if stands_alone() => lifted = Some(string(part)?),
                _ if is_any(part, &["order", "group"]) => in_order = true,
                _ if is_any(part, &["select"]) && !is_any(verb, &["select"]) => return None,
                _ if depth == 0 && part != "," => in_values = is_any(part, &["values"]),
                _ => {}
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
                (Value::Text(text), _) if ty != Type::Text => *literal = parse_text(text, ty, locale).ok()?,
                _ => {}
            }
        }
        (self.literals.len() == types.len()).then_some(self.literals)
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
            ("update t1 set v = 'a', w = 'b' || v where k = 7", "update t1 set v = $1, w = 'b' || v where k = $2"),
            (
                "SELECT 1, date '2020-01-01' /* 2 */ FROM t ORDER BY a, 1",
                "SELECT $1, date '2020-01-01' /* 2 */ FROM t ORDER BY a, 1",
            ),
            (
                "SELECT a, (SELECT 1) FROM t WHERE b = 'x' GROUP BY 1 ORDER BY 2 LIMIT 3 OFFSET 4",
                "SELECT a, (SELECT $1) FROM t WHERE b = $2 GROUP BY 1 ORDER BY 2 LIMIT $3 OFFSET $4",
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
