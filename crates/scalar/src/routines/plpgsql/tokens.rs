//! Walks over the words of a body. Expressions are only cut out, for the parser of SQL to read.

use freshet_syntax::error::syntax_error;
use freshet_syntax::{Lexeme, lexeme};
use freshet_types::{SqlError, SqlResult};

use crate::truncated;

/// A place in a body's text, always at the start of a token.
#[derive(Clone, Copy)]
pub struct Tokens<'a>(&'a str);

impl<'a> Tokens<'a> {
    /// At the first token of `text`.
    pub fn new(mut text: &'a str) -> Tokens<'a> {
        while !text.is_empty()
            && let (length, Lexeme::Blank) = lexeme(text.as_bytes())
        {
            text = &text[length..];
        }
        Tokens(text)
    }

    /// The next token, which is empty at the end.
    pub fn peek(&self) -> &'a str {
        if self.0.is_empty() { "" } else { &self.0[..lexeme(self.0.as_bytes()).0] }
    }

    /// Passes over one token.
    pub fn skip(&mut self) -> &'a str {
        let token = self.peek();
        *self = Tokens::new(&self.0[token.len()..]);
        token
    }

    /// Passes over these keywords or symbols, which have spaces between them, if all come next.
    pub fn take(&mut self, words: &str) -> bool {
        let mut ahead = *self;
        for word in words.split(' ') {
            let is_symbol = !word.starts_with(char::is_alphabetic);
            if !(ahead.peek().eq_ignore_ascii_case(word) || is_symbol && ahead.0.starts_with(word)) {
                return false;
            }
            ahead = Tokens::new(&ahead.0[word.len()..]);
        }
        *self = ahead;
        true
    }

    /// Whether one of `choices` comes next.
    pub fn is_at(&self, choices: &[&str]) -> bool {
        choices.iter().any(|words| { *self }.take(words))
    }

    /// [`Tokens::take`], or an error.
    pub fn expect(&mut self, words: &str) -> SqlResult<()> {
        if self.take(words) { Ok(()) } else { Err(self.unexpected()) }
    }

    /// The error for the next token.
    pub fn unexpected(&self) -> SqlError {
        syntax_error(format!("syntax error at or near \"{}\"", self.peek()))
    }

    /// Takes an identifier, or a parameter such as `$1`.
    pub fn name(&mut self) -> SqlResult<String> {
        let token = self.peek();
        let name = match token.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
            Some(quoted) => quoted.replace("\"\"", "\""),
            None if token.starts_with(|it: char| it.is_ascii_alphabetic() || !it.is_ascii() || "_$".contains(it)) => {
                token.to_ascii_lowercase()
            }
            None => return Err(self.unexpected()),
        };
        self.skip();
        Ok(truncated(&name).to_owned())
    }

    /// Takes names that have dots between them.
    pub fn path(&mut self) -> SqlResult<Vec<String>> {
        let mut path = vec![self.name()?];
        while !self.is_at(&[".."]) && self.take(".") {
            path.push(self.name()?);
        }
        Ok(path)
    }

    /// Takes the text up to the first of `ends` that is outside all brackets, or up to a semicolon.
    pub fn until(&mut self, ends: &[&str]) -> &'a str {
        let (start, mut depth, mut is_field) = (self.0, 0_usize, false);
        while !matches!(self.peek(), "" | ";") && (depth > 0 || is_field || !self.is_at(ends)) {
            let token = self.skip();
            is_field = token == ".";
            match token {
                "(" | "[" => depth += 1,
                ")" | "]" => depth = depth.saturating_sub(1),
                _ => {}
            }
        }
        &start[..start.len() - self.0.len()]
    }
}
