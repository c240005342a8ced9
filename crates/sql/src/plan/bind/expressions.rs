//! Expressions. The scalar binder does the work, and asks here about the nodes that only a query
//! can have: columns, aggregates and subqueries. Each of those becomes a slot.

use std::mem::{swap, take};

use freshet_types::{SqlError, SqlResult, Type};
use freshet_value::cast::Coercion;
use freshet_value::compare::Comparison;
use freshet_value::locale::Derivation;
use sqlparser::ast::{self, SelectItem};

use super::draws::is_draw;
use super::{Block, QueryBinder};
use crate::namespace::PG_CATALOG;
use crate::plan::output::Item;
use crate::plan::reads::{Meaning, TableRead};
use crate::plan::tree::{Admits, Condition, Slot, Source, Subquery, Usage};
use crate::plan::walk::{conjuncts, each_part, renumber_sets};
use crate::plan::{refuse, simplified_exists};
use crate::routines::{Caller, RoutineUse};
use crate::scalar::{
    Asked, Binder, Expr, Purpose, SetSource, Typed, comparison_type, name_in_schema, row_fields, unparenthesized,
};

/// How deep a subquery or an aggregate may lie. Binding recurses, and the scalar binder counts
/// only the nodes of one expression.
const DEPTH_MAX: usize = 64;
/// What a level of queries counts for, in nodes.
const QUERY_DEPTH: usize = 4;

impl<'a> QueryBinder<'a> {
    /// Binds an expression, whose type may be left open.
    pub(super) fn expr(&mut self, expr: &ast::Expr) -> SqlResult<Typed> {
        self.with_columns(|scalar| scalar.bind(expr))
    }

    /// Lends out a scalar binder that sees the query's columns, to bind one value.
    pub(super) fn with_columns(&mut self, bind: impl FnOnce(&mut Binder<'_>) -> SqlResult<Typed>) -> SqlResult<Typed> {
        let mut scalar = self.scalar_binder();
        scalar.parameters.clone_from(&self.parameters);
        scalar.column_types.clone_from(&self.enums);
        scalar.resolver = Some(Box::new(|asked, depth, parameters| {
            let node = match asked {
                Asked::Node(node) => node,
                Asked::Row(alias, shape) => {
                    *shape = self.row_shape(alias);
                    return Ok(None);
                }
            };
            swap(parameters, &mut self.parameters);
            let resolved = self.resolve(node, depth);
            swap(parameters, &mut self.parameters);
            resolved
        }));
        let mut value = bind(&mut scalar)?;
        let (calls_source, uses) = (!scalar.routine_uses.is_empty(), TableRead::take_from(&mut scalar));
        let (inferred, sets, _) = scalar.finish();
        self.runs_routines |= calls_source && !sets.is_empty();
        self.note_uses(uses);
        self.parameters = inferred;

        // The subqueries within it have had scalar binders, and sets, of their own meanwhile.
        let offset = self.sets.len();
        renumber_sets(&mut value.expr, offset);
        for mut set in sets {
            match &mut set {
                SetSource::List(members) => members.iter_mut().for_each(|member| renumber_sets(member, offset)),
                SetSource::Elements(array, _) => renumber_sets(array, offset),
                SetSource::Query(..) => return Err(SqlError::unsupported("this subquery here")),
            }
            self.sets.push(set);
        }
        each_part(&value.expr, &mut |part| {
            self.nodes += 1;
            self.draws += usize::from(is_draw(part));
            self.is_volatile |= part.is_volatile_call() && !is_draw(part);
            self.changes_settings |= matches!(part, Expr::Call(function, _) if function.name == "set_config");
            self.runs_routines |= matches!(part, Expr::Routine(..));
        });
        Ok(value)
    }

    /// Lends out a scalar binder that sees no columns, to convert values that are bound already.
    pub(super) fn convert<T>(&mut self, work: impl FnOnce(&mut Binder<'a>) -> SqlResult<T>) -> SqlResult<T> {
        let mut scalar = self.scalar_binder();
        (scalar.parameters, scalar.sets) = (take(&mut self.parameters), take(&mut self.sets));
        let outcome = work(&mut scalar);
        self.runs_routines |= !scalar.routine_uses.is_empty();
        self.note_uses(TableRead::take_from(&mut scalar));
        (self.parameters, self.sets, _) = scalar.finish();
        outcome
    }

    fn note_uses(&mut self, uses: Vec<TableRead>) {
        self.reads.extend(uses.into_iter().map(|used| (used, 0..0)));
    }

    /// The calls of the source's functions since the statement had so many `reads`.
    pub(super) fn calls_since(&self, reads: usize) -> impl Iterator<Item = &RoutineUse> {
        self.reads[reads..].iter().filter_map(|(read, _)| match &read.meaning {
            Meaning::Routine(used) => Some(used),
            _ => None,
        })
    }

    pub(super) fn scalar_binder(&self) -> Binder<'a> {
        let mut scalar = Binder::new(&[], &[], &self.context.locale);
        scalar.labels = self.context.labels.as_deref();
        scalar.caller = Some(Caller { context: self.context, view: self.view, is_printed: self.within.is_some() });
        scalar.bound_calls = self.within.as_ref().map(|view| view.calls.clone()).unwrap_or_default();
        // A function's plans are kept for one search path each.
        scalar.search_path =
            (self.context.frame.depth > 0 && self.within.is_none()).then_some(&*self.context.session.search_path);
        scalar
    }

    /// A value in the form in which it is compared with others of the same expression.
    pub(super) fn key(&mut self, value: Typed, purpose: Purpose) -> SqlResult<Expr> {
        let ty = comparison_type([&value])?;
        let collation = self.convert(|scalar| scalar.collation_for(purpose, ty, [&value]))?;
        let has_twins = match value.ty.unwrap_or(ty) {
            Type::Numeric(Some(_)) | Type::Char(Some(_)) => false,
            Type::Numeric(_) | Type::Float4 | Type::Float8 | Type::Char(_) | Type::Interval => true,
            _ => !ty.key_is_exact(),
        };
        if purpose == Purpose::Equality && (has_twins || collation.is_some()) {
            let slots = self.needs([&value.expr]).slots;
            self.inexact_keys.extend(slots);
        }
        self.convert(|scalar| scalar.comparable(value, ty, collation))
    }

    pub(super) fn boolean(&mut self, expr: &ast::Expr) -> SqlResult<Expr> {
        let value = self.expr(expr)?;
        self.convert(|scalar| scalar.coerce(value, Type::Bool, Coercion::Assignment))
    }

    /// Binds a clause such as WHERE, and splits it at its ANDs.
    pub(super) fn conditions(&mut self, clause: Option<&ast::Expr>) -> SqlResult<Vec<Condition>> {
        let Some(clause) = clause else { return Ok(Vec::new()) };
        let (mut parts, outer) = (vec![clause], take(&mut self.conjuncts));
        while let Some(part) = parts.pop() {
            match unparenthesized(part) {
                ast::Expr::BinaryOp { left, op: ast::BinaryOperator::And, right } => parts.extend([&**left, &**right]),
                part => self.conjuncts.push(std::ptr::from_ref(part).addr()),
            }
        }
        let whole = self.boolean(clause);
        self.conjuncts = outer;
        let whole = whole?;
        Ok(conjuncts(&whole).into_iter().map(|expr| self.condition(expr.clone())).collect())
    }

    pub(super) fn condition(&self, expr: Expr) -> Condition {
        Condition::new(expr, &self.slots, &self.subqueries)
    }

    /// `None` leaves the node to the scalar binder.
    fn resolve(&mut self, node: &ast::Expr, depth: usize) -> SqlResult<Option<Typed>> {
        use ast::Expr::*;
        match node {
            Identifier(name) if self.is_only_variable(std::slice::from_ref(name)) => Ok(None),
            CompoundIdentifier(path) if self.is_only_variable(path) => Ok(None),
            Identifier(name) => self.column(std::slice::from_ref(name)).map(Some),
            CompoundIdentifier(path) => self.column(path).map(Some),
            Function(call) if let Some(over) = &call.over => {
                self.deeper(depth, |binder| binder.window(call, over)).map(Some)
            }
            Function(call) if let Some(name) = super::aggregates::name_of(call) => {
                self.deeper(depth, |binder| binder.aggregate(name, call, None)).map(Some)
            }
            Function(call) if !call.within_group.is_empty() => {
                self.deeper(depth, |binder| binder.within_group(call)).map(Some)
            }
            Function(call) if is_named(call, "grouping") => {
                self.deeper(depth, |binder| binder.grouping_call(call)).map(Some)
            }
            Function(call) if self.returns_set(call) => {
                self.deeper(depth, |binder| binder.set_in_outputs(call)).map(Some)
            }
            Function(ast::Function { name, args: ast::FunctionArguments::Subquery(query), .. })
                if name.to_string().eq_ignore_ascii_case("array") =>
            {
                self.deeper(depth, |binder| binder.array_subquery(query)).map(Some)
            }
            Function(call) if self.makes_json_of_rows(call) => {
                self.deeper(depth, |binder| binder.json_of_rows(call)).map(Some)
            }
            AnyOp { left, compare_op: ast::BinaryOperator::Eq, right, .. } if let Subquery(query) = &**right => {
                self.deeper(depth, |binder| Ok(Some(truth(binder.in_subquery(left, query)?, false))))
            }
            Subquery(query) => self.deeper(depth, |binder| binder.scalar_subquery(query)).map(Some),
            Exists { subquery, negated } => self.deeper(depth, |binder| {
                let (reads, block) = (binder.reads.len(), binder.settled_query(subquery)?);
                let may_guard = binder.calls_since(reads).any(RoutineUse::may_guard);
                refuse(&[(may_guard && simplified_exists(subquery).is_none(), "a call in this EXISTS here")])?;
                refuse(&[(may_guard && block.query.gathers(), "a call beside groups in an EXISTS here")])?;
                Ok(Some(truth(binder.add_subquery(block, Usage::Exists), *negated)))
            }),
            InSubquery { expr, subquery, negated: false }
                if let Some(row) = row_fields(expr)
                    && self.conjuncts.contains(&std::ptr::from_ref(node).addr()) =>
            {
                self.deeper(depth, |binder| Ok(Some(truth(binder.row_in_subquery(&row, subquery)?, false))))
            }
            InSubquery { expr, subquery, negated } => {
                self.deeper(depth, |binder| Ok(Some(truth(binder.in_subquery(expr, subquery)?, *negated))))
            }
            _ => Ok(None),
        }
    }

    /// Binds something that lies within `nodes` nodes of an expression, unless it is too deep.
    pub(super) fn deeper<T>(&mut self, nodes: usize, bind: impl FnOnce(&mut Self) -> SqlResult<T>) -> SqlResult<T> {
        let outer = self.depth;
        self.depth += nodes + QUERY_DEPTH;
        refuse(&[(self.depth > DEPTH_MAX, "so deep a subquery here")])?;
        let bound = bind(self);
        self.depth = outer;
        bound
    }

    fn scalar_subquery(&mut self, query: &ast::Query) -> SqlResult<Typed> {
        // An output that is this subquery would take its name from what the star stands for.
        let is_star = |item: &SelectItem| matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
        refuse(&[(query.body.as_select().is_some_and(|it| it.projection.iter().any(is_star)), "a star here")])?;
        let block = self.settled_query(query)?;
        let value = only_column(&block)?;
        Ok(Typed { expr: self.add_subquery(block, Usage::Scalar), ..value })
    }

    fn in_subquery(&mut self, value: &ast::Expr, query: &ast::Query) -> SqlResult<Expr> {
        let (block, slot) = (self.settled_query(query)?, self.new_slot(Slot::Member));
        let (value, member) = (self.expr(value)?, Typed { expr: Expr::Column(slot), ..only_column(&block)? });
        refuse(&[(member.collation == Derivation::Name, "IN of names here")])?;
        let test = self.equality(value, member)?;
        Ok(self.add_subquery(block, Usage::Any { member: slot, test }))
    }

    /// `(a, b) IN (SELECT …)` as an EXISTS, which is false where that would be NULL. So it must be one of a clause's conjuncts.
    fn row_in_subquery(&mut self, row: &[&ast::Expr], query: &ast::Query) -> SqlResult<Expr> {
        let (reads, Block { query, items }) = (self.reads.len(), self.settled_query(query)?);
        refuse(&[(items.len() != row.len(), "a row and a subquery of different widths")])?;
        refuse(&[(items.iter().any(|it| it.value.collation == Derivation::Name), "IN of names here")])?;
        let mut block = self.all_of(Source::Queries { arms: vec![query], admits: Admits::Any }, items)?;
        self.slots[block.query.tables[0].slots.clone()].fill(Slot::Column { is_used: true });
        for (value, Item { value: member, .. }) in row.iter().zip(take(&mut block.items)) {
            let value = self.expr(value)?;
            refuse(&[(!self.needs([&value.expr]).subqueries.is_empty(), "a subquery in this row here")])?;
            block.query.filter.push(self.equality(value, member)?);
        }
        refuse(&[(self.calls_since(reads).next().is_some(), "a call in this IN here")])?;
        Ok(self.add_subquery(block, Usage::Exists))
    }

    /// The condition `left = right`.
    pub(super) fn equality(&mut self, left: Typed, right: Typed) -> SqlResult<Condition> {
        let operands = self.convert(|scalar| {
            let left = scalar.vector_as_array(left)?;
            let ty = comparison_type([&left, &right])?;
            let collation = scalar.collation_for(Purpose::Equality, ty, [&left, &right])?;
            Ok([scalar.comparable(left, ty, collation)?, scalar.comparable(right, ty, collation)?])
        })?;
        Ok(self.condition(Expr::Compare { comparison: Comparison::Equal, operands: Box::new(operands) }))
    }

    fn array_subquery(&mut self, query: &ast::Query) -> SqlResult<Typed> {
        let block = self.settled_query(query)?;
        let element = only_column(&block)?;
        let collected = self.add_subquery(block, Usage::Array);
        let array = self.array_of(collected, &element)?;
        Ok(Typed { expr: self.call("array or empty", vec![array.clone()])?.expr, ..array })
    }

    /// Calls a scalar function by its name.
    pub(super) fn call(&mut self, name: &str, arguments: Vec<Typed>) -> SqlResult<Typed> {
        self.convert(|scalar| scalar.call(name, arguments))
    }

    /// Returns the expression that stands for the subquery's result.
    fn add_subquery(&mut self, Block { mut query, .. }: Block, usage: Usage) -> Expr {
        // Only the outputs of a subquery in FROM can go unread.
        query.held_outputs.clear();
        let outer_slots = query.find_needs(&self.slots, &self.subqueries);
        let slot = self.new_slot(Slot::Subquery(self.subqueries.len()));
        self.subqueries.push(Subquery { query, usage, slot, outer_slots, uses: 1 });
        Expr::Column(slot)
    }
}

fn is_named(call: &ast::Function, name: &str) -> bool {
    name_in_schema(&call.name, PG_CATALOG).is_some_and(|it| it == name)
}

/// The type and collation of a subquery's one column, as the query around it sees them.
fn only_column(block: &Block) -> SqlResult<Typed> {
    let [only] = &block.items[..] else {
        return Err(SqlError::unsupported("a subquery of other than one column here"));
    };
    Ok(Typed { collation: only.value.collation.weakened(), ..only.value.clone() })
}

fn truth(test: Expr, is_negated: bool) -> Typed {
    Typed::new(if is_negated { Expr::Not(Box::new(test)) } else { test }, Type::Bool)
}
