//! Operators and predicates.

use datafusion::sql::sqlparser::ast::{self, BinaryOperator, UnaryOperator};
use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};

use super::positions::is_position;
use super::{Binder, Typed, condition, number, unsupported};
use crate::scalar::interval::Interval;
use crate::scalar::types::{Category, category, is_string, operand};
use crate::scalar::{Arithmetic, Coercion, Comparison, Expr, Function, unbounded};

impl Binder<'_> {
    pub(super) fn unary(&mut self, operator: &UnaryOperator, value: &ast::Expr) -> SqlResult<Typed> {
        match (operator, value) {
            (UnaryOperator::Not, _) => Ok(condition(self.argument(value, Type::Bool, "NOT")?, true)),
            // The parser reads this as -(a ^ b), and PostgreSQL as (-a) ^ b.
            (UnaryOperator::Minus, ast::Expr::BinaryOp { op: BinaryOperator::PGExp, .. }) => {
                Err(SqlError::unsupported("-a ^ b without parentheses"))
            }
            (
                UnaryOperator::Minus,
                ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }),
            ) => Ok(number(&format!("-{digits}"))),
            (UnaryOperator::Minus | UnaryOperator::Plus, _) => match self.bind(value)? {
                value if value.ty.is_none() => Err(ambiguous(&format!("{operator} unknown"))),
                value if value.ty.and_then(category) != Some(Category::Number) => {
                    Err(no_such_operator(&format!("{operator} {}", value.type_name())))
                }
                value if *operator == UnaryOperator::Minus => self.call("-", vec![value]),
                value => Ok(value),
            },
            _ => Err(SqlError::unsupported(format_args!("operator {operator}"))),
        }
    }

    pub(super) fn binary(
        &mut self,
        left: &ast::Expr,
        operator: &BinaryOperator,
        right: &ast::Expr,
    ) -> SqlResult<Typed> {
        use BinaryOperator::*;
        match operator {
            And | Or => return self.connective(left, operator, right),
            StringConcat => return self.concatenation(&chain(left, operator, right)),
            PGLikeMatch | PGNotLikeMatch => return self.like("~~", left, right, None, *operator == PGNotLikeMatch),
            PGILikeMatch | PGNotILikeMatch => return self.like("~~*", left, right, None, *operator == PGNotILikeMatch),
            PGRegexMatch | PGRegexNotMatch => return self.matches(left, right, *operator == PGRegexNotMatch),
            PGCustomBinaryOperator(name) if name[..] == ["pg_catalog", "~"] => return self.matches(left, right, false),
            Plus | Minus if let Some(interval) = interval_term(right) => {
                return self.shift(left, interval, *operator == Minus);
            }
            Plus if let Some(interval) = interval_term(left) => return self.shift(right, interval, false),
            _ => {}
        }
        if let (Some(comparison), ast::Expr::Tuple(left), ast::Expr::Tuple(right)) = (comparison(operator), left, right)
        {
            return Ok(condition(self.compare_rows(left, comparison, right)?, false));
        }
        let (left, right) = (self.bind(left)?, self.bind(right)?);
        match operator {
            _ if let Some(comparison) = comparison(operator) => {
                Ok(condition(self.compare(left, comparison, right)?, false))
            }
            Minus if is_position(&left) || is_position(&right) => self.distance(left, right),
            Plus => self.arithmetic(Arithmetic::Add, "+", left, right),
            Minus => self.arithmetic(Arithmetic::Subtract, "-", left, right),
            Multiply => self.arithmetic(Arithmetic::Multiply, "*", left, right),
            Divide => self.arithmetic(Arithmetic::Divide, "/", left, right),
            Modulo => self.arithmetic(Arithmetic::Modulo, "%", left, right),
            PGExp => self.call("power", vec![left, right]),
            BitwiseAnd | BitwiseOr | PGBitwiseXor | PGBitwiseShiftLeft | PGBitwiseShiftRight => {
                self.operator_call(&operator.to_string(), left, right)
            }
            _ => Err(SqlError::unsupported(format_args!("operator {operator}"))),
        }
    }

    fn connective(&mut self, left: &ast::Expr, operator: &BinaryOperator, right: &ast::Expr) -> SqlResult<Typed> {
        let (name, connect): (_, fn(_) -> _) =
            if *operator == BinaryOperator::And { ("AND", Expr::And) } else { ("OR", Expr::Or) };
        let conditions = chain(left, operator, right).into_iter().map(|part| self.argument(part, Type::Bool, name));
        Ok(condition(connect(conditions.collect::<SqlResult<_>>()?), false))
    }

    fn arithmetic(&mut self, operator: Arithmetic, symbol: &str, left: Typed, right: Typed) -> SqlResult<Typed> {
        let (Some(a), Some(b)) = (left.ty.or(right.ty), right.ty.or(left.ty)) else {
            return Err(ambiguous(&describe(&left, symbol, &right)));
        };
        match operand(a, b) {
            Some(Type::Float4 | Type::Float8) if operator == Arithmetic::Modulo => {
                Err(no_such_operator(&describe(&left, symbol, &right)))
            }
            Some(ty) if category(ty) == Some(Category::Number) => {
                let operands =
                    [self.coerce(left, ty, Coercion::Implicit)?, self.coerce(right, ty, Coercion::Implicit)?];
                Ok(Typed::new(Expr::Arithmetic { operator, operands: Box::new(operands), ty }, ty))
            }
            Some(Type::Timestamp | Type::TimestampTz | Type::Jsonb) if matches!(symbol, "+" | "-") => {
                Err(SqlError::unsupported(format_args!("operator {}", describe(&left, symbol, &right))))
            }
            Some(Type::Date) if operator == Arithmetic::Add && left.ty != right.ty => {
                Err(ambiguous(&describe(&left, symbol, &right)))
            }
            _ => self.operator_call(symbol, left, right),
        }
    }

    fn operator_call(&mut self, symbol: &str, left: Typed, right: Typed) -> SqlResult<Typed> {
        match Function::resolve(symbol, &[left.ty, right.ty]) {
            Ok(_) => self.call(symbol, vec![left, right]),
            Err(_) => Err(no_such_operator(&describe(&left, symbol, &right))),
        }
    }

    fn concatenation(&mut self, parts: &[&ast::Expr]) -> SqlResult<Typed> {
        let mut joined = self.bind(parts[0])?;
        for part in &parts[1..] {
            let next = self.bind(part)?;
            joined = match (joined.ty, next.ty) {
                (Some(Type::Bytea), Some(Type::Bytea) | None) | (None, Some(Type::Bytea)) => {
                    if parts.len() > super::DEPTH_MAX {
                        return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, "too many bytea values in one ||"));
                    }
                    self.call("||", vec![joined, next])?
                }
                (Some(Type::Jsonb), Some(Type::Jsonb) | None) | (None, Some(Type::Jsonb)) => {
                    return Err(SqlError::unsupported("operator || on jsonb"));
                }
                (Some(a), Some(b)) if !is_string(a) && !is_string(b) => {
                    return Err(no_such_operator(&describe(&joined, "||", &next)));
                }
                _ => {
                    let mut texts = match self.coerce(joined, Type::Text, Coercion::Explicit)? {
                        Expr::Concat(texts) => texts,
                        text => vec![text],
                    };
                    texts.push(self.coerce(next, Type::Text, Coercion::Explicit)?);
                    Typed::new(Expr::Concat(texts), Type::Text)
                }
            };
        }
        Ok(joined)
    }

    fn shift(&mut self, time: &ast::Expr, term: IntervalTerm<'_>, backwards: bool) -> SqlResult<Typed> {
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

    pub(super) fn predicate(&mut self, expr: &ast::Expr) -> SqlResult<Typed> {
        use ast::Expr::*;
        match expr {
            IsNull(value) | IsNotNull(value) => {
                let value = Box::new(self.bind(value)?.expr);
                Ok(condition(Expr::IsNull(value), matches!(expr, IsNotNull(_))))
            }
            IsTrue(value) | IsNotTrue(value) => self.is(value, Some(true), matches!(expr, IsNotTrue(_))),
            IsFalse(value) | IsNotFalse(value) => self.is(value, Some(false), matches!(expr, IsNotFalse(_))),
            IsUnknown(value) | IsNotUnknown(value) => self.is(value, None, matches!(expr, IsNotUnknown(_))),
            IsDistinctFrom(left, right) | IsNotDistinctFrom(left, right) => {
                let (left, right) = (self.bind(left)?, self.bind(right)?);
                let distinct = Expr::IsDistinct(self.comparable_pair(left, right)?);
                Ok(condition(distinct, matches!(expr, IsNotDistinctFrom(..))))
            }
            Between { expr, negated, low, high } => {
                let (before, value) = (self.nodes, self.bind(expr)?);
                self.allow_copies(self.nodes - before, 1)?;
                let (low, high) = (self.bind(low)?, self.bind(high)?);
                let above = self.compare(value.clone(), Comparison::GreaterOrEqual, low)?;
                let below = self.compare(value, Comparison::LessOrEqual, high)?;
                Ok(condition(Expr::And(vec![above, below]), *negated))
            }
            Like { negated, any: false, expr, pattern, escape_char } => {
                self.like("~~", expr, pattern, escape_char.as_deref(), *negated)
            }
            ILike { negated, any: false, expr, pattern, escape_char } => {
                self.like("~~*", expr, pattern, escape_char.as_deref(), *negated)
            }
            _ => Err(unsupported(expr)),
        }
    }

    fn is(&mut self, value: &ast::Expr, truth: Option<bool>, negated: bool) -> SqlResult<Typed> {
        let operands =
            [self.argument(value, Type::Bool, "IS")?, Expr::Constant(truth.map_or(Value::Null, Value::Bool))];
        Ok(condition(Expr::IsDistinct(Box::new(operands)), !negated))
    }

    fn like(
        &mut self,
        symbol: &str,
        value: &ast::Expr,
        pattern: &ast::Expr,
        escape: Option<&ast::Expr>,
        negated: bool,
    ) -> SqlResult<Typed> {
        let (value, pattern) = (self.bind(value)?, self.bind(pattern)?);
        if [value.ty, pattern.ty].into_iter().flatten().any(|ty| !is_string(ty)) {
            return Err(no_such_operator(&describe(&value, symbol, &pattern)));
        }
        let escape = match escape {
            Some(escape) => self.bind(escape)?,
            None => Typed::constant(Value::Text("\\".to_owned()), Type::Text),
        };
        Ok(condition(self.call(symbol, vec![value, pattern, escape])?.expr, negated))
    }

    fn matches(&mut self, value: &ast::Expr, pattern: &ast::Expr, negated: bool) -> SqlResult<Typed> {
        let (value, pattern) = (self.bind(value)?, self.bind(pattern)?);
        if matches!(value.ty, Some(Type::Char(_))) {
            return Err(SqlError::unsupported("operator ~ on character").with_hint("Cast it to text."));
        }
        Ok(condition(self.operator_call("~", value, pattern)?.expr, negated))
    }

    pub(super) fn compare(&mut self, left: Typed, comparison: Comparison, right: Typed) -> SqlResult<Expr> {
        if is_position(&left) || is_position(&right) {
            let distance = self.distance(left, right)?;
            return self.compare(distance, comparison, number("0"));
        }
        Ok(Expr::Compare { comparison, operands: self.comparable_pair(left, right)? })
    }

    pub(super) fn comparable_pair(&mut self, left: Typed, right: Typed) -> SqlResult<Box<[Expr; 2]>> {
        let ty = comparison_type([&left, &right])?;
        Ok(Box::new([self.comparable(left, ty)?, self.comparable(right, ty)?]))
    }

    /// An operand of a comparison in the type `ty`. A char is compared without its padding.
    pub fn comparable(&mut self, value: Typed, ty: Type) -> SqlResult<Expr> {
        let expr = self.coerce(value, ty, Coercion::Implicit)?;
        match ty {
            Type::Char(_) => self.coerce(Typed::new(expr, ty), Type::Text, Coercion::Implicit),
            _ => Ok(expr),
        }
    }
}

/// The type in which all of `values` can be compared.
pub fn comparison_type<'v>(values: impl IntoIterator<Item = &'v Typed>) -> SqlResult<Type> {
    let mut known = values.into_iter().filter_map(|value| Some((value, value.ty?)));
    let Some((first, mut common)) = known.next() else { return Ok(Type::Text) };
    for (value, ty) in known {
        common = operand(common, ty).ok_or_else(|| no_such_operator(&describe(first, "=", value)))?;
    }
    match common {
        Type::Json => Err(no_such_operator("json = json")),
        Type::Jsonb => Err(SqlError::unsupported("comparing jsonb values")),
        Type::Varchar(_) => Ok(Type::Text),
        ty => Ok(unbounded(ty)),
    }
}

fn comparison(operator: &BinaryOperator) -> Option<Comparison> {
    Some(match operator {
        BinaryOperator::Eq => Comparison::Equal,
        BinaryOperator::NotEq => Comparison::NotEqual,
        BinaryOperator::Lt => Comparison::Less,
        BinaryOperator::LtEq => Comparison::LessOrEqual,
        BinaryOperator::Gt => Comparison::Greater,
        BinaryOperator::GtEq => Comparison::GreaterOrEqual,
        _ => return None,
    })
}

/// The operands of `a op b op c ...`, which the parser nests to the left as deep as it is long.
fn chain<'e>(mut left: &'e ast::Expr, operator: &BinaryOperator, right: &'e ast::Expr) -> Vec<&'e ast::Expr> {
    let mut operands = vec![right];
    while let ast::Expr::BinaryOp { left: inner, op, right } = left
        && op == operator
    {
        operands.push(right);
        left = inner;
    }
    operands.push(left);
    operands.reverse();
    operands
}

/// An interval literal, perhaps multiplied by a number.
struct IntervalTerm<'e> {
    text: String,
    factor: Option<&'e ast::Expr>,
}

fn interval_term(expr: &ast::Expr) -> Option<IntervalTerm<'_>> {
    match unnested(expr) {
        ast::Expr::BinaryOp { left, op: BinaryOperator::Multiply, right } => [(left, right), (right, left)]
            .into_iter()
            .find_map(|(literal, factor)| Some(IntervalTerm { text: interval_text(literal)?, factor: Some(factor) })),
        literal => Some(IntervalTerm { text: interval_text(literal)?, factor: None }),
    }
}

fn interval_text(expr: &ast::Expr) -> Option<String> {
    let quoted = |expr: &ast::Expr| if let ast::Expr::Value(value) = expr { value.clone().into_string() } else { None };
    match unnested(expr) {
        ast::Expr::Interval(ast::Interval {
            value,
            leading_field,
            leading_precision: None,
            last_field: None,
            fractional_seconds_precision: None,
        }) => match leading_field {
            None => quoted(value),
            Some(unit) => Some(format!("{} {unit}", quoted(value)?.trim().parse::<i64>().ok()?)),
        },
        ast::Expr::Cast { expr, data_type: ast::DataType::Interval { fields: None, precision: None }, .. } => {
            quoted(expr)
        }
        _ => None,
    }
}

fn unnested(mut expr: &ast::Expr) -> &ast::Expr {
    while let ast::Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

fn describe(left: &Typed, symbol: &str, right: &Typed) -> String {
    format!("{} {symbol} {}", left.type_name(), right.type_name())
}

fn no_such_operator(operation: &str) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_FUNCTION, format!("operator does not exist: {operation}"))
        .with_hint("Cast the operands to types that it takes.")
}

fn ambiguous(operation: &str) -> SqlError {
    SqlError::new(SqlState::AMBIGUOUS_FUNCTION, format!("operator is not unique: {operation}"))
        .with_hint("Cast the operands to the types that you mean.")
}
