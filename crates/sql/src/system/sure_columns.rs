//! Which of a query's bare names are sure to be columns, and so not the whole row of a table that is called alike.
//!
//! As in PostgreSQL's `transformColumnRef`, a column in scope goes before a table, at whatever level each is. Only the
//! columns of plain tables are known here, so a name that is not found may still be a column.

use std::collections::HashSet;
use std::ops::ControlFlow;

use sqlparser::ast::{Expr, ObjectName, Query, Select, TableFactor, TableWithJoins, Visitor};

use crate::scalar::identifier;
use crate::syntax::walk;

/// The addresses of those names in `query`. `columns_of` gives a table's columns.
pub fn sure_columns(query: &Query, columns_of: &dyn Fn(&ObjectName) -> Vec<String>) -> HashSet<*const Expr> {
    let mut finder = Finder { columns_of, found: HashSet::new() };
    let _ = walk::visit(query, &mut finder);
    finder.found
}

struct Finder<'a> {
    columns_of: &'a dyn Fn(&ObjectName) -> Vec<String>,
    found: HashSet<*const Expr>,
}

impl Finder<'_> {
    /// Notes that `columns` are in scope throughout `part`.
    fn note(&mut self, part: &impl walk::Tree, columns: &[String]) {
        let _ = walk::visit_expressions(part, |expr| {
            if matches!(expr, Expr::Identifier(name) if columns.iter().any(|column| *column == identifier(name))) {
                self.found.insert(expr);
            }
            ControlFlow::<()>::Continue(())
        });
    }

    fn columns_in_from(&mut self, select: &Select) -> Vec<String> {
        let mut columns = Vec::new();
        select.from.iter().for_each(|item| self.add_joined(item, &mut columns));
        columns
    }

    /// A join's condition sees only its own sides.
    fn add_joined(&mut self, item: &TableWithJoins, columns: &mut Vec<String>) {
        let first = columns.len();
        self.add(&item.relation, columns);
        for join in &item.joins {
            self.add(&join.relation, columns);
            self.note(&join.join_operator, &columns[first..]);
        }
    }

    fn add(&mut self, factor: &TableFactor, columns: &mut Vec<String>) {
        match factor {
            TableFactor::Table { name, alias, args: None, .. } => {
                let renamed = alias.iter().flat_map(|alias| &alias.columns).map(|it| identifier(&it.name).into_owned());
                let renamed = Vec::from_iter(renamed);
                columns.extend((self.columns_of)(name).into_iter().skip(renamed.len()).chain(renamed));
            }
            TableFactor::NestedJoin { table_with_joins, alias: None } => self.add_joined(table_with_joins, columns),
            TableFactor::NestedJoin { .. } | TableFactor::Derived { lateral: false, .. } => {}
            // A function, or a LATERAL subquery.
            _ => self.note(factor, columns),
        }
    }
}

impl Visitor for Finder<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        if let Some(select) = query.body.as_select() {
            let columns = self.columns_in_from(select);
            self.note(&query.order_by, &columns);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        let columns = self.columns_in_from(select);
        self.note(&select.distinct, &columns);
        self.note(&select.projection, &columns);
        self.note(&select.selection, &columns);
        self.note(&select.group_by, &columns);
        self.note(&select.having, &columns);
        self.note(&select.named_window, &columns);
        ControlFlow::Continue(())
    }
}
