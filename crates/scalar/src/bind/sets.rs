//! IN lists and subqueries. Each becomes a sorted set before a statement's first row, so a row costs
//! one binary search however long the list is.

use std::sync::Arc;

use freshet_context::OutputColumn;
use freshet_syntax::error::syntax_error;
use freshet_types::row::Field;
use freshet_types::{Declared, SqlError, SqlResult, Type, Value};
use freshet_value::array::Array;
use freshet_value::cast::Coercion;
use freshet_value::compare::Comparison;
use freshet_value::generic::Generic;
use freshet_value::locale::Derivation;
use freshet_value::typing::{array_type, common, common_type, unbounded};
use sqlparser::ast;

use super::domains::check_literals_among;
use super::{Binder, Purpose, Typed, comparison_type};
use crate::{Expr, Scope};

/// A query within a statement, which refers to none of that statement's rows.
#[derive(Clone)]
pub struct Subquery {
    pub statement: Arc<ast::Statement>,
    pub columns: Vec<OutputColumn>,
}

pub enum SetSource {
    List(Vec<Expr>),
    /// Those of an array that is a constant or a parameter, whose elements have this type.
    Elements(Expr, Type),
    Query(Subquery, SubqueryUse),
}

/// The members of a [`SetSource::Elements`]. Whether an unknown array holds a value is unknown, as with a NULL member.
pub fn elements_of(array: &Expr, scope: &Scope<'_>) -> SqlResult<Vec<Value>> {
    match array.value(scope)? {
        Value::Null => Ok(vec![Value::Null]),
        array => Ok(Array::decode(&array)?.elements.into_iter().map(Field::to_value).collect::<Result<_, _>>()?),
    }
}

pub enum SubqueryUse {
    /// At most one row.
    Scalar,
    /// Only the first row matters.
    Exists,
    /// The expression turns a row into a member of the set.
    Members(Expr),
}

impl SetSource {
    /// The expressions that the set is made from, unless it is a query's.
    pub fn members(&self) -> &[Expr] {
        match self {
            SetSource::List(members) => members,
            SetSource::Elements(array, _) => std::slice::from_ref(array),
            SetSource::Query(..) => &[],
        }
    }
}

impl Binder<'_> {
    pub(super) fn in_list(&mut self, value: &ast::Expr, list: &[ast::Expr]) -> SqlResult<Expr> {
        let (before, draws, value) = (self.nodes, self.draws, self.bind(value)?);
        let (value_nodes, with_value) = (self.nodes - before, self.draws);
        let members = list.iter().map(|member| self.bind(member)).collect::<SqlResult<_>>()?;
        if list.len() > 1 && draws < with_value && with_value < self.draws {
            return Err(SqlError::unsupported("random() on both sides of IN"));
        }
        self.among(value, value_nodes, members, Binder::listed_constants)
    }

    /// `value = ANY (ARRAY[…])`. The value has no say in the array's type: its elements have that before they are compared.
    pub(super) fn in_array(&mut self, value: &ast::Expr, list: &[ast::Expr]) -> SqlResult<Expr> {
        let (before, draws, value) = (self.nodes, self.draws, self.bind(value)?);
        let is_drawn = self.draws > draws;
        let (value_nodes, elements) = (self.nodes - before, self.elements(list, None)?);
        let collation = Derivation::of_all(elements.iter().map(|element| &element.collation))?;
        if elements.iter().any(|element| matches!(element.ty, Some(Type::Array(_)))) {
            let array = Typed { collation, ..self.call("array of arrays", elements)? };
            return Ok(self.quantified(value, Comparison::Equal, false, array)?.expr);
        }
        let ty = unbounded(common_type(elements.iter().filter_map(|element| element.ty), "ARRAY")?);
        let members = self.all_as(elements, ty, &collation)?;
        if is_drawn {
            let array =
                self.generic(Generic::MakeArray, members.into_iter().map(|it| (it, ty)), array_type(ty)?, None)?;
            return Ok(self.quantified(value, Comparison::Equal, false, Typed { collation, ..array })?.expr);
        }
        self.among(value, value_nodes, members, Binder::among_constants)
    }

    /// Several constants are looked up as a set. Any other member is compared by itself.
    fn among(
        &mut self,
        value: Typed,
        value_nodes: usize,
        mut members: Vec<Typed>,
        look_up: fn(&mut Self, Typed, Vec<Typed>) -> SqlResult<Expr>,
    ) -> SqlResult<Expr> {
        let value = self.name_as_text(value)?;
        check_literals_among([&value].into_iter().chain(&members))?;
        let mut tests = Vec::new();
        if members.iter().filter(|member| member.expr.is_fixed()).count() > 1 {
            let constants = members.extract_if(.., |member| member.expr.is_fixed()).collect();
            tests.push(look_up(self, value.clone(), constants)?);
        }
        self.allow_copies(value_nodes, (tests.len() + members.len()).saturating_sub(1))?;
        for member in members {
            let operands = self.comparable_pair(Purpose::Equality, value.clone(), member)?;
            tests.push(Expr::Compare { comparison: Comparison::Equal, operands });
        }
        Ok(if tests.len() == 1 { tests.remove(0) } else { Expr::Or(tests) })
    }

    fn all_as(&mut self, members: Vec<Typed>, ty: Type, collation: &Derivation) -> SqlResult<Vec<Typed>> {
        let converted = members.into_iter().map(|member| self.coerce(member, ty, Coercion::Implicit));
        converted.map(|member| Ok(Typed { collation: collation.clone(), ..Typed::new(member?, ty) })).collect()
    }

    /// As in PostgreSQL, the constants of an IN list take the type that they and the value have in common.
    fn listed_constants(&mut self, value: Typed, members: Vec<Typed>) -> SqlResult<Expr> {
        // Beside a name a literal is one too, and its trailing spaces count.
        let all = || std::iter::once(&value).chain(&members);
        if all().any(|it| it.declared == Declared::Name || it.collation == Derivation::Name)
            && all().any(|it| matches!(it.ty, Some(Type::Char(_))))
        {
            return Err(
                SqlError::unsupported("an IN list that has both a name and a character").with_hint("Cast them.")
            );
        }
        let mut members = members.into_iter().map(|it| self.beside(it, &value)).collect::<SqlResult<Vec<_>>>()?;
        let collation = Derivation::of_all(members.iter().map(|member| &member.collation))?;
        let mut known = std::iter::once(&value).chain(&members).filter_map(|member| member.ty);
        if let Some(ty) = known.next().and_then(|first| known.try_fold(first, common)).map(unbounded) {
            members = self.all_as(members, ty, &collation)?;
        }
        self.among_constants(value, members)
    }

    fn among_constants(&mut self, value: Typed, members: Vec<Typed>) -> SqlResult<Expr> {
        let ty = comparison_type([&value].into_iter().chain(&members))?;
        let collation = self.collation_for(Purpose::Equality, ty, [&value].into_iter().chain(&members))?;
        let value = Box::new(self.equatable(value, ty, collation)?);
        let members =
            members.into_iter().map(|member| self.equatable(member, ty, collation)).collect::<SqlResult<_>>()?;
        Ok(Expr::In { value, set: self.add_set(SetSource::List(members)) })
    }

    pub(super) fn in_subquery(&mut self, value: &ast::Expr, query: &ast::Query) -> SqlResult<Expr> {
        let (value, subquery) = (self.bind(value)?, self.subquery(query)?);
        let member = Typed::new(Expr::Column(0), only_column(&subquery)?);
        let ty = comparison_type([&value, &member])?;
        let collation = self.collation_for(Purpose::Equality, ty, [&value, &member])?;
        let (value, member) = (self.comparable(value, ty, collation)?, self.comparable(member, ty, collation)?);
        Ok(Expr::In {
            value: Box::new(value),
            set: self.add_set(SetSource::Query(subquery, SubqueryUse::Members(member))),
        })
    }

    pub(super) fn scalar_subquery(&mut self, query: &ast::Query) -> SqlResult<Typed> {
        let subquery = self.subquery(query)?;
        let ty = only_column(&subquery)?;
        Ok(Typed::new(Expr::Subquery(self.add_set(SetSource::Query(subquery, SubqueryUse::Scalar))), ty))
    }

    pub(super) fn exists(&mut self, query: &ast::Query) -> SqlResult<Expr> {
        let subquery = self.subquery(query)?;
        Ok(Expr::Exists(self.add_set(SetSource::Query(subquery, SubqueryUse::Exists))))
    }

    /// Subqueries are met in the same order each time that a statement is bound.
    pub fn subquery(&mut self, query: &ast::Query) -> SqlResult<Subquery> {
        let Some(subquery) = self.described.get(self.subqueries_met) else {
            let around = self.relations.iter().flat_map(|relation| relation.columns.iter());
            self.undescribed = Some((query.clone(), around.map(|column| column.name.clone()).collect()));
            return Err(SqlError::unsupported("a subquery here"));
        };
        self.subqueries_met += 1;
        Ok(subquery.clone())
    }

    pub(super) fn add_set(&mut self, source: SetSource) -> usize {
        self.sets.push(source);
        self.sets.len() - 1
    }
}

fn only_column(subquery: &Subquery) -> SqlResult<Type> {
    match subquery.columns.as_slice() {
        [column] => Ok(column.ty),
        _ => Err(syntax_error("subquery must return only one column")),
    }
}
