//! Operators: arithmetic, AND and OR, `||`, and the choice among the others.

use freshet_syntax::error::syntax_error;
use freshet_syntax::quantified_operand;
use freshet_types::{Declared, SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::arithmetic::Arithmetic;
use freshet_value::cast::Coercion;
use freshet_value::compare::Comparison;
use freshet_value::known::{Known, range_in_array};
use freshet_value::typing::{Category, category, check_known, is_string, operand};
use sqlparser::ast::{self, BinaryOperator, UnaryOperator};

use super::errors::{ambiguous, describe, no_such_operator};
use super::positions::is_position;
use super::{Binder, Typed, condition, number, row_fields};
use crate::names::unparenthesized;
use crate::{Expr, Function, PolymorphicCall};

impl Binder<'_> {
    pub(super) fn unary(&mut self, operator: &UnaryOperator, value: &ast::Expr) -> SqlResult<Typed> {
        match (operator, value) {
            (UnaryOperator::Not, _) => Ok(condition(self.argument(value, Type::Bool, "NOT")?, true)),
            // The parser reads this as -(a ^ b), and PostgreSQL as (-a) ^ b.
            (UnaryOperator::Minus, _) if is_bare_power(value) => {
                Err(SqlError::unsupported("-a ^ b without parentheses"))
            }
            (UnaryOperator::Minus, _)
                if let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }) =
                    unparenthesized(value) =>
            {
                number(&format!("-{digits}"))
            }
            (UnaryOperator::Minus | UnaryOperator::Plus, _) => match self.bind(value)? {
                value if value.ty.is_none() => Err(ambiguous(&format!("{operator} unknown"))),
                value if let Err(refusal) = check_known(value.ty) => Err(refusal),
                value
                    if let Err(refusal) = self
                        .locale
                        .overrides
                        .check_call(if *operator == UnaryOperator::Minus { "-" } else { "+" }, &[value.ty]) =>
                {
                    Err(refusal)
                }
                value if value.ty == Some(Type::Interval) && *operator == UnaryOperator::Minus => {
                    self.call("-", vec![value])
                }
                value if value.ty.and_then(category) != Some(Category::Number) => {
                    Err(no_such_operator(&format!("{operator} {}", value.type_name())))
                }
                value if *operator == UnaryOperator::Minus => self.call("-", vec![value]),
                value => Ok(Typed { declared: Declared::Base, ..value }),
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
            // The parser reads this as a ~ (b || c), and PostgreSQL as (a ~ b) || c.
            PGLikeMatch
            | PGNotLikeMatch
            | PGILikeMatch
            | PGNotILikeMatch
            | PGRegexMatch
            | PGRegexNotMatch
            | PGRegexIMatch
            | PGRegexNotIMatch
            | PGCustomBinaryOperator(_)
                if matches!(right, ast::Expr::BinaryOp { op: StringConcat, .. }) =>
            {
                return Err(SqlError::unsupported(format_args!("a {operator} b || c without parentheses")));
            }
            PGLikeMatch | PGNotLikeMatch => return self.like("~~", left, right, None, *operator == PGNotLikeMatch),
            PGILikeMatch | PGNotILikeMatch => return self.like("~~*", left, right, None, *operator == PGNotILikeMatch),
            PGRegexMatch | PGRegexNotMatch | PGRegexIMatch | PGRegexNotIMatch => {
                return self.matches(&operator.to_string(), left, right);
            }
            PGCustomBinaryOperator(name) if let [schema, symbol] = &name[..] => {
                return self.qualified_operator(left, schema, symbol, right);
            }
            AtArrow | ArrowAt | PGOverlap if let Some((array, is_all)) = quantified_operand(right) => {
                return self.against_each_range(left, &operator.to_string(), array, is_all);
            }
            _ => {}
        }
        if comparison(operator).is_some() && matches!(left, ast::Expr::BinaryOp { op, .. } if comparison(op).is_some())
        {
            return Err(syntax_error(format!("syntax error at or near \"{operator}\"")));
        }
        match (comparison(operator), row_fields(left).zip(row_fields(right))) {
            (Some(comparison), Some((left, right))) => {
                return Ok(condition(self.compare_rows(&left, comparison, &right)?, false));
            }
            (None, Some((left, right))) if *operator == Overlaps => return self.overlaps(&left, &right),
            _ => {}
        }
        let (left, right) = (self.bind(left)?, self.bind(right)?);
        if comparison(operator).is_none() {
            if let Some(value) = self.extension_operator(None, &operator.to_string(), [&left, &right])? {
                return Ok(value);
            }
            self.check_operator(operator, &left, &right)?;
        }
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
            AtArrow | ArrowAt | PGOverlap
                if [left.ty, right.ty].into_iter().flatten().any(|ty| matches!(ty, Type::Array(_))) =>
            {
                self.array_operator(&operator.to_string(), left, right)
            }
            Custom(symbol) if ["<<=", ">>=", "-|-"].contains(&&**symbol) => self.operator_call(symbol, left, right),
            AtAt | AtQuestion | AndLt | AndGt => {
                self.operator_call(&operator.to_string(), left, right).map_err(|error| match error.state {
                    SqlState::UNDEFINED_FUNCTION => {
                        SqlError::unsupported(format_args!("this use of operator {operator}"))
                    }
                    _ => error,
                })
            }
            PGStartsWith => self.call("starts_with", vec![left, right]),
            AtArrow | ArrowAt | PGOverlap | Arrow | LongArrow | HashArrow | HashLongArrow | HashMinus | Question
            | QuestionPipe | QuestionAnd
                if left.ty.or(right.ty).is_some() =>
            {
                self.operator_call(&operator.to_string(), left, right)
            }
            _ => Err(SqlError::unsupported(format_args!("operator {operator}"))),
        }
    }

    /// `OPERATOR(schema.=)`, if that is the operator which its symbol alone would mean.
    fn qualified_operator(
        &mut self,
        left: &ast::Expr,
        schema: &str,
        symbol: &str,
        right: &ast::Expr,
    ) -> SqlResult<Typed> {
        use BinaryOperator::*;
        let known = [
            Eq,
            NotEq,
            Lt,
            LtEq,
            Gt,
            GtEq,
            PGRegexMatch,
            PGRegexNotMatch,
            PGRegexIMatch,
            PGRegexNotIMatch,
            PGLikeMatch,
            PGNotLikeMatch,
            PGILikeMatch,
            PGNotILikeMatch,
            AtArrow,
            ArrowAt,
            PGOverlap,
        ];
        let before = self.nodes;
        let operands = [self.bind(left)?, self.bind(right)?];
        if let Some(value) = self.extension_operator(Some(schema), symbol, operands.each_ref())? {
            return Ok(value);
        }
        let types = operands.map(|operand| operand.ty);
        self.allow_copies(self.nodes - before, 1)?;
        let home = match types {
            [Some(Type::Citext(citext)), Some(Type::Citext(_)) | None] => citext.get().schema.as_str(),
            [Some(Type::Opaque(it)), _] | [_, Some(Type::Opaque(it))] => it.get().name.schema.as_str(),
            [Some(Type::Citext(_)), _] | [_, Some(Type::Citext(_))] => "",
            _ => freshet_context::system::PG_CATALOG,
        };
        match known.into_iter().find(|operator| schema == home && operator.to_string() == symbol) {
            Some(operator) => self.binary(left, &operator, right),
            None => Err(SqlError::unsupported(format_args!("operator {schema}.{symbol}"))),
        }
    }

    /// `value <@ ANY (ranges)` and its kin.
    fn against_each_range(
        &mut self,
        value: &ast::Expr,
        symbol: &str,
        ranges: &ast::Expr,
        is_all: bool,
    ) -> SqlResult<Typed> {
        let refusal = || SqlError::unsupported(format_args!("{symbol} with this ANY or ALL"));
        let (value, ranges) = (self.bind(value)?, self.bind(ranges)?);
        let range = ranges.ty.and_then(range_in_array).ok_or_else(refusal)?;
        self.check_operator(symbol, &value, &Typed { ty: Some(range), ..ranges.clone() })?;
        let ty = PolymorphicCall::resolve(symbol, &[value.ty, Some(range)])?.ok_or_else(refusal)?.types[0];
        let value = Typed::new(self.coerce(value, ty, Coercion::Implicit)?, ty);
        let how =
            [Typed::constant(Value::Text(symbol.into()), Type::Text), Typed::constant(Value::Bool(is_all), Type::Bool)];
        self.call("against each range", [[value, ranges], how].concat())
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
            _ if [a, b].iter().any(|ty| matches!(ty, Type::Inet | Type::Cidr)) => {
                Err(SqlError::unsupported(format_args!("operator {}", describe(&left, symbol, &right))))
            }
            Some(Type::Date) if operator == Arithmetic::Add && left.ty != right.ty => {
                Err(ambiguous(&describe(&left, symbol, &right)))
            }
            _ => self.operator_call(symbol, left, right),
        }
    }

    /// An operand whose type is open has the other's, if there is such an operator.
    pub(super) fn operator_call(&mut self, symbol: &str, mut left: Typed, mut right: Typed) -> SqlResult<Typed> {
        if let Some(call) = PolymorphicCall::resolve(symbol, &[left.ty, right.ty])? {
            return self.polymorphic(call, vec![left, right]);
        }
        if let (Some(ty), None) | (None, Some(ty)) = (left.ty, right.ty)
            && Function::resolve(symbol, &[Some(ty); 2]).is_ok_and(|function| function.arguments == [ty; 2])
        {
            let open = if left.ty.is_none() { &mut left } else { &mut right };
            (open.expr, open.ty) = (self.coerce(open.clone(), ty, Coercion::Implicit)?, Some(ty));
        }
        match Function::resolve(symbol, &[left.ty, right.ty]) {
            Ok(_) => self.call(symbol, vec![left, right]),
            Err(error) if error.hint.is_some() && error.state == SqlState::FEATURE_NOT_SUPPORTED => Err(error),
            Err(_) => {
                let error = no_such_operator(&describe(&left, symbol, &right));
                let may_scale_a_time = matches!(symbol, "*" | "/") && [left.ty, right.ty].contains(&Some(Type::Time));
                if may_scale_a_time { self.call(symbol, vec![left, right]).map_err(|_| error) } else { Err(error) }
            }
        }
    }

    fn concatenation(&mut self, parts: &[&ast::Expr]) -> SqlResult<Typed> {
        let mut joined = self.bind(parts[0])?;
        for part in &parts[1..] {
            let next = self.bind(part)?;
            self.check_operator("||", &joined, &next)?;
            // Neither has a `||` of its own.
            let as_joined =
                |ty| if matches!(Known::of(ty), Some(Known::Position | Known::Name)) { Type::Text } else { ty };
            joined = match (joined.ty.map(as_joined), next.ty.map(as_joined)) {
                (Some(Type::Array(_) | Type::Opaque(_)), _)
                | (_, Some(Type::Array(_) | Type::Opaque(_)))
                | (Some(Type::Jsonb), Some(Type::Jsonb) | None)
                | (Some(Type::Bytea), Some(Type::Bytea) | None)
                | (None, Some(Type::Bytea | Type::Jsonb)) => {
                    if parts.len() > super::DEPTH_MAX {
                        return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, "too many values in one ||"));
                    }
                    match self.extension_operator(None, "||", [&joined, &next])? {
                        Some(value) => value,
                        None => self.operator_call("||", joined, next)?,
                    }
                }
                (Some(a), Some(b)) if ![a, b].into_iter().any(|ty| is_string(ty) || matches!(ty, Type::Citext(_))) => {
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
}

pub(super) fn comparison(operator: &BinaryOperator) -> Option<Comparison> {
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

fn is_bare_power(mut value: &ast::Expr) -> bool {
    while let ast::Expr::UnaryOp { op: UnaryOperator::Plus, expr } = value {
        value = expr;
    }
    matches!(value, ast::Expr::BinaryOp { op: BinaryOperator::PGExp, .. })
}
