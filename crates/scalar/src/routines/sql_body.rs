//! Parses the statements of a function, and the body of one in the language SQL.

use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::Arc;

use freshet_syntax::quote::quote_text;
use freshet_syntax::{self as syntax, Command, as_source_reads, parse_query, printed};
use freshet_types::routine::Routine;
use freshet_types::{SqlError, SqlResult, SqlState};
use freshet_value::locale::Conventions;
use sqlparser::ast::{self, SelectItem};

use super::variables::{Meaning, Precedence, Variable, mark, mark_stars, parameter_of};
use crate::unparenthesized;

/// Parses a statement that must only read.
pub fn parse_read(text: &str) -> SqlResult<ast::Query> {
    if let Command::Data(statement) = syntax::parse(text)?
        && !syntax::only_reads(&statement)
        && !matches!(*statement, ast::Statement::Explain { .. })
    {
        let command = match Arc::unwrap_or_clone(statement) {
            ast::Statement::Query(query) if !query.locks.is_empty() => "SELECT FOR UPDATE".to_owned(),
            ast::Statement::Query(query) => first_word(&query.body.to_string()),
            other => first_word(&other.to_string()),
        };
        let message = format!("cannot execute {command} in a read-only transaction");
        return Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message));
    }
    parse_query(text)
}

/// Parses a statement of a login trigger, which may also change a setting. `SET` becomes a call of `set_config`.
fn parse_in_trigger(text: &str) -> SqlResult<ast::Query> {
    match syntax::parse(text)? {
        Command::Set { name, value, local } => {
            let value = value.as_deref().map_or("NULL".to_owned(), quote_text);
            parse_in_trigger(&format!("SELECT pg_catalog.set_config({}, {value}, {local})", quote_text(&name)))
        }
        Command::Data(ref statement)
            if let ast::Statement::Query(query) = &**statement
                && syntax::only_reads(statement)
                && syntax::changes_per_row(statement) > 0 =>
        {
            Ok(ast::Query::clone(query))
        }
        _ => parse_read(text),
    }
}

/// The parser of the statements in the body of `routine`.
pub fn parser_for(routine: &Routine) -> fn(&str) -> SqlResult<ast::Query> {
    if routine.is_event_trigger() { parse_in_trigger } else { parse_read }
}

fn first_word(text: &str) -> String {
    text.split(' ').next().unwrap_or_default().to_owned()
}

/// The queries of a function in SQL, in which its parameters' names are marked.
pub fn queries(routine: &Routine, conventions: Conventions) -> SqlResult<Vec<ast::Query>> {
    let body = as_source_reads(&routine.body, conventions)?;
    if routine.has_standard_body() {
        syntax::check_whole_rows(&body)?;
    }
    // The source prints a body in the standard's form with these very words.
    let body = body.strip_prefix("BEGIN ATOMIC").and_then(|it| it.strip_suffix("END")).unwrap_or(&body);
    if routine.inputs().any(|it| it.name.starts_with('$')) {
        return Err(SqlError::unsupported("a parameter whose name begins with $"));
    }
    let whole = |path: &[String]| parameter(routine, path).filter(|it| it.parts == path.len());
    let parse = |text: &str| {
        let mut query = match text.strip_prefix("RETURN") {
            Some(value) => parse_read(&format!("SELECT {value}"))?,
            None => parse_read(text)?,
        };
        if routine.has_standard_body() {
            // PostgreSQL's `get_parameter` prints `function.parameter`, even beside a table of that
            // name. It prints the bare name only where no table is in sight.
            mark(&mut query, Precedence::Unknown, whole);
            mark(&mut query, Precedence::Column, |path| whole(path).filter(|it| it.parts == 1));
        } else {
            mark(&mut query, Precedence::Column, |path| parameter(routine, path));
            mark_stars(&mut query, Precedence::Column, |path| Some(whole(path)?.parameter));
        }
        Ok(query)
    };
    syntax::statements(body).map(|text| parse(text?)).collect()
}

/// See PostgreSQL's `sql_fn_post_column_ref`.
fn parameter(routine: &Routine, path: &[String]) -> Option<Meaning> {
    let named = |name: &String| {
        let numbered = name.strip_prefix('$').and_then(|number| number.parse::<usize>().ok()?.checked_sub(1));
        numbered
            .filter(|&at| at < routine.inputs().count())
            .or_else(|| routine.inputs().position(|it| it.name == *name))
    };
    match path {
        [function, name, ..]
            if *function == routine.name
                && let Some(parameter) = named(name) =>
        {
            Some(Meaning { parameter, parts: 2 })
        }
        [name] | [name, _] => Some(Meaning { parameter: named(name)?, parts: 1 }),
        _ => None,
    }
}

/// The expression of a query that is `SELECT expression` and no more.
pub fn expression_of(query: &ast::Query) -> Option<&ast::Expr> {
    let [item @ (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. })] =
        &query.body.as_select().filter(|select| select.from.is_empty())?.projection[..]
    else {
        return None;
    };
    // The text shows every clause, whichever the parser may come to know.
    (query.to_string().strip_prefix("SELECT ") == Some(&item.to_string())).then_some(expr)
}

/// The body of a function in SQL, if that is one expression.
pub fn only_expression(routine: &Routine, conventions: Conventions) -> Option<ast::Expr> {
    let [query] = &queries(routine, conventions).ok()?[..] else { return None };
    expression_of(query).cloned()
}

/// Whether the body is one expression in SQL that leaves a parameter out.
pub fn ignores_a_parameter(routine: &Routine, conventions: Conventions) -> bool {
    let Some(body) = (routine.language == "sql").then(|| only_expression(routine, conventions)).flatten() else {
        return false;
    };
    let is_named = |parameter| {
        let find = |expr: &ast::Expr| match parameter_of(expr) {
            Some(named) if named == parameter => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        };
        syntax::walk::visit_expressions(&body, find).is_break()
    };
    !(0..routine.inputs().count()).all(is_named)
}

/// Whether the body is in SQL, and does nothing with the input at `place` but take fields of it by their names.
pub fn uses_only_fields(routine: &Routine, place: usize, conventions: Conventions) -> bool {
    let is_whole =
        |it: &ast::Expr| parameter_of(it) == Some(place) && Variable::of(it).is_none_or(|it| it.fields.is_empty());
    let has_only_fields = |mut query: ast::Query| {
        // Each `(row).field` has one of the uses of the whole row within it.
        let (mut uses, mut uses_for_fields) = (0, 0);
        let ControlFlow::<Infallible>::Continue(()) = syntax::walk::visit_expressions(&query, |expr| {
            uses += usize::from(is_whole(expr));
            if let ast::Expr::CompoundFieldAccess { root, access_chain } = expr
                && let [ast::AccessExpr::Dot(ast::Expr::Identifier(_)), ..] = &access_chain[..]
            {
                uses_for_fields += usize::from(is_whole(unparenthesized(root)));
            }
            ControlFlow::Continue(())
        });
        mark_stars(&mut query, Precedence::Column, |path| {
            uses += usize::from(parameter(routine, path).is_some_and(|it| it.parameter == place));
            None
        });
        uses == uses_for_fields
    };
    routine.language == "sql" && queries(routine, conventions).is_ok_and(|all| all.into_iter().all(has_only_fields))
}

/// Parses an expression that stands alone, such as a parameter's default.
pub fn parse_expression(text: &str) -> SqlResult<ast::Expr> {
    let query = parse_query(&format!("SELECT {text}"))?;
    expression_of(&query).cloned().ok_or_else(|| SqlError::unsupported(printed(&query)))
}
