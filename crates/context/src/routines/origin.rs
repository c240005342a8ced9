//! Whether the names in a part of a function's definition are still to be looked up.
//!
//! The source keeps a body in quotes as text, and looks its names up at each call. Everything else
//! it binds when the function is made, and prints for us. Such a text is read as the query of a
//! `security_invoker` view is: no search path has a say, and nobody needs rights to a schema.

use std::sync::Arc;

use freshet_types::ViewQuery;
use freshet_types::routine::{BoundCalls, Routine};

/// Where a text comes from.
#[derive(Clone, Default)]
pub enum Origin {
    /// It is as somebody wrote it.
    #[default]
    Written,
    /// The source printed it from a stored tree. Its names mean what they would within this view.
    Printed(Arc<ViewQuery>),
}

impl Origin {
    /// The origin of a function's defaults, and of its domains' constraints.
    pub fn printed(routine: &Routine) -> Origin {
        Origin::bound_to(BoundCalls { oids: routine.calls.clone(), executor: None })
    }

    /// The origin of a function's body.
    pub fn of_body(routine: &Routine) -> Origin {
        if routine.has_standard_body() { Origin::printed(routine) } else { Origin::Written }
    }

    /// The origin of an aggregate's steps. As in `ExecInitAgg`, its owner's rights count for them.
    pub fn of_steps(routine: &Routine) -> Origin {
        Origin::bound_to(BoundCalls { oids: routine.calls.clone(), executor: Some(routine.owner) })
    }

    /// The origin of any printed text whose calls mean these.
    pub fn bound_to(calls: BoundCalls) -> Origin {
        Origin::Printed(Arc::new(ViewQuery { is_security_invoker: true, calls, ..ViewQuery::default() }))
    }

    /// The view within which to bind a printed expression that belongs to no view or function, as a generated column's does.
    pub fn plain_definition() -> Arc<ViewQuery> {
        Arc::new(ViewQuery { is_security_invoker: true, ..ViewQuery::default() })
    }

    /// The view within which a query's binder starts, if there is one.
    pub fn within(&self) -> Option<&Arc<ViewQuery>> {
        match self {
            Origin::Written => None,
            Origin::Printed(view) => Some(view),
        }
    }
}
