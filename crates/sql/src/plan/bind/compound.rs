//! A query's outer layer: set operations and VALUES, and the clauses around any body.

use freshet_types::{Declared, SqlError, SqlResult, Type, Value};
use freshet_value::cast::Coercion;
use freshet_value::compare::Comparison;
use freshet_value::locale::Derivation;
use freshet_value::typing::{common_type, unbounded};
use sqlparser::ast::{self, SetExpr, SetOperator, SetQuantifier};

use super::{Block, Level, QueryBinder};
use crate::plan::order::named_output;
use crate::plan::output::Item;
use crate::plan::refuse;
use crate::plan::simple_query::Clauses;
use crate::plan::tree::{Admits, Aggregate, Fold, Grouping, NODES_MAX, Query, Slot, Source};
use crate::routines::RoutineUse;
use crate::scalar::{Expr, Typed};
use crate::statement::check_width;

impl QueryBinder<'_> {
    /// Binds a query whose outputs get their types from nothing around it.
    pub(super) fn settled_query(&mut self, query: &ast::Query) -> SqlResult<Block> {
        let block = self.query(query)?;
        self.settle(block)
    }

    fn query(&mut self, query: &ast::Query) -> SqlResult<Block> {
        let (clauses, outer_tables) = (Clauses::after_body(query)?, self.common_tables.len());
        refuse(&[(clauses.locking, "FOR UPDATE here")])?;
        if let Some(with) = &query.with {
            self.with(with, query)?;
        }
        let block = match &*query.body {
            SetExpr::Select(select) => self.select(&clauses.with_select(select)?)?,
            body if clauses.order.is_empty() && clauses.limit.or(clauses.offset).is_none() => self.body(body)?,
            // PostgreSQL adds them to the clauses within the parentheses.
            SetExpr::Query(_) => return Err(SqlError::unsupported("clauses after parentheses here")),
            body => {
                let (reads, Block { mut query, items }) = (self.reads.len(), self.body(body)?);
                // PostgreSQL cannot merge such a union into its reader, and so drops none of its columns.
                if self.calls_since(reads).any(RoutineUse::may_guard) {
                    query.held_outputs = (0..items.len()).collect();
                }
                let output = |key: &ast::OrderByExpr| {
                    let item = named_output(&key.expr, &items)?;
                    item.map(|item| item.value.clone()).ok_or_else(|| SqlError::unsupported("this order here"))
                };
                let sorted = clauses.order.iter().map(output).collect::<SqlResult<_>>()?;
                Block { query: self.ordered_and_cut(query, &clauses, sorted)?, items }
            }
        };
        self.common_tables.truncate(outer_tables);
        Ok(block)
    }

    /// Binds a query that has no WITH, ORDER BY or LIMIT of its own.
    pub(super) fn body(&mut self, body: &SetExpr) -> SqlResult<Block> {
        self.deeper(0, |binder| match body {
            SetExpr::Select(select) => binder.select(&Clauses::default().with_select(select)?),
            SetExpr::Query(query) => binder.query(query),
            SetExpr::Values(values) => binder.values(values),
            SetExpr::SetOperation { op: SetOperator::Union, set_quantifier, left, right } => {
                let arms = [binder.body(left)?, binder.body(right)?];
                binder.union(arms, *set_quantifier)
            }
            SetExpr::SetOperation {
                op: op @ (SetOperator::Intersect | SetOperator::Except),
                set_quantifier: SetQuantifier::Distinct | SetQuantifier::None,
                left,
                right,
            } => {
                let (reads, arms) = (binder.reads.len(), [binder.body(left)?, binder.body(right)?]);
                // A condition could move into the arms, and keep a row from a call that PostgreSQL makes.
                refuse(&[(binder.calls_since(reads).any(RoutineUse::may_guard), "a call in this query here")])?;
                binder.matched(arms, *op == SetOperator::Intersect)
            }
            _ => Err(SqlError::unsupported("this query here")),
        })
    }

    /// Gives the arms of a set operation the same types.
    fn alike(&mut self, [mut left, mut right]: [Block; 2]) -> SqlResult<[Block; 2]> {
        refuse(&[(left.items.len() != right.items.len(), "a UNION of different widths")])?;
        // PostgreSQL has already made text of a literal that its arm sorts or groups by.
        let is_key = |Block { query, .. }: &Block, item: &Item| {
            let groups = query.grouping.iter().flat_map(|grouping| &grouping.keys);
            item.value.ty.is_none() && query.order.iter().map(|key| &key.value).chain(groups).any(Expr::is_fixed)
        };
        let has_literal_key = [&left, &right].iter().any(|arm| arm.items.iter().any(|item| is_key(arm, item)));
        refuse(&[(has_literal_key, "a literal as a key in a UNION here")])?;
        for (ours, theirs) in left.items.iter_mut().zip(&mut right.items) {
            self.unify(&mut [&mut ours.value, &mut theirs.value], "UNION")?;
        }
        Ok([self.settle(left)?, self.settle(right)?])
    }

    /// INTERSECT or EXCEPT: the groups of both arms' rows that have one of the left, and one of the right or none.
    fn matched(&mut self, arms: [Block; 2], wants_right: bool) -> SqlResult<Block> {
        let [mut left, mut right] = self.alike(arms)?;
        let flag = |is_right| Expr::Constant(Value::Bool(is_right));
        left.query.outputs.push(flag(false));
        right.query.outputs.push(flag(true));
        left.items.push(Item { name: String::new(), value: Typed::new(flag(false), Type::Bool) });
        let mut block =
            self.all_of(Source::Queries { arms: vec![left.query, right.query], admits: Admits::Any }, left.items)?;
        let is_right = block.items.pop().expect("it was pushed above").value.expr;
        let mut grouping = Grouping { keys: self.distinct(&block.items, Vec::new(), &[])?, ..Grouping::default() };
        // Whether all of a group's rows are the right arm's, and whether any is.
        for (beats, is_wanted) in [(Comparison::Less, false), (Comparison::Greater, wants_right)] {
            let (fold, slot) = (Fold::Extreme { beats, key: is_right.clone() }, self.new_slot(Slot::Aggregate));
            grouping.aggregates.push(Aggregate::new(fold, is_right.clone(), slot));
            let test = if is_wanted { Expr::Column(slot) } else { Expr::Not(Expr::Column(slot).into()) };
            grouping.having.push(self.condition(test));
        }
        block.query.grouping = Some(grouping);
        Ok(block)
    }

    fn union(&mut self, arms: [Block; 2], quantifier: SetQuantifier) -> SqlResult<Block> {
        let [left, right] = self.alike(arms)?;
        let source = Source::Queries { arms: vec![left.query, right.query], admits: Admits::Any };
        let mut block = self.all_of(source, left.items)?;
        block.query.distinct = match quantifier {
            SetQuantifier::All => None,
            SetQuantifier::Distinct | SetQuantifier::None => Some(self.distinct(&block.items, Vec::new(), &[])?),
            _ => return Err(SqlError::unsupported("this UNION")),
        };
        Ok(block)
    }

    fn values(&mut self, values: &ast::Values) -> SqlResult<Block> {
        let width = values.rows.first().map_or(0, |row| row.len());
        check_width(width)?;
        refuse(&[
            (width == 0 || values.rows.iter().any(|row| row.len() != width), "VALUES of different widths"),
            (self.nodes + width * values.rows.len() > NODES_MAX, "so many VALUES here"),
        ])?;
        self.levels.push(Level::default());
        let reads = self.reads.len();
        let rows = values.rows.iter().map(|row| row.iter().map(|cell| self.expr(cell)).collect());
        let mut rows: Vec<Vec<Typed>> = rows.collect::<SqlResult<_>>()?;
        self.levels.pop();
        for column in 0..width {
            self.unify(&mut Vec::from_iter(rows.iter_mut().map(|row| &mut row[column])), "VALUES")?;
        }
        let item = |(value, number): (&Typed, usize)| Item { name: format!("column{number}"), value: value.clone() };
        let items = rows[0].iter().zip(1..).map(item).collect();
        let rows = rows.into_iter().map(|row| row.into_iter().map(|cell| cell.expr).collect());
        let mut block = self.all_of(Source::Values(rows.collect()), items)?;
        // PostgreSQL merges only a lone row into its reader.
        if self.calls_since(reads).any(|call| call.must_run() || call.may_guard() && values.rows.len() > 1) {
            block.query.held_outputs = (0..width).collect();
        }
        Ok(block)
    }

    /// Converts the values of one column to the type and the collation that they have in common.
    pub(super) fn unify(&mut self, values: &mut [&mut Typed], construct: &str) -> SqlResult<()> {
        let has_literal = values.iter().any(|value| value.ty.is_none());
        let ty = common_type(values.iter().filter_map(|value| value.ty), construct)?;
        let ty = if has_literal { unbounded(ty) } else { ty };
        let collation = Derivation::of_all(values.iter().map(|value| &value.collation))?;
        let declared = Declared::common(values.iter().map(|value| value.declared));
        refuse(&[
            (values.iter().any(|value| value.collation == Derivation::Name), "names here"),
            (matches!(collation, Derivation::Conflict(..)), "two collations here"),
            (has_literal && declared == Declared::Unknown, "a literal beside a domain here"),
        ])?;
        for value in values {
            let expr = self.convert(|scalar| scalar.coerce(value.clone(), ty, Coercion::Implicit))?;
            **value = Typed { collation: collation.clone(), declared, ..Typed::new(expr, ty) };
        }
        Ok(())
    }

    /// `SELECT * FROM source`, whose columns are like `items`.
    pub(super) fn all_of(&mut self, source: Source, mut items: Vec<Item>) -> SqlResult<Block> {
        let tables = vec![self.joined(source, &mut items)?];
        Ok(Block { query: Query { tables, ..Query::default() }, items })
    }
}
