//! A time plus or minus an interval, which is a literal or a multiple of one.

use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::cast::Coercion;
use freshet_value::interval::Interval;
use sqlparser::ast::{self, BinaryOperator, DateTimeField};

use super::errors::no_such_operator;
use super::{Binder, Typed};
use crate::scalar::unparenthesized;

impl Binder<'_> {
    pub(super) fn shift(&mut self, time: &ast::Expr, term: IntervalTerm<'_>, backwards: bool) -> SqlResult<Typed> {
        let mut time = self.bind(time)?;
        let ty = match time.ty {
            Some(Type::Date | Type::Timestamp) => Type::Timestamp,
            Some(Type::TimestampTz) => Type::TimestampTz,
            Some(_) => return Err(no_such_operator(&format!("{} + interval", time.type_name()))),
            None => return Err(SqlError::unsupported("adding an interval to a value of no known type")),
        };
        time = Typed::new(self.coerce(time, ty, Coercion::Implicit)?, ty);
        let interval = Interval::parse(&term.text)?.times(if backwards { -1.0 } else { 1.0 });
        let interval =
            interval.ok_or_else(|| SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, "interval out of range"))?;
        let factor = match term.factor {
            Some(factor) => self.bind(factor)?,
            None => Typed::constant(Value::Float(1.0), Type::Float8),
        };
        let [months, micros] = [interval.months, interval.micros].map(|n| Typed::constant(Value::Int(n), Type::Int8));
        self.call("+ interval", vec![time, months, micros, factor])
    }
}

/// An interval literal, perhaps multiplied by a number.
pub(super) struct IntervalTerm<'e> {
    text: String,
    factor: Option<&'e ast::Expr>,
}

pub(super) fn interval_term(expr: &ast::Expr) -> Option<IntervalTerm<'_>> {
    match unparenthesized(expr) {
        ast::Expr::BinaryOp { left, op: BinaryOperator::Multiply, right } => [(left, right), (right, left)]
            .into_iter()
            .find_map(|(literal, factor)| Some(IntervalTerm { text: interval_text(literal)?, factor: Some(factor) })),
        literal => Some(IntervalTerm { text: interval_text(literal)?, factor: None }),
    }
}

fn interval_text(expr: &ast::Expr) -> Option<String> {
    use DateTimeField::{Day, Hour, Minute, Month, Second, Year};
    let quoted = |expr: &ast::Expr| if let ast::Expr::Value(value) = expr { value.clone().into_string() } else { None };
    match unparenthesized(expr) {
        ast::Expr::Interval(ast::Interval {
            value,
            leading_field,
            leading_precision: None,
            last_field: None,
            fractional_seconds_precision: None,
        }) => match leading_field {
            None => quoted(value),
            Some(unit @ (Year | Month | Day | Hour | Minute | Second)) => {
                Some(format!("{} {unit}", quoted(value)?.trim().parse::<i64>().ok()?))
            }
            // To PostgreSQL any other word is an alias.
            Some(_) => None,
        },
        ast::Expr::Cast { expr, data_type: ast::DataType::Interval { fields: None, precision: None }, .. } => {
            quoted(expr)
        }
        _ => None,
    }
}
