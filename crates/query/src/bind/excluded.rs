//! Keeps the name of an excluded column from meaning something else.
//!
//! A replica's table lacks its excluded columns. In `… FROM o WHERE id IN (SELECT id FROM i WHERE
//! email = 'a')` with `i.email` excluded, `email` would then fall through to `o.email`, and the
//! answer would silently differ from the source's. So wherever SQL looks further for a name that it
//! has not found, the query is refused if any table so far has excluded that name. A name with its
//! table before it is never in doubt.
//!
//! The columns after an excluded one also stand in other places than on the source. A client's `*`
//! means the columns that a replica has, but the source's functions were written for all of them.

use freshet_sql::namespace::Reference;
use freshet_types::{SqlError, SqlResult, SqlState, Table};
use sqlparser::ast::{self, SelectItem};

use super::relation::Attribute;
use super::{Binder, refuse};

impl Binder<'_> {
    /// Whether a name with no table before it may, on the source, mean an excluded column.
    pub fn may_mean_excluded(&self, name: &str) -> bool {
        self.excluded_columns.iter().any(|excluded| excluded == name)
    }

    /// Fails if the whole row of `columns` lacks an excluded one, in the source's own text: a view, a policy or a function.
    pub fn check_row_is_whole(&self, columns: &[&Attribute]) -> SqlResult<()> {
        let is_partial = self.has_read_columnless_table || columns.iter().any(|column| column.lacks_sibling);
        refuse(is_partial && self.is_in_sources_text(), "a whole row here, beside an excluded column,")
    }

    /// Notes a table whose every column is excluded, since no column will tell of those. Fails within a function: only
    /// the text of a view or a policy has had its stars expanded by the source.
    pub fn check_has_column(&mut self, table: &Table) -> SqlResult<()> {
        let lacks_all = table.columns.is_empty() && !table.excluded_columns.is_empty();
        self.has_read_columnless_table |= lacks_all && self.is_in_sources_text();
        refuse(lacks_all && self.context.frame.depth > 0, "a table here whose every column is excluded")
    }

    fn is_in_sources_text(&self) -> bool {
        self.context.frame.depth > 0 || !self.views.is_empty()
    }

    /// Fails if a function's `*` or `table.*` among `items` stands for an excluded column on the source. Counts a client's.
    pub fn check_star(&mut self, items: &[SelectItem], table: Option<&Reference<'_>>) -> SqlResult<()> {
        if self.excluded_columns.is_empty() || self.unread_outputs == Some(items.as_ptr().addr()) {
            return Ok(());
        }
        let is_covered = |column: &Attribute| {
            table.is_none_or(|it| column.table.as_ref().is_some_and(|own| it.qualifies(column.schema.as_deref(), own)))
        };
        let (depth, _) = self.columns_of_star(table)?;
        let columns = &self.scopes[self.scopes.len() - 1 - depth].attributes;
        let is_partial = columns.iter().any(|column| column.lacks_sibling && is_covered(column));
        self.partial_stars += usize::from(is_partial);
        refuse(
            is_partial && self.context.frame.depth > 0,
            "* or a table's row type in a function, beside an excluded column,",
        )
    }

    /// Takes the subquery of an EXISTS, whose `*` stands for nothing unless another clause uses it.
    pub fn note_tested(&mut self, query: &ast::Query) {
        let is_ungrouped =
            |by: &ast::GroupByExpr| matches!(by, ast::GroupByExpr::Expressions(keys, _) if keys.is_empty());
        let plain = query.body.as_select().filter(|it| it.distinct.is_none() && is_ungrouped(&it.group_by));
        self.unread_outputs = plain.map(|select| select.projection.as_ptr().addr());
    }

    /// Fails if, on the source, a NATURAL JOIN whose sides have these columns may compare an excluded one too.
    pub fn check_natural_join(&self, columns: &[Attribute]) -> SqlResult<()> {
        let is_shared = |&(index, name): &(usize, &String)| {
            columns.iter().any(|column| column.name == *name) || self.excluded_columns[..index].contains(name)
        };
        self.excluded_columns.iter().enumerate().find(is_shared).map_or(Ok(()), |(_, name)| Err(refusal(name)))
    }
}

/// The error for a name that may mean an excluded column.
pub fn refusal(name: &str) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_COLUMN, format!("\"{name}\" may mean a column that is kept off this replica"))
        .with_hint("If you mean another column, put its table before it. In place of NATURAL, write USING.")
}

/// Fails if `alias` names columns by their places, among some that `lack_a_column`.
pub fn check_alias(alias: Option<&ast::TableAlias>, lack_a_column: bool) -> SqlResult<()> {
    let names_columns = alias.is_some_and(|alias| !alias.columns.is_empty());
    refuse(names_columns && lack_a_column, "a list of column aliases, beside an excluded column,")
}
