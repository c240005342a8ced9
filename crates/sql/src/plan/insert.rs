//! INSERT: which columns it fills, and from what.

use std::sync::Arc;

use freshet_types::{SqlResult, Table, Value};
use sqlparser::ast;

use super::conflict::OnConflict;
use super::execution::Execution;
use super::inserter::Inserter;
use super::output::bind_returning;
use super::select::Selection;
use super::simple_query::{self, SimpleQuery};
use super::target::{column_list, column_name, relation};
use super::{Tag, assignment, refuse};
use crate::error::syntax_error;
use crate::scalar::{Binder, Expr, Scope, Subquery, Typed};
use crate::statement::{OutputColumn, RowSink};

pub struct Insert {
    table: Arc<Table>,
    source: Source,
    on_conflict: OnConflict,
    returning: Option<Vec<Expr>>,
}

/// Each list of expressions makes a whole row of the table.
enum Source {
    Values(Vec<Vec<Expr>>),
    Selection(Box<Selection>, Vec<Expr>),
    Analytical(Subquery, Vec<Expr>),
}

impl Insert {
    pub fn bind<'a>(
        insert: &'a ast::Insert,
        table: &'a Arc<Table>,
        by_engine: bool,
        binder: &mut Binder<'a>,
    ) -> SqlResult<(Insert, Option<Vec<OutputColumn>>)> {
        refuse(&[(!is_postgres_form(insert), "this form of INSERT")])?;
        let names = insert.columns.iter().map(column_name).collect::<SqlResult<Vec<_>>>()?;
        let targets = Targets { table, named: column_list(table, names)? };
        let source = match insert.source.as_deref() {
            None => Source::Values(vec![assignment::new_row(table, [], binder)?]),
            Some(query) if let Some(rows) = simple_query::values(query) => {
                Source::Values(targets.values(rows, binder)?)
            }
            Some(query) if by_engine => targets.analytical(query, binder)?,
            Some(query) => {
                let (selection, items) = Selection::bind(&SimpleQuery::of(query)?, None, binder)?;
                let values = items.into_iter().map(|item| item.value).collect();
                Source::Selection(Box::new(selection), targets.row(values, binder)?)
            }
        };
        binder.relations.clear();
        if insert.on.is_some() || insert.returning.is_some() {
            binder.relations.push(relation(table, insert.table_alias.as_ref().map(|alias| &alias.alias)));
        }
        let on_conflict = OnConflict::bind(insert.on.as_ref(), table, binder)?;
        let (returning, columns) = bind_returning(insert.returning.as_deref(), binder)?;
        Ok((Insert { table: table.clone(), source, on_conflict, returning }, columns))
    }

    pub async fn execute(
        &self,
        scope: Scope<'_>,
        execution: &mut Execution<'_>,
        sink: &mut dyn RowSink,
    ) -> SqlResult<Tag> {
        let client = self.returning.as_deref().map(|list| (list, sink as _));
        let mut inserter = Inserter::new(&self.table, &self.on_conflict, client, scope);
        match &self.source {
            Source::Values(rows) => {
                for values in rows {
                    inserter.add(values, &[], execution).await?;
                }
            }
            Source::Selection(selection, values) => {
                Box::pin(inserter.add_selected(selection, values, execution)).await?
            }
            Source::Analytical(query, values) => Box::pin(inserter.add_from_engine(query, values, execution)).await?,
        }
        Ok(Tag::counted("INSERT 0", inserter.finish(execution).await?))
    }
}

fn is_postgres_form(insert: &ast::Insert) -> bool {
    matches!(
        insert,
        ast::Insert {
            or: None,
            ignore: false,
            into: true,
            overwrite: false,
            partitioned: None,
            has_table_keyword: false,
            output: None,
            replace_into: false,
            priority: None,
            insert_alias: None,
            settings: None,
            format_clause: None,
            multi_table_insert_type: None,
            ..
        }
    ) && insert.assignments.is_empty()
        && insert.after_columns.is_empty()
}

/// The columns that an INSERT fills: those that it names, or else the table's first few.
struct Targets<'a> {
    table: &'a Table,
    named: Vec<usize>,
}

impl Targets<'_> {
    fn column(&self, position: usize) -> Option<usize> {
        match self.named.is_empty() {
            true => (position < self.table.columns.len()).then_some(position),
            false => self.named.get(position).copied(),
        }
    }

    fn columns(&self, width: usize) -> SqlResult<impl Iterator<Item = usize>> {
        if width > 0 && self.column(width - 1).is_none() {
            return Err(syntax_error("INSERT has more expressions than target columns"));
        }
        if width < self.named.len() {
            return Err(syntax_error("INSERT has more target columns than expressions"));
        }
        Ok((0..width).filter_map(|position| self.column(position)))
    }

    fn values(&self, rows: &[ast::Parens<Vec<ast::Expr>>], binder: &mut Binder<'_>) -> SqlResult<Vec<Vec<Expr>>> {
        let width = rows.first().map_or(0, |row| row.content.len());
        if rows.iter().any(|row| row.content.len() != width) {
            return Err(syntax_error("VALUES lists must all be the same length"));
        }
        let placeholders = self.columns(width)?.map(|index| (index, Expr::Constant(Value::Null)));
        let defaults = assignment::new_row(self.table, placeholders, binder)?;
        let bind_row = |(row, mut values): (&ast::Parens<Vec<ast::Expr>>, Vec<Expr>)| {
            for (index, expr) in self.columns(width)?.zip(&row.content) {
                values[index] = assignment::value(expr, &self.table.columns[index], binder)?;
            }
            Ok(values)
        };
        rows.iter().zip(std::iter::repeat_n(defaults, rows.len())).map(bind_row).collect()
    }

    fn row(&self, values: Vec<Typed>, binder: &mut Binder<'_>) -> SqlResult<Vec<Expr>> {
        let pairs = self.columns(values.len())?.zip(values);
        let given = pairs.map(|(index, value)| Ok((index, binder.assign(value, &self.table.columns[index])?)));
        assignment::new_row(self.table, given.collect::<SqlResult<Vec<_>>>()?, binder)
    }

    /// A literal or parameter in the select list takes its column's type, so those are bound here.
    fn analytical(&self, query: &ast::Query, binder: &mut Binder<'_>) -> SqlResult<Source> {
        let items = query.body.as_select().map_or(&[][..], |select| &select.projection);
        let exprs = items.iter().map_while(|item| match item {
            ast::SelectItem::UnnamedExpr(expr) | ast::SelectItem::ExprWithAlias { expr, .. } => Some(expr),
            _ => None,
        });
        let mut literals = Vec::new();
        for (position, expr) in exprs.enumerate().filter(|(_, expr)| matches!(expr, ast::Expr::Value(_))) {
            let Some(column) = self.column(position).map(|index| &self.table.columns[index]) else { break };
            literals.push((position, Typed::new(assignment::value(expr, column, binder)?, column.ty)));
        }
        let query = binder.subquery(query)?;
        let columns = query.columns.iter().enumerate();
        let mut values: Vec<_> =
            columns.map(|(position, column)| Typed::new(Expr::Column(position), column.ty)).collect();
        literals.into_iter().for_each(|(position, literal)| values[position] = literal);
        Ok(Source::Analytical(query, self.row(values, binder)?))
    }
}
