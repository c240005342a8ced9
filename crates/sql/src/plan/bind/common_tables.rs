//! WITH queries.
//!
//! A recursive one is taken if its second arm only joins and filters the rows of the last round. It
//! can then be run for each of those rows by itself, and sees the one row as a VALUES.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use freshet_types::{SqlError, SqlResult, Type};
use sqlparser::ast::{self, CteAsMaterialized, SetExpr, SetOperator, SetQuantifier};

use super::{Block, QueryBinder};
use crate::plan::output::Item;
use crate::plan::refuse;
use crate::plan::simple_query::Clauses;
use crate::plan::tree::{Admits, Query, Source};
use crate::routines::RoutineUse;
use crate::scalar::{Expr, identifier};
use crate::syntax::walk;

/// In one WITH. The mentions of each are counted by a walk over the whole query.
const COMMON_TABLES_MAX: usize = 16;

/// A WITH query. Each mention gets a tree of its own, which has the same rows, since nothing in a
/// short plan is volatile.
pub(super) struct CommonTable {
    definition: Arc<ast::Cte>,
    is_recursive: bool,
    /// While its own second arm is bound, the columns of the one row that it stands for there.
    last_row: Option<Vec<Item>>,
    admits: Admits,
    /// How many queries enclose its WITH.
    levels: usize,
    /// As it was bound where it stands, until its first mention takes that.
    first: Option<Block>,
}

impl QueryBinder<'_> {
    /// Puts the WITH queries of `query` in sight.
    pub(super) fn with(&mut self, with: &ast::With, query: &ast::Query) -> SqlResult<()> {
        refuse(&[(with.cte_tables.len() > COMMON_TABLES_MAX, "this WITH here")])?;
        let outer_tables = self.common_tables.len();
        for (index, definition) in with.cte_tables.iter().enumerate() {
            let name = identifier(&definition.alias.name);
            let is_repeated = self.common_tables[outer_tables..].iter().any(|table| table.is_named(&name));
            let is_used_early =
                with.recursive && with.cte_tables[..index].iter().any(|it| mentions(&it.query, &name) > 0);
            refuse(&[(is_repeated || is_used_early || definition.from.is_some(), "this WITH query")])?;
            let is_materialized = match definition.materialized {
                Some(choice) => choice == CteAsMaterialized::Materialized,
                None => mentions(query, &name) > 1,
            };
            let is_recursive = with.recursive && mentions(&definition.query, &name) > 0;
            let definition = Arc::new(definition.clone());
            let reads = self.reads.len();
            let first = self.definition(&definition, is_recursive)?;
            let is_materialized = is_materialized || self.calls_since(reads).any(RoutineUse::must_run);
            self.common_tables.push(CommonTable {
                definition,
                is_recursive,
                last_row: None,
                admits: if is_materialized { Admits::Nothing } else { Admits::Any },
                levels: self.levels.len(),
                first: Some(first),
            });
        }
        Ok(())
    }

    /// The rows and the columns of the WITH query that has this name, if one has.
    pub(super) fn common_table(&mut self, name: &str) -> SqlResult<Option<(Source, Vec<Item>)>> {
        let Some(index) = self.common_tables.iter().rposition(|table| table.is_named(name)) else { return Ok(None) };
        let table = &mut self.common_tables[index];
        let (definition, admits, levels) = (table.definition.clone(), table.admits, table.levels);
        let is_recursive = table.is_recursive;
        if let Some(items) = table.last_row.clone() {
            return Ok(Some((Source::Values(vec![items.iter().map(|item| item.value.expr.clone()).collect()]), items)));
        }
        let Block { mut query, mut items } = match table.first.take() {
            Some(block) => block,
            None => {
                // It sees only the names that were in sight where it stands.
                let (inner_levels, later_tables) = (self.levels.split_off(levels), self.common_tables.split_off(index));
                let block = self.definition(&definition, is_recursive)?;
                self.levels.extend(inner_levels);
                self.common_tables.extend(later_tables);
                block
            }
        };
        self.rename(&mut items, &definition.alias)?;
        // PostgreSQL computes all the columns of a materialized query, and one may guard its reader.
        if matches!(admits, Admits::Nothing) {
            let stored = || query.tables.iter().filter(|joined| joined.source.table().is_some());
            let is_stored =
                |output: &Expr| matches!(output, Expr::Column(slot) if stored().any(|it| it.slots.contains(slot)));
            query.held_outputs = (0..items.len()).filter(|&place| !is_stored(&query.outputs[place])).collect();
        }
        Ok(Some((Source::Queries { arms: vec![query], admits }, items)))
    }

    fn definition(&mut self, definition: &Arc<ast::Cte>, is_recursive: bool) -> SqlResult<Block> {
        self.deeper(0, |binder| {
            if is_recursive { binder.recursion(definition) } else { binder.settled_query(&definition.query) }
        })
    }

    fn recursion(&mut self, definition: &Arc<ast::Cte>) -> SqlResult<Block> {
        let refusal = || SqlError::unsupported("this recursion here");
        let (query, name) = (&definition.query, identifier(&definition.alias.name));
        let SetExpr::SetOperation { op: SetOperator::Union, set_quantifier, left, right } = &*query.body else {
            return Err(refusal());
        };
        let is_bare =
            matches!(Clauses::after_body(query)?, Clauses { order: [], limit: None, offset: None, locking: false, .. });
        if !is_bare || query.with.is_some() || [mentions(left, &name), mentions(right, &name)] != [0, 1] {
            return Err(refusal());
        }
        let start = self.body(left).and_then(|start| self.settle(start))?;
        let mut items = start.items.clone();
        self.rename(&mut items, &definition.alias)?;
        let last_row = self.joined(Source::Values(Vec::new()), &mut items)?.slots;
        self.common_tables.push(CommonTable {
            definition: definition.clone(),
            is_recursive: true,
            last_row: Some(items.clone()),
            admits: Admits::Nothing,
            levels: self.levels.len(),
            first: None,
        });
        let mut step = self.body(right)?;
        self.common_tables.pop();
        if step.items.len() != items.len() || !is_for_each_row(&step.query, &last_row) {
            return Err(refusal());
        }
        for (Item { value: first, .. }, next) in items.iter().zip(&mut step.items) {
            self.unify(&mut [&mut first.clone(), &mut next.value], "UNION")?;
            if (first.ty, &first.collation, first.declared)
                != (next.value.ty, &next.value.collation, next.value.declared)
            {
                return Err(refusal());
            }
        }
        // A report takes a recursive UNION only of values whose equality is that of their bytes.
        let is_exact = |ty: Type| {
            ty.key_is_exact()
                && !matches!(ty, Type::Numeric(_) | Type::Float4 | Type::Float8 | Type::Char(_) | Type::Interval)
        };
        let distinct = match set_quantifier {
            SetQuantifier::All => None,
            SetQuantifier::Distinct | SetQuantifier::None
                if items.iter().all(|it| it.value.ty.is_some_and(is_exact)) =>
            {
                Some(self.distinct(&items, Vec::new(), &[])?)
            }
            _ => return Err(refusal()),
        };
        let mut arms = vec![start.query, self.settle(step)?.query];
        // Nor does a report take one that reads an outer query's columns.
        if arms
            .iter_mut()
            .flat_map(|arm| arm.find_needs(&self.slots, &self.subqueries))
            .any(|slot| !last_row.contains(&slot))
        {
            return Err(refusal());
        }
        self.all_of(Source::Recursion { arms, last_row, distinct }, items).and_then(|all| self.settle(all))
    }
}

/// Whether what `step` gives for some rows is all that it gives for each of them in `last_row`.
fn is_for_each_row(step: &Query, last_row: &Range<usize>) -> bool {
    let is_last_row = |source: &Source| matches!(source, Source::Values(rows) if matches!(rows[0][0], Expr::Column(slot) if slot == last_row.start));
    step.is_plain()
        && !last_row.is_empty()
        && step.tables.iter().any(|it| !it.is_left_joined && is_last_row(&it.source))
}

impl CommonTable {
    fn is_named(&self, name: &str) -> bool {
        identifier(&self.definition.alias.name) == name
    }
}

/// How often `name` stands for a table in `query`, or more, if an inner WITH has it too.
fn mentions(query: &impl walk::Tree, name: &str) -> usize {
    let mut count = 0;
    let ControlFlow::<std::convert::Infallible>::Continue(()) = walk::visit_relations(query, |relation| {
        count +=
            usize::from(matches!(&relation.0[..], [only] if only.as_ident().is_some_and(|it| identifier(it) == name)));
        ControlFlow::Continue(())
    });
    count
}
