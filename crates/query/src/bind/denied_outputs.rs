//! A view's column that calls a revoked function closes only itself.
//!
//! PostgreSQL checks `EXECUTE` for what is left after planning, and drops a view's column that nothing reads
//! (`remove_unused_subquery_outputs`). So with `md5` revoked, and
//!
//! ```sql
//! CREATE VIEW hashed AS SELECT id, md5(body) FROM notes
//! ```
//!
//! `SELECT id FROM hashed` is answered. Here such a column is NULL, and has a [denial](Attribute::denial) as one
//! that has not been granted does: whatever names it fails, whether or not the plan would keep that.
//!
//! Invariant: the view's rows do not depend on such a column. Any doubt of that raises the denial at once.

use std::sync::Arc;

use freshet_sql::scalar::{self, Denial};
use freshet_sql::syntax::walk;
use freshet_types::{SqlError, SqlResult, SqlState, Value};
use sqlparser::ast::{self, Visitor};

use super::Binder;
use super::relation::{Attribute, Typed};

/// The denied columns of the view that is being bound.
#[derive(Default)]
pub struct DeniedOutputs {
    /// The address of the view's own select list in its syntax tree, if its rows do not rest on every column.
    list: Option<usize>,
    /// By their places in that list.
    denials: Vec<(usize, Arc<SqlError>)>,
}

impl DeniedOutputs {
    /// For a view that has this query.
    pub fn of(query: &ast::Query) -> DeniedOutputs {
        let select = query.body.as_select().filter(|it| !matches!(it.distinct, Some(ast::Distinct::Distinct)));
        DeniedOutputs { list: select.map(|select| select.projection.as_ptr().addr()), denials: Vec::new() }
    }

    /// Fails if the query whose select list is `items` sorts or groups by a denied one among these places.
    pub fn check_keys(&self, items: &[ast::SelectItem], mut places: impl Iterator<Item = usize>) -> SqlResult<()> {
        let denial_at = |place| self.denials.iter().find(|(denied, _)| *denied == place && self.are_of(items));
        places.find_map(denial_at).map_or(Ok(()), |(_, denial)| Err(SqlError::clone(denial)))
    }

    /// Gives the view's `columns` their denials.
    pub fn mark(self, columns: &mut [Attribute]) {
        self.denials.into_iter().for_each(|(place, denial)| columns[place].denial = Some(denial));
    }

    fn are_of(&self, items: &[ast::SelectItem]) -> bool {
        self.list == Some(items.as_ptr().addr())
    }
}

impl Binder<'_> {
    /// Binds the output at `place`, which is one of `items`.
    pub fn output(&mut self, expr: &ast::Expr, items: &[ast::SelectItem], place: usize) -> SqlResult<Typed> {
        let (volatile_calls, sets) = (self.calls.volatile, self.scope().sets.len());
        let denial = match self.expr(expr) {
            Err(error) if self.denied_outputs.are_of(items) && may_be_denial(&error) => error,
            bound => return bound,
        };
        if walk::visit(expr, &mut QueryFinder).is_break() {
            return Err(denial);
        }
        let null = self.derived(
            |binder| {
                binder.denial = Denial::Waived;
                binder.bind(expr)
            },
            |binder, value| match binder.has_drawn() {
                true => Err(denial.clone()),
                false => Ok((scalar::Expr::Constant(Value::Null), binder.settle(value)?.1)),
            },
        );
        // PostgreSQL keeps a column that is volatile, or that returns a set.
        match null {
            Ok(null) if self.calls.volatile == volatile_calls && self.scope().sets.len() == sets => {
                self.denied_outputs.denials.push((place, Arc::new(denial)));
                Ok(null)
            }
            _ => Err(denial),
        }
    }
}

/// What only may call a revoked function is refused.
fn may_be_denial(error: &SqlError) -> bool {
    [SqlState::INSUFFICIENT_PRIVILEGE, SqlState::FEATURE_NOT_SUPPORTED].contains(&error.state)
}

struct QueryFinder;

impl Visitor for QueryFinder {
    type Break = ();

    fn pre_visit_query(&mut self, _: &ast::Query) -> std::ops::ControlFlow<()> {
        std::ops::ControlFlow::Break(())
    }
}
