//! An advisory lock may be taken or released only by a `SELECT` that reads nothing. Any other statement may be run
//! twice, or compute the call for rows that PostgreSQL would not, and so be left with locks that its client does not know of.

use std::ops::ControlFlow;

use freshet_types::{SqlError, SqlResult};
use sqlparser::ast;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::walk;

/// Whether this is the name of one of those functions.
fn is_function(name: &str) -> bool {
    let begins = |start: &str| name.get(..start.len()).is_some_and(|it| it.eq_ignore_ascii_case(start));
    begins("pg_advisory_") || begins("pg_try_advisory_")
}

/// Refuses a statement that names one of them and reads.
pub fn check(tokens: &[TokenWithSpan]) -> SqlResult<()> {
    if !tokens.iter().any(|it| matches!(&it.token, Token::Word(word) if is_function(&word.value))) {
        return Ok(());
    }
    let (mut has_begun, mut depth) = (false, 0);
    for it in tokens {
        match &it.token {
            Token::LParen if has_begun => depth += 1,
            Token::RParen => depth -= 1,
            Token::Word(word) => match (has_begun, word.keyword) {
                (false, Keyword::SELECT) => has_begun = true,
                // As in `EXTRACT(epoch FROM now())`.
                (true, Keyword::FROM) if depth > 0 => {}
                (false, _) | (_, Keyword::SELECT | Keyword::FROM | Keyword::TABLE | Keyword::VALUES) => {
                    return Err(misplaced());
                }
                _ => {}
            },
            _ => {}
        }
    }
    Ok(())
}

/// The query of a view or of a function is never the outermost.
pub fn check_inner(query: &ast::Query) -> SqlResult<()> {
    let find = |expr: &ast::Expr| match expr {
        ast::Expr::Function(call)
            if call.name.0.iter().filter_map(|it| it.as_ident()).any(|it| is_function(&it.value)) =>
        {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    };
    if walk::visit_expressions(query, find).is_continue() { Ok(()) } else { Err(misplaced()) }
}

fn misplaced() -> SqlError {
    SqlError::unsupported("an advisory lock in a view, in a function, or in a statement that reads")
        .with_hint("Call it in a SELECT of its own.")
}
