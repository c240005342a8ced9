//! Interval literals: `interval '1 day'`, and `interval '1' day`.

use freshet_types::{SqlError, SqlResult, Type};
use freshet_value::format::parse_text;
use sqlparser::ast::{self, DateTimeField};

use super::{Binder, Typed};

impl Binder<'_> {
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
