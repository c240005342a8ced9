//! A tree of joins, taken apart into inputs and conditions so that it can be put together in another shape.
//!
//! Inner joins may come in any order, with each condition at the first join that has its columns. A left, semi or anti join
//! does something to each row of its left side by itself. So its right side is an *attached* input, which may be joined, by
//! that join's own conditions, to any set of inputs that has what those conditions read.
//!
//! From `a = b` and `b = c` it also follows that `a = c`, so `a` and `c` may be joined first.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, DFSchema, JoinConstraint, JoinType, NullEquality, Result};
use datafusion::logical_expr::expr_rewriter::replace_col;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Filter, Join, LogicalPlan, Projection};

use crate::functions::fence::is_fence;

/// A set of inputs, with a bit for each.
pub type Inputs = u64;

/// Further joins of a tree are inputs, and are ordered by themselves.
const JOINS_MAX: usize = 31;

pub struct Graph {
    pub inputs: Vec<Input>,
    /// Of the inner joins, other than equalities.
    pub conditions: Vec<Part>,
    /// Each is expressions that the inner joins require to be equal.
    pub classes: Vec<Vec<Part>>,
    /// The columns of the plan that was taken apart, from those of the inputs.
    outputs: Vec<Expr>,
}

pub struct Input {
    pub plan: LogicalPlan,
    pub attachment: Option<Attachment>,
}

pub struct Attachment {
    pub kind: JoinType,
    /// The other inputs that its conditions read.
    pub needs: Inputs,
    /// The attached input's own expression is the second of each.
    pub keys: Vec<(Part, Expr)>,
    pub filter: Option<Expr>,
}

/// An expression, and the inputs that it reads.
#[derive(Clone)]
pub struct Part {
    pub expr: Expr,
    pub reads: Inputs,
}

impl Part {
    pub fn is_within(&self, inputs: Inputs) -> bool {
        self.reads & !inputs == 0
    }
}

pub enum Shape {
    Input(usize),
    /// The side that is held in memory, and the side that streams past it.
    Join(Arc<Shape>, Arc<Shape>),
}

impl Graph {
    /// `None` unless `plan` is a join that can be taken apart.
    pub fn of(plan: &LogicalPlan) -> Option<Graph> {
        // Copies of a subquery have the same columns, and cannot be told apart in one graph.
        [JOINS_MAX, 1].into_iter().find_map(|joins_left| {
            let mut pieces = Pieces { joins_left, ..Pieces::default() };
            movable(plan).filter(|_| !matches!(plan, LogicalPlan::Projection(_)))?;
            pieces.take_apart(plan);
            pieces.into_graph(plan.schema())
        })
    }

    /// The attachment of the one input in `inputs`.
    pub fn attachment(&self, inputs: Inputs) -> Option<&Attachment> {
        self.inputs[inputs.trailing_zeros() as usize].attachment.as_ref().filter(|_| inputs.is_power_of_two())
    }

    pub fn build(&self, shape: &Shape) -> Result<LogicalPlan> {
        projected(self.assemble(shape)?.0, self.outputs.clone())
    }

    /// Every condition that reads only the result's inputs holds in it, unless it is a lone attached input.
    fn assemble(&self, shape: &Shape) -> Result<(LogicalPlan, Inputs)> {
        let (held, streamed) = match shape {
            Shape::Join(held, streamed) => (self.assemble(held)?, self.assemble(streamed)?),
            &Shape::Input(index) => {
                let Input { plan, attachment } = &self.inputs[index];
                let conditions = if attachment.is_none() { self.newly_met(1 << index, &[]).1 } else { Vec::new() };
                return Ok((filtered(plan.clone(), conditions)?, 1 << index));
            }
        };
        let inputs = held.1 | streamed.1;
        let join = |kind, keys, filter| {
            let (left, right, nulls) = (Arc::new(held.0), Arc::new(streamed.0), NullEquality::NullEqualsNothing);
            Join::try_new(left, right, keys, filter, kind, JoinConstraint::On, nulls, false).map(LogicalPlan::Join)
        };
        let plan = match (self.attachment(held.1), self.attachment(streamed.1)) {
            (_, Some(Attachment { kind, keys, filter, .. })) => {
                let keys = keys.iter().map(|(other, own)| (other.expr.clone(), own.clone())).collect();
                filtered(join(*kind, keys, filter.clone())?, self.newly_met(inputs, &[held.1]).1)?
            }
            (Some(Attachment { kind, keys, filter, .. }), _) => {
                let keys = keys.iter().map(|(other, own)| (own.clone(), other.expr.clone())).collect();
                filtered(join(kind.swap(), keys, filter.clone())?, self.newly_met(inputs, &[streamed.1]).1)?
            }
            (None, None) => {
                let (keys, conditions) = self.newly_met(inputs, &[held.1, streamed.1]);
                join(JoinType::Inner, keys, conjunction(conditions))?
            }
        };
        Ok((plan, inputs))
    }

    /// What must be required of `inputs`, given that all holds within each of `sides`: pairs of keys if there are two
    /// sides, and other conditions.
    fn newly_met(&self, inputs: Inputs, sides: &[Inputs]) -> (Vec<(Expr, Expr)>, Vec<Expr>) {
        let is_new = |part: &&Part| part.is_within(inputs) && !sides.iter().any(|&side| part.is_within(side));
        let mut conditions: Vec<_> = self.conditions.iter().filter(is_new).map(|part| part.expr.clone()).collect();
        let mut keys = Vec::new();
        for class in &self.classes {
            let mut equals: Vec<_> =
                sides.iter().filter_map(|&side| class.iter().find(|it| it.is_within(side))).collect();
            if let [held, streamed] = equals[..] {
                keys.push((held.expr.clone(), streamed.expr.clone()));
                equals.pop();
            }
            equals.extend(class.iter().filter(is_new));
            conditions.extend(equals.windows(2).map(|pair| pair[0].expr.clone().eq(pair[1].expr.clone())));
        }
        (keys, conditions)
    }
}

/// The same rows with the sides exchanged, which even a join that is in no graph allows.
pub fn mirrored(join: Join) -> Result<LogicalPlan> {
    let Join { left, right, on, filter, join_type, join_constraint, schema, null_equality, null_aware, .. } = join;
    let on = on.into_iter().map(|(left, right)| (right, left)).collect();
    let join = Join::try_new(right, left, on, filter, join_type.swap(), join_constraint, null_equality, null_aware)?;
    projected(LogicalPlan::Join(join), schema.columns().into_iter().map(Expr::Column).collect())
}

fn projected(plan: LogicalPlan, columns: Vec<Expr>) -> Result<LogicalPlan> {
    Projection::try_new(columns, Arc::new(plan)).map(LogicalPlan::Projection)
}

fn filtered(plan: LogicalPlan, conditions: Vec<Expr>) -> Result<LogicalPlan> {
    let Some(condition) = conjunction(conditions) else { return Ok(plan) };
    Filter::try_new(condition, Arc::new(plan)).map(LogicalPlan::Filter)
}

/// The join that `plan` is, perhaps beneath a choice of columns and rows, if its conditions may be asked anywhere.
fn movable(plan: &LogicalPlan) -> Option<&Join> {
    use JoinType::{Inner, Left, LeftAnti, LeftSemi, Right};
    let is_plain = |expr: &Expr| {
        matches!(expr.exists(|part| Ok(part.is_volatile_node() || matches!(part, Expr::ScalarSubquery(_)))), Ok(false))
    };
    let is_key = |expr: &Expr| is_plain(expr) && expr.any_column_refs();
    match plan {
        LogicalPlan::Join(join) => Some(join).filter(|join| {
            matches!(join.join_type, Inner | Left | Right | LeftSemi | LeftAnti)
                && join.null_equality == NullEquality::NullEqualsNothing
                && !join.null_aware
                && join.on.iter().all(|(left, right)| is_key(left) && is_key(right))
                && join.filter.as_ref().is_none_or(|filter| !filter.is_volatile())
        }),
        LogicalPlan::Filter(filter) if is_plain(&filter.predicate) && !is_fence(plan) => movable(&filter.input),
        LogicalPlan::Projection(only) if only.expr.iter().all(|it| as_column(it).is_some()) => movable(&only.input),
        _ => None,
    }
}

fn as_column(expr: &Expr) -> Option<&Column> {
    match expr {
        Expr::Alias(alias) => as_column(&alias.expr),
        _ => expr.try_as_col(),
    }
}

#[derive(Default)]
struct Pieces<'a> {
    /// Each with the join that attaches it, if one does.
    inputs: Vec<(&'a LogicalPlan, Option<&'a Join>)>,
    conditions: Vec<&'a Expr>,
    equalities: Vec<&'a (Expr, Expr)>,
    /// New names that are given to columns between the joins, each with the old one. The lowest come first.
    renamed: Vec<(Column, &'a Column)>,
    joins_left: usize,
}

impl<'a> Pieces<'a> {
    fn take_apart(&mut self, plan: &'a LogicalPlan) {
        match plan {
            _ if self.joins_left == 0 || movable(plan).is_none() => self.inputs.push((plan, None)),
            LogicalPlan::Join(join) => {
                self.joins_left -= 1;
                let (kept, other) = if join.join_type == JoinType::Right {
                    (&join.right, &join.left)
                } else {
                    (&join.left, &join.right)
                };
                if join.join_type == JoinType::Inner || join.join_type.is_outer() && self.rejects_nulls_of(other) {
                    self.equalities.extend(&join.on);
                    self.take_apart(kept);
                    self.take_apart(other);
                    self.conditions.extend(join.filter.iter().flat_map(split_conjunction));
                } else {
                    self.take_apart(kept);
                    self.inputs.push((other, Some(join)));
                }
            }
            LogicalPlan::Filter(filter) => {
                self.take_apart(&filter.input);
                self.conditions.extend(split_conjunction(&filter.predicate));
            }
            LogicalPlan::Projection(projection) => {
                self.take_apart(&projection.input);
                let names = projection.schema.columns().into_iter().zip(projection.expr.iter().filter_map(as_column));
                self.renamed.extend(names.filter(|(new, old)| new != *old));
            }
            _ => unreachable!("nothing else is movable"),
        }
    }

    /// Whether a join that has been met has one of the plan's columns as a key. An outer join's rows of NULLs then match nothing.
    fn rejects_nulls_of(&self, plan: &LogicalPlan) -> bool {
        let mut keys = self.equalities.iter().flat_map(|(left, right)| [left, right]).filter_map(Expr::try_as_col);
        keys.any(|column| plan.schema().has_column(column))
    }

    /// `None` if a column does not come from exactly one input.
    fn into_graph(self, schema: &DFSchema) -> Option<Graph> {
        let mut owners = HashMap::<Column, Inputs>::new();
        for (index, (plan, _)) in self.inputs.iter().enumerate() {
            for column in plan.schema().columns() {
                owners.insert(column, 1 << index).is_none().then_some(())?;
            }
        }
        let mut origins = HashMap::<&Column, &Column>::new();
        for (new, old) in &self.renamed {
            let origin = origins.get(old).copied().unwrap_or(old);
            (!owners.contains_key(new) && origins.insert(new, origin).is_none()).then_some(())?;
        }
        let part = |expr: &Expr| {
            let expr = replace_col(expr.clone(), &origins).ok()?;
            let reads =
                expr.column_refs().into_iter().try_fold(0, |reads, column| Some(reads | owners.get(column)?))?;
            Some(Part { expr, reads })
        };
        let mut inputs = Vec::new();
        for (index, &(plan, join)) in self.inputs.iter().enumerate() {
            let attachment = match join {
                Some(join) => Some(attachment(join, 1 << index, part)?),
                None => None,
            };
            inputs.push(Input { plan: plan.clone(), attachment });
        }
        let mut classes: Vec<Vec<Part>> = Vec::new();
        for (left, right) in self.equalities {
            let mut class: Vec<Part> = Vec::new();
            for part in [part(left)?, part(right)?] {
                let has_it = |class: &Vec<Part>| class.iter().any(|member| member.expr == part.expr);
                match classes.iter().position(has_it) {
                    Some(known) => class.extend(classes.remove(known)),
                    None if has_it(&class) => {}
                    None => class.push(part),
                }
            }
            classes.push(class);
        }
        // One that reads nothing is asked of the first input, which is never attached.
        let condition = |expr| part(expr).map(|it| Part { reads: it.reads.max(1), ..it });
        let output = |column: Column| match origins.get(&column) {
            Some(&origin) => Expr::from(origin.clone()).alias_qualified(column.relation, column.name),
            None => column.into(),
        };
        let outputs = schema.columns().into_iter().map(output).collect();
        Some(Graph {
            inputs,
            conditions: self.conditions.into_iter().map(condition).collect::<Option<_>>()?,
            classes,
            outputs,
        })
    }
}

fn attachment(join: &Join, own: Inputs, part: impl Fn(&Expr) -> Option<Part>) -> Option<Attachment> {
    let is_mirrored = join.join_type == JoinType::Right;
    let pairs = join.on.iter().map(|(left, right)| if is_mirrored { (right, left) } else { (left, right) });
    let keys: Vec<_> = pairs.map(|(other, own)| Some((part(other)?, own.clone()))).collect::<Option<_>>()?;
    let filter = join.filter.as_ref().map_or(Some(None), |filter| part(filter).map(Some))?;
    let filter_reads = filter.as_ref().map_or(0, |filter| filter.reads);
    let needs = keys.iter().fold(filter_reads, |needs, (other, _)| needs | other.reads) & !own;
    let kind = if is_mirrored { JoinType::Left } else { join.join_type };
    Some(Attachment { kind, needs, keys, filter: filter.map(|filter| filter.expr) })
}
