//! The names that FROM gives to tables and columns, and what an expression means by one.

use freshet_types::{SqlError, SqlResult, TableName};
use sqlparser::ast;

use super::QueryBinder;
use crate::error::ambiguous_column;
use crate::namespace::Reference;
use crate::plan::output::Item;
use crate::plan::refuse;
use crate::plan::tree::Slot;
use crate::routines::{fields_of_star, is_named_as_system_column, is_variable};
use crate::scalar::{RowShape, Typed, identifier};

/// What one SELECT has in FROM so far.
#[derive(Default)]
pub(super) struct Names {
    pub relations: Vec<Relation>,
    /// In the order of `*`.
    pub columns: Vec<NamedColumn>,
    /// Those before this are out of sight. An ON sees only the two sides of its join.
    pub hidden: Mark,
}

/// A place among a query's [`Names`]: how many of each kind come before it.
#[derive(Clone, Copy, Default)]
pub(super) struct Mark {
    pub relations: usize,
    pub columns: usize,
}

/// A name that can qualify a column.
pub(super) struct Relation {
    /// `None` if it goes by an alias.
    pub schema: Option<String>,
    pub name: String,
    /// Whether its whole row is just its columns. That of a function is not, and that of the
    /// optional side of an outer join may be NULL.
    pub has_plain_row: bool,
    /// The table or view that it is, unless an alias renames its columns.
    pub row_type: Option<TableName<'static>>,
}

#[derive(Clone)]
pub(super) struct NamedColumn {
    pub item: Item,
    /// An index into the relations. A column that USING has made has none.
    pub relation: Option<usize>,
    /// The slot of the column that it comes from, whose grant it needs.
    pub origin: usize,
    /// Whether USING has made another of it, so that only its table's name reaches it.
    pub is_merged: bool,
    /// Whether replicas lack its values.
    pub is_refused: bool,
}

impl Names {
    /// The place after all the names so far.
    pub fn mark(&self) -> Mark {
        Mark { relations: self.relations.len(), columns: self.columns.len() }
    }

    fn relation(&self, qualifier: &Reference<'_>) -> Option<usize> {
        let is_named = |Relation { schema, name, .. }: &Relation| qualifier.qualifies(schema.as_deref(), name);
        (self.hidden.relations..self.relations.len()).find(|&index| is_named(&self.relations[index]))
    }

    /// The columns of one relation, or else those that need no qualifier.
    fn columns_of(&self, relation: Option<usize>) -> impl Iterator<Item = &NamedColumn> {
        let is_meant =
            move |it: &&NamedColumn| if relation.is_some() { it.relation == relation } else { !it.is_merged };
        self.columns[self.hidden.columns..].iter().filter(is_meant)
    }
}

impl NamedColumn {
    /// Every use of a column passes through here, so that its grant is checked.
    pub fn used(&self, slots: &mut [Slot]) -> SqlResult<Item> {
        slots[self.origin] = Slot::Column { is_used: true };
        refuse(&[(self.is_refused, "a column that is not replicated")]).map(|()| self.item.clone())
    }
}

impl QueryBinder<'_> {
    /// The column that a name means. The innermost query that has the name, or its qualifier, decides.
    pub(super) fn column(&mut self, path: &[ast::Ident]) -> SqlResult<Typed> {
        let (name, qualifier) = path.split_last().expect("a name has a part");
        let qualifier = (!qualifier.is_empty()).then(|| Reference::of_path(qualifier)).transpose()?;
        let name = identifier(name);
        for names in self.levels.iter().rev().map(|level| &level.names) {
            let relation = qualifier.as_ref().and_then(|qualifier| names.relation(qualifier));
            if qualifier.is_some() && relation.is_none() {
                continue;
            }
            let mut found = names.columns_of(relation).filter(|column| column.item.name == name);
            match (found.next(), found.next()) {
                (Some(_), Some(_)) => return Err(ambiguous_column(&name)),
                (Some(column), None) => return column.used(&mut self.slots).map(|item| item.value),
                _ if relation.is_some() || self.may_mean_excluded(&name) => break,
                _ => {}
            }
        }
        Err(SqlError::unsupported(format_args!("the name {name} here")))
    }

    /// Whether a name can mean nothing but a variable of the enclosing function.
    pub(super) fn is_only_variable(&self, path: &[ast::Ident]) -> bool {
        let has_table = || self.reads.iter().any(|(read, _)| read.table().is_some());
        if !is_variable(path) || matches!(path, [name] if is_named_as_system_column(name) && has_table()) {
            return false;
        }
        let (first, mut relations) =
            (identifier(&path[0]), self.levels.iter().flat_map(|level| &level.names.relations));
        !relations.any(|relation| relation.name == first) && (path.len() > 1 || !self.may_be_column(&first))
    }

    /// Whether on the source a bare name may mean an excluded column, and so nothing further out.
    fn may_mean_excluded(&self, name: &str) -> bool {
        self.reads.iter().filter_map(|(read, _)| read.table()).any(|table| table.has_excluded(name))
    }

    /// Whether any table so far has an excluded column.
    fn lacks_a_column(&self) -> bool {
        self.reads.iter().filter_map(|(read, _)| read.table()).any(|table| !table.excluded_columns.is_empty())
    }

    /// Whether a bare name may mean a column of the innermost query.
    pub(super) fn may_be_own_column(&mut self, name: &str) -> bool {
        self.may_mean_excluded(name) || self.level().names.columns_of(None).any(|column| column.item.name == name)
    }

    /// Whether a bare name may mean a column of any query. If not, it may mean a table's whole row.
    pub(super) fn may_be_column(&self, name: &str) -> bool {
        let mut columns = self.levels.iter().flat_map(|level| &level.names.columns);
        self.may_mean_excluded(name) || columns.any(|column| column.item.name == name)
    }

    /// What `name.*` stands for. The name is a table's, or a variable's of the enclosing function.
    pub(super) fn named_star(&mut self, name: &ast::ObjectName) -> SqlResult<Vec<Item>> {
        let table = Reference::of(name)?;
        let has_table = self.levels.iter().any(|level| level.names.relation(&table).is_some());
        match fields_of_star(name, &self.parameters, has_table)? {
            Some(fields) => fields.into_iter().map(|(name, it)| Ok(Item { name, value: self.expr(&it)? })).collect(),
            None => self.star(Some(&table)),
        }
    }

    /// What `*`, or `table.*`, stands for.
    pub(super) fn star(&mut self, qualifier: Option<&Reference<'_>>) -> SqlResult<Vec<Item>> {
        let names = &self.levels.last().expect("a star is within a query").names;
        let relation = qualifier.map(|it| names.relation(it).ok_or_else(|| it.not_in_from())).transpose()?;
        let items: Vec<_> = names.columns_of(relation).map(|it| it.used(&mut self.slots)).collect::<SqlResult<_>>()?;
        // The query engine decides whether a function could rest on the columns that it lacks.
        self.has_partial_star |= self.lacks_a_column();
        let may_be_partial = self.context.frame.depth > 0 && self.lacks_a_column();
        refuse(&[(items.is_empty() || may_be_partial, "this star here")]).map(|()| items)
    }

    /// What the whole row that goes by `alias` is, if it is a table's or a view's. Any other is left to the query engine.
    pub(super) fn row_shape(&self, alias: &ast::Ident) -> Option<RowShape> {
        let table =
            Reference::of_path(std::slice::from_ref(alias)).ok().filter(|it| !self.may_mean_excluded(&it.table))?;
        let (names, at) =
            self.levels.iter().rev().find_map(|level| Some((&level.names, level.names.relation(&table)?)))?;
        Some(RowShape {
            type_name: Some(names.relations[at].row_type.clone()?),
            columns: names.columns_of(Some(at)).map(|column| column.item.name.clone()).collect(),
            is_stored: true,
            may_be_missing: !names.relations[at].has_plain_row,
        })
    }

    /// The columns of a table's whole row.
    pub(super) fn whole_row(&mut self, table: &Reference<'_>) -> SqlResult<Vec<Item>> {
        let found = self.levels.iter().rev().find_map(|level| Some((&level.names, level.names.relation(table)?)));
        let (names, relation) = found.ok_or_else(|| table.not_in_from())?;
        // The query engine decides whether a policy could rest on a row that lacks an excluded column.
        let may_be_partial = (self.within.is_some() || self.context.frame.depth > 0) && self.lacks_a_column();
        refuse(&[(may_be_partial || !names.relations[relation].has_plain_row, "this whole row here")])?;
        names.columns_of(Some(relation)).map(|column| column.used(&mut self.slots)).collect()
    }

    /// Gives the first columns the names that an alias lists.
    pub(super) fn rename(&self, items: &mut [Item], alias: &ast::TableAlias) -> SqlResult<()> {
        refuse(&[(self.has_partial_star && !alias.columns.is_empty(), "these aliases beside an excluded column")])?;
        let has_types = alias.columns.iter().any(|column| column.data_type.is_some());
        refuse(&[(has_types || alias.at.is_some() || alias.columns.len() > items.len(), "this alias")])?;
        items
            .iter_mut()
            .zip(&alias.columns)
            .for_each(|(item, column)| item.name = identifier(&column.name).into_owned());
        Ok(())
    }
}
