//! From the parser's tree of a query to the [typed one](super::tree).
//!
//! So far this takes stored tables with inner and left joins, subqueries in expressions, plain
//! groups, DISTINCT, ORDER BY and LIMIT. It fails on anything else, and on any query that is in
//! error. The caller then asks the query engine, whose binder has the last word on both.

mod aggregates;
mod expressions;
mod from;

use freshet_types::database::View;
use freshet_types::{SqlError, SqlResult, Type};
use freshet_value::format::oid::named_kind;
use sqlparser::ast::{self, SelectItem, SelectItemQualifiedWildcardKind, WildcardAdditionalOptions};

use super::order::{SortKey, named_output};
use super::output::{Item, settle};
use super::reads::TableRead;
use super::refuse;
use super::simple_query::Clauses;
use super::tree::{Aggregate, Joined, NODES_MAX, Needs, Query, Slot, Subquery, Tree};
use super::walk::is_same;
use crate::namespace::Reference;
use crate::scalar::{Expr, Purpose, SetSource, Typed, alias_name, output_name};
use crate::statement::{Context, OutputColumn, check_width};

/// A query's tree, and what its statement has to know of it.
pub struct BoundQuery {
    pub tree: Tree,
    pub columns: Vec<OutputColumn>,
    /// The parameters' types, as declared or as inferred.
    pub parameters: Vec<Option<Type>>,
    /// The IN lists, which are worked out before the first row.
    pub sets: Vec<SetSource>,
    pub reads: Vec<TableRead>,
}

struct QueryBinder<'a> {
    context: &'a Context,
    view: &'a dyn View,
    parameters: Vec<Option<Type>>,
    sets: Vec<SetSource>,
    slots: Vec<Slot>,
    subqueries: Vec<Subquery>,
    /// Every table so far, with its first slot.
    reads: Vec<(TableRead, usize)>,
    /// The queries that are being bound, innermost last.
    levels: Vec<Level>,
    /// How many nodes of other expressions enclose the one that is being bound.
    depth: usize,
    is_volatile: bool,
    nodes: usize,
}

/// What is known so far of one SELECT.
#[derive(Default)]
struct Level {
    tables: Vec<Joined>,
    /// How many of the first tables are out of sight. An ON sees none before the last comma.
    hidden_tables: usize,
    /// Whether the clause that is being bound may have aggregates.
    takes_aggregates: bool,
    aggregates: Vec<Aggregate>,
    /// The slots of outer queries that it, or a query within it, reads.
    outer_slots: Vec<usize>,
}

/// One SELECT, as the expression or the statement around it sees it.
struct Block {
    query: Query,
    columns: Vec<OutputColumn>,
    /// The first output, for its collation and its declared type.
    first: Option<Typed>,
    outer_slots: Vec<usize>,
}

/// Binds `query` for the session of `context`, whose user must be allowed all that it reads.
pub fn bind(
    query: &ast::Query,
    declared: &[Option<Type>],
    context: &Context,
    view: &dyn View,
) -> SqlResult<BoundQuery> {
    let mut binder = QueryBinder {
        context,
        view,
        parameters: declared.to_vec(),
        sets: Vec::new(),
        slots: Vec::new(),
        subqueries: Vec::new(),
        reads: Vec::new(),
        levels: Vec::new(),
        depth: 0,
        is_volatile: false,
        nodes: 0,
    };
    let Block { query, columns, .. } = binder.block(query)?;
    let QueryBinder { parameters, sets, slots, subqueries, reads, is_volatile, nodes, .. } = binder;
    let with_uses = |(read, first): (TableRead, usize)| {
        let own = slots[first..].iter().take(read.table.columns.len());
        TableRead { is_used: own.map(|slot| matches!(slot, Slot::Column { is_used: true })).collect(), ..read }
    };
    let reads: Vec<_> = reads.into_iter().map(with_uses).collect();
    refuse(&[
        (columns.iter().any(|column| named_kind(column.ty).is_some()), "an oid that is shown as a name here"),
        (!reads.iter().all(|read| read.holds(context, view)), "a column that is not granted"),
    ])?;
    Ok(BoundQuery { tree: Tree { query, subqueries, slots, is_volatile, nodes }, columns, parameters, sets, reads })
}

impl QueryBinder<'_> {
    /// Binds the clauses in the order of PostgreSQL's `transformSelectStmt`, which decides the
    /// type of a parameter that is used twice.
    fn block(&mut self, query: &ast::Query) -> SqlResult<Block> {
        let clauses = Clauses::of(query)?;
        refuse(&[(clauses.locking, "FOR UPDATE here")])?;
        self.levels.push(Level::default());
        self.tables(clauses.from)?;
        let items = self.with_aggregates(|binder| binder.items(clauses.items))?;
        let filter = self.conditions(clauses.filter)?;
        let having = self.with_aggregates(|binder| binder.conditions(clauses.having))?;
        let mut sorted = Vec::new();
        for key in clauses.order {
            sorted.push(match named_output(&key.expr, &items)? {
                Some(item) => item.value.clone(),
                None => self.with_aggregates(|binder| binder.expr(&key.expr))?,
            });
        }
        let shown = items.iter().map(|item| &item.value.expr).chain(sorted.iter().map(|value| &value.expr));
        let shown: Vec<_> = shown.collect();
        check_width(shown.len())?;
        check_width(clauses.groups.len())?;
        let may_stream = self.reads.len() <= 1 && clauses.groups.is_empty() && !clauses.is_distinct;
        refuse(&[(self.nodes > NODES_MAX && !may_stream, "so large a query here")])?;
        let grouping = self.grouping(clauses.groups, clauses.having.map(|_| having), &items, &shown)?;
        let output_subqueries = self.needs(shown).subqueries;
        let distinct = clauses.is_distinct.then(|| self.distinct(&items, &sorted)).transpose()?;
        let keys = clauses.order.iter().zip(sorted);
        let order = self.convert(|scalar| keys.map(|(key, value)| SortKey::new(key, value, scalar)).collect())?;
        let (offset, limit) = (self.row_count(clauses.offset, "OFFSET")?, self.row_count(clauses.limit, "LIMIT")?);
        let first = items.first().map(|item| item.value.clone());
        let (outputs, columns) = self.convert(|scalar| settle(items, scalar))?;
        let Level { tables, outer_slots, .. } = self.levels.pop().expect("it was pushed above");
        let query = Query { tables, filter, grouping, output_subqueries, outputs, distinct, order, offset, limit };
        Ok(Block { query, columns, first, outer_slots })
    }

    fn items(&mut self, items: &[SelectItem]) -> SqlResult<Vec<Item>> {
        let is_plain = |options: &WildcardAdditionalOptions| *options == WildcardAdditionalOptions::default();
        let mut bound = Vec::with_capacity(items.len());
        for item in items {
            match item {
                SelectItem::UnnamedExpr(expr) => bound.push(Item { name: output_name(expr), value: self.expr(expr)? }),
                SelectItem::ExprWithAlias { expr, alias } => {
                    bound.push(Item { name: alias_name(alias)?, value: self.expr(expr)? });
                }
                SelectItem::Wildcard(options) if is_plain(options) => bound.extend(self.star(None)?),
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), options)
                    if is_plain(options) =>
                {
                    bound.extend(self.star(Some(&Reference::of(name)?))?);
                }
                other => return Err(SqlError::unsupported(other)),
            }
            check_width(bound.len())?;
        }
        Ok(bound)
    }

    /// The keys of a SELECT DISTINCT that is ordered by the values `sorted`.
    fn distinct(&mut self, items: &[Item], sorted: &[Typed]) -> SqlResult<Vec<Expr>> {
        let is_shown = |value: &Typed| {
            items.iter().any(|item| is_same(&item.value.expr, &value.expr) && item.value.collation == value.collation)
        };
        refuse(&[
            (items.is_empty(), "DISTINCT of nothing"),
            (!sorted.iter().all(is_shown), "DISTINCT with an order that is not in the select list"),
        ])?;
        items.iter().map(|item| self.key(item.value.clone(), Purpose::Equality)).collect()
    }

    fn row_count(&mut self, count: Option<&ast::Expr>, clause: &str) -> SqlResult<Option<Expr>> {
        let count = count.map(|count| self.convert(|scalar| scalar.argument(count, Type::Int8, clause))).transpose()?;
        self.is_volatile |= count.as_ref().is_some_and(|count| !count.is_fixed());
        Ok(count)
    }

    fn level(&mut self) -> &mut Level {
        self.levels.last_mut().expect("everything is bound within a query")
    }

    fn new_slot(&mut self, slot: Slot) -> usize {
        self.slots.push(slot);
        self.slots.len() - 1
    }

    fn needs<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>) -> Needs {
        Needs::of(exprs, &self.slots, &self.subqueries)
    }
}
