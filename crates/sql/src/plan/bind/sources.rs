//! The things that FROM joins: tables, views, subqueries and set-returning functions.

use std::mem::{replace, take};
use std::sync::Arc;

use freshet_types::{Column, SqlError, SqlResult, Table, TableName, Type, Value, ViewQuery};
use freshet_value::cast::Coercion;
use freshet_value::locale::Derivation;
use freshet_value::typing::{element_type, is_collatable};
use sqlparser::ast::{self, FunctionArg, FunctionArgExpr, TableAlias, TableFactor};

use super::names::{Mark, NamedColumn, Relation};
use super::{Block, Level, QueryBinder};
use crate::generated::parse_generated;
use crate::lookup::Found;
use crate::namespace::{PG_CATALOG, Reference, is_only, is_reserved};
use crate::plan::output::Item;
use crate::plan::reads::{Meaning, TableRead};
use crate::plan::refuse;
use crate::plan::simple_query::Named;
use crate::plan::tree::{Admits, Joined, Query, Slot, Source};
use crate::routines::Origin;
use crate::scalar::{Expr, TableFunction, Typed, identifier, name_in_schema};
use crate::system::parse_view;

/// In a whole statement. Choosing their order takes time by the square of this.
const SOURCES_MAX: usize = 48;

impl QueryBinder<'_> {
    /// Adds anything but a join to the current level.
    pub(super) fn source(&mut self, factor: &TableFactor) -> SqlResult<()> {
        match factor {
            TableFactor::Derived { lateral, subquery, alias, sample: None, .. } => {
                let first = if *lateral { Mark::default() } else { self.level().names.mark() };
                let Block { query, items } =
                    self.seeing_from(first, |binder| binder.deeper(0, |binder| binder.settled_query(subquery)))?;
                let source = Source::Queries { arms: vec![query], admits: Admits::Any };
                self.add(source, items, relation(None, ""), alias.as_ref())
            }
            TableFactor::UNNEST { array_exprs, with_ordinality, alias, with_offset: false, .. } => {
                self.function("unnest", &Vec::from_iter(array_exprs), *with_ordinality, alias.as_ref())
            }
            TableFactor::Table {
                name,
                args: Some(ast::TableFunctionArgs { args, .. }),
                with_ordinality,
                alias,
                ..
            }
            | TableFactor::Function { name, args, with_ordinality, alias, .. } => {
                if self.scalar_binder().calls_source(name) {
                    return self.routine(name, args, *with_ordinality, alias.as_ref());
                }
                let positional = args.iter().map(|argument| match argument {
                    FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) => Some(argument),
                    _ => None,
                });
                let call = name_in_schema(name, PG_CATALOG).zip(positional.collect::<Option<Vec<_>>>());
                let (name, arguments) = call.ok_or_else(|| SqlError::unsupported("this function in FROM here"))?;
                self.function(&name, &arguments, *with_ordinality, alias.as_ref())
            }
            _ => self.named(Named::of_factor(factor)?),
        }
    }

    fn named(&mut self, Named { name: written, alias, .. }: Named<'_>) -> SqlResult<()> {
        let name = Reference::within(written, self.context.database_name())?;
        if name.schema.is_none()
            && let Some((source, items)) = self.common_table(&name.table)?
        {
            return self.add(source, items, relation(None, &name.table), alias);
        }
        let allowed = name.find_within(self.within.as_deref(), self.context, self.view)?;
        let policy = allowed.as_ref().and_then(|it| it.policy.clone());
        let meaning = match allowed.map(|it| it.found) {
            Some(Found::Stored(table)) => self.stored(table, is_only(written), policy.as_ref(), alias)?,
            Some(Found::View(name, query)) if !is_reserved(&name.schema) => self.view(name, query, alias)?,
            _ => return Err(SqlError::unsupported("this table here")),
        };
        let slots = self.level().tables.last().expect("it was just added").slots.clone();
        let read =
            TableRead { name: name.into_owned(), within: self.within.clone(), meaning, policy, is_used: Vec::new() };
        self.reads.push((read, slots));
        Ok(())
    }

    fn stored(
        &mut self,
        table: Arc<Table>,
        is_only: bool,
        policy: Option<&Arc<ViewQuery>>,
        alias: Option<&TableAlias>,
    ) -> SqlResult<Meaning> {
        for ty in table.columns.iter().map(|column| element_type(column.ty).unwrap_or(column.ty)) {
            if matches!(ty, Type::Enum(_)) && !self.enums.contains(&ty) {
                self.enums.push(ty);
            }
        }
        self.check_no_later_columns(&table.name, table.columns.len())?;
        let names_columns = alias.is_some_and(|alias| !alias.columns.is_empty());
        refuse(&[(names_columns && !table.excluded_columns.is_empty(), "these aliases beside an excluded column")])?;
        let (mut source, meaning) = if is_only || table.children.is_empty() {
            (Source::Table(table.clone()), Meaning::Table(table.clone()))
        } else {
            let parent = Arc::new(table.outline());
            (Source::Hierarchy { parent: parent.clone(), sample: self.last_leaf(&table)? }, Meaning::Parent(parent))
        };
        let mut is_refused: Vec<_> =
            table.columns.iter().map(|it| it.unreadable_type.is_some() || it.computed.is_some()).collect();
        if table.has_computed_columns() {
            // It stands for a subquery that computes them, which sees only the stored columns.
            let outer = replace(&mut self.levels, vec![Level::default()]);
            self.add_table(source, &table, &is_refused, alias)?;
            let mut outputs = Vec::from_iter(self.level().tables[0].slots.clone().map(Expr::Column));
            for (index, column) in table.columns.iter().enumerate().filter(|(_, it)| it.unreadable_type.is_none()) {
                if let Some(value) = column.computed.as_ref().and_then(|sql| self.computed(sql, column.ty).ok()) {
                    (outputs[index], is_refused[index]) = (value, false);
                }
            }
            let tables = replace(&mut self.levels, outer).remove(0).tables;
            source = Source::Queries { arms: vec![Query { tables, outputs, ..Query::default() }], admits: Admits::Any };
        }
        if let Some(policy) = policy {
            source = self.guarded(source, &table, &is_refused, policy)?;
        }
        self.add_table(source, &table, &is_refused, alias).map(|()| meaning)
    }

    /// [`QueryBinder::add`], for a `source` that has the columns of `table`.
    pub(super) fn add_table(
        &mut self,
        source: Source,
        table: &Table,
        is_refused: &[bool],
        alias: Option<&TableAlias>,
    ) -> SqlResult<()> {
        let (first, name) = (self.level().names.columns.len(), table.names());
        self.add(
            source,
            table.columns.iter().map(item_of).collect(),
            relation(Some(&name.schema), &name.table),
            alias,
        )?;
        for (named, is_refused) in self.level().names.columns[first..].iter_mut().zip(is_refused) {
            named.is_refused = *is_refused;
        }
        Ok(())
    }

    fn computed(&mut self, sql: &str, ty: Type) -> SqlResult<Expr> {
        let (expr, outer) =
            (parse_generated(sql, &self.context.locale)?, self.within.replace(Origin::plain_definition()));
        let value = self.expr(&expr);
        self.within = outer;
        self.convert(|scalar| scalar.coerce(value?, ty, Coercion::Explicit))
    }

    /// A descendant that has none itself.
    fn last_leaf(&mut self, table: &Arc<Table>) -> SqlResult<Arc<Table>> {
        let Some(name) = table.children.last() else { return Ok(table.clone()) };
        let child = self.view.table(name)?.ok_or_else(|| SqlError::unsupported("a table that lacks a child here"))?;
        self.deeper(0, |binder| binder.last_leaf(&child))
    }

    /// A view is its query, which sees none of the names around it.
    fn view(&mut self, name: TableName<'static>, query: ViewQuery, alias: Option<&TableAlias>) -> SqlResult<Meaning> {
        let (text, query) = (parse_view(&query)?, Arc::new(query));
        let outer = (take(&mut self.levels), take(&mut self.common_tables), self.within.replace(query.clone()));
        let Block { query: arm, mut items } = self.deeper(0, |binder| binder.settled_query(&text))?;
        (self.levels, self.common_tables, self.within) = outer;
        // Our own primary's may have been given other names.
        let entry = self.view.table(&name.spelled())?;
        for (item, column) in items.iter_mut().zip(entry.iter().flat_map(|entry| &entry.columns)) {
            item.name.clone_from(&column.name);
        }
        self.check_no_later_columns(&name.spelled(), items.len())?;
        // To a login that is held to a list of tables, any view may be all that hides a row.
        let is_barrier = query.is_security_barrier || self.context.session.user.tables.is_some();
        let source =
            Source::Queries { arms: vec![arm], admits: if is_barrier { Admits::Leakproof } else { Admits::Any } };
        self.add(source, items, relation(Some(&name.schema), &name.table), alias)?;
        Ok(Meaning::View { name, query, entry, is_barrier })
    }

    /// A `*` in a view of our own primary's must not stand for a column that has been added since.
    fn check_no_later_columns(&self, table: &str, columns: usize) -> SqlResult<()> {
        let mut reads = self.within.iter().flat_map(|view| &view.reads);
        refuse(&[(
            reads.any(|(read, width)| read == table && *width != columns),
            "a view of a table that has grown here",
        )])
    }

    /// One of the source's functions stands for a subquery that takes the call's rows apart.
    fn routine(
        &mut self,
        name: &ast::ObjectName,
        arguments: &[FunctionArg],
        has_ordinality: bool,
        alias: Option<&TableAlias>,
    ) -> SqlResult<()> {
        let mut columns = Vec::new();
        let rows = self.with_columns(|scalar| {
            let rows;
            TableFunction { rows, columns, .. } = scalar.table_function(name, arguments, &[])?;
            Ok(rows)
        })?;
        let mut inner =
            [("row", Type::Bytea), ("ordinality", Type::Int8)].map(|(name, ty)| item_of(&Column::new(name, ty)));
        let joined = self.joined(Source::Arrays(vec![rows.expr]), &mut inner)?;
        self.slots[joined.slots.clone()].fill(Slot::Column { is_used: true });
        let ([row, ordinality], name) = (inner, Reference::within(name, self.context.database_name())?.table);
        let (own_name, mut items) = (alias.map_or(name.clone(), |alias| identifier(&alias.name)), Vec::new());
        for (at, column) in columns.into_iter().enumerate() {
            let value = self.convert(|scalar| scalar.field_of_row(row.value.clone(), at, &column.of))?;
            let name = if column.name.is_empty() { own_name.to_string() } else { column.name };
            items.push(Item { name, value });
        }
        items.extend(has_ordinality.then_some(ordinality));
        let outputs = items.iter().map(|item| item.value.expr.clone()).collect();
        let arms = vec![Query { tables: vec![joined], outputs, ..Query::default() }];
        let relation = Relation { has_plain_row: false, ..relation(None, &name) };
        self.add(Source::Queries { arms, admits: Admits::Any }, items, relation, alias)
    }

    /// Joins a set-returning function to the current level.
    pub(super) fn function(
        &mut self,
        name: &str,
        arguments: &[&ast::Expr],
        has_ordinality: bool,
        alias: Option<&TableAlias>,
    ) -> SqlResult<()> {
        let is_one_call = name != "unnest" || arguments.len() == 1;
        let own_name = alias.filter(|_| is_one_call).map_or(name.into(), |alias| identifier(&alias.name));
        let (arrays, mut items): (Vec<_>, Vec<_>) =
            self.columns_of_set(name, arguments, &own_name)?.into_iter().unzip();
        items.extend(has_ordinality.then(|| item_of(&Column::new("ordinality", Type::Int8))));
        self.add(Source::Arrays(arrays), items, Relation { has_plain_row: false, ..relation(None, name) }, alias)
    }

    /// Joins `source` to the current level, where it goes by `alias`, or else as `relation`.
    fn add(
        &mut self,
        source: Source,
        mut items: Vec<Item>,
        mut relation: Relation,
        alias: Option<&TableAlias>,
    ) -> SqlResult<()> {
        let mut joined = self.joined(source, &mut items)?;
        if let Some(alias) = alias {
            self.rename(&mut items, alias)?;
            relation.row_type.take_if(|_| !alias.columns.is_empty());
            (relation.schema, relation.name) = (None, identifier(&alias.name).into_owned());
        }
        let is_named = !relation.name.is_empty();
        joined.alias = (alias.is_some() || is_named && joined.source.table().is_none()).then(|| relation.name.clone());
        let level = self.level();
        let is_repeated = is_named && level.names.relations.iter().any(|other| other.name == relation.name);
        refuse(&[(is_repeated, "two tables of one name here")])?;
        let index = Some(level.names.relations.len());
        let named = |(item, origin)| NamedColumn { item, relation: index, origin, is_merged: false, is_refused: false };
        level.names.columns.extend(items.into_iter().zip(joined.slots.clone()).map(named));
        level.names.relations.push(relation);
        level.tables.push(joined);
        Ok(())
    }

    /// Gives `source` a slot for each of its columns, and makes `items` stand for those.
    pub(super) fn joined(&mut self, source: Source, items: &mut [Item]) -> SqlResult<Joined> {
        refuse(&[(self.sources == SOURCES_MAX, "so many tables here")])?;
        self.sources += 1;
        let first = self.slots.len();
        for Item { value, .. } in items {
            value.expr = Expr::Column(self.new_slot(Slot::Column { is_used: false }));
            value.collation = value.collation.weakened();
        }
        Ok(Joined::new(source, first..self.slots.len()))
    }
}

fn relation(schema: Option<&str>, name: &str) -> Relation {
    let row_type = schema.map(|schema| TableName::new(schema.to_owned(), name.to_owned()));
    Relation { schema: schema.map(str::to_owned), name: name.to_owned(), has_plain_row: true, row_type }
}

/// A column's name and type. It has no value until it is [given a slot](QueryBinder::joined).
pub(super) fn item_of(column: &Column) -> Item {
    let collation = if is_collatable(column.ty) { Derivation::of_column(column) } else { Derivation::Default };
    let value = Typed { collation, declared: column.declared, ..Typed::new(Expr::Constant(Value::Null), column.ty) };
    Item { name: column.name.clone(), value }
}
