//! What a query's plan assumes of the tables and views that it reads.
//!
//! Nothing tells a kept plan of a migration, a revoked grant or another search path. Instead each
//! execution looks every name up again, as its own user and in its own snapshot.

use std::sync::Arc;

use freshet_context::hidden::is_restricted;
use freshet_types::database::View;
use freshet_types::{Table, TableName, ViewQuery};

use crate::access::check_usage;
use crate::lookup::{Allowed, Found};
use crate::namespace::Reference;
use crate::routines::RoutineUse;
use crate::scalar::Binder;
use crate::statement::Context;

/// One mention of a table or a view in a query.
pub struct TableRead {
    pub name: Reference<'static>,
    /// The view in whose query the name stands, if it does. Its owner's rights may then count.
    pub within: Option<Arc<ViewQuery>>,
    pub meaning: Meaning,
    /// The condition of row security that the plan applies to it.
    pub policy: Option<Arc<ViewQuery>>,
    /// For each column, whether the query names it.
    pub is_used: Vec<bool>,
}

/// What a name meant when the plan was made.
pub enum Meaning {
    Table(Arc<Table>),
    /// The [outline](Table::outline) of a table that is read with its descendants. Those may come and go.
    Parent(Arc<Table>),
    /// One of the source's functions.
    Routine(RoutineUse),
    /// A type or a collation, whose schema the session must be allowed to use.
    InSchema,
    View {
        name: TableName<'static>,
        query: Arc<ViewQuery>,
        /// Its row in the catalog, if it is our own primary's.
        entry: Option<Arc<Table>>,
        /// Whether the plan treats it as a security barrier.
        is_barrier: bool,
    },
}

impl TableRead {
    /// Takes the mentions of functions, types and collations that a scalar binder has met.
    pub fn take_from(binder: &mut Binder<'_>) -> Vec<TableRead> {
        let routines = binder.routine_uses.drain(..).map(|used| (used.name.clone(), Meaning::Routine(used)));
        let all = routines.chain(binder.qualified_names.drain(..).map(|name| (name, Meaning::InSchema)));
        all.map(|(name, meaning)| TableRead { name, within: None, meaning, policy: None, is_used: Vec::new() })
            .collect()
    }

    /// The definition of the table, unless it is a view.
    pub fn table(&self) -> Option<&Arc<Table>> {
        match &self.meaning {
            Meaning::Table(table) | Meaning::Parent(table) => Some(table),
            Meaning::View { .. } | Meaning::Routine(_) | Meaning::InSchema => None,
        }
    }

    /// Whether it may have rows that the session must learn nothing of, not even how many.
    pub fn may_hide_rows(&self, context: &Context) -> bool {
        self.policy.is_some()
            || matches!(self.meaning, Meaning::View { .. } | Meaning::Routine(_)) && is_restricted(context)
    }

    /// Whether the name still means this definition, and the session may read the columns that are used.
    /// If not, binding the statement again finds a new plan, or the error.
    pub fn holds(&self, context: &Context, view: &dyn View) -> bool {
        match &self.meaning {
            Meaning::Routine(used) => return used.holds(context, view),
            Meaning::InSchema => return check_usage(&self.name, context, view).is_ok(),
            Meaning::Table(_) | Meaning::Parent(_) | Meaning::View { .. } => {}
        }
        let Ok(Some(Allowed { found, readable, policy })) =
            self.name.find_within(self.within.as_deref(), context, view)
        else {
            return false;
        };
        if policy != self.policy {
            return false;
        }
        let is_granted = |(number, &is_used): (i16, &bool)| !is_used || readable.denial_of(number).is_none();
        let are_granted = |table: &Table| table.column_numbers().zip(&self.is_used).all(is_granted);
        match (&self.meaning, found) {
            (Meaning::Table(then), Found::Stored(now)) => {
                (Arc::ptr_eq(then, &now) || *then == now) && are_granted(&now)
            }
            (Meaning::Parent(then), Found::Stored(now)) => now.has_outline(then) && are_granted(&now),
            (Meaning::View { name, query, entry, is_barrier }, Found::View(name_now, query_now)) => {
                (name, &**query) == (&name_now, &query_now)
                    && (*is_barrier || context.session.user.tables.is_none())
                    && entry.as_ref().is_none_or(|then| view.table(&then.name).is_ok_and(|now| now == *entry))
                    && (1..).zip(&self.is_used).all(is_granted)
            }
            _ => false,
        }
    }
}
