//! Where a recursive query may name itself, as PostgreSQL's `checkWellFormedRecursion` has it.

use std::ops::ControlFlow;

use freshet_sql::namespace::Reference;
use freshet_sql::syntax::walk;
use freshet_types::{SqlError, SqlResult, SqlState};
use sqlparser::ast::{self, JoinOperator, SetExpr, Visitor};

use super::identifier;

/// Fails if the query `name` is read in its `start`, or on the side of an outer join of its `step` that may be missing.
pub fn check_recursion(name: &str, start: &SetExpr, step: &SetExpr) -> SqlResult<()> {
    let is_outer = |from: &ast::TableWithJoins| {
        let mut is_on_left = reads(&from.relation, name);
        from.joins.iter().any(|join| {
            let is_on_right = reads(&join.relation, name);
            let may_be_missing = match join.join_operator {
                JoinOperator::Left(_) | JoinOperator::LeftOuter(_) => is_on_right,
                JoinOperator::Right(_) | JoinOperator::RightOuter(_) => is_on_left,
                JoinOperator::FullOuter(_) => is_on_left || is_on_right,
                _ => false,
            };
            is_on_left |= is_on_right;
            may_be_missing
        })
    };
    let place = match step.as_select() {
        _ if reads(start, name) => "its non-recursive term",
        Some(select) if select.from.iter().any(is_outer) => "an outer join",
        _ => return Ok(()),
    };
    let message = format!("recursive reference to query \"{name}\" must not appear within {place}");
    Err(SqlError::new(SqlState::INVALID_RECURSION, message))
}

/// Whether `part` reads the relation `name`, and has no WITH query of that name itself.
fn reads(part: &impl walk::Tree, name: &str) -> bool {
    struct Search<'a> {
        name: &'a str,
        is_read: bool,
    }

    impl Visitor for Search<'_> {
        type Break = ();

        fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
            let mut own = query.with.iter().flat_map(|with| &with.cte_tables);
            if own.any(|it| identifier(&it.alias.name) == self.name) {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        }

        fn pre_visit_table_factor(&mut self, factor: &ast::TableFactor) -> ControlFlow<()> {
            if let ast::TableFactor::Table { name, args: None, .. } = factor {
                self.is_read |= Reference::of(name).is_ok_and(|it| it.schema.is_none() && it.table == self.name);
            }
            ControlFlow::Continue(())
        }
    }

    let mut search = Search { name, is_read: false };
    walk::visit(part, &mut search).is_continue() && search.is_read
}
