//! The aggregates that keep all of a group's values, and the whole rows that ORMs feed to them.
//!
//! Each [collects](Fold::Collect) its values into an array, and hands that to the same scalar
//! function as a report does. A row has no type, so it is taken only where it at once becomes JSON.

use std::mem::replace;

use freshet_types::{Declared, SqlError, SqlResult, Type, Value};
use freshet_value::cast::Coercion;
use freshet_value::compare::Comparison;
use freshet_value::locale::Derivation;
use freshet_value::typing::{Category, array_type, category, element_type};
use sqlparser::ast::{
    self, DuplicateTreatment, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments,
};

use super::QueryBinder;
use crate::namespace::{PG_CATALOG, Reference};
use crate::plan::clauses::plain_arguments;
use crate::plan::order::SortKey;
use crate::plan::refuse;
use crate::plan::tree::{Aggregate, Fold, Over, Slot};
use crate::plan::walk::is_same;
use crate::routines::hides_table;
use crate::scalar::{Expr, Purpose, Typed, check_overloads, identifier, is_bare_call, name_in_schema};

pub(super) const COLLECTING: [&str; 6] =
    ["array_agg", "string_agg", "json_agg", "jsonb_agg", "json_object_agg", "jsonb_object_agg"];

const ORDERED: [&str; 3] = ["percentile_cont", "percentile_disc", "mode"];

const MAKE_JSON: [&str; 7] = [
    "row_to_json",
    "to_json",
    "to_jsonb",
    "json_build_array",
    "jsonb_build_array",
    "json_build_object",
    "jsonb_build_object",
];

impl QueryBinder<'_> {
    /// Binds a call of one of [`COLLECTING`].
    pub(super) fn collecting(
        &mut self,
        name: &str,
        call: &ast::Function,
        list: &ast::FunctionArgumentList,
        over: Option<&Over>,
    ) -> SqlResult<Typed> {
        let is_distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
        let has_row = list.args.iter().any(|argument| self.table_named_by(argument).is_some());
        refuse(&[
            (has_row && (is_distinct || !name.starts_with("json")), "a whole row here"),
            (is_distinct && name.ends_with("object_agg"), "DISTINCT of several values"),
        ])?;
        let mut arguments = self.arguments_or_rows(call, &list.args)?;
        refuse(&[(arguments.first().is_none_or(|first| first.ty.is_none()), "an aggregate of a literal here")])?;
        let (slot, mut filter) = (self.new_slot(Slot::Aggregate), Vec::new());
        filter.extend(self.filter_of(call)?);
        let collected = |element: &Typed| -> SqlResult<Typed> {
            Ok(Typed::new(Expr::Column(slot), array_type(element.ty.expect("it is no literal"))?))
        };
        let (element, result) = match (name, &mut arguments[..]) {
            ("array_agg", [value]) => (value.clone(), self.array_of(Expr::Column(slot), value)?),
            ("string_agg", [value, separator]) => {
                let separator = self.separator(value, separator)?;
                filter.push(Expr::Not(Box::new(Expr::IsNull(Box::new(value.expr.clone())))));
                let array = Typed::new(Expr::Column(slot), Type::array_of(Type::Text));
                let joined = self.convert(|scalar| {
                    scalar.array_function("array_to_string", Type::array_of(Type::Text), vec![array, separator])
                })?;
                (value.clone(), Typed { collation: Derivation::of_all([&value.collation])?, ..joined })
            }
            ("json_agg" | "jsonb_agg", [value]) => {
                let item = self.call("to_json", vec![value.clone()])?;
                // In a `json_agg`, rows and arrays each begin a line.
                let begins_lines = has_row
                    || value.ty.is_some_and(|ty| {
                        element_type(ty).is_some() || matches!(ty, Type::Opaque(it) if it.is_composite)
                    });
                let flag = Typed::new(Expr::Constant(Value::Bool(begins_lines)), Type::Bool);
                let result = self.call(&format!("collected {name}"), vec![collected(&item)?, flag])?;
                (item, result)
            }
            ("json_object_agg" | "jsonb_object_agg", pair @ [_, _]) => {
                let member = self.call("json member", pair.to_vec())?;
                let result = self.call(&format!("collected {name}"), vec![collected(&member)?])?;
                (member, result)
            }
            _ => return Err(SqlError::unsupported(format_args!("this call of {name} here"))),
        };
        let distinct = is_distinct.then(|| self.key(arguments.swap_remove(0), Purpose::Order)).transpose()?;
        let order = self.order_of_values(&list.clauses, distinct.as_ref())?;
        let filter = (!filter.is_empty()).then_some(Expr::And(filter));
        self.add_aggregate(
            Aggregate { fold: Fold::Collect, argument: element.expr, distinct, filter, order, slot },
            over,
        )?;
        Ok(result)
    }

    /// Binds a percentile or a mode.
    pub(super) fn within_group(&mut self, call: &ast::Function) -> SqlResult<Typed> {
        let name = name_in_schema(&call.name, PG_CATALOG).filter(|name| ORDERED.contains(&&**name));
        let (Some(name), [by]) = (name, &call.within_group[..]) else {
            return Err(SqlError::unsupported("this call with WITHIN GROUP here"));
        };
        let direct = plain_arguments(call)?;
        refuse(&[(!replace(&mut self.level().takes_aggregates, false), "an aggregate here")])?;
        check_overloads(&call.name, (0..=direct.len()).map(|_| None), &self.context.locale)?;
        let (filter, mut value) = (self.filter_of(call)?, self.expr(&by.expr)?);
        refuse(&[(value.declared != Declared::Base || value.collation == Derivation::Name, "this order here")])?;
        let ty = value.ty.filter(|ty| !matches!(ty, Type::Array(_) | Type::Oid(_)));
        let mut ty = ty.ok_or_else(|| SqlError::unsupported("an order of this type here"))?;
        if name == "percentile_cont" && category(ty) == Some(Category::Number) {
            ty = Type::Float8;
            value = Typed::new(self.convert(|scalar| scalar.coerce(value, ty, Coercion::Implicit))?, ty);
        }
        let is_descending = self.convert(|scalar| SortKey::new(by, value.clone(), scalar))?.is_descending();
        let slot = self.new_slot(Slot::Aggregate);
        // A fraction is checked even if there are no values.
        let values = self.array_of(Expr::Column(slot), &value)?;
        let values = Typed { expr: self.call("array or empty", vec![values.clone()])?.expr, ..values };
        let mut arguments = vec![values, Typed::new(Expr::Constant(Value::Bool(is_descending)), Type::Bool)];
        for argument in direct {
            let argument = self.expr(argument)?;
            refuse(&[(!argument.expr.is_fixed(), "a fraction that varies here")])?;
            arguments.push(argument);
        }
        self.add_aggregate(Aggregate { filter, ..Aggregate::new(Fold::Collect, value.expr, slot) }, None)?;
        self.call(&format!("ordered {name}"), arguments)
    }

    /// What has been collected of values like `element`, as the array that a query sees.
    pub(super) fn array_of(&mut self, collected: Expr, element: &Typed) -> SqlResult<Typed> {
        let ty = element.ty.filter(|ty| element_type(*ty).is_none());
        let ty = array_type(ty.ok_or_else(|| SqlError::unsupported("an array of arrays here"))?)?;
        let array = self.call("checked array", vec![Typed::new(collected, ty)])?;
        Ok(Typed {
            collation: element.collation.clone(),
            declared: Declared::through_array([element.declared]),
            ..array
        })
    }

    /// The separator of a `string_agg` of `value`, as text that is not NULL.
    fn separator(&mut self, value: &Typed, separator: &Typed) -> SqlResult<Typed> {
        let is_plain = matches!(value.ty, Some(Type::Text | Type::Varchar(_)))
            && matches!(separator.ty, None | Some(Type::Text))
            && matches!(separator.expr, Expr::Constant(_) | Expr::Parameter(_))
            && separator.collation == Derivation::Default;
        refuse(&[(!is_plain, "this string_agg here")])?;
        let separator = self.convert(|scalar| scalar.coerce(separator.clone(), Type::Text, Coercion::Implicit))?;
        Ok(Typed::new(Expr::Coalesce(vec![separator, Expr::Constant(Value::Text(String::new()))]), Type::Text))
    }

    /// An aggregate's ORDER BY. PostgreSQL finds the `distinct` values by sorting them.
    fn order_of_values(
        &mut self,
        clauses: &[FunctionArgumentClause],
        distinct: Option<&Expr>,
    ) -> SqlResult<Vec<SortKey>> {
        let keys = match clauses {
            [] => return Ok(Vec::from_iter(distinct.map(|key| SortKey::best_first(key.clone(), Comparison::Less)))),
            [FunctionArgumentClause::OrderBy(keys)] => keys,
            _ => return Err(SqlError::unsupported("this clause of an aggregate")),
        };
        let bind = |key: &ast::OrderByExpr| {
            let value = self.expr(&key.expr)?;
            let key = self.convert(|scalar| SortKey::new(key, value, scalar))?;
            refuse(&[(distinct.is_some_and(|it| !is_same(it, &key.value)), "DISTINCT in another order")]).map(|()| key)
        };
        keys.iter().map(bind).collect()
    }

    /// Whether it is a call that makes JSON, and one of its arguments is a whole row.
    pub(super) fn makes_json_of_rows(&self, call: &ast::Function) -> bool {
        name_in_schema(&call.name, PG_CATALOG).is_some_and(|name| MAKE_JSON.contains(&&*name))
            && matches!(&call.args, FunctionArguments::List(list) if list.args.iter().any(|it| self.table_named_by(it).is_some()))
    }

    /// Binds a call that [makes JSON of rows](QueryBinder::makes_json_of_rows).
    pub(super) fn json_of_rows(&mut self, call: &ast::Function) -> SqlResult<Typed> {
        let (Some(name), FunctionArguments::List(list)) = (name_in_schema(&call.name, PG_CATALOG), &call.args) else {
            unreachable!("the caller has seen both");
        };
        let is_plain = call.over.is_none() && call.filter.is_none() && call.within_group.is_empty();
        refuse(&[(!is_plain || list.duplicate_treatment.is_some() || !list.clauses.is_empty(), "this call")])?;
        let arguments = self.arguments_or_rows(call, &list.args)?;
        self.call(if name == "row_to_json" { "to_json" } else { &name }, arguments)
    }

    /// Binds a call's arguments. A whole row among them becomes a JSON object.
    fn arguments_or_rows(&mut self, call: &ast::Function, arguments: &[FunctionArg]) -> SqlResult<Vec<Typed>> {
        let (mut values, mut has_row) = (Vec::new(), false);
        for argument in arguments {
            values.push(match (self.table_named_by(argument), argument) {
                (Some(table), _) => {
                    has_row = true;
                    let columns = self.whole_row(&Reference::of_path(std::slice::from_ref(table))?)?;
                    let label = |name| Typed::new(Expr::Constant(Value::Text(name)), Type::Text);
                    self.nodes += 2 * columns.len();
                    self.call("row as json", columns.into_iter().flat_map(|it| [label(it.name), it.value]).collect())?
                }
                (None, FunctionArg::Unnamed(FunctionArgExpr::Expr(argument))) => self.expr(argument)?,
                _ => return Err(SqlError::unsupported(argument)),
            });
        }
        let is_oid = |ty: Type| matches!(element_type(ty).unwrap_or(ty), Type::Oid(_));
        refuse(&[(values.iter().filter_map(|value| value.ty).any(is_oid), "an oid here")])?;
        // A row has no type here, so any of the source's functions of that name may be meant.
        check_overloads(&call.name, values.iter().map(|value| value.ty.filter(|_| !has_row)), &self.context.locale)?;
        Ok(values)
    }

    /// The table whose whole row an argument may be. A column's name comes before a table's.
    fn table_named_by<'e>(&self, argument: &'e FunctionArg) -> Option<&'e ast::Ident> {
        match argument {
            FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table)) if table.0.len() == 1 => {
                table.0[0].as_ident().filter(|name| !hides_table(name, true, &self.parameters))
            }
            FunctionArg::Unnamed(FunctionArgExpr::Expr(ast::Expr::Identifier(name))) => {
                let is_value = is_bare_call(name) || self.may_be_column(&identifier(name));
                (!is_value && !hides_table(name, false, &self.parameters)).then_some(name)
            }
            _ => None,
        }
    }
}
