//! A view in FROM is its query, bound afresh. It sees none of the names around it.
//!
//! No condition of the reader's sees a row that the view leaves out, if the view is a `security_barrier`, or reads a table that
//! the reader may not. An error could quote that row.

use std::sync::Arc;

use freshet_sql::access::Readable;
use freshet_sql::hidden::is_restricted;
use freshet_sql::lookup::Allowed;
use freshet_sql::namespace::Reference;
use freshet_sql::system::parse_view;
use freshet_types::{SqlError, SqlResult, SqlState, TableName, ViewQuery};

use super::Binder;
use super::denied_outputs::DeniedOutputs;
use super::relation::{Attribute, Relation, build};
use super::shared::ROWS_MAX;

/// Binding recurses, and a source's views may even form a loop.
const DEPTH_MAX: usize = 32;

impl Binder<'_> {
    pub fn find(&self, table: &Reference<'_>) -> SqlResult<Allowed> {
        let found = table.find_within(self.views.last().map(|within| &**within), self.context, &*self.view)?;
        let found = if found.is_some() { found } else { table.find_sequence(self.context)? };
        if !self.views.is_empty() && self.context.has_source() && !self.may_read_directly(table) {
            self.uses_others_rights.set(true);
        }
        found.ok_or_else(|| table.missing(self.context))
    }

    /// Whether the user could read all of `table` with no view.
    fn may_read_directly(&self, table: &Reference<'_>) -> bool {
        !is_restricted(self.context)
            || matches!(
                table.find(self.context, &*self.view),
                Ok(Some(Allowed { readable: Readable::All, policy: None, .. }))
            )
    }

    /// Fails unless one more view or policy may be bound within those that are.
    pub fn check_view_depth(&self) -> SqlResult<()> {
        if self.views.len() == DEPTH_MAX {
            return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, format!("views are nested {DEPTH_MAX} deep")));
        }
        Ok(())
    }

    pub fn expand_view(&mut self, name: &TableName<'_>, query: ViewQuery) -> SqlResult<Relation> {
        self.check_view_depth()?;
        let (query, unlisted_before) = (Arc::new(query), self.unlisted_tables);
        let outer = (std::mem::take(&mut self.scopes), std::mem::take(&mut self.common_tables));
        self.views.push(query.clone());
        let outer_denials = std::mem::take(&mut self.denied_outputs);
        let bound = parse_view(&query).and_then(|query| {
            self.denied_outputs = DeniedOutputs::of(&query);
            self.query(&query)
        });
        let denials = std::mem::replace(&mut self.denied_outputs, outer_denials);
        let bound = bound.map_err(|error| refusal(format_args!("view {name}"), error));
        self.views.pop();
        (self.scopes, self.common_tables) = outer;
        let Relation { plan, mut attributes } = self.renumber(bound?)?;
        denials.mark(&mut attributes);
        // Our own primary's may have been given other names.
        if let Some(entry) = self.view.table(&name.spelled())? {
            attributes
                .iter_mut()
                .zip(&entry.columns)
                .for_each(|(attribute, column)| attribute.name.clone_from(&column.name));
            self.hide_later_columns(&entry.name, &mut attributes);
        }
        let is_fenced = query.is_security_barrier || self.unlisted_tables > unlisted_before;
        // DataFusion moves no filter past a limit.
        let plan = if is_fenced { build(plan, |plan| plan.limit(0, Some(ROWS_MAX)))? } else { plan };
        Ok(Relation { plan, attributes }.named(Some(&name.schema), &name.table))
    }

    /// No name or `*` in a view stands for a column that has been added since it was made.
    pub fn hide_later_columns(&self, table: &str, columns: &mut [Attribute]) {
        let read = self.views.last().and_then(|view| view.reads.iter().find(|(read, _)| read == table));
        if let Some(&(_, width)) = read {
            columns.iter_mut().skip(width).for_each(|column| column.is_later = true);
        }
    }
}

/// The query was valid where it was made, so any fault that we find in it is something that we lack. What is said of a
/// table's state, or of access to it, stands.
pub fn refusal(subject: impl std::fmt::Display, error: SqlError) -> SqlError {
    let stands = error.state.code().starts_with("55")
        || [SqlState::INSUFFICIENT_PRIVILEGE, SqlState::INVALID_OBJECT_DEFINITION].contains(&error.state);
    let state = if stands { error.state } else { SqlState::FEATURE_NOT_SUPPORTED };
    SqlError { state, message: format!("{subject} cannot be read here: {}", error.message), ..error }
}
