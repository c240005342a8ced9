//! Comparisons, IS, BETWEEN and pattern matches.

use freshet_syntax::symmetric_bound;
use freshet_types::{SqlError, SqlResult, Type, Value};
use freshet_value::cast::Coercion;
use freshet_value::compare::Comparison;
use freshet_value::generic::Generic;
use freshet_value::locale::Collation;
use freshet_value::sort_key::{check_comparable, needs_key};
use freshet_value::typing::{check_known, element_type, is_string, operand, unbounded};
use sqlparser::ast;

use super::collations::{self, Purpose, sort_key};
use super::domains::check_literals_among;
use super::errors::{describe, no_such_operator};
use super::positions::is_position;
use super::{Binder, Typed, condition, row_fields, unsupported};
use crate::{Expr, StoredLiterals};

impl Binder<'_> {
    pub(super) fn predicate(&mut self, expr: &ast::Expr) -> SqlResult<Typed> {
        use ast::Expr::*;
        match expr {
            IsNull(row) | IsNotNull(row) if let Some(fields) = row_fields(row) => {
                let is_null = |field| {
                    Ok(condition(Expr::IsNull(Box::new(self.bind(field)?.expr)), matches!(expr, IsNotNull(_))).expr)
                };
                let tests =
                    fields.into_iter().map(is_null).chain([Ok(Expr::Constant(freshet_types::Value::Bool(true)))]);
                Ok(condition(Expr::And(tests.collect::<SqlResult<_>>()?), false))
            }
            IsDistinctFrom(left, right) | IsNotDistinctFrom(left, right)
                if let Some((left, right)) = row_fields(left).zip(row_fields(right)) =>
            {
                Ok(condition(self.rows_differ(&left, &right)?, matches!(expr, IsNotDistinctFrom(..))))
            }
            // The parser reads `a LIKE ANY (b) || c` as `a LIKE ANY ((b) || c)`.
            Like { any: true, pattern, .. } | ILike { any: true, pattern, .. }
                if !matches!(**pattern, Nested(_) | Subquery(_)) =>
            {
                Err(SqlError::unsupported("an operator after LIKE ANY (…) without parentheses"))
            }
            Like { negated, any: true, expr: value, pattern, escape_char: None }
            | ILike { negated, any: true, expr: value, pattern, escape_char: None } => {
                self.matches_any(value, &like_symbol(*negated, matches!(expr, ILike { .. })), pattern, false)
            }
            Like { negated, any: false, expr: value, pattern, escape_char: None }
            | ILike { negated, any: false, expr: value, pattern, escape_char: None }
                if let Some(patterns) = argument_of_all(pattern) =>
            {
                self.matches_any(value, &like_symbol(*negated, matches!(expr, ILike { .. })), patterns, true)
            }
            SimilarTo { negated, expr, pattern, escape_char } => {
                let value = self.bind(expr)?;
                let operands =
                    [pattern].into_iter().chain(escape_char).map(|it| self.bind(it)).collect::<SqlResult<Vec<_>>>()?;
                let pattern = self.call("similar_to_escape", operands)?;
                self.check_operator(if *negated { "!~" } else { "~" }, &value, &pattern)?;
                Ok(condition(self.operator_call("~", value, pattern)?.expr, *negated))
            }
            IsNull(value) | IsNotNull(value) => {
                let (value, negated) = (self.bind(value)?, matches!(expr, IsNotNull(_)));
                match value.ty {
                    Some(ty @ Type::Opaque(it)) if it.is_composite => {
                        let test = if negated { Generic::NoFieldNull } else { Generic::AllFieldsNull };
                        self.generic(test, [(value, ty)], Type::Bool, None)
                    }
                    _ => Ok(condition(Expr::IsNull(Box::new(value.expr)), negated)),
                }
            }
            IsTrue(value) | IsNotTrue(value) => self.is(value, Some(true), matches!(expr, IsNotTrue(_))),
            IsFalse(value) | IsNotFalse(value) => self.is(value, Some(false), matches!(expr, IsNotFalse(_))),
            IsUnknown(value) | IsNotUnknown(value) => self.is(value, None, matches!(expr, IsNotUnknown(_))),
            IsDistinctFrom(left, right) | IsNotDistinctFrom(left, right) => {
                let (left, right) = (self.bind(left)?, self.bind(right)?);
                let distinct = Expr::IsDistinct(self.comparable_pair(Purpose::Equality, left, right)?);
                Ok(condition(distinct, matches!(expr, IsNotDistinctFrom(..))))
            }
            Between { expr, negated, low, high } if let Some(low) = symmetric_bound(low) => {
                let (before, value, low, high) = (self.nodes, self.bind(expr)?, self.bind(low)?, self.bind(high)?);
                self.allow_copies(self.nodes - before, 3)?;
                let forward = self.between(value.clone(), low.clone(), high.clone())?;
                Ok(condition(Expr::Or(vec![forward, self.between(value, high, low)?]), *negated))
            }
            Between { expr, negated, low, high } => {
                let (before, value) = (self.nodes, self.bind(expr)?);
                self.allow_copies(self.nodes - before, 1)?;
                let (low, high) = (self.bind(low)?, self.bind(high)?);
                Ok(condition(self.between(value, low, high)?, *negated))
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

    fn between(&mut self, value: Typed, low: Typed, high: Typed) -> SqlResult<Expr> {
        let above = self.compare(value.clone(), Comparison::GreaterOrEqual, low)?;
        Ok(Expr::And(vec![above, self.compare(value, Comparison::LessOrEqual, high)?]))
    }

    fn is(&mut self, value: &ast::Expr, truth: Option<bool>, negated: bool) -> SqlResult<Typed> {
        let operands =
            [self.argument(value, Type::Bool, "IS")?, Expr::Constant(truth.map_or(Value::Null, Value::Bool))];
        Ok(condition(Expr::IsDistinct(Box::new(operands)), !negated))
    }

    pub(super) fn like(
        &mut self,
        symbol: &str,
        value: &ast::Expr,
        pattern: &ast::Expr,
        escape: Option<&ast::Expr>,
        negated: bool,
    ) -> SqlResult<Typed> {
        let (mut value, pattern) = (self.bind(value)?, self.bind(pattern)?);
        // An ESCAPE makes text of the pattern.
        if let (None, Some(ty @ Type::Citext(_)), None) = (value.ty, pattern.ty, escape) {
            (value.expr, value.ty) = (self.coerce(value.clone(), ty, Coercion::Implicit)?, Some(ty));
        }
        self.check_operator(format_args!("{}{symbol}", if negated { "!" } else { "" }), &value, &pattern)?;
        check_known([value.ty, pattern.ty].into_iter().flatten())?;
        if value.ty.or(pattern.ty) == Some(Type::Bytea) {
            return Err(SqlError::unsupported("LIKE of bytea"));
        }
        let (symbol, value) = match value.ty {
            Some(ty @ Type::Citext(_)) => {
                let collation = value.collation.clone();
                ("~~*", Typed { collation, ..self.generic(Generic::CitextOperand, [(value, ty)], Type::Text, None)? })
            }
            _ => (symbol, value),
        };
        if [value.ty, pattern.ty].into_iter().flatten().any(|ty| !is_string(ty) && !matches!(ty, Type::Citext(_))) {
            return Err(no_such_operator(&describe(&value, symbol, &pattern)));
        }
        let escape = match escape {
            Some(escape) => self.bind(escape)?,
            None => Typed::constant(Value::Text("\\".to_owned()), Type::Text),
        };
        Ok(condition(self.call(symbol, vec![value, pattern, escape])?.expr, negated))
    }

    /// `symbol` is `~` or `~*`, with or without a `!` before it.
    pub(super) fn matches(&mut self, symbol: &str, value: &ast::Expr, pattern: &ast::Expr) -> SqlResult<Typed> {
        let (value, pattern) = (self.bind(value)?, self.bind(pattern)?);
        if let Some(value) = self.extension_operator(None, symbol, [&value, &pattern])? {
            return Ok(value);
        }
        self.check_operator(symbol, &value, &pattern)?;
        let test = match value.ty {
            // Each of the extension's operators ignores case.
            Some(ty @ Type::Citext(_)) => {
                let collations = [value.collation.clone(), pattern.collation.clone()];
                let value = self.generic(Generic::CitextOperand, [(value, ty)], Type::Text, None)?.expr;
                let texts = [value, self.coerce(pattern, Type::Text, Coercion::Implicit)?].into_iter().zip(collations);
                self.call(
                    "~*",
                    texts.map(|(text, collation)| Typed { collation, ..Typed::new(text, Type::Text) }).collect(),
                )?
            }
            _ => self.operator_call(symbol.trim_start_matches('!'), value, pattern)?,
        };
        Ok(condition(test.expr, symbol.starts_with('!')))
    }

    /// `value LIKE ANY (patterns)` and its kin.
    pub(super) fn matches_any(
        &mut self,
        value: &ast::Expr,
        symbol: &str,
        patterns: &ast::Expr,
        is_all: bool,
    ) -> SqlResult<Typed> {
        if !matches!(symbol.trim_start_matches('!'), "~" | "~*" | "~~" | "~~*")
            || matches!(patterns, ast::Expr::Subquery(_))
        {
            return Err(SqlError::unsupported(format_args!("{symbol} with this ANY or ALL")));
        }
        let (value, patterns) = (self.bind(value)?, self.bind(patterns)?);
        self.check_operator(symbol, &value, &Typed { ty: patterns.ty.and_then(element_type), ..patterns.clone() })?;
        let (symbol, is_all) =
            (Typed::constant(Value::Text(symbol.into()), Type::Text), Typed::constant(Value::Bool(is_all), Type::Bool));
        self.call("matches each", vec![value, patterns, symbol, is_all])
    }

    pub(super) fn compare(&mut self, left: Typed, comparison: Comparison, right: Typed) -> SqlResult<Expr> {
        let [left, right] = self.side_by_side(left, right)?;
        let ty = comparison_type([&left, &right])?;
        match self.collation_for(comparison.into(), ty, [&left, &right])? {
            // An equality of keys can serve a join.
            Some(collation) if Purpose::from(comparison) == Purpose::Order && is_string(ty) => {
                let operands = [self.comparable(left, ty, None)?, self.comparable(right, ty, None)?];
                Ok(collations::compare(operands, comparison, collation))
            }
            _ => Ok(Expr::Compare { comparison, operands: self.comparable_pair(comparison.into(), left, right)? }),
        }
    }

    /// The operands of a comparison, of which one may make the other a position or a name.
    fn side_by_side(&mut self, left: Typed, right: Typed) -> SqlResult<[Typed; 2]> {
        if is_position(&left) || is_position(&right) {
            return Ok([self.as_position(left)?, self.as_position(right)?]);
        }
        let (left, right) = (self.name_as_text(left)?, self.name_as_text(right)?);
        let left = self.beside(left, &right)?;
        self.beside(right, &left).map(|right| [left, right])
    }

    pub(super) fn comparable_pair(&mut self, purpose: Purpose, left: Typed, right: Typed) -> SqlResult<Box<[Expr; 2]>> {
        // An `oidvector` sorts by its length first, unlike the array that stands for it.
        if purpose != Purpose::Equality && [&left, &right].into_iter().any(Typed::is_vector) {
            return Err(SqlError::unsupported("the order of an oidvector or an int2vector"));
        }
        let [left, right] = self.side_by_side(left, right)?;
        let ty = comparison_type([&left, &right])?;
        let collation = self.collation_for(purpose, ty, [&left, &right])?;
        let form = if purpose == Purpose::Equality { Binder::equatable } else { Binder::comparable };
        Ok(Box::new([form(self, left, ty, collation)?, form(self, right, ty, collation)?]))
    }

    /// [`Binder::comparable`] where only equality matters. An enum then stays as it is stored, so a key can find it.
    pub(super) fn equatable(&mut self, value: Typed, ty: Type, collation: Option<&Collation>) -> SqlResult<Expr> {
        match ty {
            Type::Enum(_) => self.coerce(value, ty, Coercion::Implicit),
            _ => self.comparable(value, ty, collation),
        }
    }

    /// An operand of a comparison in the type `ty`, and in what [`Binder::collation_for`] gave. A char is compared
    /// without its padding.
    pub fn comparable(&mut self, value: Typed, ty: Type, collation: Option<&Collation>) -> SqlResult<Expr> {
        if needs_key(ty) {
            return Ok(self.generic(Generic::SortKey, [(value, ty)], Type::Bytea, collation)?.expr);
        }
        // BETWEEN and IN may compare the same literal with a time too.
        if let (Some(literals), Some(number), None) = (self.stored_literals, value.number, value.ty)
            && !StoredLiterals::may_vary(ty)
        {
            literals.note(number, Type::Text, value.expr.clone());
        }
        let coercion = match value.ty {
            Some(from @ (Type::Date | Type::Time)) => {
                self.locale.overrides.check_cast(from, ty, Coercion::Implicit).map(|()| Coercion::Comparison)?
            }
            _ => Coercion::Implicit,
        };
        let expr = self.coerce(value, ty, coercion)?;
        let expr = match ty {
            Type::Char(_) => self.coerce(Typed::new(expr, ty), Type::Text, Coercion::Implicit)?,
            _ => expr,
        };
        Ok(match collation {
            Some(collation) => sort_key(expr, collation),
            None => expr,
        })
    }
}

fn like_symbol(is_negated: bool, ignores_case: bool) -> String {
    format!("{}~~{}", if is_negated { "!" } else { "" }, if ignores_case { "*" } else { "" })
}

/// The parser takes the `ALL (patterns)` of a LIKE for a call.
fn argument_of_all(expr: &ast::Expr) -> Option<&ast::Expr> {
    let ast::Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), .. }) = expr else {
        return None;
    };
    let [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(patterns))] = &list.args[..] else { return None };
    name.to_string().eq_ignore_ascii_case("all").then_some(patterns)
}

/// The type in which all of `values` can be compared.
pub fn comparison_type<'v>(values: impl IntoIterator<Item = &'v Typed>) -> SqlResult<Type> {
    let values = Vec::from_iter(values);
    check_literals_among(values.iter().copied())?;
    let mut known = values.into_iter().filter_map(|value| Some((value, value.ty?)));
    let Some((first, mut common)) = known.next() else { return Ok(Type::Text) };
    for (value, ty) in known {
        if common != ty {
            check_known([common, ty])?;
        }
        common = match (common, ty) {
            (Type::Time, Type::Interval) | (Type::Interval, Type::Time) => Type::Interval,
            _ => operand(common, ty).ok_or_else(|| no_such_operator(&describe(first, "=", value)))?,
        };
    }
    match common {
        Type::Json => Err(no_such_operator("json = json")),
        Type::Varchar(_) => Ok(Type::Text),
        Type::Cidr => Ok(Type::Inet),
        Type::Oid(_) => Ok(freshet_value::format::oid::OID),
        ty => check_comparable(ty).map(|()| unbounded(ty)),
    }
}
