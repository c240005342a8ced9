//! Times and intervals that have a syntax of their own: `interval '1' day`, `make_interval(days => 1)` and `'today'`.

use freshet_types::{SqlError, SqlResult, Type, Value};
use freshet_value::cast::{Coercion, output};
use freshet_value::format::parse_text;
use freshet_value::locale::Locale;
use sqlparser::ast::{self, DateTimeField, FunctionArg, FunctionArgExpr};

use super::{Binder, Typed};
use crate::{Expr, identifier};

impl Binder<'_> {
    /// The arguments of `make_interval`, which may be named, and are zero unless they are given.
    pub(super) fn parts_of_interval(&mut self, given: &[FunctionArg]) -> SqlResult<Vec<Typed>> {
        const NAMES: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
        let mut parts = [const { None }; NAMES.len()];
        for (position, argument) in given.iter().enumerate() {
            let refuse = || SqlError::unsupported(format_args!("the argument {argument}"));
            let (index, value) = match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(ast::Expr::BinaryOp {
                    op: ast::BinaryOperator::Assignment,
                    ..
                })) => {
                    return Err(refuse().with_hint("Write => in place of :=."));
                }
                FunctionArg::Unnamed(value) => (Some(position), value),
                FunctionArg::Named { name, arg, .. }
                | FunctionArg::ExprNamed { name: ast::Expr::Identifier(name), arg, .. } => {
                    (NAMES.iter().position(|known| *known == identifier(name)), arg)
                }
                _ => return Err(refuse()),
            };
            match (index.and_then(|index| parts.get_mut(index)), value) {
                (Some(part @ None), FunctionArgExpr::Expr(value)) => *part = Some(self.bind(value)?),
                _ => return Err(refuse()),
            }
        }
        Ok(parts.map(|part| part.unwrap_or(Typed::constant(Value::Int(0), Type::Int4))).into())
    }

    /// `'now'`, `'today'` and their kin. PostgreSQL would fix them when a statement is prepared, so there they are refused.
    pub(super) fn relative_time(&mut self, word: &str, ty: Type) -> SqlResult<Option<Expr>> {
        if self.labels.is_some() || !matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz) {
            return Ok(None);
        }
        let time = match ["yesterday", "today", "tomorrow"].iter().position(|day| day.eq_ignore_ascii_case(word)) {
            Some(index) => {
                let today = self.call("current_date", Vec::new())?;
                self.call("+", vec![today, Typed::constant(Value::Int(index as i64 - 1), Type::Int4)])?
            }
            None if word.eq_ignore_ascii_case("now") => self.call("now", Vec::new())?,
            None => return Ok(None),
        };
        self.coerce(time, ty, Coercion::Explicit).map(Some)
    }

    /// `'2 days'::interval day`, as PostgreSQL prints `interval '2' day`. `None` unless the fields change nothing.
    pub(super) fn printed_interval(&self, value: &Typed, data_type: &ast::DataType) -> Option<Typed> {
        let ast::DataType::Interval { fields: Some(fields), precision: None } = data_type else { return None };
        let Typed { expr: Expr::Constant(Value::Text(text)), ty: None, .. } = value else { return None };
        let parsed = parse_text(text, Type::Interval, self.locale).ok()?;
        let Value::Interval(it) = &parsed else { return None };
        let is_whole = match fields.to_string().rsplit(' ').next()? {
            "YEAR" => (it.months % 12, it.days, it.micros) == (0, 0, 0),
            "MONTH" => (it.days, it.micros) == (0, 0),
            "DAY" => it.micros == 0,
            "HOUR" => it.micros % 3_600_000_000 == 0,
            "MINUTE" => it.micros % 60_000_000 == 0,
            _ => true,
        };
        // The fields also decide how other spellings are read, such as '1:30'.
        let is_as_printed = output(&parsed, Type::Interval, Locale::c()).is_ok_and(|printed| printed == *text);
        (is_whole && is_as_printed).then(|| Typed::constant(parsed, Type::Interval))
    }

    pub(super) fn interval(&mut self, literal: &ast::Interval) -> SqlResult<Typed> {
        let text = interval_text(literal).ok_or_else(|| SqlError::unsupported(literal))?;
        Ok(Typed::constant(parse_text(&text, Type::Interval, self.locale)?, Type::Interval))
    }
}

fn interval_text(literal: &ast::Interval) -> Option<String> {
    use DateTimeField::{Day, Hour, Minute, Month, Second, Year};
    let ast::Interval {
        value,
        leading_field,
        leading_precision: None,
        last_field: None,
        fractional_seconds_precision: None,
    } = literal
    else {
        return None;
    };
    let ast::Expr::Value(value) = &**value else { return None };
    let text = value.clone().into_string()?;
    match leading_field {
        None => Some(text),
        Some(unit @ (Year | Month | Day | Hour | Minute | Second)) => {
            Some(format!("{} {unit}", text.trim().parse::<i64>().ok()?))
        }
        // To PostgreSQL any other word is an alias.
        Some(_) => None,
    }
}
