//! `freshet_view_queries`: for each view of the built-in primary's, a query that has its meaning in
//! any session. `freshet backup` saves those.
//!
//! A view remembers which tables its names meant, and how many columns each had. So a name gets its
//! schema, and a table that has gained columns since is replaced by a subquery of the earlier ones:
//!
//! ```text
//! SELECT * FROM t      becomes      SELECT * FROM (SELECT "a" FROM "public"."t") AS "t"
//! ```
//!
//! A table's whole row does have its later columns, as in PostgreSQL. A view that needs both that row and
//! the hiding has no such query, and gets an empty one.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::ControlFlow;

use freshet_types::{SqlError, SqlResult, Table, TableName, ViewQuery};
use sqlparser::ast::{
    Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, ObjectName, Select, SelectItem, SetExpr, TableFactor,
    Visitor, VisitorMut,
};

use super::old_views::parse_view;
use super::sure_columns::sure_columns;
use super::{Kind, SystemTable};
use crate::namespace::{Reference, SearchPath};
use crate::plan::each_relation_named_in;
use crate::quote::quote_name;
use crate::scalar::identifier;
use crate::statement::Context;
use crate::syntax::walk;
use crate::syntax::{parse_query, printed};

pub const TABLES: &[SystemTable] =
    &[table!(pg_catalog.freshet_view_queries with queries, |all| for (oid, query) in all => {
        oid: Oid = oid,
        query: Text = query,
    })];

/// Every table and view, by its spelled name.
type Tables<'a> = BTreeMap<&'a str, &'a Table>;

fn queries(context: &Context) -> SqlResult<Vec<(i64, String)>> {
    let relations = context.relations()?;
    let tables: Tables = relations.relations().map(|it| (&*it.definition.name, &*it.definition)).collect();
    let views = relations.of_kind(Kind::View).filter(|it| !super::is_reserved(&it.name.schema));
    let views = views.filter_map(|it| Some((it.oid, it.definition.view.as_ref()?)));
    // One view that cannot be parsed must not cost a backup the others.
    Ok(views.map(|(oid, view)| (oid, exact_query(view, &tables).unwrap_or_default())).collect())
}

fn exact_query(view: &ViewQuery, tables: &Tables<'_>) -> SqlResult<String> {
    let (mut query, path) = (parse_view(view)?, SearchPath::of(view.search_path.clone()));
    let was_meant = |name: &TableName<'_>| {
        super::computed(name).is_some() || view.reads.iter().any(|(read, _)| *read == name.spelled())
    };
    each_relation_named_in(&mut query, |name| {
        let qualify = |it: TableName<'_>| [it.schema, it.table].map(|part| Ident::with_quote('"', part)).to_vec();
        let meant = Reference::of(name).ok().and_then(|it| it.candidates(&path).find(was_meant).map(qualify));
        if let Some(parts) = meant {
            *name = ObjectName::from(parts);
        }
    });
    let earlier_columns = |name: &ObjectName| {
        let columns =
            as_read(name, view, tables).into_iter().flat_map(|(table, width)| table.columns.iter().take(width));
        columns.map(|column| column.name.clone()).collect()
    };
    let sure_columns = sure_columns(&query, &earlier_columns);
    let mut uses = Uses { spans_all_columns: printed(&query).contains(" NATURAL "), sure_columns, ..Uses::default() };
    let _ = walk::visit(&query, &mut uses);
    let mut narrowing = Narrowing { view, tables, uses, is_exact: true };
    match walk::visit_mut(&mut query, &mut narrowing) {
        ControlFlow::Continue(()) if !narrowing.is_exact => Ok(String::new()),
        ControlFlow::Continue(()) => Ok(printed(&query)),
        ControlFlow::Break(error) => Err(error),
    }
}

/// The table that a view reads by this name, and how many columns it had. Only a WITH query's name has no schema by now.
fn as_read<'a>(name: &ObjectName, view: &ViewQuery, tables: &Tables<'a>) -> Option<(&'a Table, usize)> {
    let Reference { schema, table } = Reference::of(name).ok()?;
    let name = TableName::new(schema?, table);
    let (read, width) = view.reads.iter().find(|(read, _)| *read == name.spelled())?;
    Some((tables.get(&**read)?, *width))
}

/// How a query may come by its tables' columns.
#[derive(Default)]
struct Uses {
    /// Each is a column, or a table's whole row.
    bare_names: BTreeSet<String>,
    sure_columns: HashSet<*const Expr>,
    /// The bare names that somewhere are not sure to be columns.
    possible_rows: BTreeSet<String>,
    /// The tables that have `.*` within an expression.
    starred: BTreeSet<String>,
    /// A `*`, a natural join or a join's alias stands for columns that it does not name.
    spans_all_columns: bool,
}

impl Uses {
    fn note_star(&mut self, table: &ObjectName) {
        self.starred.extend(table.0.last().and_then(|part| part.as_ident()).map(|name| identifier(name).into_owned()));
    }
}

impl Visitor for Uses {
    type Break = ();

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        let is_star = |item: &SelectItem| matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
        self.spans_all_columns |= select.projection.iter().any(is_star);
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        self.spans_all_columns |= matches!(factor, TableFactor::NestedJoin { alias: Some(_), .. });
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        match expr {
            Expr::Identifier(name) => {
                self.bare_names.insert(identifier(name).into_owned());
                if !self.sure_columns.contains(&std::ptr::from_ref(expr)) {
                    self.possible_rows.insert(identifier(name).into_owned());
                }
            }
            Expr::QualifiedWildcard(table, _) => {
                self.note_star(table);
                self.spans_all_columns = true;
            }
            Expr::Function(function) if let FunctionArguments::List(list) = &function.args => {
                let is_row = function.name.to_string().eq_ignore_ascii_case("row");
                for argument in &list.args {
                    match argument {
                        FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(_)) if is_row => {
                            self.spans_all_columns = true
                        }
                        FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table)) => self.note_star(table),
                        _ => {}
                    }
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

/// Hides the columns that a view's tables have gained.
struct Narrowing<'a> {
    view: &'a ViewQuery,
    tables: &'a Tables<'a>,
    uses: Uses,
    /// No table has been met whose later columns must be both shown and hidden.
    is_exact: bool,
}

impl Narrowing<'_> {
    fn narrow(&mut self, factor: &mut TableFactor) -> SqlResult<()> {
        let TableFactor::Table { name, alias: given_alias, args: None, .. } = factor else { return Ok(()) };
        let read = as_read(name, self.view, self.tables);
        let Some((table, width)) = read.filter(|&(table, width)| table.columns.len() > width) else { return Ok(()) };
        let name = table.names();

        let Uses { bare_names, possible_rows, starred, spans_all_columns, .. } = &self.uses;
        let known_as = given_alias.as_ref().map_or(name.table.clone(), |alias| identifier(&alias.name));
        let (earlier, later) = table.columns.split_at(width);
        let may_stay = !spans_all_columns && !later.iter().any(|column| bare_names.contains(&column.name));
        // A column may come through a subquery. Where the table cannot stay, one of any table is taken to be meant.
        let may_be_column = self.view.reads.iter().any(|(read, width)| {
            let columns = self.tables.get(&**read).into_iter().flat_map(|table| &table.columns);
            columns.take(*width).any(|column| column.name == known_as)
        });
        if starred.contains(&*known_as) || possible_rows.contains(&*known_as) && (may_stay || !may_be_column) {
            self.is_exact &= may_stay;
            return Ok(());
        }

        let columns: Vec<_> = earlier.iter().map(|column| quote_name(&column.name)).collect();
        // Without its schema, the name might be taken for that of a WITH query.
        let (columns, schema, table) = (columns.join(", "), quote_name(&name.schema), quote_name(&name.table));
        let wrapper = parse_query(&format!("SELECT 1 FROM (SELECT {columns} FROM {schema}.{table}) AS {table}"))?;
        let SetExpr::Select(mut select) = *wrapper.body else { unreachable!("the text is a plain SELECT") };
        let mut subquery = select.from.remove(0).relation;
        if let (TableFactor::Derived { alias, .. }, Some(given)) = (&mut subquery, given_alias.take()) {
            *alias = Some(given);
        }
        *factor = subquery;
        Ok(())
    }
}

impl VisitorMut for Narrowing<'_> {
    type Break = SqlError;

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<SqlError> {
        self.narrow(factor).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }
}
