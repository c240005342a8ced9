//! The names that an expression can see, innermost query last.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::common::Column;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr_fn::out_ref_col;
use datafusion::logical_expr::{Expr, LogicalPlan, SortExpr};
use freshet_sql::error::{ambiguous_column, undefined_column};
use freshet_sql::namespace::Reference;
use freshet_sql::routines::is_variable;
use freshet_types::{SqlError, SqlResult, SqlState, Type};
use sqlparser::ast;

use super::relation::{Attribute, Typed};
use super::{Binder, excluded, identifier};
use crate::columns::data_type;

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

impl Clause {
    pub const GENERATED: Clause = Clause::Rows("a generated column");
}

pub struct Scope {
    pub attributes: Vec<Attribute>,
    pub clause: Clause,
    /// The order of its rows, if they come straight from a sorted subquery.
    pub input_order: Vec<SortExpr>,
    pub named_windows: Arc<[ast::NamedWindowDefinition]>,
    /// The names of those that a call has used.
    pub used_windows: HashSet<String>,
    /// The calls met so far, each with the column that will hold its result.
    pub aggregates: Vec<(Attribute, Expr)>,
    pub windows: Vec<(Attribute, Expr)>,
    /// The arrays that set-returning functions give, each with the column that will hold its elements.
    pub sets: Vec<(Attribute, Typed)>,
    /// The arguments of each call of `grouping`.
    pub groupings: Vec<(Attribute, Vec<Expr>)>,
    /// For DISTINCT aggregates: a column that numbers the repeats of these values within a group.
    pub repeats: Vec<(Attribute, Vec<Expr>)>,
    /// What is [drawn once](super::drawn) for each row, before the grouping and before the windows.
    pub drawn_for_groups: Vec<(Attribute, Expr)>,
    pub drawn_for_windows: Vec<(Attribute, Expr)>,
    /// The types that windows' definitions give to parameters. PostgreSQL reads those definitions
    /// last, so these count only where the rest of the query gives none.
    pub window_parameters: Vec<(usize, Type)>,
    /// The outputs that have a subquery, by their places and as written.
    pub subquery_outputs: Vec<(usize, ast::Expr)>,
    /// Its subqueries, as written and as bound, if those that are written alike are to be bound alike.
    pub subqueries: Vec<(ast::Expr, Typed)>,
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
        let (input_order, named_windows, aggregates, windows, sets, groupings, repeats) = Default::default();
        self.scopes.push(Scope {
            attributes,
            clause,
            input_order,
            named_windows,
            used_windows: HashSet::new(),
            aggregates,
            windows,
            sets,
            groupings,
            repeats,
            drawn_for_groups: Vec::new(),
            drawn_for_windows: Vec::new(),
            window_parameters: Vec::new(),
            subquery_outputs: Vec::new(),
            subqueries: Vec::new(),
        });
        let bound = bind(self);
        for (index, ty) in std::mem::take(&mut self.scope().window_parameters) {
            self.parameter_types[index].get_or_insert(ty);
        }
        self.scopes.pop();
        bound
    }

    pub fn in_clause<T>(&mut self, clause: Clause, bind: impl FnOnce(&mut Self) -> SqlResult<T>) -> SqlResult<T> {
        let outer = std::mem::replace(&mut self.scope().clause, clause);
        let bound = bind(self);
        self.scope().clause = outer;
        bound
    }

    /// A view's names were settled when it was made.
    pub fn is_outer_column(&self, name: &str) -> bool {
        self.views.is_empty() && self.context.outer_columns.iter().any(|column| column == name)
    }

    /// Whether a name can mean nothing but a variable of the enclosing function.
    pub fn is_only_variable(&self, path: &[ast::Ident]) -> bool {
        let mut attributes = self.scopes.iter().flat_map(|scope| &scope.attributes);
        is_variable(path)
            && match &Vec::from_iter(path.iter().map(identifier))[..] {
                [.., table, name] => !attributes
                    .any(|it| it.table.as_ref() == Some(table) && (it.name == *name || self.may_mean_excluded(name))),
                [name] => {
                    !self.may_mean_excluded(name)
                        && !attributes.any(|it| it.name == *name || it.table.as_ref() == Some(name))
                }
                [] => false,
            }
    }

    /// Whether a name could mean a column of a stored table.
    pub fn sees_stored_table(&self) -> bool {
        let columns = self.scopes.iter().flat_map(|scope| &scope.attributes).filter(|it| it.field_name.is_none());
        let mut tables = columns.filter_map(|column| column.row_type.as_ref());
        tables.any(|name| matches!(self.view.table(&name.spelled()), Ok(Some(table)) if table.view.is_none()))
    }

    /// What `table.*` or `*` stands for, and how many levels out the query is that has the table.
    pub fn columns_of_star(&self, table: Option<&Reference<'_>>) -> SqlResult<(usize, Vec<&Attribute>)> {
        // A table that has no columns is in no scope, and still hides an outer one.
        let looks_out = table.is_some_and(|it| !self.empty_tables.iter().any(|empty| *empty == it.table));
        for (depth, scope) in self.scopes.iter().rev().enumerate() {
            let columns = columns_of(&scope.attributes, table)?;
            if !columns.is_empty() || !looks_out {
                return Ok((depth, columns));
            }
        }
        Ok((0, Vec::new()))
    }

    pub fn column(&self, path: &[ast::Ident]) -> SqlResult<Typed> {
        let (name, table) = path.split_last().expect("a name has a part");
        let (name, table) = (identifier(name), if table.is_empty() { None } else { Some(Reference::of_path(table)?) });
        for (depth, scope) in self.scopes.iter().rev().enumerate() {
            let visible = columns_of(&scope.attributes, table.as_ref())?;
            let mut named = visible.iter().filter(|attribute| attribute.name == name);
            match (named.next(), named.next()) {
                (Some(_), Some(_)) => return Err(ambiguous_column(&name)),
                (Some(_), None) if depth > 0 && table.is_none() && self.may_mean_excluded(&name) => {
                    return Err(excluded::refusal(&name));
                }
                (Some(found), None) => return Ok(seen_from(depth, found.if_granted()?)),
                _ if let Some(table) = table.as_ref().filter(|_| !visible.is_empty()) => {
                    // `t.name` is taken for `name(t)` if there is no such column.
                    if self.may_mean_excluded(&name)
                        && self.context.locale.overrides.routines_named(&name).next().is_some()
                    {
                        return Err(SqlError::unsupported(format_args!(
                            "{name}, which may be an excluded column or a function,"
                        )));
                    }
                    return Err(undefined_column(&name, format_args!("{}.{name}", table.table)));
                }
                _ => {}
            }
        }
        if table.is_none() && self.is_outer_column(&name) {
            return Err(SqlError::unsupported("a subquery that refers to the row being written"));
        }
        let is_table = |scope: &Scope| scope.attributes.iter().any(|column| column.table.as_ref() == Some(&name));
        let is_table = table.is_none() && (self.scopes.iter().any(is_table) || self.empty_tables.contains(&name));
        // On the source a column comes before any table's whole row.
        if is_table && self.may_mean_excluded(&name) {
            return Err(excluded::refusal(&name));
        }
        for scope in self.scopes.iter().rev().filter(|_| is_table) {
            let row: Vec<_> = scope.attributes.iter().filter(|column| column.table.as_ref() == Some(&name)).collect();
            // The whole row of a function that has one column is its value.
            if let [only @ Attribute { is_function_value: true, .. }] = row[..] {
                return self.column(&[path[0].clone(), ast::Ident::with_quote('"', &only.name)]);
            }
        }
        Err(match table {
            Some(table) => table.not_in_from(),
            None if is_table => SqlError::unsupported("using a whole row as a value"),
            None => undefined_column(&name, format_args!("\"{name}\"")),
        })
    }
}

/// A column of the query that is `depth` levels out.
pub fn seen_from(depth: usize, column: &Attribute) -> Typed {
    let expr = if depth == 0 { column.expr() } else { out_ref_col(data_type(column.ty), column.id.clone()) };
    Typed { expr, ..column.typed() }
}

/// The column that this one node is, or the outer columns that it uses if it is a subquery.
pub fn columns_used(node: &Expr) -> Vec<Column> {
    match node {
        Expr::Column(id) | Expr::OuterReferenceColumn(_, id) => vec![id.clone()],
        Expr::ScalarSubquery(subquery) => outer_columns_within(&subquery.subquery),
        Expr::Exists(test) => outer_columns_within(&test.subquery.subquery),
        Expr::SetComparison(test) => outer_columns_within(&test.subquery.subquery),
        _ => Vec::new(),
    }
}

/// DataFusion's own list leaves out what only a subquery of the subquery uses.
pub fn outer_columns_within(plan: &LogicalPlan) -> Vec<Column> {
    let (mut used, mut own) = (Vec::new(), HashSet::new());
    let visited = plan.apply_with_subqueries(|node| {
        own.extend(node.schema().columns());
        node.apply_expressions(|expr| {
            expr.apply(|part| {
                if let Expr::OuterReferenceColumn(_, id) = part {
                    used.push(id.clone());
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    });
    visited.expect("listing cannot fail");
    used.retain(|id| !own.contains(id));
    used
}

/// What `*` stands for.
pub fn visible(attributes: &[Attribute]) -> impl Iterator<Item = &Attribute> {
    attributes.iter().filter(|attribute| !attribute.merged && !attribute.is_later)
}

/// What `table.*`, or `*`, stands for.
pub fn columns_of<'a>(attributes: &'a [Attribute], table: Option<&Reference<'_>>) -> SqlResult<Vec<&'a Attribute>> {
    let Some(table) = table else { return Ok(visible(attributes).collect()) };
    Ok(row_of(attributes, table)?.into_iter().filter(|attribute| !attribute.is_later).collect())
}

/// The columns of a table's whole row.
pub fn row_of<'a>(attributes: &'a [Attribute], table: &Reference<'_>) -> SqlResult<Vec<&'a Attribute>> {
    let is_named = |it: &&Attribute| it.table.as_ref().is_some_and(|name| table.qualifies(it.schema.as_deref(), name));
    let named: Vec<_> = attributes.iter().filter(is_named).collect();
    if named.iter().any(|attribute| attribute.schema != named[0].schema) {
        return Err(SqlError::new(SqlState::AMBIGUOUS_ALIAS, format!("table reference \"{table}\" is ambiguous")));
    }
    Ok(named)
}
