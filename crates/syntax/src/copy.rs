//! The grammar of COPY, with its options in parentheses or in the older form without.

use std::sync::Arc;

use freshet_types::{SqlError, SqlResult};
use sqlparser::ast;
use sqlparser::tokenizer::Token;

use super::print::printed;
use super::words::Words;
use super::{Command, CopyFrom, CopyTo};
use crate::copy_options::{Argument, Columns, Direction, Options};

/// Reads what follows the word COPY.
pub fn parse(words: &mut Words) -> SqlResult<Command> {
    let (mut copied_table, mut copied_columns) = (None, Vec::new());
    let query = if words.take_token(Token::LParen) {
        let query = words.statement()?;
        words.expect_token(Token::RParen)?;
        Arc::new(query)
    } else {
        let (table, columns) = (words.object_name()?, words.bracketed(Words::identifier)?);
        if words.take("from") {
            let options = options(words, Direction::From)?;
            if words.take("where") {
                return Err(SqlError::unsupported("COPY FROM with WHERE"));
            }
            return Ok(Command::CopyFrom(Box::new(CopyFrom { table, columns, options })));
        }
        copied_columns = columns;
        select("", copied_table.insert(table), &copied_columns)?
    };
    words.expect("to")?;
    Ok(Command::CopyTo(Box::new(CopyTo {
        query,
        table: copied_table,
        columns: copied_columns,
        options: options(words, Direction::To)?,
    })))
}

impl CopyTo {
    /// Its query of a table, without the tables that inherit from that.
    pub fn of_own_rows(&self) -> SqlResult<Arc<ast::Statement>> {
        self.table.as_ref().map_or(Ok(self.query.clone()), |table| select("ONLY ", table, &self.columns))
    }
}

fn select(only: &str, table: &ast::ObjectName, columns: &[ast::Ident]) -> SqlResult<Arc<ast::Statement>> {
    let columns: Vec<String> = columns.iter().map(printed).collect();
    let columns = if columns.is_empty() { "*".to_owned() } else { columns.join(", ") };
    match super::parse(&format!("SELECT {columns} FROM {only}{}", printed(table)))? {
        Command::Data(query) => Ok(query),
        _ => unreachable!("a SELECT is a statement on data"),
    }
}

fn options(words: &mut Words, direction: Direction) -> SqlResult<Options> {
    if !words.take_any(&["stdin", "stdout"]) {
        words.value()?;
        return Err(SqlError::unsupported("COPY with a file or a program on the server")
            .with_hint("Use STDIN or STDOUT, as psql's \\copy does."));
    }
    words.take("with");
    let mut options = words.bracketed(option)?;
    if options.is_empty() {
        options = std::iter::from_fn(|| old_option(words).transpose()).collect::<SqlResult<_>>()?;
    }
    Options::new(options, direction)
}

fn option(words: &mut Words) -> SqlResult<(String, Argument)> {
    let name = words.name()?;
    let argument = match words.peek() {
        Token::Comma | Token::RParen => Argument::None,
        Token::LParen => Argument::Columns(Columns::Named(words.bracketed(Words::name)?)),
        Token::Mul => old_columns(words)?,
        _ => Argument::Text(words.value()?),
    };
    Ok((name, argument))
}

fn old_option(words: &mut Words) -> SqlResult<Option<(String, Argument)>> {
    let mut take = |phrases: &[&'static str]| phrases.iter().copied().find(|phrase| words.take(phrase));
    let (name, argument) = if let Some(format) = take(&["binary", "csv"]) {
        ("format", Argument::Text(format.to_owned()))
    } else if let Some(name) = take(&["header", "freeze"]) {
        (name, Argument::None)
    } else if let Some(name) = take(&["force quote", "force not null", "force null"]) {
        (name, old_columns(words)?)
    } else if let Some(name) = take(&["delimiter", "null", "quote", "escape", "encoding"]) {
        words.take("as");
        (name, Argument::Text(words.value()?))
    } else {
        return Ok(None);
    };
    Ok(Some((name.replace(' ', "_"), argument)))
}

fn old_columns(words: &mut Words) -> SqlResult<Argument> {
    let columns = if words.take_token(Token::Mul) { Columns::All } else { Columns::Named(words.list(Words::name)?) };
    Ok(Argument::Columns(columns))
}
