//! A typed expression, and its value for one row.
//!
//! There are four ways to ask for a value, which differ only in cost. [`Expr::integer`] and
//! [`Expr::truth`] build no [`Value`]; [`Expr::append_text`] writes a whole tree of concatenations and
//! digests into one buffer; [`Expr::value`] does the rest. The binder bounds a tree's depth.

use std::sync::Arc;

use freshet_context::Context;
use freshet_types::row::Field;
use freshet_types::{SqlError, SqlResult, Type, Value};
use freshet_value::arithmetic::Arithmetic;
use freshet_value::cast::{Coercion, cast, output};
use freshet_value::compare::{Comparison, ValueSet, compare};
use freshet_value::error::{check_length, mistyped};
use freshet_value::generic::{Generic, Operands};
use freshet_value::sort_key::SortKeys;
use freshet_value::typing::is_integer;

use super::{Function, PolymorphicCall, Volatility, functions};
use crate::routines::RoutineCall;

/// Its `Debug` form must show all that its value depends on, since an [index](crate::indexes)'s id digests that.
#[derive(Clone, Debug)]
pub enum Expr {
    Constant(Value),
    Parameter(usize),
    Column(usize),
    Cast {
        value: Box<Expr>,
        from: Type,
        to: Type,
        coercion: Coercion,
    },
    Arithmetic {
        operator: Arithmetic,
        operands: Box<[Expr; 2]>,
        ty: Type,
    },
    Compare {
        comparison: Comparison,
        operands: Box<[Expr; 2]>,
    },
    IsDistinct(Box<[Expr; 2]>),
    IsNull(Box<Expr>),
    Not(Box<Expr>),
    And(Vec<Expr>),
    Or(Vec<Expr>),
    /// `set` and the two below index [`Scope::sets`].
    In {
        value: Box<Expr>,
        set: usize,
    },
    Subquery(usize),
    Exists(usize),
    Case {
        branches: Vec<(Expr, Expr)>,
        otherwise: Box<Expr>,
    },
    /// The result for the first branch that equals the subject, which is evaluated once.
    Switch {
        subject: Box<Expr>,
        branches: Vec<(Expr, Expr)>,
        otherwise: Box<Expr>,
    },
    Coalesce(Vec<Expr>),
    NullIf(Box<[Expr; 2]>),
    /// GREATEST and LEAST: the value for which `beats` holds against all others.
    Extreme {
        beats: Comparison,
        values: Vec<Expr>,
    },
    Concat(Vec<Expr>),
    Md5(Box<Expr>),
    /// A value as a client would be sent it.
    Output(Box<Expr>, Type),
    Call(&'static Function, Vec<Expr>),
    Generic(Box<GenericCall>, Vec<Expr>),
    Polymorphic(Box<PolymorphicCall>, Vec<Expr>),
    /// One of the source's own functions.
    Routine(Arc<RoutineCall>, Vec<Expr>),
}

#[derive(Clone, Debug)]
pub struct GenericCall {
    pub function: Generic,
    /// Of its arguments.
    pub types: Vec<Type>,
    pub returns: Type,
    /// The number of the collation in which it compares text, unless the bytes will do.
    pub collation: Option<usize>,
}

/// All that an expression can refer to.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    pub row: &'a [Field<'a>],
    pub parameters: &'a [Value],
    /// The statement's IN lists and subqueries, worked out before its first row.
    pub sets: &'a [ValueSet],
    pub context: &'a Context,
}

/// A scope that has no row, for a thread that may outlast the statement.
pub struct OwnedScope {
    parameters: Vec<Value>,
    sets: Vec<ValueSet>,
    context: Context,
}

impl From<Scope<'_>> for OwnedScope {
    fn from(scope: Scope<'_>) -> OwnedScope {
        OwnedScope { parameters: scope.parameters.into(), sets: scope.sets.into(), context: scope.context.clone() }
    }
}

impl OwnedScope {
    #[inline]
    pub fn get(&self) -> Scope<'_> {
        Scope { row: &[], parameters: &self.parameters, sets: &self.sets, context: &self.context }
    }
}

impl Expr {
    pub fn value(&self, scope: &Scope<'_>) -> SqlResult<Value> {
        Ok(match self {
            Expr::Constant(value) => value.clone(),
            Expr::Parameter(index) => scope.parameters[*index].clone(),
            Expr::Column(index) => scope.row[*index].to_value()?,
            Expr::Subquery(set) => scope.sets[*set].values().first().cloned().unwrap_or(Value::Null),
            Expr::Cast { value, from, to, coercion } => {
                cast(value.value(scope)?, *from, *to, *coercion, &scope.context.locale)?
            }
            Expr::Arithmetic { ty, .. } if is_integer(*ty) => self.integer(scope)?.map_or(Value::Null, Value::Int),
            Expr::Arithmetic { operator, operands, ty } => {
                operator.apply(&operands[0].value(scope)?, &operands[1].value(scope)?, *ty)?
            }
            Expr::Compare { .. }
            | Expr::IsDistinct(_)
            | Expr::IsNull(_)
            | Expr::Not(_)
            | Expr::And(_)
            | Expr::Or(_)
            | Expr::In { .. }
            | Expr::Exists(_) => self.truth(scope)?.map_or(Value::Null, Value::Bool),
            Expr::Case { branches, otherwise } => {
                choose(branches, |when| when.holds(scope))?.unwrap_or(otherwise).value(scope)?
            }
            Expr::Switch { subject, branches, otherwise } => {
                let subject = subject.value(scope)?;
                choose(branches, |when| Ok(equal(&subject, &when.value(scope)?)))?.unwrap_or(otherwise).value(scope)?
            }
            Expr::Coalesce(values) => {
                let mut values = values.iter().map(|value| value.value(scope));
                values.find(|value| !matches!(value, Ok(Value::Null))).unwrap_or(Ok(Value::Null))?
            }
            Expr::NullIf(operands) => {
                let value = operands[0].value(scope)?;
                if equal(&value, &operands[1].value(scope)?) { Value::Null } else { value }
            }
            Expr::Extreme { beats, values } => extreme(*beats, values, scope)?,
            Expr::Concat(_) | Expr::Md5(_) => {
                let mut text = Vec::new();
                match self.append_text(scope, &mut text)? {
                    true => Value::Text(String::from_utf8(text).map_err(|_| mistyped())?),
                    false => Value::Null,
                }
            }
            Expr::Output(value, ty) => match value.value(scope)? {
                Value::Null => Value::Null,
                value => Value::Text(output(&value, *ty, &scope.context.locale)?),
            },
            Expr::Generic(call, arguments) => {
                let values: Vec<_> = arguments.iter().map(|value| value.value(scope)).collect::<SqlResult<_>>()?;
                check_citext_is_visible(&call.types, scope.context)?;
                let locale = &scope.context.locale;
                let collation = call.collation.map(|number| locale.collations.numbered(number).ok_or_else(mistyped));
                let keys = SortKeys { collation: collation.transpose()?, locale };
                call.function.apply(Operands { values: &values, types: &call.types, keys })?
            }
            Expr::Polymorphic(call, arguments) => {
                let values: Vec<_> = arguments.iter().map(|value| value.value(scope)).collect::<SqlResult<_>>()?;
                call.apply(&values, scope.context)?
            }
            Expr::Routine(call, arguments) => {
                let values: Vec<_> = arguments.iter().map(|value| value.value(scope)).collect::<SqlResult<_>>()?;
                call.apply(&values, scope.context)?
            }
            Expr::Call(function, arguments) => {
                let arguments: Vec<_> = arguments.iter().map(|value| value.value(scope)).collect::<SqlResult<_>>()?;
                function.call(&arguments, scope.context)?
            }
        })
    }

    /// Whether a condition is true, rather than false or unknown.
    #[inline]
    pub fn holds(&self, scope: &Scope<'_>) -> SqlResult<bool> {
        Ok(self.truth(scope)? == Some(true))
    }

    /// Appends the value to an encoded row, and says whether it is not NULL. `scratch` is for reuse.
    pub fn encode(&self, scope: &Scope<'_>, scratch: &mut Vec<u8>, row: &mut Vec<u8>) -> SqlResult<bool> {
        let mut put = |field: Field<'_>| {
            field.encode(row);
            !matches!(field, Field::Null)
        };
        if let Expr::Concat(_) | Expr::Md5(_) = self {
            scratch.clear();
            return Ok(put(if self.append_text(scope, scratch)? { Field::Text(scratch) } else { Field::Null }));
        }
        self.inspect(scope, put)
    }

    /// Shows `look` the value, without copying one that already exists.
    #[inline]
    pub fn inspect<T>(&self, scope: &Scope<'_>, look: impl FnOnce(Field<'_>) -> T) -> SqlResult<T> {
        Ok(match self {
            Expr::Constant(value) => look(value.into()),
            Expr::Parameter(index) => look((&scope.parameters[*index]).into()),
            Expr::Column(index) => look(scope.row[*index]),
            _ => look((&self.value(scope)?).into()),
        })
    }

    #[inline]
    fn integer(&self, scope: &Scope<'_>) -> SqlResult<Option<i64>> {
        match self {
            Expr::Arithmetic { operator, operands, ty } => integer_arithmetic(*operator, operands, *ty, scope),
            _ => self.inspect(scope, |field| if let Field::Int(value) = field { Some(value) } else { None }),
        }
    }

    /// Three-valued logic, where `None` is unknown.
    fn truth(&self, scope: &Scope<'_>) -> SqlResult<Option<bool>> {
        Ok(match self {
            Expr::Compare { comparison, operands } => operands[0].inspect(scope, |left| {
                operands[1].inspect(scope, |right| match (left, right) {
                    (Field::Null, _) | (_, Field::Null) => None,
                    _ => Some(comparison.holds(compare(left, right))),
                })
            })??,
            Expr::IsDistinct(operands) => Some(
                operands[0].inspect(scope, |left| operands[1].inspect(scope, |right| compare(left, right)))??.is_ne(),
            ),
            Expr::IsNull(value) => Some(value.inspect(scope, |field| matches!(field, Field::Null))?),
            Expr::Not(condition) => condition.truth(scope)?.map(|truth| !truth),
            Expr::And(conditions) => connect(conditions, false, scope)?,
            Expr::Or(conditions) => connect(conditions, true, scope)?,
            Expr::In { value, set } => value.inspect(scope, |field| scope.sets[*set].contains(field))?,
            Expr::Exists(set) => Some(!scope.sets[*set].values().is_empty()),
            _ => self.inspect(scope, |field| if let Field::Bool(truth) = field { Some(truth) } else { None })?,
        })
    }

    /// Appends a text or bytea value. If it is NULL, returns false and leaves garbage.
    fn append_text(&self, scope: &Scope<'_>, out: &mut Vec<u8>) -> SqlResult<bool> {
        match self {
            Expr::Concat(parts) => {
                let mut known = true;
                for part in parts {
                    known &= part.append_text(scope, out)?;
                    check_length(out.len())?;
                }
                Ok(known)
            }
            Expr::Md5(value) => {
                let start = out.len();
                let known = value.append_text(scope, out)?;
                let digest = functions::md5(&out[start..]);
                out.truncate(start);
                out.extend_from_slice(&digest);
                Ok(known)
            }
            Expr::Cast { value, from, to: Type::Text, .. } if is_integer(*from) => {
                let value = value.integer(scope)?;
                Ok(value.map(|value| out.extend_from_slice(itoa::Buffer::new().format(value).as_bytes())).is_some())
            }
            _ => self.inspect(scope, |field| match field {
                Field::Text(bytes) | Field::Bytes(bytes) => {
                    out.extend_from_slice(bytes);
                    true
                }
                _ => false,
            }),
        }
    }

    /// Whether this node, apart from its operands, may give another value each time.
    pub fn is_volatile_call(&self) -> bool {
        match self {
            Expr::Call(function, _) => function.volatility == Volatility::Volatile,
            Expr::Routine(call, _) => call.is_volatile,
            Expr::Polymorphic(call, _) => call.function.is_volatile,
            _ => false,
        }
    }

    /// Whether the value is the same for every row of one execution of a statement.
    pub fn is_fixed(&self) -> bool {
        let all = |exprs: &[Expr]| exprs.iter().all(Expr::is_fixed);
        let branches_are = |branches: &[(Expr, Expr)]| branches.iter().all(|(a, b)| a.is_fixed() && b.is_fixed());
        match self {
            Expr::Column(_) => false,
            Expr::Constant(_) | Expr::Parameter(_) | Expr::Subquery(_) | Expr::Exists(_) => true,
            Expr::Cast { value, .. }
            | Expr::In { value, .. }
            | Expr::IsNull(value)
            | Expr::Not(value)
            | Expr::Md5(value)
            | Expr::Output(value, _) => value.is_fixed(),
            Expr::Arithmetic { operands, .. }
            | Expr::Compare { operands, .. }
            | Expr::IsDistinct(operands)
            | Expr::NullIf(operands) => all(&**operands),
            Expr::And(values)
            | Expr::Or(values)
            | Expr::Coalesce(values)
            | Expr::Extreme { values, .. }
            | Expr::Generic(_, values)
            | Expr::Polymorphic(_, values)
            | Expr::Concat(values) => all(values),
            Expr::Case { branches, otherwise } => branches_are(branches) && otherwise.is_fixed(),
            Expr::Switch { subject, branches, otherwise } => {
                subject.is_fixed() && branches_are(branches) && otherwise.is_fixed()
            }
            Expr::Routine(call, arguments) => !call.is_volatile && all(arguments),
            Expr::Call(function, arguments) => function.volatility != Volatility::Volatile && all(arguments),
        }
    }
}

/// PostgreSQL finds the extension's operators only in the search path, and otherwise takes those of text. Sessions with
/// different paths share plans, so this cannot be settled while binding.
fn check_citext_is_visible(types: &[Type], context: &Context) -> SqlResult<()> {
    match types.first() {
        Some(Type::Citext(name)) if context.session.search_path.named().all(|schema| schema != name.schema) => {
            Err(SqlError::unsupported("comparing citext while its schema is not in the search path")
                .with_hint(format!("Add {} to search_path, or cast the value to text.", name.schema)))
        }
        _ => Ok(()),
    }
}

fn integer_arithmetic(
    operator: Arithmetic,
    operands: &[Expr; 2],
    ty: Type,
    scope: &Scope<'_>,
) -> SqlResult<Option<i64>> {
    match (operands[0].integer(scope)?, operands[1].integer(scope)?) {
        (Some(left), Some(right)) => operator.on_integers(left, right, ty).map(Some),
        _ => Ok(None),
    }
}

/// AND or OR, which one condition equal to `decisive` settles.
fn connect(conditions: &[Expr], decisive: bool, scope: &Scope<'_>) -> SqlResult<Option<bool>> {
    let mut result = Some(!decisive);
    for condition in conditions {
        match condition.truth(scope)? {
            Some(truth) if truth == decisive => return Ok(Some(decisive)),
            Some(_) => {}
            None => result = None,
        }
    }
    Ok(result)
}

fn choose(branches: &[(Expr, Expr)], taken: impl Fn(&Expr) -> SqlResult<bool>) -> SqlResult<Option<&Expr>> {
    for (when, then) in branches {
        if taken(when)? {
            return Ok(Some(then));
        }
    }
    Ok(None)
}

fn equal(left: &Value, right: &Value) -> bool {
    !left.is_null() && compare(left.into(), right.into()).is_eq()
}

fn extreme(beats: Comparison, values: &[Expr], scope: &Scope<'_>) -> SqlResult<Value> {
    let mut best = Value::Null;
    for value in values {
        let value = value.value(scope)?;
        if best.is_null() || !value.is_null() && beats.holds(compare((&value).into(), (&best).into())) {
            best = value;
        }
    }
    Ok(best)
}
