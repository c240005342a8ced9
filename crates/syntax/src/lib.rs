//! From SQL text to commands. Statements on data and schema are sqlparser's to read. Those on the
//! session and its transaction, and COPY, are read here: sqlparser refuses forms that clients send.
//!
//! A command that leaves this module is shallow enough for plain recursion to walk.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod advisory;
mod control;
mod copy;
pub mod copy_options;
mod cursors;
mod depth;
mod dialect;
pub mod error;
mod expansions;
mod lacking;
pub mod lacking_settings;
mod lists;
mod made_up_aliases;
pub mod names;
mod print;
pub mod quote;
mod rare_forms;
pub mod set_config;
pub mod setting;
mod shape;
mod source_reading;
mod split;
pub mod stored;
mod template;
pub mod types;
pub mod wait;
pub mod walk;
mod words;

use std::sync::Arc;

pub use control::{Control, Modes};
pub use cursors::Named;
use freshet_types::{SqlError, SqlResult};
use lists::NumberLists;
pub use made_up_aliases::check_whole_rows;
pub use print::{printed, stored_text};
pub use rare_forms::symmetric_bound;
pub use set_config::changes_per_row;
pub use shape::Shape;
pub use source_reading::{as_source_reads, lexemes};
pub use split::{Lexeme, lexeme};
pub use split::{PARSED_ONCE_BYTES_MAX, statements, tokens_at_once, without_outer_comments};
use sqlparser::ast;
pub use sqlparser::ast::{Expr, Statement};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Token, Tokenizer};
pub use template::{Template, Wording};
use words::Words;

pub use self::dialect::{SPREAD_ARGUMENT, as_collate, quantified_operand};
use crate::copy_options::Options;
use crate::error::syntax_error;
use crate::wait::Wait;

/// PostgreSQL's other commands, by their first word.
const UNSUPPORTED: [&str; 16] = [
    "CALL", "CLUSTER", "COMMENT", "DO", "GRANT", "IMPORT", "LISTEN", "LOAD", "MERGE", "NOTIFY", "REASSIGN", "REFRESH",
    "REINDEX", "REVOKE", "SECURITY", "UNLISTEN",
];

#[derive(Debug)]
pub enum Command {
    /// A query, a write or DDL.
    Data(Arc<ast::Statement>),
    CopyFrom(Box<CopyFrom>),
    CopyTo(Box<CopyTo>),
    Transaction(Control),
    /// With no value, back to the default. `local` lasts until the transaction ends.
    Set {
        name: String,
        value: Option<String>,
        local: bool,
    },
    /// SET SESSION CHARACTERISTICS.
    SetDefaultModes(Modes),
    /// One setting, or all.
    Reset(Option<String>),
    Show(Option<String>),
    Prepare(Box<Named>),
    Execute {
        name: String,
        arguments: Vec<ast::Expr>,
    },
    /// One that `is_held` outlasts its transaction.
    Declare {
        query: Box<Named>,
        is_held: bool,
    },
    /// FETCH and MOVE. With no count, to the end.
    Fetch {
        cursor: String,
        count: Option<u64>,
        sends_rows: bool,
    },
    /// One cursor, or all.
    Close(Option<String>),
    /// One prepared statement, or all.
    Deallocate(Option<String>),
    DiscardAll,
    Wait(Wait),
    /// `LOCK … IN ACCESS SHARE MODE`.
    Lock(Vec<ast::ObjectName>),
    /// Upkeep that the store does by itself.
    Maintenance(&'static str),
}

impl Command {
    pub fn ends_failure(&self) -> bool {
        matches!(self, Command::Transaction(Control::Commit { .. } | Control::Rollback { .. } | Control::RollbackTo(_)))
    }
}

#[derive(Debug)]
pub struct CopyFrom {
    pub table: ast::ObjectName,
    pub columns: Vec<ast::Ident>,
    pub options: Options,
}

#[derive(Debug)]
pub struct CopyTo {
    pub query: Arc<ast::Statement>,
    /// If the statement names a table, and so `query` is ours.
    pub table: Option<ast::ObjectName>,
    /// With that table.
    pub columns: Vec<ast::Ident>,
    pub options: Options,
}

/// Each command in the text, parsed when it is asked for.
pub fn commands(text: &str) -> impl Iterator<Item = SqlResult<Command>> {
    commands_after(text, 0)
}

/// The same, but the first few are passed over unparsed.
pub fn commands_after(text: &str, skipped: usize) -> impl Iterator<Item = SqlResult<Command>> {
    split::statements(text).skip(skipped).map(|statement| statement.and_then(parse))
}

/// Whether the statement is a query that takes no locks.
pub fn only_reads(statement: &ast::Statement) -> bool {
    use ast::SetExpr::{Delete, Insert, Update};
    matches!(statement, ast::Statement::Query(query)
        if query.locks.is_empty() && !matches!(*query.body, Insert(_) | Update(_) | Delete(_)))
}

/// One of a text's [`statements`].
pub fn parse(statement: &str) -> SqlResult<Command> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, statement).tokenize_with_location();
    let mut tokens = tokens.map_err(|cause| {
        lacking::refusal_of_bytes(statement).unwrap_or_else(|| syntax_error(format!("syntax error: {cause}")))
    })?;
    let maybe_deep = depth::check_tokens(&tokens)?;
    dialect::respell(&mut tokens)?;
    rare_forms::spell_out(&mut tokens);
    let mut lists = Some(NumberLists::set_aside(&mut tokens));
    let has_expansions = expansions::are_needed(&tokens);
    advisory::check(&tokens)?;
    let has_set_config = set_config::is_named(&tokens);
    let has_string_after_as = dialect::has_string_after_as(&tokens);
    let mut words = Words::new(tokens);
    let mut data = |words: &mut Words| {
        let refusal = |error: &SqlError| dialect::other_ddl(statement).or_else(|| lacking::refusal(statement, error));
        let mut tree = words.statement().map_err(|error| refusal(&error).unwrap_or(error))?;
        words.end().map_err(|error| lacking::refusal(statement, &error).unwrap_or(error))?;
        if has_string_after_as && matches!(tree, ast::Statement::Query(_)) {
            return Err(syntax_error("syntax error: an alias cannot be a string"));
        }
        if maybe_deep {
            depth::check_tree(&tree)?;
        }
        lists.take().expect("a command has one statement").put_back(&mut tree);
        if has_expansions {
            expansions::expand(&mut tree);
        }
        if has_set_config {
            set_config::check(&tree)?;
        }
        Ok(Arc::new(tree))
    };
    let command = if let Some(command) = control::parse(&mut words)? {
        command
    } else if let Some(command) = cursors::parse(&mut words, statement, &mut data)? {
        command
    } else if words.take("copy") {
        copy::parse(&mut words)?
    } else if words.take("lock") {
        lock(&mut words)?
    } else if words.take("table") {
        let rest = &statement["table".len()..];
        return parse(&format!("SELECT * FROM {rest}"));
    } else if let Some(name) = UNSUPPORTED.iter().find(|name| words.take(name)) {
        return Err(SqlError::unsupported(name));
    } else {
        return data(&mut words).map(Command::Data);
    };
    words.end()?;
    if let (Command::CopyTo(copy), true) = (&command, maybe_deep) {
        depth::check_tree(&copy.query)?;
    }
    if let (Command::CopyTo(copy), true) = (&command, has_set_config) {
        set_config::check(&copy.query)?;
    }
    if let (Command::Execute { .. }, true) = (&command, maybe_deep) {
        return Err(depth::too_deep());
    }
    Ok(command)
}

/// A view's.
pub fn parse_query(text: &str) -> SqlResult<ast::Query> {
    if let Command::Data(statement) = parse(text)?
        && let ast::Statement::Query(query) = Arc::unwrap_or_clone(statement)
    {
        advisory::check_inner(&query)?;
        return set_config::check_view(&query).map(|()| *query);
    }
    Err(SqlError::unsupported("this query"))
}

/// A type's name, as a value may hold it.
pub fn parse_type(text: &str) -> Option<ast::DataType> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location().ok()?;
    depth::check_tokens(&tokens).ok().filter(|maybe_deep| !maybe_deep)?;
    let mut parser = Parser::new(&PostgreSqlDialect {}).with_tokens_with_locations(tokens);
    parser.parse_data_type().ok().filter(|_| parser.peek_token() == Token::EOF)
}

/// A reader's snapshot keeps its tables as they are, which is all that the weakest lock is for.
fn lock(words: &mut Words) -> SqlResult<Command> {
    words.take("table");
    let tables = words.list(Words::object_name)?;
    if !words.take("in access share mode") {
        return Err(SqlError::unsupported("LOCK in any mode but ACCESS SHARE"));
    }
    words.take("nowait");
    Ok(Command::Lock(tables))
}

#[cfg(test)]
mod tests;
