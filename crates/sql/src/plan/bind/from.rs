//! The joins of FROM.
//!
//! A query's tables form a chain, in which each is joined to all before it. An inner join's ON is
//! as good as a part of WHERE, because whatever is joined later keeps or drops that join's rows
//! whole. So `a JOIN (b LEFT JOIN c ON p) ON q` becomes `a, b LEFT JOIN c ON p WHERE q`.
//!
//! Only the optional side of an outer join must be one link of the chain. If it is a join itself,
//! it becomes a subquery. A right join is a left join with its sides exchanged.

use std::mem::replace;
use std::ops::Range;

use freshet_types::{Declared, SqlError, SqlResult, Type};
use freshet_value::cast::Coercion;
use freshet_value::typing::{common_type, is_integer};
use sqlparser::ast::{self, JoinConstraint, JoinOperator, TableFactor};

use super::QueryBinder;
use super::names::{Mark, NamedColumn};
use crate::plan::output::Item;
use crate::plan::refuse;
use crate::plan::tree::{Admits, Condition, Query, Source};
use crate::scalar::{Typed, identifier};

/// Where one side of a join begins, or ends, in each list of its query.
#[derive(Clone, Copy)]
struct Edge {
    tables: usize,
    filter: usize,
    names: Mark,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Inner,
    Left,
    Right,
}

impl QueryBinder<'_> {
    /// Binds FROM into the current level.
    pub(super) fn tables(&mut self, from: &[ast::TableWithJoins]) -> SqlResult<()> {
        from.iter().try_for_each(|item| self.joins(item))
    }

    fn joins(&mut self, item: &ast::TableWithJoins) -> SqlResult<()> {
        let start = self.edge();
        self.side(&item.relation)?;
        for join in &item.joins {
            let (kind, constraint) = match &join.join_operator {
                JoinOperator::Join(on) | JoinOperator::Inner(on) => (Kind::Inner, Some(on)),
                JoinOperator::Left(on) | JoinOperator::LeftOuter(on) => (Kind::Left, Some(on)),
                JoinOperator::Right(on) | JoinOperator::RightOuter(on) => (Kind::Right, Some(on)),
                JoinOperator::CrossJoin(JoinConstraint::None) => (Kind::Inner, None),
                _ => return Err(SqlError::unsupported("this kind of join here")),
            };
            let middle = self.edge();
            self.side(&join.relation)?;
            let end = self.edge();
            match kind {
                Kind::Inner => {}
                Kind::Left => self.make_optional(middle..end)?,
                Kind::Right => {
                    self.refuse_lateral(start..middle)?;
                    self.make_optional(start..middle)?;
                }
            }
            let on = match constraint {
                None => Vec::new(),
                Some(JoinConstraint::On(on)) => self.seeing_from(start.names, |binder| binder.conditions(Some(on)))?,
                Some(JoinConstraint::Using(names)) => self.using(names, start..middle, kind)?,
                Some(_) => return Err(SqlError::unsupported("this kind of join here")),
            };
            let level = self.level();
            match level.tables.last_mut() {
                Some(optional) if kind != Kind::Inner => optional.on = on,
                _ => level.filter.extend(on),
            }
        }
        Ok(())
    }

    fn side(&mut self, factor: &TableFactor) -> SqlResult<()> {
        match factor {
            TableFactor::NestedJoin { table_with_joins, alias: None } if !table_with_joins.joins.is_empty() => {
                self.deeper(0, |binder| binder.joins(table_with_joins))
            }
            _ => self.source(factor),
        }
    }

    fn edge(&mut self) -> Edge {
        let level = self.level();
        Edge { tables: level.tables.len(), filter: level.filter.len(), names: level.names.mark() }
    }

    /// Binds something that sees only those of the query's names that come after `first`.
    pub(super) fn seeing_from<T>(&mut self, first: Mark, bind: impl FnOnce(&mut Self) -> SqlResult<T>) -> SqlResult<T> {
        let hidden = replace(&mut self.level().names.hidden, first);
        let bound = bind(self)?;
        self.level().names.hidden = hidden;
        Ok(bound)
    }

    /// Fails if what follows `left` reads its columns, as the right side of a RIGHT JOIN may not.
    fn refuse_lateral(&mut self, left: Range<Edge>) -> SqlResult<()> {
        let level = self.level();
        let (tables, filter) = (level.tables[left.end.tables..].to_vec(), level.filter[left.end.filter..].to_vec());
        let read = Query { tables, filter, ..Query::default() }.find_needs(&self.slots, &self.subqueries);
        let left = &self.level().tables[left.start.tables..left.end.tables];
        refuse(&[(left.iter().any(|it| read.iter().any(|slot| it.slots.contains(slot))), "LATERAL in a RIGHT JOIN")])
    }

    /// Makes one side of a join the last link of the chain, and a left-joined one.
    fn make_optional(&mut self, Range { start, end }: Range<Edge>) -> SqlResult<()> {
        let (level, columns) = (self.level(), start.names.columns..end.names.columns);
        for relation in &mut level.names.relations[start.names.relations..end.names.relations] {
            relation.has_plain_row = false;
        }
        let mut tables: Vec<_> = level.tables.drain(start.tables..end.tables).collect();
        let mut joined = if tables.len() == 1 {
            tables.remove(0)
        } else {
            let mut items: Vec<_> = level.names.columns[columns.clone()].iter().map(|it| it.item.clone()).collect();
            let outputs = items.iter().map(|item| item.value.expr.clone()).collect();
            let filter = level.filter.drain(start.filter..end.filter).collect();
            let arms = vec![Query { tables, filter, outputs, ..Query::default() }];
            let joined = self.joined(Source::Queries { arms, admits: Admits::Any }, &mut items)?;
            self.level().names.columns[columns].iter_mut().zip(items).for_each(|(column, item)| column.item = item);
            joined
        };
        joined.is_left_joined = true;
        self.level().tables.push(joined);
        Ok(())
    }

    /// The conditions of USING. Each pair of columns is merged into one, which comes before the others.
    fn using(&mut self, names: &[ast::ObjectName], left: Range<Edge>, kind: Kind) -> SqlResult<Vec<Condition>> {
        let (first, middle, end) = (left.start.names.columns, left.end.names.columns, self.edge().names.columns);
        let (mut on, mut merged) = (Vec::new(), Vec::new());
        for name in names {
            let [ast::ObjectNamePart::Identifier(name)] = &name.0[..] else { return Err(SqlError::unsupported(name)) };
            let name = identifier(name);
            let (ours, theirs) = (self.merge(first..middle, &name)?, self.merge(middle..end, &name)?);
            let ty = merged_type(&ours.item.value, &theirs.item.value)?;
            on.push(self.equality(ours.item.value.clone(), theirs.item.value.clone())?);
            let shown = if kind == Kind::Right { theirs } else { ours };
            let expr = self.convert(|scalar| scalar.coerce(shown.item.value.clone(), ty, Coercion::Implicit))?;
            let item = Item { name: shown.item.name, value: Typed { expr, ty: Some(ty), ..shown.item.value } };
            merged.push(NamedColumn { item, relation: None, is_merged: false, ..shown });
        }
        self.level().names.columns.splice(first..first, merged);
        Ok(on)
    }

    /// The one column of this name among `columns`, which from now on needs its table's name.
    fn merge(&mut self, columns: Range<usize>, name: &str) -> SqlResult<NamedColumn> {
        let mut named =
            self.level().names.columns[columns].iter_mut().filter(|it| !it.is_merged && it.item.name == name);
        let (Some(column), None) = (named.next(), named.next()) else {
            return Err(SqlError::unsupported("this USING"));
        };
        column.is_merged = true;
        let column = column.clone();
        column.used(&mut self.slots).map(|_| column)
    }
}

/// The type of a column that USING makes. PostgreSQL shows the side that needs no conversion, so
/// only pairs are taken for which that is the left one, or makes no difference.
fn merged_type(left: &Typed, right: &Typed) -> SqlResult<Type> {
    let types = [left, right].map(|side| side.ty.expect("a column has a type"));
    let are_strings = types.iter().all(|ty| matches!(ty, Type::Text | Type::Varchar(_)));
    let is_plain = types.into_iter().all(is_integer)
        || are_strings && left.collation == Default::default()
        || types[0] == types[1] && !matches!(types[0], Type::Interval | Type::Array(_));
    let is_alike = left.collation == right.collation && [left.declared, right.declared] == [Declared::Base; 2];
    refuse(&[(!is_plain || !is_alike, "USING of these types here")])?;
    common_type(types, "JOIN/USING")
}
