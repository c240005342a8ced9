//! The aggregates that need all of a group's values at once. Each [collects](crate::functions::collect) them into an array,
//! and hands that to a scalar function. Most [percentiles](crate::functions::percentile) do without the array, whose size is limited.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Expr, lit, scalar_subquery, when};
use freshet_sql::scalar::{Purpose, check_overloads};
use freshet_types::{Declared, SqlError, SqlResult, Type};
use freshet_value::typing::{Category, array_type, category, element_type};
use sqlparser::ast;

use super::aggregate::{Feed, IN_AGGREGATE, misplaced};
use super::arguments::no_such_function;
use super::relation::{Relation, Typed, build};
use super::scope::Clause;
use super::subquery::only_column;
use super::{Binder, refuse};
use crate::collator::Collator;
use crate::error::Explained;
use crate::functions::collect::collect;
use crate::functions::comparable::is_comparable;
use crate::functions::in_order::in_order;
use crate::functions::percentile::{Percentile, Pick};

impl Binder<'_> {
    pub fn collecting(&mut self, name: &str, args: &[Typed], feed: &Feed) -> SqlResult<Typed> {
        match (name, args) {
            ("array_agg", [value]) => {
                let array = self.collect(&as_element(value), feed)?;
                self.finished_array(array, value.ty)
            }
            ("json_agg" | "jsonb_agg", [value]) => {
                let item = self.apply("to_json", vec![value.clone()])?;
                let is_row = matches!(value.ty, Type::Opaque(it) if it.is_composite);
                self.json_array(name, item, is_row || element_type(value.ty).is_some(), feed)
            }
            ("json_object_agg" | "jsonb_object_agg", [_, _]) => {
                let mut member = self.apply("json member", args.to_vec())?;
                // A row that FILTER turns away may well have a NULL key.
                if let Some(filter) = &feed.filter {
                    member.expr = when(filter.clone(), member.expr).end().explained()?;
                }
                let members = self.collect(&member, feed)?;
                self.apply(&format!("collected {name}"), vec![members])
            }
            _ => Err(no_such_function(name, args)),
        }
    }

    /// In a `json_agg`, rows and arrays each begin a line.
    pub fn json_array(&mut self, name: &str, item: Typed, begins_lines: bool, feed: &Feed) -> SqlResult<Typed> {
        let items = self.collect(&item, feed)?;
        self.apply(&format!("collected {name}"), vec![items, flag(begins_lines)])
    }

    fn collect(&mut self, value: &Typed, feed: &Feed) -> SqlResult<Typed> {
        let array = self.fold_in_order(collect(value.ty), vec![value.expr.clone()], array_type(value.ty)?, feed);
        Ok(Typed { collation: value.collation.clone(), declared: Declared::through_array([value.declared]), ..array })
    }

    /// What was collected of values of the type `ty`, as the array that a query sees.
    fn finished_array(&mut self, collected: Typed, ty: Type) -> SqlResult<Typed> {
        let collation = collected.collation.clone();
        match ty {
            Type::Array(_) => Ok(Typed { ty, collation, ..self.apply("stacked arrays", vec![collected])? }),
            _ => Ok(Typed { collation, ..self.apply("checked array", vec![collected])? }),
        }
    }

    /// `ARRAY(SELECT …)`
    pub fn array_of_query(&mut self, query: &ast::Query) -> SqlResult<Typed> {
        let Relation { plan, attributes } = self.query(query)?;
        let value = only_column(&attributes)?.typed().seen_from_outside();
        let is_domain = matches!(value.declared, Declared::Domain(_));
        refuse(is_domain && element_type(value.ty).is_some(), "an array of a domain over an array")?;
        let (element, (plan, order)) = (as_element(&value), self.with_sort_keys(plan)?);
        let (plan, order) = if order.is_empty() { self.with_places(plan)? } else { (plan, order) };
        let (function, args) = (collect(element.ty), vec![element.expr]);
        let (function, args) = if order.is_empty() { (function, args) } else { in_order(function, args, &order) };
        let call = Expr::AggregateFunction(AggregateFunction::new_udf(function, args, false, None, Vec::new(), None));
        let all = self.attribute("array", array_type(element.ty)?);
        let plan = build(plan, |plan| plan.aggregate(Vec::<Expr>::new(), [all.defined_as(call)]))?;
        let array = Typed { expr: scalar_subquery(plan.into()), ty: all.ty, ..value };
        let array = self.finished_array(array, value.ty)?;
        Ok(Typed { collation: array.collation.clone(), ..self.apply("array or empty", vec![array])? })
    }

    /// `percentile_cont(0.5) WITHIN GROUP (ORDER BY value)` and its kin.
    pub fn within_group(&mut self, name: &str, call: &ast::Function, direct: &[&ast::Expr]) -> SqlResult<Typed> {
        let ([by], None) = (&call.within_group[..], &call.over) else {
            return Err(SqlError::unsupported(format_args!("this call of {name}")));
        };
        if let Clause::Rows(clause) = self.scope().clause {
            return Err(misplaced(clause));
        }
        check_overloads(&call.name, (0..=direct.len()).map(|_| None), &self.context.locale)?;
        let (values, sort, value, feed) = self.in_clause(Clause::Rows(IN_AGGREGATE), |binder| {
            let filter = call.filter.as_ref().map(|filter| binder.condition(filter, "FILTER")).transpose()?;
            let (value, mut feed) =
                (binder.expr(&by.expr)?, Feed { distinct: false, filter, order: Vec::new(), window: None });
            feed.check_is_own(std::slice::from_ref(&value), &binder.scope().attributes)?;
            let mut value = binder.draw_once(&[value], &mut feed)?.remove(0);
            if name == "percentile_cont" && category(value.ty) == Some(Category::Number) {
                value = Typed::new(binder.cast(value, Type::Float8)?, Type::Float8);
            }
            Ok((binder.collect(&value, &feed)?, binder.sort(value.clone(), by)?, value, feed))
        })?;
        let mut first = vec![values.clone(), flag(!sort.asc)];
        if matches!(name, "rank" | "percent_rank" | "cume_dist") {
            first.push(flag(sort.nulls_first));
        }
        let aggregates = self.scope().aggregates.len();
        let result = self.apply_with(&format!("ordered {name}"), first, direct)?;
        if self.scope().aggregates.len() > aggregates {
            return Err(misplaced(IN_AGGREGATE));
        }

        // Binding that has settled the types. If it is now replaced, nothing reads the array, and the optimiser drops it.
        let Expr::ScalarFunction(of_array) = &result.expr else { return Ok(result) };
        let (pick, fractions) = match (name, &of_array.args[..]) {
            (_, [array, ..]) if *array != values.expr => return Ok(result),
            ("percentile_cont", [_, _, Expr::Literal(fractions, _)]) => (Pick::Continuous, fractions.clone()),
            ("percentile_disc", [_, _, Expr::Literal(fractions, _)]) => (Pick::Discrete, fractions.clone()),
            ("mode", [_, _]) => (Pick::Mode, ScalarValue::Null),
            _ => return Ok(result),
        };
        let collation = self.collation_for(Purpose::Order, &value)?;
        let (mut args, mut key_call, mut collator) = (vec![value.expr], None, None);
        match sort.expr {
            // Such keys cost more to make than the values do to compare.
            Expr::ScalarFunction(mut key)
                if key.args.first() == args.first() && (is_comparable(&key.func) || key.name() == "collated key") =>
            {
                key.args.remove(0);
                (key_call, collator) =
                    (Some(key), collation.map(|it| Collator::new(&self.context.locale, it.number())));
            }
            key if key != args[0] => args.push(key),
            _ => {}
        }
        let (is_descending, value_type, returns) = (!sort.asc, value.ty, result.ty);
        let call =
            Percentile { pick, fractions, is_descending, value_type, collator, key_call, returns, is_ranked: false };
        Ok(Typed { expr: self.fold(call.function(), args, returns, &feed).expr, ..result })
    }
}

/// An array has no type of array, and is collected as the bytes that it is stored as.
fn as_element(value: &Typed) -> Typed {
    Typed { ty: if element_type(value.ty).is_some() { Type::Bytea } else { value.ty }, ..value.clone() }
}

fn flag(truth: bool) -> Typed {
    Typed::new(lit(truth), Type::Bool)
}
