//! Rows as values. There is no type for them, so they serve only where they are at once made into JSON or compared.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan, exists, lit, when};
use freshet_sql::error::syntax_error;
use freshet_sql::namespace::Reference;
use freshet_sql::routines::hides_table;
use freshet_sql::scalar::{Purpose, RowShape, check_overloads, name_in_schema, row_fields};
use freshet_sql::system::PG_CATALOG;
use freshet_types::{SqlResult, Type};
use sqlparser::ast::{self, FunctionArg, FunctionArgExpr};

use super::arguments::positional;
use super::relation::{Attribute, Relation, Typed, build};
use super::scope::{Clause, row_of, seen_from};
use super::shared::{is_volatile, share};
use super::{Binder, identifier, refuse};
use crate::error::Explained;

const MAKE_JSON: [&str; 7] = [
    "row_to_json",
    "to_json",
    "to_jsonb",
    "json_build_array",
    "jsonb_build_array",
    "json_build_object",
    "jsonb_build_object",
];

impl Binder<'_> {
    /// `None` unless it is a call that makes JSON, and one of its arguments is a row.
    pub fn json_of_rows(&mut self, call: &ast::Function) -> SqlResult<Option<Typed>> {
        let name = name_in_schema(&call.name, PG_CATALOG).unwrap_or_default();
        let ast::FunctionArguments::List(list) = &call.args else { return Ok(None) };
        if !MAKE_JSON.contains(&&*name) || !list.args.iter().any(|arg| self.is_row(arg)) {
            return Ok(None);
        }
        self.check_overloads_of_rows(&call.name, &list.args)?;
        let args = list.args.iter().map(|arg| self.json_argument(arg)).collect::<SqlResult<_>>()?;
        self.apply(if name == "row_to_json" { "to_json" } else { &name }, args).map(Some)
    }

    pub fn json_argument(&mut self, arg: &FunctionArg) -> SqlResult<Typed> {
        match self.row_as_json(arg)? {
            Some(row) => Ok(row),
            None => self.expr(positional(std::slice::from_ref(arg))?[0]).and_then(|value| self.oid_as_name(value)),
        }
    }

    /// A row has no type here, so any of the source's functions of that name may be meant.
    pub fn check_overloads_of_rows(&self, name: &ast::ObjectName, args: &[FunctionArg]) -> SqlResult<()> {
        if !self.context.locale.overrides.have_overloads() || !args.iter().any(|arg| self.is_row(arg)) {
            return Ok(());
        }
        check_overloads(name, args.iter().map(|_| None), &self.context.locale)
    }

    fn is_row(&self, arg: &FunctionArg) -> bool {
        self.table_named_by(arg).is_some()
            || matches!(arg, FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) if row_fields(expr).is_some())
    }

    /// A column's name comes before a table's.
    fn table_named_by<'e>(&self, arg: &'e FunctionArg) -> Option<&'e ast::Ident> {
        let attributes = || self.scopes.iter().flat_map(|scope| &scope.attributes);
        let name = match arg {
            FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table)) if table.0.len() == 1 => {
                table.0[0].as_ident()?
            }
            FunctionArg::Unnamed(FunctionArgExpr::Expr(ast::Expr::Identifier(name)))
                if attributes().all(|column| column.is_later || column.name != identifier(name))
                    && !self.is_outer_column(&identifier(name))
                    && !self.may_mean_excluded(&identifier(name)) =>
            {
                name
            }
            _ => return None,
        };
        let is_star = matches!(arg, FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(_)));
        let is_table = attributes().any(|column| column.table == Some(identifier(name)));
        (is_table && !hides_table(name, is_star, &self.parameter_types)).then_some(name)
    }

    /// `None` unless it is a row.
    pub fn row_as_json(&mut self, arg: &FunctionArg) -> SqlResult<Option<Typed>> {
        self.json_of_row(arg, true)
    }

    /// The same for `count`, which asks only whether there is a row, and so misses no excluded column.
    pub fn counted_row(&mut self, arg: &FunctionArg) -> SqlResult<Option<Typed>> {
        self.json_of_row(arg, false)
    }

    fn json_of_row(&mut self, arg: &FunctionArg, must_be_whole: bool) -> SqlResult<Option<Typed>> {
        let name = |name: String| Typed::new(lit(name), Type::Text);
        if let FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) = arg
            && let Some(fields) = row_fields(expr)
        {
            let mut members = Vec::new();
            for (field, number) in fields.into_iter().zip(1..) {
                let field = FunctionArg::Unnamed(FunctionArgExpr::Expr(field.clone()));
                members.extend([name(format!("f{number}")), self.json_argument(&field)?]);
            }
            return self.apply("row as json", members).map(Some);
        }
        let Some(table) = self.table_named_by(arg).map(std::slice::from_ref) else { return Ok(None) };
        let (reference, mut columns, mut depth) = (Reference::of_path(table)?, Vec::new(), 0);
        for (level, scope) in self.scopes.iter().rev().enumerate() {
            if columns.is_empty() {
                (columns, depth) = (row_of(&scope.attributes, &reference)?, level);
            }
        }
        // That of a function would be its value, and not an object.
        refuse(matches!(columns[..], [only] if only.is_function_value), "the whole row of a function")?;
        refuse(columns.iter().any(|column| column.is_renamed), "the whole row of a table whose columns have aliases")?;
        if must_be_whole {
            self.check_row_is_whole(&columns)?;
        }
        let (has_key, mut members) = (columns[0].key.is_some(), Vec::new());
        for column in columns.into_iter().filter(|column| !column.is_system) {
            let key = column.field_name.as_ref().unwrap_or(&column.name);
            members.extend([name(key.clone()), seen_from(depth, column.if_granted()?)]);
        }
        let all_null = conjunction(members.iter().skip(1).step_by(2).map(|field| field.expr.clone().is_null()));
        let row = self.apply("row as json", members)?;
        let Some(all_null) = all_null.filter(|_| self.has_outer_join) else { return Ok(Some(row)) };
        // What an outer join fills in is NULL, and not a row of NULLs. A row that has a key is never that.
        let in_doubt = if has_key { unknown_truth() } else { all_null.clone() };
        let no_row = self.apply("json of no row", vec![Typed::new(in_doubt, Type::Bool)])?;
        Ok(Some(Typed { expr: when(all_null, no_row.expr).otherwise(row.expr).explained()?, ..row }))
    }

    /// What the whole row that goes by `alias` is, for one of the source's functions to take.
    pub fn row_shape(&self, alias: &ast::Ident) -> Option<RowShape> {
        let reference = Reference::of_path(std::slice::from_ref(alias)).ok()?;
        let mut rows = self.scopes.iter().rev().filter_map(|scope| row_of(&scope.attributes, &reference).ok());
        let columns = Vec::from_iter(rows.find(|row| !row.is_empty())?.into_iter().filter(|column| !column.is_system));
        let first = columns.first().filter(|first| !first.is_function_value)?;
        columns.iter().all(|column| !column.is_renamed).then(|| RowShape {
            type_name: first.row_type.as_deref().cloned(),
            columns: columns.iter().map(|column| column.name.clone()).collect(),
            is_stored: first.row_type.is_some() && first.field_name.is_none(),
            may_be_missing: self.has_outer_join,
        })
    }

    /// `(a, b) IN (SELECT …)`, which is true if a member is equal, and otherwise unknown if one may be.
    pub fn row_in_query(&mut self, row: &[&ast::Expr], query: &ast::Query) -> SqlResult<Expr> {
        let Relation { plan, attributes } = self.query(query)?;
        if attributes.len() != row.len() {
            return Err(syntax_error("the subquery does not have as many columns as the row"));
        }
        let members = share(self.unnest(plan)?)?;
        self.count_copy(&members)?;
        let equalities =
            self.in_scope(Vec::new(), Clause::Rows("a row that is compared with a subquery"), |binder| {
                let equality = |(field, member): (&&ast::Expr, &Attribute)| {
                    let value = binder.expr_or(field, member.ty)?;
                    let (value, member) =
                        binder.comparables(Purpose::Equality, value, member.typed().seen_from_outside())?;
                    Ok(value.eq(member))
                };
                row.iter().zip(&attributes).map(equality).collect::<SqlResult<Vec<_>>>()
            })?;
        let is_equal = conjunction(equalities).unwrap_or(lit(true));
        refuse(is_volatile(&members) || is_equal.is_volatile(), "random() together with IN and a subquery")?;
        let any = |members: LogicalPlan, test| build(members, |plan| plan.filter(test)).map(|it| exists(it.into()));
        let (equal, unknown) = (any(members.clone(), is_equal.clone())?, any(members, is_equal.is_null())?);
        Ok(equal.or(unknown_truth().and(unknown)))
    }
}

fn unknown_truth() -> Expr {
    lit(ScalarValue::Boolean(None))
}
