//! Long lists of keys, as in `id IN (7, 93, …)`. The parser tries every form of expression on each member,
//! which for a number is most of the statement's cost. So the numbers are set aside while it runs.

use std::convert::Infallible;
use std::mem::take;
use std::ops::ControlFlow;

use sqlparser::ast::{Expr, Statement, Value, ValueWithSpan};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan, Whitespace};

use super::walk;

const MEMBERS_MIN: usize = 32;
/// Begins a placeholder that no client can write.
const STAND_IN: &str = "list ";

#[derive(Default)]
pub struct NumberLists(Vec<Vec<Expr>>);

impl NumberLists {
    /// Leaves a placeholder in each list's place, in a statement that reads or changes rows.
    pub fn set_aside(tokens: &mut [TokenWithSpan]) -> NumberLists {
        let mut lists = NumberLists::default();
        let verbs = [Keyword::SELECT, Keyword::UPDATE, Keyword::DELETE];
        if tokens.len() < 2 * MEMBERS_MIN || !verbs.iter().any(|&verb| is_keyword(&tokens[0], verb)) {
            return lists;
        }
        for index in 0..tokens.len() {
            if is_keyword(&tokens[index], Keyword::IN)
                && let Some(numbers) = long_list(&mut tokens[index + 1..])
            {
                let members = numbers.iter_mut().filter_map(take_number).collect();
                numbers[0].token = Token::Placeholder(format!("{STAND_IN}{}", lists.0.len()));
                lists.0.push(members);
            }
        }
        lists
    }

    pub fn put_back(mut self, statement: &mut Statement) {
        if self.0.is_empty() {
            return;
        }
        let ControlFlow::<Infallible>::Continue(()) = walk::visit_expressions_mut(statement, |expr| {
            if let Expr::InList { list, .. } = expr
                && let [Expr::Value(ValueWithSpan { value: Value::Placeholder(name), .. })] = &list[..]
                && let Some(Ok(index)) = name.strip_prefix(STAND_IN).map(str::parse::<usize>)
            {
                *list = take(&mut self.0[index]);
            }
            ControlFlow::Continue(())
        });
    }
}

fn is_keyword(token: &TokenWithSpan, keyword: Keyword) -> bool {
    matches!(&token.token, Token::Word(word) if word.keyword == keyword)
}

/// What is between the parentheses that come next, if that is many numbers and nothing else.
fn long_list(tokens: &mut [TokenWithSpan]) -> Option<&mut [TokenWithSpan]> {
    let mut rest =
        tokens.iter().map(|token| &token.token).enumerate().filter(|(_, token)| !matches!(token, Token::Whitespace(_)));
    let (open, Token::LParen) = rest.next()? else { return None };
    let mut members = 1;
    loop {
        match (rest.next()?.1, rest.next()?) {
            (Token::Number(..), (_, Token::Comma)) => members += 1,
            (Token::Number(..), (close, Token::RParen)) if members >= MEMBERS_MIN => {
                return Some(&mut tokens[open + 1..close]);
            }
            _ => return None,
        }
    }
}

/// Leaves a blank, whatever the token was.
fn take_number(token: &mut TokenWithSpan) -> Option<Expr> {
    match std::mem::replace(&mut token.token, Token::Whitespace(Whitespace::Space)) {
        Token::Number(digits, long) => Some(Expr::Value(Value::Number(digits, long).with_span(token.span))),
        _ => None,
    }
}
