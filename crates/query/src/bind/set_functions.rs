//! Set-returning functions, in FROM and in a select list. [Each column](freshet_sql::scalar::set_columns) is computed as an
//! array beside the row that it depends on, and the arrays are then unnested together.

use std::ops::ControlFlow;

use datafusion::common::{NullHandling, UnnestOptions};
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use freshet_sql::error::syntax_error;
use freshet_sql::scalar::{SetColumn, check_overloads, may_be_written, name_in_schema, set_columns, type_of};
use freshet_sql::syntax::walk;
use freshet_sql::system::PG_CATALOG;
use freshet_types::{SqlError, SqlResult, Type};
use freshet_value::cast::Coercion;
use freshet_value::typing::{element_type, is_string};
use sqlparser::ast::{self, TableFactor};

use super::arguments::{no_such_function, positional};
use super::expr::operand_of;
use super::relation::{Attribute, Relation, Typed, both, build, extend};
use super::scope::Clause;
use super::{Binder, identifier, refuse};
use crate::functions::rows_of::{places_in, rows_of};

const RECORD_SETS: [&str; 4] = ["json_to_record", "jsonb_to_record", "json_to_recordset", "jsonb_to_recordset"];

/// A function in FROM.
pub struct TableCall<'a> {
    pub name: String,
    pub arguments: Vec<&'a ast::Expr>,
    pub has_ordinality: bool,
    pub alias: Option<&'a ast::TableAlias>,
}

impl<'a> TableCall<'a> {
    pub fn of(factor: &'a TableFactor) -> SqlResult<Option<TableCall<'a>>> {
        let (name, arguments, has_ordinality, alias) = match factor {
            TableFactor::UNNEST { array_exprs, with_ordinality, alias, with_offset: false, .. } => {
                ("unnest".to_owned(), array_exprs.iter().collect(), *with_ordinality, alias)
            }
            TableFactor::Table {
                name,
                args: Some(ast::TableFunctionArgs { args, .. }),
                with_ordinality,
                alias,
                ..
            }
            | TableFactor::Function { name, args, with_ordinality, alias, .. } => {
                let refuse = || SqlError::unsupported(format_args!("{name}() in FROM"));
                (
                    name_in_schema(name, PG_CATALOG).filter(|name| may_be_written(name)).ok_or_else(refuse)?.into(),
                    positional(args)?,
                    *with_ordinality,
                    alias,
                )
            }
            _ => return Ok(None),
        };
        Ok(Some(TableCall { name, arguments, has_ordinality, alias: alias.as_ref() }))
    }

    pub fn names_a_column(&self) -> bool {
        let find = |expr: &ast::Expr| match expr {
            ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_) => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        };
        self.arguments.iter().any(|argument| walk::visit_expressions(*argument, find).is_break())
    }

    pub fn table_name(&self) -> String {
        self.alias.map_or_else(|| self.name.clone(), |alias| identifier(&alias.name))
    }
}

impl Binder<'_> {
    /// Each row of `left`, beside each row that the function gives for it. Unless `is_inner`, one that gets none is kept.
    pub fn beside_rows_of(&mut self, left: Relation, call: &TableCall<'_>, is_inner: bool) -> SqlResult<Relation> {
        self.count_relations(1)?;
        let open = vec![None; call.arguments.len()];
        self.context.locale.overrides.check_call(&call.name, &open)?;
        let rows = Clause::Rows("functions in FROM");
        let sets = self.in_scope(left.attributes.clone(), rows, |binder| binder.arrays_of(call))?;
        let place = self.attribute("ordinality", Type::Int8);
        let mut attributes: Vec<_> = sets
            .iter()
            .map(|(it, _)| Attribute { is_function_value: true, collation: it.collation.weakened(), ..it.clone() })
            .collect();
        let is_alone = left.attributes.is_empty();
        let mut plan = unnested(left.plan, sets, (call.has_ordinality || is_alone).then_some(&place), is_inner)?;
        let mut alias = call.alias.cloned();
        if RECORD_SETS.contains(&&*call.name) {
            let columns = alias.as_mut().map(|alias| std::mem::take(&mut alias.columns)).unwrap_or_default();
            let fields = self.fields_of(&attributes[0], &columns)?;
            plan = extend(plan, fields.iter().map(|(field, value)| field.defined_as(value.clone())).collect())?;
            attributes = fields.into_iter().map(|(field, _)| field).collect();
        }
        // Queries rely on the order of an array's elements, as they do on that of a sorted subquery.
        if is_alone {
            plan = build(plan, |plan| plan.sort([place.expr().sort(true, false)]))?;
        }
        attributes.extend(call.has_ordinality.then_some(place));
        let Relation { plan, attributes } =
            Relation { plan, attributes }.named(None, &call.name).aliased(alias.as_ref())?;
        let attributes = both(&left.attributes, &attributes)?;
        let shown =
            if is_alone { attributes.iter().map(|it| it.id.clone()).collect() } else { plan.schema().columns() };
        Ok(Relation { plan: build(plan, |plan| plan.project(shown.into_iter().map(Expr::Column)))?, attributes })
    }

    fn arrays_of(&mut self, call: &TableCall<'_>) -> SqlResult<Vec<(Attribute, Typed)>> {
        let (name, table) = (call.name.as_str(), call.table_name());
        self.context.locale.revoked.check_call(name, call.arguments.len())?;
        let plain = |function| SetColumn { name: None, function, has_arrays: false };
        match (set_columns(name), &call.arguments[..]) {
            (Some(columns), arrays @ [_, _, ..]) if name == "unnest" => {
                arrays.iter().map(|array| self.array_of(name, &columns[0], name, &[array])).collect()
            }
            (Some(columns), arguments) => columns.iter().map(|it| self.array_of(name, it, &table, arguments)).collect(),
            (None, arguments) if RECORD_SETS.contains(&name) => Ok(vec![self.array_of(
                name,
                &plain(if name.ends_with("set") { "records of" } else { "record of" }),
                &table,
                arguments,
            )?]),
            // Any other function is a table of one row.
            (None, arguments) => {
                let value = self.apply_with(name, Vec::new(), arguments)?;
                let column = Attribute {
                    collation: value.collation.weakened(),
                    declared: value.declared,
                    ..self.attribute(&table, value.ty)
                };
                let stored = match value.ty {
                    Type::Array(_) => Typed::new(value.expr, Type::Bytea),
                    Type::Opaque(_) => Typed::new(value.expr, Type::Text),
                    _ => value,
                };
                Ok(vec![(column, self.apply("array of one", vec![stored])?)])
            }
        }
    }

    /// One column of the function `called`, which is named `name` unless it has a name of its own.
    fn array_of(
        &mut self,
        called: &str,
        column: &SetColumn,
        name: &str,
        arguments: &[&ast::Expr],
    ) -> SqlResult<(Attribute, Typed)> {
        let document = [("json_", Type::Json), ("jsonb_", Type::Jsonb)].into_iter().find(|it| called.starts_with(it.0));
        let array = match (document, arguments) {
            (Some((_, ty)), [argument]) => match self.expr_or(argument, ty)? {
                argument if argument.ty == ty => self.apply(column.function, vec![argument])?,
                argument => return Err(no_such_function(called, &[argument])),
            },
            _ => self.apply_with(column.function, Vec::new(), arguments)?,
        };
        let element = element_type(array.ty).expect("the function gives an array");
        let ty = if column.has_arrays { Type::array_of(Type::Text) } else { element };
        let (collation, declared) = (array.collation.clone(), array.declared);
        Ok((Attribute { collation, declared, ..self.attribute(column.name.unwrap_or(name), ty) }, array))
    }

    /// The members of a JSON object that a list of columns asks for.
    fn fields_of(
        &mut self,
        record: &Attribute,
        columns: &[ast::TableAliasColumnDef],
    ) -> SqlResult<Vec<(Attribute, Expr)>> {
        let missing = || syntax_error("a column definition list is required for functions returning \"record\"");
        let field = |column: &ast::TableAliasColumnDef| {
            let data_type = column.data_type.as_ref().ok_or_else(missing)?;
            let (name, ty) = (identifier(&column.name), type_of(data_type)?);
            refuse(element_type(ty).is_some(), "an array in a column definition list")?;
            let is_json = matches!(ty, Type::Json | Type::Jsonb);
            let key = Typed::new(lit(name.as_str()), Type::Text);
            let member = self.apply(if is_json { "json field" } else { "->>" }, vec![record.typed(), key])?;
            let coercion = if is_string(ty) { Coercion::Assignment } else { Coercion::Explicit };
            let operand = operand_of(0, &member);
            let value = self.lowered(vec![member], |binder| {
                binder.check_type_name(data_type)?;
                Ok((binder.coerce(operand, ty, coercion)?, ty))
            })?;
            Ok((self.attribute(&name, ty), value.expr))
        };
        if columns.is_empty() { Err(missing()) } else { columns.iter().map(field).collect() }
    }

    /// `None` unless the function returns a set. Equal calls share a column.
    pub fn set_in_select_list(&mut self, call: &ast::Function) -> SqlResult<Option<Typed>> {
        let name = name_in_schema(&call.name, PG_CATALOG).unwrap_or_default();
        let (Some(columns), ast::FunctionArguments::List(list)) = (set_columns(&name), &call.args) else {
            return Ok(None);
        };
        let is_plain = call.over.is_none() && call.filter.is_none() && list.clauses.is_empty();
        let is_allowed = matches!(self.scope().clause, Clause::Output | Clause::Rows("GROUP BY"));
        refuse(!is_plain || !is_allowed || columns.len() > 1, format_args!("{name} here"))?;
        check_overloads(&call.name, list.args.iter().map(|_| None), &self.context.locale)?;
        let (column, array) = self.array_of(&name, &columns[0], &name, &positional(&list.args)?)?;
        let sets = &mut self.scope().sets;
        refuse(
            sets.iter().any(|(set, _)| array.expr.column_refs().contains(&set.id)),
            "a set-returning function of another",
        )?;
        let index = sets.iter().position(|known| known.1 == array).unwrap_or_else(|| {
            sets.push((column, array));
            sets.len() - 1
        });
        Ok(Some(sets[index].0.typed()))
    }
}

/// Repeats each row for the elements of its arrays. A shorter array goes on with NULLs, and `place` counts from 1.
pub fn unnested(
    plan: LogicalPlan,
    sets: Vec<(Attribute, Typed)>,
    place: Option<&Attribute>,
    drops_empty: bool,
) -> SqlResult<LogicalPlan> {
    if sets.is_empty() {
        return Ok(plan);
    }
    let mut ids: Vec<_> = sets.iter().map(|(column, _)| column.id.clone()).collect();
    let lists = sets.into_iter().map(|(column, array)| column.defined_as(rows_of(array.expr, column.ty)));
    let mut plan = extend(plan, lists.collect())?;
    if let Some(place) = place {
        plan = extend(plan, vec![place.defined_as(places_in(ids.iter().cloned().map(Expr::Column).collect()))])?;
        ids.push(place.id.clone());
    }
    let empty = if drops_empty { NullHandling::Drop } else { NullHandling::PreserveAndExpandEmpty };
    build(plan, |plan| plan.unnest_columns_with_options(ids, UnnestOptions::new().with_null_handling(empty)))
}
