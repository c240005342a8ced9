//! An aggregate may be made of several, which each get a copy of its arguments and its filter. A copy of `random()` would be
//! drawn anew. So whatever is volatile there is computed once, as a column of the rows that the aggregate is fed.
//!
//! DataFusion also computes the arguments before it applies the filter, so here those that can fail are [guarded](super::guards).

use datafusion::logical_expr::{Expr, LogicalPlan};
use freshet_sql::scalar::Purpose;
use freshet_types::{SqlResult, Type};

use super::Binder;
use super::aggregate::Feed;
use super::guards::{self, Guards};
use super::relation::{Attribute, Typed, extend};
use super::shared::has_varying_argument;

impl Binder<'_> {
    pub fn draw_once(&mut self, args: &[Typed], feed: &mut Feed) -> SqlResult<Vec<Typed>> {
        let can_fail =
            args.iter().map(|arg| &arg.expr).chain(feed.order.iter().map(|sort| &sort.expr)).any(guards::can_fail);
        if let Some(filter) =
            feed.filter.take_if(|filter| filter.is_volatile() || can_fail && has_varying_argument(filter))
        {
            feed.filter = Some(self.drawn(filter, Type::Bool, feed)?);
        }
        let mut args = args.to_vec();
        let guards = feed.filter.iter().fold(Guards::default(), |none, filter| none.and(filter.clone()));
        let needs_guard = |value: &Expr| !guards.is_empty() && guards::can_fail(value);
        let mut is_argument = vec![false; feed.order.len()];
        for arg in &mut args {
            // An ORDER BY that is written like an argument means that argument.
            let key = if feed.order.is_empty() { None } else { self.key(Purpose::Order, arg.clone()).ok() };
            if arg.expr.is_volatile() {
                arg.expr = self.drawn(guards.around(arg.expr.clone()), arg.ty, feed)?;
            } else if needs_guard(&arg.expr) {
                arg.expr = guards.around(arg.expr.clone());
            }
            for (sort, is_argument) in feed.order.iter_mut().zip(&mut is_argument) {
                if Some(&sort.expr) == key.as_ref() {
                    (sort.expr, *is_argument) = (self.key(Purpose::Order, arg.clone())?, true);
                }
            }
        }
        for (sort, is_argument) in feed.order.iter_mut().zip(is_argument) {
            if !is_argument && needs_guard(&sort.expr) {
                sort.expr = guards.around(sort.expr.clone());
            }
        }
        Ok(args)
    }

    fn drawn(&mut self, value: Expr, ty: Type, feed: &Feed) -> SqlResult<Expr> {
        self.count_relations(1)?;
        let (column, scope) = (self.attribute("drawn", ty), self.scope());
        let drawn = if feed.window.is_some() { &mut scope.drawn_for_windows } else { &mut scope.drawn_for_groups };
        drawn.push((column.clone(), value));
        Ok(column.expr())
    }
}

/// One may use another that is before it.
pub fn with_drawn(plan: LogicalPlan, drawn: Vec<(Attribute, Expr)>) -> SqlResult<LogicalPlan> {
    drawn.into_iter().try_fold(plan, |plan, (column, value)| extend(plan, vec![column.defined_as(value)]))
}
