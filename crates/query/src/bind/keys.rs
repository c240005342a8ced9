//! What GROUP BY groups by. ROLLUP, CUBE and GROUPING SETS group by several subsets of the keys.

use datafusion::logical_expr::Expr;
use freshet_sql::error::syntax_error;
use freshet_sql::statement::check_width;
use freshet_types::{SqlError, SqlResult, Type};
use sqlparser::ast::{self, GroupByExpr};

use super::limits::{GROUPING_SETS_MAX, at_most};
use super::relation::{Attribute, Typed};
use super::scope::Clause;
use super::{Binder, aggregate, identifier, refuse, window};

/// `grouping` gives one bit of an int for each.
const GROUPING_ARGUMENTS_MAX: usize = 31;

pub struct GroupKeys {
    /// No two are equal.
    pub values: Vec<Typed>,
    /// Indexes into `values`.
    pub sets: Vec<Vec<usize>>,
    /// Whether two keys became one, since they differ only by a cast that changes nothing.
    has_twins: bool,
}

impl GroupKeys {
    /// All rows are one group.
    pub fn none() -> GroupKeys {
        GroupKeys { values: Vec::new(), sets: vec![Vec::new()], has_twins: false }
    }

    fn index_of(&mut self, value: Typed) -> SqlResult<usize> {
        self.has_twins |= self.values.iter().any(|known| known.expr == value.expr && known.ty != value.ty);
        let index = self.values.iter().position(|known| known.expr == value.expr).unwrap_or_else(|| {
            self.values.push(value);
            self.values.len() - 1
        });
        check_width(self.values.len()).map(|()| index)
    }
}

impl Binder<'_> {
    /// `None` if there is no GROUP BY.
    pub fn group_keys(&mut self, group_by: &GroupByExpr, outputs: &[(String, Typed)]) -> SqlResult<Option<GroupKeys>> {
        let items = match group_by {
            GroupByExpr::Expressions(items, modifiers) if modifiers.is_empty() => items,
            _ => return Err(SqlError::unsupported(group_by)),
        };
        let mut keys = GroupKeys::none();
        for item in items {
            let mut bind = |exprs: &[ast::Expr]| -> SqlResult<Vec<usize>> {
                exprs.iter().map(|expr| keys.index_of(self.group_key(expr, outputs)?)).collect()
            };
            let mut bind_all = |lists: &[Vec<_>]| lists.iter().map(|exprs| bind(exprs)).collect::<SqlResult<Vec<_>>>();
            let choices = match item {
                ast::Expr::GroupingSets(lists) => bind_all(lists)?,
                ast::Expr::Rollup(lists) => {
                    at_most(lists.len() + 1, GROUPING_SETS_MAX, "grouping sets")?;
                    let parts = bind_all(lists)?;
                    (0..=parts.len()).rev().map(|end| parts[..end].concat()).collect()
                }
                ast::Expr::Cube(lists) => {
                    let with_or_without = |sets: Vec<_>, part| product(&sets, &[part, Vec::new()]);
                    bind_all(lists)?.into_iter().try_fold(vec![Vec::new()], with_or_without)?
                }
                ast::Expr::Tuple(exprs) => vec![bind(exprs)?],
                expr => vec![bind(std::slice::from_ref(expr))?],
            };
            keys.sets = product(&keys.sets, &choices)?;
        }
        refuse(keys.has_twins && keys.sets.len() > 1, "one value in two types under several grouping sets")?;
        Ok((!items.is_empty()).then_some(keys))
    }

    /// Here a bare name is a column's before it is an output's.
    fn group_key(&mut self, expr: &ast::Expr, outputs: &[(String, Typed)]) -> SqlResult<Typed> {
        let is_column = matches!(expr, ast::Expr::Identifier(name)
            if self.scope().attributes.iter().any(|column| column.name == identifier(name)));
        let key = self.in_clause(Clause::Rows("GROUP BY"), |binder| {
            binder.output_or_expr(expr, if is_column { &[] } else { outputs }, "GROUP BY")
        })?;
        let used = key.expr.column_refs();
        let uses = |calls: &[(Attribute, Expr)]| calls.iter().any(|(result, _)| used.contains(&result.id));
        if uses(&self.scope().aggregates) {
            return Err(aggregate::misplaced("GROUP BY"));
        }
        if uses(&self.scope().windows) {
            return Err(window::misplaced("GROUP BY"));
        }
        Ok(key)
    }

    /// `grouping(a, b)`, which says which keys a row's set leaves out.
    pub fn grouping(&mut self, args: &[&ast::Expr]) -> SqlResult<Typed> {
        if let Clause::Rows(clause) = self.scope().clause {
            return Err(aggregate::misplaced(clause));
        }
        if !(1..=GROUPING_ARGUMENTS_MAX).contains(&args.len()) {
            return Err(syntax_error(format!("GROUPING takes 1 to {GROUPING_ARGUMENTS_MAX} arguments")));
        }
        let args = args.iter().map(|arg| Ok(self.expr(arg)?.expr)).collect::<SqlResult<_>>()?;
        let result = self.attribute("grouping", Type::Int4);
        self.scope().groupings.push((result.clone(), args));
        Ok(result.typed())
    }
}

fn product(left: &[Vec<usize>], right: &[Vec<usize>]) -> SqlResult<Vec<Vec<usize>>> {
    at_most(left.len() * right.len(), GROUPING_SETS_MAX, "grouping sets")?;
    Ok(left.iter().flat_map(|first| right.iter().map(move |second| [&first[..], second].concat())).collect())
}
