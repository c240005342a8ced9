//! The variables that are in sight while a body is parsed, and the queries that name them.

use std::convert::Infallible;
use std::ops::ControlFlow;

use freshet_context::namespace::PG_CATALOG;
use freshet_syntax::names::is_bare_call;
use freshet_syntax::walk;
use freshet_types::SqlResult;
use sqlparser::ast::{self, FunctionArg, FunctionArgExpr, SelectItem, SetExpr};

use super::needs::{Need, appended_to, split_arrays};
use super::tree::{Place, Query};
use crate::routines::folding;
use crate::routines::fragment::Fragment;
use crate::routines::origin::Origin;
use crate::routines::sql_body::expression_of;
use crate::routines::variables::{Meaning, Precedence, Variable, mark, mark_stars};
use crate::{name_in_schema, row_fields, unparenthesized};

/// The blocks and loops around a place in the body, innermost last.
pub struct Scopes {
    open: Vec<Scope>,
    /// The name of every variable so far.
    pub names: Vec<String>,
    /// The variables that are known to hold no rows.
    pub scalars: Vec<usize>,
    /// As `#variable_conflict` has it.
    pub precedence: Precedence,
    parse_statement: fn(&str) -> SqlResult<ast::Query>,
}

struct Scope {
    label: Option<String>,
    variables: Vec<(String, usize)>,
}

impl Scopes {
    /// With no block yet.
    pub fn new(precedence: Precedence, parse_statement: fn(&str) -> SqlResult<ast::Query>) -> Scopes {
        Scopes { open: Vec::new(), names: Vec::new(), scalars: Vec::new(), precedence, parse_statement }
    }

    /// Begins a block or a loop.
    pub fn open(&mut self, label: Option<String>) {
        self.open.push(Scope { label, variables: Vec::new() });
    }

    /// Ends the innermost block or loop.
    pub fn close(&mut self) {
        self.open.pop();
    }

    /// Adds a variable to the innermost scope, and returns its number.
    pub fn declare(&mut self, name: &str) -> usize {
        self.names.push(name.to_owned());
        self.alias(name, self.names.len() - 1);
        self.names.len() - 1
    }

    /// Gives a variable one more name.
    pub fn alias(&mut self, name: &str, variable: usize) {
        self.open.last_mut().expect("the function is a scope").variables.push((name.to_owned(), variable));
    }

    /// What a name means: `variable`, `variable.field`, or either behind a label.
    pub fn find(&self, path: &[String]) -> Option<Place> {
        self.open.iter().rev().find_map(|scope| {
            let find = |path: &[String]| {
                let (_, variable) = scope.variables.iter().rfind(|(name, _)| Some(name) == path.first())?;
                (path.len() <= 2).then(|| Place { variable: *variable, field: path.get(1).cloned() })
            };
            // As in `plpgsql_ns_lookup`, a variable comes before a label, unless a field follows and it can have none.
            let is_labelled = scope.label.is_some() && scope.label.as_ref() == path.first();
            let own = find(path).filter(|it| it.field.is_none() || !self.scalars.contains(&it.variable));
            own.or_else(|| is_labelled.then(|| find(&path[1..])).flatten())
        })
    }

    /// Parses an expression. It may have any clause that can follow a select list.
    pub fn expression(&self, text: &str) -> Query {
        self.parse(&format!("SELECT {text}"), true)
    }

    /// Parses a whole query.
    pub fn query(&self, text: &str) -> Query {
        self.parse(text, false)
    }

    fn parse(&self, text: &str, is_expression: bool) -> Query {
        let (mut parameters, mut needs, mut only_variable, mut is_row) = (Vec::new(), Vec::new(), None, false);
        let (mut appended, mut is_simple) = (None, false);
        let fragment = (self.parse_statement)(text).map(|mut query| {
            is_simple = folding::is_simple(&query);
            (parameters, needs) = self.mark_variables(&mut query, is_simple);
            if let Some(expr) = expression_of(&query).filter(|_| is_expression) {
                appended = appended_to(expr).filter(|_| is_simple);
                let is_name = match unparenthesized(expr) {
                    ast::Expr::Value(literal) => matches!(literal.value, ast::Value::Placeholder(_)),
                    // The binder knows whether such a word is a keyword, which is never a variable.
                    ast::Expr::Identifier(word) if may_be_keyword_call(word) => false,
                    other => Variable::of(other).is_some(),
                };
                only_variable = parameters.first().filter(|it| is_name && it.field.is_none()).map(|it| it.variable);
                let field = |(expr, number): (&ast::Expr, usize)| SelectItem::ExprWithAlias {
                    expr: expr.clone(),
                    alias: ast::Ident::new(format!("f{number}")),
                };
                let fields = row_fields(expr).map(|it| it.into_iter().zip(1..).map(field).collect());
                if let (Some(fields), SetExpr::Select(select)) = (fields, &mut *query.body) {
                    (select.projection, is_row) = (fields, true);
                }
            }
            let fragment = if is_expression { Fragment::of_expression } else { Fragment::new };
            Box::new(fragment(query, Origin::Written))
        });
        Query { fragment, parameters, needs, appended_to: appended, only_variable, is_row, is_simple }
    }

    /// Marks the names that may mean variables. Returns what each parameter stands for, and how much of that is needed.
    fn mark_variables(&self, query: &mut ast::Query, is_simple: bool) -> (Vec<Place>, Vec<Need>) {
        let (mut places, mut starred) = (Vec::new(), Vec::new());
        let mut parameter_for = |place: Place| {
            let parameter = places.iter().position(|known| *known == place).unwrap_or(places.len());
            places.extend((parameter == places.len()).then_some(place));
            parameter
        };
        mark(query, self.precedence, |path| {
            Some(Meaning { parameter: parameter_for(self.find(path)?), parts: path.len() })
        });
        mark_stars(query, self.precedence, |path| {
            // A star is looked up as a field would be.
            let Place { variable, field: Some(_) } = self.find(&[path, &[String::new()]].concat())? else {
                return None;
            };
            starred.push(parameter_for(Place { variable, field: None }));
            starred.last().copied()
        });
        let need = |(at, is_for_json)| if is_for_json && !starred.contains(&at) { Need::Json } else { Need::Whole };
        let mut needs = Vec::from_iter(only_made_json(query, places.len()).into_iter().enumerate().map(need));
        // In a query with a table, `use_column` may give a marked name to a column.
        if self.precedence != Precedence::Column || is_simple {
            for origin in split_arrays(query, &mut needs) {
                places.push(places[origin].clone());
            }
        }
        (places, needs)
    }
}

fn may_be_keyword_call(word: &ast::Ident) -> bool {
    is_bare_call(word) || word.quote_style.is_none() && word.value.eq_ignore_ascii_case("system_user")
}

/// For each of a query's parameters, whether it stands only as the argument of `to_json` or `to_jsonb`.
fn only_made_json(query: &ast::Query, parameters: usize) -> Vec<bool> {
    let (mut uses, mut uses_for_json, mut has_numbers) = (vec![0; parameters], vec![0; parameters], false);
    let ControlFlow::<Infallible>::Continue(()) = walk::visit_expressions(query, |expr| {
        match expr {
            ast::Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), .. })
                if name_in_schema(name, PG_CATALOG).is_some_and(|it| it == "to_json" || it == "to_jsonb")
                    && let [FunctionArg::Unnamed(FunctionArgExpr::Expr(argument))] = &list.args[..]
                    && let Some(variable) = Variable::of(argument) =>
            {
                uses_for_json[variable.parameter] += 1;
            }
            ast::Expr::Value(literal) => has_numbers |= matches!(literal.value, ast::Value::Placeholder(_)),
            _ => Variable::of(expr).into_iter().for_each(|variable| uses[variable.parameter] += 1),
        }
        ControlFlow::Continue(())
    });
    uses.into_iter().zip(uses_for_json).map(|(all, for_json)| !has_numbers && all > 0 && all == for_json).collect()
}
