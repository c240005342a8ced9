//! A table that is read under row security is filtered by its policies, behind a [barrier](crate::barrier).

use std::mem::take;
use std::sync::Arc;

use datafusion::logical_expr::utils::disjunction;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, lit};
use freshet_sql::generated::expression;
use freshet_sql::plan::Explain;
use freshet_types::routine::BoundCalls;
use freshet_types::{SqlError, SqlResult, SqlState, Table, ViewQuery};

use super::Binder;
use super::relation::{Relation, build};
use super::scope::Clause;
use super::views::refusal;
use crate::barrier::behind_barrier;
use crate::error::Explained;

impl Binder<'_> {
    /// The `rows` of `table` for which `policy` holds. The policy sees none of the names around it.
    pub fn guarded(&mut self, rows: Relation, table: &Table, policy: Arc<ViewQuery>) -> SqlResult<Relation> {
        if self.views.iter().any(|outer| (outer.source_oid, outer.reader) == (policy.source_oid, policy.reader)) {
            let message = format!("infinite recursion detected in policy for relation \"{}\"", table.names().table);
            return Err(SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, message));
        }
        self.check_view_depth()?;
        self.has_policy = true;
        let outer = (take(&mut self.scopes), take(&mut self.common_tables));
        let condition =
            self.in_scope(rows.attributes.clone(), Clause::Rows("a policy"), |binder| binder.policy_condition(policy));
        (self.scopes, self.common_tables) = outer;
        let condition =
            condition.map_err(|error| refusal(format_args!("the policy of table {}", table.name), error))?;
        Ok(Relation { plan: build(rows.plan, |plan| behind_barrier(plan.filter(condition)?))?, ..rows })
    }

    fn policy_condition(&mut self, policy: Arc<ViewQuery>) -> SqlResult<Expr> {
        if policy.separate_policies.is_empty() {
            let text = expression(&policy.sql)?;
            self.views.push(policy);
            let condition = self.condition(&text, "a policy");
            self.views.pop();
            return condition;
        }
        let (mut all, mut any) = (Vec::new(), Vec::new());
        for one in &policy.separate_policies {
            let calls = BoundCalls { oids: one.calls.as_deref().map(Arc::from), executor: None };
            let alone =
                ViewQuery { sql: one.condition.clone(), calls, separate_policies: Vec::new(), ..(*policy).clone() };
            if one.is_permissive { &mut any } else { &mut all }.push(self.policy_condition(alone.into())?);
        }
        Ok(all.into_iter().rfold(disjunction(any).unwrap_or(lit(false)), |later, first| first.and(later)))
    }

    /// What EXPLAIN answers for a report that reads what its user may not. Its real plan follows from samples of all rows,
    /// holds the results of calls and subqueries, and has counts that would say whether a hidden key exists.
    pub fn withheld_plan(&self, options: Explain) -> SqlResult<LogicalPlan> {
        if options.analyzes && !self.has_policy {
            return Err(SqlError::unsupported("EXPLAIN ANALYZE of a report that uses another role's rights")
                .with_hint("Use a role that may read the tables, and call the functions, beneath its views."));
        }
        if options.analyzes {
            return Err(SqlError::new(
                SqlState::INSUFFICIENT_PRIVILEGE,
                "EXPLAIN ANALYZE would count rows that a policy hides",
            )
            .with_hint("Leave out ANALYZE, or use a role that bypasses row security."));
        }
        let title = if self.has_policy { "Report under row security" } else { "Report with another role's rights" };
        let row = LogicalPlanBuilder::empty(true).project([lit("plan"), lit(title)]);
        row.and_then(LogicalPlanBuilder::build).explained()
    }
}
