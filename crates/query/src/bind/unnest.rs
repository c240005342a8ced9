//! Turns subqueries into joins, once the plan around them is known.
//!
//! DataFusion can do this too, but only for some shapes, and not always with SQL's NULLs. It is left
//! with just the scalar subqueries that stand alone, which it runs once.
//!
//! `x IN (q)` and `x < ANY (q)` are spelled out with EXISTS. An EXISTS that a WHERE clause requires or
//! forbids is a semi or anti join. Anything else is a left join with one row for each outer value. One that can
//! fail is run only for the rows that its [guards](super::guards) let through.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, JoinType};
use datafusion::functions_aggregate::count::count;
use datafusion::functions_aggregate::min_max::max;
use datafusion::logical_expr::expr::{Case, ScalarFunction, SetComparison};
use datafusion::logical_expr::utils::{conjunction, split_binary, split_conjunction_owned};
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, binary_expr, exists, lit, out_ref_col, scalar_subquery,
    when,
};
use freshet_types::{SqlError, SqlResult, Type};

use super::domain::{Source, is_correlated, localize};
use super::guards::{Copying, Guards, can_fail, first_known, rows_can_fail, value_can_fail};
use super::lower::{is_repeatable, is_small};
use super::places::is_shuffled;
use super::relation::{build, extend, filtered};
use super::scope::columns_used;
use super::shared::{count_nodes, has_varying_argument, is_volatile, reads_work_table, share, varies_anywhere};
use super::{Binder, refuse};
use crate::dependencies::erase_dependencies;
use crate::error::{Explained, external};
use crate::functions::any_value::any_value;
use crate::functions::deferred::{Failure, is_deferred};
use crate::functions::only::only;
use crate::functions::operation::Operation;
use crate::functions::per_row::{Runner, per_row, with_placeholders};

/// A subquery that is guarded by another copies that one's plan, and so a chain of them would double at each step.
const COPIED_TABLES_MAX: usize = 24;

/// The rows that an expression is asked of.
struct Outer {
    /// As they were given, less some that `joined` no longer has.
    rows: LogicalPlan,
    /// With a column for each subquery that has been joined so far.
    joined: LogicalPlan,
    /// Whether there may be none to ask for the value of a subquery that stands alone.
    may_not_ask: bool,
}

impl Outer {
    /// They must be safe to copy.
    fn new(rows: LogicalPlan) -> Outer {
        Outer { joined: rows.clone(), rows, may_not_ask: false }
    }

    /// Those of the guards that can be asked of `rows`, which are first given the columns of earlier subqueries if need be.
    fn at_hand(&mut self, guards: &Guards, copying: &mut Copying) -> SqlResult<Guards> {
        let is_at_hand = |rows: &LogicalPlan, it: &Expr| it.column_refs().iter().all(|id| rows.schema().has_column(id));
        let is_small = || count_nodes(&self.joined, |node| node.inputs().is_empty()) <= COPIED_TABLES_MAX;
        if !guards.exprs().iter().all(|it| is_at_hand(&self.rows, it)) && *copying != Copying::Forbidden && is_small() {
            *copying = Copying::Done;
            *self = Outer { may_not_ask: self.may_not_ask, ..Outer::new(share(self.joined.clone())?) };
        }
        Ok(guards.repeatable(|it| is_at_hand(&self.rows, it)))
    }

    /// Spares later subqueries the rows that a semi or anti join removes, if a copy of that is sure to remove the same.
    fn narrow(&mut self, inner: &LogicalPlan, kind: JoinType, on: &Expr) -> SqlResult<()> {
        let is_at_hand = |id: &Column| self.rows.schema().has_column(id) || inner.schema().has_column(id);
        let is_plain = !on.is_volatile() && !has_subquery(on) && !on.contains_outer();
        if is_plain && on.column_refs().into_iter().all(is_at_hand) && !varies_anywhere(inner) {
            self.rows = build(self.rows.clone(), |plan| plan.join_on(inner.clone(), kind, [on.clone()]))?;
        }
        Ok(())
    }
}

/// A comparison with ANY, in simpler terms.
enum Spelling {
    /// The members that it is true of, and whether it is unknown of any.
    Parts {
        matches: LogicalPlan,
        unknown: Expr,
    },
    Value(Expr),
}

impl Binder<'_> {
    pub fn unnest(&mut self, plan: LogicalPlan) -> SqlResult<LogicalPlan> {
        let unnested = self
            .postpone_subqueries(plan)?
            .transform_up(|node| self.unnest_node(node).map(Transformed::yes).map_err(external));
        Ok(unnested.explained()?.data)
    }

    fn unnest_node(&mut self, node: LogicalPlan) -> SqlResult<LogicalPlan> {
        let exprs = node.expressions();
        match (&node, &node.inputs()[..]) {
            (LogicalPlan::Limit(_), [rows]) if is_shuffled(rows) => {
                node.with_new_exprs(exprs, vec![self.in_own_order((*rows).clone())?]).explained()
            }
            _ if !exprs.iter().any(has_subquery) => node.recompute_schema().explained(),
            (LogicalPlan::Filter(filter), [rows]) => self.filter((*rows).clone(), filter.predicate.clone()),
            (LogicalPlan::Join(join), [left, right]) if join.join_type == JoinType::Inner => {
                let product = build((*left).clone(), |plan| plan.cross_join((*right).clone()))?;
                self.filter(product, conjunction(exprs).unwrap_or(lit(true)))
            }
            (_, [rows]) => {
                let may_not_ask = !matches!(rows, LogicalPlan::EmptyRelation(_));
                let mut outer = Outer { may_not_ask, ..Outer::new(self.share_outer((*rows).clone())?) };
                let exprs = exprs
                    .into_iter()
                    .map(|expr| self.replace(expr, Some(&mut outer), &Guards::default()))
                    .collect::<SqlResult<_>>()?;
                node.with_new_exprs(exprs, vec![outer.joined]).explained()
            }
            _ => {
                let replace =
                    |expr| self.replace(expr, None, &Guards::default()).map(Transformed::yes).map_err(external);
                node.map_expressions(replace).and_then(|node| node.data.recompute_schema()).explained()
            }
        }
    }

    fn filter(&mut self, rows: LogicalPlan, predicate: Expr) -> SqlResult<LogicalPlan> {
        let columns = rows.schema().columns().into_iter().map(Expr::Column);
        let conditions = split_conjunction_owned(predicate);
        let conditions = if are_groups(&rows) {
            guarded_by_subqueries(conditions, |_, _| true)
        } else {
            // A guard hides its condition from the scan, so it waits for a plan that has failed without.
            let guarded = guarded_by_subqueries(conditions.clone(), |guard, it| are_of_one_table(&rows, [guard, it]));
            self.has_third_plan |= guarded != conditions;
            if self.runner.is_some() { guarded } else { conditions }
        };
        let (nested, plain): (Vec<_>, _) = conditions.into_iter().partition(has_subquery);
        let (mut outer, mut rest) = (Outer::new(self.share_outer(filtered(rows, plain)?)?), Vec::new());
        for condition in nested.into_iter().map(without_unknown) {
            let (test, wanted) = match &condition {
                Expr::Not(test) => (&**test, false),
                test => (test, true),
            };
            let uses_row = !columns_used(test).is_empty();
            self.has_third_plan |= uses_row;
            let is_join = !uses_row || self.runner.is_none();
            let matches = match test {
                Expr::Exists(test) if is_join => (*test.subquery.subquery).clone(),
                Expr::SetComparison(any) if is_join => match self.spell_out(any, &mut outer, &Guards::default())? {
                    Spelling::Parts { matches, unknown } => {
                        if !wanted {
                            rest.push(!self.replace(unknown, Some(&mut outer), &Guards::default())?);
                        }
                        matches
                    }
                    Spelling::Value(holds) => {
                        rest.push(if wanted { holds } else { !holds });
                        continue;
                    }
                },
                _ => {
                    rest.push(self.replace(condition, Some(&mut outer), &Guards::default())?);
                    continue;
                }
            };
            let matches = self.unnest(matches)?;
            self.semi_join(&mut outer, matches, if wanted { JoinType::LeftSemi } else { JoinType::LeftAnti })?;
        }
        build(filtered(outer.joined, rest)?, |plan| plan.project(columns))
    }

    fn semi_join(&mut self, outer: &mut Outer, inner: LogicalPlan, kind: JoinType) -> SqlResult<()> {
        let mut core = &inner;
        while let LogicalPlan::Projection(_) | LogicalPlan::Sort(_) = core {
            core = core.inputs()[0];
        }
        let (inner, on) = match core {
            LogicalPlan::Filter(filter) if !is_correlated(&filter.input) => {
                let own = |id: &Column| outer.joined.schema().has_column(id).then(|| id.clone().into());
                let (inner, on) = ((*filter.input).clone(), localize(filter.predicate.clone(), own)?);
                outer.narrow(&inner, kind, &on)?;
                (inner, vec![on])
            }
            _ => self.for_each_row(&outer.rows, inner, &Guards::default(), Source::Least)?,
        };
        outer.joined = build(outer.joined.clone(), |plan| plan.join_on(inner, kind, on))?;
        Ok(())
    }

    /// Replaces each subquery in `expr`, which is asked only under `guards`. Without `outer`, they must stand alone.
    fn replace(&mut self, expr: Expr, mut outer: Option<&mut Outer>, guards: &Guards) -> SqlResult<Expr> {
        let replaced = expr.transform_down(|expr| {
            let outer = outer.as_deref_mut();
            let replacement = match expr {
                _ if is_deferred(&expr) => Ok(expr),
                Expr::ScalarSubquery(subquery) => self.value_of((*subquery.subquery).clone(), outer, guards),
                Expr::Exists(test) => self.has_rows((*test.subquery.subquery).clone(), outer, guards),
                Expr::SetComparison(any) => self.any_holds(&any, outer, guards),
                Expr::Case(case) => self.replace_in_case(case, outer, guards),
                Expr::BinaryExpr(both @ BinaryExpr { op: Operator::And | Operator::Or, .. })
                    if has_subquery(&both.right) && can_fail(&both.right) =>
                {
                    self.replace_in_connective(both, outer, guards)
                }
                Expr::ScalarFunction(call) if is_guarding_coalesce(&call) => {
                    self.replace_in_coalesce(call, outer, guards)
                }
                _ => return Ok(Transformed::no(expr)),
            };
            replacement.map(|expr| Transformed::new(expr, true, TreeNodeRecursion::Jump)).map_err(external)
        });
        Ok(replaced.explained()?.data)
    }

    fn replace_in_case(&mut self, case: Case, mut outer: Option<&mut Outer>, guards: &Guards) -> SqlResult<Expr> {
        let case = Expr::Case(case);
        let (true, Expr::Case(case)) = (has_subquery(&case), &case) else { return Ok(case) };
        let mut replace =
            |expr: &Expr, guards: &Guards| self.replace(expr.clone(), outer.as_deref_mut(), guards).map(Box::new);
        let subject = case.expr.as_ref().map(|subject| replace(subject, guards)).transpose()?;
        let (mut undecided, mut branches) = (guards.clone(), Vec::new());
        for (when, then) in &case.when_then_expr {
            let when = replace(when, &undecided)?;
            let is_taken = subject.clone().map_or(*when.clone(), |subject| Expr::eq(*subject, *when.clone()));
            let then = if has_subquery(then) {
                replace(then, &undecided.clone().and(is_taken.clone()))?
            } else {
                then.clone()
            };
            branches.push((when, then));
            undecided = undecided.and(is_taken.is_not_true());
        }
        let otherwise = case.else_expr.as_ref().map(|otherwise| replace(otherwise, &undecided)).transpose()?;
        Ok(Expr::Case(Case::new(subject, branches, otherwise)))
    }

    /// As in PostgreSQL, a condition with a subquery is asked after those before it that have none.
    fn replace_in_connective(
        &mut self,
        both: BinaryExpr,
        mut outer: Option<&mut Outer>,
        guards: &Guards,
    ) -> SqlResult<Expr> {
        let undecided =
            |before: Expr| if both.op == Operator::And { before.is_not_false() } else { before.is_not_true() };
        let before =
            split_binary(&both.left, both.op).into_iter().filter(|it| is_repeatable(it) && it.as_literal().is_none());
        let before = before.cloned().map(undecided);
        let own = before.fold(Guards::default(), |own, condition| own.and(condition));
        let all = own.exprs().iter().fold(guards.clone(), |all, condition| all.and(condition.clone()));
        let left = self.replace(*both.left, outer.as_deref_mut(), guards)?;
        let right = self.replace(*both.right, outer, &all)?;
        Ok(binary_expr(left, both.op, if can_fail(&right) { own.around(right) } else { right }))
    }

    fn replace_in_coalesce(
        &mut self,
        call: ScalarFunction,
        mut outer: Option<&mut Outer>,
        guards: &Guards,
    ) -> SqlResult<Expr> {
        let (mut undecided, mut values) = (guards.clone(), Vec::new());
        for value in call.args {
            let value = self.replace(value, outer.as_deref_mut(), &undecided)?;
            undecided = undecided.and(value.clone().is_null());
            values.push(value);
        }
        let (_, copied) = values.split_last().expect("it has arguments");
        let is_lazy = values[1..].iter().any(can_fail) && copied.iter().all(|it| is_small(it) && !it.is_volatile());
        Ok(if is_lazy { first_known(values) } else { call.func.call(values) })
    }

    fn value_of(&mut self, inner: LogicalPlan, outer: Option<&mut Outer>, guards: &Guards) -> SqlResult<Expr> {
        let inner = self.unnest(inner)?;
        if !is_correlated(&inner) {
            let is_asked = guards.is_empty() && !outer.is_some_and(|outer| outer.may_not_ask);
            return if is_asked || !value_can_fail(&inner) {
                Ok(scalar_subquery(Arc::new(share(inner)?)))
            } else {
                self.deferred(inner)
            };
        }
        let inner = erase_dependencies(inner).explained()?.data;
        let (rows, value) = self.only_value(inner)?;
        if let Some((runner, outer)) = self.runner.clone().zip(outer.as_deref()).filter(|_| stands_apart(&rows)) {
            return self.per_row(rows, value, outer, runner);
        }
        self.has_third_plan = true;
        self.left_join(outer, rows, guards).map(|()| value)
    }

    /// The `value` of the one row that `rows` may have, as a function of the outer columns that they use.
    fn per_row(&mut self, rows: LogicalPlan, value: Expr, outer: &Outer, runner: Runner) -> SqlResult<Expr> {
        let value = self.attribute("value", Type::Bool).defined_as(value);
        let (plan, references) = with_placeholders(build(rows, |plan| plan.project([value]))?)?;
        // The rows that are kept so far belong to the query around it.
        let kept = std::mem::take(&mut self.kept);
        let plan = self.finish(plan)?;
        self.kept = kept;
        let own = |id: &Column| outer.joined.schema().has_column(id).then(|| id.clone().into());
        let operands = references.into_iter().map(|reference| localize(reference, own)).collect::<SqlResult<_>>()?;
        Ok(per_row(plan, operands, runner))
    }

    /// At most one row, and how to get a scalar subquery's value from it.
    fn only_value(&mut self, inner: LogicalPlan) -> SqlResult<(LogicalPlan, Expr)> {
        let value = only_column(&inner);
        let (first, rows) = (self.attribute("value", Type::Bool), self.attribute("rows", Type::Int8));
        if inner.max_rows().is_some_and(|rows| rows <= 1) {
            return Ok((build(inner, |plan| plan.project([first.defined_as(value)]))?, first.expr()));
        }
        let aggregates = [first.defined_as(any_value(value)), rows.defined_as(count(lit(1)))];
        Ok((build(inner, |plan| plan.aggregate(Vec::<Expr>::new(), aggregates))?, only(first.expr(), rows.expr())))
    }

    /// A subquery that stands alone, and fails only if a row asks for its value.
    fn deferred(&mut self, inner: LogicalPlan) -> SqlResult<Expr> {
        let inner = build(erase_dependencies(inner).explained()?.data, |plan| plan.limit(0, Some(2)))?;
        let ((rows, value), failure) = (self.only_value(inner)?, Failure::default());
        let marked = self.attribute("value", Type::Bool).defined_as(failure.mark(value));
        Ok(failure.read(scalar_subquery(Arc::new(build(share(rows)?, |plan| plan.project([marked]))?))))
    }

    fn has_rows(&mut self, inner: LogicalPlan, outer: Option<&mut Outer>, guards: &Guards) -> SqlResult<Expr> {
        let mut inner = self.unnest(inner)?;
        if !is_correlated(&inner) || self.runner.is_some() {
            inner = build(inner, |plan| plan.limit(0, Some(1)))?;
        }
        let rows = self.attribute("rows", Type::Int8).defined_as(count(lit(1)));
        let counted = build(inner, |plan| plan.aggregate(Vec::<Expr>::new(), [rows]))?;
        Ok(self.value_of(counted, outer, guards)?.gt(lit(0_i64)))
    }

    fn any_holds(&mut self, any: &SetComparison, outer: Option<&mut Outer>, guards: &Guards) -> SqlResult<Expr> {
        let outer = outer.ok_or_else(misplaced)?;
        let (matches, unknown) = match self.spell_out(any, outer, guards)? {
            Spelling::Parts { matches, unknown } => (matches, unknown),
            Spelling::Value(holds) => return Ok(holds),
        };
        let matches = self.has_rows(matches, Some(outer), guards)?;
        let unknown = self.replace(unknown, Some(outer), guards)?;
        when(matches, lit(true)).when(!unknown, lit(false)).end().explained()
    }

    fn spell_out(&mut self, any: &SetComparison, outer: &mut Outer, guards: &Guards) -> SqlResult<Spelling> {
        let members = self.unnest((*any.subquery.subquery).clone())?;
        refuse(
            is_volatile(&members) || any.expr.is_volatile(),
            "random() together with IN, ANY or ALL and a subquery",
        )?;
        let mut value = self.replace((*any.expr).clone(), Some(outer), guards)?;
        if can_fail(&value) {
            value = outer.at_hand(guards, &mut self.copying)?.around(value);
        }
        let data_type = value.get_type(outer.joined.schema()).explained()?;
        let probe = self.attribute("probe", Type::Bool);
        outer.joined = extend(outer.joined.clone(), vec![probe.defined_as(value.clone())])?;
        outer.rows = if value.column_refs().iter().all(|id| outer.rows.schema().has_column(id)) {
            extend(outer.rows.clone(), vec![probe.defined_as(value)])?
        } else {
            outer.joined = share(outer.joined.clone())?;
            outer.joined.clone()
        };
        let member = only_column(&members);
        let holds = binary_expr(out_ref_col(data_type, probe.id.clone()), any.op, member.clone());
        if is_correlated(&members) && varies_anywhere(&members) {
            return self.in_one_pass(members, holds, outer, guards).map(Spelling::Value);
        }
        let members = share(members)?;
        self.count_copy(&members)?;
        self.count_copy(&members)?;
        let has_null = exists(Arc::new(filtered(members.clone(), vec![member.is_null()])?));
        let unknown = has_null.or(probe.expr().is_null().and(exists(Arc::new(members.clone()))));
        Ok(Spelling::Parts { matches: filtered(members, vec![holds])?, unknown })
    }

    /// Whether `holds` is true of any member. The parts would each be run for the outer rows apart, and could not share.
    fn in_one_pass(
        &mut self,
        members: LogicalPlan,
        holds: Expr,
        outer: &mut Outer,
        guards: &Guards,
    ) -> SqlResult<Expr> {
        let (unknown, certain) = (lit(1_i64), lit(2_i64));
        let rank = when(holds.clone(), certain.clone()).when(holds.is_null(), unknown).end().explained()?;
        let best = self.attribute("best", Type::Int8).defined_as(max(rank));
        let best =
            self.value_of(build(members, |plan| plan.aggregate(Vec::<Expr>::new(), [best]))?, Some(outer), guards)?;
        when(best.clone().is_null(), lit(false)).when(best.eq(certain), lit(true)).end().explained()
    }

    fn left_join(&mut self, outer: Option<&mut Outer>, inner: LogicalPlan, guards: &Guards) -> SqlResult<()> {
        let outer = outer.ok_or_else(misplaced)?;
        let guards = if rows_can_fail(&inner) { outer.at_hand(guards, &mut self.copying)? } else { Guards::default() };
        let (inner, on) = self.for_each_row(&outer.rows, inner, &guards, Source::Least)?;
        outer.joined = build(outer.joined.clone(), |plan| plan.join_on(inner, JoinType::Left, on))?;
        Ok(())
    }
}

/// Whether `rows` come straight from an aggregate, as those of a HAVING do.
fn are_groups(rows: &LogicalPlan) -> bool {
    matches!(rows, LogicalPlan::Projection(shown) if matches!(*shown.input, LogicalPlan::Aggregate(_)))
}

/// Has each plain condition that can fail asked only where an earlier one holds whose subqueries stand alone. PostgreSQL takes
/// such a subquery for a constant. `may_guard` is given a guard and a condition.
fn guarded_by_subqueries(conditions: Vec<Expr>, may_guard: impl Fn(&Expr, &Expr) -> bool) -> Vec<Expr> {
    let needs_join = |node: &Expr| {
        Ok(matches!(node, Expr::Exists(_) | Expr::SetComparison(_))
            || matches!(node, Expr::ScalarSubquery(_)) && !columns_used(node).is_empty())
    };
    let mut guards = Guards::default();
    let guarded = |condition: Expr| {
        if !has_subquery(&condition) {
            let own = guards.exprs().iter().filter(|guard| can_fail(&condition) && may_guard(guard, &condition));
            return own.cloned().fold(Guards::default(), Guards::and).around(condition);
        }
        if matches!(condition.exists(needs_join), Ok(false))
            && !has_varying_argument(&condition)
            && !can_fail(&condition)
        {
            guards = guards.clone().and(condition.clone());
        }
        condition
    };
    conditions.into_iter().map(guarded).collect()
}

/// Whether one table beneath `rows` has all the columns of these conditions, so that neither can be a join's key. Only
/// there does PostgreSQL too ask them in order.
fn are_of_one_table(rows: &LogicalPlan, conditions: [&Expr; 2]) -> bool {
    let columns = Vec::from_iter(conditions.into_iter().flat_map(Expr::column_refs));
    let has_all_alone = |node: &LogicalPlan| {
        let has_join = || count_nodes(node, |it| matches!(it, LogicalPlan::Join(_))) > 0;
        columns.iter().all(|id| node.schema().has_column(id)) && !has_join()
    };
    count_nodes(rows, has_all_alone) > 0
}

/// Whether `plan` may run as a query of its own: it shares no rows with the one around it, and equal values give equal results.
fn stands_apart(plan: &LogicalPlan) -> bool {
    let shares_rows = count_nodes(plan, |node| matches!(node, LogicalPlan::MaterializedCte(_))) > 0;
    !shares_rows && !reads_work_table(plan) && !is_volatile(plan)
}

pub fn is_guarding_coalesce(call: &ScalarFunction) -> bool {
    call.func.inner().downcast_ref::<Operation>().is_some_and(Operation::is_coalesce)
        && call.args.iter().any(has_subquery)
        && call.args[1..].iter().any(can_fail)
}

/// `a OR (NULL AND b)` is true only where `a` is.
fn without_unknown(condition: Expr) -> Expr {
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right })
            if let Expr::BinaryExpr(BinaryExpr { left: first, op: Operator::And, .. }) = &*right
                && first.as_literal().is_some_and(|it| it.is_null()) =>
        {
            *left
        }
        condition => condition,
    }
}

pub fn has_subquery(expr: &Expr) -> bool {
    let is_subquery =
        |expr: &Expr| Ok(matches!(expr, Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::SetComparison(_)));
    matches!(expr.exists(is_subquery), Ok(true))
}

fn only_column(plan: &LogicalPlan) -> Expr {
    Expr::Column(plan.schema().qualified_field(0).into())
}

fn misplaced() -> SqlError {
    SqlError::unsupported("this subquery in an outer join's condition")
}
