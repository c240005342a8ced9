//! The built-in primary stores a view as text, which each release binds afresh. Where a later release would
//! read a name in that text otherwise, this spells out what it meant.

use std::ops::ControlFlow;

use freshet_types::{SqlResult, TableName, ViewQuery};
use sqlparser::ast::{self, VisitorMut};

use super::{PG_CATALOG, computed};
use crate::namespace::{Reference, SearchPath};
use crate::plan::{each_relation_named_in, relations_named_in};
use crate::scalar::output_name;
use crate::syntax::{parse_query, stored, walk};

/// A view's query, whose names mean what they meant when it was made.
pub fn parse_view(view: &ViewQuery) -> SqlResult<ast::Query> {
    let is_stored = view.source_oid.is_none() && view.reader.is_none();
    let mut query = if is_stored { parse_stored(&view.sql)? } else { parse_query(&view.sql)? };
    if view.is_of_format_7 {
        let _ = walk::visit_mut(&mut query, &mut NamesOfFormat7);
    }
    if view.is_of_format_7 || has_lost_a_name(&query, view) {
        qualify_tables(&mut query, view);
    }
    Ok(query)
}

/// A view's query as any release of the built-in primary has stored it, in today's forms.
pub fn parse_stored(text: &str) -> SqlResult<ast::Query> {
    let mut query = parse_query(&stored::with_quoted_aliases(text))?;
    stored::respell(&mut query);
    Ok(query)
}

/// Whether a name that meant a user's table has since become a system table's. A view lists one read for each name that was not.
fn has_lost_a_name(query: &ast::Query, view: &ViewQuery) -> bool {
    let is_system = |name: TableName<'_>| computed(&name).is_some();
    let has_namesake =
        |read: &str| TableName::parse(read).is_some_and(|it| is_system(TableName::new(PG_CATALOG, it.table)));
    if !view.reads.iter().any(|(read, _)| has_namesake(read)) {
        return false;
    }
    let path = SearchPath::of(view.search_path.clone());
    let is_users = |name: &&ast::ObjectName| Reference::of(name).is_ok_and(|it| !it.candidates(&path).any(is_system));
    relations_named_in(query).iter().filter(is_users).count() < view.reads.len()
}

/// A system table that is newer than the view would else hide the user's table of that name.
fn qualify_tables(query: &mut ast::Query, view: &ViewQuery) {
    let path = SearchPath::of(view.search_path.clone());
    let was_read = |name: &TableName<'_>| view.reads.iter().any(|(read, _)| *read == name.spelled());
    each_relation_named_in(query, |name| {
        let qualify = |it: TableName<'_>| [it.schema, it.table].map(|part| ast::Ident::with_quote('"', part)).to_vec();
        if let Some(parts) = Reference::of(name).ok().and_then(|it| it.candidates(&path).find(was_read).map(qualify)) {
            *name = ast::ObjectName::from(parts);
        }
    });
}

/// Gives output columns their names of that time, since another could capture one in ORDER BY or GROUP BY.
/// Release 0.1.0 took no name from OVERLAPS, or from a subquery unless that was a plain SELECT with no leading `*`.
struct NamesOfFormat7;

impl VisitorMut for NamesOfFormat7 {
    type Break = ();

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        use ast::SelectItem::{ExprWithAlias, UnnamedExpr};
        let was_nameless = |expr: &ast::Expr| match expr {
            ast::Expr::Subquery(query) if !matches!(*query.body, ast::SetExpr::Values(_)) => {
                let first = query.body.as_select().and_then(|select| select.projection.first());
                !matches!(first, Some(UnnamedExpr(_) | ExprWithAlias { .. }))
            }
            other => matches!(other, ast::Expr::BinaryOp { op: ast::BinaryOperator::Overlaps, .. }),
        };
        for item in &mut select.projection {
            let UnnamedExpr(expr) = item else { continue };
            let (mut as_it_was, mut differs) = (expr.clone(), false);
            let _ = walk::visit_expressions_mut(&mut as_it_was, |part| {
                if was_nameless(part) {
                    (*part, differs) = (ast::Expr::value(ast::Value::Null), true);
                }
                ControlFlow::<()>::Continue(())
            });
            if differs {
                *item =
                    ExprWithAlias { expr: expr.clone(), alias: ast::Ident::with_quote('"', output_name(&as_it_was)) };
            }
        }
        ControlFlow::Continue(())
    }
}

#[cfg(test)]
mod tests {
    use freshet_types::Table;

    use super::*;

    #[test]
    fn a_view_of_format_7_still_reads_a_table_whose_name_a_system_view_has_taken() {
        let view = ViewQuery {
            sql: "SELECT 1 FROM freshet_partitions, pg_class".into(),
            search_path: vec!["public".into()],
            reads: vec![(TableName::new("public", "freshet_partitions").spelled().to_string(), 1)],
            is_of_format_7: true,
            ..ViewQuery::default()
        };
        assert_eq!(parse_view(&view).unwrap().to_string(), r#"SELECT 1 FROM "public"."freshet_partitions", pg_class"#);
    }

    #[test]
    fn so_does_a_later_view_unless_it_meant_the_system_view() {
        let parsed = |sql: &str| {
            let (search_path, reads) = (vec!["public".into()], vec![("pg_cursors".into(), 1)]);
            parse_view(&ViewQuery { sql: sql.into(), search_path, reads, ..ViewQuery::default() }).unwrap().to_string()
        };
        assert_eq!(parsed("SELECT 1 FROM pg_cursors, pg_class"), r#"SELECT 1 FROM "public"."pg_cursors", pg_class"#);
        let both = "SELECT 1 FROM public.pg_cursors AS own, pg_cursors";
        assert_eq!(parsed(both), both);
    }

    #[test]
    fn a_view_of_format_7_still_orders_by_its_tables_column() {
        let sql = "SELECT (SELECT id FROM a UNION SELECT 1), (SELECT id FROM a) AS b FROM t ORDER BY id";
        // By `postcard`: the id, the name, three empty lists, the state, and the view with its text.
        let row = [&[9, 1, b'v', 0, 0, 0, 0, 1, sql.len() as u8], sql.as_bytes(), &[0; 4]].concat();
        let written_again = Table::from_catalog_row(&row).unwrap().to_catalog_row();
        let view = Table::from_catalog_row(&written_again).unwrap().view.unwrap();
        assert_eq!(parse_view(&view).unwrap().to_string(), sql.replace("1),", r#"1) AS "?column?","#));
        assert_eq!(parse_view(&ViewQuery { is_of_format_7: false, ..view }).unwrap().to_string(), sql);
    }
}
