//! The grammar of cursors, and of statements that are prepared in SQL.

use std::sync::Arc;

use freshet_types::{SqlError, SqlResult};
use sqlparser::ast;
use sqlparser::tokenizer::Token;

use super::words::Words;
use super::{Command, Wording, only_reads};
use crate::error::syntax_error;
use crate::types::parameter_type;

/// A statement under a name.
#[derive(Debug)]
pub struct Named {
    pub name: String,
    pub statement: Arc<ast::Statement>,
    /// No client can send its text, so no other statement is given its plan.
    pub wording: Wording,
}

/// Reads the statement that ends a command, as any other is read.
pub type Inner<'a> = &'a mut dyn FnMut(&mut Words) -> SqlResult<Arc<ast::Statement>>;

/// `None`, with nothing taken, if the statement is of another kind.
pub fn parse(words: &mut Words, text: &str, inner: Inner<'_>) -> SqlResult<Option<Command>> {
    let named = |name, statement, declared| {
        Box::new(Named { name, statement, wording: Wording { text: format!("\0{text}"), declared } })
    };
    Ok(Some(if words.take("prepare transaction") {
        return Err(SqlError::unsupported("two-phase commit"));
    } else if words.take("prepare") {
        let (name, types) = (words.name()?, words.bracketed(|words| parameter_type(&words.data_type()?).map(Some))?);
        words.expect("as")?;
        let statement = inner(words)?;
        use ast::Statement::{Delete, Insert, Query, Update};
        if !matches!(*statement, Query(_) | Insert(_) | Update(_) | Delete(_)) {
            return Err(syntax_error("PREPARE takes only SELECT, VALUES, INSERT, UPDATE and DELETE"));
        }
        Command::Prepare(named(name, statement, types))
    } else if words.take("execute") {
        Command::Execute { name: words.name()?, arguments: words.bracketed(Words::expr)? }
    } else if words.take("declare") {
        let name = words.name()?;
        while words.take_any(&["asensitive", "insensitive", "no scroll", "scroll"]) {}
        if words.take("binary") {
            return Err(SqlError::unsupported("a BINARY cursor"));
        }
        words.expect("cursor")?;
        let is_held = !words.take("without hold") && words.take("with hold");
        words.expect("for")?;
        let query = Some(inner(words)?).filter(|query| only_reads(query));
        let query = query.ok_or_else(|| SqlError::unsupported("a cursor that writes or locks"))?;
        Command::Declare { query: named(name, query, Vec::new()), is_held }
    } else if words.take("fetch") {
        fetch(words, true)?
    } else if words.take("move") {
        fetch(words, false)?
    } else if words.take("close") {
        Command::Close(if words.take("all") { None } else { Some(words.name()?) })
    } else {
        return Ok(None);
    }))
}

fn fetch(words: &mut Words, sends_rows: bool) -> SqlResult<Command> {
    let backward = || SqlError::unsupported("moving a cursor anywhere but forward").with_hint("Declare it again.");
    if words.take_any(&["prior", "first", "last", "absolute", "relative", "backward"]) {
        return Err(backward());
    }
    words.take_any(&["next", "forward"]);
    let count = match words.peek() {
        Token::Number(..) | Token::Minus | Token::Plus => {
            let count = words.value()?.parse::<i64>().map_err(|_| syntax_error("a count must be an integer"))?;
            Some(u64::try_from(count).ok().filter(|count| *count > 0).ok_or_else(backward)?)
        }
        _ => (!words.take("all")).then_some(1),
    };
    words.take_any(&["from", "in"]);
    Ok(Command::Fetch { cursor: words.name()?, count, sends_rows })
}
