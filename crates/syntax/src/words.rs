//! A cursor over one statement's tokens, for the grammar that we read ourselves.

use freshet_types::{SqlError, SqlResult};
use sqlparser::ast;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::depth;
use crate::error::syntax_error;
use crate::names::truncated;

pub struct Words(Parser<'static>);

impl Words {
    pub fn new(tokens: Vec<TokenWithSpan>) -> Words {
        let parser = Parser::new(&PostgreSqlDialect {}).with_recursion_limit(depth::NESTING_MAX);
        Words(parser.with_tokens_with_locations(tokens))
    }

    pub fn peek(&self) -> &Token {
        &self.0.peek_token_ref().token
    }

    /// Takes the unquoted words of `phrase` if they all come next.
    pub fn take(&mut self, phrase: &str) -> bool {
        let found = phrase.split_ascii_whitespace().enumerate().all(|(index, expected)| {
            matches!(&self.0.peek_nth_token_ref(index).token,
                Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(expected))
        });
        // A word before a dot is a name, as in `SET session.user_id`.
        let found = found && self.0.peek_nth_token_ref(phrase.split_ascii_whitespace().count()).token != Token::Period;
        if found {
            phrase.split_ascii_whitespace().for_each(|_| self.0.advance_token());
        }
        found
    }

    pub fn take_any(&mut self, phrases: &[&str]) -> bool {
        phrases.iter().any(|phrase| self.take(phrase))
    }

    pub fn take_token(&mut self, token: Token) -> bool {
        self.0.consume_token(&token)
    }

    pub fn expect(&mut self, phrase: &str) -> SqlResult<()> {
        if self.take(phrase) { Ok(()) } else { Err(self.unexpected()) }
    }

    pub fn expect_token(&mut self, token: Token) -> SqlResult<()> {
        if self.take_token(token) { Ok(()) } else { Err(self.unexpected()) }
    }

    pub fn at_end(&self) -> bool {
        *self.peek() == Token::EOF
    }

    pub fn end(&self) -> SqlResult<()> {
        if self.at_end() { Ok(()) } else { Err(self.unexpected()) }
    }

    pub fn skip_rest(&mut self) {
        while !self.at_end() {
            self.0.advance_token();
        }
    }

    /// An identifier, in lower case unless it is quoted, and truncated.
    pub fn name(&mut self) -> SqlResult<String> {
        let name = match self.peek() {
            Token::Word(word) if word.quote_style.is_some() => truncated(&word.value).to_owned(),
            Token::Word(word) => truncated(&word.value).to_ascii_lowercase(),
            _ => return Err(self.unexpected()),
        };
        self.0.advance_token();
        Ok(name)
    }

    /// A string, a number or a name, as text.
    pub fn value(&mut self) -> SqlResult<String> {
        let sign = if self.take_token(Token::Minus) { "-" } else { "" };
        self.take_token(Token::Plus);
        let value = match self.peek() {
            Token::Number(number, _) => format!("{sign}{number}"),
            _ if !sign.is_empty() => return Err(self.unexpected()),
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => text.clone(),
            Token::DollarQuotedString(text) => text.value.clone(),
            _ => return self.name(),
        };
        self.0.advance_token();
        Ok(value)
    }

    /// One item or more, with commas between.
    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Words) -> SqlResult<T>) -> SqlResult<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.take_token(Token::Comma) {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// A list in parentheses, or nothing.
    pub fn bracketed<T>(&mut self, item: impl FnMut(&mut Words) -> SqlResult<T>) -> SqlResult<Vec<T>> {
        if !self.take_token(Token::LParen) {
            return Ok(Vec::new());
        }
        let items = self.list(item)?;
        self.expect_token(Token::RParen)?;
        Ok(items)
    }

    pub fn identifier(&mut self) -> SqlResult<ast::Ident> {
        self.0.parse_identifier().map_err(refused)
    }

    pub fn object_name(&mut self) -> SqlResult<ast::ObjectName> {
        self.0.parse_object_name(false).map_err(refused)
    }

    pub fn data_type(&mut self) -> SqlResult<ast::DataType> {
        self.0.parse_data_type().map_err(refused)
    }

    pub fn expr(&mut self) -> SqlResult<ast::Expr> {
        self.0.parse_expr().map_err(refused)
    }

    pub fn statement(&mut self) -> SqlResult<ast::Statement> {
        self.0.parse_statement().map_err(refused)
    }

    pub fn unexpected(&self) -> SqlError {
        syntax_error_at(&self.peek().to_string())
    }
}

fn syntax_error_at(token: &str) -> SqlError {
    let place = if token == "EOF" { "end of input".to_owned() } else { format!("or near \"{token}\"") };
    syntax_error(format!("syntax error at {place}"))
}

fn refused(error: ParserError) -> SqlError {
    let (ParserError::ParserError(cause) | ParserError::TokenizerError(cause)) = error else {
        return depth::too_deep();
    };
    match cause.split_once(", found: ").and_then(|(_, found)| found.split(" at Line: ").next()) {
        Some(token) => syntax_error_at(token).with_detail(cause),
        None => syntax_error(format!("syntax error: {cause}")),
    }
}
