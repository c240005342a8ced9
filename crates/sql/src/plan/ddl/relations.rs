//! The names in a query that are not those of its own WITH queries.

use std::convert::Infallible;
use std::ops::ControlFlow;

use sqlparser::ast::{ObjectName, Query, VisitorMut};

use crate::scalar::identifier;
use crate::syntax::walk;

/// The names of the tables and views that the query reads, and of the functions in its FROM clauses.
pub fn named_in(query: &Query) -> Vec<ObjectName> {
    let mut found = Vec::new();
    each_named_in(&mut query.clone(), |name| found.push(name.clone()));
    found
}

/// Lets `visit` change each name that [`named_in`] gives.
pub fn each_named_in(query: &mut Query, visit: impl FnMut(&mut ObjectName)) {
    let ControlFlow::Continue(()) = walk::visit_mut(query, &mut Search { scopes: Vec::new(), visit });
}

struct Search<F> {
    /// One for each query around the place that is being visited.
    scopes: Vec<WithNames>,
    visit: F,
}

struct WithNames {
    names: Vec<String>,
    /// Unless they are recursive, each is known only after its own query. Those queries are visited first, in order.
    known: usize,
}

impl<F: FnMut(&mut ObjectName)> VisitorMut for Search<F> {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        let tables = query.with.iter().flat_map(|with| &with.cte_tables);
        let names: Vec<_> = tables.map(|table| identifier(&table.alias.name).into_owned()).collect();
        let known = if query.with.as_ref().is_some_and(|with| with.recursive) { names.len() } else { 0 };
        self.scopes.push(WithNames { names, known });
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.scopes.pop();
        if let Some(outer) = self.scopes.last_mut() {
            outer.known += 1;
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_relation(&mut self, name: &mut ObjectName) -> ControlFlow<Infallible> {
        let bare = name.0[0].as_ident().filter(|_| name.0.len() == 1).map(identifier);
        let mut known = self.scopes.iter().flat_map(|scope| scope.names.iter().take(scope.known));
        if !known.any(|it| bare.as_deref() == Some(it)) {
            (self.visit)(name);
        }
        ControlFlow::Continue(())
    }
}
