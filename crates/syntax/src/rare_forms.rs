//! Forms that PostgreSQL reads and sqlparser does not. Each is given more tokens, which leave its meaning as it is.
//!
//! | Written | Parsed |
//! |---|---|
//! | `x BETWEEN SYMMETRIC a AND b` | `x BETWEEN SYMMETRIC (a) AND b`, which is [taken for a call](symmetric_bound) |
//! | `x IN ((SELECT 4), 7)` | `x IN (COALESCE((SELECT 4)), 7)` |
//! | `SELECT WHERE c` | `SELECT FROM (SELECT 1) AS "no table" WHERE c` |
//! | `(TABLE t)` | `(SELECT * FROM t)` |
//! | `'1 day'::interval PRECEDING` | `('1 day'::interval) PRECEDING` |

use std::collections::BTreeMap;

use sqlparser::ast::{Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword::{self, *};
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, Whitespace};

use super::dialect::{keyword_of, visible};

/// What can come after a whole query, and go on with it.
const QUERY_TAILS: [Keyword; 8] = [UNION, INTERSECT, EXCEPT, ORDER, LIMIT, OFFSET, FETCH, FOR];

/// The most tokens in the name of a frame offset's type.
const TYPE_TOKENS_MAX: usize = 7;

/// The texts to put before the token at each place.
type Additions = BTreeMap<usize, String>;

/// Rewrites all of these forms. It reads each token once for each parenthesis or CASE around it, at most.
pub fn spell_out(tokens: &mut Vec<TokenWithSpan>) {
    let (mut added, mut is_name) = (Additions::new(), false);
    for at in 0..tokens.len() {
        let keyword = keyword_of(&tokens[at]);
        match keyword {
            _ if matches!(tokens[at].token, Token::Whitespace(_)) => continue,
            _ if is_name => {}
            BETWEEN => _ = enclose_bound(tokens, at, &mut added),
            IN => _ = enclose_first_member(tokens, at, &mut added),
            TABLE => _ = select_table(tokens, at, &mut added),
            SELECT => add_table(tokens, at, &mut added),
            PRECEDING | FOLLOWING => _ = enclose_frame_offset(tokens, at, &mut added),
            _ => {}
        }
        is_name = keyword == AS || tokens[at].token == Token::Period;
    }
    if added.is_empty() {
        return;
    }
    for (at, token) in std::mem::take(tokens).into_iter().enumerate() {
        let span = token.span;
        tokens.push(token);
        if let Some(text) = added.get(&(at + 1)) {
            let more = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize().expect("the text is our own");
            tokens.extend(more.into_iter().map(|token| TokenWithSpan::new(token, span)));
        }
    }
}

/// The first bound of a `BETWEEN`, if `low` is that with `SYMMETRIC` before it. The word is reserved, so no function has its name.
pub fn symmetric_bound(low: &Expr) -> Option<&Expr> {
    let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = low else { return None };
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(bound))] = &list.args[..] else { return None };
    name.to_string().eq_ignore_ascii_case("symmetric").then_some(bound)
}

fn is_word(it: &TokenWithSpan, wanted: &str) -> bool {
    matches!(&it.token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(wanted))
}

fn enclose_bound(tokens: &mut [TokenWithSpan], between: usize, added: &mut Additions) -> Option<()> {
    let word = visible(tokens, between + 1).next()?;
    if is_word(&tokens[word], "asymmetric") {
        tokens[word].token = Token::Whitespace(Whitespace::Space);
    }
    is_word(&tokens[word], "symmetric").then_some(())?;
    let mut depth = 0_usize;
    for (at, it) in tokens.iter().enumerate().skip(word + 1) {
        match (&it.token, keyword_of(it)) {
            (Token::LParen | Token::LBracket, _) | (_, CASE) => depth += 1,
            (Token::RParen | Token::RBracket, _) | (_, END) => depth = depth.checked_sub(1)?,
            (_, BETWEEN) if depth == 0 => break,
            (_, AND) if depth == 0 => {
                added.entry(word + 1).or_default().push('(');
                added.entry(at).or_default().push(')');
                return Some(());
            }
            _ if depth > super::depth::NESTING_MAX => break,
            _ => {}
        }
    }
    None
}

/// The parser takes a list for a query if it begins with one in parentheses.
fn enclose_first_member(tokens: &[TokenWithSpan], keyword: usize, added: &mut Additions) -> Option<()> {
    let mut open = Vec::from_iter(visible(tokens, keyword + 1).take_while(|&at| tokens[at].token == Token::LParen));
    let first = visible(tokens, open.get(1..)?.last()? + 1).next()?;
    matches!(keyword_of(&tokens[first]), SELECT | WITH | VALUES).then_some(())?;
    let mut depth = 0;
    for at in first..tokens.len() {
        match tokens[at].token {
            Token::LParen => depth += 1,
            Token::RParen if depth > 0 => depth -= 1,
            Token::RParen => {
                let (start, next) =
                    (open.pop().filter(|_| !open.is_empty())?, &tokens[visible(tokens, at + 1).next()?]);
                if next.token != Token::RParen && !QUERY_TAILS.contains(&keyword_of(next)) {
                    added.entry(start).or_default().push_str("COALESCE(");
                    added.entry(at + 1).or_default().push(')');
                    return Some(());
                }
            }
            _ => {}
        }
    }
    None
}

/// The parser allows no cast after a string that begins a frame's offset, though PostgreSQL prints views so.
fn enclose_frame_offset(tokens: &[TokenWithSpan], keyword: usize, added: &mut Additions) -> Option<()> {
    let mut before = (0..keyword).rev().filter(|&at| !matches!(tokens[at].token, Token::Whitespace(_)));
    // A type has a few words, and perhaps a precision: `interval day to second(3)`.
    let is_of_type = |at: usize| {
        matches!(tokens[at].token, Token::Word(_) | Token::Number(..) | Token::LParen | Token::RParen | Token::Comma)
    };
    let cast = before
        .by_ref()
        .take(TYPE_TOKENS_MAX + 1)
        .find(|&at| !is_of_type(at) || matches!(keyword_of(&tokens[at]), ROWS | RANGE | GROUPS | BETWEEN | AND))?;
    let (string, clause) = (before.next()?, before.next()?);
    let is_offset = tokens[cast].token == Token::DoubleColon
        && matches!(tokens[string].token, Token::SingleQuotedString(_))
        && matches!(keyword_of(&tokens[clause]), ROWS | RANGE | GROUPS | BETWEEN | AND);
    is_offset.then(|| {
        added.entry(string).or_default().push('(');
        added.entry(keyword).or_default().push(')');
    })
}

/// The parser takes an empty select list only before FROM.
fn add_table(tokens: &[TokenWithSpan], select: usize, added: &mut Additions) {
    let ends_list = |next: &TokenWithSpan| {
        matches!(next.token, Token::RParen | Token::SemiColon)
            || matches!(keyword_of(next), WHERE | GROUP | HAVING)
            || QUERY_TAILS.contains(&keyword_of(next))
    };
    if visible(tokens, select + 1).next().is_none_or(|next| ends_list(&tokens[next])) {
        added.entry(select + 1).or_default().push_str(r#" FROM (SELECT 1) AS "no table""#);
    }
}

/// The parser takes `TABLE t` for no subquery, and reads too far after one that is an arm of a set operation.
fn select_table(tokens: &mut [TokenWithSpan], table: usize, added: &mut Additions) -> Option<()> {
    let before = tokens[..table].iter().rfind(|it| !matches!(it.token, Token::Whitespace(_)))?;
    let begins_query =
        before.token == Token::LParen || matches!(keyword_of(before), UNION | INTERSECT | EXCEPT | ALL | DISTINCT);
    begins_query.then(|| {
        tokens[table].token = Token::make_keyword("SELECT");
        added.entry(table + 1).or_default().push_str(" * FROM");
    })
}
