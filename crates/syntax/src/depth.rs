//! Keeps statements shallow. The parser limits its own recursion, but it builds `1 + 1 + 1 + …` in a
//! loop, and a tree that is deep enough overflows the stack even by being dropped.
//!
//! So the tokens first give a generous bound on the depth, which makes it safe to build the tree.
//! Then the tree is measured.
//!
//! The parser may also read what `position(…)` encloses twice, and so on at each level. That work is bounded too.

use std::ops::ControlFlow;

use freshet_types::{SqlError, SqlResult, SqlState};
use sqlparser::ast::{Expr, Statement, TableFactor, Visitor};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::walk;

/// Parentheses, calls and subqueries inside one another.
pub const NESTING_MAX: usize = 200;
const DEPTH_MAX: usize = 1000;
/// The parser reads `a JOIN b JOIN c ON … ON …` by a recursion that it does not count.
const JOINS_MAX: usize = 500;
const DEPTH_BOUND_MAX: usize = 10 * DEPTH_MAX;
/// Tokens that may be read within more than two calls of `position`.
const REREADINGS_MAX: usize = 100_000;

pub fn too_deep() -> SqlError {
    SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, "the statement is nested too deeply")
        .with_hint("Use fewer parentheses and shorter chains of operators; IN can replace a long chain of OR.")
}

/// A list in brackets. Each level of a tree takes a token, and no chain of operators crosses a comma.
#[derive(Default)]
struct List {
    item_tokens: usize,
    item_inner_depth: usize,
    depth: usize,
}

impl List {
    fn end_item(&mut self) -> usize {
        *self = List { depth: self.depth.max(self.item_tokens + self.item_inner_depth), ..List::default() };
        self.depth
    }
}

/// Returns whether the tree may still be too deep, and so needs [`check_tree`].
pub fn check_tokens(tokens: &[TokenWithSpan]) -> SqlResult<bool> {
    check_rereadings(tokens)?;
    if tokens.len() <= DEPTH_MAX {
        return Ok(false);
    }
    let (mut list, mut outer, mut set_operations, mut joins) = (List::default(), Vec::new(), 0, 0);
    for TokenWithSpan { token, .. } in tokens {
        match token {
            Token::Whitespace(_) => {}
            Token::Comma => drop(list.end_item()),
            Token::LParen | Token::LBracket | Token::LBrace => outer.push(std::mem::take(&mut list)),
            Token::RParen | Token::RBracket | Token::RBrace => close(&mut list, outer.pop().unwrap_or_default()),
            Token::Word(word) if is_set_operator(word.keyword) => set_operations += 1,
            Token::Word(word) if word.keyword == Keyword::JOIN => joins += 1,
            _ => list.item_tokens += 1,
        }
    }
    outer.into_iter().rev().for_each(|unclosed| close(&mut list, unclosed));
    if list.end_item() > DEPTH_BOUND_MAX || set_operations > DEPTH_MAX || joins > JOINS_MAX {
        return Err(too_deep());
    }
    Ok(list.depth > DEPTH_MAX)
}

fn check_rereadings(tokens: &[TokenWithSpan]) -> SqlResult<()> {
    // The depths, in parentheses, of the calls that are open.
    let (mut calls, mut depth, mut is_call, mut rereadings) = (Vec::new(), 0_usize, false, 0);
    for TokenWithSpan { token, .. } in tokens {
        match token {
            Token::Whitespace(_) => continue,
            Token::LParen => {
                calls.extend(is_call.then_some(depth));
                depth += 1;
            }
            Token::RParen => {
                depth = depth.saturating_sub(1);
                calls.pop_if(|call| *call == depth);
            }
            _ => {}
        }
        is_call = matches!(token, Token::Word(word) if word.keyword == Keyword::POSITION);
        rereadings += if calls.len() > 2 { 1 << calls.len() } else { 0 };
        if rereadings > REREADINGS_MAX {
            return Err(too_deep());
        }
    }
    Ok(())
}

fn close(list: &mut List, outer: List) {
    let inner_depth = list.end_item();
    *list =
        List { item_tokens: outer.item_tokens + 1, item_inner_depth: outer.item_inner_depth.max(inner_depth), ..outer };
}

fn is_set_operator(keyword: Keyword) -> bool {
    matches!(keyword, Keyword::UNION | Keyword::INTERSECT | Keyword::EXCEPT | Keyword::MINUS)
}

pub fn check_tree(statement: &Statement) -> SqlResult<()> {
    struct Depth(usize);

    impl Depth {
        fn enter(&mut self) -> ControlFlow<()> {
            self.0 += 1;
            if self.0 > DEPTH_MAX { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        }

        fn leave(&mut self) -> ControlFlow<()> {
            self.0 -= 1;
            ControlFlow::Continue(())
        }
    }

    impl Visitor for Depth {
        type Break = ();

        fn pre_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
            self.enter()
        }

        fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
            self.leave()
        }

        /// `t UNPIVOT (…) UNPIVOT (…)` is built in a loop too.
        fn pre_visit_table_factor(&mut self, _: &TableFactor) -> ControlFlow<()> {
            self.enter()
        }

        fn post_visit_table_factor(&mut self, _: &TableFactor) -> ControlFlow<()> {
            self.leave()
        }
    }

    walk::visit(statement, &mut Depth(0)).continue_value().ok_or_else(too_deep)
}
