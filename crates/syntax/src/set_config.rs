//! `set_config` takes effect when its statement ends. So it is accepted only where that cannot show, and where no planner can
//! leave it out: in the outermost select list, or in a write's own expressions. A setting that bears on how values are computed
//! or printed may be changed only by a statement that does little else. What the text does not show is
//! [watched](crate::setting_watch) while the statement runs.

use std::ops::ControlFlow;

use freshet_types::{SqlError, SqlResult};
use sqlparser::ast::{self, Expr, FunctionArg, FunctionArgExpr, SelectItem, SetExpr, Visitor};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::walk;
use crate::names::PG_CATALOG;
use crate::names::name_in_schema;
use crate::setting::bears_on_answers;

const SET: &str = "set_config";
const READ: &str = "current_setting";

pub fn is_named(tokens: &[TokenWithSpan]) -> bool {
    tokens.iter().any(|it| matches!(&it.token, Token::Word(word) if word.value.eq_ignore_ascii_case(SET)))
}

pub fn check(statement: &ast::Statement) -> SqlResult<()> {
    let all = Calls::in_part(statement);
    let is_sound = match statement {
        _ if all.changes == 0 => true,
        ast::Statement::Query(query) => match &*query.body {
            SetExpr::Select(select) => is_sound_select(query, select, &all),
            _ => false,
        },
        _ => all.changes == all.outer_changes && !all.bears_on_values && all.reads == 0,
    };
    if is_sound { Ok(()) } else { Err(misplaced()) }
}

/// How a query's calls of `set_config` stand to the rest of it.
pub struct Placement<'a> {
    /// Whether the query has no FROM, so that PostgreSQL computes it once, from left to right.
    pub is_one_row: bool,
    /// The name and the value of each call that PostgreSQL makes before anything else.
    pub leading: Vec<[&'a Expr; 2]>,
}

impl Placement<'_> {
    /// `None` if nothing in the statement is computed after a call of `set_config`.
    pub fn of(statement: &ast::Statement) -> Option<Placement<'_>> {
        let ast::Statement::Query(query) = statement else { return None };
        let select = query.body.as_select()?;
        let (changes, is_one_row) = (Calls::in_part(&select.projection).changes, select.from.is_empty());
        if changes == 0 || changes == 1 && is_one_row && select.projection.last().and_then(assignment).is_some() {
            return None;
        }
        let is_cut = query.limit_clause.is_some() || query.fetch.is_some();
        let is_bare = is_one_row && select.selection.is_none() && select.having.is_none() && !is_cut;
        let is_in_turn = is_bare && !select.projection.iter().filter(|it| assignment(it).is_none()).any(may_aggregate);
        let leading = select.projection.iter().filter(|_| is_in_turn).map_while(assignment).collect();
        Some(Placement { is_one_row, leading })
    }
}

/// How many calls of `set_config` a query is sure to make for each row: those that are whole items of its select list.
pub fn changes_per_row(statement: &ast::Statement) -> usize {
    let ast::Statement::Query(query) = statement else { return 0 };
    query.body.as_select().map_or(0, |select| select.projection.iter().filter_map(assignment).count())
}

/// Whether `item` may have an aggregate, whose arguments PostgreSQL computes before the select list.
fn may_aggregate(item: &SelectItem) -> bool {
    Calls::in_part(item).has_outer_nesting
}

/// The name and the value, if `item` is a call of `set_config`.
fn assignment(item: &SelectItem) -> Option<[&Expr; 2]> {
    let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else { return None };
    match call_of(expr, SET)? {
        [FunctionArg::Unnamed(FunctionArgExpr::Expr(name)), FunctionArg::Unnamed(FunctionArgExpr::Expr(value)), _] => {
            Some([name, value])
        }
        _ => None,
    }
}

/// A view's query is never the outermost.
pub fn check_view(query: &ast::Query) -> SqlResult<()> {
    if Calls::in_part(query).changes == 0 { Ok(()) } else { Err(misplaced()) }
}

fn misplaced() -> SqlError {
    SqlError::unsupported("set_config inside a subquery, or beside what its setting may change")
        .with_hint("It takes effect when its statement ends. Call it in a SELECT of its own, or use SET.")
}

fn is_sound_select(query: &ast::Query, select: &ast::Select, all: &Calls) -> bool {
    let (items, is_one_row) = (Calls::in_part(&select.projection), select.from.is_empty());
    // Only a plain SELECT of one row is computed from left to right, and so can tell a read that comes too late.
    let reads_in_turn = is_one_row && query.with.is_none() && all.reads == items.outer_reads;
    // The source makes the calls for the rows that it skips too.
    let skips_rows = matches!(query.limit_clause, Some(ast::LimitClause::LimitOffset { offset: Some(_), .. }));
    if all.changes != items.outer_changes || all.reads > 0 && !reads_in_turn || skips_rows {
        return false;
    }
    let is_plain = |item: &SelectItem| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
            matches!(expr, Expr::Value(_)) || [SET, READ].iter().any(|name| call_of(expr, name).is_some())
        }
        _ => false,
    };
    // The first call's own arguments are computed before it.
    let is_idle = match &select.projection[..] {
        [first, rest @ ..] if is_one_row && Calls::in_part(first).changes <= 1 => rest.iter().all(computes_nothing),
        _ => computes_nothing(query),
    };
    !all.bears_on_values || is_idle && select.projection.iter().all(is_plain)
}

/// Whether it only passes texts on, or compares values.
fn computes_nothing(part: &impl walk::Tree) -> bool {
    let find = |expr: &Expr| match expr {
        Expr::Value(_) | Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Nested(_) => {
            ControlFlow::Continue(())
        }
        Expr::BinaryOp { .. } | Expr::InList { .. } | Expr::IsNull(_) | Expr::IsNotNull(_) => ControlFlow::Continue(()),
        Expr::Cast { expr, .. } if matches!(**expr, Expr::Value(_)) => ControlFlow::Continue(()),
        _ if [SET, READ, "coalesce"].iter().any(|name| call_of(expr, name).is_some()) => ControlFlow::Continue(()),
        _ => ControlFlow::Break(()),
    };
    walk::visit_expressions(part, find).is_continue()
}

fn call_of<'e>(expr: &'e Expr, name: &str) -> Option<&'e [FunctionArg]> {
    let Expr::Function(ast::Function { name: called, args: ast::FunctionArguments::List(list), .. }) = expr else {
        return None;
    };
    (name_in_schema(called, PG_CATALOG)? == name).then_some(&list.args)
}

/// The members of a list are computed before the statement's first row.
fn is_computed_ahead(expr: &Expr) -> bool {
    matches!(expr, Expr::InList { list, .. } if !list.iter().all(|member| matches!(member, Expr::Value(_))))
}

/// The outer ones are in no query that the visited part holds, and are not [computed ahead](is_computed_ahead).
#[derive(Default)]
struct Calls {
    changes: usize,
    outer_changes: usize,
    reads: usize,
    outer_reads: usize,
    /// As far as is known, for a setting's name may be computed.
    bears_on_values: bool,
    /// Whether an outer call, other than of `coalesce`, has a subquery or a call among its arguments.
    has_outer_nesting: bool,
    depth: usize,
}

impl Calls {
    fn in_part(part: &impl walk::Tree) -> Calls {
        let mut calls = Calls::default();
        let _ = walk::visit(part, &mut calls);
        calls
    }
}

impl Visitor for Calls {
    type Break = ();

    fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        self.depth -= usize::from(is_computed_ahead(expr));
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        self.depth += usize::from(is_computed_ahead(expr));
        let outer = usize::from(self.depth == 0);
        if let (Expr::Function(call), 0, None) = (expr, self.depth, call_of(expr, "coalesce")) {
            let find = |inner: &Expr| match inner {
                Expr::Function(_) | Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. } => {
                    ControlFlow::Break(())
                }
                _ => ControlFlow::Continue(()),
            };
            self.has_outer_nesting |= walk::visit_expressions(call, find).is_break();
        }
        if let Some(arguments) = call_of(expr, SET) {
            let name = match arguments.first() {
                Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Value(name)))) => {
                    name.value.clone().into_string()
                }
                _ => None,
            };
            let is_followed = |name: String| bears_on_answers(&name) || name.eq_ignore_ascii_case("row_security");
            self.bears_on_values |= name.is_none_or(is_followed);
            (self.changes, self.outer_changes) = (self.changes + 1, self.outer_changes + outer);
        } else if call_of(expr, READ).is_some() {
            (self.reads, self.outer_reads) = (self.reads + 1, self.outer_reads + outer);
        }
        ControlFlow::Continue(())
    }
}
