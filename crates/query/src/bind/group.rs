//! GROUP BY and DISTINCT. Rows are grouped by the comparable form of each key; where that is not the
//! key itself, the group shows the first value that it met.

use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::functions_aggregate::count::count;
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use freshet_sql::scalar::Purpose;
use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};

use super::drawn::with_drawn;
use super::keys::{GroupKeys, Key, ambiguous_key};
use super::relation::{Attribute, Relation, build, extend};
use super::scope::columns_used;
use super::shared::{has_varying_argument, share};
use super::{Binder, refuse};
use crate::columns;
use crate::error::{Explained, external};
use crate::functions::any_value;
use crate::functions::comparable::sorts_as_stored;
use crate::functions::fence::fenced;
use crate::functions::first_row::first_row;

/// How to ask of a group what was asked of a row.
pub struct Grouping {
    keys: Vec<(Expr, Attribute)>,
    ungrouped: Vec<Attribute>,
    ambiguous: Vec<Expr>,
}

impl Binder<'_> {
    /// Groups `plan`, and computes the aggregates of the current scope.
    pub fn group(&mut self, plan: LogicalPlan, by: GroupKeys) -> SqlResult<(LogicalPlan, Grouping)> {
        let (mut keys, mut computed) = (Vec::new(), Vec::new());
        for Key { value, .. } in by.keys {
            let mut column = Attribute { collation: value.collation.clone(), ..self.attribute("key", value.ty) };
            match &value.expr {
                Expr::Column(id) => column.id = id.clone(),
                expr => computed.push(column.defined_as(expr.clone())),
            }
            keys.push((value.expr, column));
        }
        let drawn = std::mem::take(&mut self.scope().drawn_for_groups);
        let has_drawn = !drawn.is_empty();
        let mut plan = with_drawn(extend(plan, computed)?, drawn)?;
        if self.scope().groupings.iter().flat_map(|(_, args)| args).any(|arg| by.ambiguous.contains(arg)) {
            return Err(ambiguous_key());
        }
        if by.sets.len() > 1 {
            let varies = has_drawn || self.scope().aggregates.iter().any(|(_, call)| has_varying_argument(call));
            refuse(varies, "aggregating random(), or a subquery whose rows can vary, under several grouping sets")?;
            plan = share(self.unnest(plan)?)?;
        }

        let position = |id: &Column| keys.iter().position(|(_, key)| key.id == *id);
        let in_every_set =
            |id: &Column| position(id).is_some_and(|index| by.sets.iter().all(|set| set.contains(&index)));
        // An equal constant anywhere in the select list, even in a formula of ours, would become NULL with it.
        let is_lapsing_constant =
            |(expr, key): &(Expr, Attribute)| expr.as_literal().is_some() && !in_every_set(&key.id);
        refuse(keys.iter().any(is_lapsing_constant), "a constant in only some grouping sets")?;
        let mut others = self.scope().attributes.clone();
        others.retain(|column| position(&column.id).is_none());
        let is_determined = |column: &&Attribute| column.key.as_ref().is_some_and(|key| key.iter().all(&in_every_set));
        let (mut carried, ungrouped): (Vec<_>, Vec<_>) = others.iter().partition(is_determined);
        carried.sort_by_key(|column| &column.id);
        carried.dedup_by_key(|column| &column.id);
        // `a IS NOT NULL` is bound as `NOT (a IS NULL)`, and would become NULL with that key although `a` remains.
        let is_grouped =
            |part: &Expr| keys.iter().any(|key| key.0 == *part) || carried.iter().any(|it| it.expr() == *part);
        let is_lapsing_test = |(expr, key): &(Expr, Attribute)| {
            let tests_a_key = || matches!(expr.exists(|part| Ok(part != expr && is_grouped(part))), Ok(true));
            key.ty == Type::Bool && !in_every_set(&key.id) && tests_a_key()
        };
        refuse(keys.iter().any(is_lapsing_test), "a condition on another key in only some grouping sets")?;

        let mut all = self.group_once(plan.clone(), &keys, &by.sets[0], &carried)?;
        for set in &by.sets[1..] {
            self.count_copy(&plan)?;
            let next = self.group_once(plan.clone(), &keys, set, &carried)?;
            all = build(all, |plan| plan.union(next))?;
        }
        if by.sets.len() > 1 {
            all = fenced(all).explained()?;
        }
        Ok((all, Grouping { ungrouped: ungrouped.into_iter().cloned().collect(), keys, ambiguous: by.ambiguous }))
    }

    /// Groups by the keys in `set`, and shows NULL for the others.
    fn group_once(
        &mut self,
        plan: LogicalPlan,
        keys: &[(Expr, Attribute)],
        set: &[usize],
        carried: &[&Attribute],
    ) -> SqlResult<LogicalPlan> {
        let (mut grouped, mut shown) = (Vec::new(), Vec::new());
        for (index, (_, key)) in keys.iter().enumerate() {
            if set.contains(&index) {
                grouped.push(key.clone());
                shown.push(key.expr());
            } else {
                shown.push(key.defined_as(lit(columns::scalar(&Value::Null, key.ty)?)));
            }
        }
        let (mut plan, group_by, mut aggregates) = self.keyed(plan, &grouped)?;
        let scope = self.scope();
        for (repeat, values) in &scope.repeats {
            let numbered = first_row([&group_by[..], values].concat());
            plan = build(plan, |plan| plan.window([repeat.defined_as(numbered)]))?;
        }
        for (result, call) in &scope.aggregates {
            aggregates.push(result.defined_as(call.clone()));
            shown.push(result.expr());
        }
        for column in carried {
            aggregates.push(any_value(column));
            shown.push(column.expr());
        }
        for (result, args) in &scope.groupings {
            let bit = |bits: i64, arg: &Expr| {
                Some(bits << 1 | i64::from(!set.contains(&keys.iter().position(|(key, _)| key == arg)?)))
            };
            let message = "arguments to GROUPING must be grouping expressions of the associated query level";
            let bits = args.iter().try_fold(0, bit).ok_or_else(|| SqlError::new(SqlState::GROUPING_ERROR, message))?;
            shown.push(result.defined_as(lit(bits)));
        }
        // DataFusion's count(DISTINCT x) cannot spill, and grouping by x can.
        if let ([(result, Expr::AggregateFunction(call))], [_]) = (&scope.aggregates.clone()[..], &aggregates[..])
            && call.params.distinct
            && call.params.filter.is_none()
        {
            let value = self.attribute("value", Type::Bytea);
            let with_value = [&group_by[..], &[value.expr()]].concat();
            plan = extend(plan, vec![value.defined_as(call.params.args[0].clone())])?;
            plan = build(plan, |plan| plan.aggregate(with_value, Vec::<Expr>::new()))?;
            aggregates = vec![result.defined_as(count(value.expr()))];
        }
        if group_by.is_empty() && aggregates.is_empty() {
            aggregates.push(count(lit(1)));
        }
        build(plan, |plan| plan.aggregate(group_by, aggregates)?.project(shown))
    }

    pub fn distinct(&mut self, relation: Relation) -> SqlResult<Relation> {
        let (plan, group_by, aggregates) = self.keyed(relation.plan, &relation.attributes)?;
        let shown = relation.attributes.iter().map(Attribute::expr);
        let plan = build(plan, |plan| plan.aggregate(group_by, aggregates)?.project(shown))?;
        Ok(Relation { plan, attributes: relation.attributes })
    }

    /// The input, keys and aggregates of a grouping that keeps `columns` under their ids.
    fn keyed(&mut self, plan: LogicalPlan, columns: &[Attribute]) -> SqlResult<(LogicalPlan, Vec<Expr>, Vec<Expr>)> {
        let (mut computed, mut group_by, mut aggregates) = (Vec::new(), Vec::new(), Vec::new());
        for column in columns {
            if sorts_as_stored(column.ty) && self.collation_for(Purpose::Equality, &column.typed())?.is_none() {
                group_by.push(column.expr());
            } else {
                let key = self.attribute("key", Type::Bytea);
                computed.push(key.defined_as(self.key(Purpose::Equality, column.typed())?));
                group_by.push(key.expr());
                aggregates.push(any_value(column));
            }
        }
        Ok((extend(plan, computed)?, group_by, aggregates))
    }
}

fn any_value(column: &Attribute) -> Expr {
    column.defined_as(any_value::any_value(column.expr()))
}

impl Grouping {
    pub fn rewrite(&self, expr: Expr) -> SqlResult<Expr> {
        let rewritten = expr.transform_down(|expr| {
            if let Some((_, column)) = self.keys.iter().find(|(key, _)| *key == expr) {
                return Ok(Transformed::new(column.expr(), true, TreeNodeRecursion::Jump));
            }
            if self.ambiguous.contains(&expr) {
                return Err(external(ambiguous_key()));
            }
            if self.ambiguous.iter().any(|key| leading_parts(key, &expr).is_some()) {
                return Err(external(ambiguous_key()));
            }
            columns_used(&expr).iter().try_for_each(|id| self.check(id)).map_err(external)?;
            Ok(self.with_leading_key(expr))
        });
        Ok(rewritten.explained()?.data)
    }

    /// Finds a key `a || b` in `a || b || c`, which is bound as one call. The key's other parts become empty.
    fn with_leading_key(&self, mut expr: Expr) -> Transformed<Expr> {
        let leading = self.keys.iter().filter_map(|(key, column)| Some((leading_parts(key, &expr)?, column)));
        let (Some((parts, column)), Expr::ScalarFunction(call)) = (leading.max_by_key(|it| it.0), &mut expr) else {
            return Transformed::no(expr);
        };
        let empty = columns::scalar(&Value::Text(String::new()), Type::Text).expect("text is a scalar");
        call.args[..parts].fill(lit(empty));
        call.args[0] = column.expr();
        Transformed::yes(expr)
    }

    fn check(&self, id: &Column) -> SqlResult<()> {
        let Some(column) = self.ungrouped.iter().rfind(|column| column.id == *id) else { return Ok(()) };
        let name = column.table.iter().chain([&column.name]).cloned().collect::<Vec<_>>().join(".");
        let message =
            format!("column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function");
        Err(SqlError::new(SqlState::GROUPING_ERROR, message))
    }
}

/// How many parts `key` has, if it is a concatenation with which the concatenation `expr` begins.
fn leading_parts(key: &Expr, expr: &Expr) -> Option<usize> {
    let (Expr::ScalarFunction(key), Expr::ScalarFunction(call)) = (key, expr) else { return None };
    (key.name() == "||" && call.name() == "||" && call.args.starts_with(&key.args)).then_some(key.args.len())
}
