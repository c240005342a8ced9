//! The names that an expression can see, innermost query last.

use datafusion::logical_expr::Expr;
use datafusion::logical_expr::expr_fn::out_ref_col;
use datafusion::sql::sqlparser::ast;
use freshet_types::{SqlError, SqlResult, SqlState};

use super::relation::{Attribute, Typed};
use super::{Binder, identifier, local_name};
use crate::report::columns::data_type;

/// Where in a query an expression stands, which decides whether it may aggregate.
#[derive(Clone, Copy, PartialEq)]
pub enum Clause {
    /// The select list, DISTINCT ON and ORDER BY.
    Output,
    Having,
    WindowArgument,
    /// Anywhere that is evaluated row by row, named as in an error.
    Rows(&'static str),
}

pub struct Scope {
    pub attributes: Vec<Attribute>,
    pub clause: Clause,
    /// It has a `string_agg` or a window that names no order.
    pub follows_input_order: bool,
    pub named_windows: Vec<ast::NamedWindowDefinition>,
    /// The calls met so far, each with the column that will hold its result.
    pub aggregates: Vec<(Attribute, Expr)>,
    pub windows: Vec<(Attribute, Expr)>,
    /// The arguments of each call of `grouping`.
    pub groupings: Vec<(Attribute, Vec<Expr>)>,
    /// For DISTINCT aggregates: a column that numbers the repeats of these values within a group.
    pub repeats: Vec<(Attribute, Vec<Expr>)>,
}

impl Binder<'_> {
    pub fn scope(&mut self) -> &mut Scope {
        self.scopes.last_mut().expect("expressions are bound in a scope")
    }

    pub fn in_scope<T>(
        &mut self,
        attributes: Vec<Attribute>,
        clause: Clause,
        bind: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<T> {
        let (follows_input_order, named_windows, aggregates, windows, groupings, repeats) = Default::default();
        self.scopes.push(Scope {
            attributes,
            clause,
            follows_input_order,
            named_windows,
            aggregates,
            windows,
            groupings,
            repeats,
        });
        let bound = bind(self);
        self.scopes.pop();
        bound
    }

    pub fn in_clause<T>(&mut self, clause: Clause, bind: impl FnOnce(&mut Self) -> SqlResult<T>) -> SqlResult<T> {
        let outer = std::mem::replace(&mut self.scope().clause, clause);
        let bound = bind(self);
        self.scope().clause = outer;
        bound
    }

    pub fn column(&self, path: &[ast::Ident]) -> SqlResult<Typed> {
        let (name, table) = path.split_last().expect("a name has a part");
        let (name, table) = (identifier(name), if table.is_empty() { None } else { Some(local_name(table)?) });
        for (depth, scope) in self.scopes.iter().rev().enumerate() {
            let mut visible = visible(&scope.attributes, table.as_deref()).peekable();
            let names_this_scope = table.is_some() && visible.peek().is_some();
            let mut named = visible.filter(|attribute| attribute.name == name);
            match (named.next(), named.next()) {
                (Some(_), Some(_)) => return Err(ambiguous(&name)),
                (Some(found), None) if depth == 0 => return Ok(found.typed()),
                (Some(found), None) => {
                    return Ok(Typed { expr: out_ref_col(data_type(found.ty), found.id.clone()), ty: found.ty });
                }
                _ if names_this_scope => {
                    let message = format!("column {}.{name} does not exist", table.as_deref().unwrap_or_default());
                    return Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message));
                }
                _ => {}
            }
        }
        let is_table = |scope: &Scope| visible(&scope.attributes, Some(&name)).next().is_some();
        Err(match table {
            Some(table) => missing_table(&table),
            None if self.scopes.iter().any(is_table) => SqlError::unsupported("using a whole row as a value"),
            None => SqlError::new(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist")),
        })
    }
}

/// What `table.*`, or `*`, stands for.
pub fn visible<'a>(attributes: &'a [Attribute], table: Option<&'a str>) -> impl Iterator<Item = &'a Attribute> {
    attributes.iter().filter(move |attribute| match table {
        Some(_) => attribute.table.as_deref() == table,
        None => !attribute.merged,
    })
}

pub fn ambiguous(name: &str) -> SqlError {
    SqlError::new(SqlState::AMBIGUOUS_COLUMN, format!("column reference \"{name}\" is ambiguous"))
}

pub fn missing_table(table: &str) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_TABLE, format!("missing FROM-clause entry for table \"{table}\""))
}
