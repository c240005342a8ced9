//! Function calls, and the conditional forms that look like them.

use freshet_context::system::{INFORMATION_SCHEMA, PG_CATALOG};
use freshet_types::{Declared, OidKind, SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::cast::Coercion;
use freshet_value::compare::Comparison;
use freshet_value::format::{catalog_name, type_name};
use freshet_value::generic::Generic;
use freshet_value::locale::{Derivation, Encoding};
use freshet_value::sort_key::{check_comparable, needs_key};
use freshet_value::typing::{common_type, is_integer, unbounded};
use sqlparser::ast::{self, CeilFloorKind, DateTimeField, FunctionArg, FunctionArgExpr, FunctionArguments};

use super::domains::check_literals_among;
use super::oids::refuse_vectors;
use super::{
    Binder, Purpose, Typed, check_overloads, comparison_type, refuse_nondeterministic, text_of_key, unsupported,
};
use crate::names::trim_function;
use crate::{Expr, Function, PolymorphicCall, Volatility, name_in_schema};

/// The casts that may be written as calls, such as `date(placed)`.
const CALLED_CASTS: [Type; 9] =
    [Type::Date, Type::Text, Type::Int2, Type::Int4, Type::Int8, Type::Float4, Type::Float8, Type::Inet, Type::Cidr];
const AGGREGATES: [&str; 5] = ["count", "sum", "min", "max", "avg"];

/// The helpers that the parser puts in the place of some calls, in any statement.
const HELPERS_IN_STATEMENTS: [&str; 2] = ["partition ancestors", "token types"];
/// The helpers that a node puts in the text of a view or a generated column.
const HELPERS_IN_DEFINITIONS: [&str; 4] =
    ["sees objects of", "sequence is called", "sequence value", "zone of a writer"];

/// Whether a statement may call a function by this name. Operators and helpers lie in the same tables, under names that are no words.
pub fn may_be_written(name: &str) -> bool {
    name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_.".contains(&byte))
        || HELPERS_IN_STATEMENTS.contains(&name)
}

impl Binder<'_> {
    pub(super) fn function(&mut self, call: &ast::Function) -> SqlResult<Typed> {
        if let Some(value) = self.routine(call)? {
            return Ok(value);
        }
        let refuse = || SqlError::unsupported(format_args!("this call of {}", call.name));
        let is_printed = self.caller.is_some_and(|caller| caller.is_printed);
        let name = name_in_schema(&call.name, PG_CATALOG)
            .or_else(|| {
                name_in_schema(&call.name, INFORMATION_SCHEMA).map(|name| format!("{INFORMATION_SCHEMA}.{name}").into())
            })
            .filter(|name| {
                call.over.is_none() && (may_be_written(name) || is_printed && HELPERS_IN_DEFINITIONS.contains(&&**name))
            })
            .ok_or_else(refuse)?;
        if AGGREGATES.contains(&&*name) {
            return Err(SqlError::new(SqlState::GROUPING_ERROR, "aggregate functions are not allowed here"));
        }
        let plain = call.parameters == FunctionArguments::None
            && call.within_group.is_empty()
            && call.filter.is_none()
            && call.null_treatment.is_none();
        let mut arguments = match &call.args {
            FunctionArguments::List(list) if plain && name == "make_interval" => self.parts_of_interval(&list.args)?,
            FunctionArguments::List(list)
                if plain && let Some(arguments) = with_configuration_by_name(&name, &list.args) =>
            {
                self.arguments(&arguments)?
            }
            FunctionArguments::None if plain => Vec::new(),
            FunctionArguments::List(list) if plain && list.duplicate_treatment.is_none() && list.clauses.is_empty() => {
                match &*name {
                    "coalesce" => self.without_sets("COALESCE", |binder| binder.arguments(&list.args))?,
                    _ => self.arguments(&list.args)?,
                }
            }
            _ => return Err(refuse()),
        };
        if let Err(refusal) = check_overloads(&call.name, arguments.iter().map(|argument| argument.ty), self.locale)
            && let Some(value) = self.overloaded_call(call, &arguments, refusal)?
        {
            return Ok(value);
        }
        self.check_may_call(call)?;
        match (&*name, arguments.len()) {
            ("coalesce" | "greatest" | "least", 1..) => {
                let declared = Declared::common(arguments.iter().map(|argument| argument.declared));
                let value = match &*name {
                    "greatest" => self.extreme("GREATEST", Comparison::Greater, arguments)?,
                    "least" => self.extreme("LEAST", Comparison::Less, arguments)?,
                    _ => self.unify("COALESCE", arguments).map(|(all, ty)| Typed::new(Expr::Coalesce(all), ty))?,
                };
                Ok(Typed { declared, ..value })
            }
            ("nullif", 2) => self.null_if(arguments),
            (_, 1) if let Some(ty) = CALLED_CASTS.into_iter().find(|ty| catalog_name(*ty) == name) => {
                // PostgreSQL has functions of these names for them.
                if (is_integer(ty) || matches!(ty, Type::Float4 | Type::Float8))
                    && matches!(arguments[0].ty, Some(Type::Jsonb | Type::Bytea))
                {
                    return Err(refuse());
                }
                Ok(Typed::new(self.coerce(arguments.remove(0), ty, Coercion::Explicit)?, ty))
            }
            // It may be the id of a transaction.
            ("age", 1) if matches!(arguments[0].ty, Some(Type::Oid(_))) => Err(refuse()),
            ("age", 1) => {
                let today = self.call("current_date", Vec::new())?;
                self.call("age", vec![today, arguments.remove(0)])
            }
            ("current_timestamp" | "localtimestamp" | "localtime", 1) => {
                let now = self.call(&name, Vec::new())?;
                self.call("with precision", vec![now, arguments.remove(0)])
            }
            ("current_time", ..=1) => self.current_time(arguments),
            ("concat", 1..) => self.concat(arguments),
            _ if let Some(value) = self.catalog_call(&name, &arguments)? => Ok(value),
            _ if let Some(ty @ Type::Array(_)) = arguments.first().and_then(|first| first.ty) => {
                self.array_function(&name, ty, arguments)
            }
            _ => self.call(&name, arguments),
        }
    }

    pub fn arguments(&mut self, arguments: &[FunctionArg]) -> SqlResult<Vec<Typed>> {
        let bound = arguments.iter().map(|argument| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => self.bind(expr),
            other => Err(SqlError::unsupported(format_args!("the argument {other}"))),
        });
        bound.collect()
    }

    /// Functions with a syntax of their own.
    pub(super) fn keyword_call(&mut self, expr: &ast::Expr) -> SqlResult<Typed> {
        use ast::Expr::*;
        const NO_FIELD: CeilFloorKind = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);
        let one = ast::Expr::value(ast::Value::Number("1".to_owned(), false));
        let (name, arguments): (_, Vec<&ast::Expr>) = match expr {
            Ceil { expr, field } if *field == NO_FIELD => ("ceil", vec![expr]),
            Floor { expr, field } if *field == NO_FIELD => ("floor", vec![expr]),
            Overlay { expr, overlay_what, overlay_from, overlay_for } => {
                ("overlay", [expr, overlay_what, overlay_from].into_iter().chain(overlay_for).map(|it| &**it).collect())
            }
            Position { expr, r#in } => ("strpos", vec![r#in, expr]),
            Substring { expr, substring_from: from, substring_for: length, shorthand, .. }
                if from.is_some() || length.is_some() =>
            {
                let arguments = [Some(&**expr), from.as_deref().or(Some(&one)), length.as_deref()];
                (if *shorthand { "substr" } else { "substring" }, arguments.into_iter().flatten().collect())
            }
            Trim { trim_where, trim_what, expr, trim_characters } => {
                let characters = trim_what.as_deref().into_iter().chain(trim_characters.iter().flatten());
                (trim_function(trim_where), [&**expr].into_iter().chain(characters).collect())
            }
            _ => return Err(unsupported(expr)),
        };
        let arguments: Vec<_> = arguments.into_iter().map(|argument| self.bind(argument)).collect::<SqlResult<_>>()?;
        self.locale.overrides.check_call(name, &arguments.iter().map(|argument| argument.ty).collect::<Vec<_>>())?;
        self.call(name, arguments)
    }

    pub fn call(&mut self, name: &str, arguments: Vec<Typed>) -> SqlResult<Typed> {
        let arguments = arguments.into_iter().map(|it| self.name_as_text(it)).collect::<SqlResult<_>>()?;
        let arguments = self.positions_as_text(name, arguments)?;
        if let Some(value) = self.zoned_time_call(name, &arguments)? {
            return Ok(value);
        }
        let arguments = arguments.into_iter().map(|it| self.as_argument_of(name, it)).collect::<SqlResult<Vec<_>>>()?;
        let given: Vec<_> = arguments.iter().map(|argument| argument.ty).collect();
        if let Some(call) = PolymorphicCall::resolve(name, &given)? {
            return self.polymorphic(call, arguments);
        }
        let function = match Function::resolve(name, &given) {
            // A time becomes an interval where nothing takes it as it is.
            Err(error)
                if let [at] = Vec::from_iter((0..given.len()).filter(|&at| given[at] == Some(Type::Time)))[..]
                    && error.state == SqlState::UNDEFINED_FUNCTION =>
            {
                let mut arguments = arguments;
                let interval = self.coerce(arguments[at].clone(), Type::Interval, Coercion::Assignment)?;
                arguments[at] = Typed::new(interval, Type::Interval);
                return self.call(name, arguments).map_err(|_| error);
            }
            function => function?,
        };
        if self.source_types.is_none() && function.reads_catalog() {
            return Err(SqlError::unsupported(format_args!("{name} outside a query")));
        }
        self.draws += usize::from(function.volatility == Volatility::Volatile);
        self.derive_collation_of_name(name);
        let collations: Vec<_> = arguments.iter().map(|argument| argument.collation.clone()).collect();
        let pairs = arguments.into_iter().zip(function.arguments);
        let mut arguments =
            pairs.map(|(value, &ty)| self.coerce(value, ty, Coercion::Implicit)).collect::<SqlResult<Vec<_>>>()?;
        let expr = if name == "md5" && self.locale.conventions.encoding == Encoding::Utf8 {
            Expr::Md5(Box::new(arguments.remove(0)))
        } else {
            self.collated_call(function, &collations, arguments)?
        };
        let result = Typed { declared: super::oids::declared_result(name), ..Typed::new(expr, function.returns) };
        if name.ends_with("_lsn") { self.as_position(result) } else { Ok(result) }
    }

    /// Unlike `||`, this takes NULL for the empty string.
    fn concat(&mut self, arguments: Vec<Typed>) -> SqlResult<Typed> {
        let parts = arguments.into_iter().map(|argument| {
            let (expr, ty) = self.oid_as_name(argument).and_then(|argument| self.settle(argument))?;
            Ok(Expr::Coalesce(vec![Expr::Output(Box::new(expr), ty), Expr::Constant(Value::Text(String::new()))]))
        });
        Ok(Typed::new(Expr::Concat(parts.collect::<SqlResult<_>>()?), Type::Text))
    }

    fn extreme(&mut self, name: &str, beats: Comparison, arguments: Vec<Typed>) -> SqlResult<Typed> {
        let operands = arguments.clone();
        let (values, ty) = self.unify(name, arguments)?;
        if matches!(ty, Type::Json | Type::Char(None)) {
            return Err(SqlError::unsupported(format_args!("{name} of {}", type_name(ty))));
        }
        check_comparable(ty)?;
        let collation = self.collation_for(Purpose::Order, ty, &operands)?;
        if needs_key(ty) {
            let values = values.into_iter().map(|value| (Typed::new(value, ty), ty));
            return self.generic(Generic::Extreme(beats), values, ty, collation);
        }
        let Some(collation) = collation else {
            // Padding has no say.
            let compared = if matches!(ty, Type::Char(_)) { Type::Text } else { ty };
            let values = values.into_iter().map(|it| self.coerce(Typed::new(it, ty), compared, Coercion::Implicit));
            let best = Typed::new(Expr::Extreme { beats, values: values.collect::<SqlResult<_>>()? }, compared);
            return Ok(Typed::new(self.coerce(best, ty, Coercion::Implicit)?, ty));
        };
        refuse_nondeterministic(collation, name)?;
        let keys = values.into_iter().map(|value| self.key_holding_text(Typed::new(value, ty), collation));
        Ok(Typed::new(text_of_key(Expr::Extreme { beats, values: keys.collect::<SqlResult<_>>()? }), ty))
    }

    /// The result has the first argument's type, if the comparison can leave that as it is.
    fn null_if(&mut self, mut arguments: Vec<Typed>) -> SqlResult<Typed> {
        refuse_vectors("NULLIF", &arguments[..1])?;
        self.derive_common_collation(&arguments)?;
        // A cidr is compared as an inet, and stays one.
        let ty = comparison_type(&arguments).map(|ty| if ty == Type::Cidr { Type::Inet } else { ty })?;
        let collation = self.collation_for(Purpose::Equality, ty, &arguments)?;
        if needs_key(ty) {
            return self.generic(Generic::NullIf, arguments.into_iter().zip([ty; 2]), ty, collation);
        }
        if let Some(collation) = collation {
            refuse_nondeterministic(collation, "NULLIF")?;
        }
        // A time that the zone skips would not come back from it as it was.
        if ty == Type::TimestampTz && matches!(arguments[0].ty, Some(Type::Date | Type::Timestamp)) {
            return self.call("nullif in zone", arguments);
        }
        let (other, value) = (arguments.remove(1), arguments.remove(0));
        let returns = match (value.ty, ty) {
            (Some(own @ (Type::Int2 | Type::Int4)), Type::Int4 | Type::Int8)
            | (Some(own @ Type::Float4), _)
            | (Some(own @ (Type::Date | Type::Timestamp)), _)
            | (Some(own @ Type::Char(Some(_))), Type::Char(_)) => own,
            (_, Type::Char(_)) => return Err(SqlError::unsupported("NULLIF of a character of no fixed length")),
            _ => ty,
        };
        let expr = Expr::NullIf(Box::new([self.comparable(value, ty, None)?, self.comparable(other, ty, None)?]));
        let compared_as = if matches!(ty, Type::Char(_)) { Type::Text } else { ty };
        Ok(Typed::new(self.coerce(Typed::new(expr, compared_as), returns, Coercion::Assignment)?, returns))
    }

    pub(super) fn case(
        &mut self,
        subject: Option<&ast::Expr>,
        branches: &[ast::CaseWhen],
        otherwise: Option<&ast::Expr>,
    ) -> SqlResult<Typed> {
        let (subject, conditions) = match subject {
            Some(subject) => {
                let subject = self.bind(subject)?;
                let (collation, (expr, ty)) = (subject.collation.clone(), self.settle(subject)?);
                let subject = Typed { collation, ..Typed::new(expr, ty) };
                let labels =
                    branches.iter().map(|branch| self.bind(&branch.condition)).collect::<SqlResult<Vec<_>>>()?;
                let ty = label_type(&subject, &labels)?;
                let collation = self.collation_for(Purpose::Equality, ty, [&subject].into_iter().chain(&labels))?;
                if let Some(collation) =
                    collation.filter(|_| labels.iter().any(|it| it.collation != Derivation::Default))
                {
                    refuse_nondeterministic(collation, "a CASE whose labels have collations")?;
                }
                let labels = labels
                    .into_iter()
                    .map(|label| self.comparable(label, ty, collation))
                    .collect::<SqlResult<Vec<_>>>()?;
                (Some(Box::new(self.comparable(subject, ty, collation)?)), labels)
            }
            None => {
                let conditions =
                    branches.iter().map(|branch| self.argument(&branch.condition, Type::Bool, "CASE/WHEN"));
                (None, conditions.collect::<SqlResult<_>>()?)
            }
        };
        // Only the results have a say in the result's collation, and ELSE has the first in its type.
        self.operand_collations = Derivation::Default;
        let mut results = vec![otherwise.map_or(Ok(Typed::open(Expr::Constant(Value::Null))), |expr| self.bind(expr))?];
        for branch in branches {
            results.push(self.bind(&branch.result)?);
        }
        let declared = Declared::common(results.iter().map(|result| result.declared));
        let (mut results, ty) = self.unify("CASE", results)?;
        let otherwise = Box::new(results.remove(0));
        let branches = conditions.into_iter().zip(results).collect();
        let expr = match subject {
            Some(subject) => Expr::Switch { subject, branches, otherwise },
            None => Expr::Case { branches, otherwise },
        };
        Ok(Typed { declared, ..Typed::new(expr, ty) })
    }

    /// Brings the alternative results of `construct` to one type.
    fn unify(&mut self, construct: &str, values: Vec<Typed>) -> SqlResult<(Vec<Expr>, Type)> {
        refuse_vectors(construct, &values)?;
        check_literals_among(values.iter())?;
        self.derive_common_collation(&values)?;
        let mut ty = common_type(values.iter().filter_map(|value| value.ty), construct)?;
        if values.iter().any(|value| value.ty.is_none()) {
            ty = unbounded(ty);
        }
        let exprs = values.into_iter().map(|value| self.coerce(value, ty, Coercion::Implicit));
        Ok((exprs.collect::<SqlResult<_>>()?, ty))
    }
}

/// PostgreSQL compares each label in a type of its own. One type for all will do if it changes no comparison.
fn label_type(subject: &Typed, labels: &[Typed]) -> SqlResult<Type> {
    let is_exact = |ty| is_integer(ty) || matches!(ty, Type::Numeric(_));
    let ty = comparison_type([subject].into_iter().chain(labels))?;
    for label in labels.iter().filter(|label| !matches!(label.expr, Expr::Constant(Value::Null))) {
        if comparison_type([subject, label])? != ty && !is_exact(ty) {
            return Err(SqlError::unsupported("a CASE whose labels are of different types").with_hint("Cast them."));
        }
    }
    Ok(ty)
}

/// The arguments of a function of text search, if the first is `'english'::regconfig`, without that cast.
/// Those functions know a configuration by its name, and so need no catalog.
fn with_configuration_by_name(function: &str, arguments: &[FunctionArg]) -> Option<Vec<FunctionArg>> {
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(ast::Expr::Cast { expr, data_type, .. })), rest @ ..] = arguments
    else {
        return None;
    };
    let takes_one = function.contains("to_ts") && rest.len() == 1 || function == "ts_headline" && rest.len() >= 2;
    let is_meant = takes_one && super::system_type(data_type) == Some(Type::Oid(OidKind::Config));
    is_meant.then(|| [&[FunctionArg::Unnamed((**expr).clone().into())], rest].concat())
}
