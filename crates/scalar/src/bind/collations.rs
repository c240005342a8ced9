//! COLLATE, and the operations whose result depends on a collation.
//!
//! Under a collation that sorts by bytes and knows only ASCII, nothing here changes an expression. Under any other,
//! the operation becomes a [function](crate::functions) that is given the collation's number. So no planner can
//! take it for an order of bytes, and use a key for it.

use freshet_context::system::PG_CATALOG;
use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::cast::Coercion;
use freshet_value::compare::Comparison;
use freshet_value::known::{Comparable, comparable};
use freshet_value::locale::{Collation, Derivation};
use freshet_value::typing::{element_type, is_collatable, opaque};
use sqlparser::ast;

use super::{Binder, Typed};
use crate::{Expr, Function, identifier};

/// What values are compared for. Most collations have a say only in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Equality,
    Order,
}

impl From<Comparison> for Purpose {
    fn from(comparison: Comparison) -> Purpose {
        if matches!(comparison, Comparison::Equal | Comparison::NotEqual) { Purpose::Equality } else { Purpose::Order }
    }
}

impl<'a> Binder<'a> {
    pub(super) fn collate(&mut self, value: &ast::Expr, name: &[ast::ObjectNamePart]) -> SqlResult<Typed> {
        let value = self.bind(value)?;
        if value.ty.is_some_and(|ty| !is_collatable(ty)) {
            let message = format!("collations are not supported by type {}", value.type_name());
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        let written = ast::ObjectName(name.to_vec());
        self.check_schema_of(&written)?;
        let named =
            self.named_collation(name).ok_or_else(|| SqlError::unsupported(format_args!("the collation {written}")))?;
        self.operand_collations = Derivation::Explicit(named.definition().name.as_str().into());
        Ok(value)
    }

    /// A plan does not depend on the search path, so outside `pg_catalog` a bare name must be the only one of its kind.
    fn named_collation(&self, name: &[ast::ObjectNamePart]) -> Option<&'a Collation> {
        let parts = name.iter().map(|part| part.as_ident().map(identifier)).collect::<Option<Vec<_>>>()?;
        let collations = &self.locale.collations;
        match &parts[..] {
            [schema, name] if schema == PG_CATALOG => collations.find(name),
            [schema, name] => collations.find(&format!("{schema}.{name}")),
            [name] => collations.find(name).or_else(|| {
                let suffix = format!(".{name}");
                let mut named = self.locale.overrides.collations().filter(|it| it.ends_with(&suffix));
                collations.find(named.next().filter(|_| named.next().is_none())?)
            }),
            _ => None,
        }
    }

    /// The collation in which `operands` meet as values of `ty`, unless their bytes will do for the purpose. Every
    /// comparison asks, so this is also where one that the source overloads is refused.
    pub fn collation_for<'v>(
        &self,
        purpose: Purpose,
        ty: Type,
        operands: impl IntoIterator<Item = &'v Typed>,
    ) -> SqlResult<Option<&'a Collation>> {
        let operands: Vec<_> = operands.into_iter().collect();
        operands.iter().skip(1).try_for_each(|other| self.check_comparison(purpose, operands[0].ty, other.ty))?;
        let collation = match (element_type(ty).unwrap_or(ty), purpose) {
            (Type::Jsonb | Type::Citext(_), Purpose::Equality) => return Ok(None),
            (Type::Opaque(_), Purpose::Order) if comparable(ty) != Comparable::Order => return Err(opaque(ty)),
            (Type::Jsonb, Purpose::Order) => self.collation_of([])?,
            _ if is_collatable(ty) => self.collation_of(operands)?,
            _ => return Ok(None),
        };
        let matters = match purpose {
            Purpose::Equality if !collation.is_nondeterministic() => false,
            Purpose::Equality | Purpose::Order => !collation.sorts_by_bytes()?,
        };
        Ok(matters.then_some(collation))
    }

    fn collation_of<'v>(&self, operands: impl IntoIterator<Item = &'v Typed>) -> SqlResult<&'a Collation> {
        self.locale.collation(&Derivation::common(operands.into_iter().map(|it| (it.ty, &it.collation)))?)
    }

    /// For a node whose type is that which `values` have in common, and so may be `name`.
    pub(super) fn derive_common_collation<'v>(&mut self, values: impl IntoIterator<Item = &'v Typed>) -> SqlResult<()> {
        if self.operand_collations == Derivation::Default {
            self.operand_collations = Derivation::after_casts(values.into_iter().map(|it| (it.ty, &it.collation)))?;
        }
        Ok(())
    }

    /// Bytes that sort as the string does, and from which [`text_of_key`] gets it back, padding and all.
    pub fn key_holding_text(&mut self, value: Typed, collation: &Collation) -> SqlResult<Expr> {
        let ty = if matches!(value.ty, Some(Type::Char(_))) { Type::Char(None) } else { Type::Text };
        let text = self.coerce(value, ty, Coercion::Implicit)?;
        Ok(collated("collated key and text", &[ty], vec![text], collation))
    }

    /// Gives a call its collation, if the function uses one. `operands` have not been converted yet, and `arguments` have.
    pub(super) fn collated_call(
        &self,
        function: &'static Function,
        operands: &[Derivation],
        arguments: Vec<Expr>,
    ) -> SqlResult<Expr> {
        let name = match function.name {
            "lower" => Some("collated lower"),
            "upper" => Some("collated upper"),
            "~~*" => Some("collated ~~*"),
            "~~" | "replace" | "split_part" | "starts_with" | "strpos" => None,
            _ => return Ok(Expr::Call(function, arguments)),
        };
        let collation = self.locale.collation(&Derivation::of_all(operands)?)?;
        if !matches!(function.name, "lower" | "upper") {
            refuse_nondeterministic(collation, "searching text")?;
        }
        Ok(match name.filter(|_| !collation.knows_only_ascii()) {
            Some(name) => collated(name, function.arguments, arguments, collation),
            None => Expr::Call(function, arguments),
        })
    }
}

/// Bytes that compare as the text does.
pub(super) fn sort_key(text: Expr, collation: &Collation) -> Expr {
    collated("collated key", &[Type::Text], vec![text], collation)
}

/// Comparing two texts is cheaper than making their keys.
pub(super) fn compare(operands: [Expr; 2], comparison: Comparison, collation: &Collation) -> Expr {
    let order = collated("collated order", &[Type::Text; 2], operands.into(), collation);
    Expr::Compare { comparison, operands: Box::new([order, Expr::Constant(Value::Int(0))]) }
}

pub fn text_of_key(key: Expr) -> Expr {
    Expr::Call(Function::resolve("text of key", &[Some(Type::Bytea)]).expect("it is in the table"), vec![key])
}

pub fn refuse_nondeterministic(collation: &Collation, what: &str) -> SqlResult<()> {
    if !collation.is_nondeterministic() {
        return Ok(());
    }
    let name = &collation.definition().name;
    Err(SqlError::unsupported(format_args!("{what} under the nondeterministic collation \"{name}\""))
        .with_hint("Ask for another collation with COLLATE."))
}

fn collated(name: &str, types: &[Type], mut arguments: Vec<Expr>, collation: &Collation) -> Expr {
    let types: Vec<_> = types.iter().copied().chain([Type::Int4]).map(Some).collect();
    arguments.push(Expr::Constant(Value::Int(collation.number() as i64)));
    Expr::Call(Function::resolve(name, &types).expect("it is in the table"), arguments)
}
